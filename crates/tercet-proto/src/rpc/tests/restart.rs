//! The steps of a planned restart, and each rule for the certificates that a successor inherits.

use super::restoration::Cluster;
use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

impl Cluster {
    pub fn suspend_holders(&mut self, has_record: bool) {
        self.endpoints[HOST].suspend_holders(has_record);
        self.run_for(MILLISECOND);
    }

    /// Sends the host's last packets. The answers to them wait for [`Self::start_successor`].
    pub fn stop_host(&mut self) -> Vec<u8> {
        let system_time = self.now - Time::ZERO;
        let record = Endpoint::stop_for_restart(&mut [&mut self.endpoints[HOST]], system_time);
        self.poll_endpoint(HOST);
        assert!(self.endpoints[HOST].is_closed());
        record.to_bytes().to_vec()
    }

    fn start_successor(&mut self, record: &[u8]) -> Result<(), HandoverError> {
        let record = HandoverRecord::from_bytes(record)?;
        self.replace_host(&Config::default(), Some(&record));
        self.endpoints[HOST].inherit(record)
    }

    pub fn hand_over(&mut self) {
        self.suspend_holders(true);
        let record = self.stop_host();
        self.start_successor(&record).unwrap();
    }

    fn issue_gift(&mut self, gift: &Gift) -> Poll<Certificate> {
        let recipient = self.endpoints[CALLEE].0.tables.node.id;
        self.endpoints[CALLER].issue_certificate(gift, recipient).map(Result::unwrap)
    }

    pub fn sign_gift(&mut self, gift: &Gift) -> Certificate {
        let Poll::Ready(certificate) = self.issue_gift(gift) else { panic!("the gift is withheld") };
        certificate
    }

    pub fn redeem_certificate(&mut self, certificate: &Certificate) -> Result<ReferenceId, ReferenceError> {
        let id = self.endpoints[CALLEE].redeem(certificate.clone());
        self.finish_loads();
        let Poll::Ready(result) = self.endpoints[CALLEE].reference(id).poll_ready() else {
            self.run_for(Config::default().handoff_timeout);
            let Poll::Ready(result) = self.endpoints[CALLEE].reference(id).poll_ready() else { unreachable!() };
            return result.map(|()| id);
        };
        result.map(|()| id)
    }

    fn list_payloads(&mut self) -> Vec<u8> {
        self.answer_requests(HOST).iter().map(|request| request.message.payload[0]).collect()
    }

    fn get_counters(&self, index: usize) -> Counters {
        self.endpoints[index].statistics().counters
    }
}

fn create_cluster() -> (Cluster, ReferenceId) {
    Cluster::new(&Config::default())
}

#[test]
fn continue_withheld_calls_in_order_without_a_timer_or_public_key_work() {
    let (mut cluster, reference) = create_cluster();
    cluster.start_call(reference, create_call(vec![0]));
    cluster.suspend_holders(true);
    (1..=2).for_each(|index| _ = cluster.start_call(reference, create_call(vec![index])));
    assert_eq!(cluster.endpoints[HOST].get_restart_progress(), RestartProgress { call_count: 1, ..Default::default() });
    let request = cluster.requests[HOST].pop_front().unwrap();
    cluster.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    assert!(!cluster.endpoints[HOST].is_suspended());
    cluster.run_for(Duration::ZERO);
    assert!(cluster.endpoints[HOST].is_suspended() && cluster.requests[HOST].is_empty());

    let record = cluster.stop_host();
    cluster.start_successor(&record).unwrap();
    cluster.run_for(Duration::ZERO);
    assert!(Cluster::has_restore_request(&mut cluster));
    cluster.finish_loads();
    assert_eq!(cluster.list_payloads(), [1, 2]);
    let (holder, host) = (cluster.get_counters(CALLER), cluster.get_counters(HOST));
    assert_eq!((holder.calls_completed, host.handshakes_completed, host.handshakes_resumed), (3, 1, 1));
}

#[test]
fn wait_for_the_answer_and_for_the_acknowledgement_of_a_reply() {
    let (mut cluster, reference) = create_cluster();
    cluster.start_call(reference, OutgoingCall::default());
    let request = cluster.take_request(HOST).unwrap();
    cluster.unreachable = Some(CALLER);
    cluster.suspend_holders(true);
    assert_eq!(cluster.endpoints[HOST].get_restart_progress().unanswered_session_count, 1);
    cluster.unreachable = None;
    cluster.run_until(|network| network.endpoints[HOST].get_restart_progress().unanswered_session_count == 0);
    cluster.unreachable = Some(CALLER);
    cluster.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    cluster.run_for(MILLISECOND);
    let expected = RestartProgress { unacknowledged_session_count: 1, ..Default::default() };
    assert_eq!(cluster.endpoints[HOST].get_restart_progress(), expected);
}

