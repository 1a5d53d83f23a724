//! Starts a node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use futures_util::future::OptionFuture;
use tercet_proto::{Endpoint, Introduction, MAX_NAME_BYTES, PeerFilter, StateDecoder, Time};
use tokio::net::ToSocketAddrs;

use crate::driver::platform::{Platform, Sockets, adopt_sockets, list_interface_ips};
use crate::driver::{Executor, Supervisor};
use crate::own_thread::OwnThread;
use crate::persistence::handover::{Handover, Successor, read_local_address};
use crate::persistence::{ObjectLoader, Persistence};
use crate::shared::{Settings, Shared};
use crate::telemetry::{Telemetry, spawn_metrics_task};
use crate::{Address, Config, ConfigError, Interceptor, Node, NodeId, NodeKey, ObjectKey, Remote};

/// Partitions divide the connections equally, and a small share would be used unevenly.
const MIN_CONNECTIONS_PER_PARTITION: usize = 32;
/// A stopped node's port stays bound while another process has its descriptors: a child between `fork` and `exec`, or
/// systemd until it has processed the request to close them.
const BIND_TIMEOUT: Duration = Duration::from_secs(3);
const BIND_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The options of a [`Node`].
///
/// ```no_run
/// # use tercet::{Config, Node, NodeKey};
/// # async fn start() -> Result<Node, Box<dyn std::error::Error>> {
/// let node = Node::builder()
///     .key(NodeKey::load("shard.key")?)
///     .listen("0.0.0.0:7400".parse()?)
///     .advertise("shard.example:7400".parse()?)
///     .config(Config::load("tercet.toml")?)
///     .start()
///     .await?;
/// # Ok(node)
/// # }
/// ```
#[derive(Clone, Default, derive_more::Debug)]
#[must_use = "call `start` to start the node"]
pub struct NodeBuilder {
    key: Option<NodeKey>,
    listen_address: Option<SocketAddr>,
    advertised_addresses: Vec<Address>,
    config: Config,
    name: Option<String>,
    #[debug(skip)]
    interceptors: Vec<Arc<dyn Interceptor>>,
    metrics_interval: Option<Duration>,
    peer_filter: Option<PeerFilter>,
    state_directory: Option<PathBuf>,
    #[debug(skip)]
    object_loader: Option<ObjectLoader>,
    platform: Option<Arc<dyn Platform>>,
}

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    /// A setting is invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A socket could not be bound.
    #[error("cannot bind to {address}: {cause}")]
    Bind {
        /// The requested address.
        address: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The node listens on all interfaces, and they could not be listed.
    #[error("cannot list the network interfaces; set an address with `advertise`: {0}")]
    ListInterfaces(io::Error),
    /// The state directory is locked, cannot be written, or is damaged.
    #[error("cannot use the state directory {path:?}: {cause}")]
    StateDirectory {
        /// The directory.
        path: PathBuf,
        /// Of the kind [`io::ErrorKind::WouldBlock`] if it is locked, and [`io::ErrorKind::InvalidData`] if it is damaged.
        cause: io::Error,
    },
    /// The thread or the runtime of [`NodeBuilder::start_on_thread`] could not be created.
    #[error("cannot start the node's thread: {0}")]
    Thread(io::Error),
}

impl Node {
    /// Returns a builder for a node with a new key and the default configuration, which does not listen.
    pub fn builder() -> NodeBuilder {
        NodeBuilder::default()
    }

    /// Starts a node with a new key and the default configuration, which listens on `address`.
    pub async fn bind(address: impl ToSocketAddrs + fmt::Debug) -> Result<Self, StartError> {
        let text = tercet_proto::redact_secrets(&format!("{address:?}"));
        let resolved = tokio::net::lookup_host(address)
            .await
            .and_then(|mut addresses| addresses.next().ok_or(std::io::ErrorKind::AddrNotAvailable.into()))
            .map_err(|cause| StartError::Bind { address: text, cause })?;
        Self::builder().listen(resolved).start().await
    }
}

impl NodeBuilder {
    /// Sets the node's identity. A node whose URIs must survive a restart needs a stored key.
    pub fn key(self, key: NodeKey) -> Self {
        Self { key: Some(key), ..self }
    }

