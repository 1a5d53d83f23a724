//! The public interface of a partition.

mod connection;
mod deliveries;
mod persistence;
mod reference;
mod request;
mod restart;
mod sockets;
mod stream;

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

pub use self::connection::ConnectionHandle;
pub use self::deliveries::Deliveries;
pub use self::persistence::WeakObject;
pub use self::reference::ReferenceHandle;
pub use self::request::RequestHandle;
pub use self::stream::StreamHandle;
use super::holder::operations::{calls, gifts, references, restorations, revocation};
use super::holder::{Capability, State};
use super::node::NodeState;
use super::partition::Partition;
use super::partition::giving::{issue_certificate, poll_gift};
use super::session::imports;
use super::tables::{STEP_SIZE, Tables};
use crate::address::{self, MAX_ADDRESS_BYTES, MAX_ADDRESSES};
use crate::handshake::{Handshakes, LocalNode};
use crate::io::SessionKey;
use crate::link::Transport;
use crate::transfer::{Direction, Transfers};
use crate::*;

/// The state of one node, or of one of its partitions.
///
/// The driver calls [`set_time`](Self::set_time) and then any other methods. Afterwards it drains, in this order,
/// [`poll_request`](Self::poll_request), [`poll_event`](Self::poll_event), [`poll_datagram`](Self::poll_datagram),
/// [`poll_io_event`](Self::poll_io_event) and [`poll_handshake`](Self::poll_handshake), and sleeps until
/// [`poll_timeout`](Self::poll_timeout). Running handlers before `poll_datagram` lets replies carry the
/// acknowledgements.
///
/// An ID is valid only in the endpoint that returned it. Methods may panic on an ID that the driver has released.
pub struct Endpoint(pub(super) Partition);

/// Time and outputs.
impl Endpoint {
    /// Creates a node of one partition, for simulations and tests. It is not secure: see [`Entropy::from_seed`].
    pub fn new(
        key: NodeKey,
        addresses: Vec<Address>,
        config: Config,
        seed: [u8; 32],
        now: Time,
    ) -> Result<Self, ConfigError> {
        Ok(Self::new_partitioned(key, addresses, config, Entropy::from_seed(seed), now, 1)?.remove(0))
    }

    /// Creates the partitions of a node that advertises `addresses`; with none, it cannot be dialled.
    /// `partition_count` is limited to the range from 1 to 255.
    pub fn new_partitioned(
        key: NodeKey,
        addresses: Vec<Address>,
        config: Config,
        mut entropy: Entropy,
        now: Time,
        partition_count: usize,
    ) -> Result<Vec<Self>, ConfigError> {
        config.validate()?;
        let classes = ClassTable::new(&config.traffic_classes)?;
        if !address::is_within_limits(&addresses) {
            let expected = format!("a list of at most {MAX_ADDRESSES} addresses and {MAX_ADDRESS_BYTES} bytes");
            return Err(ConfigError::InvalidValue { key: "advertise", value: format!("{addresses:?}"), expected });
        }
        let count = u8::try_from(partition_count.max(1)).unwrap_or(u8::MAX);
        let max_queued_handshakes = (config.max_queued_handshakes / usize::from(count)).max(1);
        let (link_mbit_per_s, config) = (config.link_mbit_per_s, Config { max_queued_handshakes, ..config });
        let local_node = Arc::new(LocalNode::new(key, addresses.clone(), Arc::new(config), &mut entropy));
        let mut first = Transport::new(Handshakes::new(local_node, 0, entropy), now);
        first.transfers = Transfers::new(&addresses, link_mbit_per_s);
        first.transfers.set_classes(&classes);
        let node = Arc::new(NodeState::new(first.handshakes.node.clone(), classes));
        let others: Vec<_> = (1..count).map(|index| first.create_partition(index)).collect();
        let transports = std::iter::once(first).chain(others).zip(0..count);
        Ok(transports.map(|(transport, index)| Self(Partition::new(transport, node.clone(), index, count))).collect())
    }

