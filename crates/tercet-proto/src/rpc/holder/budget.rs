//! The bytes of the calls that wait for each peer, so that a stalled peer cannot use up the caller's memory.

use std::collections::VecDeque;

use slotmap::SecondaryMap;

use crate::config::KIB;
use crate::lazy_box::LazyBox;
use crate::transport::SessionKey;
use crate::{Config, Limit, LimitError, ReferenceId};

/// A reference must leave this part of its own usage free for the peer's other references.
const HEADROOM_DIVISOR: usize = 8;
/// Waking every waiter for each reply would take quadratic time.
const WAKE_BATCH: usize = 16;

#[derive(Default)]
pub(super) struct CallBudgets(SecondaryMap<SessionKey, Budget>);

#[derive(Default)]
struct Budget {
    usage: Usage,
    waiters: LazyBox<VecDeque<ReferenceId>>,
}

/// The charges of calls without an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Usage {
    pub total_bytes: usize,
    pub unsent_bytes: usize,
}

impl CallBudgets {
    pub fn insert(&mut self, peer: SessionKey) {
        self.0.insert(peer, Budget::default());
    }

    #[inline]
    pub fn usage(&self, peer: SessionKey) -> Usage {
        self.0.get(peer).map(|budget| budget.usage).unwrap_or_default()
    }

    /// Does nothing for a session whose slot was reused.
    #[inline]
    pub fn update(&mut self, peer: SessionKey, change: impl FnOnce(&mut Usage)) {
        if let Some(budget) = self.0.get_mut(peer) {
            change(&mut budget.usage);
        }
    }

    /// Checks a call on a reference whose other calls have `reference_bytes`. One reference can use the whole limit, so
    /// the others have some room beyond it, and idle ones more.
    #[inline]
    pub fn check(
        &self,
        config: &Config,
        peer: SessionKey,
        reference_bytes: usize,
        charge: usize,
    ) -> Result<(), LimitError> {
        let (maximum, total_bytes) =
            (config.max_buffered_bytes_per_peer, self.usage(peer).total_bytes.max(reference_bytes));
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

    /// Whether a call of up to half of the limit passes [`Self::check`].
    pub fn has_capacity(&self, config: &Config, peer: SessionKey, reference_bytes: usize) -> bool {
        self.check(config, peer, reference_bytes, config.max_buffered_bytes_per_peer / 2 + KIB).is_ok()
    }

    pub fn add_waiter(&mut self, peer: SessionKey, reference: ReferenceId) {
        if let Some(budget) = self.0.get_mut(peer) {
            budget.waiters.push_back(reference);
        }
    }

    /// Returns the next references that may have capacity, and whether more of them may.
    pub fn take_waiters(&mut self, config: &Config, peer: SessionKey) -> (Vec<ReferenceId>, bool) {
        let Some(budget) = self.0.get_mut(peer).filter(|budget| !budget.waiters.is_empty()) else {
            return Default::default();
        };
        let count = match budget.usage.total_bytes {
            0 => budget.waiters.len(),
            byte_count if byte_count <= config.max_buffered_bytes_per_peer => budget.waiters.len().min(WAKE_BATCH),
            _ => 0,
        };
        let waiters = budget.waiters.drain(..count).collect();
        budget.waiters.free_if_empty();
        (waiters, count > 0 && !budget.waiters.is_empty())
    }
}
