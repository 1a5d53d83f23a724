//! Tests that need a session's keys or its exact packets.

use super::network::{CLIENT, Firewall, HOST, Network};
use crate::packet::{ChannelId, Frame, PathKind, SealedHeader, SecondarySignal, SegmentHeader, Timestamp};
use crate::record::RecordPacket;
use crate::wire::Wire;
use crate::{Config, ConnectionId, IoEvent, Record, RecordReader, SessionError, SessionId, Time};

/// Seals `frames` and four bytes of the message channel with the client's key.
fn forge_packet(network: &mut Network, header: SealedHeader, frames: &[u8]) -> Vec<u8> {
    let mut plaintext = Timestamp { sent_at: Time::ZERO, echo: None }.encode_to_vec();
    plaintext.extend(frames);
    Frame::Data(SegmentHeader { channel: ChannelId::MESSAGES, offset: 0, length: 4 }).encode(&mut plaintext);
    plaintext.extend(b"call");
    let client = &mut network.nodes[CLIENT];
    client.transport.link(client.keys[&HOST]).get_mut().unwrap().0.forge_packet(header, &plaintext)
}

/// The client is paused before it reads the response.
fn create_unconfirmed_pair() -> Network {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config::default(), true);
    network.connect(CLIENT, HOST);
    network.run_for(1);
    network.nodes[CLIENT].is_paused = true;
    network
}

fn forge_record(network: &mut Network, session: SessionId, number: u64) -> Vec<u8> {
    forge_packet(network, SealedHeader { session, path: PathKind::Connection, number }, &[])
}

fn deliver_record(network: &mut Network, connection: ConnectionId, reader: &mut RecordReader, packet: Vec<u8>) {
    reader.prepare_buffer().extend_from_slice(Record::from(RecordPacket::Encoded(packet.into())).seal(&mut Vec::new()));
    network.nodes[HOST].transport.connection(connection).handle_records(reader);
    network.run_node(HOST);
}

#[test]
fn skip_an_unknown_extension_frame_but_no_other_unknown_frame() {
    for (frames, expected_bytes) in [(&[200, 3, 1, 2, 3][..], 4), (&[100, 0], 4), (&[15, 0], 0), (&[200, 100], 0)] {
        let mut network = Network::create_pair(0);
        let header = SealedHeader { session: network.link(HOST, CLIENT).id(), path: PathKind::Datagram, number: 9 };
        let datagram = (network.nodes[CLIENT].address, forge_packet(&mut network, header, frames));
        network.nodes[HOST].inbox.push(datagram);
        network.run_for(1);
        let host = &network.nodes[HOST];
        assert_eq!(host.message_bytes, expected_bytes);
        assert_eq!(matches!(host.errors[..], [SessionError::ProtocolViolation(_)]), expected_bytes == 0);
    }
}

#[test]
fn reject_a_secondary_packet_without_the_granted_token() {
    let mut network = Network::create_pair(0);
    network.start_stream(CLIENT, HOST, 1 << 20);
    network.run_for(100);
    let (address, session) = (network.nodes[CLIENT].address, network.link(HOST, CLIENT).id());
    let mut host = network.link(HOST, CLIENT);
    let (link, transport) = host.get_mut().unwrap();
    link.handle_secondary_signal(transport, SecondarySignal::Request);
    for frames in [vec![], Frame::Secondary(SecondarySignal::Join(1)).encode_to_vec()] {
        let connection = network.nodes[HOST].transport.accept_connection(address).unwrap();
        let header = SealedHeader { session, path: PathKind::Secondary, number: 1000 };
        let packet = forge_packet(&mut network, header, &frames);
        deliver_record(&mut network, connection, &mut RecordReader::default(), packet);
        assert_eq!((network.nodes[HOST].message_bytes, network.statistics(HOST).connection_count), (0, 1));
    }
}

