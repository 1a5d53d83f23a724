//! References, grants and revocation.

use std::collections::BTreeMap;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use pyo3::exceptions::PyAttributeError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use tercet::{Grant, ReferenceState, Remote};

use crate::call::{Call, RemoteMethod};
use crate::error::{Error, parse_seconds, parse_timeout, to_value_error};
use crate::fork::{ProcessLocal, Slot};
use crate::operation::{NONE, Operation};
use crate::poll_slot::PollSlot;
use crate::request::Context;
use crate::time_slice::yield_if_due;
use crate::timings::Timings;

const STATE_NAMES: [&str; 7] = ["pending", "healthy", "suspect", "restoring", "draining", "failed", "broken"];

pub type Metadata = BTreeMap<String, String>;

/// A reference to an object on any node. Passing it in a call is a handoff.
///
/// Every attribute that is not listed here is a remote method. `reference["name"]` is the remote method of any name.
/// The reference is released when it is garbage collected, by `release`, or at the end of a `with` statement.
#[pyclass(module = "tercet", frozen, mapping)]
pub struct Reference {
    inner: Slot<tercet::Reference>,
    /// Kept outside `inner`, so that interceptors can read and change it.
    pub metadata: Metadata,
}

impl From<tercet::Reference> for Reference {
    fn from(reference: tercet::Reference) -> Self {
        Self { inner: Slot::new(reference), metadata: Metadata::new() }
    }
}

impl Reference {
    pub fn clone_inner(&self) -> Result<tercet::Reference, Error> {
        self.inner.lock()?.clone().ok_or(Error::Usage("the reference was released"))
    }

    fn wrap_clone(&self, clone: tercet::Reference) -> Self {
        Self { inner: Slot::new(clone), metadata: self.metadata.clone() }
    }
}

fn to_state_name(state: &ReferenceState) -> &'static str {
    let [pending, healthy, suspect, restoring, draining, failed, broken] = STATE_NAMES;
    match state {
        ReferenceState::Healthy => healthy,
        ReferenceState::Suspect => suspect,
        ReferenceState::Restoring => restoring,
        ReferenceState::Draining => draining,
        ReferenceState::Failed(_) => failed,
        ReferenceState::Broken(_) => broken,
        _ => pending,
    }
}

#[pymethods]
impl Reference {
    /// The identity of the object, equal for all references to it. It can be None until `ready` completes.
    #[getter]
    fn object_id(&self) -> Option<String> {
        Some(self.clone_inner().ok()?.object_id()?.to_string())
    }

