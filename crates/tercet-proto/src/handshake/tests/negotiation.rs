//! Peers of other releases.

use super::*;
use crate::Features;
use crate::crypto::KeyPair;
use crate::handshake::parameters::{Answer, Parameters, Versions};
use crate::handshake::request::{Request, Step};

fn seal_payload(initiator: &TestNode, host: &TestNode, id: SessionId, payload: Vec<u8>) -> Bytes {
    let mut request = Request::new(initiator.handshakes.node.clone(), id, host.node_id(), initiator.credential.clone());
    request.payload = payload;
    let Step::Sealed(_, packet, _) = request.seal_full(KeyPair::new(&[9; 32])) else {
        panic!("the first message was not sealed")
    };
    packet
}

#[test]
fn skip_an_unknown_parameter_in_both_messages() {
    let [mut host, initiator] = [1, 2].map(TestNode::new);
    let (node, id) = (&initiator.handshakes.node, SessionId(9));
    let mut parameters = 1000u64.encode_to_vec();
    b"value".as_slice().encode(&mut parameters);
    node.create_parameters(Time::ZERO, id).encode(&mut parameters);

    let payload = [&parameters[..], &packet::compute_credential_proof(&CREDENTIAL_KEY), b"call"].concat();
    let packet = seal_payload(&initiator, &host, id, payload);
    host.answer_packet(&packet);
    assert!(matches!(&host.sessions[0].role, Role::Responder { early_bytes, .. } if early_bytes == "call"));

    let answer = Answer::decode_exact(&[&[0, 0], &parameters[..]].concat());
    assert!(matches!(answer, Ok(Answer::Accepted { host: parameters, .. }) if parameters.session == id));
}

#[test]
fn connect_releases_exactly_when_their_versions_overlap() {
    let releases = [(3, 3), (3, 4), (4, 5)].map(|(oldest, latest)| Versions { oldest, latest });
    for (local, remote) in [(0, 1), (1, 0), (1, 2), (2, 1), (0, 2), (2, 0)] {
        let create_node = |index: u8| {
            TestNode::with_settings(index, Config::default(), |node| node.versions = releases[usize::from(index)])
        };
        let [mut initiator, mut host] = [local, remote].map(create_node);
        run_handshake(&mut initiator, &mut host);
        if local.abs_diff(remote) == 1 {
            assert_same_session(&initiator, &host);
        } else {
            assert_eq!(initiator.errors, [SessionError::VersionMismatch { local: 3 + local, remote: 3 + remote }]);
            assert!(host.sessions.is_empty());
        }
    }
    assert_eq!(releases[1].negotiate(releases[1]), Some(4));
}

#[test]
fn answer_a_first_message_of_another_version_with_the_hosts_version() {
    let session = SessionId(9);
    let answer = TestNode::new(1).answer_packet(&Header::Initiation { version: 2, session }.encode_to_vec());
    assert_eq!(answer[..], [4, HANDSHAKE_VERSION, 0, 0, 0, 0, 0, 0, 0, 9]);
}

#[test]
fn end_a_handshake_only_on_a_repeated_version_mismatch() {
    let [host, mut initiator] = [1, 2].map(TestNode::new);
    let session = initiator.connect(&host);
    for version in [9, 2, 2] {
        assert_eq!(initiator.errors, []);
        initiator.receive_packet(&Header::VersionMismatch { version, session }.encode_to_vec());
    }
    assert_eq!(initiator.errors, [SessionError::VersionMismatch { local: crate::PROTOCOL_VERSION, remote: 2 }]);
}

#[test]
fn keep_nothing_for_a_first_message_whose_parameters_name_another_session() {
    let [mut host, initiator] = [1, 2].map(TestNode::new);
    let node = &initiator.handshakes.node;
    let parameters = node.create_parameters(Time::ZERO, SessionId(8)).encode_to_vec();
    let payload = [&parameters[..], &packet::compute_credential_proof(&CREDENTIAL_KEY)].concat();
    let packet = seal_payload(&initiator, &host, SessionId(9), payload);
    for _ in 0..2 {
        host.receive_packet(&packet);
        host.run_jobs();
        for session in host.sessions.drain(..) {
            host.responder.forget_session(session.node_id, session.remote.session);
        }
    }
    assert_eq!(host.duplicate_count, 0, "the fingerprint has outlived its session");
}

#[test]
fn exchange_parameters_with_release_0_3() {
    let stored = b"010205050208000000000000000903083301e8d7e754db2c041026e15bf5d401135f9b3300585a6a9d3a\
        0501000604808ece1c070680c0ddeec10208088087a70e8080801009010000";
    let stored = data_encoding::HEXLOWER.decode(stored).unwrap();
    let parameters = Parameters::decode_exact(&stored).unwrap();
    assert_eq!((parameters.features, parameters.release.to_string()), (Features::empty(), "0.3.0".into()));
    let bytes = TestNode::new(1).handshakes.node.create_parameters(Time::ZERO, SessionId(9)).encode_to_vec();
    assert!(bytes.starts_with(&stored[..stored.len() - 1]));
}

#[test]
fn recall_the_features_of_a_ticket_only_for_a_certificate_of_the_same_incarnation() {
    let [mut host, mut initiator] = [1, 2].map(TestNode::new);
    run_handshake(&mut initiator, &mut host);
    let incarnation = host.handshakes.node.incarnation;
    for (host_incarnation, expected) in [
        (Some(incarnation), Features::all()),
        (Some(Incarnation([0; 8])), Features::empty()),
        (None, Features::empty()),
    ] {
        let credential = Credential { host_incarnation, ..initiator.credential.clone() };
        assert_eq!(initiator.borrow_context().0.recall_features(host.node_id(), &credential), expected);
    }
}
