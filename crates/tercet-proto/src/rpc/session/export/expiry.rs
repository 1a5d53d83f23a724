//! Decides which queued calls of one export have expired.

use std::task::Poll;
use std::time::Duration;

use super::{CallName, Context, Export, ImportFrame, Position};
use crate::ReferenceError::CallDropped;
use crate::rpc::call_queue::{IncomingCall, QueuedCall};
use crate::rpc::frame::CallUpdate;
use crate::rpc::lifecycle::Phase;
use crate::{RejectReason, Time};

/// The search for expired calls visits every queued call, so a long queue is searched less often.
const SCAN_INTERVAL_PER_CALL: Duration = Duration::from_micros(5);
/// A call that awaits its first update is checked this often for a gift that waits for it, and for its holder's release.
const UPDATE_POLL_INTERVAL: Duration = Duration::from_millis(500);

fn compute_scan_interval(call_count: usize) -> Duration {
    SCAN_INTERVAL_PER_CALL.saturating_mul(call_count.try_into().unwrap_or(u32::MAX))
}

impl Export {
    /// Requests a scan at `time`, or as soon after it as the queue's length allows.
    pub fn request_scan(&mut self, now: Time, time: Time) {
        self.scan_at = self.scan_at.min(time.max(now + compute_scan_interval(self.queue.queued.len())));
    }

    /// Like [`Self::request_scan`], for the deadline of a running call.
    #[inline]
    pub(super) fn request_cancellation(&mut self, now: Time, deadline: Option<Time>) {
        if let Some(deadline) = deadline.filter(|&deadline| deadline < self.queue.cancel_at) {
            let time = deadline.max(now + compute_scan_interval(self.queue.running.len()));
            self.queue.set_cancel_time(time.min(self.queue.cancel_at));
        }
    }

    /// Returns whether the first queued call, which could start, has expired.
    #[inline]
    pub fn poll_expired(&mut self, context: &mut Context) -> Poll<bool> {
        let queued = &self.queue.queued[0];
        let (now, arrived_at) = (context.now(), queued.call.arrived_at);
        let deadline = match queued.has_fixed_deadline {
            false if queued.call.terms.has_streams() => {
                queued.deadline().min(self.find_stream_deadline(context, &queued.call))
            }
            _ => queued.deadline(),
        };
        let caller_time = Some(queued.caller_time).filter(|_| queued.has_fixed_deadline && !context.peer.is_ended());
        let caller_deadline = caller_time.map_or(Time::MAX, |time| time + queued.call.terms.timeout());
        if deadline <= now || caller_deadline <= context.link.latest_peer_time() {
            if !self.awaits_update(context, queued) {
                return Poll::Ready(true);
            }
            (self.awaits_caller_time, self.scan_at) = (true, now + UPDATE_POLL_INTERVAL);
            return Poll::Pending;
        }
        if context.peer.is_ended() {
            // No round trip can confirm the estimate any more. The call must not start late, but may not have expired,
            // so its caller's advance decision lets no later call pass it.
            let is_expired = queued.has_fixed_deadline && queued.estimated_start + queued.call.terms.timeout() <= now;
            if is_expired && let Some(queued) = self.queue.find_queued(queued.call.position) {
                queued.call.terms.require_decision();
            }
            return Poll::Ready(is_expired);
        }
        // A retransmitted first message has its original clock reading, so only its certificates limit its age.
        context.peer.first_message_bound.take_if(|_| context.link.is_confirmed());
        let max_hidden_age = context.peer.first_message_bound.map_or(Duration::ZERO, |bound| arrived_at - bound);
        if context.link.estimate_max_peer_time() + max_hidden_age < caller_deadline {
            return Poll::Ready(false);
        }
        // Either the call has expired on its way or the caller's clock has stopped. A round trip tells which.
        let delay = (now - arrived_at).max(context.link.min_round_trip()).max(SCAN_INTERVAL_PER_CALL);
        (self.awaits_caller_time, self.scan_at) = (true, deadline.min(now + delay));
        context.link.probe();
        Poll::Pending
    }

