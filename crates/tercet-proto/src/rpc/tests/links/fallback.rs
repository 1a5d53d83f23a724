//! TCP probes of silent peers, and slow connections.

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::config::KIB;
use crate::{Config, Paths};

/// Returns the most connections that the host has in the next `duration_ms`.
fn measure_peak_connections(network: &mut Network, duration_ms: u64) -> usize {
    let counts = (0..duration_ms).map(|_| {
        network.run_for(1);
        network.statistics(HOST).connection_count
    });
    counts.max().unwrap()
}

#[test]
fn open_few_connections_after_a_partition() {
    for duration_ms in [900, 1500, 4000] {
        let mut network = Network::create_star(&Config::default(), 100);
        network.reply_bytes = 1;
        (0..=100).for_each(|index| network.set_firewall(index, Firewall::Drop, Firewall::Drop));
        (1..=100).for_each(|client| _ = network.send_message(client, HOST, 4));
        network.run_for(duration_ms);
        (0..=100).for_each(|index| network.set_firewall(index, Firewall::Accept, Firewall::Accept));
        let dial_count = network.dial_count;
        network.run_for(1500);
        assert!(network.dial_count <= dial_count + 20, "dial_count={dial_count}..{}", network.dial_count);
        assert_eq!((network.nodes[HOST].message_bytes, network.statistics(HOST).connection_count), (400, 0));
    }
}

#[test]
fn spread_the_probes_of_all_peers_by_the_number_of_the_hosts_sessions() {
    let mut network = Network::create_star(&Config::default(), 512);
    network.run_for(100);
    (1..=512).for_each(|client| network.link(client, HOST).probe());
    network.run_for(3);
    network.set_firewall(HOST, Firewall::Drop, Firewall::Drop);
    (1..=512).for_each(|client| _ = network.send_message(client, HOST, 4));
    network.run_until(|network| network.dial_count > 0);
    network.run_for(100);
    assert!(network.dial_count < 140, "dial_count={}", network.dial_count);
}

#[test]
fn stay_on_datagrams_if_both_paths_answer_after_a_pause() {
    let mut network = Network::create_pair(100);
    network.nodes[HOST].is_paused = true;
    network.nodes[HOST].udp = Firewall::Drop;
    network.call_and_run(1200);
    assert_eq!(network.dial_count, 1);
    network.nodes[HOST].is_paused = false;
    network.nodes[HOST].udp = Firewall::Accept;
    assert_eq!(measure_peak_connections(&mut network, 20), 1);
    assert_eq!(network.nodes[CLIENT].message_bytes, 100);
    assert_eq!((network.statistics(CLIENT).counters.path_fallbacks, network.statistics(HOST).connection_count), (0, 0));
}

#[test]
fn close_a_fallback_connection_when_datagrams_answer() {
    for is_blocked_at_first in [true, false] {
        let mut network = Network::create_star(&Config::default(), 0);
        network.reply_bytes = 100;
        network.add_node(&Config::default(), true);
        network.nodes[HOST].udp = if is_blocked_at_first { Firewall::Drop } else { Firewall::Accept };
        network.connect(CLIENT, HOST);
        network.run_for(10);
        network.nodes[HOST].udp = Firewall::Drop;
        network.call_and_run(1500);
        assert_eq!((network.nodes[CLIENT].message_bytes, network.statistics(HOST).connection_count), (100, 1));
        network.nodes[HOST].udp = Firewall::Accept;
        network.run_for(2000);
        assert_eq!((network.statistics(HOST).connection_count, network.dial_count), (0, 1));
    }
}

#[test]
fn keep_the_connection_of_a_peer_whose_datagrams_are_blocked() {
    let mut network = Network::create_pair(0);
    network.nodes[HOST].udp = Firewall::Drop;
    network.nodes[CLIENT].udp = Firewall::Drop;
    network.send_message(HOST, CLIENT, 4);
    network.call_and_run(2000);
    assert!(!network.peer_statistics(CLIENT, HOST).uses_datagrams);
    let dial_count = network.dial_count;
    network.nodes[HOST].udp = Firewall::Accept;
    network.run_until(|network| network.peer_statistics(CLIENT, HOST).uses_datagrams);
    (0..100).for_each(|_| network.call_and_run(50));
    assert_eq!((network.statistics(HOST).connection_count, network.dial_count), (1, dial_count));
}

#[test]
fn keep_datagrams_blocked_after_an_acknowledgement_of_bytes_from_a_closed_connection() {
    let mut network = Network::create_pair(0);
    network.nodes[HOST].udp = Firewall::Drop;
    network.send_message(CLIENT, HOST, 4);
    network.run_until(|network| network.nodes[HOST].message_bytes == 4);
    network.nodes[HOST].tcp = Firewall::Reject;
    network.close_connections();
    network.run_for(50);
    network.nodes[HOST].tcp = Firewall::Accept;
    network.send_message(CLIENT, HOST, 4);
    let elapsed_ms = network.run_until(|network| network.nodes[HOST].message_bytes == 8);
    assert!(elapsed_ms < 200, "elapsed_ms={elapsed_ms}");
}

