//! What a draining host waits for when a peer is silent or its session has ended.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

impl Network {
    fn is_drain_complete(&self) -> bool {
        self.endpoints[HOST].is_drained() && self.endpoints[HOST].remote_reference_count() == 0
    }

    /// Lets `HOST` answer a call of `CALLER` after `disturb`.
    fn answer_call_after(&mut self, disturb: impl FnOnce(&mut Self)) {
        let reference = self.obtain_reference(CALLER, HOST);
        self.endpoints[CALLER].reference(reference).start_call(create_call(vec![1])).unwrap();
        let request = self.take_request(HOST).unwrap();
        disturb(self);
        self.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    }
}

type GiverFate = (&'static str, fn(&mut Network, ReferenceId));

const GIVER_FATES: [GiverFate; 4] = [
    ("idle", |network, reference| network.endpoints[CALLER].reference(reference).release()),
    ("shut down", |network, _| network.endpoints[CALLER].close()),
    ("killed", |network, _| network.rejected = Some(CALLER)),
    ("cut off", |network, _| network.isolated = Some(CALLER)),
];

#[test]
fn drain_until_the_certificate_of_an_absent_giver_expires() {
    let config = Config::default();
    for ((fate, remove_giver), delay_s) in GIVER_FATES.into_iter().flat_map(|fate| [(fate, 0), (fate, 15)]) {
        let mut network = Network::new(&config);
        let reference = network.obtain_reference(CALLER, HOST);
        let expiry = network.issue_certificate(reference).claims.expiry();
        remove_giver(&mut network, reference);
        network.run_for(delay_s * SECOND);
        network.endpoints[HOST].start_drain();
        while network.now < expiry {
            assert!(!network.is_drain_complete(), "{fate}, delay_s={delay_s}: {:?} left", expiry - network.now);
            network.run_for(SECOND / 10);
        }
        // A giver that is merely silent may have issued later certificates.
        let limit = match fate {
            "cut off" => config.lease_duration / 2,
            "killed" => (delay_s + 5) * SECOND,
            _ => SECOND,
        };
        network.run_for(limit);
        assert!(network.is_drain_complete(), "{fate}, delay_s={delay_s}");
    }
}

#[test]
fn finish_a_drain_once_the_certificate_of_a_departed_giver_is_used() {
    for (fate, remove_giver) in &GIVER_FATES[..2] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        let certificate = network.issue_certificate(reference);
        remove_giver(&mut network, reference);
        network.run_for(15 * SECOND);
        network.endpoints[HOST].start_drain();
        network.run_for(SECOND);
        assert!(!network.is_drain_complete(), "{fate}");
        let gift = network.endpoints[CALLEE].redeem(certificate);
        network.run_for(SECOND);
        network.endpoints[CALLEE].reference(gift).release();
        network.run_for(SECOND);
        assert!(network.is_drain_complete(), "{fate}");
    }
}

#[test]
fn drain_until_a_reply_is_acknowledged() {
    let mut network = Network::new(&Config::default());
    network.answer_call_after(|network| {
        network.endpoints[HOST].start_shutdown();
        network.run_for(SECOND);
        network.isolated = Some(CALLER);
    });
    network.run_for(8 * SECOND);
    assert!(!network.endpoints[HOST].is_drained());
    network.isolated = None;
    network.run_until(|network| network.endpoints[HOST].is_drained());
    assert!(network.events[CALLER].iter().any(|event| matches!(event, Event::CallEnded { result: Ok(_), .. })));
}

#[test]
fn request_a_deferred_acknowledgement_at_the_start_of_a_drain() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.endpoints[CALLER].reference(reference).start_call(create_call(vec![1])).unwrap();
    network.run_for(Duration::ZERO);
    let request = network.requests[HOST].pop_front().unwrap();
    network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    network.run_for(SECOND / 10);
    assert_eq!(network.endpoints[HOST].count_unacknowledged_sessions(), 1);
    network.endpoints[HOST].start_shutdown();
    network.run_for(Duration::ZERO);
    assert!(network.endpoints[HOST].is_drained());
}

#[test]
fn count_the_reply_to_a_killed_caller_without_waiting_for_its_lease() {
    let mut network = Network::new(&Config::default());
    network.answer_call_after(|network| network.rejected = Some(CALLER));
    network.endpoints[HOST].start_shutdown();
    network.run_for(5 * SECOND);
    assert!(network.endpoints[HOST].is_drained());
    assert_eq!(network.endpoints[HOST].count_unacknowledged_sessions(), 1);
}

