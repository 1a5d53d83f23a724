//! Assigns nodes to machines by their expected load, and gives them addresses.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::NonZeroU32,
};

use anyhow::{Result, ensure};

use super::{NodeIndex, Plan, Role};
use crate::workload::Zipf;

/// The share of a grid's CPU time that each role uses, in the order of [`Role::ALL`].
const ROLE_LOADS: [f64; 3] = [0.02, 0.38, 0.6];
/// A node's own port, and one for the plain TCP transfer of a probe.
const PORTS_PER_NODE: u16 = 2;
/// The addresses of a /16 block, less the first, the launcher's and the last.
const MAX_LOOPBACK_NODES: usize = 65_533;

impl Plan {
    pub(super) fn assign_machines(&mut self) -> Result<()> {
        if self.machines.len() > 1 {
            let [scheduler_machines, shard_machines, worker_machines] = self.divide_machines()?;
            self.assign_schedulers(&scheduler_machines);
            self.assign_shards(shard_machines);
            self.assign_workers(&worker_machines);
        }
        let mut node_counts = vec![0usize; self.machines.len()];
        for node in &mut self.nodes {
            let node_count = &mut node_counts[usize::from(node.machine)];
            node.slot = *node_count as u16;
            *node_count += 1;
        }
        for (machine, node_count) in self.machines.iter().zip(node_counts) {
            let address = machine.address;
            let limit = if self.is_fleet() {
                ((u16::MAX - address.port()) / PORTS_PER_NODE).into()
            } else {
                MAX_LOOPBACK_NODES
            };
            ensure!(
                node_count <= limit,
                "the machine {address} has addresses for {limit} nodes, but would run {node_count}"
            );
        }
        Ok(())
    }

    pub(super) fn get_slot_address(&self, machine: usize, slot: u16) -> SocketAddr {
        let base = self.machines[machine].address;
        match base.ip() {
            IpAddr::V4(ip) if !self.is_fleet() => {
                (Ipv4Addr::from_bits(ip.to_bits() + 1 + u32::from(slot)), base.port()).into()
            }
            ip => (ip, base.port() + 1 + slot * PORTS_PER_NODE).into(),
        }
    }

    /// Returns the machines of each role. Machines without a `role` go to the roles that no line names.
    fn divide_machines(&self) -> Result<[Vec<usize>; 3]> {
        let list_machines =
            |role| (0..self.machines.len()).filter(|&index| self.machines[index].role == role).collect();
        let mut groups: [Vec<usize>; 3] = Role::ALL.map(|role| list_machines(Some(role)));
        let unassigned: Vec<usize> = list_machines(None);
        let mut open_roles: Vec<Role> =
            Role::ALL.into_iter().filter(|&role| groups[role as usize].is_empty()).collect();
        if unassigned.len() < open_roles.len() {
            ensure!(!unassigned.is_empty(), "the hosts file has no machine for role={}", open_roles[0]);
            open_roles.iter().for_each(|&role| groups[role as usize].clone_from(&unassigned));
            return Ok(groups);
        }
        let counts = self.scale.machines.as_ref();
        let weights =
            counts.map_or(ROLE_LOADS, |counts| [counts.scheduler, counts.shard, counts.worker].map(f64::from));
        let total_weight: f64 = open_roles.iter().map(|&role| weights[role as usize]).sum();
        let last_role = open_roles.pop().unwrap_or(Role::Worker);
        let mut remaining = unassigned.as_slice();
        for (position, &role) in open_roles.iter().enumerate() {
            let count = (unassigned.len() as f64 * weights[role as usize] / total_weight).round() as usize;
            let later_role_count = open_roles.len() - position;
            let (taken, rest) = remaining.split_at(count.clamp(1, remaining.len() - later_role_count));
            groups[role as usize].extend(taken);
            remaining = rest;
        }
        groups[last_role as usize].extend(remaining);
        Ok(groups)
    }

    fn assign_schedulers(&mut self, machines: &[usize]) {
        let zipf = Zipf::new(self.schedulers.len(), self.workload.jobs.scheduler_zipf);
        let get_load = |node| if self.is_base_node(node) { zipf.get_share(node as usize) } else { 0.0 };
        let loads = self.list_role(Role::Scheduler).map(|node| (node, vec![get_load(node)])).collect();
        self.balance_loads(loads, machines);
    }

