//! Detached calls on the promise of a detached call, which both outlast their timeouts.

use super::cancellation::is_cancelled;
use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Detaches a call with `timeout`, and `call_count` calls on its promise. Returns that call and the promise.
pub(super) fn detach_pipeline(
    network: &mut Network,
    reference: ReferenceId,
    timeout: Option<Duration>,
    call_count: u8,
) -> (CallId, ReferenceId) {
    let call = OutgoingCall { timeout, returns_reference: true, ..OutgoingCall::default() };
    let (id, promise) = network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
    network.endpoints[CALLER].call(id).detach();
    for index in 0..call_count {
        let id = network.start_call(promise.unwrap(), create_call(vec![index]));
        network.endpoints[CALLER].call(id).detach();
    }
    (id, promise.unwrap())
}

fn is_broken(network: &mut Network, promise: ReferenceId) -> bool {
    network.endpoints[CALLER].reference(promise).poll_ready() == Poll::Ready(Err(ReferenceError::PipelineFailed))
}

pub(super) fn list_payloads(network: &mut Network, host: usize) -> Vec<u8> {
    network.answer_requests(host).iter().map(|request| request.message.payload[0]).collect()
}

#[test]
fn run_a_detached_pipeline_behind_a_long_call() {
    // The longer payload leaves no credit for the pipeline.
    for job_bytes in [0, 40_000] {
        let host_config = Config { max_buffered_bytes_per_peer: 64 << 10, ..Config::default() };
        let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, OutgoingCall { timeout: Some(600 * SECOND), ..create_call(vec![0; job_bytes]) });
        let (_, promise) = detach_pipeline(&mut network, reference, None, 3);
        let job = network.take_request(HOST).unwrap();
        network.run_for(650 * SECOND);
        network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
        let creation = network.take_request(HOST).unwrap();
        network.run_for(20 * SECOND);
        network.return_new_object(HOST, &creation);
        assert_eq!(list_payloads(&mut network, HOST), [0, 1, 2], "job_bytes={job_bytes}");
        assert_eq!(network.endpoints[CALLER].reference(promise).poll_ready(), Poll::Ready(Ok(())));
    }
}

#[test]
fn run_a_detached_pipeline_at_another_host_after_a_partition() {
    let mut network = Network::new(&Config::default());
    let (reference, result) = (network.obtain_reference(CALLER, CALLEE), network.obtain_reference(CALLEE, HOST));
    network.isolated = Some(CALLER);
    let (_, promise) = detach_pipeline(&mut network, reference, None, 3);
    network.endpoints[CALLER].reference(promise).release();
    network.run_for(45 * SECOND);
    network.isolated = None;
    network.run_until(|network| !network.requests[CALLEE].is_empty());
    let creation = network.take_request(CALLEE).unwrap();
    network.endpoints[CALLEE].request(creation.id).finish(Ok(create_gift_call(result.into()).message));
    assert_eq!(list_payloads(&mut network, HOST), [0, 1, 2]);
}

#[test]
fn break_the_promise_of_a_hung_call_at_the_deadline_of_its_handler() {
    let timeout = Config::default().call_timeout;
    for (call_count, expected) in [(0, timeout), (1, timeout + 20 * SECOND)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, OutgoingCall::default());
        let (_, promise) = detach_pipeline(&mut network, reference, None, call_count);
        network.run_for(20 * SECOND);
        let job = network.requests[HOST].pop_front().unwrap();
        network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
        network.run_for(expected - 21 * SECOND);
        assert!(!is_broken(&mut network, promise), "call_count={call_count}");
        network.run_for(2 * SECOND);
        assert!(is_broken(&mut network, promise), "call_count={call_count}");
    }
}

