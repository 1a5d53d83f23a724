//! Untyped references.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::Poll;
use std::time::Duration;

use tercet_proto::{Gift, GiftClasses, GiftSource, Prerequisite, RacyLazy, ReferenceHandle, ReferenceId};

use crate::attempt::Attempt;
use crate::context::CallLifetime;
use crate::telemetry::observe_handoff;
use crate::{Grant, Metadata, Node, ReferenceError, Remote, Revoker};

/// A reference to an object with any interface. Each generated reference type wraps one.
///
/// Clones share one call order. The reference is released when its last clone is dropped. The trait [`Remote`] has the
/// operations that are common to all references.
///
/// ```
#[doc = include_str!("../tests/doctest-prelude.txt")]
/// let reference: Reference = counter.as_reference().clone();
/// assert_eq!(reference.describe().await?.name, "Counter");
/// assert_eq!(reference.cast::<CounterRef>().add(2).await?, 2);
/// # Ok(()) });
/// ```
#[derive(Clone, derive_more::Debug)]
#[debug("Reference {{ object_id: {:?}, .. }}", self.object_id())]
pub struct Reference {
    handle: Arc<Handle>,
    options: Option<Arc<ReferenceOptions>>,
}

/// What distinguishes one clone of a reference from the others.
#[derive(Clone, Default)]
pub(crate) struct ReferenceOptions {
    pub timeout: Option<Duration>,
    pub parent: Option<CallLifetime>,
    pub attempt: Weak<Attempt>,
    /// Present if it is the pipelined reference of a nested call, or derives from one.
    pub pipeline_failure: Option<crate::prerequisites::PipelineFailure>,
    pub metadata: Metadata,
    /// The arguments that the host of a dynamic call must not ignore.
    pub must_understand: Vec<String>,
    pub grant: Grant,
    /// Present if `grant` names a method that the interface lacks, or the host refuses `classes`.
    pub grant_error: Option<Box<ReferenceError>>,
    pub revokers: Vec<Revoker>,
    pub is_lazy: bool,
    pub classes: Option<Arc<GiftClasses>>,
    pub drain_delay: Option<Arc<DrainDelay>>,
}

/// Until it is dropped, a draining host waits for further calls on the reference, for up to `handoff_timeout`.
pub(crate) struct DrainDelay(Reference);

impl DrainDelay {
    /// Returns a clone of `reference` whose own clones share a delay. A reference can have only one.
    pub(crate) fn attach<R: Remote>(reference: &R) -> R {
        let delay = Self(reference.as_reference().clone());
        delay.set_enabled(true);
        reference.as_reference().with_options(|options| options.drain_delay = Some(Arc::new(delay)))
    }

    fn set_enabled(&self, is_enabled: bool) {
        self.0.node().shared().update(|state| state.endpoint.reference(self.0.id()).set_drain_delay(is_enabled));
    }
}

impl Drop for DrainDelay {
    fn drop(&mut self) {
        self.set_enabled(false);
    }
}

/// Releases `id` on drop.
struct Handle {
    node: Node,
    id: ReferenceId,
    /// Queues the tasks that wait for capacity, so that a change wakes only the first.
    capacity_queue: OnceLock<Box<tokio::sync::Mutex<()>>>,
    was_given: AtomicBool,
    /// Set by the second gift, so that a reference which is given once needs no memory for it.
    gift_source: OnceLock<Option<Arc<GiftSource>>>,
}

impl Reference {
    /// Returns a typed clone. The interface is not checked: a method that the object lacks fails when it is called.
    pub fn cast<R: Remote>(&self) -> R {
        R::from_reference(self.clone())
    }

    /// Takes ownership of one handle to `id`.
    pub(crate) fn new(node: &Node, id: ReferenceId) -> Self {
        let (capacity_queue, was_given, gift_source) = Default::default();
        Self {
            handle: Arc::new(Handle { node: node.clone(), id, capacity_queue, was_given, gift_source }),
            options: None,
        }
    }

    /// Like [`Self::new`], for a lookup or a redemption that the application has begun.
    pub(crate) fn new_observed(node: &Node, id: ReferenceId) -> Self {
        let reference = Self::new(node, id);
        observe_handoff(node.shared(), id, None);
        reference
    }

