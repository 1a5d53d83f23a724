//! A link's connection: the negotiation of a slot, the dial, and the detection of a stall.
//!
//! For bulk data the responder grants a slot, and then the initiator dials. If either has no slot, the data uses datagrams.
//! Each datagram repeats its sender's [`ConnectionSignal`], so the negotiation needs no acknowledgements. If datagrams fail,
//! either node dials without a grant.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::Context;
use super::record_writer::RecordSizer;
use crate::io::SessionKey;
use crate::lazy_box::{Empty, LazyBox};
use crate::packet::{BASE_DATAGRAM_BYTES, ConnectionSignal};
use crate::pool::{CONNECTION_TIMEOUT, SlotKind};
use crate::timers::{
    CONTROL_RETRY_INTERVAL, DIAL_INTERVAL, Jitter, PROBE_INTERVAL, TIMER_GRANULARITY, compute_max_backoff,
};
use crate::{ConnectionId, Time};

/// What a link requires of its connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Demand {
    None,
    /// Streams are open, but this node has little to send.
    Streams,
    Bulk,
    /// Datagrams do not reach the peer.
    Fallback,
    /// The same, but this node must not dial.
    PeerDial,
}

#[derive(Default)]
enum State {
    #[default]
    Absent,
    /// This node had no slot for bulk data, and tries again at the given time.
    Refused(Time),
    /// A responder expects the initiator's dial until the given time.
    Granted(Time),
    Dialing(ConnectionId, SlotKind),
    /// Connected, but possibly still in the peer's accept queue.
    Connected(ConnectionId, SlotKind),
    /// A fresh packet of the session has arrived on it.
    Validated(ConnectionId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ping {
    None,
    Due,
    Unanswered,
}

/// Whether an `ImmediateAck` frame follows the latest stream bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum AckRequest {
    Sent,
    Possible,
    Due,
}

#[derive(Default)]
pub(super) struct ConnectionPath {
    is_initiator: bool,
    /// `None` for a peer that cannot be dialled.
    address: Option<SocketAddr>,
    /// An earlier dial to `address` reached the peer.
    is_address_proven: bool,
    /// A closed connection may have delivered unacknowledged bytes, so their acknowledgement proves nothing about datagrams.
    pub has_ambiguous_bytes: bool,
    activity: LazyBox<Activity>,
}

/// The part that most links never need.
struct Activity {
    state: State,
    next_dial_at: Time,
    /// This node has dialled or requested the connection because its datagrams got no answer.
    is_fallback: bool,
    dial_failure_count: u8,
    /// The latest attempt to get a connection for bulk data failed.
    is_unavailable: bool,

    signal: Option<ConnectionSignal>,
    peer_signal: Option<ConnectionSignal>,
    /// When `signal` needs a datagram of its own, and how many it has had.
    signal_at: Option<Time>,
    signal_count: u8,

    /// A packet must be written even if there is nothing to send.
    is_packet_due: bool,
    record_sizer: RecordSizer,
    ping: Ping,
    ack_request: AckRequest,
    /// When the connection is abandoned unless it makes progress.
    stall_at: Option<Time>,
    /// Bytes were seen to move, although too slowly for acknowledgements.
    is_slow: bool,
    /// The time and the received length of an incomplete packet, at its start or at the last report of its progress.
    partial_packet: Option<(Time, usize)>,
}

impl Activity {
    const QUIET: Self = Self {
        state: State::Absent,
        next_dial_at: Time::ZERO,
        is_fallback: false,
        dial_failure_count: 0,
        is_unavailable: false,
        signal: None,
        peer_signal: None,
        signal_at: None,
        signal_count: 0,
        is_packet_due: false,
        record_sizer: RecordSizer::INITIAL,
        ping: Ping::None,
        ack_request: AckRequest::Sent,
        stall_at: None,
        is_slow: false,
        partial_packet: None,
    };
}

impl Default for Activity {
    fn default() -> Self {
        Self::QUIET
    }
}

impl Empty for Activity {
    const EMPTY: &'static Self = &Self::QUIET;
}

impl ConnectionPath {
    pub fn new(is_initiator: bool, address: Option<SocketAddr>, has_dialled: bool) -> Self {
        let mut path = Self { is_initiator, address, is_address_proven: has_dialled, ..Self::default() };
        if has_dialled {
            path.activity.is_fallback = true;
        }
        path
    }

