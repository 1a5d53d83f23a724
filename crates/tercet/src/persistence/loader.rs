//! Calls the application's loader, for the program and for holders that restore their references.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use scopeguard::ScopeGuard;
use tercet_proto::log_limited;
use tokio::sync::OwnedSemaphorePermit;

use super::Persistence;
use super::instances::{Claim, LoadResult, Lookup, find_hosted_object};
use crate::driver::WorkGuard;
use crate::object::convert_panic;
use crate::platform::BoxFuture;
use crate::{Node, ObjectKey, Reference, ReferenceError, Remote, SessionError};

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
        let cause = match AssertUnwindSafe(async { self.0(node.clone(), key.clone()).await }).catch_unwind().await {
            Ok(Ok(object)) => return object.ok_or(ReferenceError::ObjectNotFound),
            Ok(Err(cause)) => cause,
            Err(payload) => convert_panic(payload).to_string(),
        };
        Err(report_failure(node, key, cause))
    }
}

fn report_failure(node: &Node, key: &ObjectKey, cause: String) -> ReferenceError {
    node.shared().write_log(|| log_limited!(WARN, ?key, cause, "cannot load a persistent object"));
    ReferenceError::LoadFailed(cause)
}

impl Persistence {
    /// Only the loads for returning holders have a `permit`, so that a loader can load other objects.
    pub(super) async fn load_object(
        self: &Arc<Self>,
        node: &Node,
        key: &ObjectKey,
        mut permit: Option<OwnedSemaphorePermit>,
    ) -> Result<Reference, ReferenceError> {
        let (is_limited, mut _loaded_object) = (permit.is_some(), None);
        loop {
            let resources = self.get_resources()?;
            let result = match self.instances.find_instance(node, key)? {
                Lookup::Loaded(reference) => return Ok(reference),
                Lookup::Loading(result) => result,
                Lookup::Unloading(released) => {
                    drop((resources, permit.take()));
                    self.wait_for_key(node, key, released.cancelled()).await?;
                    continue;
                }
                Lookup::Absent if is_limited && permit.is_none() => {
                    drop(resources);
                    permit = Some(self.restorations.acquire_permit().await);
                    continue;
                }
                Lookup::Absent => {
                    let loader = resources.loader.clone().ok_or_else(|| match is_limited {
                        // The application may still host the key.
                        true => report_failure(node, key, "it is not hosted, and the node has no object_loader".into()),
                        false => ReferenceError::ObjectNotFound,
                    })?;
                    let result = Arc::default();
                    let Some(claim) = self.instances.start_load(key, &resources.directory, &result) else { continue };
                    // The load continues if this future is dropped or times out, since only its end frees the key.
                    let _work = node.shared().running_work.register_work(false);
                    let load = Load { node: node.clone(), key: key.clone(), claim, _permit: permit.take(), _work };
                    node.shared().runtime.spawn(load.run(self.clone(), loader, result.clone()));
                    result
                }
            };
            drop((resources, permit.take()));
            _loaded_object = self.wait_for_key(node, key, result.wait()).await?.clone()?;
        }
    }

    /// Awaits the `end` of a load or a destructor, for up to `call_timeout`.
    async fn wait_for_key<F: Future>(&self, node: &Node, key: &ObjectKey, end: F) -> Result<F::Output, ReferenceError> {
        let timeout = node.config().call_timeout;
        let result = self.closed.run_until_cancelled(tokio::time::timeout(timeout, end)).await;
        result.ok_or(ReferenceError::Session(SessionError::LocalShutdown))?.map_err(|_| {
            let cause = format!("the object's loader or destructor still runs after call_timeout = {timeout:?}");
            report_failure(node, key, cause)
        })
    }
}

struct Load {
    node: Node,
    key: ObjectKey,
    claim: Claim,
    _permit: Option<OwnedSemaphorePermit>,
    _work: WorkGuard,
}

impl Load {
    async fn run(self, persistence: Arc<Persistence>, loader: ObjectLoader, result: Arc<LoadResult>) {
        let Self { node, key, claim, _permit, _work } = self;
        // If the runtime drops the loader, a blocking job or a thread that it awaited may still run.
        let mut claim = scopeguard::guard(Some(claim), std::mem::forget);
        let installed = async {
            let object = loader.load_object(&node, &key).await?;
            let hosted = find_hosted_object(&node, &object).map_err(|error| match error {
                ReferenceError::Restricted => report_failure(&node, &key, error.to_string()),
                error => error,
            })?;
            // The loader's calls are part of the load, and every later reference must follow them.
            if object.may_follow_calls() {
                let barrier = object.with_timeout(Duration::MAX).describe().await;
                // Those that a shutdown has interrupted must keep the directory locked.
                if barrier.is_err() && node.supervisor().is_stopping() {
                    claim.take().into_iter().for_each(|claim| hosted.attach_claim(claim));
                }
            }
            persistence.instances.install(&node, &key, &persistence.get_resources()?.directory, true, hosted)
        };
        let installed = installed.await;
        drop(ScopeGuard::into_inner(claim));
        _ = result.set(installed);
    }
}
