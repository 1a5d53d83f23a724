//! The invariants of the transfer scheduler, on networks with reordering, loss, unequal and varying round trips, and pauses.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tercet::{ByteStream, Config, Node};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::tests::{create_stream, run_simulation, start_configured_nodes, start_nodes};
use super::{Network, Process};
use crate::content::slice_content;
use crate::random::Random;
use crate::workload::{Bottleneck, LinkSettings, Plan, Scale, Scenario};

const MILLISECOND: Duration = Duration::from_millis(1);
const WARMUP: Duration = Duration::from_secs(3);
/// The node whose scheduler is tested, and the recipient of the gifts. The other nodes are its peers.
const CENTER: usize = 0;
const RECIPIENT: usize = 1;

#[tercet::interface]
pub(super) trait Store {
    async fn append(&self, bytes: Bytes);
    async fn upload(&self, stream: ByteStream);
    async fn assign(&self, store: StoreRef) -> Result<(), String>;
}

/// Counts the bytes that it receives.
pub(super) struct Host(pub Arc<AtomicUsize>);

impl Store for Host {
    async fn append(&self, bytes: Bytes) {
        self.0.fetch_add(bytes.len(), Relaxed);
    }

    async fn upload(&self, mut stream: ByteStream) {
        while let Ok(Some(chunk)) = stream.chunk().await {
            self.0.fetch_add(chunk.len(), Relaxed);
        }
    }

    async fn assign(&self, store: StoreRef) -> Result<(), String> {
        store.append(Bytes::new()).await.map_err(|error| error.to_string())
    }
}

/// Each session between the center and a peer carries endless streams, and calls of 30 to 300 KB with a gift behind each.
struct Load {
    plan: Plan,
    stream_count: usize,
    calls_per_second: u32,
    /// Whether the center and its peers alternately stop for 25 to 100 ms, and run for 5 to 25 ms.
    has_pauses: bool,
    /// Whether the connections of the last peer keep only two segments in flight.
    has_slow_connection: bool,
    duration: Duration,
}

#[derive(Debug)]
struct Outcome {
    error_count: usize,
    mbit_per_s: f64,
    median_gift: Duration,
}

impl Load {
    fn new(peer_count: usize, bottleneck: Option<Bottleneck>) -> Self {
        let scale = Scale { worker_count: peer_count - 1, duration: Duration::from_secs(1), rate_factor: 1 };
        let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
        plan.nodes[CENTER].link.bottleneck = bottleneck;
        Self {
            plan,
            stream_count: 2,
            calls_per_second: 3,
            has_pauses: false,
            has_slow_connection: false,
            duration: Duration::from_secs(20),
        }
    }

    /// Returns the outcomes with the center as the sender, and as the receiver.
    fn run_both_directions(&self) -> [Outcome; 2] {
        std::thread::scope(|scope| {
            let threads = [true, false].map(|is_outgoing| scope.spawn(move || run_simulation(self.run(is_outgoing))));
            threads.map(|thread| thread.join().unwrap())
        })
    }

    #[track_caller]
    fn assert_success(&self, min_mbit_per_s: f64) {
        let outcomes = self.run_both_directions();
        let is_success = |outcome: &Outcome| outcome.error_count == 0 && outcome.mbit_per_s >= min_mbit_per_s;
        assert!(outcomes.iter().all(is_success), "expected no error and {min_mbit_per_s} Mbit/s, but got {outcomes:?}");
    }

