//! The life of sessions, and of the calls and certificates in them.

use super::*;

#[test]
fn keep_a_confirmed_gift_when_a_shutdown_interrupts_a_later_large_call() {
    check_gift_after_interrupted_call(|network, _| network.endpoints[CALLER].close());
}

#[test]
fn keep_a_confirmed_gift_when_its_giver_aborts_a_later_large_call() {
    check_gift_after_interrupted_call(|network, session| {
        network.send_frame(CALLER, session, &StreamFrame::Abort { channel: ChannelId(1), error: StreamError::Stopped });
    });
}

fn check_gift_after_interrupted_call(interrupt: fn(&mut Network, SessionKey)) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap();
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    let earlier_request = network.take_request(HOST).unwrap();
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Ok(())));

    let (call, _) = network.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; 8 << 20])).unwrap();
    network.endpoints[CALLER].call(call).detach();
    network.run_for(Duration::ZERO);
    let session = network.find_route(reference).session;
    interrupt(&mut network, session);
    network.run_for(Duration::from_secs(2));
    network.endpoints[HOST].request(earlier_request.id).finish(Ok(OutgoingMessage::default()));
    network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap();
    assert_eq!(network.take_request(HOST).unwrap().message.payload, [1]);
}

#[test]
fn serve_a_reference_while_others_saturate_a_limit_of_the_session() {
    for config in [
        Config { max_buffered_bytes_per_peer: 256 << 10, ..Config::default() },
        Config { max_concurrent_calls_per_peer: 2, ..Config::default() },
    ] {
        let mut network = Network::with_configs([Config::default(), Config::default(), config.clone()]);
        let [reference, busy_references @ ..] = [(); 9].map(|()| network.obtain_reference(CALLER, HOST));
        for busy_reference in busy_references.repeat(200) {
            network.endpoints[CALLER].reference(busy_reference).start_call(create_call(vec![0; 500])).unwrap();
        }
        network.endpoints[CALLER].reference(reference).start_call(create_call(vec![1; 20_000])).unwrap();
        let has_started = (0..20).any(|_| {
            network.run_for(Duration::from_millis(100));
            std::mem::take(&mut network.requests[HOST]).into_iter().any(|request| {
                network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
                request.message.payload[0] == 1
            })
        });
        assert!(has_started, "the call starves with {config:?}");
    }
}

#[test]
fn cancel_the_running_and_queued_calls_of_an_ended_session() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    for _ in 0..2 {
        network.endpoints[CALLER].reference(reference).start_call(OutgoingCall::default()).unwrap();
    }
    let running = network.take_request(HOST).filter(|request| !request.is_cancelled).unwrap();
    network.endpoints[HOST].evict(running.caller);
    assert!(matches!(network.take_events(HOST)[..], [Event::RequestCancelled(id)] if id == running.id));
    network.endpoints[HOST].request(running.id).finish(Ok(OutgoingMessage::default()));
    assert!(network.take_request(HOST).unwrap().is_cancelled);
}

#[test]
fn close_an_empty_session_at_the_responder_only_after_two_leases() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    // The initiator keeps its own entry, so it renews the session and never closes it.
    let route = network.find_route(reference);
    let release = ExportFrame::Release { reference: route.number, certificates: Default::default() };
    network.send_frame(CALLER, route.session, &release);
    for expected_session_count in [1, 1, 0] {
        network.run_for(config.lease_duration * 3 / 4);
        assert_eq!(network.endpoints[HOST].statistics().session_count, expected_session_count);
    }
}

#[test]
fn retain_a_released_reference_for_at_most_the_hosts_certificate_ttl() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    let (route, certificates) =
        (network.find_route(reference), IssuedCertificates { count: 1, last_expiry: Time::MAX });
    network.send_frame(CALLER, route.session, &ExportFrame::Release { reference: route.number, certificates });
    network.endpoints[CALLER].reference(reference).release();
    for expected_retained_count in [1, 0] {
        network.run_for(config.certificate_ttl * 3 / 5);
        assert_eq!(network.endpoints[HOST].statistics().retained_session_count, expected_retained_count);
    }
}

