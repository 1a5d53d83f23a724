//! A job is repeated after each outage, and on other nodes than the one that has failed it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use tercet::{Context, Node, Remote, ReplicaSet};
use tercet_build::{
    BuildError, Client, Job, JobId, JobResult,
    cluster::{Process, list_uri_files},
    role::{load_uris, watch_members},
    scheduler::{Execution, LeastLoadScheduler, Scheduler, SchedulerRef},
    worker::{Assignment, Worker, WorkerRef},
};
use tokio::time::sleep;

use crate::{fixture::*, shards::load_shard_uris};

/// Kills the processes of `roles`, and restarts them after 5 s.
async fn inject_outage(roles: &mut [&mut Vec<Process>]) {
    for role in &*roles {
        role.iter().for_each(|process| process.send_signal(Signal::KILL).unwrap());
    }
    sleep(Duration::from_secs(5)).await;
    for process in roles.iter_mut().flat_map(|role| role.iter_mut()) {
        process.restart().await.unwrap();
    }
}

/// Injects an outage after each of several starts of `blocked`. Together, they exceed the retries of one outage.
async fn inject_outages(blocked: &BlockedJob, roles: &mut [&mut Vec<Process>]) {
    for start_count in 1..=4 {
        wait_until(|| blocked.list_starts().len() >= start_count).await;
        sleep(Duration::from_secs(6)).await;
        inject_outage(roles).await;
    }
    blocked.unblock();
}

#[tokio::test]
async fn client_repeats_a_job_after_each_of_several_outages() {
    let (Fixture { client, cluster, .. }, blocked) = (&mut Fixture::start().await, BlockedJob::new());
    let mut roles = [&mut cluster.workers, &mut cluster.schedulers];
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), inject_outages(&blocked, &mut roles));
    assert_eq!(execution.unwrap().result.stdout.digest, hash_text("done"));
}

#[tokio::test]
async fn scheduler_repeats_a_job_after_each_of_several_outages() {
    let (Fixture { cluster, .. }, blocked) = (&mut Fixture::start().await, BlockedJob::new());
    let (node, uris) = (Node::builder().start().await.unwrap(), load_uris(&list_uri_files(&cluster.schedulers)));
    let scheduler: SchedulerRef = node.connect(&uris.unwrap()[0]).await.unwrap();
    let call = scheduler.execute(0, blocked.job.clone()).timeout(blocked.job.timeout);
    inject_outages(&blocked, &mut [&mut cluster.workers]).await;
    assert_eq!(call.await.unwrap().unwrap().result.stdout.digest, hash_text("done"));
}

/// A scheduler or worker that reaches no shard. It records the script of each job.
#[derive(Clone, Default)]
struct IsolatedNode(Arc<Mutex<Vec<String>>>);

impl IsolatedNode {
    fn fail_job<T>(&self, job: &Job) -> Result<T, BuildError> {
        self.0.lock().push(job.arguments[2].clone());
        Err(BuildError::Unavailable("no shard answers".into()))
    }

    fn assert_distinct_jobs(&self) {
        let scripts = self.0.lock();
        assert_eq!(std::collections::HashSet::<_>::from_iter(scripts.iter()).len(), scripts.len(), "{scripts:?}");
    }
}

impl Scheduler for IsolatedNode {
    async fn execute(&self, _: Context, _: JobId, job: Job) -> Result<Execution, BuildError> {
        self.fail_job(&job)
    }
}

impl Worker for IsolatedNode {
    async fn run(&self, assignment: Assignment) -> Result<JobResult, BuildError> {
        self.fail_job(&assignment.job)
    }
}

/// Returns the connected set of `local`, which `node` publishes, and of `object`, which `host` publishes.
///
/// Unlike another process on a busy machine, `local` never becomes suspect and leaves `object` as the only choice.
async fn connect_members<R: Remote>(node: &Node, local: R, host: &Node, object: R) -> ReplicaSet<R> {
    let uris = [node.publish("member", &local), host.publish("member", &object)];
    let members = ReplicaSet::<R>::new(node, uris.map(Result::unwrap));
    for id in members.list_ids() {
        members.get_handle(id).unwrap().ready().await.unwrap();
    }
    members
}

