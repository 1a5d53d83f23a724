//! A detached call breaks its reference only 100 s after the deadline of the call before it.

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(100);
const JOB_TIMEOUT: Duration = Duration::from_secs(600);
/// The first is sent at once. The second waits at its caller for credit.
const PAYLOAD_LENGTHS: [usize; 2] = [1, 40_000];

/// Detaches two calls, and checks that their reference breaks shortly after `RETENTION` has passed since `deadline`.
#[track_caller]
fn check_retention(network: &mut Network, (holder, id): (usize, ReferenceId), length: usize, deadline: Time) {
    for _ in 0..2 {
        let (call, _) = network.endpoints[holder].reference(id).start_call(create_call(vec![0; length])).unwrap();
        network.endpoints[holder].call(call).detach();
    }
    network.run_for(deadline + RETENTION - network.now - SECOND);
    assert_eq!(network.endpoints[holder].reference(id).poll_ready(), Poll::Ready(Ok(())), "length={length}");
    network.run_for(RETENTION / 4);
    assert_eq!(network.endpoints[holder].reference(id).poll_ready(), Poll::Ready(Err(ReferenceError::CallDropped)));
}

fn create_network() -> (Network, ReferenceId) {
    let host_config = Config { max_buffered_bytes_per_peer: 64 << 10, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let reference = network.obtain_reference(CALLER, HOST);
    (network, reference)
}

#[test]
fn keep_a_detached_call_behind_a_call_whose_timeout_is_raised_after_its_start() {
    for length in PAYLOAD_LENGTHS {
        let (mut network, reference) = create_network();
        let (deadline, id) = (network.now + JOB_TIMEOUT, network.start_call(reference, OutgoingCall::default()));
        network.take_request(HOST).unwrap();
        network.endpoints[CALLER].call(id).set_timeout(JOB_TIMEOUT);
        check_retention(&mut network, (CALLER, reference), length, deadline);
    }
}

#[test]
fn keep_a_detached_call_behind_the_call_of_an_earlier_giver() {
    for length in PAYLOAD_LENGTHS {
        let (mut network, mut reference) = create_network();
        let deadline = network.now + JOB_TIMEOUT;
        network.start_call(reference, OutgoingCall { timeout: Some(JOB_TIMEOUT), ..OutgoingCall::default() });
        let caller_id = network.endpoints[CALLER].0.tables.node.id;
        let Poll::Ready(Ok(certificate)) = network.endpoints[CALLER].issue_certificate(&reference.into(), caller_id)
        else {
            panic!("`reference` is not confirmed");
        };
        reference = network.endpoints[CALLER].redeem(certificate);
        network.take_request(HOST).unwrap();
        let certificate = network.issue_certificate(reference);
        let gift = network.endpoints[CALLEE].redeem(certificate);
        check_retention(&mut network, (CALLEE, gift), length, deadline);
    }
}

#[test]
fn keep_a_detached_call_behind_a_long_upload_that_has_ended() {
    let (mut network, reference) = create_network();
    let call = create_stream_call(&mut network.endpoints[CALLER]);
    let stream = call.message.streams[0];
    network.start_call(reference, call);
    let received_stream = network.take_request(HOST).unwrap().message.streams[0];
    for _ in 0..30 {
        let id = network.start_call(reference, OutgoingCall::default());
        network.endpoints[CALLER].call(id).detach();
        assert_eq!(network.endpoints[CALLER].stream(stream).write(&mut vec![0].into()), Poll::Ready(Ok(())));
        network.run_for(10 * SECOND);
        assert!(matches!(network.endpoints[HOST].stream(received_stream).read(), Poll::Ready(Ok(Some(_)))));
    }
    network.endpoints[CALLER].stream(stream).finish(Ok(()));
    network.run_for(SECOND / 10);
    assert_eq!(network.endpoints[HOST].stream(received_stream).read(), Poll::Ready(Ok(None)));
    let deadline = network.now + Config::default().call_timeout;
    check_retention(&mut network, (CALLER, reference), 1, deadline);
}

/// Starts a job, and detaches an upload that waits at its caller for the job's result or for credit. Returns the
/// upload's reference and stream, and the job.
fn detach_unsent_upload(
    network: &mut Network,
    id: ReferenceId,
    is_pipelined: bool,
) -> (ReferenceId, StreamId, Request) {
    let job = OutgoingCall { timeout: Some(JOB_TIMEOUT), returns_reference: true, ..create_call(vec![0; 40_000]) };
    let (_, promise) = network.endpoints[CALLER].reference(id).start_call(job).unwrap();
    let (id, upload) =
        (if is_pipelined { promise.unwrap() } else { id }, create_stream_call(&mut network.endpoints[CALLER]));
    let (stream, call) = (upload.message.streams[0], network.start_call(id, upload));
    network.endpoints[CALLER].call(call).detach();
    (id, stream, network.take_request(HOST).unwrap())
}

#[test]
fn keep_the_stream_of_a_detached_call_that_waits_at_its_caller() {
    for is_pipelined in [true, false] {
        let (mut network, reference) = create_network();
        let (_, stream, job) = detach_unsent_upload(&mut network, reference, is_pipelined);
        network.run_for(2 * RETENTION);
        assert_eq!(network.endpoints[HOST].queued_call_count(), 0);
        network.return_new_object(HOST, &job);
        let request = network.take_request(HOST).unwrap();
        assert!(!request.is_cancelled, "is_pipelined={is_pipelined}");
        for _ in 0..10 {
            assert_eq!(network.endpoints[CALLER].stream(stream).write(&mut vec![0].into()), Poll::Ready(Ok(())));
            network.run_for(20 * SECOND);
            assert!(matches!(
                network.endpoints[HOST].stream(request.message.streams[0]).read(),
                Poll::Ready(Ok(Some(_)))
            ));
        }
        let is_cancelled = |network: &mut Network| {
            network.events[HOST].iter().any(|event| matches!(event, Event::RequestCancelled(id) if *id == request.id))
        };
        let wait = network.run_until(is_cancelled);
        assert!((29..33).contains(&wait.as_secs()), "the quiet stream timed out after {wait:?}");
    }
}

#[test]
fn fail_the_stream_of_a_detached_call_whose_reference_breaks_before_it_is_sent() {
    for is_pipelined in [true, false] {
        let (mut network, reference) = create_network();
        let (reference, stream, _) = detach_unsent_upload(&mut network, reference, is_pipelined);
        network.run_for(JOB_TIMEOUT + 2 * RETENTION);
        assert!(matches!(network.endpoints[CALLER].reference(reference).poll_ready(), Poll::Ready(Err(_))));
        assert!(matches!(network.endpoints[CALLER].stream(stream).write(&mut vec![0].into()), Poll::Ready(Err(_))));
    }
}

#[test]
fn keep_the_stream_of_a_detached_call_through_a_partition_that_precedes_its_handler() {
    for (is_queued, is_sent_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut network, reference) = create_network();
        network.start_call(reference, OutgoingCall { timeout: Some(JOB_TIMEOUT), ..OutgoingCall::default() });
        let job = network.take_request(HOST).unwrap();
        network.isolated = (!is_queued).then_some(HOST);
        let upload = create_stream_call(&mut network.endpoints[CALLER]);
        let (stream, id) = (upload.message.streams[0], network.start_call(reference, upload));
        is_sent_first.then(|| network.run_for(SECOND));
        network.endpoints[CALLER].call(id).detach();
        network.run_for(SECOND);
        assert_eq!(network.endpoints[CALLER].stream(stream).write(&mut vec![0].into()), Poll::Ready(Ok(())));
        network.isolated = Some(HOST);
        network.run_for(45 * SECOND);
        network.isolated = None;
        network.run_for(10 * SECOND);
        network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
        let request = network.take_request(HOST).unwrap();
        assert!(!request.is_cancelled, "is_queued={is_queued}, is_sent_first={is_sent_first}");
        let chunk = network.endpoints[HOST].stream(request.message.streams[0]).read();
        assert!(matches!(chunk, Poll::Ready(Ok(Some(_)))), "is_queued={is_queued}, is_sent_first={is_sent_first}");
    }
}