#[test]
fn redeem_a_certificate_while_the_handshake_of_an_invalid_one_is_pending() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let valid = network.issue_certificate(reference);
    let invalid = Certificate { mac: [0; 32], ..valid.clone() };
    let gifts = [invalid, valid].map(|certificate| network.endpoints[CALLEE].redeem(certificate));
    network.run_for(Duration::from_secs(1));
    let results = gifts.map(|gift| network.endpoints[CALLEE].reference(gift).poll_ready());
    assert_eq!(results, [Err(ReferenceError::InvalidCertificate), Ok(())].map(Poll::Ready));
}

#[test]
fn postpone_the_fallback_dial_only_for_one_of_many_recent_gifts() {
    for (gift_count, expects_dial) in [(1, true), (200, false)] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        for index in 1..gift_count {
            let other_recipient = NodeId::from_bytes([index; 32]);
            assert!(network.endpoints[CALLER].issue_certificate(&reference.into(), other_recipient).is_ready());
        }
        let certificate = network.issue_certificate(reference);
        let silent_addresses = vec![create_address(9).into()];
        network.endpoints[CALLEE].redeem(Certificate { addresses: silent_addresses.into(), ..certificate });
        network.run_for(Duration::from_millis(300));
        assert_eq!(network.dial_counts[CALLEE] > 0, expects_dial);
        network.run_for(Duration::from_secs(5));
        assert!(network.dial_counts[CALLEE] > 0);
    }
}

#[test]
fn attach_a_wormhole_soon_after_a_large_reply_to_the_host() {
    let mut network = Network::new(&Config::default());
    let target = network.obtain_reference(CALLER, HOST);
    let (mut call, (_, callback)) =
        (OutgoingCall::default(), network.endpoints[CALLER].create_object(Default::default()));
    call.message.references.push(callback.into());
    network.endpoints[CALLER].reference(target).start_call(call).unwrap();
    let callback = network.take_request(HOST).unwrap().message.references[0];

    network.endpoints[HOST].reference(callback).start_call(OutgoingCall::default()).unwrap();
    network.run_for(Duration::ZERO);
    let request = network.requests[CALLER].pop_front().unwrap();
    network.endpoints[CALLER].request(request.id).finish(Ok(create_call(vec![0; 1200]).message));
    network.run_for(Duration::from_millis(20));

    network.endpoints[CALLER].reference(target).start_call(OutgoingCall::default()).unwrap();
    assert!(!network.issue_certificate(target).wormhole.is_empty());
}

#[test]
fn fail_a_gift_behind_a_refused_detached_call_and_a_skipped_one() {
    let host_config = Config { max_message_bytes: 1024, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let reference = network.obtain_reference(CALLER, HOST);
    let giver = &mut network.endpoints[CALLER];
    let (refused_call, _) = giver.reference(reference).start_call(create_call(vec![0; 2000])).unwrap();
    giver.call(refused_call).detach();
    giver
        .reference(reference)
        .start_call(OutgoingCall { timeout: Some(Duration::ZERO), ..create_call(vec![0; 9 << 20]) })
        .unwrap();
    giver.handle_timeout();
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Err(ReferenceError::CallDropped)));
}

#[test]
fn put_the_first_call_in_the_first_datagram_before_a_wormhole() {
    let mut network = Network::new(&Config::default());
    let store = network.obtain_reference(CALLER, HOST);
    network.endpoints[CALLER].reference(store).start_call(create_call(vec![0; 600])).unwrap();
    let certificate = network.issue_certificate(store);
    assert!(certificate.wormhole.len() > 600);
    let earlier_request = network.take_request(HOST).unwrap();
    network.endpoints[HOST].request(earlier_request.id).finish(Ok(OutgoingMessage::default()));

    let (recipient, mut datagram) = (&mut network.endpoints[CALLEE], Vec::new());
    let gift = recipient.redeem(certificate);
    recipient.reference(gift).start_call(create_call(vec![1; 400])).unwrap();
    while recipient.poll_event().is_some() {}
    recipient.run_handshakes();
    recipient.poll_datagram(&mut datagram, 1).unwrap();
    network.endpoints[HOST].handle_datagram(create_address(CALLEE), &mut datagram);
    network.endpoints[HOST].run_handshakes();
    assert!(network.endpoints[HOST].poll_request().is_some());
}

