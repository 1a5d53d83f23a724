//! A link's connection: the negotiation of a slot, and the dial.
//!
//! For bulk data the responder grants a slot, and then the initiator dials. If either has no slot, the data uses datagrams.
//! Each datagram repeats its sender's [`ConnectionSignal`], so the negotiation needs no acknowledgements. If datagrams fail,
//! either node dials without a grant.

mod bulk_backoff;

use std::net::SocketAddr;
use std::time::Duration;

use self::bulk_backoff::BulkBackoff;
use super::Transport;
use super::connection_activity::Activity;
use super::secondary::Secondaries;
use super::sender::Carrier;
use super::socket_pacing::SocketPacing;
use crate::io::SessionKey;
use crate::lazy_box::{Empty, LazyBox};
use crate::packet::ConnectionSignal;
use crate::pool::{CONNECTION_TIMEOUT, SlotKind};
use crate::timers::{CONTROL_RETRY_INTERVAL, DIAL_INTERVAL, Jitter, PROBE_INTERVAL, TIMER_GRANULARITY};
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

enum State {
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

#[derive(Default)]
pub(super) struct ConnectionPath {
    is_initiator: bool,
    /// `None` for a peer that cannot be dialled.
    pub address: Option<Box<SocketAddr>>,
    /// An earlier dial to `address` reached the peer.
    pub is_address_proven: bool,
    /// A closed connection may have delivered unacknowledged bytes, so their acknowledgement proves nothing about datagrams.
    pub has_ambiguous_bytes: bool,
    /// The last working connection was closed and did not stall, as when its peer's process ends.
    pub was_closed: bool,
    slot: LazyBox<Slot>,
}

/// The part that most links never need.
#[derive(smart_default::SmartDefault)]
struct Slot {
    #[default(State::Absent)]
    state: State,
    next_dial_at: Time,
    /// This node has dialled or requested the connection because its datagrams got no answer.
    is_fallback: bool,
    dial_failure_count: u8,
    /// The latest attempt to get a connection for bulk data failed.
    is_unavailable: bool,
    /// When bulk data stops waiting for a dial. The kernel repeats a lost SYN only after a second.
    bulk_wait_end: Option<Time>,
    bulk_backoff: BulkBackoff,

    signal: Option<ConnectionSignal>,
    peer_signal: Option<ConnectionSignal>,
    /// When `signal` needs a datagram of its own, and how many it has had.
    signal_at: Option<Time>,
    signal_count: u8,
    #[default(Activity::INITIAL)]
    activity: Activity,
    secondaries: Secondaries,
    #[default(SocketPacing::INITIAL)]
    pacing: SocketPacing,
}

impl Empty for Slot {
    const EMPTY: &'static Self = &Self {
        state: State::Absent,
        next_dial_at: Time::ZERO,
        is_fallback: false,
        dial_failure_count: 0,
        is_unavailable: false,
        bulk_wait_end: None,
        bulk_backoff: BulkBackoff::INITIAL,
        signal: None,
        peer_signal: None,
        signal_at: None,
        signal_count: 0,
        activity: Activity::INITIAL,
        secondaries: Secondaries::INITIAL,
        pacing: SocketPacing::INITIAL,
    };
}

impl ConnectionPath {
    pub fn new(is_initiator: bool, address: Option<SocketAddr>, has_dialled: bool) -> Self {
        let address = address.map(Box::new);
        let mut path = Self { is_initiator, address, is_address_proven: has_dialled, ..Self::default() };
        if has_dialled {
            path.slot.is_fallback = true;
        }
        path
    }

    pub fn id(&self) -> Option<ConnectionId> {
        match self.slot.state {
            State::Absent | State::Refused(_) | State::Granted(_) => None,
            State::Dialing(id, _) | State::Connected(id, _) | State::Validated(id) => Some(id),
        }
    }

    /// Whether it has no connection, signal or timer.
    pub fn is_unused(&self) -> bool {
        !self.slot.is_allocated()
    }

    pub fn is_absent(&self) -> bool {
        matches!(self.slot.state, State::Absent)
    }

    pub fn is_dialing(&self) -> bool {
        matches!(self.slot.state, State::Dialing(..))
    }

    pub fn is_validated(&self) -> bool {
        matches!(self.slot.state, State::Validated(_))
    }

    pub fn is_connected(&self) -> bool {
        matches!(self.slot.state, State::Connected(..) | State::Validated(_))
    }

    /// A granted dial does not wait to be accepted, so bulk data follows its first packet at once.
    pub fn carries_bulk(&self) -> bool {
        self.is_validated()
            || (matches!(self.slot.state, State::Connected(_, SlotKind::BulkDial)) && !self.slot.is_unavailable)
    }

