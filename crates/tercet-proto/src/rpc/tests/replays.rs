//! First messages that are replayed while a genuine session is unconfirmed or idle.

use super::*;

fn take_first_message(endpoint: &mut Endpoint) -> Vec<u8> {
    let mut datagram = Vec::new();
    endpoint.handle_timeout();
    endpoint.run_handshakes();
    endpoint.poll_datagram(&mut datagram, 1).unwrap();
    datagram
}

fn deliver_to_host(network: &mut Network, source_index: usize, mut datagram: Vec<u8>) {
    network.endpoints[HOST].handle_datagram(create_address(source_index), &mut datagram);
    network.endpoints[HOST].run_handshakes();
    network.requests[HOST].extend(std::iter::from_fn(|| network.endpoints[HOST].poll_request()));
}

/// Delivers the lookups of `count` earlier incarnations of `CALLEE`, from an address that never answers.
fn replay_lookups(network: &mut Network, uri: &Uri, count: u8) {
    for index in 0..count {
        let (key, seed) = (NodeKey::from_bytes([CALLEE as u8; 32]), [100 + index; 32]);
        let mut endpoint = Endpoint::new(key, Vec::new(), Config::default(), seed, Time::ZERO).unwrap();
        endpoint.connect(uri);
        deliver_to_host(network, 9, take_first_message(&mut endpoint));
    }
}

#[test]
fn keep_an_unconfirmed_session_that_has_started_a_call() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(OutgoingCall::default()).unwrap();
    let first_message = take_first_message(&mut network.endpoints[CALLEE]);
    deliver_to_host(&mut network, CALLEE, first_message);
    assert_eq!(network.requests[HOST].len(), 1);

    let uri = network.publish_object(HOST);
    replay_lookups(&mut network, &uri, 100);
    network.run_for(Duration::from_secs(2));
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Ok(())));
    assert_eq!(network.endpoints[HOST].statistics().session_count, 1 + Config::default().max_sessions_per_peer);
}

#[test]
fn complete_a_lookup_before_and_after_replays_exceed_the_session_limit() {
    for (earlier_count, later_count) in [(0, 100), (100, 150)] {
        let mut network = Network::new(&Config::default());
        let uri = network.publish_object(HOST);
        replay_lookups(&mut network, &uri, earlier_count);
        let reference = network.endpoints[CALLEE].connect(&uri);
        let first_message = take_first_message(&mut network.endpoints[CALLEE]);
        deliver_to_host(&mut network, CALLEE, first_message);
        replay_lookups(&mut network, &uri, later_count);
        network.run_for(Duration::from_secs(2));
        network.endpoints[CALLEE].reference(reference).start_call(OutgoingCall::default()).unwrap();
        network.run_for(Duration::from_secs(20));
        assert_eq!(network.requests[HOST].len(), 1);
        assert!(network.endpoints[HOST].statistics().session_count <= 1 + Config::default().max_sessions_per_peer);
    }
}

#[test]
fn treat_the_first_message_of_a_half_open_session_as_a_possible_copy() {
    let mut network = run_call_in_lost_session(OutgoingCall::default());
    let uri = network.publish_object(HOST);
    replay_lookups(&mut network, &uri, 64);
    network.endpoints[HOST].start_shutdown();
    wait_for_unknown_outcome(network);
}

#[test]
fn close_an_idle_session_near_max_sessions_only_for_a_confirmed_one() {
    let mut network = Network::new(&Config { max_sessions: 16, ..Config::default() });
    let reference = network.obtain_reference(CALLER, HOST);
    network.endpoints[CALLER].reference(reference).release();
    network.run_for(Duration::from_secs(1));
    let uri = network.publish_object(HOST);
    replay_lookups(&mut network, &uri, 14);
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.endpoints[CALLER].statistics().session_count, 1);

    let reference = network.endpoints[CALLEE].connect(&uri);
    network.endpoints[CALLEE].reference(reference).start_call(OutgoingCall::default()).unwrap();
    network.run_for(Duration::from_secs(2));
    assert_eq!(network.endpoints[CALLER].statistics().session_count, 0);
}

