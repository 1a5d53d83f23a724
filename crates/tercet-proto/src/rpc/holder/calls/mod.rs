//! The calls that a partition has made, from their admission to their outcome.

mod delivery;
mod expiry;

use std::collections::BTreeMap;
use std::time::Duration;

use slotmap::{SecondaryMap, SlotMap};

use super::budget::{CallBudgets, Usage};
use super::call::{Call, Content, Delivery, Outcome};
use super::call_list::{CallList, SpareLists};
use super::{Evidence, FencedGift};
use crate::rpc::compare_counts;
use crate::rpc::frame::{CallFlags, CallUpdate, MAX_METADATA_BYTES, MAX_METHOD_NAME_BYTES};
use crate::rpc::ids::Fence;
use crate::rpc::message::{MAX_INLINE_BYTES, check_message, compute_charge};
use crate::rpc::partition::{Outbox, Task};
use crate::time::Timer;
use crate::transport::SessionKey;
use crate::{
    CallError, CallId, Config, Counters, Event, IncomingMessage, Limit, OutgoingCall, ReferenceError, ReferenceId,
    RejectReason, StreamError, StreamId, Time, UnknownReason,
};

pub(in crate::rpc) struct Calls {
    entries: SlotMap<CallId, Call>,
    lists: SecondaryMap<ReferenceId, CallList>,
    spare_lists: SpareLists,
    budgets: CallBudgets,
    /// The references whose holders wait for capacity, and whether each is also listed in its peer's budget.
    capacity_waiters: SecondaryMap<ReferenceId, bool>,
    /// The open streams and payloads of each call, also after its end; true for a payload.
    channels: BTreeMap<(CallId, u64), (StreamId, bool)>,
    /// New calls. Their timers are armed after their packets are sent, if they are still waiting.
    unarmed: Vec<CallId>,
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
        Self {
            entries,
            lists,
            spare_lists,
            budgets,
            capacity_waiters,
            channels,
            unarmed,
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
            is_awaited: false,
            is_ignored: false,
            waiver: None,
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

    /// Lets the host skip the call without asking. After the call is sent, that costs a frame, so it waits until the host
    /// has refused a call.
    #[inline]
    pub fn mark_awaited(&mut self, outbox: &mut Outbox, id: CallId) {
        let Some(call) = self.entries.get_mut(id) else { return };
        call.is_awaited = true;
        let has_drops = || self.lists.get(call.reference).is_some_and(CallList::has_drops);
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
        open_list(&mut self.lists, reference).add_unread_drop();
    }

    pub fn remove_unread_drop(&mut self, reference: ReferenceId) {
        self.lists.get_mut(reference).map(CallList::remove_unread_drop);
    }

    /// The payload of a detached call outlasts `timeout`, as the call does. That of an ended call keeps its timeout,
    /// as the host's copy of the call does.
    fn set_channel_timeouts(&self, outbox: &mut Outbox, id: CallId, timeout: Duration) {
        let is_pending = self.entries.get(id).is_some_and(|call| call.outcome == Outcome::Pending);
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
        let calls = self.entries.values().filter(|call| call.is_listed());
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
