//! The calls of an export, from their arrival to their start or their drop.

use std::time::Duration;

use super::expiry::SCAN_INTERVAL_PER_CALL;
use super::{Acceptance, Export};
use crate::rpc::frame::{CallFlags, CallUpdate, ImportFrame};
use crate::rpc::ids::{CallName, Position, Waiver};
use crate::rpc::partition::ExportMessage;
use crate::rpc::session::Context;
use crate::rpc::session::call_queue::{IncomingCall, QueuedCall, Schedule};
use crate::rpc::session::context::StreamOwner;
use crate::{Event, MethodName, ReferenceError, RejectReason, Request, StreamError, Time};

impl Export {
    #[inline]
    pub fn enqueue(&mut self, context: &mut Context<'_>, queued: QueuedCall) {
        self.stream_count += queued.message.streams.len();
        self.scan_at = self.scan_at.min(queued.call.made_at + queued.call.timeout / 2);
        self.queue.push(context.tables.spare_queues(), queued);
    }

    /// A truncated queue must not move, or a fence would seem to have passed the calls that were discarded.
    pub fn skip_to(&mut self, position: Position) {
        if self.accepts_calls() {
            self.queue.skip_to(position);
        }
    }

    pub fn update_call(&mut self, context: &mut Context<'_>, position: Position, update: CallUpdate) {
        let is_cancelled = matches!(update, CallUpdate::Cancel | CallUpdate::Expire);
        let apply = |call: &mut IncomingCall| match update {
            CallUpdate::Cancel | CallUpdate::Expire => call.flags.set(CallFlags::CANCELLED, true),
            CallUpdate::Detach | CallUpdate::RetractSkip => call.flags.set(CallFlags::DETACHED, true),
            CallUpdate::Await => call.flags.set(CallFlags::AWAITED, true),
            CallUpdate::SetTimeout(timeout) => call.timeout = timeout,
            CallUpdate::Waive(waiver) => call.waiver = waiver,
        };
        if let Some(queued) = self.queue.find_queued(position) {
            apply(&mut queued.call);
            queued.is_expired |= matches!(update, CallUpdate::Expire);
            let scan_at = queued.deadline().min(queued.call.made_at + queued.call.timeout / 2);
            self.scan_at = self.scan_at.min(scan_at.max(self.compute_earliest_scan(context.now())));
        } else if let Some(call) = self.queue.find_running(position) {
            let was_cancelled = call.flags.contains(CallFlags::CANCELLED);
            apply(call);
            if let CallUpdate::SetTimeout(_) = update {
                let id = context.create_request_id(CallName { reference: self.number, position });
                context.emit(Event::RequestDeadlineChanged(id, call.deadline()));
            } else if is_cancelled && !was_cancelled {
                self.cancel_request(context, position);
            }
        } else if self.drops.is_undecided(position) {
            self.update_dropped_call(context, position, update);
        }
    }

    fn update_dropped_call(&mut self, context: &mut Context<'_>, position: Position, update: CallUpdate) {
        if let CallUpdate::Waive(waiver) = update {
            self.drops.apply_waiver(position, waiver);
        } else if matches!(update, CallUpdate::RetractSkip) && self.accepts_calls() {
            // The calls that the holder has made since it detached this one follow the update.
            self.fail_from(context, self.queue.next_position(), ReferenceError::CallDropped);
        }
    }

    pub fn complete_payload(&mut self, context: &Context<'_>, position: Position, payload: Vec<u8>) {
        self.record_blocked_time(context.now());
        self.queue.complete_payload(position, payload, context.now());
        self.scan_at = self.scan_at.min(self.compute_earliest_scan(context.now()));
    }

