//! The waits of holders for room in a peer's budget.

use std::time::Duration;

use crate::io::SessionKey;
use crate::rpc::holder::budget::has_own_capacity;
use crate::rpc::holder::reference::{CapacityWait, Reference};
use crate::rpc::tables::Tables;
use crate::{Event, ReferenceId};

/// Waking every waiter for each reply would take quadratic time.
const WAKE_BATCH: usize = 16;
/// A reference is in a series of detached calls if this many are among twice as many of its latest unanswered ones.
const MIN_SERIES_LENGTH: usize = 8;

/// Returns the host's delay, if its overload leaves no room for a call on reference `id`. Only a reference that is itself
/// in a series of detached calls lacks room, so that a flood on another does not affect it.
#[inline]
pub fn find_overload(tables: &Tables, id: ReferenceId) -> Option<Duration> {
    let Reference { peer, calls, .. } = &tables.references[id];
    let budget = tables.budgets.0.get(*peer)?;
    let window = budget.overload_window.as_deref()?;
    let latest_calls = calls.sent().chain(calls.unsent()).rev().take(2 * MIN_SERIES_LENGTH);
    let is_series = latest_calls.filter(|&id| tables.calls[id].terms.is_detached()).count() >= MIN_SERIES_LENGTH;
    (is_series && window.is_full(tables.now, budget.usage.detached_count)).then_some(window.host_delay)
}

/// Returns whether reference `id` has capacity. If not, [`Event::ReferenceChanged`] follows when it may have.
pub fn poll_capacity(tables: &mut Tables, id: ReferenceId, has_memory: bool) -> bool {
    let is_overloaded = find_overload(tables, id).is_some();
    let reference = &mut tables.references[id];
    let has_capacity = (has_memory || tables.budgets.usage(reference.peer).total_bytes == 0)
        && tables.budgets.has_capacity(&tables.config, reference)
        && !is_overloaded;
    reference.polls_capacity = true;
    if !has_capacity && reference.capacity_wait != Some(CapacityWait::Peer) {
        let waits_for_peer = has_own_capacity(&tables.config, reference);
        reference.capacity_wait = Some(if waits_for_peer { CapacityWait::Peer } else { CapacityWait::Reference });
        if let Some(budget) = tables.budgets.0.get_mut(reference.peer).filter(|_| waits_for_peer) {
            budget.waiters.push_back(id);
        }
    }
    has_capacity
}

/// Wakes the holder of reference `id` if it waits for its own calls and may have capacity.
#[inline]
pub fn wake_reference_waiter(tables: &mut Tables, id: ReferenceId) {
    let reference = &mut tables.references[id];
    if reference.capacity_wait == Some(CapacityWait::Reference) && has_own_capacity(&tables.config, reference) {
        reference.capacity_wait = None;
        tables.outbox.emit(Event::ReferenceChanged(id));
    }
}

/// Wakes the holder of reference `id` if it waits for capacity.
#[inline]
pub fn end_capacity_wait(tables: &mut Tables, id: ReferenceId) {
    if tables.references.get_mut(id).is_some_and(|reference| reference.capacity_wait.take().is_some()) {
        tables.outbox.emit(Event::ReferenceChanged(id));
    }
}

/// Wakes the holders of references that wait for the calls on other references of `peer`. Returns whether
/// others may have capacity too, which must be woken later even if these make no call.
#[inline]
pub fn wake_peer_waiters(tables: &mut Tables, peer: SessionKey) -> bool {
    let Some(budget) = tables.budgets.0.get_mut(peer) else { return false };
    let count = match budget.usage.total_bytes {
        _ if budget.waiters.is_empty() => return false,
        byte_count if byte_count > tables.config.max_buffered_bytes_per_peer && peer != SessionKey::LOOPBACK => {
            return false;
        }
        0 => budget.waiters.len(),
        _ => budget.waiters.len().min(WAKE_BATCH),
    };
    for id in budget.waiters.drain(..count) {
        if tables.references.get_mut(id).is_some_and(|reference| reference.capacity_wait.take().is_some()) {
            tables.outbox.emit(Event::ReferenceChanged(id));
        }
    }
    budget.waiters.free_if_empty();
    !budget.waiters.is_empty()
}
