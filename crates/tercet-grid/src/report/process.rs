//! Replays the measurement log of one process: pairs each start with its end, and scores the operation.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result};

use super::{
    breakdown::{SchedulerTimes, TimedOperation, list_job_phases},
    histogram::Latency,
    reclaim::Holdings,
    recovery::record_recovery_job,
    score::{Operation, Scorer},
    stampede::{StampedeJob, StampedeTransfer},
    summary::{Counter, Quantity, Scope},
};
use crate::{
    fault::Cause,
    measure::{
        ArtifactDetails, AssignmentOutcome, AssignmentStart, Class, Gauges, JobTiming, ReadyJob, Record, ReferenceStart,
    },
    plan::NodeIndex,
};

/// Scores the `records` of one process. Returns its node if the process finished in an orderly way.
pub fn score_process(scorer: &mut Scorer, records: Vec<Record>) -> Result<Option<NodeIndex>> {
    let mut records = records.into_iter();
    // A process can be killed before its first record.
    let Some(Record::Start { node, time: start_time }) = records.next() else { return Ok(None) };
    let mut process = Process::new(scorer, node, start_time);
    let mut is_finished = false;
    for record in records {
        is_finished = matches!(record, Record::Finish { .. });
        if is_finished {
            break;
        }
        process.apply_record(record)?;
    }
    let kill_time = process.scorer.exposure.find_kill_time(node, start_time).filter(|_| !is_finished);
    process.score_missing_results(kill_time)?;
    Ok(is_finished.then_some(node))
}

struct Process<'a, 'b> {
    scorer: &'a mut Scorer<'b>,
    node: NodeIndex,
    assignments: PendingOperations<Assignment>,
    references: Vec<Reference>,
    bursts: PendingOperations<Work>,
    artifacts: PendingOperations<(Work, Option<ArtifactDetails>)>,
    holdings: Holdings,
    previous_totals: Totals,
    /// Handoffs since `previous_totals`.
    handoff_count: u64,
}

struct Assignment {
    start: AssignmentStart,
    send_time: Duration,
}

struct Reference {
    start: ReferenceStart,
    receive_time: Duration,
    state: HandoffState,
}

#[derive(Clone, Copy, PartialEq)]
enum HandoffState {
    Pending,
    Confirmed { time: Duration, giver_kill_time: Option<Duration> },
    Failed { is_affected: bool },
}

/// A burst of `amount` unanswered calls, or an artifact of `amount` bytes.
#[derive(Clone, Copy)]
struct Work {
    reference: u32,
    scheduled: Duration,
    amount: u64,
}

/// The cumulative counters of a process at one time.
#[derive(Clone, Copy, Default)]
struct Totals {
    time: Duration,
    gauges: Gauges,
    payload_bytes: u64,
    unscored_call_count: u64,
}

impl<'a, 'b> Process<'a, 'b> {
    fn new(scorer: &'a mut Scorer<'b>, node: NodeIndex, time: Duration) -> Self {
        Self {
            scorer,
            node,
            assignments: PendingOperations::new(),
            references: Vec::new(),
            bursts: PendingOperations::new(),
            artifacts: PendingOperations::new(),
            holdings: Holdings::default(),
            previous_totals: Totals { time, ..Totals::default() },
            handoff_count: 0,
        }
    }

