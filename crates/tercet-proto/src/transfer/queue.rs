//! The order in which a partition's flows get grants: the shortest remainder first, with a share for the oldest flows.
//!
//! [`FlowQueue::select_flow`] is the only place that decides it.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use crate::Time;
use crate::io::SessionKey;

/// The oldest flow gets one byte for this many that are granted by rank.
const RANK_BYTES_PER_OLDEST_BYTE: isize = 7;
/// Every this many grants of that share, one goes in turn to the flows that were passed over for this long, so that none starves.
const OLDEST_GRANTS_PER_TURN: u8 = 16;
const MIN_TURN_WAIT: Duration = Duration::from_secs(1);

/// The lowest is served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    /// Further credit would probably stay unused.
    pub is_speculative: bool,
    /// The remaining bytes, or their prediction.
    pub rank: u64,
    /// Since when none of the flow's transfers was about to end.
    pub passed_over_at: Time,
}

#[derive(Default)]
pub(super) struct FlowQueue {
    by_rank: BTreeSet<(Priority, SessionKey)>,
    by_age: BTreeSet<(Time, SessionKey)>,
    /// The next grant belongs to the oldest flows if it is positive.
    deficit: isize,
    /// The grants since the latest turn, and the entry of `by_age` that had the turn.
    grant_count: u8,
    last_turn: (Time, SessionKey),
}

impl FlowQueue {
    pub fn len(&self) -> usize {
        self.by_rank.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.by_rank.is_empty()
    }

    /// Lists the flows by rank.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Priority, SessionKey)> {
        self.by_rank.iter().copied()
    }

    pub fn move_flow(&mut self, key: SessionKey, previous: Option<Priority>, next: Option<Priority>) {
        if let Some(priority) = previous {
            self.by_rank.remove(&(priority, key));
            self.by_age.remove(&(priority.passed_over_at, key));
        }
        if let Some(priority) = next {
            self.by_rank.insert((priority, key));
            self.by_age.insert((priority.passed_over_at, key));
        }
    }

    /// Returns the flow for the next grant, and whether its age has decided.
    pub fn select_flow(&mut self, now: Time) -> Option<(SessionKey, bool)> {
        if self.deficit <= 0 {
            return Some((self.by_rank.first()?.1, false));
        }
        let oldest = *self.by_age.first()?;
        self.grant_count = (self.grant_count + 1) % OLDEST_GRANTS_PER_TURN;
        if self.grant_count > 0 {
            return Some((oldest.1, true));
        }
        let next = self.by_age.range((Excluded(self.last_turn), Unbounded)).next();
        self.last_turn = next.filter(|next| now - next.0 >= MIN_TURN_WAIT).map_or(oldest, |&next| next);
        Some((self.last_turn.1, true))
    }

    pub fn record_grant(&mut self, byte_count: usize, is_by_age: bool) {
        self.deficit = (self.deficit + compute_weight(is_by_age) * byte_count as isize).min(byte_count as isize);
    }

    pub fn record_refund(&mut self, byte_count: usize, is_by_age: bool) {
        self.deficit -= compute_weight(is_by_age) * byte_count as isize;
    }
}

/// Returns what each byte of a grant adds to the deficit.
fn compute_weight(is_by_age: bool) -> isize {
    if is_by_age { -RANK_BYTES_PER_OLDEST_BYTE } else { 1 }
}
