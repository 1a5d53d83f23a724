//! Calls with large payloads beside streams that saturate the host's link.

use std::io::{Seek, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tercet::{ByteStream, Node, NodeKey};
use tercet_check::NodeName;
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep, timeout};

use super::{Network, Process};
use crate::content::{KIB, slice_content};
use crate::workload::{Bottleneck, Plan, Scale, Scenario, to_address};

/// The link needs 0.12 s for these bytes.
const PAYLOAD_BYTES: usize = 290 * KIB;
/// Under a third of `handoff_timeout`, since a gift waits for the giver's earlier calls.
const MAX_CALL_DURATION: Duration = Duration::from_secs(3);

#[tercet::interface]
trait Store {
    async fn exchange_bytes(&self, bytes: Bytes, result_length: usize) -> Bytes;
    async fn exchange_streams(&self, stream: ByteStream, result_length: u64) -> ByteStream;
}

struct Host;

impl Store for Host {
    async fn exchange_bytes(&self, _: Bytes, result_length: usize) -> Bytes {
        slice_content(0, result_length)
    }

    async fn exchange_streams(&self, stream: ByteStream, result_length: u64) -> ByteStream {
        let (mut writer, result) = ByteStream::pipe();
        tokio::spawn(async move {
            discard_stream(stream).await;
            tokio::io::copy(&mut create_stream(result_length), &mut writer).await?;
            tokio::io::AsyncWriteExt::shutdown(&mut writer).await
        });
        result
    }
}

pub fn create_stream(length: u64) -> ByteStream {
    ByteStream::from_reader(tokio::io::repeat(0).take(length))
}

async fn discard_stream(mut stream: ByteStream) {
    while stream.chunk().await.unwrap().is_some() {}
}

pub fn run_simulation<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(future)
}

/// Starts the first `node_count` nodes of `plan`, without its workload.
pub async fn start_nodes(plan: &Plan, node_count: usize) -> (Vec<Node>, Vec<Arc<Process>>) {
    start_configured_nodes(plan, node_count, &tercet::Config::default()).await
}

pub async fn start_configured_nodes(
    plan: &Plan,
    node_count: usize,
    config: &tercet::Config,
) -> (Vec<Node>, Vec<Arc<Process>>) {
    let network = Arc::new(Mutex::new(Network::new(plan)));
    let (mut nodes, mut processes) = (Vec::new(), Vec::new());
    for index in 0..node_count {
        let name = NodeName { identity: index as u32, incarnation: 0 };
        let process = Arc::new(Process::new(name, plan.nodes[index], network.clone(), Instant::now()));
        let mut key_bytes = [index as u8; 32];
        key_bytes[1] ^= (index >> 8) as u8;
        let builder = Node::builder().platform(process.clone()).key(NodeKey::from_bytes(key_bytes));
        nodes.push(builder.config(config.clone()).listen(to_address(index)).start().await.unwrap());
        processes.push(process);
    }
    (nodes, processes)
}

/// Returns the duration of the slowest call of the last client. Every client runs `stream_count` streams in a loop.
async fn measure_calls(client_count: usize, stream_count: usize, stream_bytes: u64, is_upload: bool) -> Duration {
    let scale = Scale { worker_count: client_count, duration: Duration::from_secs(1), rate_factor: 1 };
    let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
    plan.nodes[0].link.bottleneck =
        Some(Bottleneck { mbit_per_s: 20, max_wait: Duration::from_millis(100), foreign_delay: [Duration::ZERO; 2] });
    let (nodes, _) = start_nodes(&plan, client_count + 1).await;
    let uri = nodes[0].publish("store", &StoreRef::new(&nodes[0], Host)).unwrap();
    let mut streams = tokio::task::JoinSet::new();
    for (index, node) in nodes[1..].iter().enumerate() {
        let store: StoreRef = node.connect(&uri).await.unwrap();
        // The oldest transfer has a share of its own, which this one keeps.
        let length = if index == 0 { u64::MAX } else { stream_bytes };
        let (sent_bytes, result_bytes) = if is_upload { (length, 0) } else { (0, length) };
        for store in vec![store; stream_count] {
            streams.spawn(async move {
                loop {
                    discard_stream(store.exchange_streams(create_stream(sent_bytes), result_bytes).await.unwrap())
                        .await;
                }
            });
        }
    }
    let store: StoreRef = nodes[client_count].connect(&uri).await.unwrap();
    let mut max_duration = Duration::ZERO;
    for length in [PAYLOAD_BYTES, PAYLOAD_BYTES / 2].repeat(2) {
        sleep(Duration::from_millis(500)).await;
        let (sent_bytes, result_bytes) = if is_upload { (length, 0) } else { (0, length) };
        let (start, call) = (Instant::now(), store.exchange_bytes(slice_content(0, sent_bytes), result_bytes));
        _ = timeout(4 * MAX_CALL_DURATION, call).await.map(Result::unwrap);
        max_duration = max_duration.max(start.elapsed());
    }
    assert!(streams.try_join_next().is_none(), "a stream has failed");
    max_duration
}

#[test]
fn payloads_do_not_starve_behind_streams() {
    let mut durations = Vec::new();
    for load @ (client_count, stream_count, stream_bytes) in
        [(2, 16, 2_000_000), (4, 32, 2_000_000), (8, 1, 2_000_000), (8, 4, 200_000), (24, 1, 60_000)]
    {
        for is_upload in [true, false] {
            let duration = run_simulation(measure_calls(client_count, stream_count, stream_bytes, is_upload));
            durations.push((load, is_upload, duration));
        }
    }
    assert!(durations.iter().all(|&(.., duration)| duration < MAX_CALL_DURATION), "{durations:?}");
}

