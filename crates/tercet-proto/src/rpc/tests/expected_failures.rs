//! Defects of `docs/known-issues.md` in gifts, memory and backoff.

use super::*;
use crate::GiftClasses;
use crate::config::{KIB, MIB};

const SECOND: Duration = Duration::from_secs(1);

/// Makes a call and then a gift. Returns the gift's certificate, after the host has refused the call with `error`.
fn give_behind_refused_call(network: &mut Network, reference: ReferenceId, error: RequestError) -> Certificate {
    network.start_call(reference, OutgoingCall::default());
    let (certificate, request) = (network.issue_certificate(reference), network.take_request(HOST).unwrap());
    network.endpoints[HOST].request(request.id).finish(Err(error));
    network.take_events(CALLER);
    certificate
}

fn redeem_certificate(network: &mut Network, certificate: Certificate) -> Poll<Result<(), ReferenceError>> {
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.run_for(SECOND);
    network.endpoints[CALLEE].reference(gift).poll_ready()
}

/// K573.
#[test]
#[should_panic(expected = "left: Ready(Err(CallDropped))")]
fn confirm_a_lazy_gift_behind_a_call_that_an_overloaded_host_could_refuse() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.start_call(reference, OutgoingCall::default());
    let (certificate, request) = (network.issue_certificate(reference), network.take_request(HOST).unwrap());
    // The driver of an overloaded host decides by this flag.
    let result = match request.is_refusable {
        true => Err(RequestError::Overloaded { delay: SECOND }),
        false => Ok(OutgoingMessage::default()),
    };
    network.endpoints[HOST].request(request.id).finish(result);
    network.run_for(SECOND);
    assert_eq!(redeem_certificate(&mut network, certificate), Poll::Ready(Ok(())));
}

/// Makes 600 gifts behind refused calls, of which at most 11 are unexpired at once.
fn assert_reference_survives_refusals(has_unsent_gift: bool) {
    let config = Config { certificate_ttl: SECOND, max_buffered_bytes_per_peer: 64 * KIB, ..Config::default() };
    let mut network = Network::new(&Config { call_timeout: 600 * SECOND, handoff_timeout: 600 * SECOND, ..config });
    let reference = network.obtain_reference(CALLER, HOST);
    if has_unsent_gift {
        // A call with a gift waits at the caller until its promise has resolved.
        let (promise, _) = network.create_promise();
        network.start_call(reference, OutgoingCall::default());
        network.start_call(promise, create_gift_call(reference.into()));
        network.answer_requests(HOST);
    }
    for refusal_count in 1..=600 {
        give_behind_refused_call(&mut network, reference, RequestError::UnknownMethod);
        let state = network.endpoints[CALLER].reference(reference).poll_ready();
        assert!(state == Poll::Ready(Ok(())), "the reference is {state:?} after {refusal_count} refusals");
    }
}

#[test]
fn keep_a_reference_through_many_refused_calls_with_gifts() {
    assert_reference_survives_refusals(false);
}

/// K574.
#[test]
#[should_panic(expected = "the reference is Ready(Err(Limit(")]
fn keep_a_reference_through_many_refused_calls_beside_an_unsent_gift() {
    assert_reference_survives_refusals(true);
}

/// Returns the request of a new call of `caller`.
fn start_request(network: &mut Network, caller: usize, reference: ReferenceId) -> (CallId, RequestId) {
    let (call, _) = network.endpoints[caller].reference(reference).start_call(OutgoingCall::default()).unwrap();
    (call, network.take_request(HOST).unwrap().id)
}

/// K575.
#[test]
#[should_panic(expected = "left: Some(Err(OutcomeUnknown(InvalidResult")]
fn keep_the_reserved_result_of_a_paused_caller_while_another_waits_for_memory() {
    let host_config = Config { max_buffered_bytes: MIB, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let [(call, paused_id), (_, other_id)] = [CALLER, CALLEE].map(|caller| {
        let reference = network.obtain_reference(caller, HOST);
        start_request(&mut network, caller, reference)
    });
    network.isolated = Some(CALLER);
    let mut request = network.endpoints[HOST].request(paused_id);
    assert_eq!(request.poll_result_reservation(700 * KIB, true), Poll::Ready(Ok(())));
    request.finish(Ok(create_call(vec![0; 700 * KIB]).message));
    for _ in 0..7 {
        _ = network.endpoints[HOST].request(other_id).poll_result_reservation(700 * KIB, true);
        network.run_for(SECOND);
    }
    network.endpoints[HOST].request(other_id).finish(Ok(OutgoingMessage::default()));
    network.isolated = None;
    network.run_for(10 * SECOND);
    assert_eq!(network.find_outcome(call), Some(Ok(())));
}

const HOST_DELAY: Duration = Duration::from_millis(500);

/// Returns references of `CALLER` to `HOST` in the classes `batch` and `interactive`.
fn create_class_references() -> (Network, [ReferenceId; 2]) {
    let config = Config::from_toml("traffic_classes = { interactive = 8, batch = 1 }").unwrap();
    let mut network = Network::with_configs([Config::default(), Config::default(), config]);
    let references = ["batch", "interactive"].map(|name| {
        let (mut classes, host) = (GiftClasses::default(), &mut network.endpoints[HOST]);
        classes.select_class(name);
        let gift = Gift { classes: Some(classes.into()), ..host.create_object(Default::default()).1.into() };
        let uri = host.publish(name, gift).unwrap();
        network.endpoints[CALLER].connect(&uri)
    });
    network.take_events(CALLER);
    (network, references)
}

/// K577.
#[test]
#[should_panic(expected = "left: Some(Err(NotExecuted(Throttled")]
fn send_the_pipelined_calls_of_a_class_beside_the_backoff_of_another() {
    let (mut network, [batch, interactive]) = create_class_references();
    let call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
    let promise = network.endpoints[CALLER].reference(interactive).start_call(call).unwrap().1.unwrap();
    let creation = network.take_request(HOST).unwrap();
    let (_, id) = start_request(&mut network, CALLER, batch);
    network.run_for(HOST_DELAY);
    network.endpoints[HOST].request(id).finish(Err(RequestError::Overloaded { delay: HOST_DELAY }));
    network.take_events(CALLER);
    let call = network.start_call(promise, OutgoingCall::default());
    network.run_for(SECOND / 5);
    network.return_new_object(HOST, &creation);
    network.answer_requests(HOST);
    assert_eq!(network.find_outcome(call), Some(Ok(())));
}

/// K578.
#[test]
#[should_panic(expected = "left: Err(Throttled")]
fn accept_the_detached_calls_of_a_class_beside_the_backlog_of_another() {
    let (mut network, [batch, interactive]) = create_class_references();
    let detach_calls = |network: &mut Network, reference, call_count| -> Result<(), RejectReason> {
        (0..call_count).try_for_each(|_| {
            let (id, _) = network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default())?;
            network.endpoints[CALLER].call(id).detach();
            Ok(())
        })
    };
    detach_calls(&mut network, batch, 1000).unwrap();
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).report_overload(4 * SECOND);
    network.run_for(Duration::ZERO);
    assert_eq!(detach_calls(&mut network, interactive, 20), Ok(()));
}
