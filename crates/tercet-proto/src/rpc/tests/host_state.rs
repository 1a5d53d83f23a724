//! What gifts, grants and revocations cost their host.

use std::mem::take;

use super::*;
use crate::config::KIB;
use crate::rpc::lifecycle::Phase;
use crate::rpc::tables::STEP_SIZE;

const SECOND: Duration = Duration::from_secs(1);

impl Network {
    /// Issues a certificate from `CALLER` to `CALLEE` that `revoker` ends.
    fn issue_revocable_certificate(&mut self, reference: ReferenceId, revoker: RevokerId) -> Certificate {
        let [giver, recipient, _] = &mut self.endpoints;
        let gift = Gift { revokers: vec![revoker], ..reference.into() };
        let Poll::Ready(result) = giver.issue_certificate(&gift, recipient.0.tables.node.id) else {
            panic!("`reference` is not confirmed");
        };
        result.unwrap()
    }

    /// Returns the gift at `CALLEE`. Its revoker is released.
    fn give_revocable(&mut self, reference: ReferenceId) -> ReferenceId {
        let revoker = self.endpoints[CALLER].create_revoker();
        let certificate = self.issue_revocable_certificate(reference, revoker);
        self.endpoints[CALLER].release_revoker(revoker);
        self.endpoints[CALLEE].redeem(certificate)
    }

    /// Replaces a node by a new process, whose key is derived from `key_seed`.
    fn restart_node(&mut self, index: usize, key_seed: u8) {
        let (key, addresses) = (NodeKey::from_bytes([key_seed; 32]), vec![create_address(index).into()]);
        self.endpoints[index] = Endpoint::new(key, addresses, Config::default(), [!key_seed; 32], self.now).unwrap();
    }

    fn redeem_at_callee(&mut self, certificate: Certificate) -> ReferenceState {
        let gift = self.endpoints[CALLEE].redeem(certificate);
        self.run_for(SECOND);
        self.endpoints[CALLEE].reference(gift).watch_state()
    }

    fn count_healthy_gifts(&mut self, gifts: &[ReferenceId]) -> usize {
        let is_healthy = |&gift| self.endpoints[CALLEE].reference(gift).watch_state() == ReferenceState::Healthy;
        gifts.iter().map(is_healthy).filter(|&is_healthy| is_healthy).count()
    }
}

fn create_small_network() -> Network {
    let host_config = Config { max_buffered_bytes_per_peer: 64 * KIB, ..Config::default() };
    Network::with_configs([Config::default(), Config::default(), host_config])
}

#[test]
fn revoke_many_gifts_in_bounded_steps() {
    for is_giver_closed in [false, true] {
        let mut network = Network::new(&Config::default());
        let (reference, revoker) = (network.obtain_reference(CALLER, HOST), network.endpoints[CALLER].create_revoker());
        let certificates: Vec<_> = (0..2000).map(|_| network.issue_revocable_certificate(reference, revoker)).collect();
        certificates.into_iter().for_each(|certificate| _ = network.endpoints[CALLEE].redeem(certificate));
        network.run_for(SECOND);
        let mut counts = vec![network.endpoints[HOST].remote_reference_count()];
        assert_eq!(counts, [2000]);
        network.endpoints[CALLER].revoke(revoker);
        while counts.last() > Some(&0) {
            assert!(!network.events[CALLER].iter().any(|event| matches!(event, Event::Revoked { result: Ok(_), .. })));
            if is_giver_closed && counts.last() < Some(&2000) && network.endpoints[CALLER].phase() == Phase::Running {
                network.endpoints[CALLER].close();
            }
            let (deadline, index) = network.find_next_deadline().unwrap();
            assert!(deadline < Time::ZERO + 2 * SECOND, "{:?} gifts are not revoked", counts.last());
            network.set_time(deadline);
            network.poll_endpoint(index);
            counts.push(network.endpoints[HOST].remote_reference_count());
        }
        let step_size = counts.windows(2).map(|pair| pair[0] - pair[1]).max().unwrap();
        assert!(step_size <= 3 * STEP_SIZE, "one step revoked {step_size} gifts");
        let events = network.take_events(CALLER);
        assert!(is_giver_closed || events.iter().any(|event| matches!(event, Event::Revoked { result: Ok(()), .. })));
    }
}