#[test]
fn wait_until_a_recipient_has_its_token() {
    let (mut cluster, reference) = create_cluster();
    cluster.start_call(reference, OutgoingCall::default());
    cluster.give_reference(&reference.into());
    cluster.suspend_holders(true);
    assert_eq!(cluster.endpoints[HOST].get_restart_progress().unopened_reference_count, 1);
    cluster.unreachable = Some(CALLEE);
    cluster.answer_requests(HOST);
    let expected = RestartProgress { unacknowledged_session_count: 1, ..Default::default() };
    assert_eq!(cluster.endpoints[HOST].get_restart_progress(), expected);
}

#[test]
fn send_the_calls_before_a_gift_and_withhold_a_gift_behind_a_withheld_call() {
    let (mut cluster, reference) = Cluster::new(&Config { max_buffered_bytes_per_peer: 1 << 20, ..Config::default() });
    // These exceed the reference's credit.
    (0..100).for_each(|index| _ = cluster.start_call(reference, create_call(vec![index; 4000])));
    let certificate = cluster.sign_gift(&reference.into());
    cluster.suspend_holders(true);
    assert_eq!(cluster.endpoints[HOST].get_restart_progress().unanswered_session_count, 1);
    assert!(cluster.issue_gift(&reference.into()).is_ready());
    cluster.start_call(reference, create_call(vec![100]));
    assert!(cluster.issue_gift(&reference.into()).is_pending());
    assert!(cluster.endpoints[CALLER].reference(reference).poll_host_clock().is_pending());
    assert_eq!(cluster.list_payloads(), Vec::from_iter(0..100));
    assert!(cluster.endpoints[HOST].is_suspended());
    cluster.hand_over();
    assert!(cluster.redeem_certificate(&certificate).is_ok());
    assert!(cluster.issue_gift(&reference.into()).is_ready());
    assert_eq!(cluster.list_payloads(), [100]);
}

#[test]
fn defer_a_first_message_to_the_successor() {
    let (mut cluster, reference) = create_cluster();
    let certificate = cluster.sign_gift(&reference.into());
    cluster.suspend_holders(true);
    let gift = cluster.endpoints[CALLEE].redeem(certificate);
    cluster.endpoints[CALLEE].reference(gift).start_call(create_call(vec![7])).unwrap();
    cluster.run_for(10 * MILLISECOND);
    assert!(cluster.get_counters(HOST).handshakes_deferred > 0 && cluster.endpoints[HOST].is_suspended());
    assert!(cluster.requests[HOST].is_empty());
    cluster.hand_over();
    cluster.finish_loads();
    assert_eq!((cluster.list_payloads(), cluster.get_counters(CALLEE).calls_completed), (vec![7], 1));
}

#[test]
fn present_withheld_certificates_in_the_restored_session() {
    let (mut cluster, reference) = create_cluster();
    cluster.give_reference(&reference.into());
    let certificates = [(); 20].map(|()| cluster.sign_gift(&reference.into()));
    cluster.suspend_holders(true);
    let gifts = certificates.map(|certificate| cluster.endpoints[CALLEE].redeem(certificate));
    cluster.run_for(MILLISECOND);
    assert_eq!(cluster.get_counters(HOST).certificates_accepted, 1);
    cluster.hand_over();
    cluster.start_call(reference, OutgoingCall::default());
    assert_eq!(cluster.finish_loads(), 22);
    assert!(gifts.iter().all(|&gift| cluster.get_state(CALLEE, gift) == ReferenceState::Healthy));
    let counters = cluster.get_counters(HOST);
    assert_eq!((counters.handshakes_completed, counters.handshakes_resumed), (2, 2));
}

#[test]
fn accept_an_inherited_certificate_once_across_two_restarts() {
    let (mut cluster, reference) = create_cluster();
    let certificates = [(); 3].map(|()| cluster.sign_gift(&reference.into()));
    for (index, certificate) in certificates.iter().enumerate() {
        assert!(cluster.redeem_certificate(certificate).is_ok(), "certificate {index}");
        cluster.hand_over();
        for certificate in &certificates[..=index] {
            assert_eq!(cluster.redeem_certificate(certificate), Err(ReferenceError::AlreadyRedeemed));
        }
    }
    cluster.run_for(4 * Config::default().certificate_ttl);
    assert_eq!(cluster.endpoints[HOST].statistics().certificate_record_count, 0);
}

#[test]
fn accept_the_certificate_of_a_released_reference() {
    let (mut cluster, reference) = create_cluster();
    let certificate = cluster.sign_gift(&reference.into());
    cluster.endpoints[CALLER].reference(reference).release();
    cluster.run_for(SECOND);
    cluster.hand_over();
    assert!(cluster.redeem_certificate(&certificate).is_ok());
}

