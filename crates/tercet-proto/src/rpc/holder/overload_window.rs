//! Limits the unanswered calls to a host that is overloaded by calls which it must not refuse
//! (`journal/decisions/scheduling/detached-overload.md`).
//!
//! A detached call can only be refused while the program makes it. So the caller keeps no more calls under way than the
//! host serves in [`TARGET_DELAY`], and refuses further ones at once.

use std::time::Duration;

use crate::Time;

/// How long the calls in the window should wait at the host.
const TARGET_DELAY: Duration = Duration::from_millis(400);
/// An answer enlarges a full window by this part of its call's charge.
const GROWTH_DIVISOR: usize = 4;
/// The window ends after this time without a report, if it was never full meanwhile.
const MIN_DURATION: Duration = Duration::from_secs(2);

pub(super) struct OverloadWindow {
    byte_count: usize,
    /// How long a call had waited at the host, by its latest report.
    pub host_delay: Duration,
    end: Time,
}

impl Default for OverloadWindow {
    fn default() -> Self {
        Self { byte_count: usize::MAX, host_delay: Duration::ZERO, end: Time::ZERO }
    }
}

impl OverloadWindow {
    /// Handles the host's report that a call has waited for `host_delay`, while `used_bytes` are unanswered.
    pub fn record_report(&mut self, now: Time, host_delay: Duration, used_bytes: usize) {
        let byte_count = (used_bytes as f64 * TARGET_DELAY.div_duration_f64(host_delay.max(TARGET_DELAY))) as usize;
        self.byte_count = if self.end <= now { byte_count } else { self.byte_count.min(byte_count) };
        (self.host_delay, self.end) = (host_delay, now + MIN_DURATION.max(host_delay));
    }

    /// Handles the end of a call with `charge`, which is still among `used_bytes`. Returns false if the window has ended.
    pub fn record_answer(&mut self, now: Time, charge: usize, used_bytes: usize) -> bool {
        if self.is_full(now, used_bytes) {
            self.byte_count += charge / GROWTH_DIVISOR;
            self.end = self.end.max(now + MIN_DURATION);
        }
        now < self.end
    }

    pub fn is_full(&self, now: Time, used_bytes: usize) -> bool {
        used_bytes > self.byte_count && now < self.end
    }
}