fn create_distinct_jobs() -> Vec<Job> {
    Vec::from_iter((0..20).map(|index| create_job(&format!(": {index}"), Vec::new(), &[])))
}

#[tokio::test]
async fn job_does_not_return_to_the_scheduler_that_has_failed_it() {
    let (Fixture { cluster, .. }, isolated) = (&Fixture::start().await, IsolatedNode::default());
    let (host, node) = tokio::try_join!(Node::bind("127.0.0.1:0"), Node::bind("127.0.0.1:0")).unwrap();
    let shards = connect_shard_set(&node, load_shard_uris(cluster)).await;
    let workers = watch_members(&node, list_uri_files(&cluster.workers)).unwrap();
    let scheduler = SchedulerRef::new(&node, LeastLoadScheduler::new(shards.clone(), workers));
    let schedulers = connect_members(&node, scheduler, &host, SchedulerRef::new(&host, isolated.clone()));
    let client = Client::from_members(shards, schedulers.await);
    let executions = join_all(create_distinct_jobs().iter().map(|job| client.execute_job(job))).await;
    assert!(executions.iter().all(Result::is_ok));
    isolated.assert_distinct_jobs();
}

#[tokio::test]
async fn job_does_not_return_to_the_worker_that_has_failed_it() {
    let (Fixture { cluster, .. }, isolated) = (&Fixture::start().await, IsolatedNode::default());
    let (host, node) = tokio::try_join!(Node::bind("127.0.0.1:0"), Node::bind("127.0.0.1:0")).unwrap();
    let worker = WorkerRef::new(&node, OccupiedWorker { has_long_job: Arc::default(), refusal_count: 0.into() });
    let workers = connect_members(&node, worker, &host, WorkerRef::new(&host, isolated.clone())).await;
    let shards = connect_shard_set(&node, load_shard_uris(cluster)).await;
    let scheduler = SchedulerRef::new(&node, LeastLoadScheduler::new(shards, workers));
    for (job_id, job) in (0..).zip(create_distinct_jobs()) {
        let result = scheduler.execute(job_id, job.clone()).timeout(job.timeout).await.unwrap();
        assert!(matches!(result, Err(BuildError::OutputType(_))), "{result:?}");
    }
    isolated.assert_distinct_jobs();
}

/// A worker that keeps the job `long` forever. It has no space for its first `refusal_count` other jobs.
struct OccupiedWorker {
    has_long_job: Arc<AtomicBool>,
    refusal_count: Mutex<u32>,
}

impl Worker for OccupiedWorker {
    async fn run(&self, assignment: Assignment) -> Result<JobResult, BuildError> {
        if assignment.job.arguments[2] == "long" {
            self.has_long_job.store(true, Ordering::Relaxed);
            return std::future::pending().await;
        }
        let mut refusal_count = self.refusal_count.lock();
        *refusal_count = refusal_count.checked_sub(1).ok_or(BuildError::OutputType("the job has run".into()))?;
        Err(BuildError::SpaceInUse)
    }
}

/// A worker that has no space for any job.
struct SmallWorker;

impl Worker for SmallWorker {
    async fn run(&self, _: Assignment) -> Result<JobResult, BuildError> {
        Err(BuildError::InsufficientSpace("the disk is small".into()))
    }
}

#[tokio::test]
async fn job_that_every_worker_has_refused_returns_to_the_busier_one() {
    let (Fixture { cluster, .. }, has_long_job) = (&Fixture::start().await, Arc::<AtomicBool>::default());
    let (host, node) = tokio::try_join!(Node::bind("127.0.0.1:0"), Node::bind("127.0.0.1:0")).unwrap();
    let occupied =
        WorkerRef::new(&node, OccupiedWorker { has_long_job: has_long_job.clone(), refusal_count: 3.into() });
    let workers = connect_members(&node, occupied, &host, WorkerRef::new(&host, SmallWorker)).await;
    let shards = connect_shard_set(&node, load_shard_uris(cluster)).await;
    let scheduler = SchedulerRef::new(&node, LeastLoadScheduler::new(shards, workers));
    let [long_job, job] = ["long", "short"].map(|script| create_job(script, Vec::new(), &[]));
    let _long_call = scheduler.execute(0, long_job).timeout(job.timeout);
    wait_until(|| has_long_job.load(Ordering::Relaxed)).await;
    let result = scheduler.execute(1, job.clone()).timeout(job.timeout).await.unwrap();
    assert!(matches!(result, Err(BuildError::OutputType(_))), "{result:?}");
}