    /// Listens on `address`, for both UDP and TCP. If it is in use, [`start`](Self::start) waits up to 3 s for it.
    ///
    /// A node that does not listen can call others and receive calls from them, but cannot be dialled, so references to
    /// its objects cannot be handed to third nodes.
    pub fn listen(self, address: SocketAddr) -> Self {
        Self { listen_address: Some(address), ..self }
    }

    /// Adds an address at which other nodes reach this one. Port 0 stands for the port on which the node listens.
    ///
    /// The default is the listening address or, if that is `0.0.0.0` or `[::]`, up to four addresses of the machine's
    /// interfaces: first those of the default route, and those of container bridges only if there are no others.
    pub fn advertise(mut self, address: Address) -> Self {
        self.advertised_addresses.push(address);
        self
    }

    /// Sets the timeouts and limits.
    pub fn config(self, config: Config) -> Self {
        Self { config, ..self }
    }

    /// Records the durations of calls and handlers in the [`metrics`] facade, and calls [`Node::record_metrics`] every
    /// `interval`. Install the recorder before the node starts.
    ///
    /// It is off by default, because it reads the clock twice for each call and wakes an idle node.
    pub fn metrics_interval(self, interval: Duration) -> Self {
        Self { metrics_interval: Some(interval), ..self }
    }

    /// Sets the node's name in metric labels, logs and `tercet top`. The default is its ID.
    ///
    /// The holders of its references also see it, in their statistics.
    pub fn name(self, name: impl Into<String>) -> Self {
        Self { name: Some(name.into()), ..self }
    }

    /// Adds an interceptor of the calls that the node makes and handles.
    pub fn interceptor(mut self, interceptor: impl Interceptor) -> Self {
        self.interceptors.push(Arc::new(interceptor));
        self
    }

    /// Accepts only the peers for which `filter` returns true, whichever side dials.
    ///
    /// The filter runs during each handshake, before the node keeps any state for the peer, and must not block. A panic
    /// refuses the peer. Established sessions are not checked again; see [`Node::evict`].
    pub fn peer_filter(self, filter: impl Fn(NodeId) -> bool + Send + Sync + 'static) -> Self {
        self.introduction_filter(move |introduction| filter(introduction.peer))
    }

    /// Sets a [`peer_filter`](Self::peer_filter) that also sees the giver whose gift has led to the handshake. A shard can
    /// thus accept whichever worker a known scheduler introduces. Each of the two methods replaces the other's filter.
    ///
    /// ```
    /// # let schedulers = std::collections::HashSet::<tercet::NodeId>::new();
    /// let builder = tercet::Node::builder().introduction_filter(move |introduction| {
    ///     schedulers.contains(&introduction.peer) || introduction.giver.is_some_and(|id| schedulers.contains(&id))
    /// });
    /// ```
    pub fn introduction_filter(self, filter: impl Fn(Introduction) -> bool + Send + Sync + 'static) -> Self {
        Self { peer_filter: Some(PeerFilter::new(filter)), ..self }
    }

    /// Lets the node host [persistent objects](Node::host_persistent). It needs a stored [`key`](Self::key), and the same
    /// address after a restart.
    ///
    /// The directory is created if it is missing, and keeps only revocations and evictions. With an empty or copied one, earlier
    /// references cannot be restored. One node at a time can use it: [`start`](Self::start) asks a running owner to
    /// [hand the node over](Node::shutdown_for_successor). It waits up to twice [`Config::shutdown_timeout`] until that owner
    /// accepts, or its persistent objects are dropped, or its process has ended.
    pub fn state_directory(self, path: impl Into<PathBuf>) -> Self {
        Self { state_directory: Some(path.into()), ..self }
    }