#[test]
fn refuse_a_forged_or_expired_inherited_certificate() {
    let (mut cluster, reference) = create_cluster();
    cluster.give_reference(&reference.into());
    let [mut forged, expired] = [(); 2].map(|()| cluster.sign_gift(&reference.into()));
    forged.claims.serial.0 += 10;
    cluster.hand_over();
    cluster.finish_loads();
    assert_eq!(cluster.redeem_certificate(&forged), Err(ReferenceError::InvalidCertificate));
    cluster.run_for(expired.ttl());
    assert_eq!(cluster.redeem_certificate(&expired), Err(ReferenceError::CertificateExpired));
}

#[test]
fn refuse_an_inherited_certificate_behind_an_unfinished_or_dropped_call() {
    for is_dropped in [false, true] {
        let (mut cluster, reference) = create_cluster();
        cluster.start_call(reference, OutgoingCall::default());
        cluster.start_call(reference, OutgoingCall { timeout: Some(SECOND), ..OutgoingCall::default() });
        let certificate = cluster.sign_gift(&reference.into());
        let mut request = cluster.take_request(HOST);
        if is_dropped {
            cluster.run_for(2 * SECOND);
        }
        cluster.endpoints[HOST].request(request.take().unwrap().id).finish(Ok(OutgoingMessage::default()));
        assert_eq!(cluster.take_request(HOST).is_none(), is_dropped);
        cluster.hand_over();
        let expected = if is_dropped { ReferenceError::CallDropped } else { ReferenceError::FenceNotReached };
        assert_eq!(cluster.redeem_certificate(&certificate), Err(expected));
    }
}

#[test]
fn keep_the_grants_of_an_inherited_certificate_and_of_its_giver() {
    let (mut cluster, reference) = create_cluster();
    let grant = Grant::new().methods(["read", "write"]).lifetime(10 * SECOND);
    let gift = cluster.give_reference(&Gift { grant, ..reference.into() });
    let caller = cluster.endpoints[CALLER].0.tables.node.id;
    let onward = Gift { grant: Grant::new().methods(["read", "delete"]), ..gift.into() };
    let Poll::Ready(Ok(certificate)) = cluster.endpoints[CALLEE].issue_certificate(&onward, caller) else { panic!() };
    cluster.hand_over();
    let returned = cluster.endpoints[CALLER].redeem(certificate);
    cluster.finish_loads();
    for method in ["write", "delete", "read"] {
        cluster.start_call(returned, OutgoingCall { method: method.into(), ..OutgoingCall::default() });
        assert_eq!(cluster.answer_requests(HOST).len(), usize::from(method == "read"), "{method}");
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_state(CALLER, returned), ReferenceState::Broken(ReferenceError::GiftExpired));
}

#[test]
fn refuse_an_inherited_onward_gift_that_the_grant_forbids() {
    let (mut cluster, reference) = create_cluster();
    let gift = cluster.give_reference(&Gift { grant: Grant::new().no_onward_gifts(), ..reference.into() });
    let caller = cluster.endpoints[CALLER].0.tables.node.id;
    let Poll::Ready(Ok(certificate)) = cluster.endpoints[CALLEE].issue_certificate(&gift.into(), caller) else {
        panic!()
    };
    cluster.hand_over();
    let returned = cluster.endpoints[CALLER].redeem(certificate);
    cluster.finish_loads();
    assert_eq!(
        cluster.endpoints[CALLER].reference(returned).poll_ready(),
        Poll::Ready(Err(ReferenceError::OnwardGiftForbidden))
    );
}

#[test]
fn end_an_inherited_gift_with_a_revocation_at_any_process() {
    for revocation_step in 0..3 {
        let (mut cluster, reference) = create_cluster();
        let revoker = cluster.endpoints[CALLER].create_revoker();
        let certificate = cluster.sign_gift(&Gift { revokers: vec![revoker], ..reference.into() });
        let revoke_at = |cluster: &mut Cluster, step| {
            if step == revocation_step {
                cluster.endpoints[CALLER].revoke(revoker);
                cluster.run_for(SECOND / 10);
                cluster.write_state(true);
                assert!(cluster.is_revocation_confirmed());
            }
        };
        revoke_at(&mut cluster, 0);
        cluster.hand_over();
        cluster.finish_loads();
        revoke_at(&mut cluster, 1);
        cluster.hand_over();
        let result = cluster.redeem_certificate(&certificate);
        revoke_at(&mut cluster, 2);
        match result {
            Ok(gift) if revocation_step == 2 => {
                assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Broken(ReferenceError::Revoked))
            }
            result => assert_eq!((result, revocation_step < 2), (Err(ReferenceError::Revoked), true)),
        }
    }
}

#[test]
fn void_the_inherited_certificates_of_an_evicted_giver() {
    for is_evicted_first in [true, false] {
        let (mut cluster, reference) = create_cluster();
        let (certificate, giver) = (cluster.sign_gift(&reference.into()), cluster.endpoints[CALLER].0.tables.node.id);
        let evict_giver = |cluster: &mut Cluster| {
            cluster.state.record_eviction(cluster.now, giver);
            cluster.endpoints[HOST].evict(giver);
        };
        is_evicted_first.then(|| evict_giver(&mut cluster));
        cluster.hand_over();
        (!is_evicted_first).then(|| evict_giver(&mut cluster));
        assert_eq!(cluster.redeem_certificate(&certificate), Err(ReferenceError::HostRestarted));
    }
}

