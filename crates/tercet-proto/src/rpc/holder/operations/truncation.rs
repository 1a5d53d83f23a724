//! Breaks a reference from a position on, in place of skipping a call whose error nobody reads.

use super::delivery;
use crate::rpc::holder::reference::State;
use crate::rpc::holder::truncation::Truncation;
use crate::rpc::ids::Position;
use crate::rpc::tables::Tables;
use crate::{Event, ReferenceError, ReferenceId, RejectReason};

/// Breaks reference `id` from `position` on, unless it has broken earlier.
pub fn truncate_reference(tables: &mut Tables, id: ReferenceId, position: Position, error: ReferenceError) {
    let Some(reference) = tables.references.get_mut(id).filter(|held| held.error().is_none()) else { return };
    reference.withdraw_gift_source();
    match &mut reference.calls.truncation {
        Some(earlier) if earlier.position <= position => {}
        Some(earlier) => (earlier.position, earlier.is_announced) = (position, false),
        truncation => *truncation = Some(Box::new(Truncation { position, error, is_announced: false })),
    }
    if matches!(reference.state, State::Confirmed { .. }) {
        tables.outbox.emit(Event::ReferenceChanged(id));
    }
    tables.outbox.schedule_reference(id);
}

/// Ends the unsent calls of reference `id` that follow its break.
#[inline]
pub fn refuse_calls_behind_break(tables: &mut Tables, id: ReferenceId) {
    let reference = &tables.references[id];
    let (position, error) = match (reference.error(), reference.calls.truncation.as_deref()) {
        (Some(error), _) => (Position(0), error.clone()),
        (None, Some(truncation)) => (truncation.position, truncation.error.clone()),
        (None, None) => return,
    };
    let calls = reference.calls.unsent().rev().take_while(|&call| position <= tables.calls[call].position);
    for call in calls.collect::<Vec<_>>() {
        delivery::refuse_unsent_call(tables, call, RejectReason::BrokenReference(error.clone()));
    }
}

/// Returns the error of a truncated reference that has no call or gift left, and so must break as a whole.
#[inline]
pub fn find_completed_truncation(tables: &Tables, id: ReferenceId) -> Option<ReferenceError> {
    let reference = &tables.references[id];
    let truncation = reference.calls.truncation.as_deref()?;
    let is_complete = reference.error().is_none() && reference.calls.is_empty() && reference.gift_count == 0;
    is_complete.then(|| truncation.error.clone())
}
