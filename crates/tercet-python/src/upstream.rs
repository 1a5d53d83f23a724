//! Relates what a task or thread sends to the received streams that it has read last, whose timeouts the progress of
//! the receiver then restarts.

use std::sync::Arc;

use pyo3::prelude::*;
use tercet::__private::Upstream;

use crate::exit::call_python;
use crate::fork::{LazyImport, ProcessLocal};

const MAX_UPSTREAM_COUNT: usize = 16;

/// Different streams, with the latest first.
pub type Upstreams = Arc<[Upstream]>;

/// The value of the context variable.
#[pyclass(module = "tercet._native", frozen)]
pub struct LatestRead(ProcessLocal<Upstreams>);

pub fn record_read(py: Python<'_>, upstream: Option<&Upstream>) -> PyResult<()> {
    static SET: LazyImport = LazyImport::new();
    let Some(upstream) = upstream else { return Ok(()) };
    let earlier = find_latest_reads(py)?;
    if earlier.first() != Some(upstream) {
        let upstreams = std::iter::once(upstream).chain(earlier.iter().filter(|&other| other != upstream));
        let value = LatestRead(ProcessLocal::new(upstreams.take(MAX_UPSTREAM_COUNT).cloned().collect()));
        call_python(SET.import(py, "tercet._messages", "_set_latest_read")?, (value,))?;
    }
    Ok(())
}

pub fn find_latest_reads(py: Python<'_>) -> PyResult<Upstreams> {
    static GET: LazyImport = LazyImport::new();
    let value = GET.import(py, "tercet._messages", "_get_latest_read")?.call0()?;
    Ok(value.cast::<LatestRead>().ok().and_then(|value| value.get().0.get().ok().cloned()).unwrap_or_default())
}
