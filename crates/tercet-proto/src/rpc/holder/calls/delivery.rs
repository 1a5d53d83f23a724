//! The operations of the session that a reference is routed through: sending calls, and ending them.

use std::time::Duration;

use slotmap::Key;

use super::Channel;
use crate::io::SessionKey;
use crate::rpc::call_terms::CallEvent;
use crate::rpc::holder::call::{Content, Delivery, ExecutionBound};
use crate::rpc::ids::{DependencyRelease, Position};
use crate::rpc::message::MAX_INLINE_BYTES;
use crate::rpc::partition::{Tables, Task};
use crate::rpc::session::StreamOwner;
use crate::stream::StreamEvent;
use crate::timings::HostReport;
use crate::*;

impl Tables {
    /// Marks the first unsent call of its reference as sent. A recallable call keeps a copy of its content.
    #[inline]
    pub fn transmit_call(&mut self, id: CallId, credit: usize, is_replayable: bool) -> Content {
        let call = &mut self.calls.entries[id];
        let reference = &mut self.references[call.reference];
        reference.must_accept |= call.delays_drain && !reference.is_confirmed();
        // Its session now waits for the acknowledgement.
        if reference.is_confirmed() && !call.terms.starts_timeout_with_handler() {
            self.calls.set_drain_delay(id, false);
        }
        let call = &mut self.calls.entries[id];
        let reference = &mut self.references[call.reference];
        call.delivery = Delivery::Sent { credit, is_replayable, implies_accept: reference.is_confirmed() };
        call.clock.record_transmission(self.now);
        call.earlier_wormhole_end = reference.import.wormhole_end;
        reference.calls.mark_sent();
        self.budgets.update(call.peer, |usage| usage.unsent_bytes -= call.charge);
        self.outbox.schedule_session(call.peer);
        let content = if reference.is_recallable() { call.content.clone() } else { call.content.take() };
        content.expect("an unsent call has its content")
    }

    /// Records that an `Accept` follows the calls that were sent unconfirmed, so that those run without this node.
    pub fn record_acceptance(&mut self, reference: ReferenceId) {
        for id in self.references[reference].calls.sent() {
            let call = &self.calls[id];
            if !call.lacks_accept() {
                return;
            }
            self.calls.set_drain_delay(id, call.delays_drain && call.terms.starts_timeout_with_handler());
        }
    }

    /// Once the host has dropped a call of `reference`, it learns which of the later ones are awaited.
    pub fn record_drop(&mut self, reference: ReferenceId, position: Position) {
        let list = &mut self.references[reference].calls;
        list.last_drop_fence = list.last_fence;
        if !std::mem::replace(&mut list.has_drops, true) {
            for id in list.sent() {
                let call = &mut self.calls.entries[id];
                if call.position > position && call.terms.is_polled() {
                    call.apply_event(&mut self.outbox, CallEvent::Poll { tells_host: true });
                }
            }
        }
    }

    /// Removes a call from its reference's order and its peer's budget. Returns its credit; [`Self::end_call`] must follow.
    #[inline]
    pub fn unlist_call(&mut self, id: CallId) -> usize {
        self.calls.set_drain_delay(id, false);
        let call = &mut self.calls.entries[id];
        self.references[call.reference].calls.remove(&mut self.calls.spare_lists, call);
        self.budgets.release(self.now, call.peer, call.usage());
        self.outbox.schedule_session(call.peer);
        self.outbox.schedule_reference(call.reference);
        let credit = call.credit();
        call.delivery = Delivery::Answered;
        credit
    }

    #[inline]
    pub fn record_host_report(&mut self, id: CallId, report: Option<HostReport>) {
        self.calls.entries[id].clock.record_report(report);
    }

    pub fn take_promise(&mut self, id: CallId) -> Option<ReferenceId> {
        self.calls.entries[id].promise.take()
    }

