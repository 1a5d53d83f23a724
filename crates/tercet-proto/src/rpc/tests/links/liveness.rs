//! Suspicion, closed ports and idle sessions.

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::{Config, Paths, SessionError};

#[test]
fn suspect_a_paused_peer_within_three_seconds_and_recover() {
    for (waiter, peer) in [(CLIENT, HOST), (HOST, CLIENT)] {
        let mut network = Network::create_pair(0);
        network.link(waiter, peer).set_awaiting(true);
        network.run_for(5000);
        assert_eq!(network.nodes[waiter].status_change_count, 0);

        network.nodes[peer].is_paused = true;
        assert!(network.run_until(|network| network.link(waiter, peer).is_suspect()) < 2600);
        assert_eq!(network.nodes[waiter].status_change_count, 1);
        network.run_for(55_000);
        network.nodes[peer].is_paused = false;
        assert!(network.run_until(|network| !network.link(waiter, peer).is_suspect()) < 5);
        assert!(network.nodes.iter().all(|node| node.errors.is_empty()));
        network.run_for(1000);
        assert_eq!(network.statistics(waiter).counters.path_fallbacks, 0);
    }
}

#[test]
fn report_closed_ports_within_two_seconds() {
    for (waiter, peer) in [(CLIENT, HOST), (HOST, CLIENT)] {
        let mut network = Network::create_pair(0);
        network.link(waiter, peer).set_awaiting(true);
        network.nodes[peer].is_paused = true;
        network.set_firewall(peer, Firewall::Reject, Firewall::Reject);
        let suspicion_ms = network.run_until(|network| network.link(waiter, peer).is_suspect());
        assert!(suspicion_ms < 1300, "suspicion_ms={suspicion_ms}");
        assert!(suspicion_ms + network.run_until(|network| !network.nodes[waiter].errors.is_empty()) < 1800);
        assert!(matches!(network.nodes[waiter].errors[..], [SessionError::PortClosed(_)]));
    }
}

#[test]
fn keep_a_session_while_a_firewall_rejects_both_protocols() {
    for (duration_ms, is_report_expected) in [(50, false), (400, false), (10_000, true)] {
        let mut network = Network::create_pair(100);
        network.set_firewall(HOST, Firewall::Reject, Firewall::Reject);
        network.call_and_run(duration_ms);
        assert!(network.link(CLIENT, HOST).is_suspect(), "duration_ms={duration_ms}");
        network.set_firewall(HOST, Firewall::Accept, Firewall::Accept);
        assert!(network.run_until(|network| network.nodes[CLIENT].message_bytes == 100) < 1300);
        assert!(!network.link(CLIENT, HOST).is_suspect());
        assert_eq!(!network.nodes[CLIENT].errors.is_empty(), is_report_expected, "duration_ms={duration_ms}");
    }
}

#[test]
fn keep_a_session_if_only_one_protocol_is_rejected() {
    for (udp, tcp) in [(Firewall::Reject, Firewall::Drop), (Firewall::Drop, Firewall::Reject)] {
        let mut network = Network::create_pair(100);
        network.set_firewall(HOST, udp, tcp);
        network.call_and_run(10_000);
        network.set_firewall(HOST, Firewall::Accept, Firewall::Accept);
        network.run_until(|network| network.nodes[CLIENT].message_bytes == 100);
    }
}

#[test]
fn fall_back_to_a_connection_without_suspicion() {
    for (udp, max_elapsed_ms) in [(Firewall::Reject, 50), (Firewall::Drop, 1050)] {
        let mut network = Network::create_pair(100);
        network.nodes[HOST].udp = udp;
        network.call_and_run(max_elapsed_ms);
        assert_eq!(network.nodes[CLIENT].message_bytes, 100);
        network.run_for(100_000);
        let counters = network.statistics(CLIENT).counters;
        assert_eq!((counters.path_fallbacks, counters.peers_suspected, network.nodes[CLIENT].errors.len()), (1, 0, 0));
    }
}

