//! The choice of a path, and changes of addresses.

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::config::{KIB, MIB};
use crate::io::SessionKey;
use crate::packet::ChannelId;
use crate::{Config, Paths, SessionError};

#[test]
fn send_slow_and_short_streams_without_a_connection() {
    let mut network = Network::create_pair(0);
    let log = network.start_stream(CLIENT, HOST, 0);
    for _ in 0..50 {
        network.link(CLIENT, HOST).write_channel(log, vec![0; 20 * KIB].into());
        network.start_stream(CLIENT, HOST, 100 * KIB);
        network.run_for(200);
    }
    assert_eq!((network.nodes[HOST].stream_bytes, network.dial_count), (50 * 120 * KIB, 0));
}

#[test]
fn move_a_fast_stream_of_small_writes_to_a_connection() {
    let mut network = Network::create_pair(0);
    let channel = network.start_stream(CLIENT, HOST, 0);
    for _ in 0..200 {
        network.link(CLIENT, HOST).write_channel(channel, vec![0; 16 * KIB].into());
        network.run_for(2);
    }
    assert_eq!((network.nodes[HOST].stream_bytes, network.dial_count), (3200 * KIB, 1));
    assert!(network.datagram_bytes < 400 * KIB, "datagram_bytes={}", network.datagram_bytes);
}

#[test]
fn send_bulk_data_only_on_a_connection() {
    for (sender, receiver) in [(CLIENT, HOST), (HOST, CLIENT)] {
        let mut network = Network::create_pair(0);
        network.start_stream(sender, receiver, MIB);
        assert!(network.run_until(|network| network.nodes[receiver].stream_bytes == MIB) < 5);
        assert!(network.datagram_bytes < 200, "datagram_bytes={}", network.datagram_bytes);
    }
}

#[test]
fn send_bulk_data_in_datagrams_if_tcp_is_blocked() {
    for (sender, receiver) in [(CLIENT, HOST), (HOST, CLIENT)] {
        for (tcp, max_elapsed_ms) in [(Firewall::Reject, 100), (Firewall::Drop, 2200)] {
            let mut network = Network::create_pair(0);
            network.nodes.iter_mut().for_each(|node| node.tcp = tcp);
            network.start_stream(sender, receiver, MIB);
            assert!(network.run_until(|network| network.nodes[receiver].stream_bytes == MIB) < max_elapsed_ms);
        }
    }
}

#[test]
fn dial_from_the_responder_if_the_initiator_cannot() {
    let mut network = Network::create_pair(0);
    network.nodes[HOST].tcp = Firewall::Reject;
    network.start_stream(HOST, CLIENT, 4 * MIB);
    network.run_until(|network| network.nodes[CLIENT].stream_bytes == 4 * MIB);
    assert!(network.datagram_bytes < MIB, "datagram_bytes={}", network.datagram_bytes);
}

#[test]
fn reply_from_the_address_that_the_peer_used() {
    let network = Network::create_pair(0);
    assert_eq!(network.nodes[HOST].last_source_ip, Some(network.nodes[HOST].address.ip()));
}

#[test]
fn find_the_hosts_address_after_a_response_with_a_false_source() {
    use Firewall::{Accept, Drop, Reject};
    for (source_index, firewall, host_udp) in
        [(CLIENT, Accept, Accept), (2, Drop, Accept), (2, Reject, Accept), (2, Drop, Drop), (2, Accept, Drop)]
    {
        let mut network = Network::create_star(&Config::default(), 0);
        (0..2).for_each(|_| _ = network.add_node(&Config::default(), true));
        network.set_firewall(2, Firewall::Drop, Firewall::Drop);
        let addresses = [HOST, source_index].map(|index| network.nodes[index].address);
        network.nodes[HOST].is_paused = true;
        network.connect_at(CLIENT, HOST, &addresses.map(Into::into));
        network.run_for(30);
        network.set_firewall(source_index, firewall, firewall);
        network.nodes[HOST].is_paused = false;
        network.run_node(HOST);
        network.nodes[CLIENT].inbox.iter_mut().for_each(|(source, _)| *source = addresses[1]);
        network.nodes[HOST].udp = host_udp;
        network.call_and_run(5);
        assert_eq!(network.peer_statistics(CLIENT, HOST).address, addresses[1].into());
        network.run_for(if host_udp == Accept { 1500 } else { 3000 });
        assert_eq!((network.nodes[HOST].message_bytes, &network.nodes[CLIENT].errors[..]), (4, &[][..]));
        network.start_stream(CLIENT, HOST, MIB);
        network.run_until(|network| network.peer_statistics(HOST, CLIENT).has_connection);
    }
}

