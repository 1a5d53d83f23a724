//! Untyped references.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use tercet_proto::{Endpoint, Gift, ReferenceId};

use crate::context::CallLifetime;
use crate::revoker::RevokerHandle;
use crate::summary::InterfaceSummary;
use crate::{Certificate, Grant, Metadata, Node, NodeId, ReferenceError, Remote};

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
    options: Option<Arc<ReferenceOptions>>,
}

/// What distinguishes one clone of a reference from the others.
#[derive(Clone, Default)]
pub(crate) struct ReferenceOptions {
    pub calls: CallOptions,
    pub gifts: GiftOptions,
}

#[derive(Clone, Default)]
pub(crate) struct CallOptions {
    pub timeout: Option<Duration>,
    pub parent: Option<CallLifetime>,
    pub metadata: Metadata,
}

#[derive(Clone, Default)]
pub(crate) struct GiftOptions {
    pub grant: Grant,
    /// Present if `grant` names a method that the interface lacks.
    pub grant_error: Option<Box<ReferenceError>>,
    pub revokers: Vec<Arc<RevokerHandle>>,
    pub is_lazy: bool,
}

/// Releases `id` on drop.
struct Handle {
    node: Node,
    id: ReferenceId,
    /// Queues the tasks that wait for capacity, so that a change wakes only the first.
    capacity_queue: OnceLock<Box<tokio::sync::Mutex<()>>>,
}

impl Reference {
    /// Returns a typed clone. The interface is not checked: a method that the object lacks fails when it is called.
    pub fn cast<R: Remote>(&self) -> R {
        R::from_reference(self.clone())
    }

    /// Takes ownership of one handle to `id`.
    pub(crate) fn new(node: &Node, id: ReferenceId) -> Self {
        Self { handle: Arc::new(Handle { node: node.clone(), id, capacity_queue: OnceLock::new() }), options: None }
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
        self.node().is_same_node(node)
    }

    /// Replaces a reference of another partition by one that stands for its gift in one message of `sender`.
    pub(crate) fn lend_to(&mut self, sender: &Node, find_recipient: impl FnOnce() -> Option<NodeId>) {
        if !Arc::ptr_eq(self.node().shared(), sender.shared()) {
            let recipient = find_recipient();
            let gift = self.node().shared().update(|state| match recipient {
                Some(recipient) => state.endpoint.lend_gift_to(self.to_gift(), recipient),
                None => state.endpoint.lend_gift(self.to_gift()),
            });
            let id = sender.shared().lock().endpoint.adopt_gift(gift);
            *self = Self::new(sender, id);
        }
    }

    pub(crate) fn with_options<R: Remote>(&self, change: impl FnOnce(&mut ReferenceOptions)) -> R {
        let mut options = self.options.clone().unwrap_or_default();
        change(Arc::make_mut(&mut options));
        R::from_reference(Self { handle: self.handle.clone(), options: Some(options) })
    }

    #[inline]
    pub(crate) fn call_options(&self) -> &CallOptions {
        static DEFAULT: CallOptions = CallOptions { timeout: None, parent: None, metadata: Metadata::new() };
        self.options.as_ref().map_or(&DEFAULT, |options| &options.calls)
    }

    /// Fails if no gift can be made of this clone.
    pub(crate) fn check_grant(&self) -> Result<(), ReferenceError> {
        self.options.as_ref().and_then(|options| options.gifts.grant_error.as_deref().cloned()).map_or(Ok(()), Err)
    }

    pub(crate) fn to_gift(&self) -> Gift {
        let Some(options) = &self.options else { return self.id().into() };
        let GiftOptions { grant, revokers, is_lazy, .. } = &options.gifts;
        let revokers = revokers.iter().map(|revoker| revoker.id).collect();
        Gift { reference: self.id(), grant: grant.clone(), revokers, is_lazy: *is_lazy }
    }

    /// Returns the gift that `node` publishes for this reference.
    pub(crate) fn to_publication(&self, node: &Node) -> Result<Gift, ReferenceError> {
        self.check_grant()?;
        if self.is_held_by(node) { Ok(self.to_gift()) } else { Err(ReferenceError::NotLocal) }
    }

    /// Waits until the host has confirmed a lookup, and checks the object's interface.
    pub(crate) async fn finish_lookup<R: Remote>(self) -> Result<R, ReferenceError> {
        self.ready().await?;
        if let Some(actual) = self.node().shared().lock().endpoint.reference(self.id()).interface() {
            InterfaceSummary(R::__SUMMARY).check_compatibility(InterfaceSummary(actual))?;
        }
        Ok(R::from_reference(self))
    }

    /// Starts the handoff of a lazy gift.
    pub(crate) fn activate(&self) {
        let shared = self.node().shared();
        if shared.lock().endpoint.reference(self.id()).poll_ready().is_pending() {
            shared.update(|state| state.endpoint.reference(self.id()).activate());
        }
    }

    pub(crate) async fn wait_for_capacity(&self) {
        let _first_in_queue = self.handle.capacity_queue.get_or_init(Box::default).lock().await;
        self.wait_until(|endpoint, id| endpoint.reference(id).poll_capacity()).await;
    }

    /// Computes a certificate for `gift` once this reference is confirmed.
    pub(crate) async fn issue_gift(&self, gift: &Gift, recipient: NodeId) -> Result<Certificate, ReferenceError> {
        self.ready().await?;
        match self.node().shared().update(|state| state.endpoint.issue_certificate(gift, recipient)) {
            Poll::Ready(result) => result,
            Poll::Pending => unreachable!("a confirmed reference does not become pending"),
        }
    }

    /// Calls `poll` after each change of this reference until it is ready. The driver is not woken, so `poll` must leave
    /// it no work.
    pub(crate) async fn wait_until<T>(&self, mut poll: impl FnMut(&mut Endpoint, ReferenceId) -> Poll<T>) -> T {
        loop {
            let changed = {
                let (mut state, _) = self.node().shared().lock_and_set_time();
                if let Poll::Ready(output) = poll(&mut state.endpoint, self.id()) {
                    return output;
                }
                state.reference_waiters.entry(self.id()).or_default().clone().notified_owned()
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
            state.endpoint.reference(self.id).release();
            state.reference_waiters.remove(&self.id)
        });
        // A pipelined reference shares its ID with the call's result, whose waiters must register again.
        if let Some(waiters) = waiters {
            waiters.notify_waiters();
        }
    }
}
