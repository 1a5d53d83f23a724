//! How many of the process's file descriptors the streams of a peer's calls may hold.

use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tercet_proto::RacyLazy;
use tokio::sync::watch;

use super::peer_semaphore::{Demand, Peer, PeerSemaphore, Permit};
use crate::process_local::ProcessLocal;

/// A peer that waits and has closed no file for this long may be awaiting all its results before it reads any.
const STALL_INTERVAL: Duration = Duration::from_millis(250);
/// After this many of those intervals without a loan, its further files are closed between reads.
const DEADLOCK_INTERVAL_COUNT: u32 = 20;
/// Loans leave the limit divided by this to connections, other peers and the application.
const RESERVE_DIVISOR: usize = 8;
/// The limit divided by this can be open for single reads.
const READ_DIVISOR: usize = 16;

static BUDGET: RacyLazy<ProcessLocal<Budget>> = RacyLazy::new(ProcessLocal::new);

#[derive(Default)]
pub(super) struct Budget {
    /// For files that stay open until their stream ends.
    streams: PeerSemaphore,
    /// For files that are open for one read. The holders of the other permits may be waiting for that read.
    reads: PeerSemaphore,
    /// The files that are open under a permit, and so will be closed.
    pub open_count: AtomicUsize,
    has_lender_thread: Mutex<bool>,
    deadlocked_peers: watch::Sender<Vec<Peer>>,
}

impl Budget {
    pub(super) fn get() -> &'static Self {
        BUDGET.get()
    }

    /// Waits for the peer's share of half of the process's descriptors, or for a loan of those that are unused.
    pub(super) async fn acquire(&'static self, demand: Demand) -> Permit {
        let mut acquisition = pin!(self.acquire_share(demand));
        if let Some(permit) = acquisition.as_mut().now_or_never() {
            return permit;
        }
        self.start_lender_thread();
        acquisition.await
    }

    /// Like [`Self::acquire`], but returns `None` once the peer seems to wait for this file before it closes any other.
    pub(super) async fn acquire_unless_deadlocked(&'static self, demand: Demand) -> Option<Permit> {
        let wait_for_deadlock =
            async { self.deadlocked_peers.subscribe().wait_for(|peers| peers.contains(&demand.peer)).await.is_ok() };
        tokio::select! {
            biased;
            permit = self.acquire(demand) => Some(permit),
            true = wait_for_deadlock => None,
        }
    }

    /// Waits only for other single reads.
    pub(super) async fn acquire_for_read(&'static self, demand: Demand) -> Permit {
        let demand = Demand { request: None, ..demand };
        match self.acquire_share(demand).now_or_never() {
            Some(permit) => permit,
            None => self.reads.acquire(get_descriptor_limit().div_ceil(READ_DIVISOR), demand).await,
        }
    }

    /// Whether descriptors are plentiful, and `permit` may be kept until its stream ends.
    pub(super) fn is_spare(&self, permit: &Permit) -> bool {
        permit.belongs_to(&self.streams) && permit.is_spare()
    }

    async fn acquire_share(&'static self, demand: Demand) -> Permit {
        self.streams.acquire(get_descriptor_limit().div_ceil(2), demand).await
    }

    /// It runs while any peer waits. It is not a task, because the runtime need not have a timer.
    fn start_lender_thread(&'static self) {
        let lend_descriptors = || loop {
            std::thread::sleep(STALL_INTERVAL);
            self.streams.lend_to_stalled_peer(count_unused_descriptors);
            let peers = self.streams.list_stalled_peers(DEADLOCK_INTERVAL_COUNT);
            self.deadlocked_peers.send_if_modified(|earlier| std::mem::replace(earlier, peers) != *earlier);
            let mut has_thread = self.has_lender_thread.lock();
            *has_thread = self.streams.has_waiters() || !self.deadlocked_peers.borrow().is_empty();
            if !*has_thread {
                return;
            }
        };
        let mut has_thread = self.has_lender_thread.lock();
        if !*has_thread {
            *has_thread = std::thread::Builder::new().name("tercet-files".into()).spawn(lend_descriptors).is_ok();
        }
    }
}

fn get_descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// Excludes the reserve. Returns 0 if the open descriptors cannot be listed.
fn count_unused_descriptors() -> usize {
    let (limit, open_count) =
        (get_descriptor_limit(), std::fs::read_dir("/dev/fd").map_or(usize::MAX, Iterator::count));
    (limit - limit / RESERVE_DIVISOR).saturating_sub(open_count)
}
