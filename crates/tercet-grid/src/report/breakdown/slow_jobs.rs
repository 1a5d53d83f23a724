//! Attributes the slowest 1% of jobs to phases, and to machines or nodes.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    Context, Location,
    data::{Measure, Subject},
    time_shares::TimeShares,
};
use crate::{
    measure::{Phase, Phases},
    plan::{NodeIndex, Plan, Role},
    report::{number::Number, summary::merge_maps},
};

/// The most jobs of one scope that a summary keeps, at about 45 bytes each. It is 1% of 200,000 jobs.
const MAX_JOB_COUNT: usize = 2000;

/// A successful job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedJob {
    pub latency: Duration,
    pub phases: Phases,
    pub scheduler: NodeIndex,
    pub worker: NodeIndex,
    pub slowest_host: Option<NodeIndex>,
}

impl TimedJob {
    fn find_location(&self, plan: &Plan, role: Role) -> Option<Location> {
        let node = match role {
            Role::Scheduler => self.scheduler,
            Role::Worker => self.worker,
            Role::Shard => self.slowest_host?,
        };
        Some(if plan.is_fleet() { Location::Machine(plan.get_machine(node)) } else { Location::Node(node) })
    }
}

/// The slowest jobs of one scope.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SlowJobs {
    jobs: Vec<TimedJob>,
    /// The number of all jobs, slow or not, whose node of a role was at a location.
    job_counts: BTreeMap<(Role, Location), u64>,
}

impl SlowJobs {
    pub fn record_job(&mut self, plan: &Plan, job: TimedJob) {
        for role in Role::ALL {
            if let Some(location) = job.find_location(plan, role) {
                *self.job_counts.entry((role, location)).or_default() += 1;
            }
        }
        self.jobs.push(job);
    }

    /// Also drops the jobs beyond the slowest `MAX_JOB_COUNT`.
    pub fn merge(&mut self, other: Self) {
        merge_maps(&mut self.job_counts, other.job_counts, |target, source| *target += source);
        self.jobs.extend(other.jobs);
        self.jobs.sort_by_key(|job| Reverse(job.latency));
        self.jobs.truncate(MAX_JOB_COUNT);
    }
}

/// The slow jobs in which `phase` exceeded its median by more than any other phase did.
#[derive(Debug, Serialize)]
pub struct SlowJobRow {
    pub phase: Phase,
    pub job_count: usize,
    /// The median duration of `phase` in these jobs.
    pub phase_p50_ms: Number,
    /// One for each role that takes part in `phase`, the more overrepresented first.
    pub locations: Vec<SlowLocation>,
}

/// The location of a role that has the most jobs of a [`SlowJobRow`] beyond its share of all jobs.
#[derive(Debug, Serialize)]
pub struct SlowLocation {
    pub role: Role,
    pub location: String,
    pub share_of_slow_jobs: f64,
    pub share_of_all_jobs: f64,
    pub time_shares: Option<TimeShares>,
}

impl SlowLocation {
    fn get_excess_share(&self) -> f64 {
        self.share_of_slow_jobs - self.share_of_all_jobs
    }
}

/// Returns the roles whose delay can lengthen `phase` of a job.
fn list_roles(phase: Phase) -> &'static [Role] {
    match phase {
        Phase::Lateness | Phase::Preparation => &[Role::Scheduler],
        Phase::Delivery | Phase::DeliveryAndReply | Phase::Reply => &[Role::Scheduler, Role::Worker],
        Phase::Worker => &[Role::Worker],
        Phase::Fence => &[Role::Scheduler, Role::Shard],
        Phase::HostQueue | Phase::Handler => &[Role::Shard],
        _ => &[Role::Shard, Role::Worker],
    }
}

impl Context<'_> {
    pub fn list_slowest_jobs(&self) -> &[TimedJob] {
        let jobs = self.data.slow_jobs.get(&self.scope).map_or(&[][..], |slow_jobs| &slow_jobs.jobs);
        &jobs[..jobs.len().min(self.count_jobs().div_ceil(100) as usize)]
    }

    pub fn create_slow_job_rows(&self) -> Vec<SlowJobRow> {
        let mut histograms = self.list_phase_histograms(Subject::Job);
        // The reply is no part of a job's latency where it can be measured alone.
        histograms.retain(|&(phase, _)| phase != Phase::Reply);
        let medians = histograms.iter().map(|(phase, histogram)| {
            (*phase, Duration::from_secs_f64(histogram.get_quantile_ms(0.5).unwrap_or(0.0) / 1e3))
        });
        let medians: Vec<_> = medians.collect();
        let mut jobs_by_phase = BTreeMap::<Phase, Vec<&TimedJob>>::new();
        for job in self.list_slowest_jobs() {
            let get_excess =
                |&&(phase, median): &&(Phase, Duration)| job.phases.get_duration(phase).saturating_sub(median);
            if let Some(&(phase, _)) = medians.iter().max_by_key(get_excess) {
                jobs_by_phase.entry(phase).or_default().push(job);
            }
        }
        let rows = jobs_by_phase.into_iter().map(|(phase, jobs)| self.create_slow_job_row(phase, &jobs));
        rows.sorted_by_key(|row| Reverse(row.job_count)).collect()
    }

    fn create_slow_job_row(&self, phase: Phase, jobs: &[&TimedJob]) -> SlowJobRow {
        let median = jobs.iter().map(|job| job.phases.get_duration(phase)).sorted().nth(jobs.len() / 2);
        let locations = list_roles(phase).iter().filter_map(|&role| self.find_slow_location(role, jobs));
        let locations = locations.sorted_by(|left, right| right.get_excess_share().total_cmp(&left.get_excess_share()));
        SlowJobRow {
            phase,
            job_count: jobs.len(),
            phase_p50_ms: Number::from_duration(median),
            locations: locations.collect(),
        }
    }

    fn find_slow_location(&self, role: Role, jobs: &[&TimedJob]) -> Option<SlowLocation> {
        let job_counts = &self.data.slow_jobs[&self.scope].job_counts;
        let locations = jobs.iter().filter_map(|job| job.find_location(self.plan, role)).sorted().dedup_with_count();
        let candidates = locations.map(|(job_count, location)| SlowLocation {
            role,
            location: location.format_name(self.plan),
            share_of_slow_jobs: job_count as f64 / jobs.len() as f64,
            share_of_all_jobs: job_counts[&(role, location)] as f64 / self.count_jobs() as f64,
            time_shares: self.measure_time_shares(location),
        });
        candidates.max_by(|left, right| left.get_excess_share().total_cmp(&right.get_excess_share()))
    }

    fn count_jobs(&self) -> u64 {
        self.get_histogram(Measure::Total(Subject::Job)).count_operations()
    }
}