    pub(crate) fn new_broken(node: &Node, error: ReferenceError) -> Self {
        Self::new(node, node.shared().lock().endpoint.create_broken_reference(error))
    }

    pub(crate) fn node(&self) -> &Node {
        &self.handle.node
    }

    pub(crate) fn id(&self) -> ReferenceId {
        self.handle.id
    }

    /// Reference IDs are local to a node; another node would take this one for a different object.
    pub(crate) fn is_held_by(&self, node: &Node) -> bool {
        Arc::ptr_eq(&self.node().shared().settings, &node.shared().settings)
    }

    pub(crate) fn with_options<R: Remote>(&self, change: impl FnOnce(&mut ReferenceOptions)) -> R {
        let mut options = self.options.clone().unwrap_or_default();
        change(Arc::make_mut(&mut options));
        R::from_reference(Self { handle: self.handle.clone(), options: Some(options) })
    }

    pub(crate) fn with_classes<R: Remote>(&self, change: impl FnOnce(&mut GiftClasses)) -> R {
        let mut classes = self.options().classes.clone().unwrap_or_default();
        change(Arc::make_mut(&mut classes));
        let error = self.inspect(|mut handle| handle.check_classes(&classes)).err().map(Box::new);
        self.with_options(|options| {
            options.classes = Some(classes);
            options.grant_error = options.grant_error.take().or(error);
        })
    }

    #[inline]
    pub(crate) fn options(&self) -> &ReferenceOptions {
        static DEFAULT: RacyLazy<ReferenceOptions> = RacyLazy::new(Default::default);
        self.options.as_deref().unwrap_or(&DEFAULT)
    }

    /// Fails if no gift can be made of this clone.
    pub(crate) fn check_grant(&self) -> Result<(), ReferenceError> {
        if self.list_prerequisites().is_some_and(|prerequisites| prerequisites.iter().any(Prerequisite::is_dropped)) {
            return Err(ReferenceError::CallDropped);
        }
        self.options().grant_error.as_deref().cloned().map_or(Ok(()), Err)
    }

    /// Returns the dropped, pipelined calls of this clone's handler that a gift requires, if there are any.
    #[inline]
    fn list_prerequisites(&self) -> Option<Vec<Prerequisite>> {
        let mut table = self.options().parent.as_ref()?.lock_prerequisites();
        Some(table.start_call(self.node().shared(), self.id()).1).filter(|prerequisites| !prerequisites.is_empty())
    }

    pub(crate) fn to_gift(&self) -> Gift {
        let ReferenceOptions { grant, revokers, is_lazy, classes, .. } = self.options();
        let revokers = revokers.iter().map(|revoker| revoker.0.id).collect();
        let (classes, prerequisites) = (classes.clone(), self.list_prerequisites().map(Box::new));
        Gift { reference: self.id(), grant: grant.clone(), revokers, is_lazy: *is_lazy, classes, prerequisites }
    }

    /// Counts a gift, and returns the source that may be able to make it. It can take the partition's lock.
    pub(crate) fn find_gift_source(&self) -> Option<&Arc<GiftSource>> {
        let Handle { was_given, gift_source, .. } = &*self.handle;
        if gift_source.get().is_none() && !was_given.swap(true, Relaxed) {
            return None;
        }
        gift_source.get_or_init(|| self.inspect(|mut handle| handle.open_gift_source())).as_ref()
    }

    pub(crate) async fn wait_for_capacity(&self) {
        let _first_in_queue = self.handle.capacity_queue.get_or_init(Box::default).lock().await;
        self.wait_until(|mut handle| handle.poll_capacity()).await;
    }

    /// Runs `read` under the partition's lock.
    pub(crate) fn inspect<T>(&self, read: impl FnOnce(ReferenceHandle<'_>) -> T) -> T {
        read(self.node().shared().lock().endpoint.reference(self.id()))
    }

    /// Calls `poll` after each change of this reference until it is ready. The driver is not woken, so `poll` must leave
    /// it no work.
    pub(crate) async fn wait_until<T>(&self, mut poll: impl FnMut(ReferenceHandle<'_>) -> Poll<T>) -> T {
        loop {
            let changed = {
                let (mut state, _) = self.node().shared().lock_and_set_time();
                if let Poll::Ready(output) = poll(state.endpoint.reference(self.id())) {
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
