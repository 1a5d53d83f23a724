//! What a handler knows about its call.

use std::pin::Pin;
use std::task::{self, Poll};
use std::time::{Duration, Instant};

use tercet_proto::RequestId;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::{Metadata, Node, NodeId, RequestError};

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
    pub(crate) metadata: Metadata,
    pub(crate) lifetime: CallLifetime,
}

impl Context {
    /// Returns the authenticated ID of the calling node.
    pub fn caller(&self) -> NodeId {
        self.caller
    }

    /// Returns the metadata that the caller and the interceptors have set.
    pub fn metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// Returns when the caller will stop waiting, if that is known. The handler is not aborted then.
    ///
    /// It is never earlier than the deadline that the caller has set. It is `None` for a call with streams, for a call
    /// without a timeout, and for one that was sent before its caller had set a timeout or awaited it.
    /// [`Remote::with_context`](crate::Remote::with_context) passes it on.
    pub fn deadline(&self) -> Option<Instant> {
        self.lifetime.deadline
    }

    /// Returns whether the caller has stopped waiting for the result.
    ///
    /// Cancellation is advisory: the handler runs to completion unless it checks.
    pub fn is_cancelled(&self) -> bool {
        self.lifetime.cancellation.is_cancelled()
    }

    /// Waits until [`is_cancelled`](Self::is_cancelled) is true. That does not change after the handler has returned.
    pub async fn cancelled(&self) {
        self.lifetime.cancellation.cancelled().await;
    }

    /// Checks that a call which a [`DynamicObject`](crate::DynamicObject) has queued for its own executor may still start.
    ///
    /// Call it just before the method, and return its error instead of running the method. It fails if the reference was
    /// revoked, or if at most `min_time_remaining` is left until the deadline. The deadline does not apply to a call on
    /// which later ones rely: one that is detached or ahead of a gift.
    pub fn check_start(&self, min_time_remaining: Duration) -> Result<(), RequestError> {
        let (mut state, now) = self.node.shared().lock_and_set_time();
        let now = self.node.shared().to_instant(now).into_std();
        let is_late = self.deadline().is_some_and(|deadline| deadline - now <= min_time_remaining);
        state.endpoint.check_start(self.request_id, is_late)
    }

    /// Returns the node that hosts the object, for example to host another object.
    pub fn node(&self) -> &Node {
        &self.node
    }
}

/// For how long the caller of a handler waits.
#[derive(Clone, Debug)]
pub(crate) struct CallLifetime {
    pub deadline: Option<Instant>,
    pub cancellation: CancellationToken,
}

/// Ties a nested call to the call whose handler made it.
pub(crate) struct ParentWatch {
    lifetime: Box<CallLifetime>,
    cancelled: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl ParentWatch {
    pub(crate) fn new(lifetime: &CallLifetime) -> Self {
        Self {
            lifetime: Box::new(lifetime.clone()),
            cancelled: Box::pin(lifetime.cancellation.clone().cancelled_owned()),
        }
    }

    /// Without a deadline, the parent's cancellation ends the nested call when the parent times out.
    pub(crate) fn compute_timeout(&self) -> Duration {
        self.lifetime.deadline.map_or(Duration::MAX, |deadline| deadline - tokio::time::Instant::now().into_std())
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.lifetime.cancellation.is_cancelled() || self.compute_timeout().is_zero()
    }

    pub(crate) fn poll_cancelled(&mut self, context: &mut task::Context<'_>) -> Poll<()> {
        self.cancelled.as_mut().poll(context)
    }
}
