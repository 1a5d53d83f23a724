//! Sessions: encrypted, reliable relationships between two incarnations that hold no socket.
//!
//! A session's packets travel in datagrams or on a pooled connection. Both carry byte ranges of the
//! same channels, and the receiver discards bytes that it already has, so a session can move
//! between paths at any time without affecting order.

mod channels;
mod clock;
mod context;
mod datagram_size;
#[cfg(feature = "fuzzing")]
mod fuzzing;
mod handle;
mod handshake;
mod input;
pub(crate) mod io;
mod keys;
mod lease;
mod lifecycle;
mod packet;
mod path;
mod pool;
mod receiver;
pub(crate) mod record;
mod recovery;
mod send_channel;
mod sender;
mod session;
mod statistics;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

pub(crate) use self::handshake::admission::Authorization;
pub use self::handshake::job::{HandshakeJob, HandshakeOutput};
pub(crate) use self::handshake::{Credential, SessionInfo};
pub(crate) use self::lease::PROBE_INTERVAL;
pub(crate) use self::packet::{ChannelId, Source, peek_session};
pub(crate) use self::session::BULK_BYTES;
#[allow(unused_imports)]
pub(crate) use self::{channels::BufferUsage, handle::LinkHandle, handle::SessionKey, send_channel::Backlog};

use self::context::Context;
use self::handshake::admission::Admission;
use self::handshake::initiator::Initiator;
use self::handshake::responder::Initiation;
use self::packet::Segment;
use self::pool::Pool;
use self::session::Session;
use crate::crypto::{Secret, Tag};
use crate::identity::Incarnation;
use crate::time::TimerSet;
use crate::{Address, Config, ConnectionId, IoEvent, NodeId, NodeKey, SessionError, SessionId, Time, Transmit};

/// A timer that is this late shows that the node itself was stalled.
const MIN_STALL: Duration = Duration::from_secs(1);
/// Further stateless answers are dropped until the driver has sent these.
const MAX_QUEUED_DATAGRAMS: usize = 4096;

/// Temporary: `StatusChanged` exists only in events that carry a `SessionKey`.
pub(crate) trait EventKey {
    type Status;
}
impl EventKey for SessionId {
    type Status = std::convert::Infallible;
}
impl EventKey for SessionKey {
    type Status = Self;
}

pub(crate) enum TransportEvent<S: EventKey = SessionId> {
    /// A first message whose credential the RPC layer must judge for `admit_initiation`.
    Initiation(Box<Initiation>),
    Established(S, NodeId, Box<SessionInfo>),
    /// The host, in this incarnation, did not accept the credential.
    Refused(S, Incarnation),
    /// The next bytes of a channel.
    Data {
        session: S,
        channel: ChannelId,
        bytes: Bytes,
    },
    /// Bytes were sent or acknowledged.
    BacklogReduced(S),
    /// `is_suspect`, `slot_wait_start` or `has_connection` changed.
    #[allow(dead_code)]
    StatusChanged(S::Status),
    /// The session ended for good. Its peer was last heard at `last_arrival`.
    Ended {
        session: S,
        error: SessionError,
        last_arrival: Time,
    },
}

pub(crate) struct Transport {
    pub context: Context,
    ids: slotmap::SlotMap<SessionKey, SessionId>,
    keys: FxHashMap<SessionId, SessionKey>,
    sessions: FxHashMap<SessionId, Box<Session>>,
    initiators: FxHashMap<SessionId, Box<Initiator>>,
    /// Initiators that wait for a job to seal their first message.
    due_initiations: VecDeque<SessionId>,
    /// Initiators that wait for a job to open a response.
    due_completions: VecDeque<SessionId>,
    admission: Admission,
    pool: Pool,
    timers: TimerSet<TimerKey>,
    /// Sessions and initiators that have changed since they were last polled.
    scheduled: VecDeque<SessionId>,
    /// Polled before `scheduled`.
    urgent_session: Option<SessionId>,
    reset_tokens: HashMap<Tag, SessionId>,
    initiation_fingerprints: HashMap<Tag, SessionId>,
    /// Hosts whose latest handshake needed a connection.
    blocked_addresses: BTreeSet<SocketAddr>,
    has_received_datagram: bool,
    reassembly_bytes: usize,
    loopback_messages: Vec<u8>,
}

