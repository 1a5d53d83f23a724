//! Jobs of the blocking pool that have no effect once their future is dropped.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};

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

/// Tokio panics if the system refuses the first thread of the pool. `job` may then still run on a later thread.
pub(super) fn spawn_job<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> io::Result<JoinHandle<T>> {
    catch_unwind(AssertUnwindSafe(|| spawn_blocking(job)))
        .map_err(|_| io::Error::other("cannot start a thread of the runtime's blocking pool for file I/O"))
}
