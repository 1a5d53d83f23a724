//! Lets other tasks and signal handlers run. The node fills and drains streams from its own thread, so a loop over one
//! may never have to wait.

use std::cell::Cell;
use std::time::{Duration, Instant};

use pyo3::prelude::*;

use crate::exit::call_python;
use crate::fork::LazyImport;

const MAX_DURATION: Duration = Duration::from_millis(5);
const MAX_OPERATION_COUNT: usize = 256;

thread_local! {
    /// The start and the number of operations since this thread last yielded, or its event loop ran its callbacks.
    static TIME_SLICE: Cell<Option<(Instant, usize)>> = const { Cell::new(None) };
}

/// Counts an operation, and returns a future that yields if the time slice is over. So do all later ones until the
/// thread has yielded, because they would otherwise overtake it.
pub fn yield_if_due(py: Python<'_>) -> PyResult<impl Future<Output = ()> + use<>> {
    let (started_at, operation_count) = TIME_SLICE.get().unwrap_or_else(|| (Instant::now(), 0));
    let is_due =
        operation_count > 0 && (operation_count >= MAX_OPERATION_COUNT || started_at.elapsed() >= MAX_DURATION);
    TIME_SLICE.set(Some((started_at, operation_count + 1)));
    // The slice may have begun outside the event loop.
    if operation_count == 0 || is_due {
        schedule_end(py)?;
    }
    Ok(async move {
        if is_due {
            // The first poll of an `await` has no waker and is repeated at once.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
            end_time_slice();
        }
    })
}

/// An operation that follows an iteration of the event loop does not have to yield.
fn schedule_end(py: Python<'_>) -> PyResult<()> {
    static GET_RUNNING_LOOP: LazyImport = LazyImport::new();
    if let Ok(event_loop) = GET_RUNNING_LOOP.import(py, "asyncio", "get_running_loop")?.call0() {
        call_python(&event_loop.getattr("call_soon")?, (wrap_pyfunction!(end_time_slice, py)?,))?;
    }
    Ok(())
}

#[pyfunction]
fn end_time_slice() {
    TIME_SLICE.set(None);
}
