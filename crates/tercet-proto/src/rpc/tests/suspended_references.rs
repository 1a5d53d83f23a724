//! What a reference keeps, and what it gives up, between its host's session and that of the successor.

use super::restoration::Cluster;
use super::*;
use crate::config::MIB;
use crate::rpc::holder::operations::gifts;

const SECOND: Duration = Duration::from_secs(1);

/// Returns `count` references of `CALLER`.
fn create_cluster(config: &Config, count: usize) -> (Cluster, Vec<ReferenceId>) {
    let (mut cluster, first) = Cluster::new(config);
    let mut references = vec![first];
    references.extend(cluster.look_up_object(CALLER, count - 1));
    (cluster, references)
}

impl Cluster {
    /// Makes a call that the host drops. `make_gift` runs before it does.
    fn drop_call<T>(&mut self, reference: ReferenceId, make_gift: impl FnOnce(&mut Self) -> T) -> T {
        let call = self.start_call(reference, OutgoingCall::default());
        self.endpoints[CALLER].call(call).mark_awaited();
        let (request, gift) = (self.take_request(HOST).unwrap(), make_gift(self));
        self.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
        self.run_for(SECOND / 10);
        gift
    }

    /// Like [`Self::drop_call`], for a call that runs.
    fn complete_call<T>(&mut self, reference: ReferenceId, make_gift: impl FnOnce(&mut Self) -> T) -> T {
        self.start_call(reference, OutgoingCall::default());
        let gift = make_gift(self);
        self.answer_requests(HOST);
        gift
    }
}

#[test]
fn count_withheld_calls_against_the_limits_of_the_peer_and_the_node() {
    let config = Config { max_buffered_bytes_per_peer: MIB, ..Config::default() };
    let (mut cluster, references) = create_cluster(&config, 20);
    cluster.suspend_holders(false);
    cluster.stop_host();
    cluster.rejected = Some(HOST);
    // A failed handshake reuses the slot of a removed session.
    cluster.run_for(3 * SECOND);
    let start_call = |&reference: &ReferenceId| {
        cluster.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; MIB / 256])).is_ok()
    };
    let count = references.iter().cycle().take(1000).map(start_call).filter(|&is_accepted| is_accepted).count();
    cluster.run_for(SECOND);
    let buffered_bytes = cluster.endpoints[CALLER].statistics().buffered_bytes;
    assert!(
        (200..=320).contains(&count) && buffered_bytes >= count * MIB / 256,
        "{count} calls, {buffered_bytes} bytes"
    );
    cluster.endpoints[CALLER].audit().unwrap();

    cluster.restart_host(&config);
    cluster.run_until(Cluster::has_restore_request);
    cluster.endpoints[CALLER].audit().unwrap();
    cluster.finish_loads();
    assert_eq!(cluster.answer_requests(HOST).len(), count);
    let Statistics { buffered_bytes, retained_session_count, .. } = cluster.endpoints[CALLER].statistics();
    assert_eq!((buffered_bytes, retained_session_count), (0, 0));
}

#[test]
fn wake_a_reference_that_has_waited_for_its_peers_capacity_across_a_restart() {
    let (mut cluster, references) =
        create_cluster(&Config { max_buffered_bytes_per_peer: MIB, ..Config::default() }, 3);
    cluster.suspend_holders(true);
    for &reference in references[1..].iter().cycle().take(1000) {
        _ = cluster.endpoints[CALLER].reference(reference).start_call(create_call(vec![0; MIB / 256]));
    }
    cluster.start_call(references[0], OutgoingCall::default());
    assert!(cluster.endpoints[CALLER].reference(references[0]).poll_capacity().is_pending());
    cluster.hand_over();
    let mut has_capacity = false;
    let mut poll_after_event = |cluster: &mut Cluster| {
        let is_changed = |event: &Event| matches!(event, Event::ReferenceChanged(id) if *id == references[0]);
        if cluster.take_events(CALLER).iter().any(is_changed) {
            has_capacity = cluster.endpoints[CALLER].reference(references[0]).poll_capacity().is_ready();
        }
        cluster.endpoints[CALLER].audit().unwrap();
        has_capacity
    };
    assert!(!poll_after_event(&mut cluster));
    cluster.finish_loads();
    assert!(!poll_after_event(&mut cluster));
    cluster.answer_requests(HOST);
    assert!(poll_after_event(&mut cluster));
}

#[test]
fn dial_the_successor_at_the_holders_session_limit() {
    let configs = [Config { max_sessions: 1, ..Config::default() }, Config::default(), Config::default()];
    let (mut cluster, reference) = Cluster::with_configs(configs);
    cluster.hand_over();
    cluster.run_until(Cluster::has_restore_request);
    cluster.finish_loads();
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Healthy);
}

#[test]
fn fail_only_the_unsent_gifts_that_require_a_dropped_call() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    let fence = |cluster: &mut Cluster| gifts::fence_gift(&mut cluster.endpoints[CALLER].0.tables, reference.into());
    let before = cluster.complete_call(reference, fence);
    let first_dependent = cluster.drop_call(reference, fence);
    let between = cluster.complete_call(reference, fence);
    let second_dependent = cluster.drop_call(reference, fence);
    cluster.hand_over();
    cluster.run_for(SECOND);
    cluster.finish_loads();
    let tables = &cluster.endpoints[CALLER].0.tables;
    let errors = [before, first_dependent, between, second_dependent]
        .map(|gift| gifts::poll_gift(tables, &gift).map(Result::err));
    let dropped = Some(ReferenceError::CallDropped);
    assert_eq!(errors, [None, dropped.clone(), None, dropped].map(Poll::Ready));
}

