//! Stops a queue behind the calls that the host did not execute, until the holder has decided to skip them.

use crate::rpc::ids::Position;

/// The undecided drops form two batches, so the size is constant and later drops cannot postpone a decision for ever.
#[derive(Default)]
pub(super) struct SkipBarrier {
    older: Batch,
    newer: Batch,
    /// A gift has proven that the holder skips every dropped call before this position.
    skipped_end: Position,
}

#[derive(Default)]
struct Batch {
    first_position: Option<Position>,
    undecided_count: u64,
}

impl SkipBarrier {
    /// Returns the position from which no call may start, or `None` if every drop is decided.
    pub fn stop_position(&self) -> Option<Position> {
        let first_position = self.older.first_position.into_iter().chain(self.newer.first_position).min()?;
        Some(first_position.max(self.skipped_end))
    }

    pub fn record_drop(&mut self, position: Position) {
        let batch = if self.older.undecided_count == 0 { &mut self.older } else { &mut self.newer };
        batch.first_position = Some(batch.first_position.map_or(position, |first| first.min(position)));
        batch.undecided_count += 1;
        self.skipped_end = self.skipped_end.min(position);
    }

    pub fn skip_oldest_drop(&mut self) {
        self.older.undecided_count = self.older.undecided_count.saturating_sub(1);
        if self.older.undecided_count == 0 {
            self.older = std::mem::take(&mut self.newer);
        }
    }

    pub fn skip_drops_before(&mut self, end: Position) {
        self.skipped_end = self.skipped_end.max(end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advance_during_continuous_drops_without_passing_an_undecided_one() {
        let mut barrier = SkipBarrier::default();
        (0..100).for_each(|position| barrier.record_drop(Position(position)));
        for position in 100..1000 {
            barrier.record_drop(Position(position));
            barrier.skip_oldest_drop();
            assert!((position.saturating_sub(200)..=position - 99).contains(&barrier.stop_position().unwrap().0));
        }
        (0..100).for_each(|_| barrier.skip_oldest_drop());
        assert_eq!(barrier.stop_position(), None);
    }

    #[test]
    fn apply_a_gift_only_to_earlier_drops() {
        let mut barrier = SkipBarrier::default();
        barrier.record_drop(Position(1));
        barrier.skip_drops_before(Position(9));
        assert_eq!(barrier.stop_position(), Some(Position(9)));
        barrier.record_drop(Position(5));
        assert_eq!(barrier.stop_position(), Some(Position(5)));
    }
}