    /// Whether the call must not be dropped before its caller's `Expire`. Nothing can follow a first message until the
    /// handshake has ended, so the caller may have detached it long ago.
    fn awaits_update(&self, context: &Context, queued: &QueuedCall) -> bool {
        queued.awaits_first_update && self.release.is_none() && context.tables.phase < Phase::ShuttingDown
    }

    /// Returns when a queued call times out unless its streams, or those ahead of them, make progress.
    #[inline(never)]
    fn find_stream_deadline(&self, context: &mut Context, call: &IncomingCall) -> Time {
        let streams = call.attachments.iter().flat_map(|attachments| &attachments.streams);
        let find_start = |&id| context.with_streams(|streams, context| streams.find_timeout_start(context, id));
        streams.filter_map(find_start).fold(call.made_at.max(self.queue.stream_progress_at), Time::max)
            + call.terms.timeout()
    }

    /// Sends the deferred reports of progress that are due. Then cancels the running calls whose deadlines have passed, since
    /// their caller's `Expire` may not arrive.
    pub(super) fn cancel_expired_handlers(&mut self, context: &mut Context) {
        let (now, mut overdue, mut cancel_at) = (context.now(), Vec::new(), Time::MAX);
        self.queue.set_cancel_time(Time::MAX);
        let deferred = self.queue.running.iter().filter(|call| call.has_deferred_progress);
        Vec::from_iter(deferred.map(|call| call.position))
            .into_iter()
            .for_each(|own| self.report_progress(context, own));
        for call in self.queue.running.iter().filter(|call| !call.terms.is_cancelled()) {
            match call.deadline().unwrap_or(Time::MAX) {
                deadline if deadline <= now => overdue.push((call.position, call.terms.timeout())),
                deadline => cancel_at = cancel_at.min(deadline),
            }
        }
        self.request_cancellation(now, Some(cancel_at));
        overdue.into_iter().for_each(|(position, timeout)| self.cancel_overdue_call(context, position, timeout, false));
    }

    /// Cancels a handler whose caller may still be waiting, and so must not take its early result for a complete one.
    pub(super) fn cancel_overdue_call(
        &mut self,
        context: &mut Context,
        position: Position,
        timeout: Duration,
        is_for_gift: bool,
    ) {
        let call = CallName { reference: self.number, position };
        context.send(&ImportFrame::Overdue { call, timeout, is_for_gift });
        self.update_call(context, position, CallUpdate::Cancel);
    }

    /// Drops the calls that have expired behind a blocking call, and names that call to a holder whose calls are delayed.
    pub(super) fn expire_calls(&mut self, context: &mut Context) {
        let now = context.now();
        self.awaits_caller_time = false;
        let (mut expired, mut is_delayed, mut scan_at) = (Vec::new(), false, Time::MAX);
        for index in 0..self.queue.queued.len() {
            let queued = &self.queue.queued[index];
            let IncomingCall { position, terms, made_at, .. } = queued.call;
            let timeout = terms.timeout();
            let half_time = made_at + timeout / 2;
            is_delayed |= half_time <= now;
            let deadline = match queued.call.terms.is_detached() {
                _ if self.forks.waits_for(position) => Time::MAX,
                true => match self.check_retention(context, made_at, timeout) {
                    Some(check_at) => check_at,
                    None => return self.fail_from(context, position, CallDropped),
                },
                false if self.awaits_update(context, queued) => queued.deadline().max(now + UPDATE_POLL_INTERVAL),
                false => queued.deadline(),
            };
            match deadline <= now {
                true => expired.push((position, timeout)),
                false => scan_at = scan_at.min(if now < half_time { half_time.min(deadline) } else { deadline }),
            }
        }
        self.scan_at = Time::MAX;
        self.request_scan(now, scan_at);
        let method = self.find_blocking_method().cloned();
        for (position, timeout) in expired {
            let blocked_by = method.as_deref().map(str::to_owned);
            self.drop_call(context, position, RejectReason::Expired { timeout, blocked_by });
        }
        if let Some(method) = method.filter(|_| is_delayed && !self.is_blocker_reported) {
            self.is_blocker_reported = true;
            let call = CallName { reference: self.number, position: self.queue.first_unstarted() };
            context.send(&ImportFrame::Blocked { call, method });
        }
    }
}
