//! The operations of the session that a reference is routed through: sending calls, and ending them.

use std::time::Duration;

use slotmap::Key;

use super::Calls;
use crate::rpc::holder::FencedGift;
use crate::rpc::holder::call::{Content, Delivery, Evidence};
use crate::rpc::holder::call_list::CallList;
use crate::rpc::ids::{Position, Waiver};
use crate::rpc::message::MAX_INLINE_BYTES;
use crate::rpc::partition::{HolderTimer, Outbox, Task};
use crate::{
    CallError, CallId, IncomingMessage, MethodName, PeerDescription, ReferenceError, ReferenceId, RejectReason,
    StreamError, StreamId, Time, UnknownReason,
};

impl Calls {
    /// Returns the next call to send.
    #[inline]
    pub fn first_unsent(&self, reference: ReferenceId) -> Option<CallId> {
        Some(self.lists.get(reference)?.first_unsent()?.1)
    }

    /// Returns the position before which the host must not wait for a call, because a gift would wait with it.
    pub fn find_skip_position(&self, reference: ReferenceId) -> Position {
        let find_position = |list: &CallList| list.first_unsent().map_or(list.next_position(), |entry| entry.0);
        self.lists.get(reference).map(|list| find_position(list).min(list.last_fence)).unwrap_or_default()
    }

    #[inline]
    pub fn has_calls(&self, reference: ReferenceId) -> bool {
        self.lists.get(reference).is_some_and(|list| !list.is_empty())
    }

    /// Returns true only once for each call.
    pub fn try_yield(&mut self, id: CallId) -> bool {
        !std::mem::replace(&mut self.entries[id].has_yielded, true)
    }

    pub fn take_gifts(&mut self, id: CallId) -> Vec<FencedGift> {
        self.entries[id].content.as_mut().map(|content| std::mem::take(&mut content.gifts)).unwrap_or_default()
    }

    /// Marks the first unsent call of its reference as sent. A recallable call keeps a copy of its content.
    #[inline]
    pub fn transmit(
        &mut self,
        outbox: &mut Outbox,
        id: CallId,
        credit: usize,
        is_recallable: bool,
        is_replayable: bool,
    ) -> Content {
        let call = &mut self.entries[id];
        call.delivery = Delivery::Sent { credit, is_replayable };
        self.lists[call.reference].mark_sent();
        self.budgets.update(call.peer, |usage| usage.unsent_bytes -= call.charge);
        outbox.schedule_session(call.peer);
        let content = if is_recallable { call.content.clone() } else { call.content.take() };
        content.expect("an unsent call has its content")
    }

    /// Takes an answered call out of its reference's order. Returns it and its credit; [`Self::end`] must follow.
    #[inline]
    pub fn take_answered(
        &mut self,
        outbox: &mut Outbox,
        reference: ReferenceId,
        position: Position,
        is_dropped: bool,
    ) -> Option<(CallId, usize)> {
        let list = self.lists.get_mut(reference)?;
        let id = list.find_sent(position)?;
        let is_first_drop = is_dropped && !list.has_drops;
        list.record_answer(outbox.now(), is_dropped);
        if is_first_drop {
            let later_calls = list.sent().filter(|&(later, id)| later > position && self.entries[id].is_awaited);
            later_calls.collect::<Vec<_>>().into_iter().for_each(|(_, id)| self.mark_awaited(outbox, id));
        }
        Some((id, self.unlist(outbox, id)))
    }

    /// Later gifts do not depend on the host's record of a call whose drop the holder knows.
    pub fn waive_drop(&mut self, id: CallId) -> Waiver {
        self.lists[self.entries[id].reference].create_waiver(false)
    }

    pub fn take_promise(&mut self, id: CallId) -> Option<ReferenceId> {
        self.entries[id].promise.take()
    }

    /// Ends a call that is no longer in its reference's order.
    #[inline]
    pub fn end(&mut self, outbox: &mut Outbox, id: CallId, result: Result<IncomingMessage, CallError>) {
        let call = &mut self.entries[id];
        debug_assert!(call.delivery == Delivery::Answered);
        call.delivery = Delivery::Ended;
        outbox.timers().disarm(&mut call.timer, HolderTimer::Call(id));
        if let Some(content) = call.content.take() {
            discard_content(outbox, content, result.as_ref().err());
        }
        // A broken reference already fails its later calls and gifts.
        let is_dropped = matches!(&result, Err(CallError::NotExecuted(reason)) if !matches!(reason, RejectReason::BrokenReference(_)));
        match result {
            result if call.is_pending() => self.report(outbox, id, result),
            Ok(late_result) => outbox.discard_message(late_result),
            Err(_) => {}
        }
        if is_dropped && let Some(error) = self.unread_errors.get_mut(&id) {
            error.is_dropped = true;
            self.lists[error.reference].unread_drop_count += 1;
        }
        self.remove_if_finished(id);
    }

    /// Whether any call that was sent may have run or may still run.
    pub fn may_any_run(&self, reference: ReferenceId, evidence: Evidence) -> bool {
        self.list_sent(reference).any(|(_, id)| self.entries[id].may_run(evidence))
    }

