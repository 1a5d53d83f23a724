//! Limits the calls to an overloaded host to slightly more than it serves (`journal/decisions/scheduling/overload.md`).
//!
//! A refusal costs a host about as much as a cheap call, so only its callers can keep its goodput level.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::lazy_box::LazyBox;
use crate::rpc::holder::Import;
use crate::rpc::holder::operations::delivery;
use crate::rpc::tables::Tables;
use crate::{CallId, MAX_CLASSES, ReferenceId, RejectReason, Time};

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

/// A session's backoff for each traffic class that is overloaded.
#[derive(Default)]
pub(super) struct Backoffs(LazyBox<BTreeMap<u8, Backoff>>);

impl Backoffs {
    pub fn open_backoff(&mut self, import: &Import) -> &mut Backoff {
        self.0.entry(import.class_index % MAX_CLASSES as u8).or_default()
    }

    /// The class of an unconfirmed import is unknown, so any backoff applies to it.
    #[inline]
    pub fn find_backoff(&mut self, import: &Import) -> Option<&mut Backoff> {
        match self.0.is_allocated() {
            false => None,
            true if import.is_unconfirmed => self.0.values_mut().next(),
            true => self.0.get_mut(&(import.class_index % MAX_CLASSES as u8)),
        }
    }

    /// Schedules the first waiter of each backoff, and removes those that have ended.
    #[inline]
    pub fn advance(&mut self, tables: &mut Tables) {
        if self.0.is_allocated() {
            self.0.retain(|_, backoff| {
                backoff.poll_waiter(tables.now).inspect(|&id| tables.outbox.schedule_reference(id));
                !backoff.has_ended(tables.now)
            });
            self.0.free_if_empty();
        }
    }

    #[inline]
    pub fn next_deadline(&self) -> Option<Time> {
        self.0.is_allocated().then(|| self.0.values().map(Backoff::next_deadline).min())?
    }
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
            if self.has_token(now)
                || !call.is_pending()
                || call.terms.has_transfer()
                || !delivery::is_refusable(tables, id)
            {
                return Some(id);
            }
            let wait_end = call.progress_at + MAX_WAIT;
            if now < wait_end {
                self.waiters.insert((wait_end, reference));
                return None;
            }
            delivery::refuse_unsent_call(tables, id, RejectReason::Throttled { delay: self.host_delay });
        }
    }

    pub fn record_send(&mut self, now: Time) {
        (self.token_count, self.next_probe) = ((self.token_count - 1.0).max(0.0), now + PROBE_INTERVAL);
    }

    /// Returns only the first waiter. The session advances again after it.
    fn poll_waiter(&mut self, now: Time) -> Option<ReferenceId> {
        self.waiters.first().filter(|(wait_end, _)| self.has_token(now) || *wait_end <= now)?;
        self.waiters.pop_first().map(|(_, reference)| reference)
    }

    fn next_deadline(&self) -> Time {
        self.waiters.first().map_or(self.end, |&(wait_end, _)| wait_end)
    }

    fn has_ended(&self, now: Time) -> bool {
        self.end <= now && self.waiters.is_empty()
    }

    fn has_token(&self, now: Time) -> bool {
        self.token_count >= 1.0 || self.next_probe.min(self.end) <= now
    }
}
