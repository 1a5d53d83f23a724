//! What a host sends and evicts while peers wait for a handshake or a connection.

use super::*;
use crate::config::MIB;

fn count_datagrams(transport: &mut Transport) -> usize {
    std::iter::from_fn(|| transport.poll_datagram(&mut Vec::new(), 1)).count()
}

#[test]
fn send_retry_packets_only_to_initiators_that_would_dial() {
    for (backlog, expected_count) in [(Duration::ZERO, 51), (Duration::from_secs(1), 0)] {
        let mut host = create_transport(0);
        for mut initiator in (1..=100).map(create_transport) {
            for _ in 0..3 {
                start_handshake(&mut initiator, &host);
                host.handle_datagram(ADDRESS, &mut take_datagram(&mut initiator));
                let Some(TransportEvent::Initiation(initiation)) = host.poll_event() else { panic!("no initiation") };
                let class = host.admission.len() as u64;
                host.admit_initiation(*initiation, Some(Authorization { key: CREDENTIAL_KEY, class, backlog }));
            }
        }
        assert_eq!((host.admission.len(), host.context.counters.handshakes_deferred), (300, expected_count));
    }
}

#[test]
fn accept_a_first_message_after_an_altered_copy_with_its_tag() {
    let [mut host, mut initiator] = [1, 2].map(create_transport);
    start_handshake(&mut initiator, &host);
    let original = take_datagram(&mut initiator);
    let mut altered = original.clone();
    altered[original.len() - 20] ^= 1;
    for mut packet in [altered, original.clone(), original] {
        host.handle_datagram(ADDRESS, &mut packet);
        accept_session(&mut host);
    }
    assert_eq!((host.sessions.len(), count_datagrams(&mut host)), (1, 1));
}

#[test]
fn give_a_waiting_stream_one_datagram_in_each_quarter_of_its_timeout() {
    for (timeout_seconds, expected_count) in [(2, 20), (20, 2)] {
        let delivery_count = list_waiting_stream_deliveries(timeout_seconds, u8::MAX).len();
        assert_eq!(delivery_count, expected_count, "timeout_seconds={timeout_seconds}");
    }
}

#[test]
fn send_a_waiting_stream_in_datagrams_between_nodes_with_few_sessions() {
    // 100 intervals, with a hundredth of 4 MiB in each.
    let byte_count: usize = list_waiting_stream_deliveries(20, 100).iter().sum();
    assert!((3 * MIB..5 * MIB).contains(&byte_count), "byte_count={byte_count}");
}

/// Lists the length of each delivery of an 8 MiB stream while it waits 10 s for a connection.
fn list_waiting_stream_deliveries(timeout_seconds: u64, other_session_count: u8) -> Vec<usize> {
    let [mut host, mut client] = [1, 2].map(create_transport);
    let ((client_id, id), channel) = (establish_session(&mut client, &mut host), ChannelId(1));
    host.sessions.get_mut(&id).unwrap().other_session_count = other_session_count;
    client.open_receive_channel(client_id, channel);
    client.write_message(client_id, |output| output.extend(b"call"));
    host.open_send_channel(id, channel, Duration::from_secs(timeout_seconds));
    host.write_channel(id, channel, vec![0; 8 * MIB].into());
    // The client's dial waits in its own full pool.
    client.context.config = Arc::new(Config { max_connections: 0, ..Config::default() });
    let mut lengths = Vec::new();
    for now in (0..1030).map(|step| Time::ZERO + Duration::from_millis(10 * step)) {
        let deliver_datagrams = |sender: &mut Transport, receiver: &mut Transport| {
            sender.set_time(now);
            sender.handle_timeout();
            let mut datagram = Vec::new();
            while sender.poll_datagram(&mut datagram, 1).is_some() {
                receiver.handle_datagram(ADDRESS, &mut std::mem::take(&mut datagram));
            }
            std::iter::from_fn(|| receiver.poll_event())
                .filter_map(
                    |event| if let TransportEvent::Data { bytes, .. } = event { Some(bytes.len()) } else { None },
                )
                .collect::<Vec<_>>()
        };
        deliver_datagrams(&mut client, &mut host);
        lengths.extend(deliver_datagrams(&mut host, &mut client));
    }
    lengths
}

