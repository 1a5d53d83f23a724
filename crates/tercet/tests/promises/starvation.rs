//! Calls run and time out in a process that lacks CPU time. Work advances the node's clock explicitly.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::try_join_all;
use tercet::platform::{BoxFuture, Datagram, DatagramSocket, Platform, Sockets, StreamSocket};
use tercet::{Config, Node, Remote};
use tercet_proto::{Entropy, Transmit};
use tokio::time::Instant;

const TIMEOUT: Duration = Duration::from_millis(5500);

#[derive(Clone, Debug, Default)]
struct StarvedPlatform {
    elapsed: Arc<Mutex<Duration>>,
    /// If present, the socket never drains, and each batch takes this long.
    batch_duration: Option<Duration>,
    /// The age and the tag of a datagram in each batch.
    datagram: Option<(Duration, u8)>,
    /// The reads that did not depend on the readiness of the socket, which is never reported.
    forced_read_count: Arc<Mutex<usize>>,
    /// The socket's own queue, and that of its only peer.
    queues: [Arc<Mutex<DatagramQueue>>; 2],
}

#[derive(Debug, Default)]
struct DatagramQueue {
    delay: Duration,
    datagrams: VecDeque<(Instant, Vec<u8>)>,
}

const PEER_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

impl StarvedPlatform {
    fn advance_clock(&self, duration: Duration) {
        *self.elapsed.lock().unwrap() += duration;
    }
}

impl Platform for StarvedPlatform {
    fn bind(&self, local_address: Option<SocketAddr>, _: usize, _: &Config) -> io::Result<Sockets> {
        Ok(Sockets { datagram_sockets: vec![Box::new(self.clone())], listener: None, local_address })
    }

    fn dial(&self, _: SocketAddr, _: Option<IpAddr>) -> BoxFuture<io::Result<Box<dyn StreamSocket>>> {
        unimplemented!()
    }

    fn resolve(&self, _: &str) -> BoxFuture<io::Result<Vec<IpAddr>>> {
        unimplemented!()
    }

    fn create_entropy(&self) -> Entropy {
        Entropy::from_seed([0; 32])
    }

    fn descriptor_limit(&self) -> usize {
        1024
    }

    fn now(&self) -> Instant {
        Instant::now() + *self.elapsed.lock().unwrap()
    }
}

impl DatagramSocket for StarvedPlatform {
    fn poll_readable(&self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }

    fn receive(&self, ignores_readiness: bool, deliver: &mut dyn FnMut(Datagram<'_>)) -> bool {
        if let Some((age, tag)) = self.datagram {
            let source = ([127, 0, 0, 1], 1).into();
            deliver(Datagram { source, local_ip: None, age, segment_size: 12, contents: &mut [tag; 12] });
        }
        let (mut queue, now) = (self.queues[0].lock().unwrap(), self.now());
        let delay = queue.delay;
        while let Some((sent_at, mut contents)) = queue.datagrams.pop_front_if(|(sent_at, _)| *sent_at + delay <= now) {
            let (age, segment_size) = (now - sent_at, contents.len());
            deliver(Datagram { source: PEER_ADDRESS, local_ip: None, age, segment_size, contents: &mut contents });
        }
        *self.forced_read_count.lock().unwrap() += usize::from(ignores_readiness);
        self.batch_duration.map(|duration| self.advance_clock(duration)).is_some()
    }

    fn send(&self, transmits: &[Transmit], mut contents: &[u8]) -> usize {
        let datagrams = transmits.iter().map(|transmit| contents.split_off(..transmit.length).unwrap().to_vec());
        self.queues[1].lock().unwrap().datagrams.extend(datagrams.map(|datagram| (self.now(), datagram)));
        transmits.len()
    }
}

#[tercet::interface(concurrent)]
trait Service {
    async fn wait_forever(&self);
    async fn compute(&self, duration: Duration);
    async fn accept_reference(&self, reference: ServiceRef);
}

impl Service for StarvedPlatform {
    async fn compute(&self, duration: Duration) {
        self.advance_clock(duration);
    }

    async fn wait_forever(&self) {
        std::future::pending().await
    }

