//! Runs the public-key work of handshakes, and shares bursts of it with threads of the blocking pool.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};

use tercet_proto::{Endpoint, HandshakeJob, HandshakeOutput, Transmit};
use tokio::sync::Semaphore;

use super::datagram::SendQueue;
use super::platform::DatagramSocket;
use crate::shared::Shared;

/// A smaller burst is finished before another thread could help.
const DRIVER_BATCH_SIZE: usize = 8;
const THREAD_BATCH_SIZE: usize = 2;

/// Runs the jobs of one partition. No job waits for a thread: those that wait stay in the endpoint, which orders them
/// fairly, and the driver takes them too.
pub(super) struct HandshakeRunner {
    shared: Arc<Shared>,
    socket: Weak<dyn DatagramSocket>,
    thread_permits: Arc<Semaphore>,
}

/// Returns a permit for each thread that the partitions of a node may use together.
pub(super) fn create_thread_permits(shared: &Shared) -> Arc<Semaphore> {
    let mut thread_count = 0;
    if !shared.runtime.is_simulated() {
        let spare_core_count = std::thread::available_parallelism().map_or(0, |count| count.get() - 1);
        thread_count = spare_core_count.min(shared.settings.config.max_offload_threads);
    }
    Arc::new(Semaphore::new(thread_count))
}

/// Takes the jobs for one iteration of the driver.
pub(super) fn take_jobs(endpoint: &mut Endpoint, is_busy: bool) -> Vec<HandshakeJob> {
    take_batch(endpoint, select_batch_size(is_busy))
}

/// A busy driver gives handshakes about as much time as one slice of calls.
fn select_batch_size(is_busy: bool) -> usize {
    if is_busy { DRIVER_BATCH_SIZE / 2 } else { DRIVER_BATCH_SIZE }
}

impl HandshakeRunner {
    pub fn new(shared: Arc<Shared>, socket: Weak<dyn DatagramSocket>, thread_permits: Arc<Semaphore>) -> Arc<Self> {
        Arc::new(Self { shared, socket, thread_permits })
    }

    /// Runs the driver's `jobs`, and starts a thread if more are likely to wait.
    pub fn run_jobs(self: &Arc<Self>, jobs: Vec<HandshakeJob>, is_busy: bool) {
        if jobs.len() == select_batch_size(is_busy) {
            self.start_thread();
        }
        // The first messages leave while later ones are computed.
        let mut jobs = jobs.into_iter();
        while jobs.len() > 0 {
            self.run_batch(jobs.by_ref().take(THREAD_BATCH_SIZE).collect(), 0);
        }
    }

    fn start_thread(self: &Arc<Self>) {
        let Ok(permit) = self.thread_permits.clone().try_acquire_owned() else { return };
        let runner = self.clone();
        let run_thread = move || {
            let _permit = permit;
            let mut jobs = runner.run_batch(Vec::new(), THREAD_BATCH_SIZE);
            if jobs.len() == THREAD_BATCH_SIZE {
                runner.start_thread();
            }
            while !jobs.is_empty() {
                jobs = runner.run_batch(jobs, THREAD_BATCH_SIZE);
            }
        };
        // Tokio panics if the system refuses its first blocking thread. The driver then runs every job.
        _ = catch_unwind(AssertUnwindSafe(|| self.shared.runtime.handle().spawn_blocking(run_thread)));
    }

    /// Runs and finishes `jobs`, sends their first messages, and takes up to `next_job_count` more.
    fn run_batch(&self, jobs: Vec<HandshakeJob>, next_job_count: usize) -> Vec<HandshakeJob> {
        let mut outputs: Vec<_> = jobs.into_iter().map(HandshakeJob::run).collect();
        let (mut transmits, mut contents) = (Vec::new(), Vec::new());
        for (packet, destinations) in outputs.iter_mut().filter_map(HandshakeOutput::take_datagram) {
            transmits.extend(destinations.iter().map(|&destination| Transmit::unanswered(destination, packet.len())));
            contents.extend(packet.repeat(destinations.len()));
        }
        // The endpoint must have the outputs before the answers to their datagrams can arrive.
        let next_jobs = self.shared.update(|state| {
            outputs.into_iter().for_each(|output| state.endpoint.finish_handshake(output));
            take_batch(&mut state.endpoint, next_job_count)
        });
        if let Some(socket) = self.socket.upgrade() {
            SendQueue::new(transmits, contents).flush(&*socket);
        }
        next_jobs
    }
}

fn take_batch(endpoint: &mut Endpoint, job_count: usize) -> Vec<HandshakeJob> {
    std::iter::from_fn(|| endpoint.poll_handshake()).take(job_count).collect()
}
