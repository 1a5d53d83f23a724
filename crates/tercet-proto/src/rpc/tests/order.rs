//! No call or gift overtakes a call that never ran, unless the program can read or has read its error.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// `None` is a refusal at admission; the others come from the driver.
fn list_refusals() -> [Option<RequestError>; 5] {
    [
        None,
        Some(RequestError::UnknownMethod),
        Some(RequestError::InvalidArguments(String::new())),
        Some(RequestError::Refused(String::new())),
        Some(RequestError::Overloaded { delay: Duration::ZERO }),
    ]
}

fn start_tracked_call(payload_length: usize) -> (Network, ReferenceId, CallId) {
    let host_config = Config { max_message_bytes: 1024, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let reference = network.obtain_reference(CALLER, HOST);
    network.reads_errors = false;
    let call = OutgoingCall { timeout: Some(SECOND), ..create_call(vec![0; payload_length]) };
    let (id, _) = network.endpoints[CALLER].reference(reference).start_call(call).unwrap();
    (network, reference, id)
}

/// Sends two calls. The host refuses the first, and has not sent its answer yet.
fn refuse_first_call(refusal: Option<RequestError>) -> (Network, ReferenceId, CallId) {
    let (mut network, reference, id) = start_tracked_call(if refusal.is_none() { 1025 } else { 1 });
    network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap();
    network.poll_endpoint(CALLER);
    if let Some(error) = refusal {
        let request = network.endpoints[HOST].poll_request().unwrap();
        network.endpoints[HOST].request(request.id).finish(Err(error));
    }
    assert!(network.endpoints[HOST].poll_request().is_none());
    (network, reference, id)
}

fn give_reference(network: &mut Network, reference: ReferenceId) -> Poll<Result<(), ReferenceError>> {
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.run_for(SECOND);
    network.endpoints[CALLEE].reference(gift).poll_ready()
}

#[test]
fn run_nothing_behind_a_call_that_is_detached_after_the_host_refused_it() {
    for refusal in list_refusals() {
        let (mut network, reference, id) = refuse_first_call(refusal);
        network.endpoints[CALLER].call(id).detach();
        assert!(matches!(give_reference(&mut network, reference), Poll::Ready(Err(_))));
        assert!(matches!(network.endpoints[CALLER].reference(reference).poll_ready(), Poll::Ready(Err(_))));
        assert!(network.take_request(HOST).is_none());
        assert_eq!(network.endpoints[HOST].queued_call_count(), 0);
    }
}

#[test]
fn fail_gifts_until_the_program_has_read_the_refusal() {
    for refusal in list_refusals() {
        let (mut network, reference, id) = refuse_first_call(refusal);
        // The first gift precedes the arrival of the refusal, and the second follows it.
        for _ in 0..2 {
            assert_eq!(give_reference(&mut network, reference), Poll::Ready(Err(ReferenceError::CallDropped)));
        }
        assert!(network.take_request(HOST).is_some());
        network.endpoints[CALLER].call(id).mark_error_read();
        assert_eq!(give_reference(&mut network, reference), Poll::Ready(Ok(())));
    }
}

#[test]
fn fail_only_the_gift_that_precedes_the_cancellation_of_a_refused_call() {
    for (cancelled_index, is_refused_first) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let ids = [(); 3]
            .map(|()| network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap().0);
        let mut request = network.take_request(HOST).unwrap();
        let earlier_certificate = network.issue_certificate(reference);
        network.endpoints[CALLER].call(ids[cancelled_index]).cancel();
        let certificates = [earlier_certificate, network.issue_certificate(reference)];
        // The gifts must not need the giver's `Decide`.
        network.cut = Some([CALLER, HOST]);
        let redeem_certificates = |network: &mut Network| {
            let gifts = certificates.clone().map(|certificate| network.endpoints[CALLEE].redeem(certificate));
            network.run_for(SECOND);
            gifts
        };
        let confirmed_gifts = (!is_refused_first).then(|| redeem_certificates(&mut network));
        for _ in 0..cancelled_index {
            network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
            request = network.take_request(HOST).unwrap();
        }
        network.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
        let gifts = confirmed_gifts.unwrap_or_else(|| redeem_certificates(&mut network));
        network.run_for(SECOND);
        let states = gifts.map(|gift| network.endpoints[CALLEE].reference(gift).poll_ready());
        assert_eq!(states, [Poll::Ready(Err(ReferenceError::CallDropped)), Poll::Ready(Ok(()))]);
        assert!(network.take_request(HOST).is_some(), "the call behind the refused one has not started");
    }
}

