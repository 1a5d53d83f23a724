//! The pool's record of one connection: its stage, its timeout and the cost of its eviction.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::SlotKind;
use crate::io::SessionKey;
use crate::time::Timer;
use crate::timers::{PROBE_INTERVAL, TIMER_GRANULARITY};
use crate::{Config, Time};

/// The time, beyond two round trips, that a peer has for each step: to use a grant, to answer a dial, to authenticate,
/// to acknowledge data and to close.
pub(crate) const CONNECTION_TIMEOUT: Duration = PROBE_INTERVAL.saturating_mul(2);
/// The time for which a connection in a small pool is safe from eviction, beyond four round trips.
pub(super) const TIME_SLICE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// A dial that waits for a slot.
    Queued,
    Dialing,
    /// Dialled, and possibly still in the peer's accept queue.
    Unanswered,
    /// Accepted or answered, but not authenticated.
    Anonymous,
    /// It has carried a valid credential, and waits for its handshake.
    Authorized,
    /// It has carried a fresh packet of its session.
    Validated,
    /// It is shut down for writing, and waits for the peer's last bytes.
    Draining,
}

/// What a session loses with its connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EvictionCost {
    None,
    Throughput,
    Reachability,
}

pub(super) struct Connection {
    pub address: SocketAddr,
    pub kind: SlotKind,
    /// `None` until an accepted connection has carried a fresh packet.
    pub session: Option<SessionKey>,
    /// The session has no open stream and nothing to send.
    pub is_session_idle: bool,
    /// The session can do without the connection, because its datagrams work.
    pub is_bulk_only: bool,
    pub round_trip: Duration,
    /// How long a dial has waited for its answer. The round trip of a new session includes its wait for the slot.
    pub max_round_trip: Duration,
    /// The lower lease of the two nodes, once the connection has a link.
    pub session_lease: Duration,
    /// A packet that does not come from a session's channels.
    pub pending_packet: Option<Bytes>,
    pub is_writable_signaled: bool,
    pub timer: Timer,
    pub stage: Stage,
    pub stage_start: Time,
    pub active_at: Time,
}

impl Connection {
    pub fn new(now: Time, address: SocketAddr, kind: SlotKind) -> Self {
        Self {
            address,
            kind,
            session: None,
            is_session_idle: false,
            is_bulk_only: false,
            round_trip: Duration::ZERO,
            max_round_trip: Duration::MAX,
            session_lease: Duration::MAX,
            pending_packet: None,
            is_writable_signaled: false,
            timer: Timer::default(),
            stage: Stage::Queued,
            stage_start: now,
            active_at: now,
        }
    }

    pub fn enter_stage(&mut self, now: Time, stage: Stage) {
        (self.stage, self.stage_start, self.active_at) = (stage, now, now);
    }

    /// Returns when the connection is closed even if no session waits.
    pub fn deadline(&self, config: &Config) -> Time {
        match self.stage {
            Stage::Queued => Time::MAX,
            Stage::Dialing | Stage::Anonymous | Stage::Draining => self.step_deadline(),
            Stage::Authorized => self.stage_start + config.handoff_timeout,
            // Pings renew `active_at` even if the connection drops them.
            Stage::Unanswered => self.stage_start + config.lease_duration.min(self.session_lease) / 4,
            Stage::Validated => self.active_at + config.lease_duration / 4,
        }
    }

    /// Whether its slot will be free soon. The peer of a slower drain may have failed.
    pub fn is_closing_promptly(&self, now: Time) -> bool {
        self.stage == Stage::Draining && now < self.stage_start + TIME_SLICE / 2 + 2 * self.round_trip
    }

    /// Returns `None` during the connection's time slice. Connections share the node's bandwidth, so the slice and the
    /// tolerated silence grow with the pool's `scale`.
    pub fn find_eviction_cost(&self, now: Time, scale: u32) -> Option<EvictionCost> {
        let max_silence =
            if self.is_session_idle { TIMER_GRANULARITY } else { TIME_SLICE * scale / 4 + self.round_trip };
        let is_idle = now - self.active_at >= max_silence + self.round_trip;
        let slice_end = match self.stage {
            Stage::Validated if is_idle => return Some(EvictionCost::None),
            Stage::Validated if self.is_bulk_only => return Some(EvictionCost::Throughput),
            Stage::Validated | Stage::Anonymous => self.stage_start + TIME_SLICE * scale.min(4) + 4 * self.round_trip,
            Stage::Dialing | Stage::Unanswered | Stage::Authorized => self.step_deadline(),
            Stage::Draining if is_idle && !self.is_closing_promptly(now) => return Some(EvictionCost::None),
            Stage::Queued | Stage::Draining => Time::MAX,
        };
        (now >= slice_end).then_some(EvictionCost::Reachability)
    }

    /// Whether it is a dial for a handshake of the peer, and is not connected yet.
    pub fn is_dial_back(&self) -> bool {
        self.session.is_none() && matches!(self.stage, Stage::Queued | Stage::Dialing)
    }

    /// Whether it is a dial that the peer has not answered.
    pub fn is_unanswered(&self) -> bool {
        matches!(self.stage, Stage::Dialing | Stage::Unanswered)
    }

    /// Whether it is a dial that has waited much longer than `answer_delay`, which other dials have needed.
    pub fn is_overdue(&self, now: Time, answer_delay: Duration) -> bool {
        self.is_unanswered() && now >= self.stage_start + TIME_SLICE + 4 * answer_delay.max(self.round_trip)
    }

    fn step_deadline(&self) -> Time {
        self.stage_start + CONNECTION_TIMEOUT + 2 * self.round_trip
    }
}
