//! Keeps the detached calls of a silent caller from being lost behind its unread results or its reservations.
//!
//! Only the caller can let a detached call pass an undecided one that has expired. So the calls ahead of a detached one start
//! in time, in spite of the throttle, and their results are discarded.

use super::{Context, Exports};
use crate::Time;
use crate::rpc::call_queue::{IncomingCall, QueuedCall};
use crate::rpc::ids::{CallName, ReferenceNumber};

/// The exports that must be flushed, as of the start of the caller's silence.
pub(super) struct FlushPlan {
    /// Each export's last detached call and when its calls must start, in descending order of that time.
    waiting: Vec<(Time, CallName)>,
    due: Vec<CallName>,
    max_running_count: usize,
}

impl FlushPlan {
    /// An export's calls start once the silence has used half of the time that the first of them had left.
    pub fn new(context: &Context, table: &Exports) -> Self {
        let silent_since = context.link.last_arrival();
        let plan_export = |(reference, export): (ReferenceNumber, &super::Export)| {
            let mut calls = export.queue.queued.iter().rev().skip_while(|queued| !queued.call.terms.is_detached());
            let position = calls.next()?.call.position;
            let deadlines = calls.filter(|queued| !queued.call.terms.is_detached()).map(QueuedCall::deadline);
            // The running call may wait for a reservation.
            let deadline = deadlines.chain(export.queue.blocking_call().and_then(IncomingCall::deadline)).min()?;
            Some((silent_since + (deadline - silent_since) / 2, CallName { reference, position }))
        };
        let mut waiting: Vec<_> = table.iter().filter_map(plan_export).collect();
        waiting.sort_unstable_by(|first, second| second.cmp(first));
        Self { waiting, due: Vec::new(), max_running_count: context.config().max_concurrent_calls_per_peer }
    }

    /// All exports are due once the caller's port is closed.
    pub fn advance(&mut self, context: &Context, table: &Exports) {
        let now = if context.link.is_peer_port_closed() { Time::MAX } else { context.now() };
        while let Some((_, last_call)) = self.waiting.pop_if(|&mut (due_at, _)| due_at <= now) {
            self.due.push(last_call);
        }
        let is_queued = |last_call: &CallName| {
            table.get(last_call.reference).is_some_and(|export| export.queue.first_unstarted() <= last_call.position)
        };
        self.due.retain(is_queued);
    }

    pub fn is_due(&self, reference: ReferenceNumber) -> bool {
        self.due.iter().any(|last_call| last_call.reference == reference)
    }

    /// Returns an export whose next call must start now.
    pub fn find_ready(&self, table: &Exports) -> Option<ReferenceNumber> {
        if table.usage().running_count as usize >= self.max_running_count {
            return None;
        }
        let is_ready = |last_call: &&CallName| {
            let export = table.get(last_call.reference);
            export.is_some_and(|export| export.is_ready() && export.queue.first_unstarted() <= last_call.position)
        };
        self.due.iter().find(is_ready).map(|last_call| last_call.reference)
    }
}