#[test]
fn break_the_reference_if_a_refusal_is_discarded_unread() {
    let (mut network, reference, id) = refuse_first_call(None);
    network.run_for(SECOND);
    network.endpoints[CALLER].call(id).detach();
    network.run_for(SECOND);
    assert_eq!(
        network.endpoints[CALLER].reference(reference).poll_ready(),
        Poll::Ready(Err(ReferenceError::CallDropped))
    );
}

#[test]
fn run_no_call_that_follows_the_detachment_of_an_awaited_call_which_the_host_has_skipped() {
    let (mut network, reference, id) = start_tracked_call(1025);
    network.endpoints[CALLER].call(id).mark_awaited();
    network.poll_endpoint(CALLER);
    network.endpoints[CALLER].call(id).detach();
    network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap();
    network.poll_endpoint(CALLER);
    assert!(network.endpoints[HOST].poll_request().is_none());
}

#[test]
fn return_a_refusal_whose_event_has_not_been_polled() {
    let (mut network, _, id) = refuse_first_call(None);
    network.poll_endpoint(HOST);
    assert!(matches!(network.endpoints[CALLER].call(id).take_refusal(), Some(CallError::NotExecuted(_))));
}

#[test]
fn drop_a_call_that_expired_in_the_socket_of_a_paused_host() {
    let (mut network, ..) = start_tracked_call(1);
    let mut datagram = Vec::new();
    network.endpoints[CALLER].handle_timeout();
    network.endpoints[CALLER].poll_datagram(&mut datagram, 1).unwrap();
    let arrival_time = network.now;
    network.set_time(arrival_time + SECOND);
    network.endpoints[HOST].handle_datagram_at(create_address(CALLER), None, arrival_time, &mut datagram);
    assert!(network.endpoints[HOST].poll_request().is_none());
    assert_eq!(network.endpoints[HOST].statistics().counters.calls_expired, 1);
}

#[test]
fn carry_an_earlier_call_in_the_wormhole_of_a_gift_whose_recipient_was_called_first() {
    let mut network = Network::new(&Config::default());
    let (reference, inbox) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(CALLER, CALLEE));
    network.cut = Some([CALLER, HOST]);
    let mut assignment = OutgoingCall::default();
    assignment.message.references.push(reference.into());
    for (target, call) in [(inbox, OutgoingCall::default()), (reference, create_call(vec![1])), (inbox, assignment)] {
        network.endpoints[CALLER].reference(target).start_call(call).unwrap();
    }
    assert_eq!(network.take_request(HOST).expect("the wormhole carries the call").message.payload, [1]);
}

/// Returns the host's next request after it has refused `request` as overloaded.
fn refuse_as_overloaded(network: &mut Network, request: Request) -> Option<Request> {
    network.endpoints[HOST].request(request.id).finish(Err(RequestError::Overloaded { delay: Duration::ZERO }));
    network.endpoints[HOST].poll_request()
}

#[test]
fn keep_serving_an_overloaded_queue_whose_calls_are_awaited_after_they_were_sent() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let ids =
        [(); 4].map(|()| network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap().0);
    let first = network.take_request(HOST).unwrap();
    let arrived_at = first.arrived_at;
    network.endpoints[CALLER].call(ids[1]).mark_awaited();
    assert!(refuse_as_overloaded(&mut network, first).is_none());
    let second = network.take_request(HOST).unwrap();
    assert_eq!(second.arrived_at, arrived_at, "the wait for a decision has hidden the queueing delay");

    network.endpoints[CALLER].call(ids[2]).mark_awaited();
    network.run_for(SECOND);
    let third = refuse_as_overloaded(&mut network, second).unwrap();
    assert!(refuse_as_overloaded(&mut network, third).is_some());
}

#[test]
fn parse_a_stored_certificate_with_and_without_the_counts_of_release_0_1() {
    let (mut network, reference, _) = start_tracked_call(1);
    let certificate = network.issue_certificate(reference);
    for counts in [&[][..], &[1, 0]] {
        let bytes = [&certificate.to_bytes(), counts].concat();
        assert_eq!(crate::Certificate::from_bytes(&bytes).unwrap(), certificate);
    }
}

