//! Restorations of old references, and of as many as the limits allow.

use super::restoration::Cluster;
use super::*;
use crate::config::KIB;

const SECOND: Duration = Duration::from_secs(1);

impl Cluster {
    /// Returns `count` new references to the persistent object.
    pub fn look_up_object(&mut self, holder: usize, count: usize) -> Vec<ReferenceId> {
        let uri = Uri::new(&NodeKey::from_bytes([HOST as u8; 32]), "object", [create_address(HOST).into()]);
        let look_up = |_| {
            let id = self.endpoints[holder].connect(&uri);
            self.run_for(SECOND / 1000);
            id
        };
        (0..count).map(look_up).collect()
    }

    /// Loads objects until no holder asks for one.
    fn finish_all_loads(&mut self) {
        self.run_until(Cluster::has_restore_request);
        while self.finish_loads() > 0 {}
    }

    #[track_caller]
    fn assert_healthy(&mut self, holder: usize, references: &[ReferenceId]) {
        references.iter().for_each(|&id| assert_eq!(self.get_state(holder, id), ReferenceState::Healthy));
        self.endpoints.iter_mut().for_each(|endpoint| endpoint.audit().unwrap());
    }
}

#[test]
fn renew_the_tokens_of_a_session_that_has_replaced_its_first_reference() {
    let config = Config { restore_token_lifetime: 8 * SECOND, ..Config::default() };
    let (mut cluster, first) = Cluster::new(&config);
    let mut references = cluster.look_up_object(CALLER, 2);
    cluster.endpoints[CALLER].reference(first).release();
    cluster.run_for(SECOND);
    references.extend(cluster.look_up_object(CALLER, 1));
    cluster.run_for(20 * SECOND);
    cluster.hand_over();
    cluster.finish_all_loads();
    cluster.assert_healthy(CALLER, &references);
}

#[test]
fn renew_and_restore_more_tokens_than_the_limit_of_a_sessions_frames_holds() {
    let config =
        Config { restore_token_lifetime: 40 * SECOND, max_buffered_bytes_per_peer: 256 * KIB, ..Config::default() };
    let (mut cluster, _) = Cluster::new(&config);
    let references = cluster.look_up_object(CALLER, 6000);
    // No acknowledgement arrives at the start of a renewal.
    cluster.unreachable = Some(CALLER);
    cluster.run_for(6 * SECOND);
    cluster.unreachable = None;
    cluster.run_for(50 * SECOND);
    cluster.assert_healthy(CALLER, &references);
    cluster.suspend_holders(false);
    cluster.stop_host();
    cluster.restart_host(&config);
    cluster.finish_all_loads();
    cluster.assert_healthy(CALLER, &references);
}

#[test]
fn count_a_holders_lower_token_lifetime_from_the_stop_of_its_host() {
    for outage in [5 * SECOND, 10 * SECOND] {
        let holder = Config { restore_token_lifetime: 8 * SECOND, ..Config::default() };
        let (mut cluster, reference) = Cluster::with_configs([holder, Config::default(), Config::default()]);
        cluster.run_for(100 * SECOND);
        cluster.suspend_holders(false);
        cluster.stop_host();
        cluster.rejected = Some(HOST);
        cluster.run_for(outage);
        cluster.restart_host(&Config::default());
        cluster.run_for(SECOND);
        cluster.finish_loads();
        match cluster.get_state(CALLER, reference) {
            ReferenceState::Broken(ReferenceError::RestoreTimeout { timeout, .. }) => assert!(timeout < outage),
            state => assert_eq!((state, outage), (ReferenceState::Healthy, 5 * SECOND)),
        }
    }
}

#[test]
fn count_a_restoration_once_and_until_its_load_has_ended() {
    let config = Config { max_references: 120, ..Config::default() };
    let (mut cluster, _) = Cluster::new(&config);
    let references = cluster.look_up_object(CALLER, 99);
    cluster.restart_host(&config);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.endpoints[HOST].statistics().counters.tokens_refused, 0);
    references[50..].iter().for_each(|&id| cluster.endpoints[CALLER].reference(id).release());
    cluster.run_for(SECOND);
    assert_eq!(cluster.endpoints[HOST].statistics().hosted_reference_count, 100);
    assert_eq!(cluster.finish_loads(), 100);
    cluster.assert_healthy(CALLER, &references[..50]);
    assert_eq!(cluster.endpoints[HOST].list_peers()[0].hosted_reference_count, 51);
}

