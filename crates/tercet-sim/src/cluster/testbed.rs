//! Simulated machines for a program that brings its own workload.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet::{Node, NodeBuilder};
use tercet_check::NodeName;
use tokio::time::Instant;

use super::network::Network;
use super::process::Process;
use crate::workload::{Bottleneck, Plan, Scale, Scenario, to_address};

/// One process on each machine of a simulated network. It needs a single-threaded runtime with paused time.
pub struct Testbed {
    network: Arc<Mutex<Network>>,
    processes: Vec<Arc<Process>>,
}

impl Testbed {
    /// Creates a machine for each of `links`. A packet between any two takes `latency`, rounded up to a millisecond.
    pub fn new(seed: u64, latency: Duration, links: &[Option<Bottleneck>]) -> Self {
        let scale = Scale { worker_count: links.len(), duration: Duration::from_secs(1), rate_factor: 1 };
        let mut plan = Plan::generate(Scenario::Overload, seed, scale);
        plan.nodes.truncate(links.len());
        for (node, &bottleneck) in plan.nodes.iter_mut().zip(links) {
            (node.link.latency, node.link.bottleneck, node.partition_count) = (latency, bottleneck, 1);
        }
        let network = Arc::new(Mutex::new(Network::new(&plan)));
        let create_process = |(settings, identity)| {
            Arc::new(Process::new(NodeName { identity, incarnation: 0 }, settings, network.clone(), Instant::now()))
        };
        let processes = plan.nodes.iter().copied().zip(0..).map(create_process).collect();
        Self { network, processes }
    }

    /// Makes the packets between `machines` and all others pass `uplink`.
    pub fn add_rack(&self, machines: Range<usize>, uplink: Bottleneck) {
        self.network.lock().add_rack(machines, uplink);
    }

    /// Returns the bytes that have left and entered each rack.
    pub fn list_uplink_bytes(&self) -> Vec<[u64; 2]> {
        self.network.lock().uplinks.iter().map(|queues| queues.each_ref().map(|queue| queue.sent_bytes)).collect()
    }

    /// Returns the builder of a node that listens on `machine`.
    pub fn create_builder(&self, machine: usize) -> NodeBuilder {
        Node::builder().platform(self.processes[machine].clone()).listen(to_address(machine))
    }

    /// Suspends the tasks of the node on `machine` for `duration`.
    pub fn pause_process(&self, machine: usize, duration: Duration) {
        self.processes[machine].pause(duration);
    }

    /// Drops the tasks and the sockets of the node on `machine`.
    pub fn kill_process(&self, machine: usize) {
        self.processes[machine].kill();
    }
}
