//! The bounded pool of connections.
//!
//! Sessions that need a connection wait in a FIFO queue; incoming connections wait in the kernel's
//! accept queue. While either waits, idle connections and those that have had their turn are closed.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;

use super::path::{ConnectionPath, ConnectionState};
use super::record::{Record, RecordPacket};
use super::{Context, TimerKey, Transport, TransportEvent};
use crate::time::Timer;
use crate::{ConnectionId, IoEvent, SessionId, Time};

/// The time for which a busy connection is safe from eviction, beyond a few round trips.
const TURN_DURATION: Duration = Duration::from_millis(250);
const DIAL_TIMEOUT: Duration = Duration::from_millis(1500);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const EVICTION_INTERVAL: Duration = Duration::from_millis(2);
/// The time, beyond a few round trips, after which an unanswered dial is assumed to be in an accept queue.
const MIN_ACCEPT_WAIT: Duration = Duration::from_millis(20);
/// Eviction considers only this many of the oldest connections.
const MAX_EVICTION_CANDIDATES: usize = 256;

#[derive(Default)]
pub(super) struct Pool {
    pub connections: BTreeMap<ConnectionId, Connection>,
    next_id: u64,
    draining_count: usize,
    waiters: VecDeque<Waiter>,
    accept_state: AcceptState,
    timer: Timer,
    next_eviction_at: Time,
}

pub(super) struct Connection {
    pub address: SocketAddr,
    /// `None` until an accepted connection has carried a fresh packet.
    pub session: Option<SessionId>,
    /// It has carried a valid credential, and waits for its handshake.
    is_invited: bool,
    /// It is shut down for writing, and waits for the peer's last bytes.
    is_draining: bool,
    /// When it was opened or validated, or began to drain.
    changed_at: Time,
    pub active_at: Time,
    /// A packet that does not come from a session's channels.
    pending_packet: Option<Bytes>,
    is_writable_signaled: bool,
    timer: Timer,
}

enum Waiter {
    Accept,
    Dial(SessionId),
}

#[derive(Default, PartialEq, Eq)]
enum AcceptState {
    #[default]
    Idle,
    Waiting,
    /// A slot is kept for the driver's next `accept_connection`.
    Reserved,
}

impl Pool {
    pub fn request_connection(&mut self, session: SessionId, path: &mut ConnectionPath) {
        path.state = ConnectionState::Queued;
        self.waiters.push_back(Waiter::Dial(session));
    }

    pub fn is_flushed(&self) -> bool {
        self.connections.values().all(|connection| connection.pending_packet.is_none())
    }

    pub fn mark_invited(&mut self, id: ConnectionId) {
        self.connections.entry(id).and_modify(|connection| connection.is_invited = true);
    }

    pub fn push_packet(&mut self, context: &mut Context, id: ConnectionId, packet: Bytes) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| !connection.is_draining) {
            connection.pending_packet = Some(packet);
            self.signal_writable(context, id);
        }
    }

    pub fn signal_writable(&mut self, context: &mut Context, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id)
            && !std::mem::replace(&mut connection.is_writable_signaled, true)
        {
            context.io_events.push_back(IoEvent::Writable(id));
        }
    }

    fn has_free_slot(&self, context: &Context) -> bool {
        self.connections.len() + usize::from(self.accept_state == AcceptState::Reserved)
            < context.config.max_connections
    }
}

impl Transport {
    pub fn accept_connection(&mut self, address: SocketAddr) -> Option<ConnectionId> {
        let pool = &mut self.pool;
        if pool.accept_state == AcceptState::Reserved || (pool.waiters.is_empty() && pool.has_free_slot(&self.context))
        {
            pool.accept_state = AcceptState::Idle;
            return Some(self.add_connection(crate::address::canonicalize(address), None));
        }
        if std::mem::replace(&mut pool.accept_state, AcceptState::Waiting) == AcceptState::Idle {
            // This entry stands for the whole accept queue, so it alternates with the dials.
            pool.waiters.insert(pool.waiters.len().min(1), Waiter::Accept);
        }
        None
    }

