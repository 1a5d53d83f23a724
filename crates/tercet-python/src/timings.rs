//! Where the time of a call, a handoff or a stream went.

use pyo3::exceptions::PyKeyError;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict};
use tercet::TimingPhase;

use crate::error::Error;
use crate::fork::ProcessLocal;

/// The seconds that an operation has spent in each phase, as in `timings["handshake"]`. They add up to `total`.
///
/// The phases are "handshake", "fence", "admission", "network", "queue", "handler", "source", "reader" and "unknown".
#[pyclass(module = "tercet", frozen, mapping)]
pub struct Timings(pub tercet::Timings);

#[pymethods]
impl Timings {
    /// The sum of all phases, in seconds.
    #[getter]
    fn total(&self) -> f64 {
        self.0.total().as_secs_f64()
    }

    /// The seconds of each phase that took any time.
    #[getter]
    fn phases<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        self.0.iter().map(|(phase, duration)| (phase.name(), duration.as_secs_f64())).into_py_dict(py)
    }

    /// The phase that took the most time, or None if `total` is zero.
    #[getter]
    fn longest_phase(&self) -> Option<&'static str> {
        self.0.find_longest().map(TimingPhase::name)
    }

    fn __getitem__(&self, name: &str) -> PyResult<f64> {
        let phase = TimingPhase::ALL.iter().find(|phase| phase.name() == name);
        Ok(self.0.get(*phase.ok_or_else(|| PyKeyError::new_err(name.to_owned()))?).as_secs_f64())
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }

    fn __repr__(&self) -> String {
        format!("<Timings {}>", self.0)
    }
}

/// Reads the timings of one stream, also after the stream was sent, saved or closed.
#[pyclass(module = "tercet", frozen)]
pub struct StreamTracker(ProcessLocal<tercet::StreamTracker>);

impl From<tercet::StreamTracker> for StreamTracker {
    fn from(tracker: tercet::StreamTracker) -> Self {
        Self(ProcessLocal::new(tracker))
    }
}

#[pymethods]
impl StreamTracker {
    /// Where the stream's time went. Until its end, the other end's waits and the network's time are "unknown".
    #[getter]
    fn timings(&self) -> Result<Timings, Error> {
        Ok(Timings(self.0.get()?.timings()))
    }
}
