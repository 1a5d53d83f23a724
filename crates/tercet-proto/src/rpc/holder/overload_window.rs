//! Limits the detached calls to a host that is overloaded by them (`journal/decisions/scheduling/detached-overload.md`).
//!
//! A detached call can only be refused while the program makes it. So the caller keeps no more of them under way than the
//! host serves in [`TARGET_DELAY`], and refuses further ones at once.

use std::time::Duration;

use crate::Time;

/// How long the calls in the window should wait at the host.
const TARGET_DELAY: Duration = Duration::from_millis(400);
/// The calls by which an answer enlarges a full window.
const GROWTH_PER_ANSWER: f32 = 0.25;
/// The window ends once it has not been full for this long.
const IDLE_DURATION: Duration = Duration::from_secs(2);
/// It also ends this long after the reported backlog, since calls that wait for something else can keep it full.
const MAX_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct OverloadWindow {
    call_count: f32,
    /// How long a call had waited at the host, by its latest report.
    pub host_delay: Duration,
    end: Time,
    max_end: Time,
}

impl OverloadWindow {
    /// Handles the host's report that a call has waited for `host_delay`, while `detached_count` are unanswered.
    pub fn record_report(&mut self, now: Time, host_delay: Duration, detached_count: usize) {
        let call_count = detached_count as f32 * TARGET_DELAY.div_duration_f32(host_delay.max(TARGET_DELAY));
        self.call_count = if self.end <= now { call_count } else { self.call_count.min(call_count) };
        self.host_delay = host_delay;
        (self.end, self.max_end) = (now + host_delay.max(IDLE_DURATION), now + host_delay + MAX_DURATION);
    }

    /// Handles the end of one of `detached_count` calls. Returns false if the window has ended.
    pub fn record_answer(&mut self, now: Time, detached_count: usize) -> bool {
        if self.is_full(now, detached_count) {
            self.call_count += GROWTH_PER_ANSWER;
            self.end = self.end.max(now + IDLE_DURATION).min(self.max_end);
        }
        now < self.end
    }

    pub fn is_full(&self, now: Time, detached_count: usize) -> bool {
        detached_count as f32 > self.call_count && now < self.end
    }
}
