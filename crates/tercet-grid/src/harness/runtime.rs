//! The tokio runtime of a node.

use std::io;

use tokio::runtime::{Builder, Runtime};

use crate::plan::{NodeIndex, Plan, Role};

/// Starts a runtime with one thread, or for a shard with one for each core that it has to itself.
pub fn start_runtime(plan: &Plan, node: NodeIndex) -> io::Result<Runtime> {
    let is_pinned =
        plan.scale.stampede_shard_cores.is_some() && plan.stampedes.iter().any(|stampede| stampede.shard == node);
    let sharing_node_count = if is_pinned { 1 } else { plan.get_local_nodes().len() };
    match (plan.get_role(node), std::thread::available_parallelism()?.get() / sharing_node_count) {
        (Role::Shard, core_count @ 2..) => Builder::new_multi_thread().worker_threads(core_count).enable_all().build(),
        _ => Builder::new_current_thread().enable_all().build(),
    }
}
