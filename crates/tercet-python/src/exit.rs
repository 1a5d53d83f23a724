//! Keeps the interpreter's exit from ending a thread that has Rust frames on its stack; see also `tercet._exit`.
//!
//! Before Python 3.14, a finalizing interpreter calls `pthread_exit` in a daemon thread that asks for the GIL. Unwinding
//! through Rust frames then aborts the process. The GIL orders all accesses to the statics here.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use pyo3::call::PyCallArgs;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::fork::LazyImport;

/// How long Python code that blocks can delay the exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

static EXITING_THREAD: OnceLock<ThreadId> = OnceLock::new();
/// The sum of `DEPTH` over the threads that can still run.
static TOTAL_DEPTH: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The number of calls of `run_python_code` on this thread's stack.
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// Runs `function`, which may run Python code. Once another thread finalizes the interpreter, it never returns instead.
pub fn run_python_code<T>(py: Python<'_>, function: impl FnOnce() -> T) -> T {
    struct DepthGuard;

    impl Drop for DepthGuard {
        fn drop(&mut self) {
            DEPTH.set(DEPTH.get() - 1);
            TOTAL_DEPTH.fetch_sub(1, Relaxed);
        }
    }

    if EXITING_THREAD.get().is_some_and(|&id| id != thread::current().id()) {
        TOTAL_DEPTH.fetch_sub(DEPTH.get(), Relaxed);
        py.detach(park_forever);
    }
    #[cfg(target_env = "gnu")]
    crate::exit_handler::register_exit_handler();
    DEPTH.set(DEPTH.get() + 1);
    TOTAL_DEPTH.fetch_add(1, Relaxed);
    let _guard = DepthGuard;
    function()
}

/// Whether other threads can no longer run Python code.
pub fn is_exiting() -> bool {
    EXITING_THREAD.get().is_some()
}

pub fn park_forever() {
    loop {
        thread::park();
    }
}

/// Calls `function` within [`run_python_code`].
pub fn call_python<'py>(function: &Bound<'py, PyAny>, arguments: impl PyCallArgs<'py>) -> PyResult<Bound<'py, PyAny>> {
    run_python_code(function.py(), || function.call1(arguments))
}

/// Returns the elements of an iterable that may be written in Python.
pub fn collect_elements<'py>(iterable: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyList>> {
    Ok(call_python(&iterable.py().get_type::<PyList>(), (iterable,))?.cast_into()?)
}

/// Converts a path argument. `pathlib` implements `__fspath__` in Python.
pub fn extract_path(path: &Bound<'_, PyAny>) -> PyResult<PathBuf> {
    static FSPATH: LazyImport = LazyImport::new();
    call_python(FSPATH.import(path.py(), "os", "fspath")?, (path,))?.extract()
}

/// Waits until no other thread is in [`run_python_code`], and lets none enter it again.
#[pyfunction]
pub fn stop_other_threads(py: Python<'_>) {
    _ = EXITING_THREAD.set(thread::current().id());
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while TOTAL_DEPTH.load(Relaxed) > DEPTH.get() && Instant::now() < deadline {
        py.detach(|| thread::sleep(Duration::from_millis(1)));
    }
}

/// A forked child has only the thread that forked.
pub fn forget_other_threads() {
    TOTAL_DEPTH.store(DEPTH.get(), Relaxed);
}
