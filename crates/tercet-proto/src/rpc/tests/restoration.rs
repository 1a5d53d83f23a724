//! The times, loads and races of restorations. `crates/tercet/tests/persistence` has the rules on real processes.

use std::sync::Arc;

use super::*;
use crate::memory::Resource;
use crate::rpc::holder::operations::gifts;
use crate::rpc::persistence::MIN_WAITER_LIMIT;
use crate::rpc::tables::HolderMessage;

const SECOND: Duration = Duration::from_secs(1);

/// A network whose `HOST` has a state directory.
#[derive(derive_more::Deref, derive_more::DerefMut)]
pub(super) struct Cluster {
    #[deref]
    #[deref_mut]
    network: Network,
    pub state: Arc<StoredState>,
    file: Vec<u8>,
    start_count: u8,
}

fn open_state(
    file: Option<&[u8]>,
    config: &Config,
    now: Time,
    record: Option<&HandoverRecord>,
) -> (Arc<StoredState>, Vec<u8>) {
    let state = StoredState::open(
        file.map(|file| crate::StateFile::new(file, b"identity")).as_ref(),
        &NodeKey::from_bytes([HOST as u8; 32]),
        config,
        Entropy::from_seed([0; 32]),
    );
    let state = Arc::new(state.unwrap());
    record.inspect(|record| _ = state.use_reserved_generation(record));
    let mut file = Vec::new();
    state.poll_write(now).unwrap().apply_to(&mut file);
    (state, file)
}

impl Cluster {
    /// Also returns `CALLER`'s reference to a persistent object.
    pub fn new(config: &Config) -> (Self, ReferenceId) {
        Self::with_configs([config; 3].map(Config::clone))
    }

    pub fn with_configs(configs: [Config; 3]) -> (Self, ReferenceId) {
        let (state, file) = open_state(None, &configs[HOST], Time::ZERO, None);
        let mut network = Network::with_configs(configs);
        network.endpoints[HOST].set_stored_state(state.clone());
        let mut cluster = Self { network, state, file, start_count: 0 };
        let object = cluster.create_object();
        let mut classes = GiftClasses::default();
        classes.allow_classes(cluster.endpoints[HOST].0.tables.config.traffic_classes.keys().cloned().collect());
        let uri =
            cluster.endpoints[HOST].publish("object", Gift { classes: Some(classes.into()), ..object.into() }).unwrap();
        let reference = cluster.endpoints[CALLER].connect(&uri);
        cluster.run_for(SECOND);
        (cluster, reference)
    }

    pub fn create_object(&mut self) -> ReferenceId {
        self.endpoints[HOST].create_persistent_object(Default::default(), 1.into()).unwrap().1
    }

    pub fn restart_host(&mut self, config: &Config) {
        self.replace_host(config, None);
    }

    pub fn replace_host(&mut self, config: &Config, record: Option<&HandoverRecord>) {
        self.start_count += 1;
        (self.state, self.file) = open_state(Some(&self.file), config, self.now, record);
        let (key, addresses) = (NodeKey::from_bytes([HOST as u8; 32]), vec![create_address(HOST).into()]);
        let mut endpoint =
            Endpoint::new(key, addresses, config.clone(), [100 + self.start_count; 32], self.now).unwrap();
        endpoint.set_stored_state(self.state.clone());
        (self.endpoints[HOST], self.requests[HOST], self.events[HOST]) = (endpoint, VecDeque::new(), Vec::new());
        (self.rejected, self.isolated) = (None, None);
    }

    pub fn write_state(&mut self, is_durable: bool) {
        let write = self.state.poll_write(self.now).unwrap();
        if is_durable {
            write.apply_to(&mut self.file);
        }
        self.endpoints[HOST].finish_state_write(write, is_durable);
    }

    pub fn has_restore_request(network: &mut Network) -> bool {
        network.events[HOST].iter().any(|event| matches!(event, Event::RestoreRequested(_)))
    }

