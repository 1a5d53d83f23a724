//! Keeps later calls from running without the detached calls on a promise whose result another node hosts.
//!
//! Only the holder can take those calls to that node. It releases the promise once they have arrived there, and the queue of
//! the promise's caller stops until then. If the holder's session ends first, that queue is truncated.

use super::{Context, Export, State};
use crate::ReferenceError;
use crate::rpc::ids::{CallName, Position, ReferenceNumber};
use crate::rpc::tables::ExportMessage;

/// What a promise knows about the export whose call resolves it.
#[derive(Clone, Copy)]
pub(super) struct Recall {
    caller: ReferenceNumber,
    /// The next position of `caller` when the first call on the promise was detached.
    stop: Option<Position>,
    /// The call has returned, and the promise's calls may not run here.
    is_started: bool,
}

impl Export {
    /// Returns the export whose call resolves this promise, unless a detached call was recorded already.
    #[inline]
    pub fn find_promise_caller(&self) -> Option<ReferenceNumber> {
        match (self.waits.recall, &self.state) {
            (Some(recall), _) => recall.stop.is_none().then_some(recall.caller),
            (None, &State::Promised { caller, .. }) => Some(caller),
            _ => None,
        }
    }

    /// Records the first detached call on a promise, which has preceded `next_call` of its caller.
    pub fn record_detached_call(&mut self, next_call: CallName) {
        let recall = Recall { caller: next_call.reference, stop: None, is_started: false };
        self.waits.recall.get_or_insert(recall).stop = Some(next_call.position);
    }

    /// Discards the calls of a promise whose result is hosted elsewhere. The export remains until its release.
    pub fn recall_calls(&mut self, context: &mut Context) {
        if let State::Promised { caller, .. } = self.state {
            self.waits.recall.get_or_insert(Recall { caller, stop: None, is_started: false }).is_started = true;
            self.state = State::Broken(Box::new(ReferenceError::PipelineFailed));
            self.discard_calls(context, Position(0));
        }
    }

    /// Like [`Export::resolve`], for a promise. In an ended session, only its confirmation tells who hosts the result.
    pub fn resolve_promise(&mut self, context: &Context) -> bool {
        let is_promise = self.resolve(context);
        if is_promise && self.waits.recall.is_some() {
            self.waits.recall = self.waits.recall.filter(|_| context.peer.is_ended());
            self.waits.recall.iter_mut().for_each(|recall| recall.is_started = true);
        }
        is_promise
    }

    /// Returns the first call that must wait for the end of this promise's recall.
    pub fn find_recall_stop(&self) -> Option<CallName> {
        let Recall { caller, stop, .. } = self.waits.recall.filter(|recall| recall.is_started)?;
        Some(CallName { reference: caller, position: stop? })
    }

    pub fn add_recall_stop(&mut self, position: Position, promise: ReferenceNumber) {
        self.waits.recall_stops.insert((position, promise));
    }

    /// Whether the next call waits for a recall. A confirmed gift must not depend on its giver, so the calls before one do not.
    #[inline]
    pub(super) fn awaits_recall(&self) -> bool {
        self.waits.recall_stops.first().is_some_and(|&(stop, _)| self.find_stop(stop) <= self.queue.first_unstarted())
    }

    /// Tells the caller of a promise whether its later calls may run, once that is known.
    pub(super) fn advance_recall(&mut self, context: &mut Context) {
        let Some(CallName { reference, position }) = self.find_recall_stop() else { return };
        let is_lost = match self.state {
            State::Confirmed | State::Open => false,
            State::Broken(_) if self.release.is_some() => self.is_abandoned,
            _ => return,
        };
        self.waits.recall = None;
        let message = ExportMessage::EndRecall { promise: self.number, position, is_lost };
        context.tables.outbox.post_to_export(context.create_export_address(reference), message);
    }

    pub(super) fn end_recall(&mut self, context: &mut Context, stop: (Position, ReferenceNumber), is_lost: bool) {
        self.record_blocked_time(context.now());
        if self.waits.recall_stops.remove(&stop) && is_lost {
            let position = self.find_stop(stop.0).max(self.queue.first_unstarted());
            self.truncate_queue(context, position, ReferenceError::CallDropped);
        }
    }

    fn find_stop(&self, position: Position) -> Position {
        position.max(self.forks.find_last_confirmed_fence())
    }
}