#[test]
fn reject_packets_forged_after_relaying_another_nodes_first_message() {
    let mut network = Network::create_pair(0);
    let (address, own_session) = (network.nodes[CLIENT].address, network.link(HOST, CLIENT).id());
    let (connection, mut reader) =
        (network.nodes[HOST].transport.accept_connection(address).unwrap(), RecordReader::default());
    let own_packet = forge_record(&mut network, own_session, 10);
    deliver_record(&mut network, connection, &mut reader, own_packet);
    assert_eq!(network.nodes[HOST].message_bytes, 4);

    let other = network.add_node(&Config::default(), false);
    network.connect(other, HOST);
    network.run_node(other);
    let (_, first_message) = network.nodes[HOST].inbox.pop().unwrap();
    deliver_record(&mut network, connection, &mut reader, first_message);
    let other_session = network.link(HOST, other).id();
    let forged_packet = forge_record(&mut network, other_session, 11);
    deliver_record(&mut network, connection, &mut reader, forged_packet);
    assert_eq!(network.nodes[HOST].message_bytes, 4);
}

#[test]
fn deliver_a_wormhole_only_with_its_serial_and_without_renewing_the_lease() {
    let mut network = Network::create_pair(0);
    let (end, last_arrival) = (network.send_message(CLIENT, HOST, 4), network.link(HOST, CLIENT).last_arrival());
    let wormhole = network.link(CLIENT, HOST).seal_wormhole(5, end, 1024).unwrap();
    network.nodes[CLIENT].is_paused = true;
    for (serial, expected_bytes) in [(6, 0), (5, 4)] {
        network.link(HOST, CLIENT).receive_wormhole(serial, wormhole.clone());
        network.run_for(100);
        assert_eq!(network.nodes[HOST].message_bytes, expected_bytes);
    }
    assert_eq!(network.link(HOST, CLIENT).last_arrival(), last_arrival);
}

#[test]
fn send_an_unvalidated_address_at_most_three_times_its_bytes() {
    let mut network = create_unconfirmed_pair();
    network.send_message(HOST, CLIENT, 100_000);
    network.run_for(60_000);
    let counters = network.statistics(HOST).counters;
    assert!((counters.bytes_received..=3 * counters.bytes_received).contains(&counters.bytes_sent), "{counters:?}");
    assert_eq!((network.dial_count, network.link(HOST, CLIENT).is_confirmed()), (0, false));
}

#[test]
fn dial_the_source_of_a_connection_only_within_allowed_networks() {
    for (source, expected) in [("127.1.0.9:9", "127.1.0.9:7400"), ("192.0.2.1:9", "127.1.0.1:7400")] {
        let mut network = Network::create_star(&Config::from_toml("allowed_networks = ['127.0.0.0/8']").unwrap(), 1);
        let session = network.link(HOST, CLIENT).id();
        let packet = forge_record(&mut network, session, 10);
        let connection = network.nodes[HOST].transport.accept_connection(source.parse().unwrap()).unwrap();
        deliver_record(&mut network, connection, &mut RecordReader::default(), packet);
        network.nodes[CLIENT].udp = Firewall::Drop;
        network.send_message(HOST, CLIENT, 4);
        network.run_for(1000);

        let host = &mut network.nodes[HOST].transport;
        host.connection(connection).handle_disconnected(false);
        let now = host.now();
        host.set_time(now + std::time::Duration::from_millis(100));
        while host.poll_datagram(&mut Vec::new(), 1).is_some() {}
        assert!(
            matches!(host.poll_io_event(), Some(IoEvent::Connect { address, .. }) if address.to_string() == expected)
        );
    }
}

#[test]
fn reset_an_unknown_session_only_in_the_partition_that_its_id_selects() {
    let mut network = Network::create_pair(0);
    let mut other_partition = network.nodes[HOST].transport.create_partition(1);
    for (first_byte, expected) in [(0, [true, false]), (1, [false, true]), (7, [false, true])] {
        let header = SealedHeader { session: SessionId(first_byte << 56 | 9), path: PathKind::Datagram, number: 9 };
        let (mut packet, source) = (forge_packet(&mut network, header, &[]), network.nodes[CLIENT].address);
        let actual = [&mut network.nodes[HOST].transport, &mut other_partition].map(|transport| {
            transport.handle_datagram(source, &mut packet);
            transport.poll_datagram(&mut Vec::new(), 1).is_some()
        });
        assert_eq!(actual, expected);
    }
}

