//! The calls that the host has dropped on one export, and the calls and gifts that must not pass them.

use std::collections::{BTreeMap, BTreeSet};

use crate::lazy_box::LazyBox;
use crate::rpc::ids::{Fence, Position, Waiver};

/// The memory of one drop that awaits its `Decide`.
pub(super) const UNDECIDED_DROP_BYTES: usize = 64;
/// Older records are merged, which fails the gifts between two that had to fail.
const MAX_DECIDED_RECORDS: usize = 32;

#[derive(Default)]
pub(super) struct DropLog {
    undecided: LazyBox<BTreeMap<Position, Waiver>>,
    /// The undecided drops behind which no call starts.
    stops: LazyBox<BTreeSet<Position>>,
    /// The decided drops that some gift requires.
    decided: LazyBox<BTreeMap<Position, Waiver>>,
}

impl DropLog {
    #[inline]
    pub fn count_undecided(&self) -> usize {
        self.undecided.len()
    }

    pub fn is_undecided(&self, position: Position) -> bool {
        self.undecided.contains_key(&position)
    }

    #[inline]
    pub fn first_stop(&self) -> Option<Position> {
        self.stops.first().copied()
    }

    pub fn record_drop(&mut self, position: Position, waiver: Waiver, stops_queue: bool) {
        self.undecided.insert(position, waiver);
        if stops_queue {
            self.stops.insert(position);
        }
    }

    /// Returns whether the drop had stopped the queue.
    pub fn apply_waiver(&mut self, position: Position, waiver: Waiver) -> bool {
        self.undecided.entry(position).and_modify(|earlier| *earlier = waiver.min(*earlier));
        self.stops.remove(&position)
    }

    /// Forgets the drop unless a gift requires it. Returns whether it had stopped the queue.
    pub fn apply_decision(&mut self, position: Position, waiver: Waiver) -> bool {
        let was_stopped = self.apply_waiver(position, waiver);
        let Some(waiver) = self.undecided.remove(&position) else { return false };
        let is_covered = self.decided.range(..position).any(|(_, &earlier)| waiver <= earlier);
        if position < waiver.last_fence && !is_covered {
            self.decided.insert(position, waiver);
        }
        if self.decided.len() > MAX_DECIDED_RECORDS
            && let Some((first, second)) = self.decided.pop_first().zip(self.decided.pop_first())
        {
            self.decided.insert(first.0, first.1.max(second.1));
        }
        was_stopped
    }

    /// A gift that passes the drops before `end` proves that the holder skips them.
    pub fn skip_drops_before(&mut self, end: Position) {
        while self.first_stop().is_some_and(|stop| stop < end) {
            self.stops.pop_first();
        }
    }

    /// Whether the gift with `fence` requires a call that was dropped.
    pub fn affects(&self, fence: Fence) -> bool {
        let mut records = self.decided.iter().chain(self.undecided.range(..fence.end));
        fence == Fence::FAILED || records.any(|(&position, &waiver)| fence.requires_call(position, waiver))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_decided_drop(log: &mut DropLog, position: u64, last_fence: u64) {
        log.record_drop(Position(position), Waiver::NONE, true);
        assert!(log.apply_decision(Position(position), Waiver { last_fence: Position(last_fence) }));
    }

    fn affects_fence(log: &DropLog, end: u64) -> bool {
        log.affects(Fence { end: Position(end), is_conditional: true })
    }

    #[test]
    fn fail_only_gifts_made_while_the_dropped_call_had_no_outcome() {
        let mut log = DropLog::default();
        (5..1000).for_each(|position| record_decided_drop(&mut log, position, 500));
        assert_eq!([5, 6, 500, 501].map(|end| affects_fence(&log, end)), [false, true, true, false]);
        assert_eq!(log.decided.len(), 1);
    }

    #[test]
    fn remember_merged_drops() {
        let mut log = DropLog::default();
        (0..1000).for_each(|position| record_decided_drop(&mut log, position, position + 1));
        assert_eq!(log.decided.len(), MAX_DECIDED_RECORDS);
        assert!((1..=1000).all(|end| affects_fence(&log, end)));
    }

    #[test]
    fn stop_at_the_first_drop_that_no_decision_or_gift_has_skipped() {
        let mut log = DropLog::default();
        [1, 2, 9].into_iter().for_each(|position| log.record_drop(Position(position), Waiver::NONE, true));
        log.apply_decision(Position(1), Waiver::NONE);
        assert_eq!(log.first_stop(), Some(Position(2)));
        log.skip_drops_before(Position(9));
        assert_eq!(log.first_stop(), Some(Position(9)));
        log.record_drop(Position(5), Waiver::NONE, true);
        assert_eq!(log.first_stop(), Some(Position(5)));
    }
}