    /// Returns the number of restorations.
    pub fn finish_loads(&mut self) -> usize {
        let (object, mut count) = (self.create_object(), 0);
        for event in self.take_events(HOST) {
            if let Event::RestoreRequested(request) = event {
                self.endpoints[HOST].finish_restoration(*request, Ok(object));
                count += 1;
            }
        }
        self.run_for(SECOND / 10);
        count
    }

    /// Returns `CALLEE`'s confirmed gift.
    pub fn give_reference(&mut self, gift: &Gift) -> ReferenceId {
        let recipient = self.endpoints[CALLEE].0.tables.node.id;
        let Poll::Ready(Ok(certificate)) = self.endpoints[CALLER].issue_certificate(gift, recipient) else { panic!() };
        let id = self.endpoints[CALLEE].redeem(certificate);
        self.run_for(SECOND / 100);
        id
    }

    pub fn get_state(&mut self, holder: usize, reference: ReferenceId) -> ReferenceState {
        self.endpoints[holder].reference(reference).watch_state()
    }

    pub fn is_revocation_confirmed(&mut self) -> bool {
        self.take_events(CALLER).iter().any(|event| matches!(event, Event::Revoked { result: Ok(()), .. }))
    }
}

#[test]
fn find_a_restarted_host_quickly_and_send_it_little_while_it_is_down() {
    for is_port_closed in [true, false] {
        for outage in [3, 30, 90, 600].map(Duration::from_secs) {
            let (mut cluster, reference) = Cluster::new(&Config::default());
            (cluster.rejected, cluster.isolated) = if is_port_closed { (Some(HOST), None) } else { (None, Some(HOST)) };
            cluster.start_call(reference, OutgoingCall::default());
            cluster.run_for(outage / 2);
            let count_sent = |cluster: &Cluster| {
                (cluster.endpoints[CALLER].statistics().counters.bytes_sent, cluster.dial_counts[CALLER] as u64)
            };
            let (earlier_bytes, earlier_dials) = count_sent(&cluster);
            cluster.run_for(outage / 2);
            let ((byte_count, dial_count), seconds) = (count_sent(&cluster), outage.as_secs().div_ceil(2));
            cluster.restart_host(&Config::default());
            let delay = cluster.run_until(Cluster::has_restore_request);
            let rates = ((byte_count - earlier_bytes) / seconds, (dial_count - earlier_dials) as f64 / seconds as f64);
            let case = format!(
                "closed port: {is_port_closed}, outage: {outage:?}, delay: {delay:?}, bytes and dials a second: {rates:?}"
            );
            assert!(delay <= (SECOND * 5 / 4).max(outage / 50) && rates.0 <= 200 && rates.1 <= 1.0, "{case}");
            assert_eq!((cluster.finish_loads(), cluster.get_state(CALLER, reference)), (1, ReferenceState::Healthy));
        }
    }
}

#[test]
fn follow_a_name_to_the_successor_and_send_no_handshake_to_a_host_that_is_only_silent() {
    let (mut cluster, unnamed) = Cluster::new(&Config::default());
    cluster.endpoints[CALLER].reference(unnamed).release();
    cluster.named_endpoint = Some(HOST);
    let uri = Uri::new(&NodeKey::from_bytes([HOST as u8; 32]), "object", ["host.test:1".parse().unwrap()]);
    let reference = cluster.endpoints[CALLER].connect(&uri);
    cluster.run_for(SECOND * 5 / 2);
    cluster.unreachable = Some(CALLER);
    let call = cluster.start_call(reference, OutgoingCall::default());
    cluster.run_for(5 * SECOND);
    let Counters { packets_dropped, tickets_rejected, .. } = cluster.endpoints[HOST].statistics().counters;
    assert_eq!(
        (packets_dropped, tickets_rejected, cluster.get_state(CALLER, reference)),
        (0, 0, ReferenceState::Suspect)
    );

    cluster.restart_host(&Config::default());
    cluster.endpoints.swap(HOST, CALLEE);
    (cluster.named_endpoint, cluster.isolated, cluster.unreachable) = (Some(CALLEE), Some(HOST), None);
    cluster.run_for(SECOND * 2 / 3);
    let object = cluster.endpoints[CALLEE].create_persistent_object(Default::default(), 1.into()).unwrap().1;
    let Some(Event::RestoreRequested(request)) = cluster.events[CALLEE].pop() else { panic!("expected a restoration") };
    cluster.endpoints[CALLEE].finish_restoration(*request, Ok(object));
    cluster.answer_requests(CALLEE);
    assert_eq!((cluster.find_outcome(call), cluster.endpoints[CALLEE].session_count()), (Some(Ok(())), 1));
}

