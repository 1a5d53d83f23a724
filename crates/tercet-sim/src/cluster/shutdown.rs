//! The duration of a client's shutdown, which every run of a command includes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet::{Node, NodeKey};
use tercet_check::NodeName;
use tokio::time::Instant;

use super::Process;
use super::network::Network;
use super::tests::run_simulation;
use crate::workload::{Plan, Scale, Scenario, to_address};

const LATENCY: Duration = Duration::from_micros(100);
/// Half of the delay of an acknowledgement.
const MAX_SHUTDOWN_DURATION: Duration = Duration::from_millis(7);

#[tercet::interface]
trait Target {
    async fn ping(&self) {}
}

impl Target for () {}

#[test]
fn shutdown_does_not_wait_for_a_delayed_acknowledgement() {
    run_simulation(async {
        let scale = Scale { worker_count: 2, duration: Duration::from_secs(1), rate_factor: 1 };
        let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
        plan.nodes.iter_mut().for_each(|node| (node.link.latency, node.link.bottleneck) = (LATENCY, None));
        let network = Arc::new(Mutex::new(Network::new(&plan)));
        let start_node = async |index: usize| {
            let name = NodeName { identity: index as u32, incarnation: 0 };
            let process = Arc::new(Process::new(name, plan.nodes[index], network.clone(), Instant::now()));
            let builder = Node::builder().platform(process).key(NodeKey::from_bytes([index as u8; 32]));
            builder.listen(to_address(index)).start().await.unwrap()
        };
        let (host, client) = (start_node(0).await, start_node(1).await);
        let uri = host.publish("target", &TargetRef::new(&host, ())).unwrap();
        client.connect::<TargetRef>(&uri).await.unwrap().ping().await.unwrap();

        let start = Instant::now();
        client.shutdown().await;
        assert!(start.elapsed() <= MAX_SHUTDOWN_DURATION, "the shutdown took {:?}", start.elapsed());
    });
}
