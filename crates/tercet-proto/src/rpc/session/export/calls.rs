//! The calls of an export, from their arrival to their start or their drop.

use std::task::Poll;
use std::time::Duration;

use super::Export;
use crate::rpc::call_queue::{IncomingCall, QueuedCall, Schedule};
use crate::rpc::call_terms::{CallTerms, compute_retention};
use crate::rpc::frame::{CallUpdate, ImportFrame};
use crate::rpc::holder::operations::calls;
use crate::rpc::ids::{CallName, Position};
use crate::rpc::session::Context;
use crate::rpc::tables::ExportMessage;
use crate::{Event, MethodName, ReferenceError, RejectReason, Request, RequestError, SessionError, StreamError, Time};

/// An executor can lose its CPU or its interpreter's lock between its check and the method's first statement, and does
/// not report that statement. A revocation therefore waits for the call's end, but no longer than this after the check.
const START_GRACE_PERIOD: Duration = Duration::from_secs(1);

impl Export {
    #[inline]
    pub fn enqueue(&mut self, context: &mut Context, mut queued: QueuedCall) {
        let is_dropped = |&earlier: &Position| queued.call.position <= earlier || self.drops.is_undecided(earlier);
        queued.lacks_prerequisite = queued.prerequisites.iter().any(is_dropped);
        queued.message.streams.iter().for_each(|&id| _ = self.streams.insert(id));
        context.update_channels(&queued);
        let half_time = queued.call.made_at + queued.call.terms.timeout() / 2;
        self.queue.push(&mut context.tables.spare_queues, queued);
        // An overdue call is not dropped at once, since the same packet may detach it.
        self.request_scan(context.now(), half_time);
    }

    /// A truncated queue must not move, or a fence would seem to have passed the calls that were discarded.
    pub fn skip_to(&mut self, position: Position) {
        if self.accepts_calls() {
            self.queue.next_position = self.queue.next_position.max(position);
        }
    }

    /// Discards the calls from `position` on that have not started, and tells the holder which those are.
    pub fn handle_truncation(&mut self, context: &mut Context, position: Position) {
        self.skip_to(position);
        let position = position.max(self.queue.first_unstarted());
        if self.accepts_calls() || (self.error().is_none() && position < self.queue.next_position) {
            self.fail_from(context, position, ReferenceError::CallDropped);
        }
    }

    #[inline(never)]
    pub fn update_call(&mut self, context: &mut Context, position: Position, update: CallUpdate) {
        if let CallUpdate::CheckRetention(timeout) = update {
            self.check_unsent_call(context, timeout);
        } else if let CallUpdate::Unknown = update {
            // It might forbid this call or later ones to run, so it is not skipped.
            let error = SessionError::ProtocolViolation("unknown call update".to_owned());
            self.fail(context, ReferenceError::Session(error));
        } else if let Some(queued) = self.queue.find_queued(position) {
            queued.call.terms.apply_update(update);
            queued.awaits_first_update = false;
            context.update_channels(queued);
            match update {
                CallUpdate::SetTimeout(_) if queued.call.terms.has_streams() => queued.restart_timeout(&context.link),
                CallUpdate::SetTimeout(_) => queued.has_fixed_deadline = true,
                _ => {}
            }
            let scan_at = queued.deadline().min(queued.call.made_at + queued.call.terms.timeout() / 2);
            self.request_scan(context.now(), scan_at);
        } else if let Some(call) = self.queue.find_running(position) {
            let id = context.create_request_id(CallName { reference: self.number, position });
            let was_cancelled = call.terms.is_cancelled();
            call.terms.apply_update(update);
            match update {
                CallUpdate::SetTimeout(_) => {
                    let deadline = call.deadline();
                    self.request_cancellation(context.now(), deadline);
                    context.tables.outbox.emit(Event::RequestDeadlineChanged(id, deadline));
                }
                CallUpdate::Cancel | CallUpdate::Expire if !was_cancelled => {
                    let elapsed =
                        if matches!(update, CallUpdate::Expire) { call.terms.timeout() } else { Duration::ZERO };
                    if call.terms.has_streams() {
                        self.busy_since = self.busy_since.max(context.now().saturating_sub(elapsed));
                    }
                    context.tables.outbox.emit(Event::RequestCancelled(id));
                }
                _ => {}
            }
        } else if self.drops.is_undecided(position) {
            if let CallUpdate::ReleaseDependents(dependency_release) = update {
                self.drops.apply_dependency_release(position, dependency_release);
            } else if matches!(update, CallUpdate::RetractSkip) && self.accepts_calls() {
                // The calls that the holder has made since it detached this one follow the update.
                self.fail_from(context, self.queue.next_position, ReferenceError::CallDropped);
            }
        }
    }