    /// Sets the function that creates a [persistent object](Node::host_persistent) from what the application has stored
    /// under its key. It returns a new local object, or `None` if that no longer exists. For objects of several interfaces,
    /// return their [`Reference`](crate::Reference)s.
    ///
    /// It runs when a holder restores a reference, possibly before [`start`](Self::start) has returned, and for
    /// [`Node::load_persistent`]. It never runs while the key has an instance or another load. An error, a panic, a reference
    /// with a restriction or a wait beyond [`Config::call_timeout`] leaves the waiting references `Restoring`: their holders try
    /// again, until their tokens expire. The node never cancels a load, so a loader needs timeouts for its own waits.
    pub fn object_loader<F, R, E>(self, load: impl Fn(Node, ObjectKey) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Option<R>, E>> + Send + 'static,
        R: Remote,
        E: fmt::Display,
    {
        Self { object_loader: Some(ObjectLoader::new(load)), ..self }
    }

    /// Replaces the operating system, for a simulation. The node then uses no thread of its own and does not spin.
    #[doc(hidden)]
    pub fn platform(self, platform: Arc<dyn Platform>) -> Self {
        Self { platform: Some(platform), ..self }
    }

    /// Validates the options, binds the sockets and starts the node on the current tokio runtime.
    ///
    /// # Panics
    ///
    /// Panics outside a tokio runtime that has I/O and time enabled.
    pub async fn start(self) -> Result<Node, StartError> {
        self.validate()?;
        let mut runtime = Executor::new(self.platform.clone());
        // The application needs descriptors too.
        let max_connections = self.config.max_connections.min(runtime.platform.descriptor_limit() / 4 * 3);
        let max_partitions = (max_connections / MIN_CONNECTIONS_PER_PARTITION).clamp(1, self.config.max_partitions);
        let partition_count = if self.listen_address.is_some() { runtime.thread_count.min(max_partitions) } else { 1 };
        // A predecessor closes its sockets or hands them over before it releases the directory.
        let (persistence, mut handover) = self.open_state_directory(&mut runtime, partition_count).await?;
        let start_time = if handover.is_some() { runtime.now() } else { Time::ZERO };
        let (sockets, addresses) =
            self.open_sockets(&runtime, partition_count, persistence.as_deref(), &mut handover).await?;
        let local_address = sockets.local_address;
        let Self { key, config, name, interceptors, metrics_interval, peer_filter, .. } = self;
        let key = key.unwrap_or_else(NodeKey::generate);
        let id = key.id();
        let partition_count = sockets.datagram_sockets.len();
        let partition_config = Config {
            max_connections: (max_connections / partition_count).max(1),
            max_connections_per_session: config.max_connections_per_session.min(runtime.thread_count),
            ..config.clone()
        };
        let entropy = runtime.platform.create_entropy();
        let mut endpoints =
            Endpoint::new_partitioned(key, addresses.clone(), partition_config, entropy, start_time, partition_count)?;
        if let Some(filter) = &peer_filter {
            endpoints.iter_mut().for_each(|endpoint| endpoint.set_peer_filter(filter.clone()));
        }
        persistence.iter().for_each(|persistence| endpoints[0].set_stored_state(persistence.state.clone()));
        handover.iter_mut().for_each(|handover| handover.apply_record(&mut endpoints[0]));
        name.iter().for_each(|name| endpoints[0].set_name(name.clone()));
        let telemetry = Telemetry::new(name.unwrap_or_else(|| id.to_string()), interceptors, metrics_interval);
        let settings = Settings {
            id,
            addresses,
            local_address,
            config,
            has_peer_filter: peer_filter.is_some(),
            classes: endpoints[0].get_classes().clone(),
            telemetry,
            persistence,
            builtin_executor: Default::default(),
        };
        let node = Node::new(Shared::create_partitions(endpoints, settings, runtime));
        Supervisor::spawn_tasks(&node, sockets);
        spawn_metrics_task(&node);
        OptionFuture::from(handover.map(Handover::report_start)).await;
        Ok(node)
    }

    /// Starts the node on a new thread with a single-threaded runtime, which ends when the node has shut down.
    ///
    /// Handlers, and tasks that they spawn, run on the thread, so the application's other tasks cannot delay them.
    /// [`Node::shutdown`] returns once every task of that runtime is dropped, with its objects. It also waits for the
    /// runtime's blocking jobs, for the rest of its timeout and at least 1 s.
    pub async fn start_on_thread(self) -> Result<Node, StartError> {
        OwnThread::start_node(self).await
    }

    fn validate(&self) -> Result<(), ConfigError> {
        let reject = |key, value, expected| Err(ConfigError::InvalidValue { key, value, expected });
        if let (None, Some(address)) = (self.listen_address, self.advertised_addresses.first()) {
            return reject("advertise", address.to_string(), "reachable without `listen`".into());
        }
        if let (None, Some(path)) = (&self.key, &self.state_directory) {
            return reject("state_directory", format!("{path:?}"), "usable without a stored `key`".into());
        }
        if self.object_loader.is_some() && self.state_directory.is_none() {
            return reject("object_loader", "the function".into(), "usable without `state_directory`".into());
        }
        if self.metrics_interval == Some(Duration::ZERO) {
            return reject("metrics_interval", "0s".into(), "positive".into());
        }
        let is_valid = |name: &str| (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        if let Some(name) = self.name.as_ref().filter(|name| !is_valid(name)) {
            let expected = format!("1 to {MAX_NAME_BYTES} bytes without control characters");
            return reject("name", format!("{name:?}"), expected);
        }
        self.config.validate()
    }

    async fn open_state_directory(
        &self,
        runtime: &mut Executor,
        partition_count: usize,
    ) -> Result<(Option<Arc<Persistence>>, Option<Handover>), StartError> {
        let Some((path, key)) = self.state_directory.as_ref().zip(self.key.as_ref()) else { return Ok((None, None)) };
        let Self { listen_address, ref config, .. } = *self;
        // What can fail later must fail while a predecessor still serves.
        if let Some(address) = listen_address.filter(|_| !runtime.is_simulated) {
            let addresses = select_addresses(self.advertised_addresses.clone(), address)?;
            let entropy = runtime.platform.create_entropy();
            Endpoint::new_partitioned(key.clone(), addresses, config.clone(), entropy, Time::ZERO, 1)?;
        }
        let successor = Successor {
            runtime,
            path,
            key,
            listen_address,
            config,
            partition_count,
            decoder: StateDecoder::new(config),
            handover: None,
        };
        match Persistence::open(successor, self.object_loader.clone()).await {
            Ok((persistence, handover)) => Ok((Some(Arc::new(persistence)), handover)),
            Err(cause) => Err(StartError::StateDirectory { path: path.clone(), cause }),
        }
    }

    /// Uses the sockets of `handover`, or else binds some. Also returns the addresses to advertise.
    async fn open_sockets(
        &self,
        runtime: &Executor,
        partition_count: usize,
        persistence: Option<&Persistence>,
        handover: &mut Option<Handover>,
    ) -> Result<(Sockets, Vec<Address>), StartError> {
        let mut descriptors = handover.as_mut().map_or(Vec::new(), |own| std::mem::take(&mut own.descriptors));
        let address = read_local_address(&descriptors).or(self.listen_address);
        loop {
            let mut result = match descriptors.is_empty() {
                true => bind_sockets(runtime, address, partition_count, &self.config).await,
                false => adopt_sockets(std::mem::take(&mut descriptors), partition_count, &self.config),
            };
            if let Some(persistence) = persistence {
                result = result.and_then(|sockets| persistence.register_sockets(sockets));
            }
            let describe_address = || address.map_or("an ephemeral UDP port".into(), |address| address.to_string());
            let result = result.map_err(|cause| StartError::Bind { address: describe_address(), cause });
            let add_addresses = |sockets: Sockets| {
                let addresses =
                    sockets.local_address.map(|own| select_addresses(self.advertised_addresses.clone(), own));
                Ok((sockets, addresses.transpose()?.unwrap_or_default()))
            };
            match result.and_then(add_addresses) {
                Ok(opened) => return Ok(opened),
                Err(error) => {
                    persistence.inspect(|persistence| persistence.release_sockets());
                    Handover::wait_for_retry(handover.as_ref(), error).await?
                }
            }
        }
    }
}

async fn bind_sockets(
    runtime: &Executor,
    address: Option<SocketAddr>,
    partition_count: usize,
    config: &Config,
) -> io::Result<Sockets> {
    let deadline = runtime.now() + BIND_TIMEOUT;
    loop {
        match runtime.platform.bind(address, partition_count, config) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && runtime.now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(BIND_RETRY_DELAY).await;
    }
}

fn select_addresses(mut advertised: Vec<Address>, local_address: SocketAddr) -> Result<Vec<Address>, StartError> {
    if advertised.is_empty() {
        let ips = list_interface_ips(local_address.ip()).map_err(StartError::ListInterfaces)?;
        advertised.extend(ips.into_iter().map(|ip| Address::Ip((ip, 0).into())));
    }
    for address in &mut advertised {
        match address {
            Address::Ip(address) if address.port() == 0 => address.set_port(local_address.port()),
            Address::Name { port: port @ 0, .. } => *port = local_address.port(),
            _ => {}
        }
    }
    Ok(advertised)
}
