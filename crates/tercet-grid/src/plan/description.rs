//! The output of `run --dry-run`: what an operator needs to schedule a run and to configure its machines.

use itertools::Itertools;

use super::{NodeIndex, Plan, Role};

impl Plan {
    /// Returns `KEY: VALUE` lines. scripts/run-experiment.sh reads the first three.
    pub fn describe(&self) -> String {
        let nodes = || 0..self.get_node_count();
        let process_counts = nodes().counts_by(|node| self.get_machine(node));
        let mut lines = vec![
            format!("length_s: {}", self.workload.get_end_time().as_secs_f64().ceil()),
            format!("max_processes_per_machine: {}", process_counts.into_values().max().unwrap_or(0)),
            format!("has_known_pairs: {}", self.workload.jobs.known_pair_share > 0.0),
        ];
        for role in Role::ALL {
            let nodes = nodes().filter(|&node| self.get_role(node) == role);
            lines.push(format!("{role}s: {} on machines {}", nodes.clone().count(), self.format_machines(nodes)));
        }
        for stampede in self.stampedes.iter().unique_by(|stampede| stampede.shard) {
            lines.push(format!("shard {}: machine {}", stampede.spec.get_label(), self.get_machine(stampede.shard)));
        }
        for (index, link) in self.workload.links.iter().enumerate().filter(|(_, link)| link.external) {
            let nodes = nodes().filter(|&node| self.nodes[node as usize].link.map(usize::from) == Some(index));
            let (rate, delay_ms, machines) = (link.mbit_per_s, link.delay_ms, self.format_machines(nodes));
            if link.group_size.is_none() && !machines.is_empty() {
                lines.push(format!("external link: {rate} Mbit/s and {delay_ms} ms each way on machines {machines}"));
            }
        }
        lines.join("\n")
    }

    /// Lists the machines of `nodes`, such as `0-3, 7`.
    fn format_machines(&self, nodes: impl Iterator<Item = NodeIndex>) -> String {
        let machines = nodes.map(|node| self.get_machine(node)).sorted().dedup().collect_vec();
        let format_range = |range: &[usize]| range.first().into_iter().chain(range.last()).dedup().join("-");
        machines.chunk_by(|left, right| left + 1 == *right).map(format_range).join(", ")
    }
}