    /// "pending", "healthy", "suspect", "restoring", "draining", "failed" (it never worked) or "broken". It sends nothing.
    #[getter]
    fn reference_state(&self) -> Result<&'static str, Error> {
        Ok(to_state_name(&self.clone_inner()?.state()))
    }

    /// Where the time of the handoff or the lookup went, until the giver's earlier calls had run. It sends nothing.
    #[getter]
    fn handoff_timings(&self) -> Result<Timings, Error> {
        Ok(Timings(self.clone_inner()?.handoff_timings()))
    }

    /// Waits until `reference_state` is one of `states`, "failed" or "broken", and returns it.
    #[pyo3(signature = (*states))]
    fn wait_for_reference_state(&self, states: Vec<String>) -> PyResult<Operation> {
        if let Some(state) = states.iter().find(|state| !STATE_NAMES.contains(&state.as_str())) {
            return Err(to_value_error(format!("state must be one of {STATE_NAMES:?}, got {state:?}")));
        }
        let inner = self.clone_inner()?;
        let is_expected = move |state: &ReferenceState| states.iter().any(|name| name == to_state_name(state));
        Ok(Operation::new(async move { Ok(to_state_name(&inner.wait_for_state(is_expected).await)) }))
    }

    /// Returns a reference that shares this one's order, and has further options.
    ///
    /// Its calls have `timeout` seconds (`math.inf` for none), `metadata`, and the deadline and cancellation of a
    /// handler's `context`. With `lazy`, recipients redeem its gifts on first use.
    #[pyo3(signature = (*, timeout = None, metadata = None, context = None, lazy = false))]
    fn with_options(
        &self,
        timeout: Option<f64>,
        metadata: Option<Metadata>,
        context: Option<&Context>,
        lazy: bool,
    ) -> PyResult<Self> {
        let mut inner = self.clone_inner()?;
        if let Some(timeout) = timeout {
            inner = inner.with_timeout(parse_timeout("timeout", timeout)?);
        }
        if let Some(context) = context {
            inner = inner.with_context(context.0.get()?);
        }
        let mut reference = self.wrap_clone(if lazy { inner.lazy() } else { inner });
        reference.metadata.extend(metadata.unwrap_or_default());
        Ok(reference)
    }

    /// Waits until the host has confirmed the reference. From then on it does not depend on its giver.
    fn ready(&self) -> PyResult<Operation> {
        let inner = self.clone_inner()?;
        Ok(Operation::new(async move { inner.ready().await.map(|()| NONE).map_err(Error::Reference) }))
    }

    /// Waits until the reference breaks, and returns the cause. The operation keeps the reference alive.
    fn closed(&self) -> PyResult<Operation> {
        let inner = self.clone_inner()?;
        Ok(Operation::new(async move { Ok(inner.closed().await.to_string()) }))
    }

    /// Waits until the reference has capacity for another call, or is broken.
    fn writable(&self, py: Python<'_>) -> PyResult<Operation> {
        // A wait has a position in the reference's queue of waiters, which it must leave when nobody polls it.
        let (inner, wait) = (self.clone_inner()?, PollSlot::<BoxFuture<'static, _>>::new(None));
        let outcome = wait.clone().poll_value(move |wait, context| {
            let inner = inner.clone();
            let wait = wait.get_or_insert_with(|| async move { inner.writable().await }.boxed());
            wait.poll_unpin(context).map(|()| Ok(NONE))
        });
        Ok(Operation::new(yield_if_due(py)?.then(|()| outcome)).on_cancellation(move || wait.clear()))
    }

    /// Asks the object for its name, documentation and methods.
    fn describe(this: Py<Self>, py: Python<'_>) -> PyResult<Py<Call>> {
        Self::__getitem__(this, "$describe".into()).__call__(&PyTuple::empty(py), None)
    }

    /// Creates a certificate that the node `recipient_id` can redeem once, within `certificate_ttl`.
    fn issue_certificate(&self, recipient_id: &str) -> PyResult<Operation> {
        let (inner, recipient_id) = (self.clone_inner()?, recipient_id.parse().map_err(to_value_error)?);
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
        Ok(self.wrap_clone(self.clone_inner()?.restrict(grant)))
    }

    /// Returns a reference that shares this one's order, and whose gifts have the host's traffic class `name`.
    ///
    /// Only the host can select a class, and the holders of a publication that allows it.
    fn select_class(&self, name: &str) -> Result<Self, Error> {
        Ok(self.wrap_clone(self.clone_inner()?.select_class(name)))
    }

    /// Returns a reference to a local object whose holders may select the traffic classes `names` for their gifts.
    fn allow_classes(&self, names: Vec<String>) -> Result<Self, Error> {
        Ok(self.wrap_clone(self.clone_inner()?.allow_classes(names)))
    }

    /// Returns a reference that shares this one's order, and a handle that revokes every gift made through it.
    fn revocable(&self) -> PyResult<(Self, Revoker)> {
        let (reference, revoker) = self.clone_inner()?.revocable();
        Ok((self.wrap_clone(reference), Revoker(ProcessLocal::new(revoker))))
    }

    /// Releases the reference. Calls that were already made still run.
    fn release(&self) {
        self.inner.clear();
    }

    fn __getitem__(this: Py<Self>, name: String) -> RemoteMethod {
        RemoteMethod { target: this, name, must_understand: Vec::new() }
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
pub struct Revoker(ProcessLocal<tercet::Revoker>);

#[pymethods]
impl Revoker {
    /// Sends the revocation. Once the operation succeeds, no call starts through the gifts or their descendants.
    fn revoke(&self) -> Result<Operation, Error> {
        Ok(Operation::new(self.0.get()?.revoke().map_ok(|()| NONE).map_err(Error::Reference)))
    }
}
