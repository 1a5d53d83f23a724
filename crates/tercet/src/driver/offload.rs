//! Shares bursts of handshakes and sends with threads of the blocking pool (`journal/offload.md`).
//!
//! Jobs never take the node's lock. The driver takes jobs from the same queue, so none depends on another thread.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tercet_proto::{HandshakeJob, HandshakeOutput};

use super::send_queue::SendQueue;
use super::udp::BatchSocket;

/// Waking a thread costs about as much as one job, and starting one as much as four.
const JOBS_PER_THREAD: usize = 4;
/// The backlog beyond this stays in the endpoint, which orders it fairly.
const MAX_JOBS_PER_THREAD: usize = 16;

/// One thread polls the queue for this long after a large submission, since the next one usually follows. The driver
/// also leaves its jobs to a thread that is starting for this long.
const BURST_DURATION: Duration = Duration::from_micros(500);

pub(super) enum Job {
    Send(SendQueue),
    Handshake(HandshakeJob),
}

/// The driver's side of the queue.
pub(super) struct Offload {
    pool: Arc<Pool>,
    /// False only if there is no job and no output. Small calls then skip the queue's lock.
    is_active: bool,
    /// Whether jobs were submitted since the last `run_jobs`.
    has_new_jobs: bool,
}

struct Pool {
    state: Mutex<PoolState>,
    /// Weak, so that a thread which starts late does not keep the port of a stopped node.
    udp: Weak<BatchSocket>,
    max_thread_count: usize,
    submission_count: AtomicUsize,
}

#[derive(Default)]
struct PoolState {
    sends: VecDeque<SendQueue>,
    handshakes: VecDeque<HandshakeJob>,
    outputs: Outputs,
    /// Includes threads that have not started.
    thread_count: usize,
    running_job_count: usize,
    is_polled: bool,
    burst_end: Option<Instant>,
    /// Present while the driver is idle.
    driver_waker: Option<Waker>,
}

#[derive(Default)]
pub(super) struct Outputs {
    pub handshakes: Vec<HandshakeOutput>,
    /// Datagrams for which the socket had no room.
    pub unsent: SendQueue,
}

impl Offload {
    pub fn new(udp: &Arc<BatchSocket>, max_thread_count: usize) -> Self {
        let spare_core_count = std::thread::available_parallelism().map_or(0, |count| count.get() - 1);
        let max_thread_count = max_thread_count.min(spare_core_count);
        Self {
            pool: Arc::new(Pool {
                state: Mutex::default(),
                udp: Arc::downgrade(udp),
                max_thread_count,
                submission_count: AtomicUsize::new(0),
            }),
            is_active: false,
            has_new_jobs: false,
        }
    }

    pub fn has_threads(&self) -> bool {
        self.pool.max_thread_count > 0
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Whether a thread would take a new job without a wake-up.
    pub fn is_polled(&self) -> bool {
        self.lock().is_some_and(|state| state.is_polled)
    }

    /// Returns how many more sends and handshakes the queue takes.
    pub fn get_capacity(&self) -> (usize, usize) {
        let capacity = MAX_JOBS_PER_THREAD * (self.pool.max_thread_count + 1);
        let (send_count, handshake_count) =
            self.lock().map_or((0, 0), |state| (state.sends.len(), state.handshakes.len()));
        (capacity.saturating_sub(send_count), capacity.saturating_sub(handshake_count))
    }

    pub fn submit(&mut self, jobs: impl IntoIterator<Item = Job>) {
        let mut state = self.pool.state.lock();
        for job in jobs {
            match job {
                Job::Send(datagrams) => state.sends.push_back(datagrams),
                Job::Handshake(job) => state.handshakes.push_back(job),
            }
        }
        (self.is_active, self.has_new_jobs) = (true, true);
        self.pool.submission_count.fetch_add(1, Relaxed);
        // A thread that has not started gets no extension, because the blocking pool may be full.
        let is_served = state.thread_count == 0 || state.running_job_count > 0 || state.is_polled;
        if self.has_threads() && is_served && state.count_queued_jobs() >= JOBS_PER_THREAD {
            state.burst_end = Some(Instant::now() + BURST_DURATION);
        }
        // The first thread starts the others.
        if state.thread_count == 0 {
            self.pool.add_thread(&mut state);
        }
    }

    /// Runs the jobs that no other thread takes. With `is_idle`, also shares a backlog with those threads. Returns
    /// whether the driver must call this again before it sleeps.
    pub fn run_jobs(&mut self, is_idle: bool) -> bool {
        // Other tasks get a turn before the driver takes one of its own new jobs.
        let mut shares_job = !std::mem::take(&mut self.has_new_jobs) && is_idle;
        let Some(mut state) = self.lock().filter(|state| state.count_queued_jobs() > 0) else { return false };
        while (std::mem::take(&mut shares_job) || (state.running_job_count == 0 && !state.is_in_burst()))
            && self.pool.run_next_job(&mut state, false)
        {}
        true
    }

    pub fn take_outputs(&mut self) -> Option<Outputs> {
        let mut state = self.is_active.then(|| self.pool.state.lock())?;
        state.driver_waker = None;
        self.is_active = state.count_queued_jobs() + state.running_job_count > 0 || state.is_polled;
        Some(std::mem::take(&mut state.outputs))
    }

    /// Ready when there are outputs.
    pub fn poll_outputs(&self, waker: &Waker) -> Poll<()> {
        let Some(mut state) = self.lock() else { return Poll::Pending };
        if !state.outputs.is_empty() {
            return Poll::Ready(());
        }
        state.driver_waker = Some(waker.clone());
        Poll::Pending
    }

    fn lock(&self) -> Option<MutexGuard<'_, PoolState>> {
        self.is_active.then(|| self.pool.state.lock())
    }
}

