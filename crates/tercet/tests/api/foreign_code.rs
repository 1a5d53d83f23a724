//! Code of the application that blocks or panics, and threads that cannot start or are ending.

use std::cell::RefCell;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet::{ByteStream, Bytes, Config, Node, Remote};
use tokio::runtime::{Builder, Handle};

use crate::support::*;

#[tercet::interface(concurrent)]
trait Blocker {
    async fn block_briefly(&self);
    async fn block_until_released(&self);
    async fn block_on_call(&self, target: ServiceRef);
    async fn spawn_task(&self);

    async fn download_endlessly(&self) -> ByteStream {
        ByteStream::from_reader(tokio::io::repeat(0))
    }

    async fn download_file(&self, path: String) -> ByteStream {
        ByteStream::from_file(std::fs::File::open(path).unwrap())
    }

    async fn download_panicking_chunk(&self) -> ByteStream {
        Bytes::from_owner(PanickingOwner).into()
    }
}

#[derive(Default)]
struct BlockerState {
    start_count: AtomicUsize,
    is_released: AtomicBool,
    finished_task_count: Arc<AtomicUsize>,
}

impl Blocker for BlockerState {
    async fn block_briefly(&self) {
        if !self.is_released.load(SeqCst) {
            self.start_count.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_millis(30));
        }
    }

    async fn block_until_released(&self) {
        self.start_count.fetch_add(1, SeqCst);
        while !self.is_released.swap(false, SeqCst) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    async fn block_on_call(&self, target: ServiceRef) {
        self.start_count.fetch_add(1, SeqCst);
        tokio::task::block_in_place(|| Handle::current().block_on(target.append_then_wait(0))).unwrap();
    }

    async fn spawn_task(&self) {
        let count = self.finished_task_count.clone();
        tokio::spawn(async move { count.fetch_add(1, SeqCst) });
    }
}

struct PanickingOwner;

impl AsRef<[u8]> for PanickingOwner {
    fn as_ref(&self) -> &[u8] {
        b"chunk"
    }
}

impl Drop for PanickingOwner {
    fn drop(&mut self) {
        panic!("requested panic");
    }
}

/// A host with one partition on a runtime of its own, and a client's reference to its object.
struct BlockerHost {
    node: Node,
    state: Arc<BlockerState>,
    blocker: BlockerRef,
    _stop_sender: tokio::sync::oneshot::Sender<()>,
}

impl BlockerHost {
    async fn start(builder: &mut Builder) -> Result<Self> {
        let (runtime, (sender, receiver)) = (builder.enable_all().build()?, tokio::sync::oneshot::channel());
        let start = runtime.spawn(create_builder().config(Config { max_partitions: 1, ..create_config() }).start());
        std::thread::spawn(move || runtime.block_on(receiver));
        let (node, state) = (start.await??, Arc::<BlockerState>::default());
        let blocker = connect(&start_node().await, &node, &BlockerRef::new(&node, state.clone())).await;
        Ok(Self { node, state, blocker, _stop_sender: sender })
    }
}

#[tokio::test]
async fn timers_run_during_a_backlog_of_blocking_handlers() -> Result<()> {
    const CALL_COUNT: usize = 1000;
    let host = BlockerHost::start(Builder::new_multi_thread().worker_threads(2)).await?;
    let other = Host::start(&host.node).await;
    let mut calls = Vec::new();
    for _ in 0..8 {
        let object = BlockerRef::new(&host.node, host.state.clone());
        calls.extend((0..CALL_COUNT / 8).map(|_| object.with_timeout(Duration::MAX).block_briefly()));
    }
    wait_until(|| host.state.start_count.load(SeqCst) > 10).await;
    expect_unknown(other.service.append_after_permit(1).timeout(Duration::from_millis(300)).await);
    assert!(host.state.start_count.load(SeqCst) < CALL_COUNT / 2, "the timeout has waited for the backlog");
    host.state.is_released.store(true, SeqCst);
    try_join_all(calls).await?;
    Ok(())
}

