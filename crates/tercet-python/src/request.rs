//! An incoming call, from its arrival in Python to its reply.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::prelude::*;
use tercet::__private::BuiltinJob;
use tercet::{RequestError, Value};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::directory_hold::DirectoryHold;
use crate::error::{Error, NotExecutedError};
use crate::exit::extract_path;
use crate::fork::ProcessLocal;
use crate::operation::{NONE, Operation};
use crate::pending_result::{PendingResult, measure_value};
use crate::received_value::ReceivedValue;
use crate::result_memory::ResultMemory;
use crate::stream::{ByteStream, create_file_options};
use crate::value::to_pending_result;

/// The time that a call needs besides its method's duration, for its result to reach the caller.
const REPLY_MARGIN: Duration = Duration::from_millis(50);
const GIFT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The moving average of a method's duration.
pub type MeanDuration = Arc<Mutex<Duration>>;

type Outcome = Result<PendingResult, RequestError>;

pub enum Target {
    Object { key: u64, result_memory: Arc<ResultMemory> },
    Builtin { interface: String, job: BuiltinJob },
}

/// An incoming call. Its outcome is recorded first and sent later, when the interceptors have exited.
///
/// Whatever ends it before `record_start`, including its drop, is a refusal. The node then lets no later call or gift
/// pass it in silence.
#[pyclass(module = "tercet._native", frozen)]
pub struct Request {
    #[pyo3(get)]
    object_key: Option<u64>,
    /// The interface of a call that the library answers itself. It has no `object_key`.
    #[pyo3(get)]
    builtin_interface: Option<String>,
    builtin_job: ProcessLocal<Mutex<Option<BuiltinJob>>>,
    #[pyo3(get)]
    method: String,
    queued_at: Instant,
    started_at: OnceLock<Instant>,
    mean_duration: MeanDuration,
    result_memory: Option<Arc<ResultMemory>>,
    directory_hold: DirectoryHold,
    context: ProcessLocal<tercet::Context>,
    arguments: ProcessLocal<Mutex<Value>>,
    outcome: ProcessLocal<Mutex<Option<Outcome>>>,
    reply: ProcessLocal<Mutex<Option<oneshot::Sender<Outcome>>>>,
}

impl Request {
    /// Returns the request and a future of its reply.
    pub fn new(
        target: Target,
        method: &str,
        context: tercet::Context,
        arguments: Value,
        mean_duration: MeanDuration,
    ) -> (Self, impl Future<Output = Outcome> + use<>) {
        let (sender, receiver) = oneshot::channel();
        let (object_key, result_memory, builtin_interface, builtin_job) = match target {
            Target::Object { key, result_memory } => (Some(key), Some(result_memory), None, None),
            Target::Builtin { interface, job } => (None, None, Some(interface), Some(job)),
        };
        let request = Self {
            object_key,
            builtin_interface,
            builtin_job: ProcessLocal::new(builtin_job.into()),
            method: method.to_owned(),
            queued_at: Instant::now(),
            started_at: OnceLock::new(),
            mean_duration,
            result_memory,
            directory_hold: DirectoryHold::new(context.node()),
            context: ProcessLocal::new(context),
            arguments: ProcessLocal::new(arguments.into()),
            outcome: ProcessLocal::new(None.into()),
            reply: ProcessLocal::new(Some(sender).into()),
        };
        (request, async { receiver.await.expect("the drop of a request sends its reply") })
    }

    /// The first error counts. It replaces a result.
    fn record_outcome(&self, outcome: Outcome) {
        if let Ok(mut recorded) = self.outcome.get().map(Mutex::lock)
            && !matches!(*recorded, Some(Err(_)))
        {
            *recorded = Some(outcome);
        }
    }

    fn create_failure(&self, message: String) -> RequestError {
        if self.has_started() { RequestError::HandlerPanicked(message) } else { RequestError::Refused(message) }
    }

