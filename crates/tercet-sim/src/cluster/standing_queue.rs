//! The queue that a host with many partitions keeps on a slow link (`journal/bugs/transfer-scheduler/standing-queue.md`).

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::invariants::{Host, StoreRef};
use super::tests::{create_stream, run_simulation, start_nodes};
use crate::workload::{Bottleneck, Plan, Scale, Scenario};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Within 0.5 s, `peer_count` new peers start uploads to a host behind a queue of 100 ms. Checks the link's use and a light
/// client's calls from 1.5 s after the start.
fn assert_queue_is_short(mbit_per_s: u64, partition_count: usize, peer_count: usize) {
    let scale = Scale { worker_count: peer_count, duration: Duration::from_secs(1), rate_factor: 1 };
    let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
    plan.nodes[0].link.bottleneck =
        Some(Bottleneck { mbit_per_s, max_wait: 100 * MILLISECOND, foreign_delay: [Duration::ZERO; 2] });
    plan.nodes[0].partition_count = partition_count;
    run_simulation(async {
        let ((nodes, _), byte_count) = (start_nodes(&plan, peer_count + 2).await, Arc::<AtomicUsize>::default());
        let uri = nodes[0].publish("store", &StoreRef::new(&nodes[0], Host(byte_count.clone()))).unwrap();
        let store: StoreRef = nodes[1].connect(&uri).await.unwrap();
        for (index, node) in nodes[2..].iter().cloned().enumerate() {
            let (uri, delay) = (uri.clone(), 500 * MILLISECOND * index as u32 / peer_count as u32);
            tokio::spawn(async move {
                sleep(delay).await;
                node.connect::<StoreRef>(&uri).await.unwrap().upload(create_stream(4_000_000)).await
            });
        }
        sleep(1500 * MILLISECOND).await;
        let (start, initial_bytes, mut durations) = (Instant::now(), byte_count.load(Relaxed), Vec::new());
        while start.elapsed() < Duration::from_secs(2) {
            let called_at = Instant::now();
            store.append(Bytes::new()).await.unwrap();
            durations.push(called_at.elapsed());
            sleep(10 * MILLISECOND).await;
        }
        durations.sort();
        let p99 = durations[durations.len() * 99 / 100];
        assert!(p99 < 50 * MILLISECOND, "the uploads have delayed calls: p99={p99:?}");
        let bit_count = 8.0 * (byte_count.load(Relaxed) - initial_bytes) as f64;
        let link_share = bit_count / start.elapsed().as_secs_f64() / (mbit_per_s as f64 * 1e6);
        assert!(link_share > 0.85, "link_share={link_share}");
    });
}

/// K296.
#[test]
#[should_panic(expected = "the uploads have delayed calls")]
fn uploads_to_many_partitions_keep_the_queue_short() {
    [64, 56, 72, 80, 90, 100].into_iter().for_each(|peer_count| assert_queue_is_short(100, 16, peer_count));
}

/// K350.
#[test]
#[should_panic(expected = "the uploads have delayed calls")]
fn uploads_to_many_partitions_keep_the_queue_of_a_very_slow_link_short() {
    assert_queue_is_short(20, 8, 72);
}

/// Calls that other traffic delays start the schedule, although the transfer has caused no queue.
#[test]
fn single_transfer_keeps_its_rate_under_a_foreign_delay() {
    let mut shares = Vec::new();
    for delay_ms in [[0, 0], [0, 6], [1, 20], [5, 10]] {
        let scale = Scale { worker_count: 1, duration: Duration::from_secs(1), rate_factor: 1 };
        let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
        let foreign_delay = delay_ms.map(|delay_ms| delay_ms * MILLISECOND);
        plan.nodes[0].link.bottleneck = Some(Bottleneck { mbit_per_s: 100, max_wait: 20 * MILLISECOND, foreign_delay });
        for has_calls in [false, true] {
            shares.push(run_simulation(async {
                let ((nodes, _), byte_count) = (start_nodes(&plan, 3).await, Arc::<AtomicUsize>::default());
                let mut stores = Vec::new();
                for node in &nodes[1..] {
                    let uri = node.publish("store", &StoreRef::new(node, Host(byte_count.clone()))).unwrap();
                    stores.push(nodes[0].connect::<StoreRef>(&uri).await.unwrap());
                }
                let (start, _upload) = (Instant::now(), stores[1].upload(create_stream(u64::MAX)));
                while start.elapsed() < Duration::from_secs(3) {
                    if has_calls {
                        stores[0].append(Bytes::new()).await.unwrap();
                    }
                    sleep(5 * MILLISECOND).await;
                }
                byte_count.load(Relaxed) as f64 / start.elapsed().as_secs_f64() / 12.5e6
            }));
        }
    }
    assert!(shares.chunks(2).all(|pair| pair[1] > 0.75 * pair[0]), "shares without and with calls: {shares:?}");
}
