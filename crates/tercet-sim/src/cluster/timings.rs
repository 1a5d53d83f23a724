//! A delay that is injected into one phase appears in that phase of `Timings`, and in no other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tercet::TimingPhase::{self, Admission, Fence, Handler, Handshake, Network, Queue, Reader, Source, Unknown};
use tercet::{ByteStream, Config, Context, Node, NodeKey, Remote, StreamTracker, Timings};
use tercet_check::NodeName;
use tercet_proto::Features;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use super::tests::run_simulation;
use super::{Process, network};
use crate::content::slice_content;
use crate::workload::{Bottleneck, Plan, Scale, Scenario, to_address};

const DELAY: Duration = Duration::from_secs(2);
/// A few round trips.
const TOLERANCE: Duration = Duration::from_millis(50);
const LATENCY: Duration = Duration::from_millis(1);
/// Far beyond a stream's initial credit, which needs no admission.
const STREAM_BYTES: usize = 1_000_000;
const HOST: usize = 0;
const GIVER: usize = 1;
const CALLER: usize = 2;

#[tercet::interface]
trait Shard {
    async fn sleep(&self, duration: Duration);
    async fn exchange(&self, bytes: Bytes, result_bytes: usize) -> Bytes;
    async fn fork(&self, context: Context, duration: Duration) -> ShardRef;
    #[concurrent]
    async fn download(&self, source_delay: Duration) -> ByteStream;
    #[concurrent]
    async fn upload(&self, stream: ByteStream, reader_delay: Duration);
}

/// Keeps the tracker of its end of the latest stream.
#[derive(Clone, Default)]
struct Host(Arc<Mutex<Option<StreamTracker>>>);

impl Shard for Host {
    async fn sleep(&self, duration: Duration) {
        sleep(duration).await;
    }

    async fn exchange(&self, _: Bytes, result_bytes: usize) -> Bytes {
        slice_content(0, result_bytes)
    }

    async fn fork(&self, context: Context, duration: Duration) -> ShardRef {
        sleep(duration).await;
        ShardRef::new(context.node(), self.clone())
    }

    async fn download(&self, source_delay: Duration) -> ByteStream {
        let stream = create_source(source_delay);
        *self.0.lock() = Some(stream.track_timings());
        stream
    }

    async fn upload(&self, stream: ByteStream, reader_delay: Duration) {
        *self.0.lock() = Some(stream.track_timings());
        read_stream(stream, reader_delay).await;
    }
}

/// Returns a stream that pauses for `delay` after its first byte.
fn create_source(delay: Duration) -> ByteStream {
    if delay.is_zero() {
        return slice_content(0, STREAM_BYTES).into();
    }
    let (mut writer, stream) = ByteStream::pipe();
    tokio::spawn(async move {
        writer.write_all(&[0]).await?;
        sleep(delay).await;
        writer.write_all(&slice_content(0, STREAM_BYTES)).await?;
        writer.shutdown().await
    });
    stream
}

/// Reads `stream`, and pauses for `delay` after its first chunk.
async fn read_stream(mut stream: ByteStream, delay: Duration) {
    stream.chunk().await.unwrap();
    sleep(delay).await;
    while stream.chunk().await.unwrap().is_some() {}
}

struct Cluster {
    nodes: Vec<Node>,
    network: Arc<Mutex<network::Network>>,
    host: Host,
    /// The giver's reference.
    shard: ShardRef,
}

#[derive(Default)]
struct Options {
    /// The host offers no feature, like release 0.3.0.
    is_host_old: bool,
    /// The host has a link of 20 Mbit/s.
    has_bottleneck: bool,
    further_node_count: usize,
}

