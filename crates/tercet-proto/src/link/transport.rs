//! What the links of one partition share: their indexes and queues, the handshakes, and their knowledge of the network.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;

use super::mapped_addresses::MappedAddresses;
use super::mtu::SizeHistory;
use super::poll_queue::PollQueue;
use super::reordering::ReorderingWindow;
use super::round_trip::RoundTripEstimator;
use crate::crypto::Tag;
use crate::handshake::{self, Handshakes, Responder, SessionInfo};
use crate::identity::Incarnation;
use crate::input_lag::InputLag;
use crate::io::SessionKey;
use crate::packet::{ChannelId, Header, SealedHeader, Segment, Source};
use crate::pool::Pool;
use crate::time::{Nanos, find_earliest};
use crate::timers::{
    DIAL_INTERVAL, INITIAL_TIMEOUT, MAX_ACK_DELAY, PROBE_INTERVAL, RateLimiter, TIMER_GRANULARITY, compute_max_backoff,
};
use crate::transfer::{Direction, TransferScheduler, Transfers};
use crate::wire::{Malformed, Wire};
use crate::{Config, Counters, DatagramError, PeerDescription, SessionError, SessionId, Statistics, Time};

const MAX_PROBE_TOKENS: u32 = 8;
const MAX_DATAGRAM_ERRORS: usize = 16_384;

/// What a link reports. Its session handles these at the end of each operation, so they need not name it.
pub(crate) enum LinkEvent {
    Established(Box<SessionInfo>),
    /// The initiator's first sealed packet has arrived, so its first message was not a replay.
    Confirmed,
    /// The next bytes of a channel.
    Data(ChannelId, Bytes),
    /// Bytes of a stream for `receive_segment`. An earlier event may still have to open their channel.
    Segment(Segment),
    /// Bytes were sent or acknowledged.
    BacklogReduced,
    /// `is_suspect`, `is_suspect_host` or `is_unresponsive` changed.
    StatusChanged,
    /// The peer's port has stayed closed. It repeats with each refused dial; the session continues.
    PortClosed(Box<PeerDescription>),
    /// The host, in this incarnation and at this reading of its clock, did not accept the handshake's credential.
    Refused(Incarnation, Time),
    /// The handshake gets no answer. This other session must ask the host to dial.
    DialBackNeeded {
        partition: u8,
        key: SessionKey,
    },
    /// The session must pass the peer's first address to `verify_name`.
    NameNeeded,
    /// The session must end.
    Closed(SessionError),
}

/// The part that all partitions of a node share.
#[derive(Default)]
pub(super) struct Shared {
    pub mapped_addresses: MappedAddresses,
    /// Limits TCP probes.
    probe_budget: Mutex<RateLimiter>,
    last_partition: AtomicU8,
}

pub(crate) struct Transport {
    pub now: Time,
    /// When the latest stall of this node ended.
    pub resumed_at: Time,
    /// A timer that is later than this shows that the node itself was stalled.
    pub min_stall: Nanos,
    /// The link whose latest sample of its peer's clock has come from the packet that is being handled.
    pub sampled_link: Option<SessionKey>,
    /// How long the latest datagram has waited on this machine.
    pub datagram_age: Duration,
    pub input_lag: InputLag,
    pub config: Arc<Config>,
    pub counters: Counters,
    pub pool: Pool,
    pub transfers: Transfers,
    pub(super) shared: Arc<Shared>,
    pub handshakes: Handshakes,
    pub responder: Responder,
    pub events: VecDeque<LinkEvent>,
    /// The sessions that are connecting or established.
    pub keys_by_id: FxHashMap<SessionId, SessionKey>,
    /// Peers choose the tokens, so this map has a keyed hash function.
    pub keys_by_reset_token: HashMap<Tag, SessionKey>,
    pub scheduled: PollQueue,
    /// What the loopback session has written. `loopback_messages` follows `loopback_data`.
    pub(super) loopback_data: VecDeque<(ChannelId, Bytes)>,
    pub(super) loopback_messages: Vec<u8>,
    pub link_count: u32,
    /// The links whose sessions wait for their peers.
    pub awaited_link_count: u32,
    /// When any link last received a fresh datagram.
    pub(super) last_datagram_at: Time,
    /// A link has moved to a connection since then, so the others probe at once.
    pub(super) is_udp_blocked: bool,
    /// The size of all out-of-order segments.
    pub(super) reassembly_bytes: usize,
    /// For jitter and ping tokens, never for keys.
    pub(super) rng: StdRng,
    /// Combines the samples of all links.
    pub(super) round_trip: RoundTripEstimator,
    /// The network counts as lossy for a while after a datagram to this node was lost.
    lossy_until: Time,
    pub(super) reordering: ReorderingWindow,
    pub(super) sizes: SizeHistory,
    /// The latest report for each destination. A link reads it at its next timeout, so links need no index by address.
    datagram_errors: HashMap<SocketAddr, (Time, DatagramError)>,
}

