//! Packets on a connection, each with a four-byte length prefix.
//!
//! Both types work without the endpoint, so that a driver encrypts and decrypts bulk data outside
//! its lock.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};

use crate::config::KIB;
use crate::crypto::TAG_BYTES;
use crate::crypto::keys::PacketKey;
use crate::packet::{ChannelId, Frame, Header, SealedHeader, Timestamp};
use crate::wire::{Malformed, Wire};

/// The most channel bytes in one [`Record`].
pub(crate) const MAX_RECORD_DATA_BYTES: usize = 256 * KIB;
/// The most other bytes in a packet, and the largest packet on an unauthenticated connection.
pub(crate) const MAX_CONTROL_BYTES: usize = 16 * KIB;
const PREFIX_BYTES: usize = 4;
const READ_AHEAD_BYTES: usize = 2 * KIB;

/// Packets to write to a connection.
#[derive(Default)]
pub struct Record {
    packets: Vec<RecordPacket>,
    length: usize,
    /// The most bytes per second at which the kernel may send these and the connection's earlier bytes.
    pub pacing_rate: Option<u64>,
    /// A transfer scheduler of either node needs to learn of the connection's retransmissions.
    pub is_scheduled: bool,
}

pub(crate) enum RecordPacket {
    Encoded(Bytes),
    /// `head` holds the header and frames; `body` holds the bytes of the last frame.
    Plaintext {
        key: Arc<PacketKey>,
        number: u64,
        head: Vec<u8>,
        header_length: usize,
        body: Bytes,
    },
}

impl RecordPacket {
    pub fn len(&self) -> usize {
        match self {
            Self::Encoded(bytes) => bytes.len(),
            Self::Plaintext { head, body, .. } => head.len() + body.len() + TAG_BYTES,
        }
    }
}

impl From<RecordPacket> for Record {
    fn from(packet: RecordPacket) -> Self {
        Self { length: PREFIX_BYTES + packet.len(), packets: vec![packet], ..Self::default() }
    }
}

impl Record {
    /// Returns the number of bytes to write.
    #[expect(clippy::len_without_is_empty)]
    pub fn len(&self) -> usize {
        self.length
    }

    pub(crate) fn push(&mut self, packet: RecordPacket) {
        self.length += PREFIX_BYTES + packet.len();
        self.packets.push(packet);
    }

    /// Encrypts into `scratch`, which grows as needed, and returns the bytes to write.
    pub fn seal(self, scratch: &mut Vec<u8>) -> &[u8] {
        let length = self.len();
        scratch.resize(scratch.len().max(length), 0);
        let mut start = 0;
        for packet in self.packets {
            let (prefix, output) = scratch[start..][..PREFIX_BYTES + packet.len()].split_at_mut(PREFIX_BYTES);
            prefix.copy_from_slice(&(output.len() as u32).to_be_bytes());
            start += PREFIX_BYTES + output.len();
            match packet {
                RecordPacket::Encoded(bytes) => output.copy_from_slice(&bytes),
                RecordPacket::Plaintext { key, number, head, header_length, body } => {
                    prefix[0] = compute_length_check(output.len());
                    let (head_output, body_output) = output.split_at_mut(head.len());
                    head_output.copy_from_slice(&head);
                    key.seal(number, head_output, header_length, &body, body_output);
                }
            }
        }
        &scratch[..length]
    }
}

/// Returns the first byte of a sealed packet's prefix. A corrupt length would otherwise look like a slow packet.
fn compute_length_check(length: usize) -> u8 {
    (length % 251) as u8 + 1
}

/// Splits the bytes of one connection into packets.
#[derive(Default)]
pub struct RecordReader {
    buffer: BytesMut,
    /// Present once the connection belongs to a session.
    key: Option<Arc<PacketKey>>,
    packets: VecDeque<Result<ReceivedPacket, Malformed>>,
}

pub(crate) enum ReceivedPacket {
    Encoded(BytesMut),
    Plaintext(SealedHeader, Bytes),
}

impl ReceivedPacket {
    pub fn len(&self) -> usize {
        match self {
            Self::Encoded(packet) => packet.len(),
            Self::Plaintext(_, plaintext) => plaintext.len() + SealedHeader::MIN_OVERHEAD_BYTES,
        }
    }
}