#[test]
fn drain_an_earlier_holder_and_inherit_only_its_irrevocable_certificates() {
    let earlier = Config { masked_features: Features::RESTORATION | Features::PLANNED_RESTARTS, ..Config::default() };
    let (mut cluster, reference) = Cluster::with_configs([earlier, Config::default(), Config::default()]);
    cluster.endpoints[HOST].prepare_restart();
    cluster.start_call(reference, OutgoingCall::default());
    assert_eq!(cluster.answer_requests(HOST).len(), 1);
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Draining);
    let revokers = vec![cluster.endpoints[CALLER].create_revoker()];
    let [revocable, irrevocable] =
        [Gift { revokers, ..reference.into() }, reference.into()].map(|gift| cluster.sign_gift(&gift));
    cluster.suspend_holders(true);
    let call = cluster.start_call(reference, OutgoingCall::default());
    cluster.run_for(SECOND / 10);
    assert_eq!(cluster.find_outcome(call), Some(Err(CallError::NotExecuted(RejectReason::ShuttingDown))));
    assert!(cluster.endpoints[HOST].is_suspended());
    cluster.hand_over();
    assert_eq!(cluster.redeem_certificate(&revocable), Err(ReferenceError::HostRestarted));
    assert!(cluster.redeem_certificate(&irrevocable).is_ok());
}

#[test]
fn await_certificates_and_withhold_later_gifts_without_a_record() {
    let (mut cluster, reference) = create_cluster();
    let certificate = cluster.sign_gift(&reference.into());
    cluster.suspend_holders(false);
    assert_eq!(
        cluster.endpoints[HOST].get_restart_progress(),
        RestartProgress { giver_count: 1, ..Default::default() }
    );
    assert!(cluster.issue_gift(&reference.into()).is_pending());
    let gift = cluster.redeem_certificate(&certificate).unwrap();
    assert!(cluster.endpoints[HOST].is_suspended());
    cluster.stop_host();
    cluster.restart_host(&Config::default());
    cluster.start_call(reference, OutgoingCall::default());
    cluster.endpoints[CALLEE].reference(gift).start_call(create_call(vec![7])).unwrap();
    assert_eq!(cluster.finish_loads(), 2);
    assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Healthy);
    assert!(cluster.issue_gift(&reference.into()).is_ready());
}

#[test]
fn omit_a_holder_that_has_given_nothing_and_withhold_its_gifts() {
    let (mut cluster, reference) = create_cluster();
    cluster.suspend_holders(true);
    assert!(cluster.issue_gift(&reference.into()).is_pending());
    let record = HandoverRecord::from_bytes(&cluster.stop_host()).unwrap();
    assert_eq!((record.count_issuers(), record.count_tickets()), (0, 1));
}

#[test]
fn resume_after_a_cancellation_and_ignore_its_answer_in_the_next_suspension() {
    let (mut cluster, reference) = create_cluster();
    cluster.suspend_holders(true);
    cluster.start_call(reference, create_call(vec![1]));
    assert!(cluster.issue_gift(&reference.into()).is_pending() && cluster.list_payloads().is_empty());
    cluster.endpoints[HOST].cancel_restart();
    assert_eq!(cluster.list_payloads(), [1]);
    assert!(cluster.endpoints[CALLER].reference(reference).poll_host_clock().is_ready());
    cluster.unreachable = Some(CALLER);
    cluster.suspend_holders(true);
    assert_eq!(cluster.endpoints[HOST].get_restart_progress().unanswered_session_count, 1);
}

#[test]
fn start_no_call_and_prove_nothing_after_the_record() {
    let (mut cluster, reference) = create_cluster();
    let calls = [(); 2].map(|()| cluster.start_call(reference, OutgoingCall::default()));
    let request = cluster.take_request(HOST).unwrap();
    cluster.stop_host();
    cluster.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    assert!(cluster.take_request(HOST).is_none());
    let expected = Some(Err(CallError::OutcomeUnknown(UnknownReason::SessionEnded(SessionError::Restarted))));
    assert_eq!(calls.map(|call| cluster.find_outcome(call)), [expected.clone(), expected]);
}