#[test]
fn confirm_a_gift_behind_any_number_of_cancelled_and_dropped_calls() {
    // The host drops the calls before it learns of the cancellations, and the giver may know of the drops.
    for knows_drops in [false, true] {
        let (mut network, reference, _) = start_tracked_call(1);
        let mut start_call = |length| {
            network.reads_errors = false;
            let call = create_call(vec![0; length]);
            network.endpoints[CALLER].reference(reference).start_call(call).unwrap().0
        };
        let refused_ids: Vec<_> = (0..200).map(|_| [start_call(1), start_call(1025)][1]).collect();
        let earlier_certificate = network.issue_certificate(reference);
        if knows_drops {
            network.run_for(SECOND / 2);
        }
        refused_ids.into_iter().for_each(|id| network.endpoints[CALLER].call(id).cancel());
        assert_eq!(give_reference(&mut network, reference), Poll::Ready(Ok(())));
        let earlier_gift = network.endpoints[CALLEE].redeem(earlier_certificate);
        network.run_for(SECOND);
        let state = network.endpoints[CALLEE].reference(earlier_gift).poll_ready();
        assert_eq!(state, Poll::Ready(Err(ReferenceError::CallDropped)));
    }
}

#[test]
fn close_a_session_whose_holder_never_decides_about_its_dropped_calls() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 64 << 10, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    let route = network.find_route(reference);
    let mut frames = Vec::new();
    (0..2000).for_each(|_| crate::rpc::frame::encode_with_prefix(&create_call_frame(route.number, 0), &mut frames));
    let caller_id = network.endpoints[CALLER].0.tables.node.id;
    let host = &mut network.endpoints[HOST].0;
    let key = host.sessions.find_live(caller_id).next().unwrap().0;
    host.update_session(key, |session| session.handle_data(ChannelId::MESSAGES, frames.into()));
    network.run_for(2 * SECOND);
    let state = network.endpoints[CALLER].reference(reference).poll_ready();
    assert!(matches!(state, Poll::Ready(Err(ReferenceError::Session(SessionError::ProtocolViolation(_))))));
}

/// Sends a large call and a small one, then breaks their reference while the large payload is incomplete.
fn break_reference_during_payload() -> (Network, CallId) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let (id, _) = network.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; 200_000])).unwrap();
    network.endpoints[CALLER].call(id).mark_awaited();
    network.endpoints[CALLER].reference(reference).start_call(create_call(vec![1])).unwrap();
    network.poll_endpoint(CALLER);
    network.break_reference(CALLER, reference);
    network.poll_endpoint(CALLER);
    assert_eq!(network.endpoints[HOST].queued_call_count(), 2);
    (network, id)
}

#[test]
fn run_nothing_behind_a_payload_that_a_closed_port_has_aborted() {
    let (mut network, _) = break_reference_during_payload();
    network.rejected = Some(HOST);
    network.run_for(3 * SECOND);
    network.rejected = None;
    network.run_for(10 * SECOND);
    assert!(network.take_request(HOST).is_none());
    assert_eq!(network.endpoints[HOST].queued_call_count(), 0);
}

#[test]
fn complete_the_payload_of_an_ended_call_despite_a_later_timeout() {
    let (mut network, id) = break_reference_during_payload();
    network.endpoints[CALLER].call(id).set_timeout(Duration::from_millis(1));
    network.isolated = Some(HOST);
    network.run_for(SECOND / 10);
    network.isolated = None;
    network.run_for(2 * SECOND);
    assert_eq!(network.take_request(HOST).unwrap().message.payload.len(), 200_000);
}

#[test]
fn start_the_call_before_a_break_that_precedes_the_acceptance() {
    let (mut network, reference, _) = start_tracked_call(1);
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    let certificate = network.issue_certificate(reference);
    network.obtain_reference(CALLEE, HOST);
    // The start window ends, so the host asks for an `Accept`.
    network.run_for(5 * SECOND);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap();
    let (id, _) = network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![0; 1025])).unwrap();
    network.endpoints[CALLEE].call(id).detach();
    assert_eq!(network.take_request(HOST).expect("the first call starts").message.payload, [1]);
    assert!(matches!(network.endpoints[CALLEE].reference(gift).watch_state(), ReferenceState::Broken(_)));
}