    /// Restarts the timeouts of a running call and its streams, here and at its holder. An early report is deferred.
    pub fn report_progress(&mut self, context: &mut Context, position: Position) {
        const MAX_REPORTS_PER_TIMEOUT: u32 = 8;

        let (now, name) = (context.now(), CallName { reference: self.number, position });
        if let Some(call) = self.queue.find_running(position)
            && call.terms.accepts_progress_reports()
            && context.link.get_features().contains(crate::Features::CALL_PROGRESS)
        {
            let report_at = call.made_at + call.terms.timeout() / MAX_REPORTS_PER_TIMEOUT;
            call.has_deferred_progress = now < report_at;
            if call.has_deferred_progress {
                return self.request_cancellation(now, Some(report_at));
            }
            call.made_at = now;
            for &id in call.attachments.iter().flat_map(|attachments| &attachments.streams) {
                context.with_streams(|streams, context| streams.restart_timeout(context, id));
            }
            let id = context.create_request_id(name);
            context.tables.outbox.emit(Event::RequestDeadlineChanged(id, call.deadline()));
            context.send(&crate::rpc::frame::ImportFrame::Progress(name));
        }
    }

    /// Cancels the queued and the running calls. Those in the sorted `kept_calls` that need nothing more from their caller
    /// are left to their deadlines, which are then at most one retention away.
    pub(super) fn cancel_calls(&mut self, context: &mut Context, kept_calls: &[Position]) {
        let max_deadline = context.now() + compute_retention(context.config(), Duration::ZERO);
        for position in self.queue.iter_calls().map(|call| call.position).collect::<Vec<_>>() {
            let Some(call) = self.queue.find_call(position) else { continue };
            let mut streams = call.attachments.iter().flat_map(|attachments| &attachments.streams);
            if kept_calls.binary_search(&position).is_err()
                || streams.any(|&id| context.with_streams(|streams, context| streams.is_arriving(context, id)))
            {
                self.update_call(context, position, CallUpdate::Cancel);
            } else if call.deadline().is_none_or(|deadline| max_deadline < deadline) {
                call.terms.record_end_of_streams();
                let timeout = max_deadline - call.made_at;
                self.update_call(context, position, CallUpdate::SetTimeout(timeout));
            }
        }
    }

    pub fn complete_payload(&mut self, context: &Context, position: Position, payload: Vec<u8>) {
        self.record_blocked_time(context.now());
        self.queue.complete_payload(position, payload, &context.link);
        self.request_scan(context.now(), Time::ZERO);
    }

    pub fn fail_payload(&mut self, context: &mut Context, position: Position, error: &StreamError) {
        let Some(queued) = self.queue.find_queued(position) else { return };
        let (timeout, is_detached) = (queued.call.terms.timeout(), queued.call.terms.is_detached());
        // After a closed port, the holder aborts the payloads of a broken reference, whose calls have not expired.
        let is_port_closed =
            matches!(error, StreamError::Broken(ReferenceError::Session(crate::SessionError::PortClosed(_))));
        match *error {
            StreamError::Broken(ReferenceError::Limit(error)) if is_detached => {
                self.fail_from(context, position, error.into())
            }
            _ if is_detached || is_port_closed => self.fail_from(context, position, ReferenceError::IncompleteCall),
            StreamError::Broken(ReferenceError::Limit(error)) => self.drop_call(context, position, error.into()),
            _ => self.drop_call(context, position, RejectReason::Expired { timeout, blocked_by: None }),
        }
    }