#[test]
fn take_a_record_only_from_the_previous_process_and_with_its_clock() {
    let (mut cluster, _) = create_cluster();
    let bytes = cluster.stop_host();
    let mut record = HandoverRecord::from_bytes(&bytes).unwrap();
    assert_eq!(record.continue_clock(cluster.now - Time::ZERO + SECOND), cluster.now + SECOND);
    assert_eq!(cluster.start_successor(&bytes), Ok(()));
    record.clock = cluster.now + SECOND;
    assert_eq!(cluster.endpoints[HOST].inherit(record), Err(HandoverError::ClockBehind));
    let record = HandoverRecord { features: u64::MAX, ..HandoverRecord::from_bytes(&bytes).unwrap() };
    assert_eq!(cluster.endpoints[HOST].inherit(record), Err(HandoverError::LaterRelease));
    assert_eq!(cluster.start_successor(&bytes), Err(HandoverError::NotFromPredecessor));
}

#[test]
fn refuse_a_truncated_record_and_a_later_version() {
    let (mut cluster, reference) = create_cluster();
    cluster.give_reference(&reference.into());
    let mut bytes = cluster.stop_host();
    assert!((0..bytes.len()).all(|length| HandoverRecord::from_bytes(&bytes[..length]).is_err()));
    bytes.push(0);
    assert!(HandoverRecord::from_bytes(&bytes).is_ok());
    bytes["tercet-handover".len()] += 1;
    assert_eq!(HandoverRecord::from_bytes(&bytes).err(), Some(HandoverError::LaterRelease));
}

#[test]
fn hold_a_lookup_until_the_successor_publishes_its_name_or_a_timeout() {
    let (mut cluster, _) = create_cluster();
    let object = cluster.endpoints[HOST].create_object(Default::default()).1;
    let uris =
        ["kept", "abandoned", "unpublished"].map(|name| cluster.endpoints[HOST].publish(name, object.into()).unwrap());
    cluster.hand_over();
    let references = uris.map(|uri| cluster.endpoints[CALLEE].connect(&uri));
    let get_states = |cluster: &mut Cluster| references.map(|reference| cluster.get_state(CALLEE, reference));
    cluster.run_for(SECOND);
    assert_eq!(get_states(&mut cluster), [const { ReferenceState::Pending }; 3]);
    let object = cluster.endpoints[HOST].create_object(Default::default()).1;
    cluster.endpoints[HOST].publish("kept", object.into()).unwrap();
    assert!(!cluster.endpoints[HOST].unpublish("unpublished"));
    cluster.run_for(100 * MILLISECOND);
    let refused = ReferenceState::Failed(ReferenceError::NotPublished);
    assert_eq!(get_states(&mut cluster), [ReferenceState::Healthy, ReferenceState::Pending, refused.clone()]);
    cluster.run_for(SECOND);
    assert_eq!(get_states(&mut cluster), [ReferenceState::Healthy, refused.clone(), refused]);
}

#[test]
fn find_the_successor_of_a_planned_stop_within_a_small_part_of_the_outage() {
    for outage in [100, 1000, 1150, 5000].map(Duration::from_millis) {
        let (mut cluster, reference) = create_cluster();
        cluster.suspend_holders(false);
        cluster.stop_host();
        cluster.start_call(reference, OutgoingCall::default());
        cluster.rejected = Some(HOST);
        let earlier_count = cluster.get_counters(CALLER).bytes_sent;
        cluster.run_for(outage);
        let byte_count = cluster.get_counters(CALLER).bytes_sent - earlier_count;
        cluster.restart_host(&Config::default());
        let delay = cluster.run_until(Cluster::has_restore_request);
        let case = format!("{outage:?}: {delay:?}, {byte_count} bytes, {} dials", cluster.dial_counts[CALLER]);
        assert!(delay <= (outage / 20).max(30 * MILLISECOND) && byte_count <= 40_000, "{case}");
        assert!(cluster.dial_counts[CALLER] as u64 <= 1 + 2 * outage.as_secs(), "{case}");
    }
}

#[test]
fn follow_a_name_to_the_successor_of_a_planned_stop_whose_address_is_silent() {
    let (mut cluster, unnamed) = create_cluster();
    cluster.endpoints[CALLER].reference(unnamed).release();
    cluster.run_for(60 * SECOND);
    cluster.named_endpoint = Some(HOST);
    let uri = Uri::new(&NodeKey::from_bytes([HOST as u8; 32]), "object", ["host.test:1".parse().unwrap()]);
    cluster.endpoints[CALLER].connect(&uri);
    cluster.run_for(SECOND);
    cluster.suspend_holders(false);
    cluster.stop_host();
    cluster.isolated = Some(HOST);
    cluster.run_for(3 * SECOND);
    cluster.restart_host(&Config::default());
    cluster.endpoints.swap(HOST, CALLEE);
    (cluster.named_endpoint, cluster.isolated) = (Some(CALLEE), Some(HOST));
    cluster.run_for(SECOND * 2 / 3);
    assert_eq!(cluster.endpoints[CALLEE].statistics().counters.handshakes_completed, 1);
}

