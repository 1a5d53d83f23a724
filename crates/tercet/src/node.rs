//! A process's identity, sockets and objects.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tercet_proto::select_accepting_partition;

pub use crate::driver::ShutdownReport;
use crate::driver::Supervisor;
use crate::shared::{Shared, State};
use crate::summary::InterfaceSummary;
use crate::{Address, Certificate, Config, NodeId, PeerStatistics, Reference, ReferenceError, Remote, Statistics, Uri};

/// A partition with fewer sessions dials every host itself. One core suffices for those, its transfers are ordered better than
/// those of several partitions, and its gifts cross none (`journal/decisions/handoffs/cores-of-a-giver.md`).
const MIN_SPREAD_SESSIONS: usize = if cfg!(test) { 2 } else { 256 };

/// A participant in the network. It hosts objects and holds references to the objects of other nodes.
///
/// Clones are handles to the same node. It runs on the tokio runtime that started it, and can be used from any thread.
/// When its last handle, reference, call and received stream are dropped, it shuts down in the background; a process
/// that is about to exit should await [`shutdown`](Self::shutdown).
///
/// ```
#[doc = include_str!("../tests/doctest-prelude.txt")]
/// let host = Node::bind("127.0.0.1:0").await?;
/// let uri = host.publish("counter", &CounterRef::new(&host, AtomicU64::new(0)))?;
///
/// let client = Node::builder().start().await?;
/// let counter: CounterRef = client.connect(&uri).await?;
/// assert_eq!(counter.add(1).await?, 1);
/// client.shutdown().await;
/// # Ok(()) });
/// ```
#[derive(Clone, derive_more::Debug)]
#[debug("Node {{ id: {:?}, addresses: {:?} }}", self.id(), self.addresses())]
pub struct Node(Arc<PartitionHandle>);

/// Aligned so that the reference counts of different partitions do not share a cache line.
#[repr(align(128))]
struct PartitionHandle {
    /// The partition that holds the references and objects which are created through this handle.
    shared: Arc<Shared>,
    guard: Arc<ShutdownGuard>,
}

/// Starts the shutdown on drop.
struct ShutdownGuard(Arc<Supervisor>);

impl Node {
    /// Returns the node's public key.
    pub fn id(&self) -> NodeId {
        self.shared().settings.id
    }

