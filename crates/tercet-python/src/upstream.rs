//! Relates what a task or thread sends to the received stream that it has read last, whose timeout the progress of
//! the receiver then restarts.

use pyo3::prelude::*;
use tercet::__private::Upstream;

use crate::exit::call_python;
use crate::fork::{LazyImport, ProcessLocal};

/// The value of the context variable.
#[pyclass(module = "tercet._native", frozen)]
pub struct LatestRead(ProcessLocal<Upstream>);

pub fn record_read(py: Python<'_>, upstream: Option<&Upstream>) -> PyResult<()> {
    static SET: LazyImport = LazyImport::new();
    if let Some(upstream) = upstream
        && find_latest_read(py)?.as_ref() != Some(upstream)
    {
        let value = LatestRead(ProcessLocal::new(upstream.clone()));
        call_python(SET.import(py, "tercet._messages", "_set_latest_read")?, (value,))?;
    }
    Ok(())
}

pub fn find_latest_read(py: Python<'_>) -> PyResult<Option<Upstream>> {
    static GET: LazyImport = LazyImport::new();
    let value = GET.import(py, "tercet._messages", "_get_latest_read")?.call0()?;
    Ok(value.cast::<LatestRead>().ok().and_then(|value| value.get().0.get().ok().cloned()))
}
