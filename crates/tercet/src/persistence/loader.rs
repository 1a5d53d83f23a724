//! Calls the application's loader, for the program and for holders that restore their references.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures_util::FutureExt;
use tercet_proto::{RestoreRequest, log_limited};
use tokio::sync::OwnedSemaphorePermit;

use super::Persistence;
use super::instances::{Claim, LoadResult, Lookup, find_hosted_object};
use crate::object::convert_panic;
use crate::platform::BoxFuture;
use crate::{Node, NodeId, ObjectKey, Reference, ReferenceError, Remote, SessionError};

type LoadFunction = dyn Fn(Node, ObjectKey) -> BoxFuture<Result<Option<Reference>, String>> + Send + Sync;

#[derive(Clone)]
pub(crate) struct ObjectLoader(Arc<LoadFunction>);

impl ObjectLoader {
    pub fn new<F, R, E>(load: impl Fn(Node, ObjectKey) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Option<R>, E>> + Send + 'static,
        R: Remote,
        E: Display,
    {
        Self(Arc::new(move |node, key| {
            let convert = |result: Result<Option<R>, E>| match result {
                Ok(object) => Ok(object.map(|object| object.as_reference().clone())),
                Err(error) => Err(format!("{error:#}")),
            };
            Box::pin(load(node, key).map(convert))
        }))
    }

    async fn load_object(&self, node: &Node, key: &ObjectKey) -> Result<Reference, ReferenceError> {
        let timeout = node.config().call_timeout;
        let load = AssertUnwindSafe(async { self.0(node.clone(), key.clone()).await }).catch_unwind();
        let cause = match tokio::time::timeout(timeout, load).await {
            Ok(Ok(Ok(object))) => return object.ok_or(ReferenceError::ObjectNotFound),
            Ok(Ok(Err(cause))) => cause,
            Ok(Err(payload)) => convert_panic(payload).to_string(),
            Err(_) => format!("the object loader did not return within call_timeout = {timeout:?}"),
        };
        node.shared().write_log(|| log_limited!(WARN, ?key, cause, "cannot load a persistent object"));
        Err(ReferenceError::LoadFailed(cause))
    }
}

/// Answers a holder's valid token.
pub(crate) async fn restore_reference(node: Node, request: Box<RestoreRequest>) {
    let Ok(persistence) = node.get_persistence() else { return };
    let result = persistence.load_object(&node, &request.object_key, Some(request.get_holder())).await;
    let id = result.as_ref().map(Reference::id).map_err(Clone::clone);
    node.shared().update(|state| state.endpoint.finish_restoration(*request, id));
}

impl Persistence {
    /// Only the loads for a `holder` are limited, so that a loader can load other objects.
    pub(super) async fn load_object(
        self: &Arc<Self>,
        node: &Node,
        key: &ObjectKey,
        holder: Option<NodeId>,
    ) -> Result<Reference, ReferenceError> {
        let (mut permit, mut _loaded_object) = (None, None);
        loop {
            let resources = self.get_resources()?;
            let result = match self.instances.find_instance(node, key)? {
                Lookup::Loaded(reference) => return Ok(reference),
                Lookup::Loading(result) => result,
                Lookup::Unloading(released) => {
                    drop(resources);
                    released.cancelled().await;
                    continue;
                }
                Lookup::Absent if let (Some(holder), None) = (holder, &permit) => {
                    drop(resources);
                    permit = Some(self.load_permits.acquire(holder).await);
                    continue;
                }
                Lookup::Absent => {
                    let loader = resources.loader.clone().ok_or(ReferenceError::ObjectNotFound)?;
                    let mut claim = self.instances.create_claim(key.clone(), resources.directory.clone());
                    let result = Arc::default();
                    if !self.instances.start_load(&mut claim, &result) {
                        continue;
                    }
                    // The load continues if this future is dropped, since others may wait for it.
                    let load = Load { node: node.clone(), key: key.clone(), claim, _permit: permit.take() };
                    node.shared().runtime.spawn(load.run(self.clone(), loader, result.clone()));
                    result
                }
            };
            drop((resources, permit.take()));
            let result = self.closed.run_until_cancelled(result.wait()).await.cloned();
            _loaded_object = result.unwrap_or(Ok(None))?;
        }
    }
}

struct Load {
    node: Node,
    key: ObjectKey,
    claim: Claim,
    _permit: Option<OwnedSemaphorePermit>,
}

impl Load {
    async fn run(self, persistence: Arc<Persistence>, loader: ObjectLoader, result: Arc<LoadResult>) {
        let Self { node, key, claim, _permit } = self;
        let loaded = persistence.closed.run_until_cancelled(loader.load_object(&node, &key)).await;
        let installed = loaded
            .unwrap_or(Err(ReferenceError::Session(SessionError::LocalShutdown)))
            .and_then(|object| persistence.instances.try_install(&node, claim, find_hosted_object(&node, &object)?));
        _ = result.set(installed);
    }
}
