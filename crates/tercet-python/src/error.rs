//! Conversion of errors to Python exceptions.

use std::fmt::Display;
use std::io;
use std::path::Path;
use std::time::Duration;

use pyo3::exceptions::{PyMemoryError, PyStopAsyncIteration, PyValueError};
use pyo3::import_exception;
use pyo3::prelude::*;
use pyo3::types::{PyTuple, PyType};
use tercet::{CallError, LimitError, ReferenceError};
use tercet_proto::redact_secrets;

import_exception!(tercet, ApplicationError);
import_exception!(tercet, BlobError);
import_exception!(tercet, BlobUnavailableError);
import_exception!(tercet, BrokenReferenceError);
import_exception!(tercet, ForkedProcessError);
import_exception!(tercet, NotExecutedError);
import_exception!(tercet, OutcomeUnknownError);
import_exception!(tercet, StreamError);

/// The failure of an operation. Each wait gets a new exception: a stored one would form a reference cycle through its
/// traceback, which the garbage collector cannot see.
#[derive(Clone)]
pub enum Error {
    Call(CallError),
    Reference(ReferenceError),
    Stream(String),
    Blob(String),
    BlobUnavailable(String),
    File(io::ErrorKind, String),
    Memory(LimitError),
    Usage(&'static str),
    /// The object was created before a fork, and this process is the child.
    Inherited,
    EndOfIteration,
}

impl Error {
    pub fn from_stream(error: io::Error) -> Self {
        Self::Stream(error.to_string())
    }

    pub fn from_file(path: &Path, error: io::Error) -> Self {
        Self::File(error.kind(), format!("{path:?}: {error}"))
    }

    /// For the path of a key or URI, in place of which a program may pass the secret itself.
    pub fn from_secret_file(path: &Path, error: io::Error) -> Self {
        Self::File(error.kind(), redact_secrets(&format!("{path:?}: {error}")))
    }
}

impl From<tercet_blob::BlobError> for Error {
    fn from(error: tercet_blob::BlobError) -> Self {
        use tercet_blob::BlobError::{Call, Io, Reference, Stream};
        match error {
            Io(error) => Self::File(error.kind(), error.to_string()),
            Reference(_) | Call(_) | Stream(_) => Self::BlobUnavailable(error.to_string()),
            error => Self::Blob(error.to_string()),
        }
    }
}

impl From<Error> for PyErr {
    fn from(error: Error) -> Self {
        match error {
            Error::Call(CallError::NotExecuted(reason)) => NotExecutedError::new_err(reason.to_string()),
            Error::Call(CallError::OutcomeUnknown(reason)) => OutcomeUnknownError::new_err(reason.to_string()),
            Error::Reference(error) => BrokenReferenceError::new_err(error.to_string()),
            Error::Stream(message) => StreamError::new_err(message),
            Error::Blob(message) => BlobError::new_err(message),
            Error::BlobUnavailable(message) => BlobUnavailableError::new_err(message),
            Error::File(kind, message) => io::Error::new(kind, message).into(),
            Error::Memory(error) => PyMemoryError::new_err(error.to_string()),
            Error::Usage(message) => to_value_error(message),
            Error::Inherited => ForkedProcessError::new_err(
                "the object belongs to the parent process; a forked child must start its own Node",
            ),
            Error::EndOfIteration => PyStopAsyncIteration::new_err(()),
        }
    }
}

/// Creates an instance without `__init__`, in whose bytecode a signal handler could raise another exception.
pub fn allocate_instance<'py>(
    class: Bound<'py, PyType>,
    arguments: impl IntoIterator<Item = Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    let arguments: Vec<_> = std::iter::once(class.clone().into_any()).chain(arguments).collect();
    class.call_method1("__new__", PyTuple::new(class.py(), arguments)?)
}

pub fn create_application_error(value: Bound<'_, PyAny>) -> PyResult<PyErr> {
    let exception = allocate_instance(value.py().get_type::<ApplicationError>(), [value.clone()])?;
    exception.setattr("value", value)?;
    Ok(PyErr::from_value(exception))
}

/// Returns an equal exception, so that the stored `error` gets no traceback. See [`Error`].
pub fn copy_exception(py: Python<'_>, error: &PyErr) -> PyErr {
    let copy = || {
        let exception =
            allocate_instance(error.get_type(py), error.value(py).getattr("args")?.cast_into::<PyTuple>()?)?;
        exception.setattr("__dict__", error.value(py).getattr("__dict__")?.call_method0("copy")?)?;
        Ok(PyErr::from_value(exception))
    };
    copy().unwrap_or_else(|error| error)
}

pub fn to_value_error(error: impl Display) -> PyErr {
    PyValueError::new_err(error.to_string())
}

pub fn parse_seconds(parameter: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|_| to_value_error(format!("{parameter} must be a finite, non-negative number, got {seconds}")))
}

/// Infinity means no timeout.
pub fn parse_timeout(parameter: &str, seconds: f64) -> PyResult<Duration> {
    if seconds == f64::INFINITY { Ok(Duration::MAX) } else { parse_seconds(parameter, seconds) }
}
