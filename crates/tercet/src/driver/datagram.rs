//! Moves datagrams between the UDP socket and the endpoint.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use quinn_udp::{BATCH_SIZE, RecvMeta};
use socket2::Socket;

use tokio::io::Interest;

use super::offload::{Job, Offload};
use super::send_queue::SendQueue;
use super::udp::BatchSocket;
use crate::Config;
use crate::shared::Shared;

/// The kernel coalesces received datagrams up to 64 KiB. The padding puts the starts of the slots in different cache sets.
const RECEIVE_SLOT_BYTES: usize = 64 * 1024 + 128;
/// The most sends between two reads of the socket.
const MAX_SENDS_PER_BATCH: usize = 64;
/// Sends that take less time in total are not offloaded.
const MIN_OFFLOADED_SEND_TIME: Duration = Duration::from_micros(120);
/// The sends of one offloaded job take about this long.
const SEND_JOB_TIME: Duration = Duration::from_micros(30);

thread_local! {
    /// Shared by the nodes of a thread. Only the pages that the kernel has written to are resident.
    static RECEIVE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH_SIZE * RECEIVE_SLOT_BYTES]);
}

pub(super) struct DatagramSocket {
    udp: Arc<BatchSocket>,
    pub offload: Offload,
    /// The moving average of the time that one send takes. It varies tenfold between machines.
    mean_send_time: Duration,
    /// Datagrams remain here after a batch only if the socket was full.
    unsent: SendQueue,
}

impl DatagramSocket {
    pub(super) fn new(socket: Socket, config: &Config) -> io::Result<Self> {
        let udp = Arc::new(BatchSocket::new(socket, config.socket_buffer_bytes)?);
        Ok(Self {
            offload: Offload::new(&udp, config.max_offload_threads),
            udp,
            mean_send_time: Duration::ZERO,
            unsent: SendQueue::default(),
        })
    }

    /// Ready when there are datagrams to receive.
    pub(super) fn poll_ready(&self, context: &mut Context<'_>) -> Poll<()> {
        self.udp.socket.poll_read_ready(context).map(drop)
    }

    /// Whether datagrams wait for room in the socket's send buffer.
    pub(super) fn is_send_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Passes one batch of datagrams to the endpoint, and returns whether the socket may have more.
    pub(super) fn receive_batch(&mut self, shared: &Shared) -> bool {
        let Self { udp, offload, unsent, .. } = self;
        let result = udp.socket.try_io(Interest::READABLE, |_| {
            let slot_count = RECEIVE_BUFFER.with_borrow_mut(|buffer| {
                let mut chunks = buffer.chunks_exact_mut(RECEIVE_SLOT_BYTES);
                let mut slots: [_; BATCH_SIZE] =
                    std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
                let mut metadata = [RecvMeta::default(); BATCH_SIZE];
                let slot_count = udp.receive(&mut slots, &mut metadata)?;
                // The batch can hold the answer to a first message that another thread has sent.
                finish_jobs(offload, unsent, shared);
                deliver_datagrams(&mut slots[..slot_count], &metadata, shared);
                io::Result::Ok(slot_count)
            })?;
            // A partial batch shows that the socket is empty, without another system call.
            if slot_count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        finish_jobs(offload, unsent, shared);
        result.is_ok()
    }

    /// Sends the endpoint's datagrams, and marks the state as dirty if it may have more.
    pub(super) fn send_batch(&mut self, shared: &Shared) {
        if self.is_send_blocked() {
            self.unsent.flush(&self.udp);
            if self.is_send_blocked() {
                return;
            }
        }
        let max_segments = self.udp.max_segments();
        let SendQueue { transmits, contents } = &mut self.unsent;
        let mut state = shared.lock();
        let poll_datagram = || state.endpoint.poll_datagram(contents, max_segments);
        transmits.extend(std::iter::from_fn(poll_datagram).take(MAX_SENDS_PER_BATCH));
        state.is_dirty |= transmits.len() == MAX_SENDS_PER_BATCH;
        drop(state);

        if !self.offload.has_threads() || (self.unsent.transmits.len() < 2 && !self.offload.is_active()) {
            return self.unsent.flush(&self.udp);
        }
        let jobs = self.split_off_jobs();
        let (start, send_count) = (Instant::now(), self.unsent.transmits.len() as u32);
        self.unsent.flush(&self.udp);
        if let Some(send_time) = start.elapsed().checked_div(send_count) {
            self.mean_send_time = (self.mean_send_time + send_time) / 2;
        }
        if !jobs.is_empty() {
            self.offload.submit(jobs.into_iter().map(Job::Send));
        }
    }

    /// Takes the sends that are worth offloading. The first one, which can be urgent, does not wait for a thread to wake.
    fn split_off_jobs(&mut self) -> Vec<SendQueue> {
        let (min_time, kept_count) = match self.offload.is_active() {
            true if self.offload.is_polled() => (Duration::ZERO, 0),
            true => (SEND_JOB_TIME, 1),
            false => (MIN_OFFLOADED_SEND_TIME, 1),
        };
        if self.mean_send_time * (self.unsent.transmits.len() as u32) < min_time || self.offload.get_capacity().0 == 0 {
            return Vec::new();
        }
        self.unsent.split_off_chunks(kept_count, (SEND_JOB_TIME.div_duration_f32(self.mean_send_time) as usize).max(1))
    }
}

fn finish_jobs(offload: &mut Offload, unsent: &mut SendQueue, shared: &Shared) {
    let Some(outputs) = offload.take_outputs() else { return };
    unsent.append(outputs.unsent);
    if !outputs.handshakes.is_empty() {
        let (mut state, _) = shared.lock_and_set_time();
        outputs.handshakes.into_iter().for_each(|output| state.endpoint.finish_handshake(output));
    }
}

fn deliver_datagrams(slots: &mut [IoSliceMut<'_>], metadata: &[RecvMeta], shared: &Shared) {
    let (mut state, _) = shared.lock_and_set_time();
    state.endpoint.prefetch_state(slots.iter().zip(metadata).map(|(slot, metadata)| &slot[..metadata.len]));
    for (slot, metadata) in slots.iter_mut().zip(metadata) {
        for datagram in slot[..metadata.len].chunks_mut(metadata.stride.max(1)) {
            state.endpoint.handle_datagram(metadata.addr, datagram);
        }
    }
}