#[test]
fn repeat_a_restoration_slowly_while_the_successor_has_no_room() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    cluster.restart_host(&Config { max_sessions: 1, ..Config::default() });
    cluster.obtain_reference(CALLEE, HOST);
    cluster.start_call(reference, OutgoingCall::default());
    cluster.run_for(10 * SECOND);
    let Counters { handshakes_completed, .. } = cluster.endpoints[CALLER].statistics().counters;
    assert!((2..=21).contains(&handshakes_completed), "{handshakes_completed} handshakes in 10 s");
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Restoring);
}

#[test]
fn forget_a_restoration_whose_references_and_revokers_are_released() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    let revoker = cluster.endpoints[CALLER].create_revoker();
    cluster.give_reference(&Gift { revokers: vec![revoker], ..reference.into() });
    cluster.rejected = Some(HOST);
    cluster.run_for(80 * SECOND);
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Restoring);
    cluster.endpoints[CALLER].reference(reference).release();
    cluster.endpoints[CALLER].release_revoker(revoker);
    cluster.run_for(60 * SECOND);
    let statistics = Statistics { counters: Counters::default(), ..cluster.endpoints[CALLER].statistics() };
    assert_eq!((statistics, cluster.endpoints[CALLER].0.tables.restorations.entries.len()), (Statistics::default(), 0));
}

#[test]
fn send_the_waiting_calls_to_a_host_that_was_only_cut_off() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    cluster.rejected = Some(HOST);
    cluster.start_call(reference, create_call(vec![1]));
    cluster.run_for(3 * SECOND);
    let waiting = cluster.start_call(reference, create_call(vec![2]));
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Restoring);
    cluster.rejected = None;
    cluster.run_for(3 * SECOND);
    let payloads = cluster.answer_requests(HOST).into_iter().flat_map(|request| request.message.payload);
    assert_eq!((payloads.collect(), cluster.find_outcome(waiting)), (vec![1, 2], Some(Ok(()))));
    assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Healthy);
}

#[test]
fn lose_no_call_that_follows_a_silence_and_delay_it_by_one_round_trip() {
    for has_restarted in [false, true] {
        let (mut cluster, reference) = Cluster::new(&Config::default());
        if has_restarted {
            cluster.restart_host(&Config::default());
        }
        cluster.run_for(SECOND + SECOND / 10);
        let call = cluster.start_call(reference, OutgoingCall::default());
        // This network has no delay.
        cluster.run_for(Duration::ZERO);
        assert_eq!((cluster.requests[HOST].is_empty(), cluster.finish_loads()), (has_restarted, has_restarted.into()));
        cluster.answer_requests(HOST);
        assert_eq!(cluster.find_outcome(call), Some(Ok(())));
    }
}

#[test]
fn stop_transmitting_to_a_silent_host_soon_after_a_missing_acknowledgement() {
    for has_restarted in [false, true] {
        let (mut cluster, reference) = Cluster::new(&Config::default());
        cluster.isolated = Some(HOST);
        let calls = Vec::from_iter((0..100).map(|_| {
            let call = cluster.start_call(reference, OutgoingCall::default());
            cluster.run_for(SECOND / 100);
            call
        }));
        if has_restarted {
            cluster.restart_host(&Config::default());
        }
        cluster.isolated = None;
        cluster.run_for(SECOND);
        cluster.finish_loads();
        cluster.answer_requests(HOST);
        let lost_count = calls.into_iter().filter(|&call| cluster.find_outcome(call) != Some(Ok(()))).count();
        assert_eq!(lost_count, if has_restarted { 11 } else { 0 });
    }
}

