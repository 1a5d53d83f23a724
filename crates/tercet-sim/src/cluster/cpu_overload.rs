//! A giver and a host whose datagrams and handshakes take CPU time, with more peers than they can serve at once.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tercet::platform::{BoxFuture, Datagram, DatagramSocket, Platform, Sockets, StreamSocket};
use tercet::{Config, Node, NodeKey, Remote};
use tercet_check::NodeName;
use tercet_proto::{Entropy, Transmit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::tests::run_simulation;
use super::{Network, Process};
use crate::workload::{Plan, Scale, Scenario, to_address};

const MICROSECOND: Duration = Duration::from_micros(1);
const SECOND: Duration = Duration::from_secs(1);
/// The handshakes a second of `measure_host`, with ten datagrams for each.
const HOST_CAPACITY: f64 = 200.0;

#[tercet::interface]
trait Service {
    async fn assign(&self, reference: ServiceRef);
}

#[derive(Clone, Default)]
struct Object(Arc<Mutex<Vec<ServiceRef>>>);

impl Service for Object {
    async fn assign(&self, reference: ServiceRef) {
        self.0.lock().push(reference);
    }
}

/// What the nodes of a cluster have done. Only node 0 pays for it.
struct Usage {
    datagram_cost: Duration,
    handshake_cost: Duration,
    busy_until: Instant,
    /// Sent and received by node 0.
    datagram_count: usize,
    /// By any node.
    dial_count: usize,
}

/// A process that is paused for the CPU time that it has used.
#[derive(Clone)]
struct MeteredProcess {
    process: Arc<Process>,
    usage: Arc<Mutex<Usage>>,
    is_metered: bool,
}

impl MeteredProcess {
    fn charge_cpu(&self, datagram_count: usize, handshake_count: u32) {
        let (mut usage, now) = (self.usage.lock(), Instant::now());
        let cost = usage.datagram_cost * datagram_count as u32 + usage.handshake_cost * handshake_count;
        usage.busy_until = usage.busy_until.max(now) + cost;
        usage.datagram_count += datagram_count;
        self.process.pause(usage.busy_until - now);
    }
}

impl std::fmt::Debug for MeteredProcess {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.process.fmt(formatter)
    }
}

impl Platform for MeteredProcess {
    fn bind(&self, address: Option<SocketAddr>, socket_count: usize, config: &Config) -> io::Result<Sockets> {
        let mut sockets = self.process.bind(address, socket_count, config)?;
        if self.is_metered {
            let socket = sockets.datagram_sockets.remove(0);
            sockets.datagram_sockets.push(Box::new(MeteredSocket(socket, self.clone())));
        }
        Ok(sockets)
    }

    fn dial(&self, address: SocketAddr, source_ip: Option<IpAddr>) -> BoxFuture<io::Result<Box<dyn StreamSocket>>> {
        self.usage.lock().dial_count += 1;
        self.process.dial(address, source_ip)
    }

    fn resolve(&self, host: &str) -> BoxFuture<io::Result<Vec<IpAddr>>> {
        self.process.resolve(host)
    }

    fn create_entropy(&self) -> Entropy {
        self.process.create_entropy()
    }

    fn descriptor_limit(&self) -> usize {
        self.process.descriptor_limit()
    }

    fn wrap_task(&self, task: BoxFuture<()>) -> BoxFuture<()> {
        self.process.wrap_task(task)
    }
}

struct MeteredSocket(Box<dyn DatagramSocket>, MeteredProcess);

impl DatagramSocket for MeteredSocket {
    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        self.0.poll_readable(context)
    }

    fn receive(&self, ignores_readiness: bool, deliver: &mut dyn FnMut(Datagram<'_>)) -> bool {
        self.0.receive(ignores_readiness, &mut |datagram| {
            self.1.charge_cpu(1, 0);
            deliver(datagram);
        })
    }

    fn send(&self, transmits: &[Transmit], contents: &[u8]) -> usize {
        let count = self.0.send(transmits, contents);
        self.1.charge_cpu(count, 0);
        count
    }
}