    pub fn handle_connected(&mut self, id: ConnectionId) {
        if let Some(path) = self.find_owner(id) {
            (path.state, path.is_packet_due, path.is_ping_due) = (ConnectionState::Connected(id), true, true);
            self.pool.signal_writable(&mut self.context, id);
        }
    }

    pub fn handle_disconnected(&mut self, id: ConnectionId) {
        self.detach_connection(id);
        if let Some(mut connection) = self.pool.connections.remove(&id) {
            self.pool.draining_count -= usize::from(connection.is_draining);
            self.timers.disarm(&mut connection.timer, TimerKey::Connection(id));
        }
    }

    pub fn poll_record(&mut self, id: ConnectionId) -> Option<Record> {
        let connection = self.pool.connections.get_mut(&id)?;
        let (now, session_id) = (self.context.now, connection.session.unwrap_or(SessionId::LOOPBACK));
        if let Some(initiator) = self.initiators.get_mut(&session_id)
            && initiator.connection.id() == Some(id)
            && std::mem::take(&mut initiator.connection.is_packet_due)
        {
            connection.pending_packet = initiator.first_message.as_ref().map(|message| message.packet.clone());
        }
        let session = self.sessions.get_mut(&session_id).filter(|session| session.connection.id() == Some(id));
        let has_streams = session.as_ref().is_some_and(|session| session.sender.has_streams());
        let record = match connection.pending_packet.take() {
            Some(packet) => Some(Record { packets: vec![RecordPacket::Encoded(packet)] }),
            None => session.and_then(|session| session.poll_record(now)),
        };
        connection.is_writable_signaled = record.is_some();
        self.context.counters.bytes_sent += record.as_ref()?.len() as u64;
        connection.active_at = now;
        if has_streams {
            self.context.emit(TransportEvent::BacklogReduced(session_id));
        }
        self.schedule(session_id);
        record
    }

    /// Gives free slots to the waiters, and makes room for the rest.
    pub(super) fn serve_waiters(&mut self) {
        if self.pool.waiters.is_empty() {
            return;
        }
        if !self.pool.has_free_slot(&self.context) && self.pool.next_eviction_at <= self.context.now {
            self.evict_connections();
        }
        while self.pool.has_free_slot(&self.context) {
            match self.pool.waiters.pop_front() {
                Some(Waiter::Dial(session)) => self.dial_peer(session),
                Some(Waiter::Accept) => {
                    self.pool.accept_state = AcceptState::Reserved;
                    self.context.io_events.push_back(IoEvent::AcceptReady);
                }
                None => return,
            }
        }
        self.timers.arm(&mut self.pool.timer, TimerKey::Pool, self.context.now + EVICTION_INTERVAL);
    }

    /// Makes a connection that has carried a fresh packet the session's connection.
    pub(super) fn attach_connection(&mut self, id: ConnectionId, session_id: SessionId) {
        let Some(connection) = self.pool.connections.get_mut(&id) else { return };
        // The connection's reader has its first session's key, and would accept that key's packets for a second one.
        if *connection.session.get_or_insert(session_id) != session_id || connection.is_draining {
            return;
        }
        connection.changed_at = self.context.now;
        if let Some(session) = self.sessions.get_mut(&session_id).filter(|session| !session.is_initiator) {
            // The source of the first message, which a responder dials, may have been false.
            session.connection.addresses.iter_mut().for_each(|address| address.set_ip(connection.address.ip()));
        }
        let current = self.get_connection_path(session_id).and_then(|path| path.id());
        if let Some(replaced) = current.filter(|&current| current != id) {
            self.drain_connection(replaced);
        }
        if let Some(path) = self.get_connection_path(session_id) {
            path.validate(id);
            path.is_packet_due |= current != Some(id);
        }
    }

