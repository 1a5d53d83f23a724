//! The scheduler: the giver of the references that are handed off. No blob passes through it.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tercet::{Context, Grant, NodeId, ReferenceState, Remote, ReplicaSet};
use tercet_blob::restrict_with_blobs;
use tokio::time::Instant;

use crate::{
    BuildError, Digest, Gift, Job, JobId, JobResult, Result, ShardSet,
    error::Backoff,
    history::GiftRevoker,
    input_list::list_input_shards,
    member::{abandon_if_suspect, get_member, wait_for_member},
    placement::{MemberChooser, avoid_member},
    shard::{OutputRef, ShardRef},
    transfers::SHARD_RESTART_TIMEOUT,
    worker::{Assignment, WorkerRef},
};

/// A job fails after this many [`BuildError::Interrupted`], since its command may kill every worker, or fill its disk.
const MAX_INTERRUPTIONS: u32 = 5;
/// After this many a job runs alone, so that no other job can cause the rest.
const MAX_SHARED_INTERRUPTIONS: u32 = 3;
/// The delay after the first interruption. It then doubles.
const INTERRUPTION_DELAY: Duration = Duration::from_millis(500);
const SPACE_WAIT_INTERVAL: Duration = Duration::from_secs(1);

/// Assigns jobs to workers.
#[tercet::interface(concurrent)]
pub trait Scheduler {
    /// Runs `job`, on another worker if one fails. Cancelling the call stops the job.
    async fn execute(&self, context: Context, job_id: JobId, job: Job) -> Result<Execution, BuildError>;
}

/// Gives a worker the references of one job, and new ones for those that a failure has ended.
#[tercet::interface(concurrent)]
pub trait Giver {
    /// Returns a read-only reference to a shard that stores an input of the job.
    async fn give_input(&self, shard_id: NodeId) -> Result<Gift<ShardRef>, BuildError>;
    /// Returns write-only references to the home shards of `digests`, each with its digests.
    async fn give_homes(&self, digests: Vec<Digest>) -> Result<Vec<(Gift<ShardRef>, Vec<Digest>)>, BuildError>;
    /// Returns a writable reference for the job's result and remaining outputs, on any healthy shard.
    async fn give_output(&self) -> Result<Gift<OutputRef>, BuildError>;
    /// Like [`Self::give_output`], after a disk has refused an output. It prefers a shard that has `size` bytes free.
    async fn give_output_with_space(&self, size: u64) -> Result<Gift<OutputRef>, BuildError>;
    /// Returns whether the job has been cancelled or reassigned.
    async fn is_revoked(&self) -> Result<bool, BuildError>;
    /// Reports that the job has left the worker's queue, and so can be the cause of that worker's death.
    async fn report_start(&self) -> Result<(), BuildError>;
}

/// A job that has ended.
#[derive(Debug, Serialize, Deserialize)]
pub struct Execution {
    /// What the command produced.
    pub result: JobResult,
    /// The number of times that the job was assigned. It is unknown if the job outlived its scheduler.
    pub attempt_count: Option<u32>,
}

/// A scheduler that chooses, of two random healthy workers, the one to which it has assigned fewer running jobs.
pub struct LeastLoadScheduler {
    shards: ShardSet,
    workers: MemberChooser<WorkerRef>,
}

impl LeastLoadScheduler {
    /// Creates a scheduler for these shards and workers, which need not be running yet.
    pub fn new(shards: ShardSet, workers: ReplicaSet<WorkerRef>) -> Self {
        Self { shards, workers: MemberChooser::new(workers) }
    }

