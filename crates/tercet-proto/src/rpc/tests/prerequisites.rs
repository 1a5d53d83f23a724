//! Calls that depend on one earlier call, whose error the node reads itself.

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const REFUSAL: Result<(), CallError> = Err(CallError::NotExecuted(RejectReason::PrerequisiteDropped));

fn start_prerequisite(network: &mut Network, reference: ReferenceId, call: OutgoingCall) -> Vec<Prerequisite> {
    let id = network.start_call(reference, call);
    network.endpoints[CALLER].call(id).mark_awaited();
    network.endpoints[CALLER].call(id).create_prerequisite().into_iter().collect()
}

fn list_started_payloads(network: &mut Network) -> Vec<u8> {
    network.answer_requests(HOST).iter().map(|request| request.message.payload[0]).collect()
}

#[test]
fn refuse_only_the_calls_that_depend_on_a_refused_one() {
    // The dependent calls reach the host before the refusal, or after it. The large one is sent after the caller has learnt of it.
    for (is_refused_first, byte_count) in [(false, 1), (true, 1), (false, 9 << 20)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.endpoints[HOST].report_dropped_calls(true);
        let first = start_prerequisite(&mut network, reference, create_call(vec![0; byte_count]));
        network.run_until(|network| !network.requests[HOST].is_empty());
        let request = network.take_request(HOST).unwrap();
        let call = OutgoingCall { prerequisites: first.clone(), ..create_call(vec![1]) };
        let prerequisites = start_prerequisite(&mut network, reference, call);
        let indirect = network.start_call(reference, OutgoingCall { prerequisites, ..create_call(vec![2]) });
        network.start_call(reference, create_call(vec![3]));
        (!is_refused_first).then(|| network.run_for(SECOND));
        network.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
        assert_eq!(list_started_payloads(&mut network), [3], "{is_refused_first}, {byte_count}");
        assert_eq!(network.find_outcome(indirect), Some(REFUSAL));
        let is_refused_by_host = |event: &&Event| matches!(event, Event::CallDropped { .. });
        let refusal_count = network.events[HOST].iter().filter(is_refused_by_host).count();
        assert_eq!(refusal_count, if byte_count == 1 { 2 } else { 0 }, "byte_count={byte_count}");
        let later_call = OutgoingCall { prerequisites: first, ..OutgoingCall::default() };
        let result = network.endpoints[CALLER].reference(reference).start_call(later_call);
        assert_eq!(result.err(), Some(RejectReason::PrerequisiteDropped));
    }
}

#[test]
fn run_a_dependent_call_exactly_if_its_prerequisite_has_started_before_its_timeout() {
    for (blocking_duration, expected) in [(SECOND, &[1, 2][..]), (3 * SECOND, &[])] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, OutgoingCall::default());
        let call = OutgoingCall { timeout: Some(2 * SECOND), ..create_call(vec![1]) };
        let prerequisites = start_prerequisite(&mut network, reference, call);
        network.start_call(reference, OutgoingCall { prerequisites, ..create_call(vec![2]) });
        let request = network.take_request(HOST).unwrap();
        network.run_for(blocking_duration);
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        assert_eq!(list_started_payloads(&mut network), expected);
    }
}

#[test]
fn break_the_reference_in_place_of_skipping_a_detached_dependent_call() {
    // Behind the large call, it is sent only after the caller has learnt of the refusal.
    [0, 9 << 20].into_iter().for_each(refuse_prerequisite_of_detached_call);
}

fn refuse_prerequisite_of_detached_call(byte_count: usize) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let prerequisites = start_prerequisite(&mut network, reference, create_call(vec![0; byte_count]));
    let id = network.start_call(reference, OutgoingCall { prerequisites, ..create_call(vec![1]) });
    network.endpoints[CALLER].call(id).detach();
    network.start_call(reference, create_call(vec![2]));
    network.run_until(|network| !network.requests[HOST].is_empty());
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
    assert_eq!(list_started_payloads(&mut network), []);
    assert_eq!(network.endpoints[CALLER].reference(reference).poll_ready(), Err(ReferenceError::CallDropped).into());
}

#[test]
fn fail_a_gift_whose_prerequisite_was_refused_or_has_timed_out() {
    for (is_refused, duration, expected) in [(false, SECOND, true), (true, SECOND, false), (false, 3 * SECOND, false)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let call = OutgoingCall { timeout: Some(2 * SECOND), ..OutgoingCall::default() };
        let prerequisites = Some(Box::new(start_prerequisite(&mut network, reference, call)));
        network.isolated = (duration > SECOND).then_some(HOST);
        if is_refused {
            let request = network.take_request(HOST).unwrap();
            network.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
        }
        network.run_for(duration);
        let [giver, recipient, _] = &mut network.endpoints;
        let certificate =
            giver.issue_certificate(&Gift { prerequisites, ..reference.into() }, recipient.0.tables.node.id);
        let Poll::Ready(Ok(certificate)) = certificate else { panic!("`reference` is not confirmed") };
        let gift = recipient.redeem(certificate);
        network.isolated = None;
        network.run_for(5 * SECOND);
        let expected = if expected { Ok(()) } else { Err(ReferenceError::CallDropped) };
        assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(expected), "{duration:?}");
    }
}

#[test]
fn withhold_a_dependent_call_from_a_host_that_ignores_prerequisites() {
    for (is_refused, is_detached) in [(false, false), (true, false), (true, true)] {
        let host_config = Config { masked_features: Features::all(), ..Config::default() };
        let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
        let reference = network.obtain_reference(CALLER, HOST);
        let prerequisites = start_prerequisite(&mut network, reference, create_call(vec![0]));
        let id = network.start_call(reference, OutgoingCall { prerequisites, ..create_call(vec![1]) });
        is_detached.then(|| network.endpoints[CALLER].call(id).detach());
        network.start_call(reference, create_call(vec![2]));
        let request = network.take_request(HOST).unwrap();
        assert_eq!(network.count_queued_calls(HOST), 0, "the host has the dependent call");
        let result = if is_refused { Err(RequestError::UnknownMethod) } else { Ok(OutgoingMessage::default()) };
        network.endpoints[HOST].request(request.id).finish(result);
        let expected = &[1, 2][usize::from(is_refused) + usize::from(is_detached)..];
        assert_eq!(list_started_payloads(&mut network), expected);
        assert_eq!(network.find_outcome(id), Some(if is_refused { REFUSAL } else { Ok(()) }));
        // The host has refused the detached call for its name, without a look at its prerequisites.
        assert_eq!(network.endpoints[HOST].statistics().counters.calls_refused, u64::from(is_detached));
    }
}