impl Cluster {
    async fn start(Options { is_host_old, has_bottleneck, further_node_count }: Options) -> Self {
        let node_count = 3 + further_node_count;
        let scale = Scale { worker_count: node_count, duration: DELAY, rate_factor: 1 };
        let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
        plan.nodes.iter_mut().for_each(|node| (node.link.latency, node.link.bottleneck) = (LATENCY, None));
        let bottleneck = Bottleneck { mbit_per_s: 20, max_wait: TOLERANCE, foreign_delay: [Duration::ZERO; 2] };
        plan.nodes[HOST].link.bottleneck = has_bottleneck.then_some(bottleneck);
        let (network, mut nodes) = (Arc::new(Mutex::new(network::Network::new(&plan))), Vec::new());
        for index in 0..node_count {
            let name = NodeName { identity: index as u32, incarnation: 0 };
            // No figure may depend on the difference of two clocks.
            let origin = Instant::now() - index as u32 * 10 * DELAY;
            let process = Arc::new(Process::new(name, plan.nodes[index], network.clone(), origin));
            let masked_features = if is_host_old && index == HOST { Features::all() } else { Features::empty() };
            let config = Config { masked_features, ..Config::default() };
            let builder = Node::builder().platform(process).key(NodeKey::from_bytes([index as u8; 32])).config(config);
            nodes.push(builder.listen(to_address(index)).start().await.unwrap());
            sleep(10 * DELAY).await;
        }
        let host = Host::default();
        let uri = nodes[HOST].publish("shard", &ShardRef::new(&nodes[HOST], host.clone())).unwrap();
        let shard = nodes[GIVER].connect(&uri).await.unwrap();
        Self { nodes, network, host, shard }
    }

    async fn give_reference(&self, recipient: usize) -> ShardRef {
        self.nodes[recipient].redeem(self.shard.issue_certificate(self.nodes[recipient].id()).await.unwrap())
    }

    /// Returns an open reference of the caller.
    async fn connect_caller(&self) -> ShardRef {
        let gift = self.give_reference(CALLER).await;
        gift.sleep(Duration::ZERO).await.unwrap();
        gift
    }

    fn isolate_node(&self, index: usize) {
        self.network.lock().isolate_machine(index, DELAY);
    }

    /// Returns the timings of both ends of one stream.
    async fn transfer_stream(&self, is_upload: bool, phase: TimingPhase) -> [Timings; 2] {
        let gift = self.connect_caller().await;
        let [source_delay, reader_delay] = [Source, Reader].map(|delayed| DELAY * u32::from(delayed == phase));
        let tracker = if is_upload {
            let stream = create_source(source_delay);
            let (tracker, call) = (stream.track_timings(), gift.upload(stream, reader_delay));
            if phase == Network {
                // The call has then arrived, so both ends are open.
                sleep(LATENCY * 3 / 2).await;
                self.isolate_node(CALLER);
            }
            call.await.unwrap();
            tracker
        } else {
            let stream = gift.download(source_delay).await.unwrap();
            let tracker = stream.track_timings();
            if phase == Network {
                self.isolate_node(CALLER);
            }
            read_stream(stream, reader_delay).await;
            tracker
        };
        sleep(DELAY).await;
        [tracker, self.host.0.lock().take().unwrap()].map(|tracker| tracker.timings())
    }
}

#[track_caller]
fn assert_delay_in_phase(timings: Timings, expected: TimingPhase) {
    assert!(timings.get(expected) > DELAY - TOLERANCE, "expected {DELAY:?} in {expected}: {timings}");
    assert!(timings.total() - timings.get(expected) < TOLERANCE, "expected a delay only in {expected}: {timings}");
}

/// Returns the timings of a successful call, whose total must be what its caller measures.
async fn measure_call<T: serde::de::DeserializeOwned>(call: tercet::Call<T>) -> Timings {
    let start = Instant::now();
    let (result, timings) = call.timed().await;
    assert!(result.is_ok() && timings.total() == start.elapsed(), "{timings} after {:?}", start.elapsed());
    timings
}

fn run_cluster(options: Options, test: impl AsyncFnOnce(Cluster)) {
    run_simulation(async { test(Cluster::start(options).await).await })
}

#[test]
fn attribute_a_delayed_handshake() {
    run_cluster(Options::default(), async |cluster| {
        cluster.isolate_node(CALLER);
        let gift = cluster.give_reference(CALLER).await;
        assert_delay_in_phase(measure_call(gift.sleep(Duration::ZERO)).await, Handshake);
        assert_delay_in_phase(gift.handoff_timings(), Handshake);
        assert!(measure_call(gift.sleep(Duration::ZERO)).await.total() < TOLERANCE);
    });
}

#[test]
fn attribute_a_fence_behind_a_running_call() {
    for (has_session, is_host_old) in [(false, false), (true, false), (false, true), (true, true)] {
        run_cluster(Options { is_host_old, ..Options::default() }, async |cluster| {
            let _reference = if has_session { Some(cluster.connect_caller().await) } else { None };
            cluster.shard.sleep(DELAY).detach().unwrap();
            let gift = cluster.give_reference(CALLER).await;
            assert_delay_in_phase(measure_call(gift.sleep(Duration::ZERO)).await, Fence);
            assert_delay_in_phase(gift.handoff_timings(), Fence);
        });
    }
}