impl Transport {
    pub fn new(mut handshakes: Handshakes, now: Time) -> Self {
        let (config, rng) = (handshakes.node.config.clone(), handshakes.entropy.create_rng());
        Self {
            now,
            resumed_at: Time::ZERO,
            min_stall: PROBE_INTERVAL.min(compute_max_backoff(config.lease_duration)).into(),
            sampled_link: None,
            datagram_age: Duration::ZERO,
            pool: Pool::new(config.clone()),
            responder: Responder::new(&config),
            handshakes,
            config,
            keys_by_id: FxHashMap::default(),
            keys_by_reset_token: HashMap::new(),
            scheduled: PollQueue::default(),
            input_lag: InputLag::default(),
            loopback_data: VecDeque::new(),
            loopback_messages: Vec::new(),
            counters: Counters::default(),
            events: VecDeque::new(),
            transfers: Transfers::default(),
            shared: Arc::default(),
            link_count: 0,
            awaited_link_count: 0,
            last_datagram_at: now,
            is_udp_blocked: false,
            reassembly_bytes: 0,
            rng,
            round_trip: RoundTripEstimator::default(),
            lossy_until: Time::ZERO,
            reordering: ReorderingWindow::default(),
            sizes: SizeHistory::default(),
            datagram_errors: HashMap::new(),
        }
    }

    pub fn emit(&mut self, event: LinkEvent) {
        self.events.push_back(event);
    }

    /// Creates another partition of the same incarnation.
    pub fn create_partition(&mut self, index: u8) -> Self {
        let handshakes = Handshakes::new(self.handshakes.node.clone(), index, self.handshakes.entropy.split());
        let mut partition = Self::new(handshakes, self.now);
        self.shared.last_partition.fetch_max(index, Relaxed);
        partition.transfers = self.transfers.create_partition(index);
        partition.shared = self.shared.clone();
        partition
    }

    pub fn outgoing_scheduler(&mut self) -> &mut TransferScheduler {
        &mut self.transfers[Direction::Outgoing]
    }

    pub fn poll_loopback(&mut self) -> Option<(ChannelId, Bytes)> {
        self.loopback_data.pop_front().or_else(|| self.take_loopback_messages())
    }

    #[inline]
    pub fn borrow_handshakes(&mut self) -> (handshake::Context<'_>, &mut Responder) {
        let Self { now, input_lag, config, handshakes: shared, pool, counters, rng, responder, .. } = self;
        (handshake::Context { now: *now, input_lag: *input_lag, config, shared, pool, counters, rng }, responder)
    }

    /// Returns the transport's part of the statistics. The RPC layer's fields are zero.
    pub fn statistics(&self) -> Statistics {
        Statistics {
            session_count: self.keys_by_id.len(),
            connection_count: self.pool.connection_count(),
            queued_connection_count: self.pool.queued_count(),
            queued_transfer_count: self.transfers.count_queued(),
            outgoing_transfer_bytes: self.transfers[Direction::Outgoing].in_flight_bytes(),
            incoming_transfer_bytes: self.transfers[Direction::Incoming].in_flight_bytes(),
            queued_handshake_count: self.responder.queued_count(),
            buffered_bytes: self.reassembly_bytes,
            counters: Counters { connections_evicted: self.pool.eviction_count(), ..self.counters },
            ..Statistics::default()
        }
    }

    /// Whether no link remains and every last packet was handed to the driver.
    pub fn is_empty(&self) -> bool {
        self.keys_by_id.is_empty() && self.handshakes.datagrams.is_empty() && self.pool.is_flushed()
    }

    /// Whether the driver has datagrams or I/O events to poll.
    pub fn has_outputs(&self) -> bool {
        self.may_have_datagrams() || self.pool.has_events()
    }

    #[inline]
    pub fn may_have_datagrams(&self) -> bool {
        !(self.scheduled.is_empty() && self.handshakes.datagrams.is_empty())
    }

    /// Whether loopback data or a grant waits for its session.
    #[inline]
    pub fn has_inputs(&self) -> bool {
        self.loopback_data.len() + self.loopback_messages.len() > 0 || self.transfers.is_grant_due(self.now)
    }

