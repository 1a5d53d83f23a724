//! What a holder reports about a host behind NAT, or behind a one-way partition.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

impl Network {
    /// Lets `HOST` dial `CALLER` and pass it `object`. Returns `CALLER`'s reference.
    pub(super) fn pass_to_caller(&mut self, object: ReferenceId) -> ReferenceId {
        let caller = self.obtain_reference(HOST, CALLER);
        self.endpoints[HOST].reference(caller).start_call(create_gift_call(object.into())).unwrap();
        self.answer_requests(CALLER)[0].message.references[0]
    }
}

/// Returns a network whose `HOST` advertises a name at 127.0.0.2, and sends from `source_ip`.
fn create_named_host(source_ip: u8) -> Network {
    let (mut network, seed) = (Network::new(&Config::default()), [HOST as u8; 32]);
    let addresses = vec![format!("host.test:{}", create_address(HOST).port()).parse().unwrap()];
    network.endpoints[HOST] =
        Endpoint::new(NodeKey::from_bytes(seed), addresses, Config::default(), seed, Time::ZERO).unwrap();
    (network.routes.named_ips, network.routes.source_ips[HOST]) = (vec![2], Some(source_ip));
    network
}

#[test]
fn call_a_named_host_whose_nat_mapping_is_lost() {
    let mut network = create_named_host(5);
    let object = network.endpoints[HOST].create_object(Default::default()).1;
    let reference = network.pass_to_caller(object);
    network.run_for(4 * SECOND);
    (network.routes.rejected_ips, network.routes.source_ips[HOST]) = (vec![5], Some(6));
    let call = network.start_call(reference, OutgoingCall::default());
    network.run_for(2 * SECOND);
    network.answer_requests(HOST);
    assert_eq!(network.find_outcome(call), Some(Ok(())));
}

#[test]
fn report_the_closed_port_of_a_host_that_sends_from_the_address_of_its_name() {
    let mut network = create_named_host(2);
    network.obtain_reference(HOST, CALLER);
    assert_eq!(network.routes.resolution_count, 0, "the name of a node that only calls needs no resolution");
    let object = network.endpoints[HOST].create_object(Default::default()).1;
    let reference = network.pass_to_caller(object);
    network.run_for(4 * SECOND);
    (network.routes.rejected_ips, network.isolated) = (vec![2], Some(HOST));
    let call = network.start_call(reference, OutgoingCall::default());
    network.run_for(2 * SECOND);
    let outcome = network.find_outcome(call);
    assert!(matches!(outcome, Some(Err(CallError::OutcomeUnknown(UnknownReason::PortClosed(_))))), "{outcome:?}");
    assert_eq!(network.routes.resolution_count, 1);
}

#[test]
fn report_the_closed_port_of_a_host_whose_name_was_missing_or_stale_at_first() {
    for first_ips in [vec![], vec![9]] {
        let mut network = create_named_host(2);
        network.routes.named_ips = first_ips.clone();
        let object = network.endpoints[HOST].create_object(Default::default()).1;
        let reference = network.pass_to_caller(object);
        network.run_for(4 * SECOND);
        (network.routes.named_ips, network.routes.rejected_ips, network.isolated) = (vec![2], vec![2], Some(HOST));
        let call = network.start_call(reference, OutgoingCall::default());
        network.run_for(3 * SECOND);
        let outcome = network.find_outcome(call);
        let is_closed = matches!(outcome, Some(Err(CallError::OutcomeUnknown(UnknownReason::PortClosed(_)))));
        assert!(is_closed, "first_ips={first_ips:?}: {outcome:?}");
    }
}

#[test]
fn suspect_a_host_that_sends_but_receives_nothing() {
    let mut network = Network::new(&Config::default());
    let object = network.endpoints[HOST].create_object(Default::default()).1;
    let reference = network.pass_to_caller(object);
    let callback = network.obtain_reference(HOST, CALLER);
    network.unreachable = Some(HOST);
    let call = network.start_call(reference, OutgoingCall { timeout: Some(5 * SECOND), ..OutgoingCall::default() });
    for step in 1..=100 {
        network.endpoints[HOST].reference(callback).start_call(OutgoingCall::default()).unwrap();
        network.run_for(SECOND / 10);
        let expected = if step < 25 { ReferenceState::Healthy } else { ReferenceState::Suspect };
        assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), expected, "step={step}");
    }
    assert!(matches!(network.find_outcome(call), Some(Err(CallError::OutcomeUnknown(_)))));
    network.unreachable = None;
    let delay = network
        .run_until(|network| network.endpoints[CALLER].reference(reference).watch_state() == ReferenceState::Healthy);
    assert!(delay < 2 * SECOND, "{delay:?}");
}
