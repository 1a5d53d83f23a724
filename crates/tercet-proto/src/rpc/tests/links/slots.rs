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
fn send_bulk_data_in_datagrams_at_once_if_the_host_has_no_slot() {
    for (is_upload, client_count) in [(true, 6), (false, 6), (true, 300), (false, 300)] {
        let mut network = create_small_host(client_count);
        for client in 1..=client_count {
            let (sender, receiver) = if is_upload { (client, HOST) } else { (HOST, client) };
            network.start_stream(sender, receiver, STREAM_BYTES);
        }
        network.run_for(10);
        assert_eq!(network.nodes.iter().map(|node| node.stream_bytes).sum::<usize>(), client_count * STREAM_BYTES);
        assert_eq!((network.statistics(HOST).queued_connection_count, network.dial_count), (0, 2));
    }
}

#[test]
fn send_bulk_data_in_datagrams_at_once_if_the_initiator_has_no_slot() {
    for is_upload in [true, false] {
        let mut network = Network::create_star(&Config::default(), 0);
        network.add_node(&Config { max_connections: 1, ..Config::default() }, true);
        let hosts = [HOST, network.add_node(&Config::default(), true)];
        hosts.into_iter().for_each(|host| network.connect(CLIENT, host));
        network.run_for(100);
        hosts.into_iter().for_each(|host| network.link(CLIENT, host).probe());
        network.run_for(100);
        for host in hosts {
            let (sender, receiver) = if is_upload { (CLIENT, host) } else { (host, CLIENT) };
            network.start_stream(sender, receiver, STREAM_BYTES);
        }
        network.run_for(10);
        assert_eq!(network.nodes.iter().map(|node| node.stream_bytes).sum::<usize>(), 2 * STREAM_BYTES);
        assert_eq!(network.dial_count, 1);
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
fn evict_a_busy_connection_only_for_a_peer_without_udp() {
    for (slow_client, fast_client) in [(1, 2), (2, 1)] {
        let mut network = create_small_host(3);
        let streams =
            [slow_client, fast_client].map(|client| (client, network.start_stream(client, HOST, STREAM_BYTES)));
        for (client, channel) in streams.repeat(25) {
            network.link(client, HOST).write_channel(channel, vec![0; 10 * KIB].into());
            network.run_for(20);
        }
        network.start_stream(3, HOST, STREAM_BYTES);
        network.run_for(5);
        assert_eq!(network.statistics(HOST).counters.connections_evicted, 0);
        let tcp_client = network.add_node(&Config { paths: Paths::TcpOnly, ..Config::default() }, false);
        network.connect(tcp_client, HOST);
        network.run_for(10);
        assert_eq!(
            [slow_client, fast_client, tcp_client].map(|client| network.peer_statistics(client, HOST).has_connection),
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
fn close_connections_after_the_process_runs_out_of_descriptors() {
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
    assert_eq!((network.nodes[CLIENT].stream_bytes, network.dial_count), (STREAM_BYTES, 0));
    network.run_for(55);
    network.start_stream(HOST, CLIENT, STREAM_BYTES);
    network.run_for(5);
    assert_eq!((network.nodes[CLIENT].stream_bytes, network.dial_count), (2 * STREAM_BYTES, 1));
}

#[test]
fn free_the_slot_of_a_paused_peer_before_it_is_suspect() {
    let mut network = create_small_host(3);
    (2..=3).for_each(|client| _ = network.start_stream(client, HOST, STREAM_BYTES));
    network.run_for(10);
    network.nodes[2..].iter_mut().for_each(|node| node.is_paused = true);
    for _ in 0..5 {
        network.start_stream(HOST, CLIENT, STREAM_BYTES);
        network.run_for(65);
    }
    assert_eq!(network.nodes[CLIENT].stream_bytes, 5 * STREAM_BYTES);
    assert!(network.peer_statistics(CLIENT, HOST).has_connection);
}

#[test]
fn accept_at_most_256_connections_for_bulk_data() {
    let mut network = Network::create_star(&Config::default(), 300);
    for clients in [1..=100, 101..=200, 201..=300] {
        clients.for_each(|client| _ = network.start_stream(client, HOST, STREAM_BYTES));
        network.run_for(10);
    }
    assert_eq!((network.nodes[HOST].stream_bytes, network.dial_count), (300 * STREAM_BYTES, 256));
}

#[test]
fn delay_the_responders_redial_so_that_dials_do_not_cross() {
    let config = Config { paths: Paths::TcpOnly, ..Config::default() };
    let mut network = Network::create_star(&config, 0);
    network.add_node(&config, true);
    network.connect(CLIENT, HOST);
    network.run_for(100);
    network.call_and_run(100);
    assert_eq!(network.dial_count, 1);
    network.close_connections();
    network.nodes[CLIENT].is_paused = true;
    network.send_message(HOST, CLIENT, 100);
    network.run_until(|network| !network.peer_statistics(HOST, CLIENT).has_connection);
    let elapsed_ms = network.run_until(|network| network.dial_count == 2);
    assert!((2..20).contains(&elapsed_ms), "elapsed_ms={elapsed_ms}");
    network.nodes[CLIENT].is_paused = false;
    network.run_until(|network| network.nodes[CLIENT].message_bytes == 100);
}

#[test]
fn reach_healthy_hosts_through_a_small_pool_while_others_are_cut_off() {
    let mut network =
        Network::create_star(&Config { max_connections: 4, paths: Paths::TcpOnly, ..Config::default() }, 0);
    let (worker, healthy, cut_off) = (HOST, 1..=60, 61..=90);
    for _ in 0..90 {
        network.add_node(&Config::default(), true);
    }
    cut_off.clone().for_each(|host| network.set_firewall(host, Firewall::Drop, Firewall::Drop));
    for (host, cut_off_host) in healthy.zip(cut_off.flat_map(|host| [Some(host), None])) {
        cut_off_host.inspect(|&host| network.connect(worker, host));
        network.connect(worker, host);
        network.send_message(worker, host, 4);
        network.run_for(100);
    }
    network.run_for(10_000);
    assert_eq!(network.nodes.iter().filter(|node| node.message_bytes == 4).count(), 60);
}