    /// Ends the sent calls that the host will not answer, and returns their credit. A call is `NotExecuted` only if
    /// `evidence` proves it.
    pub fn fail_sent(
        &mut self,
        outbox: &mut Outbox,
        reference: ReferenceId,
        error: &ReferenceError,
        evidence: Evidence,
    ) -> usize {
        let first = if let Evidence::FirstUnstarted(position) = evidence { position } else { Position(0) };
        let mut credit = 0;
        for (_, id) in self.list_sent(reference).filter(|entry| entry.0 >= first).collect::<Vec<_>>() {
            let error = match self.entries[id].may_run(evidence) {
                true => CallError::OutcomeUnknown(UnknownReason::BrokenReference(error.clone())),
                false => CallError::NotExecuted(RejectReason::BrokenReference(error.clone())),
            };
            credit += self.unlist(outbox, id);
            self.end(outbox, id, Err(error));
        }
        credit
    }

    pub fn fail_unsent(&mut self, outbox: &mut Outbox, reference: ReferenceId, error: &ReferenceError) {
        while let Some((_, id)) = self.lists.get(reference).and_then(|list| list.unsent().next_back()) {
            self.refuse_unsent(outbox, id, RejectReason::BrokenReference(error.clone()));
        }
    }

    /// Whether no later call or gift depends on the call.
    pub fn is_refusable(&self, id: CallId) -> bool {
        let call = &self.entries[id];
        !call.is_detached() && self.lists[call.reference].last_fence <= call.position
    }

    pub fn refuse_unsent(&mut self, outbox: &mut Outbox, id: CallId, reason: RejectReason) {
        self.unlist(outbox, id);
        self.end(outbox, id, Err(CallError::NotExecuted(reason)));
    }

    /// Takes back the calls that were sent to a callee which is not the host. Appends their promises to `promises`.
    pub fn recall(&mut self, outbox: &mut Outbox, reference: ReferenceId, promises: &mut Vec<ReferenceId>) {
        let Some(list) = self.lists.get_mut(reference) else { return };
        for (_, id) in list.sent() {
            let call = &mut self.entries[id];
            (call.delivery, call.has_yielded) = (Delivery::Unsent, false);
            self.budgets.update(call.peer, |usage| usage.unsent_bytes += call.charge);
            outbox.schedule_session(call.peer);
            promises.extend(call.promise);
            self.unarmed.push(id);
        }
        list.mark_all_unsent();
    }

    /// Reports the sent calls of `reference` as timed out.
    pub fn abandon_all(&mut self, outbox: &mut Outbox, reference: ReferenceId, timeout: Duration) {
        for (_, id) in self.list_sent(reference).collect::<Vec<_>>() {
            self.abandon(outbox, id, UnknownReason::Timeout { timeout }, &StreamError::Timeout { timeout });
        }
    }

    /// Reports an unknown outcome for the awaited calls of `reference`. They still run, in order, if `peer` returns.
    pub fn handle_closed_port(&mut self, outbox: &mut Outbox, reference: ReferenceId, peer: &PeerDescription) {
        let entries = self.lists.get(reference).into_iter().flat_map(|list| list.sent().chain(list.unsent()));
        for (_, id) in entries.filter(|&(_, id)| !self.entries[id].is_detached()).collect::<Vec<_>>() {
            let error = ReferenceError::Session(crate::SessionError::PortClosed(Box::new(peer.clone())));
            self.abandon(outbox, id, UnknownReason::PortClosed(Box::new(peer.clone())), &StreamError::Broken(error));
        }
    }

    pub fn is_unanswered(&self, id: CallId) -> bool {
        self.entries.get(id).is_some_and(|call| matches!(call.delivery, Delivery::Sent { .. }))
    }

    pub fn set_blocker(&mut self, reference: ReferenceId, blocker: Option<(Position, MethodName)>) {
        if let Some(list) = self.lists.get_mut(reference) {
            list.blocker = blocker.map(Box::new);
        }
    }

    /// While a stream or large payload is open, its timeout replaces the call's, unless that has a fixed deadline. A
    /// payload that only a transfer scheduler has moved to a channel changes no timeout.
    pub fn add_channel(&mut self, outbox: &mut Outbox, id: CallId, stream: StreamId, payload_bytes: Option<usize>) {
        self.channels.insert((id, stream.data().as_ffi()), (stream, payload_bytes.is_some()));
        let call = &mut self.entries[id];
        call.has_channels |= payload_bytes.is_none_or(|byte_count| byte_count > MAX_INLINE_BYTES);
        if call.has_late_timeout {
            outbox.push(Task::SetStreamTimeout(stream, call.timeout));
        }
    }

    pub fn remove_channel(
        &mut self,
        outbox: &mut Outbox,
        id: CallId,
        stream: StreamId,
        progress_at: Time,
        error: &StreamError,
    ) {
        self.channels.remove(&(id, stream.data().as_ffi()));
        let Some(call) = self.entries.get_mut(id) else { return };
        if call.has_channels && !call.has_fixed_deadline() {
            call.progress_at = call.progress_at.max(progress_at);
        }
        if let Delivery::Sent { .. } = call.delivery {
            self.lists[call.reference].record_progress(progress_at);
        }
        self.unarmed.push(id);
        if let StreamError::Queued(cause) = error {
            self.abandon(outbox, id, UnknownReason::Queued(*cause), error);
        }
    }
}

fn discard_content(outbox: &mut Outbox, content: Content, error: Option<&CallError>) {
    let stream_error = match error {
        Some(CallError::NotExecuted(RejectReason::BrokenReference(error))) => StreamError::Broken(error.clone()),
        Some(&CallError::NotExecuted(RejectReason::Expired { timeout, .. })) => StreamError::Timeout { timeout },
        _ => StreamError::Stopped,
    };
    content.streams.into_iter().for_each(|stream| outbox.fail_stream(stream, stream_error.clone()));
    content.gifts.into_iter().for_each(|gift| outbox.release_gift(gift));
}
