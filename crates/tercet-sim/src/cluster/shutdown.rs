//! A client's shutdown, which every run of a command includes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tercet::{Node, NodeKey, ReferenceError, Remote, SessionError};
use tercet_check::NodeName;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::Process;
use super::network::Network;
use super::tests::{run_simulation, start_nodes};
use crate::workload::{Plan, Scale, Scenario, to_address};

const LATENCY: Duration = Duration::from_micros(100);
/// Half of the delay of an acknowledgement.
const MAX_SHUTDOWN_DURATION: Duration = Duration::from_millis(7);

#[tercet::interface]
trait Target {
    async fn ping(&self) {}
}

impl Target for () {}

#[tercet::interface]
trait Relay {
    async fn accept(&self, target: TargetRef);
}

impl Relay for mpsc::UnboundedSender<TargetRef> {
    async fn accept(&self, target: TargetRef) {
        self.send(target).unwrap();
    }
}

#[test]
fn shutdown_of_a_giver_is_not_reported_as_that_of_its_recipient() {
    run_simulation(async {
        let scale = Scale { worker_count: 2, duration: Duration::from_secs(1), rate_factor: 1 };
        let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
        plan.nodes.iter_mut().for_each(|node| node.partition_count = 1);
        let ((nodes, processes), (sender, mut receiver)) = (start_nodes(&plan, 3).await, mpsc::unbounded_channel());
        let certificate = TargetRef::new(&nodes[0], ()).issue_certificate(nodes[2].id()).await.unwrap();
        processes[0].pause(Duration::from_secs(5));
        let unconfirmed: TargetRef = nodes[2].redeem(certificate);
        let uri = nodes[1].publish("relay", &RelayRef::new(&nodes[1], sender)).unwrap();
        nodes[2].connect::<RelayRef>(&uri).await.unwrap().accept(unconfirmed).await.unwrap();
        let gift = receiver.recv().await.unwrap();
        nodes[2].interrupt_shutdown();
        nodes[2].shutdown().await;
        assert_eq!(gift.ready().await, Err(ReferenceError::Session(SessionError::Shutdown)));
    });
}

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
