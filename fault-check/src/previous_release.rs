//! Release 0.3.0 has no persistent objects, planned restarts or blobs.

use std::time::Duration;

use tercet::{Node, NodeBuilder, NodeId, Reference};

use crate::node::exit_process;
use crate::object::TargetRef;

pub fn configure_node(builder: NodeBuilder) -> NodeBuilder {
    builder
}

pub fn host_object(_node: &Node, _id: u64, target: TargetRef) -> (TargetRef, bool) {
    (target, false)
}

pub fn start_tasks(_node: &Node) {}

pub fn stop_serving() {}

pub async fn fetch_blob(_id: u64, _blob: Reference) {}

/// Returns false, since the eviction is not durable.
pub async fn evict_peer(node: &Node, peer: NodeId) -> bool {
    node.evict(peer);
    false
}

pub async fn restart_node(node: &Node) -> ! {
    node.shutdown_within(Duration::from_millis(500)).await;
    exit_process()
}