/// A handler that stops at its cancellation or its deadline may return an incomplete object.
#[test]
fn resolve_no_promise_to_the_result_of_a_handler_that_was_cancelled_or_overdue() {
    type Trigger = fn(&mut Network, ReferenceId);
    let triggers: [(_, Trigger); 4] = [
        (Some(2 * SECOND), |network, _| network.run_for(3 * SECOND)),
        (None, |network, _| network.run_for(31 * SECOND)),
        // The handler returns before the host's timer has fired.
        (None, |network, _| {
            network.set_time(network.now + 30 * SECOND);
            network.isolated = Some(CALLER);
            network.poll_endpoint(CALLER);
        }),
        (None, |network, reference| {
            let certificate = network.issue_certificate(reference);
            network.endpoints[CALLEE].redeem(certificate);
            network.isolated = Some(CALLER);
            network.run_for(8 * SECOND);
        }),
    ];
    for (index, (timeout, trigger)) in triggers.into_iter().enumerate() {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let (_, promise) = detach_pipeline(&mut network, reference, timeout, 1);
        let call = OutgoingCall { timeout: Some(600 * SECOND), ..create_call(vec![1]) };
        let id = network.start_call(promise, call);
        let creation = network.take_request(HOST).unwrap();
        trigger(&mut network, reference);
        network.return_new_object(HOST, &creation);
        network.isolated = None;
        network.answer_requests(HOST);
        network.run_for(5 * SECOND);
        assert!(matches!(network.find_outcome(id), Some(Err(CallError::OutcomeUnknown(_)))), "index={index}");
        assert!(is_broken(&mut network, promise), "index={index}");
    }
}

#[test]
fn confirm_no_gift_of_a_promise_with_the_result_of_a_handler_that_was_cancelled_or_overdue() {
    type Trigger = fn(&mut Network, CallId);
    let triggers: [(Trigger, bool); 4] = [
        (|network, _| network.run_for(SECOND), true),
        (|network, _| network.run_for(3 * SECOND), false),
        // The handler returns before the host's timer has fired.
        (|network, _| network.set_time(network.now + 2 * SECOND), false),
        (
            |network, id| {
                network.endpoints[CALLER].call(id).cancel();
                network.poll_endpoint(CALLER);
            },
            false,
        ),
    ];
    for (index, (trigger, expected)) in triggers.into_iter().enumerate() {
        let mut network = Network::new(&Config::default());
        let (inbox, reference) = (network.obtain_reference(CALLER, CALLEE), network.obtain_reference(CALLER, HOST));
        let (id, promise) = detach_pipeline(&mut network, reference, Some(2 * SECOND), 0);
        network.start_call(inbox, create_gift_call(promise.into()));
        let gift = network.take_request(CALLEE).unwrap().message.references[0];
        network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![0])).unwrap();
        let creation = network.take_request(HOST).unwrap();
        // The giver's release of the promise must not come first.
        network.isolated = (index < 3).then_some(CALLER);
        trigger(&mut network, id);
        network.return_new_object(HOST, &creation);
        assert_eq!(network.take_request(HOST).is_some(), expected, "index={index}");
    }
}

#[test]
fn report_no_result_of_an_overdue_handler_whose_pipeline_fails() {
    for timeout in [None, Some(2 * SECOND)] {
        let mut network = Network::new(&Config { call_timeout: 2 * SECOND, ..Config::default() });
        let reference = network.obtain_reference(CALLER, HOST);
        let call = OutgoingCall { timeout, returns_reference: true, ..OutgoingCall::default() };
        let (id, promise) = network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
        let write = network.start_call(promise.unwrap(), create_call(vec![0]));
        network.endpoints[CALLER].call(write).detach();
        let creation = network.take_request(HOST).unwrap();
        // The handler returns at its deadline, and the reply precedes the timers of both nodes.
        network.set_time(network.now + 2 * SECOND);
        network.return_new_object(HOST, &creation);
        assert_timeout_before_timers(&mut network, id);
    }
}

/// Delivers the host's reply before either node has handled its timers.
fn assert_timeout_before_timers(network: &mut Network, id: CallId) {
    let mut datagram = Vec::new();
    while network.endpoints[HOST].poll_event().is_some() {}
    while network.endpoints[HOST].poll_datagram(&mut datagram, 1).is_some() {
        network.endpoints[CALLER].handle_datagram(create_address(HOST), &mut std::mem::take(&mut datagram));
    }
    network.poll_endpoint(CALLER);
    let outcome = network.find_outcome(id);
    let is_timeout = matches!(outcome, Some(Err(CallError::OutcomeUnknown(UnknownReason::Timeout { .. }))));
    assert!(is_timeout, "the outcome is {outcome:?}");
}

#[test]
fn report_no_result_of_a_handler_that_returns_at_its_deadline() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let id = network.start_call(reference, OutgoingCall { timeout: Some(SECOND), ..OutgoingCall::default() });
    let request = network.take_request(HOST).unwrap();
    network.set_time(network.now + SECOND);
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    assert_timeout_before_timers(&mut network, id);
}

