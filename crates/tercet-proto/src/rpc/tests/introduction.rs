//! Sessions whose busy host defers the ephemeral agreement.

use super::replays::take_first_message;
use super::*;
use crate::handshake::RekeyFrame;
use crate::packet::{PathKind, SealedHeader};
use crate::rpc::holder::Capability;
use crate::rpc::ids::PlaceholderNumber;
use crate::rpc::message::Descriptor;
use crate::transport::SessionInfo;

const REKEY_TIME: Duration = Duration::from_secs(3);

/// Lets `CALLEE` redeem `certificate` with a call.
fn redeem_at_busy_host(network: &mut Network, certificate: Certificate) -> ReferenceId {
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap();
    deliver_to_busy_host(network);
    assert_call_runs(network, 1);
    gift
}

/// Queues `CALLEE`'s first message, and two of another class. Classes alternate, so one of those is served last.
fn deliver_to_busy_host(network: &mut Network) {
    let (mut datagram, uri) = (take_first_message(&mut network.endpoints[CALLEE]), network.publish_object(HOST));
    network.endpoints[HOST].handle_datagram(create_address(CALLEE), &mut datagram);
    for index in [8, 9] {
        let seed = [index + network.endpoints[HOST].statistics().counters.handshakes_completed as u8 * 2; 32];
        let mut other =
            Endpoint::new(NodeKey::from_bytes(seed), Vec::new(), Config::default(), seed, Time::ZERO).unwrap();
        other.connect(&uri);
        network.endpoints[HOST].handle_datagram(create_address(index.into()), &mut take_first_message(&mut other));
    }
}

fn assert_call_runs(network: &mut Network, expected_byte: u8) {
    let request = network.take_request(HOST).unwrap();
    assert_eq!(request.message.payload, [expected_byte]);
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    network.run_for(Duration::from_millis(100));
}

/// Returns `CALLER`'s reference, and `CALLEE`'s gift in a session with provisional keys.
fn create_introduced_session() -> (Network, ReferenceId, ReferenceId) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let certificate = network.issue_certificate(reference);
    let gift = redeem_at_busy_host(&mut network, certificate);
    assert_eq!(list_provisional_sides(&network), [true; 2]);
    (network, reference, gift)
}

fn find_session(network: &Network, index: usize, peer_index: usize) -> (SessionKey, &SessionInfo) {
    let peer = network.endpoints[peer_index].0.tables.node.id;
    let (key, session) = network.endpoints[index].0.sessions.find_live(peer).next().unwrap();
    (key, session.peer().info().unwrap())
}

fn list_provisional_sides(network: &Network) -> [bool; 2] {
    [(CALLEE, HOST), (HOST, CALLEE)]
        .map(|(index, peer_index)| find_session(network, index, peer_index).1.is_provisional)
}

/// Issues a certificate from `CALLEE` to `CALLER`.
fn give_back(network: &mut Network, gift: ReferenceId) -> Certificate {
    let recipient = network.endpoints[CALLER].0.tables.node.id;
    let Poll::Ready(result) = network.endpoints[CALLEE].issue_certificate(&gift.into(), recipient) else {
        panic!("`gift` is not confirmed")
    };
    result.unwrap()
}

fn redeem_at_caller(network: &mut Network, certificate: Certificate) -> Poll<Result<(), ReferenceError>> {
    let reference = network.endpoints[CALLER].redeem(certificate);
    network.run_for(Duration::from_millis(100));
    network.endpoints[CALLER].reference(reference).poll_ready()
}

#[test]
fn rekey_an_introduced_session_also_after_an_outage() {
    for isolated in [None, Some(CALLEE)] {
        let (mut network, _, gift) = create_introduced_session();
        network.isolated = isolated;
        network.run_for(REKEY_TIME);
        assert_eq!(list_provisional_sides(&network), [isolated.is_some(); 2]);
        network.isolated = None;
        network.run_for(Config::default().lease_duration * 2);
        assert_eq!(list_provisional_sides(&network), [false; 2]);
        network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![2])).unwrap();
        assert_call_runs(&mut network, 2);
    }
}

