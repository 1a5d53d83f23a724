//! What a handler knows about its call.

use std::time::Instant;

use tokio_util::sync::CancellationToken;

use crate::{Node, NodeId};

/// The caller, deadline and cancellation state of a call.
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
    pub(crate) caller: NodeId,
    pub(crate) deadline: Option<Instant>,
    pub(crate) cancellation: CancellationToken,
}

impl Context {
    /// Returns the authenticated ID of the calling node.
    pub fn caller(&self) -> NodeId {
        self.caller
    }

    /// Returns when the caller will stop waiting, if that is known. The handler is not aborted then.
    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Returns whether the caller has stopped waiting for the result.
    ///
    /// Cancellation is advisory: the handler runs to completion unless it checks.
    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_cancelled()
    }

    /// Waits until [`is_cancelled`](Self::is_cancelled) is true. That does not change after the handler has returned.
    pub async fn cancelled(&self) {
        self.cancellation.cancelled().await;
    }

    /// Returns the node that hosts the object, for example to host another object.
    pub fn node(&self) -> &Node {
        &self.node
    }
}