    async fn accept_reference(&self, _: ServiceRef) {}
}

async fn start_service(platform: &StarvedPlatform) -> ServiceRef {
    ServiceRef::new(&Node::builder().platform(Arc::new(platform.clone())).start().await.unwrap(), platform.clone())
}

async fn measure_lateness(platform: &StarvedPlatform, service: ServiceRef, timeout: Duration) -> Duration {
    let platform = platform.clone();
    let task = tokio::spawn(async move {
        let start = platform.now();
        service.with_timeout(timeout).wait_forever().await.unwrap_err();
        platform.now() - start - timeout
    });
    task.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn timeout_does_not_wait_for_a_socket_that_never_drains() {
    let platform = StarvedPlatform { batch_duration: Some(Duration::from_millis(50)), ..Default::default() };
    let clock = platform.clone();
    tokio::spawn(async move {
        loop {
            clock.advance_clock(Duration::from_millis(50));
            tokio::task::yield_now().await;
        }
    });
    let lateness = measure_lateness(&platform, start_service(&platform).await, TIMEOUT).await;
    assert!(lateness <= Duration::from_secs(1), "the timeout was {lateness:?} late");
}

const PASS_DURATION: Duration = Duration::from_secs(1);

/// Returns a service on a runtime whose other tasks take `PASS_DURATION` together.
async fn start_service_behind_long_run_queue() -> (StarvedPlatform, ServiceRef) {
    const TASK_COUNT: u32 = 300;
    let platform = StarvedPlatform::default();
    let service = start_service(&platform).await;
    for index in 0..TASK_COUNT {
        let (platform, service) = (platform.clone(), service.clone());
        tokio::spawn(std::future::poll_fn(move |context| {
            platform.advance_clock(PASS_DURATION / TASK_COUNT);
            if index % 100 == 0 {
                service.accept_reference(service.clone()).detach().unwrap();
            }
            context.waker().wake_by_ref();
            Poll::<()>::Pending
        }));
    }
    (platform, service)
}

/// Uses the system's clock, which the runtime's timers follow, and measures in polls of the other tasks.
/// With an `early_timeout`, the call precedes those tasks. Returns false if it was due before the node could measure their passes.
async fn check_timeout_waits_for_one_pass(early_timeout: Option<Duration>) -> bool {
    const TASK_COUNT: usize = 600;
    let service = ServiceRef::new(&Node::builder().start().await.unwrap(), StarvedPlatform::default());
    let (sender, poll_count) = tokio::sync::watch::channel(0);
    let start_call = |timeout| {
        let (call, timer) = (service.with_timeout(timeout).wait_forever(), tokio::time::sleep(timeout));
        let [call_poll_count, timer_poll_count] = [poll_count.clone(), poll_count.clone()];
        let call = tokio::spawn(async move { (call.await.unwrap_err(), *call_poll_count.borrow()).1 });
        (call, tokio::spawn(async move { (timer.await, *timer_poll_count.borrow()).1 }))
    };
    let early_call = early_timeout.map(start_call);
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..TASK_COUNT {
        let (sender, service) = (sender.clone(), service.clone());
        tasks.spawn(std::future::poll_fn(move |context| {
            std::thread::sleep(Duration::from_micros(500));
            sender.send_modify(|count| *count += 1);
            if index == 0 {
                service.accept_reference(service.clone()).detach().unwrap();
            }
            context.waker().wake_by_ref();
            Poll::<()>::Pending
        }));
    }
    while *poll_count.borrow() < 8 * TASK_COUNT {
        tokio::task::yield_now().await;
    }
    let (call, timer) = early_call.unwrap_or_else(|| start_call(Duration::from_secs(1)));
    let timer_poll_count = timer.await.unwrap();
    let excess = call.await.unwrap().saturating_sub(timer_poll_count);
    if timer_poll_count < 6 * TASK_COUNT {
        return false;
    }
    assert!(excess <= TASK_COUNT / 4, "the call ended {excess} polls later than a plain timer");
    true
}

#[tokio::test]
async fn timeout_waits_for_one_pass_over_a_long_run_queue() {
    assert!(check_timeout_waits_for_one_pass(None).await);
}

#[tokio::test]
async fn timeout_of_a_call_from_before_the_starvation_waits_for_one_pass() {
    let mut timeout = Duration::from_secs(4);
    while !check_timeout_waits_for_one_pass(Some(timeout)).await {
        timeout *= 2;
    }
}

#[tokio::test(start_paused = true)]
async fn timeout_waits_for_few_passes_over_a_long_run_queue() {
    let (platform, service) = start_service_behind_long_run_queue().await;
    for pass_count in 0..6 {
        let lateness = measure_lateness(&platform, service.clone(), TIMEOUT + pass_count * PASS_DURATION).await;
        // One pass to the driver, one to the caller, and one because a driver on a simulated platform always yields. It
        // then rejoins the run queue after up to 61 tasks.
        assert!(lateness <= PASS_DURATION * 13 / 4, "timeout {pass_count} was {lateness:?} late");
    }
}

#[tokio::test(start_paused = true)]
async fn calls_get_a_share_of_the_time_beside_a_socket_that_never_drains() {
    let platform = StarvedPlatform { batch_duration: Some(Duration::from_millis(1)), ..Default::default() };
    let (service, start) = (start_service(&platform).await, platform.now());
    try_join_all((0..1000).map(|_| service.compute(Duration::from_millis(1)))).await.unwrap();
    let duration = platform.now() - start;
    assert!(duration <= Duration::from_secs(4), "one second of calls took {duration:?}");
}

/// The runtime learns of new datagrams only when the driver yields.
#[tokio::test(start_paused = true)]
async fn busy_driver_reads_its_socket_between_time_slices() {
    let platform = StarvedPlatform::default();
    let service = start_service(&platform).await;
    try_join_all((0..10).map(|_| service.compute(Duration::from_millis(1)))).await.unwrap();
    assert!(*platform.forced_read_count.lock().unwrap() >= 9);
}

/// The endpoint counts each of these malformed packets that reaches it.
#[tokio::test(start_paused = true)]
async fn lagging_socket_discards_only_old_first_messages() {
    const FIRST_MESSAGE_TAG: u8 = 1;
    const SEALED_TAG: u8 = 6;
    for (age_ms, tag, is_delivered) in
        [(900, FIRST_MESSAGE_TAG, false), (9, FIRST_MESSAGE_TAG, true), (900, SEALED_TAG, true)]
    {
        let (batch_duration, datagram) = (Some(Duration::from_millis(1)), Some((Duration::from_millis(age_ms), tag)));
        let platform = StarvedPlatform { batch_duration, datagram, ..Default::default() };
        let node = Node::builder().platform(Arc::new(platform.clone())).start().await.unwrap();
        let (start, mut counts) = (platform.now(), Vec::new());
        for end_s in [1, 2] {
            while platform.now() - start < Duration::from_secs(end_s) {
                tokio::task::yield_now().await;
            }
            counts.push(node.statistics().counters.packets_dropped);
        }
        assert!(counts[0] > 0, "the datagrams of a pause must be delivered");
        assert_eq!(counts[1] > counts[0], is_delivered, "age_ms={age_ms}, tag={tag}");
    }
}

#[tercet::interface]
trait Sleeper {
    async fn block_thread(&self, duration: Duration);
}

impl Sleeper for () {
    async fn block_thread(&self, duration: Duration) {
        std::thread::sleep(duration);
    }
}

/// Uses the system's clock, because a driver on a simulated platform yields after every iteration.
#[tokio::test]
async fn busy_driver_runs_many_time_slices_for_each_slow_pass_over_the_run_queue() {
    let sleeper = SleeperRef::new(&Node::builder().start().await.unwrap(), ());
    let (sender, pass_count) = tokio::sync::watch::channel(0);
    tokio::spawn(async move {
        loop {
            std::thread::sleep(Duration::from_millis(100));
            sender.send_modify(|count| *count += 1);
            tokio::task::yield_now().await;
        }
    });
    try_join_all((0..200).map(|_| sleeper.block_thread(Duration::from_micros(500)))).await.unwrap();
    assert!(*pass_count.borrow() < 50, "200 time slices took {} passes", *pass_count.borrow());
}

/// Returns how many of about 1,000 datagrams reach the endpoint in the fifth second of a lag.
async fn count_delivered_datagrams(age: Duration, tag: u8) -> u64 {
    let (batch_duration, datagram) = (Some(Duration::from_millis(1)), Some((age, tag)));
    let platform = StarvedPlatform { batch_duration, datagram, ..Default::default() };
    let node = Node::builder().platform(Arc::new(platform.clone())).start().await.unwrap();
    let (start, mut counts) = (platform.now(), Vec::new());
    for end_s in [4, 5] {
        while platform.now() - start < Duration::from_secs(end_s) {
            tokio::task::yield_now().await;
        }
        counts.push(node.statistics().counters.packets_dropped);
    }
    counts[1] - counts[0]
}

#[tokio::test(start_paused = true)]
async fn first_messages_keep_a_share_of_a_socket_that_keeps_lagging() {
    let count = count_delivered_datagrams(Duration::from_millis(900), 1).await;
    assert!((50..100).contains(&count), "{count} of 1,000 first messages");
}

#[tokio::test(start_paused = true)]
async fn busy_source_loses_its_old_datagrams_in_a_socket_that_keeps_lagging() {
    for (age_ms, expected_counts) in [(900, 900..1100), (1500, 0..2)] {
        let count = count_delivered_datagrams(Duration::from_millis(age_ms), 6).await;
        assert!(expected_counts.contains(&count), "{count} of 1,000 datagrams with age_ms={age_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn host_with_a_lagging_socket_refuses_no_call_that_may_just_have_been_detached() {
    let platform = StarvedPlatform { batch_duration: Some(Duration::from_millis(1)), ..Default::default() };
    let peer_platform =
        StarvedPlatform { queues: [1, 0].map(|index| platform.queues[index].clone()), ..platform.clone() };
    let host = Node::builder().platform(Arc::new(platform.clone())).listen(PEER_ADDRESS).start().await.unwrap();
    let caller = Node::builder().platform(Arc::new(peer_platform)).start().await.unwrap();
    let uri = host.publish("service", &ServiceRef::new(&host, platform.clone())).unwrap();
    let service: ServiceRef = caller.connect(&uri).await.unwrap();
    let wait_for = async |duration| {
        let end = platform.now() + duration;
        while platform.now() < end {
            tokio::task::yield_now().await;
        }
    };
    platform.queues[0].lock().unwrap().delay = Duration::from_millis(700);
    wait_for(Duration::from_secs(3)).await;

    let calls = [(); 3].map(|()| service.compute(Duration::ZERO));
    wait_for(Duration::from_millis(300)).await;
    calls.into_iter().for_each(|call| call.detach().unwrap());
    service.compute(Duration::ZERO).await.unwrap();
    let error = try_join_all([(); 3].map(|()| service.compute(Duration::ZERO))).await.unwrap_err();
    assert!(error.to_string().contains("overloaded"), "{error}");

    wait_for(Duration::from_secs(5)).await;
    let refused_count = host.statistics().counters.calls_refused;
    let _unpolled_calls = [(); 40].map(|()| service.compute(Duration::from_millis(100)));
    wait_for(Duration::from_millis(1200)).await;
    let _later_call = service.compute(Duration::ZERO);
    wait_for(Duration::from_secs(6)).await;
    assert!(host.statistics().counters.calls_refused > refused_count, "calls that are not polled cause no backoff");
}

#[tokio::test(start_paused = true)]
async fn timeout_does_not_wait_for_a_socket_whose_datagrams_are_discarded() {
    let (batch_duration, datagram) = (Some(Duration::from_millis(50)), Some((Duration::from_secs(2), 6)));
    let platform = StarvedPlatform { batch_duration, datagram, ..Default::default() };
    let service = start_service(&platform).await;
    for timeout in (0..8).map(|index| TIMEOUT + index * Duration::from_millis(300)) {
        let lateness = measure_lateness(&platform, service.clone(), timeout).await;
        assert!(lateness <= Duration::from_millis(2500), "the timeout of {timeout:?} was {lateness:?} late");
    }
}
