//! The bounded pool of connections.
//!
//! A session needs a slot for its connection, and waits in a queue if there is none. While any session waits, the pool
//! closes the least productive connections that have had their time slice. Only a peer without UDP, which cannot ask for a
//! slot, waits in the kernel's accept queue.

mod connection;
mod slots;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

pub(crate) use self::connection::CONNECTION_TIMEOUT;
pub(crate) use self::slots::{Slot, SlotKind, Ticket};

use self::connection::{Connection, EVICTION_INTERVAL, Stage, TIME_SLICE};
use self::slots::SlotAllocator;
use crate::io::SessionKey;
use crate::time::TimerSet;
use crate::{Config, ConnectionId, IoEvent, Time};

/// The unit of a pool's scale. A shortage of descriptors reduces the limit to no less.
const SMALL_POOL_SIZE: usize = 64;
/// A node that has accepted more connections for bulk data closes the idle ones.
const RETAINED_BULK_CONNECTIONS: usize = 128;

pub(crate) enum PoolEvent {
    /// The request with this ticket has reached the front of its queue.
    Granted(SessionKey, Ticket, Slot),
    /// The pool has closed a connection of this session.
    Closed(SessionKey, ConnectionId),
}

pub(crate) struct Pool {
    config: Arc<Config>,
    slots: SlotAllocator,
    connections: FxHashMap<ConnectionId, Box<Connection>>,
    /// Accepted connections whose sessions also have datagrams. It can name closed connections.
    bulk_connections: BTreeSet<ConnectionId>,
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
        Self {
            slots: SlotAllocator::new(config.max_connections),
            config,
            connections: FxHashMap::default(),
            bulk_connections: BTreeSet::new(),
            next_id: 0,
            is_accept_waiting: false,
            descriptor_shortage: None,
            next_eviction_at: Time::ZERO,
            eviction_count: 0,
            timers: TimerSet::new(),
            closed: VecDeque::new(),
            io_events: VecDeque::new(),
        }
    }

    pub fn limit(&self) -> usize {
        self.slots.limit()
    }

    pub fn connection_count(&self) -> usize {
        self.connections.len()
    }

    pub fn queued_count(&self) -> usize {
        SlotKind::ALL.into_iter().map(|kind| self.slots.queue_length(kind)).sum()
    }

    pub fn eviction_count(&self) -> u64 {
        self.eviction_count
    }

    /// Whether peers without UDP may be unable to reach this node because of its limit.
    pub fn is_accept_waiting(&self) -> bool {
        self.is_accept_waiting
    }

    pub fn is_flushed(&self) -> bool {
        self.connections.values().all(|connection| connection.pending_packet.is_none())
    }

    pub fn find_session(&self, id: ConnectionId) -> Option<SessionKey> {
        self.connections.get(&id)?.session
    }

    /// Returns a slot at once, or a ticket for which [`PoolEvent::Granted`] follows.
    pub fn request_slot(&mut self, now: Time, kind: SlotKind, session: SessionKey) -> Result<Slot, Ticket> {
        self.slots.request(now, kind, session)
    }

    pub fn cancel_request(&mut self, ticket: Ticket) {
        self.slots.cancel(ticket);
    }

    pub fn release_slot(&mut self, slot: Slot) {
        self.slots.release(slot);
    }

    pub fn dial(
        &mut self,
        now: Time,
        slot: Slot,
        session: SessionKey,
        address: SocketAddr,
        round_trip: Duration,
    ) -> ConnectionId {
        let mut connection = Connection::new(now, address, slot.kind());
        (connection.session, connection.round_trip) = (Some(session), round_trip);
        self.slots.release(slot);
        let id = self.insert(connection);
        self.io_events.push_back(IoEvent::Connect { connection: id, address });
        id
    }

    pub fn accept(&mut self, now: Time, address: SocketAddr) -> Option<ConnectionId> {
        self.is_accept_waiting = !self.slots.can_accept();
        (!self.is_accept_waiting).then(|| self.insert(Connection::new(now, address, SlotKind::Accept)))
    }

    /// Lowers the limit below the current number of connections, which leaves descriptors for the application.
    pub fn handle_descriptor_shortage(&mut self, now: Time) {
        let limit = (self.connections.len() * 7 / 8).max(SMALL_POOL_SIZE).min(self.limit());
        self.descriptor_shortage = Some((now, limit));
        self.slots.set_limit(limit);
    }

    pub fn mark_connected(&mut self, now: Time, id: ConnectionId) {
        self.advance_stage(now, id, Stage::Dialing, Stage::Unanswered);
    }

    /// Starts the timeout for the first packet of a dialled connection, whose length may be corrupt.
    pub fn mark_answered(&mut self, now: Time, id: ConnectionId) {
        self.advance_stage(now, id, Stage::Unanswered, Stage::Anonymous);
    }

    pub fn mark_authorized(&mut self, now: Time, id: ConnectionId) {
        self.advance_stage(now, id, Stage::Anonymous, Stage::Authorized);
    }

    /// Assigns a connection to the session whose fresh packet it has carried. Returns whether the session may write to it.
    pub fn validate(&mut self, now: Time, id: ConnectionId, session: SessionKey) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        // The connection's reader has its first session's key, and would accept that key's packets for a second one.
        let is_usable = *connection.session.get_or_insert(session) == session && connection.stage() != Stage::Draining;
        if is_usable {
            connection.enter_stage(now, Stage::Validated);
        }
        is_usable
    }

    /// Returns the address of the connection's peer.
    pub fn record_traffic(&mut self, now: Time, id: ConnectionId, byte_count: usize) -> Option<SocketAddr> {
        let connection = self.connections.get_mut(&id)?;
        connection.record_traffic(now, byte_count);
        Some(connection.address)
    }

    pub fn record_session_state(&mut self, id: ConnectionId, is_idle: bool, round_trip: Duration) {
        if let Some(connection) = self.connections.get_mut(&id) {
            (connection.is_session_idle, connection.round_trip) = (is_idle, round_trip);
        }
    }

    /// Queues a packet that does not come from a session's channels.
    pub fn push_packet(&mut self, id: ConnectionId, packet: Bytes) {
        if let Some(connection) =
            self.connections.get_mut(&id).filter(|connection| connection.stage() != Stage::Draining)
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
        let Some(connection) = self.connections.get_mut(&id) else { return };
        match connection.stage() {
            Stage::Draining => {}
            Stage::Dialing | Stage::Unanswered => self.abort(id),
            Stage::Anonymous | Stage::Authorized if connection.pending_packet.is_none() => self.abort(id),
            _ => {
                connection.enter_stage(now, Stage::Draining);
                let deadline = connection.deadline(&self.config);
                self.timers.arm(&mut connection.timer, id, deadline);
                self.io_events.push_back(IoEvent::Shutdown(id));
            }
        }
    }

    pub fn abort(&mut self, id: ConnectionId) {
        if self.connections.contains_key(&id) {
            self.remove(id);
            self.io_events.push_back(IoEvent::Abort(id));
        }
    }

    /// Like `close`, followed by [`PoolEvent::Closed`].
    pub fn reclaim(&mut self, now: Time, id: ConnectionId) {
        self.closed.extend(self.find_session(id).zip(Some(id)));
        self.close(now, id);
    }

    /// Like `abort`, followed by [`PoolEvent::Closed`].
    pub fn reject(&mut self, id: ConnectionId) {
        self.closed.extend(self.find_session(id).zip(Some(id)));
        self.abort(id);
    }

    /// Forgets a connection whose socket is closed, and returns its session.
    pub fn remove(&mut self, id: ConnectionId) -> Option<SessionKey> {
        let mut connection = self.connections.remove(&id)?;
        self.timers.disarm(&mut connection.timer, id);
        self.slots.remove_connection(connection.kind);
        connection.session
    }

    pub fn has_events(&self) -> bool {
        !(self.closed.is_empty() && self.io_events.is_empty())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.next_deadline().into_iter().chain(self.has_waiters().then_some(self.next_eviction_at)).min()
    }

    /// Records whether the connection's session can do without it, because its datagrams work.
    pub fn set_bulk_only(&mut self, id: ConnectionId, is_bulk_only: bool) {
        if is_bulk_only && self.connections.get(&id).is_some_and(|connection| connection.kind == SlotKind::Accept) {
            self.bulk_connections.insert(id);
        } else {
            self.bulk_connections.remove(&id);
        }
    }

    /// Closes idle connections beyond this partition's part of `RETAINED_BULK_CONNECTIONS`. The transfer scheduler keeps
    /// the number of active ones small.
    pub fn close_surplus_connections(&mut self, now: Time, partition_count: usize) {
        self.bulk_connections
            .retain(|id| self.connections.get(id).is_some_and(|connection| connection.stage() == Stage::Validated));
        let surplus_count @ 1.. =
            self.bulk_connections.len().saturating_sub(RETAINED_BULK_CONNECTIONS / partition_count)
        else {
            return;
        };
        let mut idle_connections: Vec<_> = self
            .bulk_connections
            .iter()
            .filter_map(|&id| Some((self.connections[&id].find_idle_start(now, 1)?, id)))
            .collect();
        idle_connections.sort_unstable();
        idle_connections.into_iter().take(surplus_count).for_each(|(_, id)| self.reclaim(now, id));
    }

    pub fn handle_timeout(&mut self, now: Time) {
        while let Some(id) = self.timers.pop_expired(now) {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            self.timers.disarm(&mut connection.timer, id);
            match connection.deadline(&self.config) {
                deadline if deadline > now => self.timers.arm(&mut connection.timer, id, deadline),
                _ if connection.stage() == Stage::Draining => self.abort(id),
                _ => self.reclaim(now, id),
            }
        }
    }

    #[inline]
    pub fn poll_event(&mut self, now: Time) -> Option<PoolEvent> {
        if self.closed.is_empty() && self.has_waiters() {
            if self.next_eviction_at <= now {
                self.make_room(now);
            }
            if let Some((session, ticket, slot)) = self.slots.poll_grant(now) {
                return Some(PoolEvent::Granted(session, ticket, slot));
            }
            if self.is_accept_waiting && self.slots.can_accept() {
                self.is_accept_waiting = false;
                self.io_events.push_back(IoEvent::AcceptReady);
            }
        }
        self.closed.pop_front().map(|(session, id)| PoolEvent::Closed(session, id))
    }

    pub fn poll_io_event(&mut self) -> Option<IoEvent> {
        self.io_events.pop_front()
    }

    fn has_waiters(&self) -> bool {
        self.is_accept_waiting || self.queued_count() > 0
    }

    fn make_room(&mut self, now: Time) {
        // A reduced limit recovers by one slot a second.
        if let Some((time, limit)) = self.descriptor_shortage {
            self.slots.set_limit(self.config.max_connections.min(limit + (now - time).as_secs() as usize));
        }
        // A search visits every connection, so a large pool searches less often.
        let scale = (self.connections.len() / SMALL_POOL_SIZE).max(1) as u32;
        self.next_eviction_at = now + EVICTION_INTERVAL * scale;
        for kind in SlotKind::ALL {
            self.evict_connections(now, kind, scale);
        }
    }

    fn evict_connections(&mut self, now: Time, kind: SlotKind, scale: u32) {
        let mut waiter_count = self.slots.queue_length(kind);
        if kind == SlotKind::Accept && self.is_accept_waiting {
            // The length of the kernel's queue is unknown.
            waiter_count += self.slots.capacity(kind).div_ceil(8);
        }
        waiter_count = waiter_count.saturating_sub(self.slots.count_free(kind));
        if waiter_count == 0 {
            return;
        }
        let connections = self.connections.iter().filter(|(_, connection)| connection.kind == kind);
        let closing_count = connections.clone().filter(|(_, connection)| connection.is_closing_promptly(now)).count();
        let mut candidates: Vec<_> = connections
            .filter_map(|(&id, connection)| Some((connection.rank_for_eviction(now, scale)?, id, connection.address)))
            .collect();
        candidates.sort_unstable();
        for (_, id, address) in candidates.into_iter().take(waiter_count.saturating_sub(closing_count)) {
            if self.connections[&id].stage() == Stage::Draining {
                self.abort(id);
                continue;
            }
            crate::log_limited!(INFO, %address, max_connections = self.limit(), "connection evicted to free a slot");
            self.eviction_count += 1;
            self.reclaim(now, id);
        }
    }

    fn insert(&mut self, mut connection: Connection) -> ConnectionId {
        let (id, deadline) = (ConnectionId(self.next_id), connection.deadline(&self.config));
        self.next_id += 1;
        self.slots.add_connection(connection.kind);
        self.timers.arm(&mut connection.timer, id, deadline);
        self.connections.insert(id, Box::new(connection));
        id
    }

    fn advance_stage(&mut self, now: Time, id: ConnectionId, current: Stage, next: Stage) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| connection.stage() == current) {
            connection.enter_stage(now, next);
            let deadline = connection.deadline(&self.config);
            self.timers.arm(&mut connection.timer, id, deadline);
        }
    }
}
