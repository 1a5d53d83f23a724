//! The negotiation of connection slots, and eviction.

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::config::KIB;
use crate::{Config, Limit, Paths, SessionError};

const STREAM_BYTES: usize = 257 * KIB;

/// The host has two slots for accepted connections.
fn create_small_host(client_count: usize) -> Network {
    Network::create_star(&Config { max_connections: 4, ..Config::default() }, client_count)
}

#[test]
fn grant_slots_in_order_and_tell_both_ends_of_the_wait() {
    for is_upload in [true, false] {
        let mut network = create_small_host(6);
        let order = [1, 2, 6, 3, 5, 4];
        for client in order {
            let (sender, receiver) = if is_upload { (client, HOST) } else { (HOST, client) };
            network.start_stream(sender, receiver, STREAM_BYTES);
            network.run_for(10);
        }
        assert_eq!((network.statistics(HOST).queued_connection_count, network.dial_count), (4, 2));
        for (index, peer) in [(HOST, 4), (4, HOST)] {
            let link = network.link(index, peer);
            assert_eq!((link.slot_wait_start().is_some(), link.slot_limit_error().maximum), (true, 4));
        }
        for client in &order[2..] {
            assert!(network.run_until(|network| network.peer_statistics(*client, HOST).has_connection) > 0);
            assert!(network.statistics(HOST).connection_count <= 2);
        }
        network.run_for(10);
        assert_eq!(network.nodes.iter().map(|node| node.stream_bytes).sum::<usize>(), 6 * STREAM_BYTES);
        assert_eq!((network.link(4, HOST).slot_wait_start(), network.dial_count), (None, 6));
    }
}

#[test]
fn send_no_datagram_while_waiting_with_any_number_of_sessions() {
    for client_count in [60, 300] {
        let mut network = create_small_host(client_count);
        (1..=client_count).rev().for_each(|client| _ = network.start_stream(client, HOST, STREAM_BYTES));
        network.run_for(10);
        let bytes_sent = network.statistics(CLIENT).counters.bytes_sent;
        network.run_for(1500);
        assert!(network.link(CLIENT, HOST).slot_wait_start().is_some());
        assert_eq!(network.statistics(CLIENT).counters.bytes_sent, bytes_sent);
    }
}

#[test]
fn negotiate_a_slot_despite_any_two_lost_datagrams() {
    for (sender, receiver) in [(CLIENT, HOST), (HOST, CLIENT)] {
        for lost_indexes in [[0, 1], [0, 2], [1, 2], [1, 3]] {
            let mut network = Network::create_pair(0);
            network.lost_indexes = lost_indexes.to_vec();
            network.start_stream(sender, receiver, STREAM_BYTES);
            assert!(network.run_until(|network| network.nodes[receiver].stream_bytes == STREAM_BYTES) < 750);
        }
    }
}

#[test]
fn evict_the_least_productive_connection() {
    for (slow_client, fast_client) in [(1, 2), (2, 1)] {
        let mut network = create_small_host(3);
        let streams = [(slow_client, 10), (fast_client, 10 * KIB)]
            .map(|(client, length)| (client, network.start_stream(client, HOST, STREAM_BYTES), length));
        for _ in 0..50 {
            for (client, channel, length) in streams {
                network.link(client, HOST).write_channel(channel, vec![0; length].into());
            }
            network.run_for(10);
        }
        assert_eq!(network.statistics(HOST).counters.connections_evicted, 0);
        network.start_stream(3, HOST, STREAM_BYTES);
        network.run_for(10);
        assert_eq!(
            [slow_client, fast_client, 3].map(|client| network.peer_statistics(client, HOST).has_connection),
            [false, true, true]
        );
    }
}

