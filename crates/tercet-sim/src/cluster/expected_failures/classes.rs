//! Weights and rates that a host does not enforce.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use tercet::Config;
use tokio::task::JoinSet;

use super::*;

/// Starts a host, a giver and `worker_count` workers. Returns the workers, and the giver's reference.
async fn start_cluster(worker_count: usize, bottleneck: Option<Bottleneck>, config: &str) -> (Vec<Node>, StoreRef) {
    let (mut plan, config) = (create_plan(worker_count + 2), Config::from_toml(config).unwrap());
    plan.nodes[0].link.bottleneck = bottleneck;
    let (nodes, _) = start_configured_nodes(&plan, worker_count + 2, &config).await;
    let store = StoreRef::new(&nodes[0], ()).allow_classes(config.traffic_classes.keys().map(String::as_str));
    let store = nodes[1].connect(&nodes[0].publish("store", &store).unwrap()).await.unwrap();
    (nodes, store)
}

/// Reads results until it is dropped.
#[derive(Default)]
struct Readers {
    tasks: JoinSet<()>,
    byte_count: Arc<AtomicUsize>,
}

impl Readers {
    fn start_reads(&mut self, store: &StoreRef, length: usize, concurrency: usize) {
        for (store, byte_count) in vec![(store.clone(), self.byte_count.clone()); concurrency] {
            self.tasks.spawn(async move {
                loop {
                    byte_count.fetch_add(store.read(length).await.unwrap().len(), Relaxed);
                }
            });
        }
    }

    fn take_byte_count(&mut self) -> usize {
        assert!(self.tasks.try_join_next().is_none(), "a read has failed");
        self.byte_count.swap(0, Relaxed)
    }
}

/// One interactive worker and eight batch workers read results of `length` bytes.
fn assert_results_share_by_weight(length: usize, concurrency: usize) {
    let [interactive, batch] = run_simulation(async {
        let config = "traffic_classes = { interactive = 8, batch = 1 }";
        let (nodes, store) = start_cluster(9, create_bottleneck(100, 20 * MILLISECOND), config).await;
        let (mut readers, mut gifts) = (<[Readers; 2]>::default(), Vec::new());
        // The sessions open one at a time, since a stampede would start the host's schedule.
        for (index, node) in nodes[2..].iter().enumerate() {
            gifts.push(give_store(&store.select_class(if index == 0 { "interactive" } else { "batch" }), node).await);
            gifts[index].ready().await.unwrap();
            sleep(100 * MILLISECOND).await;
        }
        gifts.iter().enumerate().for_each(|(index, gift)| readers[index.min(1)].start_reads(gift, length, concurrency));
        sleep(2 * SECOND).await;
        _ = readers.each_mut().map(Readers::take_byte_count);
        sleep(SECOND).await;
        readers.each_mut().map(Readers::take_byte_count)
    });
    assert!(interactive > 2 * batch, "the weights are ignored: interactive={interactive}, batch={batch}");
}

#[test]
fn long_results_share_a_link_by_weight() {
    assert_results_share_by_weight(300_000, 4);
}

/// K580.
#[test]
#[should_panic(expected = "the weights are ignored")]
fn results_of_twenty_kilobytes_share_a_link_by_weight() {
    assert_results_share_by_weight(20_000, 32);
}

/// The classes `first` and `second` have equal weights. `second` starts 3 s after a transfer of `earlier_class`.
fn assert_equal_classes_share_equally(earlier_class: &str) {
    let [first, second] = run_simulation(async {
        let config = "link_mbit_per_s = 40\ntraffic_classes = { first = 1000, second = 1000, batch = 1 }";
        let (nodes, store) = start_cluster(3, None, config).await;
        let [mut first, mut second, mut earlier] = <[Readers; 3]>::default();
        first.start_reads(&give_store(&store.select_class("first"), &nodes[2]).await, 300_000, 4);
        earlier.start_reads(&give_store(&store.select_class(earlier_class), &nodes[3]).await, 300_000, 4);
        sleep(SECOND / 2).await;
        drop(earlier);
        sleep(3 * SECOND).await;
        first.take_byte_count();
        second.start_reads(&give_store(&store.select_class("second"), &nodes[4]).await, 300_000, 4);
        sleep(2 * SECOND).await;
        [first.take_byte_count(), second.take_byte_count()]
    });
    assert!(second < 3 * first, "the idle class has too much credit: first={first}, second={second}");
}

#[test]
fn class_that_was_idle_shares_a_link_with_one_of_equal_weight() {
    assert_equal_classes_share_equally("first");
}

/// K581.
#[test]
#[should_panic(expected = "the idle class has too much credit")]
fn class_that_was_idle_shares_a_link_after_the_transfer_of_a_light_class() {
    assert_equal_classes_share_equally("batch");
}

