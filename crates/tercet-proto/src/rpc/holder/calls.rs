//! The calls that a partition has made, from their admission to their outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use derive_more::Index;
use slotmap::{Key, SecondaryMap, SlotMap};

use super::budget::{CallBudgets, Usage};
use super::call::{Call, Content, Delivery, Outcome};
use super::call_list::{CallList, SpareLists};
use super::{Evidence, FencedGift};
use crate::io::SessionKey;
use crate::memory::RETRY_INTERVAL;
use crate::rpc::compare_counts;
use crate::rpc::frame::{CallFlags, CallUpdate, MAX_METADATA_BYTES, MAX_METHOD_NAME_BYTES};
use crate::rpc::ids::{Fence, Position, Waiver};
use crate::rpc::message::{MAX_INLINE_BYTES, check_message, compute_charge};
use crate::rpc::partition::{HolderTimer, Outbox, Task};
use crate::time::Timer;
use crate::{
    CallError, CallId, Config, Event, IncomingMessage, Limit, MethodName, OutgoingCall, PeerDescription,
    ReferenceError, ReferenceId, RejectReason, StreamError, StreamId, Time, UnknownReason,
};

#[derive(Default, Index)]
pub(in crate::rpc) struct Calls {
    #[index]
    entries: SlotMap<CallId, Call>,
    lists: SecondaryMap<ReferenceId, CallList>,
    spare_lists: SpareLists,
    pub budgets: CallBudgets,
    /// The open streams and payloads of each call, also after its end; true for a payload.
    channels: BTreeMap<(CallId, u64), (StreamId, bool)>,
    /// New calls. Their timers are armed after their packets are sent, if they are still waiting.
    unarmed: Vec<CallId>,
    pub counts: OutcomeCounts,
    unread_errors: BTreeMap<CallId, UnreadError>,
}

/// An error that was reported to the driver, and that the program has not read.
struct UnreadError {
    reference: ReferenceId,
    error: CallError,
    /// The call is known never to run.
    is_dropped: bool,
}

#[derive(Default)]
pub(in crate::rpc) struct OutcomeCounts {
    pub pending: usize,
    pub completed: u64,
    pub not_executed: u64,
    pub unknown: u64,
}

/// The application's operations. Each ignores the ID of a call that has ended.
impl Calls {
    /// Checks a call against the limits of a message and of `peer`, and returns its charge.
    #[inline]
    pub fn admit(
        &self,
        config: &Config,
        reference: ReferenceId,
        peer: SessionKey,
        call: &OutgoingCall,
    ) -> Result<usize, RejectReason> {
        let OutgoingCall { method, metadata, message, .. } = call;
        Limit::MethodNameBytes.check(method.len(), MAX_METHOD_NAME_BYTES)?;
        Limit::MetadataBytes.check(metadata.len(), MAX_METADATA_BYTES)?;
        check_message(message, config)?;
        let byte_count = method.len() + metadata.len() + message.payload.len();
        let charge = compute_charge(byte_count, message.references.len(), message.streams.len());
        self.budgets.check(config, peer, self.count_bytes(reference), charge)?;
        Ok(charge)
    }

    /// Gives an admitted call the next position on `reference`. `gifts` replaces the references of its message.
    #[inline]
    pub fn insert(
        &mut self,
        outbox: &mut Outbox,
        (reference, peer): (ReferenceId, SessionKey),
        call: OutgoingCall,
        charge: usize,
        gifts: Vec<FencedGift>,
        promise: Option<ReferenceId>,
    ) -> CallId {
        let OutgoingCall { method, metadata, message, timeout, tracks_error, .. } = call;
        let list = open_list(&mut self.lists, reference);
        let id = self.entries.insert(Call {
            reference,
            position: list.next_position(),
            peer,
            charge,
            tracks_error,
            has_streams: !message.streams.is_empty(),
            has_channels: !message.streams.is_empty() || message.payload.len() > MAX_INLINE_BYTES,
            content: Some(Content { method, metadata, payload: message.payload, streams: message.streams, gifts }),
            promise,
            timeout: timeout.unwrap_or(outbox.config().call_timeout),
            has_own_timeout: timeout.is_some(),
            progress_at: outbox.now(),
            ..Call::default()
        });
        list.push(&mut self.spare_lists, id, charge);
        self.budgets.update(peer, |usage| {
            usage.total_bytes += charge;
            usage.unsent_bytes += charge;
        });
        self.counts.pending += 1;
        self.unarmed.push(id);
        outbox.schedule_reference(reference);
        id
    }

