//! Outgoing calls.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use tercet::{CallError, Remote, UnknownReason, Value};

use crate::error::{Error, parse_timeout};
use crate::exit::call_python;
use crate::fork::LazyImport;
use crate::operation::Operation;
use crate::poll_slot::PollSlot;
use crate::received_value::ReceivedValue;
use crate::reference::{Metadata, Reference};
use crate::timings::Timings;
use crate::value::to_value;

static INTERCEPTS_CALLS: AtomicBool = AtomicBool::new(false);

/// Returns `metadata` as the interceptors leave it for a call of `method`.
pub fn intercept_call(py: Python<'_>, method: &str, metadata: Metadata) -> PyResult<Metadata> {
    static INTERCEPT_CALL: LazyImport = LazyImport::new();
    if !INTERCEPTS_CALLS.load(Ordering::Relaxed) {
        return Ok(metadata);
    }
    call_python(INTERCEPT_CALL.import(py, "tercet._interceptors", "intercept_call")?, (method, metadata))?.extract()
}

/// Makes every later call pass through `tercet._interceptors.intercept_call`.
#[pyfunction]
pub fn enable_call_interception() {
    INTERCEPTS_CALLS.store(true, Ordering::Relaxed);
}

/// A method of a remote object, as in `shard.reserve`. Its arguments are passed by keyword.
#[pyclass(module = "tercet", frozen)]
pub struct RemoteMethod {
    pub target: Py<Reference>,
    pub name: String,
    pub must_understand: Vec<String>,
}

#[pymethods]
impl RemoteMethod {
    #[pyo3(signature = (*positional, **arguments))]
    pub fn __call__(
        &self,
        positional: &Bound<'_, PyTuple>,
        arguments: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<Py<Call>> {
        let target = self.prepare_target(positional.py())?;
        Call::create(
            positional.py(),
            &self.name,
            target.call_dynamic(&self.name, self.convert_arguments(positional, arguments)?),
        )
    }

    /// Calls a method that returns a reference. Returns the call and that reference, which is usable at once.
    #[pyo3(signature = (*positional, **arguments), text_signature = "($self, /, **arguments)")]
    fn pipeline(
        &self,
        positional: &Bound<'_, PyTuple>,
        arguments: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<(Py<Call>, Reference)> {
        let target = self.prepare_target(positional.py())?;
        let (call, result) = target.call_dynamic_pipelined(&self.name, self.convert_arguments(positional, arguments)?);
        Ok((Call::create(positional.py(), &self.name, call)?, result.into()))
    }

    /// Returns the same method, whose calls are not executed by a host that lacks one of the parameters `names`.
    /// A call in which those arguments are absent or None is not affected.
    #[pyo3(signature = (*names))]
    fn must_understand(&self, py: Python<'_>, mut names: Vec<String>) -> Self {
        names.extend_from_slice(&self.must_understand);
        Self { target: self.target.clone_ref(py), name: self.name.clone(), must_understand: names }
    }
}

impl RemoteMethod {
    /// Returns the reference, with the metadata of a new call.
    fn prepare_target(&self, py: Python<'_>) -> PyResult<tercet::Reference> {
        let mut target = self.target.get().clone_inner()?;
        if !self.must_understand.is_empty() {
            target = target.with_must_understand(&self.must_understand);
        }
        let metadata = intercept_call(py, &self.name, self.target.get().metadata.clone())?;
        Ok(metadata.into_iter().fold(target, |target, (key, value)| target.with_metadata(key, value)))
    }

    fn convert_arguments(
        &self,
        positional: &Bound<'_, PyTuple>,
        arguments: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<Value> {
        if !positional.is_empty() {
            let name = &self.name;
            return Err(PyTypeError::new_err(format!(
                "pass remote arguments by keyword, as in {name}(parameter=value)"
            )));
        }
        arguments.map_or(Ok(Value::Map(Vec::new())), |arguments| to_value(arguments))
    }
}

/// A call in progress. It took its position in the order of its reference when the method was called.
///
/// Waiting raises `NotExecutedError` or `OutcomeUnknownError` if there is no result.
#[pyclass(module = "tercet", frozen, extends = Operation)]
pub struct Call {
    /// `None` after `detach`.
    inner: PollSlot<tercet::Call<Value>>,
    timings: Arc<OnceLock<tercet::Timings>>,
}

impl Call {
    fn create(py: Python<'_>, method: &str, call: tercet::Call<Value>) -> PyResult<Py<Self>> {
        let inner = PollSlot::<tercet::Call<Value>>::new(call);
        let this = Self { inner: inner.clone(), timings: Arc::default() };
        let timings = this.timings.clone();
        let outcome = inner.clone().poll_value(move |call, context| match call {
            Some(call) => call.poll_timed(context).map(|(result, call_timings)| {
                timings.get_or_init(|| call_timings);
                result.map(CallResult).map_err(Error::Call)
            }),
            None => Poll::Ready(Err(Error::Usage("the call was detached, so its outcome is not available"))),
        });
        let mut operation = Operation::new(outcome).on_cancellation(move || {
            if let Ok(Some(call)) = inner.lock().as_deref_mut() {
                call.abandon_wait();
            }
            // The poll of another task that still waits reverses that.
            inner.wake_waiters();
        });
        if INTERCEPTS_CALLS.load(Ordering::Relaxed) {
            let (method, timings) = (method.to_owned(), this.timings.clone());
            operation = operation.on_completion(move |py| {
                static REPORT_CALL: LazyImport = LazyImport::new();
                let Some(&timings) = timings.get() else { return Ok(()) };
                let report_call = REPORT_CALL.import(py, "tercet._interceptors", "report_call")?;
                call_python(report_call, (&method, Timings(timings))).map(drop)
            });
        }
        Py::new(py, PyClassInitializer::from(operation).add_subclass(this))
    }
}

/// The result of a method that ran. If it has no Python form, the call fails as it does for a Rust caller.
struct CallResult(Value);

impl<'py> IntoPyObject<'py> for CallResult {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = Error;

    fn into_pyobject(self, py: Python<'py>) -> Result<Self::Output, Error> {
        let to_call_error = |error: PyErr| CallError::OutcomeUnknown(UnknownReason::InvalidResult(error.to_string()));
        ReceivedValue(self.0).into_pyobject(py).map_err(|error| Error::Call(to_call_error(error)))
    }
}

#[pymethods]
impl Call {
    /// Replaces the node's `call_timeout` for this call, and returns the call. `math.inf` means no timeout.
    fn timeout(this: Bound<'_, Self>, seconds: f64) -> PyResult<Bound<'_, Self>> {
        let timeout = parse_timeout("seconds", seconds)?;
        let mut inner = this.get().inner.lock()?;
        *inner = inner.take().map(|call| call.timeout(timeout));
        drop(inner);
        Ok(this)
    }

    /// Where the call's time went. It is None until a wait for the call has returned its result or raised its error.
    #[getter]
    fn timings(&self) -> Option<Timings> {
        self.timings.get().copied().map(Timings)
    }

    /// Lets the call proceed and discards its outcome. Raises `NotExecutedError` if it was refused at once.
    fn detach(&self) -> Result<(), Error> {
        self.inner.take()?.map_or(Ok(()), tercet::Call::detach).map_err(Error::Call)
    }

    /// Signals the handler through its `Context`. Unless the call has ended, its outcome becomes unknown.
    fn cancel(&self) {
        if let Ok(Some(call)) = self.inner.lock().as_deref() {
            call.cancel();
        }
    }
}
