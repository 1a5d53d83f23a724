//! Tells `tercet._thread_pool` when a `def` method has waited long for operations, which peers can delay at will.

use std::cell::Cell;
use std::time::Duration;

use pyo3::prelude::*;

use crate::exit::call_python;
use crate::fork::LazyImport;

/// A job is stalled once its waits add up to this, so that a peer cannot avoid that by sending a byte now and then.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(1);

thread_local! {
    /// `None` outside a handler thread, and after the report.
    static REMAINING_DURATION: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Begins to count the waits of this thread's next job.
#[pyfunction]
pub fn start_stall_detection() {
    REMAINING_DURATION.set(Some(MAX_WAIT_DURATION));
}

/// A child that a handler has forked must not use its parent's pool, whose lock may be held forever.
pub fn stop_stall_detection() {
    REMAINING_DURATION.set(None);
}

pub fn record_wait(py: Python<'_>, duration: Duration) -> PyResult<()> {
    static RECORD_STALL: LazyImport = LazyImport::new();
    let Some(remaining_duration) = REMAINING_DURATION.get() else { return Ok(()) };
    REMAINING_DURATION.set(remaining_duration.checked_sub(duration));
    if duration > remaining_duration {
        call_python(RECORD_STALL.import(py, "tercet._thread_pool", "record_stall")?, ())?;
    }
    Ok(())
}
