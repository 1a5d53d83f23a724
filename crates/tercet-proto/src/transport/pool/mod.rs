//! The bounded pool of connections.
//!
//! Sessions that need a connection wait in a FIFO queue; incoming connections wait in the kernel's
//! accept queue. While either waits, idle connections and those that have had their turn are closed.

mod connection;
mod eviction;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use bytes::Bytes;

use self::eviction::EVICTION_INTERVAL;
use super::path::{ConnectionPath, ConnectionState};
use super::{Context, TimerKey, Transport};
use crate::time::Timer;
use crate::{ConnectionId, IoEvent, SessionId, Time};

#[derive(Default)]
pub(super) struct Pool {
    pub connections: BTreeMap<ConnectionId, Connection>,
    next_id: u64,
    waiters: VecDeque<Waiter>,
    timer: Timer,
    next_eviction_at: Time,
    next_idle_eviction_at: Time,
    /// The connections of the last eviction, and when the next one stops waiting for them to close.
    evicted: Vec<ConnectionId>,
    drain_wait_end: Time,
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
    /// The bytes sent and received.
    pub byte_count: u64,
    /// A packet that does not come from a session's channels.
    pending_packet: Option<Bytes>,
    is_writable_signaled: bool,
    timer: Timer,
}

enum Waiter {
    Accept,
    Dial(SessionId),
}

#[derive(PartialEq, Eq)]
pub(super) enum AcceptState {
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
        self.connections.len() + usize::from(context.accept_state == AcceptState::Reserved)
            < context.config.max_connections
    }
}

impl Transport {
    pub fn accept_connection(&mut self, address: SocketAddr) -> Option<ConnectionId> {
        let pool = &mut self.pool;
        if self.context.accept_state == AcceptState::Reserved
            || (pool.waiters.is_empty() && pool.has_free_slot(&self.context))
        {
            self.context.accept_state = AcceptState::Idle;
            return Some(self.add_connection(crate::address::canonicalize(address), None));
        }
        if std::mem::replace(&mut self.context.accept_state, AcceptState::Waiting) == AcceptState::Idle {
            // This entry stands for the whole accept queue, so it alternates with the dials.
            pool.waiters.insert(pool.waiters.len().min(1), Waiter::Accept);
        }
        None
    }

    /// Gives free slots to the waiters, and makes room for the rest.
    pub(super) fn serve_waiters(&mut self) {
        if self.pool.waiters.is_empty() {
            return;
        }
        if !self.pool.has_free_slot(&self.context) && self.pool.next_eviction_at <= self.context.now {
            self.evict_connections();
            self.evict_idle_connections();
        }
        while self.pool.has_free_slot(&self.context) {
            match self.pool.waiters.pop_front() {
                Some(Waiter::Dial(session)) => self.dial_peer(session),
                Some(Waiter::Accept) => {
                    self.context.accept_state = AcceptState::Reserved;
                    self.context.io_events.push_back(IoEvent::AcceptReady);
                }
                None => return,
            }
        }
        self.timers.arm(&mut self.pool.timer, TimerKey::Pool, self.context.now + EVICTION_INTERVAL);
    }

    pub(super) fn handle_pool_timeout(&mut self) {
        self.timers.disarm(&mut self.pool.timer, TimerKey::Pool);
    }
}
