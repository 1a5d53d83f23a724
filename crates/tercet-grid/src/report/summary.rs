//! The scored measurements of some processes. Summaries merge, so each machine of a fleet hands in only its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    breakdown::BreakdownData,
    failures::Failures,
    histogram::{Histogram, Latency},
    reclaim::ObjectLife,
    recovery::{Disturbance, RecoveryJob},
    stampede::StampedeJob,
    usage::Usage,
};
use crate::{
    measure::Probe,
    plan::{NodeIndex, Role},
};

/// The most messages of each kind that a summary keeps.
const MAX_MESSAGES: usize = 100;

/// What a histogram measures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Quantity {
    AllReady,
    FirstResult,
    /// From the assignment of a stampede's job until its download and its upload have ended.
    TransferEnd,
    /// From the receipt of a gift until its confirmation.
    Handoff,
    Call,
    Artifact,
    /// From the scheduled time of an assignment or a burst until the driver started it.
    Lateness,
    RoundTrip,
    /// From the start of a fault, or of the job if that is later, until the job's reissue is ready.
    ReissueReady,
}

/// Which operations a histogram holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scope {
    /// The operations to which the latency and success limits apply.
    Base,
    Affected,
    Reissue,
    Step(usize),
    Stampede(usize),
    Residents,
    /// Residents' calls from the start of a stampede until a second after its window.
    ResidentsInStampede(usize),
    Probe,
    /// Calls on a confirmed reference before its giver was killed.
    BeforeGiverKill,
    /// Calls on a confirmed reference after its giver was killed.
    AfterGiverKill,
    /// Base operations, affected or not, that were scheduled while any planned fault was active.
    DuringFaults,
    /// Base jobs, affected or not, that were scheduled during one planned fault.
    Fault(usize),
    /// Base operations, affected or not, that were scheduled in one second of run time.
    Second(u64),
    /// Unaffected base jobs that were scheduled during one planned fault.
    UnaffectedInFault(usize),
    /// The part of `Base` that belongs to the `[[class]]` with this index.
    Class(usize),
}

/// A total over the scored period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counter {
    /// Calls of any kind that returned a result.
    Calls,
    /// Confirmed handoffs of any kind.
    Handoffs,
    ArtifactBytes,
    /// The base schedulers' traffic less application payloads.
    SchedulerBytes,
    /// The handoffs made during the intervals that `SchedulerBytes` covers.
    SchedulerHandoffs,
    /// The packets, connections or flows to which a network fault applied.
    FaultEffects(usize),
    /// Jobs that failed in their last reissue.
    FailedJobs,
    /// The fields of [`crate::fault::LinkCounters`], over the whole run.
    LinkBytes,
    LinkPackets,
    LinkDroppedPackets,
    LinkLatePackets,
    /// Assignments that replace a failed job, over the whole run.
    ReissuedJobs,
    /// Over the whole run.
    BrokenReferences,
    /// The bytes of a stampede's blob that a node sent, by stampede index.
    BlobSentBytes(usize, NodeIndex),
    /// The bytes of a stampede's blob that a node received from outside its rack, by stampede index.
    BlobForeignRackBytes(usize, NodeIndex),
    /// Over the whole run.
    ResumedArtifacts,
}

/// Everything that the report needs to know about a set of processes, apart from their histories.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub process_count: u32,
    pub histograms: BTreeMap<(Scope, Quantity), Histogram>,
    pub counters: BTreeMap<Counter, u64>,
    /// By role and second of run time.
    pub usage: BTreeMap<(Role, u64), Usage>,
    /// The peak memory growth of the shard of each stampede.
    pub stampede_growth_bytes: Vec<u64>,
    /// By stampede index and worker.
    pub stampede_jobs: BTreeMap<(usize, NodeIndex), StampedeJob>,
    pub recovery_jobs: BTreeMap<Disturbance, Vec<RecoveryJob>>,
    /// Fresh objects, by host and ID.
    pub objects: BTreeMap<(NodeIndex, u64), ObjectLife>,
    pub probes: Vec<Probe>,
    /// Wrong answers and unexpected exits.
    pub violations: Vec<String>,
    pub void_reasons: Vec<String>,
    pub breakdown: BreakdownData,
    pub failures: Failures,
}

impl Summary {
    pub fn record_latency(&mut self, scope: Scope, quantity: Quantity, latency: Latency) {
        self.histograms.entry((scope, quantity)).or_default().record(latency);
    }

    pub fn get_histogram(&self, scope: Scope, quantity: Quantity) -> &Histogram {
        self.histograms.get(&(scope, quantity)).unwrap_or(Histogram::EMPTY)
    }

    pub fn add_count(&mut self, counter: Counter, count: u64) {
        *self.counters.entry(counter).or_default() += count;
    }

    pub fn get_count(&self, counter: Counter) -> u64 {
        self.counters.get(&counter).copied().unwrap_or(0)
    }

    /// Returns the summary of the processes of both `self` and `other`.
    pub fn merge(mut self, other: Self) -> Self {
        self.process_count += other.process_count;
        merge_maps(&mut self.histograms, other.histograms, |target, source| target.merge(&source));
        merge_maps(&mut self.counters, other.counters, |target, source| *target += source);
        merge_maps(&mut self.usage, other.usage, Usage::merge);
        merge_maps(&mut self.stampede_jobs, other.stampede_jobs, StampedeJob::merge);
        merge_maps(&mut self.recovery_jobs, other.recovery_jobs, Extend::extend);
        merge_maps(&mut self.objects, other.objects, ObjectLife::merge);
        self.stampede_growth_bytes.extend(other.stampede_growth_bytes);
        self.breakdown.merge(other.breakdown);
        self.failures.merge(other.failures);
        self.probes.extend(other.probes);
        for (target, source) in [(&mut self.violations, other.violations), (&mut self.void_reasons, other.void_reasons)]
        {
            target.extend(source);
            target.truncate(MAX_MESSAGES);
        }
        self
    }
}

pub fn merge_maps<K: Ord, V: Default>(target: &mut BTreeMap<K, V>, source: BTreeMap<K, V>, merge: impl Fn(&mut V, V)) {
    for (key, value) in source {
        merge(target.entry(key).or_default(), value);
    }
}
