//! The table of the calls that a partition has made.

use std::collections::BTreeMap;

use derive_more::Index;
use slotmap::SlotMap;

use super::call::{Call, Delivery, Outcome};
use super::call_entries::SpareLists;
use super::execution_bound::ExecutionBound;
use super::timer::HolderTimer;
use crate::io::SessionKey;
use crate::rpc::ids::Position;
use crate::rpc::tables::{Outbox, Task};
use crate::time::TimerSet;
use crate::timings::HostReport;
use crate::*;

#[derive(Default, Index)]
pub(in crate::rpc) struct Calls {
    #[index]
    pub(super) entries: SlotMap<CallId, Call>,
    pub(super) spare_lists: SpareLists,
    /// The open streams and payloads of each call, also after its end.
    pub(super) channels: BTreeMap<(CallId, u64), Channel>,
    /// Calls whose deadlines have changed. Their timers are armed after their packets are sent, if they are still waiting.
    pub(super) unarmed: Vec<CallId>,
    pub(super) pending_count: usize,
    /// The calls with `delays_drain`.
    pub(super) retained_count: usize,
    pub counters: Counters,
    pub(super) unread_errors: BTreeMap<CallId, UnreadError>,
}

pub(super) struct Channel {
    pub(super) stream: StreamId,
    pub(super) is_payload: bool,
}

/// An error that was reported to the driver, and that the program has not read.
pub(super) struct UnreadError {
    pub(super) reference: ReferenceId,
    pub(super) position: Position,
    pub(super) error: CallError,
    /// The call is known never to run.
    pub(super) is_dropped: bool,
    /// This node has ended the wait before the host's answer.
    pub(super) is_abandoned: bool,
}

impl Calls {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Call> {
        self.entries.values()
    }

    pub fn list_undrained(&self) -> impl Iterator<Item = CallId> {
        self.entries.keys().filter(|&id| self.is_undrained(id))
    }

    /// Whether the call lacks an outcome or must still run.
    pub fn is_undrained(&self, id: CallId) -> bool {
        self.entries.get(id).is_some_and(|call| call.is_pending() || call.delays_drain)
    }

    /// Lists the calls to other nodes that must run, but that the end of their session would discard. `precedes_gift` tells
    /// whether a gift of a reference waits for its unsent calls.
    pub fn list_undelivered(&self, precedes_gift: impl Fn(ReferenceId) -> bool) -> impl Iterator<Item = CallId> {
        let is_undelivered = move |&(id, call): &(CallId, &Call)| {
            let is_incomplete =
                || call.is_unsent() || call.lacks_accept() || self.list_channels(id).any(|(_, is_payload)| is_payload);
            call.peer != SessionKey::LOOPBACK
                && (call.delays_drain
                    || call.terms.is_detached() && call.is_listed() && is_incomplete()
                    || call.is_unsent() && precedes_gift(call.reference))
        };
        self.entries.iter().filter(is_undelivered).map(|(id, _)| id)
    }

    /// Whether no call lacks an outcome or must still run.
    pub fn is_drained(&self) -> bool {
        self.pending_count + self.retained_count == 0
    }

    #[inline]
    pub(super) fn set_drain_delay(&mut self, id: CallId, is_enabled: bool) {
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
    pub(super) fn remove_if_finished(&mut self, id: CallId) {
        if matches!(self.entries[id], Call { delivery: Delivery::Ended, outcome: Outcome::Polled, .. }) {
            self.entries.remove(id);
        }
    }

    pub(super) fn find_pending(&mut self, id: CallId) -> Option<&mut Call> {
        self.entries.get_mut(id).filter(|call| call.is_pending())
    }

    /// Returns the channels and unsent streams that a call can do without. Its arguments must arrive, since it keeps its position.
    fn list_streams(&self, id: CallId) -> impl Iterator<Item = StreamId> {
        let is_answered = self[id].delivery == Delivery::Answered;
        let channels = self.list_channels(id).filter(move |&(_, is_payload)| !is_payload || is_answered);
        let unsent_streams = self[id].content.iter().flat_map(|content| content.streams.iter().copied());
        unsent_streams.chain(channels.map(|(stream, _)| stream))
    }

    pub(super) fn list_channels(&self, id: CallId) -> impl Iterator<Item = (StreamId, bool)> {
        self.channels.range((id, 0)..=(id, u64::MAX)).map(|(_, channel)| (channel.stream, channel.is_payload))
    }

    #[inline]
    pub fn record_host_report(&mut self, id: CallId, report: Option<HostReport>) {
        self.entries[id].clock.record_report(report);
    }

    pub fn take_promise(&mut self, id: CallId) -> Option<ReferenceId> {
        self.entries[id].promise.take()
    }

    #[inline]
    pub fn arm_timers(&mut self, timers: &mut TimerSet<HolderTimer>) {
        while let Some(id) = self.unarmed.pop() {
            if let Some(call) = self.entries.get_mut(id).filter(|call| call.delivery != Delivery::Ended) {
                let deadline = call.deadline();
                timers.arm(&mut call.timer, HolderTimer::Call(id), deadline);
            }
        }
    }

    #[inline]
    pub fn break_promise(&mut self, outbox: &mut Outbox, id: CallId, bound: ExecutionBound) {
        if let Some(promise) = self.take_promise(id) {
            outbox.push(Task::BreakPromise(promise, bound));
        }
    }

    pub(super) fn fail_streams(&mut self, outbox: &mut Outbox, id: CallId, error: &StreamError) {
        self.list_streams(id).for_each(|stream| outbox.fail_stream(stream, error.clone()));
    }

    pub fn record_payload_end(&mut self, id: CallId, timings: &Timings) {
        if let Some(call) = self.entries.get_mut(id) {
            call.clock.record_payload_end(timings);
        }
    }
}