    /// Sets the filter that accepts or refuses a peer by its node ID, for all partitions. It runs in handshake jobs.
    pub fn set_peer_filter(&mut self, filter: PeerFilter) {
        *self.0.transport.handshakes.node.lock_filter() = Some(filter);
    }

    /// Sets the name that this node tells the holders of its references, for all partitions. Only the first call counts.
    pub fn set_name(&mut self, name: String) {
        _ = self.0.tables.node.name.set(name);
    }

    /// Advances the endpoint's clock. An earlier time is ignored.
    #[inline]
    pub fn set_time(&mut self, now: Time) {
        let transport = &mut self.0.transport;
        let elapsed = now.nanos_since(transport.now);
        transport.now = transport.now.max(now);
        (self.0.tables.now, self.0.tables.arrival_time) = (transport.now, transport.now);
        if elapsed > transport.min_stall {
            self.detect_stall(elapsed.into());
        }
    }

    /// Call it when the clock has advanced by `elapsed` in one step.
    #[inline(never)]
    fn detect_stall(&mut self, elapsed: Duration) {
        let (transport, now) = (&mut self.0.transport, self.0.tables.now);
        if let Some(deadline) = self.0.tables.timers.next_deadline()
            && now.nanos_since(deadline) > transport.min_stall
        {
            let stall = elapsed.min(now - deadline)..=elapsed;
            transport.resumed_at = now;
            for key in self.0.sessions.list_keys() {
                self.0.update_link(key, |link| link.schedule().map(|(link, _)| link.handle_stall(now, &stall)));
                self.0.with_session(key, |session| session.context.streams.handle_stall(now, *stall.start()));
            }
        }
    }

    /// Returns the next call whose handler must start now. Sessions are served round-robin, by time. It prefers the
    /// traffic classes with lower indexes, so a driver applies their weights with [`Endpoint::poll_class_request`].
    #[inline]
    pub fn poll_request(&mut self) -> Option<Request> {
        self.0.run_tasks();
        if self.has_ready_request() || !self.0.tables.bulk_methods.is_empty() { self.start_request(None) } else { None }
    }

    /// Like [`Endpoint::poll_request`], for one traffic class.
    pub fn poll_class_request(&mut self, class: ClassId) -> Option<Request> {
        self.0.run_tasks();
        self.start_request(Some(class))
    }

    /// Returns the traffic classes for which [`Endpoint::poll_class_request`] may return a request.
    pub fn poll_ready_classes(&mut self) -> ClassSet {
        self.0.run_tasks();
        self.resume_deferred_call();
        self.0.sessions.runnable_classes
    }

    /// Returns the node's traffic classes.
    pub fn get_classes(&self) -> &ClassTable {
        &self.0.tables.node.classes
    }

    #[inline]
    fn resume_deferred_call(&mut self) {
        let (now, bulk_methods) = (self.0.transport.now, &mut self.0.tables.bulk_methods);
        if !bulk_methods.is_empty()
            && let Some(key) = bulk_methods.poll_session(now, self.0.transport.outgoing_scheduler())
        {
            self.0.update_session(key, |session| session.dispatcher.resume_deferred_call(&mut session.context));
        }
    }

    fn start_request(&mut self, only_class: Option<ClassId>) -> Option<Request> {
        let mut request = None;
        loop {
            self.resume_deferred_call();
            let classes = self.0.sessions.runnable_classes;
            let class = only_class.or(classes.first()).filter(|&class| classes.contains(class))?;
            let Some(key) = self.0.sessions.select_runnable(self.0.transport.now, class) else { continue };
            self.0.update_session(key, |session| {
                session.dispatcher.start_call(&mut session.context, session.exports, class, &mut request)
            });
            if request.is_some() {
                return request;
            }
            self.0.run_tasks();
        }
    }