    pub fn fail_payload(&mut self, context: &mut Context<'_>, position: Position, error: &StreamError) {
        let Some(queued) = self.queue.find_queued(position) else { return };
        let (timeout, is_detached) = (queued.call.timeout, queued.is_detached());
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
    pub fn start_call(&mut self, context: &mut Context<'_>, schedule: Schedule, output: &mut Option<Request>) {
        let Some((queued, object)) = self.queue.peek_startable().filter(|_| self.is_ready()).zip(self.object.as_ref())
        else {
            return;
        };
        let (now, deadline) = (context.now(), queued.deadline());
        let IncomingCall { position, timeout, flags, arrived_at, .. } = queued.call;
        let is_droppable = !queued.is_detached() && !self.forks.waits_for(position);
        let caller_deadline =
            queued.caller_time.filter(|_| !context.peer.is_ended()).map_or(Time::MAX, |time| time + timeout);
        if is_droppable && (deadline <= now || caller_deadline <= context.link.latest_peer_time()) {
            return self.drop_call(context, position, RejectReason::Expired { timeout, blocked_by: None });
        }
        // A retransmitted first message has its original clock reading, so only its certificates limit its age.
        context.peer.first_message_bound.take_if(|_| context.link.is_confirmed());
        let max_hidden_age = context.peer.first_message_bound.map_or(Duration::ZERO, |bound| arrived_at - bound);
        // Either the call has expired on its way or the caller's clock has stopped. A round trip tells which.
        if is_droppable && caller_deadline <= context.link.estimate_peer_time() + max_hidden_age {
            let delay = (now - arrived_at).max(context.link.min_round_trip()).max(SCAN_INTERVAL_PER_CALL);
            (self.awaits_caller_time, self.scan_at) = (true, deadline.min(now + delay));
            return context.link.probe();
        }
        if matches!(self.acceptance, Acceptance::AssumedUntil(end) if end <= now) {
            self.acceptance = Acceptance::Awaited;
            context.send(&ImportFrame::RequestAccept(self.number));
            return;
        }
        // A call can arrive before its export's grant is known.
        if let Err(reason) = self.rights.check_method(&queued.call.method) {
            return self.drop_call(context, position, reason);
        }
        let (method, message, metadata) = self.queue.start_first(schedule);
        (self.busy_until, self.is_blocker_reported) = (now + timeout, false);
        context.link.counters().calls_handled += 1;
        *output = Some(Request {
            id: context.create_request_id(CallName { reference: self.number, position }),
            object: object.key,
            caller: context.peer.node_id(),
            method,
            message,
            deadline: Some(deadline).filter(|&time| time < Time::MAX),
            is_cancelled: flags.contains(CallFlags::CANCELLED),
            metadata,
            arrived_at: arrived_at.max(self.blocked_until),
            later_call_count: 0,
            is_refusable: is_droppable && !context.is_loopback() && !object.options.serves_during_drain,
        });
    }

    /// Tells the holder of a call that is no longer queued and will not run, and fails the gifts that depend on it.
    /// Only the holder knows whether anyone will read the error, so later calls wait for its decision.
    #[cold]
    pub fn report_drop(
        &mut self,
        context: &mut Context<'_>,
        position: Position,
        (flags, waiver): (CallFlags, Waiver),
        reason: RejectReason,
    ) {
        // The driver may refuse a call after a gift was confirmed behind it.
        for fork in self.forks.remove_dependents(position, waiver) {
            context.tables.outbox.post_to_export(fork, ExportMessage::refuse(ReferenceError::CallDropped));
        }
        // The remaining gifts prove that the holder skips the call, and must not depend on its `Decide`.
        let is_skipped =
            flags.allows_skip() || waiver != Waiver::NONE || self.forks.find_last_confirmed_fence() > Some(position);
        let stops_queue = !is_skipped && self.queue.last_started() <= position;
        self.drops.record_drop(position, waiver, stops_queue);
        context.send(&ImportFrame::Dropped {
            call: CallName { reference: self.number, position },
            reason,
            stops_queue,
        });
    }

    /// Applies the holder's decision about the dropped call at `position`.
    pub fn apply_decision(&mut self, context: &mut Context<'_>, position: Position, is_skipped: bool, waiver: Waiver) {
        if self.drops.apply_decision(position, waiver) && !is_skipped {
            self.truncate_queue(context, position);
        }
    }

    pub fn add_streams(&mut self, count: usize) {
        self.stream_count += count;
    }

    /// See [`RequestHandle::check_start`](crate::RequestHandle::check_start).
    pub fn check_start(&self, position: Position, now: Time, is_late: bool) -> Result<(), crate::RequestError> {
        if let Some(error @ (ReferenceError::Revoked | ReferenceError::GiftExpired)) = self.error() {
            return Err(crate::RequestError::Refused(error.to_string()));
        }
        // Later calls and gifts may already have started behind a call that no longer blocks the queue.
        let Some(call) = self.queue.blocking_call().filter(|call| call.position == position) else { return Ok(()) };
        let is_droppable = !call.flags.contains(CallFlags::DETACHED) && !self.forks.waits_for(position);
        let is_window_closed = matches!(self.acceptance, Acceptance::AssumedUntil(end) if end <= now);
        if is_droppable && (is_late || is_window_closed || self.error().is_some()) {
            return Err(crate::RequestError::Overloaded { delay: now - call.arrived_at });
        }
        Ok(())
    }

    pub fn remove_stream(&mut self) {
        self.stream_count -= 1;
    }

    pub(super) fn cancel_request(&self, context: &mut Context<'_>, position: Position) {
        context.emit(Event::RequestCancelled(context.create_request_id(CallName { reference: self.number, position })));
    }

    pub(super) fn find_blocking_method(&self) -> Option<&MethodName> {
        let own_method = self.queue.blocking_call().map(|call| &call.method);
        own_method.or_else(|| self.parent.as_ref()?.blocking_method.as_ref())
    }

    #[cold]
    pub(super) fn drop_call(&mut self, context: &mut Context<'_>, position: Position, reason: RejectReason) {
        self.record_blocked_time(context.now());
        let Some(queued) = self.queue.remove_queued(position) else { return };
        let counters = context.link.counters();
        match reason {
            RejectReason::Expired { .. } => counters.calls_expired += 1,
            RejectReason::NotGranted { .. } => {}
            _ => counters.calls_refused += 1,
        }
        context.tables.report_dropped_call(&queued.message.payload);
        let terms = (queued.call.flags, queued.call.waiver);
        discard_call(context, queued);
        self.report_drop(context, position, terms, reason);
    }

    /// Removes the queued calls from `start` on, without answering them.
    pub(super) fn discard_calls(&mut self, context: &mut Context<'_>, start: Position) {
        while let Some(queued) = self.queue.pop_queued_from(start) {
            discard_call(context, queued);
        }
    }

    pub(super) fn fail_streams(&self, context: &mut Context<'_>, error: &ReferenceError) {
        let is_own = |owner: &StreamOwner| matches!(*owner, StreamOwner::Export(number) if number == self.number);
        let streams = context.streams.iter().filter(|(_, owner)| is_own(owner)).take(self.stream_count);
        for id in streams.map(|(id, _)| id).collect::<Vec<_>>() {
            context.fail_stream(id, StreamError::Broken(error.clone()));
        }
    }
}

fn discard_call(context: &mut Context<'_>, queued: QueuedCall) {
    if let Some(promise) = queued.call.promise {
        context.tables.outbox.post_to_export(context.create_export_address(promise), ExportMessage::Discard);
    }
    if let Some((stream, _)) = queued.missing_payload {
        context.fail_stream(stream, StreamError::Stopped);
    }
    context.tables.outbox.discard_message(queued.message);
}