/// A worker that fails jobs with these errors, and then runs them.
struct FailingWorker(Mutex<Vec<BuildError>>);

impl Worker for FailingWorker {
    async fn run(&self, assignment: Assignment) -> Result<JobResult, BuildError> {
        Err(match self.0.lock().pop() {
            // On a real worker, this job would wait for the end of all others.
            Some(BuildError::SpaceInUse) if assignment.is_exclusive => BuildError::Cancelled,
            error => error.unwrap_or(BuildError::OutputType("the job has run".into())),
        })
    }
}

/// Returns whether a job runs on one of these workers, each of which has a node of its own.
async fn try_failing_workers(errors_by_worker: Vec<Vec<BuildError>>) -> bool {
    let (Fixture { cluster, .. }, node) = (&Fixture::start().await, Node::bind("127.0.0.1:0").await.unwrap());
    let (mut hosts, mut uris) = (Vec::new(), Vec::new());
    for errors in errors_by_worker {
        let host = Node::bind("127.0.0.1:0").await.unwrap();
        uris.push(host.publish("worker", &WorkerRef::new(&host, FailingWorker(errors.into()))).unwrap());
        hosts.push(host);
    }
    let workers = ReplicaSet::<WorkerRef>::new(&node, uris);
    wait_until(|| workers.list_ids().into_iter().all(|id| workers.get_handle(id).unwrap().current().is_some())).await;
    let shards = connect_shard_set(&node, load_shard_uris(cluster)).await;
    let (scheduler, job) =
        (SchedulerRef::new(&node, LeastLoadScheduler::new(shards, workers)), create_job("", Vec::new(), &[]));
    matches!(scheduler.execute(0, job.clone()).timeout(job.timeout).await.unwrap(), Err(BuildError::OutputType(_)))
}

#[tokio::test]
async fn interrupted_job_returns_to_a_worker_that_has_lost_or_refused_it() {
    for error in [BuildError::Unavailable("the worker has restarted".into()), BuildError::SpaceInUse] {
        let interruptions = (0..5).map(|_| BuildError::Interrupted { cause: "the disk is full".into(), used_bytes: 0 });
        assert!(try_failing_workers(vec![interruptions.collect(), vec![error]]).await);
    }
}

#[tokio::test]
async fn job_that_must_run_alone_avoids_a_worker_without_space() {
    let interruptions = [0; 3].map(|_| BuildError::Interrupted { cause: "the disk is full".into(), used_bytes: 0 });
    let errors = [BuildError::Io("the disk is still full".into())].into_iter().chain(interruptions);
    assert!(try_failing_workers(vec![errors.collect(), Vec::from([0; 30].map(|_| BuildError::SpaceInUse))]).await);
}

#[tokio::test]
#[should_panic(expected = "the job has stayed at the full worker")]
async fn job_that_must_run_alone_leaves_a_worker_that_stays_full() {
    let interruptions = [0; 3].map(|_| BuildError::Interrupted { cause: "the disk is full".into(), used_bytes: 0 });
    let errors = [0; 100].map(|_| BuildError::Io("the disk is still full".into())).into_iter().chain(interruptions);
    let refusals = [0; 3].map(|_| BuildError::InsufficientSpace("another program uses the disk".into()));
    assert!(
        try_failing_workers(vec![errors.collect(), refusals.into()]).await,
        "the job has stayed at the full worker"
    );
}

#[tokio::test]
#[should_panic(expected = "the small workers have used up the retries")]
async fn job_waits_for_one_large_worker_among_many_small_ones() {
    let list_refusals = |_| Vec::from_iter((0..100).map(|_| BuildError::InsufficientSpace("the disk is small".into())));
    let errors_by_worker = (0..50).map(list_refusals).chain([Vec::from([0; 5].map(|_| BuildError::SpaceInUse))]);
    assert!(try_failing_workers(errors_by_worker.collect()).await, "the small workers have used up the retries");
}