    /// Starts the next call, unless it has expired or must wait. A request is large, so it is written to `output`.
    #[inline]
    pub fn start_call(&mut self, context: &mut Context, schedule: Schedule, output: &mut Option<Request>) {
        let Some(queued) = self.queue.peek_startable().filter(|_| self.is_ready()) else { return };
        // The timer that ends the gift may wait behind many others.
        if self.rights.expiry <= context.now() {
            return self.fail(context, ReferenceError::GiftExpired);
        }
        let Some(object) = self.object.as_ref().map(|object| object.key) else { return };
        let (now, max_deadline) = (
            context.now(),
            if queued.call.terms.starts_timeout_with_handler() { Time::MAX } else { queued.deadline() },
        );
        let IncomingCall { position, terms, arrived_at, .. } = queued.call;
        let is_droppable = self.is_droppable(&queued.call);
        if is_droppable {
            let Poll::Ready(is_expired) = self.poll_expired(context) else { return };
            if is_expired {
                return self.drop_call(
                    context,
                    position,
                    RejectReason::Expired { timeout: terms.timeout(), blocked_by: None },
                );
            }
        }
        if self.start_deadline.is_some_and(|deadline| deadline <= now) {
            self.start_deadline = None;
            context.send(&ImportFrame::RequestAccept(self.number));
            return;
        }
        // A call can arrive before its export's grant is known.
        if let Err(reason) = self.rights.check_method(&self.queue.queued[0].call.method) {
            return self.drop_call(context, position, reason);
        }
        if self.queue.queued[0].lacks_prerequisite {
            return self.drop_call(context, position, RejectReason::PrerequisiteDropped);
        }
        context.suspend_stream_timeouts(&self.queue.queued[0].call, false);
        let (method, message, metadata) = self.queue.start_first(schedule, now, &context.peer.extras.throttle_clock);
        let deadline = self.queue.blocking_call().and_then(IncomingCall::deadline).map(|time| time.min(max_deadline));
        (self.busy_since, self.is_blocker_reported) = (now, false);
        self.request_cancellation(now, deadline);
        context.link.counters().calls_handled += 1;
        *output = Some(Request {
            id: context.create_request_id(CallName { reference: self.number, position }),
            object,
            caller: context.peer.node_id,
            class: self.get_class(),
            method,
            message,
            deadline,
            is_cancelled: terms.is_cancelled(),
            metadata,
            arrived_at: arrived_at.max(self.blocked_until),
            later_call_count: 0,
            is_refusable: is_droppable && !context.is_loopback() && !self.serves_during_drain(),
            is_detached: terms.is_detached() && !context.is_loopback(),
        });
    }

    /// Tells the holder of a call that is no longer queued and will not run, and fails the gifts that depend on it.
    /// Only the holder knows whether anyone will read the error, so later calls wait for its decision.
    #[cold]
    pub fn report_drop(&mut self, context: &mut Context, position: Position, terms: &CallTerms, reason: RejectReason) {
        let counters = context.link.counters();
        match reason {
            RejectReason::Expired { .. } => counters.calls_expired += 1,
            RejectReason::Overloaded { .. } | RejectReason::Limit(_) | RejectReason::ShuttingDown => {
                counters.calls_refused += 1
            }
            _ => {}
        }
        self.queue.mark_dependents(position);
        let dependency_release = terms.get_dependency_release();
        // The driver may refuse a call after gifts were confirmed behind it. Those that do not require the call prove
        // that the holder skips it, and must not depend on its `Decide`.
        let precedes_gift = self.forks.refuse_dependents(&mut context.tables.outbox, position, dependency_release);
        let is_skipped = terms.allows_skip() || precedes_gift;
        let stops_queue = !is_skipped && self.queue.last_started <= position;
        self.drops.record_drop(position, dependency_release, stops_queue);
        let call = CallName { reference: self.number, position };
        let frame = ImportFrame::Dropped { call, reason, stops_queue };
        match self.withholds_drops {
            true => self.drops.withheld.push(frame),
            false => context.send_answer(&frame),
        }
    }

