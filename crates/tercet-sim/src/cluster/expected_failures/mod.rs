//! Issues of `docs/known-issues.md` that need complete nodes.

mod classes;
mod defaults;
mod full_links;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tercet::{ByteStream, Node, NodeBuilder, NodeKey, Remote, Uri};
use tercet_check::NodeName;
use tokio::time::{Instant, sleep};

use super::tests::{create_stream, run_simulation, start_configured_nodes, start_nodes};
use super::{Network, Process};
use crate::workload::{Bottleneck, Environment, Plan, Scale, Scenario, to_address};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

#[tercet::interface]
trait Store {
    async fn read(&self, length: usize) -> Bytes {
        vec![0; length].into()
    }

    async fn write(&self, bytes: Bytes) {
        drop(bytes);
    }

    async fn download(&self, length: u64) -> ByteStream {
        create_stream(length)
    }
}

impl Store for () {}

/// Plans `node_count` machines with one partition each, of which none has a limited link.
fn create_plan(node_count: usize) -> Plan {
    let scale = Scale { worker_count: node_count, duration: SECOND, rate_factor: 1 };
    let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
    plan.restarts.disk.max_latency = 2 * MILLISECOND;
    plan.nodes.iter_mut().for_each(|node| (node.link.bottleneck, node.partition_count) = (None, 1));
    plan
}

fn create_bottleneck(mbit_per_s: u64, max_wait: Duration) -> Option<Bottleneck> {
    Some(Bottleneck { mbit_per_s, max_wait, foreign_delay: [Duration::ZERO; 2] })
}

fn publish_store(host: &Node) -> Uri {
    host.publish("store", &StoreRef::new(host, ())).unwrap()
}

async fn give_store(store: &StoreRef, recipient: &Node) -> StoreRef {
    recipient.redeem(store.issue_certificate(recipient.id()).await.unwrap())
}

/// The successive processes of a host of persistent objects.
struct PersistentHost {
    plan: Plan,
    index: usize,
    network: Arc<Mutex<Network>>,
    origin: Instant,
    start_count: u32,
    running: Option<(Node, Arc<Process>)>,
}

impl PersistentHost {
    /// Starts the first `peer_count` nodes of `plan`. The host, which is not started, has the next machine.
    async fn start_peers(plan: Plan, peer_count: usize) -> (Self, Vec<Node>) {
        let (nodes, processes) = start_nodes(&plan, peer_count).await;
        let network = processes[0].network.clone();
        (Self { plan, index: peer_count, network, origin: Instant::now(), start_count: 0, running: None }, nodes)
    }

    /// Starts a process, after a planned restart of the running one.
    async fn start_process(&mut self, configure_builder: impl FnOnce(NodeBuilder) -> NodeBuilder) -> Node {
        if let Some((node, process)) = self.running.take() {
            process.prepare_restart(&node, true).await;
            node.shutdown_for_restart(SECOND).await;
            process.kill();
            sleep(MILLISECOND).await;
        }
        self.start_count += 1;
        let name = NodeName { identity: self.index as u32, incarnation: self.start_count };
        let process = Arc::new(Process::new(name, self.plan.nodes[self.index], self.network.clone(), self.origin));
        let key = NodeKey::from_bytes(std::array::from_fn(|index| index as u8));
        let builder = Node::builder().platform(process.clone()).key(key).state_directory("state");
        let builder =
            builder.object_loader(|node, _| async move { std::io::Result::Ok(Some(StoreRef::new(&node, ()))) });
        let node = configure_builder(builder).listen(to_address(self.index)).start().await.unwrap();
        self.running.insert((node, process)).0.clone()
    }
}

async fn publish_persistent_store(host: &Node) -> Uri {
    host.publish("store", &host.load_persistent::<StoreRef>(1.into()).await.unwrap()).unwrap()
}
