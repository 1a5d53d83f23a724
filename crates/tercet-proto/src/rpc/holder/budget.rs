//! The bytes of the calls that wait for each peer, so that a stalled peer cannot use up the caller's memory.

use std::collections::VecDeque;
use std::time::Duration;

use slotmap::SecondaryMap;

use super::Reference;
use super::overload_window::OverloadWindow;
use crate::config::KIB;
use crate::io::SessionKey;
use crate::lazy_box::LazyBox;
use crate::rpc::partition::Tables;
use crate::{Config, Event, Limit, LimitError, ReferenceId, Time};

/// A reference must leave this part of its own usage free for the peer's other references.
const HEADROOM_DIVISOR: usize = 8;
/// Waking every waiter for each reply would take quadratic time.
const WAKE_BATCH: usize = 16;
/// A reference is in a series of detached calls if this many are among twice as many of its latest unanswered ones.
const MIN_SERIES_LENGTH: usize = 8;

#[derive(Default)]
pub(in crate::rpc) struct CallBudgets(SecondaryMap<SessionKey, Budget>);

/// The calls whose answers a holder without capacity waits for.
#[derive(PartialEq)]
pub(super) enum CapacityWait {
    Reference,
    Peer,
}

#[derive(Default)]
struct Budget {
    usage: Usage,
    waiters: LazyBox<VecDeque<ReferenceId>>,
    overload_window: Option<Box<OverloadWindow>>,
}

/// The charges of calls without an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, derive_more::AddAssign, derive_more::SubAssign)]
pub(in crate::rpc) struct Usage {
    pub total_bytes: usize,
    pub unsent_bytes: usize,
    pub detached_count: usize,
}

impl CallBudgets {
    pub fn insert(&mut self, peer: SessionKey) {
        self.0.insert(peer, Budget::default());
    }

    pub fn usage(&self, peer: SessionKey) -> Usage {
        self.0.get(peer).map(|budget| budget.usage).unwrap_or_default()
    }

    /// Does nothing for a session whose slot was reused.
    #[inline]
    pub(super) fn update(&mut self, peer: SessionKey, change: impl FnOnce(&mut Usage)) {
        if let Some(budget) = self.0.get_mut(peer) {
            change(&mut budget.usage);
        }
    }

    /// Removes a call that has ended.
    #[inline]
    pub(super) fn release(&mut self, now: Time, peer: SessionKey, usage: Usage) {
        let Some(budget) = self.0.get_mut(peer) else { return };
        if usage.detached_count > 0 {
            budget.overload_window.take_if(|window| !window.record_answer(now, budget.usage.detached_count));
        }
        budget.usage -= usage;
    }

    /// Handles the report of `peer` that a detached call has waited for its CPU for `delay`.
    pub fn record_overload(&mut self, now: Time, peer: SessionKey, delay: Duration) {
        if let Some(budget) = self.0.get_mut(peer) {
            budget.overload_window.get_or_insert_default().record_report(now, delay, budget.usage.detached_count);
        }
    }

    /// One reference can use the whole limit, so the others have some room beyond it, and idle ones more.
    #[inline]
    pub fn check_call(&self, config: &Config, reference: &Reference, charge: usize) -> Result<(), LimitError> {
        let (maximum, reference_bytes) = (config.max_buffered_bytes_per_peer, reference.calls.byte_count);
        let peer_bytes = if reference.is_local() { 0 } else { self.usage(reference.peer).total_bytes };
        let total_bytes = peer_bytes.max(reference_bytes);
        let requested = total_bytes + charge;
        let has_room = match reference_bytes {
            0 => total_bytes <= maximum || requested <= maximum + 2 * maximum / HEADROOM_DIVISOR,
            _ => {
                reference_bytes + charge <= maximum
                    && requested + reference_bytes / HEADROOM_DIVISOR <= maximum + maximum / HEADROOM_DIVISOR
            }
        };
        if has_room { Ok(()) } else { Limit::BufferedBytesPerPeer.check(requested, maximum) }
    }

