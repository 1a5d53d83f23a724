//! Jobs of the blocking pool that have no effect once their future is dropped.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tercet_proto::RacyLazy;
use tokio::task::{JoinHandle, spawn_blocking};

use super::peer_semaphore::{Demand, PeerSemaphore, Permit};
use crate::NodeId;
use crate::process_local::ProcessLocal;

/// Writes and synchronizations can wait long for a disk, so they leave half of tokio's default pool to other jobs.
const MAX_DISK_JOBS: usize = 256;

static DISK_JOBS: RacyLazy<ProcessLocal<PeerSemaphore>> = RacyLazy::new(ProcessLocal::new);

/// Tells a job whether its future still exists.
#[derive(Default)]
pub(super) struct Cancellation {
    is_cancelled: AtomicBool,
    effect_lock: Mutex<()>,
}

impl Cancellation {
    /// Fails if the future was dropped.
    pub(super) fn check_active(&self) -> io::Result<()> {
        if self.is_cancelled.load(Relaxed) { Err(io::Error::other("the operation was dropped")) } else { Ok(()) }
    }

    /// Runs `effect` unless the future was dropped. A concurrent drop waits for it, so it must be short.
    pub(super) fn run_effect<T>(&self, effect: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let _guard = self.effect_lock.lock();
        self.check_active().and_then(|()| effect())
    }
}

pub(super) async fn run_job<T: Send + 'static>(
    job: impl FnOnce(&Cancellation) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let cancellation = Arc::<Cancellation>::default();
    let _guard = scopeguard::guard(cancellation.clone(), |cancellation| {
        cancellation.is_cancelled.store(true, Relaxed);
        drop(cancellation.effect_lock.lock());
    });
    spawn_job(move || cancellation.check_active().and_then(|()| job(&cancellation)))?.await?
}

/// Like [`run_job`], within the share of `peer` in the threads that may wait for a disk.
pub(super) async fn run_disk_job<T: Send + 'static>(
    peer: Option<NodeId>,
    job: impl FnOnce(&Cancellation) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let permit = acquire_disk_permit(peer).await;
    run_job(move |cancellation| (job(cancellation), permit).0).await
}

/// Like [`spawn_job`], within the share of `peer` in the threads that may wait for a disk.
pub(super) async fn spawn_disk_job<T: Send + 'static>(
    peer: Option<NodeId>,
    job: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    let permit = acquire_disk_permit(peer).await;
    spawn_job(move || (job(), permit).0)
}

async fn acquire_disk_permit(peer: Option<NodeId>) -> Permit {
    DISK_JOBS.get().acquire(MAX_DISK_JOBS, Demand { peer, request: None, count: 1 }).await
}

/// Tokio panics if the system refuses the first thread of the pool. `job` may then still run on a later thread.
pub(super) fn spawn_job<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> io::Result<JoinHandle<T>> {
    catch_unwind(AssertUnwindSafe(|| spawn_blocking(job)))
        .map_err(|_| io::Error::other("cannot start a thread of the runtime's blocking pool for file I/O"))
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;
    use crate::NodeKey;

    #[tokio::test]
    #[expect(clippy::await_holding_lock, reason = "the lock stands for a stalled disk")]
    async fn disk_jobs_of_one_peer_leave_threads_for_other_jobs() {
        let [greedy_peer, other_peer] = [(); 2].map(|()| Some(NodeKey::generate().id()));
        let disk = Arc::new(parking_lot::RwLock::new(0));
        let stall = disk.write();
        let start_job = |disk: Arc<parking_lot::RwLock<u8>>| run_disk_job(greedy_peer, move |_| Ok(*disk.read()));
        let stalled_jobs = join_all(std::iter::repeat_n(disk.clone(), 600).map(start_job));
        let other_jobs = async {
            let _stall = stall;
            // Lets every stalled job start, whatever the task's budget.
            for _ in 0..600 {
                tokio::task::yield_now().await;
            }
            let jobs = async { run_job(|_| Ok(())).await.and(run_disk_job(other_peer, |_| Ok(())).await) };
            tokio::time::timeout(std::time::Duration::from_secs(60), jobs).await
        };
        let (results, other_result) = tokio::join!(biased; stalled_jobs, other_jobs);
        assert!(matches!(other_result, Ok(Ok(()))) && results.iter().all(Result::is_ok));
    }
}