    /// Whether [`Endpoint::poll_request`] may return a request.
    #[inline]
    pub fn has_ready_request(&self) -> bool {
        self.0.sessions.has_runnable()
    }

    /// Does one step of the work with which every poll begins, such as sending the calls of one reference. Returns false
    /// if there was none. A driver that shares the endpoint can let other threads use it between the steps.
    #[inline]
    pub fn run_step(&mut self) -> bool {
        self.0.run_next_task()
    }

    /// Returns the next event for the application.
    pub fn poll_event(&mut self) -> Option<Event> {
        loop {
            if let Some(event) = self.poll_ready_event() {
                return Some(event);
            }
            match self.0.tables.outbox.sessions.pop() {
                Some(key) => _ = self.0.with_session(key, |session| session.advance()),
                None if self.0.tables.node.quota.is_wake_due() => self.0.wake_memory_waiters(),
                None => return None,
            }
        }
    }

    /// Like [`Endpoint::poll_event`], but leaves the bookkeeping of sessions to its next call. A driver uses this
    /// between the calls of a batch.
    #[inline]
    pub fn poll_ready_event(&mut self) -> Option<Event> {
        self.0.run_tasks();
        let tables = &mut self.0.tables;
        let Some(event) = tables.outbox.events.pop_front() else {
            return match tables.streams.pop_ready() {
                Some(stream) => Some(Event::StreamReady(stream)),
                None => tables.streams.pop_timings().map(|(stream, timings)| Event::StreamEnded { stream, timings }),
            };
        };
        // A call's ID is not reused, and an object is counted, until the driver has seen its last event.
        match event {
            Event::CallEnded { call, .. } => tables.calls.mark_polled(call),
            Event::ObjectReleased(_) => tables.node.objects.record_release(),
            _ => {}
        }
        Some(event)
    }

    /// Takes the next [`Event::StreamReady`] out of turn.
    pub fn poll_ready_stream(&mut self) -> Option<StreamId> {
        self.0.tables.streams.pop_ready()
    }

    /// Returns the next message for another partition, with that partition's index.
    pub fn poll_partition_message(&mut self) -> Option<(usize, PartitionMessage)> {
        self.0.tables.outbox.remote_messages.pop_front()
    }

    /// Accepts a message. Those of one partition must arrive in the order in which it returned them.
    pub fn handle_partition_message(&mut self, message: PartitionMessage) {
        self.0.tables.outbox.send(self.0.tables.outbox.partition, message.0);
    }

    /// Returns when to call [`Endpoint::handle_timeout`] and poll again. It is the current time if a poll has left work
    /// for an earlier one.
    pub fn poll_timeout(&mut self) -> Option<Time> {
        let now = self.0.tables.now;
        let has_work = self.0.is_pending() || self.0.transport.has_outputs() || self.0.sessions.has_runnable();
        // A timer that an earlier step has left is not late.
        if has_work { Some(now) } else { self.0.next_deadline().map(|time| time.max(now)) }
    }

    /// Handles the timers that are due. After a stall, read the sockets first.
    pub fn handle_timeout(&mut self) {
        self.0.run_timers(STEP_SIZE);
    }
}

/// References and gifts.
impl Endpoint {
    /// Starts the lookup of a published object. Calls wait until the host confirms it.
    pub fn connect(&mut self, uri: &Uri) -> ReferenceId {
        let id = references::create_reference(&mut self.0.tables, SessionKey::LOOPBACK, State::Promised);
        self.0.tables.references[id].handoff.capability = Some(Capability::Uri(Box::new(uri.clone())));
        references::start_handoff(&mut self.0.tables, id);
        id
    }

    /// Starts the redemption of a certificate.
    pub fn redeem(&mut self, certificate: Certificate) -> ReferenceId {
        let id = references::create_reference(&mut self.0.tables, SessionKey::LOOPBACK, State::Promised);
        references::set_certificate(&mut self.0.tables, id, certificate, None, None);
        id
    }

