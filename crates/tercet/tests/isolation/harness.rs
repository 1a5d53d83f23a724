//! A host, clients whose thread a test can pause, and the peaks of memory.

use std::alloc::System;
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::future::join_all;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tercet::{Config, Node, Uri};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::shard::{ShardRef, ShardState, TestShard};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;
/// The default `max_buffered_bytes_per_peer`.
pub const PEER_LIMIT_BYTES: usize = 32 * MIB;
/// Detects a hang. It is below the default lease, which would end most of them.
const TEST_TIMEOUT: Duration = Duration::from_secs(55);

/// Runs `test` while no other test does, because the allocator counts the whole process.
pub fn run_alone(test: impl Future<Output = ()>) {
    static LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _guard = LOCK.lock();
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { timeout(TEST_TIMEOUT, test).await.expect("the test exceeded TEST_TIMEOUT") });
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(5)).await;
    }
}

/// A listening node that publishes a [`TestShard`].
pub struct Peer {
    pub node: Node,
    pub state: Arc<ShardState>,
    uri: Uri,
}

impl Peer {
    pub async fn start(config: Config) -> Self {
        let node = Node::builder().listen(([127, 0, 0, 1], 0).into()).config(config).start().await.unwrap();
        let state = Arc::<ShardState>::default();
        let uri = node.publish("shard", &ShardRef::new(&node, TestShard(state.clone()))).unwrap();
        Self { node, state, uri }
    }

    pub async fn connect_to(&self, host: &Self) -> ShardRef {
        self.node.connect(&host.uri).await.unwrap()
    }

    /// Returns the reference of a new client on the current runtime.
    pub async fn add_client(&self) -> ShardRef {
        connect_client(self.uri.clone()).await
    }

    pub fn buffered_bytes(&self) -> usize {
        self.node.statistics().buffered_bytes
    }

    /// Runs `workload`, and samples this node and the heap meanwhile.
    pub async fn measure_peaks<T>(&self, workload: impl Future<Output = T>) -> (T, Peaks) {
        let (mut workload, mut peaks, initial_heap_bytes) = (pin!(workload), Peaks::default(), count_heap_bytes());
        loop {
            let output = timeout(Duration::from_millis(2), &mut workload).await;
            let statistics = self.node.statistics();
            peaks.buffered_bytes = peaks.buffered_bytes.max(statistics.buffered_bytes);
            peaks.connection_count = peaks.connection_count.max(statistics.connection_count);
            peaks.heap_growth = peaks.heap_growth.max(count_heap_bytes().saturating_sub(initial_heap_bytes));
            if let Ok(output) = output {
                println!("{peaks:?}");
                return (output, peaks);
            }
        }
    }
}

#[derive(Debug, Default)]
pub struct Peaks {
    pub buffered_bytes: usize,
    pub connection_count: usize,
    /// Of all nodes together.
    pub heap_growth: usize,
}

/// A runtime on its own thread, whose nodes a test can pause. Dropping it stops them without a shutdown.
pub struct Machine {
    runtime: Handle,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Machine {
    pub fn start() -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        let thread = std::thread::spawn(move || _ = runtime.block_on(stop_receiver));
        Self { runtime: handle, thread: Some((stop_sender, thread)) }
    }

    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.runtime.spawn(task)
    }

    pub async fn start_peer(&self) -> Peer {
        self.spawn_task(Peer::start(Config::default())).await.unwrap()
    }

    pub async fn add_clients(&self, host: &Peer, count: usize) -> Vec<ShardRef> {
        join_all((0..count).map(async |_| self.spawn_task(connect_client(host.uri.clone())).await.unwrap())).await
    }

    /// Blocks the machine's thread until the returned value is dropped.
    pub async fn pause(&self) -> mpsc::Sender<()> {
        let ((resume_sender, resume_receiver), (paused_sender, paused_receiver)) =
            (mpsc::channel(), oneshot::channel());
        self.spawn_task(async move { (paused_sender.send(()), resume_receiver.recv()) });
        paused_receiver.await.unwrap();
        resume_sender
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let (stop_sender, thread) = self.thread.take().unwrap();
        drop(stop_sender);
        thread.join().unwrap();
    }
}

async fn connect_client(uri: Uri) -> ShardRef {
    Node::builder().start().await.unwrap().connect(&uri).await.unwrap()
}

fn count_heap_bytes() -> usize {
    let statistics = ALLOCATOR.stats();
    statistics.bytes_allocated.saturating_sub(statistics.bytes_deallocated)
}