impl Pool {
    /// Starts a thread if the queue is long enough for it.
    fn add_thread(self: &Arc<Self>, state: &mut MutexGuard<'_, PoolState>) {
        if state.thread_count >= self.max_thread_count.min(state.count_queued_jobs() / JOBS_PER_THREAD) {
            return;
        }
        state.thread_count += 1;
        let pool = self.clone();
        let run_thread = move || {
            let mut state = pool.state.lock();
            while pool.run_next_job(&mut state, true) || pool.poll_submissions(&mut state) {}
            state.thread_count -= 1;
        };
        // Tokio panics if the system refuses its first blocking thread. The driver then runs every job.
        MutexGuard::unlocked(state, || _ = catch_unwind(AssertUnwindSafe(|| tokio::task::spawn_blocking(run_thread))));
    }

    /// Waits for a submission until the burst ends. Returns false if this thread is not needed.
    fn poll_submissions(&self, state: &mut MutexGuard<'_, PoolState>) -> bool {
        if state.is_polled || !state.is_in_burst() {
            return false;
        }
        let (end, count) = (state.burst_end, self.submission_count.load(Relaxed));
        state.is_polled = true;
        MutexGuard::unlocked(state, || {
            while self.submission_count.load(Relaxed) == count && Some(Instant::now()) < end {
                std::thread::yield_now();
            }
        });
        state.is_polled = false;
        true
    }

    /// Returns false if the queue is empty.
    fn run_next_job(self: &Arc<Self>, state: &mut MutexGuard<'_, PoolState>, may_add_thread: bool) -> bool {
        let job = state.sends.pop_front().map(Job::Send).or_else(|| state.handshakes.pop_front().map(Job::Handshake));
        let Some(job) = job else { return false };
        state.running_job_count += 1;
        if may_add_thread {
            self.add_thread(state);
        }
        let mut datagrams = match job {
            Job::Send(datagrams) => datagrams,
            Job::Handshake(job) => {
                let (datagram, output) = MutexGuard::unlocked(state, || {
                    let mut output = job.run();
                    (output.take_datagram().map(|(packet, addresses)| SendQueue::repeat(&packet, &addresses)), output)
                });
                // The output must be available before the answer to its datagram can arrive.
                state.outputs.handshakes.push(output);
                datagram.unwrap_or_default()
            }
        };
        if !datagrams.is_empty() {
            MutexGuard::unlocked(state, || self.udp.upgrade().map(|udp| datagrams.flush(&udp)));
            state.outputs.unsent.append(datagrams);
        }
        state.running_job_count -= 1;
        if !state.outputs.is_empty()
            && let Some(waker) = state.driver_waker.take()
        {
            MutexGuard::unlocked(state, || waker.wake());
        }
        true
    }
}

impl PoolState {
    fn is_in_burst(&self) -> bool {
        self.burst_end.is_some_and(|end| Instant::now() < end)
    }

    fn count_queued_jobs(&self) -> usize {
        self.sends.len() + self.handshakes.len()
    }
}

impl Outputs {
    fn is_empty(&self) -> bool {
        self.handshakes.is_empty() && self.unsent.is_empty()
    }
}