#[test]
fn report_a_closed_port_without_datagrams_if_dials_are_refused() {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config { paths: Paths::TcpOnly, ..Config::default() }, false);
    network.connect(CLIENT, HOST);
    network.call_and_run(100);
    assert_eq!(network.nodes[HOST].message_bytes, 4);
    network.nodes[HOST].is_paused = true;
    network.nodes[HOST].tcp = Firewall::Reject;
    network.call_and_run(2100);
    assert!(network.link(CLIENT, HOST).is_suspect());
    network.run_for(500);
    assert!(matches!(network.nodes[CLIENT].errors[..], [SessionError::PortClosed(_)]));
}

#[test]
fn report_a_killed_process_without_datagrams_within_two_seconds() {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config { paths: Paths::TcpOnly, ..Config::default() }, false);
    network.connect(CLIENT, HOST);
    network.call_and_run(100);
    network.link(CLIENT, HOST).set_awaiting(true);
    network.kill_node(HOST);
    assert!(network.run_until(|network| !network.nodes[CLIENT].errors.is_empty()) < 1600);
    assert!(matches!(network.nodes[CLIENT].errors[..], [SessionError::PortClosed(_)]));
}

#[test]
fn ping_a_restarted_host_within_two_thirds_of_a_second() {
    let mut network = Network::create_pair(0);
    network.link(CLIENT, HOST).set_may_give(true);
    network.link(CLIENT, HOST).probe();
    network.kill_node(HOST);
    network.run_for(20_000);
    for _ in 0..10 {
        network.datagram_count = 0;
        assert!(network.run_until(|network| network.datagram_count > 0) < 667);
    }
}

#[test]
fn ping_many_silent_peers_less_often_and_recover_within_three_seconds() {
    let mut network = Network::create_star(&Config::default(), 256);
    (0..=256).for_each(|index| network.set_firewall(index, Firewall::Drop, Firewall::Drop));
    (1..=256).for_each(|client| network.link(HOST, client).set_awaiting(true));
    network.run_for(3500);
    network.datagram_count = 0;
    network.run_for(3500);
    assert!(network.datagram_count < 600, "datagram_count={}", network.datagram_count);
    (0..=256).for_each(|index| network.set_firewall(index, Firewall::Accept, Firewall::Accept));
    assert!(network.run_until(|network| (1..=256).all(|client| !network.link(HOST, client).is_suspect())) < 2400);
}

#[test]
fn spend_little_on_idle_peers_that_were_killed() {
    let mut network = Network::create_star(&Config::default(), 100);
    (1..=100).for_each(|client| network.kill_node(client));
    network.run_until(|network| network.statistics(HOST).session_count == 0);
    let counts = (network.datagram_count, network.dial_count);
    assert!(counts.0 < 3100 && counts.1 < 1300, "counts={counts:?}");
}

#[test]
fn expire_the_lease_of_a_silent_peer() {
    let mut network = Network::create_pair(0);
    network.nodes[HOST].is_paused = true;
    assert!((69_900..=70_000).contains(&network.run_until(|network| !network.nodes[CLIENT].errors.is_empty())));
    assert!(matches!(network.nodes[CLIENT].errors[..], [SessionError::LeaseExpired { .. }]));
}

#[test]
fn renew_many_idle_sessions_in_few_wake_ups() {
    for is_initiator in [true, false] {
        let mut network = Network::create_star(&Config::default(), 0);
        for _ in 0..150 {
            let peer = network.add_node(&Config::default(), true);
            if is_initiator { network.connect(HOST, peer) } else { network.connect(peer, HOST) }
        }
        network.run_for(10_000);
        network.datagram_count = 0;
        let mut counts = std::collections::BTreeSet::new();
        network.run_until(|network| {
            counts.insert(network.statistics(HOST).counters.bytes_sent);
            network.datagram_count == 300
        });
        assert!(counts.len() <= 35, "wake_up_count={}", counts.len());
    }
}

#[test]
fn cache_packet_keys_only_while_a_session_is_in_regular_use() {
    let has_key = |network: &Network| {
        let node = &network.nodes[HOST];
        node.transport.get_link(node.keys[&CLIENT]).unwrap().receive_key().is_some()
    };
    let mut network = Network::create_pair(100);
    network.call_and_run(4000);
    assert!(!has_key(&network));
    (0..3).for_each(|_| network.call_and_run(4000));
    assert!(has_key(&network));
    network.run_for(10_000);
    assert!(!has_key(&network));
}

