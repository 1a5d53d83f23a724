//! Shares a burst of handshake jobs or datagrams with threads of the blocking pool (`journal/wide-messages.md`).
//!
//! The threads only compute and send. They never lock the partition, so a session's memory stays with the driver. Nothing
//! waits for a thread, because the driver takes from the same backlog.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tercet_proto::{Endpoint, HandshakeJob};
use tokio::sync::Semaphore;

use super::backlog::Backlog;
use super::datagram::SendQueue;
use super::platform::DatagramSocket;
use crate::shared::Shared;

/// The jobs of one iteration of a driver without threads. They take about as long as one slice of calls.
const DRIVER_JOB_COUNT: usize = 4;
/// This many jobs or transmits are finished before another thread could help.
const ITEMS_PER_THREAD: usize = 8;
/// After a job of an outgoing handshake, a thread polls this long for the sends and responses that follow.
const POLL_DURATION: Duration = Duration::from_micros(500);
/// Further jobs stay in the endpoint, which orders them fairly.
const MAX_JOB_COUNT: usize = 64;
/// Further data stays in the endpoint, which orders it fairly.
const MAX_TRANSMIT_COUNT: usize = 256;

/// The threads that the partitions of a node may use together.
pub(super) struct ThreadBudget {
    permits: Arc<Semaphore>,
    max_thread_count: usize,
    /// False if the runtime has a thread for each core. Its partitions then send in parallel anyway.
    shares_datagrams: bool,
}

impl ThreadBudget {
    pub fn new(shared: &Shared) -> Arc<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let spare_core_count = if shared.runtime.is_simulated() { 0 } else { core_count - 1 };
        let max_thread_count = spare_core_count.min(shared.settings.config.max_offload_threads);
        Arc::new(Self {
            permits: Arc::new(Semaphore::new(max_thread_count)),
            max_thread_count,
            shares_datagrams: max_thread_count > 0 && core_count > shared.runtime.thread_count(),
        })
    }
}

/// The shared work of one partition. It outlives a driver that the watchdog replaces.
pub(super) struct Offload {
    shared: Arc<Shared>,
    socket: Weak<dyn DatagramSocket>,
    budget: Arc<ThreadBudget>,
    backlog: Mutex<Backlog>,
    /// True if the backlog is idle. A lone call then needs no lock here.
    is_idle: AtomicBool,
}

impl Offload {
    pub fn new(shared: Arc<Shared>, socket: Weak<dyn DatagramSocket>, budget: Arc<ThreadBudget>) -> Arc<Self> {
        Arc::new(Self { shared, socket, budget, backlog: Mutex::default(), is_idle: true.into() })
    }

    pub fn is_idle(&self) -> bool {
        self.is_idle.load(Acquire)
    }

    /// Takes as many jobs from `endpoint` as the backlog has room for.
    pub fn poll_jobs(&self, endpoint: &mut Endpoint) -> Vec<HandshakeJob> {
        let max_job_count = if self.budget.max_thread_count > 0 { MAX_JOB_COUNT } else { DRIVER_JOB_COUNT };
        let job_count = if self.is_idle() { 0 } else { self.backlog.lock().jobs.len() };
        std::iter::from_fn(|| endpoint.poll_handshake()).take(max_job_count.saturating_sub(job_count)).collect()
    }

    /// Adds `jobs` to the backlog. Sends `datagrams`, or adds them too; they remain if neither has room.
    #[inline]
    pub fn submit(self: &Arc<Self>, jobs: Vec<HandshakeJob>, datagrams: &mut SendQueue, socket: &dyn DatagramSocket) {
        let is_burst = self.budget.shares_datagrams && datagrams.len() > ITEMS_PER_THREAD;
        if jobs.is_empty() && !is_burst && self.is_idle() {
            return datagrams.flush(socket);
        }
        let is_direct = self.update(|backlog| {
            backlog.jobs.extend(jobs);
            let is_shared =
                is_burst || backlog.has_transmits() || (self.budget.shares_datagrams && backlog.thread_count > 0);
            if is_shared && backlog.transmit_count() < MAX_TRANSMIT_COUNT {
                backlog.push_transmits(datagrams);
            }
            !is_shared
        });
        if is_direct {
            datagrams.flush(socket);
        }
        self.start_thread();
    }

