//! A call that never runs breaks its reference from that call on, and spares the calls and gifts before it.

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const BROKEN: ReferenceState = ReferenceState::Broken(ReferenceError::CallDropped);

fn list_payload_lengths(requests: &[Request]) -> Vec<usize> {
    requests.iter().map(|request| request.message.payload.len()).collect()
}

#[test]
fn run_the_calls_before_a_discarded_refusal() {
    for is_confirmed in [true, false] {
        let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 64 << 10, ..Config::default() });
        let uri = network.publish_object(HOST);
        let reference = network.endpoints[CALLER].connect(&uri);
        // Only some of the calls have credit.
        let ids: Vec<_> =
            (0..8).map(|index| network.start_call(reference, create_call(vec![0; 4000 + index]))).collect();
        if is_confirmed {
            network.run_for(SECOND);
        }
        network.discard_refusal(CALLER, reference);
        let refusal = network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default());
        assert_eq!(refusal.unwrap_err(), RejectReason::BrokenReference(ReferenceError::CallDropped));

        assert_eq!(list_payload_lengths(&network.answer_requests(HOST)), Vec::from_iter(4000..4008));
        assert!(ids.into_iter().all(|id| network.find_outcome(id) == Some(Ok(()))));
        assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), BROKEN);
        assert_eq!(network.endpoints[HOST].statistics().hosted_reference_count, 1, "only the host's own remains");
    }
}

#[test]
fn stop_the_calls_behind_a_discarded_refusal_that_have_not_started() {
    for is_sent in [true, false] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let earlier_call = network.start_call(reference, create_call(vec![1]));
        let refusal = network.endpoints[CALLER].reference(reference).start_refusal();
        let later_call = network.start_call(reference, create_call(vec![2; 2]));
        if is_sent {
            network.run_for(SECOND);
        }
        network.endpoints[CALLER].reference(reference).end_refusal(refusal, false);
        network.run_for(SECOND);
        assert_eq!(list_payload_lengths(&network.answer_requests(HOST)), [1]);
        let error = CallError::NotExecuted(RejectReason::BrokenReference(ReferenceError::CallDropped));
        assert_eq!([earlier_call, later_call].map(|id| network.find_outcome(id)), [Some(Ok(())), Some(Err(error))]);
    }
}

/// Makes a call that the host refuses for its size, and detaches it before or after the refusal has arrived.
fn detach_refused_call(network: &mut Network, reference: ReferenceId, is_refusal_known: bool) {
    network.reads_errors = false;
    let id = network.start_call(reference, create_call(vec![0; 1025]));
    if is_refusal_known {
        network.run_for(SECOND);
    }
    network.endpoints[CALLER].call(id).detach();
}

fn create_network_with_small_host() -> Network {
    Network::with_configs([
        Config::default(),
        Config::default(),
        Config { max_message_bytes: 1024, ..Config::default() },
    ])
}

#[test]
fn deliver_the_result_of_a_call_before_one_that_the_host_has_refused() {
    for is_refusal_known in [true, false] {
        let mut network = create_network_with_small_host();
        let reference = network.obtain_reference(CALLER, HOST);
        let id = network.start_call(reference, OutgoingCall::default());
        detach_refused_call(&mut network, reference, is_refusal_known);
        network.run_for(SECOND);
        assert!(matches!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Broken(_)));
        network.answer_requests(HOST);
        assert_eq!(network.find_outcome(id), Some(Ok(())));
    }
}

#[test]
fn send_only_the_unsent_gift_that_precedes_a_break() {
    for is_refusal_known in [true, false] {
        let mut network = create_network_with_small_host();
        let reference = network.obtain_reference(CALLER, HOST);
        // A call with a gift waits at the caller until its promise has resolved.
        let (inbox, creation) = network.create_promise();
        network.start_call(inbox, create_gift_call(reference.into()));
        detach_refused_call(&mut network, reference, is_refusal_known);
        network.start_call(inbox, create_gift_call(reference.into()));
        network.run_for(SECOND);

        network.return_new_object(CALLEE, &creation);
        let gifts = network.answer_requests(CALLEE).into_iter().map(|request| request.message.references[0]);
        let states: Vec<_> = gifts.map(|gift| network.endpoints[CALLEE].reference(gift).poll_ready()).collect();
        assert!(matches!(states[..], [Poll::Ready(Ok(())), Poll::Ready(Err(_))]), "{states:?}");
    }
}

#[test]
fn name_the_dropped_call_in_the_error_of_a_gift_that_is_redeemed_after_the_break() {
    let mut network = create_network_with_small_host();
    let reference = network.obtain_reference(CALLER, HOST);
    detach_refused_call(&mut network, reference, false);
    let certificate = network.issue_certificate(reference);
    network.run_for(SECOND);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.run_for(SECOND);
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Err(ReferenceError::CallDropped)));
}

#[test]
fn keep_a_publication_whose_reference_breaks() {
    for is_published_first in [true, false] {
        let mut network = Network::new(&Config::default());
        let host = &mut network.endpoints[HOST];
        let (_, reference) = host.create_object(Default::default());
        let uri = is_published_first.then(|| host.publish("object", reference.into()).unwrap());
        let (id, _) = host.reference(reference).start_call(OutgoingCall::default()).unwrap();
        host.call(id).detach();
        let uri = uri.unwrap_or_else(|| host.publish("object", reference.into()).unwrap());
        let request = network.take_request(HOST).unwrap();
        let earlier_lookup = network.endpoints[CALLER].connect(&uri);
        network.run_for(SECOND);
        network.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
        network.run_for(SECOND);
        assert_eq!(network.endpoints[HOST].reference(reference).watch_state(), BROKEN);

        for lookup in [earlier_lookup, network.endpoints[CALLER].connect(&uri)] {
            network.start_call(lookup, OutgoingCall::default());
            assert_eq!(network.answer_requests(HOST).len(), 1, "is_published_first={is_published_first}");
            network.endpoints[CALLER].reference(lookup).release();
        }
        network.endpoints[HOST].unpublish("object");
        assert!(network.take_events(HOST).iter().any(|event| matches!(event, Event::ObjectReleased(_))));
    }
}

