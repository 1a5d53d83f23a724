//! The tokio runtime that all nodes of a process share.

use std::{io, process};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

/// Python code runs on one core at a time, so more threads would only add wake-ups (`journal/python-threads.md`).
const WORKER_THREAD_COUNT: usize = 1;

/// Returns the runtime of this process. A forked child has none of its parent's threads, so it gets a new one.
pub fn ensure_runtime() -> io::Result<&'static Runtime> {
    static RUNTIME: Mutex<Option<(u32, &'static Runtime)>> = Mutex::new(None);
    let mut current = RUNTIME.lock();
    if let Some((process_id, runtime)) = *current
        && process_id == process::id()
    {
        return Ok(runtime);
    }
    tercet::platform::observe_sockets(crate::fork::record_socket);
    let runtime =
        Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).thread_name("tercet").enable_all().build()?;
    Ok(current.insert((process::id(), Box::leak(Box::new(runtime)))).1)
}