    /// Whether another node has calls on `reference` as a promise, or on the promise of one of its calls.
    pub fn has_sent_pipeline(&self, reference: ReferenceId) -> bool {
        let has_calls = |promise: ReferenceId| {
            self.references[promise].is_promise() && self.references[promise].calls.sent().next().is_some()
        };
        let promises = self.references[reference].calls.sent().filter_map(|id| self.calls[id].promise);
        !self.references[reference].is_local() && promises.chain([reference]).any(has_calls)
    }

    /// Whether any call that was sent may have run or may still run.
    pub fn may_any_run(&self, reference: ReferenceId, bound: ExecutionBound) -> bool {
        self.references[reference].calls.sent().any(|id| self.calls[id].may_run(bound))
    }

    /// Ends the sent calls that the host will not answer, and returns their credit. A call is `NotExecuted` only if
    /// `bound` proves it.
    pub fn fail_sent_calls(&mut self, reference: ReferenceId, error: &ReferenceError, bound: ExecutionBound) -> usize {
        let first = if let ExecutionBound::FirstUnstarted(position) = bound { position } else { Position(0) };
        let ids = self.references[reference].calls.sent().filter(|&id| self.calls[id].position >= first);
        let mut credit = 0;
        for id in ids.collect::<Vec<_>>() {
            let error = match self.calls[id].may_run(bound) {
                true => CallError::OutcomeUnknown(UnknownReason::BrokenReference(error.clone())),
                false => CallError::NotExecuted(RejectReason::BrokenReference(error.clone())),
            };
            credit += self.unlist_call(id);
            self.end_call(id, Err(error));
        }
        credit
    }

    /// Ends the sent calls of a reference that outlasts its session. Later calls and gifts treat them as refused, since they
    /// may never have run. Returns false and changes nothing if that breaks the reference, because nobody reads an error.
    pub fn end_lost_calls(&mut self, reference: ReferenceId, cause: &SessionError) -> bool {
        let list = &mut self.references[reference].calls;
        let ids: Vec<_> = list.sent().collect();
        if ids.iter().any(|&id| self.calls[id].terms.is_ignored()) {
            return false;
        }
        // Only the host has known which gifts its drops affect.
        if std::mem::take(&mut list.has_drops) {
            list.record_lost_call(Position(0), DependencyRelease { last_fence: list.last_drop_fence });
        }
        list.blocker = None;
        list.record_new_export();
        for id in ids {
            let call = &self.calls[id];
            self.references[reference].calls.record_lost_call(call.position, call.terms.get_dependency_release());
            self.unlist_call(id);
            self.end_call(id, Err(CallError::OutcomeUnknown(UnknownReason::SessionEnded(cause.clone()))));
        }
        true
    }

    /// Cancels the running calls of a broken reference that no timeout would end.
    pub fn abandon_unlimited_calls(&mut self, reference: ReferenceId, error: &ReferenceError) {
        let ids = self.references[reference].calls.sent().filter(|&id| self.calls[id].deadline() == Time::MAX);
        for id in ids.collect::<Vec<_>>() {
            self.abandon_call(id, UnknownReason::BrokenReference(error.clone()), &StreamError::Broken(error.clone()));
            self.calls.entries[id].apply_event(&mut self.outbox, CallEvent::Cancel);
        }
    }

    /// Whether no later call or gift depends on the call.
    pub fn is_refusable(&self, id: CallId) -> bool {
        let call = &self.calls[id];
        !call.terms.is_detached() && self.references[call.reference].calls.last_fence <= call.position
    }

    pub fn refuse_unsent_call(&mut self, id: CallId, reason: RejectReason) {
        self.unlist_call(id);
        self.end_call(id, Err(CallError::NotExecuted(reason)));
    }

    /// Takes back the calls that were sent to a callee which is not the host. Appends their promises to `promises`.
    pub fn recall_calls(&mut self, reference: ReferenceId, promises: &mut Vec<ReferenceId>) {
        for id in self.references[reference].calls.sent() {
            let call = &mut self.calls.entries[id];
            (call.delivery, call.yield_count) = (Delivery::Unsent, 0);
            call.clock.record_recall();
            self.budgets.update(call.peer, |usage| usage.unsent_bytes += call.charge);
            self.outbox.schedule_session(call.peer);
            promises.extend(call.promise);
            self.calls.unarmed.push(id);
        }
        self.references[reference].calls.mark_all_unsent();
    }