fn create_host_with_full_pool() -> (Transport, [(SessionId, ConnectionId); 2]) {
    let mut host = create_transport(1);
    host.context.config = Arc::new(Config { max_connections: 2, ..Config::default() });
    let connections = [2, 3].map(|index| {
        let (_, session) = establish_session(&mut create_transport(index), &mut host);
        let connection = host.accept_connection(ADDRESS).unwrap();
        host.attach_connection(connection, session);
        (session, connection)
    });
    (host, connections)
}

fn list_closed_connections(host: &mut Transport) -> Vec<ConnectionId> {
    std::iter::from_fn(|| host.poll_io_event())
        .filter_map(|event| if let IoEvent::Shutdown(id) = event { Some(id) } else { None })
        .collect()
}

#[test]
fn evict_a_connection_that_has_used_its_bytes_before_an_idle_one() {
    let (mut host, [_, (busy_session, busy_connection)]) = create_host_with_full_pool();
    host.open_send_channel(busy_session, ChannelId(1), Duration::MAX);
    host.write_channel(busy_session, ChannelId(1), vec![0; 2 * MIB].into());
    while host.poll_record(busy_connection).is_some() {}
    host.set_time(Time::ZERO + Duration::from_millis(300));

    assert_eq!(host.accept_connection(ADDRESS), None);
    assert_eq!(list_closed_connections(&mut host), [busy_connection]);
}

#[test]
fn evict_another_connection_when_a_drain_gets_no_answer() {
    let (mut host, [(_, first), (_, second)]) = create_host_with_full_pool();
    assert_eq!(host.accept_connection(ADDRESS), None);
    for (elapsed_ms, expected) in [(300, vec![first]), (310, vec![]), (500, vec![second])] {
        host.set_time(Time::ZERO + Duration::from_millis(elapsed_ms));
        assert_eq!(list_closed_connections(&mut host), expected);
    }
}

/// Makes a new session of `host` wait for a slot.
fn queue_dial(host: &mut Transport, seed: u8) {
    let (id, _) = establish_session(host, &mut create_transport(seed));
    let session = host.sessions.get_mut(&id).unwrap();
    session.connection.is_dial_requested = true;
    host.pool.request_connection(id, &mut session.connection);
    count_datagrams(host);
}

#[test]
fn evict_more_than_an_eighth_of_the_pool_only_if_it_is_idle() {
    for (waiter_count, is_busy, expected_count) in [(1, false, 1), (3, false, 3), (20, false, 8), (20, true, 1)] {
        let mut host = create_transport(1);
        host.context.config = Arc::new(Config { max_connections: 8, ..Config::default() });
        for seed in 100..108 {
            let (session, _) = establish_session(&mut host, &mut create_transport(seed));
            let connection = host.accept_connection(ADDRESS).unwrap();
            host.attach_connection(connection, session);
            if is_busy {
                host.open_receive_channel(session, ChannelId(1));
            }
        }
        for seed in 2..2 + waiter_count {
            queue_dial(&mut host, seed);
        }
        host.set_time(Time::ZERO + Duration::from_millis(300));
        assert_eq!(list_closed_connections(&mut host).len(), expected_count);
    }
}

#[test]
fn schedule_a_stream_that_lost_a_datagram_before_the_others() {
    let mut sender = sender::Sender::default();
    for channel in [1, 2].map(ChannelId) {
        sender.open(channel, Duration::MAX);
        sender.update(channel, |stream| stream.write(vec![0; MIB].into()));
    }
    let lost = sender.take_stream_segment(PathKind::Datagram, 1000).unwrap();
    sender.rewind(PathKind::Datagram);
    let next = sender.take_stream_segment(PathKind::Datagram, 1000).unwrap();
    assert_eq!((next.channel, next.offset), (lost.channel, lost.offset));
}