    fn apply_record(&mut self, record: Record) -> Result<()> {
        match record {
            Record::Assignment { start, time } => {
                self.handoff_count += start.hosts.len() as u64;
                self.scorer.summary.add_count(Counter::ReissuedJobs, (start.class == Class::Reissue).into());
                self.score_lateness(start.class, start.scheduled, time);
                self.assignments.insert(Assignment { start, send_time: time });
            }
            Record::AssignmentEnd { assignment, outcome, time } => {
                let assignment = self.assignments.remove(assignment)?;
                self.score_assignment(assignment, outcome, time);
            }
            Record::Reference { start, time } => {
                let confirmed = HandoffState::Confirmed { time, giver_kill_time: None };
                let state = if start.givers.is_empty() { confirmed } else { HandoffState::Pending };
                self.references.push(Reference { start, receive_time: time, state });
            }
            Record::Settle { reference, is_confirmed, time } => self.score_handoff(reference, is_confirmed, time)?,
            Record::LostGift { start, recipient, send_time, time } => {
                let nodes = [&[recipient, start.host], start.givers.as_slice()].concat();
                let is_affected = self.scorer.exposure.is_affected(&nodes, &(send_time..time));
                let operation = Operation { class: start.class, scheduled: send_time, is_affected };
                self.scorer.score_operation(operation, Quantity::Handoff, None);
            }
            Record::Burst { reference, call_count, scheduled, lateness_us } => {
                let class = self.get_reference(reference)?.start.class;
                self.score_lateness(class, scheduled, scheduled + Duration::from_micros(lateness_us));
                self.bursts.insert(Work { reference, scheduled, amount: call_count.into() });
            }
            Record::CallEnd { burst: id, is_success, elapsed_us, service_us } => {
                let burst = self.bursts.remove(id)?;
                if burst.amount > 1 {
                    self.bursts.operations.insert(id, Work { amount: burst.amount - 1, ..burst });
                }
                let latency = is_success.then(|| Duration::from_micros(elapsed_us.saturating_sub(service_us)));
                self.score_call(burst, burst.scheduled + Duration::from_micros(elapsed_us), latency)?;
            }
            Record::Artifact { reference, bytes, scheduled } => {
                self.artifacts.insert((Work { reference, scheduled, amount: bytes }, None));
            }
            Record::ArtifactDetails { artifact: id, details } => {
                let (artifact, _) = self.artifacts.remove(id)?;
                self.artifacts.operations.insert(id, (artifact, Some(details)));
            }
            Record::ArtifactEnd { artifact, is_success, time } => {
                let (artifact, details) = self.artifacts.remove(artifact)?;
                self.score_artifact(artifact, details, time, is_success)?;
            }
            Record::Object { object, host, event, time } => {
                self.holdings.apply_event(&mut self.scorer.summary, (host, object), event, time);
            }
            Record::FailedJob => self.scorer.summary.add_count(Counter::FailedJobs, 1),
            Record::ReissueEnd { failed, failure_time, is_ready, time } => {
                self.score_reissue(failed, failure_time, is_ready.then_some(time));
            }
            Record::BrokenReference => self.scorer.summary.add_count(Counter::BrokenReferences, 1),
            Record::ResumedArtifact => self.scorer.summary.add_count(Counter::ResumedArtifacts, 1),
            Record::BlobBytes { stampede, sent_bytes, foreign_rack_bytes } => {
                let (summary, index) = (&mut self.scorer.summary, stampede as usize);
                summary.add_count(Counter::BlobSentBytes(index, self.node), sent_bytes);
                summary.add_count(Counter::BlobForeignRackBytes(index, self.node), foreign_rack_bytes);
            }
            Record::Probe(probe) => self.scorer.summary.probes.push(probe),
            Record::Gauges { gauges, payload_bytes, unscored_call_count, time } => {
                self.score_totals(Totals { time, gauges, payload_bytes, unscored_call_count });
            }
            Record::WrongAnswer(description) => {
                self.scorer.summary.violations.push(format!("node {} got a wrong answer: {description}", self.node));
            }
            Record::Start { .. } | Record::Finish { .. } => {}
        }
        Ok(())
    }

    /// Scores every operation that has no end record as a failure that lasted until its deadline.
    fn score_missing_results(mut self, kill_time: Option<Duration>) -> Result<()> {
        let workload = &self.scorer.exposure.plan.workload;
        let deadline = Duration::from_secs_f64(workload.calls.deadline_s);
        for assignment in self.assignments.take_all() {
            let end = assignment.send_time + deadline;
            self.score_assignment(assignment, AssignmentOutcome::Unanswered, end);
        }
        for index in 0..self.references.len() {
            self.score_handoff(index as u32, false, self.references[index].receive_time + deadline)?;
        }
        for burst in self.bursts.take_all() {
            (0..burst.amount).try_for_each(|_| self.score_call(burst, burst.scheduled + deadline, None))?;
        }
        for (artifact, details) in self.artifacts.take_all() {
            self.score_artifact(artifact, details, kill_time.unwrap_or(artifact.scheduled + deadline), false)?;
        }
        self.holdings.end_process(&mut self.scorer.summary, kill_time);
        Ok(())
    }

    fn score_lateness(&mut self, class: Class, scheduled: Duration, start_time: Duration) {
        let is_affected = self.scorer.exposure.is_affected(&[self.node], &(scheduled..start_time));
        let lateness = start_time.saturating_sub(scheduled);
        self.scorer.score_operation(Operation { class, scheduled, is_affected }, Quantity::Lateness, Some(lateness));
    }

