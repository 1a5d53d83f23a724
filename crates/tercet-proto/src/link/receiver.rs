//! The incoming channels of a session: duplicate suppression, reassembly and acknowledgement.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};

use super::recovery::MAX_WINDOW_BYTES;
use crate::lazy_box::LazyBox;
use crate::packet::{Ack, ChannelId, Segment};

/// Only datagrams arrive out of order, so a small multiple of their window suffices.
const MAX_REASSEMBLY_BYTES: usize = 2 * MAX_WINDOW_BYTES;
const SEGMENT_OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct Receiver {
    messages: ReceiveChannel,
    streams: LazyBox<BTreeMap<ChannelId, ReceiveChannel>>,
    /// The streams with `is_ack_pending`.
    pending_acks: LazyBox<Vec<ChannelId>>,
    /// The size of all out-of-order segments.
    reassembly_bytes: usize,
}

#[derive(Default)]
struct ReceiveChannel {
    delivered: u64,
    out_of_order: LazyBox<BTreeMap<u64, Bytes>>,
    is_ack_pending: bool,
}

impl Receiver {
    pub fn open(&mut self, channel: ChannelId) {
        self.streams.entry(channel).or_default();
    }

    /// Returns the size of the out-of-order segments that were freed.
    pub fn close(&mut self, channel: ChannelId) -> usize {
        let freed_bytes =
            self.streams.remove(&channel).map_or(0, |stream| stream.out_of_order.values().map(compute_charge).sum());
        self.reassembly_bytes -= freed_bytes;
        freed_bytes
    }

    pub fn reassembly_bytes(&self) -> usize {
        self.reassembly_bytes
    }

    pub fn shrink_to_fit(&mut self) {
        self.messages.out_of_order.free_if_empty();
        self.streams.free_if_empty();
        self.pending_acks.free_if_empty();
    }

    /// Returns how many bytes of the message channel have been delivered.
    pub fn count_message_bytes(&self) -> u64 {
        self.messages.delivered
    }

    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Returns how many bytes are missing between the channel's latest bytes and `segment`.
    pub fn count_skipped_bytes(&self, segment: &Segment) -> u64 {
        let messages = (segment.channel == ChannelId::MESSAGES).then_some(&self.messages);
        let Some(channel) = messages.or_else(|| self.streams.get(&segment.channel)) else { return 0 };
        let last_segment = channel.out_of_order.last_key_value();
        segment.offset.saturating_sub(
            last_segment.map_or(channel.delivered, |(start, bytes)| start.saturating_add(bytes.len() as u64)),
        )
    }

    /// Passes each byte to `deliver` once and in order. Returns whether the sender should learn of a
    /// duplicate or a gap at once. A segment that is dropped here is retransmitted.
    pub fn receive(&mut self, segment: Segment, may_buffer: bool, mut deliver: impl FnMut(Bytes)) -> bool {
        let Segment { channel: id, offset, bytes } = segment;
        let channel = if id == ChannelId::MESSAGES { Some(&mut self.messages) } else { self.streams.get_mut(&id) };
        let Some(channel) = channel else { return false };
        if !std::mem::replace(&mut channel.is_ack_pending, true) && id != ChannelId::MESSAGES {
            self.pending_acks.push(id);
        }
        if offset > channel.delivered {
            if may_buffer && self.reassembly_bytes + compute_charge(&bytes) <= MAX_REASSEMBLY_BYTES {
                self.reassembly_bytes += compute_charge(&bytes);
                self.reassembly_bytes -= channel.out_of_order.insert(offset, bytes).as_ref().map_or(0, compute_charge);
            }
            return true;
        }
        let is_urgent = offset < channel.delivered || !channel.out_of_order.is_empty();
        channel.deliver_new_bytes(offset, bytes, &mut deliver);
        while channel.out_of_order.first_key_value().is_some_and(|(&start, _)| start <= channel.delivered)
            && let Some((offset, bytes)) = channel.out_of_order.pop_first()
        {
            self.reassembly_bytes -= compute_charge(&bytes);
            channel.deliver_new_bytes(offset, bytes, &mut deliver);
        }
        is_urgent
    }

    /// Schedules an acknowledgement of every channel, for a path that may have lost earlier ones.
    pub fn repeat_acks(&mut self) {
        self.messages.is_ack_pending = true;
        for (&id, channel) in self.streams.iter_mut() {
            if !std::mem::replace(&mut channel.is_ack_pending, true) {
                self.pending_acks.push(id);
            }
        }
    }

    pub fn has_message_gap(&self) -> bool {
        !self.messages.out_of_order.is_empty()
    }

    pub fn has_pending_acks(&self) -> bool {
        self.messages.is_ack_pending || !self.pending_acks.is_empty()
    }

    pub fn pop_ack(&mut self) -> Option<Ack> {
        while self.has_pending_acks() {
            let id = if self.messages.is_ack_pending { ChannelId::MESSAGES } else { self.pending_acks.pop()? };
            let channel = if id == ChannelId::MESSAGES { Some(&mut self.messages) } else { self.streams.get_mut(&id) };
            if let Some(channel) = channel {
                channel.is_ack_pending = false;
                let gap = channel.out_of_order.first_key_value().map_or(0, |(start, _)| start - channel.delivered);
                return Some(Ack { channel: id, offset: channel.delivered, gap });
            }
        }
        None
    }
}

impl ReceiveChannel {
    fn deliver_new_bytes(&mut self, offset: u64, mut bytes: Bytes, deliver: &mut impl FnMut(Bytes)) {
        let duplicate_count = self.delivered - offset;
        if duplicate_count < bytes.len() as u64 {
            bytes.advance(duplicate_count as usize);
            self.delivered += bytes.len() as u64;
            deliver(bytes);
        }
    }
}

fn compute_charge(bytes: &Bytes) -> usize {
    bytes.len() + SEGMENT_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::link::Sender;
    use crate::packet::PathKind;

    #[test]
    fn deliver_each_byte_once_under_loss_duplication_and_reordering() {
        for seed in 0..50 {
            let mut rng = StdRng::seed_from_u64(seed);
            let expected: Vec<u8> = (0..60_000).map(|_| rng.random()).collect();
            let (mut sender, mut receiver, channel) = (Sender::default(), Receiver::default(), ChannelId(1));
            sender.open(channel);
            receiver.open(channel);
            for chunk in expected.chunks(rng.random_range(1..30_000)) {
                sender.write(channel, Bytes::copy_from_slice(chunk));
            }
            let (mut network, mut actual) = (Vec::new(), Vec::new());
            while sender.backlog().unacknowledged > 0 {
                match sender.take_stream_segment(PathKind::Datagram, rng.random_range(7..1407)) {
                    Some(segment) => {
                        let bytes = if rng.random_ratio(1, 8) {
                            sender.read_shared(segment)
                        } else {
                            sender.read(segment).to_vec().into()
                        };
                        network.extend(vec![(segment.offset, bytes); rng.random_range(0..3)]);
                    }
                    None if rng.random() => sender.repeat_tails(1000),
                    None => sender.rewind(PathKind::Datagram),
                }
                while network.len() > 4 {
                    let (offset, bytes) = network.swap_remove(rng.random_range(0..network.len()));
                    receiver.receive(Segment { channel, offset, bytes }, true, |bytes| actual.extend(bytes));
                }
                if let Some(ack) = receiver.pop_ack() {
                    sender.acknowledge(&ack);
                }
            }
            assert!(actual == expected, "delivered bytes differ (seed={seed})");
            assert_eq!(receiver.reassembly_bytes, 0);
        }
    }
}
