//! The source of every random decision.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub struct Random(StdRng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn draw_integer(&mut self, range: RangeInclusive<usize>) -> usize {
        self.0.random_range(range)
    }

    pub fn draw_bytes(&mut self) -> [u8; 32] {
        self.0.random()
    }

    /// Returns an index below `length`, or `None` if `length` is zero.
    pub fn draw_index(&mut self, length: usize) -> Option<usize> {
        length.checked_sub(1).map(|last| self.draw_integer(0..=last))
    }

    pub fn choose_item<T: Copy, const N: usize>(&mut self, items: [T; N]) -> T {
        items[self.draw_integer(0..=N - 1)]
    }

    /// Returns a duration in `range`; each power of two is about equally likely.
    pub fn draw_duration(&mut self, range: RangeInclusive<Duration>) -> Duration {
        let (low, high) = (range.start().as_micros().max(1), range.end().as_micros().max(1));
        let power = 1 << self.0.random_range(low.ilog2()..=high.ilog2());
        Duration::from_micros(self.0.random_range(low.max(power)..=high.min(2 * power)) as u64)
    }

    /// Returns a duration of at most `maximum`, over three orders of magnitude.
    pub fn draw_delay(&mut self, maximum: Duration) -> Duration {
        self.draw_duration(maximum / 1000..=maximum)
    }

    /// Returns zero, `typical` or three times that, so that seeds differ in the features that they stress.
    pub fn draw_probability(&mut self, typical: f64) -> f64 {
        self.choose_item([0.0, 0.0, typical, typical, 3.0 * typical])
    }
}
