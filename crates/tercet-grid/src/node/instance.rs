//! The one Tercet node of this process.

use std::sync::OnceLock;

use anyhow::{Context, Result};
use tercet::{Config, Node, Statistics};

use crate::plan::Role;
use crate::{harness::driver::Driver, measure::Gauges};

static NODE: OnceLock<Node> = OnceLock::new();

pub async fn start_node(driver: &'static Driver) -> Result<()> {
    let process = &driver.process;
    let (plan, address) = (&process.plan, process.address);
    let config = if driver.role() == Role::Shard { plan.workload.create_shard_config() } else { Config::default() };
    let config = plan.workload.override_config(config)?;
    let mut builder = Node::builder().key(plan.get_key(process.index)).listen(address).config(config);
    builder = super::shard::configure_persistence(driver, builder)?;
    let node = super::monitoring::start_node(builder, process).await;
    let node = node.with_context(|| format!("cannot start {} on {address}", process.name))?;
    register_node(&node);
    Ok(())
}

/// A successor's loader can run before `start` has returned.
pub fn register_node(node: &Node) {
    NODE.get_or_init(|| node.clone());
}

pub fn get_node() -> &'static Node {
    NODE.get().expect("`start_node` precedes every task that uses the node")
}

/// Returns zeros until the node has started.
pub fn read_gauges() -> Gauges {
    let Statistics { session_count, counters, .. } = NODE.get().map(Node::statistics).unwrap_or_default();
    let socket_bytes = counters.bytes_sent + counters.bytes_received;
    Gauges { peer_count: session_count as u64, socket_bytes, refused_call_count: counters.calls_refused }
}