#[test]
fn start_no_call_of_a_delayed_first_message_after_its_deadline() {
    let (zero, delay) = (Duration::ZERO, Duration::from_millis(1200));
    // The counts of started calls before the host's first round trip, and after it.
    for (certificate_age, message_delay, expected_counts) in
        [(zero, zero, [1, 1]), (delay, zero, [0, 1]), (zero, delay, [0, 0])]
    {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let certificate = network.issue_certificate(reference);
        network.run_for(certificate_age);
        let gift = network.endpoints[CALLEE].redeem(certificate);
        let call = OutgoingCall { timeout: Some(Duration::from_millis(86)), ..OutgoingCall::default() };
        network.endpoints[CALLEE].reference(gift).start_call(call).unwrap();
        let first_message = take_first_message(&mut network.endpoints[CALLEE]);
        network.isolated = Some(CALLEE);
        network.run_for(message_delay);
        network.isolated = None;
        deliver_to_host(&mut network, CALLEE, first_message);
        let early_count = network.requests[HOST].len();
        network.run_for(Duration::from_secs(2));
        assert_eq!([early_count, network.requests[HOST].len()], expected_counts);
    }
}

/// Ends the recipient's session at the host while they are cut off from each other, and then removes the cut.
fn evict_recipient_and_heal(network: &mut Network) {
    let recipient = network.endpoints[CALLEE].0.tables.node.id;
    network.endpoints[HOST].evict(recipient);
    network.run_for(Duration::from_secs(2));
    network.cut = None;
}

/// Moves the host's issuers to a partition that never answers, since the test network delivers no partition messages.
fn withhold_verdicts(network: &mut Network) {
    network.endpoints[HOST].0.update_all_sessions(|session| {
        let context = &session.context;
        let address = crate::rpc::ids::SessionAddress { partition: 1, ..context.address() };
        let issuer = crate::rpc::node::Issuer {
            node_id: context.peer.node_id,
            address,
            quota: context.tables.node.quota.clone(),
        };
        context.tables.node.issuers.insert(context.link.id(), issuer, &context.peer.info().unwrap().verifying_key);
    });
}

/// Runs `call` in a first message. Its caller learns neither of that session nor of its end, and retransmits.
fn run_call_in_lost_session(call: OutgoingCall) -> Network {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(call).unwrap();
    network.poll_endpoint(CALLEE);
    network.cut = Some([CALLEE, HOST]);
    assert!(network.take_request(HOST).is_some());
    evict_recipient_and_heal(&mut network);
    network
}

fn wait_for_unknown_outcome(mut network: Network) {
    network.run_for(Duration::from_secs(8));
    let error = network.events[CALLEE].iter().find_map(|event| match event {
        Event::CallEnded { result, .. } => result.as_ref().err(),
        _ => None,
    });
    assert!(matches!(error, Some(CallError::OutcomeUnknown(UnknownReason::BrokenReference(_)))), "{error:?}");
}

#[test]
fn report_no_refusal_of_a_call_that_an_earlier_copy_of_the_first_message_has_run() {
    let mut network = run_call_in_lost_session(OutgoingCall::default());
    network.endpoints[HOST].start_shutdown();
    wait_for_unknown_outcome(network);
}

#[test]
fn prove_nothing_by_a_break_that_precedes_the_verdict_on_the_certificate() {
    let mut network = run_call_in_lost_session(OutgoingCall::default());
    withhold_verdicts(&mut network);
    network.run_until(|network| network.endpoints[HOST].queued_call_count() == 1);
    network.endpoints[HOST].0.update_all_sessions(|session| session.stop_serving());
    wait_for_unknown_outcome(network);
}

#[test]
fn report_no_refusal_of_a_call_that_ran_in_a_continuation_which_the_later_copy_lacks() {
    let mut call = OutgoingCall::default();
    call.message.payload = vec![0; 2000];
    let mut network = run_call_in_lost_session(call);
    withhold_verdicts(&mut network);
    network.endpoints[HOST].start_shutdown();
    wait_for_unknown_outcome(network);
}

