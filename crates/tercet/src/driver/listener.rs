//! Binds a node's sockets, and accepts its TCP connections.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;

use super::connection::Connection;
use super::datagram::DatagramSocket;
use crate::Config;
use crate::shared::Shared;

/// Connections wait in this queue while the pool is full.
const LISTEN_BACKLOG: i32 = 4096;
/// An ephemeral TCP port can be in use for UDP.
const MAX_BIND_ATTEMPTS: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Sockets {
    pub(super) datagram_socket: DatagramSocket,
    pub(super) listener: Option<TcpListener>,
    /// The address of `listener`.
    pub local_address: Option<SocketAddr>,
}

impl Sockets {
    /// Binds a TCP listener and a UDP socket to the same port.
    pub(crate) fn bind_listener(address: SocketAddr, config: &Config) -> io::Result<Self> {
        let retry_count = if address.port() == 0 { MAX_BIND_ATTEMPTS - 1 } else { 0 };
        for _ in 0..retry_count {
            match Self::bind_pair(address, config) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result,
            }
        }
        Self::bind_pair(address, config)
    }

    /// Binds only a UDP socket, which is dual-stack if the system has IPv6.
    pub(crate) fn bind_client(config: &Config) -> io::Result<Self> {
        let socket = bind_socket((Ipv6Addr::UNSPECIFIED, 0).into(), Type::DGRAM)
            .or_else(|_| bind_socket((Ipv4Addr::UNSPECIFIED, 0).into(), Type::DGRAM))?;
        Ok(Self { datagram_socket: DatagramSocket::new(socket, config)?, listener: None, local_address: None })
    }

    fn bind_pair(address: SocketAddr, config: &Config) -> io::Result<Self> {
        let socket = bind_socket(address, Type::STREAM)?;
        socket.listen(LISTEN_BACKLOG)?;
        let listener = TcpListener::from_std(socket.into())?;
        let local_address = listener.local_addr()?;
        let datagram_socket = DatagramSocket::new(bind_socket(local_address, Type::DGRAM)?, config)?;
        Ok(Self { datagram_socket, listener: Some(listener), local_address: Some(local_address) })
    }
}

fn bind_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
    socket.set_nonblocking(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    if socket_type == Type::STREAM {
        // A restarted node must not wait for its old connections to leave TIME_WAIT.
        socket.set_reuse_address(true)?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

pub(super) async fn accept_connections(shared: Arc<Shared>, listener: TcpListener) {
    let mut is_failing = false;
    loop {
        match listener.accept().await {
            Ok((stream, source)) => {
                is_failing = false;
                let connection = admit_connection(&shared, source).await;
                tokio::spawn(connection.run(std::future::ready(Ok(stream))));
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            // Typically the descriptor limit. The connection stays in the backlog.
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "cannot accept connections; is max_connections above the descriptor limit?");
                }
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Waits until the pool has room.
async fn admit_connection(shared: &Arc<Shared>, source: SocketAddr) -> Connection {
    loop {
        let connection = shared.update(|state| {
            let id = state.endpoint.accept_connection(source)?;
            Some(Connection::register(shared, state, id))
        });
        match connection {
            Some(connection) => return connection,
            None => shared.accept_ready.notified().await,
        }
    }
}
