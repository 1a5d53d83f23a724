//! The measured systems behind one interface.

pub mod capnp;
mod cipher;
pub mod floor_tcp;
pub mod floor_udp;
pub mod quinn;
mod records;
pub mod s2n_dc;
pub mod tarpc;
pub mod tercet;
pub mod tls;
pub mod tonic;

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, anyhow, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpSocket, TcpStream},
    task::spawn_local,
};

use crate::pattern;

pub const SMALL_CALL_BYTES: usize = 64;
pub const COMPUTE_TIME: Duration = Duration::from_micros(200);
const COMPUTE_TIMEOUT: Duration = Duration::from_secs(1);
/// Calls in flight for each transfer of a system that has no streams.
const CHUNKS_IN_FLIGHT: usize = 8;
const LISTEN_BACKLOG: u32 = 8192;

#[derive(Clone, Copy, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum System {
    Tercet,
    Tonic,
    Tarpc,
    Capnp,
    Quinn,
    #[strum(to_string = "s2n_dc")]
    S2nDc,
    #[strum(to_string = "floor")]
    UdpFloor,
    #[strum(to_string = "floor")]
    TcpFloor,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// A call whose reply equals its request.
    Echo {
        byte_count: usize,
    },
    /// `count` small calls in one record.
    EchoBatch {
        count: usize,
    },
    /// An echo of a binary tree of structs.
    EchoTree {
        struct_count: u64,
    },
    /// A stream to the host.
    Upload {
        byte_count: u64,
    },
    /// A stream from the host.
    Download {
        byte_count: u64,
    },
    /// Tercet only: like `Upload` and `Download`, from one buffer of at most `CHUNK_BYTES`, so the length is known.
    UploadBuffer {
        byte_count: u64,
    },
    DownloadBuffer {
        byte_count: u64,
    },
    /// A stream to the host from a file that was just written, and is declared immutable.
    UploadFile {
        byte_count: u64,
    },
    /// A stream from the host into a file, which is durable at the end.
    SaveDownload {
        byte_count: u64,
    },
    /// An endless stream of 100 bytes a second to the host.
    SlowUpload,
    /// An endless stream from the host, which is read at 10,000 bytes a second.
    SlowDownload,
    /// A call that takes `COMPUTE_TIME` of the host's CPU, and fails with `NotServed` after `COMPUTE_TIMEOUT`.
    Compute,
    /// Creates `count` objects on the host and keeps the references.
    HoldReferences {
        count: usize,
    },
}

impl Operation {
    pub const SMALL_CALL: Self = Self::Echo { byte_count: SMALL_CALL_BYTES };

    pub fn count_items(self) -> u64 {
        match self {
            Self::EchoBatch { count } | Self::HoldReferences { count } => count as u64,
            _ => 1,
        }
    }

    pub fn count_bytes(self) -> u64 {
        match self {
            Self::Upload { byte_count }
            | Self::Download { byte_count }
            | Self::UploadBuffer { byte_count }
            | Self::DownloadBuffer { byte_count }
            | Self::UploadFile { byte_count }
            | Self::SaveDownload { byte_count } => byte_count,
            _ => 0,
        }
    }

    fn reject(self, system: System) -> Error {
        anyhow!("system {system} does not support the operation {self:?}")
    }
}

/// A call was refused or timed out, which is expected of an overloaded host.
#[derive(Debug, thiserror::Error)]
#[error("the call was refused or timed out")]
pub struct NotServed;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Network {
    pub bind_ip: Ipv4Addr,
    /// The address at which peers reach a socket that is bound to `bind_ip`.
    pub advertised_ip: Ipv4Addr,
    /// Whether TLS servers issue session tickets, which cost time at a first contact.
    pub has_tls_tickets: bool,
}

impl Network {
    pub const LOOPBACK: Self =
        Self { bind_ip: Ipv4Addr::LOCALHOST, advertised_ip: Ipv4Addr::LOCALHOST, has_tls_tickets: false };

    pub fn translate_address(self, bound_address: SocketAddr) -> SocketAddr {
        (self.advertised_ip, bound_address.port()).into()
    }
}

/// The settings of a host process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Host {
    pub system: System,
    pub network: Network,
    pub descriptor_limit: Option<u64>,
    /// Whether the host never sleeps.
    pub busy_poll: bool,
    /// Tercet only: the configuration of each node.
    pub config: ::tercet::Config,
    /// Tercet only.
    pub layout: Layout,
    /// tonic only: the host to which uploads are forwarded.
    pub relay_target: Option<Target>,
}

/// The Tercet nodes of a host process.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Layout {
    OneNode,
    /// This many nodes, all with the same client node.
    Shards(usize),
    /// This many nodes, each with a single-threaded runtime of its own and a part of the clients.
    Partitions(usize),
}

impl Layout {
    pub fn has_one_client(self) -> bool {
        matches!(self, Self::Shards(_))
    }
}

impl Host {
    pub fn new(system: System) -> Self {
        let config = ::tercet::Config::default();
        Self {
            system,
            network: Network::LOOPBACK,
            descriptor_limit: None,
            busy_poll: false,
            config,
            layout: Layout::OneNode,
            relay_target: None,
        }
    }
}

