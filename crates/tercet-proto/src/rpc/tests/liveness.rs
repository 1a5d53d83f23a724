//! What holders learn of a host that is silent, restarts or drains.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

impl Network {
    /// Issues, redeems and releases certificates of `reference` for at least `duration`.
    fn run_handoffs(&mut self, reference: ReferenceId, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let certificate = self.issue_certificate(reference);
            self.redeem_and_release(certificate);
        }
    }

    fn redeem_and_release(&mut self, certificate: Certificate) {
        let gift = self.endpoints[CALLEE].redeem(certificate);
        self.run_for(SECOND / 20);
        self.endpoints[CALLEE].reference(gift).release();
        self.run_for(SECOND / 20);
    }

    /// Passes a reference of `CALLER` to `CALLEE` in a call.
    fn give_reference(&mut self, reference: ReferenceId) -> ReferenceId {
        let (inbox, mut call) = (self.obtain_reference(CALLER, CALLEE), OutgoingCall::default());
        call.message.references.push(reference.into());
        self.endpoints[CALLER].reference(inbox).start_call(call).unwrap();
        self.take_request(CALLEE).unwrap().message.references[0]
    }

    fn restart_host(&mut self, addresses: Vec<Address>) {
        let key = NodeKey::from_bytes([HOST as u8; 32]);
        self.endpoints[HOST] = Endpoint::new(key, addresses, Config::default(), [9; 32], self.now).unwrap();
    }
}

#[test]
fn learn_from_a_recipient_that_the_host_has_restarted() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.run_for(SECOND);
    network.restart_host(vec![create_address(HOST).into()]);
    let gift = network.give_reference(reference);
    assert_eq!(
        network.endpoints[CALLEE].reference(gift).watch_state(),
        ReferenceState::Failed(ReferenceError::HostRestarted)
    );
    let expected = ReferenceState::Broken(ReferenceError::Session(SessionError::Reset));
    assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), expected);
}

#[test]
fn suspect_a_silent_host_within_three_seconds_of_giving_it_out() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.run_for(SECOND);
    network.isolated = Some(HOST);
    network.give_reference(reference);
    assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Healthy);
    network.run_for(Duration::from_millis(2800));
    assert!(matches!(network.take_events(CALLER)[..], [Event::ReferenceChanged(id)] if id == reference));
    assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Suspect);

    network.isolated = None;
    network.run_for(5 * SECOND);
    assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Healthy);
}

#[test]
fn probe_a_silent_host_at_the_end_of_a_chain_of_unconfirmed_gifts() {
    [Duration::ZERO, SECOND].into_iter().for_each(check_probe_after_two_hops);
}

/// `delay` precedes the second hop.
fn check_probe_after_two_hops(delay: Duration) {
    let mut network = Network::new(&Config::default());
    let own_reference = network.obtain_reference(CALLEE, HOST);
    let (inbox, giver_id) = (network.obtain_reference(CALLER, CALLER), network.endpoints[CALLER].0.tables.node.id);
    let Poll::Ready(Ok(certificate)) = network.endpoints[CALLEE].issue_certificate(&own_reference.into(), giver_id)
    else {
        panic!("`own_reference` is not confirmed");
    };
    network.isolated = Some(HOST);
    // `CALLER` passes the gift to itself first, and so forwards the report of an earlier hop.
    let mut call = OutgoingCall::default();
    call.message.references.push(network.endpoints[CALLER].redeem(certificate).into());
    network.endpoints[CALLER].reference(inbox).start_call(call).unwrap();
    let gift = network.take_request(CALLER).unwrap().message.references[0];
    network.run_for(delay);
    network.give_reference(gift);
    network.run_for(3 * SECOND);
    assert_eq!(network.endpoints[CALLEE].reference(own_reference).watch_state(), ReferenceState::Suspect);
}

#[test]
fn break_the_references_of_a_silent_host_no_later_than_a_stall_explains() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.run_until(|network| network.find_next_deadline().unwrap().0 > network.now + 7 * SECOND);
    network.isolated = Some(HOST);
    // The node is idle until its renewal, and misses that by 2.5 to 5 s.
    let start = network.now;
    network.set_time(start + 12 * SECOND);
    network.run_for(10 * SECOND);
    network.run_until(|network| {
        matches!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Broken(_))
    });
    assert!((72..76).contains(&(network.now - start).as_secs()), "{:?}", network.now - start);
}

#[test]
fn move_a_lookup_from_a_silent_session_to_a_new_one() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let uri = network.publish_object(HOST);
    network.isolated = Some(HOST);
    let lookup = network.endpoints[CALLER].connect(&uri);
    network.run_for(2 * SECOND);
    assert_ne!(network.find_route(lookup).session, network.find_route(reference).session);

    network.endpoints[CALLER].reference(lookup).release();
    network.run_for(Duration::ZERO);
    assert_eq!(network.endpoints[CALLER].statistics().session_count, 1, "the unused handshake continues");
}

