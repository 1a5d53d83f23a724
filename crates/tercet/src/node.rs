//! A process's identity, sockets and objects.

use std::fmt;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use tokio::net::ToSocketAddrs;

use crate::shared::Shared;
use crate::{
    Address, Certificate, Config, NodeBuilder, NodeId, PeerStatistics, Reference, ReferenceError, Remote, StartError,
    Statistics, Uri,
};

/// A participant in the network. It hosts objects and holds references to the objects of other nodes.
///
/// Clones are handles to the same node. It runs on the tokio runtime that started it, and can be used from any thread.
/// When its last handle, reference, call and received stream are dropped, it shuts down in the background; a process
/// that is about to exit should await [`shutdown`](Self::shutdown).
///
/// ```
/// # tercet::__doctest!(|node, counter| {
/// let host = Node::bind("127.0.0.1:0").await?;
/// let uri = host.publish("counter", &CounterRef::new(&host, AtomicU64::new(0)))?;
///
/// let client = Node::builder().start().await?;
/// let counter: CounterRef = client.connect(&uri).await?;
/// assert_eq!(counter.add(1).await?, 1);
/// client.shutdown().await;
/// # });
/// ```
#[derive(Clone)]
pub struct Node(Arc<ShutdownGuard>);

/// Starts the shutdown on drop.
struct ShutdownGuard(Arc<Shared>);

impl Node {
    /// Returns a builder for a node with a new key and the default configuration, which does not listen.
    pub fn builder() -> NodeBuilder {
        NodeBuilder::default()
    }

    /// Starts a node with a new key and the default configuration, which listens on `address`.
    pub async fn bind(address: impl ToSocketAddrs + fmt::Debug) -> Result<Self, StartError> {
        let text = format!("{address:?}");
        let resolved = tokio::net::lookup_host(address)
            .await
            .and_then(|mut addresses| addresses.next().ok_or(std::io::ErrorKind::AddrNotAvailable.into()))
            .map_err(|cause| StartError::Bind { address: text, cause })?;
        Self::builder().listen(resolved).start().await
    }

    /// Returns the node's public key.
    pub fn id(&self) -> NodeId {
        self.shared().settings.id
    }

    /// Returns the [name](NodeBuilder::name) of the node, or else its ID as text.
    pub fn name(&self) -> &str {
        &self.shared().settings.telemetry.name
    }

    /// Returns the addresses in this node's URIs and certificates.
    pub fn addresses(&self) -> &[Address] {
        &self.shared().settings.addresses
    }

    /// Returns the address on which the node listens, with the port that the system chose for port 0.
    pub fn local_address(&self) -> Option<SocketAddr> {
        self.shared().settings.local_address
    }

    /// Returns the node's configuration.
    pub fn config(&self) -> &Config {
        &self.shared().settings.config
    }

    /// Makes a local object available to everyone who has the returned URI, replacing any object of that `name`.
    ///
    /// The URI's secret derives from the node's key and `name`, so the URI survives a restart with the same key.
    ///
    /// # Errors
    ///
    /// Returns [`ReferenceError::NotLocal`] if another node hosts the object or holds `reference`.
    pub fn publish(&self, name: &str, reference: &impl Remote) -> Result<Uri, ReferenceError> {
        let gift = reference.as_reference().to_publication(self)?;
        self.shared().update(|state| state.endpoint.publish(name, gift))
    }

    /// Refuses further connections through the URI of `name`, and returns whether it was published.
    pub fn unpublish(&self, name: &str) -> bool {
        self.shared().update(|state| state.endpoint.unpublish(name))
    }

    /// Obtains a reference to a published object, and waits for the host to confirm it.
    pub async fn connect<R: Remote>(&self, uri: &Uri) -> Result<R, ReferenceError> {
        Reference::new(self, self.shared().update(|state| state.endpoint.connect(uri))).finish_lookup().await
    }

    /// Starts the handoff of a certificate from [`Remote::issue_certificate`].
    ///
    /// The reference can be called at once. If the host refuses the certificate, [`Remote::ready`] returns the cause.
    pub fn redeem<R: Remote>(&self, certificate: Certificate) -> R {
        R::from_reference(Reference::new(self, self.shared().update(|state| state.endpoint.redeem(certificate))))
    }

    /// Returns the node's table sizes and counters.
    pub fn statistics(&self) -> Statistics {
        self.shared().lock().endpoint.statistics()
    }

    /// Returns what the peer of each session holds.
    pub fn peers(&self) -> Vec<PeerStatistics> {
        self.shared().lock().endpoint.list_peers()
    }

    /// Ends the sessions with `peer`, which breaks their references, and returns their number. It can connect again.
    pub fn evict(&self, peer: NodeId) -> usize {
        self.shared().update(|state| state.endpoint.evict(peer))
    }

    /// Shuts the node down gracefully.
    ///
    /// The node refuses new work and waits up to [`Config::shutdown_timeout`] for calls and streams in progress.
    /// Then it notifies its peers, breaks all references, drops its objects and closes its sockets. A handler must
    /// spawn this future, since the shutdown waits for the handler.
    pub async fn shutdown(&self) {
        self.shared().start_shutdown();
        self.shared().stopped.cancelled().await;
    }

    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self(Arc::new(ShutdownGuard(shared)))
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.0.0
    }

    pub(crate) fn downgrade(&self) -> WeakNode {
        WeakNode { guard: Arc::downgrade(&self.0), shared: self.shared().clone() }
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Node").field("id", &self.id()).field("addresses", &self.addresses()).finish()
    }
}

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        self.0.start_shutdown();
    }
}

/// A handle that does not keep the node running.
pub(crate) struct WeakNode {
    guard: Weak<ShutdownGuard>,
    shared: Arc<Shared>,
}

impl WeakNode {
    /// Returns a handle to a node that has stopped.
    pub(crate) fn from_stopped(shared: Arc<Shared>) -> Self {
        Self { guard: Weak::new(), shared }
    }

    /// Always succeeds, because a node that is shutting down still runs the calls that it has received.
    pub(crate) fn upgrade(&self) -> Node {
        self.guard.upgrade().map_or_else(|| Node::new(self.shared.clone()), Node)
    }
}
