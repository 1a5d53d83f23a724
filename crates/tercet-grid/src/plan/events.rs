//! Draws the nodes of behaviors, stampedes, probes and faults.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::{AddressChange, NodeIndex, Plan, Role};
use crate::workload::{Fault, FaultKind, Probe, ProbeKind, RestartMode, Stampede, Target, count_share};

/// A stampede and its nodes. Stampedes with one label have the same `shard` and `residents`.
#[derive(Clone, Debug)]
pub struct PlannedStampede {
    pub spec: Stampede,
    pub start: Duration,
    pub shard: NodeIndex,
    /// Well-behaved base workers that are not recipients, and extra workers where those are too few.
    pub residents: Vec<NodeIndex>,
    /// Distinct base workers, in random order.
    pub recipients: Vec<NodeIndex>,
    /// Base schedulers.
    pub givers: Vec<NodeIndex>,
}

/// One pair of a probe. All its nodes are extra nodes.
#[derive(Clone, Debug)]
pub struct PlannedProbe {
    pub spec: Probe,
    pub start: Duration,
    pub worker: NodeIndex,
    pub shard: NodeIndex,
    /// The giver of a `volume_pair`.
    pub scheduler: Option<NodeIndex>,
}

/// A fault and its nodes, each list in ascending order.
#[derive(Clone, Debug)]
pub struct PlannedFault {
    pub spec: Fault,
    pub start: Duration,
    pub end: Duration,
    pub targets: Vec<NodeIndex>,
    /// The other end of a network fault; empty for a process fault.
    pub peers: Vec<NodeIndex>,
}

impl Plan {
    pub(super) fn assign_behaviors(&mut self) -> Result<()> {
        let mut workers = self.shuffle_nodes(self.workers.clone(), "behaviors", 0);
        for (index, recipients) in self.workload.recipients.iter().enumerate() {
            let count = count_share(recipients.share, self.workers.len());
            let remaining_count = workers.len().checked_sub(count).with_context(|| {
                format!(
                    "in recipients[{index}]: `share` = {} needs {count} workers, but {} remain",
                    recipients.share,
                    workers.len()
                )
            })?;
            let behavior = u8::try_from(index).context("a workload can have at most 256 [[recipients]] tables")?;
            for worker in workers.drain(remaining_count..) {
                self.nodes[worker as usize].behavior = Some(behavior);
            }
        }
        Ok(())
    }

    pub(super) fn add_stampedes(&mut self) -> Result<()> {
        for (spec, index) in self.workload.stampedes.clone().into_iter().zip(0..) {
            for (key, count, limit_key, limit) in [
                ("recipients", spec.recipients, "workers", self.scale.workers),
                ("givers", spec.givers, "schedulers", self.scale.schedulers),
            ] {
                ensure!(count <= limit, "in stampede[{index}]: `{key}` is {count}, but `{limit_key}` is {limit}");
            }
            let (shard, residents) = match self.stampedes.iter().find(|earlier| earlier.spec.shard == spec.shard) {
                Some(earlier) => (earlier.shard, earlier.residents.clone()),
                None => (self.add_nodes(Role::Shard, 1).start, self.add_residents(&spec, index)),
            };
            let candidates = self.workers.clone().filter(|worker| residents.binary_search(worker).is_err());
            let recipients = self.shuffle_nodes(candidates, "recipients", index)[..spec.recipients as usize].to_vec();
            let givers = self.shuffle_nodes(self.schedulers.clone(), "givers", index)[..spec.givers as usize].to_vec();
            let start = self.workload.to_run_time(spec.at_s);
            self.stampedes.push(PlannedStampede { spec, start, shard, residents, recipients, givers });
        }
        Ok(())
    }

    /// Returns the residents of the shard of `spec`, in ascending order.
    fn add_residents(&mut self, spec: &Stampede, stampede_index: u64) -> Vec<NodeIndex> {
        let stampedes = self.workload.stampedes.iter().filter(|stampede| stampede.shard == spec.shard);
        let recipient_count = stampedes.map(|stampede| stampede.recipients).max().unwrap_or(0);
        let spare_count = self.scale.workers.saturating_sub(recipient_count) as usize;
        let candidates = self.workers.clone().filter(|&worker| self.get_behavior(worker).is_none());
        let mut residents = self.shuffle_nodes(candidates, "residents", stampede_index);
        residents.truncate(spare_count.min(spec.residents as usize));
        residents.extend(self.add_nodes(Role::Worker, spec.residents - residents.len() as u32));
        residents.sort_unstable();
        residents
    }

    pub(super) fn add_probes(&mut self) {
        for spec in self.workload.probes.clone() {
            for _ in 0..spec.pairs {
                let probe = PlannedProbe {
                    start: self.workload.to_run_time(spec.at_s),
                    worker: self.add_nodes(Role::Worker, 1).start,
                    shard: self.add_nodes(Role::Shard, 1).start,
                    scheduler: (spec.kind == ProbeKind::VolumePair).then(|| self.add_nodes(Role::Scheduler, 1).start),
                    spec: spec.clone(),
                };
                self.probes.push(probe);
            }
        }
    }

