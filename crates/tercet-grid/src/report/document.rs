//! The contents of `report.json`.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;

use super::{
    breakdown::{Breakdown, create_breakdowns},
    failures::FailureRow,
    histogram::Histogram,
    metrics::Metrics,
    number::Number,
    recovery::Disturbance,
    summary::{Counter, Quantity, Scope, Summary},
    verdict::{LimitResult, Verdict, check_limits, check_offered_load},
};
use crate::{
    measure::Probe,
    plan::{Plan, PlannedFault, Role},
    workload::{FaultKind, display_as_serialized},
};

const ONE_MACHINE_METHOD: &str = "All processes read one monotonic clock. Latencies start at the scheduled time.";
const FLEET_METHOD: &str = "Latencies start at the scheduled time, and never subtract the clocks of two machines. A job \
    is timed by its scheduler until the worker's reply arrives, so all_ready and first_result include the transit of \
    that reply (half a round trip).";

/// The result of a run.
#[derive(Debug, Serialize)]
pub struct Report {
    pub verdict: Verdict,
    pub violations: Vec<String>,
    pub void_reasons: Vec<String>,
    pub workload: String,
    pub seed: u64,
    pub machine_count: usize,
    pub process_count: u32,
    pub calls_per_s: Number,
    pub handoffs_per_min: Number,
    /// The most that one process had at a time.
    pub tcp_connections_max: BTreeMap<Role, u64>,
    pub latency_method: &'static str,
    pub limits: Vec<LimitResult>,
    pub metrics: BTreeMap<String, Number>,
    pub latencies: Vec<LatencyRow>,
    /// Where the time went, by scope.
    pub breakdowns: Vec<Breakdown>,
    pub faults: Vec<FaultRow>,
    /// Why operations failed.
    pub failures: Vec<FailureRow>,
    pub probes: Vec<Probe>,
    /// What the history check covered.
    pub checked: tercet_check::Counts,
}

/// The latency distribution of one quantity in one scope.
#[derive(Debug, Serialize)]
pub struct LatencyRow {
    pub scope: String,
    pub quantity: Quantity,
    pub count: u64,
    pub failed: u64,
    pub p50_ms: Number,
    pub p90_ms: Number,
    pub p99_ms: Number,
    pub p999_ms: Number,
    pub max_ms: Number,
}

/// One planned fault and its effect.
#[derive(Debug, Serialize)]
pub struct FaultRow {
    pub kind: FaultKind,
    pub at_s: f64,
    pub length_s: f64,
    pub target_count: usize,
    pub external: bool,
    /// The packets, connections or flows to which a network fault applied.
    pub effect_count: Option<u64>,
    /// Of all base jobs that were scheduled during the fault, affected or not.
    pub job_success: Number,
    pub all_ready_p99: Number,
    /// Of those jobs that no fault affected.
    pub unaffected_p99: Number,
    /// Of the jobs that failed through the fault and were reissued.
    pub reissue_ready_p50: Number,
    pub reissue_ready_p99: Number,
    pub recovery_s: Number,
}

