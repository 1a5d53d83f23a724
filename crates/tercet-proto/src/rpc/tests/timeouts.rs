//! The timeouts of calls with large payloads.

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const PAYLOAD_BYTES: usize = 250_000;

/// Lets the caller and the host exchange one round of packets every 250 ms. Returns when and how the call ends.
fn run_slow_call(timeout: Option<Duration>, argument_bytes: usize, result_bytes: usize) -> (Duration, bool) {
    let mut network = Network::new(&Config { call_timeout: SECOND, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    let (start, call) = (network.now, OutgoingCall { timeout, ..create_call(vec![0; argument_bytes]) });
    network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
    loop {
        network.poll_endpoint(CALLER);
        if let Some(Event::CallEnded { result, .. }) = network.events[CALLER].pop() {
            return (network.now - start, result.is_ok());
        }
        network.poll_endpoint(HOST);
        if let Some(request) = network.requests[HOST].pop_front() {
            let result = OutgoingMessage { payload: vec![0; result_bytes], ..OutgoingMessage::default() };
            network.endpoints[HOST].request(request.id).finish(Ok(result));
        }
        network.set_time(network.now + SECOND / 4);
    }
}

#[test]
fn end_a_call_with_a_large_payload_at_its_own_timeout() {
    for (argument_bytes, result_bytes) in [(PAYLOAD_BYTES, 0), (0, PAYLOAD_BYTES)] {
        assert_eq!(run_slow_call(Some(SECOND), argument_bytes, result_bytes), (SECOND, false));
        let (duration, is_ok) = run_slow_call(None, argument_bytes, result_bytes);
        assert!(is_ok && duration > SECOND, "with `call_timeout`, the call took {duration:?}; is_ok = {is_ok}");
    }
}

#[test]
fn end_a_call_that_waits_behind_a_stalled_transfer_after_one_timeout() {
    let config = Config { call_timeout: 8 * SECOND, max_buffered_bytes_per_peer: 1 << 20, ..Config::default() };
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    for payload_bytes in [20_000, PAYLOAD_BYTES, PAYLOAD_BYTES] {
        network.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; payload_bytes])).unwrap();
    }
    // The reply frees the credit for the second call.
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    network.poll_endpoint(HOST);
    network.isolated = Some(HOST);
    let is_failure = |event: &&Event| matches!(event, Event::CallEnded { result: Err(_), .. });
    let duration = network.run_until(|network| network.events[CALLER].iter().filter(is_failure).count() == 2);
    assert!(duration <= 9 * SECOND, "the last call ended after {duration:?}");
}

#[test]
fn end_a_call_with_a_large_result_at_its_own_timeout_after_its_reference_is_released() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let (start, call) = (network.now, OutgoingCall { timeout: Some(SECOND), ..OutgoingCall::default() });
    network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
    network.endpoints[CALLER].reference(reference).release();
    network.poll_endpoint(CALLER);
    network.poll_endpoint(HOST);
    let request = network.requests[HOST].pop_front().unwrap();
    let result = OutgoingMessage { payload: vec![0; 8 * PAYLOAD_BYTES], ..OutgoingMessage::default() };
    network.endpoints[HOST].request(request.id).finish(Ok(result));
    while !network.events[CALLER].iter().any(|event| matches!(event, Event::CallEnded { .. })) {
        network.poll_endpoint(HOST);
        network.set_time(network.now + SECOND / 4);
        network.poll_endpoint(CALLER);
    }
    assert_eq!(network.now - start, SECOND);
}

#[test]
fn count_a_timeout_from_the_last_read_of_a_stream_although_its_report_is_delayed() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let stream = network.endpoints[CALLER].create_stream(None);
    let message = OutgoingMessage { streams: vec![stream], ..OutgoingMessage::default() };
    let call = OutgoingCall { message, ..OutgoingCall::default() };
    network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
    let request = network.take_request(HOST).unwrap();
    network.endpoints[CALLER].stream(stream).finish(Ok(()));
    network.run_for(10 * SECOND);

    network.isolated = Some(HOST);
    assert_eq!(network.endpoints[HOST].stream(request.message.streams[0]).read(), Poll::Ready(Ok(None)));
    let read_at = network.now;
    network.run_for(18 * SECOND);
    network.isolated = None;
    network.run_until(|network| network.events[CALLER].iter().any(|event| matches!(event, Event::CallEnded { .. })));
    let stall = network.now - read_at;
    assert!(stall.abs_diff(Config::default().call_timeout) < SECOND, "the call ended {stall:?} after the read");
}

