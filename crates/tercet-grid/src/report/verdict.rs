//! Compares the metrics with their limits, and decides whether a run was valid.

use serde::Serialize;

use super::{
    metrics::Metrics,
    number::Number,
    summary::{Quantity, Scope, Summary},
};
use crate::{
    plan::Plan,
    workload::{LimitKind, display_as_serialized, get_limit_kind},
};

/// A driver whose p99 lateness exceeds this did not offer the load on schedule.
const MAX_LATENESS_P99_MS: f64 = 250.0;
/// The share of a base rate that the driver must offer, apart from random variation.
const MIN_OFFERED_SHARE: f64 = 0.9;

/// The outcome of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The guarantees and the limits held.
    Pass,
    /// A guarantee was violated, or a limit was missed.
    Fail,
    /// The run did not offer its load, or a part of its record is missing.
    Void,
}

impl Verdict {
    /// A violation fails even a void run, because it is evidence by itself. A missed limit is not.
    pub fn decide(violations: &[String], void_reasons: &[String], limits: &[LimitResult]) -> Self {
        match (violations, void_reasons) {
            ([], []) if limits.iter().all(|limit| limit.passed) => Self::Pass,
            ([], [_, ..]) => Self::Void,
            _ => Self::Fail,
        }
    }

    pub const fn get_exit_code(self) -> u8 {
        match self {
            Self::Pass => 0,
            Self::Fail => 1,
            Self::Void => 3,
        }
    }
}

display_as_serialized!(Verdict);

/// One key of `[pass]`.
#[derive(Debug, Serialize)]
pub struct LimitResult {
    pub metric: String,
    pub value: Number,
    pub comparison: &'static str,
    pub limit: Number,
    pub passed: bool,
}

/// Checks every limit. One whose metric was not measured does not pass.
pub fn check_limits(plan: &Plan, metrics: &Metrics) -> Vec<LimitResult> {
    let check_limit = |name: &String| {
        let (value, limit) = (metrics.get_value(name), metrics.get_limit(name));
        let is_floor = get_limit_kind(name) == Some(LimitKind::Floor);
        let passed =
            value.zip(limit).is_some_and(|(value, limit)| if is_floor { value >= limit } else { value <= limit });
        let comparison = if is_floor { ">=" } else { "<=" };
        LimitResult { metric: name.clone(), value: Number(value), comparison, limit: Number(limit), passed }
    };
    plan.workload.pass.keys().map(check_limit).collect()
}

/// Returns the ways in which the driver failed to offer the load.
pub fn check_offered_load(plan: &Plan, summary: &Summary, metrics: &Metrics) -> Vec<String> {
    let mut reasons = Vec::new();
    if let Some(lateness_ms) = metrics.get_value("lateness_p99").filter(|&ms| ms > MAX_LATENESS_P99_MS) {
        reasons
            .push(format!("the driver's p99 lateness is {lateness_ms} ms; expected at most {MAX_LATENESS_P99_MS} ms"));
    }
    // Faults and steps change the rates, so compare only the whole seconds before the first of them.
    let (workload, scale, scored_range) = (&plan.workload, &plan.scale, plan.workload.get_scored_range());
    let step_times = workload.steps.iter().map(|step| workload.to_run_time(step.at_s));
    let end = step_times.chain(plan.faults.iter().map(|fault| fault.start)).fold(scored_range.end, Ord::min);
    let seconds = scored_range.start.as_secs_f64().ceil() as u64..end.as_secs();
    let well_behaved_count = plan.workers.clone().filter(|&worker| plan.get_behavior(worker).is_none()).count();
    let effective_seconds = (seconds.clone().count() * well_behaved_count) as f64 / plan.workers.len() as f64;
    for (name, quantity, rate, batch_size) in [
        ("assignments", Quantity::AllReady, compute_assignments_per_s(plan), 1.0),
        ("calls", Quantity::Call, scale.calls_per_s, workload.calls.burst.get_integer_mean()),
    ] {
        let count_offered = |second| summary.get_histogram(Scope::Second(second), quantity).count_operations();
        let (offered, expected) = (seconds.clone().map(count_offered).sum::<u64>(), rate * effective_seconds);
        let standard_deviation = (expected * batch_size).sqrt();
        if (offered as f64) < expected * MIN_OFFERED_SHARE - 6.0 * standard_deviation {
            reasons.push(format!("the driver offered {offered} {name} at the base rate; expected about {expected:.0}"));
        }
    }
    reasons
}

/// Returns the base rate of jobs.
pub fn compute_assignments_per_s(plan: &Plan) -> f64 {
    plan.scale.handoffs_per_min / 60.0 / plan.workload.jobs.refs.get_integer_mean()
}
