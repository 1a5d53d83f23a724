//! Traffic classes behind a host's limited link.

use std::time::Duration;

use bytes::Bytes;
use tercet::{ByteStream, Config, Remote};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::tests::{create_stream, run_simulation, start_configured_nodes};
use crate::content::{KIB, slice_content};
use crate::workload::{Bottleneck, Plan, Scale, Scenario};

const CLASSES: [&str; 3] = ["interactive", "batch", "nightly"];
const LINK_MBIT_PER_S: u64 = 100;
const PAYLOAD_BYTES: usize = 290 * KIB;
const WARMUP: Duration = Duration::from_secs(1);
const DURATION: Duration = Duration::from_secs(1);

#[tercet::interface]
trait Store {
    async fn download(&self) -> ByteStream;
    async fn upload(&self, stream: ByteStream);
    async fn read(&self) -> Bytes;
    async fn write(&self, bytes: Bytes);
}

impl Store for () {
    async fn download(&self) -> ByteStream {
        create_stream(u64::MAX)
    }

    async fn upload(&self, mut stream: ByteStream) {
        while let Ok(Some(_)) = stream.chunk().await {}
    }

    async fn read(&self) -> Bytes {
        slice_content(0, PAYLOAD_BYTES)
    }

    async fn write(&self, _: Bytes) {}
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    Download,
    Upload,
    Read,
    Write,
}

#[derive(Clone, Copy, Debug)]
struct Load {
    operation: Operation,
    batch_count: usize,
    /// Whether the interactive reference is in the session of a batch worker.
    shares_session: bool,
    partition_count: usize,
    /// The workers after the batch ones, whose class has the weight 4.
    nightly_count: usize,
    /// The rate of the interactive worker's own link.
    interactive_mbit_per_s: Option<u64>,
}

impl Load {
    const DEFAULT: Self = Self {
        operation: Operation::Download,
        batch_count: 12,
        shares_session: false,
        partition_count: 1,
        nightly_count: 0,
        interactive_mbit_per_s: None,
    };

    /// Returns the part of the link's rate that each class gets.
    async fn measure_shares(self) -> [f64; 3] {
        let worker_count = self.batch_count + self.nightly_count + 1;
        let scale = Scale { worker_count, duration: Duration::from_secs(1), rate_factor: 1 };
        let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
        let (max_wait, foreign_delay) = (Duration::from_millis(20), Default::default());
        plan.nodes[0].link.bottleneck = Some(Bottleneck { mbit_per_s: LINK_MBIT_PER_S, max_wait, foreign_delay });
        plan.nodes[2].link.bottleneck =
            self.interactive_mbit_per_s.map(|mbit_per_s| Bottleneck { mbit_per_s, max_wait, foreign_delay });
        plan.nodes[0].partition_count = self.partition_count;
        let traffic_classes = CLASSES.map(str::to_owned).into_iter().zip([8, 1, 4]).collect();
        let (nodes, _) =
            start_configured_nodes(&plan, worker_count + 2, &Config { traffic_classes, ..Config::default() }).await;
        let uri = nodes[0].publish("store", &StoreRef::new(&nodes[0], ()).allow_classes(CLASSES)).unwrap();
        let (store, mut tasks) = (nodes[1].connect::<StoreRef>(&uri).await.unwrap(), JoinSet::new());
        for (index, node) in nodes[2..].iter().enumerate().rev() {
            let node = if index == 0 && self.shares_session { &nodes[3] } else { node };
            let gift = store.select_class(CLASSES[usize::from(index > 0) + usize::from(index > self.batch_count)]);
            tasks.spawn(run_operations(node.redeem(gift.issue_certificate(node.id()).await.unwrap()), self.operation));
        }
        let count_bytes = || {
            let classes = nodes[0].statistics().classes;
            CLASSES.map(|name| classes[name].transfer_bytes_sent + classes[name].transfer_bytes_received)
        };
        sleep(WARMUP).await;
        let before = count_bytes();
        sleep(DURATION).await;
        assert!(tasks.try_join_next().is_none(), "an operation has failed in {self:?}");
        let (after, link_bytes) = (count_bytes(), LINK_MBIT_PER_S as f64 / 8e-6 * DURATION.as_secs_f64());
        [0, 1, 2].map(|index| (after[index] - before[index]) as f64 / link_bytes)
    }

    #[track_caller]
    fn assert_weighted_shares(self) {
        // The weights would give 89% and 11% of the link's payload, which is 96% of its rate.
        self.assert_min_shares([0.68, 0.085, 0.0]);
    }

    #[track_caller]
    fn assert_min_shares(self, expected: [f64; 3]) {
        for operation in [Operation::Download, Operation::Upload, Operation::Read, Operation::Write] {
            let shares = run_simulation(Self { operation, ..self }.measure_shares());
            assert!(
                (0..3).all(|index| shares[index] >= expected[index]),
                "{operation:?} has the shares {shares:?} in {self:?}"
            );
        }
    }
}

async fn run_operations(store: StoreRef, operation: Operation) {
    loop {
        match operation {
            Operation::Download => {
                let mut stream = store.download().await.unwrap();
                while stream.chunk().await.unwrap().is_some() {}
            }
            Operation::Upload => store.upload(create_stream(u64::MAX)).await.unwrap(),
            Operation::Read => _ = tokio::try_join!(store.read(), store.read(), store.read(), store.read()).unwrap(),
            Operation::Write => {
                let write = || store.write(slice_content(0, PAYLOAD_BYTES));
                tokio::try_join!(write(), write(), write(), write()).unwrap();
            }
        }
    }
}

#[test]
fn one_interactive_worker_gets_its_share_beside_many_batch_workers() {
    Load::DEFAULT.assert_weighted_shares();
}

#[test]
fn two_transfers_in_one_session_share_by_weight() {
    Load { batch_count: 1, shares_session: true, ..Load::DEFAULT }.assert_weighted_shares();
}

#[test]
fn interactive_reference_passes_the_batch_transfers_of_its_session() {
    Load { shares_session: true, ..Load::DEFAULT }.assert_weighted_shares();
}

#[test]
fn weights_apply_across_partitions() {
    Load { partition_count: 4, ..Load::DEFAULT }.assert_weighted_shares();
}

#[test]
fn three_classes_share_by_weight() {
    // The weights would give 59%, 7% and 30%.
    Load { batch_count: 6, nightly_count: 3, ..Load::DEFAULT }.assert_min_shares([0.47, 0.055, 0.24]);
}

#[test]
fn slow_interactive_worker_leaves_its_share_to_the_batch_class() {
    // With equal weights, the batch class gets 63% to 76%. Its own share would be 11%.
    Load { interactive_mbit_per_s: Some(10), batch_count: 6, ..Load::DEFAULT }.assert_min_shares([0.07, 0.55, 0.0]);
}