#[test]
fn call_back_within_about_a_second_after_a_nat_rebinding() {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config::default(), false);
    network.connect(CLIENT, HOST);
    network.run_for(5);
    network.link(HOST, CLIENT).set_may_give(true);
    network.call_and_run(3000);
    for index in 1..10 {
        network.nodes[CLIENT].address.set_port(index);
        network.send_message(HOST, CLIENT, 500);
        let elapsed_ms = network.run_until(|network| network.nodes[CLIENT].message_bytes == 500 * usize::from(index));
        assert!(elapsed_ms < 1050, "elapsed_ms={elapsed_ms}");
        network.run_for(1300);
    }
}

/// Returns the client's keys of the session that it has started from behind NAT, and of one that the host has then started.
fn start_sessions_through_nat(is_listening: bool) -> (Network, [SessionKey; 2]) {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config::default(), is_listening);
    network.nodes[CLIENT].tcp = Firewall::Drop;
    network.nodes[CLIENT].address = ([10, 0, 0, 1], 1000).into();
    network.connect(CLIENT, HOST);
    network.run_for(5);
    let first_session = network.nodes[CLIENT].keys[&HOST];
    network.connect_at(HOST, CLIENT, &[]);
    network.run_for(5);
    let second_session = network.nodes[CLIENT].keys[&HOST];
    (network, [first_session, second_session])
}

#[test]
fn start_a_session_through_the_nat_mapping_of_another_and_follow_its_changes() {
    for is_listening in [false, true] {
        let (mut network, _) = start_sessions_through_nat(is_listening);
        network.link(HOST, CLIENT).set_may_give(true);
        for index in 1..4 {
            network.send_message(HOST, CLIENT, 500);
            let expected_bytes = 500 * usize::from(index);
            let elapsed_ms = network.run_until(|network| network.nodes[CLIENT].message_bytes == expected_bytes);
            assert!(elapsed_ms < 1050, "is_listening={is_listening} elapsed_ms={elapsed_ms}");
            network.run_for(1300);
            network.nodes[CLIENT].address.set_port(index);
        }
    }
}

#[test]
fn use_a_nat_mapping_until_its_last_session_has_closed() {
    for is_listening in [false, true] {
        let (mut network, [first_session, second_session]) = start_sessions_through_nat(is_listening);
        let close_and_connect = |network: &mut Network, keys: &[SessionKey]| {
            keys.iter().for_each(|&key| network.nodes[CLIENT].transport.link(key).close(SessionError::Idle));
            network.run_for(5);
            network.connect_at(HOST, CLIENT, &[]);
            network.run_for(5);
            std::mem::take(&mut network.nodes[HOST].errors)
        };
        assert_eq!(close_and_connect(&mut network, &[first_session]), [SessionError::Idle]);
        let third_session = network.nodes[CLIENT].keys[&HOST];
        assert_ne!(third_session, second_session);
        let errors = close_and_connect(&mut network, &[second_session, third_session]);
        assert_eq!(errors, [SessionError::Idle, SessionError::Idle, SessionError::NoUsableAddress]);
    }
}

#[test]
fn move_a_download_to_a_connection_once_dials_succeed() {
    let mut network = Network::create_pair(0);
    network.nodes.iter_mut().for_each(|node| node.tcp = Firewall::Reject);
    network.start_stream(HOST, CLIENT, 32 * MIB);
    network.run_for(100);
    network.nodes[HOST].tcp = Firewall::Accept;
    assert!(network.run_until(|network| network.peer_statistics(HOST, CLIENT).has_connection) < 250);
}

#[test]
fn give_a_stream_a_part_of_a_path_that_messages_fill() {
    for tcp in [Firewall::Accept, Firewall::Reject] {
        let mut network = Network::create_pair(0);
        network.nodes.iter_mut().for_each(|node| node.tcp = tcp);
        network.max_read_bytes = Some(100 * KIB);
        network.start_stream(HOST, CLIENT, 8 * MIB);
        network.send_message(HOST, CLIENT, 16 * MIB);
        // This one must not overtake its announcement, or hold up the earlier one for good.
        network.start_stream(HOST, CLIENT, 0);
        network.run_until(|network| network.nodes[CLIENT].message_bytes >= 8 * MIB);
        let stream_bytes = network.nodes[CLIENT].stream_bytes;
        assert!((MIB / 2..3 * MIB).contains(&stream_bytes), "stream_bytes={stream_bytes}");
    }
}

#[test]
fn send_bulk_data_in_datagrams_if_connections_open_but_carry_none() {
    for fault in [(1200, Firewall::Drop), (20_000, Firewall::Reject), (100_000, Firewall::Drop)] {
        for (sender, receiver, is_stream) in [(CLIENT, HOST, true), (HOST, CLIENT, true), (HOST, CLIENT, false)] {
            let mut network = Network::create_pair(0);
            network.connection_fault = Some(fault);
            let channel = network.start_stream(sender, receiver, 0);
            for index in 1..=20 {
                match is_stream {
                    true => network.link(sender, receiver).write_channel(channel, vec![0; MIB].into()),
                    false => _ = network.send_message(sender, receiver, MIB),
                }
                let elapsed_ms = network.run_until(|network| {
                    network.nodes[receiver].stream_bytes + network.nodes[receiver].message_bytes == index * MIB
                });
                assert!(elapsed_ms < 2500, "max_bytes={} index={index} elapsed_ms={elapsed_ms}", fault.0);
            }
            assert!(network.dial_count <= 5, "dial_count={}", network.dial_count);
        }
    }
}