    /// Whether bulk data must use datagrams.
    pub fn is_unavailable(&self) -> bool {
        self.slot.is_unavailable || self.has_failed_bulk()
    }

    /// Whether a recent connection has lost bulk data, which should avoid further ones.
    pub fn has_failed_bulk(&self) -> bool {
        self.slot.bulk_backoff.is_active()
    }

    pub fn is_queued(&self, transport: &Transport) -> bool {
        self.id().is_some_and(|id| transport.pool.is_queued(id))
    }

    /// Returns the connection if it only replaces datagrams, and forgets the failures of the outage that has ended.
    pub fn end_fallback(&mut self, was_blocked: bool) -> Option<ConnectionId> {
        if !(self.slot.is_fallback || was_blocked) {
            return None;
        }
        (self.slot.is_fallback, self.slot.dial_failure_count) = (false, 0);
        let id = self.id()?;
        // The close of an unanswered connection is no failed dial.
        self.slot.state = State::Validated(id);
        Some(id)
    }

    /// Returns whether there was one.
    pub fn cancel_fallback_dial(&mut self, transport: &mut Transport, lease: Duration) -> bool {
        let State::Dialing(id, SlotKind::FallbackDial) = self.slot.state else { return false };
        transport.pool.abort(id);
        self.detach(transport, Duration::ZERO, lease);
        true
    }

    pub fn restart_fallback_dial(&mut self, transport: &mut Transport) {
        if !self.is_queued(transport) {
            self.cancel_fallback_dial(transport, Duration::ZERO);
            self.limit_dial_backoff(transport.now);
        }
    }

    pub fn limit_dial_backoff(&mut self, deadline: Time) {
        self.slot.next_dial_at = self.slot.next_dial_at.min(deadline);
    }

    pub fn set_address(&mut self, address: SocketAddr) {
        self.is_address_proven &= self.address.replace(Box::new(address)).as_deref() == Some(&address);
    }

    /// Makes the next dial try the next of `alternatives`, unless a dial has reached the peer.
    pub fn rotate_address(&mut self, alternatives: &[SocketAddr]) {
        let index = alternatives.iter().position(|address| Some(address) == self.address.as_deref());
        if let Some(index) = index.filter(|_| !self.is_address_proven) {
            self.set_address(alternatives[(index + 1) % alternatives.len()]);
        }
    }

    /// Returns when `update` has work. A signal that is already due waits for a path, not for a timer.
    pub fn deadline(&self, now: Time, demand: Demand) -> Time {
        let state_deadline = match self.slot.state {
            State::Absent
                if now < self.slot.next_dial_at && (demand > Demand::None || self.slot.peer_signal.is_some()) =>
            {
                self.slot.next_dial_at
            }
            State::Refused(expiry) | State::Granted(expiry) => expiry,
            State::Validated(_) => self.slot.activity.stall_at.min(self.slot.secondaries.deadline()),
            _ => self.slot.activity.stall_at,
        };
        let deadlines = [self.slot.signal_at, self.slot.bulk_wait_end].into_iter().flatten();
        deadlines.filter(|&deadline| deadline > now).fold(state_deadline, Time::min)
    }

    /// Requests, keeps or releases a slot, and chooses the signal for the peer.
    #[inline]
    pub fn update(&mut self, transport: &mut Transport, key: SessionKey, demand: Demand, round_trip: Duration) {
        if !self.is_unused() || demand > Demand::Streams {
            self.negotiate(transport, key, demand, round_trip);
        }
    }

    #[inline(never)]
    fn negotiate(&mut self, transport: &mut Transport, key: SessionKey, demand: Demand, round_trip: Duration) {
        let awaits_dial = matches!(self.slot.state, State::Granted(_) | State::Dialing(_, SlotKind::BulkDial));
        if demand == Demand::Bulk && awaits_dial && !self.slot.is_unavailable {
            let end = *self.slot.bulk_wait_end.get_or_insert(transport.now + CONTROL_RETRY_INTERVAL + 4 * round_trip);
            self.slot.is_unavailable = end <= transport.now;
        } else if self.slot.bulk_wait_end.is_some() {
            self.slot.bulk_wait_end = None;
        }
        if self.has_failed_bulk() {
            self.slot.bulk_backoff.update(transport.now);
        }
        let is_unused =
            matches!(*self.slot, Slot { state: State::Absent, signal: None, peer_signal: None, signal_at: None, .. });
        if is_unused && demand == Demand::None {
            if self.slot.next_dial_at <= transport.now && !(self.slot.is_fallback || self.has_failed_bulk()) {
                self.slot = LazyBox::default();
            }
        } else {
            self.update_slot(transport, key, demand, round_trip);
            self.update_signal(transport, demand);
        }
    }

    /// Whether the peer seems to have replaced its datagrams with this connection.
    pub fn is_peer_fallback(&self) -> bool {
        self.slot.activity.is_peer_fallback
    }

