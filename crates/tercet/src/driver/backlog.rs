//! The handshake jobs and sealed datagrams that any thread may take. The datagrams for one destination leave in order.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::Bytes;
use tercet_proto::{HandshakeJob, Transmit};

use super::datagram::SendQueue;
use super::platform::DatagramSocket;

/// The most transmits that a thread takes at once.
const BATCH_SIZE: usize = 4;

#[derive(Default)]
pub(super) struct Backlog {
    pub jobs: VecDeque<HandshakeJob>,
    transmits: VecDeque<(Transmit, Bytes)>,
    /// The destinations of the unfinished batches.
    busy_destinations: Vec<SocketAddr>,
    pub thread_count: usize,
    pub is_thread_starting: bool,
}

/// Transmits that one thread sends.
#[derive(Default)]
pub(super) struct Batch {
    unsent: SendQueue,
    destinations: Vec<SocketAddr>,
}

impl Batch {
    /// Returns whether the socket accepted anything.
    pub fn send(&mut self, socket: &dyn DatagramSocket) -> bool {
        self.unsent.flush(socket);
        self.unsent.len() < self.destinations.len()
    }
}

impl Backlog {
    /// Returns the number of transmits that no thread has taken.
    pub fn transmit_count(&self) -> usize {
        self.transmits.len()
    }

    /// Whether a datagram that bypasses the backlog could overtake another.
    pub fn has_transmits(&self) -> bool {
        !self.transmits.is_empty() || !self.busy_destinations.is_empty()
    }

    pub fn push_transmits(&mut self, queue: &mut SendQueue) {
        self.transmits.extend(queue.take_transmits());
    }

    /// Takes the oldest transmits whose destinations are in no unfinished batch.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let (Self { transmits, busy_destinations, .. }, mut batch) = (self, Batch::default());
        while batch.unsent.len() < BATCH_SIZE
            && let Some(index) = transmits.iter().position(|(next, _)| !busy_destinations.contains(&next.destination))
            && let Some((transmit, contents)) = transmits.remove(index)
        {
            batch.unsent.push(transmit, &contents);
            batch.destinations.push(transmit.destination);
        }
        busy_destinations.extend(&batch.destinations);
        (!batch.unsent.is_empty()).then_some(batch)
    }

    /// Takes back what the socket did not accept.
    pub fn finish_batch(&mut self, mut batch: Batch) {
        self.busy_destinations.retain(|destination| !batch.destinations.contains(destination));
        for (index, transmit) in batch.unsent.take_transmits().enumerate() {
            self.transmits.insert(index, transmit);
        }
        if self.transmits.is_empty() {
            self.transmits.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a backlog with a transmit to each of `ports`, whose one byte is its index.
    fn create_backlog(ports: &[u16]) -> Backlog {
        let (mut backlog, mut queue) = (Backlog::default(), SendQueue::default());
        for (&port, index) in ports.iter().zip(0..) {
            queue.push(Transmit::new(([127, 0, 0, 1], port).into(), 1), &[index]);
        }
        backlog.push_transmits(&mut queue);
        backlog
    }

    fn take_contents(batch: &mut Batch) -> Vec<u8> {
        batch.unsent.take_transmits().flat_map(|(_, contents)| contents).collect()
    }

    #[test]
    fn give_a_destination_to_one_batch_at_a_time() {
        let mut backlog = create_backlog(&[1, 2, 1, 3, 1, 4, 2, 4]);
        let (mut first, mut second) = (backlog.take_batch().unwrap(), backlog.take_batch().unwrap());
        assert_eq!((take_contents(&mut first), take_contents(&mut second)), (vec![0, 1, 2, 3], vec![5, 7]));
        backlog.finish_batch(second);
        assert!(backlog.take_batch().is_none());
        backlog.finish_batch(first);
        let mut third = backlog.take_batch().unwrap();
        assert_eq!((take_contents(&mut third), backlog.has_transmits()), (vec![4, 6], true));
        backlog.finish_batch(third);
        assert!(!backlog.has_transmits());
    }

    #[test]
    fn repeat_a_refused_batch_before_later_transmits() {
        let mut backlog = create_backlog(&[1; 6]);
        let refused = backlog.take_batch().unwrap();
        backlog.finish_batch(refused);
        assert_eq!(take_contents(&mut backlog.take_batch().unwrap()), [0, 1, 2, 3]);
    }
}
