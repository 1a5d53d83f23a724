//! The nodes of a run: roles, keys, addresses and the targets of every event.
//!
//! A plan is a pure function of its [`Manifest`], so every process of every machine derives the same one.

mod description;
mod events;
mod links;
mod machine;
mod manifest;
mod placement;

use std::{net::SocketAddr, ops::Range, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tercet::NodeKey;

use crate::workload::{Baseline, Recipients, Scale, Workload, display_as_serialized};
pub use events::{PlannedFault, PlannedProbe, PlannedStampede};
pub use links::{EmulatedLink, LinkOwner, PlannedRack};
pub use machine::{Machine, load_machines};
pub use manifest::Manifest;

/// A node's position in the plan: schedulers, shards, workers, then the extra nodes of stampedes and probes.
pub type NodeIndex = u32;

/// What a node does in the grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Scheduler,
    Shard,
    Worker,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Scheduler, Self::Shard, Self::Worker];
}

display_as_serialized!(Role);

/// A run's nodes and events. Times are run times, which count from the start of the warmup.
#[derive(Debug)]
pub struct Plan {
    pub workload: Workload,
    pub scale: Scale,
    pub seed: u64,
    pub machines: Vec<Machine>,
    /// This machine's index in `machines`.
    pub machine_index: usize,
    /// The Unix time at which a run on several machines starts. `None` for a run on one machine.
    pub start_at: Option<u64>,
    pub baseline: Option<Baseline>,
    /// The schedulers, shards and workers that carry the base traffic.
    pub schedulers: Range<NodeIndex>,
    pub shards: Range<NodeIndex>,
    pub workers: Range<NodeIndex>,
    pub stampedes: Vec<PlannedStampede>,
    /// One entry for each pair of each probe.
    pub probes: Vec<PlannedProbe>,
    pub racks: Vec<PlannedRack>,
    /// In order of start. A rolling restart has one entry for each target.
    pub faults: Vec<PlannedFault>,
    /// Descriptions of the parts of the workload that are left out.
    pub warnings: Vec<String>,
    nodes: Vec<PlannedNode>,
    /// In order of time.
    address_changes: Vec<AddressChange>,
}

/// Kept small, because each of thousands of processes holds one for every node.
#[derive(Clone, Copy, Debug)]
struct PlannedNode {
    role: Role,
    /// An index into `Workload::recipients`.
    behavior: Option<u8>,
    /// An index into `Workload::links`.
    link: Option<u8>,
    /// An index into `Plan::racks`.
    rack: Option<u16>,
    machine: u16,
    /// The node's position among the nodes of its machine.
    slot: u16,
}

/// From `time` on, `node` listens on the address of `slot` of its machine.
#[derive(Debug)]
struct AddressChange {
    time: Duration,
    node: NodeIndex,
    slot: u16,
}

impl Plan {
    /// Derives the plan, or explains why the workload does not fit the scale or the machines.
    pub fn new(manifest: Manifest) -> Result<Self> {
        let Manifest { mut workload, scale_name, seed, machines, machine_index, start_at, baseline } = manifest;
        workload.select_scale(scale_name);
        let scale = workload.scale.get(&scale_name).cloned();
        let scale = scale.with_context(|| format!("the workload has no [scale.{scale_name}] table; see --scale"))?;
        ensure!(
            machine_index < machines.len(),
            "--host-index is {machine_index}; expected less than {}",
            machines.len()
        );
        let mut plan = Self {
            seed: seed.unwrap_or(scale.seed),
            workload,
            scale,
            machines,
            machine_index,
            start_at,
            baseline,
            schedulers: 0..0,
            shards: 0..0,
            workers: 0..0,
            stampedes: Vec::new(),
            probes: Vec::new(),
            racks: Vec::new(),
            faults: Vec::new(),
            warnings: Vec::new(),
            nodes: Vec::new(),
            address_changes: Vec::new(),
        };
        plan.schedulers = plan.add_nodes(Role::Scheduler, plan.scale.schedulers);
        plan.shards = plan.add_nodes(Role::Shard, plan.scale.shards);
        plan.workers = plan.add_nodes(Role::Worker, plan.scale.workers);
        plan.check_scheduler_count()?;
        plan.assign_behaviors()?;
        plan.add_stampedes()?;
        plan.add_probes();
        plan.assign_machines()?;
        plan.add_links()?;
        plan.add_faults()?;
        Ok(plan)
    }

