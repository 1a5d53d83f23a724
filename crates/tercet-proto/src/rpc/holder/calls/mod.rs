//! The calls that a partition has made, from their creation to their outcomes.

mod deadlines;
mod delivery;
mod handle;

use std::collections::BTreeMap;

use derive_more::Index;
use slotmap::SlotMap;

pub(in crate::rpc) use self::deadlines::compute_retention;
pub use self::handle::CallHandle;
use super::budget::Usage;
use super::call::{Call, Content, Delivery, ExecutionBound, Outcome};
use super::call_entries::SpareLists;
use super::{HolderTimer, State};
use crate::io::SessionKey;
use crate::rpc::call_terms::{CallEvent, CallTerms, Transfer};
use crate::rpc::compare_counts;
use crate::rpc::ids::Position;
use crate::rpc::message::MAX_INLINE_BYTES;
use crate::rpc::partition::{Tables, Task};
use crate::timings::CallClock;
use crate::*;

#[derive(Default, Index)]
pub(in crate::rpc) struct Calls {
    #[index]
    pub(super) entries: SlotMap<CallId, Call>,
    spare_lists: SpareLists,
    /// The open streams and payloads of each call, also after its end.
    channels: BTreeMap<(CallId, u64), Channel>,
    /// Calls whose deadlines have changed. Their timers are armed after their packets are sent, if they are still waiting.
    unarmed: Vec<CallId>,
    pending_count: usize,
    /// The calls with `delays_drain`.
    retained_count: usize,
    pub counters: Counters,
    unread_errors: BTreeMap<CallId, UnreadError>,
}

struct Channel {
    stream: StreamId,
    is_payload: bool,
}

/// An error that was reported to the driver, and that the program has not read.
struct UnreadError {
    reference: ReferenceId,
    position: Position,
    error: CallError,
    /// The call is known never to run.
    is_dropped: bool,
    /// This node has ended the wait before the host's answer.
    is_abandoned: bool,
}

impl Calls {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Call> {
        self.entries.values()
    }

    /// Whether no call lacks an outcome or must still run.
    pub fn is_drained(&self) -> bool {
        self.pending_count + self.retained_count == 0
    }

    #[inline]
    fn set_drain_delay(&mut self, id: CallId, is_enabled: bool) {
        let was_enabled = std::mem::replace(&mut self.entries[id].delays_drain, is_enabled);
        self.retained_count = self.retained_count + usize::from(is_enabled) - usize::from(was_enabled);
    }

    pub fn is_unanswered(&self, id: CallId) -> bool {
        self.entries.get(id).is_some_and(|call| matches!(call.delivery, Delivery::Sent { .. }))
    }

    /// Allows the reuse of an ID whose [`Event::CallEnded`] the driver has taken.
    pub fn mark_polled(&mut self, id: CallId) {
        self.entries[id].outcome = Outcome::Polled;
        self.remove_if_finished(id);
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

    /// Returns the channels and unsent streams that a call can do without. Its arguments must arrive, since it keeps its position.
    fn list_streams(&self, id: CallId) -> impl Iterator<Item = StreamId> {
        let is_answered = self[id].delivery == Delivery::Answered;
        let channels = self.list_channels(id).filter(move |&(_, is_payload)| !is_payload || is_answered);
        let unsent_streams = self[id].content.iter().flat_map(|content| content.streams.iter().copied());
        unsent_streams.chain(channels.map(|(stream, _)| stream))
    }

    fn list_channels(&self, id: CallId) -> impl Iterator<Item = (StreamId, bool)> {
        self.channels.range((id, 0)..=(id, u64::MAX)).map(|(_, channel)| (channel.stream, channel.is_payload))
    }
}

impl Tables {
    /// Gives an admitted call the next position on `reference`. Returns it and its pipelined reference.
    #[inline]
    pub fn insert_call(
        &mut self,
        reference: ReferenceId,
        call: OutgoingCall,
        charge: usize,
    ) -> (CallId, Option<ReferenceId>) {
        let OutgoingCall { method, metadata, message, timeout, returns_reference, prerequisites } = call;
        // Fences are taken first, so that they exclude the call that carries them.
        let gifts = self.fence_gifts(message.references, message.lent_gifts);
        self.references[reference].withdraw_gift_source();
        self.activate_reference(reference);
        let peer = self.references[reference].peer;
        let promise = returns_reference.then(|| self.create_reference(peer, State::Promised));
        let transfer = match message.payload.len() {
            _ if !message.streams.is_empty() => Transfer::Streams,
            ..=MAX_INLINE_BYTES => Transfer::None,
            _ => Transfer::Payload,
        };
        let (list, terms) =
            (&self.references[reference].calls, CallTerms::new(timeout, self.config.call_timeout, transfer));
        let id = self.calls.entries.insert(Call {
            reference,
            position: list.next_position,
            peer,
            charge,
            terms,
            content: Some(Content {
                method,
                metadata,
                payload: message.payload,
                streams: message.streams,
                gifts,
                prerequisites,
            }),
            promise: promise.inspect(|&promise| self.references[promise].handle_count += 1),
            progress_at: self.now,
            clock: CallClock::new(self.now),
            ..Call::default()
        });
        self.references[reference].calls.push(&mut self.calls.spare_lists, id, charge);
        self.budgets
            .update(peer, |usage| *usage += Usage { total_bytes: charge, unsent_bytes: charge, detached_count: 0 });
        self.calls.pending_count += 1;
        self.start_timer(HolderTimer::Call(id), self.now + terms.timeout());
        self.outbox.schedule_reference(reference);
        self.outbox.schedule_session(peer);
        (id, promise)
    }