#[test]
fn report_a_revocation_timeout_and_complete_the_revocation_later() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let (reference, revoker) = (network.obtain_reference(CALLER, HOST), network.endpoints[CALLER].create_revoker());
    let (gift, recipient) = (Gift { revokers: vec![revoker], ..reference.into() }, NodeId::from_bytes([9; 32]));
    assert!(network.endpoints[CALLER].issue_certificate(&gift, recipient).is_ready());
    let timeout_error = ReferenceError::RevocationTimeout { timeout: config.handoff_timeout };
    for (isolated, expected) in [(Some(HOST), Err(timeout_error)), (None, Ok(()))] {
        network.isolated = isolated;
        network.endpoints[CALLER].revoke(revoker);
        network.run_for(config.handoff_timeout);
        assert!(matches!(&network.take_events(CALLER)[..], [Event::Revoked { result, .. }] if *result == expected));
    }
}

#[test]
fn redeem_in_the_session_of_a_host_that_cannot_be_dialled() {
    let mut network = Network::new(&Config::default());
    network.restart_host(Vec::new());
    network.obtain_reference(HOST, CALLEE);
    let (inbox, mut call) = (network.obtain_reference(HOST, CALLER), OutgoingCall::default());
    call.message.references.push(network.endpoints[HOST].create_object(Default::default()).1.into());
    network.endpoints[HOST].reference(inbox).start_call(call).unwrap();
    let reference = network.take_request(CALLER).unwrap().message.references[0];

    let gift = network.give_reference(reference);
    network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap();
    assert_eq!(network.take_request(HOST).unwrap().message.payload, [1]);
}

#[test]
fn drain_until_each_issued_certificate_is_released_or_expired() {
    let config = Config::default();
    for is_redeemed in [true, false] {
        let mut network = Network::new(&config);
        let reference = network.obtain_reference(CALLER, HOST);
        let certificate = network.issue_certificate(reference);
        network.endpoints[HOST].start_drain();
        network.run_for(config.certificate_ttl / 2);
        assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Draining);
        assert_eq!(network.endpoints[HOST].remote_reference_count(), 1);
        if is_redeemed {
            let gift = network.endpoints[CALLEE].redeem(certificate);
            network.run_for(SECOND);
            assert_eq!(network.endpoints[CALLEE].reference(gift).watch_state(), ReferenceState::Draining);
            network.endpoints[CALLEE].reference(gift).release();
        } else {
            network.run_for(config.certificate_ttl / 2);
        }
        network.run_for(SECOND);
        assert_eq!(network.endpoints[HOST].remote_reference_count(), 0);
    }
}

#[test]
fn finish_a_drain_despite_an_expired_unredeemed_certificate() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    network.issue_certificate(reference);
    network.run_handoffs(reference, 2 * config.certificate_ttl);
    network.endpoints[HOST].start_drain();
    network.run_for(SECOND);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 0);

    let certificate = network.issue_certificate(reference);
    network.run_handoffs(reference, config.certificate_ttl / 2);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 1);
    network.redeem_and_release(certificate);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 0);
}

#[test]
fn drain_under_load_until_the_unredeemed_certificate_expires() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    network.run_handoffs(reference, 2 * config.certificate_ttl);
    let expiry = network.issue_certificate(reference).claims.expiry();
    network.run_handoffs(reference, config.certificate_ttl / 2);
    network.endpoints[HOST].start_drain();
    assert!(!network.endpoints[HOST].is_drained());
    network.run_for(Duration::ZERO);
    while network.now < expiry {
        assert_eq!(network.endpoints[HOST].remote_reference_count(), 1, "{:?} before expiry", expiry - network.now);
        network.run_handoffs(reference, SECOND / 10);
    }
    network.run_for(expiry + config.certificate_ttl / 16 - network.now);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 0);
}

#[test]
fn keep_a_revocation_until_a_certificate_from_a_fast_clock_expires() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let (reference, revoker) = (network.obtain_reference(CALLER, HOST), network.endpoints[CALLER].create_revoker());
    let (mut certificate, session) = (network.issue_certificate(reference), network.find_route(reference).session);
    let clock_error = 4 * config.certificate_ttl;
    certificate.claims.issued_at = certificate.claims.issued_at + clock_error;
    certificate.claims.revokers.push(revoker);
    network.endpoints[CALLER].0.update_session(session, |session| {
        certificate.mac = certificate.claims.compute_mac(&session.context.peer.info().unwrap().issuing_key);
    });
    network.send_frame(
        CALLER,
        session,
        &ExportFrame::Revoke { revoker, last_expiry: certificate.claims.expiry(), serials: Default::default() },
    );
    network.run_for(clock_error);

    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.run_for(SECOND);
    assert_eq!(
        network.endpoints[CALLEE].reference(gift).watch_state(),
        ReferenceState::Failed(ReferenceError::Revoked)
    );
}