#[test]
fn send_no_renewal_while_an_unused_session_lingers() {
    let mut network = Network::create_pair(0);
    network.link(CLIENT, HOST).set_unused(true);
    network.run_for(Config::default().session_linger.as_millis() as u64);
    assert_eq!(network.datagram_count, 0);
}

#[test]
fn suspect_a_peer_that_does_not_acknowledge_a_large_reply() {
    let mut network = Network::create_pair(0);
    network.nodes[CLIENT].is_paused = true;
    network.send_message(HOST, CLIENT, 50_000);
    assert!(network.run_until(|network| network.link(HOST, CLIENT).is_suspect()) < 2600);
}

#[test]
fn dial_many_silent_peers_only_once_a_dial_has_helped() {
    for (tcp, expected_counts) in [(Firewall::Drop, 35..=45), (Firewall::Accept, 200..=200)] {
        let mut network = Network::create_star(&Config::default(), 200);
        for client in 1..=200 {
            network.set_firewall(client, Firewall::Drop, tcp);
            network.link(HOST, client).probe();
        }
        network.run_for(3000);
        assert!(expected_counts.contains(&network.dial_count), "dial_count={}", network.dial_count);
    }
}

#[test]
fn fall_back_in_time_although_pauses_have_inflated_the_round_trip() {
    let mut network = Network::create_pair(100);
    for _ in 0..4 {
        network.call_and_run(1);
        network.nodes[CLIENT].is_paused = true;
        network.run_for(900);
        network.nodes[CLIENT].is_paused = false;
        network.run_for(1);
    }
    network.nodes[HOST].udp = Firewall::Drop;
    network.call_and_run(1100);
    assert_eq!(network.nodes[CLIENT].message_bytes, 500);
}

#[test]
fn count_no_fallback_for_a_paused_peer_with_a_connection() {
    let mut network = Network::create_pair(0);
    network.start_stream(CLIENT, HOST, 100_000);
    network.run_for(100);
    network.nodes[HOST].is_paused = true;
    network.call_and_run(5000);
    assert_eq!(network.statistics(CLIENT).counters.path_fallbacks, 0);
}

#[test]
fn keep_idle_sessions_through_a_partition_as_long_as_the_lease() {
    use Firewall::{Accept, Drop};
    for (udp, is_host_cut, are_clients_cut) in
        [(Accept, true, true), (Accept, true, false), (Accept, false, true), (Drop, true, true)]
    {
        let mut network = Network::create_star(&Config::default(), 0);
        network.nodes[HOST].udp = udp;
        for _ in 0..40 {
            let client = network.add_node(&Config::default(), false);
            network.connect(client, HOST);
        }
        network.run_for(1000);
        (1..=40).for_each(|client| network.link(client, HOST).probe());
        network.run_for(7000);
        // Only the sessions that renew last take part, just before they do.
        let is_due = |network: &mut Network, client| {
            let link = network.link(client, HOST);
            (link.now() - link.last_arrival()).as_secs() >= 6
        };
        network.run_until(|network| (1..=40).filter(|&client| is_due(network, client)).count() <= 8);
        let (clients, others): (Vec<_>, Vec<_>) = (1..=40).partition(|&client| is_due(&mut network, client));
        assert!(!clients.is_empty());
        others.into_iter().for_each(|client| network.link(client, HOST).close(SessionError::Idle));
        network.run_for(5);
        network.nodes.iter_mut().for_each(|node| node.is_paused = !std::mem::take(&mut node.errors).is_empty());
        network.nodes[HOST].is_paused = false;
        is_host_cut.then(|| network.set_firewall(HOST, Drop, Drop));
        clients.iter().filter(|_| are_clients_cut).for_each(|&client| network.set_firewall(client, Drop, Drop));
        network.max_read_bytes = Some(0);
        network.run_for(60_000);
        network.max_read_bytes = None;
        network.set_firewall(HOST, udp, Accept);
        clients.iter().for_each(|&client| network.set_firewall(client, Accept, Accept));
        network.run_for(2000);
        let errors = Vec::from_iter(network.nodes.iter().flat_map(|node| &node.errors));
        assert!(errors.is_empty(), "has_udp={} is_host_cut={is_host_cut}: {errors:?}", udp == Accept);
    }
}

