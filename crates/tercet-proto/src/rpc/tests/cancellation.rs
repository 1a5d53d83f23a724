//! Every handler learns when its caller has stopped waiting, and every call ends.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

pub(super) fn is_cancelled(network: &Network, request: &Request) -> bool {
    network.events[HOST].iter().any(|event| matches!(event, Event::RequestCancelled(id) if *id == request.id))
}

fn create_call_with_timeout(timeout: Duration) -> OutgoingCall {
    OutgoingCall { timeout: Some(timeout), ..OutgoingCall::default() }
}

/// Returns a reference with a lifetime of one second.
fn obtain_expiring_reference(network: &mut Network) -> ReferenceId {
    let (_, object) = network.endpoints[HOST].create_object(Default::default());
    let gift = Gift { grant: Grant::new().lifetime(SECOND), ..object.into() };
    let uri = network.endpoints[HOST].publish("object", gift).unwrap();
    network.endpoints[CALLER].connect(&uri)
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
    let reference = obtain_expiring_reference(&mut network);
    let ids =
        [Duration::MAX, 30 * SECOND].map(|timeout| network.start_call(reference, create_call_with_timeout(timeout)));
    let requests = ids.map(|_| start_concurrent_handler(&mut network));
    network.run_for(SECOND);
    assert_eq!(requests.each_ref().map(|request| is_cancelled(&network, request)), [true, false]);
    network.endpoints[HOST].request(requests[1].id).finish(Ok(OutgoingMessage::default()));
    network.run_for(SECOND);
    let error = CallError::OutcomeUnknown(UnknownReason::BrokenReference(ReferenceError::GiftExpired));
    assert_eq!(ids.map(|id| network.find_outcome(id)), [Some(Err(error)), Some(Ok(()))]);
}

#[test]
fn start_no_call_through_an_expired_gift_whose_timer_has_not_fired() {
    let mut network = Network::new(&Config::default());
    let reference = obtain_expiring_reference(&mut network);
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

/// Starts a handler with a callback, confirms a gift behind it, and lets `wait` act as that handler. Returns the time
/// from the giver's silence until what `wait` has returned holds.
fn measure_wait_for_silent_giver<F: FnMut(&mut Network) -> bool>(
    is_one_way: bool,
    wait: impl FnOnce(&mut Network, ReferenceId) -> F,
) -> Duration {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let (_, callback) = network.endpoints[CALLER].create_object(Default::default());
    network.start_call(reference, create_gift_call(callback.into()));
    let request = network.take_request(HOST).unwrap();
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLEE].redeem(certificate);
    let has_ended = wait(&mut network, request.message.references[0]);
    network.run_for(SECOND / 10);
    (network.cut, network.unreachable) = if is_one_way { (None, Some(CALLER)) } else { (Some([CALLER, HOST]), None) };
    network.run_until(has_ended)
}

/// Calls `callback` from the host, and returns the result that the giver creates with `create_result`.
fn call_back(
    network: &mut Network,
    callback: ReferenceId,
    create_result: fn(&mut Endpoint) -> OutgoingCall,
) -> IncomingMessage {
    network.endpoints[HOST].reference(callback).start_call(create_call_with_timeout(Duration::MAX)).unwrap();
    let (request, result) = (network.take_request(CALLER).unwrap(), create_result(&mut network.endpoints[CALLER]));
    network.endpoints[CALLER].request(request.id).finish(Ok(result.message));
    let find_result = |event| if let Event::CallEnded { result, .. } = event { result.ok() } else { None };
    network.take_events(HOST).into_iter().find_map(find_result).unwrap()
}

/// Makes a call on `reference` from the host once the giver is silent, and reports whether it has ended.
fn await_call(reference: ReferenceId) -> impl FnMut(&mut Network) -> bool {
    let mut call = Some(OutgoingCall::default());
    move |network| {
        call.take().map(|call| network.endpoints[HOST].reference(reference).start_call(call).unwrap());
        network.events[HOST].iter().any(|event| matches!(event, Event::CallEnded { .. }))
    }
}