    async fn run(&self, is_outgoing: bool) -> Outcome {
        let (nodes, processes) = start_nodes(&self.plan, self.plan.nodes.len()).await;
        if self.has_slow_connection {
            processes[CENTER].network.lock().limit_tcp_window(nodes.len() - 1, 2);
        }
        let (byte_count, mut random) = (Arc::new(AtomicUsize::new(0)), Random::new(self.plan.seed));
        let publish_store = |node| StoreRef::new(node, Host(byte_count.clone()));
        let uris = Vec::from_iter(nodes.iter().map(|node| node.publish("store", &publish_store(node)).unwrap()));
        let (mut sessions, mut stream_stores) = (Vec::new(), Vec::new());
        for peer in RECIPIENT + 1..nodes.len() {
            let (caller, host) = if is_outgoing { (CENTER, peer) } else { (peer, CENTER) };
            let connect = async |host: usize| nodes[caller].connect::<StoreRef>(&uris[host]).await.unwrap();
            sessions.push([connect(host).await, connect(RECIPIENT).await]);
            for _ in 0..self.stream_count {
                stream_stores.push(connect(host).await);
            }
        }
        let mut streams = JoinSet::new();
        for store in stream_stores {
            streams.spawn(async move { store.upload(create_stream(u64::MAX)).await });
        }
        if self.has_pauses {
            tokio::spawn(repeat_pauses(processes[..RECIPIENT].to_vec(), self.plan.seed));
            tokio::spawn(repeat_pauses(processes[RECIPIENT + 1..].to_vec(), !self.plan.seed));
        }
        sleep(WARMUP).await;
        let (start, initial_bytes, mut gifts) = (Instant::now(), byte_count.load(Relaxed), JoinSet::new());
        while start.elapsed() < self.duration {
            let [store, recipient] = &sessions[random.draw_index(sessions.len()).unwrap()];
            let call = store.append(slice_content(0, random.draw_integer(30_000..=300_000)));
            let assignment = recipient.assign(store.clone());
            let given_at = Instant::now();
            gifts.spawn(
                async move { (matches!(tokio::join!(call, assignment), (Ok(()), Ok(Ok(())))), given_at.elapsed()) },
            );
            sleep(Duration::from_secs(1) / self.calls_per_second).await;
        }
        let mbit_per_s = (byte_count.load(Relaxed) - initial_bytes) as f64 * 8e-6 / start.elapsed().as_secs_f64();
        let mut gifts = gifts.join_all().await;
        gifts.sort_by_key(|gift| gift.1);
        let failed_stream_count = std::iter::from_fn(|| streams.try_join_next()).count();
        Outcome {
            error_count: failed_stream_count + gifts.iter().filter(|(is_success, _)| !is_success).count(),
            mbit_per_s,
            median_gift: gifts[gifts.len() / 2].1,
        }
    }

    /// Returns the nodes, and for each but the center the center's reference to its store and the bytes that it has received.
    async fn connect_center(&self) -> (Vec<Node>, Vec<StoreRef>, Vec<Arc<AtomicUsize>>) {
        self.connect_center_after(|_| ()).await
    }

    async fn connect_center_after(
        &self,
        change_network: impl FnOnce(&mut Network),
    ) -> (Vec<Node>, Vec<StoreRef>, Vec<Arc<AtomicUsize>>) {
        let (nodes, processes) = start_nodes(&self.plan, self.plan.nodes.len()).await;
        change_network(&mut processes[CENTER].network.lock());
        let (mut stores, mut byte_counts) = (Vec::new(), Vec::new());
        for node in &nodes[RECIPIENT..] {
            let byte_count = Arc::<AtomicUsize>::default();
            let uri = node.publish("store", &StoreRef::new(node, Host(byte_count.clone()))).unwrap();
            stores.push(nodes[CENTER].connect::<StoreRef>(&uri).await.unwrap());
            byte_counts.push(byte_count);
        }
        (nodes, stores, byte_counts)
    }

    fn update_peers(mut self, change: impl Fn(usize, &mut LinkSettings)) -> Self {
        self.plan.nodes[RECIPIENT + 1..].iter_mut().enumerate().for_each(|(index, node)| change(index, &mut node.link));
        self
    }
}

async fn repeat_pauses(processes: Vec<Arc<Process>>, seed: u64) {
    let mut random = Random::new(seed);
    loop {
        let [pause, run] = [25..=100, 5..=25].map(|range_ms| random.draw_integer(range_ms) as u32 * MILLISECOND);
        processes.iter().for_each(|process| process.pause(pause));
        sleep(pause + run).await;
    }
}

fn create_link(mbit_per_s: u64, queue_ms: u32, foreign_delay_ms: [u32; 2]) -> Option<Bottleneck> {
    let foreign_delay = foreign_delay_ms.map(|delay_ms| delay_ms * MILLISECOND);
    Some(Bottleneck { mbit_per_s, max_wait: queue_ms * MILLISECOND, foreign_delay })
}

