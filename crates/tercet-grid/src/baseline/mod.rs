//! The node of a `--plain-sockets` run, which measures the machines and the network without Tercet.
//!
//! It follows the same schedule, on the same placement, and is scored by the same code. It has no handshake,
//! encryption, ordering, history or service time, and sends a burst of calls as one request of the same total size.

mod transport;

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::{FutureExt, future::join_all};
use itertools::Itertools;
use rand::Rng;
use tercet_check::{Event, NodeName, Recorder};
use tokio_util::task::TaskTracker;

use crate::{
    launch::{NodeProcess, RunClock},
    layout::HISTORY_DIRECTORY,
    measure::{AssignmentOutcome, AssignmentStart, Class, Gauges, JobTiming, Meter, ReferenceStart, ReferenceToken},
    node::{
        schedule::{
            Activity, Assignment, CallShape, Job, Operation, RESIDENT_CALL_INTERVAL, Transfer, WorkRates,
            draw_assignments,
        },
        timer::Timer,
    },
    plan::NodeIndex,
};
use transport::{Message, Sizes, Transport};

/// Runs the node of `process` until the run ends.
#[tokio::main(flavor = "current_thread")]
pub async fn run_node(process: NodeProcess) -> Result<()> {
    let name = NodeName { identity: process.index, incarnation: process.generation };
    let empty_history = Recorder::create(&process.directory.join(HISTORY_DIRECTORY), name)?;
    let (transport, rates) = (Transport::bind(process.address).await?, WorkRates::load(&process.directory)?);
    process.wait_for_peers().await;
    let clock = process.wait_for_start().await;
    let (meter, timer, operations) = (Meter::create(&process, clock)?, Timer::start()?, TaskTracker::new());
    let node = &*Box::leak(Box::new(PlainNode { process, transport, rates, clock, meter, timer, operations }));
    tokio::spawn(node.serve_datagrams());
    tokio::join!(node.send_assignments(), node.send_resident_calls(), node.sleep_until(node.get_load_end()));
    node.operations.close();
    tokio::select! {
        () = node.operations.wait() => { node.process.finish().await; }
        _ = node.process.wait_for_stop() => {}
    }
    node.meter.finish(Gauges::default());
    empty_history.record(Event::Exit);
    Ok(())
}

struct PlainNode {
    process: NodeProcess,
    transport: Transport,
    rates: WorkRates,
    timer: Arc<Timer>,
    operations: TaskTracker,
    clock: RunClock,
    meter: Meter,
}

/// Stands for a reference: a shard, and the token under which work on it is scored.
type Target = (NodeIndex, ReferenceToken);

impl PlainNode {
    async fn serve_datagrams(&'static self) -> std::io::Result<()> {
        // A retransmitted assignment gets the result of the first copy.
        let mut timings = HashMap::new();
        let handle_assignment = |source, id, job: Job, shards| {
            let timing = timings.entry(job.id).or_insert_with(|| self.accept_job(job, shards).boxed().shared()).clone();
            self.operations
                .spawn(async move { self.transport.send_message(source, id, &Message::Reply(timing.await), 0).await });
        };
        self.transport.serve_datagrams(handle_assignment).await
    }

    async fn send_assignments(&'static self) {
        for assignment in draw_assignments(&self.process.plan, self.process.index) {
            self.sleep_until(assignment.job.start()).await;
            self.operations.spawn(self.assign_job(assignment));
        }
    }

    async fn assign_job(&'static self, Assignment { job, worker, handoffs }: Assignment) {
        let (meter, mut rng) = (&self.meter, job.create_rng("giver"));
        let hosts = handoffs.iter().map(|handoff| handoff.shard).collect();
        let token = meter.start_assignment(AssignmentStart { class: job.class, scheduled: job.start(), worker, hosts });
        for handoff in handoffs.iter().filter(|handoff| handoff.giver_call_count > 0) {
            self.operations.spawn(self.call_shard(handoff.shard, self.draw_sizes(handoff.giver_call_count, &mut rng)));
        }
        let shards = handoffs.iter().map(|handoff| (handoff.shard, handoff.is_used)).collect();
        let address = self.process.plan.get_address(worker, Duration::ZERO);
        let outcome = match self.transport.send_request(address, &Message::Assignment { job, shards }, 0).await {
            Ok(timing) => timing.map_or(AssignmentOutcome::Failed, AssignmentOutcome::Ready),
            Err(_) => AssignmentOutcome::Unanswered,
        };
        meter.end_assignment(token, outcome);
    }

