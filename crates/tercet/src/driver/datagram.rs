//! The node's UDP socket, with batched system calls.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll};

use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use socket2::Socket;
use tercet_proto::Transmit;
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::Config;
use crate::shared::Shared;

/// The kernel coalesces received datagrams up to this size.
const RECEIVE_SLOT_BYTES: usize = 64 * 1024;
/// The most bytes that one segmented send can carry.
const MAX_SEND_BYTES: usize = 65_000;
/// The most sends between two reads of the socket.
const MAX_SENDS_PER_BATCH: usize = 64;

thread_local! {
    /// Shared by the nodes of a thread. Only the pages that the kernel has written to are resident.
    static RECEIVE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH_SIZE * RECEIVE_SLOT_BYTES]);
}

pub(super) struct DatagramSocket {
    socket: UdpSocket,
    offload: UdpSocketState,
    is_ipv6: bool,
    max_segments: usize,
    /// The datagrams in `send_buffer` from `send_offset` on. They remain after a batch only if the socket was full.
    unsent: VecDeque<Transmit>,
    send_buffer: Vec<u8>,
    send_offset: usize,
}

impl DatagramSocket {
    pub(super) fn new(socket: Socket, config: &Config) -> io::Result<Self> {
        // Linux clamps these sizes to its limits, and other systems refuse them. Either way the default size works.
        _ = socket.set_recv_buffer_size(config.socket_buffer_bytes);
        _ = socket.set_send_buffer_size(config.socket_buffer_bytes);
        let socket = UdpSocket::from_std(socket.into())?;
        Ok(Self {
            offload: UdpSocketState::new((&socket).into())?,
            is_ipv6: socket.local_addr()?.is_ipv6(),
            max_segments: (MAX_SEND_BYTES / config.max_datagram_bytes).max(1),
            socket,
            unsent: VecDeque::new(),
            send_buffer: Vec::new(),
            send_offset: 0,
        })
    }

    /// Ready when there are datagrams to receive, or when blocked datagrams can be sent.
    pub(super) fn poll_ready(&self, context: &mut Context<'_>) -> Poll<()> {
        if !self.unsent.is_empty() && self.socket.poll_send_ready(context).is_ready() {
            return Poll::Ready(());
        }
        self.socket.poll_recv_ready(context).map(drop)
    }

    /// Passes one batch of datagrams to the endpoint, and returns whether the socket may have more.
    pub(super) fn receive_batch(&self, shared: &Shared) -> bool {
        let result = self.socket.try_io(Interest::READABLE, || {
            let slot_count = RECEIVE_BUFFER.with_borrow_mut(|buffer| self.receive_into(buffer, shared))?;
            // A partial batch shows that the socket is empty, without another system call.
            if slot_count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        result.is_ok()
    }

    fn receive_into(&self, buffer: &mut [u8], shared: &Shared) -> io::Result<usize> {
        let mut chunks = buffer.chunks_exact_mut(RECEIVE_SLOT_BYTES);
        let mut slots: [_; BATCH_SIZE] = std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metadata = [RecvMeta::default(); BATCH_SIZE];
        let slot_count = self.offload.recv((&self.socket).into(), &mut slots, &mut metadata)?;

        let (mut state, _) = shared.lock_and_set_time();
        for (slot, metadata) in slots.iter_mut().zip(&metadata).take(slot_count) {
            for datagram in slot[..metadata.len].chunks_mut(metadata.stride.max(1)) {
                state.endpoint.handle_datagram(canonicalize_address(metadata.addr), datagram);
            }
        }
        Ok(slot_count)
    }

    /// Sends the endpoint's datagrams, and marks the state as dirty if it may have more.
    pub(super) fn send_batch(&mut self, shared: &Shared) {
        if !self.send_unsent() {
            return;
        }
        let max_segments = self.offload.max_gso_segments().min(self.max_segments);
        let mut state = shared.lock();
        let transmits = std::iter::from_fn(|| state.endpoint.poll_datagram(&mut self.send_buffer, max_segments));
        self.unsent.extend(transmits.take(MAX_SENDS_PER_BATCH));
        state.is_dirty |= self.unsent.len() == MAX_SENDS_PER_BATCH;
        drop(state);
        self.send_unsent();
    }

    /// Returns false if the socket's send buffer is full.
    fn send_unsent(&mut self) -> bool {
        while let Some(transmit) = self.unsent.front() {
            match self.send_datagrams(transmit, &self.send_buffer[self.send_offset..][..transmit.length]) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                // The endpoint treats this as packet loss.
                Err(error) => tracing::debug!(destination = %transmit.destination, %error, "cannot send datagram"),
            }
            self.send_offset += transmit.length;
            self.unsent.pop_front();
        }
        self.send_buffer.clear();
        self.send_offset = 0;
        true
    }

    fn send_datagrams(&self, transmit: &Transmit, contents: &[u8]) -> io::Result<()> {
        let mut destination = transmit.destination;
        if let (true, IpAddr::V4(ip)) = (self.is_ipv6, destination.ip()) {
            destination.set_ip(ip.to_ipv6_mapped().into());
        }
        let segment_size = (transmit.segment_size < contents.len()).then_some(transmit.segment_size);
        let transmit = quinn_udp::Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        self.socket.try_io(Interest::WRITABLE, || self.offload.try_send((&self.socket).into(), &transmit))
    }
}

/// Converts the IPv4-mapped addresses of a dual-stack socket to IPv4.
pub(super) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}