fn take_datagrams(endpoint: &mut Endpoint) -> Vec<Vec<u8>> {
    while endpoint.poll_event().is_some() {}
    let mut datagram = Vec::new();
    std::iter::from_fn(|| endpoint.poll_datagram(&mut datagram, 1).map(|_| std::mem::take(&mut datagram))).collect()
}

/// Sends a call whose packets wait in the socket of a paused host for `pause`, during which the caller is cut off.
/// Returns whether it starts.
fn starts_after_pause(
    create: fn(&mut Endpoint) -> OutgoingCall,
    late_timeout: Option<Duration>,
    pause: Duration,
) -> bool {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    // This opens the congestion window.
    network.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; PAYLOAD_BYTES])).unwrap();
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    network.run_for(SECOND / 10);

    let caller = &mut network.endpoints[CALLER];
    let call = create(caller);
    let (id, _) = caller.reference(reference).start_call(call).unwrap();
    while caller.poll_event().is_some() {}
    late_timeout.into_iter().for_each(|timeout| caller.call(id).set_timeout(timeout));
    let mut datagrams = take_datagrams(caller);
    network.isolated = Some(CALLER);
    network.set_time(network.now + pause);
    datagrams.iter_mut().for_each(|datagram| network.endpoints[HOST].handle_datagram(create_address(CALLER), datagram));
    network.run_for(200 * SECOND);
    !network.requests[HOST].is_empty()
}

#[test]
fn start_no_call_with_a_channel_whose_timeout_has_passed_in_the_socket_of_a_paused_host() {
    const LARGE_BYTES: usize = 70_000;
    let calls: [(fn(&mut Endpoint) -> _, _, _); 4] = [
        (|_| OutgoingCall { timeout: Some(SECOND), ..create_call(vec![0; LARGE_BYTES]) }, None, SECOND),
        (|_| create_call(vec![0; LARGE_BYTES]), Some(SECOND), SECOND),
        (|_| create_call(vec![0; LARGE_BYTES]), None, Config::default().call_timeout),
        (create_stream_call, Some(SECOND), SECOND),
    ];
    for (index, (create, late_timeout, timeout)) in calls.into_iter().enumerate() {
        let starts = [timeout / 2, timeout * 3 / 2].map(|pause| starts_after_pause(create, late_timeout, pause));
        assert_eq!(starts, [true, false], "index={index}");
    }
}

#[test]
fn keep_the_fixed_deadline_of_a_call_whose_payload_is_delayed() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let (start, call) = (network.now, OutgoingCall { timeout: Some(10 * SECOND), ..create_call(vec![0; 1 << 20]) });
    network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
    network.poll_endpoint(CALLER);
    network.set_time(start + SECOND);
    network.run_for(5 * SECOND);
    assert_eq!(network.take_request(HOST).unwrap().deadline, Some(start + 10 * SECOND));
}

#[test]
fn count_the_lifetime_of_a_gift_that_waits_at_its_giver_from_when_it_was_made() {
    for host in [HOST, CALLER] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, host);
        // A call with a gift waits at the caller until its promise has resolved.
        let (inbox, creation) = network.create_promise();
        let start = network.now;
        network
            .start_call(inbox, create_gift_call(Gift { grant: Grant::new().lifetime(8 * SECOND), ..reference.into() }));
        network.run_for(5 * SECOND);
        network.return_new_object(CALLEE, &creation);
        let gift = network.take_request(CALLEE).unwrap().message.references[0];
        let expired = Poll::Ready(Err(ReferenceError::GiftExpired));
        network.run_until(|network| network.endpoints[CALLEE].reference(gift).poll_ready() == expired);
        assert_eq!(network.now - start, 8 * SECOND);
    }
}

#[test]
fn start_the_lifetime_of_a_publication_at_each_lookup() {
    let mut network = Network::new(&Config::default());
    let (_, object) = network.endpoints[HOST].create_object(Default::default());
    let gift = Gift { grant: Grant::new().lifetime(2 * SECOND), ..object.into() };
    let uri = network.endpoints[HOST].publish("object", gift).unwrap();
    network.run_for(3 * SECOND);
    let reference = network.endpoints[CALLER].connect(&uri);
    network.run_for(SECOND);
    assert_eq!(network.endpoints[CALLER].reference(reference).poll_ready(), Poll::Ready(Ok(())));
}