    /// Sends one batch of the backlog, and what the threads cannot. Returns whether any datagram left.
    pub fn send_share(&self) -> bool {
        let lacks_threads =
            |backlog: &Backlog| backlog.thread_count == 0 || backlog.transmit_count() >= MAX_TRANSMIT_COUNT;
        let mut has_sent = false;
        while (!has_sent || lacks_threads(&self.backlog.lock())) && self.send_batch() {
            has_sent = true;
        }
        has_sent
    }

    /// Runs the driver's share of the jobs. Returns whether there were any.
    pub fn run_share(&self) -> bool {
        let job_count = if self.backlog.lock().thread_count == 0 { DRIVER_JOB_COUNT } else { 1 };
        (0..job_count).map_while(|_| self.run_job()).count() > 0
    }

    /// Whether datagrams wait in the backlog.
    pub fn has_unsent_datagrams(&self) -> bool {
        self.backlog.lock().transmit_count() > 0
    }

    /// Starts a thread if the backlog is worth one. Each thread starts the next, since a start takes as long as several jobs.
    fn start_thread(self: &Arc<Self>) {
        let mut backlog = self.backlog.lock();
        let item_count = backlog.jobs.len() + backlog.transmit_count();
        if backlog.is_thread_starting || item_count <= ITEMS_PER_THREAD * (backlog.thread_count + 1) {
            return;
        }
        let Ok(permit) = self.budget.permits.clone().try_acquire_owned() else { return };
        backlog.is_thread_starting = true;
        drop(backlog);
        let offload = self.clone();
        let run_thread = move || {
            let _permit = permit;
            offload.run_thread();
        };
        // Tokio panics if the system refuses its first blocking thread. The driver then does all the work.
        _ = catch_unwind(AssertUnwindSafe(|| self.shared.runtime.handle().spawn_blocking(run_thread)));
    }

    fn run_thread(self: &Arc<Self>) {
        self.update(|backlog| (backlog.is_thread_starting, backlog.thread_count) = (false, backlog.thread_count + 1));
        self.start_thread();
        let mut poll_end = Instant::now();
        loop {
            while self.send_batch() {}
            match self.run_job() {
                Some(false) => poll_end = Instant::now() + POLL_DURATION,
                Some(true) => {}
                None if Instant::now() < poll_end => std::thread::yield_now(),
                None => break,
            }
        }
        self.update(|backlog| backlog.thread_count -= 1);
        // The driver retries what a full socket has refused, and ends only once the backlog is idle.
        self.shared.mailbox.notify();
    }

    /// Returns [`HandshakeJob::is_incoming`], or `None` without a job.
    fn run_job(&self) -> Option<bool> {
        let job = self.update(|backlog| backlog.jobs.pop_front())?;
        let is_incoming = job.is_incoming();
        self.shared.mailbox.post_handshake(job.run());
        Some(is_incoming)
    }

    fn send_batch(&self) -> bool {
        let Some(mut batch) = self.update(|backlog| backlog.take_batch()) else { return false };
        let has_sent = self.socket.upgrade().is_some_and(|socket| batch.send(&*socket));
        self.update(|backlog| backlog.finish_batch(batch));
        has_sent
    }

    fn update<T>(&self, change: impl FnOnce(&mut Backlog) -> T) -> T {
        let mut backlog = self.backlog.lock();
        let output = change(&mut backlog);
        self.is_idle.store(backlog.jobs.is_empty() && !backlog.has_transmits(), Release);
        output
    }
}