    /// Gives each extra shard the smallest remaining machine, while at least half of the machines stay for the others.
    /// Balances the base shards over every epoch of the hot set at once.
    fn assign_shards(&mut self, mut machines: Vec<usize>) {
        let epoch_count = self.get_hot_set_epoch(self.workload.get_scored_range().end).min(63) + 1;
        let zipf = Zipf::new(self.shards.len(), self.workload.jobs.shard_zipf);
        let mut loads: Vec<_> = self.shards.clone().map(|node| (node, Vec::new())).collect();
        for epoch in 0..epoch_count {
            for (rank, node) in self.rank_shards(epoch).into_iter().enumerate() {
                loads[(node - self.shards.start) as usize].1.push(zipf.get_share(rank));
            }
        }
        machines.sort_by_key(|&machine| Reverse(self.get_core_count(machine)));
        let shared_count = machines.len().div_ceil(2);
        let extra_shards: Vec<_> = self.list_role(Role::Shard).filter(|&node| !self.is_base_node(node)).collect();
        for node in extra_shards {
            let has_spare_machine = machines.len() > shared_count;
            match machines.pop_if(|_| has_spare_machine) {
                Some(machine) => self.nodes[node as usize].machine = machine as u16,
                None => loads.push((node, vec![zipf.get_share(0); epoch_count as usize])),
            }
        }
        self.balance_loads(loads, &machines);
    }

    /// Gives each worker to the machine that would then have the fewest workers a core.
    fn assign_workers(&mut self, machines: &[usize]) {
        let workers: Vec<_> = self.list_role(Role::Worker).collect();
        let increments =
            machines.iter().map(|&machine| ((1u64 << 40) / u64::from(self.get_core_count(machine)), machine));
        let mut queue: BinaryHeap<_> =
            increments.map(|(increment, machine)| Reverse((increment, machine, increment))).collect();
        for worker in workers {
            let Some(mut entry) = queue.peek_mut() else { return };
            let Reverse((load, machine, increment)) = &mut *entry;
            self.nodes[worker as usize].machine = *machine as u16;
            *load += *increment;
        }
    }

    /// Assigns nodes, which have one load for each epoch, from the highest peak down. Each goes to the machine where it
    /// adds least to the sum over cores and epochs of the cubed load; the power makes peaks cost more than averages.
    fn balance_loads(&mut self, mut node_loads: Vec<(NodeIndex, Vec<f64>)>, machines: &[usize]) {
        let get_peak = |loads: &[f64]| loads.iter().copied().fold(0.0, f64::max);
        node_loads.sort_by(|(_, left), (_, right)| get_peak(right).total_cmp(&get_peak(left)));
        let epoch_count = node_loads.first().map_or(0, |(_, loads)| loads.len());
        let mut machine_loads: Vec<_> = machines.iter().map(|&machine| (machine, vec![0.0; epoch_count])).collect();
        let cube = |load: f64| load * load * load;
        for (node, loads) in node_loads {
            let costs = machine_loads.iter_mut().map(|(machine, totals)| {
                let increase: f64 =
                    totals.iter().zip(&loads).map(|(&total, load)| cube(total + load) - cube(total)).sum();
                let core_count = f64::from(self.get_core_count(*machine));
                (increase / (core_count * core_count), *machine, totals)
            });
            let Some((_, machine, totals)) = costs.min_by(|left, right| left.0.total_cmp(&right.0)) else { return };
            totals.iter_mut().zip(loads).for_each(|(total, load)| *total += load);
            self.nodes[node as usize].machine = machine as u16;
        }
    }

    fn list_role(&self, role: Role) -> impl Iterator<Item = NodeIndex> {
        (0..self.get_node_count()).filter(move |&node| self.get_role(node) == role)
    }

    fn get_core_count(&self, machine: usize) -> u32 {
        self.machines[machine].cores.map(NonZeroU32::get).or(self.scale.cores_per_machine).unwrap_or(1)
    }
}