    async fn assign_job(
        &self,
        context: &Context,
        job_id: JobId,
        job: &Job,
        constraints: &mut Constraints,
        backoff: &mut Backoff,
    ) -> Result<JobResult> {
        if context.is_cancelled() {
            return Err(BuildError::Cancelled);
        }
        let input_shard_ids = list_input_shards(job);
        let replica = self.workers.choose_by_load(&constraints.avoided_ids).await?;
        let (worker_id, worker) = (replica.id, replica.reference.clone());
        tracing::debug!(job_id, %worker_id, inputs = job.inputs.len(), input_shards = input_shard_ids.len());

        let (revokers, output_shard_ids) = (Mutex::new(Some(Vec::new())), Mutex::default());
        let attempt = Arc::new(Attempt {
            shards: self.shards.clone(),
            job_id,
            worker_id,
            input_shard_ids,
            output_shard_ids,
            revokers,
            has_started: AtomicBool::new(false),
        });
        let inputs = try_join_all(attempt.input_shard_ids.iter().map(|&id| attempt.give_input(id))).await?;
        let assignment = Assignment {
            job: job.clone(),
            inputs: attempt.input_shard_ids.iter().copied().zip(inputs).collect(),
            output: attempt.give_output().await?,
            giver: GiverRef::new(context.node(), attempt.clone()),
            required_bytes: constraints.required_bytes,
            is_exclusive: constraints.is_exclusive,
        };
        let start = Instant::now();
        // Passing the references in a call is the handoff.
        let result = abandon_if_suspect(&worker, worker.with_context(context).run(assignment).cancel_on_drop()).await;
        if result.is_err() {
            // The worker may still be running. It stops when it learns of the revocation.
            attempt.revoke_gifts();
            backoff.reset_after_outage(&worker, start);
        }
        if let Err(BuildError::Io(cause) | BuildError::Interrupted { cause, .. }) = &result {
            // A worker that fails at once has the least load, and would attract every job.
            tracing::warn!(%worker_id, cause, "avoiding a worker");
            self.workers.record_failure(worker_id);
        }
        // The worker may be the only one that lacks a resource, or that does not reach a shard.
        avoid_member(&mut constraints.avoided_ids, worker_id);
        constraints.refusing_ids.remove(&worker_id);
        match &result {
            Err(BuildError::Interrupted { used_bytes, .. }) => {
                constraints.required_bytes = constraints.required_bytes.max(*used_bytes);
            }
            Err(BuildError::SpaceInUse | BuildError::InsufficientSpace(_)) => {
                _ = constraints.refusing_ids.insert(worker_id)
            }
            _ => {}
        }
        let is_worker_lost = !matches!(worker.state(), ReferenceState::Healthy | ReferenceState::Draining);
        match result {
            _ if context.is_cancelled() => Err(BuildError::Cancelled),
            Err(error) if error.is_transient() && is_worker_lost && attempt.has_started.load(Relaxed) => {
                Err(BuildError::Interrupted { cause: error.to_string(), used_bytes: 0 })
            }
            result => result,
        }
    }
}

impl Scheduler for LeastLoadScheduler {
    async fn execute(&self, context: Context, job_id: JobId, job: Job) -> Result<Execution> {
        let (mut attempt_count, mut interruption_count, mut backoff) = (0, 0, Backoff::default());
        let (mut constraints, mut has_resource_failure) = (Constraints::default(), false);
        loop {
            attempt_count += 1;
            constraints.is_exclusive = interruption_count >= MAX_SHARED_INTERRUPTIONS;
            if constraints.is_exclusive {
                // To run alone on a worker without space, the job would wait for all of that worker's jobs.
                constraints.avoided_ids.sort_by_key(|id| constraints.refusing_ids.contains(id));
            }
            match self.assign_job(&context, job_id, &job, &mut constraints, &mut backoff).await {
                // The second such result is probably the command's own.
                Ok(result) if result.has_resource_failure && !result.has_timed_out && !has_resource_failure => {
                    has_resource_failure = true
                }
                Ok(result) => return Ok(Execution { result, attempt_count: Some(attempt_count) }),
                Err(BuildError::Interrupted { .. }) if interruption_count + 1 < MAX_INTERRUPTIONS => {
                    tokio::time::sleep(INTERRUPTION_DELAY * 2_u32.pow(interruption_count)).await;
                    (interruption_count, backoff) = (interruption_count + 1, Backoff::default());
                }
                // This is queueing, not a failure, so it has no limit.
                Err(BuildError::SpaceInUse) => {
                    tokio::time::sleep(SPACE_WAIT_INTERVAL).await;
                    backoff = Backoff::default()
                }
                // Another worker can have more space, now or when its jobs have ended.
                Err(error @ BuildError::InsufficientSpace(_)) => backoff.wait_after_any(error).await?,
                Err(error) => backoff.wait_after(error).await?,
            }
        }
    }
}

/// What the earlier attempts of a job have shown about the worker that it needs.
#[derive(Default)]
struct Constraints {
    avoided_ids: Vec<NodeId>,
    /// The workers that had no space at their latest attempt.
    refusing_ids: HashSet<NodeId>,
    required_bytes: u64,
    is_exclusive: bool,
}