    /// Ends a call that is no longer in its reference's order.
    #[inline]
    pub fn end_call(&mut self, id: CallId, result: Result<IncomingMessage, CallError>) {
        let call = &mut self.calls.entries[id];
        debug_assert!(call.delivery == Delivery::Answered);
        call.delivery = Delivery::Ended;
        self.holder_timers.disarm(&mut call.timer, HolderTimer::Call(id));
        let reason = if let Err(CallError::NotExecuted(reason)) = &result { Some(reason) } else { None };
        if let Some(content) = call.content.take() {
            let error = match reason {
                Some(RejectReason::BrokenReference(error)) => StreamError::Broken(error.clone()),
                Some(&RejectReason::Expired { timeout, .. }) => StreamError::Timeout { timeout },
                _ => StreamError::Stopped,
            };
            content.streams.into_iter().for_each(|stream| self.outbox.fail_stream(stream, error.clone()));
            content.gifts.into_iter().for_each(|gift| self.release_outgoing_gift(gift));
        }
        // A broken reference already fails its later calls and gifts.
        let is_dropped = reason.is_some_and(|reason| !matches!(reason, RejectReason::BrokenReference(_)))
            || matches!(result, Err(CallError::OutcomeUnknown(UnknownReason::SessionEnded(_))));
        self.calls[id].as_prerequisite.iter().for_each(|prerequisite| prerequisite.record_end(is_dropped));
        let is_unknown = matches!(result, Err(CallError::OutcomeUnknown(_)));
        self.break_promise(id, if is_unknown { ExecutionBound::None } else { ExecutionBound::NONE_STARTED });
        match result {
            result if self.calls[id].is_pending() => self.report_outcome(id, result),
            Ok(late_result) => self.release_message(late_result),
            Err(_) => {}
        }
        if is_dropped && let Some(error) = self.calls.unread_errors.get_mut(&id) {
            error.is_dropped = true;
            self.references[error.reference].calls.unread_drop_count += 1;
        }
        self.calls.remove_if_finished(id);
    }

    /// Releases the references and streams of a message that the application will not see.
    pub fn release_message(&mut self, message: IncomingMessage) {
        message.references.into_iter().for_each(|id| self.release_reference(id));
        message.streams.into_iter().for_each(|id| self.outbox.push(Task::CloseStream(id)));
    }

    /// Compares the counters with the calls.
    pub fn audit_calls(&self, peers: &[SessionKey]) -> Result<(), String> {
        let mut usages = BTreeMap::<_, Usage>::new();
        self.references.values().try_for_each(|reference| reference.audit_gift_source())?;
        for list in self.references.values().map(|reference| &reference.calls) {
            let calls = || list.sent().chain(list.unsent()).map(|id| &self.calls[id]);
            compare_counts("bytes of a reference's calls", list.byte_count, calls().map(|call| call.charge).sum())?;
            calls().for_each(|call| *usages.entry(call.peer).or_default() += call.usage());
        }
        for &peer in peers {
            compare_counts("calls to a peer", self.budgets.usage(peer), usages.remove(&peer).unwrap_or_default())?;
        }
        let retained_count = self.calls.iter().filter(|call| call.delays_drain && call.is_listed()).count();
        compare_counts("retained calls", self.calls.retained_count, retained_count)?;
        let restoring_count = self.references.values().filter(|reference| reference.is_restoring).count();
        compare_counts("restoring references", self.restorations.reference_count, restoring_count)?;
        let pending_count = self.calls.iter().filter(|call| call.is_pending()).count();
        compare_counts("pending calls", self.calls.pending_count, pending_count)
    }

    /// Reports an unknown outcome. The call keeps its position, and is sent as cancelled if it is unsent.
    fn abandon_call(&mut self, id: CallId, reason: UnknownReason, stream_error: &StreamError) {
        let Some(call) = self.calls.find_pending(id) else { return };
        call.terms.apply_event(CallEvent::Cancel);
        self.fail_call_streams(id, stream_error);
        self.break_promise(id, ExecutionBound::None);
        self.report_outcome(id, Err(CallError::OutcomeUnknown(reason)));
    }

    #[inline]
    pub fn break_promise(&mut self, id: CallId, bound: ExecutionBound) {
        if let Some(promise) = self.take_promise(id) {
            self.outbox.push(Task::BreakPromise(promise, bound));
        }
    }

    fn fail_call_streams(&mut self, id: CallId, error: &StreamError) {
        self.calls.list_streams(id).for_each(|stream| self.outbox.fail_stream(stream, error.clone()));
    }

    #[inline]
    fn report_outcome(&mut self, id: CallId, result: Result<IncomingMessage, CallError>) {
        let Calls { entries, counters, pending_count, unread_errors, .. } = &mut self.calls;
        let count = match result {
            Ok(_) => &mut counters.calls_completed,
            Err(CallError::NotExecuted(_)) => &mut counters.calls_not_executed,
            Err(CallError::OutcomeUnknown(_)) => &mut counters.calls_unknown,
        };
        *count += 1;
        *pending_count -= 1;
        let call = &mut entries[id];
        call.outcome = Outcome::Reported;
        if let (Err(error), false) = (&result, call.terms.is_ignored()) {
            let Call { reference, position, .. } = *call;
            let is_abandoned = call.delivery != Delivery::Ended;
            unread_errors
                .insert(id, UnreadError { reference, position, error: error.clone(), is_dropped: false, is_abandoned });
        }
        let held = self.references.get(call.reference);
        let timings = call.clock.compute_timings(self.now, held.map(|held| &held.clock));
        self.timings.record(held.map_or(call.peer, |held| held.peer), Operation::Call, &timings);
        self.outbox.emit(Event::CallEnded { call: id, result, timings });
    }
}
