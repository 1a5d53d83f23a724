//! Long transfers on a full link, whose rate the kernels of their senders enforce.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tercet::Config;
use tercet_proto::Features;
use tokio::time::{Instant, sleep};

use super::invariants::{Host, StoreRef};
use super::tests::{create_stream, run_simulation, start_configured_nodes};
use crate::workload::{Bottleneck, Plan, Scale, Scenario};

const PEER_COUNT: usize = 8;
const LINK_BYTES_PER_SECOND: f64 = 25e6;

#[derive(Debug)]
struct Outcome {
    link_share: f64,
    /// The share of the delivered bytes that paced sockets have sent.
    paced_share: f64,
    slow_call: Duration,
    short_transfer: Duration,
}

/// Fills the link of node 0 with endless streams, and measures calls and a transfer of 100 KB beside them.
async fn measure_link(is_outgoing: bool, queue_ms: u64, masked_features: Features) -> Outcome {
    let scale = Scale { worker_count: PEER_COUNT, duration: Duration::from_secs(1), rate_factor: 1 };
    let (mut plan, mut config) = (Plan::generate(Scenario::Stampede, 0, scale), Config::default());
    let max_wait = Duration::from_millis(queue_ms);
    plan.nodes[0].link.bottleneck = Some(Bottleneck { mbit_per_s: 200, max_wait, foreign_delay: [Duration::ZERO; 2] });
    config.masked_features = masked_features;
    let (nodes, processes) = start_configured_nodes(&plan, PEER_COUNT + 2, &config).await;
    let (byte_count, mut stores) = (Arc::<AtomicUsize>::default(), Vec::new());
    let publish_store = |node| StoreRef::new(node, Host(byte_count.clone()));
    let uris = Vec::from_iter(nodes.iter().map(|node| node.publish("store", &publish_store(node)).unwrap()));
    for peer in 1..nodes.len() {
        let (caller, host) = if is_outgoing { (0, peer) } else { (peer, 0) };
        stores.push(nodes[caller].connect::<StoreRef>(&uris[host]).await.unwrap());
    }
    let _uploads = Vec::from_iter(stores[1..].iter().map(|store| store.upload(create_stream(u64::MAX))));
    sleep(Duration::from_millis(1200)).await;
    let count_bytes = || [byte_count.load(Relaxed), processes[0].network.lock().paced_bytes].map(|count| count as f64);
    let (start, initial_counts, mut durations) = (Instant::now(), count_bytes(), Vec::new());
    while start.elapsed() < Duration::from_millis(500) {
        let called_at = Instant::now();
        stores[0].append(Bytes::new()).await.unwrap();
        durations.push(called_at.elapsed());
    }
    let (elapsed, counts) = (start.elapsed(), count_bytes());
    let [delivered_bytes, paced_bytes] = [0, 1].map(|index| counts[index] - initial_counts[index]);
    stores[0].upload(Bytes::from(vec![0; 100_000]).into()).await.unwrap();
    durations.sort();
    Outcome {
        link_share: delivered_bytes / elapsed.as_secs_f64() / LINK_BYTES_PER_SECOND,
        paced_share: paced_bytes / delivered_bytes,
        slow_call: durations[durations.len() * 9 / 10],
        short_transfer: start.elapsed() - elapsed,
    }
}

#[track_caller]
fn assert_link_is_full(queue_ms: u64, masked_features: Features, expected_paced_share: std::ops::Range<f64>) {
    for is_outgoing in [true, false] {
        let outcome = run_simulation(measure_link(is_outgoing, queue_ms, masked_features));
        let Outcome { link_share, paced_share, slow_call, short_transfer } = outcome;
        let is_prompt = slow_call <= Duration::from_millis(10) && short_transfer <= Duration::from_millis(50);
        assert!(
            link_share > 0.85 && expected_paced_share.contains(&paced_share) && is_prompt,
            "is_outgoing={is_outgoing}: {outcome:?}"
        );
    }
}

#[test]
fn paced_transfers_fill_a_link_and_keep_its_queue_short() {
    assert_link_is_full(50, Features::empty(), 0.9..1.1);
}

#[test]
fn transfers_fill_a_link_without_the_feature() {
    assert_link_is_full(50, Features::PACING, 0.0..0.01);
}