#[test]
fn end_a_call_that_waits_for_credit_behind_a_stream_once_that_is_quiet() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 1 << 20, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    let mut call = OutgoingCall { timeout: Some(Duration::MAX), ..create_stream_call(&mut network.endpoints[CALLER]) };
    let stream = call.message.streams[0];
    call.message.payload = vec![0; PAYLOAD_BYTES];
    network.start_call(reference, call);
    let received_stream = network.take_request(HOST).unwrap().message.streams[0];
    let id = network.start_call(reference, create_call(vec![0; PAYLOAD_BYTES]));
    for _ in 0..5 {
        network.run_for(20 * SECOND);
        assert_eq!(network.endpoints[CALLER].stream(stream).write(&mut vec![0].into()), Poll::Ready(Ok(())));
        network.run_for(SECOND);
        assert!(network.endpoints[HOST].stream(received_stream).read().is_ready());
    }
    let duration = network.run_until(|network| network.find_outcome(id).is_some());
    assert!(duration.abs_diff(Config::default().call_timeout) <= 3 * SECOND, "the call ended after {duration:?}");
}

#[test]
fn drop_a_queued_call_whose_stream_has_made_no_progress_while_its_caller_is_cut_off() {
    for (delay, is_started) in [(SECOND / 2, true), (3 * SECOND, false)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, OutgoingCall::default());
        let call = OutgoingCall { timeout: Some(SECOND), ..create_stream_call(&mut network.endpoints[CALLER]) };
        network.start_call(reference, call);
        let earlier_request = network.take_request(HOST).unwrap();
        network.isolated = Some(CALLER);
        network.run_for(delay);
        network.endpoints[HOST].request(earlier_request.id).finish(Ok(OutgoingMessage::default()));
        assert_eq!(network.take_request(HOST).is_some(), is_started);
    }
}

/// Returns whether a call starts that has waited in a socket without an arrival time, as that of a connection.
fn starts_after_unmeasured_pause(pause: Duration, is_caller_closed: bool) -> bool {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.start_call(reference, OutgoingCall::default());
    let (start, caller) = (network.now, &mut network.endpoints[CALLER]);
    let mut datagrams = take_datagrams(caller);
    if is_caller_closed {
        caller.close();
        for delay in [Duration::ZERO, 2 * SECOND] {
            caller.set_time(start + delay);
            caller.handle_timeout();
            datagrams.extend(take_datagrams(caller));
        }
    }
    network.isolated = Some(CALLER);
    network.set_time(network.now + pause);
    datagrams
        .into_iter()
        .for_each(|mut bytes| network.endpoints[HOST].handle_datagram(create_address(CALLER), &mut bytes));
    network.run_for(200 * SECOND);
    !network.requests[HOST].is_empty()
}

#[test]
fn start_no_expired_call_of_a_caller_that_has_shut_down_during_the_hosts_pause() {
    assert_eq!([20, 50].map(|seconds| starts_after_unmeasured_pause(seconds * SECOND, true)), [true, false]);
}

#[test]
fn start_no_call_that_has_expired_late_in_the_hosts_pause() {
    assert_eq!([29, 31].map(|seconds| starts_after_unmeasured_pause(seconds * SECOND, false)), [true, false]);
}

/// Sends an awaited call and a detached one to a paused host, and closes the caller after `caller_delay` on its own
/// clock. Returns the payloads of the calls that start after `pause`.
fn list_starts_after_unmeasured_pause(pause: Duration, caller_delay: Duration) -> Vec<u8> {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let [awaited, detached] = [0, 1].map(|index| network.start_call(reference, create_call(vec![index])));
    let (start, caller) = (network.now, &mut network.endpoints[CALLER]);
    caller.call(awaited).mark_awaited();
    caller.call(detached).detach();
    let mut datagrams = take_datagrams(caller);
    caller.set_time(start + caller_delay);
    caller.handle_timeout();
    datagrams.extend(take_datagrams(caller));
    caller.close();
    for delay in [Duration::ZERO, 2 * SECOND] {
        caller.set_time(start + caller_delay + delay);
        caller.handle_timeout();
        datagrams.extend(take_datagrams(caller));
    }
    network.isolated = Some(CALLER);
    network.set_time(start + pause);
    datagrams.iter_mut().for_each(|datagram| network.endpoints[HOST].handle_datagram(create_address(CALLER), datagram));
    let payloads = network.answer_requests(HOST).iter().map(|request| request.message.payload[0]).collect();
    network.run_for(200 * SECOND);
    assert!(network.requests[HOST].is_empty(), "a call started late");
    payloads
}