/// Returns a pair whose first connection has lost the bytes of a download, and that download.
fn download_through_black_hole() -> (Network, ChannelId) {
    let mut network = Network::create_pair(0);
    network.connection_fault = Some((1200, Firewall::Drop));
    let channel = network.start_stream(HOST, CLIENT, MIB);
    network.run_until(|network| network.nodes[CLIENT].stream_bytes == MIB);
    network.connection_fault = None;
    (network, channel)
}

#[test]
fn return_bulk_data_to_connections_once_they_carry_it() {
    let (mut network, channel) = download_through_black_hole();
    network.run_for(15_000);
    network.datagram_bytes = 0;
    network.link(HOST, CLIENT).write_channel(channel, vec![0; 4 * MIB].into());
    network.run_until(|network| network.nodes[CLIENT].stream_bytes == 5 * MIB);
    assert!(network.datagram_bytes < MIB, "datagram_bytes={}", network.datagram_bytes);
}

#[test]
fn use_a_connection_that_has_failed_bulk_data_once_datagrams_fail_too() {
    let (mut network, channel) = download_through_black_hole();
    network.nodes.iter_mut().for_each(|node| node.udp = Firewall::Drop);
    network.link(HOST, CLIENT).write_channel(channel, vec![0; MIB].into());
    assert!(network.run_until(|network| network.nodes[CLIENT].stream_bytes == 2 * MIB) < 2500);
}

#[test]
fn request_one_acknowledgement_on_a_connection_that_bulk_data_avoids() {
    let (mut network, channel) = download_through_black_hole();
    network.start_stream(CLIENT, HOST, 16 * MIB);
    network.run_until(|network| network.nodes[HOST].stream_bytes == 16 * MIB);
    assert!(network.peer_statistics(HOST, CLIENT).has_connection);
    network.link(HOST, CLIENT).write_channel(channel, vec![0; 16 * MIB].into());
    // Each record lets the streams advance, and they then repeat their request.
    let sent_bytes = [(); 3].map(|()| {
        network.link(HOST, CLIENT).schedule().unwrap().0.request_ack();
        network.run_node(HOST);
        network.peer_statistics(HOST, CLIENT).bytes_sent
    });
    assert_eq!(sent_bytes[1], sent_bytes[2], "each request has caused a record");
    network.run_until(|network| network.nodes[CLIENT].stream_bytes == 17 * MIB);
}

#[test]
fn send_bulk_data_in_datagrams_while_a_dial_is_overdue() {
    for (sender, receiver) in [(CLIENT, HOST), (HOST, CLIENT)] {
        let mut network = Network::create_pair(0);
        network.nodes[HOST].tcp = Firewall::Drop;
        network.start_stream(sender, receiver, MIB);
        let elapsed_ms = network.run_until(|network| network.nodes[receiver].stream_bytes == MIB);
        assert!(elapsed_ms < 500, "sender={sender} elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn wait_for_the_dial_of_an_undialable_host_whose_connection_was_lost() {
    let config = Config { paths: Paths::TcpOnly, ..Config::default() };
    let mut network = Network::create_star(&config, 0);
    network.add_node(&config, false);
    network.connect(CLIENT, HOST);
    network.run_for(50);
    network.nodes[CLIENT].is_paused = true;
    network.close_connections();
    network.run_for(50);
    network.connect_at(HOST, CLIENT, &[]);
    network.run_for(9000);
    assert_eq!(network.nodes[HOST].errors, []);
    network.run_for(1100);
    assert!(matches!(network.nodes[HOST].errors[..], [SessionError::HandshakeTimeout { .. }]));
}

#[test]
fn start_a_session_through_a_nat_mapping_that_changes_during_the_handshake() {
    for is_rejected in [false, true] {
        let (mut network, [_, previous_session]) = start_sessions_through_nat(false);
        let previous_address = network.nodes[CLIENT].address;
        network.nodes[CLIENT].address.set_port(1);
        if is_rejected {
            let gateway = network.add_node(&Config::default(), false);
            network.nodes[gateway].address = previous_address;
            network.set_firewall(gateway, Firewall::Reject, Firewall::Reject);
        }
        network.connect_at(HOST, CLIENT, &[]);
        network.run_for(1000);
        network.call_and_run(2000);
        assert_eq!(network.nodes[HOST].errors, [], "is_rejected={is_rejected}");
        assert_ne!(network.nodes[CLIENT].keys[&HOST], previous_session, "is_rejected={is_rejected}");
    }
}