#[test]
fn resolve_a_name_again_for_a_later_lookup() {
    let mut network = Network::new(&Config::default());
    let uri = Uri::new(&NodeKey::from_bytes([HOST as u8; 32]), "object", ["host.test:1".parse().unwrap()]);
    for (delay_ms, expected_count) in [(100, 1), (400, 1), (100, 2)] {
        network.endpoints[CALLER].connect(&uri);
        network.run_for(Duration::from_millis(delay_ms));
        assert_eq!(network.dial_counts[CALLER], expected_count);
    }
}

#[test]
fn extend_a_handshake_for_a_gift_that_joins_it() {
    let mut network = Network::new(&Config::default());
    let (store, inbox) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(CALLER, CALLEE));
    network.cut = Some([CALLEE, HOST]);
    let gifts = [3, 8].map(|delay_s| {
        let mut call = OutgoingCall::default();
        call.message.references.push(store.into());
        network.endpoints[CALLER].reference(inbox).start_call(call).unwrap();
        let request = network.take_request(CALLEE).unwrap();
        network.endpoints[CALLEE].request(request.id).finish(Ok(OutgoingMessage::default()));
        network.run_for(Duration::from_secs(delay_s));
        request.message.references[0]
    });
    network.cut = None;
    network.run_for(Duration::from_secs(2));
    let results = gifts.map(|gift| network.endpoints[CALLEE].reference(gift).poll_ready());
    assert!(matches!(results, [Poll::Ready(Err(_)), Poll::Ready(Ok(()))]), "{results:?}");
}

#[test]
fn resolve_a_placeholder_of_a_first_message_whose_reference_has_broken() {
    let mut network = Network::new(&Config::default());
    let store = network.obtain_reference(CALLER, HOST);
    let (certificate, uri) = (network.issue_certificate(store), network.publish_object(CALLER));
    let sender = &mut network.endpoints[CALLEE];
    let (target, argument, mut call) = (sender.redeem(certificate), sender.connect(&uri), OutgoingCall::default());
    call.message.references.push(argument.into());
    sender.reference(target).start_call(call).unwrap();
    network.poll_endpoint(CALLEE);

    // `argument` is confirmed before the host's handshake response arrives.
    network.break_reference(CALLEE, target);
    [CALLEE, CALLER].repeat(4).into_iter().for_each(|index| network.poll_endpoint(index));
    assert_eq!(network.endpoints[CALLEE].reference(argument).poll_ready(), Poll::Ready(Ok(())));

    let gift = network.take_request(HOST).unwrap().message.references[0];
    network.endpoints[HOST].reference(gift).start_call(OutgoingCall::default()).unwrap();
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.endpoints[HOST].reference(gift).poll_ready(), Poll::Ready(Ok(())));
}

#[test]
fn apply_earlier_operations_before_the_next_datagram() {
    let mut network = Network::new(&Config::default());
    let (reference, mut datagram) = (network.obtain_reference(CALLER, HOST), Vec::new());
    let [caller, _, host] = &mut network.endpoints;
    host.close();
    host.poll_datagram(&mut datagram, 1).unwrap();
    let refusal = caller.reference(reference).start_refusal();
    caller.reference(reference).end_refusal(refusal, false);
    caller.handle_datagram(create_address(HOST), &mut datagram);
    assert_eq!(caller.reference(reference).watch_state(), ReferenceState::Broken(ReferenceError::CallDropped));
}

#[test]
fn distinguish_node_ids_with_a_common_prefix() {
    let mut network = Network::new(&Config::default());
    network.obtain_reference(CALLER, HOST);
    let host_id = network.endpoints[HOST].0.tables.node.id;
    let mut bytes = *host_id.as_bytes();
    bytes[16] ^= 1;
    assert_eq!([NodeId::from_bytes(bytes), host_id].map(|id| network.endpoints[CALLER].evict(id)), [0, 1]);
}