    /// Returns the [name](crate::NodeBuilder::name) of the node, or else its ID as text.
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
        let reference = reference.as_reference();
        reference.check_grant()?;
        let gift = reference.is_held_by(self).then(|| reference.to_gift()).ok_or(ReferenceError::NotLocal)?;
        reference.node().shared().update(|state| state.endpoint.publish(name, gift))
    }

    /// Refuses further connections through the URI of `name`, and returns whether it was published.
    pub fn unpublish(&self, name: &str) -> bool {
        self.shared().update(|state| state.endpoint.unpublish(name))
    }

    /// Obtains a reference to a published object, and waits for the host to confirm it.
    pub async fn connect<R: Remote>(&self, uri: &Uri) -> Result<R, ReferenceError> {
        let node = self.select_partition(uri.node_id());
        let reference = Reference::new_observed(&node, node.shared().update(|state| state.endpoint.connect(uri)));
        reference.ready().await?;
        let actual = reference.inspect(|handle| handle.interface().unwrap_or_default().to_owned());
        InterfaceSummary(R::__SUMMARY.into()).check_compatibility(&InterfaceSummary(actual.into()))?;
        Ok(R::from_reference(reference))
    }

    /// Starts the handoff of a certificate from [`Remote::issue_certificate`].
    ///
    /// The reference can be called at once. If the host refuses the certificate, [`Remote::ready`] returns the cause.
    pub fn redeem<R: Remote>(&self, certificate: Certificate) -> R {
        let node = self.select_partition(certificate.object_id().host());
        R::from_reference(Reference::new_observed(
            &node,
            node.shared().update(|state| state.endpoint.redeem(certificate)),
        ))
    }

    /// Returns the node's table sizes and counters.
    pub fn statistics(&self) -> Statistics {
        self.supervisor().collect_statistics()
    }

    /// Returns the bytes of all streams and large messages so far, in both directions. For the timeout of the command.
    #[doc(hidden)]
    pub fn count_transferred_bytes(&self) -> u64 {
        self.supervisor().partitions.iter().map(|shared| shared.lock().endpoint.count_transferred_bytes()).sum()
    }

    /// Returns what the peer of each session holds.
    pub fn peers(&self) -> Vec<PeerStatistics> {
        self.supervisor().partitions.iter().flat_map(|shared| shared.lock().endpoint.list_peers()).collect()
    }

    /// Ends the sessions with `peer`, which breaks their references, and returns their number. It can connect again.
    ///
    /// A state directory records this in the background. [`evict_durably`](Self::evict_durably) waits for that.
    pub fn evict(&self, peer: NodeId) -> usize {
        self.evict_sessions(peer).0
    }

    /// Checks the invariants of every partition, for the simulator.
    #[doc(hidden)]
    pub fn audit(&self) -> Result<(), String> {
        self.supervisor().partitions.iter().try_for_each(|shared| shared.lock().endpoint.audit())
    }

    /// Tells peers that the node is about to stop, and returns a future of the end of their work on it.
    ///
    /// Holders see their references as draining, so that they can stop passing them on. Those references and their
    /// gifts keep working, but the node's URIs are refused, except that of its [`Administration`](crate::Administration).
    /// The future completes when no call or stream is in progress, no other node holds a reference that it received as a
    /// gift, every certificate has been redeemed or has expired, and the replies until then are acknowledged. An unused lazy
    /// gift therefore delays it by up to [`Config::certificate_ttl`], and so does a holder that was killed, since it may have
    /// issued certificates. A holder that is cut off adds half of [`Config::lease_duration`], and one that keeps a reference
    /// from [`Reconnecting::ready`](crate::Reconnecting::ready) up to [`Config::handoff_timeout`]. The future has no timeout,
    /// and the node drains even if it is dropped.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// _ = tokio::time::timeout(std::time::Duration::from_secs(20), node.drain()).await;
    /// node.shutdown().await;
    /// # Ok(()) });
    /// ```
    pub fn drain(&self) -> impl Future<Output = ()> + Send + '_ {
        self.supervisor().update_partitions(|state| state.endpoint.start_drain());
        async {
            let supervisor = self.supervisor();
            supervisor
                .wait_for_partitions(|endpoint| endpoint.is_drained() && endpoint.remote_reference_count() == 0)
                .await;
            let partitions = supervisor.partitions.iter();
            let deliveries = Vec::from_iter(partitions.map(|shared| shared.lock().endpoint.list_deliveries()));
            supervisor
                .wait_for_partitions(|endpoint| !deliveries.iter().any(|own| endpoint.awaits_deliveries(own)))
                .await;
        }
    }

    /// Shuts the node down gracefully.
    ///
    /// The node refuses new work and waits up to [`Config::shutdown_timeout`] for calls and streams in progress, and for
    /// the acknowledgement of its replies. Then it notifies its peers, breaks all references, drops its objects and closes
    /// its sockets. It logs a warning if that interrupts anything. A handler must spawn this future, since the shutdown
    /// waits for the handler.
    ///
    /// An interrupted handler is [cancelled](crate::Context::cancelled), and its future is dropped unless it returns within
    /// 0.5 s. Destructors get the rest of the timeout, and at least 1 s. Two kinds of handlers keep running, and keep their
    /// objects: one that blocks its thread, and one of a [persistent object](Self::host_persistent).
    pub async fn shutdown(&self) {
        self.shutdown_within(self.config().shutdown_timeout).await;
    }

    /// Like [`shutdown`](Self::shutdown), but waits up to `timeout`, and returns what the shutdown interrupted. A shutdown
    /// that has already started keeps its timeout.
    ///
    /// ```
    #[doc = include_str!("../tests/doctest-prelude.txt")]
    /// assert!(node.shutdown_within(std::time::Duration::from_secs(5)).await.is_clean());
    /// # Ok(()) });
    /// ```
    pub async fn shutdown_within(&self, timeout: Duration) -> ShutdownReport {
        self.supervisor().start_shutdown(timeout);
        self.supervisor().wait_until_stopped().await
    }

    /// Waits until the node has stopped: after a shutdown, the end of its runtime, or a panic of its driver. A server
    /// can await this beside its signals, so that it does not run on without its node.
    pub async fn wait_until_stopped(&self) {
        self.supervisor().wait_until_stopped().await;
    }

    /// Makes a shutdown stop waiting, as its timeout would. For the Python package's response to Ctrl-C.
    #[doc(hidden)]
    pub fn interrupt_shutdown(&self) {
        self.supervisor().shutdown_interrupted.cancel();
    }

    pub(crate) fn new(partitions: Vec<Arc<Shared>>) -> Self {
        let shared = partitions[0].clone();
        let guard = Arc::new(ShutdownGuard(Arc::new(Supervisor::new(partitions))));
        Self(Arc::new(PartitionHandle { shared, guard }))
    }

    #[inline]
    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.0.shared
    }

    #[inline]
    pub(crate) fn supervisor(&self) -> &Arc<Supervisor> {
        &self.0.guard.0
    }

    /// Returns a handle of the partition that is to dial `host`.
    fn select_partition(&self, host: NodeId) -> Self {
        let partition_count = self.supervisor().partitions.len() as u8;
        let dials_host = |state: &mut State| {
            state.endpoint.count_started_sessions() < MIN_SPREAD_SESSIONS || state.endpoint.has_session(host)
        };
        if partition_count == 1 || host == self.id() || self.shared().update(dials_host) {
            return self.clone();
        }
        self.downgrade().with_partition(select_accepting_partition(host, partition_count).into()).upgrade()
    }

    pub(crate) fn downgrade(&self) -> WeakNode {
        WeakNode {
            handle: Arc::downgrade(&self.0),
            guard: Arc::downgrade(&self.0.guard),
            supervisor: self.supervisor().clone(),
            shared: self.shared().clone(),
        }
    }
}

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        self.0.start_shutdown(self.0.partitions[0].settings.config.shutdown_timeout);
    }
}