#[test]
fn repeat_a_restoration_that_exceeds_max_references() {
    let (mut cluster, first) = Cluster::new(&Config::default());
    cluster.endpoints[CALLER].reference(first).release();
    let references = cluster.look_up_object(CALLER, 40);
    cluster.restart_host(&Config { max_references: 30, ..Config::default() });
    cluster.finish_all_loads();
    let (waiting, restored): (Vec<_>, Vec<_>) =
        references.into_iter().partition(|&id| cluster.get_state(CALLER, id) == ReferenceState::Restoring);
    assert!(waiting.len() >= 10, "{} references wait", waiting.len());
    restored.into_iter().for_each(|id| cluster.endpoints[CALLER].reference(id).release());
    cluster.finish_all_loads();
    cluster.assert_healthy(CALLER, &waiting);
}

#[test]
fn restore_the_tokens_of_several_generations_in_one_session() {
    let (mut cluster, first) = Cluster::new(&Config::default());
    let mut references = vec![first];
    references.extend(cluster.look_up_object(CALLER, 600));
    for _ in 0..2 {
        cluster.hand_over();
        cluster.run_for(SECOND);
        assert!(cluster.finish_loads() < 300);
    }
    cluster.hand_over();
    cluster.run_for(SECOND);
    cluster.finish_all_loads();
    cluster.assert_healthy(CALLER, &references);
    assert_eq!(cluster.endpoints[HOST].statistics().counters.handshakes_completed, 1);
}

#[test]
fn request_the_object_of_a_called_reference_before_those_of_idle_ones() {
    let (mut cluster, first) = Cluster::new(&Config::default());
    let references = cluster.look_up_object(CALLER, 600);
    cluster.hand_over();
    cluster.run_for(SECOND);
    let count_events = |cluster: &mut Cluster| {
        let events = cluster.take_events(HOST);
        let request_count = events.iter().filter(|event| matches!(event, Event::RestoreRequested(_))).count();
        (request_count, events.iter().filter(|event| matches!(event, Event::LoadExpedited(_))).count())
    };
    assert_eq!(count_events(&mut cluster), (256, 0));
    for (reference, expected) in [(references[599], (1, 1)), (first, (0, 1)), (first, (0, 0))] {
        cluster.start_call(reference, OutgoingCall::default());
        assert_eq!(count_events(&mut cluster), expected);
    }
}

#[test]
fn break_the_queued_references_of_an_evicted_holder() {
    let (mut cluster, _) = Cluster::new(&Config::default());
    let references = cluster.look_up_object(CALLER, 600);
    cluster.hand_over();
    cluster.run_for(SECOND);
    let holder = cluster.endpoints[CALLER].0.tables.node.id;
    cluster.endpoints[HOST].evict(holder);
    cluster.run_for(SECOND);
    let expected = ReferenceState::Broken(ReferenceError::Session(SessionError::Evicted));
    assert!(references.into_iter().all(|id| cluster.get_state(CALLER, id) == expected));
    assert_eq!(cluster.endpoints[CALLER].statistics().retained_session_count, 0);
}

/// K460.
#[test]
#[should_panic(expected = "left: Restoring")]
fn restore_a_holder_that_has_obtained_its_references_while_the_host_had_more_room() {
    let config = Config { max_references: 400, ..Config::default() };
    let (mut cluster, reference) = Cluster::new(&config);
    let gifts = Vec::from_iter((0..200).map(|_| cluster.give_reference(&reference.into())));
    let object = cluster.create_object();
    let uri = cluster.endpoints[HOST].publish("other", object.into()).unwrap();
    let lookups = [(); 130].map(|()| cluster.endpoints[CALLER].connect(&uri));
    cluster.run_for(SECOND);
    assert!(lookups.iter().all(|&id| cluster.get_state(CALLER, id) == ReferenceState::Healthy));
    assert!(gifts.iter().all(|&id| cluster.get_state(CALLEE, id) == ReferenceState::Healthy));
    cluster.restart_host(&config);
    cluster.isolated = Some(CALLEE);
    cluster.finish_all_loads();
    cluster.isolated = None;
    cluster.finish_all_loads();
    cluster.assert_healthy(CALLEE, &gifts);
}