#[test]
fn drain_until_a_revocation_is_confirmed() {
    let mut network = Network::new(&Config::default());
    let mut gift = Gift::from(network.obtain_reference(CALLER, HOST));
    let [giver, recipient, _] = &mut network.endpoints;
    gift.revokers.push(giver.create_revoker());
    assert!(giver.issue_certificate(&gift, recipient.0.tables.node.id).is_ready());
    giver.revoke(gift.revokers[0]);
    giver.start_shutdown();
    network.isolated = Some(CALLER);
    network.run_for(3 * SECOND);
    assert!(!network.endpoints[CALLER].is_drained());
    network.isolated = None;
    network.run_until(|network| network.endpoints[CALLER].is_drained());
}

/// Detaches a call, which waits for longer than its timeout behind one of `earlier_bytes` that has none.
fn detach_behind_job(network: &mut Network, earlier_bytes: usize) -> (CallId, Request) {
    let reference = network.obtain_reference(CALLER, HOST);
    network.start_call(reference, OutgoingCall { timeout: Some(Duration::MAX), ..create_call(vec![0; earlier_bytes]) });
    let id = network.start_call(reference, OutgoingCall::default());
    network.endpoints[CALLER].call(id).detach();
    let job = network.take_request(HOST).unwrap();
    network.run_for(Config::default().call_timeout + SECOND);
    (id, job)
}

#[test]
fn delay_a_shutdown_until_a_detached_call_has_had_its_timeout_at_the_host() {
    for (earlier_bytes, is_answered) in [(0, true), (60_000, true), (0, false)] {
        let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 128 << 10, ..Config::default() });
        let (_, job) = detach_behind_job(&mut network, earlier_bytes);
        network.endpoints[CALLER].start_shutdown();
        network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
        let request = network.take_request(HOST).unwrap();
        assert!(!network.endpoints[CALLER].is_drained(), "earlier_bytes={earlier_bytes}");
        if is_answered {
            network.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
        }
        network.run_for(if is_answered { SECOND } else { Config::default().call_timeout });
        assert!(network.endpoints[CALLER].is_drained(), "earlier_bytes={earlier_bytes}");
    }
}

#[test]
fn delay_a_shutdown_until_a_detached_call_that_has_passed_its_own_deadline_is_delivered() {
    for (earlier_bytes, is_sent_first) in [(0, true), (0, false), (60_000, false)] {
        let mut network = Network::new(&Config { max_buffered_bytes_per_peer: 128 << 10, ..Config::default() });
        let reference = network.obtain_reference(CALLER, HOST);
        network.isolated = Some(HOST);
        network.start_call(reference, OutgoingCall { timeout: Some(SECOND), ..create_call(vec![0; earlier_bytes]) });
        let id = network.start_call(reference, OutgoingCall { timeout: Some(SECOND), ..create_call(vec![1]) });
        if is_sent_first {
            network.run_for(SECOND / 10);
        }
        network.endpoints[CALLER].call(id).detach();
        network.run_for(2 * SECOND);
        network.endpoints[CALLER].start_shutdown();
        network.run_for(SECOND);
        assert!(
            !network.endpoints[CALLER].is_drained(),
            "earlier_bytes={earlier_bytes}, is_sent_first={is_sent_first}"
        );
        network.isolated = None;
        network.run_until(|network| network.endpoints[CALLER].is_drained());
        assert_eq!(network.take_request(HOST).unwrap().message.payload, [1]);
    }
}

#[test]
fn cancel_an_abandoned_call_whose_timeout_has_restarted_at_the_host() {
    let mut network = Network::new(&Config::default());
    let (id, job) = detach_behind_job(&mut network, 0);
    network.endpoints[HOST].request(job.id).finish(Ok(OutgoingMessage::default()));
    let request = network.take_request(HOST).unwrap();
    network.endpoints[CALLER].call(id).cancel();
    let events = network.take_events(HOST);
    assert!(events.iter().any(|event| matches!(event, Event::RequestCancelled(id) if *id == request.id)));
    assert!(network.endpoints[CALLER].is_drained());
}

