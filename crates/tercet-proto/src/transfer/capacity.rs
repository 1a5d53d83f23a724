//! The link's capacity as its recent throughput shows it. It limits the rate where a queue overflows before it adds the
//! target delay. As in BBR, the amount of loss is ignored, since some of it may be random.

use std::time::Duration;

/// The throughput is averaged over this many rounds, and one of `SAMPLE_COUNT` such periods probes for more.
const ROUNDS_PER_SAMPLE: u32 = 8;
const SAMPLE_COUNT: usize = 8;
const PROBE_GAIN: f64 = 1.12;
const CRUISE_GAIN: f64 = 0.95;
/// A probe that gains this much is repeated at once, with `GROWTH_GAIN`.
const MIN_GROWTH: f64 = 1.02;
const GROWTH_GAIN: f64 = 1.3;

#[derive(Default)]
pub(super) struct CapacityEstimator {
    /// In bytes per second. The period of index 0 probes.
    samples: [f64; SAMPLE_COUNT],
    index: usize,
    is_growing: bool,
    byte_count: usize,
    duration: Duration,
    round_count: u32,
}

impl CapacityEstimator {
    /// Records a round in which transfers waited for the rate.
    pub fn add_round(&mut self, delivered_bytes: usize, duration: Duration) {
        self.byte_count += delivered_bytes;
        self.duration += duration;
        self.round_count += 1;
        if self.round_count == ROUNDS_PER_SAMPLE {
            let sample = self.byte_count as f64 / self.duration.as_secs_f64();
            let is_growing = self.index == 0 && sample > self.find_peak() * MIN_GROWTH;
            self.samples[self.index] = sample;
            let index = if is_growing { 0 } else { (self.index + 1) % SAMPLE_COUNT };
            *self = Self { samples: self.samples, index, is_growing, ..Self::default() };
        }
    }

    /// Returns `None` before the first sample.
    pub fn compute_rate(&self) -> Option<f64> {
        let gain = match self.index {
            0 if self.is_growing => GROWTH_GAIN,
            0 => PROBE_GAIN,
            _ => CRUISE_GAIN,
        };
        Some(self.find_peak() * gain).filter(|&rate| rate > 0.0)
    }

    fn find_peak(&self) -> f64 {
        self.samples.into_iter().fold(0.0, f64::max)
    }
}
