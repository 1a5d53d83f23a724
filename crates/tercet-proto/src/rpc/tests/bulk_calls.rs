//! Calls whose results would only wait for the host's link.

use super::*;
use crate::transfer::tests::create_keys;

const RESULT_BYTES: usize = 50_000;

/// Queues transfers that never use their grants, and renews them for `duration`.
fn run_with_full_link(network: &mut Network, duration: Duration) {
    for _ in 0..duration.as_millis() / 5 {
        let (now, scheduler) = (network.now, network.endpoints[CALLEE].0.transport.outgoing_scheduler());
        for key in create_keys(200) {
            scheduler.record_burst(now, key, RESULT_BYTES);
            scheduler.report_usage(now, key, Default::default());
            scheduler.poll_allowance(now, key, Some(1000));
        }
        network.run_for(Duration::from_millis(5));
    }
}

/// Returns a host that has learned the size of its method's results.
fn create_network(result_bytes: usize) -> (Network, ReferenceId) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, CALLEE);
    run_with_full_link(&mut network, Duration::from_millis(10));
    network.endpoints[CALLEE].0.tables.bulk_methods.record_result(
        (&MethodName::default(), ClassId::DEFAULT),
        0,
        result_bytes as u64,
    );
    network.endpoints[CALLEE].0.tables.bulk_methods.record_result(
        (&MethodName::default(), ClassId::DEFAULT),
        0,
        result_bytes as u64,
    );
    (network, reference)
}

/// Makes a call, and returns how many have started 20 ms later.
fn start_call(network: &mut Network, reference: ReferenceId) -> usize {
    network.endpoints[CALLER].reference(reference).start_call(create_call(Vec::new())).unwrap();
    run_with_full_link(network, Duration::from_millis(20));
    network.requests[CALLEE].len()
}

#[test]
fn defer_a_call_with_large_results_until_the_link_is_free() {
    let (mut network, reference) = create_network(RESULT_BYTES);
    assert_eq!(start_call(&mut network, reference), 0);
    assert!(network.run_until(|network| network.requests[CALLEE].len() == 1) < Duration::from_secs(1));
}

#[test]
fn never_defer_a_call_with_small_results_or_with_another_behind_it() {
    let (mut network, reference) = create_network(RESULT_BYTES);
    for byte_count in [100, 50_000, 50_000, 50_000] {
        network.endpoints[CALLEE].0.tables.bulk_methods.record_result(
            (&MethodName::default(), ClassId::DEFAULT),
            0,
            byte_count,
        );
    }
    assert_eq!(start_call(&mut network, reference), 1);
    let (mut network, reference) = create_network(RESULT_BYTES);
    assert_eq!([(); 2].map(|()| start_call(&mut network, reference).min(1)), [0, 1]);
}

#[test]
fn start_a_deferred_call_within_half_of_its_timeout() {
    let (mut network, reference) = create_network(RESULT_BYTES);
    let call = OutgoingCall { timeout: Some(Duration::from_secs(1)), ..OutgoingCall::default() };
    network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
    for (duration_ms, expected_count) in [(450, 0), (100, 1)] {
        run_with_full_link(&mut network, Duration::from_millis(duration_ms));
        assert_eq!(network.requests[CALLEE].len(), expected_count);
    }
}

/// Queues deferrals of other sessions, each of which takes 20 ms to resume.
fn defer_other_calls(network: &mut Network, count: usize) {
    let (now, partition) = (network.now, &mut network.endpoints[CALLEE].0);
    let (method, bulk_methods) = ((&MethodName::default(), ClassId::DEFAULT), &mut partition.tables.bulk_methods);
    (0..50).for_each(|_| bulk_methods.record_result(method, 0, 10_000_000));
    for key in create_keys(1000 + count).into_iter().skip(1000) {
        bulk_methods.defer_call((now, partition.transport.outgoing_scheduler()), method, key).unwrap();
    }
}

fn has_deferrals(network: &mut Network) -> bool {
    let partition = &mut network.endpoints[CALLEE].0;
    // An idle scheduler has no full link, so any deferral has a deadline.
    partition.tables.bulk_methods.next_deadline(&Default::default()).is_some()
}

#[test]
fn remove_a_deferral_that_ends_while_the_link_is_full() {
    let (mut network, reference) = create_network(RESULT_BYTES);
    network.start_call(reference, OutgoingCall { timeout: Some(Duration::from_secs(1)), ..OutgoingCall::default() });
    for (duration_ms, is_deferred) in [(450, true), (100, false)] {
        run_with_full_link(&mut network, Duration::from_millis(duration_ms));
        assert_eq!(has_deferrals(&mut network), is_deferred);
    }
}

#[test]
fn defer_no_new_call_behind_earlier_ones_beside_an_idle_link() {
    let (mut network, reference) = create_network(RESULT_BYTES);
    defer_other_calls(&mut network, 400);
    network.run_for(Duration::from_secs(1));
    network.start_call(reference, create_call(Vec::new()));
    assert!(network.take_request(CALLEE).is_some() && has_deferrals(&mut network));
}

#[test]
fn resume_deferred_calls_once_the_results_are_small_after_the_congestion() {
    let (mut network, reference) = create_network(RESULT_BYTES);
    start_call(&mut network, reference);
    defer_other_calls(&mut network, 400);
    network.run_for(Duration::from_secs(1));
    assert!(has_deferrals(&mut network));
    assert_eq!(network.answer_requests(CALLEE).len(), 1);
    assert!(!has_deferrals(&mut network));
}

#[test]
fn defer_a_call_only_once_although_it_then_waits_for_an_accept() {
    let (mut network, reference) = create_network(RESULT_BYTES);
    let recipient_id = network.endpoints[HOST].0.tables.node.id;
    let Poll::Ready(certificate) = network.endpoints[CALLER].issue_certificate(&reference.into(), recipient_id) else {
        panic!("`reference` is not confirmed");
    };
    let gift = network.endpoints[HOST].redeem(certificate.unwrap());
    network.endpoints[HOST].reference(gift).start_call(OutgoingCall::default()).unwrap();
    for (duration, expected_count) in [(Duration::from_secs(9), 0), (Duration::from_secs(2), 1)] {
        run_with_full_link(&mut network, duration);
        assert_eq!(network.requests[CALLEE].len(), expected_count);
    }
}

#[test]
fn end_a_call_at_call_timeout_while_its_medium_result_waits_for_the_link() {
    let call_timeout = Duration::from_secs(1);
    let mut network = Network::new(&Config { call_timeout, ..Config::default() });
    let reference = network.obtain_reference(CALLER, CALLEE);
    assert_eq!(start_call(&mut network, reference), 1);
    let request = network.requests[CALLEE].pop_front().unwrap();
    let result = OutgoingMessage { payload: vec![0; RESULT_BYTES], ..OutgoingMessage::default() };
    run_with_full_link(&mut network, call_timeout / 2);
    network.endpoints[CALLEE].request(request.id).finish(Ok(result));
    network.poll_endpoint(CALLEE);
    network.poll_endpoint(CALLER);
    network.set_time(network.now + call_timeout / 2);
    network.poll_endpoint(CALLER);
    let is_timeout =
        |event: &_| matches!(event, Event::CallEnded { result: Err(crate::CallError::OutcomeUnknown(_)), .. });
    assert!(network.events[CALLER].iter().any(is_timeout), "{:?}", network.events[CALLER]);
}