/// The caller's clock may have stopped during the pause, so only the caller knows whether the first call has expired.
#[test]
fn skip_no_call_of_an_ended_session_by_an_estimate_of_its_callers_clock() {
    assert_eq!(list_starts_after_unmeasured_pause(20 * SECOND, SECOND), [0, 1]);
    assert_eq!(list_starts_after_unmeasured_pause(50 * SECOND, 31 * SECOND), [1]);
    assert_eq!(list_starts_after_unmeasured_pause(50 * SECOND, SECOND), [0u8; 0]);
}

#[test]
fn keep_the_lifetime_of_a_gift_that_is_made_just_after_its_givers_pause() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.run_for(SECOND);
    network.endpoints[HOST]
        .0
        .update_all_sessions(|session| _ = session.context.send(&ImportFrame::Name(String::new())));
    let mut datagram = take_datagrams(&mut network.endpoints[HOST]).remove(0);
    network.set_time(network.now + 42 * SECOND);
    network.endpoints[CALLER].handle_datagram(create_address(HOST), &mut datagram);
    let age = network.now - network.issue_certificate(reference).claims.issued_at;
    assert!(age < SECOND / 4, "the certificate is already {age:?} old");
}

/// Returns a reference whose giver has just read the response to its handshake, `pause` after the host sent it.
fn connect_across_pause(network: &mut Network, pause: Duration) -> ReferenceId {
    let uri = network.publish_object(HOST);
    let reference = network.endpoints[CALLER].connect(&uri);
    network.poll_endpoint(CALLER);
    let datagrams = take_datagrams(&mut network.endpoints[HOST]);
    network.set_time(network.now + pause);
    for mut datagram in datagrams {
        network.endpoints[CALLER].handle_datagram(create_address(HOST), &mut datagram);
        network.endpoints[CALLER].run_handshakes();
    }
    assert_eq!(network.endpoints[CALLER].reference(reference).poll_ready(), Poll::Ready(Ok(())));
    reference
}

/// Returns the error of the time of issue in the first certificate that `reference` yields, and the wait for that.
fn measure_first_certificate(network: &mut Network, reference: ReferenceId) -> (Duration, Duration) {
    let (recipient, mut issued_at) = (network.endpoints[CALLEE].0.tables.node.id, Time::ZERO);
    let wait = network.run_until(|network| {
        let certificate = network.endpoints[CALLER].issue_certificate(&reference.into(), recipient);
        certificate.map(|certificate| issued_at = certificate.unwrap().claims.issued_at).is_ready()
    });
    ((network.now - issued_at).max(issued_at - network.now), wait)
}

#[test]
fn keep_the_lifetime_of_a_gift_whose_giver_was_paused_during_its_handshake() {
    for pause in [SECOND / 2, 3 * SECOND] {
        let mut network = Network::new(&Config::default());
        let reference = connect_across_pause(&mut network, pause);
        let (error, wait) = measure_first_certificate(&mut network, reference);
        assert!(error.max(wait) < SECOND / 4, "the certificate is already {error:?} old, after a wait of {wait:?}");
    }
}

#[test]
fn end_a_gift_in_a_call_at_its_lifetime_although_its_giver_was_paused_during_its_handshake() {
    let mut network = Network::new(&Config::default());
    let inbox = network.obtain_reference(CALLER, CALLEE);
    let reference = connect_across_pause(&mut network, 3 * SECOND);
    let start = network.now;
    network.start_call(inbox, create_gift_call(Gift { grant: Grant::new().lifetime(2 * SECOND), ..reference.into() }));
    let gift = network.take_request(CALLEE).unwrap().message.references[0];
    let expired = Poll::Ready(Err(ReferenceError::GiftExpired));
    network.run_until(|network| network.endpoints[CALLEE].reference(gift).poll_ready() == expired);
    assert_eq!(network.now - start, 2 * SECOND);
}

#[test]
fn give_without_a_round_trip_if_the_giver_is_cut_off_after_its_paused_handshake() {
    let mut network = Network::new(&Config::default());
    let inbox = network.obtain_reference(CALLER, CALLEE);
    let reference = connect_across_pause(&mut network, 3 * SECOND);
    network.cut = Some([CALLER, HOST]);
    network.start_call(inbox, create_gift_call(reference.into()));
    let gift = network.take_request(CALLEE).unwrap().message.references[0];
    let wait = network.run_until(|network| network.endpoints[CALLEE].reference(gift).poll_ready().is_ready());
    assert!(wait <= 2 * SECOND, "the handoff took {wait:?}");
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Ok(())));
    assert_eq!(measure_first_certificate(&mut network, reference).1, Duration::ZERO);
}

