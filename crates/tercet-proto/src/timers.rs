//! The durations of links and handshakes, which derive from four base values, the measured round trip and the lease; and
//! their jitter, backoff and rate limits.

use std::ops::{Add, Div};
use std::time::Duration;

use rand::Rng;

use crate::Time;

/// The lateness of one node's timer.
pub(crate) const TIMER_GRANULARITY: Duration = Duration::from_millis(2);
/// The longest that a receiver waits for data to carry an acknowledgement.
pub(crate) const MAX_ACK_DELAY: Duration = Duration::from_millis(15);
/// The retransmission timeout of a node that has measured no round trip.
pub(crate) const INITIAL_TIMEOUT: Duration = Duration::from_millis(100);
/// The silence after which a node that awaits an answer pings its peer.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The time before a control frame is first repeated, beyond two round trips.
pub(crate) const CONTROL_RETRY_INTERVAL: Duration = scale(INITIAL_TIMEOUT, 2, 1);
/// The first backoff after a failed dial, and the time in which a node's budget gains one TCP probe.
pub(crate) const DIAL_INTERVAL: Duration = scale(INITIAL_TIMEOUT, 1, 2);

/// The time without an answer after which a link starts to probe over TCP.
pub(crate) const FALLBACK_TIMEOUT: Duration = scale(PROBE_INTERVAL, 3, 4);

/// Returns the longest wait between two attempts to reach a peer, so that several fit in a lease.
pub(crate) fn compute_max_backoff(lease_duration: Duration) -> Duration {
    lease_duration / 8
}

/// A healthy peer may defer an acknowledgement for up to 3 s.
pub(crate) const MIN_ACKNOWLEDGEMENT_WAIT: Duration = scale(PROBE_INTERVAL, 5, 1);

/// Renewals in one lease.
pub(crate) const RENEWAL_COUNT: u32 = 6;

/// Returns the silence that ends a session. It exceeds the lease, since a pause can begin just before a renewal.
#[inline]
pub(crate) fn compute_session_timeout<T: Copy + Add<Output = T> + Div<u32, Output = T>>(lease_duration: T) -> T {
    lease_duration + lease_duration / RENEWAL_COUNT
}

pub(crate) trait Jitter: Rng {
    fn draw_delay(&mut self, limit: Duration) -> Duration {
        limit / 256 * u32::from(self.random::<u8>())
    }

    /// Adds up to 25%.
    fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration + self.draw_delay(duration / 4)
    }

    /// Doubles `base` for each earlier attempt, up to `limit`.
    fn compute_backoff(&mut self, base: Duration, attempt_count: u8, limit: Duration) -> Duration {
        if attempt_count == 0 {
            return base;
        }
        self.add_jitter((base * (1 << attempt_count.min(16))).min(limit).max(base))
    }
}

impl<R: Rng> Jitter for R {}

/// A token bucket, stored as the time at which it is full (the generic cell rate algorithm).
#[derive(Clone, Copy, Default)]
pub(crate) struct RateLimiter(Time);

impl RateLimiter {
    /// Takes one of `capacity` tokens, each of which takes `interval` to return.
    pub fn take_token(&mut self, now: Time, interval: Duration, capacity: u32) -> bool {
        let full_at = self.0.max(now) + interval;
        let has_token = full_at <= now + capacity * interval;
        if has_token {
            self.0 = full_at;
        }
        has_token
    }

    pub fn return_token(&mut self, interval: Duration) {
        self.0 = self.0.saturating_sub(interval);
    }
}

pub(crate) const fn scale(base: Duration, numerator: u32, denominator: u32) -> Duration {
    base.saturating_mul(numerator).checked_div(denominator).unwrap()
}
