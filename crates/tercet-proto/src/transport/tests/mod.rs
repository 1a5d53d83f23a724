//! Tests that need a session's keys or its exact packets.

mod datagram_size;
mod deferral;
mod exchange;
mod jobs;
mod overload;

use super::packet::{Header, PROTOCOL_VERSION, PathKind, SealedHeader, SegmentHeader, Timestamp};
use super::record::RecordPacket;
use super::*;
use crate::crypto;
use crate::wire::Wire;
use crate::{Record, RecordReader};

const CREDENTIAL_KEY: Secret = [7; 32];
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

fn create_transport(index: u8) -> Transport {
    Transport::new(NodeKey::from_bytes([index; 32]), Vec::new(), Arc::default(), [index; 32], Time::ZERO)
}

fn start_handshake(initiator: &mut Transport, host: &Transport) -> SessionId {
    let credential = Credential { identifier: Vec::new(), key: CREDENTIAL_KEY, backlog: Duration::ZERO };
    initiator.connect(host.context.key.id(), &[ADDRESS.into()], credential)
}

fn run_handshakes(transport: &mut Transport) {
    while let Some(job) = transport.poll_handshake() {
        transport.finish_handshake(job.run());
    }
}

fn take_datagram(transport: &mut Transport) -> Vec<u8> {
    run_handshakes(transport);
    let mut datagram = Vec::new();
    transport.poll_datagram(&mut datagram, 1).unwrap();
    datagram
}

/// Accepts every credential, and returns the session that was established, if any.
fn accept_session(host: &mut Transport) -> Option<SessionId> {
    loop {
        match host.poll_event()? {
            TransportEvent::Initiation(initiation) => {
                host.admit_initiation(
                    *initiation,
                    Some(Authorization { key: CREDENTIAL_KEY, class: 0, backlog: Duration::ZERO }),
                );
                run_handshakes(host);
            }
            TransportEvent::Established(session, ..) => return Some(session),
            _ => {}
        }
    }
}

/// Returns the session's ID at `initiator` and at `host`.
fn establish_session(initiator: &mut Transport, host: &mut Transport) -> (SessionId, SessionId) {
    let id = start_handshake(initiator, host);
    host.handle_datagram(ADDRESS, &mut take_datagram(initiator));
    let host_id = accept_session(host).unwrap();
    initiator.handle_datagram(ADDRESS, &mut take_datagram(host));
    run_handshakes(initiator);
    (id, host_id)
}

/// Lists the session of each delivery of channel bytes.
fn list_deliveries(transport: &mut Transport) -> Vec<SessionId> {
    std::iter::from_fn(|| transport.poll_event())
        .filter_map(|event| if let TransportEvent::Data { session, .. } = event { Some(session) } else { None })
        .collect()
}

/// Creates a packet with the key of `sender` whose header names `session`.
fn create_data_packet(sender: &mut Session, session: SessionId, number: u64) -> RecordPacket {
    let mut head = Header::Sealed(SealedHeader { session, path: PathKind::Connection, number }).encode_to_vec();
    let header_length = head.len();
    let body = Bytes::from_static(b"call");
    Timestamp { sent_at: Time::ZERO, echo: None }.encode(&mut head);
    packet::Frame::Data(SegmentHeader { channel: ChannelId::MESSAGES, offset: 0, length: body.len() })
        .encode(&mut head);
    let key = sender.send_keys.rotate_to(number).clone();
    RecordPacket::Plaintext { key, number, head, header_length, body }
}

#[test]
fn reject_packets_forged_after_relaying_another_nodes_first_message() {
    let [mut host, mut relay, mut initiator] = [1, 2, 3].map(create_transport);
    let (relay_id, relay_id_at_host) = establish_session(&mut relay, &mut host);
    let relay_session = relay.sessions.get_mut(&relay_id).unwrap();
    let (connection, mut reader) = (host.accept_connection(ADDRESS).unwrap(), RecordReader::default());
    let mut send_packet = |host: &mut Transport, packet| {
        reader.prepare_buffer().extend_from_slice(Record { packets: vec![packet] }.seal(&mut Vec::new()));
        while host.handle_record(connection, &mut reader) {}
    };
    send_packet(&mut host, create_data_packet(relay_session, relay_id_at_host, 1));
    assert_eq!(list_deliveries(&mut host), [relay_id_at_host]);

    start_handshake(&mut initiator, &host);
    send_packet(&mut host, RecordPacket::Encoded(take_datagram(&mut initiator).into()));
    let initiator_id_at_host = accept_session(&mut host).unwrap();
    send_packet(&mut host, create_data_packet(relay_session, initiator_id_at_host, 2));
    assert_eq!(list_deliveries(&mut host), []);
}