#[test]
fn carry_withheld_calls_in_the_wormhole_of_a_gift() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    cluster.cut = Some([CALLER, HOST]);
    cluster.run_for(3 * SECOND);
    cluster.start_call(reference, create_call(vec![1]));
    cluster.run_for(3 * SECOND);
    let gift = cluster.give_reference(&reference.into());
    assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Healthy);
    assert_eq!(cluster.take_request(HOST).unwrap().message.payload, [1]);
}

#[test]
fn confirm_a_revocation_only_once_a_write_has_succeeded() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    let revoker = cluster.endpoints[CALLER].create_revoker();
    let gift = cluster.give_reference(&Gift { revokers: vec![revoker], ..reference.into() });
    cluster.cut = Some([CALLEE, HOST]);
    cluster.endpoints[CALLER].revoke(revoker);
    assert!(!cluster.is_revocation_confirmed());
    cluster.write_state(false);
    assert!(!cluster.is_revocation_confirmed());
    cluster.write_state(true);
    assert!(cluster.is_revocation_confirmed());
    cluster.cut = None;
    cluster.restart_host(&Config::default());
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Broken(ReferenceError::Revoked));
}

#[test]
fn give_every_revocation_a_result_while_the_disk_lags() {
    for count in [MIN_WAITER_LIMIT, MIN_WAITER_LIMIT + 1] {
        let (mut cluster, reference) = Cluster::new(&Config { max_logged_revocations: 1, ..Config::default() });
        let recipient = cluster.endpoints[CALLEE].0.tables.node.id;
        for _ in 0..count {
            let revoker = cluster.endpoints[CALLER].create_revoker();
            let gift = Gift { revokers: vec![revoker], ..reference.into() };
            assert!(matches!(cluster.endpoints[CALLER].issue_certificate(&gift, recipient), Poll::Ready(Ok(_))));
            cluster.endpoints[CALLER].revoke(revoker);
        }
        cluster.run_for(SECOND);
        cluster.write_state(true);
        cluster.run_for(SECOND);
        let events = cluster.take_events(CALLER);
        let is_confirmed = count == MIN_WAITER_LIMIT;
        let is_expected =
            |event: &&Event| matches!(event, Event::Revoked { result, .. } if result.is_ok() == is_confirmed);
        assert_eq!(events.iter().filter(is_expected).count(), count);
    }
}

#[test]
fn revoke_a_reference_whose_object_is_loading() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    let revoker = cluster.endpoints[CALLER].create_revoker();
    let gift = cluster.give_reference(&Gift { revokers: vec![revoker], ..reference.into() });
    cluster.restart_host(&Config::default());
    cluster.run_for(15 * SECOND);
    cluster.endpoints[CALLEE].reference(gift).start_call(OutgoingCall::default()).unwrap();
    cluster.endpoints[CALLER].revoke(revoker);
    cluster.run_for(SECOND);
    cluster.write_state(true);
    assert!(cluster.is_revocation_confirmed());
    assert_eq!(cluster.finish_loads(), 2);
    assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Broken(ReferenceError::Revoked));
    assert!(cluster.take_request(HOST).is_none());
}

#[test]
fn renew_more_tokens_than_one_step_holds_and_restore_them_under_their_giver() {
    let config = Config { restore_token_lifetime: 40 * SECOND, ..Config::default() };
    let (mut cluster, reference) = Cluster::new(&config);
    let gifts = Vec::from_iter((0..200).map(|_| cluster.give_reference(&reference.into())));
    cluster.run_for(100 * SECOND);
    cluster.restart_host(&config);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.finish_loads(), 201);
    assert!(gifts.into_iter().all(|gift| cluster.get_state(CALLEE, gift) == ReferenceState::Healthy));
    let giver = cluster.endpoints[CALLER].0.tables.node.id;
    let (_, session) = cluster.endpoints[HOST].0.sessions.find_live(giver).next().unwrap();
    assert_eq!(session.peer.quota().unwrap().usage(Resource::References), 201);
}