#[test]
fn end_every_wait_for_a_silent_giver_that_derives_from_a_callback() {
    let stream_wait = measure_wait_for_silent_giver(false, |network, callback| {
        let stream = call_back(network, callback, create_stream_call).streams[0];
        move |network| network.endpoints[HOST].stream(stream).read().is_ready()
    });
    let derived_wait = measure_wait_for_silent_giver(false, |network, callback| {
        let create_result = |giver: &mut Endpoint| create_gift_call(giver.create_object(Default::default()).1.into());
        await_call(call_back(network, callback, create_result).references[0])
    });
    let promise_wait = measure_wait_for_silent_giver(false, |network, callback| {
        let call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
        let (id, promise) = network.endpoints[HOST].reference(callback).start_call(call).unwrap();
        network.endpoints[HOST].call(id).detach();
        await_call(promise.unwrap())
    });
    let one_way_wait = measure_wait_for_silent_giver(true, |_, callback| await_call(callback));
    for wait in [stream_wait, derived_wait, promise_wait, one_way_wait] {
        assert!(
            (4 * SECOND..=6 * SECOND).contains(&wait),
            "{:?}",
            [stream_wait, derived_wait, promise_wait, one_way_wait]
        );
    }
}

#[test]
fn end_a_call_on_the_unconfirmed_callback_of_a_giver_that_is_cut_off() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let (_, callback) = network.endpoints[CALLER].create_object(Default::default());
    network.cut = Some([CALLER, HOST]);
    network.start_call(reference, create_gift_call(callback.into()));
    // The wormhole ends before the confirmation of the callback.
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLEE].redeem(certificate);
    let callback = network.take_request(HOST).unwrap().message.references[0];
    let wait = network.run_until(await_call(callback));
    assert!(wait <= 6 * SECOND, "{wait:?}");
}

#[test]
fn deliver_no_result_of_a_handler_that_was_cancelled_before_its_raised_timeout_arrived() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let id = network.start_call(reference, create_call_with_timeout(SECOND));
    let request = network.take_request(HOST).unwrap();
    network.isolated = Some(CALLER);
    network.endpoints[CALLER].call(id).set_timeout(600 * SECOND);
    network.run_until(|network| is_cancelled(network, &request));
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    network.isolated = None;
    network.run_for(5 * SECOND);
    assert!(matches!(network.find_outcome(id), Some(Err(CallError::OutcomeUnknown(_)))));
}

#[test]
fn serve_a_session_after_more_breaks_behind_long_polls_than_it_may_have_handlers() {
    let mut network = Network::new(&Config { max_concurrent_calls_per_peer: 4, ..Config::default() });
    for _ in 0..3 {
        let long_polls = [(); 4].map(|()| {
            let reference = network.obtain_reference(CALLER, HOST);
            network.start_call(reference, create_call_with_timeout(2 * SECOND));
            network.discard_refusal(CALLER, reference);
            start_concurrent_handler(&mut network)
        });
        for request in long_polls {
            network.run_until(|network| is_cancelled(network, &request));
            network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        }
    }
}

#[test]
fn cancel_no_handler_of_a_giver_that_only_defers_its_acknowledgement() {
    let mut network = Network::new(&Config { handoff_timeout: SECOND, ..Config::default() });
    let [reference, other] = [(); 2].map(|()| network.obtain_reference(CALLER, HOST));
    network.start_call(reference, OutgoingCall::default());
    let (job, certificate) = (network.take_request(HOST).unwrap(), network.issue_certificate(reference));
    network.endpoints[CALLEE].redeem(certificate);
    for delay in [Duration::ZERO, Duration::ZERO, 3 * SECOND].repeat(4) {
        network.start_call(other, OutgoingCall::default());
        network.poll_endpoint(CALLER);
        let request = network.endpoints[HOST].poll_request().unwrap();
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        network.run_for(delay);
    }
    assert!(!is_cancelled(&network, &job));
}

