//! The break of a reference from a position on, in place of skipping a call whose error nobody reads.
//!
//! A truncated reference refuses new calls and gifts. It keeps its state and its route until the earlier ones have ended.

use super::State;
use crate::rpc::ids::{Fence, Position};
use crate::rpc::partition::Tables;
use crate::{Event, ReferenceError, ReferenceId, RejectReason};

pub(in crate::rpc) struct Truncation {
    /// No call is sent from this position on.
    pub position: Position,
    pub error: ReferenceError,
    /// The host knows of `position`.
    pub is_announced: bool,
}

impl Truncation {
    /// Whether the gift with `fence` follows the break.
    pub(super) fn affects(&self, fence: Fence) -> bool {
        fence == Fence::FAILED || (fence.is_conditional && self.position < fence.end)
    }
}

impl Tables {
    /// Breaks reference `id` from `position` on, unless it has broken earlier.
    pub fn truncate_reference(&mut self, id: ReferenceId, position: Position, error: ReferenceError) {
        let Some(reference) = self.references.get_mut(id).filter(|held| held.error().is_none()) else { return };
        reference.withdraw_gift_source();
        match &mut reference.calls.truncation {
            Some(earlier) if earlier.position <= position => {}
            Some(earlier) => (earlier.position, earlier.is_announced) = (position, false),
            truncation => *truncation = Some(Box::new(Truncation { position, error, is_announced: false })),
        }
        if matches!(reference.state, State::Confirmed { .. }) {
            self.outbox.emit(Event::ReferenceChanged(id));
        }
        self.outbox.schedule_reference(id);
    }

    /// Ends the unsent calls of reference `id` that follow its break.
    #[inline]
    pub fn refuse_calls_behind_break(&mut self, id: ReferenceId) {
        let reference = &self.references[id];
        let (position, error) = match (reference.error(), reference.calls.truncation.as_deref()) {
            (Some(error), _) => (Position(0), error.clone()),
            (None, Some(truncation)) => (truncation.position, truncation.error.clone()),
            (None, None) => return,
        };
        let calls = reference.calls.unsent().rev().take_while(|&call| position <= self.calls[call].position);
        for call in calls.collect::<Vec<_>>() {
            self.refuse_unsent_call(call, RejectReason::BrokenReference(error.clone()));
        }
    }

    /// Returns the error of a truncated reference that has no call or gift left, and so must break as a whole.
    #[inline]
    pub fn find_completed_truncation(&self, id: ReferenceId) -> Option<ReferenceError> {
        let reference = &self.references[id];
        let truncation = reference.calls.truncation.as_deref()?;
        let is_complete = reference.error().is_none() && reference.calls.is_empty() && reference.gift_count == 0;
        is_complete.then(|| truncation.error.clone())
    }
}
