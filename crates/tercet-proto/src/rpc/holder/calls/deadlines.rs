//! The timers of outgoing calls, and what happens to a call at its deadline.

use std::time::Duration;

use super::Calls;
use crate::memory::RETRY_INTERVAL;
use crate::rpc::frame::{CallFlags, CallUpdate};
use crate::rpc::holder::call::{Call, Delivery};
use crate::rpc::partition::{HolderTimer, Outbox, Task};
use crate::time::Timer;
use crate::{CallId, Config, ReferenceError, RejectReason, StreamError, Time, UnknownReason};

impl Calls {
    pub fn arm_timers(&mut self, outbox: &mut Outbox) {
        while let Some(id) = self.unarmed.pop() {
            if let Some(call) = self.entries.get_mut(id).filter(|call| call.delivery != Delivery::Ended) {
                let deadline = call.deadline();
                if deadline < Time::MAX {
                    outbox.timers().arm(&mut call.timer, HolderTimer::Call(id), deadline);
                }
            }
        }
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox, id: CallId) {
        self.entries[id].timer = Timer::default();
        if let Some(deadline) = self.check_deadline(outbox, id).filter(|&deadline| deadline < Time::MAX) {
            outbox.timers().arm(&mut self.entries[id].timer, HolderTimer::Call(id), deadline);
        }
    }

    /// Ends the call if its time is up. Returns when to check again.
    fn check_deadline(&mut self, outbox: &mut Outbox, id: CallId) -> Option<Time> {
        let (now, call) = (outbox.now(), &self.entries[id]);
        let Call { reference, position, timeout, .. } = *call;
        let counts_progress = call.has_channels && !call.has_fixed_deadline();
        if counts_progress && self.list_channels(id).next().is_some() {
            return None;
        }
        // A large result can outlast its reference.
        let (is_unsent, list) = (call.is_unsent(), self.lists.get(reference));
        // A transfer that waits for credit makes progress with the transfers before it.
        if let Some(list) = list.filter(|_| is_unsent && counts_progress) {
            if list.sent().rev().any(|(_, id)| self.list_channels(id).next().is_some()) {
                return Some(now + RETRY_INTERVAL.max(timeout / 8));
            }
            self.entries[id].progress_at = call.progress_at.max(list.progress_at);
        }
        let call = &mut self.entries[id];
        if now < call.deadline() {
            return Some(call.deadline());
        }
        let blocked_by = list.and_then(|list| list.find_blocker(position));
        if is_unsent && self.is_refusable(id) {
            self.refuse_unsent(outbox, id, RejectReason::Expired { timeout, blocked_by });
            return None;
        }
        let reason =
            blocked_by.map_or(UnknownReason::Timeout { timeout }, |method| UnknownReason::Blocked { timeout, method });
        self.abandon(outbox, id, reason, &StreamError::Timeout { timeout });
        self.update_host(outbox, id, CallUpdate::Expire);
        is_unsent.then(|| self.retain_unsent(outbox, id))
    }

    /// Keeps an expired call that a gift or a later call must not overtake, or breaks its reference if that is stalled.
    fn retain_unsent(&mut self, outbox: &mut Outbox, id: CallId) -> Time {
        self.entries[id].flags.set(CallFlags::DETACHED, true);
        let (now, Call { reference, position, timeout, progress_at, .. }) = (outbox.now(), &self.entries[id]);
        let (list, retention) = (&mut self.lists[*reference], Self::compute_retention(outbox.config(), *timeout));
        let deadline = list.progress_at.max(*progress_at) + retention;
        if now < deadline {
            return deadline;
        }
        // An earlier call that is still awaited has a timeout of its own.
        if list.find_first_pending(|id| self.entries[id].is_pending()) > *position {
            outbox.push(Task::BreakReference(*reference, Box::new(ReferenceError::CallDropped)));
        }
        now + retention
    }

    /// Returns how long a call that must not be dropped may make no progress before it breaks its reference. That
    /// exceeds any pause which its session survives.
    pub fn compute_retention(config: &Config, timeout: Duration) -> Duration {
        timeout.max(config.call_timeout).saturating_add(crate::timers::compute_session_timeout(config.lease_duration))
    }
}
