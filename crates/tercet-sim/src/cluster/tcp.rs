//! Simulated TCP: ordered bytes, backpressure, half-close and refused dials.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
use tercet::platform::{Listener, StreamSocket};
use tokio::time::{Instant, sleep_until};

use super::mailbox::Mailbox;
use super::network::{Network, Port};
use crate::workload::to_address;

const WINDOW_BYTES: usize = 256 * 1024;

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    /// An empty segment marks the end.
    segments: Mailbox<Bytes>,
    unread_bytes: usize,
    writer: Option<Waker>,
    /// When the writer learns that the reader has closed its socket.
    reset: Mailbox<()>,
}

pub struct TcpSocket {
    network: Arc<Mutex<Network>>,
    nodes: [usize; 2],
    incoming: Arc<Mutex<Pipe>>,
    outgoing: Arc<Mutex<Pipe>>,
}

impl TcpSocket {
    /// Connects from the first of `nodes` to the second.
    pub async fn connect(network: Arc<Mutex<Network>>, nodes: [usize; 2]) -> io::Result<Box<dyn StreamSocket>> {
        let socket = Self { network: network.clone(), nodes, incoming: Arc::default(), outgoing: Arc::default() };
        sleep_until(socket.compute_arrival_time()).await;
        let port = network.lock().find_port(nodes[1]);
        let result = port.map(|port| {
            let source_port = network.lock().random.draw_integer(0x8000..=0xffff) as u16;
            let accepted =
                Self { network, nodes, incoming: socket.outgoing.clone(), outgoing: socket.incoming.clone() };
            port.lock().connections.append(Instant::now(), (accepted, (to_address(nodes[0]).ip(), source_port).into()));
        });
        sleep_until(socket.compute_arrival_time()).await;
        result.ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(socket))
    }

    fn compute_arrival_time(&self) -> Instant {
        self.network.lock().compute_arrival_time(self.nodes)
    }
}

impl StreamSocket for TcpSocket {
    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.incoming.lock().segments.poll_arrival(context).map(Ok)
    }

    fn try_read(&self, buffer: &mut dyn BufMut) -> io::Result<usize> {
        let mut pipe = self.incoming.lock();
        let segment = pipe.segments.peek().ok_or(io::ErrorKind::WouldBlock)?;
        let bytes = segment.split_to(segment.len().min(buffer.chunk_mut().len()));
        buffer.put_slice(&bytes);
        if segment.is_empty() && !bytes.is_empty() {
            pipe.segments.pop();
        }
        pipe.unread_bytes -= bytes.len();
        if let Some(writer) = pipe.writer.take() {
            writer.wake();
        }
        Ok(bytes.len())
    }

    fn poll_write(&self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut pipe = self.outgoing.lock();
        if pipe.reset.poll_arrival(context).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        if pipe.unread_bytes == WINDOW_BYTES {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let length = bytes.len().min(WINDOW_BYTES - pipe.unread_bytes);
        if length > 0 {
            pipe.unread_bytes += length;
            pipe.segments.append(self.compute_arrival_time(), Bytes::copy_from_slice(&bytes[..length]));
        }
        Poll::Ready(Ok(length))
    }

    fn shutdown(&self) -> io::Result<()> {
        self.outgoing.lock().segments.append(self.compute_arrival_time(), Bytes::new());
        Ok(())
    }
}

impl Drop for TcpSocket {
    fn drop(&mut self) {
        _ = self.shutdown();
        self.incoming.lock().reset.append(self.compute_arrival_time(), ());
    }
}

pub struct TcpListener(pub Arc<Mutex<Port>>);

impl Listener for TcpListener {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Box<dyn StreamSocket>, SocketAddr)>> {
        self.0.lock().connections.poll_pop(context).map(|(socket, source)| Ok((Box::new(socket) as _, source)))
    }
}
