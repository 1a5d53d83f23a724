//! Handlers and handshakes on several threads.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Deserializer};
use tercet::{CallError, Config, Context, Node, Paths, Remote, UnknownReason};
use tokio::task::block_in_place;

use crate::support::*;

#[tercet::interface]
trait Calculator {
    /// Its argument takes `_delay` to decode, which is between the call's dispatch and the method's start.
    async fn start_late(&self, #[serde(deserialize_with = "decode_slowly")] _delay: Duration);
    /// Blocks until another thread runs this method too, and returns false after a timeout.
    async fn wait_for_second_thread(&self) -> bool;
}

fn decode_slowly<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Duration::deserialize(deserializer).inspect(|&delay| block_in_place(|| std::thread::sleep(delay)))
}

#[derive(Default)]
struct SlowCalculator {
    start_count: AtomicUsize,
    thread_count: Mutex<usize>,
    thread_count_changed: Condvar,
}

impl Calculator for SlowCalculator {
    async fn start_late(&self, _delay: Duration) {
        self.start_count.fetch_add(1, SeqCst);
    }

    async fn wait_for_second_thread(&self) -> bool {
        block_in_place(|| {
            let mut count = self.thread_count.lock().unwrap();
            *count += 1;
            self.thread_count_changed.notify_all();
            let result =
                self.thread_count_changed.wait_timeout_while(count, Duration::from_secs(10), |count| *count < 2);
            !result.unwrap().1.timed_out()
        })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn slow_handlers_of_different_references_run_in_parallel() -> Result<()> {
    let (client, host) = (start_node().await, start_node().await);
    let object = CalculatorRef::new(&host, SlowCalculator::default());
    let (first, second) = (connect(&client, &host, &object).await, connect(&client, &host, &object).await);
    first.start_late(Duration::from_millis(1)).await?;
    assert_eq!(tokio::try_join!(first.wait_for_second_thread(), second.wait_for_second_thread())?, (true, true));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn revocation_waits_until_dispatched_calls_have_started() -> Result<()> {
    let (giver, host, recipient) = (start_node().await, start_node().await, start_node().await);
    let calculator = Arc::new(SlowCalculator::default());
    let local = CalculatorRef::new(&host, calculator.clone());
    for (reference, expected_count) in [(connect(&giver, &host, &local).await, 2), (local, 4)] {
        let (revocable, revoker) = reference.revocable();
        let gift: CalculatorRef = recipient.redeem(revocable.issue_certificate(recipient.id()).await?);
        gift.start_late(Duration::from_millis(1)).await?;
        let dispatched = gift.start_late(Duration::from_millis(300));
        wait_until(|| host.statistics().counters.calls_handled == expected_count as u64).await;

        revoker.revoke().await?;
        assert_eq!(calculator.start_count.load(SeqCst), expected_count);
        dispatched.await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_handshakes_give_each_client_its_own_session() -> Result<()> {
    let host = start_node().await;
    let uri = publish_server(&host);
    let check_new_client = async || {
        let client = start_node().await;
        let (caller, _) = client.connect::<ServiceRef>(&uri).await?.inspect_context().await?;
        assert_eq!(caller, client.id());
        anyhow::Ok(())
    };
    // The second round starts after the handshake tasks of the first have ended.
    for _ in 0..2 {
        futures_util::future::try_join_all((0..50).map(|_| check_new_client())).await?;
    }
    Ok(())
}

#[tercet::interface]
trait Blocker {
    async fn block_thread(&self, is_after_await: bool);
}

/// Blocks its thread in a method, and in its destructor, until the sender of `release` is dropped.
struct ThreadBlocker {
    block_count: Arc<AtomicUsize>,
    release: Mutex<mpsc::Receiver<()>>,
}

impl ThreadBlocker {
    fn host(node: &Node) -> (BlockerRef, Arc<AtomicUsize>, mpsc::Sender<()>) {
        let ((sender, receiver), block_count) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        (
            BlockerRef::new(node, Self { block_count: block_count.clone(), release: receiver.into() }),
            block_count,
            sender,
        )
    }

    fn wait_for_release(&self) {
        self.block_count.fetch_add(1, SeqCst);
        _ = self.release.lock().unwrap().recv();
    }
}

impl Blocker for ThreadBlocker {
    async fn block_thread(&self, is_after_await: bool) {
        if is_after_await {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        self.wait_for_release();
    }
}

impl Drop for ThreadBlocker {
    fn drop(&mut self) {
        self.wait_for_release();
    }
}

/// Runs `test` on a runtime of its own, with a host on two other threads.
fn run_with_threaded_host(test: impl AsyncFnOnce(Node) -> Result<()>) -> Result<()> {
    let host_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let host = host_runtime.block_on(create_builder().listen(allocate_address()).start())?;
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(run_with_paths(Paths::Auto, test(host)))
}

#[test]
fn blocked_handler_or_destructor_stops_no_other_call() -> Result<()> {
    run_with_threaded_host(async |host| {
        let client = start_node().await;
        for is_after_await in [Some(false), Some(true), None] {
            let (local, block_count, _release) = ThreadBlocker::host(&host);
            let blocker = connect(&client, &host, &{ local }).await;
            let service: ServiceRef = client.connect(&publish_server(&host)).await?;
            // The first and the last call share a packet with the one that blocks.
            let earlier_call = service.append(1);
            is_after_await.map(|is_after_await| blocker.block_thread(is_after_await).detach()).transpose()?;
            drop(blocker);
            tokio::try_join!(earlier_call, service.append(2))?;
            wait_until(|| block_count.load(SeqCst) == 1).await;

            assert_eq!(service.append(3).await?, 3);
            let other: ServiceRef = start_node().await.connect(&publish_server(&host)).await?;
            assert!(read_to_end(other.download(1_000_000).await?).await? == generate_bytes(1_000_000));
        }
        Ok(())
    })
}

/// Each call blocks until the test ends, and lets the runtime start another worker thread.
struct UnlimitedBlocker(Arc<AtomicUsize>, Arc<std::sync::RwLock<()>>);

impl Blocker for UnlimitedBlocker {
    async fn block_thread(&self, _: bool) {
        self.0.fetch_add(1, SeqCst);
        block_in_place(|| drop(self.1.read()));
    }
}

#[test]
fn blocked_handlers_take_a_limited_number_of_threads() -> Result<()> {
    run_with_threaded_host(async |host| {
        let (client, block_count, lock) = (start_node().await, Arc::default(), Arc::<std::sync::RwLock<()>>::default());
        let object = BlockerRef::new(&host, UnlimitedBlocker(Arc::clone(&block_count), lock.clone()));
        let mut blockers = Vec::new();
        for _ in 0..100 {
            blockers.push(connect(&client, &host, &object).await);
        }
        let guard = lock.write();
        let calls: Vec<_> = blockers.iter().map(|blocker| blocker.block_thread(false)).collect();
        wait_until(|| block_count.load(SeqCst) >= 33).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        let thread_count = block_count.load(SeqCst);
        drop(guard);
        assert_eq!(thread_count, 33);
        try_join_all(calls).await?;
        Ok(())
    })
}

#[test]
fn blocked_handler_delays_neither_a_revocation_nor_a_shutdown() -> Result<()> {
    run_with_threaded_host(async |host| {
        let client = start_node().await;
        let (local, block_count, _release) = ThreadBlocker::host(&host);
        let blocked_call = connect(&client, &host, &local).await.block_thread(false);
        let service: ServiceRef = client.connect(&publish_server(&host)).await?;
        let (revocable, revoker) = service.revocable();
        let gift: ServiceRef = client.redeem(revocable.issue_certificate(client.id()).await?);
        gift.ready().await?;
        wait_until(|| block_count.load(SeqCst) == 1).await;

        revoker.revoke().await?;
        assert_eq!(service.append(1).await?, 1);
        assert_eq!(host.shutdown_within(Duration::ZERO).await.incoming_call_count, 1);
        expect_unknown(blocked_call.await);
        wait_until(|| std::net::UdpSocket::bind(host.local_address().unwrap()).is_ok()).await;
        Ok(())
    })
}

/// Asserts that the shutdown of `host` ends only after the destructor that `release` blocks.
async fn assert_shutdown_waits(host: &Node, timeout: Duration, release: mpsc::Sender<()>) {
    let mut shutdown = std::pin::pin!(host.shutdown_within(timeout));
    let early_result = tokio::time::timeout(Duration::from_millis(500), &mut shutdown).await;
    assert!(early_result.is_err(), "the shutdown has ended before the destructor");
    drop(release);
    shutdown.await;
}

#[test]
fn shutdown_waits_for_a_running_destructor_until_its_timeout() -> Result<()> {
    for is_released in [true, false] {
        run_with_threaded_host(async |host| {
            let (local, block_count, release) = ThreadBlocker::host(&host);
            drop(local);
            wait_until(|| block_count.load(SeqCst) == 1).await;
            match is_released {
                true => assert_shutdown_waits(&host, Duration::MAX, release).await,
                false => _ = host.shutdown_within(Duration::ZERO).await,
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[tercet::interface]
trait Poller {
    /// Never returns, and starts a blocking task that does not end during the test.
    async fn poll_forever(&self, log: ServiceRef) {
        tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_secs(3600)));
        log.append(1).await.unwrap();
        std::future::pending().await
    }
}

impl Poller for ThreadBlocker {}

#[tokio::test]
async fn shutdown_of_a_node_on_its_own_thread_drops_the_objects_of_interrupted_handlers() -> Result<()> {
    let (host, server) = (create_builder().start_on_thread().await?, Arc::new(Server::default()));
    let (release, receiver) = mpsc::channel();
    let poller = PollerRef::new(&host, ThreadBlocker { block_count: Arc::default(), release: receiver.into() });
    let _call = poller.poll_forever(ServiceRef::new(&host, server.clone()));
    server.wait_for_log(&[1]).await;
    let shutdown = assert_shutdown_waits(&host, Duration::ZERO, release);
    Ok(tokio::time::timeout(Duration::from_secs(60), shutdown).await?)
}

/// Its destructor sends a message.
struct DropReporter(mpsc::Sender<()>);

impl Drop for DropReporter {
    fn drop(&mut self) {
        _ = self.0.send(());
    }
}

#[tercet::interface]
trait Watcher {
    async fn watch_forever(&self, log: ServiceRef) {
        log.append(1).await.unwrap();
        std::future::pending().await
    }
}

impl Watcher for DropReporter {}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shutdown_aborts_an_interrupted_handler_and_drops_its_object() -> Result<()> {
    let (host, server, (sender, receiver)) = (start_node().await, Arc::new(Server::default()), mpsc::channel());
    let _call = WatcherRef::new(&host, DropReporter(sender)).watch_forever(ServiceRef::new(&host, server.clone()));
    server.wait_for_log(&[1]).await;
    assert!(host.shutdown_within(Duration::ZERO).await.incoming_call_count > 0);
    assert_eq!(receiver.try_recv(), Ok(()));
    Ok(())
}

/// Its destructor reports whether a job of the blocking pool has run.
struct JobSpawner(mpsc::Sender<bool>);

impl Poller for JobSpawner {}

impl Drop for JobSpawner {
    fn drop(&mut self) {
        let (sender, receiver) = mpsc::channel();
        tokio::task::spawn_blocking(move || sender.send(()));
        _ = self.0.send(receiver.recv().is_ok());
    }
}

#[tokio::test]
async fn object_of_an_interrupted_handler_can_use_the_blocking_pool_in_its_destructor() -> Result<()> {
    let (host, server) = (create_builder().start_on_thread().await?, Arc::new(Server::default()));
    let (sender, receiver) = mpsc::channel();
    let _call = PollerRef::new(&host, JobSpawner(sender)).poll_forever(ServiceRef::new(&host, server.clone()));
    server.wait_for_log(&[1]).await;
    host.shutdown_within(Duration::ZERO).await;
    assert_eq!(receiver.try_recv(), Ok(true));
    Ok(())
}

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
enum WorkKind {
    Task,
    Job,
    EndlessJob,
}

#[tercet::interface]
trait Spawner {
    /// Returns once a task or blocking job that owns a `SlowFlusher` has started.
    async fn spawn_work(&self, kind: WorkKind);
}

impl Spawner for mpsc::Sender<()> {
    async fn spawn_work(&self, kind: WorkKind) {
        let (state, (start_sender, start)) = (SlowFlusher(self.clone()), tokio::sync::oneshot::channel::<()>());
        match kind {
            WorkKind::Task => tokio::spawn(async move {
                let _state = state;
                drop(start_sender);
                std::future::pending().await
            }),
            WorkKind::Job => tokio::task::spawn_blocking(move || drop((start_sender, state))),
            WorkKind::EndlessJob => tokio::task::spawn_blocking(move || {
                drop(start_sender);
                std::thread::sleep(Duration::MAX)
            }),
        };
        _ = start.await;
    }
}

/// Its destructor is slow, and then sends a message.
struct SlowFlusher(mpsc::Sender<()>);

impl Drop for SlowFlusher {
    fn drop(&mut self) {
        std::thread::sleep(Duration::from_millis(200));
        _ = self.0.send(());
    }
}

#[tokio::test]
async fn shutdown_of_a_node_on_its_own_thread_drops_the_tasks_that_handlers_have_spawned() -> Result<()> {
    for (kind, timeout) in [(WorkKind::Task, Duration::ZERO), (WorkKind::Job, Duration::MAX)] {
        let (host, (sender, receiver)) = (create_builder().start_on_thread().await?, mpsc::channel());
        SpawnerRef::new(&host, sender).spawn_work(kind).await?;
        host.shutdown_within(timeout).await;
        assert_eq!(receiver.try_recv(), Ok(()), "the shutdown has ended before the drop of a spawned {kind:?}");
    }
    Ok(())
}

#[tokio::test]
async fn blocking_job_that_never_returns_delays_a_shutdown_only_until_its_timeout() -> Result<()> {
    let host = create_builder().start_on_thread().await?;
    SpawnerRef::new(&host, mpsc::channel().0).spawn_work(WorkKind::EndlessJob).await?;
    tokio::time::timeout(Duration::from_secs(60), host.shutdown_within(Duration::ZERO)).await?;
    Ok(())
}

#[tercet::interface]
trait Stopper {
    async fn stop_node(&self, context: Context);
}

impl Stopper for tokio::sync::mpsc::Sender<()> {
    async fn stop_node(&self, context: Context) {
        let (node, sender) = (context.node().clone(), self.clone());
        tokio::spawn(async move {
            node.shutdown().await;
            sender.send(()).await
        });
    }
}

#[tokio::test]
async fn shutdown_ends_in_a_task_on_the_nodes_own_thread() -> Result<()> {
    let (host, (sender, mut receiver)) = (create_builder().start_on_thread().await?, tokio::sync::mpsc::channel(1));
    StopperRef::new(&host, sender).stop_node().await?;
    assert_eq!(receiver.recv().await, Some(()));
    Ok(())
}

/// Connections that never name their partition keep neither datagram peers nor other connections out.
#[test]
fn partitioned_host_routes_gifts_and_connections_beside_silent_ones() -> Result<()> {
    run_with_threaded_host(async |host| {
        let address = host.local_address().unwrap();
        let _silent_connections = try_join_all((0..100).map(|_| tokio::net::TcpStream::connect(address))).await?;
        let service: ServiceRef = start_node().await.connect(&publish_server(&host)).await?;
        for (index, paths) in [Paths::Auto, Paths::TcpOnly].repeat(8).into_iter().enumerate() {
            let recipient = start_node_with(Config { paths, ..Config::default() }).await;
            service.append(0).detach()?;
            let gift: ServiceRef = recipient.redeem(service.issue_certificate(recipient.id()).await?);
            assert_eq!(gift.append(1).await?, 2 * index + 2);
            assert!(read_to_end(gift.download(300_000).await?).await? == generate_bytes(300_000));
        }
        Ok(())
    })
}

#[tercet::interface]
trait Tally {
    async fn increment(&self);
}

impl Tally for AtomicUsize {
    async fn increment(&self) {
        self.fetch_add(1, SeqCst);
    }
}

#[tokio::test]
async fn revocation_does_not_wait_for_the_backlog_of_other_references() -> Result<()> {
    const CALLS_PER_REFERENCE: usize = 10_000;
    let (node, call_count) = (start_node().await, Arc::new(AtomicUsize::new(0)));
    let references = [(); 2].map(|()| TallyRef::new(&node, call_count.clone()));
    let (revocable, revoker) = references[0].revocable();
    let gift: TallyRef = node.redeem(revocable.issue_certificate(node.id()).await?);
    gift.ready().await?;
    for reference in &references {
        (0..CALLS_PER_REFERENCE).try_for_each(|_| reference.increment().detach())?;
    }

    revoker.revoke().await?;
    assert!(call_count.load(SeqCst) < CALLS_PER_REFERENCE, "{call_count:?} calls ran first");
    Ok(())
}

/// A burst of handshakes completes with threads, without them, and while the blocking pool is full.
#[test]
fn offloaded_jobs_do_not_depend_on_the_blocking_pool() -> Result<()> {
    for (max_offload_threads, blocking_thread_count) in [(7, 64), (7, 1), (0, 1)] {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(blocking_thread_count)
            .build()?;
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || receiver.recv());
        runtime.block_on(async {
            let builder = create_builder().config(Config { max_offload_threads, ..create_config() });
            let client = builder.listen(allocate_address()).start().await?;
            let hosts = join_all((0..60).map(|_| start_node())).await;
            let uris: Vec<_> = hosts.iter().map(publish_server).collect();
            let services: Vec<ServiceRef> = try_join_all(uris.iter().map(|uri| client.connect(uri))).await?;
            for length in 1..=3 {
                assert_eq!(try_join_all(services.iter().map(|service| service.append(0))).await?, [length; 60]);
            }
            client.shutdown().await;
            std::net::UdpSocket::bind(client.local_address().unwrap())?;
            wait_until(|| hosts.iter().all(|host| host.peers().is_empty())).await;
            anyhow::Ok(())
        })?;
    }
    Ok(())
}

#[tokio::test]
async fn node_on_its_own_thread_reports_errors_and_frees_its_port() -> Result<()> {
    let address = allocate_address();
    let (host, client) = (create_builder().listen(address).start_on_thread().await?, start_node().await);
    assert_contains(create_builder().listen(address).start_on_thread().await.unwrap_err(), "cannot bind");
    let service: ServiceRef = client.connect(&publish_server(&host)).await?;
    assert_eq!(service.append(7).await?, 1);
    drop(host);
    service.closed().await;
    wait_until(|| std::net::UdpSocket::bind(address).is_ok()).await;
    Ok(())
}

#[test]
fn polling_driver_lets_a_paused_clock_advance() {
    let (sender, receiver) = std::sync::mpsc::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    std::thread::spawn(move || {
        runtime.block_on(async {
            let service = ServiceRef::new(&start_node().await, Server::default());
            for entry in 0..200 {
                service.append(entry).await.unwrap();
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            sender.send(())
        })
    });
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(()));
}

/// A known bug (`journal/bugs/driver-starvation/starved-run-queue.md`).
#[tokio::test]
#[should_panic(expected = "the call timed out although its reply had arrived")]
async fn computing_caller_gets_the_reply_that_arrived_before_its_timeout() {
    const STEP_DURATION: Duration = Duration::from_millis(300);
    const TIMEOUT: Duration = Duration::from_secs(5);
    let (_client, host) = start_pair().await;
    tokio::time::pause();
    // To the nodes, `advance` is a computation without an `await`, followed by one yield.
    let run_step = async || {
        host.service.read_log().detach().unwrap();
        tokio::time::advance(STEP_DURATION).await;
    };
    for _ in 0..3 {
        run_step().await;
    }
    let (call, deadline) = (host.service.with_timeout(TIMEOUT).append(1), tokio::time::Instant::now() + TIMEOUT);
    while host.server.log.lock().unwrap().is_empty() {
        run_step().await;
        assert!(tokio::time::Instant::now() < deadline, "the host has not run `append`");
    }
    // The last computation does not yield, so the reply stays in the caller's socket.
    tokio::time::advance(TIMEOUT).now_or_never();
    let result = call.await;
    let is_timeout = matches!(result, Err(CallError::OutcomeUnknown(UnknownReason::Timeout { .. })));
    assert!(!is_timeout, "the call timed out although its reply had arrived");
    assert_eq!(result.unwrap(), 1);
}
