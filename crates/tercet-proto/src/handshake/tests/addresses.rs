//! The race between a host's addresses, and the size of first messages.

use super::*;
use crate::Paths;
use crate::handshake::candidates::ALTERNATIVE_DELAY;
use crate::handshake::initiator::FALLBACK_DELAY;
use crate::packet::BASE_DATAGRAM_BYTES;

/// Returns an initiator that has sealed its first message for a host with `N` addresses.
fn start_handshake<const N: usize>(paths: Paths) -> (TestNode, SessionId, [SocketAddr; N]) {
    let addresses = std::array::from_fn(|index| SocketAddr::new(ADDRESS.ip(), 1 + index as u16));
    let mut initiator = TestNode::with_settings(2, Config { paths, ..Config::default() }, |_| ());
    let id = initiator.connect_to_addresses(&TestNode::new(1), &addresses.map(Address::Ip));
    initiator.run_jobs();
    (initiator, id, addresses)
}

fn refuse_dials(initiator: &mut TestNode, id: SessionId) {
    initiator.collect_outputs();
    initiator.dials.clear();
    for connection in std::mem::take(&mut initiator.connections) {
        initiator.pool.remove(connection);
        initiator.update_initiator(id, |initiator, context| initiator.handle_dial_failure(context, connection, true));
    }
    initiator.collect_outputs();
}

#[test]
fn try_the_first_address_alone_and_then_race_all() {
    let (mut initiator, _, addresses) = start_handshake::<4>(Paths::Auto);
    assert_eq!(initiator.packets.len(), 1);
    initiator.advance_time(ALTERNATIVE_DELAY);
    assert!(initiator.packets.iter().map(|(address, _)| address).eq(&addresses));
    initiator.advance_time(FALLBACK_DELAY);
    assert_eq!(initiator.dials, addresses[..1]);
    initiator.advance_time(3 * INITIAL_TIMEOUT);
    assert_eq!(initiator.dials, addresses);
}

#[test]
fn fail_without_any_timeout_when_every_port_is_closed() {
    for paths in [Paths::Auto, Paths::TcpOnly] {
        let (mut initiator, id, addresses) = start_handshake::<1>(paths);
        if paths == Paths::Auto {
            initiator.close_udp_port(addresses[0]);
        }
        refuse_dials(&mut initiator, id);
        let [error @ SessionError::PortClosed(_)] = &initiator.errors[..] else { panic!("{:?}", initiator.errors) };
        let expected_parts = [format!("{:.10}", TestNode::new(1).node_id()), addresses[0].to_string()];
        assert!(expected_parts.iter().all(|part| error.to_string().contains(part)), "{error}");
    }
}

#[test]
fn try_the_next_address_as_soon_as_one_is_closed() {
    let (mut initiator, id, addresses) = start_handshake::<3>(Paths::Auto);
    for address in addresses {
        assert_eq!((initiator.packets.pop_back().unwrap().0, initiator.errors.len()), (address, 0));
        initiator.close_udp_port(address);
        refuse_dials(&mut initiator, id);
    }
    assert!(matches!(initiator.errors[..], [SessionError::PortClosed(_)]));
}

#[test]
fn continue_while_a_firewall_rejects_only_one_protocol() {
    let (mut without_udp, _, [address]) = start_handshake(Paths::Auto);
    let (mut without_tcp, id, [_]) = start_handshake(Paths::Auto);
    for _ in 0..9 {
        without_udp.close_udp_port(address);
        refuse_dials(&mut without_tcp, id);
        [&mut without_udp, &mut without_tcp].into_iter().for_each(|node| node.advance_time(Duration::from_secs(1)));
    }
    assert_eq!((without_udp.errors, without_udp.dials, without_tcp.errors), (vec![], vec![address], vec![]));
}

#[test]
fn send_a_datagram_between_any_two_refused_dials() {
    let (mut initiator, id, [_]) = start_handshake(Paths::Auto);
    for _ in 0..6 {
        while initiator.dials.is_empty() {
            initiator.advance_time(Duration::from_millis(1));
        }
        assert!(!std::mem::take(&mut initiator.packets).is_empty());
        refuse_dials(&mut initiator, id);
    }
}

/// Returns an initiator whose handshake with the host at `ADDRESS` was answered on a connection.
fn connect_without_datagrams() -> TestNode {
    let [mut host, mut initiator] = [1, 2].map(TestNode::new);
    let response = host.answer_packet(&initiator.create_first_message(&host));
    let source = Source::connection(ADDRESS, ConnectionId(0));
    initiator.receive_packet_from(source, &response);
    assert_same_session(&initiator, &host);
    initiator
}

#[test]
fn dial_at_once_where_datagrams_were_blocked() {
    let other_address = SocketAddr::new(ADDRESS.ip(), 2);
    for (has_received_datagram, address, expects_dial) in
        [(true, ADDRESS, true), (true, other_address, false), (false, other_address, true)]
    {
        let mut initiator = connect_without_datagrams();
        initiator.handshakes.addresses.has_received_datagram = has_received_datagram;
        initiator.connect_to_addresses(&TestNode::new(3), &[address.into()]);
        initiator.run_jobs();
        assert_eq!(initiator.dials == [address], expects_dial);
    }
}

