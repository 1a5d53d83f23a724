//! The time of jobs and artifacts by phase.

use std::time::Duration;

use serde::Serialize;
use strum::VariantArray;

use super::{
    Context,
    data::{BreakdownData, Measure, Subject},
    slowest::TimedOperation,
};
use crate::{
    measure::{Phase, Phases, ReadyJob},
    plan::Plan,
    report::{histogram::Histogram, number::Number, summary::Scope},
};

/// The distribution of one phase over the successful operations of a subject.
#[derive(Debug, Serialize)]
pub struct PhaseRow {
    pub subject: Subject,
    /// `None` for the whole operation.
    pub phase: Option<Phase>,
    pub p50_ms: Number,
    pub p99_ms: Number,
    pub mean_ms: Number,
    /// The mean over the slowest 1% of jobs, or of a stampede's transfers.
    pub slowest_mean_ms: Number,
}

/// The times of one job on its scheduler's clock.
pub struct SchedulerTimes {
    pub scheduled: Duration,
    pub start: Duration,
    pub reply_arrival: Duration,
}

/// Adds the scheduler's phases to the worker's. Without `Phase::Reply`, they add up to the job's `all_ready` latency.
pub fn list_job_phases(scheduler: &SchedulerTimes, job: &ReadyJob, has_same_clock: bool) -> Phases {
    let (worker, mut phases) = (job.timing.times, *job.timing.phases);
    let worker_duration = phases.sum_durations();
    phases.add_duration(Phase::Lateness, scheduler.start.saturating_sub(scheduler.scheduled));
    phases.add_duration(Phase::Preparation, job.send_time.saturating_sub(scheduler.start));
    if has_same_clock {
        phases.add_duration(Phase::Delivery, worker.all_ready.saturating_sub(job.send_time + worker_duration));
        phases.add_duration(Phase::Reply, scheduler.reply_arrival.saturating_sub(worker.replied));
    } else {
        let time_at_worker = worker_duration + worker.replied.saturating_sub(worker.all_ready);
        phases.add_duration(
            Phase::DeliveryAndReply,
            scheduler.reply_arrival.saturating_sub(job.send_time + time_at_worker),
        );
    }
    phases
}

/// Returns the phases of an artifact that took `duration`. Its calls' time on the network and in the handler is a part
/// of the transfer.
pub fn list_artifact_phases(recorded: &Phases, duration: Duration) -> Phases {
    let is_wait = |(phase, _): &(Phase, _)| !matches!(phase, Phase::Network | Phase::Handler | Phase::Unknown);
    let mut phases: Phases = recorded.iter().filter(is_wait).collect();
    phases.add_remainder(Phase::Transfer, duration);
    phases
}

impl BreakdownData {
    pub fn record_phases(&mut self, plan: &Plan, scope: Scope, subject: Subject, operation: TimedOperation) {
        self.record_duration(scope, Measure::Total(subject), operation.latency);
        for (phase, duration) in operation.phases.iter() {
            self.record_duration(scope, Measure::Phase(subject, phase), duration);
        }
        // The slowest of other artifacts are just the largest.
        if subject == Subject::Job || matches!(scope, Scope::Stampede(_)) {
            self.slowest.entry((scope, subject)).or_default().record_operation(plan, operation);
        }
    }

    /// Records when a job that was scheduled `offset` after the start of its stampede had finished each phase.
    pub fn record_completions(&mut self, scope: Scope, offset: Duration, phases: &Phases) {
        let mut time = offset;
        for &phase in Phase::VARIANTS
            .iter()
            .filter(|phase| !matches!(phase, Phase::Source | Phase::Reader | Phase::Transfer | Phase::Reply))
        {
            time += phases.get_duration(phase);
            self.record_duration(scope, Measure::Completion(phase), time);
        }
    }
}

impl Context<'_> {
    /// Returns the phases that took time in any operation of `subject`, each with its durations in all of them.
    pub fn list_phase_histograms(&self, subject: Subject) -> Vec<(Phase, Histogram)> {
        let operation_count = self.get_histogram(Measure::Total(subject)).count_operations();
        let complete_histogram = |phase| {
            let mut histogram = self.data.histograms.get(&(self.scope, Measure::Phase(subject, phase)))?.clone();
            histogram.record_zeros(operation_count.saturating_sub(histogram.count_operations()));
            Some((phase, histogram))
        };
        Phase::VARIANTS.iter().copied().filter_map(complete_histogram).collect()
    }

    pub fn create_phase_rows(&self) -> Vec<PhaseRow> {
        let create_row = |subject, phase: Option<Phase>, histogram: &Histogram| {
            let slowest = self.list_slowest_operations(subject);
            let durations = slowest
                .iter()
                .map(|operation| phase.map_or(operation.latency, |phase| operation.phases.get_duration(phase)));
            let slowest_mean = durations.sum::<Duration>().checked_div(slowest.len() as u32);
            PhaseRow {
                subject,
                phase,
                p50_ms: Number(histogram.get_quantile_ms(0.5)),
                p99_ms: Number(histogram.get_quantile_ms(0.99)),
                mean_ms: Number(histogram.get_mean_ms()),
                slowest_mean_ms: Number::from_duration(slowest_mean),
            }
        };
        let mut rows = Vec::new();
        for subject in Subject::ALL {
            let totals = self.data.histograms.get(&(self.scope, Measure::Total(subject)));
            rows.extend(totals.map(|histogram| create_row(subject, None, histogram)));
            let phases = self.list_phase_histograms(subject);
            rows.extend(phases.iter().map(|(phase, histogram)| create_row(subject, Some(*phase), histogram)));
        }
        rows
    }
}
