//! The fences whose gifts fail, because they require a call that may never have run.

use super::ids::{DependencyRelease, Fence, Position};
use crate::wire::wire_struct;

/// Only the size of its input limits a decoded list.
const MAX_DECODED_COUNT: usize = usize::MAX;

/// Disjoint ranges in ascending order.
#[derive(Clone, Default)]
pub(super) struct FailedFences(Vec<FenceRange>);

wire_struct!(FailedFences { 0 <= MAX_DECODED_COUNT });

/// The fences that require the call at `position`.
#[derive(Clone, Copy)]
pub(super) struct FenceRange {
    pub position: Position,
    pub dependency_release: DependencyRelease,
}

wire_struct!(FenceRange { position, dependency_release });

impl FailedFences {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn insert(&mut self, new: FenceRange) {
        if new.dependency_release.last_fence <= new.position {
            return;
        }
        let start = self.0.partition_point(|range| range.dependency_release.last_fence < new.position);
        let end = self.0.partition_point(|range| range.position <= new.dependency_release.last_fence);
        let merged = self.0.drain(start..end).fold(new, FenceRange::merge);
        self.0.insert(start, merged);
    }

    /// Merges the oldest ranges, which also fails the fences between them.
    pub fn limit_length(&mut self, max_length: usize) {
        if self.len() > max_length {
            let merged = self.0.drain(..=self.len() - max_length).fold(FenceRange::EMPTY, FenceRange::merge);
            self.0.insert(0, merged);
        }
    }

    /// Returns one range that covers all.
    pub fn compute_span(&self) -> FenceRange {
        self.0.iter().copied().fold(FenceRange::EMPTY, FenceRange::merge)
    }

    pub fn contains(&self, fence: Fence) -> bool {
        let range = self.0.get(self.0.partition_point(|range| range.dependency_release.last_fence < fence.end));
        range.is_some_and(|range| fence.requires_call(range.position, range.dependency_release))
    }
}

impl FromIterator<FenceRange> for FailedFences {
    fn from_iter<I: IntoIterator<Item = FenceRange>>(ranges: I) -> Self {
        let mut fences = Self::default();
        ranges.into_iter().for_each(|range| fences.insert(range));
        fences
    }
}

impl FenceRange {
    const EMPTY: Self =
        Self { position: Position(u64::MAX), dependency_release: DependencyRelease { last_fence: Position(0) } };

    fn merge(self, other: Self) -> Self {
        Self {
            position: self.position.min(other.position),
            dependency_release: self.dependency_release.max(other.dependency_release),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn contain_exactly_the_inserted_fences_and_lose_none_to_the_limit() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let ranges = [(); 12].map(|()| {
                let position = Position(random.random_range(0..60));
                let last_fence = Position(position.0 + random.random_range(0..5));
                FenceRange { position, dependency_release: DependencyRelease { last_fence } }
            });
            let (exact, mut limited) = (FailedFences::from_iter(ranges), FailedFences::from_iter(ranges));
            limited.limit_length(3);
            assert!(limited.len() <= 3);
            for fence in (0..70).map(|end| Fence { end: Position(end), is_conditional: true }) {
                let expected = ranges.iter().any(|range| fence.requires_call(range.position, range.dependency_release));
                assert_eq!((exact.contains(fence), limited.contains(fence) || !expected), (expected, true));
            }
        }
    }
}
