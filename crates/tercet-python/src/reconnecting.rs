//! The handle that keeps a reference to a URI current.

use pyo3::prelude::*;

use crate::error::Error;
use crate::fork::ProcessLocal;
use crate::operation::Operation;
use crate::reference::Reference;

/// Keeps a reference to a published object current, across restarts and moves of its host. It never repeats a call.
///
/// It stops connecting when it is garbage collected.
#[pyclass(module = "tercet", frozen)]
pub struct Reconnecting(pub ProcessLocal<tercet::Reconnecting<tercet::Reference>>);

#[pymethods]
impl Reconnecting {
    /// The reference if it is healthy, or else None.
    #[getter]
    fn current(&self) -> Result<Option<Reference>, Error> {
        Ok(self.0.get()?.current().map(Reference::from))
    }

    /// Waits for a healthy reference. After `handoff_timeout`, it fails with the latest `BrokenReferenceError`.
    fn ready(&self) -> PyResult<Operation> {
        let inner = self.0.get()?.clone();
        Ok(Operation::spawn(async move { inner.ready().await.map(Reference::from).map_err(Error::Reference) })?)
    }
}
