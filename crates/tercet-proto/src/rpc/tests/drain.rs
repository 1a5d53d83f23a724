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