    /// Creates a reference on which every call fails with `error`.
    pub fn create_broken_reference(&mut self, error: ReferenceError) -> ReferenceId {
        references::create_reference(&mut self.0.tables, SessionKey::LOOPBACK, State::Failed(Box::new(error)))
    }

    /// Computes a certificate for `recipient`, once the reference is confirmed. It is also pending until
    /// [`ReferenceHandle::poll_host_clock`] is ready.
    pub fn issue_certificate(&mut self, gift: &Gift, recipient: NodeId) -> Poll<Result<Certificate, ReferenceError>> {
        let gift = gifts::fence_gift(&mut self.0.tables, gift.clone());
        // Earlier calls enter the message channel first, so that the wormhole can carry them.
        self.0.run_tasks();
        let route = poll_gift(&mut self.0, &gift);
        let result = route.map(|route| route.and_then(|_| issue_certificate(&mut self.0, &gift, recipient, true)));
        if result.is_ready() {
            self.0.update_context(self.0.tables.references[gift.gift.reference].peer, imports::probe_silent_host);
        }
        gifts::release_gift(&mut self.0.tables, gift);
        result.map_ok(|new| new.certificate)
    }

    /// Fixes the fence of a gift that another partition will send. With a `recipient`, it also computes the certificate,
    /// so that the gift needs no placeholder if it is soon sent to that node.
    pub fn lend_gift(&mut self, gift: Gift, recipient: Option<NodeId>) -> ForeignGift {
        let mut foreign = ForeignGift::new(self.0.tables.outbox.partition, gifts::fence_gift(&mut self.0.tables, gift));
        let Some(recipient) = recipient else { return foreign };
        self.0.run_tasks();
        if let Poll::Ready(Ok(route)) = poll_gift(&mut self.0, &foreign.gift)
            && route.session != SessionKey::LOOPBACK
            && let Ok(certificate) = issue_certificate(&mut self.0, &foreign.gift, recipient, true)
        {
            foreign.certificate = Some((Box::new(certificate), self.0.tables.now));
        }
        foreign
    }

    /// Gives up a gift of any partition that is in no message.
    pub fn release_gift(&mut self, gift: ForeignGift) {
        self.0.tables.outbox.release_foreign_gift(gift);
    }

    /// Creates a revoker for gifts of one reference.
    pub fn create_revoker(&mut self) -> RevokerId {
        self.0.tables.revokers.create()
    }

    /// Revokes every gift that names the revoker, including future ones. [`Event::Revoked`] follows within
    /// `handoff_timeout`.
    pub fn revoke(&mut self, id: RevokerId) {
        revocation::revoke(&mut self.0.tables, id);
    }

    /// Gives up the right to revoke. The gifts stay valid, and a revocation under way completes.
    pub fn release_revoker(&mut self, id: RevokerId) {
        revocation::release_revoker(&mut self.0.tables, id);
    }
}

/// The operations on what has an ID.
impl Endpoint {
    /// Selects a reference.
    #[inline]
    pub fn reference(&mut self, id: ReferenceId) -> ReferenceHandle<'_> {
        ReferenceHandle { partition: &mut self.0, id }
    }

    /// Selects a call.
    #[inline]
    pub fn call(&mut self, id: CallId) -> CallHandle<'_> {
        CallHandle { tables: &mut self.0.tables, id }
    }

    /// Selects a request.
    #[inline]
    pub fn request(&mut self, id: RequestId) -> RequestHandle<'_> {
        RequestHandle { partition: &mut self.0, id }
    }

    /// Selects a stream.
    #[inline]
    pub fn stream(&mut self, id: StreamId) -> StreamHandle<'_> {
        StreamHandle { partition: &mut self.0, id }
    }

    /// Selects a connection.
    #[inline]
    pub fn connection(&mut self, id: ConnectionId) -> ConnectionHandle<'_> {
        ConnectionHandle { partition: &mut self.0, id }
    }
}

