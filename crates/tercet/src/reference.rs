//! Untyped references.

use std::fmt;
use std::sync::Arc;
use std::task::Poll;

use tercet_proto::{Endpoint, Gift, ReferenceId};

use crate::revoker::RevokerHandle;
use crate::{Grant, Node, ReferenceError, Remote};

/// A reference to an object with any interface. Each generated reference type wraps one.
///
/// Clones share one call order. The reference is released when its last clone is dropped. The trait [`Remote`] has the
/// operations that are common to all references.
///
/// ```
/// # tercet::__doctest!(|node, counter| {
/// let reference: Reference = counter.as_reference().clone();
/// assert_eq!(reference.describe().await?.name, "Counter");
/// assert_eq!(reference.cast::<CounterRef>().add(2).await?, 2);
/// # });
/// ```
#[derive(Clone)]
pub struct Reference {
    handle: Arc<Handle>,
    restrictions: Option<Arc<Restrictions>>,
}

/// The limits on gifts that are made through a reference.
#[derive(Clone, Default)]
pub(crate) struct Restrictions {
    pub grant: Grant,
    pub revokers: Vec<Arc<RevokerHandle>>,
}

/// Releases `id` on drop.
struct Handle {
    node: Node,
    id: ReferenceId,
}

impl Reference {
    /// Returns a typed clone. The interface is not checked: a method that the object lacks fails when it is called.
    pub fn cast<R: Remote>(&self) -> R {
        R::from_reference(self.clone())
    }

    /// Takes ownership of one handle to `id`.
    pub(crate) fn new(node: &Node, id: ReferenceId) -> Self {
        Self { handle: Arc::new(Handle { node: node.clone(), id }), restrictions: None }
    }

    pub(crate) fn new_broken(node: &Node, error: ReferenceError) -> Self {
        let id = node.shared().lock().endpoint.create_broken_reference(error);
        Self::new(node, id)
    }

    pub(crate) fn node(&self) -> &Node {
        &self.handle.node
    }

    pub(crate) fn id(&self) -> ReferenceId {
        self.handle.id
    }

    /// Reference IDs are local to a node; another node would take this one for a different object.
    pub(crate) fn is_held_by(&self, node: &Node) -> bool {
        Arc::ptr_eq(self.node().shared(), node.shared())
    }

    pub(crate) fn with_restrictions(&self, narrow: impl FnOnce(&mut Restrictions)) -> Self {
        let mut restrictions = self.restrictions.as_deref().cloned().unwrap_or_default();
        narrow(&mut restrictions);
        Self { handle: self.handle.clone(), restrictions: Some(Arc::new(restrictions)) }
    }

    /// Returns the gift that `node` publishes for this reference.
    pub(crate) fn to_publication(&self, node: &Node) -> Result<Gift, ReferenceError> {
        if self.is_held_by(node) { Ok(self.to_gift()) } else { Err(ReferenceError::NotLocal) }
    }

    /// Waits until the host has confirmed a lookup.
    pub(crate) async fn finish_lookup<R: Remote>(self) -> Result<R, ReferenceError> {
        self.ready().await?;
        Ok(R::from_reference(self))
    }

    pub(crate) fn to_gift(&self) -> Gift {
        let Some(restrictions) = &self.restrictions else { return self.id().into() };
        Gift {
            grant: restrictions.grant.clone(),
            revokers: restrictions.revokers.iter().map(|revoker| revoker.id).collect(),
            ..self.id().into()
        }
    }

    /// Calls `poll` after each change of this reference until it is ready.
    pub(crate) async fn wait_until<T>(&self, mut poll: impl FnMut(&mut Endpoint, ReferenceId) -> Poll<T>) -> T {
        loop {
            let changed = {
                let (mut state, _) = self.node().shared().lock_and_set_time();
                if let Poll::Ready(output) = poll(&mut state.endpoint, self.id()) {
                    return output;
                }
                state.waiters.references.entry(self.id()).or_default().clone().notified_owned()
            };
            changed.await;
        }
    }
}

impl Remote for Reference {
    fn from_reference(reference: Reference) -> Self {
        reference
    }

    fn as_reference(&self) -> &Reference {
        self
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Reference").field("object_id", &self.object_id()).finish_non_exhaustive()
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let waiters = self.node.shared().update(|state| {
            state.endpoint.release_reference(self.id);
            state.waiters.references.remove(&self.id)
        });
        // A pipelined reference shares its ID with the call's result, whose waiters must register again.
        if let Some(waiters) = waiters {
            waiters.notify_waiters();
        }
    }
}