/// Eight peers fill a link of 100 Mbit/s. The recipient is 2 ms of round trip from every node.
fn create_fast_load() -> Load {
    let load = Load::new(8, create_link(100, 20, [0, 0]));
    Load { stream_count: 1, calls_per_second: 20, duration: Duration::from_secs(3), ..load }
}

/// The center sends one stream through a link of 100 Mbit/s with a queue of 20 ms, and calls another node meanwhile.
fn assert_calls_pass_single_transfer(link_mbit_per_s: u32) {
    let (load, mut config) = (Load::new(2, create_link(100, 20, [0, 0])), Config::default());
    config.link_mbit_per_s = link_mbit_per_s;
    run_simulation(async {
        let (nodes, _) = start_configured_nodes(&load.plan, 3, &config).await;
        let (byte_count, mut stores) = (Arc::<AtomicUsize>::default(), Vec::new());
        for node in &nodes[RECIPIENT..] {
            let uri = node.publish("store", &StoreRef::new(node, Host(byte_count.clone()))).unwrap();
            stores.push(nodes[CENTER].connect::<StoreRef>(&uri).await.unwrap());
        }
        let (start, _upload) = (Instant::now(), stores[1].upload(create_stream(u64::MAX)));
        let mut durations = Vec::new();
        while start.elapsed() < Duration::from_secs(1) {
            let called_at = Instant::now();
            stores[0].append(Bytes::new()).await.unwrap();
            durations.push(called_at.elapsed());
            sleep(5 * MILLISECOND).await;
        }
        durations.sort();
        let (median, byte_count) = (durations[durations.len() / 2], byte_count.load(Relaxed));
        assert!(byte_count > 10_000_000, "byte_count={byte_count}");
        assert!(median < 8 * MILLISECOND, "the transfer has delayed calls: median={median:?}");
    });
}

#[test]
fn calls_pass_a_single_transfer() {
    assert_calls_pass_single_transfer(0);
}

#[test]
fn calls_pass_a_single_transfer_on_a_link_whose_rate_is_configured() {
    assert_calls_pass_single_transfer(100);
}

#[test]
fn reordering_is_no_loss() {
    create_fast_load().update_peers(|_, link| link.jitter = 2 * MILLISECOND).assert_success(50.0);
}

#[test]
fn idle_nearby_peer_does_not_slow_distant_ones() {
    create_fast_load().update_peers(|_, link| link.latency *= 20).assert_success(50.0);
}

#[test]
fn peers_with_unequal_round_trips_fill_the_link() {
    let mut load = create_fast_load().update_peers(|index, link| link.latency *= 10 * index.min(4) as u32 + 1);
    load.plan.nodes[RECIPIENT + 1].link.bottleneck = create_link(10, 5, [0, 0]);
    load.assert_success(50.0);
}

#[test]
fn random_loss_does_not_stop_transfers() {
    create_fast_load().update_peers(|_, link| link.loss = 0.05).assert_success(50.0);
}

#[test]
fn peer_with_a_slow_link_does_not_slow_the_others() {
    let mut load = Load::new(8, create_link(40, 20, [0, 0]));
    load.duration = Duration::from_secs(6);
    load.plan.nodes[RECIPIENT + 1].link.bottleneck = create_link(4, 200, [0, 0]);
    load.assert_success(32.0);
}

#[test]
fn short_pauses_leave_half_of_a_full_link() {
    Load { has_pauses: true, ..Load::new(10, create_link(20, 5, [0, 0])) }.assert_success(10.0);
}

#[test]
fn varying_delay_fails_no_gift_on_a_full_link() {
    Load::new(10, create_link(20, 5, [12, 50])).assert_success(8.0);
}