/// Objects, incoming calls and streams.
impl Endpoint {
    /// Registers an object and returns its first reference. [`Event::ObjectReleased`] ends its life.
    pub fn create_object(&mut self, options: ObjectOptions) -> (LocalObjectId, ReferenceId) {
        let object = self.0.tables.node.objects.insert(options, None);
        (object.key, self.host_object(object))
    }

    /// Publishes a local object under `name`, replacing any other. Each lookup is a new gift.
    pub fn publish(&mut self, name: &str, gift: Gift) -> Result<Uri, ReferenceError> {
        self.0.run_tasks();
        gift.classes.as_ref().map(|classes| classes.resolve(self.get_classes())).transpose()?;
        let (uri, gift) = (self.0.tables.node.create_uri(name), gifts::fence_publication(&mut self.0.tables, gift)?);
        let Tables { node, outbox, .. } = &mut self.0.tables;
        let target = super::node::Target::Gift(ForeignGift::new(outbox.partition, gift));
        if let Some(replaced) = node.publications.insert(uri.secret, target) {
            outbox.release_target(replaced);
        }
        Ok(uri)
    }

    /// Refuses further lookups of `name`, and returns whether it was published. References stay valid.
    pub fn unpublish(&mut self, name: &str) -> bool {
        let target = self.0.tables.node.publications.remove(&self.0.tables.node.create_uri(name).secret);
        let was_published = matches!(target, Some(super::node::Target::Gift(_)));
        target.into_iter().for_each(|target| self.0.tables.outbox.release_target(target));
        was_published
    }

    /// Counts the incoming calls that have not started.
    pub fn queued_call_count(&self) -> usize {
        self.0.sessions.total_load.queued_call_count as usize
    }

    /// Whether any session has so many unacknowledged replies that [`RequestHandle::poll_reply_capacity`] may be pending.
    pub fn has_reply_backlog(&self) -> bool {
        self.0.sessions.total_load.congested_count > 0
    }

    /// Creates the sending end of a stream, to be put into one message. The transfer schedulers of both nodes rank it by
    /// `expected_length`.
    pub fn create_stream(&mut self, expected_length: Option<u64>) -> StreamId {
        self.0.tables.streams.create(expected_length)
    }
}

/// Statistics, eviction and shutdown. A node with several partitions calls these on each.
impl Endpoint {
    /// Returns the sizes of all tables and the counters. The cost is linear in the number of sessions. Partition 0
    /// counts the objects of all partitions.
    pub fn statistics(&self) -> Statistics {
        let (mut statistics, tables) = (self.0.transport.statistics(), &self.0.tables);
        statistics.object_count = if tables.outbox.partition == 0 { tables.node.objects.len() } else { 0 };
        statistics.held_reference_count = tables.references.len();
        statistics.restoring_reference_count = tables.restorations.reference_count;
        statistics.outgoing_call_count = tables.calls.iter().len();
        statistics.stream_count = tables.streams.len();
        let inherited_count = if tables.outbox.partition == 0 { tables.node.inheritance.count_records() } else { 0 };
        statistics.certificate_record_count = tables.revokers.entries.len() + inherited_count;
        statistics.counters = statistics.counters + tables.calls.counters.clone();
        statistics.counters.timings = tables.timings.all_sessions;
        for (_, session) in self.0.sessions.iter() {
            statistics.retained_session_count += usize::from(session.peer.is_ended() && session.link.is_absent());
            statistics.hosted_reference_count += session.exports.len();
            statistics.incoming_call_count += session.exports.usage().call_count();
            statistics.certificate_record_count += session.exports.ledger.len();
            statistics.buffered_bytes += session.peer.account.total();
        }
        statistics.classes = self.collect_class_statistics();
        statistics
    }