    /// Closes a connection without losing the bytes that are on it.
    pub(super) fn drain_connection(&mut self, id: ConnectionId) {
        if self.find_owner(id).is_some_and(|path| !path.is_validated()) {
            return self.abort_connection(id);
        }
        self.detach_connection(id);
        if let Some(connection) = self.pool.connections.get_mut(&id).filter(|connection| !connection.is_draining) {
            (connection.is_draining, connection.changed_at) = (true, self.context.now);
            self.pool.draining_count += 1;
            self.timers.arm(&mut connection.timer, TimerKey::Connection(id), self.context.now + DRAIN_TIMEOUT);
            self.context.io_events.push_back(IoEvent::Shutdown(id));
        }
    }

    pub(super) fn abort_connection(&mut self, id: ConnectionId) {
        if self.pool.connections.contains_key(&id) {
            self.handle_disconnected(id);
            self.context.io_events.push_back(IoEvent::Abort(id));
        }
    }

    pub(super) fn handle_pool_timeout(&mut self) {
        self.timers.disarm(&mut self.pool.timer, TimerKey::Pool);
    }

    pub(super) fn handle_connection_timeout(&mut self, id: ConnectionId) {
        let is_dialing = self.find_owner(id).is_some_and(|path| !path.is_connected());
        let Some(connection) = self.pool.connections.get_mut(&id) else { return };
        let config = &self.context.config;
        let (deadline, close): (Time, fn(&mut Self, ConnectionId)) = match connection.session {
            _ if connection.is_draining => (connection.changed_at + DRAIN_TIMEOUT, Self::abort_connection),
            _ if is_dialing => (connection.changed_at + DIAL_TIMEOUT, Self::abort_connection),
            None if !connection.is_invited => (connection.changed_at + DIAL_TIMEOUT, Self::abort_connection),
            None => (connection.changed_at + config.handoff_timeout, Self::abort_connection),
            Some(_) => (connection.active_at + config.lease_duration / 4, Self::drain_connection),
        };
        self.timers.disarm(&mut connection.timer, TimerKey::Connection(id));
        if deadline <= self.context.now {
            close(self, id);
        } else {
            self.timers.arm(&mut connection.timer, TimerKey::Connection(id), deadline);
        }
    }

    fn dial_peer(&mut self, session: SessionId) {
        let is_needed = self.sessions.get(&session).is_none_or(|session| session.needs_connection());
        let Some(path) = self.get_connection_path(session).filter(|path| path.state == ConnectionState::Queued) else {
            return;
        };
        path.state = ConnectionState::Absent;
        let Some(address) = path.select_address().filter(|_| is_needed) else { return };
        let connection = self.add_connection(address, Some(session));
        self.context.io_events.push_back(IoEvent::Connect { connection, address });
        if let Some(path) = self.get_connection_path(session) {
            (path.state, path.is_dial_requested) = (ConnectionState::Dialing(connection), false);
        }
    }

    fn add_connection(&mut self, address: SocketAddr, session: Option<SessionId>) -> ConnectionId {
        let (id, now) = (ConnectionId(self.pool.next_id), self.context.now);
        self.pool.next_id += 1;
        let mut connection = Connection {
            address,
            session,
            is_invited: false,
            is_draining: false,
            changed_at: now,
            active_at: now,
            pending_packet: None,
            is_writable_signaled: false,
            timer: Timer::default(),
        };
        self.timers.arm(&mut connection.timer, TimerKey::Connection(id), now + DIAL_TIMEOUT);
        self.pool.connections.insert(id, connection);
        id
    }

