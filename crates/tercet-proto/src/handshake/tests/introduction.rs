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