#[test]
fn exclude_the_wait_behind_a_giver_from_the_queueing_delay() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.endpoints[CALLER].reference(reference).start_call(create_call(vec![1])).unwrap();
    let (blocker, gift) = (network.take_request(HOST).unwrap(), network.give_reference(reference));
    network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![2])).unwrap();
    assert!(network.take_request(HOST).is_none());

    let expected = network.now;
    network.endpoints[HOST].request(blocker.id).finish(Ok(OutgoingMessage::default()));
    assert_eq!(network.take_request(HOST).unwrap().arrived_at, expected);
}

#[test]
fn hand_off_at_once_after_a_suspend_has_stopped_the_hosts_clock() {
    let config = Config::default();
    let mut network = Network::new(&config);
    let reference = network.obtain_reference(CALLER, HOST);
    network.run_for(SECOND);
    (network.isolated, network.clock_lags[HOST]) = (Some(HOST), 50 * SECOND);
    network.run_for(50 * SECOND);
    network.isolated = None;
    network
        .run_until(|network| network.endpoints[CALLER].reference(reference).watch_state() == ReferenceState::Healthy);

    let certificate = network.issue_certificate(reference);
    assert_eq!(certificate.claims.issued_at - network.endpoints[HOST].0.transport.now, Duration::ZERO);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap();
    assert_eq!(network.take_request(HOST).unwrap().message.payload, [1]);
}

#[test]
fn correct_the_hosts_clock_after_a_suspend_that_caused_no_suspicion() {
    check_clock_after_suspend(SECOND, 4 * SECOND, 5 * SECOND);
    // The giver's estimate is still verified after so short a silence.
    check_clock_after_suspend(Duration::ZERO, SECOND * 3 / 2, SECOND * 8 / 5);
}

fn check_clock_after_suspend(start_delay: Duration, clock_lag: Duration, silence: Duration) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.run_for(start_delay);
    network.clock_lags[HOST] = clock_lag;
    network.run_for(silence);
    // The host's first packet has no echo, and its frame needs no answer, since it names an unknown reference.
    let frame = crate::rpc::frame::ImportFrame::RequestAccept(crate::rpc::ids::ReferenceNumber(1000));
    network.endpoints[HOST].0.update_all_sessions(|session| _ = session.context.send(&frame));
    network.run_for(SECOND / 2);

    let certificate = network.issue_certificate(reference);
    assert_eq!(certificate.claims.issued_at - network.endpoints[HOST].0.transport.now, Duration::ZERO);
}

#[test]
fn drain_until_a_gift_that_has_no_certificate_yet_is_redeemed() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let unsent_gift = network.endpoints[CALLER].lend_gift(reference.into(), None);
    network.endpoints[HOST].start_drain();
    network.run_for(SECOND);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 1);
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLER].release_gift(unsent_gift);
    network.run_for(SECOND);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 1);
    network.redeem_and_release(certificate);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 0);
}

/// Stops the host's clock for `pause`, and gives its object away before the giver has noticed.
fn give_after_clock_stop(pause: Duration) -> (Network, ReferenceId) {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.obtain_reference(CALLEE, HOST);
    (network.isolated, network.clock_lags[HOST]) = (Some(HOST), pause);
    network.run_for(pause);
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.endpoints[CALLEE].reference(gift).start_call(create_call(vec![1])).unwrap();
    (network, gift)
}

#[test]
fn report_no_failed_handoff_whose_call_a_stopped_clock_lets_start() {
    let (mut network, gift) = give_after_clock_stop(Duration::ZERO);
    let (recipient, mut datagram) = (&mut network.endpoints[CALLEE], Vec::new());
    while recipient.poll_event().is_some() {}
    recipient.poll_datagram(&mut datagram, 1).unwrap();
    network.clock_lags[HOST] = 14 * SECOND;
    network.run_for(14 * SECOND);
    let state = network.endpoints[CALLEE].reference(gift).watch_state();

    network.endpoints[HOST].handle_datagram(create_address(CALLEE), &mut datagram);
    assert!(network.endpoints[HOST].poll_request().is_some(), "the host's clock does not show the pause");
    assert!(matches!(state, ReferenceState::Broken(ReferenceError::HandoffTimeout { .. })), "{state:?}");
}

#[test]
fn report_a_failed_handoff_that_has_sent_no_call() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    network.isolated = Some(HOST);
    let certificate = network.issue_certificate(reference);
    let gift = network.endpoints[CALLEE].redeem(certificate);
    network.run_for(Config::default().handoff_timeout);
    assert!(matches!(network.endpoints[CALLEE].reference(gift).watch_state(), ReferenceState::Failed(_)));
}

#[test]
fn accept_a_certificate_whose_giver_has_not_noticed_that_the_hosts_clock_was_stopped() {
    let (mut network, gift) = give_after_clock_stop(50 * SECOND);
    network.isolated = None;
    network.run_for(3 * SECOND);
    assert_eq!(network.endpoints[CALLEE].reference(gift).poll_ready(), Poll::Ready(Ok(())));
}
