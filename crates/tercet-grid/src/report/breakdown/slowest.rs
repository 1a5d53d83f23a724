//! Attributes the slowest 1% of jobs, and of a stampede's transfers, to phases and to machines or nodes.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    Context, Location,
    data::{BreakdownData, Measure, Subject},
    time_shares::TimeShares,
};
use crate::{
    measure::{Phase, Phases},
    plan::{NodeIndex, Plan, Role},
    report::{
        number::Number,
        summary::{Scope, merge_maps},
        verdict::compute_assignments_per_s,
    },
};

/// The most operations of one scope and subject that a summary keeps, at about 45 bytes each. It is 1% of 200,000.
const MAX_OPERATION_COUNT: usize = 2000;

/// Bounds the factor by which bursts and chance raise the number of base jobs.
const MAX_BURST_FACTOR: f64 = 3.0;

/// A successful job or transfer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedOperation {
    pub latency: Duration,
    pub phases: Phases,
    pub scheduler: Option<NodeIndex>,
    pub worker: NodeIndex,
    /// Of a job, the host of its slowest reference.
    pub host: Option<NodeIndex>,
}

impl TimedOperation {
    fn find_location(&self, plan: &Plan, role: Role) -> Option<Location> {
        let node = match role {
            Role::Scheduler => self.scheduler?,
            Role::Worker => self.worker,
            Role::Shard => self.host?,
        };
        Some(if plan.is_fleet() { Location::Machine(plan.get_machine(node)) } else { Location::Node(node) })
    }
}

/// The slowest operations of one scope and subject.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SlowOperations {
    operations: Vec<TimedOperation>,
    /// The number of all operations, slow or not, whose node of a role was at a location.
    counts: BTreeMap<(Role, Location), u64>,
}

impl SlowOperations {
    pub fn record_operation(&mut self, plan: &Plan, operation: TimedOperation) {
        for role in Role::ALL {
            if let Some(location) = operation.find_location(plan, role) {
                *self.counts.entry((role, location)).or_default() += 1;
            }
        }
        self.operations.push(operation);
    }

    /// Also sorts the operations, the slowest first, and keeps only `MAX_OPERATION_COUNT`.
    pub fn merge(&mut self, other: Self) {
        merge_maps(&mut self.counts, other.counts, |target, source| *target += source);
        self.operations.extend(other.operations);
        self.operations.sort_by_key(|operation| Reverse(operation.latency));
        self.operations.truncate(MAX_OPERATION_COUNT);
    }
}

impl BreakdownData {
    /// Drops the operations of this machine that are too fast to be among the slowest 1% of the whole run.
    pub fn shrink_slowest(&mut self, plan: &Plan) {
        for (&(scope, _), slowest) in &mut self.slowest {
            let max_total_count = match scope {
                Scope::Stampede(index) => plan.stampedes[index].spec.recipients.into(),
                _ => compute_assignments_per_s(plan) * plan.workload.duration_s * MAX_BURST_FACTOR,
            };
            slowest.operations.truncate((max_total_count / 100.0).ceil() as usize);
        }
    }
}

/// The slow operations in which `phase` exceeded its median by more than any other phase did.
#[derive(Debug, Serialize)]
pub struct SlowestRow {
    pub subject: Subject,
    pub phase: Phase,
    pub count: usize,
    /// The median duration of `phase` in these operations.
    pub phase_p50_ms: Number,
    /// One for each role that takes part in `phase`, the more overrepresented first.
    pub locations: Vec<SlowLocation>,
}

/// The location of a role that has the most operations of a [`SlowestRow`] beyond its share of all operations.
#[derive(Debug, Serialize)]
pub struct SlowLocation {
    pub role: Role,
    pub location: String,
    pub share_of_slow: f64,
    pub share_of_all: f64,
    pub time_shares: Option<TimeShares>,
}

impl SlowLocation {
    fn get_excess_share(&self) -> f64 {
        self.share_of_slow - self.share_of_all
    }
}

