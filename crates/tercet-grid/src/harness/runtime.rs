//! The tokio runtime of a node.

use std::io;

use tokio::runtime::{Builder, Runtime};

use crate::plan::{NodeIndex, Plan, Role};

pub fn start_runtime(plan: &Plan, node: NodeIndex) -> io::Result<Runtime> {
    match count_threads(plan, node, std::thread::available_parallelism()?.get(), plan.get_local_nodes().len()) {
        1 => Builder::new_current_thread().enable_all().build(),
        thread_count => Builder::new_multi_thread().worker_threads(thread_count).enable_all().build(),
    }
}

/// Returns 1, or for a shard that may run on `core_count` cores, the number of those that it has to itself.
pub fn count_threads(plan: &Plan, node: NodeIndex, core_count: usize, local_node_count: usize) -> usize {
    let is_pinned =
        plan.scale.stampede_shard_cores.is_some() && plan.stampedes.iter().any(|stampede| stampede.shard == node);
    let sharing_node_count = if is_pinned { 1 } else { local_node_count };
    if plan.get_role(node) == Role::Shard { (core_count / sharing_node_count).max(1) } else { 1 }
}