/// K581.
#[test]
#[should_panic(expected = "the idle class has too much credit")]
fn class_that_was_idle_shares_the_cpu_beside_a_light_class() {
    use tercet_proto::{ClassSet, ClassTable, WeightedShares};

    let config = Config::from_toml("traffic_classes = { first = 10000, second = 10000 }").unwrap();
    let table = ClassTable::new(&config.traffic_classes).unwrap();
    let (mut shares, second) = (WeightedShares::new(&table), table.find_by_name("second").unwrap());
    // Each call costs 1, and the lightest class keeps the credit of two.
    let mut count_calls_of_second = |contenders: ClassSet, call_count| {
        let serve_call = |_: &usize| {
            shares.record_contenders(contenders, 2.0);
            let class = shares.select_class(contenders).unwrap();
            shares.charge_class(class, 1.0);
            class == second
        };
        (0..call_count).filter(serve_call).count()
    };
    count_calls_of_second(table.list_classes().iter().filter(|&class| class != second).collect(), 30_000);
    let call_count = count_calls_of_second(table.list_classes(), 10_000);
    assert!(call_count < 7500, "the idle class has too much credit: {call_count} of 10,000 calls");
}

fn assert_downloads_keep_the_rate(client_count: usize) {
    run_simulation(async {
        let plan = create_plan(client_count + 1);
        let (mut host, nodes) = PersistentHost::start_peers(plan, client_count).await;
        let config = Config { link_mbit_per_s: 100, ..Config::default() };
        let uri = publish_store(&host.start_process(|builder| builder.config(config)).await);
        let mut readers = Readers::default();
        for node in &nodes {
            let (store, byte_count) = (node.connect::<StoreRef>(&uri).await.unwrap(), readers.byte_count.clone());
            readers.tasks.spawn(async move {
                loop {
                    let mut stream = store.download(4_000_000).await.unwrap();
                    while let Some(chunk) = stream.chunk().await.unwrap() {
                        byte_count.fetch_add(chunk.len(), Relaxed);
                    }
                }
            });
        }
        let (start, mut byte_count) = (Instant::now(), 0);
        while start.elapsed() < 2 * SECOND {
            sleep(10 * MILLISECOND).await;
            byte_count += readers.take_byte_count();
            // The rate allows 25 MB in 2 s.
            assert!(byte_count < 37_500_000, "the host has exceeded link_mbit_per_s after {:?}", start.elapsed());
        }
    });
}

#[test]
fn downloads_of_one_client_keep_the_configured_rate() {
    assert_downloads_keep_the_rate(1);
}

/// K582.
#[test]
#[should_panic(expected = "the host has exceeded link_mbit_per_s")]
fn downloads_of_ten_clients_keep_the_configured_rate() {
    assert_downloads_keep_the_rate(10);
}

#[tercet::interface]
trait Processor {
    async fn compute(&self);
}

impl Processor for Arc<Process> {
    async fn compute(&self) {
        self.occupy_cpu(MILLISECOND);
    }
}

/// An interactive caller makes bursts that take 1 s, while another node offers the host `batch_load` times its capacity.
fn assert_bursts_succeed(batch_load: u32) {
    let errors = run_simulation(async {
        let config = Config::from_toml("traffic_classes = { interactive = 8, batch = 1 }").unwrap();
        let (nodes, processes) = start_configured_nodes(&create_plan(3), 3, &config).await;
        let processor = ProcessorRef::new(&nodes[0], processes[0].clone());
        let publish_class = |name| nodes[0].publish(name, &processor.select_class(name)).unwrap();
        let batch: ProcessorRef = nodes[1].connect(&publish_class("batch")).await.unwrap();
        let interactive: ProcessorRef = nodes[2].connect(&publish_class("interactive")).await.unwrap();
        tokio::spawn(async move {
            let mut interval = tokio::time::interval(10 * MILLISECOND);
            loop {
                interval.tick().await;
                (0..10 * batch_load).for_each(|_| drop(tokio::spawn(batch.compute())));
            }
        });
        let mut errors = Vec::new();
        for _ in 0..2 {
            sleep(3 * SECOND).await;
            let calls = Vec::from_iter((0..1000).map(|_| tokio::spawn(interactive.compute())));
            errors.extend(join_all(calls).await.into_iter().filter_map(|result| result.unwrap().err()));
        }
        errors
    });
    assert!(errors.is_empty(), "{} interactive calls have failed: {:?}", errors.len(), errors[0]);
}

#[test]
fn bursts_of_a_lone_interactive_caller_succeed() {
    assert_bursts_succeed(0);
}

/// K579.
#[test]
#[should_panic(expected = "interactive calls have failed: NotExecuted(Overloaded")]
fn bursts_of_an_interactive_caller_succeed_beside_a_batch_overload() {
    assert_bursts_succeed(3);
}