#[test]
fn prove_nothing_about_a_pipelined_call_that_an_earlier_copy_has_run() {
    for stops_before_verdict in [false, true] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let certificate = network.issue_certificate(reference);
        let gift = network.endpoints[CALLEE].redeem(certificate);
        let call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
        let (_, promise) = network.endpoints[CALLEE].reference(gift).start_call(call).unwrap();
        network.endpoints[CALLEE].reference(promise.unwrap()).start_call(OutgoingCall::default()).unwrap();
        network.poll_endpoint(CALLEE);
        network.cut = Some([CALLEE, HOST]);
        let (request, mut result) = (network.take_request(HOST).unwrap(), OutgoingMessage::default());
        result.references.push(network.endpoints[HOST].create_object(Default::default()).1.into());
        network.endpoints[HOST].request(request.id).finish(Ok(result));
        assert!(network.take_request(HOST).is_some(), "the pipelined call has not run");
        evict_recipient_and_heal(&mut network);
        if stops_before_verdict {
            withhold_verdicts(&mut network);
            network.run_until(|network| network.endpoints[HOST].queued_call_count() == 2);
            network.endpoints[HOST].0.update_all_sessions(|session| session.stop_serving());
        }
        network.run_for(Duration::from_secs(12));
        let is_unknown =
            |event: &&Event| matches!(event, Event::CallEnded { result: Err(CallError::OutcomeUnknown(_)), .. });
        let events = &network.events[CALLEE];
        assert_eq!(
            events.iter().filter(is_unknown).count(),
            2,
            "stops_before_verdict={stops_before_verdict}: {events:?}"
        );
    }
}

#[test]
fn report_no_refusal_by_the_own_filter_of_a_call_that_a_resumed_first_message_has_run() {
    let mut network = Network::new(&Config::default());
    let earlier_reference = network.obtain_reference(CALLEE, HOST);
    network.endpoints[CALLEE].reference(earlier_reference).release();
    network.run_for(2 * Config::default().session_linger);
    let reference = network.obtain_reference(CALLER, HOST);
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(OutgoingCall::default()).unwrap();
    network.poll_endpoint(CALLEE);
    network.cut = Some([CALLEE, HOST]);
    assert!(network.take_request(HOST).is_some());
    // The host rejects the ticket of the retransmission, so the recipient seals another first message.
    network.endpoints[CALLEE].set_peer_filter(PeerFilter::new(|_| false));
    evict_recipient_and_heal(&mut network);
    wait_for_unknown_outcome(network);
}

#[test]
fn expire_no_call_of_a_first_message_before_its_caller_can_have_detached_it() {
    for is_detached in [true, false] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let certificate = network.issue_certificate(reference);
        let gift = network.endpoints[CALLEE].redeem(certificate);
        let call = OutgoingCall { timeout: Some(Duration::from_millis(900)), ..OutgoingCall::default() };
        let (id, _) = network.endpoints[CALLEE].reference(gift).start_call(call).unwrap();
        let first_message = take_first_message(&mut network.endpoints[CALLEE]);
        network.isolated = Some(CALLEE);
        // The host reads the first message, and is paused before it starts the call.
        network.endpoints[HOST].handle_datagram(create_address(CALLEE), &mut first_message.clone());
        network.endpoints[HOST].run_handshakes();
        network.clock_lags[CALLEE] = Duration::from_secs(1);
        network.set_time(network.now + Duration::from_secs(1));
        network.poll_endpoint(HOST);
        network.isolated = None;
        // The update need not be in the packet that confirms the session.
        network.run_until(|network| network.endpoints[CALLEE].reference(gift).poll_ready().is_ready());
        network.run_for(Duration::from_millis(150));
        is_detached.then(|| network.endpoints[CALLEE].call(id).detach());
        network.run_for(Duration::from_secs(3));
        assert_eq!(network.requests[HOST].len(), usize::from(is_detached));
        assert_eq!(network.endpoints[HOST].queued_call_count(), 0);
        assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Ok(())));
    }
}

#[test]
fn await_no_update_of_a_first_message_that_its_caller_will_not_send() {
    for is_cancelled in [true, false] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.start_call(reference, OutgoingCall::default());
        let (job, certificate) = (network.take_request(HOST).unwrap(), network.issue_certificate(reference));
        let gift = network.endpoints[CALLEE].redeem(certificate);
        let call = OutgoingCall { timeout: Some(Duration::from_millis(200)), ..OutgoingCall::default() };
        let (id, _) = network.endpoints[CALLEE].reference(gift).start_call(call).unwrap();
        // A call that times out unsent has the same flag.
        is_cancelled.then(|| network.endpoints[CALLEE].call(id).cancel_unread());
        let first_message = take_first_message(&mut network.endpoints[CALLEE]);
        network.isolated = Some(CALLEE);
        deliver_to_host(&mut network, CALLEE, first_message);
        assert_eq!(network.endpoints[HOST].queued_call_count(), 1);
        network.run_for(Duration::from_secs(1));
        network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
        (!is_cancelled).then(|| network.endpoints[HOST].start_shutdown());
        network.run_for(Duration::from_secs(1));
        assert_eq!(network.endpoints[HOST].queued_call_count(), 0, "is_cancelled={is_cancelled}");
    }
}