#[test]
fn extend_the_allowance_once_by_an_initial_window() {
    let mut network = create_unconfirmed_pair();
    network.send_message(HOST, CLIENT, 10_000);
    for _ in 0..30 {
        network.link(HOST, CLIENT).extend_allowance();
        network.run_for(100);
    }
    let counters = network.statistics(HOST).counters;
    assert!(counters.bytes_sent <= 3 * counters.bytes_received + 14_720, "{counters:?}");
    network.run_node(CLIENT);
    assert_eq!(network.nodes[CLIENT].message_bytes, 10_000);
}

#[test]
fn keep_a_session_whose_initiator_loses_every_datagram_after_the_first() {
    let mut network = create_unconfirmed_pair();
    network.link(HOST, CLIENT).extend_allowance();
    network.send_message(HOST, CLIENT, 10);
    (network.nodes[HOST].udp, network.nodes[CLIENT].is_paused) = (Firewall::Drop, false);
    assert!(network.run_until(|network| network.link(HOST, CLIENT).is_confirmed()) < 5000);
}

#[test]
fn dial_again_if_the_length_of_the_response_is_corrupt() {
    let mut network = Network::create_star(&Config::default(), 0);
    network.add_node(&Config { paths: crate::Paths::TcpOnly, ..Config::default() }, false);
    network.nodes[HOST].is_paused = true;
    network.connect(CLIENT, HOST);
    network.run_for(3000);
    let mut reader = RecordReader::default();
    reader.prepare_buffer().extend_from_slice(&[0, 0, 16, 0]);
    network.nodes[CLIENT].transport.connection(ConnectionId(0)).handle_records(&mut reader);
    assert!((2000..2200).contains(&network.run_until(|network| network.dial_count == 2)));
}

#[test]
fn reject_the_corrupt_length_of_a_sealed_packet_at_once() {
    for (prefix, is_valid) in [([248, 0, 3, 232], true), ([248, 0, 35, 232], false), ([0, 1, 3, 232], false)] {
        let mut reader = RecordReader::default();
        reader.prepare_buffer().extend_from_slice(&prefix);
        assert_eq!(reader.pop_packet().is_ok(), is_valid, "{prefix:?}");
    }
}

#[test]
fn ignore_the_output_of_a_handshake_that_has_ended() {
    let mut network = create_unconfirmed_pair();
    network.run_for(1);
    let client = &mut network.nodes[CLIENT];
    let ((source, mut response), endpoint) = (client.inbox.remove(0), &mut client.transport);
    endpoint.handle_datagram(source, &mut response);
    let job = endpoint.poll_handshake().unwrap();
    endpoint.link(client.keys[&HOST]).close(SessionError::Idle);
    endpoint.finish_handshake(job.run());
    assert!(endpoint.poll_datagram(&mut Vec::new(), 1).is_none() && endpoint.poll_link_event().is_none());
    assert_eq!((endpoint.is_empty(), endpoint.next_deadline()), (true, None));
}

#[test]
fn resume_with_the_ticket_of_a_confirmed_session_that_replaces_an_unused_one() {
    let mut network = Network::create_pair(0);
    // The lost first message consumes only the client's copy of the first ticket.
    for udp in [Firewall::Drop, Firewall::Accept, Firewall::Accept] {
        network.link(CLIENT, HOST).close(SessionError::Idle);
        network.run_for(3);
        network.set_firewall(HOST, udp, Firewall::Drop);
        network.connect(CLIENT, HOST);
        network.run_for(5);
    }
    let counters = network.statistics(HOST).counters;
    assert_eq!((counters.handshakes_completed, counters.handshakes_resumed, counters.tickets_rejected), (3, 1, 0));
}

#[test]
fn keep_no_ticket_for_a_peer_that_never_answers_the_response() {
    let mut network = Network::create_star(&Config { max_tickets: 4, ..Config::default() }, 1);
    network.link(CLIENT, HOST).close(SessionError::Idle);
    for _ in 0..8 {
        let silent_peer = network.add_node(&Config::default(), false);
        network.connect(silent_peer, HOST);
        network.run_node(silent_peer);
        network.nodes[silent_peer].is_paused = true;
        network.run_for(80_000);
    }
    network.connect(CLIENT, HOST);
    network.run_for(5);
    let counters = network.statistics(HOST).counters;
    assert_eq!((counters.handshakes_completed, counters.handshakes_resumed), (10, 1));
}
