//! What a handler knows about its call.

use std::sync::{Arc, Weak};
use std::task::{self, Poll, ready};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use parking_lot::{Mutex, MutexGuard};
use slab::Slab;
use tercet_proto::{CallHandle, CallId, RequestId, Time};
use tokio::sync::watch;
use tokio_stream::wrappers::WatchStream;

use crate::prerequisites::PrerequisiteTable;
use crate::shared::Shared;
use crate::{LimitError, Metadata, Node, NodeId, RequestError};

/// The caller, metadata, deadline and cancellation state of a call.
///
/// A method receives it by declaring it as the first parameter after `&self`. Callers do not pass it.
///
/// ```
/// use tercet::Context;
///
/// #[tercet::interface]
/// trait Greeter {
///     async fn greet(&self, context: Context) -> String;
/// }
///
/// struct Server;
///
/// impl Greeter for Server {
///     async fn greet(&self, context: Context) -> String {
///         format!("Hello, {}", context.caller())
///     }
/// }
/// ```
#[derive(Clone, Debug)]
pub struct Context {
    pub(crate) node: Node,
    pub(crate) request_id: RequestId,
    pub(crate) caller: NodeId,
    pub(crate) class: tercet_proto::ClassId,
    pub(crate) metadata: Metadata,
    pub(crate) lifetime: CallLifetime,
}

impl Context {
    /// Returns the authenticated ID of the calling node.
    pub fn caller(&self) -> NodeId {
        self.caller
    }

    /// Returns the name of the [traffic class](crate::Remote::select_class) in which the call runs, such as `default`.
    pub fn traffic_class(&self) -> &str {
        self.node.shared().settings.classes.get_name(self.class)
    }

    /// Returns the metadata that the caller and the interceptors have set.
    pub fn metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// Returns when the caller will stop waiting. The handler is not aborted then.
    ///
    /// It is `None` for a call with streams or without a timeout. It moves if the caller applies
    /// [`Call::timeout`](crate::Call::timeout) after the handler has started, so await [`cancelled`](Self::cancelled) to
    /// stop in time. [`Remote::with_context`](crate::Remote::with_context) passes it on, with its changes.
    pub fn deadline(&self) -> Option<Instant> {
        self.lifetime.get_status().deadline
    }

    /// Returns whether the caller has stopped waiting for the result.
    ///
    /// Cancellation is advisory: the handler runs to completion unless it checks.
    pub fn is_cancelled(&self) -> bool {
        self.lifetime.is_cancelled()
    }

    /// Waits until [`is_cancelled`](Self::is_cancelled) is true. That does not change after the handler has returned.
    pub async fn cancelled(&self) {
        _ = self.lifetime.0.status.subscribe().wait_for(|status| status.is_cancelled).await;
    }

    /// Waits until the node has memory for a result of `byte_count` bytes, and keeps it for this call.
    ///
    /// Call it before the method takes a lock or builds a large result. The node then never suspends the handler, does not
    /// exceed `max_buffered_bytes` for its result, and discards that result for a silent caller only if another caller needs
    /// its memory. A caller's reservations share `max_buffered_bytes_per_peer`, so do not hold one while you wait for another
    /// of its calls. A handler that awaits a nested call for 0.5 s loses its reservation if another one waits.
    ///
    /// It fails if `byte_count` exceeds `max_message_bytes`, and if the wait must end without memory: the call is cancelled,
    /// its session has ended, or a gift or a detached call waits behind a caller that reads nothing. The method may still
    /// return a result, which is treated like any other.
    ///
    /// ```
    /// # struct Store(tokio::sync::Mutex<Vec<u8>>);
    /// # impl Store {
    /// async fn read(&self, context: tercet::Context, length: usize) -> Result<Vec<u8>, String> {
    ///     context.reserve_result(length).await.map_err(|error| error.to_string())?;
    ///     Ok(self.0.lock().await.iter().copied().take(length).collect())
    /// }
    /// # }
    /// ```
    pub async fn reserve_result(&self, byte_count: usize) -> Result<(), LimitError> {
        crate::driver::reserve_result(self, byte_count).await
    }