#[test]
fn run_the_detached_pipeline_of_a_caller_whose_session_has_ended() {
    for (is_session_ended, timeout) in [(false, None), (true, None), (true, Some(Duration::MAX))] {
        let mut network = Network::new(&Config { lease_duration: 4 * SECOND, ..Config::default() });
        let reference = network.obtain_reference(CALLER, HOST);
        detach_pipeline(&mut network, reference, timeout, 3);
        let creation = network.take_request(HOST).unwrap();
        network.isolated = is_session_ended.then_some(CALLER);
        network.run_for(10 * SECOND);
        assert!(!is_cancelled(&network, &creation));
        network.return_new_object(HOST, &creation);
        assert_eq!(list_payloads(&mut network, HOST), [0, 1, 2], "is_session_ended={is_session_ended}");
    }
}

#[test]
fn cancel_the_handler_of_an_ended_session_at_once_unless_pipelined_calls_need_its_result() {
    let config = Config { lease_duration: 4 * SECOND, ..Config::default() };
    for (call_count, timeout, expected_seconds) in
        [(0, None, 4..6), (1, None, 29..31), (1, Some(Duration::MAX), 38..40)]
    {
        let mut network = Network::new(&config);
        let reference = network.obtain_reference(CALLER, HOST);
        detach_pipeline(&mut network, reference, timeout, call_count);
        let creation = network.take_request(HOST).unwrap();
        network.isolated = Some(CALLER);
        let wait = network.run_until(|network| is_cancelled(network, &creation));
        assert!(expected_seconds.contains(&wait.as_secs()), "call_count={call_count}, timeout={timeout:?}: {wait:?}");
        network.return_new_object(HOST, &creation);
        assert_eq!(list_payloads(&mut network, HOST), []);
    }
}

#[test]
fn break_a_retained_promise_once_its_call_ends_without_a_reference_or_is_cancelled() {
    let triggers: [fn(&mut Network, CallId, &Request); 4] = [
        |network, _, request| network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default())),
        |network, _, request| network.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod)),
        |network, _, request| _ = network.endpoints[HOST].evict(request.caller),
        |network, id, _| network.endpoints[CALLER].call(id).cancel(),
    ];
    for (index, trigger) in triggers.into_iter().enumerate() {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.isolated = Some(CALLER);
        let (id, promise) = detach_pipeline(&mut network, reference, None, 1);
        network.run_for(40 * SECOND);
        network.isolated = None;
        network.run_until(|network| !network.requests[HOST].is_empty());
        let creation = network.take_request(HOST).unwrap();
        assert!(network.endpoints[CALLER].reference(promise).poll_ready().is_pending());
        trigger(&mut network, id, &creation);
        network.run_for(SECOND);
        assert!(matches!(network.endpoints[CALLER].reference(promise).poll_ready(), Poll::Ready(Err(_))), "{index}");
    }
}

#[test]
fn run_the_detached_pipeline_of_a_caller_that_has_shut_down() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    detach_pipeline(&mut network, reference, None, 3);
    let creation = network.take_request(HOST).unwrap();
    network.endpoints[CALLER].close();
    network.run_for(SECOND);
    network.return_new_object(HOST, &creation);
    assert_eq!(list_payloads(&mut network, HOST), [0, 1, 2]);
}

#[test]
fn run_the_pipeline_of_an_ended_session_behind_an_upload_only_if_that_is_complete() {
    for (is_complete, is_read) in [(true, true), (true, false), (false, true)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let call = OutgoingCall { returns_reference: true, ..create_stream_call(&mut network.endpoints[CALLER]) };
        let stream = call.message.streams[0];
        let (_, promise) = network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
        let id = network.start_call(promise.unwrap(), create_call(vec![1]));
        network.endpoints[CALLER].call(id).detach();
        let creation = network.take_request(HOST).unwrap();
        assert!(network.endpoints[CALLER].stream(stream).write(&mut vec![0].into()).is_ready());
        is_complete.then(|| network.endpoints[CALLER].stream(stream).finish(Ok(())));
        network.run_for(SECOND);
        while is_read
            && let Poll::Ready(Ok(Some(_))) = network.endpoints[HOST].stream(creation.message.streams[0]).read()
        {
        }
        network.endpoints[CALLER].close();
        network.run_for(SECOND);
        network.return_new_object(HOST, &creation);
        assert_eq!(list_payloads(&mut network, HOST).len(), usize::from(is_complete), "is_read={is_read}");
    }
}
