//! Shares a burst of handshake jobs, and the sends during it, with threads of the blocking pool
//! (`journal/decisions/scheduling/wide-messages.md`).
//!
//! The threads never lock the partition, so a session's memory stays with the driver. Nothing waits for a thread to start,
//! because the driver takes from the same queue.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxBuildHasher;
use tercet_proto::{Endpoint, HandshakeJob};
use tokio::sync::Semaphore;

use super::datagram::SendQueue;
use super::mailbox::Message;
use super::platform::DatagramSocket;
use crate::shared::Shared;

/// The jobs of one iteration, for the driver and for each thread. Each later stage of their handshakes then runs with warm
/// caches (`journal/decisions/transport/handshake-batches.md`).
const MAX_JOB_COUNT: usize = 32;
/// A thread starts if this many jobs wait for it, for the driver and for each running thread.
const JOBS_PER_THREAD: usize = 4;
/// After a job of an outgoing handshake, a thread polls this long for the sends and responses that follow.
const POLL_DURATION: Duration = Duration::from_micros(500);
const LANE_COUNT: usize = 8;

/// The shared work of one partition. It outlives a driver that the watchdog replaces.
pub(super) struct Offload {
    shared: Arc<Shared>,
    socket: Weak<dyn DatagramSocket>,
    /// The threads that the partitions of the node may use together.
    thread_permits: Arc<Semaphore>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<HandshakeJob>,
    lanes: [Lane; LANE_COUNT],
    thread_count: usize,
    is_thread_starting: bool,
}

/// The datagrams for some destinations. One thread at a time sends them, so they leave in order.
#[derive(Default)]
struct Lane {
    unsent: SendQueue,
    is_sending: bool,
}

impl Offload {
    pub fn create_thread_permits(shared: &Shared) -> Arc<Semaphore> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let spare_core_count = if shared.runtime.is_simulated { 0 } else { core_count - 1 };
        Arc::new(Semaphore::new(spare_core_count.min(shared.settings.config.max_offload_threads)))
    }

    pub fn new(shared: Arc<Shared>, socket: Weak<dyn DatagramSocket>, thread_permits: Arc<Semaphore>) -> Arc<Self> {
        Arc::new(Self { shared, socket, thread_permits, queue: Mutex::default() })
    }

    /// Fills the queue. Further jobs stay in `endpoint`, which orders them fairly.
    /// Returns whether any job is queued. Unless the previous call returned true, a lone call needs no lock here.
    #[inline]
    pub fn poll_jobs(&self, endpoint: &mut Endpoint, may_have_jobs: bool) -> bool {
        let first_job = if may_have_jobs { None } else { endpoint.poll_handshake() };
        if !may_have_jobs && first_job.is_none() {
            return false;
        }
        let mut queue = self.queue.lock();
        queue.jobs.extend(first_job);
        let free_count = (MAX_JOB_COUNT * (1 + queue.thread_count)).saturating_sub(queue.jobs.len());
        queue.jobs.extend(std::iter::from_fn(|| endpoint.poll_handshake()).take(free_count));
        !queue.jobs.is_empty()
    }

    /// Runs jobs until none is left, or until a thread helps, so that the driver handles results while that computes.
    /// Returns whether one helps.
    pub fn run_share(self: &Arc<Self>) -> bool {
        self.start_thread();
        while self.run_job().is_some() && !self.has_threads() {}
        self.has_threads()
    }

    /// Completes what a driver has queued before its end. Its successor looks only for work that it has queued itself.
    pub fn finish_work(&self) {
        while self.run_job().is_some() || self.send_lane() {}
    }

    fn has_threads(&self) -> bool {
        self.queue.lock().thread_count > 0
    }

    /// Moves `datagrams` to their lanes unless one is full, and sends those unless a busy driver can leave that to a thread.
    /// Returns whether any thread or datagram remains.
    pub fn share_datagrams(&self, datagrams: &mut SendQueue, is_driver_busy: bool) -> bool {
        self.queue.lock().push_datagrams(datagrams);
        while !(is_driver_busy && self.has_threads()) && self.send_lane() {}
        self.has_threads() || self.queue.lock().lanes.iter().any(|lane| lane.is_sending || !lane.unsent.is_empty())
    }

    /// Starts a thread if the queue is worth one. Each thread starts the next, since a start takes as long as several jobs.
    fn start_thread(self: &Arc<Self>) {
        let mut queue = self.queue.lock();
        if !queue.is_thread_starting
            && queue.jobs.iter().filter(|job| !job.is_short()).count() > JOBS_PER_THREAD * (queue.thread_count + 2)
            && let Ok(permit) = self.thread_permits.clone().try_acquire_owned()
        {
            queue.is_thread_starting = true;
            drop(queue);
            let offload = self.clone();
            let run_thread = move || {
                let _permit = permit;
                offload.run_thread();
            };
            // Tokio panics if the system refuses its first blocking thread. The driver then does all the work.
            _ = catch_unwind(AssertUnwindSafe(|| self.shared.runtime.handle.spawn_blocking(run_thread)));
        }
    }

    fn run_thread(self: &Arc<Self>) {
        let mut queue = self.queue.lock();
        (queue.is_thread_starting, queue.thread_count) = (false, queue.thread_count + 1);
        drop(queue);
        self.start_thread();
        let mut poll_end = Instant::now();
        loop {
            while self.send_lane() {}
            match self.run_job() {
                Some(false) => poll_end = Instant::now() + POLL_DURATION,
                Some(true) => {}
                None if Instant::now() < poll_end => std::thread::yield_now(),
                None => break,
            }
        }
        self.queue.lock().thread_count -= 1;
        // The driver sends what it has added since the last send.
        self.shared.mailbox.notify();
    }

    /// Returns [`HandshakeJob::is_incoming`], or `None` without a job.
    fn run_job(&self) -> Option<bool> {
        let job = self.queue.lock().jobs.pop_front()?;
        let is_incoming = job.is_incoming();
        self.shared.mailbox.post(Message::Handshake(job.run()));
        Some(is_incoming)
    }

    fn send_lane(&self) -> bool {
        Queue::send_lane(&self.queue, |datagrams| {
            self.socket.upgrade().into_iter().for_each(|socket| datagrams.flush(&*socket))
        })
    }
}

