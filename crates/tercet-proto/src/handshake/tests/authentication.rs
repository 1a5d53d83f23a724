//! Copied, altered and forged packets, the peer filter, and a busy host.

use super::*;
use crate::handshake::admission::MAX_QUEUED_PER_INITIATOR;
use crate::handshake::packet::Retry;

#[test]
fn retransmit_a_first_message_unchanged_and_accept_it_once() {
    let [mut host, mut initiator] = [1, 2].map(TestNode::new);
    let first_message = initiator.create_first_message(&host);
    initiator.early_bytes.extend(b"later call");
    initiator.advance_time(INITIAL_TIMEOUT);
    assert_eq!(initiator.take_packet(), first_message);
    host.receive_packet(&first_message);
    host.receive_packet(&first_message);
    assert_eq!(host.run_jobs(), 1);
    host.receive_packet(&first_message);
    assert_eq!((host.run_jobs(), host.sessions.len()), (0, 1));
    assert_eq!(host.duplicate_count, 1);
}

#[test]
fn complete_a_handshake_after_a_copy_with_any_byte_altered() {
    for ticket_lifetime in [Duration::ZERO, Duration::from_hours(1)] {
        let create_node =
            |index| TestNode::with_settings(index, Config { ticket_lifetime, ..Config::default() }, |_| ());
        let [mut host, mut initiator] = [1, 2].map(create_node);
        for index in 0.. {
            let original = initiator.create_first_message(&host);
            let mut altered = original.to_vec();
            let Some(byte) = altered.get_mut(index) else { break };
            *byte ^= 1;
            host.advance_time(Duration::from_secs(1));
            for packet in [&altered[..], &original] {
                host.receive_packet(packet);
                exchange_packets(&mut host, &mut initiator);
            }
            assert_eq!((host.sessions.len(), initiator.sessions.len()), (index + 1, index + 1));
            assert_same_session(&initiator, &host);
        }
    }
}

/// Both directions have the same pre-shared key, so only the prologue tells them apart.
#[test]
fn reject_a_first_message_that_is_reflected_to_its_initiator() {
    let [host, mut initiator] = [1, 2].map(TestNode::new);
    let packet = replace_initiator(&initiator.create_first_message(&host), host.node_id());
    initiator.receive_packet(&packet);
    assert_eq!((initiator.run_jobs(), initiator.sessions.len()), (1, 0));
}

/// Returns the packet with another node ID and a valid tag.
fn replace_initiator(packet: &[u8], initiator: NodeId) -> Vec<u8> {
    let mut packet = packet[..packet.len() - crypto::TAG_BYTES].to_vec();
    packet[10..42].copy_from_slice(initiator.as_bytes());
    packet.extend(crypto::compute_tag(&CREDENTIAL_KEY, "initiation", &packet));
    packet
}

#[test]
fn admit_a_recipient_while_the_thief_of_its_certificate_sends_first_messages() {
    let [mut host, mut recipient, mut thief] = [1, 2, 3].map(TestNode::new);
    for expected_job_count in [MAX_QUEUED_PER_INITIATOR, 0] {
        host.run_jobs();
        for _ in 0..10 {
            let packet = replace_initiator(&thief.create_first_message(&host), recipient.node_id());
            host.receive_packet(&packet);
        }
        assert_eq!(host.responder.queued_count(), expected_job_count);
    }
    run_handshake(&mut recipient, &mut host);
    assert_same_session(&recipient, &host);
}

#[test]
fn refuse_a_wrong_credential_with_the_hosts_incarnation() {
    let [mut host, mut initiator] = [1, 2].map(TestNode::new);
    run_handshake(&mut initiator, &mut host);
    initiator.credential.key = [0; 32];
    for expected_job_count in [0, 3] {
        assert_eq!(run_handshake(&mut initiator, &mut host), expected_job_count);
        let Some((incarnation, Time::ZERO)) = initiator.refusals.pop() else { panic!("no refusal") };
        assert_eq!((incarnation, host.sessions.len()), (host.handshakes.node.incarnation, 1));
    }
}

#[test]
fn replay_the_datagrams_that_arrive_around_the_authentic_response() {
    let [mut host, mut initiator] = [1, 2].map(TestNode::new);
    let response = host.answer_packet(&initiator.create_first_message(&host));
    let mut forged = response.to_vec();
    forged[20] ^= 1;
    initiator.receive_packet(&forged);
    for suffix in [b"1", b"2"] {
        let job = initiator.poll_job().unwrap();
        initiator.receive_packet(&[&response[..], suffix].concat());
        assert!(initiator.poll_job().is_none());
        initiator.finish_job(job.run());
    }
    initiator.collect_outputs();
    assert_same_session(&initiator, &host);
    let [first, second] = &initiator.sealed_packets[..] else {
        panic!("expected two replayed datagrams");
    };
    assert_eq!((first.last(), second.last(), initiator.counters.packets_dropped), (Some(&b'1'), Some(&b'2'), 1));
}

#[test]
fn ignore_a_replayed_retry() {
    let [host, mut initiator] = [1, 2].map(TestNode::new);
    let retry = Retry::new(&CREDENTIAL_KEY, initiator.connect(&host), Time::ZERO, Duration::from_millis(400));
    initiator.take_packet();
    let is_retransmitted = [(); 2].map(|()| {
        initiator.receive_packet(&Header::Retry(retry).encode_to_vec());
        initiator.advance_time(Duration::from_millis(300));
        !initiator.packets.is_empty()
    });
    assert_eq!(is_retransmitted, [false, true]);
}

#[test]
fn send_retry_packets_only_to_initiators_that_would_dial() {
    for (expected_delay, expected_count) in [(Duration::ZERO, 51), (Duration::from_secs(1), 0)] {
        let mut host = TestNode::new(0);
        host.credential.expected_delay = expected_delay;
        for mut initiator in (1..=100).map(TestNode::new) {
            (0..3).for_each(|_| host.receive_packet(&initiator.create_first_message(&host)));
        }
        assert_eq!((host.responder.queued_count(), host.counters.handshakes_deferred), (300, expected_count));
    }
}

#[test]
fn apply_the_peer_filter_to_resumed_and_full_handshakes_in_both_directions() {
    let [mut host, mut peer] = [1, 2].map(TestNode::new);
    *host.handshakes.node.lock_filter() = Some(PeerFilter::new(|_| true));
    assert_eq!([(); 2].map(|()| run_handshake(&mut peer, &mut host)), [3, 1]);
    assert_same_session(&peer, &host);

    let peer_id = peer.node_id();
    *host.handshakes.node.lock_filter() = Some(PeerFilter::new(move |introduction| introduction.peer != peer_id));
    assert_eq!([(); 2].map(|()| run_handshake(&mut peer, &mut host)), [1, 3]);
    assert!(matches!(peer.errors[..], [SessionError::PeerRefused(_), SessionError::PeerRefused(_)]));
    run_handshake(&mut host, &mut peer);
    assert!(matches!(host.errors[..], [SessionError::PeerNotAllowed(_)]));
    assert_eq!((host.sessions.len(), peer.sessions.len(), host.counters.peers_refused), (2, 2, 3));
}