#[test]
fn attribute_the_wait_of_a_large_call_for_an_unopened_gift_to_the_fence() {
    for (is_confirmed, is_host_old) in [(false, false), (true, false), (false, true), (true, true)] {
        run_cluster(Options { is_host_old, ..Options::default() }, async |cluster| {
            cluster.shard.sleep(DELAY).detach().unwrap();
            let gift = cluster.give_reference(CALLER).await;
            if is_confirmed {
                gift.ready().await.unwrap();
            }
            // The call exceeds the credit of a reference that has not opened, so it waits at its caller.
            assert_delay_in_phase(measure_call(gift.exchange(slice_content(0, 40_000), 0)).await, Fence);
        });
    }
}

#[test]
fn attribute_a_fence_behind_a_call_that_has_not_arrived() {
    for has_session in [false, true] {
        run_cluster(Options::default(), async |cluster| {
            let _reference = if has_session { Some(cluster.connect_caller().await) } else { None };
            cluster.isolate_node(GIVER);
            // No wormhole carries a call of this size.
            cluster.shard.exchange(slice_content(0, 20_000), 0).detach().unwrap();
            let gift = cluster.give_reference(CALLER).await;
            assert_delay_in_phase(measure_call(gift.sleep(Duration::ZERO)).await, Fence);
            assert_delay_in_phase(gift.handoff_timings(), Fence);
        });
    }
}

#[test]
fn attribute_the_wait_of_a_pipelined_call_to_the_fence() {
    run_cluster(Options::default(), async |cluster| {
        let fork = cluster.connect_caller().await.fork(DELAY);
        assert_delay_in_phase(measure_call(fork.pipeline().sleep(Duration::ZERO)).await, Fence);
    });
}

#[test]
fn attribute_a_wait_for_credit() {
    run_cluster(Options::default(), async |cluster| {
        let gift = cluster.connect_caller().await;
        gift.sleep(DELAY).detach().unwrap();
        // The host grants credit for only a part of the calls that a caller may queue.
        while gift.exchange(slice_content(0, 8000), 0).detach().is_ok()
            && cluster.nodes[CALLER].statistics().outgoing_call_count < 1500
        {}
        assert_delay_in_phase(measure_call(gift.sleep(Duration::ZERO)).await, Admission);
    });
}

#[test]
fn attribute_a_delay_in_the_network() {
    run_cluster(Options::default(), async |cluster| {
        let gift = cluster.connect_caller().await;
        cluster.isolate_node(CALLER);
        let second_gift = cluster.give_reference(CALLER).await;
        assert_delay_in_phase(measure_call(gift.sleep(Duration::ZERO)).await, Network);
        second_gift.ready().await.unwrap();
        assert_delay_in_phase(second_gift.handoff_timings(), Network);
    });
}

#[test]
fn attribute_a_delay_in_the_queue_and_in_the_handler() {
    // The calls of a new session travel in its first message.
    for has_session in [false, true] {
        run_cluster(Options::default(), async |cluster| {
            let gift = if has_session { cluster.connect_caller().await } else { cluster.give_reference(CALLER).await };
            let (first, second) =
                tokio::join!(measure_call(gift.sleep(DELAY)), measure_call(gift.sleep(Duration::ZERO)));
            assert_delay_in_phase(first, Handler);
            assert_delay_in_phase(second, Queue);
            assert!(gift.handoff_timings().total() < TOLERANCE, "{}", gift.handoff_timings());
        });
    }
}

#[test]
fn keep_the_handshake_of_a_call_whose_reference_is_dropped_before_its_large_result() {
    run_cluster(Options::default(), async |cluster| {
        cluster.isolate_node(CALLER);
        let call = cluster.give_reference(CALLER).await.exchange(Bytes::new(), STREAM_BYTES);
        assert_delay_in_phase(measure_call(call).await, Handshake);
    });
}

#[test]
fn attribute_the_time_of_failed_calls_as_far_as_it_is_known() {
    run_cluster(Options::default(), async |cluster| {
        let measure_timeout = async |gift: &ShardRef| {
            let (result, timings) = gift.with_timeout(DELAY).sleep(2 * DELAY).timed().await;
            result.map(|()| timings).expect_err("the call must time out");
            timings
        };
        cluster.network.lock().isolate_machine(CALLER, 2 * DELAY);
        assert_delay_in_phase(measure_timeout(&cluster.give_reference(CALLER).await).await, Handshake);
        assert_delay_in_phase(measure_timeout(&cluster.connect_caller().await).await, Unknown);
        cluster.shard.sleep(2 * DELAY).detach().unwrap();
        assert_delay_in_phase(measure_timeout(&cluster.give_reference(CALLER).await).await, Fence);
    });
}

