//! A sparse, mergeable latency histogram in which a failure is an infinite latency.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

/// The latency of an operation, or `None` if it failed or never ended.
pub type Latency = Option<Duration>;

/// The significant bits of a bucket's bound: a quantile is less than 1.6% too high, and never too low.
const SIGNIFICANT_BITS: u32 = 7;

/// Counts of latencies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// Counts by the bucket's upper bound in microseconds.
    buckets: BTreeMap<u64, u64>,
    failure_count: u64,
}

impl Histogram {
    /// A histogram with no operations.
    pub const EMPTY: &Self = &Self { buckets: BTreeMap::new(), failure_count: 0 };

    /// Counts one operation.
    pub fn record(&mut self, latency: Latency) {
        match latency {
            Some(latency) => {
                *self.buckets.entry(round_up(latency.as_micros() as u64, SIGNIFICANT_BITS)).or_default() += 1;
            }
            None => self.failure_count += 1,
        }
    }

    /// Counts `count` operations that took no time.
    pub fn record_zeros(&mut self, count: u64) {
        *self.buckets.entry(0).or_default() += count;
    }

    /// Adds the operations of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.merge_with_precision(other, SIGNIFICANT_BITS);
    }

    /// Widens the buckets to bounds with `significant_bits` bits, so that the histogram takes less space.
    pub fn reduce_precision(&mut self, significant_bits: u32) {
        let original = std::mem::take(self);
        self.merge_with_precision(&original, significant_bits);
    }

    pub fn count_successes(&self) -> u64 {
        self.buckets.values().sum()
    }

    pub fn count_operations(&self) -> u64 {
        self.count_successes() + self.failure_count
    }

    /// Returns the share of the operations that succeeded, or `None` if there are none.
    pub fn get_success_share(&self) -> Option<f64> {
        let count = self.count_operations();
        (count > 0).then(|| self.count_successes() as f64 / count as f64)
    }

    /// Returns the mean of the successful operations in milliseconds, or `None` if there are none.
    pub fn get_mean_ms(&self) -> Option<f64> {
        let sum_us: f64 = self.buckets.iter().map(|(&bound_us, &count)| bound_us as f64 * count as f64).sum();
        Some(self.count_successes()).filter(|&count| count > 0).map(|count| sum_us / 1e3 / count as f64)
    }

    /// Returns the nearest-rank `quantile` in milliseconds, or `None` if there are no operations.
    pub fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let count = self.count_operations();
        let rank = ((count as f64 * quantile).ceil() as u64).max(1);
        let mut cumulative_count = 0;
        for (&bound_us, &bucket_count) in &self.buckets {
            cumulative_count += bucket_count;
            if cumulative_count >= rank {
                return Some(bound_us as f64 / 1e3);
            }
        }
        (count > 0).then_some(f64::INFINITY)
    }

    fn merge_with_precision(&mut self, other: &Self, significant_bits: u32) {
        for (&bound_us, &count) in &other.buckets {
            *self.buckets.entry(round_up(bound_us, significant_bits)).or_default() += count;
        }
        self.failure_count += other.failure_count;
    }
}

impl FromIterator<Latency> for Histogram {
    fn from_iter<I: IntoIterator<Item = Latency>>(latencies: I) -> Self {
        let mut histogram = Self::default();
        latencies.into_iter().for_each(|latency| histogram.record(latency));
        histogram
    }
}

fn round_up(value: u64, significant_bits: u32) -> u64 {
    let step = 1 << (u64::BITS - value.leading_zeros()).saturating_sub(significant_bits);
    value.checked_next_multiple_of(step).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_histogram(latencies_us: impl Iterator<Item = u64>) -> Histogram {
        latencies_us.map(|latency_us| Some(Duration::from_micros(latency_us))).collect()
    }

    #[test]
    fn quantile_is_a_tight_upper_bound() {
        let p99_ms = create_histogram(1..=100_000).get_quantile_ms(0.99).unwrap();
        assert!((99.0..99.0 * 1.016).contains(&p99_ms), "{p99_ms}");
        assert_eq!(Histogram::EMPTY.get_quantile_ms(0.99), None);
    }

    #[test]
    fn failures_are_infinitely_slow() {
        let mut histogram = create_histogram(1..=99);
        histogram.record(None);
        assert_eq!(histogram.get_quantile_ms(0.99), Some(0.099));
        histogram.record(None);
        assert_eq!(histogram.get_quantile_ms(0.99), Some(f64::INFINITY));
    }

    #[test]
    fn merging_equals_recording_in_one_histogram() {
        let mut merged = create_histogram(0..700);
        merged.merge(&create_histogram(700..5000));
        assert_eq!(merged, create_histogram(0..5000));
    }
}
