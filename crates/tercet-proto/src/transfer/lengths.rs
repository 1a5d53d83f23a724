//! The lengths of recent transfers, which rank the streams that announce none.
//!
//! The rank is the reciprocal of the Gittins index: the fewest bytes that the node expects to spend for each transfer that
//! ends. Without it, equal streams would take turns, all hold a chunk of their source, and all end at the last moment.

use crate::config::KIB;

/// The classes of lengths end at this times a power of two, just above the lengths at which transfers often end.
const FIRST_CLASS_BYTES: u64 = 18 * KIB as u64;
const CLASS_COUNT: usize = 20;
/// Each class counts as at least this share of the transfers, so that short ones are found among many long ones.
const MIN_SHARE: f32 = 0.01;
/// About this many of the latest transfers count.
const HISTORY_LENGTH: f32 = 32.0;

/// The number of transfers that ended in each class, with exponential decay.
#[derive(Clone, Copy, Default)]
pub(super) struct RecentLengths([f32; CLASS_COUNT]);

impl RecentLengths {
    pub fn record_length(&mut self, length: u64) {
        self.0.iter_mut().for_each(|count| *count *= 1.0 - 1.0 / HISTORY_LENGTH);
        self.0[find_class(length)] += 1.0;
    }

    /// Returns the rank of a transfer that has reached `offset`, which is comparable to a known remainder.
    pub fn compute_rank(&self, offset: u64) -> u64 {
        let (first_class, min_count) = (find_class(offset), MIN_SHARE * self.0.iter().sum::<f32>().max(1.0));
        // A flow near the end of its class has passed most of the lengths for which `min_count` stands.
        let class_end = FIRST_CLASS_BYTES << first_class;
        let remaining_share = (class_end.saturating_sub(offset) as f32 / (class_end / 2) as f32).clamp(MIN_SHARE, 1.0);
        let shares = std::iter::once(remaining_share).chain(std::iter::repeat(1.0));
        let counts = self.0[first_class..].iter().zip(shares).map(|(count, share)| count + share * min_count);
        let (mut active_count, mut ended_count) = (counts.clone().sum::<f32>(), 0.0);
        let (mut start, mut cost, mut rank) = (offset, 0.0, f32::MAX);
        for (count, class) in counts.zip(first_class..) {
            let end = (FIRST_CLASS_BYTES << class).max(start);
            cost += active_count * (end - start) as f32;
            (start, active_count, ended_count) = (end, active_count - count, ended_count + count);
            rank = rank.min(cost / ended_count);
        }
        rank as u64
    }
}

fn find_class(length: u64) -> usize {
    (length / FIRST_CLASS_BYTES).checked_ilog2().map_or(0, |exponent| exponent as usize + 1).min(CLASS_COUNT - 1)
}
