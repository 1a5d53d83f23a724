//! Where the time of a run went: for the base jobs, and for each stampede.
//!
//! Each machine reduces its logs and samples to [`BreakdownData`]. The merged data gives one [`Breakdown`] for each
//! scope, which `tables` and `chart` present.

mod artifacts;
mod chart;
mod data;
mod limit;
mod links;
mod phases;
mod slowest;
mod tables;
mod time_shares;
mod timeline;

use std::{ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    document::format_scope,
    histogram::Histogram,
    stampede::StampedeRun,
    summary::{Quantity, Scope, Summary},
};
use crate::plan::{NodeIndex, Plan};
pub use artifacts::{Hardware, find_slower_rate};
pub use data::{BreakdownData, Measure, Subject};
pub use phases::{SchedulerTimes, list_artifact_phases, list_job_phases};
pub use slowest::TimedOperation;

/// The shortest period over which shares are computed. It is the sampler's shortest interval.
const MIN_PERIOD: Duration = Duration::from_millis(100);

/// Where the time of one scope went.
#[derive(Debug, Serialize)]
pub struct Breakdown {
    pub scope: String,
    pub job_count: u64,
    /// Failed jobs count in `limits` and `completions`, but have no phases.
    pub failed_job_count: u64,
    /// The period of `time_shares` and `links`, in seconds from the start of the scored period.
    pub period_s: [f64; 2],
    pub limits: Vec<limit::LimitRow>,
    pub completions: Vec<limit::CompletionRow>,
    pub phases: Vec<phases::PhaseRow>,
    pub artifacts: Vec<artifacts::ArtifactRow>,
    pub artifact_limit_method: String,
    pub time_shares: Vec<time_shares::TimeShareRow>,
    pub links: Vec<links::LinkRow>,
    pub slowest: Vec<slowest::SlowestRow>,
}

/// A node or a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Location {
    Node(NodeIndex),
    Machine(usize),
}

impl Location {
    fn format_name(self, plan: &Plan) -> String {
        match self {
            Self::Node(node) => format!("{}-{node}", plan.get_role(node)),
            Self::Machine(machine) => format!("machine {machine}"),
        }
    }
}

/// The input of one [`Breakdown`].
struct Context<'a> {
    plan: &'a Plan,
    summary: &'a Summary,
    data: &'a BreakdownData,
    scope: Scope,
    stampede: Option<StampedeRun<'a>>,
    period: Range<Duration>,
}

/// Returns the breakdown of the base jobs, the affected ones and each stampede, where they have jobs.
pub fn create_breakdowns(plan: &Plan, summary: &Summary) -> Vec<Breakdown> {
    let stampedes =
        (0..plan.stampedes.len()).map(|index| (Scope::Stampede(index), Some(StampedeRun::new(plan, summary, index))));
    let contexts =
        [(Scope::Base, None), (Scope::Affected, None)].into_iter().chain(stampedes).map(|(scope, stampede)| {
            let period = stampede.as_ref().map_or(plan.workload.get_scored_range(), StampedeRun::find_busy_period);
            let period = period.start..period.end.max(period.start + MIN_PERIOD);
            Context { plan, summary, data: &summary.breakdown, scope, stampede, period }
        });
    contexts.filter(Context::has_data).map(|context| context.create_breakdown()).collect()
}

impl Context<'_> {
    /// Returns false for a scope without jobs, and for the jobs of a release that recorded no phases.
    fn has_data(&self) -> bool {
        let jobs = self.summary.get_histogram(self.scope, Quantity::AllReady);
        let timed_job_count = self.get_histogram(Measure::Total(Subject::Job)).count_operations();
        jobs.count_operations() > 0 && timed_job_count == jobs.count_successes()
    }

    fn create_breakdown(&self) -> Breakdown {
        let jobs = self.summary.get_histogram(self.scope, Quantity::AllReady);
        // Affected jobs have the machines and the period of the base jobs.
        let has_own_period = self.scope != Scope::Affected;
        Breakdown {
            scope: format_scope(self.scope).unwrap_or_default(),
            job_count: jobs.count_operations(),
            failed_job_count: jobs.count_operations() - jobs.count_successes(),
            period_s: [self.period.start, self.period.end].map(|time| time.as_secs_f64() - self.plan.workload.warmup_s),
            limits: self.create_limit_rows(),
            completions: self.create_completion_rows(),
            phases: self.create_phase_rows(),
            artifacts: self.create_artifact_rows(),
            artifact_limit_method: self.describe_artifact_limit(),
            time_shares: if has_own_period { self.create_time_share_rows() } else { Vec::new() },
            links: if has_own_period { self.create_link_rows() } else { Vec::new() },
            slowest: Subject::ALL.into_iter().flat_map(|subject| self.create_slowest_rows(subject)).collect(),
        }
    }

    fn get_histogram(&self, measure: Measure) -> &Histogram {
        self.data.get_histogram(self.scope, measure)
    }

    fn get_period_s(&self) -> f64 {
        (self.period.end - self.period.start).as_secs_f64()
    }
}