#[test]
fn refuse_an_inherited_gift_behind_a_revoker_of_an_earlier_release() {
    let earlier = Config { masked_features: Features::RESTORATION | Features::PLANNED_RESTARTS, ..Config::default() };
    let (mut cluster, reference) = Cluster::with_configs([earlier, Config::default(), Config::default()]);
    let revokers = vec![cluster.endpoints[CALLER].create_revoker()];
    let gift = cluster.give_reference(&Gift { revokers, ..reference.into() });
    let recipient = cluster.endpoints[CALLEE].0.tables.node.id;
    let Poll::Ready(Ok(certificate)) = cluster.endpoints[CALLEE].issue_certificate(&gift.into(), recipient) else {
        panic!("`gift` is not confirmed")
    };
    cluster.hand_over();
    assert_eq!(cluster.redeem_certificate(&certificate), Err(ReferenceError::HostRestarted));
}

#[test]
fn start_no_call_of_an_inherited_certificate_after_its_start_window() {
    let (mut cluster, reference) = create_cluster();
    let certificate = cluster.sign_gift(&reference.into());
    cluster.hand_over();
    let gift = cluster.endpoints[CALLEE].redeem(certificate);
    cluster.endpoints[CALLEE].reference(gift).start_call(OutgoingCall::default()).unwrap();
    cluster.run_for(MILLISECOND);
    cluster.isolated = Some(CALLEE);
    cluster.run_for(Config::default().handoff_timeout / 2);
    assert_eq!(cluster.finish_loads(), 2);
    assert!(cluster.take_request(HOST).is_none());
    cluster.isolated = None;
    cluster.run_until(|network| !network.requests[HOST].is_empty());
}

#[test]
fn confirm_a_gift_of_a_restored_reference_that_has_had_no_call_since() {
    let (mut cluster, reference) = create_cluster();
    cluster.start_call(reference, OutgoingCall::default());
    cluster.answer_requests(HOST);
    cluster.hand_over();
    cluster.run_until(Cluster::has_restore_request);
    cluster.finish_loads();
    let gift = cluster.give_reference(&reference.into());
    assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Healthy);
}

#[test]
fn tell_a_recipient_that_its_givers_reference_was_revoked_before_the_restart() {
    let (mut cluster, reference) = create_cluster();
    let revoker = cluster.endpoints[CALLER].create_revoker();
    let gift = cluster.give_reference(&Gift { revokers: vec![revoker], ..reference.into() });
    let recipient = cluster.endpoints[CALLEE].0.tables.node.id;
    let Poll::Ready(Ok(certificate)) = cluster.endpoints[CALLEE].issue_certificate(&gift.into(), recipient) else {
        panic!("`gift` is not confirmed")
    };
    cluster.endpoints[CALLER].revoke(revoker);
    cluster.run_for(MILLISECOND);
    cluster.hand_over();
    assert_eq!(cluster.redeem_certificate(&certificate), Err(ReferenceError::Revoked));
}

#[test]
fn take_no_round_trip_from_a_handshake_that_has_waited_for_the_successor() {
    let (mut cluster, reference) = create_cluster();
    cluster.suspend_holders(true);
    let record = cluster.stop_host();
    cluster.start_call(reference, OutgoingCall::default());
    cluster.run_for(SECOND);
    cluster.start_successor(&record).unwrap();
    while cluster.endpoints[CALLER].session_count() == 0 {
        let (deadline, index) = cluster.find_next_deadline().unwrap();
        cluster.set_time(deadline);
        cluster.poll_endpoint(index);
    }
    assert_eq!(cluster.endpoints[CALLER].list_peers()[0].round_trip_us, 0);
}

#[test]
fn keep_traffic_classes_in_tokens_and_inherited_certificates() {
    let (mut cluster, reference) = Cluster::new(&Config::from_toml("traffic_classes = { b = 2, c = 3 }").unwrap());
    let [first_gift, second_gift] = ["b", "c"].map(|name| {
        let mut classes = GiftClasses::default();
        classes.select_class(name);
        Gift { classes: Some(classes.into()), ..reference.into() }
    });
    let (restored, certificate) = (cluster.give_reference(&first_gift), cluster.sign_gift(&second_gift));
    cluster.suspend_holders(true);
    let record = HandoverRecord::from_bytes(&cluster.stop_host()).unwrap();
    // Each class has another index at the successor.
    cluster.replace_host(&Config::from_toml("traffic_classes = { a = 1, b = 2, c = 3 }").unwrap(), Some(&record));
    cluster.endpoints[HOST].inherit(record).unwrap();
    let inherited = cluster.redeem_certificate(&certificate).unwrap();
    cluster.run_for(SECOND);
    cluster.finish_loads();
    let later = cluster.give_reference(&second_gift);
    for (id, expected) in [(restored, "b"), (inherited, "c"), (later, "c")] {
        cluster.endpoints[CALLEE].reference(id).start_call(create_call(vec![0])).unwrap();
        cluster.run_for(SECOND / 10);
        let class = cluster.answer_requests(HOST)[0].class;
        assert_eq!(cluster.endpoints[HOST].get_classes().get_name(class), expected);
    }
}

