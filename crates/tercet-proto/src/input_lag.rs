//! How far a partition's reads are behind the arrivals at its socket.
//!
//! A peer is silent only if its answer is not in that socket. Each timer that reacts to silence therefore runs on the arrival
//! time of the latest datagram that was read (`journal/decisions/handoffs/overloaded-giver.md`).

use std::time::Duration;

use crate::Time;
use crate::timers::{INITIAL_TIMEOUT, PROBE_INTERVAL, scale};

/// A longer lag shows that the partition lacks CPU time.
const OVERLOAD_LAG: Duration = INITIAL_TIMEOUT;
/// The partition counts as overloaded for this long afterwards, since its socket may have dropped answers.
const OVERLOAD_DURATION: Duration = scale(PROBE_INTERVAL, 2, 1);
/// The lag is limited to this fraction of the lease, so that a flood cannot postpone its renewals.
const LEASE_DIVISOR: u32 = 32;

#[derive(Clone, Copy, Default)]
pub(crate) struct InputLag {
    duration: Duration,
    overloaded_until: Time,
}

impl InputLag {
    #[inline]
    pub fn update(&mut self, now: Time, duration: Duration, lease_duration: Duration) {
        self.duration = if duration.is_zero() { duration } else { duration.min(lease_duration / LEASE_DIVISOR) };
        if duration > OVERLOAD_LAG {
            self.overloaded_until = now + OVERLOAD_DURATION;
        }
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        now < self.overloaded_until
    }

    /// Returns the time until which every datagram that has arrived was read.
    pub fn compute_read_time(&self, now: Time) -> Time {
        now.saturating_sub(self.duration)
    }

    /// Returns when to check `deadline` against [`Self::compute_read_time`].
    #[inline]
    pub fn postpone_deadline(&self, now: Time, deadline: Time) -> Time {
        if deadline <= now { deadline + self.duration } else { deadline }
    }
}
