//! The calls that a partition has made, from their admission to their outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use slotmap::{Key, SecondaryMap, SlotMap};

use super::budget::{CallBudgets, Usage};
use super::call::{Call, Content, Delivery, Outcome};
use super::call_list::{CallList, Entry};
use super::{Evidence, FencedGift, Transmission};
use crate::rpc::compare_counts;
use crate::rpc::frame::{CallFlags, CallUpdate, MAX_METADATA_BYTES, MAX_METHOD_NAME_BYTES};
use crate::rpc::ids::{Fence, Position};
use crate::rpc::message::{MAX_INLINE_BYTES, check_message, compute_charge};
use crate::rpc::partition::{Outbox, Task};
use crate::rpc::spare::SpareBuffers;
use crate::time::{Timer, TimerSet};
use crate::transport::SessionKey;
use crate::{
    CallError, CallId, Config, Counters, Event, IncomingMessage, Limit, MethodName, OutgoingCall, PeerDescription,
    ReferenceError, ReferenceId, RejectReason, StreamError, StreamId, Time, UnknownReason,
};

pub(in crate::rpc) struct Calls {
    entries: SlotMap<CallId, Call>,
    lists: SecondaryMap<ReferenceId, CallList>,
    spare_lists: SpareBuffers<Entry>,
    budgets: CallBudgets,
    /// The references whose holders wait for capacity, and whether each is also listed in its peer's budget.
    capacity_waiters: SecondaryMap<ReferenceId, bool>,
    /// The open streams and payloads of each call, also after its end; true for a payload.
    channels: BTreeMap<(CallId, u64), (StreamId, bool)>,
    /// New calls. Their timers are armed after their packets are sent, if they are still waiting.
    unarmed: Vec<CallId>,
    timers: TimerSet<CallId>,
    counts: OutcomeCounts,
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
struct OutcomeCounts {
    pending: usize,
    completed: u64,
    not_executed: u64,
    unknown: u64,
}

impl std::ops::Index<CallId> for Calls {
    type Output = Call;

    fn index(&self, id: CallId) -> &Call {
        &self.entries[id]
    }
}

/// The application's operations. Each ignores the ID of a call that has ended.
impl Calls {
    pub fn new() -> Self {
        let (entries, lists, spare_lists, budgets, capacity_waiters, channels, unarmed, counts) = Default::default();
        let timers = TimerSet::new();
        Self {
            entries,
            lists,
            spare_lists,
            budgets,
            capacity_waiters,
            channels,
            unarmed,
            timers,
            counts,
            unread_errors: BTreeMap::new(),
        }
    }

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