#[test]
fn end_a_running_local_call_of_a_revoked_gift_when_its_node_closes() {
    let mut network = Network::new(&Config::default());
    let node = &mut network.endpoints[CALLER];
    let ((_, object), revoker) = (node.create_object(Default::default()), node.create_revoker());
    let uri = node.publish("object", Gift { revokers: vec![revoker], ..object.into() }).unwrap();
    let reference = node.connect(&uri);
    let id = network.start_call(reference, OutgoingCall::default());
    network.take_request(CALLER).unwrap();
    network.endpoints[CALLER].revoke(revoker);
    network.run_for(2 * SECOND);
    network.endpoints[CALLER].close();
    network.poll_endpoint(CALLER);
    let reason = UnknownReason::BrokenReference(ReferenceError::Session(SessionError::LocalShutdown));
    assert_eq!(network.find_outcome(id), Some(Err(CallError::OutcomeUnknown(reason))));
}

#[test]
fn end_a_handoff_that_waits_for_its_start_window_when_its_node_closes() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let certificate = network.issue_certificate(reference);
    network.rejected = Some(HOST);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(OutgoingCall::default()).unwrap();
    network.run_until(|network| network.events[CALLEE].iter().any(|event| matches!(event, Event::CallEnded { .. })));
    assert!(network.endpoints[CALLEE].reference(gift).poll_ready().is_pending());
    network.events[CALLEE].clear();
    network.endpoints[CALLEE].close();
    network.poll_endpoint(CALLEE);
    let expected = ReferenceState::Broken(ReferenceError::Session(SessionError::LocalShutdown));
    assert_eq!(network.endpoints[CALLEE].reference(gift).watch_state(), expected);
    assert!(network.events[CALLEE].iter().any(|event| matches!(event, Event::ReferenceChanged(id) if *id == gift)));
}

#[test]
fn end_a_revocation_that_waits_for_a_local_handler_when_its_node_closes() {
    for is_revoked_first in [true, false] {
        let mut network = Network::new(&Config::default());
        let host = &mut network.endpoints[HOST];
        let ((_, object), revoker) = (host.create_object(Default::default()), host.create_revoker());
        let uri = host.publish("object", Gift { revokers: vec![revoker], ..object.into() }).unwrap();
        let reference = network.endpoints[CALLER].connect(&uri);
        network.start_call(reference, OutgoingCall::default());
        network.take_request(HOST).unwrap();
        is_revoked_first.then(|| network.endpoints[HOST].revoke(revoker));
        network.endpoints[HOST].close();
        (!is_revoked_first).then(|| network.endpoints[HOST].revoke(revoker));
        network.poll_endpoint(HOST);
        assert!(network.events[HOST].iter().any(|event| matches!(event, Event::Revoked { result: Err(_), .. })));
    }
}

#[test]
fn run_a_detached_call_on_an_unconfirmed_gift_whose_holder_shuts_down_after_its_deadline() {
    for is_fence_delayed in [true, false] {
        let mut network = Network::new(&Config::default());
        let reference = network.obtain_reference(CALLER, HOST);
        network.cut = is_fence_delayed.then_some([CALLER, HOST]);
        network.start_call(reference, create_call(vec![0; 2000]));
        let certificate = network.issue_certificate(reference);
        let holder = &mut network.endpoints[CALLEE];
        let gift = holder.redeem(certificate);
        let (id, _) =
            holder.reference(gift).start_call(OutgoingCall { timeout: Some(SECOND), ..create_call(vec![1]) }).unwrap();
        holder.call(id).detach();
        network.run_for(2 * SECOND);
        network.endpoints[CALLEE].start_shutdown();
        network.cut = None;
        network.run_until(|network| network.endpoints[CALLEE].is_drained());
        network.endpoints[CALLEE].close();
        network.run_for(3 * SECOND);
        assert_eq!(network.answer_requests(HOST).len(), 2, "is_fence_delayed={is_fence_delayed}");
    }
}

#[test]
fn tell_a_valid_lookup_that_the_host_has_stopped() {
    let mut network = Network::new(&Config::default());
    let valid = network.publish_object(HOST);
    let invalid = network.endpoints[HOST].0.tables.node.create_uri("unpublished");
    network.endpoints[HOST].close();
    for (uri, expected) in
        [(valid, ReferenceError::Session(SessionError::Shutdown)), (invalid, ReferenceError::NotPublished)]
    {
        let reference = network.endpoints[CALLER].connect(&uri);
        network.run_for(Duration::from_secs(1));
        assert_eq!(network.endpoints[CALLER].reference(reference).poll_ready(), Poll::Ready(Err(expected)));
    }
}
