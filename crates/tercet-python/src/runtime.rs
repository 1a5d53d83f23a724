//! The tokio runtime that all nodes of a process share.

use std::io;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::fork::ProcessLocal;

/// Python code runs on one core at a time, so more threads would only add wake-ups
/// (`journal/decisions/applications/python-threads.md`).
const WORKER_THREAD_COUNT: usize = 1;

/// Returns the runtime of this process. A forked child has none of its parent's threads, so it gets a new one.
pub fn ensure_runtime() -> io::Result<&'static Runtime> {
    static RUNTIME: Mutex<Option<ProcessLocal<&'static Runtime>>> = Mutex::new(None);
    let mut current = RUNTIME.lock();
    if let Some(Ok(&runtime)) = current.as_ref().map(ProcessLocal::get) {
        return Ok(runtime);
    }
    tercet::platform::observe_sockets(crate::fork::record_socket);
    tercet::platform::observe_unlocks(crate::fork::forget_lock);
    let runtime =
        Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).thread_name("tercet").enable_all().build()?;
    let runtime = &*Box::leak(Box::new(runtime));
    *current = Some(ProcessLocal::new(runtime));
    Ok(runtime)
}

/// Runs `future` on the runtime, and returns a future of its output.
pub fn spawn_task<F>(future: F) -> io::Result<impl Future<Output = F::Output> + use<F>>
where
    F: Future<Output: Send> + Send + 'static,
{
    // The runtime is never shut down and the task is never aborted, so a `JoinError` is a panic.
    let task = ensure_runtime()?.spawn(future);
    Ok(task.map(|result| result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))))
}