#[test]
fn store_a_ticket_only_after_the_rekey() {
    for (session_duration, expected_resumed_count) in [(Duration::ZERO, 0), (REKEY_TIME, 1)] {
        let (mut network, reference, _) = create_introduced_session();
        network.run_for(session_duration);
        let key = find_session(&network, CALLEE, HOST).0;
        network.endpoints[CALLEE].0.update_session(key, |session| session.close(SessionError::Idle));
        network.run_for(REKEY_TIME);
        let certificate = network.issue_certificate(reference);
        redeem_at_busy_host(&mut network, certificate);
        let counters = network.endpoints[HOST].statistics().counters;
        assert_eq!((counters.handshakes_resumed, counters.tickets_rejected), (expected_resumed_count, 0));
    }
}

#[test]
fn use_a_full_handshake_without_a_usable_introduction() {
    type Change = fn(&mut Network, &mut Certificate);
    let export: Change = |_, certificate| *certificate = certificate.to_string().parse().unwrap();
    let end_givers_session: Change = |network, _| {
        network.endpoints[CALLER].close();
        network.run_for(Duration::from_secs(2));
    };
    let keep: Change = |_, _| ();
    for (disabling_index, change) in [(CALLER, export), (CALLER, end_givers_session), (CALLEE, keep), (HOST, keep)] {
        let mut configs = [(); 3].map(|()| Config::default());
        configs[disabling_index].rekey_delay = Duration::ZERO;
        let mut network = Network::with_configs(configs);
        let reference = network.obtain_reference(CALLER, HOST);
        let mut certificate = network.issue_certificate(reference);
        assert!(certificate.introduction.is_some());
        change(&mut network, &mut certificate);
        redeem_at_busy_host(&mut network, certificate);
        assert_eq!(list_provisional_sides(&network), [false; 2]);
    }
}

#[test]
fn use_a_full_handshake_at_an_idle_host() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLEE].redeem(certificate);
    network.run_for(Duration::from_millis(100));
    assert_eq!(list_provisional_sides(&network), [false; 2]);
}

#[test]
fn replace_the_certificate_key_and_honor_earlier_certificates() {
    let (mut network, _, gift) = create_introduced_session();
    let (earlier, provisional_key) =
        (give_back(&mut network, gift), find_session(&network, CALLEE, HOST).1.issuing_key);
    network.run_for(REKEY_TIME);
    let later = give_back(&mut network, gift);
    assert_eq!([&earlier, &later].map(|certificate| certificate.introduction.is_some()), [false, true]);
    let issuers = [earlier.claims.issuer, later.claims.issuer];
    assert_eq!(
        [earlier, later].map(|certificate| redeem_at_caller(&mut network, certificate)),
        [const { Poll::Ready(Ok(())) }; 2]
    );

    network.run_for(Config::default().certificate_ttl * 2);
    for issuer in issuers {
        let mut forged = give_back(&mut network, gift);
        forged.claims.issuer = issuer;
        forged.mac = forged.claims.compute_mac(&provisional_key);
        assert_eq!(redeem_at_caller(&mut network, forged), Poll::Ready(Err(ReferenceError::InvalidCertificate)));
    }
}

#[test]
fn send_an_introduction_only_under_forward_secret_keys() {
    // `CALLEE` gives `HOST` an object of `CALLER`, in a first message, before the rekey and after it.
    let mut network = Network::new(&Config::default());
    let (reference, object) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(CALLEE, CALLER));
    let certificate = network.issue_certificate(reference);
    let send_gift = |network: &mut Network, target| {
        let mut call = OutgoingCall::default();
        call.message.references.push(Gift { is_lazy: true, ..object.into() });
        network.endpoints[CALLEE].reference(target).start_call(call).unwrap();
    };
    let receive_introduction = |network: &mut Network| {
        let request = network.take_request(HOST).unwrap();
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        let (tables, id) = (&mut network.endpoints[HOST].0.tables, request.message.references[0]);
        tables.references.activate(&mut tables.outbox, id);
        match tables.references[id].capability() {
            Some(Capability::Certificate(certificate)) => certificate.introduction.is_some(),
            _ => panic!("the gift is not lazy"),
        }
    };
    let gift = network.endpoints[CALLEE].redeem(certificate);
    send_gift(&mut network, gift);
    deliver_to_busy_host(&mut network);
    assert!(!receive_introduction(&mut network));
    for (delay, expected) in [(Duration::ZERO, false), (REKEY_TIME, true)] {
        network.run_for(delay);
        send_gift(&mut network, gift);
        assert_eq!(receive_introduction(&mut network), expected);
    }
}

