//! Flow control of calls. Each import has a credit within its session's, and queues for the latter.

use std::collections::BTreeMap;

use super::import::{Import, Rank};
use super::{Reference, State};
use crate::ReferenceId;
use crate::config::KIB;
use crate::handshake::SessionInfo;
use crate::lazy_box::LazyBox;
use crate::rpc::message::fits_credit;

/// The credit of an import that is not open, unless a gift waits for its calls, and half that of a session in its
/// handshake. It is small, so that calls which wait for a fence cannot starve the calls of that fence.
const UNOPENED_CREDIT_BYTES: usize = 32 * KIB;
/// An import is heavy if it uses more than one part in this many of its session's credit.
const HEAVY_DIVISOR: usize = 1024;

#[derive(Default)]
pub(in crate::rpc) struct SessionCredit {
    used_bytes: usize,
    waiters: LazyBox<BTreeMap<Rank, ReferenceId>>,
    wait_count: u64,
    /// Something has changed that may let the first waiter proceed.
    is_wake_due: bool,
}

impl SessionCredit {
    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Returns whether a call on reference `id` can be sent now. A call of any size fits a credit that is mostly free,
    /// since a concurrent call can keep its part for ever.
    #[inline]
    pub fn request(
        &mut self,
        info: Option<&SessionInfo>,
        id: ReferenceId,
        held: &mut Reference,
        charge: usize,
    ) -> bool {
        let is_local = held.is_local();
        // The calls of a confirmed reference's own fence have all arrived, so it cannot starve them.
        let delays_gift = held.is_confirmed() && held.calls.has_unsent_before_gift();
        let (is_unopened, import) = (!matches!(held.state, State::Confirmed { is_open: true }), &mut held.import);
        let limit = info.map_or(2 * UNOPENED_CREDIT_BYTES, |info| info.limits.max_buffered_bytes_per_peer);
        let has_own_credit = match is_unopened && !delays_gift {
            true => import.used_bytes + charge <= UNOPENED_CREDIT_BYTES,
            false => fits_credit(import.used_bytes, charge, limit / 4, limit),
        };
        let (is_heavy, size_class) = (import.used_bytes > limit / HEAVY_DIVISOR, charge.ilog2());
        let sequence = import.rank.map_or(self.wait_count, |rank| rank.sequence);
        let rank = Rank { is_unopened, is_heavy, size_class, sequence };
        let session_credit = if is_unopened { limit / 2 } else { limit };
        let has_session_credit = is_local
            || (fits_credit(self.used_bytes, charge, session_credit, limit)
                && (self.waiters.is_empty() || self.waiters.range(..rank).all(|(_, &waiter)| waiter == id)));
        if has_session_credit || !has_own_credit {
            self.cancel_request(import);
            return has_own_credit;
        }
        if let Some(previous) = import.rank.replace(rank) {
            self.waiters.remove(&previous);
            self.is_wake_due |= previous != rank;
        }
        self.waiters.insert(rank, id);
        self.wait_count += 1;
        false
    }

    #[inline]
    pub fn cancel_request(&mut self, import: &mut Import) {
        if let Some(rank) = import.rank.take() {
            self.waiters.remove(&rank);
            self.waiters.free_if_empty();
            self.is_wake_due = true;
        }
    }

    pub fn acquire(&mut self, import: &mut Import, byte_count: usize) {
        import.used_bytes += byte_count;
        self.used_bytes += byte_count;
    }

    pub fn release(&mut self, import: &mut Import, byte_count: usize) {
        import.used_bytes -= byte_count;
        self.used_bytes -= byte_count;
        self.is_wake_due = true;
    }

    pub fn release_all(&mut self, import: &mut Import) {
        self.cancel_request(import);
        self.release(import, import.used_bytes);
    }

    /// Returns only the first waiter. If that one proceeds, the next is due.
    pub fn poll_waiter(&mut self) -> Option<ReferenceId> {
        std::mem::take(&mut self.is_wake_due).then(|| self.waiters.values().next().copied())?
    }
}
