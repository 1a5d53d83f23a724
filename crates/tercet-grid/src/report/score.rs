//! Assigns each operation to the histograms in which it is scored.

use std::{ops::Range, time::Duration};

use super::{
    breakdown::{Hardware, Subject, TimedOperation, list_artifact_phases},
    exposure::Exposure,
    histogram::Latency,
    summary::{Counter, Quantity, Scope, Summary},
};
use crate::{
    measure::{ArtifactDetails, Class},
    plan::NodeIndex,
};

/// An operation that has ended, or is known never to end.
#[derive(Clone, Copy)]
pub struct Operation {
    pub class: Class,
    pub scheduled: Duration,
    pub is_affected: bool,
}

/// Adds operations to a summary.
pub struct Scorer<'a> {
    pub exposure: &'a Exposure<'a>,
    pub hardware: Hardware,
    pub summary: Summary,
    pub scored_range: Range<Duration>,
    pub overloads: Vec<Range<Duration>>,
}

impl<'a> Scorer<'a> {
    pub fn new(exposure: &'a Exposure<'a>, hardware: Hardware) -> Self {
        let workload = &exposure.plan.workload;
        let (scored_range, overloads) = (workload.get_scored_range(), workload.list_overloads());
        Self { exposure, hardware, summary: Summary::default(), scored_range, overloads }
    }

    /// Records `latency` in every scope to which `operation` belongs.
    pub fn score_operation(&mut self, operation: Operation, quantity: Quantity, latency: Latency) {
        let Operation { class, scheduled, .. } = operation;
        if class.is_base() && matches!(quantity, Quantity::AllReady | Quantity::Call) {
            self.summary.record_latency(Scope::Second(scheduled.as_secs()), quantity, latency);
        }
        if !self.is_scored(operation) {
            return;
        }
        let plan = self.exposure.plan;
        let main_scope = self.find_main_scope(operation);
        let mut record_in = |scope| self.summary.record_latency(scope, quantity, latency);
        main_scope.into_iter().chain(find_class_scope(class, main_scope)).for_each(&mut record_in);
        match class {
            Class::Base | Class::Weighted(_) => {
                let steps = &plan.workload.steps;
                let step = steps.iter().rposition(|step| plan.workload.to_run_time(step.at_s) <= scheduled);
                step.filter(|_| !operation.is_affected).map(Scope::Step).into_iter().for_each(&mut record_in);
                let is_active =
                    |&index: &usize| (plan.faults[index].start..plan.faults[index].end).contains(&scheduled);
                let mut active_faults = (0..plan.faults.len()).filter(is_active).peekable();
                if active_faults.peek().is_some() {
                    record_in(Scope::DuringFaults);
                }
                for index in active_faults.filter(|_| quantity == Quantity::AllReady) {
                    record_in(Scope::Fault(index));
                    if !operation.is_affected {
                        record_in(Scope::UnaffectedInFault(index));
                    }
                }
            }
            Class::Resident(first_index) if !operation.is_affected => {
                for (index, stampede) in plan.stampedes.iter().enumerate() {
                    let end = stampede.start + Duration::from_secs_f64(stampede.spec.window_ms / 1e3 + 1.0);
                    let has_same_shard = stampede.shard == plan.stampedes[first_index as usize].shard;
                    if has_same_shard && (stampede.start..end).contains(&scheduled) {
                        record_in(Scope::ResidentsInStampede(index));
                    }
                }
            }
            _ => {}
        }
    }

    /// Adds a successful job to the breakdown.
    pub fn score_job_phases(&mut self, operation: Operation, job: TimedOperation) {
        let Some(scope) = self.find_breakdown_scope(operation) else { return };
        let (plan, breakdown) = (self.exposure.plan, &mut self.summary.breakdown);
        if let Scope::Stampede(index) = scope {
            breakdown.record_completions(
                scope,
                operation.scheduled.saturating_sub(plan.stampedes[index].start),
                &job.phases,
            );
        }
        breakdown.record_phases(plan, scope, Subject::Job, job);
    }

    /// Adds an artifact of `byte_count` bytes between `worker` and `host` to the breakdown.
    pub fn score_artifact_phases(
        &mut self,
        operation: Operation,
        nodes @ [worker, host]: [NodeIndex; 2],
        byte_count: u64,
        latency: Latency,
        details: Option<&ArtifactDetails>,
    ) {
        let Some(scope) = self.find_breakdown_scope(operation) else { return };
        if let Some(limit) = self.hardware.compute_artifact_limit(self.exposure.plan, nodes, byte_count) {
            for scope in std::iter::once(scope).chain(find_class_scope(operation.class, Some(scope))) {
                self.summary.breakdown.record_slowdown(scope, byte_count, latency, limit);
            }
        }
        if let (Some(latency), Some(details)) = (latency, details) {
            let subject = if details.is_upload { Subject::Upload } else { Subject::Download };
            let phases = list_artifact_phases(&details.recording.phases, latency);
            let transfer = TimedOperation { latency, phases, scheduler: None, worker, host: Some(host) };
            self.summary.breakdown.record_phases(self.exposure.plan, scope, subject, transfer);
        }
    }

    /// Adds `count` to `counter` if `time` is in the scored period.
    pub fn add_count(&mut self, time: Duration, counter: Counter, count: u64) {
        if self.scored_range.contains(&time) {
            self.summary.add_count(counter, count);
        }
    }

    /// A stampede starts in the scored period, but a transfer starts at its job's first result, which can be later.
    fn is_scored(&self, operation: Operation) -> bool {
        self.scored_range.contains(&operation.scheduled) || matches!(operation.class, Class::Stampede(_))
    }

    fn find_breakdown_scope(&self, operation: Operation) -> Option<Scope> {
        let scope = self.find_main_scope(operation).filter(|_| self.is_scored(operation));
        scope.filter(|scope| matches!(scope, Scope::Base | Scope::Affected | Scope::Stampede(_)))
    }

    /// Returns `None` during an overload and its recovery time, which are scored only by step.
    fn find_main_scope(&self, operation: Operation) -> Option<Scope> {
        let is_during = |overload: &Range<Duration>| {
            (overload.start..overload.end + self.exposure.recovery_time).contains(&operation.scheduled)
        };
        match operation.class {
            Class::Reissue => Some(Scope::Reissue),
            _ if operation.is_affected => Some(Scope::Affected),
            Class::Base | Class::Weighted(_) if self.overloads.iter().any(is_during) => None,
            Class::Base | Class::Weighted(_) => Some(Scope::Base),
            Class::Stampede(index) => Some(Scope::Stampede(index as usize)),
            Class::Resident(_) => Some(Scope::Residents),
            Class::Probe(_) => Some(Scope::Probe),
        }
    }
}

/// Returns the further scope of a scored base operation with a traffic class.
fn find_class_scope(class: Class, main_scope: Option<Scope>) -> Option<Scope> {
    let (Class::Weighted(index), Some(Scope::Base)) = (class, main_scope) else { return None };
    Some(Scope::Class(index as usize))
}