#[tercet::interface]
trait Cache {
    async fn download(&self, length: usize) -> ByteStream;
}

/// Counts the calls that have run.
struct CacheHost {
    create_result: fn(Bytes) -> ByteStream,
    call_count: Arc<Mutex<usize>>,
}

impl Cache for CacheHost {
    async fn download(&self, length: usize) -> ByteStream {
        *self.call_count.lock() += 1;
        (self.create_result)(slice_content(0, length))
    }
}

/// Starts 100 downloads that need 2.4 s of the link. Returns how many handlers have run soon afterwards, and how long a short
/// download through the same method then takes.
async fn measure_late_download(create_result: fn(Bytes) -> ByteStream) -> (usize, Duration) {
    let scale = Scale { worker_count: 100, duration: Duration::from_secs(1), rate_factor: 1 };
    let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
    plan.nodes[0].link.bottleneck =
        Some(Bottleneck { mbit_per_s: 100, max_wait: Duration::from_millis(20), foreign_delay: [Duration::ZERO; 2] });
    plan.nodes[0].partition_count = 1;
    let ((nodes, _), call_count) = (start_nodes(&plan, 102).await, Arc::<Mutex<usize>>::default());
    let cache = CacheRef::new(&nodes[0], CacheHost { create_result, call_count: call_count.clone() });
    let uri = nodes[0].publish("cache", &cache).unwrap();
    for cache in try_join_all(nodes[2..].iter().map(|node| node.connect::<CacheRef>(&uri))).await.unwrap() {
        sleep(Duration::from_millis(3)).await;
        tokio::spawn(async move { discard_stream(cache.download(PAYLOAD_BYTES).await.unwrap()).await });
    }
    sleep(Duration::from_millis(100)).await;
    let (started_count, start) = (*call_count.lock(), Instant::now());
    let cache: CacheRef = nodes[1].connect(&uri).await.unwrap();
    discard_stream(cache.download(20 * KIB).await.unwrap()).await;
    (started_count, start.elapsed())
}

#[test]
fn short_download_passes_long_ones_of_the_same_method() {
    let (started_count, duration) = run_simulation(measure_late_download(Into::into));
    assert!(started_count == 100 && duration < Duration::from_millis(200), "{started_count} calls, {duration:?}");
}

#[test]
fn defer_the_calls_of_a_method_that_builds_its_streams_in_memory() {
    let (started_count, _) = run_simulation(measure_late_download(|content| content.to_vec().into()));
    assert!(started_count < 80, "started_count={started_count}");
}

#[test]
fn defer_the_calls_of_a_method_that_opens_its_own_files() {
    let (started_count, _) = run_simulation(measure_late_download(|content| {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&content).and_then(|()| file.rewind()).unwrap();
        ByteStream::from_file(file)
    }));
    assert!(started_count < 80, "started_count={started_count}");
}

/// K61.
#[test]
#[should_panic(expected = "started_count=100")]
fn defer_the_calls_of_a_method_whose_buffers_have_an_owner() {
    let (started_count, _) =
        run_simulation(measure_late_download(|content| Bytes::from_owner(content.to_vec()).into()));
    assert!(started_count < 80, "started_count={started_count}");
}

/// K60.
#[test]
#[should_panic(expected = "the short download took")]
fn short_download_passes_long_ones_that_are_built_in_memory() {
    let (_, duration) = run_simulation(measure_late_download(|content| content.to_vec().into()));
    assert!(duration < Duration::from_millis(200), "the short download took {duration:?}");
}

/// Produces chunks of 128 KiB, and is pending before each. Counts the bytes that it has produced.
struct ChunkHost(Arc<AtomicUsize>);

impl Cache for ChunkHost {
    async fn download(&self, length: usize) -> ByteStream {
        const CHUNK_BYTES: usize = 128 * KIB;
        let produced_bytes = self.0.clone();
        ByteStream::from_stream(stream::iter(0..length / CHUNK_BYTES).then(move |_| {
            let produced_bytes = produced_bytes.clone();
            async move {
                tokio::task::yield_now().await;
                produced_bytes.fetch_add(CHUNK_BYTES, Relaxed);
                Ok::<_, std::io::Error>(slice_content(0, CHUNK_BYTES))
            }
        }))
    }
}

#[test]
fn waiting_downloads_hold_no_chunk() {
    let scale = Scale { worker_count: 200, duration: Duration::from_secs(1), rate_factor: 1 };
    let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
    plan.nodes[0].link.bottleneck =
        Some(Bottleneck { mbit_per_s: 500, max_wait: Duration::from_millis(20), foreign_delay: [Duration::ZERO; 2] });
    plan.nodes[0].partition_count = 1;
    let held_bytes = run_simulation(async {
        let ((nodes, _), held_bytes) = (start_nodes(&plan, 201).await, Arc::<AtomicUsize>::default());
        let uri = nodes[0].publish("cache", &CacheRef::new(&nodes[0], ChunkHost(held_bytes.clone()))).unwrap();
        for cache in try_join_all(nodes[1..].iter().map(|node| node.connect::<CacheRef>(&uri))).await.unwrap() {
            let held_bytes = held_bytes.clone();
            tokio::spawn(async move {
                let mut stream = cache.download(4096 * KIB).await.unwrap();
                while let Ok(Some(chunk)) = stream.chunk().await {
                    held_bytes.fetch_sub(chunk.len(), Relaxed);
                }
            });
        }
        sleep(Duration::from_secs(1)).await;
        held_bytes.load(Relaxed)
    });
    assert!((1..3000 * KIB).contains(&held_bytes), "held_bytes={held_bytes}");
}
