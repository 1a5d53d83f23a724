//! Numbers, seals and opens the packets of one session.

use std::time::Duration;

use bytes::Bytes;

use crate::crypto::TAG_BYTES;
use crate::crypto::keys::KeySchedule;
use crate::packet::{Header, PathKind, SealedHeader};
use crate::record::RecordPacket;
use crate::wire::Wire;
use crate::{SessionId, Time};

/// A packet under construction at the end of a buffer.
#[derive(Clone, Copy)]
pub(super) struct UnsealedPacket {
    pub number: u64,
    pub start: usize,
    pub header_length: usize,
}

/// How a packet's number relates to those before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Freshness {
    /// A later packet has arrived on the same kind of path.
    Stale,
    Fresh,
    /// It is fresh, and the datagram just before it is missing.
    FreshAfterLoss,
}

pub(super) struct PacketCipher {
    pub remote_id: SessionId,
    pub send_keys: KeySchedule,
    pub receive_keys: KeySchedule,
    next_number: u64,
    /// For datagrams and for the primary connection, the lowest packet number that is fresh.
    fresh_numbers: [u64; 2],
}

impl PacketCipher {
    pub fn new(remote_id: SessionId, send_keys: KeySchedule, receive_keys: KeySchedule) -> Self {
        Self { remote_id, send_keys, receive_keys, next_number: 0, fresh_numbers: [0; 2] }
    }

    /// Leaves a gap that the receiver does not take for a loss, whether or not the next packet arrives.
    pub fn skip_numbers(&mut self) {
        self.next_number += 2;
    }

    /// Appends the header of the next packet.
    #[inline]
    pub fn begin_packet(&mut self, now: Time, lease: Duration, path: PathKind, buffer: &mut Vec<u8>) -> UnsealedPacket {
        let (number, start) = (self.send_keys.ratchet(self.next_number, now, lease), buffer.len());
        self.next_number = number + 1;
        Header::Sealed(SealedHeader { session: self.remote_id, path, number }).encode(buffer);
        UnsealedPacket { number, start, header_length: buffer.len() - start }
    }

    pub fn seal_packet(&mut self, packet: UnsealedPacket, buffer: &mut Vec<u8>) {
        let (UnsealedPacket { number, start, header_length }, mut tag) = (packet, [0; TAG_BYTES]);
        self.send_keys.rotate_to(number).seal(number, &mut buffer[start..], header_length, &[], &mut tag);
        buffer.extend(tag);
    }

    /// Returns a packet that the driver seals without the endpoint.
    pub fn attach_key(&mut self, packet: UnsealedPacket, head: Vec<u8>, body: Bytes) -> RecordPacket {
        let UnsealedPacket { number, header_length, .. } = packet;
        RecordPacket::Plaintext { key: self.send_keys.rotate_to(number).clone(), number, head, header_length, body }
    }

    /// Records the number of an authentic packet, which must not be from a secondary connection.
    pub fn record_number(&mut self, SealedHeader { path, number, .. }: SealedHeader) -> Freshness {
        let expected = self.fresh_numbers[path as usize];
        if number < expected || number == u64::MAX {
            return Freshness::Stale;
        }
        self.fresh_numbers[path as usize] = number + 1;
        // Both paths draw from one sequence, so a gap shows a loss only if the peer has used no connection.
        let is_after_loss = number - expected == 1 && self.fresh_numbers[PathKind::Connection as usize] == 0;
        if is_after_loss { Freshness::FreshAfterLoss } else { Freshness::Fresh }
    }
}
