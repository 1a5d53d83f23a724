//! The pool's record of one connection: its stage, its timeout and its rank for eviction.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::SlotKind;
use crate::io::SessionKey;
use crate::time::Timer;
use crate::{Config, Time};

/// The time, beyond two round trips, that a peer has for each step: to use a grant, to answer a dial, to authenticate,
/// to acknowledge data and to close.
pub(crate) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for which a connection in a small pool is safe from eviction, beyond four round trips.
pub(super) const TIME_SLICE: Duration = Duration::from_millis(250);
/// The least time between two searches for connections to evict.
pub(super) const EVICTION_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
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

pub(super) struct Connection {
    pub address: SocketAddr,
    pub kind: SlotKind,
    /// `None` until an accepted connection has carried a fresh packet.
    pub session: Option<SessionKey>,
    /// The session has no open stream and nothing to send.
    pub is_session_idle: bool,
    pub round_trip: Duration,
    /// A packet that does not come from a session's channels.
    pub pending_packet: Option<Bytes>,
    pub is_writable_signaled: bool,
    pub timer: Timer,
    stage: Stage,
    stage_start: Time,
    active_at: Time,
    /// The bytes sent and received, halved for each second until `active_at`.
    recent_bytes: u64,
}

impl Connection {
    pub fn new(now: Time, address: SocketAddr, kind: SlotKind) -> Self {
        Self {
            address,
            kind,
            session: None,
            is_session_idle: false,
            round_trip: Duration::ZERO,
            pending_packet: None,
            is_writable_signaled: false,
            timer: Timer::default(),
            stage: if kind == SlotKind::Accept { Stage::Anonymous } else { Stage::Dialing },
            stage_start: now,
            active_at: now,
            recent_bytes: 0,
        }
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn enter_stage(&mut self, now: Time, stage: Stage) {
        (self.stage, self.stage_start) = (stage, now);
    }

    pub fn record_traffic(&mut self, now: Time, byte_count: usize) {
        (self.recent_bytes, self.active_at) = (self.compute_productivity(now) + byte_count as u64, now);
    }

    /// Returns when the connection is closed even if no session waits.
    pub fn deadline(&self, config: &Config) -> Time {
        match self.stage {
            Stage::Dialing | Stage::Anonymous | Stage::Draining => self.step_deadline(),
            Stage::Authorized => self.stage_start + config.handoff_timeout,
            Stage::Unanswered | Stage::Validated => self.active_at + config.lease_duration / 4,
        }
    }

    /// Whether its slot will be free soon. The peer of a slower drain may have failed.
    pub fn is_closing_promptly(&self, now: Time) -> bool {
        self.stage == Stage::Draining && now < self.stage_start + TIME_SLICE / 2 + 2 * self.round_trip
    }

    /// Returns a key that sorts the least productive connection first, or `None` during the connection's time slice.
    /// Connections share the node's bandwidth, so the slice and the tolerated silence grow with the pool's `scale`.
    pub fn rank_for_eviction(&self, now: Time, scale: u32) -> Option<(u64, Time)> {
        let is_idle = self.find_idle_start(now, scale).is_some();
        let slice_end = match self.stage {
            Stage::Validated if is_idle => return Some((0, self.active_at)),
            Stage::Validated | Stage::Anonymous => self.stage_start + TIME_SLICE * scale.min(4) + 4 * self.round_trip,
            Stage::Dialing | Stage::Unanswered | Stage::Authorized => self.step_deadline(),
            Stage::Draining if is_idle && !self.is_closing_promptly(now) => return Some((0, Time::ZERO)),
            Stage::Draining => Time::MAX,
        };
        (now >= slice_end).then(|| (self.compute_productivity(now), self.active_at))
    }

    /// Returns the time of the last traffic, if the connection counts as idle.
    pub fn find_idle_start(&self, now: Time, scale: u32) -> Option<Time> {
        let max_silence =
            if self.is_session_idle { EVICTION_INTERVAL } else { TIME_SLICE * scale / 4 + self.round_trip };
        (now - self.active_at >= max_silence + self.round_trip).then_some(self.active_at)
    }

    fn step_deadline(&self) -> Time {
        self.stage_start + CONNECTION_TIMEOUT + 2 * self.round_trip
    }

    fn compute_productivity(&self, now: Time) -> u64 {
        let elapsed_seconds = (now - Time::ZERO).as_secs() - (self.active_at - Time::ZERO).as_secs();
        self.recent_bytes >> elapsed_seconds.min(63)
    }
}