    /// Ends the application's wait for call `id` or its unsent streams, because its peer has been silent for `timeout`.
    pub fn interrupt_call(&mut self, id: CallId, timeout: Duration) {
        let Some(call) = self.calls.entries.get(id) else { return };
        let error = StreamError::Timeout { timeout };
        if !call.terms.is_detached() {
            return self.abandon_call(id, UnknownReason::SilentGiver { silence: timeout }, &error);
        }
        for &stream in call.content.iter().flat_map(|content| &content.streams) {
            if self.streams.is_awaited(stream) {
                self.outbox.fail_stream(stream, error.clone());
            }
        }
    }

    /// Reports an unknown outcome for the awaited calls of `reference`. They still run, in order, if `peer` returns. The
    /// unsent calls of a restorable reference wait for it, or for its successor.
    pub fn handle_closed_port(&mut self, reference: ReferenceId, peer: &PeerDescription) {
        let is_restorable = self.references[reference].is_restorable();
        self.set_restoring(reference, is_restorable);
        let list = &self.references[reference].calls;
        let error = StreamError::Broken(ReferenceError::Session(SessionError::PortClosed(Box::new(peer.clone()))));
        let ids = list.sent().chain(list.unsent().take_while(|_| !is_restorable));
        for id in ids.filter(|&id| !self.calls[id].terms.is_detached()).collect::<Vec<_>>() {
            self.abandon_call(id, UnknownReason::PortClosed(Box::new(peer.clone())), &error);
        }
    }

    /// While a stream or large payload is open, its timeout replaces the call's, unless that has a fixed deadline. A
    /// payload that only a transfer scheduler has moved to a channel changes no timeout.
    pub fn add_channel(&mut self, id: CallId, stream: StreamId, payload_bytes: Option<usize>) {
        let call = &mut self.calls.entries[id];
        let channel = Channel { stream, is_payload: payload_bytes.is_some() };
        self.calls.channels.insert((id, stream.data().as_ffi()), channel);
        if payload_bytes.is_none_or(|byte_count| byte_count > MAX_INLINE_BYTES) {
            call.terms.record_result_transfer();
        }
        if payload_bytes.is_some() {
            call.clock.record_payload_start(&self.references[call.reference].clock);
        }
        if call.has_late_timeout {
            self.outbox.push(Task::SetStreamTimeout(stream, call.terms.timeout()));
        }
    }

    /// Adds the timings of a channel that has ended to its call, if it is a payload, and otherwise to `session`.
    pub fn record_channel_timings(&mut self, session: SessionKey, event: &StreamEvent<StreamOwner>) {
        match event.owner {
            _ if !event.is_payload => self.timings.record(session, Operation::Stream, &event.timings),
            StreamOwner::Call(id) | StreamOwner::Result(id, _) if let Some(call) = self.calls.entries.get_mut(id) => {
                call.clock.record_payload_end(&event.timings)
            }
            _ => {}
        }
    }

    pub fn remove_channel(&mut self, id: CallId, stream: StreamId, progress_at: Time, error: &StreamError) {
        self.calls.channels.remove(&(id, stream.data().as_ffi()));
        let Some(call) = self.calls.entries.get_mut(id) else { return };
        if call.terms.counts_progress() {
            call.progress_at = call.progress_at.max(progress_at);
        }
        if let Delivery::Sent { .. } = call.delivery {
            let list = &mut self.references[call.reference].calls;
            list.progress_at = list.progress_at.max(progress_at);
        }
        self.calls.unarmed.push(id);
        if let StreamError::Queued(cause) = error {
            self.abandon_call(id, UnknownReason::Queued(*cause), error);
        }
    }
}