#[test]
fn inherit_the_hosts_own_certificates_with_their_class_unless_they_are_revocable() {
    let config = Config::from_toml("traffic_classes = { b = 2 }").unwrap();
    let (mut cluster, _) = Cluster::new(&config);
    let (object, mut classes) = (cluster.create_object(), GiftClasses::default());
    classes.select_class("b");
    let (revokers, recipient) =
        (vec![cluster.endpoints[HOST].create_revoker()], cluster.endpoints[CALLEE].0.tables.node.id);
    let gifts = [Gift { classes: Some(classes.into()), ..object.into() }, Gift { revokers, ..object.into() }];
    let [irrevocable, revocable] =
        gifts.map(|gift| match cluster.endpoints[HOST].issue_certificate(&gift, recipient) {
            Poll::Ready(result) => result.unwrap(),
            Poll::Pending => panic!("the gift is withheld"),
        });
    cluster.suspend_holders(true);
    let record = HandoverRecord::from_bytes(&cluster.stop_host()).unwrap();
    cluster.replace_host(&config, Some(&record));
    cluster.endpoints[HOST].inherit(record).unwrap();
    let gift = cluster.redeem_certificate(&irrevocable).unwrap();
    cluster.endpoints[CALLEE].reference(gift).start_call(create_call(vec![0])).unwrap();
    cluster.run_for(SECOND / 10);
    let class = cluster.answer_requests(HOST)[0].class;
    assert_eq!(cluster.endpoints[HOST].get_classes().get_name(class), "b");
    assert_eq!(cluster.redeem_certificate(&irrevocable), Err(ReferenceError::AlreadyRedeemed));
    assert_eq!(cluster.redeem_certificate(&revocable), Err(ReferenceError::HostRestarted));
}

/// The successor of a later release must read this record. It is also the seed of the fuzz target.
#[test]
fn read_the_stored_record_of_release_0_4_0() {
    let stored = include_bytes!("../persistence/handover-0.4.0.bin");
    let record = HandoverRecord::from_bytes(stored).unwrap();
    let [giver, recipient] = &record.issuers[..] else { panic!("expected two issuers in {record:?}") };
    assert_eq!((giver.redeemed_serials.len(), giver.revoked_revokers.len(), record.count_tickets()), (1, 1, 2));
    assert_eq!((recipient.exports[0].revokers.len(), recipient.broken_exports.len()), (1, 1));
    assert!(record.to_bytes().starts_with(stored));
}

/// K237.
#[test]
#[should_panic(expected = "Draining")]
fn end_the_drain_of_an_earlier_holder_with_a_cancelled_restart() {
    let earlier = Config { masked_features: Features::RESTORATION | Features::PLANNED_RESTARTS, ..Config::default() };
    let (mut cluster, reference) = Cluster::with_configs([earlier, Config::default(), Config::default()]);
    cluster.endpoints[HOST].prepare_restart();
    cluster.endpoints[HOST].cancel_restart();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Healthy);
}

#[test]
fn continue_a_withheld_call_before_a_refused_detached_one() {
    let (mut cluster, reference) = create_cluster();
    cluster.suspend_holders(true);
    cluster.start_call(reference, create_call(vec![0]));
    cluster.discard_refusal(CALLER, reference);
    cluster.hand_over();
    cluster.run_for(SECOND);
    cluster.finish_loads();
    assert_eq!(cluster.list_payloads(), [0], "the withheld call has not run");
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Broken(ReferenceError::CallDropped));
}

#[test]
fn report_no_broken_reference_for_a_large_result_that_a_restart_interrupts() {
    let (mut cluster, reference) = create_cluster();
    let call = cluster.start_call(reference, OutgoingCall::default());
    let request = cluster.take_request(HOST).unwrap();
    cluster.suspend_holders(true);
    cluster.reads_errors = false;
    cluster.endpoints[HOST].request(request.id).finish(Ok(create_call(vec![0; 4 << 20]).message));
    cluster.poll_endpoint(HOST);
    let record = cluster.stop_host();
    cluster.start_successor(&record).unwrap();
    cluster.run_for(2 * SECOND);
    cluster.finish_loads();
    assert!(cluster.get_state(CALLER, reference) == ReferenceState::Healthy);
    let error = cluster.find_outcome(call).unwrap().err();
    assert_eq!(error, Some(CallError::OutcomeUnknown(UnknownReason::SessionEnded(SessionError::Restarted))));
    // The call has run, so a gift does not depend on its unread error.
    let gift = cluster.give_reference(&reference.into());
    assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Healthy);
}

/// K236.
#[test]
fn release_the_references_of_a_restarting_holder_but_keep_its_certificates() {
    for has_gift in [false, true] {
        let (mut cluster, reference) = create_cluster();
        let certificate = has_gift.then(|| cluster.sign_gift(&reference.into()));
        Endpoint::stop_for_restart(&mut [&mut cluster.endpoints[CALLER]], Duration::ZERO);
        cluster.run_for(MILLISECOND);
        assert_eq!(cluster.endpoints[HOST].statistics().retained_session_count, usize::from(has_gift));
        assert!(certificate.is_none_or(|certificate| cluster.redeem_certificate(&certificate).is_ok()));
    }
}

