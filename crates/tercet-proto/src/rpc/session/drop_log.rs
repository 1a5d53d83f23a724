//! The calls that the host has dropped on one export, and the calls and gifts that must not pass them.

use std::collections::{BTreeMap, BTreeSet};

use crate::Time;
use crate::lazy_box::Empty;
use crate::rpc::failed_fences::FenceRange;
use crate::rpc::frame::ImportFrame;
use crate::rpc::ids::{DependencyRelease, Fence, Position};
use crate::rpc::persistence::FenceBound;

/// The memory of one record.
pub(super) const DROP_BYTES: usize = 64;

#[derive(Default)]
pub(in crate::rpc) struct DropLog {
    undecided: BTreeMap<Position, DependencyRelease>,
    /// The undecided drops behind which no call starts.
    stops: BTreeSet<Position>,
    /// The decided drops that some gift requires, with the time from which no such gift can be redeemed. Their fences
    /// ascend, since a drop that fails only the gifts of an earlier one needs no record.
    decided: BTreeMap<Position, (DependencyRelease, Time)>,
    /// The `Dropped` frames that must follow the export's `Confirm` or `Break`.
    pub withheld: Vec<ImportFrame<'static>>,
}

impl Empty for DropLog {
    const EMPTY: &'static Self =
        &Self { undecided: BTreeMap::new(), stops: BTreeSet::new(), decided: BTreeMap::new(), withheld: Vec::new() };
}

impl DropLog {
    pub fn len(&self) -> usize {
        self.undecided.len() + self.decided.len()
    }

    pub fn next_expiry(&self) -> Time {
        self.decided.first_key_value().map_or(Time::MAX, |(_, &(_, expiry))| expiry)
    }

    pub fn is_undecided(&self, position: Position) -> bool {
        self.undecided.contains_key(&position)
    }

    #[inline]
    pub fn first_stop(&self) -> Option<Position> {
        self.stops.first().copied()
    }

    pub fn record_drop(&mut self, position: Position, dependency_release: DependencyRelease, stops_queue: bool) {
        self.undecided.insert(position, dependency_release);
        if stops_queue {
            self.stops.insert(position);
        }
    }

    /// Returns whether the drop had stopped the queue.
    pub fn apply_dependency_release(&mut self, position: Position, dependency_release: DependencyRelease) -> bool {
        self.undecided.entry(position).and_modify(|earlier| *earlier = dependency_release.min(*earlier));
        self.stops.remove(&position)
    }

    /// Keeps the drop until `expiry` if a gift requires it. Returns whether it had stopped the queue.
    pub fn apply_decision(&mut self, position: Position, dependency_release: DependencyRelease, expiry: Time) -> bool {
        let was_stopped = self.apply_dependency_release(position, dependency_release);
        let Some(dependency_release) = self.undecided.remove(&position) else { return false };
        // The gifts that were unsent at an earlier decision may have their certificates by now.
        self.decided.values_mut().rev().take_while(|record| expiry < record.1).for_each(|record| record.1 = expiry);
        if position < dependency_release.last_fence
            && self.find_dependency_release_before(position) < Some(dependency_release)
        {
            while let Some((&later, _)) =
                self.decided.range(position..).next().filter(|(_, later)| later.0 <= dependency_release)
            {
                self.decided.remove(&later);
            }
            self.decided.insert(position, (dependency_release, expiry));
        }
        was_stopped
    }

    pub fn remove_expired(&mut self, now: Time) {
        while self.next_expiry() <= now && self.decided.pop_first().is_some() {}
    }

    /// A gift that passes the drops before `end` proves that the holder skips them.
    pub fn skip_drops_before(&mut self, end: Position) {
        while self.first_stop().is_some_and(|stop| stop < end) {
            self.stops.pop_first();
        }
    }

    /// Whether the gift with `fence` requires a call that was dropped.
    pub fn affects(&self, fence: Fence) -> bool {
        let decided = self.find_dependency_release_before(fence.end);
        let mut dependency_releases =
            decided.iter().chain(self.undecided.range(..fence.end).map(|(_, dependency_release)| dependency_release));
        fence == Fence::FAILED
            || dependency_releases.any(|&dependency_release| fence.requires_call(Position(0), dependency_release))
    }

    /// Returns what a successor needs for [`Self::affects`].
    pub fn create_fence_bound(&self, finished_end: Position) -> FenceBound {
        let decided = self.decided.iter().map(|(position, (dependency_release, _))| (position, dependency_release));
        let drops = decided.chain(&self.undecided);
        let ranges = drops.map(|(&position, &dependency_release)| FenceRange { position, dependency_release });
        FenceBound { finished_end, failed: ranges.collect() }
    }

    fn find_dependency_release_before(&self, end: Position) -> Option<DependencyRelease> {
        self.decided.range(..end).next_back().map(|(_, &(dependency_release, _))| dependency_release)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_decided_drop(log: &mut DropLog, position: u64, last_fence: u64) {
        log.record_drop(Position(position), DependencyRelease::NONE, true);
        assert!(log.apply_decision(
            Position(position),
            DependencyRelease { last_fence: Position(last_fence) },
            Time::MAX
        ));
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
    fn remember_drops_in_any_order() {
        let mut log = DropLog::default();
        (0..1000).for_each(|position| record_decided_drop(&mut log, 2 * position, 2 * position + 1));
        assert!((1..=2000).all(|end| affects_fence(&log, end) == (end % 2 == 1)));
        record_decided_drop(&mut log, 1, 2000);
        assert!((1..=2000).all(|end| affects_fence(&log, end)));
    }

    #[test]
    fn stop_at_the_first_drop_that_no_decision_or_gift_has_skipped() {
        let mut log = DropLog::default();
        [1, 2, 9].into_iter().for_each(|position| log.record_drop(Position(position), DependencyRelease::NONE, true));
        log.apply_decision(Position(1), DependencyRelease::NONE, Time::MAX);
        assert_eq!(log.first_stop(), Some(Position(2)));
        log.skip_drops_before(Position(9));
        assert_eq!(log.first_stop(), Some(Position(9)));
        log.record_drop(Position(5), DependencyRelease::NONE, true);
        assert_eq!(log.first_stop(), Some(Position(5)));
    }
}
