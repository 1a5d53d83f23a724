//! The health check, and remote access to a node's statistics.

use serde::{Deserialize, Serialize};
use tercet_proto::Phase;

use crate::node::WeakNode;
use crate::object::{Handler, encode_result, host_object};
use crate::persistence::find_hosted_object;
use crate::{Node, NodeId, PeerStatistics, Reference, ReferenceError, Remote, RequestError, Statistics, Uri};

/// Whether a node can take more work, as returned by [`Node::check_health`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Health {
    /// The node accepts sessions and calls.
    #[display("serving")]
    Serving,
    /// The node has used at least 90% of a node-wide limit, or 80% of `max_references`.
    #[display("overloaded: {used} of {limit} = {maximum}")]
    Overloaded {
        /// The name of the setting in [`Config`](crate::Config).
        limit: String,
        /// The amount in use.
        used: usize,
        /// The value of the setting.
        maximum: usize,
    },
    /// The node is draining or shutting down: it takes no new work, and finishes the work in progress.
    #[display("shutting down")]
    ShuttingDown,
    /// The node has closed its sockets.
    #[display("stopped")]
    Stopped,
    /// The application cannot serve, and has said so with [`Node::set_unavailable`]. Or the state directory cannot be written.
    #[display("unavailable: {}", reason.escape_debug())]
    Unavailable {
        /// A description of the cause.
        reason: String,
    },
}

/// The interface that [`Node::publish_administration`] publishes, and that `tercet top` uses.
///
/// It also answers while the node drains.
#[crate::interface]
pub trait Administration {
    /// Returns the node's name.
    async fn name(&self) -> String;
    /// Returns the node's table sizes and counters.
    async fn statistics(&self) -> Statistics;
    /// Returns what the peer of each session holds.
    async fn peers(&self) -> Vec<PeerStatistics>;
    /// Ends the sessions with `node_id`, and returns their number once a state directory has the eviction.
    async fn evict(&self, node_id: NodeId) -> usize;
    /// Returns whether the node can take more work.
    async fn health(&self) -> Health;
}

impl Administration for WeakNode {
    async fn name(&self) -> String {
        self.upgrade().name().to_owned()
    }

    async fn statistics(&self) -> Statistics {
        self.upgrade().statistics()
    }

    async fn peers(&self) -> Vec<PeerStatistics> {
        self.upgrade().peers()
    }

    async fn evict(&self, _: NodeId) -> usize {
        unreachable!("`host_administration` answers this method")
    }

    async fn health(&self) -> Health {
        self.upgrade().check_health()
    }
}

/// The result of `evict` has no error, and its caller must not take a failed write for durable. So the call itself fails.
fn host_administration(node: &Node) -> Result<Reference, ReferenceError> {
    #[derive(Deserialize)]
    struct Arguments {
        node_id: NodeId,
    }
    let (weak_node, object) = (node.downgrade(), AdministrationRef::new(node, node.downgrade()));
    let object = find_hosted_object(node, object.as_reference())?;
    Ok(host_object(node, AdministrationRef::__SUMMARY.into(), move |mut call| {
        if call.method != "evict" {
            return object.select_handler(call);
        }
        let (Arguments { node_id }, node) = (call.decode_arguments(|name| name == "node_id")?, weak_node.upgrade());
        Ok(Handler::new(false, async move {
            match node.evict_durably(node_id).await {
                Ok(session_count) => encode_result(&session_count, false),
                Err(error) => Err(RequestError::HandlerPanicked(format!("the eviction is not durable: {error}"))),
            }
        }))
    }))
}

impl Node {
    /// Makes the health check report `reason`, such as a full disk, until it is set to `None`. Calls still run.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// node.set_unavailable(Some("the disk is full".into()));
    /// assert_eq!(node.check_health().to_string(), "unavailable: the disk is full");
    /// node.set_unavailable(None);
    /// assert_eq!(node.check_health(), Health::Serving);
    /// # Ok(()) });
    /// ```
    pub fn set_unavailable(&self, reason: Option<String>) {
        *self.shared().settings.telemetry.unavailable_reason.lock() = reason;
    }

    /// Returns whether the node can take more work, for a readiness probe.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// assert_eq!(node.check_health(), Health::Serving);
    /// node.shutdown().await;
    /// assert_eq!(node.check_health(), Health::Stopped);
    /// # Ok(()) });
    /// ```
    pub fn check_health(&self) -> Health {
        match &*self.shared().lock() {
            state if state.is_stopped => return Health::Stopped,
            state if state.endpoint.phase() != Phase::Running => return Health::ShuttingDown,
            _ => {}
        }
        if let Some(reason) = self.shared().settings.telemetry.unavailable_reason.lock().clone() {
            return Health::Unavailable { reason };
        }
        if let Some(error) = self.get_persistence().ok().and_then(|persistence| persistence.find_write_error()) {
            return Health::Unavailable { reason: format!("cannot write the state directory: {error}") };
        }
        let (statistics, config) = (self.statistics(), self.config());
        let usage = [
            ("max_sessions", statistics.session_count, config.max_sessions, 10),
            // This is 90% of the 8/9 that the holders of one URI can take.
            ("max_references", statistics.hosted_reference_count, config.max_references, 5),
            ("max_buffered_bytes", statistics.buffered_bytes, config.max_buffered_bytes, 10),
            ("max_queued_handshakes", statistics.queued_handshake_count, config.max_queued_handshakes, 10),
        ];
        match usage.into_iter().find(|&(_, used, maximum, margin_divisor)| used >= maximum - maximum / margin_divisor) {
            Some((limit, used, maximum, _)) => Health::Overloaded { limit: limit.into(), used, maximum },
            None => Health::Serving,
        }
    }

    /// Publishes an [`Administration`] object as `name`. Whoever has the URI can list and evict this node's peers.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// let uri = node.publish_administration("administration")?;
    ///
    /// let operator = Node::builder().start().await?;
    /// let administration: AdministrationRef = operator.connect(&uri).await?;
    /// assert_eq!(administration.peers().await?[0].node_id, operator.id());
    /// # Ok(()) });
    /// ```
    pub fn publish_administration(&self, name: &str) -> Result<Uri, ReferenceError> {
        self.publish(name, &host_administration(self)?)
    }
}