    fn score_assignment(&mut self, assignment: Assignment, outcome: AssignmentOutcome, end: Duration) {
        let AssignmentStart { class, scheduled, worker, hosts } = assignment.start;
        let (exposure, life) = (self.scorer.exposure, scheduled..end);
        let has_same_clock = exposure.plan.get_machine(worker) == exposure.plan.get_machine(self.node);
        let [first_result, all_ready] = match outcome {
            AssignmentOutcome::Ready(ReadyJob { timing: JobTiming { times, .. }, .. })
            | AssignmentOutcome::ReadyWithoutPhases(times) => {
                // Another machine's clock is used only for intervals. Taking the reply to arrive at the instant at
                // which it was sent adds its transit time to the latency, so the result is an upper bound.
                let reply_time = if has_same_clock { times.replied } else { end };
                let measure_latency =
                    |time: Duration| Some((reply_time + time).saturating_sub(times.replied + scheduled));
                [times.first_result, times.all_ready].map(measure_latency)
            }
            AssignmentOutcome::Failed | AssignmentOutcome::Unanswered => [None, None],
        };
        let nodes = [&[self.node, worker], hosts.as_slice()].concat();
        let operation = Operation { class, scheduled, is_affected: exposure.is_affected(&nodes, &life) };
        self.scorer.score_operation(operation, Quantity::FirstResult, first_result);
        self.scorer.score_operation(operation, Quantity::AllReady, all_ready);
        if let (AssignmentOutcome::Ready(job), Some(latency)) = (&outcome, all_ready) {
            let times = SchedulerTimes { scheduled, start: assignment.send_time, reply_arrival: end };
            let (phases, host) = (list_job_phases(&times, job, has_same_clock), job.timing.slowest_host);
            self.scorer.score_job_phases(
                operation,
                TimedOperation { latency, phases, scheduler: Some(self.node), worker, host },
            );
        }
        if let Class::Stampede(index) = class {
            let offset = scheduled.saturating_sub(exposure.plan.stampedes[index as usize].start);
            let (first_result, is_affected) = (Some(first_result), operation.is_affected);
            let part = StampedeJob { offset, first_result, transfers: Vec::new(), is_affected };
            self.scorer.summary.record_stampede_job(index, worker, part);
        }
        if matches!(outcome, AssignmentOutcome::Unanswered) {
            // The worker, which scores its own handoffs, may never have received these.
            hosts.iter().for_each(|_| self.scorer.score_operation(operation, Quantity::Handoff, None));
        }
        if class.is_base() {
            record_recovery_job(self.scorer, &nodes, &life, all_ready);
        }
    }

    fn score_reissue(&mut self, failed: AssignmentStart, failure_time: Duration, ready_time: Option<Duration>) {
        let nodes = [&[self.node, failed.worker], failed.hosts.as_slice()].concat();
        let fault = self.scorer.exposure.find_latest_fault(&nodes, &(failed.scheduled..failure_time));
        let start = fault.map_or(failure_time, |fault| fault.start.max(failed.scheduled));
        let latency = ready_time.map(|time| time.saturating_sub(start));
        self.scorer.summary.record_latency(Scope::Reissue, Quantity::ReissueReady, latency);
        if let Some(&Cause::Fault(index)) = fault.map(|fault| &fault.cause) {
            self.scorer.summary.record_latency(Scope::Fault(index), Quantity::ReissueReady, latency);
        }
    }

    fn score_handoff(&mut self, id: u32, is_confirmed: bool, time: Duration) -> Result<()> {
        let (exposure, reference) = (self.scorer.exposure, self.get_reference(id)?);
        if reference.state != HandoffState::Pending {
            return Ok(());
        }
        let operation = self.classify_work(reference, reference.receive_time, time, is_confirmed);
        let giver_kill_time = reference.start.givers.last().and_then(|&giver| exposure.find_kill_time(giver, time));
        self.references[id as usize].state = match is_confirmed {
            true => HandoffState::Confirmed { time, giver_kill_time },
            false => HandoffState::Failed { is_affected: operation.is_affected },
        };
        let latency = is_confirmed.then(|| time.saturating_sub(operation.scheduled));
        self.scorer.score_operation(operation, Quantity::Handoff, latency);
        self.scorer.add_count(operation.scheduled, Counter::Handoffs, is_confirmed.into());
        Ok(())
    }

    fn score_call(&mut self, burst: Work, end: Duration, latency: Latency) -> Result<()> {
        let reference = self.get_reference(burst.reference)?;
        let operation = self.classify_work(reference, burst.scheduled, end, latency.is_some());
        if let HandoffState::Confirmed { time, giver_kill_time: Some(kill_time) } = reference.state
            && burst.scheduled >= time.max(self.scorer.scored_range.start)
            && !self.is_session_affected(reference, burst.scheduled, end, latency.is_some())
        {
            let scope = if end < kill_time { Scope::BeforeGiverKill } else { Scope::AfterGiverKill };
            self.scorer.summary.record_latency(scope, Quantity::Call, latency);
        }
        self.scorer.score_operation(operation, Quantity::Call, latency);
        self.scorer.add_count(end, Counter::Calls, latency.is_some().into());
        Ok(())
    }