    /// Counts a call that was refused before it took a position.
    pub fn record_refusal(&mut self) {
        self.counts.not_executed += 1;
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
            delivery: Delivery::Unsent { has_yielded: false },
            outcome: Outcome::Pending,
            tracks_error,
            is_ignored: false,
            has_streams: !message.streams.is_empty(),
            has_channels: !message.streams.is_empty() || message.payload.len() > MAX_INLINE_BYTES,
            content: Some(Content { method, metadata, payload: message.payload, streams: message.streams, gifts }),
            promise,
            flags: CallFlags::default(),
            timeout: timeout.unwrap_or(outbox.config().call_timeout),
            has_own_timeout: timeout.is_some(),
            has_late_timeout: false,
            progress_at: outbox.now(),
            timer: Timer::default(),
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

    /// Lets the host skip the call without asking, if it has not been sent yet.
    pub fn mark_awaited(&mut self, id: CallId) {
        if let Some(call) = self.entries.get_mut(id).filter(|call| call.is_unsent()) {
            call.flags.set(CallFlags::AWAITED, true);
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
    pub fn take_refusal(&mut self, id: CallId) -> Option<CallError> {
        use UnknownReason::{Blocked, Queued, Timeout};
        let UnreadError { error, is_dropped, .. } = self.unread_errors.get(&id)?;
        let is_refusal = matches!(
            error,
            CallError::NotExecuted(_) | CallError::OutcomeUnknown(Timeout { .. } | Blocked { .. } | Queued(_))
        );
        if is_refusal || *is_dropped { self.take_unread_error(id) } else { None }
    }

    pub fn take_unread_error(&mut self, id: CallId) -> Option<CallError> {
        let UnreadError { reference, error, is_dropped } = self.unread_errors.remove(&id)?;
        if is_dropped {
            self.remove_unread_drop(reference);
        }
        Some(error)
    }

    /// Fails the gifts of `reference` until [`Self::remove_unread_drop`].
    pub fn add_unread_drop(&mut self, reference: ReferenceId) {
        open_list(&mut self.lists, reference).add_unread_drop();
    }

    pub fn remove_unread_drop(&mut self, reference: ReferenceId) {
        self.lists.get_mut(reference).map(CallList::remove_unread_drop);
    }

    /// The payload of a detached call outlasts `timeout`, as the call does.
    fn set_channel_timeouts(&self, outbox: &mut Outbox, id: CallId, timeout: Duration) {
        for (stream, is_payload) in self.list_channels(id) {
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
        let is_peer_idle = self.budgets.usage(peer).total_bytes == 0;
        let byte_count = self.count_bytes(reference);
        let has_capacity = (has_memory || is_peer_idle) && self.budgets.has_capacity(config, peer, byte_count);
        if !has_capacity {
            let is_listed = self.capacity_waiters.get(reference) == Some(&true);
            // A reference with calls is woken by their answers.
            self.capacity_waiters.insert(reference, is_listed || byte_count == 0);
            if byte_count == 0 && !is_listed {
                self.budgets.add_waiter(peer, reference);
            }
        }
        has_capacity
    }

    /// Fixes the place of a gift that is made now.
    pub fn create_fence(&mut self, reference: ReferenceId) -> Fence {
        let Some(list) = self.lists.get_mut(reference) else { return Fence::settled(Position(0)) };
        list.create_fence(|id| {
            let call = &self.entries[id];
            call.outcome == Outcome::Pending || call.is_ignored || self.unread_errors.contains_key(&id)
        })
    }

    /// Allows the reuse of an ID whose [`Event::CallEnded`] the driver has taken.
    #[inline]
    pub fn mark_polled(&mut self, id: CallId) {
        self.entries[id].outcome = Outcome::Polled;
        self.remove_if_finished(id);
    }

    /// Returns how long a call that must not be dropped may make no progress before it breaks its reference. That
    /// exceeds any pause which its session survives.
    pub fn compute_retention(config: &Config, timeout: Duration) -> Duration {
        timeout.max(config.call_timeout).saturating_add(config.lease_duration + config.lease_duration / 6)
    }
}

/// The operations of the session that a reference is routed through.
impl Calls {
    /// Returns the next call to send.
    #[inline]
    pub fn first_unsent(&self, reference: ReferenceId) -> Option<CallId> {
        Some(self.lists.get(reference)?.first_unsent()?.1)
    }

    /// Returns the position of the next call that will be sent.
    pub fn next_send_position(&self, reference: ReferenceId) -> Position {
        let find_position = |list: &CallList| list.first_unsent().map_or(list.next_position(), |entry| entry.0);
        self.lists.get(reference).map(find_position).unwrap_or_default()
    }

    #[inline]
    pub fn has_calls(&self, reference: ReferenceId) -> bool {
        self.lists.get(reference).is_some_and(|list| !list.is_empty())
    }

    /// Returns true only once for each call.
    pub fn try_yield(&mut self, id: CallId) -> bool {
        let yielded = Delivery::Unsent { has_yielded: true };
        std::mem::replace(&mut self.entries[id].delivery, yielded) != yielded
    }

    pub fn take_gifts(&mut self, id: CallId) -> Vec<FencedGift> {
        self.entries[id].content.as_mut().map(|content| std::mem::take(&mut content.gifts)).unwrap_or_default()
    }

    /// Marks the first unsent call of its reference as sent.
    #[inline]
    pub fn transmit(
        &mut self,
        outbox: &mut Outbox,
        id: CallId,
        descriptor_bytes: usize,
        is_recallable: bool,
        is_replayable: bool,
    ) -> Transmission {
        let call = &mut self.entries[id];
        let Call { reference, position, peer, charge, promise, flags, timeout, progress_at, .. } = *call;
        let content = if is_recallable { call.content.clone() } else { call.content.take() };
        let (content, credit) = (content.expect("an unsent call has its content"), charge + descriptor_bytes);
        call.delivery = Delivery::Sent { credit, is_replayable };
        self.lists[reference].mark_sent();
        self.budgets.update(peer, |usage| usage.unsent_bytes -= charge);
        outbox.schedule_session(peer);
        Transmission { id, position, credit, content, promise, flags, timeout, made_at: progress_at }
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
        list.record_answer(outbox.now(), is_dropped);
        Some((id, self.unlist(outbox, id)))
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
        self.timers.disarm(&mut call.timer, id);
        if let Some(content) = call.content.take() {
            discard_content(outbox, content, result.as_ref().err());
        }
        // A broken reference already fails its later calls and gifts.
        let is_dropped = matches!(&result, Err(CallError::NotExecuted(reason)) if !matches!(reason, RejectReason::BrokenReference(_)));
        match result {
            result if call.outcome == Outcome::Pending => self.report(outbox, id, result),
            Ok(late_result) => outbox.discard_message(late_result),
            Err(_) => {}
        }
        if is_dropped && let Some(error) = self.unread_errors.get_mut(&id) {
            error.is_dropped = true;
            self.lists[error.reference].add_unread_drop();
        }
        self.remove_if_finished(id);
    }

    /// Whether any call that was sent may have run or may still run.
    pub fn may_any_run(&self, reference: ReferenceId, evidence: Evidence) -> bool {
        self.lists.get(reference).is_some_and(|list| list.sent().any(|(_, id)| self.entries[id].may_run(evidence)))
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
        let entries = self.lists.get(reference).into_iter().flat_map(CallList::sent);
        let mut credit = 0;
        for (_, id) in entries.filter(|entry| entry.0 >= first).collect::<Vec<_>>() {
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
            self.unlist(outbox, id);
            self.end(outbox, id, Err(CallError::NotExecuted(RejectReason::BrokenReference(error.clone()))));
        }
    }

    /// Takes back the calls that were sent to a callee which is not the host. Appends their promises to `promises`.
    pub fn recall(&mut self, outbox: &mut Outbox, reference: ReferenceId, promises: &mut Vec<ReferenceId>) {
        let Some(list) = self.lists.get_mut(reference) else { return };
        for (_, id) in list.sent() {
            let call = &mut self.entries[id];
            call.delivery = Delivery::Unsent { has_yielded: false };
            self.budgets.update(call.peer, |usage| usage.unsent_bytes += call.charge);
            outbox.schedule_session(call.peer);
            promises.extend(call.promise);
            self.unarmed.push(id);
        }
        list.mark_all_unsent();
    }

    /// Reports the sent calls of `reference` as timed out.
    pub fn abandon_all(&mut self, outbox: &mut Outbox, reference: ReferenceId, timeout: Duration) {
        for (_, id) in self.lists.get(reference).into_iter().flat_map(CallList::sent).collect::<Vec<_>>() {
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
            list.set_blocker(blocker);
        }
    }

    /// While a channel is open, its timeout replaces the call's, unless that has a fixed deadline.
    pub fn add_channel(&mut self, outbox: &mut Outbox, id: CallId, stream: StreamId, is_payload: bool) {
        self.channels.insert((id, stream.data().as_ffi()), (stream, is_payload));
        let call = &mut self.entries[id];
        call.has_channels = true;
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
        if !call.has_fixed_deadline() {
            call.progress_at = call.progress_at.max(progress_at);
        }
        self.unarmed.push(id);
        if let StreamError::Queued(cause) = error {
            self.abandon(outbox, id, UnknownReason::Queued(*cause), error);
        }
    }
}

/// Accounting and timers.
impl Calls {
    pub fn add_peer(&mut self, peer: SessionKey) {
        self.budgets.insert(peer);
    }

    #[inline]
    pub fn count_unsent_bytes(&self, peer: SessionKey) -> usize {
        self.budgets.usage(peer).unsent_bytes
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn has_pending_calls(&self) -> bool {
        self.counts.pending > 0
    }

    /// Returns the peer and the last progress of each call that awaits its answer.
    pub fn list_unanswered(&self) -> impl Iterator<Item = (SessionKey, Time)> {
        let calls = self.entries.values().filter(|call| !matches!(call.delivery, Delivery::Answered | Delivery::Ended));
        calls.map(|call| (call.peer, call.progress_at))
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        counters.calls_completed += self.counts.completed;
        counters.calls_not_executed += self.counts.not_executed;
        counters.calls_unknown += self.counts.unknown;
    }

    /// Wakes the holder of `reference` if it waits for capacity and may have it.
    #[inline]
    pub fn wake_reference_waiter(&mut self, outbox: &mut Outbox, reference: ReferenceId, peer: SessionKey) {
        if self.capacity_waiters.get(reference) == Some(&false) {
            let byte_count = self.count_bytes(reference);
            if byte_count == 0 || self.budgets.has_capacity(outbox.config(), peer, byte_count) {
                self.capacity_waiters.remove(reference);
                outbox.emit(Event::ReferenceChanged(reference));
            }
        }
    }

    /// Wakes the holders of idle references that wait for the calls on other references of `peer`. Returns whether
    /// others may have capacity too, which must be woken later even if these make no call.
    pub fn wake_peer_waiters(&mut self, outbox: &mut Outbox, peer: SessionKey) -> bool {
        let (references, has_more) = self.budgets.take_waiters(outbox.config(), peer);
        for reference in references {
            if self.capacity_waiters.remove(reference).is_some() {
                outbox.emit(Event::ReferenceChanged(reference));
            }
        }
        has_more
    }

    pub fn remove_reference(&mut self, reference: ReferenceId) {
        self.lists.remove(reference);
        self.capacity_waiters.remove(reference);
    }

    pub fn next_deadline(&mut self) -> Option<Time> {
        while let Some(id) = self.unarmed.pop() {
            if let Some(call) = self.entries.get_mut(id).filter(|call| call.delivery != Delivery::Ended) {
                let deadline = call.deadline();
                if deadline < Time::MAX {
                    self.timers.arm(&mut call.timer, id, deadline);
                }
            }
        }
        self.timers.next_deadline()
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox) {
        self.next_deadline();
        while let Some(id) = self.timers.pop_expired(outbox.now()) {
            self.entries[id].timer = Timer::default();
            if let Some(deadline) = self.check_deadline(outbox, id).filter(|&deadline| deadline < Time::MAX) {
                self.timers.arm(&mut self.entries[id].timer, id, deadline);
            }
        }
    }

    /// Compares the counters with the calls.
    pub fn audit(&self, peers: impl Iterator<Item = SessionKey>) -> Result<(), String> {
        let mut usages = BTreeMap::<_, Usage>::new();
        for list in self.lists.values() {
            let calls = || list.sent().chain(list.unsent()).map(|(_, id)| &self.entries[id]);
            compare_counts("bytes of a reference's calls", list.byte_count(), calls().map(Call::charge).sum())?;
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
        let pending_count = self.entries.values().filter(|call| call.outcome == Outcome::Pending).count();
        compare_counts("pending calls", self.counts.pending, pending_count)
    }

    pub fn count_credit(&self, reference: ReferenceId) -> usize {
        self.lists.get(reference).into_iter().flat_map(CallList::sent).map(|(_, id)| self.entries[id].credit()).sum()
    }

    /// Ends the call if its time is up. Returns when to check again.
    fn check_deadline(&mut self, outbox: &mut Outbox, id: CallId) -> Option<Time> {
        let (now, call) = (outbox.now(), &self.entries[id]);
        let Call { reference, position, timeout, .. } = *call;
        let counts_progress = call.has_channels && !call.has_fixed_deadline();
        if counts_progress && self.list_channels(id).next().is_some() {
            return None;
        }
        let (is_unsent, list) = (call.is_unsent(), self.lists.get(reference)?);
        // A transfer that waits for credit makes progress with the transfers before it.
        if is_unsent && counts_progress {
            let is_transferring = list.sent().rev().any(|(_, id)| self.list_channels(id).next().is_some());
            self.entries[id].progress_at = if is_transferring { now } else { call.progress_at.max(list.answered_at()) };
        }
        let call = &mut self.entries[id];
        if now < call.deadline() {
            return Some(call.deadline());
        }
        let blocked_by = list.find_blocker(position);
        if is_unsent && !call.is_detached() && !list.precedes_gift(position) {
            self.unlist(outbox, id);
            self.end(outbox, id, Err(CallError::NotExecuted(RejectReason::Expired { timeout, blocked_by })));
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
        let deadline = list.answered_at().max(*progress_at) + retention;
        if now < deadline {
            return deadline;
        }
        // An earlier call that is still awaited has a timeout of its own.
        if list.find_first_pending(|id| self.entries[id].outcome == Outcome::Pending) > *position {
            outbox.push(Task::BreakReference(*reference, Box::new(ReferenceError::CallDropped)));
        }
        now + retention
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
        self.lists[call.reference].remove(&mut self.spare_lists, call.position, call.charge);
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
        self.entries.get_mut(id).filter(|call| call.outcome == Outcome::Pending)
    }

    fn list_channels(&self, id: CallId) -> impl Iterator<Item = (StreamId, bool)> {
        self.channels.range((id, 0)..=(id, u64::MAX)).map(|(_, &channel)| channel)
    }

    #[inline]
    fn count_bytes(&self, reference: ReferenceId) -> usize {
        self.lists.get(reference).map_or(0, CallList::byte_count)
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