/// Work for `poll_event`, in order of arrival.
enum Input {
    Event(TransportEvent),
    Segment(SessionId, Segment),
    Close(SessionId, SessionError),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TimerKey {
    Session(SessionId),
    Connection(ConnectionId),
    Pool,
}

impl Transport {
    pub fn new(key: NodeKey, addresses: Vec<Address>, config: Arc<Config>, seed: Secret, now: Time) -> Self {
        let mut ids = slotmap::SlotMap::default();
        assert_eq!(SessionKey::LOOPBACK, ids.insert(SessionId::LOOPBACK));
        Self {
            ids,
            keys: [(SessionId::LOOPBACK, SessionKey::LOOPBACK)].into_iter().collect(),
            context: Context::new(key, addresses, config, seed, now),
            sessions: FxHashMap::default(),
            initiators: FxHashMap::default(),
            due_initiations: VecDeque::new(),
            due_completions: VecDeque::new(),
            admission: Admission::default(),
            pool: Pool::default(),
            timers: TimerSet::new(),
            scheduled: VecDeque::new(),
            urgent_session: None,
            reset_tokens: HashMap::new(),
            initiation_fingerprints: HashMap::new(),
            blocked_addresses: BTreeSet::new(),
            has_received_datagram: false,
            reassembly_bytes: 0,
            loopback_messages: Vec::new(),
        }
    }

    pub fn set_time(&mut self, now: Time) {
        let previous = self.context.now;
        self.context.now = previous.max(now);
        let min_stall = MIN_STALL.min(self.context.config.lease_duration / 8);
        if now - previous > min_stall && self.timers.next_deadline().is_some_and(|deadline| now - deadline > min_stall)
        {
            for (&id, session) in &mut self.sessions {
                session.lease.handle_stall(now - previous);
                self.timers.arm(&mut session.timer, TimerKey::Session(id), now);
            }
        }
    }

    pub fn has_work(&self) -> bool {
        self.scheduled.len() + self.context.inputs.len() + self.context.datagrams.len() + self.loopback_messages.len()
            > 0
    }

    pub fn has_inputs(&self) -> bool {
        !(self.context.inputs.is_empty() && self.loopback_messages.is_empty())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.next_deadline()
    }

    pub fn handle_timeout(&mut self) {
        while let Some(key) = self.timers.pop_expired(self.context.now) {
            match key {
                TimerKey::Session(id) => self.handle_session_timeout(id),
                TimerKey::Connection(id) => self.handle_connection_timeout(id),
                TimerKey::Pool => self.handle_pool_timeout(),
            }
        }
    }

    pub fn poll_datagram(&mut self, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        let transmit = loop {
            if let Some((destination, packet)) = self.context.datagrams.pop_front() {
                buffer.extend_from_slice(&packet);
                break Transmit { destination, source_ip: None, length: packet.len(), segment_size: packet.len() };
            }
            if let Some(id) = self.urgent_session.take()
                && let Some(transmit) = self.poll_session(id, buffer, max_segments.max(1))
            {
                break transmit;
            }
            let id = self.scheduled.pop_front()?;
            if let Some(transmit) = self.poll_session(id, buffer, max_segments.max(1)) {
                self.scheduled.push_back(id);
                break transmit;
            }
        };
        self.context.counters.bytes_sent += transmit.length as u64;
        Some(transmit)
    }

    pub fn poll_io_event(&mut self) -> Option<IoEvent> {
        self.serve_waiters();
        self.context.io_events.pop_front()
    }

    /// Whether no session remains and every last packet was handed to the driver.
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty()
            && self.initiators.is_empty()
            && self.context.datagrams.is_empty()
            && self.pool.is_flushed()
    }

    /// Sends a packet that belongs to no session. On a connection, it is the last one.
    fn send_final_packet(&mut self, destination: Source, packet: Vec<u8>) {
        if let Some(connection) = destination.connection {
            self.pool.push_packet(&mut self.context, connection, packet.into());
            self.drain_connection(connection);
        } else if self.context.datagrams.len() < MAX_QUEUED_DATAGRAMS {
            self.context.datagrams.push_back((destination.address, packet.into()));
        }
    }
}
