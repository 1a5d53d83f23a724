//! The scheduler, which generates the load.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Error, Result};
use futures::future::try_join_all;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tercet::{Node, Remote};
use tokio::{
    sync::mpsc,
    task::{JoinSet, yield_now},
    time::sleep,
};

use super::{
    Action, Assignments, Pace, SEQUENTIAL_GAP, SETTLING_TIME,
    nodes::{ShardRef, WorkerRef},
    read_shared_clock,
};
use crate::{
    load::{Report, join_tasks},
    process::{StartBarrier, send_to_parent},
};

/// A late scheduler lets its node run after this many assignments.
const JOBS_PER_YIELD: usize = 32;
const WARM_UP_CONCURRENCY: usize = 256;

#[tercet::interface]
pub trait Registry {
    async fn register(&self, worker: WorkerRef);
}

struct WorkerQueue(mpsc::UnboundedSender<WorkerRef>);

impl Registry for WorkerQueue {
    async fn register(&self, worker: WorkerRef) {
        self.0.send(worker).expect("the scheduler waits for every worker");
    }
}

pub struct Scheduler {
    _node: Node,
    assignments: Assignments,
    workers: Vec<WorkerRef>,
    /// In order of ID. Consecutive ones are on different shards.
    objects: Vec<(ShardRef, u32)>,
    report: Mutex<Report>,
}

pub async fn run_scheduler(
    assignments: Assignments,
    shard_uris: &[String],
    barrier: StartBarrier,
) -> Result<Arc<Scheduler>> {
    let scheduler = Arc::new(Scheduler::start(assignments, shard_uris).await?);
    if assignments.is_warm {
        let concurrency = if matches!(assignments.pace, Pace::Sequential) { 1 } else { WARM_UP_CONCURRENCY };
        scheduler.run_closed_loop(concurrency, assignments.worker_count, Duration::MAX, Duration::ZERO).await?;
        scheduler.take_report();
    }
    sleep(SETTLING_TIME).await;
    let mut pending_jobs = JoinSet::new();
    if let Pace::Pending { window } = assignments.pace {
        pending_jobs = scheduler.spread_jobs(window).await;
        sleep(window.mul_f64(0.4)).await;
    }
    barrier.wait().await?;
    match assignments.pace {
        Pace::Spread { window } => _ = join_tasks(scheduler.spread_jobs(window).await).await?,
        Pace::Pending { window } => sleep(window * 2).await,
        Pace::Sequential => {
            scheduler.run_closed_loop(1, assignments.worker_count, Duration::MAX, SEQUENTIAL_GAP).await?
        }
        Pace::ClosedLoop { concurrency, duration } => {
            scheduler.run_closed_loop(concurrency, usize::MAX, read_shared_clock() + duration, Duration::ZERO).await?;
        }
    }
    send_to_parent(&())?;
    join_tasks(pending_jobs).await?;
    send_to_parent(&scheduler.take_report())?;
    Ok(scheduler)
}

impl Scheduler {
    async fn start(assignments: Assignments, shard_uris: &[String]) -> Result<Self> {
        let (node, (sender, mut receiver)) = (Node::bind("127.0.0.1:0").await?, mpsc::unbounded_channel());
        let create_objects = async |(uri, first_id): (&String, u32)| {
            let ids =
                Vec::from_iter((first_id..assignments.width.max(shard_uris.len()) as u32).step_by(shard_uris.len()));
            let shard: ShardRef = node.connect(&uri.parse()?).await?;
            anyhow::Ok(Vec::from_iter(shard.create_objects(ids.clone()).await?.into_iter().zip(ids)))
        };
        let mut objects = try_join_all(shard_uris.iter().zip(0..).map(create_objects)).await?.concat();
        objects.sort_by_key(|&(_, id)| id);
        send_to_parent(&node.publish("registry", &RegistryRef::new(&node, WorkerQueue(sender)))?.expose())?;
        let mut workers = Vec::new();
        while workers.len() < assignments.worker_count {
            workers.push(receiver.recv().await.context("the registry was dropped")?);
        }
        // Workers register in batches from each process, whose core would otherwise get consecutive jobs.
        workers.shuffle(&mut SmallRng::seed_from_u64(1));
        Ok(Self { _node: node, assignments, workers, objects, report: Mutex::default() })
    }

    /// Sends job `index` at once. A worker gets the same objects in each of its jobs.
    fn start_job(self: &Arc<Self>, index: usize, due_time: Duration) -> impl Future<Output = Result<()>> + use<> {
        let (Assignments { width, action, .. }, worker_index) = (self.assignments, index % self.workers.len());
        let select_object = |position: usize| {
            let (object, id) = &self.objects[(worker_index * width + position) % self.objects.len()];
            (if matches!(action, Action::Drop) { object.lazy() } else { object.clone() }, *id)
        };
        let call = self.workers[worker_index].assign(action, (0..width).map(select_object).collect());
        let scheduler = self.clone();
        async move {
            let ready_time = call.await?.map_err(Error::msg)?;
            let end_time = if matches!(action, Action::Call) { ready_time } else { read_shared_clock() };
            let mut report = scheduler.report.lock().expect("no task panics");
            report.latencies.record(end_time.saturating_sub(due_time));
            report.operation_counts.resize(1, 0);
            report.operation_counts[0] += width as u64;
            Ok(())
        }
    }

    async fn spread_jobs(self: &Arc<Self>, window: Duration) -> JoinSet<Result<()>> {
        let (start_time, mut jobs) = (read_shared_clock(), JoinSet::new());
        for index in 0..self.workers.len() {
            let due_time = start_time + window.mul_f64(index as f64 / self.workers.len() as f64);
            match due_time.checked_sub(read_shared_clock()) {
                Some(delay) => sleep(delay).await,
                None if index % JOBS_PER_YIELD == 0 => yield_now().await,
                None => {}
            }
            jobs.spawn(self.start_job(index, due_time));
        }
        jobs
    }

    /// Runs jobs in `concurrency` tasks, with `gap` after each, until `job_count` have started or `end_time` has passed.
    async fn run_closed_loop(
        self: &Arc<Self>,
        concurrency: usize,
        job_count: usize,
        end_time: Duration,
        gap: Duration,
    ) -> Result<()> {
        let (mut tasks, next_index) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
        for (scheduler, next_index) in std::iter::repeat_n((self.clone(), next_index), concurrency) {
            tasks.spawn(async move {
                while let (index, now) = (next_index.fetch_add(1, Ordering::Relaxed), read_shared_clock())
                    && index < job_count
                    && now < end_time
                {
                    scheduler.start_job(index, now).await?;
                    if !gap.is_zero() {
                        sleep(gap).await;
                    }
                }
                Ok(())
            });
        }
        join_tasks(tasks).await.map(drop)
    }

    fn take_report(&self) -> Report {
        std::mem::take(&mut self.report.lock().expect("no task panics"))
    }
}