    /// Checks that a call which a [`DynamicObject`](crate::DynamicObject) has queued for its own executor may still start.
    ///
    /// Call it just before the method, and return its error instead of running the method. It fails if the reference was
    /// revoked or has broken, if its handoff may have failed, or if at most `min_time_remaining` is left until the
    /// deadline. The deadline does not apply to a call on which later ones rely: one that is detached or ahead of a gift.
    ///
    /// After a success, a revocation waits for the call's end or for [`unblock_queue`](Self::unblock_queue), up to 1 s.
    pub fn check_start(&self, min_time_remaining: Duration) -> Result<(), RequestError> {
        let (mut state, now) = self.node.shared().lock_and_set_time();
        let now = self.node.shared().runtime.to_instant(now).into_std();
        let is_late = self.deadline().is_some_and(|deadline| deadline - now <= min_time_remaining);
        state.endpoint.request(self.request_id).check_start(is_late)
    }

    /// Lets later calls on the reference start while this one runs. See [`DEFERS_START`](crate::DynamicObject::DEFERS_START).
    ///
    /// Outside a tokio runtime, it may first poll one handler, or run one destructor, of this node on the calling
    /// thread. Do not hold a lock that they take.
    pub fn unblock_queue(&self) {
        crate::driver::unblock_queue(&self.node, self.request_id);
    }

    /// Whether another session's gift waits for the call. For the Python package, which limits the results of a caller.
    #[doc(hidden)]
    pub fn is_delaying_gift(&self) -> bool {
        self.node.shared().lock().endpoint.request(self.request_id).is_delaying_gift()
    }

    /// Whether [`reserve_result`](Self::reserve_result) has succeeded. For the Python package, likewise.
    #[doc(hidden)]
    pub fn has_result_reservation(&self) -> bool {
        self.node.shared().lock().endpoint.request(self.request_id).has_result_reservation()
    }

    /// Returns the node that hosts the object, for example to host another object.
    pub fn node(&self) -> &Node {
        &self.node
    }
}

/// For how long the caller of a handler waits. Clones share their status.
#[derive(Clone, Debug)]
pub(crate) struct CallLifetime(Arc<LifetimeState>);

#[derive(derive_more::Debug)]
struct LifetimeState {
    status: watch::Sender<CallStatus>,
    /// Locked after a partition, never before one.
    #[debug(skip)]
    nested_calls: Mutex<Slab<(Weak<Shared>, CallId)>>,
    #[debug(skip)]
    prerequisites: Mutex<PrerequisiteTable>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct CallStatus {
    deadline: Option<Instant>,
    is_cancelled: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum StatusChange {
    Cancel,
    SetDeadline(Option<Time>),
}

impl CallLifetime {
    pub(crate) fn new(shared: &Shared, deadline: Option<Time>, is_cancelled: bool) -> Self {
        let status = watch::Sender::new(CallStatus { deadline: convert_deadline(shared, deadline), is_cancelled });
        Self(Arc::new(LifetimeState { status, nested_calls: Mutex::default(), prerequisites: Mutex::default() }))
    }

    pub(crate) fn apply_change(&self, shared: &Shared, change: StatusChange) {
        self.0.status.send_modify(|status| match change {
            StatusChange::Cancel => status.is_cancelled = true,
            StatusChange::SetDeadline(deadline) => status.deadline = convert_deadline(shared, deadline),
        });
        let partitions =
            Vec::from_iter(self.0.nested_calls.lock().iter().map(|(index, entry)| (index, entry.0.clone())));
        for (index, partition) in partitions {
            let Some(partition) = partition.upgrade() else { continue };
            partition.update(|state| {
                // A call that is being started has its ID once its partition is unlocked. The index may have been reused.
                let id = self.0.nested_calls.lock().get(index)?.1;
                state.calls.find_nested(id).map(|nested| nested.update_call(state.endpoint.call(id)))
            });
        }
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.get_status().is_cancelled
    }

    pub(crate) fn has_ended(&self) -> bool {
        let CallStatus { deadline, is_cancelled } = self.get_status();
        is_cancelled || deadline.is_some_and(|deadline| deadline <= tokio::time::Instant::now().into_std())
    }

    pub(crate) fn has_nested_calls(&self) -> bool {
        !self.0.nested_calls.lock().is_empty()
    }

    pub(crate) fn lock_prerequisites(&self) -> MutexGuard<'_, PrerequisiteTable> {
        self.0.prerequisites.lock()
    }

    fn get_status(&self) -> CallStatus {
        *self.0.status.borrow()
    }
}

fn convert_deadline(shared: &Shared, deadline: Option<Time>) -> Option<Instant> {
    deadline.map(|deadline| shared.runtime.to_instant(deadline).into_std())
}

/// Lets a task wait for the cancellation of the call on whose behalf it works.
pub(crate) struct ParentWatch {
    lifetime: CallLifetime,
    /// Never ends, because `lifetime` has the sender.
    changes: WatchStream<CallStatus>,
}

impl ParentWatch {
    pub(crate) fn new(lifetime: &CallLifetime) -> Box<Self> {
        Box::new(Self { lifetime: lifetime.clone(), changes: WatchStream::from_changes(lifetime.0.status.subscribe()) })
    }

