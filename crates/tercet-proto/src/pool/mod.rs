//! The bounded pool of connections.
//!
//! A session with datagrams never waits for a slot: the transfer scheduler admits few transfers at once, and one that finds
//! the pool full continues in datagrams. Without datagrams, a dial waits in a queue, and an incoming connection in the
//! kernel's. The pool then closes idle connections, those for bulk data, those that have had their time slice, and dials
//! that have waited much longer than others needed.

mod connection;
mod dial_queue;
mod slots;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

pub(crate) use self::connection::CONNECTION_TIMEOUT;
pub(crate) use self::slots::SlotKind;

use self::connection::{Connection, EvictionCost, Stage, TIME_SLICE};
use self::dial_queue::DialQueue;
use self::slots::Slots;
use crate::io::SessionKey;
use crate::time::TimerSet;
use crate::timers::{PROBE_INTERVAL, TIMER_GRANULARITY};
use crate::{Config, ConnectionId, IoEvent, Time};

/// The unit of a pool's scale. A shortage of descriptors reduces the limit to no less.
const SMALL_POOL_SIZE: usize = 64;
/// A node that has more connections of one kind closes the idle ones for bulk data. It grants slots for twice as many, and
/// has at most this many unused grants, so that dials arrive no faster than it accepts them.
const RETAINED_CONNECTIONS: usize = 128;
/// Secondary connections take at most an eighth of the limit, and none of its second half.
const SECONDARY_SHARE_DIVISOR: usize = 8;
/// The dials that peers can request in a `PROBE_INTERVAL`. One peer needs one for each of its partitions.
const MAX_DIAL_BACKS: usize = 256;
const MAX_DIAL_BACKS_PER_ADDRESS: usize = 16;

#[derive(Default)]
pub(crate) struct Pool {
    config: Arc<Config>,
    slots: Slots,
    connections: FxHashMap<ConnectionId, Box<Connection>>,
    queued_dials: DialQueue,
    /// When each unused grant stops reserving a slot, since its peer may have failed.
    grants: VecDeque<Time>,
    /// The connections that were accepted while a grant was unused, except those of sessions without datagrams.
    granted_connections: BTreeSet<ConnectionId>,
    secondary_connections: BTreeSet<ConnectionId>,
    /// The dials that peers have requested in the latest `PROBE_INTERVAL`.
    dial_backs: Vec<(Time, SocketAddr)>,
    next_id: u64,
    /// The driver holds an incoming connection for which there was no slot.
    is_accept_waiting: bool,
    /// When the process last ran out of descriptors, and the limit that was chosen then.
    descriptor_shortage: Option<(Time, usize)>,
    next_eviction_at: Time,
    eviction_count: u64,
    timers: TimerSet<ConnectionId>,
    closed: VecDeque<(SessionKey, ConnectionId)>,
    io_events: VecDeque<IoEvent>,
}

impl Pool {
    pub fn new(config: Arc<Config>) -> Self {
        Self { slots: Slots { limit: config.max_connections, used_counts: [0; 3] }, config, ..Self::default() }
    }

    pub fn limit(&self) -> usize {
        self.slots.limit
    }

    pub fn connection_count(&self) -> usize {
        self.connections.len() - self.queued_count()
    }

    pub fn queued_count(&self) -> usize {
        self.queued_dials.len()
    }

    pub fn is_queued(&self, id: ConnectionId) -> bool {
        self.queued_dials.contains(id)
    }

    pub fn eviction_count(&self) -> u64 {
        self.eviction_count
    }

    /// Whether peers without UDP may be unable to reach this node because of its limit.
    pub fn is_accept_waiting(&self) -> bool {
        self.is_accept_waiting
    }

    pub fn is_flushed(&self) -> bool {
        self.connections.values().all(|connection| connection.pending_packet.is_none() || connection.is_dial_back())
    }

    /// Returns the address of connection `id`, if this node has dialled it.
    pub fn find_dialed_address(&self, id: ConnectionId) -> Option<SocketAddr> {
        self.connections
            .get(&id)
            .filter(|connection| connection.kind != SlotKind::Accept)
            .map(|connection| connection.address)
    }

