//! Ends the waits of calls behind a call that blocks their export.

use super::Export;
use crate::rpc::frame::{CallUpdate, ImportFrame};
use crate::rpc::holder::Calls;
use crate::rpc::ids::CallName;
use crate::rpc::session::Context;
use crate::rpc::session::call_queue::IncomingCall;
use crate::{MethodName, ReferenceError, RejectReason, StreamError, Time};
use std::time::Duration;

/// The search for expired calls visits every queued call, so a long queue is searched less often.
pub(super) const SCAN_INTERVAL_PER_CALL: Duration = Duration::from_micros(5);

impl Export {
    /// Ends whatever the blocking handler may await from its caller, once that has been silent for `timeout`. Returns
    /// when to check again.
    pub fn interrupt_blocking_call(&mut self, context: &mut Context<'_>, timeout: Duration) -> Option<Time> {
        let call = self.queue.blocking_call_mut()?;
        // The call may have come through a wormhole, long after the caller's last packet.
        let deadline = context.link.last_arrival().max(call.arrived_at) + timeout;
        if context.now() < deadline {
            return Some(deadline);
        }
        let (position, attachments) = (call.position, call.attachments.as_deref());
        for &stream in attachments.iter().flat_map(|attachments| &attachments.streams) {
            context.fail_stream(stream, StreamError::Timeout { timeout });
        }
        let callbacks = attachments.map_or(&[][..], |attachments| &attachments.references);
        callbacks.iter().for_each(|&callback| context.tables.expire_calls(callback, context.link.key(), timeout));
        // The handler may call back again.
        let next_check = (!callbacks.is_empty()).then(|| context.now() + timeout / 8);
        self.update_call(context, position, CallUpdate::Cancel);
        next_check
    }

    /// Drops the calls that have expired behind a blocking call, and names that call to a holder whose calls have used
    /// half of their time.
    pub(super) fn scan_calls(&mut self, context: &mut Context<'_>) {
        let now = context.now();
        self.awaits_caller_time = false;
        let is_transferring =
            self.stream_count > 0 && self.queue.blocking_call().is_some_and(|call| call.attachments.is_some());
        let progress_at =
            self.busy_until.max(if is_transferring || self.queue.missing_bytes() > 0 { now } else { Time::ZERO });
        let (mut expired, mut scan_at, mut is_report_due) = (Vec::new(), Time::MAX, false);
        for queued in self.queue.queued() {
            let IncomingCall { position, timeout, .. } = queued.call;
            let half_time = queued.call.made_at + timeout / 2;
            is_report_due |= half_time <= now;
            let deadline = match queued.is_detached() {
                _ if self.forks.waits_for(position) => Time::MAX,
                true => progress_at.max(queued.call.made_at) + Calls::compute_retention(context.config(), timeout),
                false => queued.deadline(),
            };
            match deadline <= now {
                true if queued.is_detached() => return self.fail_from(context, position, ReferenceError::CallDropped),
                true => expired.push((position, timeout)),
                false => scan_at = scan_at.min(if now < half_time { half_time.min(deadline) } else { deadline }),
            }
        }
        let method = self.find_blocking_method().cloned();
        for (position, timeout) in expired {
            let blocked_by = method.as_ref().map(MethodName::to_string);
            self.drop_call(context, position, RejectReason::Expired { timeout, blocked_by });
        }
        if let Some(method) = method.filter(|_| is_report_due && !self.is_blocker_reported) {
            self.is_blocker_reported = true;
            let call = CallName { reference: self.number, position: self.queue.first_unstarted() };
            context.send(&ImportFrame::Blocked { call, method });
        }
        self.scan_at = scan_at.max(self.compute_earliest_scan(now));
    }

    pub(super) fn compute_earliest_scan(&self, now: Time) -> Time {
        now + SCAN_INTERVAL_PER_CALL.saturating_mul(self.queue.queued().len().try_into().unwrap_or(u32::MAX))
    }
}
