//! The operation of a stream's or a blob's `save`, which a cancellation can stop only until it has replaced its file.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use pyo3::exceptions::asyncio::CancelledError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::error::Error;
use crate::exit::call_python;
use crate::fork::{LazyImport, ProcessLocal};
use crate::operation::{Awaiter, Operation, extract_thrown_exception};
use crate::poll_slot::PollSlot;
use crate::runtime::spawn_task;

/// Whether the file was replaced. Holding its lock delays the replacement.
pub type ReplacementFlag = Arc<Mutex<bool>>;

pub type StopFunction = Arc<dyn Fn() + Send + Sync>;

/// Runs `future` on the runtime. The returned function and the drop of the operation each drop it before they return, so
/// that it has no later effect. The function makes the operation fail with `stop_error`, unless `is_replaced` is set.
pub fn spawn_stoppable<T>(
    future: impl Future<Output = Result<T, Error>> + Send + 'static,
    is_replaced: ReplacementFlag,
    stop_error: Error,
) -> io::Result<(Operation, StopFunction)>
where
    T: for<'py> IntoPyObject<'py> + Send + 'static,
{
    let slot = PollSlot::<BoxFuture<'static, _>>::new(future.boxed());
    let outcome = spawn_task(slot.clone().poll_value(move |future, context| match future {
        Some(future) => future.poll_unpin(context),
        None => Poll::Ready(Err(stop_error.clone())),
    }))?;
    let guard = slot.clear_on_drop();
    let operation = Operation::new(outcome.inspect(|_| drop(guard)));
    let is_replaced = ProcessLocal::new(is_replaced);
    let stop = move || {
        if let Ok(is_replaced) = is_replaced.get().map(|is_replaced| is_replaced.lock())
            && !*is_replaced
        {
            slot.clear();
        }
    };
    Ok((operation, Arc::new(stop)))
}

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
pub struct Save(ProcessLocal<ReplacementFlag>);

impl Save {
    /// The cancellation hook of `operation` must stop it.
    pub fn create(py: Python<'_>, operation: Operation, is_replaced: ReplacementFlag) -> PyResult<Py<Self>> {
        Py::new(py, PyClassInitializer::from(operation).add_subclass(Self(ProcessLocal::new(is_replaced))))
    }
}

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
        static PREPARE_TASK: LazyImport = LazyImport::new();
        call_python(PREPARE_TASK.import(this.py(), "tercet._save", "prepare_task")?, (this,))?;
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