#[test]
fn report_a_killed_initiator_without_datagrams_once_its_renewal_is_overdue() {
    for is_killed in [true, false] {
        let mut network = Network::create_star(&Config::default(), 0);
        network.add_node(&Config::default(), true);
        network.nodes[HOST].udp = Firewall::Drop;
        network.set_firewall(CLIENT, Firewall::Drop, Firewall::Reject);
        network.connect(CLIENT, HOST);
        network.call_and_run(1000);
        network.close_connections();
        network.nodes[CLIENT].is_paused = is_killed;
        network.send_message(HOST, CLIENT, 4);
        network.link(HOST, CLIENT).set_awaiting(true);
        network.run_for(12_000);
        // A live initiator behind a firewall dials again by itself.
        assert_eq!(network.nodes[CLIENT].message_bytes, if is_killed { 0 } else { 4 });
        assert_eq!(matches!(network.nodes[HOST].errors[..], [SessionError::PortClosed(_), ..]), is_killed);
    }
}

#[test]
fn report_a_killed_process_whose_firewall_drops_connections() {
    // An initiator that accepts no connection may still dial for its renewal.
    for (waiter, peer, expected_ms) in [(CLIENT, HOST, 0..6000), (HOST, CLIENT, 10_000..15_000)] {
        let mut network = Network::create_pair(0);
        network.link(waiter, peer).set_awaiting(true);
        network.kill_node(peer);
        network.nodes[peer].tcp = Firewall::Drop;
        let elapsed_ms = network.run_until(|network| !network.nodes[waiter].errors.is_empty());
        assert!(expected_ms.contains(&elapsed_ms), "elapsed_ms={elapsed_ms}");
        assert!(matches!(network.nodes[waiter].errors[..], [SessionError::PortClosed(_)]));
    }
}

#[test]
fn exclude_a_stall_of_the_node_from_its_wait_for_an_acknowledgement() {
    for (node, peer) in [(HOST, CLIENT), (CLIENT, HOST)] {
        let mut network = Network::create_pair(0);
        network.lost_indexes = vec![0];
        network.send_message(node, peer, 100);
        network.run_for(1);
        network.nodes[node].is_paused = true;
        network.run_for(7000);
        network.nodes[node].is_paused = false;
        network.run_for(1);
        assert!(!network.link(node, peer).is_unresponsive(), "node={node}");
    }
}

#[test]
fn keep_idle_sessions_if_only_tcp_works_after_a_partition_as_long_as_the_lease() {
    for idle_ms in [5000, 6000, 7000, 7400] {
        let mut network = Network::create_star(&Config::default(), 10);
        network.run_for(idle_ms);
        (0..=10).for_each(|index| network.set_firewall(index, Firewall::Drop, Firewall::Drop));
        network.run_for(60_000);
        (0..=10).for_each(|index| network.set_firewall(index, Firewall::Drop, Firewall::Accept));
        network.run_for(6000);
        let errors = Vec::from_iter(network.nodes.iter().flat_map(|node| &node.errors));
        assert!(errors.is_empty(), "idle_ms={idle_ms}: {errors:?}");
    }
}

#[test]
fn keep_a_session_without_datagrams_through_a_partition_as_long_as_the_peers_lower_lease() {
    for idle_ms in (0..200).step_by(10) {
        let config = Config { lease_duration: std::time::Duration::from_secs(1), ..Config::default() };
        let mut network = Network::create_star(&config, 0);
        network.nodes[HOST].udp = Firewall::Drop;
        network.add_node(&Config::default(), false);
        network.connect(CLIENT, HOST);
        network.run_for(2000 + idle_ms);
        network.nodes[HOST].tcp = Firewall::Drop;
        network.block_connection(network.list_written_bytes().len() - 1);
        network.run_for(900);
        network.nodes[HOST].tcp = Firewall::Accept;
        network.call_and_run(1000);
        assert_eq!(
            (network.nodes[HOST].message_bytes, &network.nodes[CLIENT].errors[..]),
            (4, &[][..]),
            "idle_ms={idle_ms}"
        );
    }
}
