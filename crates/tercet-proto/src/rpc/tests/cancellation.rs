//! Every handler learns when its caller has stopped waiting, and every call ends.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn is_cancelled(network: &Network, request: &Request) -> bool {
    network.events[HOST].iter().any(|event| matches!(event, Event::RequestCancelled(id) if *id == request.id))
}

fn create_call_with_timeout(timeout: Duration) -> OutgoingCall {
    OutgoingCall { timeout: Some(timeout), ..OutgoingCall::default() }
}

fn start_concurrent_handler(network: &mut Network) -> Request {
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).unblock_queue();
    request
}

#[test]
fn cancel_each_handler_at_its_deadline_while_its_caller_is_cut_off() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let start = network.now;
    let ids = [2, 4, 3].map(|seconds| network.start_call(reference, create_call_with_timeout(seconds * SECOND)));
    let requests = ids.map(|_| start_concurrent_handler(&mut network));
    network.endpoints[CALLER].call(ids[2]).set_timeout(6 * SECOND);
    network.run_for(SECOND / 10);
    network.isolated = Some(CALLER);
    for (request, seconds) in requests.iter().zip([2, 4, 6]) {
        network.run_until(|network| is_cancelled(network, request));
        assert_eq!(network.now - start, seconds * SECOND);
    }
}

#[test]
fn cancel_the_handlers_of_calls_that_their_holder_has_ended_by_a_break() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    for _ in 0..2 {
        network.start_call(reference, create_call_with_timeout(Duration::MAX));
    }
    let running = network.take_request(HOST).unwrap();
    network.break_reference(CALLER, reference);
    network.run_for(SECOND);
    assert!(is_cancelled(&network, &running));
    network.endpoints[HOST].request(running.id).finish(Ok(OutgoingMessage::default()));
    assert!(network.take_request(HOST).unwrap().is_cancelled);
}

#[test]
fn end_only_the_running_call_without_a_timeout_when_its_gift_expires() {
    let mut network = Network::new(&Config::default());
    let (_, object) = network.endpoints[HOST].create_object(Default::default());
    let gift = Gift { grant: Grant::new().lifetime(SECOND), ..object.into() };
    let uri = network.endpoints[HOST].publish("object", gift).unwrap();
    let reference = network.endpoints[CALLER].connect(&uri);
    let ids =
        [Duration::MAX, 30 * SECOND].map(|timeout| network.start_call(reference, create_call_with_timeout(timeout)));
    let requests = ids.map(|_| start_concurrent_handler(&mut network));
    network.run_for(SECOND);
    assert!(requests.iter().all(|request| is_cancelled(&network, request)));
    network.endpoints[HOST].request(requests[1].id).finish(Ok(OutgoingMessage::default()));
    network.run_for(SECOND);
    let error = CallError::OutcomeUnknown(UnknownReason::BrokenReference(ReferenceError::GiftExpired));
    assert_eq!(ids.map(|id| network.find_outcome(id)), [Some(Err(error)), Some(Ok(()))]);
}

#[test]
fn start_no_call_through_an_expired_gift_whose_timer_has_not_fired() {
    let mut network = Network::new(&Config::default());
    let (_, object) = network.endpoints[HOST].create_object(Default::default());
    let gift = Gift { grant: Grant::new().lifetime(SECOND), ..object.into() };
    let uri = network.endpoints[HOST].publish("object", gift).unwrap();
    let reference = network.endpoints[CALLER].connect(&uri);
    network.run_for(SECOND / 2);
    network.start_call(reference, OutgoingCall::default());
    network.poll_endpoint(CALLER);
    network.set_time(network.now + SECOND);
    assert!(network.endpoints[HOST].poll_request().is_none());
}

#[test]
fn report_a_timeout_in_place_of_the_result_of_a_handler_that_its_deadline_has_cancelled() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let id = network.start_call(reference, create_call_with_timeout(SECOND));
    let request = network.take_request(HOST).unwrap();
    network.set_time(network.now + SECOND);
    network.endpoints[HOST].handle_timeout();
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    // The caller reads the reply before it fires its timer.
    network.poll_endpoint(HOST);
    network.run_for(SECOND);
    assert!(is_cancelled(&network, &request));
    assert_eq!(
        network.find_outcome(id),
        Some(Err(CallError::OutcomeUnknown(UnknownReason::Timeout { timeout: SECOND })))
    );
}