    /// Returns the bytes of all streams and large messages so far, in both directions.
    pub fn count_transferred_bytes(&self) -> u64 {
        self.0.tables.streams.count_transferred_bytes()
    }

    /// The driver adds the calls that it has started.
    fn collect_class_statistics(&self) -> ClassStatisticsMap {
        let (table, streams) = (self.get_classes(), &self.0.tables.streams);
        if !table.is_enabled() {
            return ClassStatisticsMap::default();
        }
        let mut entries = [ClassStatistics::default(); MAX_CLASSES];
        for (_, export) in self.0.sessions.iter().flat_map(|(_, session)| session.exports.iter()) {
            let entry = &mut entries[export.get_class().get_index()];
            entry.hosted_reference_count += 1;
            entry.queued_call_count += export.queue.queued.len();
        }
        let describe_class = |class: ClassId| {
            let entry = ClassStatistics {
                queued_transfer_count: self.0.transport.transfers.count_queued_in_class(class),
                transfer_bytes_sent: streams.get_class_bytes(class, Direction::Outgoing),
                transfer_bytes_received: streams.get_class_bytes(class, Direction::Incoming),
                ..entries[class.get_index()]
            };
            (table.get_name(class).to_owned(), entry)
        };
        ClassStatisticsMap(table.list_classes().iter().map(describe_class).collect())
    }

    /// Describes each established session.
    pub fn list_peers(&self) -> Vec<PeerStatistics> {
        let (now, mut waits) = (self.0.tables.now, rustc_hash::FxHashMap::<_, (usize, u64)>::default());
        for call in self.0.tables.calls.iter().filter(|call| call.is_listed()) {
            let (count, longest_us) = waits.entry(call.peer).or_default();
            (*count, *longest_us) = (*count + 1, (*longest_us).max((now - call.progress_at).as_micros() as u64));
        }
        let sessions = self.0.sessions.iter().filter(|(_, session)| !session.peer.is_ended());
        sessions
            .filter_map(|(key, session)| {
                let (outgoing_call_count, oldest_call_us) = waits.remove(&key).unwrap_or_default();
                let (link, info) = session.link.get().zip(session.peer.info())?;
                Some(PeerStatistics {
                    name: session.peer.extras.name.clone(),
                    release: info.release.to_string(),
                    features: info.offered_features.list_names(),
                    outgoing_call_count,
                    oldest_call_us,
                    outgoing_latency_us: session.peer.outgoing_latency.as_micros(),
                    incoming_latency_us: session.peer.incoming_latency.as_micros(),
                    is_draining: session.imports.host_state() == crate::ReferenceState::Draining,
                    held_reference_count: session.imports.len(),
                    hosted_reference_count: session.exports.len(),
                    incoming_call_count: session.exports.usage().call_count(),
                    stream_count: session.streams.len(),
                    buffered_bytes: session.peer.account.total(),
                    timings: self.0.tables.timings.get_session_totals(key),
                    ..link.statistics(&self.0.transport)
                })
            })
            .collect()
    }

    /// Ends every session with a node and voids its unredeemed certificates. Returns the number of sessions.
    pub fn evict(&mut self, node_id: NodeId) -> usize {
        self.0.transport.borrow_handshakes().1.evict(node_id);
        let keys: Vec<_> = self.0.sessions.find_live(node_id).map(|(key, _)| key).collect();
        for &key in &keys {
            log_limited!(INFO, peer = %node_id, "evicted a session");
            self.0.update_session(key, |session| session.close(SessionError::Evicted));
        }
        // An ended session is kept for its certificates.
        let sessions = self.0.sessions.iter().filter(|&(key, _)| key != SessionKey::LOOPBACK);
        for (_, session) in sessions.filter(|(_, session)| session.peer.node_id == node_id) {
            self.0.tables.node.issuers.remove(session.link.id());
        }
        self.0.tables.node.inheritance.remove_giver(node_id);
        keys.len()
    }

