//! Starts a node.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tercet_proto::{Endpoint, Time};

use crate::driver::{Sockets, spawn_driver};
use crate::options::Options;
use crate::shared::{Settings, Shared};
use crate::telemetry::{Telemetry, spawn_metrics_task};
use crate::{Address, Config, ConfigError, Interceptor, Node, NodeKey};

/// Every certificate carries its host's addresses, so a node with many interfaces advertises only the first few.
const MAX_INTERFACE_ADDRESSES: usize = 4;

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
#[derive(Clone, Debug, Default)]
#[must_use = "call `start` to start the node"]
pub struct NodeBuilder {
    key: Option<NodeKey>,
    listen_address: Option<SocketAddr>,
    advertised_addresses: Vec<Address>,
    config: Config,
    options: Options,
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
    /// The thread or the runtime of [`NodeBuilder::start_on_thread`] could not be created.
    #[error("cannot start the node's thread: {0}")]
    Thread(io::Error),
}

impl NodeBuilder {
    /// Sets the node's identity. A node whose URIs must survive a restart needs a stored key.
    pub fn key(self, key: NodeKey) -> Self {
        Self { key: Some(key), ..self }
    }

    /// Listens on `address`, for both UDP and TCP.
    ///
    /// A node that does not listen can call others and receive calls from them, but cannot be dialled, so references to
    /// its objects cannot be handed to third nodes.
    pub fn listen(self, address: SocketAddr) -> Self {
        Self { listen_address: Some(address), ..self }
    }

    /// Adds an address at which other nodes reach this one. Port 0 stands for the port on which the node listens.
    ///
    /// The default is the listening address or, if that is `0.0.0.0` or `[::]`, up to four addresses of the machine's
    /// interfaces.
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
    pub fn metrics_interval(mut self, interval: Duration) -> Self {
        self.options.metrics_interval = Some(interval);
        self
    }

    /// Sets the node's name in metric labels, logs and `tercet top`. The default is its ID. Peers do not trust it.
    pub fn name(mut self, name: impl Into<String>) -> Self {
        self.options.name = Some(name.into());
        self
    }

    /// Adds an interceptor of the calls that the node makes and handles.
    pub fn interceptor(mut self, interceptor: impl Interceptor) -> Self {
        self.options.interceptors.push(Arc::new(interceptor));
        self
    }

    /// Validates the options, binds the sockets and starts the node on the current tokio runtime.
    ///
    /// # Panics
    ///
    /// Panics outside a tokio runtime that has I/O and time enabled.
    pub async fn start(self) -> Result<Node, StartError> {
        self.validate()?;
        let sockets = self.bind_sockets()?;
        let local_address = sockets.local_address;
        let Self { key, advertised_addresses, config, options, .. } = self;
        let addresses = match local_address {
            Some(local_address) => select_addresses(advertised_addresses, local_address)?,
            None => Vec::new(),
        };
        let key = key.unwrap_or_else(NodeKey::generate);
        let id = key.id();
        let endpoint = Endpoint::new(key, addresses.clone(), config.clone(), rand::random(), Time::ZERO)?;
        let settings = Settings { id, addresses, local_address, config, telemetry: Telemetry::new(id, options) };
        let node = Node::new(Arc::new(Shared::new(endpoint, settings)));
        spawn_driver(&node, sockets);
        spawn_metrics_task(&node);
        Ok(node)
    }

    /// Starts the node on a new thread with a single-threaded runtime, which ends when the node has shut down.
    ///
    /// One node serves small calls on about one core. A host that needs more starts one node for each core, and divides
    /// its objects among them; see `examples/partitioned_host.rs`. Handlers, and tasks that they spawn, run on the thread.
    pub async fn start_on_thread(self) -> Result<Node, StartError> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let run_thread = move || match tokio::runtime::Builder::new_current_thread().enable_all().build() {
            Err(error) => _ = sender.send(Err(StartError::Thread(error))),
            Ok(runtime) => {
                let result = runtime.block_on(self.start());
                let stopped = result.as_ref().ok().map(|node| node.shared().stopped.clone());
                _ = sender.send(result);
                stopped.inspect(|stopped| runtime.block_on(stopped.cancelled()));
            }
        };
        std::thread::Builder::new().name("tercet-node".into()).spawn(run_thread).map_err(StartError::Thread)?;
        receiver.await.map_err(|error| StartError::Thread(io::Error::other(error)))?
    }

    fn validate(&self) -> Result<(), ConfigError> {
        let reject =
            |key, value, expected: &str| Err(ConfigError::InvalidValue { key, value, expected: expected.into() });
        if let (None, Some(address)) = (self.listen_address, self.advertised_addresses.first()) {
            return reject("advertise", address.to_string(), "reachable without `listen`");
        }
        self.options.validate()?;
        self.config.validate()
    }

    fn bind_sockets(&self) -> Result<Sockets, StartError> {
        let (result, address) = match self.listen_address {
            Some(address) => (Sockets::bind_listener(address, &self.config), address.to_string()),
            None => (Sockets::bind_client(&self.config), "an ephemeral UDP port".into()),
        };
        result.map_err(|cause| StartError::Bind { address, cause })
    }
}

fn select_addresses(mut advertised: Vec<Address>, local_address: SocketAddr) -> Result<Vec<Address>, StartError> {
    if advertised.is_empty() {
        let ips = list_bound_ips(local_address.ip()).map_err(StartError::ListInterfaces)?;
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

fn list_bound_ips(bound_ip: IpAddr) -> io::Result<Vec<IpAddr>> {
    if !bound_ip.is_unspecified() {
        return Ok(vec![bound_ip]);
    }
    let (loopback, external): (Vec<_>, Vec<_>) = if_addrs::get_if_addrs()?
        .iter()
        .filter(|interface| !interface.is_link_local())
        .map(if_addrs::Interface::ip)
        .filter(|ip| ip.is_ipv4() || bound_ip.is_ipv6())
        .partition(IpAddr::is_loopback);
    let mut ips = if external.is_empty() { loopback } else { external };
    ips.truncate(MAX_INTERFACE_ADDRESSES);
    Ok(ips)
}