/// One job on one worker.
struct Attempt {
    shards: ShardSet,
    job_id: JobId,
    worker_id: NodeId,
    input_shard_ids: BTreeSet<NodeId>,
    /// The shards that were tried for the outputs. The worker asks for another only after a failure.
    output_shard_ids: Mutex<Vec<NodeId>>,
    /// `None` once the gifts are revoked.
    revokers: Mutex<Option<Vec<GiftRevoker>>>,
    has_started: AtomicBool,
}

impl Attempt {
    /// Makes a revocable gift of `reference`, with only the rights in `grant`.
    fn create_gift<R: Remote>(&self, reference: &R, grant: Grant, shard_id: NodeId) -> Result<Gift<R>> {
        let (reference, revoker) = reference.restrict(grant.no_onward_gifts()).revocable();
        let gift = Gift::new(reference, shard_id, self.worker_id, self.shards.map().version().number);
        self.revokers.lock().as_mut().ok_or(BuildError::Cancelled)?.push(GiftRevoker::new(&gift, revoker));
        Ok(gift)
    }

    fn open_output(&self, shard_id: NodeId, shard: &ShardRef) -> Result<Gift<OutputRef>> {
        // The reference is passed on before the shard has created its object.
        self.create_gift(&shard.open_output(self.job_id).pipeline(), Grant::new(), shard_id)
    }

    fn revoke_gifts(&self) {
        self.revokers.lock().take().into_iter().flatten().for_each(GiftRevoker::revoke);
    }
}

impl Giver for Attempt {
    async fn give_input(&self, shard_id: NodeId) -> Result<Gift<ShardRef>> {
        if !self.input_shard_ids.contains(&shard_id) {
            return Err(BuildError::InvalidArgument(format!("shard {shard_id} stores no input of the job")));
        }
        let shard = tokio::time::timeout(SHARD_RESTART_TIMEOUT, wait_for_member(self.shards.members(), shard_id)).await;
        // The client then searches for other copies, also if the shard has left the map.
        let shard = shard.ok().and_then(Result::ok).ok_or(BuildError::Missing(Vec::new()))?;
        self.create_gift(&restrict_with_blobs(&shard, ["get", "share"]), Grant::new(), shard_id)
    }

    async fn give_homes(&self, digests: Vec<Digest>) -> Result<Vec<(Gift<ShardRef>, Vec<Digest>)>> {
        let mut homes = HashMap::new();
        for digest in digests {
            let (shard_id, shard) = self.shards.choose_by_digest(digest, &HashSet::new())?;
            homes.entry(shard_id).or_insert((shard, Vec::new())).1.push(digest);
        }
        try_join_all(homes.iter().map(|(&id, (shard, _))| self.shards.check_destination(id, shard))).await?;
        let give_home = |(id, (shard, digests))| {
            Ok((self.create_gift(&shard, Grant::new().methods(["put", "pull"]), id)?, digests))
        };
        homes.into_iter().map(give_home).collect()
    }

    async fn give_output(&self) -> Result<Gift<OutputRef>> {
        let mut backoff = Backoff::default();
        loop {
            let avoided_ids = self.output_shard_ids.lock().clone();
            let shard = self.shards.chooser.choose_by_load(&avoided_ids).await?;
            self.output_shard_ids.lock().push(shard.id);
            match self.shards.check_destination(shard.id, &shard.reference).await {
                Ok(()) => return self.open_output(shard.id, &shard.reference),
                Err(error) => backoff.wait_after(error.into_remote()).await?,
            }
        }
    }

    async fn give_output_with_space(&self, size: u64) -> Result<Gift<OutputRef>> {
        let mut ids = self.shards.members().list_ids();
        ids.shuffle(&mut rand::rng());
        for id in ids {
            if !self.output_shard_ids.lock().contains(&id)
                && let Ok(shard) = get_member(self.shards.members(), id)
            {
                self.output_shard_ids.lock().push(id);
                if abandon_if_suspect(&shard, shard.check_space(size)).await.is_ok()
                    && self.shards.check_destination(id, &shard).await.is_ok()
                {
                    return self.open_output(id, &shard);
                }
            }
        }
        self.give_output().await
    }

    async fn is_revoked(&self) -> Result<bool> {
        Ok(self.revokers.lock().is_none())
    }

    async fn report_start(&self) -> Result<()> {
        self.has_started.store(true, Relaxed);
        Ok(())
    }
}