/// What a client needs to reach a host.
#[derive(Clone, Serialize, Deserialize)]
pub enum Target {
    Tercet(tercet::TercetTarget),
    Tonic(tls::TlsTarget),
    Tarpc(tls::TlsTarget),
    Capnp(tls::TlsTarget),
    Quinn(tls::TlsTarget),
    S2nDc(s2n_dc::DcTarget),
    UdpFloor(SocketAddr),
    /// One address for each host.
    TcpFloor(Vec<SocketAddr>),
}

impl Target {
    /// Joins the targets of several hosts. A generator's consecutive peers then go to consecutive hosts.
    pub fn merge(targets: Vec<Self>) -> Result<Self> {
        let mut targets = targets.into_iter();
        let first = targets.next().context("there is no host")?;
        targets.try_fold(first, |merged, next| match (merged, next) {
            (Self::Tercet(merged), Self::Tercet(next)) => Ok(Self::Tercet(merged.merge(next))),
            (Self::TcpFloor(merged), Self::TcpFloor(next)) => Ok(Self::TcpFloor([merged, next].concat())),
            _ => bail!("only Tercet and the TCP floor support several hosts"),
        })
    }
}

/// One peer of a host, with its own socket.
pub trait Client: Sized + 'static {
    type Ticket: Ticket;

    async fn connect(ticket: Self::Ticket) -> Result<Self>;
    /// Performs `operation` and checks the result. `call_id` selects the payload.
    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()>;
}

/// What a peer has before it contacts a host: an identity and credentials.
pub trait Ticket: Sized + 'static {
    /// Returns a ticket for a later contact of the same peer.
    async fn renew(&self) -> Result<Self>;

    /// Waits until the session of the peer's earlier contact has closed.
    async fn wait_until_closed(&self) {}
}

impl Ticket for SocketAddr {
    async fn renew(&self) -> Result<Self> {
        Ok(*self)
    }
}

/// The implementation of the `invoke` method of a `Framework`.
pub type Handler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Result<Bytes>> + Send + Sync>;

/// An RPC framework without references, on which the handoff of signed tokens is built.
pub trait Framework: Clone + Send + Sync + 'static {
    /// Starts a server whose `invoke` method runs `handler`.
    fn serve_handler(network: Network, handler: Handler) -> Result<tls::Dialer>;
    fn dial(dialer: tls::Dialer) -> impl Future<Output = Result<Self>> + Send;
    fn invoke_handler(&self, request: Bytes) -> impl Future<Output = Result<Bytes>> + Send;
}

/// Starts serving on the current runtime.
pub async fn start_host(host: &Host) -> Result<Target> {
    Ok(match host.system {
        System::Tercet => Target::Tercet(tercet::start_host(host).await?),
        System::Tonic => Target::Tonic(tonic::start_host(host).await?),
        System::Tarpc => Target::Tarpc(tarpc::start_host(host.network, None)?),
        System::Capnp => Target::Capnp(capnp::start_host(host.network)?),
        System::Quinn => Target::Quinn(quinn::start_host(host.network)?),
        System::S2nDc => Target::S2nDc(s2n_dc::start_host(host.network).await?),
        System::UdpFloor => Target::UdpFloor(floor_udp::start_host(host.network)?),
        System::TcpFloor => Target::TcpFloor(vec![serve_tcp(host.network, floor_tcp::serve_connection)?]),
    })
}

fn run_computation() {
    let end_time = Instant::now() + COMPUTE_TIME;
    while Instant::now() < end_time {}
}

/// Listens on a free port and runs `serve` for each connection. A connection's errors surface at its client.
fn serve_tcp<F>(network: Network, serve: impl Fn(TcpStream) -> F + 'static) -> Result<SocketAddr>
where
    F: Future<Output = Result<()>> + 'static,
{
    let socket = TcpSocket::new_v4()?;
    configure_tcp(&socket)?;
    socket.bind((network.bind_ip, 0).into())?;
    let listener = socket.listen(LISTEN_BACKLOG)?;
    let address = network.translate_address(listener.local_addr()?);
    spawn_local(async move {
        loop {
            let (stream, _) = listener.accept().await.expect("accepting a connection failed");
            spawn_local(serve(stream));
        }
    });
    Ok(address)
}

async fn connect_tcp(address: SocketAddr) -> Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    configure_tcp(&stream)?;
    Ok(stream)
}

/// Emulates a stream of `byte_count` bytes with calls. `transfer` takes a chunk's offset and returns its end offset.
async fn transfer_chunks(byte_count: u64, transfer: impl AsyncFn(u64) -> Result<u64>) -> Result<()> {
    let check_transfer = async |offset| {
        pattern::check_length(transfer(offset).await?, byte_count.min(offset + pattern::CHUNK_BYTES as u64))
    };
    stream::iter(pattern::list_offsets(byte_count))
        .map(Ok)
        .try_for_each_concurrent(CHUNKS_IN_FLIGHT, &check_transfer)
        .await
}

/// Sets the options that Tercet uses. They speed up every system's bulk transfers.
fn configure_tcp(socket: &impl std::os::fd::AsFd) -> std::io::Result<()> {
    let socket = socket2::SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(64 * 1024)
}
