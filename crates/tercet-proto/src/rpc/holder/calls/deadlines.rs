//! The timers of outgoing calls, and what happens to a call at its deadline.

use std::time::Duration;

use crate::rpc::call_terms::CallEvent;
use crate::rpc::frame::CallUpdate;
use crate::rpc::holder::HolderTimer;
use crate::rpc::holder::call::{Call, Delivery, ExecutionBound};
use crate::rpc::partition::{Tables, Task};
use crate::time::Timer;
use crate::{CallError, CallId, Config, ReferenceId, RejectReason, StreamError, StreamId, Time, UnknownReason};

const CHECKS_PER_RETENTION: u32 = 16;

impl Tables {
    #[inline]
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
        match call.is_unsent() && call.terms.counts_progress() {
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

    /// Applies a report of progress from the handler of call `id`, which is listed.
    pub fn restart_call_timeout(&mut self, id: CallId) {
        let call = &mut self.calls.entries[id];
        if call.terms.accepts_progress_reports() {
            (call.progress_at, self.references[call.reference].calls.progress_at) = (self.now, self.now);
        }
    }

    /// Ends a call whose handler the host has cancelled after `timeout`. Even if the program has raised that since, the
    /// handler was told that nobody reads its result.
    pub fn handle_overdue_call(&mut self, id: CallId, timeout: Duration, is_for_gift: bool) {
        // A frame's durations have whole microseconds.
        let timeout = Some(self.calls[id].terms.timeout())
            .filter(|own| own.as_micros() == timeout.as_micros())
            .unwrap_or(timeout);
        self.calls.set_drain_delay(id, false);
        self.break_promise(id, ExecutionBound::None);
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
        let call = &self.calls[id];
        if call.terms.counts_progress() && self.calls.list_channels(id).next().is_some() {
            return None;
        }
        if self.now < call.deadline() {
            return Some(call.deadline());
        }
        // A large result can outlast its reference.
        let blocked_by = self.references.get(call.reference).and_then(|held| held.calls.find_blocker(call.position));
        let (timeout, is_unsent) = (call.terms.timeout(), call.is_unsent());
        if is_unsent && self.is_refusable(id) {
            self.refuse_unsent_call(id, RejectReason::Expired { timeout, blocked_by });
            return None;
        }
        self.delay_drain(id);
        let reason =
            blocked_by.map_or(UnknownReason::Timeout { timeout }, |method| UnknownReason::Blocked { timeout, method });
        self.expire_call(id, reason);
        is_unsent.then(|| self.retain_unsent_call(id))
    }

    /// Lets a drain wait for a call that is about to get its outcome, but still needs this node in order to run.
    fn delay_drain(&mut self, id: CallId) {
        let call = &self.calls[id];
        let is_required = call.is_pending() && call.is_listed() && call.terms.is_detached();
        if is_required && call.lacks_accept() {
            self.references[call.reference].must_accept = true;
            self.outbox.schedule_reference(call.reference);
        }
        if call.is_unsent() || (is_required && (call.lacks_accept() || call.terms.starts_timeout_with_handler())) {
            self.calls.set_drain_delay(id, true);
        }
    }

    /// Reports the timeout of a call that keeps its position.
    fn expire_call(&mut self, id: CallId, reason: UnknownReason) {
        let call @ &Call { terms, .. } = &self.calls[id];
        // Its timeout has not started at the host, so it runs uncancelled, and the detached calls on its promise after it.
        let is_suspended = call.is_listed() && terms.keeps_streams() && (call.is_unsent() || !terms.has_streams());
        let is_pending = call.is_pending();
        if !is_suspended || !call.promise.is_some_and(|promise| self.has_detached_calls(promise)) {
            self.break_promise(id, ExecutionBound::None);
        }
        if !is_suspended {
            if is_pending {
                self.fail_call_streams(id, &StreamError::Timeout { timeout: terms.timeout() });
            }
            self.calls.entries[id].apply_event(&mut self.outbox, CallEvent::Expire);
        }
        if is_pending {
            self.report_outcome(id, Err(CallError::OutcomeUnknown(reason)));
        }
    }

    fn has_detached_calls(&self, id: ReferenceId) -> bool {
        let list = &self.references[id].calls;
        list.sent().chain(list.unsent()).any(|id| self.calls[id].terms.is_detached())
    }

    /// Keeps an expired call that a gift or a later call must not overtake, and asks the host to break its
    /// reference if that is stalled. Only the host knows when the call ahead has started, and what a gift waits for.
    fn retain_unsent_call(&mut self, id: CallId) -> Time {
        let (now, Call { reference, position, terms, progress_at, .. }) = (self.now, &self.calls.entries[id]);
        let (list, retention) =
            (&mut self.references[*reference].calls, compute_retention(&self.config, terms.timeout()));
        let deadline = list.progress_at.max(*progress_at) + retention;
        if now < deadline {
            return deadline;
        }
        // An earlier call that is still awaited has a timeout of its own.
        if list.first_unsent() == Some(id)
            && list.find_first_pending(|id| self.calls.entries[id].is_pending()) > *position
            && self.references[*reference].is_confirmed()
            && !self.references[*reference].is_restoring
        {
            self.outbox.push(Task::UpdateCall(*reference, *position, CallUpdate::CheckRetention(terms.timeout())));
        }
        now + retention / CHECKS_PER_RETENTION
    }
}

/// Returns how long a call that must not be dropped may make no progress before it breaks its reference. That
/// exceeds any pause which its session survives.
pub(in crate::rpc) fn compute_retention(config: &Config, timeout: Duration) -> Duration {
    timeout.max(config.call_timeout).saturating_add(crate::timers::compute_session_timeout(config.lease_duration))
}
