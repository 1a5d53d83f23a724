//! Cumulative counters over run time.

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

/// Samples of an array of counters, by milliseconds of run time. Each counter is linear between samples, and constant
/// before the first and after the last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline<T>(Vec<(u64, T)>);

impl<const N: usize> Timeline<[u64; N]> {
    /// Appends a sample. `time` must not precede the previous sample's.
    pub fn push_sample(&mut self, time: Duration, counters: [u64; N]) {
        self.0.push((time.as_millis() as u64, counters));
    }

    /// Returns the sum of `timelines`, sampled at `times`.
    pub fn sum_timelines(timelines: &[&Self], times: impl Iterator<Item = Duration>) -> Self {
        let mut sum = Self(Vec::new());
        for time in times {
            let counters = timelines.iter().map(|timeline| timeline.interpolate_counters(time));
            sum.push_sample(time, counters.fold([0; N], add_counters));
        }
        sum
    }

    pub fn list_times(&self) -> impl Iterator<Item = Duration> + use<'_, N> {
        self.0.iter().map(|&(time_ms, _)| Duration::from_millis(time_ms))
    }

    /// Returns the increase of each counter during `period`.
    pub fn measure_increase(&self, period: &Range<Duration>) -> [u64; N] {
        let [start, end] = [period.start, period.end].map(|time| self.interpolate_counters(time));
        std::array::from_fn(|index| end[index].saturating_sub(start[index]))
    }

    fn interpolate_counters(&self, time: Duration) -> [u64; N] {
        let time_ms = time.as_millis() as u64;
        let (earlier, later) = self.0.split_at(self.0.partition_point(|&(sample_ms, _)| sample_ms <= time_ms));
        match (earlier.last(), later.first()) {
            (Some(&(start_ms, start)), Some(&(end_ms, end))) => {
                let fraction = (time_ms - start_ms) as f64 / (end_ms - start_ms) as f64;
                std::array::from_fn(|index| {
                    start[index] + (end[index].saturating_sub(start[index]) as f64 * fraction) as u64
                })
            }
            (Some(&(_, counters)), None) | (None, Some(&(_, counters))) => counters,
            (None, None) => [0; N],
        }
    }
}

pub fn add_counters<const N: usize>(left: [u64; N], right: [u64; N]) -> [u64; N] {
    std::array::from_fn(|index| left[index] + right[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increase_is_interpolated_and_limited_to_the_samples() {
        let mut timeline = Timeline::default();
        for (second, counter) in [(2, 100), (4, 300), (5, 1300)] {
            timeline.push_sample(Duration::from_secs(second), [counter]);
        }
        let measure_increase = |start_ms, end_ms| {
            timeline.measure_increase(&(Duration::from_millis(start_ms)..Duration::from_millis(end_ms)))[0]
        };
        assert_eq!(
            [measure_increase(3000, 4500), measure_increase(0, 9000), measure_increase(6000, 9000)],
            [600, 1200, 0]
        );
    }
}