/// Returns the gifts of `count` givers, which arrive while their recipient is cut off from their host.
fn give_during_partition(network: &mut Network, count: u8) -> Vec<ReferenceId> {
    let store_uri = network.publish_object(HOST);
    let inbox_uri = network.publish_object(CALLEE);
    // Each process of the giver has sessions of its own.
    let gifts = (0..count).map(|index| {
        let (key, addresses) = (NodeKey::from_bytes([100 + index; 32]), vec![create_address(CALLER).into()]);
        network.endpoints[CALLER] = Endpoint::new(key, addresses, Config::default(), [index; 32], network.now).unwrap();
        network.cut = Some([CALLEE, HOST]);
        let [store, inbox] = [&store_uri, &inbox_uri].map(|uri| network.endpoints[CALLER].connect(uri));
        network.run_for(Duration::from_millis(1));
        let mut call = OutgoingCall::default();
        call.message.references.push(store.into());
        network.endpoints[CALLER].reference(inbox).start_call(call).unwrap();
        network.run_for(Duration::from_millis(1));
        network.requests[CALLEE].pop_front().unwrap().message.references[0]
    });
    gifts.collect()
}

#[test]
fn repeat_the_handshakes_that_a_new_lookup_waits_for() {
    for partition_ms in (2000..3000).step_by(250) {
        let mut network = Network::new(&Config::default());
        give_during_partition(&mut network, 4);
        network.run_for(Duration::from_millis(partition_ms));
        network.cut = None;
        let uri = network.publish_object(HOST);
        let reference = network.endpoints[CALLEE].connect(&uri);
        network.run_for(Duration::from_millis(120));
        let result = network.endpoints[CALLEE].reference(reference).poll_ready();
        assert_eq!(result, Poll::Ready(Ok(())), "partition_ms={partition_ms}");
    }
}

#[test]
fn stay_within_the_hosts_session_limit_with_the_gifts_of_many_givers() {
    let mut network = Network::new(&Config::default());
    let gifts = give_during_partition(&mut network, 100);
    network.cut = None;
    network.run_for(Duration::from_secs(5));
    let is_ready = |&&gift: &&_| network.endpoints[CALLEE].reference(gift).poll_ready() == Poll::Ready(Ok(()));
    assert_eq!(gifts.iter().filter(is_ready).count(), gifts.len());
}

#[test]
fn stay_within_the_hosts_session_limit_with_lookups_during_its_silence() {
    let mut network = Network::new(&Config { max_sessions_per_peer: 8, ..Config::default() });
    let uri = network.publish_object(HOST);
    network.isolated = Some(HOST);
    let references = [(); 12].map(|()| {
        network.run_for(Duration::from_millis(300));
        network.endpoints[CALLER].connect(&uri)
    });
    network.isolated = None;
    network.run_for(Duration::from_secs(5));
    let states = references.map(|id| network.endpoints[CALLER].reference(id).poll_ready());
    assert_eq!(states, [const { Poll::Ready(Ok(())) }; 12]);
}

/// Looks a URI up every 300 ms while its name leads to a silent address, and once more after it leads to `HOST`.
fn look_up_name_during_silence(silent_index: usize) -> (Network, [ReferenceId; 12]) {
    let mut network = Network::new(&Config { max_sessions_per_peer: 8, ..Config::default() });
    network.publish_object(HOST);
    let uri = Uri::new(&NodeKey::from_bytes([HOST as u8; 32]), "object", ["host.test:1".parse().unwrap()]);
    network.isolated = Some(silent_index);
    let references = std::array::from_fn(|index| {
        network.run_for(Duration::from_millis(300));
        network.isolated = network.isolated.filter(|_| index < 11);
        let (address, caller) = (create_address(network.isolated.unwrap_or(HOST)), &mut network.endpoints[CALLER]);
        let reference = caller.connect(&uri);
        caller.handle_timeout();
        while let Some(event) = caller.poll_io_event() {
            if let IoEvent::Resolve { session, .. } = event {
                caller.handle_resolved(session, vec![address]);
            }
        }
        reference
    });
    (network, references)
}