    /// Returns the earliest deadline that belongs to no session.
    #[inline]
    pub fn next_deadline(&self) -> Option<Time> {
        let Self { responder, pool, transfers, handshakes, .. } = self;
        find_earliest([
            responder.next_deadline(),
            pool.next_deadline(),
            transfers.next_deadline(),
            handshakes.ticket_purge_at,
        ])
    }

    pub fn handle_timeout(&mut self) {
        let (mut transport, responder) = self.borrow_handshakes();
        responder.handle_timeout(&mut transport);
        self.handshakes.purge_tickets(self.now);
        self.pool.handle_timeout(self.now);
        self.transfers.handle_timeout(self.now);
    }

    /// Answers a `packet` of the unknown session `id`.
    pub fn send_reset(&mut self, source: Source, id: SessionId, packet: &[u8]) -> Result<(), Malformed> {
        self.check_partition(packet)?;
        // A reset must not amplify, or reveal the token of a session that may still start.
        if packet.len() < SealedHeader::MIN_OVERHEAD_BYTES || self.responder.is_half_open(id) {
            return Err(Malformed);
        }
        self.counters.packets_dropped += 1;
        let token = self.handshakes.node.compute_reset_token(id);
        self.borrow_handshakes().0.send_final_packet(source, Header::Reset { token }.encode_to_vec());
        Ok(())
    }

    /// Another partition may have the session that `packet` names, or may have answered a copy of it.
    pub fn check_partition(&self, packet: &[u8]) -> Result<(), Malformed> {
        let index = crate::select_partition(packet, self.count_partitions());
        if index == Some(self.handshakes.partition_index.into()) { Ok(()) } else { Err(Malformed) }
    }

    pub(super) fn take_loopback_messages(&mut self) -> Option<(ChannelId, Bytes)> {
        let messages = &mut self.loopback_messages;
        (!messages.is_empty()).then(|| (ChannelId::MESSAGES, std::mem::take(messages).into()))
    }
}

/// What the links have learnt about the network.
impl Transport {
    pub fn record_datagram_error(&mut self, destination: SocketAddr, error: DatagramError) {
        if self.datagram_errors.len() == MAX_DATAGRAM_ERRORS {
            self.datagram_errors.clear();
        }
        self.datagram_errors.insert(destination, (self.now, error));
    }

    /// Returns the probe timeout for a peer without a sample, which is assumed to be as close as the others.
    pub fn compute_initial_timeout(&self) -> Duration {
        self.round_trip.upper_bound().map_or(INITIAL_TIMEOUT, |bound| self.add_ack_delay(bound).min(INITIAL_TIMEOUT))
    }

    pub(super) fn compute_probe_timeout(&self, round_trip: &RoundTripEstimator) -> Duration {
        round_trip.upper_bound().map_or_else(|| self.compute_initial_timeout(), |bound| self.add_ack_delay(bound))
    }

    /// Returns the time until which the partition has read its socket.
    pub(super) fn read_time(&self) -> Time {
        self.input_lag.compute_read_time(self.now)
    }

    /// An overloaded node has probably lost the answers itself, so it probes only enough to find a path that is blocked.
    pub(super) fn take_probe_token(&self) -> bool {
        let is_overloaded = self.input_lag.is_overloaded(self.now);
        let (interval, capacity) = if is_overloaded { (PROBE_INTERVAL, 1) } else { (DIAL_INTERVAL, MAX_PROBE_TOKENS) };
        let mut budget = self.shared.probe_budget.lock().unwrap_or_else(PoisonError::into_inner);
        budget.take_token(self.now, interval, capacity)
    }

    pub(super) fn count_partitions(&self) -> usize {
        usize::from(self.shared.last_partition.load(Relaxed)) + 1
    }

    /// Estimates the links of all partitions from those of this one.
    pub(super) fn count_node_links(&self) -> usize {
        self.link_count as usize * self.count_partitions()
    }

    pub(super) fn record_loss(&mut self) {
        self.lossy_until = self.now + self.config.lease_duration / 2;
    }

    pub(super) fn find_datagram_error(&self, destination: SocketAddr, since: Time) -> Option<DatagramError> {
        self.datagram_errors.get(&destination).filter(|(time, _)| *time >= since).map(|&(_, error)| error)
    }

    /// On a lossy network a probe does not wait for a delayed acknowledgement. That repairs a loss about five times sooner,
    /// and costs two datagrams for each call that is not answered at once.
    fn add_ack_delay(&self, round_trip: Duration) -> Duration {
        let ack_delay =
            if self.now < self.lossy_until { Duration::ZERO } else { MAX_ACK_DELAY + 2 * TIMER_GRANULARITY };
        round_trip + TIMER_GRANULARITY + ack_delay
    }
}