    pub fn find_session(&self, id: ConnectionId) -> Option<SessionKey> {
        self.connections.get(&id)?.session
    }

    /// Returns whether a connection for bulk data has a slot. One of kind `Accept` stays reserved for the peer's dial.
    pub fn request_bulk_slot(&mut self, now: Time, kind: SlotKind, partition_count: usize) -> bool {
        self.grants.retain(|&expiry| expiry > now);
        // Peers spread their dials over all partitions.
        let divisor = if kind == SlotKind::Accept { partition_count } else { 1 };
        let retained_count = self.slots.compute_capacity(kind).min(RETAINED_CONNECTIONS / divisor);
        if let surplus_count @ 1.. = (self.slots.used_counts[kind as usize] + 1).saturating_sub(retained_count)
            && self.start_search(now)
        {
            self.evict_connections(now, kind, surplus_count, |connection| {
                let cost = connection.find_eviction_cost(now, 1);
                cost.filter(|&cost| cost == EvictionCost::None && connection.is_bulk_only)
            });
        }
        if kind == SlotKind::BulkDial {
            return self.slots.count_free(kind) > 0;
        }
        let has_slot = self.grants.len() < self.slots.count_free(kind).min(RETAINED_CONNECTIONS)
            && self.grants.len() + self.granted_connections.len() < 2 * RETAINED_CONNECTIONS / divisor;
        self.grants.extend(has_slot.then_some(now + TIME_SLICE));
        has_slot
    }

    /// Whether a session that has a connection may open another.
    pub fn has_secondary_slot(&self) -> bool {
        self.secondary_connections.len() < (self.limit() / SECONDARY_SHARE_DIVISOR).min(SMALL_POOL_SIZE)
            && self.connections.len() < self.limit() / 2
    }

    /// Whether connection `id` is open and unanswered, and no queued dial will evict it.
    pub fn is_silent(&self, id: ConnectionId) -> bool {
        self.queued_count() == 0 && self.connections.get(&id).is_some_and(|other| other.stage == Stage::Unanswered)
    }