#[test]
fn fall_back_if_only_small_datagrams_arrive() {
    let mut network = Network::create_pair(0);
    network.max_datagram_bytes = Some(500);
    network.send_message(CLIENT, HOST, 1000);
    assert!(network.run_until(|network| network.nodes[HOST].message_bytes == 1000) < 1050);
}

#[test]
fn ask_for_a_dial_if_only_the_responders_probes_fail() {
    let mut network = Network::create_pair(0);
    network.nodes[HOST].udp = Firewall::Drop;
    network.nodes[CLIENT].tcp = Firewall::Drop;
    network.send_message(HOST, CLIENT, 50_000);
    assert!(network.run_until(|network| network.nodes[CLIENT].message_bytes == 50_000) < 3100);
}

#[test]
fn keep_a_slow_connection_and_replace_one_that_carries_nothing() {
    for (read_bytes, is_replaced) in [(8, false), (0, true)] {
        let mut network = Network::create_pair(0);
        network.start_stream(CLIENT, HOST, 300 * KIB);
        network.run_for(100);
        network.max_read_bytes = Some(read_bytes);
        network.start_stream(CLIENT, HOST, 300 * KIB);
        network.run_for(20_000);
        assert_eq!(network.dial_count > 1, is_replaced, "read_bytes={read_bytes}");
        network.max_read_bytes = None;
        network.run_until(|network| network.nodes[HOST].stream_bytes == 600 * KIB);
    }
}

#[test]
fn mark_only_datagrams_to_silent_peers_as_droppable() {
    let mut network = Network::create_pair(100);
    network.set_firewall(HOST, Firewall::Drop, Firewall::Drop);
    network.call_and_run(700);
    assert_eq!(network.silent_datagram_count, 0);
    network.run_for(300);
    network.datagram_count = network.silent_datagram_count;
    network.run_for(3000);
    assert!(network.datagram_count > 0 && network.datagram_count == network.silent_datagram_count);

    let client = network.add_node(&Config::default(), true);
    network.nodes[CLIENT].is_paused = true;
    (network.datagram_count, network.silent_datagram_count) = (0, 0);
    network.connect(client, HOST);
    network.run_for(1000);
    assert_eq!(network.silent_datagram_count, network.datagram_count);
}

#[test]
fn keep_to_the_probe_budget_while_other_datagrams_arrive() {
    let mut network = Network::create_star(&Config::default(), 200);
    for client in 2..=200 {
        network.nodes[client].udp = Firewall::Drop;
        network.link(HOST, client).probe();
    }
    (0..300).for_each(|_| network.call_and_run(10));
    assert!((20..=55).contains(&network.dial_count), "dial_count={}", network.dial_count);
}

#[test]
fn stay_on_datagrams_that_answer_shortly_after_the_connection() {
    let mut network = Network::create_pair(100);
    network.nodes[HOST].udp = Firewall::Drop;
    network.send_message(CLIENT, HOST, 4);
    network.run_until(|network| network.statistics(HOST).connection_count == 1);
    network.nodes[HOST].udp = Firewall::Accept;
    network.run_for(100);
    assert_eq!((network.nodes[CLIENT].message_bytes, network.statistics(CLIENT).counters.path_fallbacks), (100, 0));
}

#[test]
fn cancel_a_probe_before_the_kernel_repeats_its_syn() {
    let mut network = Network::create_pair(100);
    network.set_firewall(HOST, Firewall::Drop, Firewall::Drop);
    network.send_message(CLIENT, HOST, 4);
    network.run_until(|network| network.dial_count == 1);
    assert!(network.run_until(|network| network.statistics(CLIENT).connection_count == 0) < 1000);
}

#[test]
fn wait_longer_for_the_datagrams_of_a_host_with_many_sessions() {
    let mut network = Network::create_star(&Config::default(), 1024);
    network.run_for(100);
    network.call_and_run(100);
    network.nodes[2..].iter_mut().for_each(|node| node.is_paused = true);
    network.nodes[HOST].udp = Firewall::Drop;
    network.send_message(CLIENT, HOST, 4);
    network.run_until(|network| network.dial_count == 1);
    let elapsed_ms = network.run_until(|network| !network.peer_statistics(CLIENT, HOST).uses_datagrams);
    assert!((128..150).contains(&elapsed_ms), "elapsed_ms={elapsed_ms}");
}