#[test]
fn drop_a_call_that_is_cancelled_after_its_wait_was_abandoned() {
    for (send_delay, cancellation_delay) in [(0, 0), (1, 0), (0, 20), (1, 20)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, OutgoingCall::default());
        let running = network.take_request(HOST).unwrap();
        let id = network.start_call(reference, create_call_with_timeout(SECOND));
        (0..send_delay).for_each(|_| network.run_for(SECOND / 10));
        network.endpoints[CALLER].call(id).abandon_wait();
        (0..cancellation_delay).for_each(|_| network.run_for(SECOND / 10));
        network.endpoints[CALLER].call(id).cancel();
        let later_id = network.start_call(reference, OutgoingCall::default());
        network.run_for(2 * SECOND);
        network.endpoints[HOST].request(running.id).finish(Ok(OutgoingMessage::default()));
        let request = network.take_request(HOST).unwrap();
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        network.run_for(SECOND);
        assert_eq!(network.find_outcome(later_id), Some(Ok(())), "delays {send_delay} and {cancellation_delay}");
    }
}

#[test]
fn abort_an_upload_that_is_cancelled_after_its_abandoned_wait_has_timed_out_unsent() {
    for is_sent in [false, true] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        // This call uses up the reference's credit.
        network.start_call(reference, OutgoingCall { timeout: Some(Duration::MAX), ..create_call(vec![0; 9 << 20]) });
        network.run_until(|network| !network.requests[HOST].is_empty());
        let (job, call) = (network.take_request(HOST).unwrap(), create_stream_call(&mut network.endpoints[CALLER]));
        let (stream, id) = (call.message.streams[0], network.start_call(reference, call));
        network.endpoints[CALLER].call(id).abandon_wait();
        network.run_until(|network| network.find_outcome(id).is_some());
        let request = is_sent.then(|| {
            network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
            network.take_request(HOST).unwrap()
        });
        assert!(!matches!(network.endpoints[CALLER].stream(stream).poll_capacity(), Poll::Ready(Err(_))));

        network.endpoints[CALLER].call(id).cancel();
        network.run_for(SECOND);
        let capacity = network.endpoints[CALLER].stream(stream).poll_capacity();
        assert!(matches!(capacity, Poll::Ready(Err(StreamError::Aborted(_)))), "is_sent={is_sent}: {capacity:?}");
        assert!(request.iter().all(|request| is_cancelled(&network, request)));
    }
}

#[test]
fn deliver_no_result_of_a_handler_that_was_cancelled_for_the_gift_of_its_silent_caller() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let id = network.start_call(reference, OutgoingCall::default());
    let (request, certificate) = (network.take_request(HOST).unwrap(), network.issue_certificate(reference));
    network.endpoints[CALLEE].redeem(certificate);
    network.isolated = Some(CALLER);
    network.run_until(|network| is_cancelled(network, &request));
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    network.isolated = None;
    network.run_for(5 * SECOND);
    let reason = UnknownReason::SilentGiver { silence: Config::default().handoff_timeout / 2 };
    assert_eq!(network.find_outcome(id), Some(Err(CallError::OutcomeUnknown(reason))));
}

#[test]
fn end_the_waits_of_all_queued_calls_of_a_silent_giver_at_once() {
    for has_stream in [false, true] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        for _ in 0..60 {
            let giver = &mut network.endpoints[CALLER];
            let callback = giver.create_object(Default::default()).1;
            let call = if has_stream { create_stream_call(giver) } else { create_gift_call(callback.into()) };
            network.start_call(reference, call);
        }
        let certificate = network.issue_certificate(reference);
        network.endpoints[CALLEE].redeem(certificate);
        network.run_for(SECOND / 10);
        network.isolated = Some(CALLER);
        let start = network.now;
        for _ in 0..60 {
            network.run_until(|network| !network.requests[HOST].is_empty());
            let Request { id, message, .. } = network.requests[HOST].pop_front().unwrap();
            network.events[HOST].clear();
            match has_stream {
                true => {
                    network.run_until(|network| network.endpoints[HOST].stream(message.streams[0]).read().is_ready())
                }
                false => network.run_until(await_call(message.references[0])),
            };
            network.endpoints[HOST].request(id).finish(Ok(OutgoingMessage::default()));
        }
        assert!(network.now - start < 6 * SECOND, "has_stream={has_stream}: {:?}", network.now - start);
    }
}

