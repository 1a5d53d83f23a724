//! Decides when a detached call has waited for so long that its reference breaks.
//!
//! Its retention counts from the deadline of the call ahead of it. For a fork that has not opened, that call belongs to
//! an ancestor, which may be in another partition. So the fork asks its parent, and keeps the answer.

use std::time::Duration;

use super::{Context, Export};
use crate::rpc::call_terms::compute_retention;
use crate::rpc::fork::BusyReport;
use crate::rpc::tables::ExportMessage;
use crate::timers::PROBE_INTERVAL;
use crate::{ReferenceError, Time};

impl Export {
    /// Returns when to check again a detached call that has waited since `made_at`, or `None` if its time is up.
    pub(super) fn check_retention(&mut self, context: &mut Context, made_at: Time, timeout: Duration) -> Option<Time> {
        let (now, report) = (context.now(), self.create_busy_report(context.now()));
        let deadline = report.busy_until.max(made_at) + compute_retention(context.config(), timeout);
        if deadline <= report.time {
            return None;
        }
        if deadline <= now {
            self.query_parent(context);
        }
        Some(if deadline <= now { now + PROBE_INTERVAL } else { deadline })
    }

    /// Applies the same rule to a detached call that has waited at its holder for all of its retention.
    pub(super) fn check_unsent_call(&mut self, context: &mut Context, timeout: Duration) {
        if self.accepts_calls() && self.check_retention(context, Time::ZERO, timeout).is_none() {
            self.fail_from(context, self.queue.next_position, ReferenceError::CallDropped);
        }
    }

    pub(super) fn create_busy_report(&self, now: Time) -> BusyReport {
        let busy_until = match (&self.parent, self.queue.running.back()) {
            _ if self.queue.missing_bytes > 0 => now,
            (Some(parent), _) => return parent.report,
            _ if self.queue.blocking_call().is_none() && !self.queue.queued.is_empty() => now,
            // Only its caller knows the deadline of a call with streams, and reports when that has passed.
            (None, Some(call)) if call.terms.has_streams() && !call.terms.is_cancelled() => now,
            // A handler's reports of progress move `made_at`.
            (None, Some(call)) => now.min(self.busy_since.max(call.made_at) + call.terms.timeout()),
            (None, None) => self.busy_since,
        };
        BusyReport { time: now, busy_until }
    }

    /// A query passes along a chain of forks, so each sends only one in a `PROBE_INTERVAL`.
    pub(super) fn query_parent(&mut self, context: &mut Context) {
        let (now, fork) = (context.now(), context.create_export_address(self.number));
        if let Some(parent) = self.parent.as_mut().filter(|parent| parent.next_query_at <= now) {
            parent.next_query_at = now + PROBE_INTERVAL;
            context.tables.outbox.post_to_export(parent.address, ExportMessage::QueryBusy(fork));
        }
    }
}