    pub(crate) fn poll_cancelled(&mut self, context: &mut task::Context<'_>) -> Poll<()> {
        while !self.lifetime.is_cancelled() {
            ready!(self.changes.poll_next_unpin(context));
        }
        Poll::Ready(())
    }
}

/// Ties a pending call to the call whose handler made it, whether or not the handler polls it.
pub(crate) struct NestedCall {
    parent: CallLifetime,
    /// The index in the parent's `nested_calls`.
    index: usize,
    /// The endpoint counts the nested call's timeout from this time.
    started_at: Instant,
    /// The program's own limit, which `parent` can shorten.
    pub timeout: Option<Duration>,
    /// Set if no [`Call`](crate::Call) is left to read the error.
    pub is_dropped: bool,
    pub is_detached: bool,
}

impl NestedCall {
    /// The caller holds the lock of `shared` until it has stored the result and started the call, so no change is missed.
    pub(crate) fn new(parent: &CallLifetime, shared: &Arc<Shared>, timeout: Option<Duration>) -> Self {
        let index = parent.0.nested_calls.lock().insert((Arc::downgrade(shared), CallId::default()));
        let started_at = tokio::time::Instant::now().into_std();
        Self { parent: parent.clone(), index, started_at, timeout, is_dropped: false, is_detached: false }
    }

    pub(crate) fn set_id(&self, id: CallId) {
        self.parent.0.nested_calls.lock()[self.index].1 = id;
    }

    /// Without a deadline, the parent's cancellation ends the nested call when the parent times out.
    pub(crate) fn compute_timeout(&self) -> Duration {
        let remaining = self.parent.get_status().deadline.map_or(Duration::MAX, |deadline| deadline - self.started_at);
        remaining.min(self.timeout.unwrap_or(Duration::MAX))
    }

    pub(crate) fn update_call(&self, mut call: CallHandle<'_>) {
        match self.parent.is_cancelled() {
            false => call.set_timeout(self.compute_timeout()),
            true => self.forward_cancellation(call),
        }
    }

    pub(crate) fn forward_cancellation(&self, mut call: CallHandle<'_>) {
        if !self.is_detached && self.parent.is_cancelled() {
            if self.is_dropped { call.cancel() } else { call.cancel_unread() }
        }
    }
}

impl Drop for NestedCall {
    fn drop(&mut self) {
        self.parent.0.nested_calls.lock().remove(self.index);
    }
}
