//! Attributes each microsecond of an interval to one phase.

use super::{TimingPhase, Timings};
use crate::Time;

/// A reading of this node's clock in whole microseconds, so that rounded phases still add up to their total.
pub(super) type Micros = u64;

/// The time of an event that has not occurred.
pub(super) const NEVER: Micros = Micros::MAX;

pub(super) struct Timeline {
    /// The time before this is attributed. It never passes `end`.
    cursor: Micros,
    end: Micros,
    timings: Timings,
}

impl Timeline {
    #[inline]
    pub fn new(start: Micros, end: Micros) -> Self {
        Self { cursor: start.min(end), end, timings: Timings::default() }
    }

    #[inline]
    pub fn until_now(start: Micros, now: Time) -> Self {
        Self::new(start, now.as_micros())
    }

    /// Returns the unattributed time before `time`.
    #[inline]
    pub fn measure_until(&self, time: Micros) -> u64 {
        time.min(self.end).saturating_sub(self.cursor)
    }

    /// Attributes the time from the cursor to `time`, if that is later.
    #[inline]
    pub fn advance_to(&mut self, phase: TimingPhase, time: Micros) {
        self.advance_by(phase, time.saturating_sub(self.cursor));
    }

    /// Attributes `duration_us`, or all that remains if that is less.
    #[inline]
    pub fn advance_by(&mut self, phase: TimingPhase, duration_us: u64) {
        let duration_us = duration_us.min(self.end - self.cursor);
        self.timings.0[phase as usize] += duration_us;
        self.cursor += duration_us;
    }

    /// Shortens the handshake until `duration_us` remains before `time`. A host works on a first message while its
    /// answer to the handshake is in transit, and that time counts as the host's.
    #[inline]
    pub fn reclaim_handshake(&mut self, duration_us: u64, time: Micros) {
        let missing_us = duration_us.saturating_sub(self.measure_until(time));
        let handshake_us = &mut self.timings.0[TimingPhase::Handshake as usize];
        let overlap_us = missing_us.min(*handshake_us);
        *handshake_us -= overlap_us;
        self.cursor -= overlap_us;
    }

    /// Attributes the remaining time to `phase`.
    #[inline]
    pub fn finish(mut self, phase: TimingPhase) -> Timings {
        self.advance_by(phase, u64::MAX);
        self.timings
    }
}