#[test]
fn verify_the_clock_after_a_slow_handshake_before_any_gift_needs_it() {
    let mut network = Network::new(&Config::default());
    let reference = connect_across_pause(&mut network, SECOND);
    network.run_for(SECOND / 2);
    network.cut = Some([CALLER, HOST]);
    let (error, wait) = measure_first_certificate(&mut network, reference);
    assert!(error < SECOND / 4 && wait.is_zero(), "the certificate is {error:?} old, after a wait of {wait:?}");
}

#[test]
fn keep_the_lifetime_of_a_gift_after_a_pause_that_ends_before_the_givers_next_timer() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.run_until(|network| network.find_next_deadline().unwrap().0 > network.now + 7 * SECOND);
    network.endpoints[HOST]
        .0
        .update_all_sessions(|session| _ = session.context.send(&ImportFrame::Name(String::new())));
    let mut datagram = take_datagrams(&mut network.endpoints[HOST]).remove(0);
    network.set_time(network.now + 6 * SECOND);
    network.endpoints[CALLER].handle_datagram(create_address(HOST), &mut datagram);
    let (error, _) = measure_first_certificate(&mut network, reference);
    assert!(error < SECOND / 4, "the certificate is already {error:?} old");
}

#[test]
fn keep_the_deadline_of_a_call_whose_datagrams_are_read_out_of_order() {
    // The datagram that is read last has either the call, or the bytes that the call waits for.
    for (call_index, expected_seconds) in [(0, 3), (1, 5)] {
        let mut network = Network::new(&Config::default());
        let references = [(); 2].map(|()| network.obtain_reference(CALLER, HOST));
        let start = network.now;
        let datagrams = [0, 1].map(|index| {
            network.set_time(start + Duration::from_secs(2 * index));
            let call = OutgoingCall { timeout: Some(Duration::from_secs(3)), ..create_call(vec![index as u8]) };
            network.start_call(references[index as usize], call);
            let mut datagram = Vec::new();
            network.endpoints[CALLER].handle_timeout();
            network.endpoints[CALLER].poll_datagram(&mut datagram, 1).unwrap();
            (network.now, datagram)
        });
        for (arrival_time, mut datagram) in datagrams.into_iter().rev() {
            network.endpoints[HOST].handle_datagram_at(create_address(CALLER), None, arrival_time, &mut datagram);
        }
        let mut requests = std::iter::from_fn(|| network.endpoints[HOST].poll_request());
        let deadline = requests.find(|request| request.message.payload == [call_index]).and_then(|own| own.deadline);
        assert_eq!(deadline, Some(start + Duration::from_secs(expected_seconds)), "call_index={call_index}");
    }
}

#[test]
fn keep_the_deadline_of_a_cancelled_call_whose_large_payload_is_delayed() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let (start, timeout) = (network.now, Duration::from_secs(10));
    let id = network.start_call(reference, OutgoingCall { timeout: Some(timeout), ..create_call(vec![0; 1 << 20]) });
    network.endpoints[CALLER].call(id).cancel();
    network.poll_endpoint(CALLER);
    network.isolated = Some(CALLER);
    network.run_for(Duration::from_secs(2));
    network.isolated = None;
    network.run_until(|network| !network.requests[HOST].is_empty());
    assert_eq!(network.requests[HOST][0].deadline, Some(start + timeout));
}

#[test]
fn restart_the_timeout_for_an_early_report_of_progress() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let id = network.start_call(reference, OutgoingCall::default());
    let request = network.take_request(HOST).unwrap();
    network.run_for(3 * SECOND);
    network.endpoints[HOST].request(request.id).report_progress();
    network.run_for(29 * SECOND);
    assert_eq!(network.find_outcome(id), None);
    network.run_for(3 * SECOND);
    assert!(matches!(network.find_outcome(id), Some(Err(CallError::OutcomeUnknown(_)))));
}

#[test]
fn keep_an_unread_upload_while_its_handler_reports_progress() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let call = create_stream_call(&mut network.endpoints[CALLER]);
    let stream = call.message.streams[0];
    let id = network.start_call(reference, call);
    let request = network.take_request(HOST).unwrap();
    for _ in 0..70 {
        network.run_for(SECOND);
        network.endpoints[HOST].request(request.id).report_progress();
    }
    assert!(matches!(network.endpoints[CALLER].stream(stream).write(&mut vec![1].into()), Poll::Ready(Ok(_))));
    network.run_for(SECOND);
    let chunk = network.endpoints[HOST].stream(request.message.streams[0]).read();
    assert!(matches!(chunk, Poll::Ready(Ok(Some(_)))) && network.find_outcome(id).is_none());
}