#[test]
fn start_the_default_timeout_of_a_detached_call_with_its_handler() {
    let timeout = Config::default().call_timeout;
    for (own_timeout, earlier_bytes) in [(None, 0), (None, 60_000), (Some(timeout), 0)] {
        let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 128 << 10, ..Config::default() });
        let reference = network.obtain_reference(CALLER, HOST);
        // Behind a large call, the detached one waits at its caller.
        let job = OutgoingCall { timeout: Some(2 * timeout), ..create_call(vec![0; earlier_bytes]) };
        network.start_call(reference, job);
        let id = network.start_call(reference, OutgoingCall { timeout: own_timeout, ..OutgoingCall::default() });
        network.endpoints[CALLER].call(id).detach();
        let job = network.take_request(HOST).unwrap();
        network.run_for(timeout + SECOND);
        let start = network.now;
        network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
        let request = network.take_request(HOST).unwrap();
        assert_eq!(request.is_cancelled, own_timeout.is_some(), "earlier_bytes={earlier_bytes}");
        if own_timeout.is_none() {
            assert_eq!(request.deadline, Some(start + timeout));
            network.run_until(|network| is_cancelled(network, &request));
            assert_eq!(network.now - start, timeout);
        }
    }
}

#[test]
fn end_a_call_without_a_timeout_that_precedes_a_break_as_on_a_healthy_reference() {
    type Trigger = fn(&mut Network, &Request);
    let broken = |error| Err(CallError::OutcomeUnknown(UnknownReason::BrokenReference(error)));
    let cases: [(Trigger, _); 3] = [
        (|network, request| network.endpoints[HOST].request(request.id).finish(Ok(Default::default())), Ok(())),
        (|_, _| {}, broken(ReferenceError::GiftExpired)),
        (
            |network, request| _ = network.endpoints[HOST].evict(request.caller),
            broken(ReferenceError::Session(SessionError::Evicted)),
        ),
    ];
    for (trigger, expected) in cases {
        let mut network = Network::new(&Config::default());
        let reference = obtain_expiring_reference(&mut network);
        let id = network.start_call(reference, create_call_with_timeout(Duration::MAX));
        let request = start_concurrent_handler(&mut network);
        let later_id = network.start_call(reference, OutgoingCall::default());
        network.endpoints[CALLER].call(later_id).detach();
        let later_request = network.take_request(HOST).unwrap();
        network.endpoints[HOST].request(later_request.id).finish(Err(RequestError::UnknownMethod));
        network.run_for(SECOND / 10);
        assert_eq!(
            network.endpoints[CALLER].reference(reference).poll_ready(),
            Err(ReferenceError::CallDropped).into()
        );
        trigger(&mut network, &request);
        network.run_for(SECOND);
        assert_eq!(is_cancelled(&network, &request), expected.is_err());
        assert_eq!(network.find_outcome(id), Some(expected));
    }
}

#[test]
fn report_the_promise_of_a_call_with_an_unknown_outcome_as_broken() {
    for is_cancelled in [true, false] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let call = OutgoingCall { returns_reference: true, ..create_call_with_timeout(Duration::MAX) };
        let (id, promise) = network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
        let request = network.take_request(HOST).unwrap();
        match is_cancelled {
            true => network.endpoints[CALLER].call(id).cancel(),
            false => _ = network.endpoints[HOST].evict(request.caller),
        }
        network.run_for(SECOND);
        let state = network.endpoints[CALLER].reference(promise.unwrap()).watch_state();
        assert!(matches!(state, ReferenceState::Broken(_)), "is_cancelled={is_cancelled}: {state:?}");
    }
}

