//! [`Scenario::Stampede`](super::Scenario): every worker streams at once through the link of one shard.

use std::sync::Arc;
use std::time::Duration;

use super::Application;
use super::holder::{GiftKind, Holder};
use super::plan::{Bottleneck, LOAD_START, Plan, Role};
use super::program::{download_stream, upload_stream};
use super::review::{Operation, OperationKind};
use super::service::Work;
use crate::Coverage;
use crate::content::KIB;
use crate::random::Random;

const SHARD: usize = 0;
/// All jobs are assigned within this time.
const WINDOW: Duration = Duration::from_millis(500);
const MAX_MEAN_TRANSFER_BYTES: usize = 1000 * KIB;
/// The most time that the transfers may take, as a multiple of what the link needs for their payload.
const MAX_DURATION_RATIO: f64 = 1.15;
const MAX_DROPPED_SHARE: f64 = 0.02;

impl Plan {
    /// Replaces the link of a stampede, and draws new transfers for it.
    pub fn with_bottleneck(mut self, bottleneck: Bottleneck) -> Self {
        self.add_stampede(&mut Random::new(self.seed), Some(bottleneck));
        self
    }

    /// Gives the shard a link, and the workers transfers that occupy it until `load_end` unless they would be too long.
    /// Consecutive seeds have downloads, uploads, and both.
    pub(super) fn add_stampede(&mut self, random: &mut Random, bottleneck: Option<Bottleneck>) {
        let bottleneck = bottleneck.unwrap_or_else(|| Bottleneck {
            mbit_per_s: random.choose_item([100, 100, 500]),
            max_wait: Duration::from_millis(random.choose_item([5, 20, 100])),
            foreign_delay: [Duration::ZERO; 2],
        });
        self.nodes[SHARD].link.bottleneck = Some(bottleneck);
        let workers = self.list_nodes(&[Role::Worker]);
        let mean_bytes =
            (self.load_end - LOAD_START).div_duration_f64(bottleneck.compute_duration(workers.len() * KIB));
        let mean_bytes = ((mean_bytes * KIB as f64) as usize).min(MAX_MEAN_TRANSFER_BYTES);
        let spread_bytes = random.choose_item([0, mean_bytes * 9 / 10]);
        let directions = [[true, false], [false, true], [true, true]][(self.seed % 3) as usize];
        for worker in workers {
            let mut draw_length = || random.draw_integer(mean_bytes - spread_bytes..=mean_bytes + spread_bytes);
            self.nodes[worker].transfer_bytes = directions.map(|is_used| if is_used { draw_length() } else { 0 });
        }
    }
}

/// Connects the scheduler to every worker, and then gives each a reference to the shard.
pub async fn assign_jobs(application: Arc<Application>) {
    application.sleep_until(LOAD_START / 2).await;
    let Some(shard) = application.roots.connect(&application, SHARD).await else { return };
    let workers = application.plan.list_nodes(&[Role::Worker]);
    for (&recipient, position) in workers.iter().zip(0..) {
        let (shard, start) = (shard.clone(), LOAD_START + WINDOW * position / workers.len() as u32);
        application.spawn_task(async move {
            let application = &shard.application;
            let worker = application.roots.connect(application, recipient).await?;
            application.sleep_until(start).await;
            let (gift, _) = shard.create_gift(recipient, GiftKind::Plain);
            worker.start_call(100, Work::Assign(vec![gift]), None).await.map(drop)
        });
    }
}

/// Makes one small call, and then the worker's transfers.
pub async fn run_job(holder: Arc<Holder>) -> Option<()> {
    holder.start_call(64, Work::Reply { length: 64 }, None).await?;
    let application = &holder.application;
    let [download_bytes, upload_bytes] = application.plan.nodes[application.index].transfer_bytes;
    if download_bytes > 0 {
        application.spawn_task(download_stream(holder.clone(), download_bytes, 0));
    }
    if upload_bytes > 0 {
        application.spawn_task(upload_stream(holder.clone(), upload_bytes, 0));
    }
    Some(())
}

/// Checks that the link does useful work at its capacity, and that nothing reacts to the congestion with more load.
/// Adds the measured figures to `counters`, and returns the failures.
pub fn check_stampede(plan: &Plan, operations: &[&Operation], counters: &mut Coverage) -> Vec<String> {
    let bottleneck = plan.nodes[SHARD].link.bottleneck.expect("the shard of a stampede has a link with a rate");
    let list_lengths = |direction: usize| plan.nodes.iter().map(move |node| node.transfer_bytes[direction]);
    let ideal_duration = bottleneck.compute_duration(list_lengths(0).sum::<usize>().max(list_lengths(1).sum()));
    let expected_count = list_lengths(0).chain(list_lengths(1)).filter(|&length| length > 0).count();
    let transfers = operations.iter().filter(|operation| operation.kind == OperationKind::Transfer);
    let mut durations = Vec::from_iter(transfers.map(|operation| operation.period.end - LOAD_START));
    durations.sort();
    let [median, last] =
        [durations.get(durations.len() / 2), durations.last()].map(|time| *time.unwrap_or(&Duration::ZERO));
    for (name, duration) in [("ideal", ideal_duration), ("median transfer", median), ("last transfer", last)] {
        counters.insert(format!("stampede: {name} ms"), duration.as_millis() as u64);
    }
    let get_count = |name: &str| counters.get(name).copied().unwrap_or(0);
    let dropped_share = get_count("link bytes dropped") as f64 / get_count("link bytes sent") as f64;
    let (ended_count, suspicion_count) = (durations.len(), get_count("peers suspected"));
    let max_duration = ideal_duration.max(WINDOW).mul_f64(MAX_DURATION_RATIO);
    let checks = [
        (ended_count == expected_count, format!("{ended_count} of {expected_count} transfers ended")),
        (last <= max_duration, format!("the transfers took {last:.2?}; expected at most {max_duration:.2?}")),
        (dropped_share < MAX_DROPPED_SHARE, format!("the link dropped {dropped_share:.3} bytes for each that it sent")),
        (suspicion_count == 0, format!("{suspicion_count} healthy peers were suspected")),
    ];
    let failures = checks.into_iter().filter(|(holds, _)| !holds);
    failures.map(|(_, message)| format!("collapse: {message}, with {bottleneck:?}")).collect()
}
