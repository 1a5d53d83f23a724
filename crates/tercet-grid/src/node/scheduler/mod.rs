//! Sends a scheduler's assignments at their scheduled times, and reissues the jobs that fail.

mod chain;
mod gifts;
mod volume_pair;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use futures_util::future::{OptionFuture, join_all};
use rand::{Rng, seq::IndexedRandom};
use serde::de::DeserializeOwned;
use tercet::{Call, CallError, ReferenceState, Remote};

use self::gifts::Revocation;
use super::{
    instance::get_node,
    interface::{Peer, ServiceRef},
    link::Link,
};
use crate::{
    harness::{
        driver::Driver,
        schedule::{Assignment, WorkRates, draw_assignments},
        system::START_TIMEOUT,
    },
    measure::{AssignmentOutcome, Class},
    plan::NodeIndex,
    workload::Trigger,
};

/// The longest time for which an unreachable node delays the first job of a restarted scheduler.
const RESTART_TIMEOUT: Duration = Duration::from_secs(1);

/// The links and the schedule of a scheduler process.
pub struct Scheduler {
    pub driver: &'static Driver,
    service: ServiceRef,
    rates: WorkRates,
    /// The workers that get this scheduler's base jobs.
    workers: Vec<NodeIndex>,
    links: HashMap<NodeIndex, Link>,
}

/// An assignment whose first calls have ended.
pub struct Attempt {
    outcome: AssignmentOutcome,
    /// The worker's report of the job's end, if it was requested.
    completion: Option<WorkerCall<bool>>,
    revocations: Vec<Revocation>,
    /// Whether each of the job's shards has started to drain.
    drain_flags: Vec<Arc<AtomicBool>>,
}