    #[inline]
    pub fn record_datagram(&mut self) {
        if self.is_peer_fallback() {
            self.slot.activity.is_peer_fallback = false;
        }
    }

    /// Records the signal of the peer's latest datagram.
    pub fn set_peer_signal(&mut self, signal: Option<ConnectionSignal>) {
        if self.slot.peer_signal != signal {
            self.slot.peer_signal = signal;
        }
        match (signal, &self.slot.state) {
            // The peer may have lost a connection that still looks open here.
            (Some(_), State::Validated(_)) if !self.slot.activity.is_ping_unanswered => {
                self.slot.activity.is_ping_due = true
            }
            (Some(ConnectionSignal::DialFailed | ConnectionSignal::SlotRefusal), _) => {
                self.slot.is_unavailable = !self.is_validated()
            }
            _ => {}
        }
    }

    pub fn is_signal_due(&self, now: Time) -> bool {
        self.slot.signal_at.is_some_and(|deadline| deadline <= now)
    }

    /// Returns the signal for a datagram, and whether that datagram must ask for an answer.
    pub fn poll_signal(&mut self, transport: &mut Transport, round_trip: Duration) -> (Option<ConnectionSignal>, bool) {
        if !self.is_signal_due(transport.now) {
            return (self.slot.signal, false);
        }
        self.slot.signal_at = None;
        let awaits_answer =
            matches!(self.slot.signal, Some(ConnectionSignal::SlotRequest | ConnectionSignal::SlotGrant));
        if awaits_answer {
            let interval = CONTROL_RETRY_INTERVAL + 2 * round_trip;
            self.slot.signal_at =
                Some(transport.now + transport.rng.compute_backoff(interval, self.slot.signal_count, PROBE_INTERVAL));
            self.slot.signal_count = self.slot.signal_count.saturating_add(1);
        }
        (self.slot.signal, awaits_answer && self.slot.signal_count > 1)
    }

    pub fn handle_connected(&mut self) {
        if let State::Dialing(id, kind) = self.slot.state {
            self.slot.state = State::Connected(id, kind);
            (self.slot.activity.is_packet_due, self.slot.activity.is_ping_due) = (true, true);
        }
    }

    /// Records a fresh packet on connection `id`. Any other connection must have been detached.
    pub fn validate(&mut self, id: ConnectionId) {
        match self.slot.state {
            State::Validated(_) => {}
            State::Dialing(..) | State::Connected(..) => self.is_address_proven = true,
            State::Granted(_) => self.slot.activity.is_packet_due = true,
            State::Absent | State::Refused(_) => {
                (self.slot.activity.is_packet_due, self.slot.activity.is_peer_fallback) = (true, true)
            }
        }
        (self.slot.state, self.slot.dial_failure_count, self.slot.next_dial_at) = (State::Validated(id), 0, Time::ZERO);
        (self.slot.peer_signal, self.slot.is_unavailable) = (None, false);
        self.slot.activity.record_packet();
    }

    /// Call it before `detach`, with the bytes that were unacknowledged on the connection.
    pub fn record_close(&mut self, transport: &mut Transport, lost_bytes: usize) {
        if self.is_validated() {
            self.was_closed = transport.now < self.slot.activity.stall_at;
        }
        self.has_ambiguous_bytes |= lost_bytes > 0;
        let slot = &mut *self.slot;
        slot.is_unavailable |= slot.bulk_backoff.record_close(transport, &slot.activity, lost_bytes);
    }

    /// Forgets the connection, which has closed or is closing.
    pub fn detach(&mut self, transport: &mut Transport, round_trip: Duration, lease: Duration) {
        if !self.is_validated() {
            let limit = PROBE_INTERVAL.min(lease / 16);
            self.slot.next_dial_at =
                transport.now + transport.rng.compute_backoff(DIAL_INTERVAL, self.slot.dial_failure_count, limit);
            self.slot.dial_failure_count = self.slot.dial_failure_count.saturating_add(1);
            self.slot.is_unavailable |= self.is_initiator && !self.slot.is_fallback;
        } else if !self.is_initiator {
            // The initiator redials first, so that the two dials do not cross.
            self.slot.next_dial_at = transport.now + 3 * round_trip + TIMER_GRANULARITY;
        }
        (self.slot.state, self.slot.peer_signal, self.slot.activity) = (State::Absent, None, Activity::INITIAL);
    }

    pub fn activity_mut(&mut self) -> &mut Activity {
        &mut self.slot.activity
    }

    pub fn get_activity(&mut self, carrier: Carrier) -> &mut Activity {
        let Slot { secondaries, activity, .. } = &mut *self.slot;
        carrier.and_then(|id| secondaries.find_activity(id)).unwrap_or(activity)
    }