#[test]
fn retransmit_both_handshake_messages_unchanged() {
    let [mut host, mut initiator] = [1, 2].map(create_transport);
    let id = start_handshake(&mut initiator, &host);
    let exchanges = [0, 1].map(|elapsed_seconds| {
        let now = Time::ZERO + Duration::from_secs(elapsed_seconds);
        initiator.set_time(now);
        initiator.write_message(id, |output| output.extend(b"call"));
        let first_message = take_datagram(&mut initiator);
        host.set_time(now);
        host.handle_datagram(ADDRESS, &mut first_message.clone());
        accept_session(&mut host);
        let response = Header::decode(&mut &take_datagram(&mut host)[..]).unwrap().encode_to_vec();
        (first_message, response)
    });
    assert_eq!(exchanges[0], exchanges[1]);
    assert_eq!(host.sessions.len(), 1);
}

/// Both directions have the same pre-shared key, so only the prologue tells them apart.
#[test]
fn reject_a_first_message_that_is_reflected_to_its_initiator() {
    let [host, mut initiator] = [1, 2].map(create_transport);
    start_handshake(&mut initiator, &host);
    let mut packet = take_datagram(&mut initiator);
    let offset = packet.windows(32).position(|bytes| bytes == initiator.context.key.id().as_bytes()).unwrap();
    packet[offset..][..32].copy_from_slice(host.context.key.id().as_bytes());
    packet.truncate(packet.len() - crypto::TAG_BYTES);
    packet.extend(crypto::compute_tag(&CREDENTIAL_KEY, "initiation", &packet));
    initiator.handle_datagram(ADDRESS, &mut packet);
    assert_eq!(accept_session(&mut initiator), None);
}

#[test]
fn deliver_a_wormhole_only_with_its_serial_and_without_renewing_the_lease() {
    let [mut host, mut giver] = [1, 2].map(create_transport);
    let (id, id_at_host) = establish_session(&mut giver, &mut host);
    let end = giver.write_message(id, |output| output.extend(b"call"));
    let wormhole = giver.seal_wormhole(id, 5, end).unwrap();
    host.set_time(Time::ZERO + Duration::from_secs(1));

    assert_eq!(host.sessions.get_mut(&id_at_host).unwrap().receive_keys.open(5, &mut wormhole.clone(), 0), None);
    host.receive_wormhole(id_at_host, 6, wormhole.clone());
    assert_eq!(list_deliveries(&mut host), []);
    host.receive_wormhole(id_at_host, 5, wormhole);
    assert_eq!(list_deliveries(&mut host), [id_at_host]);
    assert_eq!(host.get_last_arrival(id_at_host), Time::ZERO);
}

#[test]
fn answer_a_first_message_of_another_version_with_the_hosts_version() {
    let mut host = create_transport(1);
    let session = SessionId(9);
    host.handle_datagram(ADDRESS, &mut Header::Initiation { version: PROTOCOL_VERSION + 1, session }.encode_to_vec());
    let expected = Header::VersionMismatch { version: PROTOCOL_VERSION, session }.encode_to_vec();
    assert_eq!(take_datagram(&mut host), expected);
    assert_eq!(accept_session(&mut host), None);
}

#[test]
fn end_a_handshake_with_an_error_that_names_both_versions() {
    let [host, mut initiator] = [1, 2].map(create_transport);
    let (session, version) = (start_handshake(&mut initiator, &host), PROTOCOL_VERSION + 1);
    for version in [version + 1, version, version] {
        assert!(initiator.poll_event().is_none());
        initiator.handle_datagram(ADDRESS, &mut Header::VersionMismatch { version, session }.encode_to_vec());
    }
    let Some(TransportEvent::Ended { error, .. }) = initiator.poll_event() else { panic!("the handshake continues") };
    assert_eq!(error, SessionError::VersionMismatch { local: PROTOCOL_VERSION, remote: version });
}

#[test]
fn send_an_unvalidated_address_at_most_three_times_its_bytes() {
    let [mut host, mut initiator] = [1, 2].map(create_transport);
    start_handshake(&mut initiator, &host);
    let mut first_message = take_datagram(&mut initiator);
    host.handle_datagram(ADDRESS, &mut first_message);
    let id = accept_session(&mut host).unwrap();
    host.write_message(id, |output| output.extend([0; 10_000]));

    let mut sent_bytes = Vec::new();
    for elapsed_seconds in 0..60 {
        host.set_time(Time::ZERO + Duration::from_secs(elapsed_seconds));
        host.handle_timeout();
        while host.poll_datagram(&mut sent_bytes, 1).is_some() {}
    }
    let expected_lengths = 2 * first_message.len()..=3 * first_message.len();
    assert!(expected_lengths.contains(&sent_bytes.len()), "{} is not in {expected_lengths:?}", sent_bytes.len());
}