#[tokio::test]
async fn handlers_that_block_on_nested_calls_do_not_stop_the_node() -> Result<()> {
    let host = BlockerHost::start(Builder::new_multi_thread().worker_threads(2)).await?;
    let other = Host::start(&host.node).await;
    let target = other.service.with_timeout(Duration::MAX);
    let objects = Vec::from_iter((0..50).map(|_| BlockerRef::new(&host.node, host.state.clone())));
    let calls =
        Vec::from_iter(objects.iter().map(|object| object.block_on_call(target.clone()).timeout(Duration::MAX)));
    wait_until(|| other.server.log.lock().unwrap().len() >= 33).await;
    other.server.permits.add_permits(objects.len());
    tokio::time::timeout(Duration::from_secs(60), try_join_all(calls)).await??;
    Ok(())
}

#[tokio::test]
async fn streams_continue_beside_a_blocking_handler() -> Result<()> {
    let host = BlockerHost::start(Builder::new_multi_thread().worker_threads(2)).await?;
    let byte_counts = [(); 4].map(|()| Arc::new(AtomicUsize::new(0)));
    for byte_count in byte_counts.clone() {
        let config = Config { max_stream_window_bytes: 1 << 20, ..create_config() };
        let object = BlockerRef::new(&host.node, host.state.clone());
        let blocker = connect(&start_node_with(config).await, &host.node, &object).await;
        let mut stream = blocker.download_endlessly().timeout(Duration::MAX).await?;
        tokio::spawn(async move {
            while let Ok(Some(chunk)) = stream.chunk().await {
                byte_count.fetch_add(chunk.len(), SeqCst);
            }
        });
    }
    for round in 1..=20 {
        let call = host.blocker.block_until_released().timeout(Duration::MAX);
        wait_until(|| host.state.start_count.load(SeqCst) == round).await;
        let release = scopeguard::guard(&host.state, |state| state.is_released.store(true, SeqCst));
        byte_counts.iter().for_each(|count| count.store(0, SeqCst));
        wait_until(|| byte_counts.iter().all(|count| count.load(SeqCst) > 1 << 20)).await;
        drop(release);
        call.await?;
    }
    Ok(())
}

/// K391. It needs one round in which both handlers start in the same time slice.
#[tokio::test]
#[should_panic(expected = "the task has waited for the blocking handler")]
async fn task_of_a_handler_runs_beside_a_later_handler_that_blocks() {
    let host = BlockerHost::start(Builder::new_multi_thread().worker_threads(2)).await.unwrap();
    for round in 1..=1000 {
        host.blocker.spawn_task().detach().unwrap();
        let call = host.blocker.block_until_released().timeout(Duration::MAX);
        wait_until(|| host.state.start_count.load(SeqCst) == round).await;
        let task = wait_until(|| host.state.finished_task_count.load(SeqCst) == round);
        let result = tokio::time::timeout(Duration::from_secs(1), task).await;
        host.state.is_released.store(true, SeqCst);
        call.await.unwrap();
        result.expect("the task has waited for the blocking handler");
    }
}

#[tokio::test]
async fn thread_that_cannot_start_fails_only_its_stream() -> Result<()> {
    let host = BlockerHost::start(Builder::new_current_thread().thread_stack_size(usize::MAX / 4)).await?;
    // This file system cannot read without blocking.
    let stream = host.blocker.download_file("/proc/self/status".into()).await?;
    assert_contains(read_to_end(stream).await.unwrap_err(), "cannot start a thread");
    host.blocker.as_reference().describe().await?;
    Ok(())
}

#[tokio::test]
async fn panic_in_the_destructor_of_a_chunk_fails_only_its_stream() -> Result<()> {
    let host = BlockerHost::start(&mut Builder::new_current_thread()).await?;
    read_to_end(host.blocker.download_panicking_chunk().await?).await.unwrap_err();
    host.blocker.as_reference().describe().await?;
    Ok(())
}

/// Calls its reference, with a gift and a stream, when it is dropped.
struct Batch(ServiceRef);

impl Drop for Batch {
    fn drop(&mut self) {
        self.0.upload(generate_bytes(1 << 20).into()).detach().unwrap();
        self.0.store_reference(self.0.clone()).detach().unwrap();
    }
}

