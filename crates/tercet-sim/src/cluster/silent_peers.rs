//! What peers that stop during their transfers cost the transfers of the others.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::Process;
use super::tests::{run_simulation, start_nodes};
use crate::content::slice_content;
use crate::workload::{Bottleneck, Plan, Scale, Scenario};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const PEER_COUNT: usize = 50;

#[tercet::interface]
trait Store {
    async fn append(&self, bytes: Bytes);
}

struct Host;

impl Store for Host {
    async fn append(&self, _: Bytes) {}
}

/// Returns how long a call of 2 MB takes between node 0 and node 1, 4 s after its other peers have got a fault from
/// `start_fault`. Those have had calls of `peer_bytes` under way for 200 ms.
fn measure_healthy_call(is_incoming: bool, peer_bytes: usize, start_fault: fn(usize, &Process)) -> Duration {
    let mut plan =
        Plan::generate(Scenario::Stampede, 0, Scale { worker_count: PEER_COUNT, duration: SECOND, rate_factor: 1 });
    plan.nodes[0].link.latency = 5 * MILLISECOND;
    plan.nodes[0].link.bottleneck =
        Some(Bottleneck { mbit_per_s: 100, max_wait: 20 * MILLISECOND, foreign_delay: [Duration::ZERO; 2] });
    run_simulation(async {
        let (nodes, processes) = start_nodes(&plan, PEER_COUNT + 2).await;
        let mut stores = Vec::<StoreRef>::new();
        for peer in &nodes[1..] {
            let (caller, host) = if is_incoming { (peer, &nodes[0]) } else { (&nodes[0], peer) };
            stores.push(caller.connect(&host.publish("store", &StoreRef::new(host, Host)).unwrap()).await.unwrap());
        }
        let _calls = Vec::from_iter(stores[1..].iter().map(|store| store.append(slice_content(0, peer_bytes))));
        sleep(200 * MILLISECOND).await;
        processes.iter().enumerate().skip(2).for_each(|(index, process)| start_fault(index, process));
        sleep(4 * SECOND).await;
        let start = Instant::now();
        stores[0].append(slice_content(0, 1_000_000).repeat(2).into()).await.unwrap();
        start.elapsed()
    })
}

#[track_caller]
fn assert_healthy_call_is_prompt(start_fault: fn(usize, &Process)) {
    for is_incoming in [true, false] {
        let [baseline, duration] =
            [0, 1_000_000].map(|peer_bytes| measure_healthy_call(is_incoming, peer_bytes, start_fault));
        assert!(duration < 2 * baseline, "is_incoming={is_incoming}: {duration:?} instead of {baseline:?}");
    }
}

#[test]
fn peers_that_stop_during_large_calls_do_not_delay_a_healthy_one() {
    assert_healthy_call_is_prompt(|_, process| process.pause(100 * SECOND));
}

#[test]
fn peers_that_receive_nothing_during_large_calls_do_not_delay_a_healthy_one() {
    assert_healthy_call_is_prompt(|index, process| process.network.lock().block_incoming_packets(index, 100 * SECOND));
}
