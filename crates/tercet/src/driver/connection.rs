//! The task of one TCP connection. It encrypts and decrypts records without the node's lock.

use std::cell::Cell;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tercet_proto::{ConnectionId, Record, RecordReader};
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::shared::{Shared, State};

/// A connection lets other tasks and sockets be served after it has moved this many bytes in one direction.
const YIELD_INTERVAL_BYTES: usize = 256 * 1024;

thread_local! {
    /// The buffer for encrypted records. A connection holds it only during a write, so an idle one has no buffer.
    static RECORD_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The driver's handle to a connection. Dropping it aborts the connection.
pub(crate) struct ConnectionState {
    writable: Arc<Notify>,
    is_shutdown_requested: bool,
    _abort_guard: DropGuard,
}

impl ConnectionState {
    pub(super) fn wake_writer(&self) {
        self.writable.notify_one();
    }

    pub(super) fn request_shutdown(&mut self) {
        self.is_shutdown_requested = true;
        self.wake_writer();
    }
}

pub(super) struct Connection {
    shared: Arc<Shared>,
    id: ConnectionId,
    writable: Arc<Notify>,
    aborted: CancellationToken,
    is_read_closed: AtomicBool,
}

impl Connection {
    pub(super) fn register(shared: &Arc<Shared>, state: &mut State, id: ConnectionId) -> Self {
        let writable = Arc::new(Notify::new());
        let aborted = CancellationToken::new();
        let _abort_guard = aborted.clone().drop_guard();
        state
            .connections
            .insert(id, ConnectionState { writable: writable.clone(), is_shutdown_requested: false, _abort_guard });
        Self { shared: shared.clone(), id, writable, aborted, is_read_closed: AtomicBool::new(false) }
    }

    /// Serves the socket that `connect` returns until it closes or the endpoint aborts it.
    pub(super) async fn run(self, connect: impl Future<Output = io::Result<TcpStream>>) {
        let Some(result) = self.aborted.run_until_cancelled(async { self.serve(connect.await?).await }).await else {
            return;
        };
        if let Err(error) = result {
            tracing::debug!(connection = ?self.id, %error, "connection failed");
        }
        self.shared.update(|state| {
            state.connections.remove(&self.id);
            state.endpoint.handle_disconnected(self.id);
        });
    }

    async fn serve(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        // Bytes that wait in the endpoint, unlike those in the kernel, can be overtaken by small calls.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(64 * 1024)?;
        self.shared.update(|state| state.endpoint.handle_connected(self.id));
        let (reader, writer) = stream.split();
        tokio::try_join!(self.read_records(reader), self.write_records(writer)).map(drop)
    }

    async fn read_records(&self, socket: ReadHalf<'_>) -> io::Result<()> {
        let mut reader = RecordReader::default();
        let mut budget = Budget::default();
        loop {
            socket.readable().await?;
            match socket.try_read_buf(reader.prepare_buffer()) {
                Ok(0) => break,
                Ok(length) => {
                    reader.decrypt();
                    self.shared.update(|state| state.endpoint.handle_records(self.id, &mut reader));
                    budget.consume(&self.shared, length).await;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => reader.shrink(),
                Err(error) => return Err(error),
            }
        }
        self.is_read_closed.store(true, Relaxed);
        self.writable.notify_one();
        Ok(())
    }

    async fn write_records(&self, mut socket: WriteHalf<'_>) -> io::Result<()> {
        let mut budget = Budget::default();
        while let Some(record) = self.wait_for_record().await {
            let mut buffer = RECORD_BUFFER.take();
            let bytes = record.seal(&mut buffer);
            socket.write_all(bytes).await?;
            let length = bytes.len();
            RECORD_BUFFER.set(buffer);
            budget.consume(&self.shared, length).await;
        }
        socket.shutdown().await
    }

    /// Returns `None` when the write half must close.
    async fn wait_for_record(&self) -> Option<Record> {
        while !self.is_read_closed.load(Relaxed) {
            let (record, is_shutdown_requested) = self.shared.update(|state| {
                let is_shutdown_requested = state.connections.get(&self.id).is_none_or(|own| own.is_shutdown_requested);
                (state.endpoint.poll_record(self.id), is_shutdown_requested)
            });
            if record.is_some() || is_shutdown_requested {
                return record;
            }
            self.writable.notified().await;
        }
        None
    }
}

/// Counts the bytes since a task last yielded.
#[derive(Default)]
struct Budget(usize);

impl Budget {
    async fn consume(&mut self, shared: &Shared, byte_count: usize) {
        self.0 += byte_count;
        if self.0 >= YIELD_INTERVAL_BYTES {
            self.0 = 0;
            // With a yield alone, datagrams and handshakes would wait for a turn of every busy connection.
            let _permit = shared.bulk_permits.acquire().await;
            tokio::task::yield_now().await;
        }
    }
}

/// Connects to `address`, from `source_ip` if that can reach it.
pub(super) async fn dial(address: SocketAddr, source_ip: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let is_usable = |ip: &IpAddr| {
        !ip.is_unspecified() && ip.is_ipv4() == address.is_ipv4() && (!ip.is_loopback() || address.ip().is_loopback())
    };
    if let Some(ip) = source_ip.filter(is_usable) {
        // Choosing the port in `connect` lets connections to different destinations share it.
        #[cfg(target_os = "linux")]
        nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
        socket.bind((ip, 0).into())?;
    }
    socket.connect(address).await
}
