//! quinn as a bare transport: each peer has a UDP socket, a connection and one stream for all its operations.

use std::{
    io::{self, IoSliceMut},
    net::{Ipv4Addr, SocketAddr},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use nix::sys::socket::{setsockopt, sockopt::UdpGroSegment};
use quinn::{
    AsyncUdpSocket, ClientConfig, Endpoint, EndpointConfig, Incoming, MtuDiscoveryConfig, Runtime, SendStream,
    ServerConfig, TokioRuntime, TransportConfig, UdpPoller,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
    udp::{RecvMeta, Transmit},
};
use socket2::{Domain, Socket, Type};

use super::{
    Client, Network, Operation, System, Ticket,
    records::{Connection, Pipeline, Sink},
    tls::{SERVER_NAME, TlsTarget, create_server_config},
};

const WINDOW_BYTES: u32 = 4 << 20;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// quinn passes up to ten datagrams to one `sendmsg`, which takes at most 65,507 bytes.
const MAX_DATAGRAM_BYTES: u16 = 6550;
/// A peer that accepts only QUIC's minimum size receives no MTU probes, which would be wasted on small calls.
const MIN_DATAGRAM_BYTES: u16 = 1200;

pub struct QuinnClient(Pipeline);

pub struct QuinnTicket {
    endpoint: Endpoint,
    address: SocketAddr,
    must_resume: bool,
}

pub fn start_host(network: Network) -> Result<TlsTarget> {
    let (mut tls_config, credentials) = create_server_config(network)?;
    tls_config.max_early_data_size = if network.has_tls_tickets { u32::MAX } else { 0 };
    let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls_config)?));
    config.transport_config(create_transport_config(MAX_DATAGRAM_BYTES));
    let endpoint = bind_endpoint(network.bind_ip, MAX_DATAGRAM_BYTES, Some(config))?;
    let address = network.translate_address(endpoint.local_addr()?);
    tokio::spawn(async move {
        while let Some(incoming) = endpoint.accept().await {
            tokio::spawn(serve_connection(incoming));
        }
    });
    Ok(TlsTarget { address, credentials })
}

async fn serve_connection(incoming: Incoming) -> Result<()> {
    let (sink, source) = incoming.await?.accept_bi().await?;
    Connection::new(source, sink).serve_requests().await
}

impl QuinnTicket {
    /// Binds the socket of a peer that will perform `operation`.
    pub fn bind(target: &TlsTarget, operation: Operation) -> Result<Self> {
        let datagram_bytes = if operation.count_bytes() > 0 { MAX_DATAGRAM_BYTES } else { MIN_DATAGRAM_BYTES };
        let mut tls_config = target.credentials.create_client_config()?;
        tls_config.enable_early_data = true;
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls_config)?));
        config.transport_config(create_transport_config(datagram_bytes));
        let mut endpoint = bind_endpoint(Ipv4Addr::LOCALHOST, datagram_bytes, None)?;
        endpoint.set_default_client_config(config);
        Ok(Self { endpoint, address: target.address, must_resume: false })
    }
}

impl Ticket for QuinnTicket {
    async fn renew(&self) -> Result<Self> {
        Ok(Self { endpoint: self.endpoint.clone(), address: self.address, must_resume: true })
    }

    async fn wait_until_closed(&self) {
        self.endpoint.wait_idle().await;
    }
}

impl Client for QuinnClient {
    type Ticket = QuinnTicket;

    async fn connect(ticket: QuinnTicket) -> Result<Self> {
        let connecting = ticket.endpoint.connect(ticket.address, SERVER_NAME)?;
        let connection = if ticket.must_resume {
            // If the host does not resume the session, it rejects the 0-RTT stream, and the first call fails.
            connecting.into_0rtt().map_err(|_| anyhow!("the earlier contact left no TLS session ticket"))?.0
        } else {
            connecting.await?
        };
        let (sink, source) = connection.open_bi().await?;
        Ok(Self(Pipeline::spawn(System::Quinn, Connection::new(source, sink))))
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        self.0.execute(operation, call_id).await
    }
}

impl Sink for SendStream {
    async fn send_chunk(&mut self, chunk: Bytes) -> Result<()> {
        Ok(self.write_chunk(chunk).await?)
    }
}

fn create_transport_config(datagram_bytes: u16) -> Arc<TransportConfig> {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(datagram_bytes);
    let mut config = TransportConfig::default();
    config
        .stream_receive_window(WINDOW_BYTES.into())
        .max_concurrent_bidi_streams(1u32.into())
        .max_concurrent_uni_streams(0u32.into())
        .mtu_discovery_config(Some(discovery));
    Arc::new(config)
}

fn bind_endpoint(ip: Ipv4Addr, datagram_bytes: u16, server_config: Option<ServerConfig>) -> Result<Endpoint> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.bind(&SocketAddr::from((ip, 0)).into())?;
    let mut config = EndpointConfig::default();
    config.max_udp_payload_size(datagram_bytes)?;
    let mut async_socket = TokioRuntime.wrap_udp_socket(socket.try_clone()?.into())?;
    if datagram_bytes == MIN_DATAGRAM_BYTES {
        setsockopt(&socket, UdpGroSegment, &false)?;
        async_socket = Arc::new(SocketWithoutGro(async_socket));
    }
    Ok(Endpoint::new_with_abstract_socket(config, server_config, async_socket, Arc::new(TokioRuntime))?)
}

/// With GRO, an endpoint's receive buffer takes at least 2.4 MB, which is 29 GB for the peers of `resumed`.
#[derive(Debug)]
struct SocketWithoutGro(Arc<dyn AsyncUdpSocket>);

impl AsyncUdpSocket for SocketWithoutGro {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.0.try_send(transmit)
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_recv(context, buffers, metadata)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.0.max_transmit_segments()
    }
}