#[test]
fn skip_the_spread_of_a_busy_host_with_an_open_connection_or_after_another_fallback() {
    let mut network = Network::create_star(&Config::default(), 2048);
    let quiet_host = network.add_node(&Config::default(), true);
    for client in 1..=8 {
        network.connect(client, quiet_host);
        network.start_stream(client, HOST, if client <= 4 { 1 } else { 300 * KIB });
        network.run_for(10);
    }
    network.nodes[9..quiet_host].iter_mut().for_each(|node| node.is_paused = true);
    network.run_for(100);
    for client in 1..=8 {
        network.nodes[client].udp = Firewall::Drop;
        network.send_message(client, HOST, 4);
        (client <= 4).then(|| network.send_message(client, quiet_host, 4));
    }
    let elapsed_ms =
        network.run_until(|network| (1..=8).all(|client| !network.peer_statistics(client, HOST).uses_datagrams));
    assert!(elapsed_ms < 2000, "elapsed_ms={elapsed_ms}");
}

#[test]
fn send_no_probe_if_an_outage_ends_just_before_it() {
    // Each client has other jitter.
    for client in 1..=4 {
        let start_outage = || {
            let mut network = Network::create_star(&Config::default(), client);
            network.reply_bytes = 100;
            network.set_firewall(HOST, Firewall::Drop, Firewall::Drop);
            network.send_message(client, HOST, 4);
            network
        };
        let probe_ms = start_outage().run_until(|network| network.dial_count == 1);
        let mut network = start_outage();
        network.run_for(probe_ms - 25);
        network.set_firewall(HOST, Firewall::Accept, Firewall::Accept);
        network.run_for(1000);
        assert_eq!((network.nodes[client].message_bytes, network.dial_count), (100, 0));
    }
}

#[test]
fn follow_a_peer_that_has_fallen_back_at_the_first_retransmission() {
    for (prober, peer) in [(CLIENT, HOST), (HOST, CLIENT)] {
        let mut network = Network::create_pair(0);
        network.nodes.iter_mut().for_each(|node| node.udp = Firewall::Drop);
        network.link(prober, peer).probe();
        network.run_until(|network| !network.peer_statistics(prober, peer).uses_datagrams);
        network.send_message(peer, prober, 4);
        let elapsed_ms = network.run_until(|network| network.nodes[prober].message_bytes == 4);
        assert!(elapsed_ms < 150, "elapsed_ms={elapsed_ms}");
    }
}

/// Returns a network whose client has dialled for its handshake, while the host is paused.
fn start_handshake_on_connection(paths: Paths) -> Network {
    let mut network = Network::default();
    (0..2).for_each(|_| _ = network.add_node(&Config { paths, ..Config::default() }, true));
    (network.nodes[HOST].udp, network.nodes[HOST].is_paused) = (Firewall::Drop, true);
    network.connect(CLIENT, HOST);
    network.send_message(CLIENT, HOST, 4);
    network.run_until(|network| network.dial_count == 1);
    network
}

#[test]
fn dial_again_if_the_connection_of_a_handshake_drops_all_bytes() {
    for paths in [Paths::Auto, Paths::TcpOnly] {
        let mut network = start_handshake_on_connection(paths);
        network.drop_accept_queue(HOST);
        network.nodes[HOST].is_paused = false;
        network.run_for(10_000);
        assert_eq!(network.nodes[CLIENT].errors, []);
        assert_eq!((network.nodes[HOST].message_bytes, network.dial_count), (4, 2));
        assert_eq!(network.statistics(CLIENT).connection_count, 1);
    }
}

#[test]
fn keep_the_first_connection_of_a_handshake_in_the_accept_queue() {
    for (pause_ms, expected_dial_count) in [(4900, 1), (9000, 2)] {
        let mut network = start_handshake_on_connection(Paths::TcpOnly);
        network.run_for(pause_ms);
        (1..network.dial_count).for_each(|index| network.break_connection(index, Firewall::Drop));
        network.nodes[HOST].is_paused = false;
        network.run_for(10);
        assert_eq!((network.nodes[HOST].message_bytes, network.dial_count), (4, expected_dial_count));
        assert_eq!(network.statistics(CLIENT).connection_count, 1);
    }
}

#[test]
fn replace_an_unanswered_connection_of_a_session_despite_its_pings() {
    let mut network = Network::default();
    for is_listening in [true, false] {
        network.add_node(&Config { paths: Paths::TcpOnly, ..Config::default() }, is_listening);
    }
    network.connect(CLIENT, HOST);
    network.call_and_run(100);
    network.nodes[HOST].is_paused = true;
    network.close_connections();
    network.send_message(CLIENT, HOST, 4);
    network.run_until(|network| network.dial_count == 2);
    network.drop_accept_queue(HOST);
    network.nodes[HOST].is_paused = false;
    network.link(CLIENT, HOST).set_awaiting(true);
    network.run_for(17_000);
    assert_eq!((network.nodes[HOST].message_bytes, network.dial_count), (8, 3));
}