#[test]
fn defer_the_scan_of_a_long_queue_when_a_gift_behind_it_ends() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    (0..10_000).for_each(|_| _ = network.start_call(reference, OutgoingCall::default()));
    let gift = network.give_revocable(reference);
    network.run_for(SECOND);
    network.endpoints[CALLEE].reference(gift).release();
    network.run_for(SECOND / 100);
    let (giver, number) = (network.endpoints[CALLER].0.tables.node.id, network.find_route(reference).number);
    let (_, session) = network.endpoints[HOST].0.sessions.find_live(giver).next().unwrap();
    let scan_at = session.exports.get(number).unwrap().timer.deadline().unwrap();
    assert!((network.now..network.now + SECOND / 10).contains(&scan_at), "the next scan is at {scan_at:?}");
}

#[test]
fn accept_more_revocable_gifts_than_a_sessions_buffer_limit_covers() {
    let mut network = create_small_network();
    let reference = network.obtain_reference(CALLER, HOST);
    let gifts: Vec<_> = (0..2000).map(|_| network.give_revocable(reference)).collect();
    network.run_for(SECOND);
    assert_eq!(network.count_healthy_gifts(&gifts), 2000);
}

#[test]
fn refuse_only_revocable_gifts_when_their_revokers_fill_the_node() {
    let host_config =
        Config { max_buffered_bytes: 1024 * KIB, max_buffered_bytes_per_peer: 64 * KIB, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let (reference, mut gifts) = (network.obtain_reference(CALLER, HOST), Vec::new());
    for _ in 0..80 {
        gifts.extend((0..100).map(|_| network.give_revocable(reference)));
        network.run_for(SECOND / 100);
    }
    assert!((1000..4000).contains(&network.count_healthy_gifts(&gifts)));
    let certificate = network.issue_certificate(reference);
    assert_eq!(network.redeem_at_callee(certificate), ReferenceState::Healthy);
}

#[test]
fn forget_the_revokers_of_released_gifts_during_a_burst() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    for _ in 0..100 {
        let gifts: Vec<_> = (0..100).map(|_| network.give_revocable(reference)).collect();
        network.run_for(SECOND / 100);
        gifts.into_iter().for_each(|gift| network.endpoints[CALLEE].reference(gift).release());
    }
    let byte_count = network.endpoints[HOST].statistics().buffered_bytes;
    assert!(byte_count < 256 * KIB, "buffered_bytes = {byte_count}");
}

#[test]
fn keep_a_session_and_its_revocations_when_their_records_exceed_the_limit() {
    let mut network = create_small_network();
    let (reference, mut certificates) = (network.obtain_reference(CALLER, HOST), Vec::new());
    let plain_certificate = network.issue_certificate(reference);
    for _ in 0..4000 {
        // The other revokers stand for those of other hosts' gifts.
        let [revoker, ..] = [(); 64].map(|()| network.endpoints[CALLER].create_revoker());
        certificates.push(network.issue_revocable_certificate(reference, revoker));
        network.endpoints[CALLER].revoke(revoker);
    }
    network.run_for(SECOND);
    assert_eq!(network.endpoints[CALLER].reference(reference).watch_state(), ReferenceState::Healthy);
    assert!(network.endpoints[HOST].statistics().buffered_bytes < 80 * KIB);
    assert_eq!(network.redeem_at_callee(certificates.remove(0)), ReferenceState::Failed(ReferenceError::Revoked));
    let state = network.redeem_at_callee(certificates.pop().unwrap());
    assert!(matches!(state, ReferenceState::Failed(ReferenceError::Limit(_))), "{state:?}");
    assert_eq!(network.redeem_at_callee(plain_certificate), ReferenceState::Healthy);
    let later_gift = network.give_revocable(reference);
    network.run_for(SECOND);
    assert_eq!(network.count_healthy_gifts(&[later_gift]), 1);
}

#[test]
fn drain_without_waiting_for_a_revoked_certificate() {
    let mut network = Network::new(&Config::default());
    let (reference, revoker) = (network.obtain_reference(CALLER, HOST), network.endpoints[CALLER].create_revoker());
    let mut issue_revoked = |count| (0..count).map(|_| network.issue_revocable_certificate(reference, revoker)).last();
    let revoked_certificate = issue_revoked(100).unwrap();
    let live_certificate = network.issue_certificate(reference);
    network.issue_revocable_certificate(reference, revoker);
    network.endpoints[CALLER].revoke(revoker);
    network.endpoints[HOST].start_drain();
    network.run_for(SECOND);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 1);
    let gift = network.endpoints[CALLEE].redeem(live_certificate);
    network.run_for(SECOND);
    network.endpoints[CALLEE].reference(gift).release();
    network.run_for(SECOND);
    assert_eq!(network.endpoints[HOST].remote_reference_count(), 0);
    assert_eq!(network.redeem_at_callee(revoked_certificate), ReferenceState::Failed(ReferenceError::Revoked));
}

