//! One direction of the node's link, which its partitions share: whether sessions contend for it, and when it is free.

use std::time::Duration;

use super::rate::{Observations, RateController};
use crate::Time;
use crate::config::{KIB, MIB};
use crate::io::SessionKey;

/// Up to this many sessions are left to the congestion control of their own paths.
pub(super) const MAX_UNSCHEDULED_SESSIONS: usize = 2;
/// A session counts for this long after it has moved bulk data, or for `CONGESTION_PERIOD` if the link was busy.
const ACTIVITY_PERIOD: Duration = Duration::from_millis(20);
/// The link counts as congested for this long after it last had a backlog.
const CONGESTION_PERIOD: Duration = Duration::from_millis(100);
/// The link's unused time that can still be granted. It covers the lateness of the runtime's timers.
const MAX_BURST: Duration = Duration::from_millis(2);
/// Bytes that were not admitted delay the others by at most this.
const MAX_DEBT: Duration = Duration::from_millis(20);
/// A grant leaves as one burst, so it is small unless that would cost too much CPU time at the link's rate.
const GRANT_DURATION: Duration = Duration::from_micros(200);
const MIN_GRANT_BYTES: usize = 8 * KIB;
const MAX_GRANT_BYTES: usize = MIB;

/// A partition's index, and its key for a session.
pub(super) type SessionName = (u8, SessionKey);

#[derive(Default)]
pub(super) struct Pacer {
    controller: RateController,
    /// When the bytes that were admitted so far will have passed the link.
    free_at: Time,
    /// The latest sessions that moved bulk data, and until when they count, with the most recent one last.
    recent_sessions: [(SessionName, Time); MAX_UNSCHEDULED_SESSIONS + 1],
    congested_until: Time,
}

/// A partition's copy of the pacer's state.
#[derive(Clone, Copy, Default)]
pub(super) struct PacerStatus {
    pub contended_until: Time,
    pub congested_until: Time,
    pub round_trip_bytes: usize,
}

/// The right to grant `byte_count` bytes from `start` on.
#[derive(Clone, Copy)]
pub(super) struct Reservation {
    pub start: Time,
    pub byte_count: usize,
}

impl Pacer {
    pub fn status(&self) -> PacerStatus {
        PacerStatus {
            contended_until: self.recent_sessions.iter().fold(Time::MAX, |time, session| time.min(session.1)),
            congested_until: self.congested_until,
            round_trip_bytes: self.controller.compute_round_trip_bytes(),
        }
    }

    pub fn record_activity(&mut self, now: Time, name: SessionName) {
        let index = self.recent_sessions.iter().position(|session| session.0 == name).unwrap_or(0);
        self.recent_sessions[index] =
            (name, now + if self.free_at > now { CONGESTION_PERIOD } else { ACTIVITY_PERIOD });
        self.recent_sessions[index..].rotate_left(1);
    }

    pub fn record_backlog(&mut self, now: Time) {
        self.congested_until = now + CONGESTION_PERIOD;
    }

    pub fn add_observations(&mut self, now: Time, mut observations: Observations) {
        observations.was_limited |= self.free_at > now;
        let pause = self.controller.add_observations(now, observations);
        self.free_at = self.free_at + pause;
    }

    /// Charges bytes that had no grant, or refunds unused ones if `byte_count` is negative.
    pub fn correct_charge(&mut self, now: Time, byte_count: isize) {
        let duration = self.compute_duration(byte_count.unsigned_abs());
        if byte_count < 0 {
            self.free_at = self.free_at.saturating_sub(duration);
        } else if byte_count > 0 {
            self.free_at = (self.find_start(now) + duration).min(now + MAX_DEBT).max(self.free_at);
            if self.free_at > now + MAX_BURST {
                self.record_backlog(now);
            }
        }
    }

    /// Charges `byte_count` bytes if the link is free.
    pub fn try_admit(&mut self, now: Time, byte_count: usize) -> bool {
        let is_free = self.free_at <= now;
        if is_free {
            self.free_at = self.find_start(now) + self.compute_duration(byte_count);
        }
        is_free
    }

    /// Each partition has at most one reservation, so they take turns.
    pub fn reserve_grant(&mut self, now: Time) -> Reservation {
        let byte_count = (self.controller.rate() * GRANT_DURATION.as_secs_f64()) as usize;
        let (start, byte_count) = (self.find_start(now), byte_count.clamp(MIN_GRANT_BYTES, MAX_GRANT_BYTES));
        self.free_at = start + self.compute_duration(byte_count);
        Reservation { start, byte_count }
    }

    pub fn pace_bytes(&self, now: Time, free_at: Time, byte_count: usize) -> Time {
        (free_at.max(now.saturating_sub(MAX_BURST)) + self.compute_duration(byte_count)).min(now + MAX_DEBT)
    }

    fn find_start(&self, now: Time) -> Time {
        self.free_at.max(now.saturating_sub(if self.controller.is_lossy() { MAX_BURST / 4 } else { MAX_BURST }))
    }

    fn compute_duration(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.controller.rate())
    }
}