    /// Sends the recorded outcome, or else a failure with `default_message`. Only the first reply counts.
    fn send_outcome(&self, default_message: &str) {
        let (Ok(sender), Ok(outcome)) = (self.reply.get(), self.outcome.get()) else { return };
        let Some(sender) = sender.lock().take() else { return };
        if let Some(started_at) = self.started_at.get() {
            let mut mean_duration = self.mean_duration.lock();
            *mean_duration = (3 * *mean_duration + started_at.elapsed()) / 4;
        }
        let outcome = outcome.lock().take().unwrap_or_else(|| Err(self.create_failure(default_message.into())));
        self.directory_hold.release();
        // The receiver is gone if the node has stopped.
        _ = sender.send(outcome);
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.send_outcome("the object's event loop or node has stopped");
    }
}

#[pymethods]
impl Request {
    #[getter]
    fn context(&self) -> Result<Context, Error> {
        Ok(Context(ProcessLocal::new(self.context.get()?.clone())))
    }

    #[getter]
    fn caller(&self) -> Result<String, Error> {
        self.context()?.caller()
    }

    /// The name and the weight of the call's traffic class, unless the node has no classes.
    #[getter]
    fn weighted_class(&self) -> Result<Option<(&str, u32)>, Error> {
        let context = self.context.get()?;
        let (name, weights) = (context.traffic_class(), &context.node().config().traffic_classes);
        Ok((!weights.is_empty()).then(|| (name, weights.get(name).copied().unwrap_or(1))))
    }

    #[getter]
    fn has_started(&self) -> bool {
        self.started_at.get().is_some()
    }

    /// Records a refusal and raises `NotExecutedError`, unless the method may start now.
    fn check_start(&self) -> PyResult<()> {
        // In an overload every call would start just before its deadline, and miss it
        // (`journal/decisions/applications/python-start-check.md`). The wait bounds the requirement, so that an idle
        // host refuses nothing.
        let min_time_remaining = (2 * *self.mean_duration.lock() + REPLY_MARGIN).min(self.queued_at.elapsed());
        self.context.get()?.check_start(min_time_remaining).map_err(|error| {
            let exception = NotExecutedError::new_err(error.to_string());
            self.record_outcome(Err(error));
            exception
        })
    }

    /// Makes the last check, as `check_start` does. The method must follow directly.
    fn record_start(&self) -> PyResult<()> {
        self.check_start()?;
        _ = self.started_at.set(Instant::now());
        Ok(())
    }

    fn run_builtin_job(&self) -> Result<(), Error> {
        let job = self.builtin_job.get()?.lock().take();
        job.into_iter().for_each(|job| job());
        Ok(())
    }

    /// Lets later calls start, if this one has started.
    fn unblock_queue(&self) {
        if let (true, Ok(context)) = (self.has_started(), self.context.get()) {
            context.unblock_queue();
        }
    }

    /// Whether another session's gift waits for the call.
    fn is_delaying_gift(&self) -> bool {
        self.context.get().is_ok_and(tercet::Context::is_delaying_gift)
    }

    /// Returns an operation if the handler must not proceed yet, because too many results wait for its caller. Ask
    /// again after it. The recipient of a gift does not wait for its giver's results.
    fn wait_for_result_memory(&self) -> std::io::Result<Option<Operation>> {
        let (Ok(context), Some(memory)) = (self.context.get(), &self.result_memory) else { return Ok(None) };
        let resumption = memory
            .find_resumption(context.caller())
            .filter(|_| !context.is_delaying_gift() && !context.has_result_reservation());
        let wait = |resumption: CancellationToken| {
            Operation::spawn(async move {
                _ = tokio::time::timeout(GIFT_CHECK_INTERVAL, resumption.cancelled()).await;
                Ok(NONE)
            })
        };
        resumption.map(wait).transpose()
    }

    fn take_arguments(&self) -> Result<ReceivedValue, Error> {
        Ok(ReceivedValue(std::mem::take(&mut self.arguments.get()?.lock())))
    }