#[test]
fn void_the_certificates_of_an_evicted_giver_whose_session_has_ended() {
    let mut network = Network::new(&Config::default());
    let reference = network.obtain_reference(CALLER, HOST);
    let certificate = network.issue_certificate(reference);
    network.endpoints[CALLER].close();
    network.run_for(SECOND);
    let giver = network.endpoints[CALLER].0.tables.node.id;
    network.endpoints[HOST].evict(giver);
    assert_eq!(network.redeem_at_callee(certificate), ReferenceState::Failed(ReferenceError::InvalidCertificate));
}

#[test]
fn keep_a_session_whose_placeholders_resolve_at_once() {
    let caller_config = Config { max_buffered_bytes_per_peer: 256 * KIB, ..Config::default() };
    let mut network = Network::with_configs([caller_config, Config::default(), Config::default()]);
    let (recipient, uri) = (network.obtain_reference(CALLER, CALLEE), network.publish_object(HOST));
    network.isolated = Some(HOST);
    let reference = network.endpoints[CALLER].connect(&uri);
    let mut gifts = Vec::new();
    for _ in 0..10 {
        let message = OutgoingMessage { references: vec![reference.into(); 400], ..OutgoingMessage::default() };
        network.start_call(recipient, OutgoingCall { message, ..OutgoingCall::default() });
        gifts.extend(network.answer_requests(CALLEE).into_iter().flat_map(|request| request.message.references));
    }
    network.isolated = None;
    network.run_for(5 * SECOND);
    assert_eq!(network.endpoints[CALLER].reference(recipient).watch_state(), ReferenceState::Healthy);
    assert_eq!(network.count_healthy_gifts(&gifts), 4000);
}

#[test]
fn keep_a_givers_share_of_references_among_invented_identities() {
    let host_config = Config { max_references: 2000, ..Config::default() };
    let mut network = Network::with_configs([Config::default(), Config::default(), host_config]);
    let (_, object) = network.endpoints[HOST].create_object(Default::default());
    let [uri, other_uri] = ["a", "b"].map(|name| network.endpoints[HOST].publish(name, object.into()).unwrap());
    let reference = network.endpoints[CALLER].connect(&uri);
    network.run_for(SECOND);
    for (seed, lookup_count) in (10..60).map(|seed| (seed, if seed == 10 { 2000 } else { 40 })) {
        network.restart_node(CALLEE, seed);
        (0..lookup_count).for_each(|_| _ = network.endpoints[CALLEE].connect(&uri));
        network.run_for(SECOND / 10);
    }
    network.restart_node(CALLEE, 60);
    let certificates: Vec<_> = (0..10).map(|_| network.issue_certificate(reference)).collect();
    let mut gifts: Vec<_> = certificates.into_iter().map(|value| network.endpoints[CALLEE].redeem(value)).collect();
    network.run_for(SECOND);
    assert_eq!(network.count_healthy_gifts(&gifts), 10);
    network.restart_node(CALLEE, 61);
    gifts = (0..100).map(|_| network.endpoints[CALLEE].connect(&other_uri)).collect();
    network.run_for(SECOND);
    assert_eq!(network.count_healthy_gifts(&gifts), 100);
}

fn create_partitioned_host(config: Config) -> (Vec<Endpoint>, Uri) {
    let (key, addresses, entropy) =
        (NodeKey::from_bytes([1; 32]), vec![create_address(HOST).into()], Entropy::from_seed([1; 32]));
    let mut partitions = Endpoint::new_partitioned(key, addresses, config, entropy, Time::ZERO, 8).unwrap();
    let (_, object) = partitions[0].create_object(Default::default());
    let uri = partitions[0].publish("object", object.into()).unwrap();
    (partitions, uri)
}

/// Creates a node whose key is derived from its `port`.
fn start_lookup(port: usize, uri: &Uri) -> (Endpoint, ReferenceId) {
    let seed = [port as u8; 32];
    let mut client = Endpoint::new(NodeKey::from_bytes(seed), Vec::new(), Config::default(), seed, Time::ZERO).unwrap();
    let reference = client.connect(uri);
    (client, reference)
}