    /// Whether a call of up to half of the limit passes [`Self::check_call`].
    fn has_capacity(&self, config: &Config, reference: &Reference) -> bool {
        self.check_call(config, reference, compute_capacity_charge(config)).is_ok()
    }
}

fn compute_capacity_charge(config: &Config) -> usize {
    config.max_buffered_bytes_per_peer / 2 + KIB
}

/// Whether `reference` would have capacity if its peer had no other calls.
fn has_own_capacity(config: &Config, reference: &Reference) -> bool {
    reference.calls.byte_count + compute_capacity_charge(config) <= config.max_buffered_bytes_per_peer
}

impl Tables {
    /// Returns the host's delay, if its overload leaves no room for a call on reference `id`. Only a reference that is itself
    /// in a series of detached calls lacks room, so that a flood on another does not affect it.
    #[inline]
    pub fn find_overload(&self, id: ReferenceId) -> Option<Duration> {
        let Reference { peer, calls, .. } = &self.references[id];
        let budget = self.budgets.0.get(*peer)?;
        let window = budget.overload_window.as_deref()?;
        let latest_calls = calls.sent().chain(calls.unsent()).rev().take(2 * MIN_SERIES_LENGTH);
        let is_series = latest_calls.filter(|&id| self.calls[id].terms.is_detached()).count() >= MIN_SERIES_LENGTH;
        (is_series && window.is_full(self.now, budget.usage.detached_count)).then_some(window.host_delay)
    }

    /// Returns whether reference `id` has capacity. If not, [`Event::ReferenceChanged`] follows when it may have.
    pub fn poll_capacity(&mut self, id: ReferenceId, has_memory: bool) -> bool {
        let is_overloaded = self.find_overload(id).is_some();
        let reference = &mut self.references[id];
        let has_capacity = (has_memory || self.budgets.usage(reference.peer).total_bytes == 0)
            && self.budgets.has_capacity(&self.config, reference)
            && !is_overloaded;
        reference.polls_capacity = true;
        if !has_capacity && reference.capacity_wait != Some(CapacityWait::Peer) {
            let waits_for_peer = has_own_capacity(&self.config, reference);
            reference.capacity_wait = Some(if waits_for_peer { CapacityWait::Peer } else { CapacityWait::Reference });
            if let Some(budget) = self.budgets.0.get_mut(reference.peer).filter(|_| waits_for_peer) {
                budget.waiters.push_back(id);
            }
        }
        has_capacity
    }

    /// Wakes the holder of reference `id` if it waits for its own calls and may have capacity.
    #[inline]
    pub fn wake_reference_waiter(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        if reference.capacity_wait == Some(CapacityWait::Reference) && has_own_capacity(&self.config, reference) {
            reference.capacity_wait = None;
            self.outbox.emit(Event::ReferenceChanged(id));
        }
    }

    /// Wakes the holder of reference `id` if it waits for capacity.
    pub fn end_capacity_wait(&mut self, id: ReferenceId) {
        if self.references.get_mut(id).is_some_and(|reference| reference.capacity_wait.take().is_some()) {
            self.outbox.emit(Event::ReferenceChanged(id));
        }
    }

    /// Wakes the holders of references that wait for the calls on other references of `peer`. Returns whether
    /// others may have capacity too, which must be woken later even if these make no call.
    #[inline]
    pub fn wake_peer_waiters(&mut self, peer: SessionKey) -> bool {
        let Some(budget) = self.budgets.0.get_mut(peer) else { return false };
        let count = match budget.usage.total_bytes {
            _ if budget.waiters.is_empty() => return false,
            byte_count if byte_count > self.config.max_buffered_bytes_per_peer && peer != SessionKey::LOOPBACK => {
                return false;
            }
            0 => budget.waiters.len(),
            _ => budget.waiters.len().min(WAKE_BATCH),
        };
        for id in budget.waiters.drain(..count) {
            if self.references.get_mut(id).is_some_and(|reference| reference.capacity_wait.take().is_some()) {
                self.outbox.emit(Event::ReferenceChanged(id));
            }
        }
        budget.waiters.free_if_empty();
        !budget.waiters.is_empty()
    }
}