/// Confirms a gift behind the calls on `reference`, and cuts their caller off.
fn give_and_fall_silent(network: &mut Network, reference: ReferenceId) {
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLEE].redeem(certificate);
    network.run_for(SECOND / 10);
    network.isolated = Some(CALLER);
}

#[test]
fn cancel_only_the_handler_of_a_silent_giver_that_has_itself_run_for_the_timeout() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    (0..11).for_each(|_| _ = network.start_call(reference, OutgoingCall::default()));
    give_and_fall_silent(&mut network, reference);
    for index in 0..10 {
        let request = network.take_request(HOST).unwrap();
        network.run_for(SECOND);
        assert!(!is_cancelled(&network, &request), "index={index}");
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    }
    let (start, request) = (network.now, network.take_request(HOST).unwrap());
    network.run_until(|network| is_cancelled(network, &request));
    assert_eq!(network.now - start, 5 * SECOND);
}

#[test]
fn end_the_calls_beside_detached_ones_on_the_callbacks_of_a_silent_giver_at_once() {
    for is_pipelined in [false, true] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        for _ in 0..60 {
            let callback = network.endpoints[CALLER].create_object(Default::default()).1;
            network.start_call(reference, create_gift_call(callback.into()));
        }
        give_and_fall_silent(&mut network, reference);
        let start = network.now;
        for _ in 0..60 {
            network.run_until(|network| !network.requests[HOST].is_empty());
            let Request { id, message, .. } = network.requests[HOST].pop_front().unwrap();
            network.events[HOST].clear();
            let (host, callback) = (&mut network.endpoints[HOST], message.references[0]);
            let first_call = OutgoingCall { returns_reference: is_pipelined, ..OutgoingCall::default() };
            let (first, promise) = host.reference(callback).start_call(first_call).unwrap();
            let (second, _) = host.reference(promise.unwrap_or(callback)).start_call(OutgoingCall::default()).unwrap();
            let (awaited, detached) = if is_pipelined { (second, first) } else { (first, second) };
            host.call(detached).detach();
            let is_end = |event: &Event| matches!(event, Event::CallEnded { call, .. } if *call == awaited);
            network.run_until(|network| network.events[HOST].iter().any(is_end));
            network.endpoints[HOST].request(id).finish(Ok(OutgoingMessage::default()));
        }
        assert!(network.now - start < 6 * SECOND, "is_pipelined={is_pipelined}: {:?}", network.now - start);
    }
}

#[test]
fn fail_the_detached_uploads_to_a_silent_giver_for_which_its_handlers_wait() {
    // The larger payload leaves no credit, so the upload's call stays unsent.
    for (earlier_bytes, handler_count) in [(0, 60), (9 << 20, 1)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        for _ in 0..handler_count {
            let callback = network.endpoints[CALLER].create_object(Default::default()).1;
            network.start_call(reference, create_gift_call(callback.into()));
        }
        give_and_fall_silent(&mut network, reference);
        let start = network.now;
        for _ in 0..handler_count {
            network.run_until(|network| !network.requests[HOST].is_empty());
            let (request, host) = (network.requests[HOST].pop_front().unwrap(), &mut network.endpoints[HOST]);
            let upload = create_stream_call(host);
            let stream = upload.message.streams[0];
            for call in [create_call(vec![0; earlier_bytes]), upload] {
                let (id, _) = host.reference(request.message.references[0]).start_call(call).unwrap();
                host.call(id).detach();
            }
            let mut chunk = bytes::Bytes::from(vec![0; 1 << 20]);
            network.run_until(|network| {
                matches!(network.endpoints[HOST].stream(stream).write(&mut chunk), Poll::Ready(Err(_)))
            });
            network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        }
        assert!(network.now - start < 6 * SECOND, "earlier_bytes={earlier_bytes}: {:?}", network.now - start);
    }
}