fn poll_datagrams(endpoint: &mut Endpoint) -> Vec<(Transmit, Vec<u8>)> {
    endpoint.handle_timeout();
    while endpoint.poll_event().is_some() {}
    endpoint.run_handshakes();
    let mut datagram = Vec::new();
    std::iter::from_fn(|| Some((endpoint.poll_datagram(&mut datagram, 1)?, take(&mut datagram)))).collect()
}

fn deliver_datagrams(client: &mut Endpoint, port: usize, partitions: &mut [Endpoint]) {
    for (_, mut datagram) in poll_datagrams(client) {
        let index = select_partition(&datagram, partitions.len()).unwrap();
        partitions[index].handle_datagram(create_address(port), &mut datagram);
    }
}

#[test]
fn limit_the_queued_handshakes_of_all_partitions_together() {
    let (mut partitions, uri) = create_partitioned_host(Config { max_queued_handshakes: 16, ..Config::default() });
    (10..110).for_each(|port| deliver_datagrams(&mut start_lookup(port, &uri).0, port, &mut partitions));
    let queued_count: usize = partitions.iter().map(|partition| partition.statistics().queued_handshake_count).sum();
    assert_eq!(queued_count, 16);
}

/// Exchanges datagrams and messages between `client` and the partitions of a host, without advancing the time.
fn exchange_with_partitions(client: &mut Endpoint, port: usize, partitions: &mut [Endpoint]) {
    for _ in 0..10 {
        deliver_datagrams(client, port, partitions);
        for index in 0..partitions.len() {
            for (transmit, mut datagram) in poll_datagrams(&mut partitions[index]) {
                if transmit.destination == create_address(port) {
                    client.handle_datagram(create_address(HOST), &mut datagram);
                }
            }
            while let Some((target, message)) = partitions[index].poll_partition_message() {
                partitions[target].handle_partition_message(message);
            }
        }
    }
}

#[test]
fn limit_the_sessions_of_all_partitions_together() {
    for holds_references in [true, false] {
        let (mut partitions, uri) = create_partitioned_host(Config { max_sessions: 8, ..Config::default() });
        let mut success_count = 0;
        for port in 10..50 {
            let (mut client, reference) = start_lookup(port, &uri);
            exchange_with_partitions(&mut client, port, &mut partitions);
            success_count += usize::from(client.reference(reference).watch_state() == ReferenceState::Healthy);
            if !holds_references {
                client.reference(reference).release();
                exchange_with_partitions(&mut client, port, &mut partitions);
            }
        }
        let session_count: usize = partitions.iter().map(|partition| partition.list_peers().len()).sum();
        assert!(session_count <= 8, "session_count = {session_count}");
        assert_eq!(success_count, if holds_references { 8 } else { 40 });
    }
}

/// Redeems a certificate 28 s after its giver has issued it, 50 s into a partition.
fn redeem_certificate_from_partition(is_giver_restarted: bool, is_published: bool) -> ReferenceState {
    let mut network = Network::new(&Config::default());
    let (_, object) = network.endpoints[HOST].create_object(Default::default());
    let uri = network.endpoints[HOST].publish("object", object.into()).unwrap();
    network.endpoints[HOST].reference(object).release();
    let reference = network.endpoints[CALLER].connect(&uri);
    // The host pings only a session that its initiator has confirmed.
    network.run_for(20 * SECOND);
    network.start_call(reference, OutgoingCall::default());
    network.answer_requests(HOST);
    if !is_published {
        network.endpoints[HOST].unpublish("object");
    }
    network.isolated = Some(CALLER);
    network.run_for(50 * SECOND);
    let certificate = network.issue_certificate(reference);
    if is_giver_restarted {
        network.restart_node(CALLER, CALLER as u8);
        network.isolated = None;
    }
    network.run_for(28 * SECOND);
    network.redeem_at_callee(certificate)
}

#[test]
fn honor_a_certificate_that_a_giver_issued_in_a_partition_before_its_restart() {
    assert_eq!(redeem_certificate_from_partition(true, false), ReferenceState::Healthy);
}

#[test]
fn honor_a_certificate_that_a_giver_issued_in_a_partition_before_its_lease_expired() {
    assert_eq!(redeem_certificate_from_partition(false, true), ReferenceState::Healthy);
}

