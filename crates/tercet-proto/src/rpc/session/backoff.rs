//! Limits the calls to an overloaded host to slightly more than it serves (`journal/decisions/scheduling/overload.md`).
//!
//! A refusal costs a host about as much as a cheap call, so only its callers can keep its goodput level.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::rpc::partition::Tables;
use crate::{CallId, ReferenceId, RejectReason, Time};

/// A call that has waited this long for a token is refused.
const MAX_WAIT: Duration = Duration::from_millis(100);
/// The tokens that a result earns beyond the one for its own call, and that a refusal costs.
const EXCESS_TOKENS: f32 = 0.25;
/// A call needs no token after this time without a send or a refusal, since no result may be due.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The backoff ends after this time, and after two of the host's delays, without a refusal.
const MIN_DURATION: Duration = Duration::from_secs(2);

/// Returns the end of the backoff that a refusal at `now` starts, of a call that had waited for `host_delay`.
pub(super) fn compute_backoff_end(now: Time, host_delay: Duration) -> Time {
    now + MIN_DURATION.max(host_delay.saturating_mul(2))
}

#[derive(Default)]
pub(super) struct Backoff {
    token_count: f32,
    /// How long the last refused call had waited at the host.
    host_delay: Duration,
    next_probe: Time,
    end: Time,
    /// The references whose next call lacks a token, by the end of that call's wait.
    waiters: BTreeSet<(Time, ReferenceId)>,
}

impl Backoff {
    pub fn record_refusal(&mut self, now: Time, host_delay: Duration) {
        self.token_count = (self.token_count - EXCESS_TOKENS).max(0.0);
        (self.host_delay, self.next_probe) = (host_delay, now + PROBE_INTERVAL);
        self.end = compute_backoff_end(now, host_delay);
    }

    pub fn record_result(&mut self) {
        self.token_count += 1.0 + EXCESS_TOKENS;
    }

    /// Returns the next call of `reference` if it may be sent. Refuses those that have waited too long.
    pub fn admit_next_call(&mut self, tables: &mut Tables, reference: ReferenceId) -> Option<CallId> {
        loop {
            let (id, now) = (tables.references[reference].calls.first_unsent()?, tables.now);
            let call = &tables.calls[id];
            if self.has_token(now) || !call.is_pending() || call.terms.has_transfer() || !tables.is_refusable(id) {
                return Some(id);
            }
            let wait_end = call.progress_at + MAX_WAIT;
            if now < wait_end {
                self.waiters.insert((wait_end, reference));
                return None;
            }
            tables.refuse_unsent_call(id, RejectReason::Throttled { delay: self.host_delay });
        }
    }

    pub fn record_send(&mut self, now: Time) {
        (self.token_count, self.next_probe) = ((self.token_count - 1.0).max(0.0), now + PROBE_INTERVAL);
    }

    /// Returns only the first waiter. The session advances again after it.
    pub fn poll_waiter(&mut self, now: Time) -> Option<ReferenceId> {
        self.waiters.first().filter(|(wait_end, _)| self.has_token(now) || *wait_end <= now)?;
        self.waiters.pop_first().map(|(_, reference)| reference)
    }

    pub fn next_deadline(&self) -> Time {
        self.waiters.first().map_or(self.end, |&(wait_end, _)| wait_end)
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.end <= now && self.waiters.is_empty()
    }

    fn has_token(&self, now: Time) -> bool {
        self.token_count >= 1.0 || self.next_probe.min(self.end) <= now
    }
}
