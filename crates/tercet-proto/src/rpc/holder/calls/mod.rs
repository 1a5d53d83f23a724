//! The calls that a partition has made, with their accounting and their outcomes.

mod application;
mod deadlines;
mod delivery;

use std::collections::BTreeMap;

use derive_more::Index;
use slotmap::{SecondaryMap, SlotMap};

use super::budget::{CallBudgets, Usage};
use super::call::{Call, Delivery, Evidence, Outcome};
use super::call_list::{CallList, SpareLists};
use crate::io::SessionKey;
use crate::rpc::compare_counts;
use crate::rpc::frame::{CallFlags, CallUpdate};
use crate::rpc::ids::Position;
use crate::rpc::partition::{Outbox, Task};
use crate::{CallError, CallId, Event, IncomingMessage, ReferenceId, StreamError, StreamId, Time, UnknownReason};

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
