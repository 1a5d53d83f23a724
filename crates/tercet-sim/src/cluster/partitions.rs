//! What a network partition costs complete nodes.

use std::time::Duration;

use futures_util::future::join_all;
use tercet::{ByteStream, ReferenceState, Remote};
use tokio::time::{Instant, sleep};

use super::tests::{create_stream, run_simulation, start_nodes};
use crate::workload::{Bottleneck, Firewall, Plan, Scale, Scenario};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

#[tercet::interface]
trait Store {
    async fn wait_for(&self, seconds: u32);
    async fn download(&self, length: u64) -> ByteStream;
}

struct Host;

impl Store for Host {
    async fn wait_for(&self, seconds: u32) {
        sleep(seconds * SECOND).await;
    }

    async fn download(&self, length: u64) -> ByteStream {
        create_stream(length)
    }
}

fn create_plan(client_count: usize) -> Plan {
    Plan::generate(Scenario::Stampede, 0, Scale { worker_count: client_count, duration: SECOND, rate_factor: 1 })
}

#[test]
fn idle_sessions_on_a_long_round_trip_survive_a_partition_as_long_as_the_lease() {
    for firewall in [Firewall::Open, Firewall::DropsUdp] {
        let mut plan = create_plan(100);
        let link = &mut plan.nodes[0].link;
        (link.bottleneck, link.latency, link.loss) = (None, 600 * MILLISECOND, 0.0);
        link.firewall = firewall;
        run_simulation(async {
            let (nodes, processes) = start_nodes(&plan, 101).await;
            let (uri, mut stores) = (nodes[0].publish("store", &StoreRef::new(&nodes[0], Host)).unwrap(), Vec::new());
            for node in &nodes[1..] {
                stores.push(node.connect::<StoreRef>(&uri).await.unwrap());
            }
            sleep(30 * SECOND).await;
            processes[0].network.lock().isolate_machine(0, 60 * SECOND);
            sleep(75 * SECOND).await;
            let broken_count = stores.iter().filter(|store| store.state() != ReferenceState::Healthy).count();
            assert_eq!(broken_count, 0, "firewall={firewall:?}");
        });
    }
}

#[test]
fn host_on_a_long_round_trip_is_suspect_only_after_a_silence_of_two_and_a_half_seconds() {
    for (round_trip_ms, loss) in [(600, 0.02), (1000, 0.02), (1400, 0.02), (1900, 0.0)] {
        let mut plan = create_plan(1);
        let link = &mut plan.nodes[0].link;
        (link.bottleneck, link.latency, link.loss) = (None, round_trip_ms / 2 * MILLISECOND, loss);
        run_simulation(async {
            let (nodes, processes) = start_nodes(&plan, 2).await;
            let uri = nodes[0].publish("store", &StoreRef::new(&nodes[0], Host)).unwrap();
            let store: StoreRef = nodes[1].connect(&uri).await.unwrap();
            for _ in 0..4 {
                store.wait_for(25).await.unwrap();
            }
            assert_eq!(nodes[1].statistics().counters.peers_suspected, 0, "round_trip_ms={round_trip_ms}");
            sleep(2 * SECOND).await;
            processes[0].pause(10 * SECOND);
            let (start, _call) = (Instant::now(), store.wait_for(0));
            _ = store.wait_for_state(|state| *state == ReferenceState::Suspect).await;
            let elapsed = start.elapsed();
            assert!(elapsed < 2510 * MILLISECOND, "round_trip_ms={round_trip_ms} elapsed={elapsed:?}");
        });
    }
}

/// Cuts a host off for 25 s, `start` after 40 downloads have begun on its slow link.
fn assert_downloads_survive_partition(start: Duration) {
    let mut plan = create_plan(40);
    plan.nodes[0].link.bottleneck =
        Some(Bottleneck { mbit_per_s: 8, max_wait: 50 * MILLISECOND, foreign_delay: [Duration::ZERO; 2] });
    let results = run_simulation(async {
        let (nodes, processes) = start_nodes(&plan, 41).await;
        let uri = nodes[0].publish("store", &StoreRef::new(&nodes[0], Host)).unwrap();
        let downloads = join_all(nodes[1..].iter().map(async |node| {
            let mut stream = node.connect::<StoreRef>(&uri).await.unwrap().download(500_000).await.unwrap();
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map_err(|error| error.to_string())
        }));
        let partition = async {
            sleep(start).await;
            processes[0].network.lock().isolate_machine(0, 25 * SECOND);
        };
        tokio::join!(downloads, partition).0
    });
    assert_eq!(results, vec![Ok(500_000); 40], "a download failed, start={start:?}");
}

#[test]
fn queued_downloads_survive_a_partition_that_is_shorter_than_their_timeout() {
    // The waits are first reported after 2 s.
    [3, 4, 6, 8].into_iter().for_each(|start_seconds| assert_downloads_survive_partition(start_seconds * SECOND));
}

#[test]
fn queued_downloads_survive_a_partition_before_their_wait_is_reported() {
    (5..=19).for_each(|index| assert_downloads_survive_partition(index * 100 * MILLISECOND));
}