    /// Starts `job` on `shards`, each paired with whether the job uses it, and waits for the first calls.
    async fn accept_job(&'static self, job: Job, shards: Vec<(NodeIndex, bool)>) -> Option<JobTiming> {
        let (meter, mut rng, mut targets) = (&self.meter, job.create_rng("first calls"), Vec::new());
        for (shard, is_used) in shards {
            let target = self.create_target(job.class, shard);
            meter.settle_reference(target.1, true);
            targets.extend(is_used.then_some(target));
        }
        let first_calls = targets.iter().map(|&(shard, _)| self.call_shard(shard, self.draw_sizes(1, &mut rng)));
        let first_calls: Vec<_> =
            first_calls.map(|call| call.map(|is_success| is_success.then(|| meter.now()))).collect();
        self.operations.spawn(self.run_job(job, targets));
        let times: Vec<_> = join_all(first_calls).await.into_iter().collect::<Option<_>>()?;
        let replied = meter.now();
        Some(JobTiming { first_result: times.into_iter().min().unwrap_or(replied), all_ready: replied, replied })
    }

    async fn run_job(&'static self, job: Job, targets: Vec<Target>) {
        let (arrival_time, mut rng) = (self.meter.now(), job.create_rng("worker"));
        if let Activity::Transfer(transfer) = job.activity {
            targets.iter().for_each(|&target| self.start_transfer(target, arrival_time, transfer));
        }
        for work in self.rates.draw_work(&self.process.plan.workload, job, targets.len()) {
            let (target, scheduled) = (targets[work.reference_index], arrival_time + work.offset);
            if scheduled >= self.get_load_end() {
                return;
            }
            self.sleep_until(scheduled).await;
            match work.operation {
                Operation::Burst { call_count } => self.start_burst(target, scheduled, call_count, &mut rng),
                Operation::Transfer(transfer) => self.start_transfer(target, scheduled, transfer),
            }
        }
    }

    async fn send_resident_calls(&'static self) {
        let (plan, index) = (&self.process.plan, self.process.index);
        let stampedes = plan.stampedes.iter().zip(0..).filter(|(stampede, _)| stampede.residents.contains(&index));
        let targets: Vec<_> = stampedes
            .unique_by(|(stampede, _)| stampede.shard)
            .map(|(stampede, stampede_index)| self.create_target(Class::Resident(stampede_index), stampede.shard))
            .collect();
        let mut rng = plan.create_rng("resident", index.into());
        let mut scheduled = RESIDENT_CALL_INTERVAL.mul_f64(rng.random());
        while !targets.is_empty() && scheduled < self.get_load_end() {
            self.sleep_until(scheduled).await;
            targets.iter().for_each(|&target| self.start_burst(target, scheduled, 1, &mut rng));
            scheduled += RESIDENT_CALL_INTERVAL;
        }
    }

    fn start_burst(
        &'static self,
        (shard, reference): Target,
        scheduled: Duration,
        call_count: u32,
        rng: &mut impl Rng,
    ) {
        let burst = self.meter.start_burst(reference, scheduled, call_count);
        self.operations.spawn(self.call_shard(shard, self.draw_sizes(call_count, rng)).map(move |is_success| {
            (0..call_count).for_each(|_| self.meter.end_call(burst, Duration::ZERO, is_success));
        }));
    }

    fn start_transfer(&'static self, (shard, reference): Target, scheduled: Duration, transfer: Transfer) {
        let artifact = self.meter.start_artifact(reference, scheduled, transfer.byte_count);
        let (request_bytes, reply_bytes) =
            if transfer.is_upload { (transfer.byte_count, 0) } else { (0, transfer.byte_count) };
        let call = self.call_shard(shard, Sizes { request_bytes, reply_bytes });
        self.operations.spawn(call.map(move |is_success| self.meter.end_artifact(artifact, is_success)));
    }

    async fn call_shard(&self, shard: NodeIndex, sizes: Sizes) -> bool {
        self.transport.exchange_bytes(self.process.plan.get_address(shard, Duration::ZERO), sizes).await
    }

    /// Draws the total sizes of `call_count` calls.
    fn draw_sizes(&self, call_count: u32, rng: &mut impl Rng) -> Sizes {
        let mut sizes = Sizes::default();
        for _ in 0..call_count {
            let shape = CallShape::draw(&self.process.plan.workload.calls, rng);
            sizes.request_bytes += shape.request_bytes as u64;
            sizes.reply_bytes += shape.byte_count;
        }
        sizes
    }

    fn create_target(&self, class: Class, shard: NodeIndex) -> Target {
        // Only a reference with a giver counts as a handoff. No process fails, so it does not matter which node that is.
        let givers = if matches!(class, Class::Resident(_)) { Vec::new() } else { vec![self.process.index] };
        (shard, self.meter.start_reference(ReferenceStart { class, host: shard, givers }))
    }

    async fn sleep_until(&self, run_time: Duration) {
        self.timer.sleep_until(self.clock.to_instant(run_time)).await;
    }

    fn get_load_end(&self) -> Duration {
        self.process.plan.workload.get_scored_range().end
    }
}
