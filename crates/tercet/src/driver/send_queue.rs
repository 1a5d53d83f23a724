//! Sealed datagrams that wait for the socket.

use std::net::SocketAddr;

use tercet_proto::Transmit;

use super::udp::BatchSocket;

#[derive(Default)]
pub(super) struct SendQueue {
    pub transmits: Vec<Transmit>,
    /// The bytes of `transmits`, in order.
    pub contents: Vec<u8>,
}

impl SendQueue {
    /// Creates a copy of `datagram` for each of `destinations`.
    pub fn repeat(datagram: &[u8], destinations: &[SocketAddr]) -> Self {
        let length = datagram.len();
        let transmits = destinations.iter().map(|&destination| Transmit { destination, length, segment_size: length });
        Self { transmits: transmits.collect(), contents: datagram.repeat(destinations.len()) }
    }

    pub fn is_empty(&self) -> bool {
        self.transmits.is_empty()
    }

    pub fn append(&mut self, other: Self) {
        self.transmits.extend(other.transmits);
        self.contents.extend(other.contents);
    }

    /// Keeps the first `kept_count` transmits, and returns the others in queues of `chunk_length`.
    pub fn split_off_chunks(&mut self, kept_count: usize, chunk_length: usize) -> Vec<Self> {
        let kept_bytes = count_bytes(&self.transmits[..kept_count]);
        let mut contents = &self.contents[kept_bytes..];
        let copy_chunk = |transmits: &[Transmit]| Self {
            transmits: transmits.to_vec(),
            contents: contents.split_off(..count_bytes(transmits)).unwrap_or_default().to_vec(),
        };
        let chunks = self.transmits[kept_count..].chunks(chunk_length).map(copy_chunk).collect();
        self.transmits.truncate(kept_count);
        self.contents.truncate(kept_bytes);
        chunks
    }

    /// Sends datagrams until none remains or the socket's send buffer is full.
    pub fn flush(&mut self, udp: &BatchSocket) {
        let (mut index, mut offset) = (0, 0);
        while index < self.transmits.len()
            && let count @ 1.. = udp.send_prefix(&self.transmits[index..], &self.contents[offset..])
        {
            offset += count_bytes(&self.transmits[index..][..count]);
            index += count;
        }
        self.transmits.drain(..index);
        self.contents.drain(..offset);
    }
}

fn count_bytes(transmits: &[Transmit]) -> usize {
    transmits.iter().map(|transmit| transmit.length).sum()
}
