//! Responses that use an introduction in place of the ephemeral agreement, and the jobs of their rekeys.

use super::*;

fn create_node(index: u8, introduction_byte: u8) -> TestNode {
    let mut node = TestNode::new(index);
    node.credential.introduction_key = Some(crypto::box_secret(&[introduction_byte; 32]));
    node
}

/// Returns the responses. All but the last are introduced.
fn answer_together(host: &mut TestNode, initiators: &mut [TestNode]) -> Vec<Bytes> {
    initiators.iter_mut().for_each(|initiator| host.receive_packet(&initiator.create_first_message(host)));
    initiators.iter().map(|_| host.take_packet()).collect()
}

#[test]
fn open_an_introduced_response_without_a_job_and_only_with_the_introduction() {
    let (mut host, mut initiators) = (create_node(1, 5), [create_node(2, 5), create_node(3, 6), create_node(4, 5)]);
    let responses = answer_together(&mut host, &mut initiators);
    let results: Vec<_> = (initiators.iter_mut().zip(responses))
        .map(|(initiator, response)| {
            initiator.receive_packet(&response);
            (initiator.run_jobs(), initiator.sessions.len())
        })
        .collect();
    assert_eq!(results, [(0, 1), (0, 0), (1, 1)]);
    assert_eq!(initiators[0].sessions[0].info.issuing_key, host.sessions[0].info.verifying_key);
}

#[test]
fn alternate_between_due_rekeys_and_incoming_handshakes() {
    let mut host = create_node(1, 5);
    answer_together(&mut host, &mut [2, 3, 4, 5].map(|index| create_node(index, 5)));
    assert!(host.poll_job().is_none());
    host.advance_time(Config::default().rekey_delay);
    for mut initiator in [6, 7].map(TestNode::new) {
        host.receive_packet(&initiator.create_first_message(&host));
    }
    let are_incoming: Vec<_> = std::iter::from_fn(|| host.poll_job()).map(|job| job.is_incoming()).collect();
    assert_eq!(are_incoming, [false, true, false, true, false]);
}

#[test]
fn derive_rekeyed_secrets_from_every_input() {
    let derive_secret = |[chaining_key, host_key, agreement]: [u8; 3]| {
        let chaining_key = crypto::box_secret(&[chaining_key; 32]);
        **noise::derive_rekeyed_secrets(chaining_key, &[host_key; 32], &[agreement; 32]).initiator
    };
    assert!([[1, 0, 0], [0, 1, 0], [0, 0, 1]].map(derive_secret).iter().all(|secret| *secret != derive_secret([0; 3])));
}

#[test]
fn fail_a_rekey_at_its_deadline_in_every_state() {
    for runs_host_job in [false, true] {
        let (mut host, mut initiators) = (create_node(1, 5), [2, 3].map(|index| create_node(index, 5)));
        let response = answer_together(&mut host, &mut initiators).remove(0);
        initiators[0].receive_packet(&response);
        host.advance_time(Config::default().rekey_delay);
        assert!(!runs_host_job || host.run_jobs() == 1);
        for node in [&mut host, &mut initiators[0]] {
            node.advance_time(Config::default().lease_duration + crate::config::MAX_REKEY_DELAY);
            assert!(matches!(node.errors[..], [SessionError::HandshakeTimeout { .. }]));
        }
    }
}

#[test]
fn defer_no_agreement_while_earlier_ones_are_due() {
    let mut host = create_node(1, 5);
    answer_together(&mut host, &mut [2, 3, 4, 5].map(|index| create_node(index, 5)));
    host.advance_time(Config::default().rekey_delay);
    answer_together(&mut host, &mut [6, 7, 8].map(|index| create_node(index, 5)));
    assert_eq!(host.counters().handshakes_introduced, 3);
}

#[test]
fn answer_a_replayed_first_message_with_a_new_nonce() {
    let mut host = create_node(1, 5);
    let first_messages = [2, 3].map(|index| create_node(index, 5).create_first_message(&host));
    let [first, second] = [(); 2].map(|()| {
        first_messages.iter().for_each(|packet| host.receive_packet(packet));
        host.run_jobs();
        host.sessions.drain(..).for_each(|session| host.handshakes.remove(session.id, session.fingerprint));
        let response = std::mem::take(&mut host.packets).remove(0).unwrap().1;
        let Ok(Header::Response { noise_message, .. }) = Header::decode(&mut &response[..]) else {
            panic!("no response")
        };
        noise_message[..32].to_vec()
    });
    assert_eq!((first != second, host.counters().handshakes_introduced), (true, 2));
}

#[test]
fn derive_the_introduction_key_from_the_secret() {
    let derive_key =
        |byte| derive_introduction_key(&crypto::keys::Introduction { epoch: 0, secret: [byte; 16] }, &[0; 32]);
    assert_ne!(derive_key(1), derive_key(2));
}