#[tokio::test]
async fn destructor_of_a_thread_local_value_can_make_calls() -> Result<()> {
    thread_local!(static BATCH: RefCell<Option<Batch>> = const { RefCell::new(None) });
    // From then on, tokio reads its own thread-local state for the time.
    tokio::time::pause();
    tokio::time::resume();
    let (_client, host) = start_pair().await;
    let service = host.service.clone();
    let run_thread = move || {
        BATCH.set(Some(Batch(service.clone())));
        service.upload(generate_bytes(1 << 20).into()).detach().unwrap();
    };
    std::thread::spawn(run_thread).join().unwrap();
    wait_until(|| host.server.stored.lock().unwrap().is_some()).await;
    Ok(())
}

#[tokio::test]
async fn dropped_stream_of_a_pipe_reads_no_more() -> Result<()> {
    let (reader, mut writer) = std::io::pipe()?;
    let file = std::fs::File::from(std::os::fd::OwnedFd::from(reader));
    let mut stream = ByteStream::from_file(file.try_clone()?);
    writer.write_all(b"line")?;
    assert_eq!(stream.chunk().await?.unwrap(), "line");
    assert!(tokio::time::timeout(Duration::from_millis(100), stream.chunk()).await.is_err());
    drop(stream);
    writer.write_all(b"last")?;
    drop(writer);
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(read_to_end(ByteStream::from_file(file)).await?, "last");
    Ok(())
}

struct PanickingWaker;

impl std::task::Wake for PanickingWaker {
    fn wake(self: Arc<Self>) {
        panic!("requested panic");
    }
}

#[tokio::test]
async fn node_whose_driver_has_panicked_says_that_it_has_stopped() -> Result<()> {
    let (client, host) = start_pair().await;
    let (mut call, waker) = (host.service.append(1), Arc::new(PanickingWaker).into());
    assert!(std::pin::Pin::new(&mut call).poll(&mut std::task::Context::from_waker(&waker)).is_pending());
    tokio::time::timeout(Duration::from_secs(60), client.wait_until_stopped()).await?;
    assert_eq!(client.check_health(), tercet::Health::Stopped);
    expect_not_executed(host.service.append(2).await);
    Ok(())
}

/// Blocks the driver outside any handler, as a preemption does.
struct BlockingWaker(AtomicUsize);

impl std::task::Wake for BlockingWaker {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, SeqCst);
        std::thread::sleep(Duration::from_millis(25));
    }
}

#[tokio::test]
async fn calls_start_while_every_driver_is_replaced() -> Result<()> {
    const CALL_COUNT: usize = 200;
    let host = BlockerHost::start(Builder::new_multi_thread().worker_threads(4)).await?;
    let (other, blocking_waker) = (Host::start(&host.node).await, Arc::new(BlockingWaker(0.into())));
    let waker = blocking_waker.clone().into();
    let start_call = |index| {
        let mut call = other.service.with_timeout(Duration::from_millis(100 + 30 * index as u64)).append_then_wait(0);
        _ = std::pin::Pin::new(&mut call).poll(&mut std::task::Context::from_waker(&waker));
        call
    };
    let _calls = Vec::from_iter((0..CALL_COUNT).map(start_call));
    wait_until(|| blocking_waker.0.load(SeqCst) >= 5).await;
    host.blocker.as_reference().describe().await?;
    assert!(blocking_waker.0.load(SeqCst) < CALL_COUNT, "the call has waited for the end of the replacements");
    Ok(())
}

/// Counts its drop as soon as that starts, and then blocks until a second owner has done so, or the test has failed.
struct BlockingOwner {
    content: Bytes,
    drop_count: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for BlockingOwner {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

impl Drop for BlockingOwner {
    fn drop(&mut self) {
        self.drop_count.fetch_add(1, SeqCst);
        let start = Instant::now();
        while self.drop_count.load(SeqCst) < 2 && start.elapsed() < 2 * TEST_TIMEOUT {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn blocked_destructor_of_a_chunk_does_not_delay_those_of_other_streams() -> Result<()> {
    let ((_client, host), drop_count) = (start_pair().await, Arc::new(AtomicUsize::new(0)));
    for count in 1..=2 {
        let owner = BlockingOwner { content: generate_bytes(100_000), drop_count: drop_count.clone() };
        host.service.upload(Bytes::from_owner(owner).into()).await?.unwrap();
        wait_until(|| drop_count.load(SeqCst) == count).await;
    }
    Ok(())
}