#[test]
fn time_out_an_unsent_transfer_behind_a_parked_upload() {
    let (mut network, reference) = create_network();
    network.start_call(reference, OutgoingCall { timeout: Some(JOB_TIMEOUT), ..OutgoingCall::default() });
    for call in [create_stream_call(&mut network.endpoints[CALLER]), create_call(vec![0; 40_000])] {
        let id = network.start_call(reference, call);
        network.endpoints[CALLER].call(id).detach();
    }
    let upload = create_stream_call(&mut network.endpoints[CALLER]);
    let id = network.start_call(reference, upload);
    assert_eq!(network.run_until(|network| network.find_outcome(id).is_some()), Config::default().call_timeout);
    assert!(matches!(network.find_outcome(id), Some(Err(CallError::NotExecuted(RejectReason::Expired { .. })))));
}

#[test]
fn keep_a_detached_upload_through_a_pause_of_its_reader() {
    let (mut network, reference) = create_network();
    let upload = create_stream_call(&mut network.endpoints[CALLER]);
    let (stream, id) = (upload.message.streams[0], network.start_call(reference, upload));
    network.endpoints[CALLER].call(id).detach();
    let incoming = network.take_request(HOST).unwrap().message.streams[0];
    let transfer_byte = |network: &mut Network| {
        assert_eq!(network.endpoints[CALLER].stream(stream).write(&mut vec![0].into()), Poll::Ready(Ok(())));
        network.run_for(SECOND / 10);
        assert_eq!(network.endpoints[HOST].stream(incoming).read(), Poll::Ready(Ok(Some(vec![0].into()))));
        network.run_for(SECOND / 10);
    };
    transfer_byte(&mut network);
    network.isolated = Some(HOST);
    for _ in 0..330 {
        network.now = network.now + SECOND / 10;
        network.endpoints[CALLER].set_time(network.now);
        network.poll_endpoint(CALLER);
    }
    network.isolated = None;
    // The host handles its timers before the caller's next packet arrives.
    network.set_time(network.now);
    network.poll_endpoint(HOST);
    network.run_for(2 * SECOND);
    transfer_byte(&mut network);
    network.isolated = Some(CALLER);
    network.run_for(Config::default().call_timeout);
    assert!(matches!(network.endpoints[HOST].stream(incoming).read(), Poll::Ready(Err(_))));
}