/// Starts node 0 with `config`, and `peer_count` peers. Nothing takes CPU time until the costs in the result are set.
async fn start_cluster(config: Config, peer_count: usize, loss: f64) -> (Node, Vec<Node>, Arc<Mutex<Usage>>) {
    let mut plan =
        Plan::generate(Scenario::Stampede, 0, Scale { worker_count: peer_count, duration: SECOND, rate_factor: 1 });
    for node in &mut plan.nodes {
        (node.link.bottleneck, node.link.latency, node.partition_count) = (None, 1000 * MICROSECOND, 1);
    }
    plan.nodes[0].link.loss = loss;
    let (network, now, cost) = (Arc::new(Mutex::new(Network::new(&plan))), Instant::now(), Duration::ZERO);
    let usage = Usage { datagram_cost: cost, handshake_cost: cost, busy_until: now, datagram_count: 0, dial_count: 0 };
    let (usage, mut nodes) = (Arc::new(Mutex::new(usage)), Vec::new());
    for index in 0..=peer_count {
        let name = NodeName { identity: index as u32, incarnation: 0 };
        let process = Arc::new(Process::new(name, plan.nodes[index], network.clone(), now));
        let process = MeteredProcess { process, usage: usage.clone(), is_metered: index == 0 };
        let key = NodeKey::from_bytes(std::array::from_fn(|offset| index.to_le_bytes()[offset % 4]));
        let mut builder = Node::builder().platform(Arc::new(process.clone())).key(key).listen(to_address(index));
        let mut config = if index == 0 { config.clone() } else { Config::default() };
        config.spare_key_count = 0;
        if index == 0 {
            // The filter runs once in each handshake.
            builder = builder.peer_filter(move |_| {
                process.charge_cpu(0, 1);
                true
            });
        }
        nodes.push(builder.config(config).start().await.unwrap());
    }
    (nodes.remove(0), nodes, usage)
}

#[derive(Debug)]
struct Outcome {
    success_count: usize,
    /// Until the last success.
    duration: Duration,
    datagrams_per_peer: f64,
    dial_count: usize,
}

impl Outcome {
    fn compute_goodput(&self) -> f64 {
        self.success_count as f64 / self.duration.as_secs_f64()
    }
}

/// Runs one of `operations` for each peer, and waits for their retransmissions.
async fn measure_operations(
    usage: &Mutex<Usage>,
    operations: impl Iterator<Item = impl Future<Output = bool>>,
) -> Outcome {
    let (start, initial_count) = (Instant::now(), usage.lock().datagram_count);
    let results = join_all(operations.map(async |operation| operation.await.then(|| start.elapsed()))).await;
    sleep(SECOND).await;
    let usage = usage.lock();
    Outcome {
        success_count: results.iter().flatten().count(),
        duration: results.iter().flatten().copied().max().unwrap_or_default(),
        datagrams_per_peer: (usage.datagram_count - initial_count) as f64 / results.len() as f64,
        dial_count: usage.dial_count,
    }
}

/// Node 0 gives each of its peers a reference at the same instant.
fn measure_giver(peer_count: usize, datagram_cost: Duration) -> Outcome {
    run_simulation(async {
        let (giver, peers, usage) = start_cluster(Config::default(), peer_count, 0.0).await;
        let registry = Object::default();
        let uri = giver.publish("registry", &ServiceRef::new(&giver, registry.clone())).unwrap();
        let _registries = join_all(peers.iter().map(async |peer| {
            let registry: ServiceRef = peer.connect(&uri).await.unwrap();
            registry.assign(ServiceRef::new(peer, Object::default())).await.unwrap();
            registry
        }))
        .await;
        let services = std::mem::take(&mut *registry.0.lock());
        sleep(4 * SECOND).await;
        usage.lock().dial_count = 0;
        usage.lock().datagram_cost = datagram_cost;
        let gift = services[0].lazy();
        measure_operations(&usage, services.iter().map(async |service| service.assign(gift.clone()).await.is_ok()))
            .await
    })
}