#[test]
fn serve_a_healthy_peer_behind_many_paused_ones() {
    for is_upload in [true, false] {
        let mut network = create_small_host(50);
        for client in 2..=50 {
            let (sender, receiver) = if is_upload { (client, HOST) } else { (HOST, client) };
            network.start_stream(sender, receiver, STREAM_BYTES);
            network.link(HOST, client).set_awaiting(true);
        }
        network.run_for(10);
        network.nodes[2..].iter_mut().for_each(|node| node.is_paused = true);
        network.start_stream(HOST, CLIENT, STREAM_BYTES);
        let elapsed_ms = network.run_until(|network| network.nodes[CLIENT].stream_bytes == STREAM_BYTES);
        assert!(elapsed_ms < 3000, "elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn dial_a_healthy_host_while_dials_to_unreachable_ones_fill_the_pool() {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config { max_connections: 8, ..Config::default() }, false);
    network.connect(CLIENT, HOST);
    for _ in 0..48 {
        let unreachable = network.add_node(&Config::default(), true);
        network.set_firewall(unreachable, Firewall::Drop, Firewall::Drop);
        network.connect(CLIENT, unreachable);
    }
    network.run_for(500);
    assert_eq!(network.statistics(CLIENT).queued_connection_count, 42);
    network.start_stream(CLIENT, HOST, STREAM_BYTES);
    assert!(network.run_until(|network| network.nodes[HOST].stream_bytes == STREAM_BYTES) < 5);
}

#[test]
fn name_the_limit_if_a_node_without_udp_gets_no_slot() {
    let mut network =
        Network::create_star(&Config { max_connections: 3, paths: Paths::TcpOnly, ..Config::default() }, 0);
    for _ in 0..20 {
        let unreachable = network.add_node(&Config::default(), true);
        network.nodes[unreachable].tcp = Firewall::Drop;
        network.connect(HOST, unreachable);
    }
    network.run_until(|network| network.nodes[HOST].errors.len() == 20);
    let names_limit =
        |error: &&SessionError| matches!(error, SessionError::Limit(error) if error.limit == Limit::Connections);
    assert_eq!(network.nodes[HOST].errors.iter().filter(names_limit).count(), 15);
}

#[test]
fn queue_sessions_after_the_process_runs_out_of_descriptors() {
    let mut network = Network::create_star(&Config::default(), 100);
    (2..=81).for_each(|client| _ = network.start_stream(client, HOST, STREAM_BYTES));
    network.run_for(10);
    network.nodes[HOST].transport.handle_descriptor_shortage();
    network.start_stream(HOST, CLIENT, STREAM_BYTES);
    network.run_until(|network| network.nodes[CLIENT].stream_bytes == STREAM_BYTES);
    assert!((60..70).contains(&network.statistics(HOST).connection_count));
}

#[test]
fn pace_grants_without_waiting_for_failed_peers() {
    let mut network = Network::create_star(&Config::default(), 200);
    network.nodes[2..].iter_mut().for_each(|node| node.is_paused = true);
    (1..=200).rev().for_each(|client| _ = network.start_stream(HOST, client, STREAM_BYTES));
    network.run_for(200);
    assert_eq!(network.statistics(HOST).queued_connection_count, 200 - 128);
    assert!(network.run_until(|network| network.nodes[CLIENT].stream_bytes == STREAM_BYTES) < 60);
}

#[test]
fn report_no_wait_for_a_slot_of_a_suspect_peer() {
    let mut network = create_small_host(3);
    (1..=3).rev().for_each(|client| _ = network.start_stream(client, HOST, STREAM_BYTES));
    network.link(CLIENT, HOST).set_awaiting(true);
    network.run_until(|network| network.link(CLIENT, HOST).slot_wait_start().is_some());
    network.nodes[HOST].is_paused = true;
    assert!(network.run_until(|network| network.link(CLIENT, HOST).slot_wait_start().is_none()) < 2600);
}

#[test]
fn free_the_slot_of_a_paused_peer_before_it_is_suspect() {
    let mut network = create_small_host(3);
    (2..=3).for_each(|client| _ = network.start_stream(client, HOST, STREAM_BYTES));
    network.run_for(10);
    network.nodes[2..].iter_mut().for_each(|node| node.is_paused = true);
    network.start_stream(HOST, CLIENT, STREAM_BYTES);
    assert!(network.run_until(|network| network.nodes[CLIENT].stream_bytes == STREAM_BYTES) < 250);
}

#[test]
fn report_no_slot_wait_behind_a_one_way_partition() {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config { max_connections: 1, ..Config::default() }, false);
    let hosts = [0, 1, 2, 3].map(|index| if index == 0 { HOST } else { network.add_node(&Config::default(), true) });
    hosts.into_iter().for_each(|host| network.connect(CLIENT, host));
    network.run_for(100);
    hosts.into_iter().for_each(|host| network.link(CLIENT, host).probe());
    network.run_for(100);
    for host in hosts {
        network.set_firewall(host, Firewall::Drop, Firewall::Drop);
        network.start_stream(CLIENT, host, 1000);
    }
    let mut queued_sample_count = 0;
    for sample_index in 0..100 {
        hosts.into_iter().for_each(|host| _ = network.send_message(host, CLIENT, 4));
        network.run_for(200);
        // By then, a dial to each host has timed out.
        if sample_index >= 40 {
            queued_sample_count += network.statistics(CLIENT).queued_connection_count;
            for host in hosts {
                let link = network.link(CLIENT, host);
                assert_eq!((link.is_suspect(), link.slot_wait_start()), (false, None), "sample_index={sample_index}");
            }
        }
    }
    assert!(queued_sample_count > 0);
}
