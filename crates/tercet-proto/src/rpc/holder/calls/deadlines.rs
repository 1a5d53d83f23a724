//! The timers of outgoing calls, and what happens to a call at its deadline.

use std::time::Duration;

use crate::rpc::frame::{CallFlags, CallUpdate};
use crate::rpc::holder::HolderTimer;
use crate::rpc::holder::call::{Call, Delivery, Evidence};
use crate::rpc::partition::{Tables, Task};
use crate::time::Timer;
use crate::{CallError, CallId, Config, ReferenceId, RejectReason, StreamError, StreamId, Time, UnknownReason};

const CHECKS_PER_RETENTION: u32 = 16;

impl Tables {
    pub fn arm_call_timers(&mut self) {
        while let Some(id) = self.calls.unarmed.pop() {
            if let Some(call) = self.calls.entries.get_mut(id).filter(|call| call.delivery != Delivery::Ended) {
                let deadline = call.deadline();
                self.holder_timers.arm(&mut call.timer, HolderTimer::Call(id), deadline);
            }
        }
    }

    pub fn handle_call_timeout(&mut self, id: CallId) {
        let call = &mut self.calls.entries[id];
        call.timer = Timer::default();
        match call.is_unsent() && call.counts_progress() {
            true => self.outbox.push(Task::CheckQueuedTransfer(id)),
            false => self.apply_deadline(id),
        }
    }

    /// Returns the open channels of the calls before call `id` and whether each is a payload, unless that call has ended.
    pub fn list_earlier_channels(&self, id: CallId) -> Option<Vec<(StreamId, bool)>> {
        let list = &self.references[self.calls.entries.get(id).filter(|call| call.is_listed())?.reference].calls;
        Some(list.sent().flat_map(|id| self.calls.list_channels(id)).collect())
    }

    /// A transfer that waits for credit makes progress with the transfers before it.
    pub fn check_queued_transfer(&mut self, id: CallId, progress_at: Time) {
        let call = &mut self.calls.entries[id];
        call.progress_at = call.progress_at.max(progress_at).max(self.references[call.reference].calls.progress_at);
        self.apply_deadline(id);
    }

    /// Ends a call whose handler the host has cancelled after `timeout`. Even if the program has raised that since, the
    /// handler was told that nobody reads its result.
    pub fn handle_overdue_call(&mut self, id: CallId, timeout: Duration, is_for_gift: bool) {
        // A frame's durations have whole microseconds.
        let timeout =
            Some(self.calls[id].timeout).filter(|own| own.as_micros() == timeout.as_micros()).unwrap_or(timeout);
        self.calls.set_drain_delay(id, false);
        self.break_promise(id, Evidence::None);
        let reason = if is_for_gift {
            UnknownReason::SilentGiver { silence: timeout }
        } else {
            UnknownReason::Timeout { timeout }
        };
        self.abandon_call(id, reason, &StreamError::Timeout { timeout });
    }

    fn apply_deadline(&mut self, id: CallId) {
        if let Some(deadline) = self.check_deadline(id) {
            self.holder_timers.arm(&mut self.calls.entries[id].timer, HolderTimer::Call(id), deadline);
        }
    }

    /// Ends the call if its time is up. Returns when to check again.
    fn check_deadline(&mut self, id: CallId) -> Option<Time> {
        let (now, call) = (self.now, &self.calls.entries[id]);
        let Call { reference, position, timeout, .. } = *call;
        if call.counts_progress() && self.calls.list_channels(id).next().is_some() {
            return None;
        }
        // A large result can outlast its reference.
        let (is_unsent, list) = (call.is_unsent(), self.references.get(reference).map(|reference| &reference.calls));
        if now < call.deadline() {
            return Some(call.deadline());
        }
        let blocked_by = list.and_then(|list| list.find_blocker(position));
        if is_unsent && self.is_refusable(id) {
            self.refuse_unsent_call(id, RejectReason::Expired { timeout, blocked_by });
            return None;
        }
        let reason =
            blocked_by.map_or(UnknownReason::Timeout { timeout }, |method| UnknownReason::Blocked { timeout, method });
        let (flags, is_parked) = (call.flags, is_unsent && call.keeps_streams());
        // A call that is still to run uncancelled keeps its promise for the detached calls on it, until it is overdue.
        let runs_uncancelled = call.is_ignored && call.is_listed() && (is_parked || call.has_handler_timeout());
        let keeps_promise = runs_uncancelled && call.promise.is_some_and(|promise| self.has_detached_calls(promise));
        // The host discards the calls of a holder that leaves before it has accepted its confirmation.
        let is_required = call.is_pending() && call.is_listed() && call.is_detached();
        let must_accept = is_required && !is_unsent && !flags.contains(CallFlags::ACCEPTS);
        if is_unsent || must_accept || (is_required && call.has_handler_timeout()) {
            self.calls.set_drain_delay(id, true);
        }
        if must_accept {
            self.references[reference].must_accept = true;
            self.outbox.schedule_reference(reference);
        }
        if !keeps_promise {
            self.break_promise(id, Evidence::None);
        }
        match is_parked || keeps_promise {
            true if is_required => self.report_outcome(id, Err(CallError::OutcomeUnknown(reason))),
            true => {}
            false => self.abandon_call(id, reason, &StreamError::Timeout { timeout }),
        }
        match &mut self.calls.entries[id] {
            call if call.has_handler_timeout() => call.flags = flags,
            call => call.update_host(&mut self.outbox, CallUpdate::Expire),
        }
        is_unsent.then(|| self.retain_unsent_call(id))
    }

    fn has_detached_calls(&self, id: ReferenceId) -> bool {
        let list = &self.references[id].calls;
        list.sent().chain(list.unsent()).any(|id| self.calls[id].is_detached())
    }

    /// Keeps an expired call that a gift or a later call must not overtake, and asks the host to break its
    /// reference if that is stalled. Only the host knows when the call ahead has started, and what a gift waits for.
    fn retain_unsent_call(&mut self, id: CallId) -> Time {
        self.calls.entries[id].is_expired = true;
        let (now, Call { reference, position, timeout, progress_at, .. }) = (self.now, &self.calls.entries[id]);
        let (list, retention) = (&mut self.references[*reference].calls, compute_retention(&self.config, *timeout));
        let deadline = list.progress_at.max(*progress_at) + retention;
        if now < deadline {
            return deadline;
        }
        // An earlier call that is still awaited has a timeout of its own.
        if list.first_unsent() == Some(id)
            && list.find_first_pending(|id| self.calls.entries[id].is_pending()) > *position
            && self.references[*reference].is_confirmed()
        {
            self.outbox.push(Task::UpdateCall(*reference, *position, CallUpdate::CheckRetention(*timeout)));
        }
        now + retention / CHECKS_PER_RETENTION
    }
}

/// Returns how long a call that must not be dropped may make no progress before it breaks its reference. That
/// exceeds any pause which its session survives.
pub(in crate::rpc) fn compute_retention(config: &Config, timeout: Duration) -> Duration {
    timeout.max(config.call_timeout).saturating_add(crate::timers::compute_session_timeout(config.lease_duration))
}