#[derive(Default)]
struct Faults {
    /// The fraction of node 0's datagrams that is lost in each direction.
    loss: f64,
    /// It starts when half of the peers have arrived.
    pause: Duration,
}

/// The peers connect to node 0 in the course of `arrival_duration`, and each gives up after `peer_timeout`.
fn measure_host(peer_count: usize, arrival_duration: Duration, peer_timeout: Duration, faults: Faults) -> Outcome {
    run_simulation(async {
        let config = Config { max_queued_handshakes: 100, ..Config::default() };
        let (host, peers, usage) = start_cluster(config, peer_count, faults.loss).await;
        let (uri, start) =
            (host.publish("service", &ServiceRef::new(&host, Object::default())).unwrap(), Instant::now());
        usage.lock().handshake_cost = 4500 * MICROSECOND;
        usage.lock().datagram_cost = 50 * MICROSECOND;
        let paused_usage = usage.clone();
        tokio::spawn(async move {
            sleep(arrival_duration / 2).await;
            paused_usage.lock().busy_until += faults.pause;
        });
        let connections = peers.iter().enumerate().map(async |(index, peer)| {
            sleep_until(start + arrival_duration * index as u32 / peer_count as u32).await;
            timeout(peer_timeout, peer.connect::<ServiceRef>(&uri)).await.is_ok_and(|result| result.is_ok())
        });
        measure_operations(&usage, connections).await
    })
}

#[test]
fn load_of_a_giver_does_not_grow_with_its_backlog() {
    // An assignment needs three datagrams. The second giver takes longer for one iteration than its peers wait.
    for (datagram_cost, max_datagrams_per_peer) in [(15 * MICROSECOND, 3.0), (240 * MICROSECOND, 4.5)] {
        for peer_count in [300, 1200] {
            let outcome = measure_giver(peer_count, datagram_cost);
            assert!(
                (outcome.success_count, outcome.dial_count) == (peer_count, 0)
                    && outcome.datagrams_per_peer <= max_datagrams_per_peer,
                "datagram_cost={datagram_cost:?} peer_count={peer_count}: {outcome:?}"
            );
        }
    }
}

#[test]
fn host_serves_a_stampede_at_its_capacity_whatever_the_backlog() {
    for peer_count in [400, 1600] {
        let outcome = measure_host(peer_count, SECOND, 10 * SECOND, Faults::default());
        assert!(
            outcome.success_count == peer_count
                && outcome.compute_goodput() > 0.95 * HOST_CAPACITY
                && outcome.datagrams_per_peer < 12.0
                && outcome.dial_count < peer_count / 10,
            "peer_count={peer_count}: {outcome:?}"
        );
    }
}

#[test]
fn host_serves_a_stampede_at_its_capacity_although_invitations_are_lost() {
    let outcome = measure_host(1600, SECOND, 10 * SECOND, Faults { loss: 0.05, ..Faults::default() });
    assert!(outcome.success_count == 1600 && outcome.compute_goodput() > 0.95 * HOST_CAPACITY, "{outcome:?}");
}

#[test]
fn host_serves_a_stampede_after_a_pause_although_responses_are_lost() {
    let outcome = measure_host(650, SECOND, 10 * SECOND, Faults { loss: 0.05, pause: 5 * SECOND });
    // The last peers have only a second, in which one of 200 loses two datagrams.
    assert!(outcome.success_count >= 647, "{outcome:?}");
}

#[test]
fn host_wastes_few_handshakes_on_peers_that_have_given_up() {
    let outcome = measure_host(2000, 5 * SECOND, SECOND, Faults::default());
    // The queue alone takes half of that timeout, so some peers give up after their invitation.
    assert!(outcome.compute_goodput() > 0.7 * HOST_CAPACITY, "{outcome:?}");
}