    /// Lets the host skip the call without asking. After the call is sent, that costs a frame, so it waits until the host
    /// has refused a call.
    #[inline]
    pub fn mark_awaited(&mut self, outbox: &mut Outbox, id: CallId) {
        let Some(call) = self.entries.get_mut(id) else { return };
        call.is_awaited = true;
        let has_drops = || self.lists.get(call.reference).is_some_and(|list| list.has_drops);
        if !call.flags.contains(CallFlags::AWAITED) && (call.is_unsent() || has_drops()) {
            call.flags.set(CallFlags::AWAITED, true);
            self.update_host(outbox, id, CallUpdate::Await);
        }
    }

    pub fn set_timeout(&mut self, outbox: &mut Outbox, id: CallId, timeout: Duration) {
        // Another thread can complete a call before its caller has set the timeout, which its streams still need.
        self.set_channel_timeouts(outbox, id, timeout);
        let Some(call) = self.find_pending(id) else { return };
        (call.timeout, call.has_own_timeout) = (timeout, true);
        call.has_late_timeout = !call.is_unsent();
        self.update_host(outbox, id, CallUpdate::SetTimeout(timeout));
        if self.unarmed.last() != Some(&id) {
            self.unarmed.push(id);
        }
    }

    pub fn detach(&mut self, outbox: &mut Outbox, id: CallId) {
        let call = match self.unread_errors.remove(&id) {
            // The drop stays unread, so a gift fails even before the task has run.
            Some(UnreadError { reference, is_dropped: true, .. }) => {
                return outbox.push(Task::BreakReference(reference, Box::new(ReferenceError::CallDropped)));
            }
            Some(_) => self.entries.get_mut(id),
            None => self.find_pending(id),
        };
        let Some(call) = call else { return };
        let update = if call.flags.allows_skip() { CallUpdate::RetractSkip } else { CallUpdate::Detach };
        call.flags.set(CallFlags::DETACHED, true);
        call.is_ignored = true;
        let timeout = call.timeout;
        self.update_host(outbox, id, update);
        self.set_channel_timeouts(outbox, id, timeout);
    }

    /// Returns the unread error of a call that later calls may have passed, and marks it as read.
    pub fn take_refusal(&mut self, outbox: &mut Outbox, id: CallId) -> Option<CallError> {
        use UnknownReason::{Blocked, Queued, Timeout};
        let UnreadError { error, is_dropped, .. } = self.unread_errors.get(&id)?;
        let is_refusal = matches!(
            error,
            CallError::NotExecuted(_) | CallError::OutcomeUnknown(Timeout { .. } | Blocked { .. } | Queued(_))
        );
        if is_refusal || *is_dropped { self.take_unread_error(outbox, id) } else { None }
    }

    pub fn take_unread_error(&mut self, outbox: &mut Outbox, id: CallId) -> Option<CallError> {
        let UnreadError { reference, error, is_dropped } = self.unread_errors.remove(&id)?;
        if is_dropped {
            self.remove_unread_drop(reference);
        }
        self.waive(outbox, id);
        Some(error)
    }

    /// Lets later gifts run without an unanswered call whose outcome the program knows.
    fn waive(&mut self, outbox: &mut Outbox, id: CallId) {
        if let Some(call) = self.entries.get_mut(id).filter(|call| call.is_listed() && !call.is_ignored) {
            let waiver = *call.waiver.insert(self.lists[call.reference].create_waiver(true));
            self.update_host(outbox, id, CallUpdate::Waive(waiver));
        }
    }

    /// Fails the gifts of `reference` until [`Self::remove_unread_drop`].
    pub fn add_unread_drop(&mut self, reference: ReferenceId) {
        open_list(&mut self.lists, reference).unread_drop_count += 1;
    }

    pub fn remove_unread_drop(&mut self, reference: ReferenceId) {
        self.lists.get_mut(reference).into_iter().for_each(|list| list.unread_drop_count -= 1);
    }