#[test]
fn end_a_wait_for_capacity_on_the_callback_of_a_silent_giver() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 64 << 10, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    let (_, callback) = network.endpoints[CALLER].create_object(Default::default());
    network.start_call(reference, create_gift_call(callback.into()));
    let callback = network.take_request(HOST).unwrap().message.references[0];
    give_and_fall_silent(&mut network, reference);
    while network.endpoints[HOST].reference(callback).poll_capacity().is_ready() {
        let (id, _) = network.endpoints[HOST].reference(callback).start_call(create_call(vec![0; 10_000])).unwrap();
        network.endpoints[HOST].call(id).detach();
    }
    network.events[HOST].clear();
    let is_wake = |event: &Event| matches!(event, Event::ReferenceChanged(id) if *id == callback);
    let wait = network.run_until(|network| network.events[HOST].iter().any(is_wake));
    assert!(wait <= 6 * SECOND, "{wait:?}");
    assert!(network.endpoints[HOST].reference(callback).poll_capacity().is_ready());
}

#[test]
fn suspend_the_stream_timeout_of_a_detached_call_until_its_handler_starts() {
    let timeout = Config::default().call_timeout;
    for (is_sent_first, byte_count) in [(false, 1000), (true, 1000), (false, 3_000_000)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, create_call_with_timeout(4 * timeout));
        let (job, call) = (network.take_request(HOST).unwrap(), create_stream_call(&mut network.endpoints[CALLER]));
        let (stream, id) = (call.message.streams[0], network.start_call(reference, call));
        is_sent_first.then(|| network.run_for(SECOND));
        network.endpoints[CALLER].call(id).detach();
        network.run_for(SECOND);
        _ = network.endpoints[CALLER].stream(stream).write(&mut vec![0; byte_count].into());
        network.run_for(3 * timeout);
        network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
        let request = network.take_request(HOST).unwrap();
        assert!(!request.is_cancelled, "is_sent_first={is_sent_first}, byte_count={byte_count}");
        let chunk = network.endpoints[HOST].stream(request.message.streams[0]).read();
        assert!(matches!(chunk, Poll::Ready(Ok(Some(_)))), "is_sent_first={is_sent_first}, byte_count={byte_count}");
        let wait = network.run_until(|network| is_cancelled(network, &request));
        assert!(
            (timeout..timeout + 3 * SECOND).contains(&(wait + SECOND / 10)),
            "the quiet stream timed out after {wait:?}"
        );
    }
}

#[test]
fn time_out_an_unread_upload_although_a_detached_one_waits_behind_it() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let [id, detached_id] = [(); 2].map(|()| {
        let call = create_stream_call(&mut network.endpoints[CALLER]);
        network.start_call(reference, call)
    });
    network.endpoints[CALLER].call(detached_id).detach();
    let wait = network.run_until(|network| network.find_outcome(id).is_some());
    assert_eq!(wait, Config::default().call_timeout);
}

#[test]
fn end_a_call_on_the_promise_of_an_unsent_call_to_a_silent_giver() {
    let wait = measure_wait_for_silent_giver(false, |network, callback| {
        let host = &mut network.endpoints[HOST];
        // The first call uses up the reference's credit.
        let promises = [(); 2].map(|()| {
            let call = OutgoingCall { returns_reference: true, ..create_call(vec![0; 5 << 20]) };
            let (id, promise) = host.reference(callback).start_call(call).unwrap();
            host.call(id).detach();
            promise.unwrap()
        });
        await_call(promises[1])
    });
    assert!((4 * SECOND..=6 * SECOND).contains(&wait), "{wait:?}");
}

/// Returns the callback of a running call for which a gift waits, and whose caller has just fallen silent.
fn obtain_callback_of_silent_giver() -> (Network, ReferenceId) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let (_, callback) = network.endpoints[CALLER].create_object(Default::default());
    network.start_call(reference, create_gift_call(callback.into()));
    let callback = network.take_request(HOST).unwrap().message.references[0];
    give_and_fall_silent(&mut network, reference);
    (network, callback)
}