/// A handle that does not keep the node running.
#[derive(Clone)]
pub(crate) struct WeakNode {
    handle: Weak<PartitionHandle>,
    guard: Weak<ShutdownGuard>,
    supervisor: Arc<Supervisor>,
    shared: Arc<Shared>,
}

impl WeakNode {
    /// Creates a handle through which a stopped partition releases its last references.
    pub(crate) fn for_stopped_partition(shared: &Arc<Shared>) -> Self {
        let supervisor = Arc::new(Supervisor::new(vec![shared.clone()]));
        Self { handle: Weak::new(), guard: Weak::new(), supervisor, shared: shared.clone() }
    }

    /// Always succeeds, because a node that is shutting down still runs the calls that it has received.
    #[inline]
    pub(crate) fn upgrade(&self) -> Node {
        Node(self.handle.upgrade().unwrap_or_else(|| {
            let guard = self.guard.upgrade().unwrap_or_else(|| Arc::new(ShutdownGuard(self.supervisor.clone())));
            Arc::new(PartitionHandle { shared: self.shared.clone(), guard })
        }))
    }

    pub(crate) fn with_partition(self, index: usize) -> Self {
        let shared = self.supervisor.partitions[index].clone();
        if Arc::ptr_eq(&shared, &self.shared) { self } else { Self { handle: Weak::new(), shared, ..self } }
    }

    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    pub(crate) fn supervisor(&self) -> &Supervisor {
        &self.supervisor
    }
}