    fn record_result(&self, result: &Bound<'_, PyAny>) -> PyResult<()> {
        let record_error = |error: &PyErr| self.record_outcome(Err(RequestError::InvalidResult(error.to_string())));
        let mut result = to_pending_result(result).inspect_err(record_error)?;
        if let (Some(memory), Ok(context)) = (&self.result_memory, self.context.get()) {
            result.charge = memory.charge_result(context.caller(), measure_value(&result.value));
        }
        self.record_outcome(Ok(result));
        Ok(())
    }

    fn reject_arguments(&self, message: String) {
        self.record_outcome(Err(RequestError::InvalidArguments(message)));
    }

    fn record_failure(&self, message: String) {
        self.record_outcome(Err(self.create_failure(message)));
    }

    /// Records that the task was cancelled, which does not end a thread that it has awaited. Call it before the reply.
    fn record_interruption(&self) {
        self.directory_hold.keep_until_exit();
    }

    fn send_reply(&self) {
        self.send_outcome("an interceptor has suppressed the call's exception");
    }
}

/// The caller, metadata, deadline and cancellation state of a call.
#[pyclass(module = "tercet", frozen)]
pub struct Context(pub ProcessLocal<tercet::Context>);

#[pymethods]
impl Context {
    /// The authenticated ID of the calling node.
    #[getter]
    fn caller(&self) -> Result<String, Error> {
        Ok(self.0.get()?.caller().to_string())
    }

    /// The name of the traffic class in which the call runs, such as "default".
    #[getter]
    fn traffic_class(&self) -> Result<&str, Error> {
        Ok(self.0.get()?.traffic_class())
    }

    /// A copy of the metadata that the caller has set.
    #[getter]
    fn metadata(&self) -> Result<BTreeMap<&str, &str>, Error> {
        Ok(self.0.get()?.metadata().iter().collect())
    }

    /// The seconds until the caller stops waiting, or None for a call with streams or without a timeout. A late
    /// `timeout` changes it. The handler is not aborted when it reaches zero.
    #[getter]
    fn time_remaining(&self) -> Result<Option<f64>, Error> {
        Ok(self.0.get()?.deadline().map(|deadline| (deadline - Instant::now()).as_secs_f64()))
    }

    /// Whether the caller has stopped waiting for the result.
    #[getter]
    fn is_cancelled(&self) -> Result<bool, Error> {
        Ok(self.0.get()?.is_cancelled())
    }

    /// Opens a regular file like `ByteStream.from_file`, but waits while the caller's streams hold their share of the
    /// process's file descriptors.
    #[pyo3(signature = (path, *, offset = 0, length = None, immutable = false))]
    fn open_file(
        &self,
        #[pyo3(from_py_with = extract_path)] path: PathBuf,
        offset: u64,
        length: Option<u64>,
        immutable: bool,
    ) -> PyResult<Operation> {
        let (context, options) = (self.0.get()?.clone(), create_file_options(offset, length, immutable));
        Ok(Operation::spawn(async move { ByteStream::from_opened(options.open_for_caller(&context, path).await) })?)
    }

    /// Waits until the node has memory for a result of `byte_count` bytes, and keeps it for this call. The method is then
    /// never suspended, and its result is not discarded. Raises `MemoryError` if the wait ends without that memory.
    fn reserve_result(&self, byte_count: usize) -> PyResult<Operation> {
        let context = self.0.get()?.clone();
        Ok(Operation::spawn(async move {
            context.reserve_result(byte_count).await.map_err(Error::Memory)?;
            Ok(NONE)
        })?)
    }

    /// Waits until `is_cancelled` is true.
    fn cancelled(&self) -> Result<Operation, Error> {
        let context = self.0.get()?.clone();
        Ok(Operation::new(async move {
            context.cancelled().await;
            Ok(NONE)
        }))
    }
}
