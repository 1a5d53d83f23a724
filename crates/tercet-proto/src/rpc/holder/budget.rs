//! The bytes of the calls that wait for each peer, so that a stalled peer cannot use up the caller's memory.

use std::collections::VecDeque;
use std::time::Duration;

use slotmap::SecondaryMap;

use super::Reference;
use super::call::Usage;
use super::overload_window::OverloadWindow;
use crate::config::KIB;
use crate::io::SessionKey;
use crate::lazy_box::LazyBox;
use crate::{Config, Limit, LimitError, ReferenceId, Time};

/// A reference must leave this part of its own usage free for the peer's other references.
const HEADROOM_DIVISOR: usize = 8;
#[derive(Default)]
pub(in crate::rpc) struct CallBudgets(pub(super) SecondaryMap<SessionKey, Budget>);

#[derive(Default)]
pub(super) struct Budget {
    pub(super) usage: Usage,
    /// The references with `is_restoring`. They keep an ended session, whose account their calls count against.
    pub(super) restoring_count: usize,
    pub(super) waiters: LazyBox<VecDeque<ReferenceId>>,
    pub(super) overload_window: Option<Box<OverloadWindow>>,
}

impl CallBudgets {
    pub fn insert(&mut self, peer: SessionKey) {
        self.0.insert(peer, Budget::default());
    }

    pub fn usage(&self, peer: SessionKey) -> Usage {
        self.0.get(peer).map(|budget| budget.usage).unwrap_or_default()
    }

    pub fn count_restoring_references(&self, peer: SessionKey) -> usize {
        self.0.get(peer).map_or(0, |budget| budget.restoring_count)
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
    pub(super) fn has_capacity(&self, config: &Config, reference: &Reference) -> bool {
        self.check_call(config, reference, compute_capacity_charge(config)).is_ok()
    }
}

fn compute_capacity_charge(config: &Config) -> usize {
    config.max_buffered_bytes_per_peer / 2 + KIB
}

/// Whether `reference` would have capacity if its peer had no other calls.
pub(super) fn has_own_capacity(config: &Config, reference: &Reference) -> bool {
    reference.calls.byte_count + compute_capacity_charge(config) <= config.max_buffered_bytes_per_peer
}