    pub fn pacing_mut(&mut self) -> &mut SocketPacing {
        &mut self.slot.pacing
    }

    pub fn secondaries(&self) -> &Secondaries {
        &self.slot.secondaries
    }

    pub fn secondaries_mut(&mut self) -> &mut Secondaries {
        &mut self.slot.secondaries
    }

    pub fn has_control_frame(&self) -> bool {
        let activity = &self.slot.activity;
        activity.is_packet_due
            || activity.is_ping_due
            || activity.secondary_signal.is_some()
            || (activity.is_ack_request_due && self.carries_bulk())
    }

    pub fn update_stall_timer(&mut self, now: Time, bytes_in_flight: usize, round_trip: Duration, lease: Duration) {
        // A ping stays due while the send buffer is full.
        let has_ping = self.slot.activity.is_ping_due || self.slot.activity.is_ping_unanswered;
        let awaits_answer = self.carries_bulk() && (bytes_in_flight > 0 || has_ping);
        self.slot.activity.update_stall_timer(now, awaits_answer, round_trip, lease);
    }

    /// Returns the connection if it has stalled. The caller must detach it.
    pub fn poll_stall(&self, now: Time) -> Option<ConnectionId> {
        self.id().filter(|_| self.slot.activity.stall_at <= now)
    }

    fn update_slot(&mut self, transport: &mut Transport, key: SessionKey, demand: Demand, round_trip: Duration) {
        let (now, kind) = (transport.now, self.select_slot_kind(transport.now, demand));
        match self.slot.state {
            State::Absent => {}
            State::Granted(_) if kind == Some(SlotKind::BulkDial) => {}
            State::Refused(expiry) | State::Granted(expiry) if now >= expiry || demand >= Demand::Fallback => {}
            State::Dialing(id, _) if transport.pool.is_queued(id) && kind != Some(SlotKind::FallbackDial) => {
                transport.pool.abort(id)
            }
            _ => return,
        }
        self.slot.is_fallback |= demand >= Demand::Fallback;
        let partition_count = transport.count_partitions();
        self.slot.state = match (kind, self.address.as_deref().copied()) {
            (Some(kind @ (SlotKind::Accept | SlotKind::BulkDial)), _)
                if !transport.pool.request_bulk_slot(now, kind, partition_count) =>
            {
                self.slot.is_unavailable = true;
                State::Refused(now + DIAL_INTERVAL)
            }
            (Some(SlotKind::Accept), _) => State::Granted(now + CONNECTION_TIMEOUT + 2 * round_trip),
            (Some(kind), Some(address)) => {
                State::Dialing(transport.pool.dial(now, kind, key, address, round_trip), kind)
            }
            _ => State::Absent,
        };
    }

    fn select_slot_kind(&self, now: Time, demand: Demand) -> Option<SlotKind> {
        use ConnectionSignal::{DialFailed, DialRequest, SlotGrant, SlotRequest};

        let can_dial = self.address.is_some() && now >= self.slot.next_dial_at;
        if can_dial && (demand == Demand::Fallback || self.slot.peer_signal == Some(DialRequest)) {
            return Some(SlotKind::FallbackDial);
        }
        match self.slot.peer_signal {
            signal if self.is_initiator => (can_dial && signal == Some(SlotGrant)).then_some(SlotKind::BulkDial),
            Some(SlotRequest) => Some(SlotKind::Accept),
            _ if demand != Demand::Bulk => None,
            Some(DialFailed) => can_dial.then_some(SlotKind::BulkDial),
            _ => Some(SlotKind::Accept),
        }
    }

    fn update_signal(&mut self, transport: &Transport, demand: Demand) {
        let signal = match self.slot.state {
            State::Refused(_) => Some(ConnectionSignal::SlotRefusal),
            State::Granted(_) => Some(ConnectionSignal::SlotGrant),
            State::Absent | State::Dialing(..) if !self.is_initiator => {
                let cannot_dial = self.address.is_none() || self.slot.dial_failure_count > 0;
                (demand == Demand::PeerDial || (demand == Demand::Fallback && cannot_dial))
                    .then_some(ConnectionSignal::DialRequest)
            }
            State::Absent if transport.now < self.slot.next_dial_at => {
                (demand > Demand::None).then_some(ConnectionSignal::DialFailed)
            }
            State::Absent => (demand == Demand::Bulk).then_some(ConnectionSignal::SlotRequest),
            State::Dialing(..) | State::Connected(..) | State::Validated(_) => None,
        };
        if std::mem::replace(&mut self.slot.signal, signal) != signal {
            // A connection tells the peer by itself that the negotiation has ended.
            let is_due = signal.is_some() || self.id().is_none();
            (self.slot.signal_at, self.slot.signal_count) = (is_due.then_some(transport.now), 0);
        }
    }
}
