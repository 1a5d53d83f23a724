//! Simulated TCP: ordered bytes, backpressure, half-close and refused dials.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
use tercet::platform::{Listener, StreamSocket};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until};

use super::congestion::{HEADER_BYTES, SEGMENT_BYTES, SocketState, send_segments};
use super::mailbox::Mailbox;
use super::network::{Network, Port};
use crate::workload::to_address;

const WINDOW_BYTES: usize = 256 * 1024;
const FIRST_SYN_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// The input of the task that sends for the kernel, on a path with a bottleneck.
    writes: Option<UnboundedSender<Bytes>>,
    state: Arc<Mutex<SocketState>>,
}

impl TcpSocket {
    /// Connects from the first of `nodes` to the second.
    pub async fn connect(network: Arc<Mutex<Network>>, nodes: [usize; 2]) -> io::Result<Box<dyn StreamSocket>> {
        let (socket, reverse_nodes) = (Self::new(&network, nodes, Default::default()), [nodes[1], nodes[0]]);
        transmit_syn(&network, nodes).await;
        let port = network.lock().find_port(nodes[1]);
        let result = port.map(|port| {
            let source_port = network.lock().random.draw_integer(0x8000..=0xffff) as u16;
            let accepted = Self::new(&network, reverse_nodes, [socket.outgoing.clone(), socket.incoming.clone()]);
            port.lock().connections.append(Instant::now(), (accepted, (to_address(nodes[0]).ip(), source_port).into()));
        });
        transmit_syn(&network, reverse_nodes).await;
        result.ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(socket))
    }

    fn new(network: &Arc<Mutex<Network>>, nodes: [usize; 2], [incoming, outgoing]: [Arc<Mutex<Pipe>>; 2]) -> Self {
        let state = Arc::<Mutex<SocketState>>::default();
        let writes = network.lock().has_bottleneck(nodes).then(|| {
            let ((sender, receiver), pipe) = (unbounded_channel(), outgoing.clone());
            let deliver = move |arrival_time, segment| pipe.lock().segments.append(arrival_time, segment);
            tokio::spawn(send_segments(network.clone(), nodes, receiver, state.clone(), deliver));
            sender
        });
        Self { network: network.clone(), nodes, incoming, outgoing, writes, state }
    }

    fn send_bytes(&self, pipe: &mut Pipe, bytes: Bytes) {
        match &self.writes {
            // The task ends after the first empty write.
            Some(writes) => _ = writes.send(bytes),
            None => pipe.segments.append(self.compute_arrival_time(), bytes),
        }
    }

    fn compute_arrival_time(&self) -> Instant {
        self.network.lock().compute_arrival_time(self.nodes)
    }
}

/// Waits until a SYN, or its acknowledgement, has arrived.
async fn transmit_syn(network: &Mutex<Network>, nodes: [usize; 2]) {
    for attempt in 0.. {
        let arrival_time = network.lock().transmit_packet(nodes, HEADER_BYTES);
        match arrival_time {
            Some(time) => return sleep_until(time).await,
            None => sleep(FIRST_SYN_TIMEOUT * (1 << attempt)).await,
        }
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
            self.send_bytes(&mut pipe, Bytes::copy_from_slice(&bytes[..length]));
        }
        Poll::Ready(Ok(length))
    }

    fn set_pacing_rate(&self, rate: Option<u64>) {
        self.state.lock().pacing_rate = rate;
    }

    fn count_retransmissions(&self) -> Option<(u32, u32)> {
        Some((self.state.lock().retransmission_count, SEGMENT_BYTES as u32))
    }

    fn shutdown(&self) -> io::Result<()> {
        self.send_bytes(&mut self.outgoing.lock(), Bytes::new());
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
