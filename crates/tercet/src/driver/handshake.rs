//! Runs the public-key work of handshakes, and shares bursts of it with threads of the blocking pool.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use tercet_proto::{Endpoint, HandshakeJob, HandshakeOutput};
use tokio::sync::Semaphore;

use crate::shared::Shared;

/// Waking a thread costs about as much as one job, and starting one as much as four.
const DRIVER_BATCH_SIZE: usize = 4;
const THREAD_BATCH_SIZE: usize = 2;

/// The threads that the partitions of one node may use. No job waits for a thread: those that wait stay in the
/// endpoint, which orders them fairly, and the driver takes them too.
#[derive(Clone)]
pub(super) struct HandshakePool {
    thread_permits: Arc<Semaphore>,
}

impl HandshakePool {
    pub fn new(shared: &Shared) -> Self {
        let mut thread_count = 0;
        if !shared.runtime.is_simulated() {
            let spare_core_count = std::thread::available_parallelism().map_or(0, |count| count.get() - 1);
            thread_count = spare_core_count.min(shared.settings.config.max_offload_threads);
        }
        Self { thread_permits: Arc::new(Semaphore::new(thread_count)) }
    }

    /// Takes the jobs for one iteration of the driver. Established sessions come first if the driver `is_busy`.
    pub fn take_jobs(endpoint: &mut Endpoint, is_busy: bool) -> Vec<HandshakeJob> {
        take_batch(endpoint, if is_busy { 1 } else { DRIVER_BATCH_SIZE })
    }

    /// Runs the driver's `jobs`, and starts a thread if more are likely to wait.
    pub fn run_jobs(&self, shared: &Arc<Shared>, jobs: Vec<HandshakeJob>, is_busy: bool) {
        if is_busy || jobs.len() == DRIVER_BATCH_SIZE {
            self.start_thread(shared);
        }
        run_batch(shared, jobs, 0);
    }

    fn start_thread(&self, shared: &Arc<Shared>) {
        let Ok(permit) = self.thread_permits.clone().try_acquire_owned() else { return };
        let (pool, runtime, shared) = (self.clone(), shared.runtime.handle(), shared.clone());
        let run_thread = move || {
            let _permit = permit;
            let mut jobs = run_batch(&shared, Vec::new(), THREAD_BATCH_SIZE);
            if jobs.len() == THREAD_BATCH_SIZE {
                pool.start_thread(&shared);
            }
            while !jobs.is_empty() {
                jobs = run_batch(&shared, jobs, THREAD_BATCH_SIZE);
            }
        };
        // Tokio panics if the system refuses its first blocking thread. The driver then runs every job.
        _ = catch_unwind(AssertUnwindSafe(|| runtime.spawn_blocking(run_thread)));
    }
}

/// Runs and finishes `jobs`, and takes up to `next_job_count` more.
fn run_batch(shared: &Arc<Shared>, jobs: Vec<HandshakeJob>, next_job_count: usize) -> Vec<HandshakeJob> {
    let outputs: Vec<HandshakeOutput> = jobs.into_iter().map(HandshakeJob::run).collect();
    shared.update(|state| {
        outputs.into_iter().for_each(|output| state.endpoint.finish_handshake(output));
        take_batch(&mut state.endpoint, next_job_count)
    })
}

fn take_batch(endpoint: &mut Endpoint, job_count: usize) -> Vec<HandshakeJob> {
    std::iter::from_fn(|| endpoint.poll_handshake()).take(job_count).collect()
}