    pub fn id(&self) -> Option<ConnectionId> {
        match self.activity.state {
            State::Absent | State::Refused(_) | State::Granted(_) => None,
            State::Dialing(id, _) | State::Connected(id, _) | State::Validated(id) => Some(id),
        }
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    pub fn is_address_proven(&self) -> bool {
        self.is_address_proven
    }

    pub fn is_absent(&self) -> bool {
        matches!(self.activity.state, State::Absent)
    }

    pub fn is_validated(&self) -> bool {
        matches!(self.activity.state, State::Validated(_))
    }

    pub fn is_connected(&self) -> bool {
        matches!(self.activity.state, State::Connected(..) | State::Validated(_))
    }

    /// A granted dial does not wait to be accepted, so bulk data follows its first packet at once.
    pub fn carries_bulk(&self) -> bool {
        self.is_validated()
            || (matches!(self.activity.state, State::Connected(_, SlotKind::BulkDial)) && !self.activity.is_unavailable)
    }

    /// Whether bulk data must use datagrams.
    pub fn is_unavailable(&self) -> bool {
        self.activity.is_unavailable
    }

    pub fn is_queued(&self, context: &Context) -> bool {
        self.id().is_some_and(|id| context.pool.is_queued(id))
    }

    /// Returns the connection if it only replaces datagrams, and forgets the failures of the outage that has ended.
    pub fn end_fallback(&mut self, was_blocked: bool) -> Option<ConnectionId> {
        if !(self.activity.is_fallback || was_blocked) {
            return None;
        }
        (self.activity.is_fallback, self.activity.dial_failure_count) = (false, 0);
        let id = self.id()?;
        // The close of an unanswered connection is no failed dial.
        self.activity.state = State::Validated(id);
        Some(id)
    }

    pub fn cancel_fallback_dial(&mut self, context: &mut Context, round_trip: Duration) {
        if let State::Dialing(id, SlotKind::FallbackDial) = self.activity.state {
            context.pool.abort(id);
            self.detach(context, round_trip);
        }
    }

    pub fn limit_dial_backoff(&mut self, deadline: Time) {
        self.activity.next_dial_at = self.activity.next_dial_at.min(deadline);
    }

    pub fn set_address(&mut self, address: SocketAddr) {
        self.is_address_proven &= self.address.replace(address) == Some(address);
    }

    /// Returns when `update` has work. A signal that is already due waits for a path, not for a timer.
    pub fn deadline(&self, now: Time, demand: Demand) -> Time {
        let state_deadline = match self.activity.state {
            State::Absent
                if now < self.activity.next_dial_at
                    && (demand > Demand::None || self.activity.peer_signal.is_some()) =>
            {
                self.activity.next_dial_at
            }
            State::Refused(expiry) | State::Granted(expiry) => expiry,
            _ => self.activity.stall_at.unwrap_or(Time::MAX),
        };
        self.activity
            .signal_at
            .filter(|&deadline| deadline > now)
            .map_or(state_deadline, |deadline| deadline.min(state_deadline))
    }

    /// Requests, keeps or releases a slot, and chooses the signal for the peer.
    #[inline]
    pub fn update(&mut self, context: &mut Context, key: SessionKey, demand: Demand, round_trip: Duration) {
        let is_quiet = matches!(
            *self.activity,
            Activity { state: State::Absent, signal: None, peer_signal: None, signal_at: None, .. }
        );
        if is_quiet && demand == Demand::None {
            if self.activity.next_dial_at <= context.now && !self.activity.is_fallback {
                self.activity = LazyBox::default();
            }
        } else {
            self.update_slot(context, key, demand, round_trip);
            self.update_signal(context, demand);
        }
    }

    /// Records the signal of the peer's latest datagram.
    pub fn set_peer_signal(&mut self, signal: Option<ConnectionSignal>) {
        if self.activity.peer_signal != signal {
            self.activity.peer_signal = signal;
        }
        match (signal, &self.activity.state) {
            (None, _) => {}
            // The peer may have lost a connection that still looks open here.
            (Some(_), State::Validated(_)) if self.activity.ping == Ping::None => self.activity.ping = Ping::Due,
            (Some(ConnectionSignal::DialFailed | ConnectionSignal::SlotRefusal), _) => {
                self.activity.is_unavailable = !self.is_validated()
            }
            (Some(_), _) => {}
        }
    }

    pub fn is_signal_due(&self, now: Time) -> bool {
        self.activity.signal_at.is_some_and(|deadline| deadline <= now)
    }

    /// Returns the signal for a datagram, and whether that datagram must ask for an answer.
    pub fn poll_signal(&mut self, context: &mut Context, round_trip: Duration) -> (Option<ConnectionSignal>, bool) {
        if !self.is_signal_due(context.now) {
            return (self.activity.signal, false);
        }
        self.activity.signal_at = None;
        let awaits_answer =
            matches!(self.activity.signal, Some(ConnectionSignal::SlotRequest | ConnectionSignal::SlotGrant));
        if awaits_answer {
            let interval = CONTROL_RETRY_INTERVAL + 2 * round_trip;
            self.activity.signal_at =
                Some(context.now + context.rng.compute_backoff(interval, self.activity.signal_count, PROBE_INTERVAL));
            self.activity.signal_count = self.activity.signal_count.saturating_add(1);
        }
        (self.activity.signal, awaits_answer && self.activity.signal_count > 1)
    }

    pub fn handle_connected(&mut self) {
        if let State::Dialing(id, kind) = self.activity.state {
            (self.activity.state, self.activity.is_packet_due, self.activity.ping) =
                (State::Connected(id, kind), true, Ping::Due);
        }
    }

    /// Records a fresh packet on connection `id`. Any other connection must have been detached.
    pub fn validate(&mut self, id: ConnectionId) {
        match self.activity.state {
            State::Validated(_) => {}
            State::Dialing(..) | State::Connected(..) => self.is_address_proven = true,
            _ => self.activity.is_packet_due = true,
        }
        (self.activity.state, self.activity.dial_failure_count, self.activity.next_dial_at) =
            (State::Validated(id), 0, Time::ZERO);
        (self.activity.peer_signal, self.activity.is_unavailable, self.activity.partial_packet) = (None, false, None);
        if self.activity.ping == Ping::Unanswered {
            self.activity.ping = Ping::None;
        }
    }

    /// Forgets the connection, which has closed or is closing.
    pub fn detach(&mut self, context: &mut Context, round_trip: Duration) {
        if !self.is_validated() {
            let limit = PROBE_INTERVAL.min(context.config.lease_duration / 16);
            self.activity.next_dial_at =
                context.now + context.rng.compute_backoff(DIAL_INTERVAL, self.activity.dial_failure_count, limit);
            self.activity.dial_failure_count = self.activity.dial_failure_count.saturating_add(1);
            self.activity.is_unavailable |= self.is_initiator && !self.activity.is_fallback;
        } else if !self.is_initiator {
            // The initiator redials first, so that the two dials do not cross.
            self.activity.next_dial_at = context.now + 3 * round_trip + TIMER_GRANULARITY;
        }
        (self.activity.state, self.activity.stall_at, self.activity.is_packet_due, self.activity.ping) =
            (State::Absent, None, false, Ping::None);
        (self.activity.partial_packet, self.activity.peer_signal) = (None, None);
    }

    pub fn record_sizer(&mut self) -> &mut RecordSizer {
        &mut self.activity.record_sizer
    }

    pub fn request_packet(&mut self) {
        self.activity.is_packet_due = true;
    }

    pub fn request_ping(&mut self) {
        self.activity.ping = Ping::Due;
    }

    pub fn request_ack(&mut self, has_unsent_data: bool) {
        if has_unsent_data || self.activity.ack_request == AckRequest::Possible {
            self.activity.ack_request = AckRequest::Due;
        }
    }

    pub fn record_stream_data(&mut self) {
        if self.activity.ack_request == AckRequest::Sent {
            self.activity.ack_request = AckRequest::Possible;
        }
    }

    /// Returns whether the next packet must ask for an immediate acknowledgement.
    pub fn poll_ack_request(&mut self) -> bool {
        let is_due = self.activity.ack_request == AckRequest::Due;
        if is_due {
            self.activity.ack_request = AckRequest::Sent;
        }
        is_due
    }

    pub fn has_control_frame(&self) -> bool {
        self.activity.is_packet_due
            || self.activity.ping == Ping::Due
            || (self.activity.ack_request == AckRequest::Due && self.carries_bulk())
    }

    /// Returns whether the next packet opens the connection or answers a ping.
    pub fn poll_packet(&mut self) -> bool {
        std::mem::take(&mut self.activity.is_packet_due)
    }

    /// Returns whether the next packet must ask for an answer.
    pub fn poll_ping(&mut self) -> bool {
        let is_due = self.activity.ping == Ping::Due;
        if is_due {
            self.activity.ping = Ping::Unanswered;
        }
        is_due
    }

    pub fn update_stall_timer(&mut self, context: &Context, bytes_in_flight: usize, round_trip: Duration) {
        if self.carries_bulk() && (bytes_in_flight > 0 || self.activity.ping == Ping::Unanswered) {
            let max_backoff = compute_max_backoff(context.config.lease_duration);
            let timeout = if self.activity.is_slow { 2 * max_backoff } else { CONNECTION_TIMEOUT.min(max_backoff) };
            let deadline = context.now + timeout + 2 * round_trip;
            self.activity.stall_at.get_or_insert(deadline);
        } else {
            self.activity.stall_at = None;
        }
    }

    pub fn record_progress(&mut self, is_all_acknowledged: bool) {
        self.activity.stall_at = None;
        self.activity.is_slow &= !is_all_acknowledged;
    }

    /// A slow connection is left to the kernel, whose retransmissions can take seconds.
    pub fn record_slow_progress(&mut self) {
        (self.activity.stall_at, self.activity.is_slow) = (None, true);
    }

    /// Records that `length` bytes of an incomplete packet have arrived. Returns whether to tell the peer. A few bytes are
    /// no progress, since they may be the pings that follow a corrupt length prefix.
    pub fn record_partial_packet(&mut self, now: Time, length: usize) -> bool {
        let (reported_at, reported_length) = *self.activity.partial_packet.get_or_insert((now, length));
        let is_slow = now - reported_at >= CONTROL_RETRY_INTERVAL && length >= reported_length + BASE_DATAGRAM_BYTES;
        if is_slow {
            self.activity.partial_packet = Some((now, length));
            self.record_slow_progress();
        }
        is_slow
    }

    /// Returns the connection if it has stalled. The caller must detach it.
    pub fn poll_stall(&self, now: Time) -> Option<ConnectionId> {
        self.activity.stall_at.filter(|&deadline| deadline <= now)?;
        self.id()
    }

    fn update_slot(&mut self, context: &mut Context, key: SessionKey, demand: Demand, round_trip: Duration) {
        let (now, kind) = (context.now, self.select_slot_kind(context.now, demand));
        match self.activity.state {
            State::Absent => {}
            State::Granted(_) if kind == Some(SlotKind::BulkDial) => {}
            State::Refused(expiry) | State::Granted(expiry) if now >= expiry || demand >= Demand::Fallback => {}
            State::Dialing(id, _) if context.pool.is_queued(id) && kind != Some(SlotKind::FallbackDial) => {
                context.pool.abort(id)
            }
            _ => return,
        }
        self.activity.is_fallback |= demand >= Demand::Fallback;
        let partition_count = context.partition_count.load(Relaxed);
        self.activity.state = match (kind, self.address) {
            (Some(kind @ (SlotKind::Accept | SlotKind::BulkDial)), _)
                if !context.pool.request_bulk_slot(now, kind, partition_count) =>
            {
                self.activity.is_unavailable = true;
                State::Refused(now + DIAL_INTERVAL)
            }
            (Some(SlotKind::Accept), _) => State::Granted(now + CONNECTION_TIMEOUT + 2 * round_trip),
            (Some(kind), Some(address)) => State::Dialing(context.pool.dial(now, kind, key, address, round_trip), kind),
            _ => State::Absent,
        };
    }

    fn select_slot_kind(&self, now: Time, demand: Demand) -> Option<SlotKind> {
        use ConnectionSignal::{DialFailed, DialRequest, SlotGrant, SlotRequest};

        let can_dial = self.address.is_some() && now >= self.activity.next_dial_at;
        if can_dial && (demand == Demand::Fallback || self.activity.peer_signal == Some(DialRequest)) {
            return Some(SlotKind::FallbackDial);
        }
        match self.activity.peer_signal {
            signal if self.is_initiator => (can_dial && signal == Some(SlotGrant)).then_some(SlotKind::BulkDial),
            Some(SlotRequest) => Some(SlotKind::Accept),
            _ if demand != Demand::Bulk => None,
            Some(DialFailed) => can_dial.then_some(SlotKind::BulkDial),
            _ => Some(SlotKind::Accept),
        }
    }

    fn update_signal(&mut self, context: &Context, demand: Demand) {
        let signal = match self.activity.state {
            State::Refused(_) => Some(ConnectionSignal::SlotRefusal),
            State::Granted(_) => Some(ConnectionSignal::SlotGrant),
            State::Absent | State::Dialing(..) if !self.is_initiator => {
                let cannot_dial = self.address.is_none() || self.activity.dial_failure_count > 0;
                (demand == Demand::PeerDial || (demand == Demand::Fallback && cannot_dial))
                    .then_some(ConnectionSignal::DialRequest)
            }
            State::Absent if context.now < self.activity.next_dial_at => {
                (demand > Demand::None).then_some(ConnectionSignal::DialFailed)
            }
            State::Absent => (demand == Demand::Bulk).then_some(ConnectionSignal::SlotRequest),
            State::Dialing(..) | State::Connected(..) | State::Validated(_) => None,
        };
        if std::mem::replace(&mut self.activity.signal, signal) != signal {
            // A connection tells the peer by itself that the negotiation has ended.
            let is_due = signal.is_some() || self.id().is_none();
            (self.activity.signal_at, self.activity.signal_count) = (is_due.then_some(context.now), 0);
        }
    }
}