    /// Returns the progress of the shutdown.
    #[inline]
    pub fn phase(&self) -> Phase {
        self.0.tables.phase
    }

    /// Tells the peers that this node will shut down, and refuses further lookups.
    pub fn start_drain(&mut self) {
        if self.0.tables.phase == Phase::Running {
            self.0.tables.phase = Phase::Draining;
            self.0.update_all_sessions(|session| session.start_drain());
        }
    }

    /// Counts the working references that other nodes have obtained through certificates. During a drain, each giver
    /// whose certificates may still be redeemed counts as one more.
    pub fn remote_reference_count(&self) -> usize {
        let Tables { phase, now, restart, .. } = &self.0.tables;
        let awaits_inheritance = *phase != Phase::Running && *now < restart.inherited_expiry;
        self.0.sessions.total_load.gift_count as usize + usize::from(awaits_inheritance)
    }

    /// Like [`Endpoint::start_drain`], and also refuses further calls and redemptions from peers.
    pub fn start_shutdown(&mut self) {
        self.start_drain();
        self.0.tables.phase = self.0.tables.phase.max(Phase::ShuttingDown);
        // Their unacknowledged frames now count as load.
        self.0.update_all_sessions(|_| {});
    }

    /// Whether no call, stream or placeholder is under way. During a shutdown, it also waits for what
    /// [`Endpoint::count_unacknowledged_sessions`] counts, unless the peer's port is closed. False until
    /// [`Endpoint::poll_event`] is drained.
    pub fn is_drained(&self) -> bool {
        self.0.tables.calls.is_drained() && self.0.sessions.total_load.busy_count == 0 && !self.0.is_pending()
    }

    /// Releases and breaks every reference, and closes every session.
    pub fn close(&mut self) {
        self.0.run_tasks();
        self.0.tables.phase = Phase::Closed;
        let Tables { references, streams, node, outbox, .. } = &mut self.0.tables;
        node.publications.stop_all().into_iter().for_each(|target| outbox.release_target(target));
        streams.fail_unsent(&StreamError::Broken(ReferenceError::Session(SessionError::LocalShutdown)));
        references.keys().for_each(|id| outbox.schedule_reference(id));
        self.0.update_all_sessions(|session| session.stop_serving());
        self.0.run_tasks();
        self.0.update_all_sessions(|session| session.close(SessionError::Shutdown));
        restorations::close_restorations(&mut self.0.tables);
        revocation::close_revokers(&mut self.0.tables);
    }

    /// Whether, after [`Endpoint::close`], every peer was told or given up on.
    pub fn is_closed(&self) -> bool {
        self.0.tables.phase == Phase::Closed && self.0.transport.is_empty()
    }

    /// Enables [`Event::CallDropped`].
    #[doc(hidden)]
    pub fn report_dropped_calls(&mut self, is_enabled: bool) {
        self.0.tables.reports_dropped_calls = is_enabled;
    }

    /// Returns when an incoming payload that had waited for the node's memory last got it. For the simulator.
    #[doc(hidden)]
    pub fn find_payload_admission_time(&self) -> Option<Time> {
        use crate::memory::Pool::{Arguments, Results};
        [Arguments, Results].into_iter().filter_map(|pool| self.0.tables.node.quota.find_served_time(pool)).max()
    }

    /// Walks the tables, and compares each counter and account with what it counts, except where bookkeeping is due.
    #[doc(hidden)]
    pub fn audit(&mut self) -> Result<(), String> {
        for key in self.0.sessions.list_keys() {
            if !self.0.tables.outbox.sessions.contains(key) && !self.0.transport.has_inputs() {
                self.0.with_session(key, |session| session.audit()).transpose()?;
            }
        }
        self.0.audit_pools()?;
        calls::audit_calls(&self.0.tables, &self.0.sessions.list_keys())
    }
}
