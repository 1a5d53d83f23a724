//! Sessions: encrypted, reliable relationships between two incarnations that hold no socket.
//!
//! A session's packets travel in datagrams or on a pooled connection. Both carry byte ranges of the
//! same channels, and the receiver discards bytes that it already has, so a session can move
//! between paths at any time without affecting order.

mod channels;
mod clock;
#[cfg(feature = "fuzzing")]
mod fuzzing;
mod handshake;
mod input;
pub(crate) mod io;
mod keys;
mod lease;
mod packet;
mod path;
mod pool;
mod receiver;
pub(crate) mod record;
mod recovery;
mod send_channel;
mod sender;
mod session;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

pub(crate) use self::handshake::admission::Authorization;
pub use self::handshake::responder::{HandshakeJob, HandshakeOutput};
pub(crate) use self::handshake::{Credential, SessionInfo};
pub(crate) use self::lease::PROBE_INTERVAL;
pub(crate) use self::packet::ChannelId;
pub(crate) use self::session::BULK_BYTES;

use self::handshake::PreSharedKeyCache;
use self::handshake::admission::Admission;
use self::handshake::initiator::Initiator;
use self::handshake::responder::Initiation;
use self::packet::{Segment, Source};
use self::pool::Pool;
use self::recovery::RoundTripEstimator;
use self::session::Session;
use crate::crypto::{self, Secret, Tag};
use crate::identity::Incarnation;
use crate::time::TimerSet;
use crate::{
    Address, Config, ConnectionId, Counters, IoEvent, NodeId, NodeKey, PeerStatistics, SessionError, SessionId,
    Statistics, Time, Transmit,
};

/// The time for which a closing session waits for its last messages to be acknowledged.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A timer that is this late shows that the node itself was stalled.
const MIN_STALL: Duration = Duration::from_secs(1);
/// Further stateless answers are dropped until the driver has sent these.
const MAX_QUEUED_DATAGRAMS: usize = 4096;

pub(crate) enum TransportEvent {
    /// A first message whose credential the RPC layer must judge for `admit_initiation`.
    Initiation(Box<Initiation>),
    Established(SessionId, NodeId, Box<SessionInfo>),
    /// The host, in this incarnation, did not accept the credential.
    Refused(SessionId, Incarnation),
    /// The next bytes of a channel.
    Data {
        session: SessionId,
        channel: ChannelId,
        bytes: Bytes,
    },
    /// Bytes were sent or acknowledged.
    BacklogReduced(SessionId),
    /// The session ended for good. Its peer was last heard at `last_arrival`.
    Ended {
        session: SessionId,
        error: SessionError,
        last_arrival: Time,
    },
}

pub(crate) struct Transport {
    pub context: Context,
    sessions: FxHashMap<SessionId, Box<Session>>,
    initiators: FxHashMap<SessionId, Box<Initiator>>,
    admission: Admission,
    pool: Pool,
    timers: TimerSet<TimerKey>,
    /// Sessions and initiators that have changed since they were last polled.
    scheduled: VecDeque<SessionId>,
    reset_tokens: HashMap<Tag, SessionId>,
    initiation_fingerprints: HashMap<Tag, SessionId>,
    /// Hosts whose latest handshake needed a connection.
    blocked_addresses: BTreeSet<SocketAddr>,
    has_received_datagram: bool,
    reassembly_bytes: usize,
    loopback_messages: Vec<u8>,
}