#[test]
fn keep_no_record_of_the_dropped_calls_of_a_published_reference() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 64 << 10, ..Config::default() });
    let (inbox, (_, reference)) =
        (network.obtain_reference(CALLER, CALLEE), network.endpoints[CALLER].create_object(Default::default()));
    network.endpoints[CALLER].publish("object", reference.into()).unwrap();
    for _ in 0..600 {
        network.start_call(reference, OutgoingCall::default());
        network.start_call(inbox, create_gift_call(reference.into()));
        let request = network.take_request(CALLER).unwrap();
        network.endpoints[CALLER].request(request.id).finish(Err(RequestError::UnknownMethod));
        let gift = network.answer_requests(CALLEE)[0].message.references[0];
        network.endpoints[CALLEE].reference(gift).release();
    }
    assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Healthy);
}

#[test]
fn keep_a_promise_whose_call_its_callee_refuses_during_a_shutdown() {
    let mut network = Network::new(&Config::default());
    let (promise, creation) = network.create_promise();
    network.endpoints[CALLEE].start_shutdown();
    let id = network.start_call(promise, OutgoingCall::default());
    network.run_for(SECOND);
    network.return_new_object(CALLEE, &creation);
    network.run_for(SECOND);
    assert_eq!(network.find_outcome(id), Some(Err(CallError::NotExecuted(RejectReason::ShuttingDown))));
    assert_eq!(network.endpoints[CALLER].reference(promise).poll_ready(), Poll::Ready(Ok(())));
}

#[test]
fn send_the_calls_on_a_promise_to_its_host_although_its_callee_shuts_down() {
    let mut network = Network::new(&Config::default());
    let result = network.obtain_reference(CALLEE, HOST);
    let (promise, creation) = network.create_promise();
    network.start_call(promise, create_call(vec![0]));
    network.run_for(SECOND);
    network.endpoints[CALLEE].start_shutdown();
    let id = network.start_call(promise, create_call(vec![0; 2]));
    network.endpoints[CALLER].call(id).detach();
    network.run_for(SECOND);
    network.endpoints[CALLEE].request(creation.id).finish(Ok(create_gift_call(result.into()).message));
    assert_eq!(list_payload_lengths(&network.answer_requests(HOST)), [1, 2]);
    assert_eq!(network.endpoints[CALLER].reference(promise).watch_state(), ReferenceState::Healthy);
}

#[test]
fn blame_no_dropped_call_for_the_gift_of_a_promise_whose_callee_shuts_down() {
    let mut network = Network::new(&Config::default());
    let inbox = network.obtain_reference(CALLER, HOST);
    let (promise, creation) = network.create_promise();
    network.start_call(inbox, create_gift_call(promise.into()));
    let gift = network.take_request(HOST).unwrap().message.references[0];
    network.endpoints[CALLEE].start_shutdown();
    network.endpoints[HOST].reference(gift).start_call(OutgoingCall::default()).unwrap();
    network.run_for(SECOND);
    network.return_new_object(CALLEE, &creation);
    network.run_for(SECOND);
    let error = ReferenceError::Session(SessionError::Draining);
    assert_eq!(network.endpoints[HOST].reference(gift).watch_state(), ReferenceState::Failed(error));
}

#[test]
fn break_the_gift_of_a_promise_whose_resolution_arrives_together_with_its_break() {
    let mut network = Network::new(&Config::default());
    let inbox = network.obtain_reference(CALLER, HOST);
    let (promise, creation) = network.create_promise();
    network.start_call(promise, OutgoingCall::default());
    network.start_call(inbox, create_gift_call(promise.into()));
    let gift = network.take_request(HOST).unwrap().message.references[0];
    let result = network.obtain_reference(CALLEE, CALLER);

    network.cut = Some([CALLER, HOST]);
    network.endpoints[CALLEE].request(creation.id).finish(Ok(create_gift_call(result.into()).message));
    let request = network.take_request(CALLER).unwrap();
    network.endpoints[CALLER].request(request.id).finish(Err(RequestError::UnknownMethod));
    network.run_for(SECOND / 10);
    network.cut = None;
    network.run_for(3 * SECOND);
    assert_eq!(network.endpoints[HOST].reference(gift).poll_ready(), Poll::Ready(Err(ReferenceError::CallDropped)));
}

#[test]
fn stop_the_calls_behind_the_earlier_of_two_refusals_that_are_discarded_in_reverse_order() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let refusals = [(); 2].map(|()| {
        network.start_call(reference, OutgoingCall::default());
        network.endpoints[CALLER].reference(reference).start_refusal()
    });
    for refusal in refusals.into_iter().rev() {
        network.run_for(SECOND);
        network.endpoints[CALLER].reference(reference).end_refusal(refusal, false);
    }
    network.run_for(SECOND);
    assert_eq!(network.answer_requests(HOST).len(), 1);
}