    fn score_artifact(
        &mut self,
        artifact: Work,
        details: Option<ArtifactDetails>,
        end: Duration,
        is_success: bool,
    ) -> Result<()> {
        let reference = self.get_reference(artifact.reference)?;
        let (operation, host) =
            (self.classify_work(reference, artifact.scheduled, end, is_success), reference.start.host);
        let latency = is_success.then(|| end.saturating_sub(artifact.scheduled));
        self.scorer.score_operation(operation, Quantity::Artifact, latency);
        self.scorer.score_artifact_phases(operation, [self.node, host], artifact.amount, latency, details.as_ref());
        if let Class::Stampede(index) = operation.class {
            let (is_upload, progress_ms) =
                details.map(|details| (details.is_upload, details.recording.progress_ms)).unzip();
            let progress_ms = progress_ms.unwrap_or_default();
            let transfers = vec![StampedeTransfer { latency, byte_count: artifact.amount, is_upload, progress_ms }];
            let part = StampedeJob { transfers, is_affected: operation.is_affected, ..StampedeJob::default() };
            self.scorer.summary.record_stampede_job(index, self.node, part);
        }
        self.scorer.add_count(end, Counter::ArtifactBytes, if is_success { artifact.amount } else { 0 });
        Ok(())
    }

    /// Describes a handoff of `reference`, or a call or an artifact on it.
    fn classify_work(&self, reference: &Reference, scheduled: Duration, end: Duration, is_success: bool) -> Operation {
        let givers = reference.start.givers.as_slice();
        let is_giver_affected = match reference.state {
            HandoffState::Failed { is_affected } => is_affected,
            HandoffState::Confirmed { time, .. } if time <= scheduled => {
                self.scorer.exposure.is_affected(&givers[givers.len().saturating_sub(1)..], &(scheduled..end))
            }
            // Until it is confirmed, a gift depends on the whole chain of givers.
            _ => self.scorer.exposure.is_affected(givers, &(reference.receive_time.min(scheduled)..end)),
        };
        let is_affected = is_giver_affected || self.is_session_affected(reference, scheduled, end, is_success);
        Operation { class: reference.start.class, scheduled, is_affected }
    }

    /// Returns whether the holder or the host of `reference` is affected, or an earlier fault explains a failure.
    fn is_session_affected(&self, reference: &Reference, scheduled: Duration, end: Duration, is_success: bool) -> bool {
        let (exposure, nodes) = (self.scorer.exposure, [self.node, reference.start.host]);
        exposure.is_affected(&nodes, &(scheduled..end))
            || !is_success && exposure.has_lost_session(&nodes, &(reference.receive_time..end))
    }

    fn score_totals(&mut self, totals: Totals) {
        let previous = std::mem::replace(&mut self.previous_totals, totals);
        let (plan, start) = (self.scorer.exposure.plan, previous.time);
        // A node records gauges at its first activity in each second, so the increase belongs to the earlier second.
        let traffic_bytes = totals.gauges.socket_bytes.saturating_sub(previous.gauges.socket_bytes);
        let (usage, role) = (&mut self.scorer.summary.usage, plan.get_role(self.node));
        usage.entry((role, start.as_secs())).or_default().traffic_bytes += traffic_bytes;
        for second in start.as_secs()..totals.time.as_secs() {
            usage.entry((role, second)).or_default().peer_count += previous.gauges.peer_count;
        }
        self.scorer.add_count(start, Counter::Calls, totals.unscored_call_count - previous.unscored_call_count);
        if plan.schedulers.contains(&self.node) {
            let overhead_bytes = traffic_bytes.saturating_sub(totals.payload_bytes - previous.payload_bytes);
            self.scorer.add_count(start, Counter::SchedulerBytes, overhead_bytes);
            self.scorer.add_count(start, Counter::SchedulerHandoffs, std::mem::take(&mut self.handoff_count));
        }
    }

    fn get_reference(&self, id: u32) -> Result<&Reference> {
        self.references.get(id as usize).with_context(|| format!("reference {id} is used before its start record"))
    }
}

/// Operations of one type that have started and not ended.
struct PendingOperations<T> {
    operations: HashMap<u32, T>,
    next_id: u32,
}

impl<T> PendingOperations<T> {
    fn new() -> Self {
        Self { operations: HashMap::new(), next_id: 0 }
    }

    fn insert(&mut self, operation: T) {
        self.operations.insert(self.next_id, operation);
        self.next_id += 1;
    }

    fn remove(&mut self, id: u32) -> Result<T> {
        self.operations.remove(&id).with_context(|| format!("operation {id} ends, but is not in progress"))
    }

    fn take_all(&mut self) -> Vec<T> {
        self.operations.drain().map(|(_, operation)| operation).collect()
    }
}