    /// The payload of a detached call outlasts `timeout`, as the call does. That of an ended call keeps its timeout,
    /// as the host's copy of the call does.
    fn set_channel_timeouts(&self, outbox: &mut Outbox, id: CallId, timeout: Duration) {
        let is_pending = self.entries.get(id).is_some_and(|call| call.is_pending());
        for (stream, is_payload) in self.list_channels(id).filter(|&(_, is_payload)| is_pending || !is_payload) {
            let is_retained = is_payload && self.entries.get(id).is_some_and(Call::is_detached);
            let timeout = if is_retained { Self::compute_retention(outbox.config(), timeout) } else { timeout };
            outbox.push(Task::SetStreamTimeout(stream, timeout));
        }
    }

    pub fn cancel(&mut self, outbox: &mut Outbox, id: CallId) {
        if self.find_pending(id).is_some() {
            self.abandon(outbox, id, UnknownReason::Cancelled, &StreamError::Aborted("its call was cancelled".into()));
            self.update_host(outbox, id, CallUpdate::Cancel);
        }
    }

    /// Returns whether `reference` has capacity. If not, [`Event::ReferenceChanged`] follows when it may have.
    pub fn poll_capacity(
        &mut self,
        config: &Config,
        reference: ReferenceId,
        peer: SessionKey,
        has_memory: bool,
    ) -> bool {
        self.budgets.poll_capacity(config, (reference, peer), self.count_bytes(reference), has_memory)
    }

    /// Fixes the position of a gift that is made now.
    pub fn create_fence(&mut self, outbox: &mut Outbox, reference: ReferenceId) -> Fence {
        let Some(list) = self.lists.get_mut(reference) else { return Fence::default() };
        let (next_position, has_gap, fence) = (list.next_position(), list.has_gap(), list.create_fence());
        if has_gap || fence.end > next_position {
            outbox.schedule_reference(reference);
        }
        fence
    }

    /// Allows the reuse of an ID whose [`Event::CallEnded`] the driver has taken.
    #[inline]
    pub fn mark_polled(&mut self, id: CallId) {
        self.entries[id].outcome = Outcome::Polled;
        self.remove_if_finished(id);
    }
}

/// Accounting and outcomes.
impl Calls {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns the peer and the last progress of each call that awaits its answer.
    pub fn list_unanswered(&self) -> impl Iterator<Item = (SessionKey, Time)> {
        let calls = self.entries.values().filter(|call| call.is_listed());
        calls.map(|call| (call.peer, call.progress_at))
    }

    /// Wakes the holder of `reference` if it waits for capacity and may have it.
    #[inline]
    pub fn wake_reference_waiter(&mut self, outbox: &mut Outbox, reference: ReferenceId, peer: SessionKey) {
        let count_bytes = || self.lists.get(reference).map_or(0, CallList::byte_count);
        self.budgets.wake_reference_waiter(outbox, (reference, peer), count_bytes);
    }

    pub fn remove_reference(&mut self, reference: ReferenceId) {
        self.lists.remove(reference);
        self.budgets.remove_reference(reference);
    }

    /// Compares the counters with the calls.
    pub fn audit(&self, peers: impl Iterator<Item = SessionKey>) -> Result<(), String> {
        let mut usages = BTreeMap::<_, Usage>::new();
        for list in self.lists.values() {
            let calls = || list.sent().chain(list.unsent()).map(|(_, id)| &self.entries[id]);
            compare_counts("bytes of a reference's calls", list.byte_count(), calls().map(|call| call.charge).sum())?;
            for call in calls() {
                let usage = usages.entry(call.peer).or_default();
                usage.total_bytes += call.charge;
                usage.unsent_bytes += if call.is_unsent() { call.charge } else { 0 };
            }
        }
        for peer in peers {
            compare_counts(
                "outgoing calls of a peer",
                self.budgets.usage(peer),
                usages.remove(&peer).unwrap_or_default(),
            )?;
        }
        let pending_count = self.entries.values().filter(|call| call.is_pending()).count();
        compare_counts("pending calls", self.counts.pending, pending_count)
    }

    pub fn count_credit(&self, reference: ReferenceId) -> usize {
        self.list_sent(reference).map(|(_, id)| self.entries[id].credit()).sum()
    }

