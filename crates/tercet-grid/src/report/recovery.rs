//! Measures the time from the end of a fault or an overload until new jobs meet the limits again.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use super::{histogram::Latency, score::Scorer, summary::Summary};
use crate::{
    fault::Cause,
    plan::{NodeIndex, Plan},
};

/// How long jobs must meet the limits.
const WINDOW: Duration = Duration::from_secs(10);
/// How much longer than its limit a recovery can take and still be measured. A longer one is infinite.
const MEASURABLE_EXCESS: Duration = Duration::from_secs(25);

/// Something to recover from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Disturbance {
    /// An index into `Plan::faults`.
    Fault(usize),
    /// An index into the result of `Workload::list_overloads`.
    Overload(usize),
}

/// A job on the nodes of a disturbance, scheduled `offset_ms` after its end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecoveryJob {
    offset_ms: u64,
    all_ready_us: Option<u64>,
}

/// The limits that jobs must meet again.
#[derive(Clone, Copy)]
pub struct JobLimits {
    pub all_ready_p99_ms: f64,
    pub success_share: f64,
}

/// Records a job on `nodes` for each recent disturbance of those nodes, unless something else affected it.
pub fn record_recovery_job(scorer: &mut Scorer, nodes: &[NodeIndex], life: &Range<Duration>, all_ready: Latency) {
    let exposure = scorer.exposure;
    if scorer.overloads.iter().any(|overload| overload.contains(&life.start)) {
        return;
    }
    let mut end_times = BTreeMap::new();
    for fault in exposure.list_faults(nodes) {
        if let Cause::Fault(index) = fault.cause
            && !exposure.is_affected_without(nodes, life, &fault.cause)
        {
            let end = end_times.entry(Disturbance::Fault(index)).or_default();
            *end = fault.end.max(*end);
        }
    }
    if !exposure.is_affected(nodes, life) {
        let overloads = scorer.overloads.iter().enumerate();
        end_times.extend(overloads.map(|(index, overload)| (Disturbance::Overload(index), overload.end)));
    }
    for (disturbance, end) in end_times {
        if (end..end + get_horizon(exposure.plan)).contains(&life.start) {
            scorer.summary.recovery_jobs.entry(disturbance).or_default().push(RecoveryJob {
                offset_ms: (life.start - end).as_millis() as u64,
                all_ready_us: all_ready.map(|latency| latency.as_micros() as u64),
            });
        }
    }
}

/// Returns the recovery time in seconds of each disturbance that enough of the run follows.
pub fn measure_recoveries(plan: &Plan, summary: &Summary, limits: JobLimits) -> BTreeMap<Disturbance, f64> {
    let overloads = plan.workload.list_overloads();
    let measure_recovery = |(&disturbance, jobs): (&Disturbance, &Vec<RecoveryJob>)| {
        let end = match disturbance {
            Disturbance::Fault(index) => plan.faults.get(index)?.end,
            Disturbance::Overload(index) => overloads.get(index)?.end,
        };
        let observed_time = plan.workload.get_scored_range().end.saturating_sub(end).min(get_horizon(plan));
        Some((disturbance, find_first_good_window(jobs.clone(), observed_time, limits)?))
    };
    summary.recovery_jobs.iter().filter_map(measure_recovery).collect()
}

/// Returns how long after a disturbance jobs are recorded.
fn get_horizon(plan: &Plan) -> Duration {
    super::exposure::get_recovery_time(&plan.workload) + MEASURABLE_EXCESS + WINDOW
}

/// Returns the start, in seconds, of the first window within `observed_time` in which `jobs` meet `limits`.
fn find_first_good_window(mut jobs: Vec<RecoveryJob>, observed_time: Duration, limits: JobLimits) -> Option<f64> {
    let last_start_ms = observed_time.checked_sub(WINDOW)?.as_millis() as u64;
    jobs.sort_by_key(|job| job.offset_ms);
    let is_slow = |job: &&RecoveryJob| job.all_ready_us.is_none_or(|us| us as f64 / 1e3 > limits.all_ready_p99_ms);
    let meets_limits = |&start_ms: &u64| {
        let later_jobs = &jobs[jobs.partition_point(|job| job.offset_ms < start_ms)..];
        // A window without jobs proves nothing, so it extends to the next job.
        let job_count = later_jobs.partition_point(|job| job.offset_ms < start_ms + WINDOW.as_millis() as u64).max(1);
        later_jobs.get(..job_count).is_some_and(|window| {
            let success_count = window.iter().filter(|job| job.all_ready_us.is_some()).count();
            window.iter().filter(is_slow).count() * 100 <= job_count
                && success_count as f64 >= limits.success_share * job_count as f64
        })
    };
    let starts_ms = [0].into_iter().chain(jobs.iter().filter(is_slow).map(|job| job.offset_ms + 1));
    let start_ms = starts_ms.take_while(|&start_ms| start_ms <= last_start_ms).find(meets_limits);
    Some(start_ms.map_or(f64::INFINITY, |start_ms| start_ms as f64 / 1e3))
}