    /// Whether connection `id` has no session, and stays open only until its peer has read a final packet.
    pub fn is_rejected(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|other| other.stage == Stage::Draining && other.session.is_none())
    }

    pub fn mark_secondary(&mut self, id: ConnectionId) {
        self.granted_connections.remove(&id);
        self.secondary_connections.insert(id);
    }

    /// A `BulkDial` must have a slot. A `FallbackDial` waits for one.
    pub fn dial(
        &mut self,
        now: Time,
        kind: SlotKind,
        session: SessionKey,
        address: SocketAddr,
        round_trip: Duration,
    ) -> ConnectionId {
        let mut connection = Connection::new(now, address, kind);
        (connection.session, connection.round_trip) = (Some(session), round_trip);
        let id = self.insert(connection);
        if kind == SlotKind::BulkDial {
            self.take_slot(now, id);
        } else {
            self.queued_dials.push(id, address);
            self.start_queued_dials(now);
        }
        id
    }

    /// Dials a connection that sends `packet`, and then is treated as an accepted one. Beyond its limits it does nothing,
    /// since the peer repeats its request.
    pub fn dial_back(&mut self, now: Time, address: SocketAddr, round_trip: Duration, packet: Bytes) {
        self.dial_backs.retain(|&(time, _)| now - time < PROBE_INTERVAL);
        let own_count = self.dial_backs.iter().filter(|(_, other)| *other == address).count();
        if own_count < MAX_DIAL_BACKS_PER_ADDRESS
            && self.dial_backs.len() < MAX_DIAL_BACKS
            && self.queued_count() < SMALL_POOL_SIZE
        {
            self.dial_backs.push((now, address));
            let mut connection = Connection::new(now, address, SlotKind::FallbackDial);
            (connection.pending_packet, connection.round_trip) = (Some(packet), round_trip);
            let id = self.insert(connection);
            self.queued_dials.push(id, address);
            self.start_queued_dials(now);
        }
    }

    /// Assigns an anonymous incoming connection to the handshake of `session`. Returns whether it was one.
    pub fn adopt_connection(&mut self, now: Time, id: ConnectionId, session: SessionKey) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        let is_usable =
            connection.kind == SlotKind::Accept && connection.stage == Stage::Anonymous && connection.session.is_none();
        if is_usable {
            connection.session = Some(session);
            self.mark_authorized(now, id);
        }
        is_usable
    }

    /// An incoming connection is anonymous, so it may use the slot of any grant.
    pub fn accept(&mut self, now: Time, address: SocketAddr) -> Option<ConnectionId> {
        self.is_accept_waiting = self.slots.count_free(SlotKind::Accept) == 0;
        let id = (!self.is_accept_waiting).then(|| self.insert(Connection::new(now, address, SlotKind::Accept)))?;
        self.granted_connections.extend(self.grants.pop_front().map(|_| id));
        self.take_slot(now, id);
        Some(id)
    }

    /// Lowers the limit below the current number of connections, which leaves descriptors for the application.
    pub fn handle_descriptor_shortage(&mut self, now: Time) {
        let limit = (self.connection_count() * 7 / 8).max(SMALL_POOL_SIZE).min(self.limit());
        self.descriptor_shortage = Some((now, limit));
        self.slots.limit = limit;
        let kind = SlotKind::Accept;
        let surplus_count = self.slots.used_counts[kind as usize].saturating_sub(self.slots.compute_capacity(kind));
        self.evict_connections(now, kind, surplus_count, |connection| connection.find_eviction_cost(now, 1));
    }

    pub fn mark_connected(&mut self, now: Time, id: ConnectionId) {
        if self.connections.get(&id).is_some_and(|connection| connection.is_dial_back()) {
            self.record_answer(now, id);
            self.advance_stage(now, id, Stage::Dialing, Stage::Anonymous);
            self.signal_writable(id);
        }
        self.advance_stage(now, id, Stage::Dialing, Stage::Unanswered);
    }

    /// Starts the timeout for the first packet of a dialled connection, whose length may be corrupt.
    pub fn mark_answered(&mut self, now: Time, id: ConnectionId) {
        self.record_answer(now, id);
        self.advance_stage(now, id, Stage::Unanswered, Stage::Anonymous);
    }

    pub fn mark_authorized(&mut self, now: Time, id: ConnectionId) {
        self.advance_stage(now, id, Stage::Anonymous, Stage::Authorized);
    }

    /// Assigns a connection to the session whose fresh packet it has carried. Returns whether the session may write to it.
    pub fn validate(&mut self, now: Time, id: ConnectionId, session: SessionKey) -> bool {
        self.record_answer(now, id);
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        // The connection's reader has its first session's key, and would accept that key's packets for a second one.
        let is_usable = *connection.session.get_or_insert(session) == session && connection.stage != Stage::Draining;
        if is_usable {
            connection.enter_stage(now, Stage::Validated);
        }
        is_usable
    }

    /// Returns the address of the connection's peer.
    pub fn record_traffic(&mut self, now: Time, id: ConnectionId) -> Option<SocketAddr> {
        let connection = self.connections.get_mut(&id)?;
        connection.active_at = now;
        Some(connection.address)
    }

    pub fn record_session_state(
        &mut self,
        id: ConnectionId,
        is_idle: bool,
        has_datagrams: bool,
        round_trip: Duration,
        lease: Duration,
    ) {
        if let Some(connection) = self.connections.get_mut(&id) {
            (connection.is_session_idle, connection.is_bulk_only) = (is_idle, has_datagrams);
            (connection.round_trip, connection.session_lease) = (round_trip.min(connection.max_round_trip), lease);
            if !has_datagrams {
                self.granted_connections.remove(&id);
            }
        }
    }

    /// Queues a packet that does not come from a session's channels.
    pub fn push_packet(&mut self, id: ConnectionId, packet: Bytes) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.stage != Stage::Draining)
        {
            connection.pending_packet = Some(packet);
            self.signal_writable(id);
        }
    }

    pub fn pop_packet(&mut self, id: ConnectionId) -> Option<Bytes> {
        self.connections.get_mut(&id)?.pending_packet.take()
    }

    pub fn signal_writable(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id)
            && !std::mem::replace(&mut connection.is_writable_signaled, true)
        {
            self.io_events.push_back(IoEvent::Writable(id));
        }
    }

    /// Records that the driver has stopped polling for records.
    pub fn clear_writable(&mut self, id: ConnectionId) {
        self.connections.entry(id).and_modify(|connection| connection.is_writable_signaled = false);
    }

    /// Closes a connection without losing the bytes that are on it, unless its peer has never answered.
    pub fn close(&mut self, now: Time, id: ConnectionId) {
        let Some(connection) = self.connections.get(&id) else { return };
        if connection.is_overdue(now, Duration::ZERO) {
            self.queued_dials.record_silence(connection.address);
        }
        match connection.stage {
            Stage::Draining => {}
            Stage::Queued | Stage::Dialing | Stage::Unanswered => self.abort(id),
            Stage::Anonymous | Stage::Authorized if connection.pending_packet.is_none() => self.abort(id),
            stage => {
                self.closed.extend(connection.session.zip(Some(id)));
                self.advance_stage(now, id, stage, Stage::Draining);
                self.io_events.push_back(IoEvent::Shutdown(id));
            }
        }
    }

    pub fn abort(&mut self, id: ConnectionId) {
        if self.connections.contains_key(&id) {
            let session = self.remove(id);
            self.closed.extend(session.zip(Some(id)));
            self.io_events.push_back(IoEvent::Abort(id));
        }
    }

    /// Forgets a connection whose socket is closed, and returns its session.
    pub fn remove(&mut self, id: ConnectionId) -> Option<SessionKey> {
        let mut connection = self.connections.remove(&id)?;
        self.timers.disarm(&mut connection.timer, id);
        self.granted_connections.remove(&id);
        self.secondary_connections.remove(&id);
        if !self.queued_dials.remove(id) {
            self.slots.used_counts[connection.kind as usize] -= 1;
        }
        connection.session
    }

    pub fn has_events(&self) -> bool {
        !(self.closed.is_empty() && self.io_events.is_empty())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.next_deadline().into_iter().chain(self.has_waiters().then_some(self.next_eviction_at)).min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        while let Some(id) = self.timers.pop_expired(now) {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            self.timers.disarm(&mut connection.timer, id);
            match connection.deadline(&self.config) {
                deadline if deadline > now => self.timers.arm(&mut connection.timer, id, deadline),
                _ if connection.stage == Stage::Draining => self.abort(id),
                _ => self.close(now, id),
            }
        }
    }

    /// Serves the waiters, and returns a connection that was closed or aborted.
    #[inline]
    pub fn poll_closed(&mut self, now: Time) -> Option<(SessionKey, ConnectionId)> {
        if self.closed.is_empty() && self.has_waiters() {
            if self.start_search(now) {
                self.make_room(now);
            }
            self.start_queued_dials(now);
            if self.is_accept_waiting && self.slots.count_free(SlotKind::Accept) > 0 {
                self.is_accept_waiting = false;
                self.io_events.push_back(IoEvent::AcceptReady);
            }
        }
        self.closed.pop_front()
    }

    pub fn poll_io_event(&mut self) -> Option<IoEvent> {
        self.io_events.pop_front()
    }

    fn start_queued_dials(&mut self, now: Time) {
        while self.slots.count_free(SlotKind::FallbackDial) > 0
            && let Some(id) = self.queued_dials.pop(self.slots.compute_capacity(SlotKind::FallbackDial))
        {
            self.take_slot(now, id);
        }
    }

    fn record_answer(&mut self, now: Time, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.is_unanswered()) {
            connection.max_round_trip = now - connection.stage_start;
            self.queued_dials.record_answer(id, connection.address, connection.max_round_trip);
        }
    }

    fn has_waiters(&self) -> bool {
        self.is_accept_waiting || self.queued_count() > 0
    }

    /// Returns whether a search for connections to close is due. It visits all of them, so a large pool searches less often.
    fn start_search(&mut self, now: Time) -> bool {
        // A reduced limit recovers by one slot a second.
        if let Some((time, limit)) = self.descriptor_shortage {
            self.slots.limit = self.config.max_connections.min(limit + (now - time).as_secs() as usize);
        }
        let is_due = self.next_eviction_at <= now;
        if is_due {
            self.next_eviction_at = now + TIMER_GRANULARITY * (self.connections.len() / SMALL_POOL_SIZE).max(1) as u32;
        }
        is_due
    }

    fn make_room(&mut self, now: Time) {
        // The length of the kernel's queue is unknown.
        let accept_count =
            usize::from(self.is_accept_waiting) * self.slots.compute_capacity(SlotKind::Accept).div_ceil(8);
        let scale = (self.connection_count() / SMALL_POOL_SIZE).max(1) as u32;
        for (kind, waiter_count) in [(SlotKind::Accept, accept_count), (SlotKind::FallbackDial, self.queued_count())] {
            let connections = self.connections.values().filter(|connection| connection.kind == kind);
            let closing_count = connections.filter(|connection| connection.is_closing_promptly(now)).count();
            let count = waiter_count.saturating_sub(closing_count).saturating_sub(self.slots.count_free(kind));
            self.evict_connections(now, kind, count, |connection| connection.find_eviction_cost(now, scale));
        }
    }

    /// Closes up to `count` connections, in the order of their cost and then of their last use.
    fn evict_connections(
        &mut self,
        now: Time,
        kind: SlotKind,
        count: usize,
        find_cost: impl Fn(&Connection) -> Option<EvictionCost>,
    ) {
        let connections = self.connections.iter().filter(|(_, connection)| connection.kind == kind);
        let find_dial_cost = |id, connection: &Connection| {
            let answer_delay = self.queued_dials.answer_delay.filter(|_| kind == SlotKind::FallbackDial)?;
            (connection.is_overdue(now, answer_delay) && !self.queued_dials.is_protected(id))
                .then_some(EvictionCost::Reachability)
        };
        let mut candidates: Vec<_> = connections
            .filter_map(|(&id, connection)| {
                Some((find_cost(connection).or_else(|| find_dial_cost(id, connection))?, connection.active_at, id))
            })
            .collect();
        candidates.sort_unstable();
        let is_full = self.slots.count_free(kind) == 0 || self.has_waiters();
        for (.., id) in candidates.into_iter().take(count) {
            let Connection { stage, address, .. } = *self.connections[&id];
            if stage == Stage::Draining {
                self.abort(id);
                continue;
            }
            if is_full {
                crate::log_limited!(INFO, %address, max_connections = self.limit(), "connection evicted to free a slot");
                self.eviction_count += 1;
            }
            self.close(now, id);
        }
    }

    fn insert(&mut self, connection: Connection) -> ConnectionId {
        let id = ConnectionId(self.next_id);
        self.next_id += 1;
        self.connections.insert(id, Box::new(connection));
        id
    }

    fn take_slot(&mut self, now: Time, id: ConnectionId) {
        let Connection { kind, address, .. } = *self.connections[&id];
        self.slots.used_counts[kind as usize] += 1;
        let is_dial = kind != SlotKind::Accept;
        self.advance_stage(now, id, Stage::Queued, if is_dial { Stage::Dialing } else { Stage::Anonymous });
        self.io_events.extend(is_dial.then_some(IoEvent::Connect { connection: id, address }));
    }

    fn advance_stage(&mut self, now: Time, id: ConnectionId, current: Stage, next: Stage) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.stage == current) {
            connection.enter_stage(now, next);
            let deadline = connection.deadline(&self.config);
            self.timers.arm(&mut connection.timer, id, deadline);
        }
    }
}