#[test]
fn return_the_error_of_a_call_that_a_silent_giver_or_closed_port_has_ended_before_it_is_detached() {
    for is_port_closed in [false, true] {
        let (mut network, callback) = obtain_callback_of_silent_giver();
        (network.reads_errors, network.rejected) = (false, is_port_closed.then_some(CALLER));
        let (id, _) = network.endpoints[HOST].reference(callback).start_call(OutgoingCall::default()).unwrap();
        network.run_for(7 * SECOND);
        match network.endpoints[HOST].call(id).take_refusal() {
            Some(CallError::OutcomeUnknown(UnknownReason::PortClosed(_))) if is_port_closed => {}
            Some(CallError::OutcomeUnknown(UnknownReason::SilentGiver { .. })) if !is_port_closed => {}
            refusal => panic!("is_port_closed={is_port_closed}: {refusal:?}"),
        }
    }
}

#[test]
fn keep_the_detached_upload_of_another_task_to_a_silent_giver() {
    for is_blocked in [false, true] {
        let (mut network, callback) = obtain_callback_of_silent_giver();
        let call = create_stream_call(&mut network.endpoints[HOST]);
        let stream = call.message.streams[0];
        let (id, _) = network.endpoints[HOST].reference(callback).start_call(call).unwrap();
        network.endpoints[HOST].call(id).detach();
        if is_blocked {
            network.endpoints[HOST].stream(stream).mark_self_contained();
            network.run_for(SECOND / 10);
            assert!(network.endpoints[HOST].stream(stream).write(&mut vec![0; 1 << 20].into()).is_pending());
        }
        network.run_for(7 * SECOND);
        network.isolated = None;
        network.run_for(5 * SECOND);
        let result = network.endpoints[HOST].stream(stream).write(&mut vec![0].into());
        assert!(result == Poll::Ready(Ok(())) || (is_blocked && result.is_pending()), "{result:?}");
        let received = network.take_request(CALLER).unwrap().message.streams[0];
        assert!(matches!(network.endpoints[CALLER].stream(received).read(), Poll::Ready(Ok(Some(_)))));
    }
}

#[test]
fn end_a_call_to_a_silent_giver_in_another_session() {
    let mut network = Network::new(&Config::default());
    let (reference, callback) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(HOST, CALLER));
    network.start_call(reference, OutgoingCall::default());
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLEE].redeem(certificate);
    network.take_request(HOST).unwrap();
    network.isolated = Some(CALLER);
    network.endpoints[HOST].reference(callback).start_call(OutgoingCall::default()).unwrap();
    network.run_for(6 * SECOND);
    let expected = CallError::OutcomeUnknown(UnknownReason::SilentGiver { silence: 5 * SECOND });
    let is_interrupted =
        |event: &Event| matches!(event, Event::CallEnded { result: Err(error), .. } if *error == expected);
    assert!(network.events[HOST].iter().any(is_interrupted));
}

/// K610.
#[test]
#[should_panic(expected = "the unrelated call has ended with Some(Err(OutcomeUnknown(SilentGiver")]
fn keep_an_unrelated_call_to_a_silent_giver_until_its_timeout() {
    let mut network = Network::new(&Config::default());
    let (reference, store) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(HOST, CALLER));
    // The call precedes the handler for which the gift waits.
    network.endpoints[HOST].reference(store).start_call(OutgoingCall::default()).unwrap();
    network.take_request(CALLER).unwrap();
    network.start_call(reference, OutgoingCall::default());
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLEE].redeem(certificate);
    network.take_request(HOST).unwrap();
    network.isolated = Some(CALLER);
    network.run_for(7 * SECOND);
    let outcome = network.events[HOST].iter().find_map(|event| match event {
        Event::CallEnded { result, .. } => Some(result),
        _ => None,
    });
    assert!(outcome.is_none(), "the unrelated call has ended with {outcome:?}");
}