    pub(super) fn send_withheld_drops(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.withholds_drops) && !self.drops.withheld.is_empty() {
            std::mem::take(&mut self.drops.withheld).iter().for_each(|frame| context.send_answer(frame));
        }
    }

    /// See [`RequestHandle::check_start`](crate::RequestHandle::check_start).
    pub fn check_start(&mut self, position: Position, now: Time, is_late: bool) -> Result<(), RequestError> {
        if let Some(error) = self.error().or((self.rights.expiry <= now).then_some(&ReferenceError::GiftExpired)) {
            return Err(RequestError::Refused(error.to_string()));
        }
        // Later calls and gifts may already have started behind a call that no longer blocks the queue.
        let Some(call) = self.queue.blocking_call().filter(|call| call.position == position) else { return Ok(()) };
        if self.start_deadline.is_none_or(|deadline| deadline <= now) {
            return Err(RequestError::Refused("the caller has not confirmed its handoff in time".into()));
        }
        if is_late && self.is_droppable(call) {
            return Err(RequestError::Overloaded { delay: now - call.arrived_at });
        }
        self.queue.set_start_grace_end(now + START_GRACE_PERIOD);
        self.queue.find_running(position).into_iter().for_each(|call| call.clock.record_start(now));
        Ok(())
    }

    /// Cancels the blocking call of a silent caller once its handler has run for `timeout`, since it may need nothing from
    /// that caller. Returns when the call has waited for `timeout`, and when it is cancelled.
    pub fn cancel_blocking_call(&mut self, context: &mut Context, timeout: Duration) -> Option<[Time; 2]> {
        let call = self.queue.blocking_call()?;
        // The call may have come through a wormhole, long after the caller's last packet.
        let (position, deadline) = (call.position, call.arrived_at + timeout);
        let cancel_at = deadline.max(self.busy_since + timeout);
        if cancel_at <= context.now() && !call.terms.is_cancelled() {
            self.cancel_overdue_call(context, position, timeout, true);
        }
        Some([deadline, cancel_at])
    }

    fn is_droppable(&self, call: &IncomingCall) -> bool {
        !call.terms.is_detached() && !self.forks.waits_for(call.position)
    }

    pub(super) fn find_blocking_method(&self) -> Option<&MethodName> {
        let own_method = self.queue.blocking_call().map(|call| &call.method);
        own_method.or_else(|| self.parent.as_ref()?.blocking_method.as_ref())
    }

    #[cold]
    pub(super) fn drop_call(&mut self, context: &mut Context, position: Position, reason: RejectReason) {
        self.record_blocked_time(context.now());
        let Some(queued) = self.queue.remove_queued(position) else { return };
        let length = queued.missing_payload.map_or(queued.message.payload.len(), |(_, length)| length);
        context.tables.report_dropped_call(&queued.message.payload, length, &reason);
        let terms = queued.call.terms;
        discard_call(context, queued);
        self.report_drop(context, position, &terms, reason);
    }

    /// Removes the queued calls from `start` on, without answering them.
    pub(super) fn discard_calls(&mut self, context: &mut Context, start: Position) {
        while let Some(last) = self.queue.queued.back().filter(|last| start <= last.call.position)
            && let Some(queued) = self.queue.remove_queued(last.call.position)
        {
            discard_call(context, queued);
        }
    }

    pub(super) fn fail_streams(&self, context: &mut Context, error: &ReferenceError) {
        for &id in self.streams.iter() {
            context.fail_stream(id, StreamError::Broken(error.clone()));
        }
    }
}

fn discard_call(context: &mut Context, queued: QueuedCall) {
    if let Some(promise) = queued.call.promise {
        context.tables.outbox.post_to_export(context.create_export_address(promise), ExportMessage::Discard);
    }
    if let Some((stream, _)) = queued.missing_payload {
        context.fail_stream(stream, StreamError::Stopped);
    }
    calls::release_message(context.tables, queued.message);
}