#[test]
fn stay_within_the_hosts_session_limit_with_lookups_through_a_name() {
    let (mut network, references) = look_up_name_during_silence(HOST);
    network.run_for(Duration::from_secs(5));
    let states = references.map(|id| network.endpoints[CALLER].reference(id).poll_ready());
    assert_eq!(states, [const { Poll::Ready(Ok(())) }; 12]);
}

#[test]
fn resolve_a_name_again_for_a_lookup_that_waits_for_other_handshakes() {
    let (mut network, [.., reference]) = look_up_name_during_silence(HOST + 1);
    network.run_for(Duration::from_millis(50));
    assert_eq!(network.endpoints[CALLER].reference(reference).poll_ready(), Poll::Ready(Ok(())));
}

#[test]
fn refuse_all_waiting_certificates_that_one_refusal_shows_to_be_stale() {
    for is_restarted in [true, false] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let certificates = [(); 50].map(|()| network.issue_certificate(reference));
        network.endpoints[CALLER].reference(reference).release();
        network.run_for(Duration::from_secs(60));
        if is_restarted {
            let (key, addresses) = (NodeKey::from_bytes([HOST as u8; 32]), vec![create_address(HOST).into()]);
            network.endpoints[HOST] = Endpoint::new(key, addresses, Config::default(), [9; 32], network.now).unwrap();
        }
        let (uri, recipient) = (network.publish_object(HOST), &mut network.endpoints[CALLEE]);
        let (gifts, lookup) = (certificates.map(|certificate| recipient.redeem(certificate)), recipient.connect(&uri));
        // These are three round trips.
        [CALLEE, HOST].repeat(4).into_iter().for_each(|index| network.poll_endpoint(index));
        let error = if is_restarted { ReferenceError::HostRestarted } else { ReferenceError::CertificateExpired };
        assert_eq!(network.endpoints[CALLEE].reference(gifts[49]).poll_ready(), Poll::Ready(Err(error)));
        assert_eq!(network.endpoints[CALLEE].reference(lookup).poll_ready(), Poll::Ready(Ok(())));
    }
}

#[test]
fn redeem_a_delayed_lazy_gift_before_it_expires() {
    let mut network = Network::new(&Config::default());
    let (store, inbox) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(CALLER, CALLEE));
    network.cut = Some([CALLER, CALLEE]);
    network.start_call(inbox, create_gift_call(Gift { is_lazy: true, ..store.into() }));
    network.run_for(Duration::from_secs(18));
    network.cut = None;
    network.run_for(Duration::from_secs(20));
    let gift = network.take_request(CALLEE).unwrap().message.references[0];
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Ok(())));
}

#[test]
fn start_no_handshake_for_the_unused_lazy_gift_of_a_promise() {
    let mut network = Network::new(&Config::default());
    let inbox = network.obtain_reference(CALLER, HOST);
    let (promise, creation) = network.create_promise();
    network.start_call(inbox, create_gift_call(Gift { is_lazy: true, ..promise.into() }));
    let gift = network.take_request(HOST).unwrap().message.references[0];
    network.return_new_object(CALLEE, &creation);
    network.run_for(Duration::from_secs(12));
    assert_eq!(network.endpoints[HOST].statistics().session_count, 1);
    network.endpoints[HOST].reference(gift).start_call(OutgoingCall::default()).unwrap();
    assert!(network.take_request(CALLEE).is_some());
}

/// A known issue (`journal/bugs/timeouts/lazy-gift-of-slow-promise.md`).
#[test]
#[should_panic(expected = "HandoffTimeout")]
fn keep_the_unused_lazy_gift_of_a_promise_that_outlasts_the_handoff_timeout() {
    let mut network = Network::new(&Config::default());
    let inbox = network.obtain_reference(CALLER, HOST);
    let (promise, creation) = network.create_promise();
    network.start_call(inbox, create_gift_call(Gift { is_lazy: true, ..promise.into() }));
    let gift = network.take_request(HOST).unwrap().message.references[0];
    network.run_for(Duration::from_secs(12));
    network.return_new_object(CALLEE, &creation);
    network.endpoints[HOST].reference(gift).start_call(OutgoingCall::default()).unwrap();
    assert!(network.take_request(CALLEE).is_some());
}