/// Reports the progress of `request` every 10 s. Returns the time of the last report.
fn report_progress_for(network: &mut Network, request: &Request, duration: Duration) -> Time {
    for _ in 0..duration.as_secs() / 10 {
        network.run_for(10 * SECOND);
        network.endpoints[HOST].request(request.id).report_progress();
    }
    network.now
}

#[test]
fn keep_a_detached_call_behind_a_call_that_reports_progress() {
    for (length, is_detached) in PAYLOAD_LENGTHS.into_iter().flat_map(|length| [(length, false), (length, true)]) {
        let (mut network, reference) = create_network();
        let id = network.start_call(reference, OutgoingCall::default());
        is_detached.then(|| network.endpoints[CALLER].call(id).detach());
        let request = network.take_request(HOST).unwrap();
        for _ in 0..2 {
            let id = network.start_call(reference, create_call(vec![0; length]));
            network.endpoints[CALLER].call(id).detach();
        }
        report_progress_for(&mut network, &request, JOB_TIMEOUT);
        assert!(!network.events[HOST].iter().any(|event| matches!(event, Event::RequestCancelled(_))));
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        assert_eq!(network.answer_requests(HOST).len(), 2, "length={length}, is_detached={is_detached}");
    }
}

#[test]
fn break_the_reference_of_a_detached_call_behind_a_call_whose_reports_of_progress_end() {
    for length in PAYLOAD_LENGTHS {
        let (mut network, reference) = create_network();
        network.start_call(reference, OutgoingCall::default());
        let request = network.take_request(HOST).unwrap();
        let deadline = report_progress_for(&mut network, &request, JOB_TIMEOUT) + Config::default().call_timeout;
        check_retention(&mut network, (CALLER, reference), length, deadline);
    }
}

#[test]
fn ignore_reports_of_progress_for_a_fixed_deadline() {
    let (mut network, reference) = create_network();
    let id = network.start_call(reference, OutgoingCall { timeout: Some(25 * SECOND), ..OutgoingCall::default() });
    let request = network.take_request(HOST).unwrap();
    for _ in 0..3 {
        network.run_for(9 * SECOND);
        network.send_frame(HOST, request.id.session, &ImportFrame::Progress(request.id.call));
    }
    let expected = CallError::OutcomeUnknown(UnknownReason::Timeout { timeout: 25 * SECOND });
    assert_eq!(network.find_outcome(id), Some(Err(expected)));
}