    /// Derives the plan of the run whose output is in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        Self::new(Manifest::load(directory)?)
    }

    /// Returns whether the run was started with `--hosts`.
    pub fn is_fleet(&self) -> bool {
        self.start_at.is_some()
    }

    /// Returns the number of nodes on all machines, extra nodes included.
    pub fn get_node_count(&self) -> NodeIndex {
        self.nodes.len() as NodeIndex
    }

    pub fn get_role(&self, node: NodeIndex) -> Role {
        self.nodes[node as usize].role
    }

    /// Returns whether `node` carries base traffic, unlike the extra nodes of stampedes and probes.
    pub fn is_base_node(&self, node: NodeIndex) -> bool {
        node < self.workers.end
    }

    /// Returns the table that describes how `node` misbehaves, if it does.
    pub fn get_behavior(&self, node: NodeIndex) -> Option<&Recipients> {
        self.nodes[node as usize].behavior.map(|index| &self.workload.recipients[usize::from(index)])
    }

    /// Returns the key of `node`. Whoever knows the seed can derive it, so it protects nothing outside a test network.
    pub fn get_key(&self, node: NodeIndex) -> NodeKey {
        NodeKey::from_bytes(self.create_rng("key", node.into()).random())
    }

    /// Returns the address of a process of `node` that starts at `run_time`.
    pub fn get_address(&self, node: NodeIndex, run_time: Duration) -> SocketAddr {
        self.get_slot_address(self.get_machine(node), self.get_slot(node, run_time))
    }

    /// Returns the index of the machine that runs `node`.
    pub fn get_machine(&self, node: NodeIndex) -> usize {
        self.nodes[node as usize].machine.into()
    }

    /// Returns the nodes of this machine.
    pub fn get_local_nodes(&self) -> Vec<NodeIndex> {
        (0..self.get_node_count()).filter(|&node| self.get_machine(node) == self.machine_index).collect()
    }

    /// Returns whether any node runs on `machine`. A role can have more machines than nodes.
    pub fn has_nodes(&self, machine: usize) -> bool {
        self.nodes.iter().any(|node| usize::from(node.machine) == machine)
    }

    /// Returns the workers to which the base scheduler `scheduler` assigns jobs.
    pub fn get_scheduler_workers(&self, scheduler: NodeIndex) -> Vec<NodeIndex> {
        self.workers.clone().filter(|&worker| self.is_worker_of(worker, scheduler)).collect()
    }

    /// Returns whether the base scheduler `scheduler` assigns jobs to the base worker `worker`.
    pub fn is_worker_of(&self, worker: NodeIndex, scheduler: NodeIndex) -> bool {
        (worker + scheduler) % self.scale.schedulers < self.workload.jobs.schedulers_per_worker
    }

    /// Returns the name of a process in the history. `generation` counts the restarts of `node`.
    pub fn format_node_name(&self, node: NodeIndex, generation: u32) -> String {
        format!("{}-{node}.{generation}", self.get_role(node))
    }

    /// Creates a generator that depends only on the seed, `label` and `index`.
    pub fn create_rng(&self, label: &str, index: u64) -> StdRng {
        let hash = Sha256::new().chain_update(self.seed.to_le_bytes()).chain_update(index.to_le_bytes());
        StdRng::from_seed(hash.chain_update(label).finalize().into())
    }

    /// Returns how often the shard ranks have been reshuffled by `run_time`.
    pub fn get_hot_set_epoch(&self, run_time: Duration) -> u64 {
        let shift_s = self.workload.jobs.hot_set_shift_s;
        if shift_s == 0.0 { 0 } else { (run_time.as_secs_f64() / shift_s) as u64 }
    }

    /// Returns the base shards during `epoch`, hottest first.
    pub fn rank_shards(&self, epoch: u64) -> Vec<NodeIndex> {
        self.shuffle_nodes(self.shards.clone(), "shard ranks", epoch)
    }

    fn shuffle_nodes(&self, nodes: impl Iterator<Item = NodeIndex>, label: &str, index: u64) -> Vec<NodeIndex> {
        let mut nodes: Vec<_> = nodes.collect();
        nodes.shuffle(&mut self.create_rng(label, index));
        nodes
    }

    fn get_slot(&self, node: NodeIndex, run_time: Duration) -> u16 {
        let change = self.address_changes.iter().rfind(|change| change.node == node && change.time <= run_time);
        change.map_or(self.nodes[node as usize].slot, |change| change.slot)
    }

    fn add_nodes(&mut self, role: Role, count: u32) -> Range<NodeIndex> {
        let start = self.get_node_count();
        self.nodes.extend((0..count).map(|_| PlannedNode {
            role,
            behavior: None,
            link: None,
            rack: None,
            machine: 0,
            slot: 0,
        }));
        start..start + count
    }

    fn check_scheduler_count(&self) -> Result<()> {
        let Scale { schedulers, workers, .. } = self.scale;
        let per_worker = self.workload.jobs.schedulers_per_worker;
        ensure!(per_worker <= schedulers, "`schedulers_per_worker` is {per_worker}, but `schedulers` is {schedulers}");
        ensure!(
            workers + per_worker > schedulers,
            "with `workers` = {workers} and `schedulers_per_worker` = {per_worker}, one of the {schedulers} `schedulers` has no worker"
        );
        Ok(())
    }
}

#[cfg(test)]
pub mod tests;
