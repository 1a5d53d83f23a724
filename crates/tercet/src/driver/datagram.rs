//! Moves datagrams between the UDP socket and the endpoint.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::task::{Context, Poll};

use quinn_udp::{BATCH_SIZE, RecvMeta};
use socket2::Socket;
use tercet_proto::Transmit;
use tokio::io::Interest;

use super::udp::BatchSocket;
use crate::Config;
use crate::shared::Shared;

/// The kernel coalesces received datagrams up to 64 KiB. The padding puts the starts of the slots in different cache sets.
const RECEIVE_SLOT_BYTES: usize = 64 * 1024 + 128;
/// The most bytes that one segmented send can carry.
const MAX_SEND_BYTES: usize = 65_000;
/// The most sends between two reads of the socket.
const MAX_SENDS_PER_BATCH: usize = 64;

thread_local! {
    /// Shared by the nodes of a thread. Only the pages that the kernel has written to are resident.
    static RECEIVE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH_SIZE * RECEIVE_SLOT_BYTES]);
}

pub(super) struct DatagramSocket {
    udp: BatchSocket,
    max_segments: usize,
    /// Datagrams remain here after a batch only if the socket was full.
    unsent: SendQueue,
}

impl DatagramSocket {
    pub(super) fn new(socket: Socket, config: &Config) -> io::Result<Self> {
        Ok(Self {
            udp: BatchSocket::new(socket, config.socket_buffer_bytes)?,
            max_segments: (MAX_SEND_BYTES / config.max_datagram_bytes).max(1),
            unsent: SendQueue::default(),
        })
    }

    /// Ready when there are datagrams to receive.
    pub(super) fn poll_ready(&self, context: &mut Context<'_>) -> Poll<()> {
        self.udp.socket.poll_read_ready(context).map(drop)
    }

    /// Whether datagrams wait for room in the socket's send buffer.
    pub(super) fn is_send_blocked(&self) -> bool {
        !self.unsent.transmits.is_empty()
    }

    /// Passes one batch of datagrams to the endpoint, and returns whether the socket may have more.
    pub(super) fn receive_batch(&self, shared: &Shared) -> bool {
        let result = self.udp.socket.try_io(Interest::READABLE, |_| {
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
        let slot_count = self.udp.receive(&mut slots, &mut metadata)?;

        let (mut state, _) = shared.lock_and_set_time();
        for (slot, metadata) in slots.iter_mut().zip(&metadata).take(slot_count) {
            for datagram in slot[..metadata.len].chunks_mut(metadata.stride.max(1)) {
                state.endpoint.handle_datagram(metadata.addr, datagram);
            }
        }
        Ok(slot_count)
    }

    /// Sends the endpoint's datagrams, and marks the state as dirty if it may have more.
    pub(super) fn send_batch(&mut self, shared: &Shared) {
        if !self.unsent.flush(&self.udp) {
            return;
        }
        let max_segments = self.udp.max_segments().min(self.max_segments);
        let SendQueue { transmits, contents } = &mut self.unsent;
        let mut state = shared.lock();
        let poll_datagram = || state.endpoint.poll_datagram(contents, max_segments);
        transmits.extend(std::iter::from_fn(poll_datagram).take(MAX_SENDS_PER_BATCH));
        state.is_dirty |= transmits.len() == MAX_SENDS_PER_BATCH;
        drop(state);
        self.unsent.flush(&self.udp);
    }
}

#[derive(Default)]
struct SendQueue {
    transmits: Vec<Transmit>,
    /// The bytes of `transmits`, in order.
    contents: Vec<u8>,
}

impl SendQueue {
    /// Returns false if datagrams remain because the socket's send buffer is full.
    fn flush(&mut self, udp: &BatchSocket) -> bool {
        let (mut index, mut offset) = (0, 0);
        while index < self.transmits.len()
            && let count @ 1.. = udp.send_prefix(&self.transmits[index..], &self.contents[offset..])
        {
            offset += count_bytes(&self.transmits[index..][..count]);
            index += count;
        }
        self.transmits.drain(..index);
        self.contents.drain(..offset);
        self.transmits.is_empty()
    }
}

fn count_bytes(transmits: &[Transmit]) -> usize {
    transmits.iter().map(|transmit| transmit.length).sum()
}