impl RecordReader {
    /// Returns the buffer to which the driver appends the bytes that it reads.
    pub fn prepare_buffer(&mut self) -> &mut BytesMut {
        // The capacity ends shortly after a packet boundary, so that little moves to the next buffer.
        let packet_length = self.peek_length().ok().flatten().map_or(0, |length| PREFIX_BYTES + length);
        if self.buffer.capacity() < packet_length.max(self.buffer.len() + 1) {
            let packet_count = (MAX_RECORD_DATA_BYTES / packet_length.max(1)).clamp(1, 8);
            let capacity = if self.key.is_some() { packet_count * packet_length } else { packet_length };
            self.buffer.reserve(capacity.saturating_sub(self.buffer.len()) + READ_AHEAD_BYTES);
            // A reused allocation can be larger than that.
            let surplus = (self.buffer.capacity() - READ_AHEAD_BYTES) % packet_length.max(1);
            drop(self.buffer.split_off(self.buffer.capacity() - surplus));
        }
        &mut self.buffer
    }

    /// Decrypts the complete packets in place. Optional: `handle_records` decrypts what remains.
    pub fn decrypt(&mut self) {
        while self.key.is_some()
            && !matches!(self.packets.back(), Some(Err(_)))
            && let Some(packet) = self.split_packet().transpose()
        {
            self.packets.push_back(packet);
        }
    }

    /// Whether [`Self::decrypt`] has found only a part of a session's packet. The endpoint needs to learn of that only if it lasts.
    pub fn is_incomplete(&self) -> bool {
        self.key.is_some() && self.packets.is_empty()
    }

    /// Returns how many bytes of a session's packet have not arrived yet, or 0 before its length has.
    pub fn count_missing_bytes(&self) -> usize {
        let length = self.peek_length().ok().flatten().filter(|_| self.key.is_some());
        length.map_or(0, |length| (PREFIX_BYTES + length).saturating_sub(self.buffer.len()))
    }

    /// Frees the buffer unless it holds more than the start of a packet. Call it before a wait.
    pub fn shrink(&mut self) {
        if self.buffer.len() <= READ_AHEAD_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
    }

    /// Returns the channel whose bytes are the only content of the decrypted packets, if there is one. Ignores less than
    /// half a record, which is what paced and slow streams send.
    pub(crate) fn find_bulk_channel(&self) -> Option<ChannelId> {
        if self.packets.iter().flatten().map(ReceivedPacket::len).sum::<usize>() < MAX_RECORD_DATA_BYTES / 2 {
            return None;
        }
        let find_channel = |packet: &Result<_, _>| {
            let Ok(ReceivedPacket::Plaintext(_, plaintext)) = packet else { return None };
            let mut rest = &plaintext[..];
            Timestamp::decode(&mut rest).ok()?;
            let Ok(Frame::Data(segment)) = Frame::decode(&mut rest) else { return None };
            (segment.length == rest.len()).then_some(segment.channel)
        };
        self.packets.iter().map(find_channel).reduce(|first, other| first.filter(|_| first == other))?
    }

    pub(crate) fn count_partial_bytes(&self) -> usize {
        self.buffer.len()
    }

    pub(crate) fn discard_input(&mut self) {
        self.buffer.clear();
        self.packets.clear();
    }

    pub(crate) fn set_key(&mut self, key: &Arc<PacketKey>) {
        self.key = Some(key.clone());
    }

    pub(crate) fn pop_packet(&mut self) -> Result<Option<ReceivedPacket>, Malformed> {
        self.packets.pop_front().map_or_else(|| self.split_packet(), |packet| packet.map(Some))
    }

    fn peek_length(&self) -> Result<Option<usize>, Malformed> {
        let max_length = MAX_CONTROL_BYTES + if self.key.is_some() { MAX_RECORD_DATA_BYTES } else { 0 };
        let Some(&[check, high, middle, low]) = self.buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        let is_checked = check == compute_length_check(length) || (check == 0 && length <= MAX_CONTROL_BYTES);
        if length <= max_length && is_checked { Ok(Some(length)) } else { Err(Malformed) }
    }

    fn split_packet(&mut self) -> Result<Option<ReceivedPacket>, Malformed> {
        let Some(length) = self.peek_length()?.filter(|length| PREFIX_BYTES + length <= self.buffer.len()) else {
            return Ok(None);
        };
        self.buffer.advance(PREFIX_BYTES);
        let mut packet = self.buffer.split_to(length);
        match (Header::decode(&mut &packet[..]), &self.key) {
            (Ok(Header::Sealed(header)), Some(key)) if key.covers(header.number) => {
                key.open(header.number, &mut packet, header.len()).ok_or(Malformed)?;
                Ok(Some(ReceivedPacket::Plaintext(header, packet.freeze().slice(header.len()..length - TAG_BYTES))))
            }
            _ => Ok(Some(ReceivedPacket::Encoded(packet))),
        }
    }
}