#[test]
fn close_a_session_whose_rekey_frames_are_invalid() {
    for (sender, receiver, frame) in [
        (CALLEE, HOST, RekeyFrame::Done),
        (CALLEE, HOST, RekeyFrame::PublicKey([9; 32])),
        (HOST, CALLEE, RekeyFrame::Done),
        (HOST, CALLEE, RekeyFrame::PublicKey([0; 32])),
    ] {
        let (mut network, ..) = create_introduced_session();
        network.send_frame(sender, find_session(&network, sender, receiver).0, &frame);
        network.run_for(Duration::from_millis(500));
        let sender_id = network.endpoints[sender].0.tables.node.id;
        assert_eq!(network.endpoints[receiver].0.sessions.find_live(sender_id).count(), 0);
    }
}

#[test]
fn remove_the_introduction_of_a_placeholder_under_provisional_keys() {
    let (mut network, reference, _) = create_introduced_session();
    let certificate = Some(Box::new(network.issue_certificate(reference)));
    let (key, descriptor) =
        (find_session(&network, CALLEE, HOST).0, Descriptor::Placeholder { number: PlaceholderNumber(0), certificate });
    let sent =
        network.endpoints[CALLEE].0.update_session(key, |session| session.context.protect_introduction(descriptor));
    assert!(
        matches!(sent, Some(Descriptor::Placeholder { certificate: Some(sent), .. }) if sent.introduction.is_none())
    );
}

#[test]
fn end_a_session_that_is_not_rekeyed() {
    let (mut network, _, gift) = create_introduced_session();
    network.run_for(Duration::from_millis(1700));
    network.set_time(network.now + Duration::from_millis(200));
    network.endpoints[HOST].handle_timeout();
    let _withheld_job = network.endpoints[HOST].poll_handshake().unwrap();
    network.run_for(Config::default().lease_duration);
    assert_eq!(list_provisional_sides(&network), [true; 2]);
    network.run_for(crate::config::MAX_REKEY_DELAY);
    let result = network.endpoints[CALLEE].reference(gift).poll_ready();
    assert!(
        matches!(result, Poll::Ready(Err(ReferenceError::Session(SessionError::HandshakeTimeout { .. })))),
        "{result:?}"
    );
    assert_eq!(network.endpoints[HOST].statistics().session_count, 1);
}

#[test]
fn accept_packets_under_provisional_keys_only_shortly_after_the_rekey() {
    let (mut network, ..) = create_introduced_session();
    let (key, info) = find_session(&network, CALLEE, HOST);
    let header = SealedHeader { session: info.remote_session, path: PathKind::Datagram, number: 1000 };
    // The plaintext is a timestamp without an echo.
    let packet = network.endpoints[CALLEE].0.transport.link(key).cipher_mut().unwrap().forge_packet(header, &[1, 0]);
    let drop_counts = [REKEY_TIME, crate::config::MAX_REKEY_DELAY].map(|duration| {
        network.run_for(duration);
        let earlier_count = network.endpoints[HOST].statistics().counters.packets_dropped;
        network.endpoints[HOST].handle_datagram(create_address(CALLEE), &mut packet.clone());
        network.endpoints[HOST].statistics().counters.packets_dropped - earlier_count
    });
    assert_eq!(drop_counts, [0, 1]);
}