#[test]
fn send_no_frame_for_the_refusal_of_an_awaited_call_before_the_next_call() {
    let (mut network, reference, id) = start_tracked_call(1025);
    network.endpoints[CALLER].call(id).mark_awaited();
    network.poll_endpoint(CALLER);
    network.poll_endpoint(HOST);
    network.poll_endpoint(CALLER);
    let key = network.find_route(reference).session;
    let byte_count =
        network.endpoints[CALLER].0.update_session(key, |session| session.context.link.count_message_bytes());
    assert!(matches!(network.events[CALLER][..], [Event::CallEnded { result: Err(_), .. }]));
    assert_eq!(byte_count.unwrap(), 0);
    network.run_for(3 * SECOND);
    assert_eq!(network.endpoints[HOST].statistics().buffered_bytes, 0, "the host still waits for the decision");
}

/// Makes a gift behind a call that the host then refuses.
fn issue_failing_certificate(network: &mut Network, reference: ReferenceId) -> Certificate {
    network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap();
    let certificate = network.issue_certificate(reference);
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
    network.take_events(CALLER);
    certificate
}

fn count_drop_records(network: &Network) -> usize {
    let caller_id = network.endpoints[CALLER].0.tables.node.id;
    network.endpoints[HOST].0.sessions.find_live(caller_id).next().unwrap().1.exports.usage().drop_count as usize
}

#[test]
fn confirm_each_gift_between_many_that_fail_and_then_forget_the_drops() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let mut certificates = Vec::new();
    for _ in 0..50 {
        certificates.push((issue_failing_certificate(&mut network, reference), Err(ReferenceError::CallDropped)));
        network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap();
        certificates.push((network.issue_certificate(reference), Ok(())));
        let request = network.take_request(HOST).unwrap();
        network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    }
    for (certificate, expected) in certificates {
        let gift = network.endpoints[CALLEE].redeem(certificate);
        network.take_events(CALLEE);
        assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(expected));
    }
    network.run_for(Config::default().certificate_ttl);
    assert_eq!(count_drop_records(&network), 0);
}

#[test]
fn fail_a_gift_whose_certificate_is_issued_long_after_the_drop() {
    let mut network = Network::new(&Config { certificate_ttl: 2 * SECOND, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    // A call with a gift waits at the caller until its promise has resolved.
    let (inbox, creation) = network.create_promise();
    network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap();
    let create_message = |id: ReferenceId| OutgoingMessage { references: vec![id.into()], ..Default::default() };
    let call = OutgoingCall { message: create_message(reference), ..OutgoingCall::default() };
    network.endpoints[CALLER].reference(inbox).start_call(call).unwrap();
    let request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
    network.run_for(10 * SECOND);

    let (_, object) = network.endpoints[CALLEE].create_object(Default::default());
    network.endpoints[CALLEE].request(creation.id).finish(Ok(create_message(object)));
    let gift = network.take_request(CALLEE).unwrap().message.references[0];
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Err(ReferenceError::CallDropped)));
    issue_failing_certificate(&mut network, reference);
    network.run_for(3 * SECOND);
    assert_eq!(count_drop_records(&network), 0);
}

#[test]
fn carry_a_handlers_call_in_the_wormhole_of_its_result() {
    let mut network = Network::new(&Config::default());
    let (reference, scheduler) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(CALLEE, CALLER));
    network.endpoints[CALLEE].reference(scheduler).start_call(OutgoingCall::default()).unwrap();
    let request = network.take_request(CALLER).unwrap();
    network.cut = Some([CALLER, HOST]);
    network.start_call(reference, OutgoingCall::default());
    network.endpoints[CALLER].request(request.id).finish(Ok(create_gift_call(reference.into()).message));
    assert!(network.take_request(HOST).is_some());
}

#[test]
fn carry_an_earlier_call_with_a_gift_of_its_own_in_a_wormhole() {
    let mut network = Network::new(&Config::default());
    let [inbox, reference, other] = [CALLEE, HOST, CALLEE].map(|host| network.obtain_reference(CALLER, host));
    network.cut = Some([CALLER, HOST]);
    [inbox, reference, other].into_iter().for_each(|target| _ = network.start_call(target, OutgoingCall::default()));
    network.start_call(reference, create_gift_call(other.into()));
    network.start_call(inbox, create_gift_call(reference.into()));
    assert_eq!(network.answer_requests(HOST).len(), 2);
}

