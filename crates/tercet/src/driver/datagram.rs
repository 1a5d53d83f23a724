//! Moves datagrams between a partition's socket and its endpoint.

use std::net::{IpAddr, SocketAddr};

use tercet_proto::{Endpoint, Time, Transmit, select_partition};

use super::mailbox::Message;
use super::platform::{Datagram, DatagramSocket};
use crate::shared::{Shared, StateGuard};

pub(super) const MAX_TRANSMITS_PER_BATCH: usize = 64;

/// The state of the reads of one iteration.
#[derive(Default)]
pub(super) struct ReadProgress {
    pub batch_count: usize,
    pub byte_count: usize,
    /// The clock's reading before the datagrams of the latest batch.
    pub batch_start: Option<Time>,
    /// When the kernel received the latest datagram that was read.
    pub last_arrival: Option<Time>,
    pub is_discarding: bool,
}

/// Passes one batch to the endpoint, and returns whether the socket may have more. The lock stays in `guard`.
pub(super) fn receive_batch<'a>(
    shared: &'a Shared,
    guard: &mut Option<StateGuard<'a>>,
    socket: &dyn DatagramSocket,
    ignores_readiness: bool,
    progress: &mut ReadProgress,
) -> bool {
    let (own_index, partition_count) = (shared.mailbox.partition_index, shared.mailbox.inboxes.len());
    let mut now = Time::ZERO;
    *guard = None;
    progress.batch_count += 1;
    socket.receive(ignores_readiness, &mut |Datagram { source, local_ip, age, segment_size, contents }| {
        let state = guard.get_or_insert_with(|| {
            let state;
            (state, now) = shared.lock_and_set_time();
            state
        });
        shared.yield_lock(state);
        shared.run_queued_steps(state);
        let is_admitted = state.handlers.overload.admit_datagram(source, contents, age, now);
        let arrival = Arrival { source, local_ip, time: now.saturating_sub(age) };
        progress.byte_count += contents.len();
        (progress.batch_start, progress.last_arrival) = (Some(now), Some(arrival.time));
        progress.is_discarding = state.handlers.overload.intake.is_discarding();
        if !is_admitted {
            return;
        }
        let is_own = |packet| select_partition(packet, partition_count) == Some(own_index);
        if partition_count == 1 || contents.chunks(segment_size.max(1)).all(is_own) {
            return state.endpoint.handle_datagrams_at(source, local_ip, arrival.time, contents, segment_size);
        }
        for packet in contents.chunks_mut(segment_size.max(1)) {
            let indexes =
                select_partition(packet, partition_count).map_or(0..partition_count, |index| index..index + 1);
            for index in indexes.clone().filter(|&index| index != own_index) {
                shared.mailbox.inboxes[index].post(Message::Datagram(arrival, packet.into()));
            }
            if indexes.contains(&own_index) {
                arrival.deliver(&mut state.endpoint, packet);
            }
        }
    })
}

/// Where and when the kernel received a datagram.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    source: SocketAddr,
    local_ip: Option<IpAddr>,
    time: Time,
}

impl Arrival {
    pub fn deliver(self, endpoint: &mut Endpoint, packet: &mut [u8]) {
        endpoint.handle_datagram_at(self.source, self.local_ip, self.time, packet);
    }
}

/// Sealed datagrams that wait for the socket.
#[derive(Default)]
pub(super) struct SendQueue {
    transmits: Vec<Transmit>,
    /// The bytes of `transmits`, in order.
    contents: Vec<u8>,
}

impl SendQueue {
    pub fn push(&mut self, transmit: Transmit, contents: &[u8]) {
        self.transmits.push(transmit);
        self.contents.extend_from_slice(contents);
    }

    /// Passes each transmit with its bytes to `consume`, and removes it.
    pub fn drain(&mut self, mut consume: impl FnMut(Transmit, &[u8])) {
        let mut contents = &self.contents[..];
        self.transmits.drain(..).for_each(|next| consume(next, contents.split_off(..next.length).unwrap_or_default()));
        self.contents.clear();
    }

    pub fn len(&self) -> usize {
        self.transmits.len()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= MAX_TRANSMITS_PER_BATCH
    }

    pub fn is_empty(&self) -> bool {
        self.transmits.is_empty()
    }

    /// Takes a batch from the endpoint, unless the previous one has not been sent. Returns whether it took a full one.
    pub fn fill(&mut self, shared: &Shared, state: &mut StateGuard<'_>, now: Time, max_segments: usize) -> bool {
        if !self.is_empty() {
            return false;
        }
        while !self.is_full() && state.endpoint.may_have_datagrams() {
            shared.yield_lock(state);
            if let Some(transmit) = state.endpoint.poll_datagram(&mut self.contents, max_segments) {
                self.transmits.push(transmit);
            }
        }
        state.handlers.overload.intake.record_transmits(&self.transmits, now);
        self.is_full()
    }

    /// Sends datagrams until none remains or the socket's send buffer is full. Silent peers get only half of that buffer,
    /// because the kernel holds datagrams for seconds while it tries to resolve an unreachable neighbor.
    #[inline]
    pub fn flush(&mut self, socket: &dyn DatagramSocket) {
        let (mut index, mut offset) = (0, 0);
        let drops_silent = self.transmits.iter().any(|transmit| transmit.is_peer_silent) && socket.is_half_full();
        while let transmits @ [_, ..] = &self.transmits[index..] {
            let count = match transmits.iter().position(|transmit| drops_silent && transmit.is_peer_silent) {
                Some(0) => 1,
                end => socket.send(&transmits[..end.unwrap_or(transmits.len())], &self.contents[offset..]),
            };
            if count == 0 {
                break;
            }
            offset += transmits[..count].iter().map(|transmit| transmit.length).sum::<usize>();
            index += count;
        }
        if index == self.transmits.len() {
            self.transmits.clear();
            self.contents.clear();
        } else {
            self.transmits.drain(..index);
            self.contents.drain(..offset);
        }
    }
}