    /// Closes up to an eighth of the pool at once, since a drain takes a round trip or longer.
    fn evict_connections(&mut self) {
        if let Some(id) = self.find_deadlocked_dial() {
            return self.abort_connection(id);
        }
        let batch_size = self.context.config.max_connections.div_ceil(8);
        let open_connections = self.pool.connections.iter().filter(|(_, connection)| !connection.is_draining);
        let mut candidates: Vec<_> = open_connections
            .take(MAX_EVICTION_CANDIDATES)
            .filter_map(|(&id, connection)| Some((self.rank_for_eviction(connection)?, connection.active_at, id)))
            .collect();
        candidates.sort_unstable_by_key(|&(rank, active_at, id)| (rank, (rank == Rank::Idle).then_some(active_at), id));
        // A busy connection is interrupted only if there is no other candidate.
        if candidates.first().is_some_and(|&(rank, ..)| rank != Rank::TurnEnded) {
            candidates.retain(|&(rank, ..)| rank != Rank::TurnEnded);
        }
        candidates.truncate(batch_size.saturating_sub(self.pool.draining_count));
        if candidates.is_empty() {
            self.pool.next_eviction_at = self.context.now + EVICTION_INTERVAL;
        }
        for (rank, _, id) in candidates {
            self.context.counters.connections_evicted += 1;
            if rank == Rank::Unauthenticated { self.abort_connection(id) } else { self.drain_connection(id) }
        }
    }

    /// Nodes deadlock if each fills its pool with dials that wait in the others' accept queues. Returns the newest
    /// dial if an accept waits and every connection is such a dial.
    fn find_deadlocked_dial(&mut self) -> Option<ConnectionId> {
        let is_unanswered = |connection: &Connection| {
            // The first packet was written one round trip after the dial.
            let round_trip = connection.active_at - connection.changed_at;
            let state = connection.session.and_then(|id| match self.sessions.get(&id) {
                Some(session) => Some(session.connection.state),
                None => self.initiators.get(&id).map(|initiator| initiator.connection.state),
            });
            matches!(state, Some(ConnectionState::Connected(_)))
                && !connection.is_draining
                && self.context.now - connection.changed_at > (3 * round_trip + MIN_ACCEPT_WAIT).min(TURN_DURATION * 2)
        };
        let is_deadlocked =
            self.pool.accept_state == AcceptState::Waiting && self.pool.connections.values().all(is_unanswered);
        // A random delay lets one of two nodes yield first.
        self.pool
            .connections
            .keys()
            .next_back()
            .copied()
            .filter(|_| is_deadlocked && self.context.rng.random_ratio(1, 8))
    }

    fn rank_for_eviction(&self, connection: &Connection) -> Option<Rank> {
        let (age, silence) = (self.context.now - connection.changed_at, self.context.now - connection.active_at);
        if connection.session.is_none() && !connection.is_invited {
            return (age >= TURN_DURATION).then_some(Rank::Unauthenticated);
        }
        let session = connection.session.and_then(|id| self.sessions.get(&id));
        let Some(session) = session.filter(|session| session.connection.is_validated()) else {
            return (age >= DIAL_TIMEOUT).then_some(Rank::TurnEnded);
        };
        let round_trip = session.recovery.round_trip.minimum;
        if session.is_idle() && session.response.is_none() && silence >= round_trip + EVICTION_INTERVAL {
            return Some(Rank::Idle);
        }
        (age >= TURN_DURATION + 4 * round_trip).then_some(Rank::TurnEnded)
    }

    fn detach_connection(&mut self, id: ConnectionId) {
        let Some(session_id) = self.find_owner(id).is_some().then(|| self.pool.connections[&id].session).flatten()
        else {
            return;
        };
        if let Some(session) = self.sessions.get_mut(&session_id) {
            session.detach_connection(&mut self.context);
        } else if let Some(initiator) = self.initiators.get_mut(&session_id) {
            initiator.connection.detach(&mut self.context);
        }
        self.schedule(session_id);
    }

    /// Finds the session that currently writes to the connection.
    fn find_owner(&mut self, id: ConnectionId) -> Option<&mut ConnectionPath> {
        self.get_connection_path(self.pool.connections.get(&id)?.session?).filter(|path| path.id() == Some(id))
    }

    pub(super) fn get_connection_path(&mut self, session: SessionId) -> Option<&mut ConnectionPath> {
        match self.sessions.get_mut(&session) {
            Some(session) => Some(&mut session.connection),
            None => self.initiators.get_mut(&session).map(|initiator| &mut initiator.connection),
        }
    }
}

/// Why a connection can be evicted, in order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Unauthenticated,
    Idle,
    TurnEnded,
}
