//! Heap measurements. They have a test program of their own, because the allocator counts the whole process.
//!
//! An optimized build runs them at full size: `cargo test --release -p tercet --test memory -- --nocapture`.

use std::alloc::System;
use std::time::Duration;

use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tercet::{ByteStream, Config, Grant, Node, NodeKey, Remote};
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const SIZE_DIVISOR: u64 = if cfg!(debug_assertions) { 50 } else { 1 };
const GIFT_COUNT: u64 = 1_000_000 / SIZE_DIVISOR;

#[tercet::interface]
trait Sink {
    async fn upload(&self, data: ByteStream) -> u64;
    async fn download(&self, length: u64) -> ByteStream;
}

struct NullSink;

impl Sink for NullSink {
    async fn upload(&self, mut data: ByteStream) -> u64 {
        tokio::io::copy_buf(&mut data, &mut tokio::io::sink()).await.unwrap()
    }

    async fn download(&self, length: u64) -> ByteStream {
        ByteStream::from_reader(tokio::io::repeat(7).take(length))
    }
}

fn get_heap_bytes() -> i64 {
    let statistics = ALLOCATOR.stats();
    statistics.bytes_allocated as i64 - statistics.bytes_deallocated as i64
}

/// Runs `test` with a host and a client's reference to it, while no other test has a runtime.
fn run_alone(config: Config, test: impl AsyncFnOnce(Node, SinkRef)) {
    static LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _guard = LOCK.lock();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let host = Node::builder().listen(([127, 0, 0, 1], 0).into()).config(config).start().await.unwrap();
        let uri = host.publish("sink", &SinkRef::new(&host, NullSink)).unwrap();
        test(host.clone(), start_client().await.connect(&uri).await.unwrap()).await;
    });
}

async fn start_client() -> Node {
    Node::builder().start().await.unwrap()
}

#[test]
fn unredeemed_certificates_cost_no_memory_and_no_message() {
    run_alone(Config::default(), async |host, sink| {
        let recipients: Vec<_> = (0..1000).map(|_| NodeKey::generate().id()).collect();
        sleep(Duration::from_millis(200)).await;
        let (heap_before, received_before) = (get_heap_bytes(), host.statistics().counters.bytes_received);
        for &recipient in recipients.iter().cycle().take(GIFT_COUNT as usize) {
            sink.issue_certificate(recipient).await.unwrap();
        }
        sleep(Duration::from_millis(200)).await;
        let growth = get_heap_bytes() - heap_before;
        let received_bytes = host.statistics().counters.bytes_received - received_before;
        println!("{GIFT_COUNT} certificates: both heaps grew by {growth} bytes; the host received {received_bytes}");
        assert!(growth < 8192 && received_bytes < 1024);
    });
}

#[test]
fn grant_costs_a_reference_no_more_than_its_encoded_size() {
    run_alone(Config::default(), async |_host, sink| {
        const REFERENCE_COUNT: i64 = 2000;
        let (recipient, mut references) = (start_client().await, Vec::new());
        let heap_before = get_heap_bytes();
        for _ in 0..REFERENCE_COUNT {
            let restricted = sink.as_reference().restrict(Grant::new().methods([""; 448]));
            let gift: SinkRef = recipient.redeem(restricted.issue_certificate(recipient.id()).await.unwrap());
            gift.ready().await.unwrap();
            references.push(gift);
        }
        let byte_count = (get_heap_bytes() - heap_before) / REFERENCE_COUNT;
        assert!(byte_count < 2048, "each reference takes {byte_count} bytes on its host and its holder");
    });
}

#[test]
fn ring_of_gifts_does_not_grow_the_heap() {
    // Single-use records last until their certificates expire, so each batch waits for that.
    run_alone(Config { certificate_ttl: Duration::from_secs(1), ..Config::default() }, async |host, mut sink| {
        const BATCH_COUNT: u64 = 5;
        let ring = [start_client().await, start_client().await, start_client().await];
        let mut heap_sizes = [0; BATCH_COUNT as usize];
        for heap_size in &mut heap_sizes {
            for node in ring.iter().cycle().take((GIFT_COUNT / BATCH_COUNT) as usize) {
                sink = node.redeem(sink.issue_certificate(node.id()).await.unwrap());
            }
            sink.ready().await.unwrap();
            while host.statistics().certificate_record_count > 0 {
                sleep(Duration::from_millis(20)).await;
            }
            *heap_size = get_heap_bytes();
        }
        println!("{GIFT_COUNT} gifts in a ring: heap after each batch {heap_sizes:?}");
        assert!(host.statistics().hosted_reference_count < 8, "{:?}", host.statistics());
        // A leak shows in every batch; a table that doubles its capacity shows in one.
        let least_growth = heap_sizes.windows(2).map(|pair| pair[1] - pair[0]).min().unwrap();
        assert!(least_growth < 2048, "each batch added at least {least_growth} bytes");
    });
}

#[test]
fn memory_of_a_stream_does_not_depend_on_its_length() {
    run_alone(Config::default(), async |_host, sink| {
        let length = (5 << 30) / SIZE_DIVISOR;
        let (heap_before, mut peak_growth) = (get_heap_bytes(), 0);
        let transfer = tokio::spawn(async move {
            assert_eq!(sink.upload(NullSink.download(length).await).await, Ok(length));
            let download = sink.download(length).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            assert_eq!(NullSink.upload(download).await, length);
        });
        while !transfer.is_finished() {
            peak_growth = peak_growth.max(get_heap_bytes() - heap_before);
            sleep(Duration::from_millis(1)).await;
        }
        transfer.await.unwrap();
        println!("{length} bytes each way: both heaps grew by at most {peak_growth} bytes");
        assert!(peak_growth < 64 << 20);
    });
}

/// Advances the paused clock by `millisecond_count`, and lets the nodes exchange their packets after each millisecond.
async fn advance_clock(millisecond_count: usize) {
    for _ in 0..millisecond_count {
        tokio::time::advance(Duration::from_millis(1)).await;
        for _ in 0..8 {
            tokio::task::yield_now().await;
        }
    }
}

#[test]
fn idle_session_with_one_reference_takes_at_most_3_kib() {
    const MEMBER_COUNT: u8 = 50;
    run_alone(Config::default(), async |_host, _sink| {
        // The result depends on the clock and the keys. A blocking job keeps the paused clock from advancing by itself.
        tokio::time::pause();
        let (_stop_sender, stop) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || stop.recv());
        let (mut nodes, mut uris, mut references) = (Vec::new(), Vec::new(), Vec::<SinkRef>::new());
        let create_builder = |seed| Node::builder().key(NodeKey::from_bytes([seed; 32]));
        for index in 0..MEMBER_COUNT {
            let host = create_builder(index).listen(([127, 0, 0, 1], 0).into()).start().await.unwrap();
            uris.push(host.publish("sink", &SinkRef::new(&host, NullSink)).unwrap());
            nodes.push((host, create_builder(MEMBER_COUNT + index).start().await.unwrap()));
        }
        advance_clock(200).await;
        let heap_before = get_heap_bytes();
        for (_, client) in &nodes {
            for uri in &uris {
                references.push(client.connect(uri).await.unwrap());
                advance_clock(1).await;
            }
        }
        // The latest sessions are not idle at once.
        advance_clock(3000).await;
        let session_bytes = (get_heap_bytes() - heap_before) / (2 * references.len() as i64);
        println!("{} idle sessions: {session_bytes} bytes each, as the mean of both sides", references.len());
        assert!(session_bytes <= 3072);
    });
}
