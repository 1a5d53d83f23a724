//! The operation of `ByteStream.save`, which a cancellation can stop only until it has replaced its file.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use futures_util::TryStreamExt;
use parking_lot::Mutex;
use pyo3::exceptions::asyncio::CancelledError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::error::Error;
use crate::exit::call_python;
use crate::fork::{LazyImport, ProcessLocal};
use crate::operation::{Awaiter, Operation, extract_thrown_exception};

/// Whether the file was replaced. Holding its lock delays the replacement.
pub type ReplacementFlag = Arc<Mutex<bool>>;

pub async fn save_stream(
    stream: tercet::ByteStream,
    path: PathBuf,
    sync: bool,
    is_replaced: ReplacementFlag,
) -> Result<u64, Error> {
    let stream_error = Arc::new(OnceLock::new());
    let recorded_error = stream_error.clone();
    let chunks = stream.inspect_err(move |error| _ = recorded_error.set(Error::Stream(error.to_string())));
    let result = tercet::ByteStream::from_stream(chunks).save_with_sync(&path, sync, is_replaced).await;
    result.map_err(|error| stream_error.get().cloned().unwrap_or_else(|| Error::File(error.kind(), error.to_string())))
}

/// A `save` in progress. A wait for it raises `CancelledError` only if the file was not replaced, and never will be.
#[pyclass(module = "tercet._native", frozen, extends = Operation)]
pub struct Save(pub ProcessLocal<ReplacementFlag>);

#[pymethods]
impl Save {
    /// Returns false if the file was already replaced.
    fn _try_stop(this: &Bound<'_, Self>) -> bool {
        this.as_super().get().cancel_wait();
        !this.get().0.get().is_ok_and(|is_replaced| *is_replaced.lock())
    }

    fn __await__<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        static AWAIT_SAVE: LazyImport = LazyImport::new();
        let awaiter = Awaiter(this.as_super().clone().unbind());
        call_python(AWAIT_SAVE.import(this.py(), "tercet._save", "await_save")?, (this, awaiter))
    }

    /// Part of the coroutine protocol, for asyncio tasks.
    #[pyo3(signature = (_value, /))]
    fn send<'py>(this: &Bound<'py, Self>, _value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        static PREPARE_WAKEUP: LazyImport = LazyImport::new();
        let wakeup = this.as_super().get().resume_task(this.py())?;
        call_python(PREPARE_WAKEUP.import(this.py(), "tercet._save", "prepare_wakeup")?, (this, wakeup))
    }

    /// Part of the coroutine protocol. A task that is cancelled before its first step has no other work, so it ends
    /// with the outcome.
    #[pyo3(signature = (*exception))]
    fn throw<'py>(this: &Bound<'py, Self>, exception: &Bound<'py, PyTuple>) -> PyResult<Bound<'py, PyAny>> {
        let error = extract_thrown_exception(exception)?;
        match !Self::_try_stop(this) && error.is_instance_of::<CancelledError>(this.py()) {
            true => Self::send(this, exception),
            false => Err(error),
        }
    }
}