#[test]
fn dial_the_source_of_a_connection_only_within_allowed_networks() {
    for (source, expected) in [("127.0.0.2:9", "127.0.0.2:1"), ("192.0.2.1:9", "127.0.0.1:1")] {
        let [mut host, mut initiator] = [1, 2].map(create_transport);
        host.context.config = Arc::new(Config::from_toml("allowed_networks = ['127.0.0.0/8']").unwrap());
        initiator.context.addresses.push(ADDRESS.into());
        let (_, id) = establish_session(&mut initiator, &mut host);
        let connection = host.accept_connection(source.parse().unwrap()).unwrap();
        host.attach_connection(connection, id);
        assert_eq!(host.sessions[&id].connection.select_address(), expected.parse().ok());
    }
}

#[test]
fn include_the_first_timeout_in_the_time_without_an_acknowledgement() {
    let (mut context, mut recovery) = (create_transport(1).context, recovery::Recovery::new());
    recovery.round_trip.add_sample(Duration::from_millis(300));
    let durations = [(); 2].map(|()| {
        recovery.start_timer(&mut context, Duration::ZERO);
        context.now = recovery.retransmit_at.unwrap();
        recovery.handle_timeout(context.now)
    });
    assert_eq!(durations, [Duration::ZERO, context.now - Time::ZERO]);
}

/// Returns an initiator whose only call was sent in a datagram that is lost.
fn create_session_with_lost_call() -> (Transport, SessionId) {
    let [mut host, mut initiator] = [1, 2].map(create_transport);
    let (id, _) = establish_session(&mut initiator, &mut host);
    initiator.write_message(id, |output| output.extend(b"call"));
    take_datagram(&mut initiator);
    (initiator, id)
}

#[test]
fn learn_the_session_count_of_the_busier_node() {
    let [mut busy_host, mut idle_host, mut initiator] = [1, 2, 3].map(create_transport);
    for seed in 10..13 {
        establish_session(&mut create_transport(seed), &mut busy_host);
    }
    for (host, expected) in [(&mut busy_host, 3), (&mut idle_host, 1)] {
        let (initiator_session, host_session) = establish_session(&mut initiator, host);
        assert_eq!(initiator.sessions[&initiator_session].other_session_count, expected);
        assert_eq!(host.sessions[&host_session].other_session_count, expected);
    }
}

#[test]
fn mark_datagrams_as_blocked_later_only_if_many_sessions_would_dial() {
    for (has_connection, other_session_count, expected) in [(false, 255, false), (true, 255, true), (false, 0, true)] {
        let (mut transport, id) = create_session_with_lost_call();
        transport.sessions.get_mut(&id).unwrap().other_session_count = other_session_count;
        if has_connection {
            let connection = transport.accept_connection(ADDRESS).unwrap();
            transport.attach_connection(connection, id);
        }
        for elapsed_ms in 1..1200 {
            transport.set_time(Time::ZERO + Duration::from_millis(elapsed_ms));
            transport.handle_timeout();
            while transport.poll_datagram(&mut Vec::new(), 1).is_some() {}
        }
        assert_eq!(transport.sessions[&id].datagram.is_blocked, expected);
    }
}

#[test]
fn unblock_datagrams_only_for_an_acknowledgement_in_a_datagram() {
    for path in [PathKind::Connection, PathKind::Datagram] {
        let (mut transport, id) = create_session_with_lost_call();
        let mut plaintext = Timestamp { sent_at: Time::ZERO, echo: None }.encode_to_vec();
        packet::Frame::Ack(packet::Ack { channel: ChannelId::MESSAGES, offset: 4, gap: 0 }).encode(&mut plaintext);
        let session = transport.sessions.get_mut(&id).unwrap();
        session.datagram.is_blocked = true;
        session.handle_frames(&mut transport.context, path, true, &plaintext, None).unwrap();
        assert_eq!(session.datagram.is_blocked, path == PathKind::Connection);
    }
}

#[test]
fn forget_round_trips_that_measured_a_busy_peer() {
    let mut estimator = recovery::RoundTripEstimator::default();
    for (sample_us, expected_us) in [(320_000, 320_000), (160_000, 300_000), (200, 200)] {
        estimator.add_sample(Duration::from_micros(sample_us));
        assert_eq!(estimator.get_smoothed(), Duration::from_micros(expected_us));
    }
}

#[test]
fn send_a_prioritized_session_first() {
    let [mut giver, mut shard, mut worker] = [1, 2, 3].map(create_transport);
    let [(shard_id, _), (worker_id, id_at_worker)] =
        [&mut shard, &mut worker].map(|host| establish_session(&mut giver, host));
    for id in [shard_id, worker_id] {
        giver.write_message(id, |output| output.extend(b"call"));
    }
    giver.prioritize_session(worker_id);
    worker.handle_datagram(ADDRESS, &mut take_datagram(&mut giver));
    assert_eq!(list_deliveries(&mut worker), [id_at_worker]);
}