#[test]
fn suspension_waits_until_the_detached_calls_of_the_node_are_delivered() {
    let (mut cluster, reference) = Cluster::new(&Config { max_buffered_bytes_per_peer: 1 << 20, ..Config::default() });
    // These exceed the reference's credit.
    for index in 0..100 {
        let call = cluster.start_call(reference, create_call(vec![index; 4000]));
        cluster.endpoints[CALLER].call(call).detach();
    }
    cluster.endpoints[CALLER].suspend_holders(true);
    cluster.run_for(SECOND / 10);
    assert!(!cluster.endpoints[CALLER].is_suspended());
    assert_eq!(cluster.list_payloads(), Vec::from_iter(0..100));
    assert!(cluster.endpoints[CALLER].is_suspended());
}

#[test]
fn preparation_awaits_only_the_earlier_calls() {
    let (mut cluster, reference) = create_cluster();
    cluster.start_call(reference, OutgoingCall::default());
    let request = cluster.take_request(HOST).unwrap();
    let has_work = |cluster: &Cluster| [CALLER, HOST].map(|index| cluster.endpoints[index].has_awaited_work());
    [CALLER, HOST].into_iter().for_each(|index| cluster.endpoints[index].prepare_restart());
    cluster.start_call(reference, OutgoingCall::default());
    cluster.run_for(MILLISECOND);
    assert_eq!(has_work(&cluster), [true; 2]);
    cluster.endpoints[HOST].request(request.id).finish(Ok(OutgoingMessage::default()));
    cluster.run_for(MILLISECOND);
    assert_eq!(has_work(&cluster), [false; 2]);
}

#[test]
fn drain_of_a_successor_waits_for_inherited_certificates() {
    let (mut cluster, reference) = create_cluster();
    cluster.sign_gift(&reference.into());
    cluster.hand_over();
    cluster.endpoints[HOST].start_drain();
    cluster.run_for(2 * SECOND);
    cluster.finish_loads();
    assert_eq!(cluster.endpoints[HOST].remote_reference_count(), 1);
    cluster.run_for(Config::default().certificate_ttl);
    assert_eq!(cluster.endpoints[HOST].remote_reference_count(), 0);
}

#[test]
fn record_has_the_certificates_that_a_suspension_has_awaited_in_vain() {
    let (mut cluster, reference) = create_cluster();
    let certificate = cluster.sign_gift(&reference.into());
    cluster.suspend_holders(false);
    let record = cluster.stop_host();
    cluster.start_successor(&record).unwrap();
    assert!(cluster.redeem_certificate(&certificate).is_ok());
}

#[test]
fn redeem_an_inherited_certificate_that_has_waited_for_a_refused_one() {
    let (mut cluster, reference) = create_cluster();
    let [mut foreign, valid] = [(); 2].map(|()| cluster.sign_gift(&reference.into()));
    foreign.claims.recipient = NodeId::from_bytes([9; 32]);
    cluster.hand_over();
    cluster.endpoints[CALLEE].redeem(foreign);
    assert!(cluster.redeem_certificate(&valid).is_ok());
}

#[test]
fn restore_an_idle_holder_within_a_second_and_another_as_soon_as_it_needs_the_host() {
    let demands: [fn(&mut Cluster, ReferenceId, RevokerId); 5] = [
        |_, _, _| {},
        |cluster, reference, _| _ = cluster.start_call(reference, OutgoingCall::default()),
        |cluster, reference, _| _ = cluster.endpoints[CALLER].reference(reference).poll_host_clock(),
        |cluster, _, revoker| cluster.endpoints[CALLER].revoke(revoker),
        |cluster, _, _| {
            let uri = Uri::new(&NodeKey::from_bytes([HOST as u8; 32]), "object", [create_address(HOST).into()]);
            cluster.endpoints[CALLER].connect(&uri);
        },
    ];
    for (index, demand) in demands.into_iter().enumerate() {
        let (mut cluster, reference) = create_cluster();
        let revoker = cluster.endpoints[CALLER].create_revoker();
        cluster.sign_gift(&Gift { revokers: vec![revoker], ..reference.into() });
        cluster.hand_over();
        cluster.run_for(MILLISECOND);
        demand(&mut cluster, reference, revoker);
        cluster.run_for(MILLISECOND);
        assert_eq!(Cluster::has_restore_request(&mut cluster), index > 0, "demand {index}");
        cluster.run_for(SECOND);
        assert!(
            Cluster::has_restore_request(&mut cluster) && cluster.get_counters(HOST).handshakes_resumed == 1,
            "demand {index}"
        );
    }
}
