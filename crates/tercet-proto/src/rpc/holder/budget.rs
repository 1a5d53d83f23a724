//! The bytes of the calls that wait for each peer, so that a stalled peer cannot use up the caller's memory.

use std::collections::VecDeque;

use slotmap::SecondaryMap;

use crate::config::KIB;
use crate::io::SessionKey;
use crate::lazy_box::LazyBox;
use crate::rpc::partition::Outbox;
use crate::{Config, Event, Limit, LimitError, ReferenceId};

/// A reference must leave this part of its own usage free for the peer's other references.
const HEADROOM_DIVISOR: usize = 8;
/// Waking every waiter for each reply would take quadratic time.
const WAKE_BATCH: usize = 16;

#[derive(Default)]
pub(in crate::rpc) struct CallBudgets {
    peers: SecondaryMap<SessionKey, Budget>,
    /// The references whose holders wait for capacity, and whether each is also listed in its peer's budget.
    waiters: SecondaryMap<ReferenceId, bool>,
}

#[derive(Default)]
struct Budget {
    usage: Usage,
    waiters: LazyBox<VecDeque<ReferenceId>>,
}

/// The charges of calls without an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(in crate::rpc) struct Usage {
    pub total_bytes: usize,
    pub unsent_bytes: usize,
}

impl CallBudgets {
    pub fn insert(&mut self, peer: SessionKey) {
        self.peers.insert(peer, Budget::default());
    }

    #[inline]
    pub fn usage(&self, peer: SessionKey) -> Usage {
        self.peers.get(peer).map(|budget| budget.usage).unwrap_or_default()
    }

    /// Does nothing for a session whose slot was reused.
    #[inline]
    pub(super) fn update(&mut self, peer: SessionKey, change: impl FnOnce(&mut Usage)) {
        if let Some(budget) = self.peers.get_mut(peer) {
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
    fn has_capacity(&self, config: &Config, peer: SessionKey, reference_bytes: usize) -> bool {
        self.check(config, peer, reference_bytes, config.max_buffered_bytes_per_peer / 2 + KIB).is_ok()
    }

    pub fn poll_capacity(
        &mut self,
        config: &Config,
        (reference, peer): (ReferenceId, SessionKey),
        reference_bytes: usize,
        has_memory: bool,
    ) -> bool {
        let has_capacity =
            (has_memory || self.usage(peer).total_bytes == 0) && self.has_capacity(config, peer, reference_bytes);
        if !has_capacity && self.waiters.get(reference) != Some(&true) {
            // A reference with calls is woken by their answers.
            self.waiters.insert(reference, reference_bytes == 0);
            if let Some(budget) = self.peers.get_mut(peer).filter(|_| reference_bytes == 0) {
                budget.waiters.push_back(reference);
            }
        }
        has_capacity
    }

    #[inline]
    pub fn wake_reference_waiter(
        &mut self,
        outbox: &mut Outbox,
        (reference, peer): (ReferenceId, SessionKey),
        count_bytes: impl Fn() -> usize,
    ) {
        if self.waiters.get(reference) == Some(&false)
            && (count_bytes() == 0 || self.has_capacity(outbox.config(), peer, count_bytes()))
        {
            self.waiters.remove(reference);
            outbox.emit(Event::ReferenceChanged(reference));
        }
    }

    pub fn remove_reference(&mut self, reference: ReferenceId) {
        self.waiters.remove(reference);
    }

    /// Wakes the holders of idle references that wait for the calls on other references of `peer`. Returns whether
    /// others may have capacity too, which must be woken later even if these make no call.
    #[inline]
    pub fn wake_peer_waiters(&mut self, outbox: &mut Outbox, peer: SessionKey) -> bool {
        let Some(budget) = self.peers.get_mut(peer).filter(|budget| !budget.waiters.is_empty()) else { return false };
        let count = match budget.usage.total_bytes {
            0 => budget.waiters.len(),
            byte_count if byte_count <= outbox.config().max_buffered_bytes_per_peer => {
                budget.waiters.len().min(WAKE_BATCH)
            }
            _ => 0,
        };
        for reference in budget.waiters.drain(..count).filter(|&reference| self.waiters.remove(reference).is_some()) {
            outbox.emit(Event::ReferenceChanged(reference));
        }
        budget.waiters.free_if_empty();
        count > 0 && !budget.waiters.is_empty()
    }
}
