//! What a node sends while it has more work than CPU time.

use std::net::SocketAddr;
use std::time::Duration;

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::Config;

const SECOND: Duration = Duration::from_secs(1);

fn list_destinations(network: &mut Network, node: usize) -> Vec<SocketAddr> {
    let transport = &mut network.nodes[node].transport;
    std::iter::from_fn(|| transport.poll_datagram(&mut Vec::new(), 1)).map(|transmit| transmit.destination).collect()
}

#[test]
fn delay_retransmissions_and_suspicion_by_the_input_lag() {
    let mut network = Network::create_pair(0);
    network.nodes[HOST].is_paused = true;
    network.nodes[CLIENT].transport.set_input_lag(SECOND);
    network.link(CLIENT, HOST).set_awaiting(true);
    network.call_and_run(1000);
    assert_eq!((network.datagram_count, network.dial_count), (1, 0));
    assert!(network.run_until(|network| network.datagram_count > 1) < 30);
    let elapsed_ms = network.run_until(|network| network.link(CLIENT, HOST).is_suspect());
    assert!((2400..4500).contains(&elapsed_ms), "elapsed_ms={elapsed_ms}");
}

#[test]
fn delay_the_copies_and_dials_of_a_handshake_by_the_input_lag() {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config::default(), true);
    network.nodes[HOST].is_paused = true;
    network.nodes[CLIENT].transport.set_input_lag(SECOND);
    network.connect(CLIENT, HOST);
    network.run_for(1000);
    assert_eq!((network.datagram_count, network.dial_count), (1, 0));
    network.run_for(300);
    assert_eq!((network.datagram_count, network.dial_count), (2, 1));
}

#[test]
fn send_one_tcp_probe_a_second_while_overloaded() {
    let mut network = Network::create_star(&Config::default(), 100);
    for client in 1..=100 {
        network.set_firewall(client, Firewall::Drop, Firewall::Drop);
        network.link(HOST, client).probe();
    }
    for _ in 0..5 {
        network.nodes[HOST].transport.set_input_lag(SECOND / 5);
        network.nodes[HOST].transport.set_input_lag(Duration::ZERO);
        network.run_for(1000);
    }
    assert!((1..=5).contains(&network.dial_count), "dial_count={}", network.dial_count);
}

#[test]
fn answer_a_peer_before_earlier_requests_to_others() {
    let mut network = Network::create_star(&Config::default(), 3);
    network.send_message(3, HOST, 4);
    network.run_for(2);
    (1..=3).for_each(|client| _ = network.send_message(HOST, client, 4));
    assert_eq!(list_destinations(&mut network, HOST), [3, 1, 2].map(|client| network.nodes[client].address));
}

#[test]
fn send_gifts_in_order_and_only_a_few_before_other_requests() {
    let mut network = Network::create_star(&Config::default(), 40);
    (1..=40).for_each(|client| _ = network.send_message(HOST, client, 4));
    (2..=40).for_each(|client| network.link(HOST, client).prioritize());
    let expected = Vec::from_iter((2..=33).chain([1]).chain(34..=40).map(|client| network.nodes[client].address));
    assert_eq!(list_destinations(&mut network, HOST), expected);
}

#[test]
fn repeat_a_message_to_a_peer_with_many_links_once_until_its_queue_can_have_drained() {
    let mut network = Network::create_pair(100);
    network.nodes[HOST].transport.0.transport.link_count += 65_536;
    network.call_and_run(4000);
    (network.nodes[HOST].is_paused, network.datagram_count) = (true, 0);
    network.call_and_run(500);
    assert_eq!(network.datagram_count, 2);
}

#[test]
fn renew_in_smaller_batches_at_a_host_with_many_links() {
    let batch_counts = [0, 32_768].map(|other_count| {
        let mut network = Network::create_star(&Config::default(), 100);
        network.nodes[HOST].transport.0.transport.link_count += other_count;
        (1..=100).for_each(|client| network.link(client, HOST).probe());
        network.run_for(7000);
        network.datagram_count = 0;
        let mut byte_counts = std::collections::BTreeSet::new();
        network.run_until(|network| {
            byte_counts.insert(network.statistics(HOST).counters.bytes_sent);
            network.datagram_count == 200
        });
        byte_counts.len()
    });
    assert!(batch_counts[1] > 3 * batch_counts[0], "batch_counts={batch_counts:?}");
}

/// Returns a pair whose host awaits the client and `other_count` further peers.
fn create_awaiting_pair(other_count: u32) -> Network {
    let mut network = Network::create_pair(0);
    network.nodes[HOST].transport.0.transport.awaited_link_count += other_count;
    network.link(HOST, CLIENT).set_awaiting(true);
    network
}

#[test]
fn limit_the_rate_of_pings_to_many_awaited_peers() {
    for (other_count, expected_ping_count) in [(8191, 20), (32_767, 5)] {
        let mut network = create_awaiting_pair(other_count);
        network.run_for(20_500);
        assert_eq!(network.datagram_count, 2 * expected_ping_count, "other_count={other_count}");
    }
}

/// K65.
#[test]
#[should_panic(expected = "the suspicion came late")]
fn suspect_one_of_many_awaited_peers_within_three_seconds_of_its_silence() {
    let mut network = create_awaiting_pair(60_000);
    network.run_for(1100);
    network.nodes[CLIENT].is_paused = true;
    let elapsed_ms = network.run_until(|network| network.link(HOST, CLIENT).is_suspect());
    assert!(elapsed_ms < 3000, "the suspicion came late: elapsed_ms={elapsed_ms}");
}

#[test]
fn suspect_one_of_many_awaited_peers_within_three_seconds_of_a_call() {
    for delay_ms in [0, 1100, 3000, 7000] {
        let mut network = create_awaiting_pair(60_000);
        network.nodes[HOST].transport.0.transport.link_count += 60_000;
        network.run_for(delay_ms);
        network.nodes[CLIENT].is_paused = true;
        network.send_message(HOST, CLIENT, 4);
        let elapsed_ms = network.run_until(|network| network.link(HOST, CLIENT).is_suspect());
        assert!(elapsed_ms < 2600, "delay_ms={delay_ms} elapsed_ms={elapsed_ms}");
    }
}