/// Returns the roles whose delay can lengthen `phase`.
fn list_roles(subject: Subject, phase: Phase) -> &'static [Role] {
    match (subject, phase) {
        (Subject::Job, Phase::Lateness | Phase::Preparation) => &[Role::Scheduler],
        (_, Phase::Delivery | Phase::DeliveryAndReply | Phase::Reply) => &[Role::Scheduler, Role::Worker],
        (_, Phase::Lateness | Phase::Worker)
        | (Subject::Download, Phase::Reader)
        | (Subject::Upload, Phase::Source) => &[Role::Worker],
        (_, Phase::Fence) => &[Role::Scheduler, Role::Shard],
        (_, Phase::HostQueue | Phase::Handler | Phase::Source | Phase::Reader) => &[Role::Shard],
        _ => &[Role::Shard, Role::Worker],
    }
}

impl Context<'_> {
    pub fn list_slowest_operations(&self, subject: Subject) -> &[TimedOperation] {
        let operations = self.data.slowest.get(&(self.scope, subject)).map_or(&[][..], |slow| &slow.operations);
        &operations[..operations.len().min(self.count_operations(subject).div_ceil(100) as usize)]
    }

    pub fn create_slowest_rows(&self, subject: Subject) -> Vec<SlowestRow> {
        // The reply is no part of a job's latency where it can be measured alone.
        let histograms = self.list_phase_histograms(subject).into_iter().filter(|&(phase, _)| phase != Phase::Reply);
        let medians = histograms.map(|(phase, histogram)| {
            (phase, Duration::from_secs_f64(histogram.get_quantile_ms(0.5).unwrap_or(0.0) / 1e3))
        });
        let medians: Vec<_> = medians.collect();
        let mut operations_by_phase = BTreeMap::<Phase, Vec<&TimedOperation>>::new();
        for operation in self.list_slowest_operations(subject) {
            let get_excess =
                |&&(phase, median): &&(Phase, Duration)| operation.phases.get_duration(phase).saturating_sub(median);
            if let Some(&(phase, _)) = medians.iter().max_by_key(get_excess) {
                operations_by_phase.entry(phase).or_default().push(operation);
            }
        }
        let rows =
            operations_by_phase.iter().map(|(&phase, operations)| self.create_slowest_row(subject, phase, operations));
        rows.sorted_by_key(|row| Reverse(row.count)).collect()
    }

    fn create_slowest_row(&self, subject: Subject, phase: Phase, operations: &[&TimedOperation]) -> SlowestRow {
        let durations = operations.iter().map(|operation| operation.phases.get_duration(phase));
        let phase_p50_ms = Number::from_duration(durations.sorted().nth(operations.len() / 2));
        let locations =
            list_roles(subject, phase).iter().filter_map(|&role| self.find_slow_location(subject, role, operations));
        let locations = locations.sorted_by(|left, right| right.get_excess_share().total_cmp(&left.get_excess_share()));
        SlowestRow { subject, phase, count: operations.len(), phase_p50_ms, locations: locations.collect() }
    }

    fn find_slow_location(&self, subject: Subject, role: Role, operations: &[&TimedOperation]) -> Option<SlowLocation> {
        let counts = &self.data.slowest[&(self.scope, subject)].counts;
        let locations = operations.iter().filter_map(|operation| operation.find_location(self.plan, role));
        let candidates = locations.sorted().dedup_with_count().map(|(count, location)| SlowLocation {
            role,
            location: location.format_name(self.plan),
            share_of_slow: count as f64 / operations.len() as f64,
            share_of_all: counts[&(role, location)] as f64 / self.count_operations(subject) as f64,
            time_shares: self.measure_time_shares(location),
        });
        candidates.max_by(|left, right| left.get_excess_share().total_cmp(&right.get_excess_share()))
    }

    fn count_operations(&self, subject: Subject) -> u64 {
        self.get_histogram(Measure::Total(subject)).count_operations()
    }
}