/// Gives a promise that resolves to an object of its giver, and runs `end_giver` before its certificate is presented.
fn present_a_promise_late(giver_config: Config, end_giver: fn(&mut Network)) {
    let mut network = Network::with_configs([giver_config, Config::default(), Config::default()]);
    let (inbox, result) = (network.obtain_reference(CALLER, HOST), network.obtain_reference(CALLEE, CALLER));
    let target = network.obtain_reference(CALLER, CALLEE);
    // The callee's confirmation has shown that it holds references, so one hosted result must precede the promise.
    let [_, (promise, creation)] = [true, false].map(|is_hosted| {
        let call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
        let promise = network.endpoints[CALLER].reference(target).start_call(call).unwrap().1.unwrap();
        let creation = network.take_request(CALLEE).unwrap();
        if is_hosted {
            network.return_new_object(CALLEE, &creation);
            network.run_for(Duration::from_millis(100));
            (0..2).for_each(|_| network.endpoints[CALLER].reference(promise).release());
        }
        (promise, creation)
    });
    network.endpoints[CALLER].reference(target).release();
    network.cut = Some([HOST, CALLEE]);
    network.start_call(inbox, create_gift_call(promise.into()));
    // The recipient's call must join the first message of its handshake.
    let ([giver, _, recipient], mut datagram) = (&mut network.endpoints, Vec::new());
    while giver.poll_event().is_some() {}
    giver.poll_datagram(&mut datagram, 1).unwrap();
    recipient.handle_datagram(create_address(CALLER), &mut datagram);
    let gift = network.endpoints[HOST].poll_request().unwrap().message.references[0];
    network.endpoints[HOST].reference(gift).start_call(create_call(vec![1])).unwrap();
    network.endpoints[CALLEE].request(creation.id).finish(Ok(create_gift_call(result.into()).message));
    network.run_for(Duration::from_secs(1));
    end_giver(&mut network);
    network.run_for(Duration::from_secs(4));
    network.cut = None;
    network.run_for(Duration::from_secs(3));
    assert_eq!(network.endpoints[HOST].reference(gift).poll_ready(), Poll::Ready(Ok(())));
    assert_eq!(network.take_request(CALLER).unwrap().message.payload, [1]);
}

#[test]
fn keep_a_session_without_linger_while_the_certificate_of_its_promise_can_be_presented() {
    present_a_promise_late(Config { session_linger: Duration::ZERO, ..Config::default() }, |_| {});
}

#[test]
fn continue_the_gift_of_a_resolved_promise_after_its_giver_has_closed_its_session() {
    present_a_promise_late(Config::default(), |network| {
        let callee = network.endpoints[CALLEE].0.tables.node.id;
        network.endpoints[CALLER].0.update_all_sessions(|session| {
            if session.context.peer.node_id == callee && session.context.peer.dial.is_some() {
                session.close(SessionError::Shutdown);
            }
        });
    });
}

#[test]
fn await_no_release_of_a_given_promise_that_its_callee_hosts() {
    let mut network = Network::new(&Config::default());
    let inbox = network.obtain_reference(CALLER, HOST);
    let (promise, creation) = network.create_promise();
    network.start_call(inbox, create_gift_call(promise.into()));
    network.answer_requests(HOST);
    network.return_new_object(CALLEE, &creation);
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.endpoints[CALLER].statistics().counters.certificates_issued, 1);
    network.isolated = Some(CALLEE);
    (0..2).for_each(|_| network.endpoints[CALLER].reference(promise).release());
    network.endpoints[CALLER].start_shutdown();
    network.run_for(Duration::from_secs(1));
    assert!(network.endpoints[CALLER].is_drained());
}