#[test]
fn refuse_only_the_inherited_certificates_that_require_a_dropped_call() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    let sign = |cluster: &mut Cluster| cluster.sign_gift(&reference.into());
    let first_dependent = cluster.drop_call(reference, sign);
    let between = cluster.complete_call(reference, sign);
    let second_dependent = cluster.drop_call(reference, sign);
    cluster.hand_over();
    cluster.hand_over();
    let errors =
        [first_dependent, between, second_dependent].map(|certificate| cluster.redeem_certificate(&certificate).err());
    assert_eq!(errors, [Some(ReferenceError::CallDropped), None, Some(ReferenceError::CallDropped)]);
}

#[test]
fn end_the_wait_for_the_hosts_clock_with_its_session() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    let session = cluster.find_route(reference).session;
    // This network has no slow round trip, which would start that wait.
    cluster.endpoints[CALLER].0.tables.references[reference].awaits_host_clock = true;
    cluster.endpoints[CALLER].0.update_link(session, |link| link.fail(SessionError::Reset));
    cluster.endpoints[CALLER].audit().unwrap();
    cluster.restart_host(&Config::default());
    cluster.run_until(Cluster::has_restore_request);
    cluster.finish_loads();
    assert!(cluster.endpoints[CALLER].reference(reference).poll_host_clock().is_ready());
}

#[test]
fn follow_the_advertised_address_of_a_host_that_has_started_the_session() {
    for address in ["host.test:1".parse().unwrap(), Address::from(create_address(CALLEE))] {
        let (mut cluster, looked_up) = Cluster::new(&Config::default());
        cluster.endpoints[CALLER].reference(looked_up).release();
        cluster.run_for(60 * SECOND);
        let key = NodeKey::from_bytes([HOST as u8; 32]);
        cluster.endpoints[HOST] = Endpoint::new(key, vec![address], Config::default(), [9; 32], cluster.now).unwrap();
        let state = cluster.state.clone();
        cluster.endpoints[HOST].set_stored_state(state);
        let (callback, object) = (cluster.obtain_reference(HOST, CALLER), cluster.create_object());
        cluster.endpoints[HOST].reference(callback).start_call(create_gift_call(object.into())).unwrap();
        let reference = cluster.answer_requests(CALLER)[0].message.references[0];

        cluster.restart_host(&Config::default());
        cluster.endpoints.swap(HOST, CALLEE);
        (cluster.named_endpoint, cluster.isolated) = (Some(CALLEE), Some(HOST));
        cluster.start_call(reference, OutgoingCall::default());
        let delay = cluster.run_until(|network| network.endpoints[CALLEE].statistics().counters.tokens_accepted == 1);
        assert!(delay < 5 * SECOND, "{delay:?}");
    }
}

/// `HOST` gives `CALLEE` the promise of a call to `CALLER`, which returns the persistent object. Its `Resolve` overtakes the
/// refusal of `CALLER`.
#[test]
fn restore_the_gift_of_a_promise_whose_giver_hosts_the_result() {
    for refusal_step in 0..4 {
        let (mut cluster, stored) = Cluster::new(&Config::default());
        let (registry, inbox) = (cluster.obtain_reference(HOST, CALLER), cluster.obtain_reference(HOST, CALLEE));
        // These fill the window of the successor's session.
        cluster.look_up_object(CALLEE, 300);
        let create_promise = |cluster: &mut Cluster| {
            let call = OutgoingCall { returns_reference: true, ..OutgoingCall::default() };
            let promise = cluster.endpoints[HOST].reference(registry).start_call(call).unwrap().1.unwrap();
            (promise, cluster.take_request(CALLER).unwrap())
        };
        // Only a callee that has hosted its latest result gets the gifts of a promise.
        let request = create_promise(&mut cluster).1;
        cluster.return_new_object(CALLER, &request);
        let (promise, request) = create_promise(&mut cluster);
        cluster.cut = Some([CALLEE, CALLER]);
        cluster.endpoints[HOST].reference(inbox).start_call(create_gift_call(promise.into())).unwrap();
        let gift = cluster.answer_requests(CALLEE)[0].message.references[0];
        cluster.endpoints[CALLEE].reference(gift).start_call(create_call(vec![7])).unwrap();
        cluster.run_for(SECOND / 100);
        cluster.endpoints[CALLER].request(request.id).finish(Ok(create_gift_call(stored.into()).message));
        cluster.run_for(SECOND / 10);
        assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Pending);

        let mut payloads = Vec::new();
        let mut deliver_refusal = |cluster: &mut Cluster, step| {
            if step == refusal_step {
                cluster.cut = None;
                cluster.run_until(|network| network.endpoints[CALLEE].reference(gift).poll_ready().is_ready());
                cluster.endpoints[CALLEE].audit().unwrap();
                payloads.extend(cluster.answer_requests(HOST).into_iter().flat_map(|request| request.message.payload));
            }
        };
        deliver_refusal(&mut cluster, 0);
        cluster.suspend_holders(false);
        cluster.stop_host();
        deliver_refusal(&mut cluster, 1);
        cluster.restart_host(&Config::default());
        cluster.run_for(2 * SECOND);
        deliver_refusal(&mut cluster, 2);
        while cluster.finish_loads() > 0 {}
        deliver_refusal(&mut cluster, 3);
        payloads.extend(cluster.answer_requests(HOST).into_iter().flat_map(|request| request.message.payload));
        assert_eq!(
            (cluster.get_state(CALLEE, gift), payloads),
            (ReferenceState::Healthy, vec![7]),
            "step {refusal_step}"
        );
    }
}