    /// Returns whether a planned restart needs `node` to have a state directory.
    pub fn has_planned_restart(&self, node: NodeIndex) -> bool {
        let is_planned = |fault: &PlannedFault| fault.spec.mode.is_some_and(|mode| mode != RestartMode::Drain);
        self.faults.iter().any(|fault| is_planned(fault) && fault.targets.contains(&node))
    }

    pub(super) fn add_faults(&mut self) -> Result<()> {
        let mut specs: Vec<_> = self.workload.faults.clone().into_iter().zip(0..).collect();
        specs.sort_by(|(left, _), (right, _)| left.at_s.total_cmp(&right.at_s));
        for (spec, index) in specs {
            self.add_fault(spec, index).with_context(|| format!("in fault[{index}]"))?;
        }
        self.faults.sort_by_key(|fault| fault.start);
        Ok(())
    }

    fn add_fault(&mut self, spec: Fault, index: u64) -> Result<()> {
        let targets = self.draw_targets(&spec, index)?;
        let start = self.workload.to_run_time(spec.at_s);
        let end = start + Duration::from_secs_f64(spec.length_s);
        if spec.kind == FaultKind::RollingRestart {
            // These are the earliest ends. The target's launcher logs when the successor really served.
            let end = if spec.mode == Some(RestartMode::TakeOver) { start } else { end };
            for (&target, position) in targets.iter().zip(0..) {
                let delay = Duration::from_secs_f64(spec.every_s.unwrap_or_default()) * position;
                let (start, end) = (start + delay, end + delay);
                let count = targets.len();
                if start >= self.workload.get_scored_range().end {
                    self.warnings
                        .push(format!("in fault[{index}]: only {position} of {count} restarts fit in `duration_s`"));
                    break;
                }
                self.faults.push(PlannedFault {
                    spec: spec.clone(),
                    start,
                    end,
                    targets: vec![target],
                    peers: Vec::new(),
                });
            }
            return Ok(());
        }
        if spec.kind == FaultKind::SwapAddresses {
            self.rotate_addresses(&targets, start)?;
        }
        let peers = if spec.kind.needs_namespace() { self.list_peers(&spec, start) } else { Vec::new() };
        self.faults.push(PlannedFault { spec, start, end, targets, peers });
        Ok(())
    }

    fn draw_targets(&self, spec: &Fault, fault_index: u64) -> Result<Vec<NodeIndex>> {
        let mut targets = self.list_nodes(&spec.target, self.workload.to_run_time(spec.at_s));
        ensure!(!targets.is_empty(), "`target` is {:?}, which has no node at this scale", spec.target);
        if let Some(machines) = &spec.machines {
            let count = self.machines.len();
            ensure!(
                machines.iter().all(|&index| index < count),
                "`machines` is {machines:?}; expected indexes below {count}"
            );
            targets.retain(|&node| machines.contains(&self.get_machine(node)));
            ensure!(!targets.is_empty(), "no node of `target` runs on `machines` = {machines:?}");
        }
        if spec.target != Target::HottestShards {
            targets = self.shuffle_nodes(targets.into_iter(), "fault targets", fault_index);
        }
        let minimum_count = if spec.kind == FaultKind::SwapAddresses { 2 } else { 1 };
        targets.truncate(count_share(spec.share, targets.len()).max(minimum_count));
        targets.shrink_to_fit();
        targets.sort_unstable();
        Ok(targets)
    }

    fn list_peers(&self, spec: &Fault, run_time: Duration) -> Vec<NodeIndex> {
        let mut peers = self.list_nodes(&spec.peer, run_time);
        if spec.peer == Target::HottestShards {
            peers.truncate(count_share(spec.share, peers.len()));
        }
        peers.sort_unstable();
        peers
    }

    pub(super) fn list_nodes(&self, target: &Target, run_time: Duration) -> Vec<NodeIndex> {
        match target {
            Target::Workers => self.workers.clone().collect(),
            Target::Shards => self.shards.clone().collect(),
            Target::Schedulers => self.schedulers.clone().collect(),
            Target::Any => (0..self.get_node_count()).collect(),
            Target::HottestShards => self.rank_shards(self.get_hot_set_epoch(run_time)),
            Target::Stampede(_) => {
                let stampede = self.stampedes.iter().find(|stampede| target.is_shard_of(&stampede.spec));
                Vec::from_iter(stampede.map(|stampede| stampede.shard))
            }
        }
    }

    /// Gives each of `targets` the address of the next target on its machine.
    fn rotate_addresses(&mut self, targets: &[NodeIndex], time: Duration) -> Result<()> {
        let mut targets = targets.to_vec();
        targets.sort_by_key(|&node| self.get_machine(node));
        let groups = targets.chunk_by(|&left, &right| self.get_machine(left) == self.get_machine(right));
        let pairs = groups.flat_map(|group| group.iter().zip(group.iter().cycle().skip(1)));
        let changes: Vec<_> = pairs
            .filter(|(node, next)| node != next)
            .map(|(&node, &next)| AddressChange { time, node, slot: self.get_slot(next, time) })
            .collect();
        ensure!(
            !changes.is_empty(),
            "swap_addresses needs two targets on one machine, but the targets are {targets:?}"
        );
        self.address_changes.extend(changes);
        Ok(())
    }
}
