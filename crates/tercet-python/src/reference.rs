//! References, grants and revocation.

use futures_util::TryFutureExt;
use parking_lot::Mutex;
use pyo3::exceptions::PyAttributeError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use tercet::{Grant, Remote};

use crate::call::RemoteMethod;
use crate::error::{Error, parse_seconds, to_value_error};
use crate::operation::{NONE, Operation};
use crate::value::ReceivedValue;

/// A reference to an object on any node. Passing it in a call is a handoff.
///
/// Every attribute that is not listed here is a remote method. `reference["name"]` is the remote method of any name.
/// The reference is released when it is garbage collected, by `release`, or at the end of a `with` statement.
#[pyclass(module = "tercet", frozen, mapping)]
pub struct Reference {
    inner: Mutex<Option<tercet::Reference>>,
}

impl From<tercet::Reference> for Reference {
    fn from(reference: tercet::Reference) -> Self {
        Self { inner: Mutex::new(Some(reference)) }
    }
}

impl Reference {
    pub fn get_inner(&self) -> Result<tercet::Reference, Error> {
        self.inner.lock().clone().ok_or(Error::Usage("the reference was released"))
    }
}

#[pymethods]
impl Reference {
    /// The identity of the object, equal for all references to it. It can be None until `ready` completes.
    #[getter]
    fn object_id(&self) -> Option<String> {
        Some(self.get_inner().ok()?.object_id()?.to_string())
    }

    /// Waits until the host has confirmed the reference. From then on it does not depend on its giver.
    fn ready(&self) -> PyResult<Operation> {
        let inner = self.get_inner()?;
        Ok(Operation::new(async move { inner.ready().await.map(|()| NONE).map_err(Error::Reference) }))
    }

    /// Waits until the reference breaks, and returns the cause. The operation keeps the reference alive.
    fn closed(&self) -> PyResult<Operation> {
        let inner = self.get_inner()?;
        Ok(Operation::new(async move { Ok(inner.closed().await.to_string()) }))
    }

    /// Waits until the reference has capacity for another call, or is broken.
    fn writable(&self) -> PyResult<Operation> {
        let inner = self.get_inner()?;
        Ok(Operation::new(async move {
            inner.writable().await;
            Ok(NONE)
        }))
    }

    /// Asks the object for its name, documentation and methods.
    fn describe(&self) -> PyResult<Operation> {
        let call = self.get_inner()?.describe();
        Ok(Operation::new(call.map_ok(|description| ReceivedValue::from_data(&description)).map_err(Error::Call)))
    }

    /// Creates a certificate that the node `recipient_id` can redeem once, within `certificate_ttl`.
    fn issue_certificate(&self, recipient_id: &str) -> PyResult<Operation> {
        let (inner, recipient_id) = (self.get_inner()?, recipient_id.parse().map_err(to_value_error)?);
        Ok(Operation::new(async move {
            Ok(inner.issue_certificate(recipient_id).await.map_err(Error::Reference)?.to_string())
        }))
    }

    /// Returns a reference whose gifts allow only `methods`, end after `lifetime` seconds, or cannot be passed on.
    ///
    /// It shares this reference's order, and direct calls on it are not restricted.
    #[pyo3(signature = (*, methods = None, lifetime = None, onward_gifts = true))]
    fn restrict(&self, methods: Option<Vec<String>>, lifetime: Option<f64>, onward_gifts: bool) -> PyResult<Self> {
        let mut grant = if onward_gifts { Grant::new() } else { Grant::new().no_onward_gifts() };
        if let Some(methods) = methods {
            grant = grant.methods(methods);
        }
        if let Some(lifetime) = lifetime {
            grant = grant.lifetime(parse_seconds("lifetime", lifetime)?);
        }
        Ok(self.get_inner()?.restrict(grant).into())
    }

    /// Returns a reference that shares this one's order, and a handle that revokes every gift made through it.
    fn revocable(&self) -> PyResult<(Self, Revoker)> {
        let (reference, revoker) = self.get_inner()?.revocable();
        Ok((reference.into(), Revoker(revoker)))
    }

    /// Releases the reference. Calls that were already made still run.
    fn release(&self) {
        self.inner.lock().take();
    }

    fn __getitem__(this: Py<Self>, name: String) -> RemoteMethod {
        RemoteMethod { target: this, name }
    }

    fn __getattr__(this: Py<Self>, name: String) -> PyResult<RemoteMethod> {
        // Libraries probe for protocols through such names.
        if name.starts_with('_') {
            return Err(PyAttributeError::new_err(format!("'Reference' object has no attribute {name:?}")));
        }
        Ok(Self::__getitem__(this, name))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception_info))]
    fn __exit__(&self, _exception_info: &Bound<'_, PyTuple>) {
        self.release();
    }

    fn __repr__(&self) -> String {
        self.object_id().map_or("Reference(object_id=None)".into(), |id| format!("Reference(object_id='{id}')"))
    }
}

/// Revokes the gifts that were made through the reference that `Reference.revocable` returned.
#[pyclass(module = "tercet", frozen)]
pub struct Revoker(tercet::Revoker);

#[pymethods]
impl Revoker {
    /// Sends the revocation. Once the operation succeeds, no call starts through the gifts or their descendants.
    fn revoke(&self) -> Operation {
        Operation::new(self.0.revoke().map_ok(|()| NONE).map_err(Error::Reference))
    }
}