impl Scheduler {
    /// Connects to every node in this scheduler's schedule, and fetches the long-lived objects that it names.
    pub async fn connect(driver: &'static Driver, service: ServiceRef) -> Result<&'static Self> {
        let (plan, index) = (driver.plan(), driver.index());
        let workers = if plan.is_base_node(index) { plan.get_scheduler_workers(index) } else { Vec::new() };
        let mut objects: BTreeMap<_, BTreeSet<u32>> = workers.iter().map(|&worker| (worker, BTreeSet::new())).collect();
        for assignment in
            draw_assignments(plan, index).chain(volume_pair::list_volume_assignments(driver).into_iter().flatten())
        {
            objects.entry(assignment.worker).or_default();
            for handoff in assignment.handoffs {
                objects.entry(handoff.shard).or_default().extend(handoff.object_index);
            }
        }
        let start_link = |(node, indexes)| (node, Link::start(driver, node, Vec::from_iter(indexes)));
        let (links, rates) =
            (objects.into_iter().map(start_link).collect(), WorkRates::load(&driver.process.directory)?);
        let scheduler = Box::leak(Box::new(Self { driver, service, rates, workers, links }));
        // A restarted scheduler first needs the run time, which determines the addresses.
        if driver.process.generation == 0 {
            scheduler.wait_for_links(START_TIMEOUT).await;
        }
        Ok(scheduler)
    }

    /// Sends every assignment. A restarted scheduler omits those that were due while it was down.
    pub async fn run(&'static self) {
        let (driver, mut resume_time) = (self.driver, Duration::ZERO);
        driver.wait_for_start().await;
        if driver.process.generation > 0 {
            self.wait_for_links(RESTART_TIMEOUT).await;
            resume_time = driver.now();
        }
        let assignments = draw_assignments(driver.plan(), driver.index());
        for assignment in assignments.skip_while(move |assignment| assignment.job.start() < resume_time) {
            if driver.wait_for_assignment(&assignment).await {
                driver.spawn(self.run_job(assignment));
            }
        }
        volume_pair::measure_volume_pair(self).await;
    }

    /// Sends `assignment` and waits for its first calls. With `awaits_completion`, also asks for the job's end.
    pub async fn assign_job(&self, assignment: &Assignment, awaits_completion: bool) -> Attempt {
        let (meter, worker) = (self.driver.meter(), assignment.worker);
        let token = meter.start_assignment(assignment.describe_start());
        let attempt = self.send_assignment(assignment, awaits_completion).await.unwrap_or_else(|node| {
            self.driver.log(format_args!("an assignment to node {worker} failed: node {node} is unreachable"));
            Attempt {
                outcome: AssignmentOutcome::Unanswered,
                completion: None,
                revocations: Vec::new(),
                drain_flags: Vec::new(),
            }
        });
        meter.end_assignment(token, attempt.outcome.clone());
        if matches!(attempt.outcome, AssignmentOutcome::Ready(_)) {
            self.driver.process.trigger_kill_giver(Trigger::AfterComplete);
        }
        attempt
    }

    async fn run_job(&self, mut assignment: Assignment) {
        let driver = self.driver;
        let Some(reissue) = &driver.workload().reissue else { return drop(self.assign_job(&assignment, false).await) };
        let (mut failure_count, mut first_failure) = (0, None);
        loop {
            let mut attempt = self.assign_job(&assignment, true).await;
            let is_ready = matches!(attempt.outcome, AssignmentOutcome::Ready(_));
            if let Some((failed, failure_time)) = first_failure.take_if(|_| is_ready) {
                driver.meter().end_reissue(failed, failure_time, true);
            }
            if attempt.wait_for_completion().await {
                if let Some((failed, failure_time)) = first_failure {
                    driver.meter().end_reissue(failed, failure_time, true);
                }
                return;
            }
            // A job that outlasts a shard's drain was preempted, which says nothing about its next attempt.
            failure_count += u32::from(!attempt.drain_flags.iter().any(|flag| flag.load(Ordering::Relaxed)));
            let (failed, failure_time) =
                first_failure.get_or_insert_with(|| (assignment.describe_start(), driver.now()));
            if failure_count > reissue.attempts {
                driver.meter().end_reissue(failed.clone(), *failure_time, false);
                return driver.meter().record_failed_job();
            }
            // The first worker may be alive, and must not write after its replacement has started.
            join_all(attempt.revocations.into_iter().map(|revocation| revocation.revoke(driver))).await;
            let start = driver.now() + Duration::from_secs_f64(reissue.backoff_ms / 1e3);
            if start >= driver.load_end() {
                return;
            }
            driver.sleep_until(start).await;
            self.redraw_assignment(&mut assignment, start);
        }
    }

    /// Fails with the index of a node that is not healthy. Another worker can replace this one, but no other shard.
    async fn send_assignment(&self, assignment: &Assignment, awaits_completion: bool) -> Result<Attempt, NodeIndex> {
        let (driver, job) = (self.driver, assignment.job);
        self.wait_for_shards(assignment).await;
        let worker = self.find_peer(assignment.worker).ok_or(assignment.worker)?;
        let is_revocable = awaits_completion && driver.workload().reissue.is_some();
        let planned_gifts = self.plan_gifts(assignment).await?;
        let (mut rng, mut revocations) = (job.create_rng("scheduler"), Vec::new());
        let gifts =
            self.prepare_gifts(assignment, &planned_gifts, &worker, &mut rng, is_revocable.then_some(&mut revocations));
        let gifts = gifts::adapt_to_recipient(driver, gifts, assignment.worker).await?;
        let send_time = driver.now();
        let call = worker.service.with_timeout(driver.call_timeout()).assign(job, gifts);
        driver.trigger_kill_after_send().await;
        let drain_flags = planned_gifts.into_iter().map(|gift| gift.connection.has_drained.clone()).collect();
        let replaceable_worker = is_revocable.then(|| worker.service.clone());
        let completion = awaits_completion.then(|| WorkerCall {
            call: worker.service.with_timeout(Duration::MAX).wait_for_job(job.id),
            replaceable_worker: replaceable_worker.clone(),
        });
        let outcome = match (WorkerCall { call, replaceable_worker }).wait_for_result().await {
            Ok(timing) => AssignmentOutcome::from_reply(send_time, timing),
            Err(error) => {
                driver.log(format_args!("an assignment to node {} failed: {error}", assignment.worker));
                return Ok(Attempt {
                    outcome: AssignmentOutcome::Unanswered,
                    completion: None,
                    revocations,
                    drain_flags,
                });
            }
        };
        Ok(Attempt { outcome, completion, revocations, drain_flags })
    }

    /// Turns a failed `assignment` into a new job at `start`, on a newly drawn healthy worker.
    fn redraw_assignment(&self, assignment: &mut Assignment, start: Duration) {
        let (rng, job) = (&mut assignment.job.create_rng("reissue"), &mut assignment.job);
        (job.id, job.class, job.start_us) = (rng.random(), Class::Reissue, start.as_micros() as u64);
        let mut workers = self.workers.choose_multiple(rng, self.workers.len()).copied();
        assignment.worker = workers.find(|&worker| self.find_peer(worker).is_some()).unwrap_or(assignment.worker);
    }

    fn find_peer(&self, node: NodeIndex) -> Option<Peer> {
        if node == self.driver.index() {
            return Some(Peer { name: self.driver.name(), service: self.service.clone() });
        }
        Some(self.links[&node].get_connection()?.peer.clone())
    }

    /// Waits, for at most `handoff_timeout`, until the shards of `assignment` are healthy at the same time.
    async fn wait_for_shards(&self, assignment: &Assignment) {
        let deadline = tokio::time::Instant::now() + get_node().config().handoff_timeout;
        let find_unhealthy_link = || {
            let mut links = assignment.handoffs.iter().map(|handoff| &self.links[&handoff.shard]);
            links.find(|link| link.get_connection().is_none())
        };
        while let Some(link) = find_unhealthy_link()
            && Box::pin(tokio::time::timeout_at(deadline, link.wait_for_connection())).await.is_ok()
        {}
    }

    async fn wait_for_links(&self, timeout: Duration) {
        let connections = join_all(self.links.values().map(Link::wait_for_connection));
        if tokio::time::timeout(timeout, connections).await.is_err() {
            self.driver.log(format_args!("some nodes are unreachable after {timeout:?}"));
        }
    }
}

/// A call to the worker of a job.
struct WorkerCall<T> {
    call: Call<T>,
    /// The worker, if the job can be reissued.
    replaceable_worker: Option<ServiceRef>,
}

impl<T: DeserializeOwned> WorkerCall<T> {
    /// Cancels the call when a replaceable worker becomes suspect.
    async fn wait_for_result(mut self) -> Result<T, CallError> {
        if let Some(worker) = &self.replaceable_worker {
            tokio::select! {
                biased;
                result = &mut self.call => return result,
                _ = worker.wait_for_state(|state| *state == ReferenceState::Suspect) => self.call.cancel(),
            }
        }
        self.call.await
    }
}

impl Attempt {
    /// Waits until the job has ended or failed. Returns whether it ended, which it can after an unknown first call.
    pub async fn wait_for_completion(&mut self) -> bool {
        let completion = OptionFuture::from(self.completion.take().map(WorkerCall::wait_for_result)).await;
        matches!(completion, Some(Ok(true)))
    }
}