#[test]
fn drop_the_object_of_a_dead_holder_within_the_lease_and_one_ttl_whenever_it_restarts() {
    let config = Config::default();
    for restart_s in [0, 25, 45, 62, 66, 69, 75] {
        let mut network = Network::new(&config);
        let (_, object) = network.endpoints[HOST].create_object(Default::default());
        let uri = network.endpoints[HOST].publish("object", object.into()).unwrap();
        network.endpoints[HOST].reference(object).release();
        let reference = network.endpoints[CALLER].connect(&uri);
        network.run_for(20 * SECOND);
        network.start_call(reference, OutgoingCall::default());
        network.answer_requests(HOST);
        network.endpoints[HOST].unpublish("object");
        network.isolated = Some(CALLER);
        network.run_for(restart_s * SECOND);
        network.restart_node(CALLER, CALLER as u8);
        network.isolated = None;
        network.run_for(config.lease_duration + config.certificate_ttl + SECOND - restart_s * SECOND);
        assert_eq!(network.endpoints[HOST].statistics().object_count, 0, "restart_s = {restart_s}");
    }
}

/// A known limit (`journal/bugs/certificates-drain/certificate-of-cut-giver.md`).
#[test]
#[should_panic(expected = "Failed(InvalidCertificate)")]
fn honor_a_certificate_from_a_partition_for_an_object_that_only_its_giver_held() {
    assert_eq!(redeem_certificate_from_partition(false, false), ReferenceState::Healthy);
}

#[test]
fn apply_every_rule_to_the_certificates_of_a_giver_whose_lease_has_expired() {
    for is_revoked in [false, true] {
        let mut network = Network::new(&Config::default());
        let (_, object) = network.endpoints[HOST].create_object(Default::default());
        let (host, giver_id) = (&mut network.endpoints[HOST], NodeKey::from_bytes([CALLER as u8; 32]).id());
        let revoker = host.create_revoker();
        let gift = Gift { grant: Grant::new().methods(["get"]), revokers: vec![revoker], ..object.into() };
        let Poll::Ready(Ok(certificate)) = host.issue_certificate(&gift, giver_id) else { panic!("`object` is local") };
        // The giver never calls its gift, and so never accepts it.
        let reference = network.endpoints[CALLER].redeem(certificate);
        network.run_for(SECOND);
        network.isolated = Some(CALLER);
        network.run_for(60 * SECOND);
        let [first, second] = [(); 2].map(|()| network.issue_certificate(reference));
        network.run_for(20 * SECOND);
        assert_eq!(network.endpoints[HOST].statistics().hosted_reference_count, 1);

        let gift = network.endpoints[CALLEE].redeem(first.clone());
        network.endpoints[CALLEE].reference(gift).start_call(OutgoingCall::default()).unwrap();
        let is_refusal = |event: &Event| {
            matches!(
                event,
                Event::CallEnded { result: Err(CallError::NotExecuted(RejectReason::NotGranted { .. })), .. }
            )
        };
        assert!(network.take_events(CALLEE).iter().any(is_refusal));
        assert_eq!(network.redeem_at_callee(first), ReferenceState::Failed(ReferenceError::AlreadyRedeemed));
        let mut expected = ReferenceState::Healthy;
        if is_revoked {
            network.endpoints[HOST].revoke(revoker);
            expected = ReferenceState::Failed(ReferenceError::Revoked);
        }
        assert_eq!(network.redeem_at_callee(second), expected);
        network.run_for(20 * SECOND);
        assert_eq!(network.endpoints[HOST].statistics().retained_session_count, 0);
    }
}

#[test]
fn forget_the_revocations_of_an_ended_session_although_they_had_no_room() {
    let mut network = create_small_network();
    let reference = network.obtain_reference(CALLER, HOST);
    let session = network.find_route(reference).session;
    for _ in 0..4000 {
        let ([revoker, ..], serials) =
            ([(); 64].map(|()| network.endpoints[CALLER].create_revoker()), Default::default());
        network.send_frame(CALLER, session, &ExportFrame::Revoke { revoker, last_expiry: Time::MAX, serials });
    }
    network.run_for(SECOND);
    assert!((1000..4000).contains(&network.endpoints[HOST].statistics().certificate_record_count));
    network.endpoints[CALLER].close();
    network.run_for(120 * SECOND);
    let statistics = network.endpoints[HOST].statistics();
    assert_eq!([statistics.retained_session_count, statistics.buffered_bytes], [0, 0]);
}