#[test]
fn leave_unknown_what_an_old_host_does_not_report() {
    run_cluster(Options { is_host_old: true, ..Options::default() }, async |cluster| {
        assert_delay_in_phase(measure_call(cluster.connect_caller().await.sleep(DELAY)).await, Unknown);
        let [caller, host] = cluster.transfer_stream(false, Source).await;
        assert_delay_in_phase(caller, Unknown);
        assert_delay_in_phase(host, Source);
    });
}

#[test]
fn attribute_the_delays_of_a_stream_at_both_ends() {
    for is_upload in [false, true] {
        for phase in [Source, Reader, Network] {
            run_cluster(Options::default(), async |cluster| {
                for timings in cluster.transfer_stream(is_upload, phase).await {
                    assert_delay_in_phase(timings, phase);
                }
            });
        }
    }
}

#[test]
fn read_the_timings_of_an_open_stream() {
    run_cluster(Options::default(), async |cluster| {
        let stream = cluster.connect_caller().await.download(Duration::ZERO).await.unwrap();
        sleep(DELAY).await;
        assert_delay_in_phase(stream.track_timings().timings(), Reader);
    });
}

#[test]
fn attribute_the_wait_for_a_full_link_to_admission() {
    for (is_upload, is_stream) in [(false, true), (true, true), (true, false)] {
        assert_last_transfer_waits_for_admission(is_upload, is_stream);
    }
}

#[test]
fn attribute_the_wait_of_a_large_result_to_admission() {
    assert_last_transfer_waits_for_admission(false, false);
}

/// The link needs 0.42 s for each transfer, so the last of 24 spends most of its time waiting for the others.
fn assert_last_transfer_waits_for_admission(is_upload: bool, is_stream: bool) {
    run_cluster(Options { has_bottleneck: true, further_node_count: 23, ..Options::default() }, async |cluster| {
        let mut transfers = tokio::task::JoinSet::new();
        for index in CALLER..cluster.nodes.len() {
            transfers.spawn(measure_transfer(cluster.give_reference(index).await, is_upload, is_stream));
        }
        let timings = transfers.join_all().await.pop().unwrap();
        let is_attributed = timings.total() > DELAY && timings.get(Admission) > timings.total() * 3 / 4;
        assert!(is_attributed, "expected mostly admission (is_upload={is_upload}, is_stream={is_stream}): {timings}");
    });
}

/// Returns the timings of a stream together with those of the call that has returned it, or of a large call.
async fn measure_transfer(gift: ShardRef, is_upload: bool, is_stream: bool) -> Timings {
    gift.ready().await.unwrap();
    match (is_upload, is_stream) {
        (true, true) => {
            let stream = create_source(Duration::ZERO);
            let tracker = stream.track_timings();
            gift.upload(stream, Duration::ZERO).await.unwrap();
            tracker.timings()
        }
        (false, true) => {
            let (stream, call_timings) = gift.download(Duration::ZERO).timed().await;
            let tracker = stream.as_ref().unwrap().track_timings();
            read_stream(stream.unwrap(), Duration::ZERO).await;
            call_timings.iter().chain(tracker.timings().iter()).collect()
        }
        (true, false) => measure_call(gift.exchange(slice_content(0, STREAM_BYTES), 0)).await,
        (false, false) => measure_call(gift.exchange(Bytes::new(), STREAM_BYTES)).await,
    }
}

#[test]
fn add_up_the_timings_of_each_session_and_of_the_node() {
    run_cluster(Options::default(), async |cluster| {
        let gift = cluster.connect_caller().await;
        let read_totals =
            || (cluster.nodes[CALLER].statistics().counters.timings, cluster.nodes[CALLER].peers()[0].timings);
        let (earlier, _) = read_totals();
        assert_eq!((earlier.handoffs.count, earlier.handoffs.timings), (1, gift.handoff_timings()));
        let timings = measure_call(gift.sleep(DELAY)).await;
        let (node, session) = read_totals();
        assert_eq!((node, (node - earlier).calls.compute_mean()), (session, Some(timings)));
    });
}