#[test]
fn drop_a_call_that_expired_unsent_before_a_gift_which_is_never_redeemed() {
    for length in [40_000, 100_000] {
        let host_config = Config { max_buffered_bytes_per_peer: 256 << 10, ..Config::default() };
        let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, OutgoingCall { timeout: Some(60 * SECOND), ..create_call(vec![0; 60_000]) });
        network.start_call(reference, create_call(vec![0; length]));
        network.issue_certificate(reference);
        network.run_for(40 * SECOND);
        assert_eq!(network.answer_requests(HOST).len(), 1, "length={length}");
    }
}

#[test]
fn confirm_an_onward_gift_behind_large_calls_on_a_reference_that_has_not_opened() {
    for (byte_count, is_given_later) in [(100, false), (33_000, false), (33_000, true), (2_000_000, true)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, OutgoingCall::default());
        let certificate = network.issue_certificate(reference);
        let first_gift = network.endpoints[CALLEE].redeem(certificate);
        network.run_for(SECOND);
        network.endpoints[CALLEE].reference(first_gift).start_call(create_call(vec![0; byte_count])).unwrap();
        is_given_later.then(|| network.run_for(SECOND));
        let [recipient, giver, _] = &mut network.endpoints;
        let Poll::Ready(Ok(certificate)) = giver.issue_certificate(&first_gift.into(), recipient.0.tables.node.id)
        else {
            panic!("`first_gift` is not confirmed")
        };
        let onward_gift = recipient.redeem(certificate);
        network.run_for(11 * SECOND);
        let result = network.endpoints[CALLER].reference(onward_gift).poll_ready();
        assert_eq!(result, Poll::Ready(Ok(())), "byte_count={byte_count}");
    }
}

/// A known issue (`journal/bugs/call-state/onward-gift-behind-unopened-credit.md`).
#[test]
#[should_panic(expected = "Ready(Err(")]
fn confirm_a_gift_behind_more_blocked_calls_than_their_reference_has_credit_for() {
    let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 1 << 20, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    (0..6).for_each(|_| _ = network.start_call(reference, create_call(vec![0; 60_000])));
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.run_for(11 * SECOND);
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Ok(())));
}

/// Returns the calls that run once the caller is gone. It polls the first before or after it detaches the second, or never.
fn detach_behind_expired_call(is_polled_before: bool, is_polled_after: bool) -> Vec<u8> {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.start_call(reference, OutgoingCall::default());
    let timeout = Some(Duration::from_secs(1));
    let first = network.start_call(reference, OutgoingCall { timeout, ..create_call(vec![0]) });
    let blocker = network.take_request(HOST).unwrap();
    is_polled_before.then(|| network.endpoints[CALLER].call(first).mark_awaited());
    let second = network.start_call(reference, create_call(vec![1]));
    network.endpoints[CALLER].call(second).detach();
    is_polled_after.then(|| network.endpoints[CALLER].call(first).mark_awaited());
    network.run_for(Duration::from_millis(100));
    network.isolated = Some(CALLER);
    network.run_for(Duration::from_secs(80));
    network.endpoints[HOST].request(blocker.id).finish(Ok(OutgoingMessage::default()));
    super::pipelines::list_payloads(&mut network, HOST)
}

#[test]
fn run_the_detached_call_of_an_ended_session_behind_an_awaited_call_that_has_expired() {
    assert_eq!([detach_behind_expired_call(true, false), detach_behind_expired_call(false, true)], [[1], [1]]);
}

/// K490.
#[test]
#[should_panic(expected = "the detached call is lost")]
fn run_the_detached_call_of_an_ended_session_behind_an_unpolled_call_that_has_expired() {
    assert_eq!(detach_behind_expired_call(false, false), [1], "the detached call is lost");
}

#[test]
fn order_a_publication_behind_earlier_calls_although_a_refusal_is_unread() {
    let mut network = Network::new(&Config::default());
    let (_, object) = network.endpoints[HOST].create_object(Default::default());
    network.endpoints[HOST].reference(object).start_call(create_call(vec![0])).unwrap();
    network.endpoints[HOST].reference(object).start_refusal();
    let uri = network.endpoints[HOST].publish("object", object.into()).unwrap();
    let reference = network.endpoints[CALLER].connect(&uri);
    network.start_call(reference, create_call(vec![1]));
    let first = network.take_request(HOST).unwrap();
    assert!(network.take_request(HOST).is_none(), "a call through the URI has overtaken the host's own");
    network.endpoints[HOST].request(first.id).finish(Ok(OutgoingMessage::default()));
    assert_eq!(network.take_request(HOST).unwrap().message.payload, [1]);
}