#[test]
fn close_an_idle_session_in_spite_of_frequent_renewals() {
    let (mut cluster, reference) = Cluster::new(&Config { restore_token_lifetime: 4 * SECOND, ..Config::default() });
    cluster.endpoints[CALLER].reference(reference).release();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.endpoints[HOST].session_count(), 0);
}

#[test]
fn request_no_load_for_the_token_of_another_holder() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    let gift = cluster.give_reference(&reference.into());
    let stolen = cluster.endpoints[CALLER].0.tables.references[reference].token.as_ref().unwrap().bytes.clone();
    cluster.endpoints[CALLEE].0.tables.references[gift].token.as_mut().unwrap().bytes = stolen;
    cluster.restart_host(&Config::default());
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.finish_loads(), 1);
    assert_eq!(cluster.get_state(CALLEE, gift), ReferenceState::Broken(ReferenceError::RestoreRefused));
}

#[test]
fn fail_an_unsent_gift_behind_a_call_that_the_predecessor_has_dropped() {
    let (mut cluster, reference) = Cluster::new(&Config::default());
    let call = cluster.start_call(reference, OutgoingCall::default());
    cluster.endpoints[CALLER].call(call).mark_awaited();
    let request = cluster.take_request(HOST).unwrap();
    let gift = gifts::fence_gift(&mut cluster.endpoints[CALLER].0.tables, reference.into());
    cluster.endpoints[HOST].request(request.id).finish(Err(RequestError::UnknownMethod));
    cluster.run_for(SECOND);
    cluster.restart_host(&Config::default());
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.finish_loads(), 1);
    assert!(matches!(
        gifts::poll_gift(&cluster.endpoints[CALLER].0.tables, &gift),
        Poll::Ready(Err(ReferenceError::CallDropped))
    ));
    let later = cluster.give_reference(&reference.into());
    assert_eq!(cluster.get_state(CALLEE, later), ReferenceState::Healthy);
}

#[test]
fn repeat_a_restoration_whose_load_fails_until_its_token_expires() {
    let (config, error) = (
        Config { restore_token_lifetime: 100 * SECOND, ..Config::default() },
        ReferenceError::LoadFailed("full".into()),
    );
    for (outage, max_load_count) in [(SECOND / 20, 1), (20 * SECOND, 14), (100 * SECOND, 36)] {
        let (mut cluster, reference) = Cluster::new(&config);
        cluster.restart_host(&config);
        cluster.endpoints[CALLER]
            .0
            .tables
            .outbox
            .broadcast(|| HolderMessage::ProbeHost(NodeKey::from_bytes([HOST as u8; 32]).id()));
        cluster.run_until(Cluster::has_restore_request);
        let (end, mut load_count) = (cluster.now + outage, 0);
        cluster.start_call(reference, OutgoingCall::default());
        while cluster.now < end {
            for event in std::mem::take(&mut cluster.events[HOST]) {
                if let Event::RestoreRequested(request) = event {
                    cluster.endpoints[HOST].finish_restoration(*request, Err(error.clone()));
                    load_count += 1;
                }
            }
            cluster.run_for(SECOND / 20);
        }
        assert!((1..=max_load_count).contains(&load_count), "{load_count} loads in {outage:?}");
        if outage == config.restore_token_lifetime {
            assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Broken(error.clone()));
            continue;
        }
        assert_eq!(cluster.get_state(CALLER, reference), ReferenceState::Restoring);
        assert!(cluster.run_until(Cluster::has_restore_request) < 7 * SECOND);
        assert_eq!((cluster.finish_loads(), cluster.answer_requests(HOST).len()), (1, 1));
    }
}