/// Without any schedule, the simulated TCP gets about 10 Mbit/s of this link. The rate of one seed has a standard
/// deviation of 0.6 Mbit/s, so the mean needs many seeds (`journal/bugs/transfer-scheduler/varying-delay-rate.md`).
#[test]
#[ignore = "simulates 100 seeds; run with --profile simulation"]
fn varying_delay_leaves_most_of_the_unscheduled_rate() {
    const SEED_COUNT: u64 = 100;
    const THREAD_COUNT: usize = 4;
    let measure_rate = |seed_offset: u64| {
        let mut load = Load::new(10, create_link(20, 5, [12, 50]));
        load.plan.seed += seed_offset;
        run_simulation(load.run(true)).mbit_per_s
    };
    let rate_sum: f64 = std::thread::scope(|scope| {
        let threads: [_; THREAD_COUNT] = std::array::from_fn(|index| {
            scope.spawn(move || (index as u64..SEED_COUNT).step_by(THREAD_COUNT).map(measure_rate).sum::<f64>())
        });
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    let mean = rate_sum / SEED_COUNT as f64;
    assert!(mean >= 8.8, "the mean outgoing rate is {mean} Mbit/s");
}

#[test]
fn calls_pass_streams_on_a_long_path_with_a_short_queue() {
    let load = Load { calls_per_second: 8, ..Load::new(10, create_link(20, 5, [0, 0])) };
    load.update_peers(|_, link| link.latency *= 30).assert_success(14.0);
}

/// See `journal/bugs/transfer-scheduler/slow-session.md`.
#[test]
#[should_panic(expected = "expected no error")]
fn calls_leave_a_connection_that_stays_slow() {
    let load = Load { calls_per_second: 8, has_slow_connection: true, ..Load::new(10, create_link(20, 5, [0, 0])) };
    load.update_peers(|_, link| link.latency *= 30).assert_success(0.0);
}

/// A call of the median size needs 0.8 s at an equal share of the link.
#[test]
fn calls_keep_their_priority_on_a_long_path() {
    let load = Load::new(10, create_link(20, 50, [0, 0])).update_peers(|_, link| link.latency *= 30);
    let outcomes = load.run_both_directions();
    let [outgoing, incoming] = &outcomes;
    // An incoming call also waits for its credit.
    let is_prompt = outgoing.median_gift < 600 * MILLISECOND && incoming.median_gift < 850 * MILLISECOND;
    assert!(is_prompt && outgoing.error_count + incoming.error_count == 0, "{outcomes:?}");
}

/// Other flows that do not back off make the link drop 14% of the datagrams, whatever the node sends.
#[test]
fn short_transfers_get_a_share_of_a_link_that_other_flows_overflow() {
    let shares = [0, 1, 2, 3].map(|seed| {
        let mut load = Load::new(100, create_link(100, 5, [0, 0]));
        (load.plan.seed, load.plan.nodes[CENTER].link.loss) = (seed, 0.14);
        run_simulation(async {
            let (_nodes, stores, byte_counts) = load.connect_center().await;
            for store in stores {
                tokio::spawn(async move { while store.upload(slice_content(0, 50_000).into()).await.is_ok() {} });
            }
            sleep(Duration::from_secs(4)).await;
            byte_counts.iter().map(|count| count.load(Relaxed)).sum::<usize>() as f64 / 50e6
        })
    });
    assert!(shares.iter().all(|&share| share > 0.3), "shares={shares:?}");
}

#[test]
fn streams_keep_a_share_beside_payloads_that_fill_the_link() {
    let load = Load::new(8, create_link(20, 5, [12, 50]));
    let (old_bytes, short_duration) = run_simulation(async {
        let (_nodes, stores, byte_counts) = load.connect_center().await;
        let _old_upload = stores[0].upload(create_stream(u64::MAX));
        for store in [&stores[2..], &stores[2..]].concat() {
            tokio::spawn(async move { while store.append(slice_content(0, 1_000_000)).await.is_ok() {} });
        }
        sleep(4 * WARMUP).await;
        let (start, initial_bytes) = (Instant::now(), byte_counts[0].load(Relaxed));
        for _ in 0..3 {
            stores[1].upload(slice_content(0, 100_000).into()).await.unwrap();
        }
        let short_duration = start.elapsed() / 3;
        tokio::time::sleep_until(start + load.duration).await;
        (byte_counts[0].load(Relaxed) - initial_bytes, short_duration)
    });
    assert!(
        old_bytes > 400_000 && short_duration < 2 * WARMUP,
        "old_bytes={old_bytes} short_duration={short_duration:?}"
    );
}

#[test]
fn slow_peers_do_not_delay_the_first_transfer_of_a_fast_one() {
    let load = Load::new(16, None).update_peers(|_, link| link.bottleneck = create_link(1, 100, [0, 0]));
    let durations = [0, 16].map(|slow_count| {
        run_simulation(async {
            let (_nodes, stores, _) = load.connect_center().await;
            let _uploads =
                Vec::from_iter(stores[1..=slow_count].iter().map(|store| store.upload(create_stream(u64::MAX))));
            sleep(2 * WARMUP).await;
            let start = Instant::now();
            stores[0].upload(slice_content(0, 2_000_000).into()).await.unwrap();
            start.elapsed()
        })
    });
    assert!(durations[1] < 3 * durations[0], "slow peers have delayed a fast one: {durations:?}");
}

#[test]
fn long_transfer_that_joins_slow_peers_leaves_the_link_to_a_short_one() {
    let load = Load::new(10, create_link(100, 100, [0, 0]));
    let load = load.update_peers(|index, link| link.bottleneck = create_link(1, 100, [0, 0]).filter(|_| index > 0));
    let duration = run_simulation(async {
        let (_nodes, stores, _) = load.connect_center().await;
        let _slow_uploads = Vec::from_iter(stores[2..].iter().map(|store| store.upload(create_stream(u64::MAX))));
        sleep(2 * WARMUP).await;
        let _fast_upload = stores[1].upload(create_stream(u64::MAX));
        sleep(WARMUP).await;
        let start = Instant::now();
        stores[0].upload(slice_content(0, 2_000_000).into()).await.unwrap();
        start.elapsed()
    });
    assert!(duration < 1000 * MILLISECOND, "duration={duration:?}");
}

/// Starts uploads of `slow_bytes` to the nodes from `first_slow_node` on, and later some of 10 MB in all to the other peers.
fn assert_fast_peers_are_prompt(
    mut load: Load,
    first_slow_node: usize,
    slow_bytes: u64,
    change_network: impl Fn(&mut Network, usize),
) {
    load.plan.nodes[CENTER].link.latency = 5 * MILLISECOND;
    let slow_nodes = first_slow_node..load.plan.nodes.len();
    let result = run_simulation(async {
        let (_nodes, stores, _) =
            load.connect_center_after(|network| slow_nodes.for_each(|node| change_network(network, node))).await;
        let (fast_stores, slow_stores) = stores.split_at(first_slow_node - RECIPIENT);
        let _slow_uploads = Vec::from_iter(slow_stores.iter().map(|store| store.upload(create_stream(slow_bytes))));
        sleep(Duration::from_secs(4)).await;
        let length = 10_000_000 / fast_stores.len() as u64;
        timeout(
            Duration::from_secs(5),
            try_join_all(fast_stores.iter().map(|store| store.upload(create_stream(length)))),
        )
        .await
    });
    result.expect("slow peers have delayed fast ones").unwrap();
}

/// See `journal/bugs/transfer-scheduler/remote-bottleneck.md`.
#[test]
#[should_panic(expected = "slow peers have delayed fast ones")]
fn long_transfer_to_a_fast_peer_passes_those_to_a_slow_site() {
    let mut load = Load::new(60, create_link(200, 30, [0, 0]));
    load.plan.nodes[RECIPIENT + 1].link.bottleneck = create_link(16, 50, [0, 0]);
    assert_fast_peers_are_prompt(load, RECIPIENT + 1, 1_500_000, |network, node| {
        network.share_link(node, RECIPIENT + 1)
    });
}

/// See `journal/bugs/transfer-scheduler/remote-bottleneck.md`. The simulated TCP has no random loss, so a small window
/// stands for it.
#[test]
#[should_panic(expected = "slow peers have delayed fast ones")]
fn transfers_to_healthy_peers_pass_those_on_a_lossy_path() {
    let mut load = Load::new(169, create_link(80, 30, [0, 0]));
    let first_slow_node = RECIPIENT + 20;
    load.plan.nodes[first_slow_node..].iter_mut().for_each(|node| node.link.loss = 0.2);
    assert_fast_peers_are_prompt(load, first_slow_node, 300_000, |network, node| network.limit_tcp_window(node, 1));
}