    /// Reports an unknown outcome. The call keeps its position.
    fn abandon(&mut self, outbox: &mut Outbox, id: CallId, reason: UnknownReason, stream_error: &StreamError) {
        let Some(call) = self.find_pending(id) else { return };
        call.flags.set(CallFlags::CANCELLED, true);
        let unsent_streams = self.entries[id].content.iter().flat_map(|content| content.streams.iter().copied());
        // Arguments must arrive, since the call keeps its position. A result is of no use any more.
        let is_answered = self.entries[id].delivery == Delivery::Answered;
        let open_streams =
            self.list_channels(id).filter(|&(_, is_payload)| !is_payload || is_answered).map(|(stream, _)| stream);
        unsent_streams.chain(open_streams).for_each(|stream| outbox.fail_stream(stream, stream_error.clone()));
        self.report(outbox, id, Err(CallError::OutcomeUnknown(reason)));
        if !self.entries[id].tracks_error {
            self.waive(outbox, id);
        }
    }

    #[inline]
    fn report(&mut self, outbox: &mut Outbox, id: CallId, result: Result<IncomingMessage, CallError>) {
        let (count, evidence) = match result {
            Ok(_) => (&mut self.counts.completed, Evidence::NONE_STARTED),
            Err(CallError::NotExecuted(_)) => (&mut self.counts.not_executed, Evidence::NONE_STARTED),
            Err(CallError::OutcomeUnknown(_)) => (&mut self.counts.unknown, Evidence::None),
        };
        *count += 1;
        self.counts.pending -= 1;
        let call = &mut self.entries[id];
        call.outcome = Outcome::Reported;
        if let (Err(error), true) = (&result, call.tracks_error && !call.is_ignored) {
            let unread = UnreadError { reference: call.reference, error: error.clone(), is_dropped: false };
            self.unread_errors.insert(id, unread);
        }
        if let Some(promise) = call.promise.take() {
            outbox.push(Task::BreakPromise(promise, evidence));
        }
        outbox.emit(Event::CallEnded { call: id, result });
    }

    /// Removes a call from its reference's order and its peer's budget, and returns its credit.
    #[inline]
    fn unlist(&mut self, outbox: &mut Outbox, id: CallId) -> usize {
        let call = &mut self.entries[id];
        self.lists[call.reference].remove(&mut self.spare_lists, call);
        self.budgets.update(call.peer, |usage| {
            usage.total_bytes -= call.charge;
            usage.unsent_bytes -= if call.is_unsent() { call.charge } else { 0 };
        });
        outbox.schedule_session(call.peer);
        outbox.schedule_reference(call.reference);
        let credit = call.credit();
        call.delivery = Delivery::Answered;
        credit
    }

    fn update_host(&self, outbox: &mut Outbox, id: CallId, update: CallUpdate) {
        if let Call { reference, position, delivery: Delivery::Sent { .. }, .. } = self.entries[id] {
            outbox.push(Task::UpdateCall(reference, position, update));
        }
    }

    #[inline]
    fn remove_if_finished(&mut self, id: CallId) {
        if matches!(self.entries[id], Call { delivery: Delivery::Ended, outcome: Outcome::Polled, .. }) {
            self.entries.remove(id);
        }
    }

    fn find_pending(&mut self, id: CallId) -> Option<&mut Call> {
        self.entries.get_mut(id).filter(|call| call.is_pending())
    }

    fn list_sent(&self, reference: ReferenceId) -> impl Iterator<Item = (Position, CallId)> {
        self.lists.get(reference).into_iter().flat_map(CallList::sent)
    }

    fn list_channels(&self, id: CallId) -> impl Iterator<Item = (StreamId, bool)> {
        self.channels.range((id, 0)..=(id, u64::MAX)).map(|(_, &channel)| channel)
    }

    #[inline]
    fn count_bytes(&self, reference: ReferenceId) -> usize {
        self.lists.get(reference).map_or(0, CallList::byte_count)
    }
}

/// The operations of the session that a reference is routed through.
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

/// Timers.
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

#[inline]
fn open_list(lists: &mut SecondaryMap<ReferenceId, CallList>, reference: ReferenceId) -> &mut CallList {
    lists.entry(reference).expect("the caller holds a handle to `reference`").or_default()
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