impl Report {
    /// Judges the run of `plan` from the `summary` of all its machines and the `check` of their histories.
    pub fn new(plan: &Plan, summary: &Summary, check: tercet_check::Report) -> Self {
        let metrics = Metrics::compute(plan, summary, &check.counts);
        let limits = check_limits(plan, &metrics);
        let mut violations = summary.violations.clone();
        violations.extend(check.violations.iter().map(ToString::to_string));
        let mut void_reasons = [summary.void_reasons.clone(), check_offered_load(plan, summary, &metrics)].concat();
        if check.verdict == tercet_check::Verdict::Inconclusive {
            void_reasons.push("the check is inconclusive, because a part of the history is missing".to_owned());
        }
        let whole_run = Duration::ZERO..plan.workload.get_end_time();
        let create_latency_row =
            |(&(scope, quantity), histogram)| Some(LatencyRow::new(format_scope(scope)?, quantity, histogram));
        let create_fault_row = |(index, fault): (usize, &PlannedFault)| {
            let jobs = summary.get_histogram(Scope::Fault(index), Quantity::AllReady);
            let unaffected_jobs = summary.get_histogram(Scope::UnaffectedInFault(index), Quantity::AllReady);
            let reissues = summary.get_histogram(Scope::Fault(index), Quantity::ReissueReady);
            FaultRow {
                kind: fault.spec.kind,
                at_s: fault.start.as_secs_f64() - plan.workload.warmup_s,
                length_s: fault.spec.length_s,
                target_count: fault.targets.len(),
                external: fault.spec.external,
                effect_count: summary.counters.get(&Counter::FaultEffects(index)).copied(),
                job_success: Number(jobs.get_success_share()),
                all_ready_p99: Number(jobs.get_quantile_ms(0.99)),
                unaffected_p99: Number(unaffected_jobs.get_quantile_ms(0.99)),
                reissue_ready_p50: Number(reissues.get_quantile_ms(0.5)),
                reissue_ready_p99: Number(reissues.get_quantile_ms(0.99)),
                recovery_s: Number(metrics.recoveries.get(&Disturbance::Fault(index)).copied()),
            }
        };
        Self {
            verdict: Verdict::decide(&violations, &void_reasons, &limits),
            violations,
            void_reasons,
            workload: plan.workload.name.clone(),
            seed: plan.seed,
            machine_count: plan.machines.len(),
            process_count: summary.process_count,
            calls_per_s: Number(metrics.get_value("calls_per_s")),
            handoffs_per_min: Number(metrics.get_value("handoffs_per_min")),
            tcp_connections_max: Role::ALL
                .map(|role| (role, summary.sum_usage(role, &whole_run).max_tcp_connections))
                .into(),
            latency_method: if plan.machines.len() == 1 { ONE_MACHINE_METHOD } else { FLEET_METHOD },
            limits,
            metrics: metrics.values.iter().map(|(name, &value)| (name.clone(), Number(Some(value)))).collect(),
            latencies: summary.histograms.iter().filter_map(create_latency_row).collect(),
            breakdowns: create_breakdowns(plan, summary),
            faults: plan.faults.iter().enumerate().map(create_fault_row).collect(),
            failures: summary.failures.list_rows(),
            probes: summary.probes.clone(),
            checked: check.counts,
        }
    }
}

impl LatencyRow {
    fn new(scope: String, quantity: Quantity, histogram: &Histogram) -> Self {
        let [p50_ms, p90_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.9, 0.99, 0.999, 1.0].map(|quantile| Number(histogram.get_quantile_ms(quantile)));
        let count = histogram.count_operations();
        let failed = count - histogram.count_successes();
        Self { scope, quantity, count, failed, p50_ms, p90_ms, p99_ms, p999_ms, max_ms }
    }
}

/// Returns `None` for the scopes that the charts and the table of faults present.
pub fn format_scope(scope: Scope) -> Option<String> {
    Some(match scope {
        Scope::Base => "base".to_owned(),
        Scope::Affected => "affected".to_owned(),
        Scope::Reissue => "reissue".to_owned(),
        Scope::Step(index) => format!("step[{index}]"),
        Scope::Stampede(index) => format!("stampede[{index}]"),
        Scope::Class(index) => format!("class[{index}]"),
        Scope::Residents => "residents".to_owned(),
        Scope::ResidentsInStampede(index) => format!("residents_in_stampede[{index}]"),
        Scope::Probe => "probe".to_owned(),
        Scope::BeforeGiverKill => "before_giver_kill".to_owned(),
        Scope::AfterGiverKill => "after_giver_kill".to_owned(),
        Scope::DuringFaults => "during_faults".to_owned(),
        Scope::Fault(_) | Scope::UnaffectedInFault(_) | Scope::Second(_) => return None,
    })
}

display_as_serialized!(Quantity);