impl Queue {
    fn push_datagrams(&mut self, datagrams: &mut SendQueue) {
        if !self.lanes.iter().any(|lane| lane.unsent.is_full()) {
            datagrams.drain(|transmit, contents| {
                let index = FxBuildHasher.hash_one(transmit.destination) as usize % LANE_COUNT;
                self.lanes[index].unsent.push(transmit, contents);
            });
        }
    }

    /// Passes the longest available lane to `flush`, without the lock. Returns whether there was one, and all of it left.
    fn send_lane(queue: &Mutex<Self>, flush: impl FnOnce(&mut SendQueue)) -> bool {
        let mut queue = queue.lock();
        let lanes = queue.lanes.iter_mut().enumerate().filter(|(_, lane)| !lane.is_sending && !lane.unsent.is_empty());
        let Some((index, lane)) = lanes.max_by_key(|(_, lane)| lane.unsent.len()) else { return false };
        let mut unsent = std::mem::take(&mut lane.unsent);
        lane.is_sending = true;
        MutexGuard::unlocked(&mut queue, || flush(&mut unsent));
        let is_sent = unsent.is_empty();
        queue.lanes[index].unsent.drain(|transmit, contents| unsent.push(transmit, contents));
        queue.lanes[index] = Lane { unsent, is_sending: false };
        is_sent
    }
}

#[cfg(test)]
mod tests {
    use tercet_proto::Transmit;

    use super::*;

    fn push_datagram(queue: &Mutex<Queue>, port: u16, byte: u8) {
        let mut datagrams = SendQueue::default();
        datagrams.push(Transmit::new(([127, 0, 0, 1], port).into(), 1), &[byte]);
        queue.lock().push_datagrams(&mut datagrams);
    }

    fn send_available_lanes(queue: &Mutex<Queue>) -> Vec<u8> {
        let mut sent = Vec::new();
        while Queue::send_lane(queue, |datagrams| datagrams.drain(|_, contents| sent.extend(contents))) {}
        sent
    }

    #[test]
    fn give_a_destination_to_one_thread_at_a_time() {
        let queue = Mutex::default();
        push_datagram(&queue, 1, 0);
        assert!(Queue::send_lane(&queue, |datagrams| {
            (1..=50).for_each(|port| push_datagram(&queue, port.into(), port));
            let sent = send_available_lanes(&queue);
            assert!(sent.len() > 25 && !sent.contains(&1));
            datagrams.drain(|_, _| {});
        }));
        assert_eq!(send_available_lanes(&queue)[0], 1);
    }

    #[test]
    fn repeat_a_refused_batch_before_later_transmits() {
        let queue = Mutex::default();
        (0..2).for_each(|byte| push_datagram(&queue, 1, byte));
        assert!(!Queue::send_lane(&queue, |_| push_datagram(&queue, 1, 2)));
        assert_eq!(send_available_lanes(&queue), [0, 1, 2]);
    }
}
