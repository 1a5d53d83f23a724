//! The link's capacity as its recent throughput shows it. It limits the rate where a queue overflows before it adds the
//! target delay. As in BBR, the amount of loss is ignored, since some of it may be random.

use std::time::Duration;

/// The throughput is averaged over this many rounds, and one of `SAMPLE_COUNT` such periods probes for more.
const ROUNDS_PER_SAMPLE: u32 = 8;
const SAMPLE_COUNT: usize = 8;
const PROBE_GAIN: f64 = 1.1;
const CRUISE_GAIN: f64 = 0.96;

#[derive(Default)]
pub(super) struct CapacityEstimator {
    /// In bytes per second. The period of index 0 probes.
    samples: [f64; SAMPLE_COUNT],
    index: usize,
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
            let has_grown = sample > self.find_peak() * (1.0 + PROBE_GAIN) / 2.0;
            self.samples[self.index] = sample;
            let index = if has_grown && self.index == 0 { 0 } else { (self.index + 1) % SAMPLE_COUNT };
            *self = Self { samples: self.samples, index, ..Self::default() };
        }
    }

    /// Returns `None` before the first sample.
    pub fn compute_rate(&self) -> Option<f64> {
        Some(self.find_peak() * if self.index == 0 { PROBE_GAIN } else { CRUISE_GAIN }).filter(|&rate| rate > 0.0)
    }

    fn find_peak(&self) -> f64 {
        self.samples.into_iter().fold(0.0, f64::max)
    }
}