/// The node-wide state that sessions and handshakes share.
pub(crate) struct Context {
    pub now: Time,
    pub config: Arc<Config>,
    pub key: NodeKey,
    pub incarnation: Incarnation,
    pub addresses: Vec<Address>,
    pub counters: Counters,
    rng: StdRng,
    /// Combines the samples of all sessions.
    round_trip: RoundTripEstimator,
    reset_key: Secret,
    pre_shared_keys: PreSharedKeyCache,
    inputs: VecDeque<Input>,
    io_events: VecDeque<IoEvent>,
    /// Datagrams that do not come from a session's channels.
    datagrams: VecDeque<(SocketAddr, Bytes)>,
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
        let mut rng = StdRng::from_seed(seed);
        let context = Context {
            now,
            config,
            incarnation: Incarnation(rng.random()),
            addresses,
            counters: Counters::default(),
            rng,
            round_trip: RoundTripEstimator::default(),
            reset_key: key.derive_secret("reset", &[]),
            key,
            pre_shared_keys: PreSharedKeyCache::default(),
            inputs: VecDeque::new(),
            io_events: VecDeque::new(),
            datagrams: VecDeque::new(),
        };
        Self {
            context,
            sessions: FxHashMap::default(),
            initiators: FxHashMap::default(),
            admission: Admission::default(),
            pool: Pool::default(),
            timers: TimerSet::new(),
            scheduled: VecDeque::new(),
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
        self.admission.has_yielded
            || self.scheduled.len()
                + self.context.inputs.len()
                + self.context.datagrams.len()
                + self.loopback_messages.len()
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
                break Transmit { destination, length: packet.len(), segment_size: packet.len() };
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

    /// Ends a session once its messages are acknowledged, and tells the peer why.
    pub fn close_session(&mut self, id: SessionId, reason: SessionError) {
        let Some(session) = self.sessions.get_mut(&id) else { return self.end_session(id, reason) };
        session.closing.get_or_insert(Box::new((reason, self.context.now + CLOSE_TIMEOUT)));
        self.schedule(id);
    }

    /// Whether no session remains and every last packet was handed to the driver.
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty()
            && self.initiators.is_empty()
            && self.context.datagrams.is_empty()
            && self.pool.is_flushed()
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            session_count: self.sessions.len() + self.initiators.len(),
            connection_count: self.pool.connections.len(),
            queued_handshake_count: self.admission.len(),
            buffered_bytes: self.reassembly_bytes,
            counters: self.context.counters.clone(),
            ..Statistics::default()
        }
    }

    /// Returns the transport's fields; the RPC layer's are zero.
    pub fn get_peer_statistics(&self, id: SessionId, node_id: NodeId) -> Option<PeerStatistics> {
        let session = self.sessions.get(&id)?;
        Some(PeerStatistics {
            node_id,
            address: session.remote_address.into(),
            uses_datagrams: session.uses_datagrams(),
            has_connection: session.connection.is_connected(),
            round_trip_us: session.recovery.round_trip.smoothed.as_micros() as u64,
            held_reference_count: 0,
            hosted_reference_count: 0,
            incoming_call_count: 0,
            stream_count: 0,
            buffered_bytes: 0,
            bytes_sent: session.bytes_sent,
            bytes_received: session.bytes_received,
        })
    }

    fn schedule(&mut self, id: SessionId) {
        let is_scheduled = match self.sessions.get_mut(&id) {
            Some(session) => Some(&mut session.is_scheduled),
            None => self.initiators.get_mut(&id).map(|initiator| &mut initiator.is_scheduled),
        };
        if is_scheduled.is_some_and(|is_scheduled| !std::mem::replace(is_scheduled, true)) {
            self.scheduled.push_back(id);
        }
    }

    /// Returns the session's next datagrams. Once there are none, updates its connection and timer.
    fn poll_session(&mut self, id: SessionId, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        let Some(session) = self.sessions.get_mut(&id) else {
            self.advance_initiator(id);
            return None;
        };
        let context = &mut self.context;
        if session.poll_dial(context) {
            self.pool.request_connection(id, &mut session.connection);
        }
        if let Some(transmit) = session.poll_datagrams(context, buffer, max_segments) {
            return Some(transmit);
        }
        session.is_scheduled = false;
        let is_flushed = session.sender.messages.backlog().unacknowledged == 0;
        if let Some(closing) = session.closing.take_if(|closing| is_flushed || closing.1 <= context.now) {
            let connection = session.connection.id().filter(|_| !session.uses_datagrams());
            let source = Source { address: session.datagram.address.unwrap_or(session.remote_address), connection };
            if connection.is_some() || session.uses_datagrams() {
                let packet = session.create_close_packet(context.now, source.path(), closing.0.clone());
                self.send_final_packet(source, packet);
            }
            self.end_session(id, closing.0);
            return None;
        }
        if let Some(connection) = session.connection.id().filter(|_| session.has_record(context.now)) {
            self.pool.signal_writable(context, connection);
        }
        session.compact();
        let deadline = session.update_timers(context);
        if deadline - context.now > MAX_BACKOFF {
            // Nothing is in flight. Leaving a retransmission deadline armed would wake an idle process.
            self.timers.disarm(&mut session.timer, TimerKey::Session(id));
        }
        self.timers.arm(&mut session.timer, TimerKey::Session(id), deadline);
        None
    }

    fn handle_session_timeout(&mut self, id: SessionId) {
        self.schedule(id);
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let now = self.context.now;
        self.timers.disarm(&mut session.timer, TimerKey::Session(id));
        if session.lease.expiry() <= now {
            self.context.counters.leases_expired += 1;
            let lease_duration = session.lease.duration;
            return self.end_session(id, SessionError::LeaseExpired { lease_duration });
        }
        session.handle_timeout(&mut self.context);
        if session.connection.stall_at.is_some_and(|deadline| deadline <= now)
            && let Some(connection) = session.connection.id()
        {
            session.connection.stall_count += 1;
            self.abort_connection(connection);
        }
    }

    fn end_session(&mut self, id: SessionId, error: SessionError) {
        if let Some(connection) = self.get_connection_path(id).and_then(|path| path.id()) {
            self.drain_connection(connection);
        }
        let last_arrival = self.get_last_arrival(id);
        if let Some(mut session) = self.sessions.remove(&id) {
            self.timers.disarm(&mut session.timer, TimerKey::Session(id));
            self.reset_tokens.remove(&session.remote_reset_token);
            session.initiation_fingerprint.map(|fingerprint| self.initiation_fingerprints.remove(&fingerprint));
            self.reassembly_bytes -= session.receiver.reassembly_bytes;
        } else if self.remove_initiator(id).is_none() {
            return;
        }
        self.context.emit(TransportEvent::Ended { session: id, error, last_arrival });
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

impl Context {
    pub fn generate_secret(&mut self) -> Secret {
        self.rng.random()
    }

    /// IDs are unpredictable, because anyone can obtain the reset token of an unused ID.
    fn generate_session_id(&mut self) -> SessionId {
        SessionId(self.rng.random_range(1..=u64::MAX))
    }

    /// The token is the same in every incarnation, so a restarted node can end its old sessions.
    fn compute_reset_token(&self, session: SessionId) -> Tag {
        crypto::compute_tag(&self.reset_key, "token", &session.0.to_be_bytes())
    }

    fn emit(&mut self, event: TransportEvent) {
        self.inputs.push_back(Input::Event(event));
    }

    /// Adds up to 25%.
    fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration + duration / 1024 * u32::from(self.rng.random::<u8>())
    }

    fn compute_backoff(&mut self, base: Duration, attempt_count: u32) -> Time {
        if attempt_count == 0 {
            return self.now + base;
        }
        let max_backoff = MAX_BACKOFF.min(self.config.lease_duration / 16).max(base);
        self.now + self.add_jitter((base * (1 << attempt_count.min(8))).min(max_backoff))
    }
}
