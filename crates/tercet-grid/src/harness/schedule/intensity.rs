//! Poisson processes whose rate changes over a run.

use std::{iter, ops::Range};

use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::plan::Plan;

/// Rates are constant within intervals of this many seconds.
pub const INTERVAL_S: f64 = 0.1;

/// The expected number of events from run time 0 until the start of each interval.
#[derive(Serialize, Deserialize)]
pub struct Intensity(Vec<f64>);

impl Intensity {
    /// Integrates `rates`, which has the events per second of each interval.
    pub fn from_rates(rates: impl Iterator<Item = f64>) -> Self {
        let totals = rates.scan(0.0, |total, rate| {
            *total += rate * INTERVAL_S;
            Some(*total)
        });
        Self(iter::once(0.0).chain(totals).collect())
    }

    /// Draws the time of the first event after `time_s`, at `factor` times the rate.
    pub fn draw_next_time(&self, time_s: f64, factor: f64, rng: &mut impl Rng) -> Option<f64> {
        let position = time_s / INTERVAL_S;
        let totals = self.get_totals(position as usize)?;
        let target = totals.start + (totals.end - totals.start) * position.fract() + draw_exponential(rng) / factor;
        let index = self.0.partition_point(|&total| total <= target).checked_sub(1)?;
        let totals = self.get_totals(index)?;
        Some(((index as f64 + (target - totals.start) / (totals.end - totals.start)) * INTERVAL_S).max(time_s))
    }

    fn get_totals(&self, index: usize) -> Option<Range<f64>> {
        Some(*self.0.get(index)?..*self.0.get(index + 1)?)
    }
}

/// The multiples of the base rates during one interval.
#[derive(Clone, Copy)]
pub struct RateFactors {
    pub handoffs: f64,
    pub calls: f64,
    pub artifacts: f64,
}

/// Returns the factors of each interval of the run, from the warmup, `[bursts]` and `[[step]]`.
///
/// Jobs arrive at the full rate during the warmup, while calls and artifacts ramp up with the number of running jobs.
pub fn compute_rate_factors(plan: &Plan) -> Vec<RateFactors> {
    let (workload, bursts) = (&plan.workload, draw_bursts(plan));
    let compute_factors = |index| {
        let time_s = (index as f64 + 0.5) * INTERVAL_S;
        let (ramp, at_s) = ((time_s / workload.warmup_s).min(1.0), time_s - workload.warmup_s);
        let step = workload.steps.iter().filter(|step| step.at_s <= at_s).max_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let (handoffs, calls) = match (step, bursts.iter().find(|burst| burst.period.contains(&at_s))) {
            (Some(step), _) => (step.handoff_factor, step.call_factor),
            (None, Some(burst)) => (burst.handoff_factor, burst.call_factor),
            (None, None) => (1.0, 1.0),
        };
        RateFactors { handoffs, calls: calls * ramp, artifacts: ramp }
    };
    (0..((workload.warmup_s + workload.duration_s) / INTERVAL_S).ceil() as usize).map(compute_factors).collect()
}

struct Burst {
    /// In seconds of the scored period.
    period: Range<f64>,
    handoff_factor: f64,
    call_factor: f64,
}

fn draw_bursts(plan: &Plan) -> Vec<Burst> {
    let Some(spec) = &plan.workload.bursts else { return Vec::new() };
    let (rng, mut end_s) = (&mut plan.create_rng("bursts", 0), 0.0);
    let bursts = iter::repeat_with(|| {
        let start_s = end_s + draw_exponential(rng) * spec.mean_gap_s;
        end_s = start_s + spec.length_s.sample(rng);
        let (handoff_factor, call_factor) = (spec.handoff_factor.sample(rng), spec.call_factor.sample(rng));
        Burst { period: start_s..end_s, handoff_factor, call_factor }
    });
    bursts.take_while(|burst| burst.period.start < plan.workload.duration_s).collect()
}

/// Draws from the exponential distribution with mean 1.
fn draw_exponential(rng: &mut impl Rng) -> f64 {
    -(1.0 - rng.random::<f64>()).ln()
}
