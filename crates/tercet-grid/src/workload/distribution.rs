//! The random distributions that a workload file can name.

use anyhow::{Result, ensure};
use rand::Rng;
use serde::{Deserialize, Serialize};

/// Quantiles averaged by [`Distribution::get_integer_mean`] in each range.
const QUANTILE_COUNT: u32 = 4096;

/// A distribution of non-negative numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Distribution {
    /// Always this value.
    Fixed(f64),
    /// `[low, high]`.
    Uniform(#[serde(deserialize_with = "deserialize_array")] [f64; 2]),
    /// `[weight, low, high]` for each bucket; log-uniform within a bucket.
    Buckets(#[serde(deserialize_with = "deserialize_buckets")] Vec<[f64; 3]>),
}

impl Distribution {
    /// Returns the distribution that is always 0.
    pub fn zero() -> Self {
        Self::Fixed(0.0)
    }

    /// Draws a value.
    pub fn sample(&self, rng: &mut impl Rng) -> f64 {
        match self {
            Self::Fixed(value) => *value,
            Self::Uniform([low, high]) => low + (high - low) * rng.random::<f64>(),
            Self::Buckets(buckets) => {
                let mut remaining_weight = sum_weights(buckets) * rng.random::<f64>();
                let bucket = buckets.iter().find(|[weight, ..]| {
                    remaining_weight -= weight;
                    remaining_weight < 0.0
                });
                bucket.or(buckets.last()).map_or(0.0, |&[_, low, high]| interpolate_log(low, high, rng.random()))
            }
        }
    }

    /// Draws a value and rounds it to the nearest integer.
    pub fn sample_integer(&self, rng: &mut impl Rng) -> u64 {
        self.sample(rng).round() as u64
    }

    /// Returns the mean of [`Self::sample_integer`], by numerical integration.
    pub fn get_integer_mean(&self) -> f64 {
        match self {
            Self::Fixed(value) => value.round(),
            Self::Uniform([low, high]) => average_rounded(|quantile| low + (high - low) * quantile),
            Self::Buckets(buckets) => {
                average_buckets(buckets, |low, high| average_rounded(|quantile| interpolate_log(low, high, quantile)))
            }
        }
    }

    /// Checks that the distribution is well formed and that all its values are in `minimum..=maximum`.
    pub(super) fn validate(&self, key: &str, minimum: f64, maximum: f64) -> Result<()> {
        let check_range = |low: f64, high: f64| {
            super::validation::check_range(key, low, minimum, maximum)?;
            super::validation::check_range(key, high, minimum, maximum)?;
            ensure!(low <= high, "`{key}` has low = {low}, which is above high = {high}");
            Ok(())
        };
        match self {
            Self::Fixed(value) => check_range(*value, *value),
            Self::Uniform([low, high]) => check_range(*low, *high),
            Self::Buckets(buckets) => {
                super::validation::check_weights(key, buckets.iter().map(|[weight, ..]| *weight))?;
                for &[_, low, high] in buckets {
                    check_range(low, high)?;
                    ensure!(
                        low > 0.0 || high == 0.0,
                        "`{key}` has a bucket from 0 to {high}; a log-uniform bucket needs low > 0, or low = high"
                    );
                }
                Ok(())
            }
        }
    }
}

/// Draws ranks from 0; rank `r` has the weight `(r + 1)^-exponent`.
#[derive(Clone, Debug)]
pub struct Zipf {
    cumulative_shares: Vec<f64>,
}

impl Zipf {
    /// Creates the distribution over `rank_count` ranks.
    pub fn new(rank_count: usize, exponent: f64) -> Self {
        let weights = (1..=rank_count).map(|rank| (rank as f64).powf(-exponent));
        let total_weight: f64 = weights.clone().sum();
        let cumulative_shares = weights.scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum / total_weight)
        });
        Self { cumulative_shares: cumulative_shares.collect() }
    }

    /// Draws a rank.
    pub fn sample(&self, rng: &mut impl Rng) -> usize {
        let quantile: f64 = rng.random();
        self.cumulative_shares.partition_point(|&share| share <= quantile)
    }

    /// Returns the probability of `rank`.
    pub fn get_share(&self, rank: usize) -> f64 {
        self.cumulative_shares[rank] - rank.checked_sub(1).map_or(0.0, |previous| self.cumulative_shares[previous])
    }
}

fn interpolate_log(low: f64, high: f64, quantile: f64) -> f64 {
    if low == high { low } else { low * (high / low).powf(quantile) }
}

fn sum_weights(buckets: &[[f64; 3]]) -> f64 {
    buckets.iter().map(|[weight, ..]| weight).sum()
}

fn average_buckets(buckets: &[[f64; 3]], get_mean: impl Fn(f64, f64) -> f64) -> f64 {
    buckets.iter().map(|&[weight, low, high]| weight * get_mean(low, high)).sum::<f64>() / sum_weights(buckets)
}

fn average_rounded(get_value: impl Fn(f64) -> f64) -> f64 {
    let count = f64::from(QUANTILE_COUNT);
    (0..QUANTILE_COUNT).map(|index| get_value((f64::from(index) + 0.5) / count).round()).sum::<f64>() / count
}

/// Reads exactly `N` numbers. The derived implementation ignores any further ones.
fn deserialize_array<'de, D: serde::Deserializer<'de>, const N: usize>(deserializer: D) -> Result<[f64; N], D::Error> {
    convert_array(Vec::deserialize(deserializer)?)
}

fn deserialize_buckets<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<[f64; 3]>, D::Error> {
    Vec::deserialize(deserializer)?.into_iter().map(convert_array).collect()
}

fn convert_array<E: serde::de::Error, const N: usize>(numbers: Vec<f64>) -> Result<[f64; N], E> {
    numbers.try_into().map_err(|numbers| E::custom(format_args!("expected {N} numbers, found {numbers:?}")))
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    const SAMPLE_COUNT: usize = 100_000;

    fn assert_mean(expected: f64, mut draw: impl FnMut(&mut StdRng) -> f64) {
        let mut rng = StdRng::seed_from_u64(1);
        let mean = (0..SAMPLE_COUNT).map(|_| draw(&mut rng)).sum::<f64>() / SAMPLE_COUNT as f64;
        assert!((mean / expected - 1.0).abs() < 0.03, "sample mean {mean}, expected {expected}");
    }

    #[test]
    fn computed_means_match_samples() {
        for distribution in [
            Distribution::Fixed(2.4),
            Distribution::Uniform([1.0, 4.0]),
            Distribution::Buckets(vec![[4.0, 0.0, 0.0], [5.0, 2.0, 6.0], [1.0, 7.0, 32.0]]),
        ] {
            assert_mean(distribution.get_integer_mean(), |rng| distribution.sample_integer(rng) as f64);
        }
    }

    #[test]
    fn zipf_draws_ranks_in_proportion_to_their_weights() {
        let zipf = Zipf::new(3, 1.0);
        for (rank, expected) in [6.0 / 11.0, 3.0 / 11.0, 2.0 / 11.0].into_iter().enumerate() {
            assert!((zipf.get_share(rank) - expected).abs() < 1e-9);
            assert_mean(expected, |rng| f64::from(zipf.sample(rng) == rank));
        }
    }
}
