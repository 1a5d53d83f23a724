//! Decides which operations faults and misbehaving nodes have affected.

use std::{ops::Range, time::Duration};

use anyhow::Result;

use crate::{
    fault::{Cause, FaultRecord},
    plan::{NodeIndex, Plan},
    workload::{FaultKind, Limit, Workload},
};

/// The time after a fault that is left out of the limits if `[pass]` has no `recovery_s`.
const DEFAULT_RECOVERY_TIME: Duration = Duration::from_secs(5);

/// The faults of a run, indexed by node.
pub struct Exposure<'a> {
    pub plan: &'a Plan,
    /// The time after a fault or an overload that is left out of the limits.
    pub recovery_time: Duration,
    lease_duration: Duration,
    /// In order of start.
    faults_by_node: Vec<Vec<&'a FaultRecord>>,
}

impl<'a> Exposure<'a> {
    pub fn new(plan: &'a Plan, faults: &'a [FaultRecord]) -> Result<Self> {
        let mut faults: Vec<_> = faults.iter().collect();
        // A process that ends by itself excuses nothing.
        faults.retain(|fault| !matches!(fault.cause, Cause::UnexpectedExit(_)));
        faults.sort_by_key(|fault| fault.start);
        let mut faults_by_node = vec![Vec::new(); plan.get_node_count() as usize];
        for fault in faults {
            // `kill_giver` waits for a gift. For a local node, the log also has the kill that really occurred, if any.
            let is_estimate = fault.kind == FaultKind::KillGiver && is_planned_record(plan, fault);
            let nodes =
                fault.nodes.iter().filter(|&&node| !is_estimate || plan.get_machine(node) != plan.machine_index);
            nodes.for_each(|&node| faults_by_node[node as usize].push(fault));
        }
        let recovery_time = get_recovery_time(&plan.workload);
        let lease_duration = plan.workload.override_config(tercet::Config::default())?.lease_duration;
        Ok(Self { plan, recovery_time, lease_duration, faults_by_node })
    }

    /// Returns whether one of `nodes` misbehaves, or is the target of a fault during `life` or the recovery time before.
    pub fn is_affected(&self, nodes: &[NodeIndex], life: &Range<Duration>) -> bool {
        self.has_misbehaving_node(nodes) || self.list_overlapping_faults(nodes, life).next().is_some()
    }

    /// Returns whether an operation would be affected even without the faults of `cause`.
    pub fn is_affected_without(&self, nodes: &[NodeIndex], life: &Range<Duration>, cause: &Cause) -> bool {
        self.has_misbehaving_node(nodes) || self.list_overlapping_faults(nodes, life).any(|fault| fault.cause != *cause)
    }

    /// Returns whether a fault during `life` can have ended the session between `nodes`.
    pub fn has_lost_session(&self, nodes: &[NodeIndex], life: &Range<Duration>) -> bool {
        self.list_overlapping_faults(nodes, life).any(|fault| match fault.kind {
            FaultKind::Pause => fault.end >= fault.start + self.lease_duration,
            // The last renewal can precede the cut by a part of the lease.
            FaultKind::Cut => fault.end >= fault.start + self.lease_duration / 2,
            kind => is_kill(kind),
        })
    }

    /// Returns the last fault to start that affects `nodes` during `life`.
    pub fn find_latest_fault(&self, nodes: &[NodeIndex], life: &Range<Duration>) -> Option<&'a FaultRecord> {
        self.list_overlapping_faults(nodes, life).max_by_key(|fault| fault.start)
    }

    /// Returns when `node` was next killed, from `time` on.
    pub fn find_kill_time(&self, node: NodeIndex, time: Duration) -> Option<Duration> {
        self.list_faults(&[node]).find(|fault| is_kill(fault.kind) && fault.start >= time).map(|fault| fault.start)
    }

    /// Returns whether a fault excuses `node` from finishing in an orderly way.
    pub fn is_down_at_end(&self, node: NodeIndex) -> bool {
        let drain = self.plan.workload.get_scored_range().end..Duration::MAX;
        self.list_overlapping_faults(&[node], &drain).any(|fault| is_kill(fault.kind) || fault.kind == FaultKind::Pause)
    }

    /// Returns the faults that target `nodes`. A fault appears once for each of its targets.
    pub fn list_faults(&self, nodes: &[NodeIndex]) -> impl Iterator<Item = &'a FaultRecord> {
        nodes.iter().flat_map(|&node| &self.faults_by_node[node as usize]).copied()
    }

    fn list_overlapping_faults(
        &self,
        nodes: &[NodeIndex],
        life: &Range<Duration>,
    ) -> impl Iterator<Item = &'a FaultRecord> {
        self.list_faults(nodes).filter(|fault| fault.start <= life.end && life.start <= fault.end + self.recovery_time)
    }

    fn has_misbehaving_node(&self, nodes: &[NodeIndex]) -> bool {
        nodes.iter().any(|&node| self.plan.get_behavior(node).is_some())
    }
}

/// Returns the time after a fault or an overload that is left out of the limits.
pub fn get_recovery_time(workload: &Workload) -> Duration {
    match workload.pass.get("recovery_s") {
        Some(&Limit::Value(seconds)) => Duration::from_secs_f64(seconds.clamp(0.0, workload.duration_s)),
        _ => DEFAULT_RECOVERY_TIME,
    }
}

fn is_planned_record(plan: &Plan, record: &FaultRecord) -> bool {
    let Cause::Fault(index) = record.cause else { return false };
    !plan.faults[index].spec.external && plan.faults[index].start == record.start
}

fn is_kill(kind: FaultKind) -> bool {
    use FaultKind::*;
    matches!(kind, KillRestart | PowerLoss | RollingRestart | SwapAddresses | KillGiver)
}