#[test]
fn wait_for_a_datagram_after_a_refused_dial_where_datagrams_were_blocked() {
    let (mut initiator, mut host) = (connect_without_datagrams(), TestNode::new(3));
    let id = initiator.connect(&host);
    initiator.run_jobs();
    refuse_dials(&mut initiator, id);
    assert_eq!(initiator.errors, []);
    exchange_packets(&mut initiator, &mut host);
    assert_same_session(&initiator, &host);
}

#[test]
fn retransmit_later_to_a_host_that_is_expected_to_be_busy() {
    let [host, mut initiator] = [1, 2].map(TestNode::new);
    initiator.credential.expected_delay = Duration::from_secs(2);
    initiator.create_first_message(&host);
    let packet_counts = [(); 2].map(|()| {
        initiator.advance_time(INITIAL_TIMEOUT);
        initiator.packets.len()
    });
    assert_eq!(packet_counts, [0, 1]);
}

#[test]
fn spread_the_dials_of_many_simultaneous_handshakes() {
    let [host, mut initiator] = [1, 2].map(TestNode::new);
    (0..600).for_each(|_| _ = initiator.connect(&host));
    initiator.run_jobs();
    initiator.advance_time(Duration::from_secs(1));
    assert!((1..=160).contains(&initiator.dials.len()), "dial_count={}", initiator.dials.len());
    initiator.advance_time(Duration::from_secs(4));
    assert_eq!(initiator.dials.len(), 600);
}

#[test]
fn postpone_the_dial_while_the_host_asks_for_a_retry() {
    let (mut initiator, id, [_]) = start_handshake(Paths::Auto);
    let retry = packet::Retry::new(&CREDENTIAL_KEY, id, Time::ZERO, Duration::from_secs(1));
    initiator.receive_packet(&Header::Retry(retry).encode_to_vec());
    // The delay, and then a third of `handoff_timeout`.
    let dial_counts = [4300, 100].map(|milliseconds| {
        initiator.advance_time(Duration::from_millis(milliseconds));
        initiator.dials.len()
    });
    assert_eq!(dial_counts, [0, 1]);
}

#[test]
fn add_little_load_to_a_silent_host_that_is_expected_to_be_busy() {
    let [host, mut initiator] = [1, 2].map(TestNode::new);
    initiator.credential.expected_delay = Duration::from_secs(4);
    initiator.handshakes.addresses.has_received_datagram = true;
    initiator.create_first_message(&host);
    (0..60).for_each(|_| initiator.advance_time(Duration::from_millis(100)));
    assert_eq!((initiator.packets.len(), initiator.dials.len()), (4, 0));
    initiator.advance_time(Duration::from_secs(2));
    assert_eq!(initiator.dials.len(), 1);
}

#[test]
fn resolve_a_name_only_when_the_address_before_it_is_silent() {
    let [host, mut initiator] = [1, 2].map(TestNode::new);
    let id = initiator.connect_to_addresses(&host, &[ADDRESS.into(), "shard.example:2".parse().unwrap()]);
    initiator.take_packet();
    assert!(initiator.handshakes.resolutions.is_empty());
    initiator.advance_time(ALTERNATIVE_DELAY);
    assert!(matches!(initiator.handshakes.resolutions.make_contiguous(), [IoEvent::Resolve { port: 2, .. }]));

    let resolved = SocketAddr::new(ADDRESS.ip(), 2);
    initiator
        .update_initiator(id, |initiator, context| initiator.candidates.handle_resolved(context, &[ADDRESS, resolved]));
    initiator.collect_outputs();
    assert!(initiator.packets.iter().map(|&(address, _)| address).eq([resolved]));
}

#[test]
fn fit_a_first_message_into_the_minimum_mtu() {
    // The second length exceeds that of a certificate with the largest grant and the longest chain of revokers.
    for credential_length in [0, 950] {
        let addresses = ["192.0.2.1:1".parse().unwrap(), format!("{}:1", "a".repeat(253)).parse().unwrap()];
        let mut initiator = TestNode::with_settings(2, Config::default(), |node| node.addresses = addresses.into());
        (initiator.credential.identifier, initiator.early_bytes) = (vec![0; credential_length], vec![1; 5000]);
        let mut host = TestNode::new(1);
        let first_message = initiator.create_first_message(&host);
        assert!((BASE_DATAGRAM_BYTES - 1..=BASE_DATAGRAM_BYTES).contains(&first_message.len()));
        host.receive_packet(&first_message);
        exchange_packets(&mut initiator, &mut host);
        assert_same_session(&initiator, &host);
    }
}

#[test]
fn prove_nothing_by_a_lack_of_addresses_once_a_dial_back_can_have_carried_the_first_message() {
    let (mut initiator, host) = (TestNode::new(2), TestNode::new(1));
    let (credential, (mut context, _)) = (initiator.credential.clone(), initiator.borrow_context());
    let id = context.generate_session_id();
    let mut handshake = Initiator::new(&mut context, id, host.node_id(), &[], credential, INITIAL_TIMEOUT);
    handshake.candidates.enable_dial_back(Time::ZERO);
    initiator.initiators.insert(id, handshake);
    for is_connected in [true, false] {
        initiator.update_initiator(id, |handshake, _| {
            handshake.candidates.dial_back.as_mut().unwrap().is_host_connected = is_connected
        });
        assert_eq!(initiator.run_jobs(), usize::from(is_connected));
    }
    assert!(matches!(initiator.errors[..], [SessionError::PortClosed(_)]), "{:?}", initiator.errors);
}
