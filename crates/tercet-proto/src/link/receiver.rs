//! The incoming channels of a session: duplicate suppression, reassembly and acknowledgement.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::{Buf, Bytes};

use super::recovery::MAX_WINDOW_BYTES;
use crate::Time;
use crate::lazy_box::{Empty, LazyBox};
use crate::packet::{Ack, ChannelId, Segment};

/// Only datagrams arrive out of order, so a small multiple of their window suffices.
const MAX_REASSEMBLY_BYTES: usize = 2 * MAX_WINDOW_BYTES;
const SEGMENT_OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct Receiver {
    /// How many bytes of the message channel have been delivered.
    pub message_offset: u64,
    is_message_ack_pending: bool,
    extension: LazyBox<Extension>,
}

/// What a link needs only for streams, or after a loss.
#[derive(Default)]
struct Extension {
    stream_offsets: BTreeMap<ChannelId, u64>,
    pending_acks: BTreeSet<ChannelId>,
    /// The channels whose latest acknowledgement omitted a gap that may be due to reordering.
    withheld_gaps: BTreeSet<ChannelId>,
    /// Each segment has the time since which the bytes before it have been missing.
    out_of_order: BTreeMap<(ChannelId, u64), (Time, Bytes)>,
    /// The size of `out_of_order`.
    reassembly_bytes: usize,
}

impl Empty for Extension {
    const EMPTY: &'static Self = &Self {
        stream_offsets: BTreeMap::new(),
        pending_acks: BTreeSet::new(),
        withheld_gaps: BTreeSet::new(),
        out_of_order: BTreeMap::new(),
        reassembly_bytes: 0,
    };
}

impl Receiver {
    pub fn open(&mut self, channel: ChannelId) {
        self.extension.stream_offsets.entry(channel).or_default();
    }

    /// Returns the size of the out-of-order segments that were freed.
    pub fn close(&mut self, channel: ChannelId) -> usize {
        let previous_bytes = self.reassembly_bytes();
        self.extension.stream_offsets.remove(&channel);
        self.extension.pending_acks.remove(&channel);
        while self.pop_segment(channel, u64::MAX).is_some() {}
        previous_bytes - self.reassembly_bytes()
    }

    pub fn reassembly_bytes(&self) -> usize {
        self.extension.reassembly_bytes
    }

    pub fn shrink_to_fit(&mut self) {
        if !self.has_streams() && self.reassembly_bytes() == 0 {
            self.extension = LazyBox::default();
        }
    }

    pub fn has_streams(&self) -> bool {
        !self.extension.stream_offsets.is_empty()
    }

    /// Returns the lost bytes that `segment` reveals. Without a `reordering_window` those are the bytes that it skips, which
    /// is known a round trip sooner. Otherwise they are its own, if they have been missing for longer than that.
    #[inline]
    pub fn count_lost_bytes(&self, now: Time, segment: &Segment, reordering_window: Duration) -> u64 {
        let Some(delivered) = self.find_offset(segment.channel) else { return 0 };
        if reordering_window.is_zero() {
            let last = self.list_segments(segment.channel, 0).next_back();
            let end = last.map_or(delivered, |(offset, _, length)| offset.saturating_add(length as u64));
            return segment.offset.saturating_sub(end);
        }
        let is_lost = self.find_segment(segment.channel, segment.offset).is_some_and(|(next_offset, start)| {
            (delivered..next_offset).contains(&segment.offset) && now - start > reordering_window
        });
        if is_lost { segment.bytes.len() as u64 } else { 0 }
    }

    /// Passes each byte to `deliver` once and in order. Returns whether the sender should learn of a
    /// duplicate or a gap at once. A segment that is dropped here is retransmitted.
    pub fn receive(&mut self, now: Time, segment: Segment, may_buffer: bool, mut deliver: impl FnMut(Bytes)) -> bool {
        let Segment { channel, offset, bytes } = segment;
        let Some(mut delivered) = self.find_offset(channel) else { return false };
        let is_urgent = offset != delivered || self.find_gap_end(channel).is_some();
        let mut next = None;
        if offset <= delivered {
            next = Some((offset, bytes));
        } else if may_buffer && self.reassembly_bytes() + compute_charge(&bytes) <= MAX_REASSEMBLY_BYTES {
            let start = self.find_segment(channel, offset).map_or(now, |(_, start)| start);
            let Extension { out_of_order, reassembly_bytes, .. } = &mut *self.extension;
            *reassembly_bytes += compute_charge(&bytes);
            *reassembly_bytes -=
                out_of_order.insert((channel, offset), (start, bytes)).map_or(0, |(_, bytes)| compute_charge(&bytes));
        }
        while let Some((offset, mut bytes)) = next {
            let duplicate_count = delivered - offset;
            if duplicate_count < bytes.len() as u64 {
                bytes.advance(duplicate_count as usize);
                delivered += bytes.len() as u64;
                deliver(bytes);
            }
            next = self.pop_segment(channel, delivered);
        }
        if channel == ChannelId::MESSAGES {
            self.message_offset = delivered;
        } else {
            self.extension.stream_offsets.insert(channel, delivered);
        }
        self.schedule_ack(channel);
        is_urgent
    }

    /// Schedules an acknowledgement of every channel, for a path that may have lost earlier ones.
    pub fn repeat_acks(&mut self) {
        self.is_message_ack_pending = true;
        self.extension.pending_acks = self.extension.stream_offsets.keys().copied().collect();
    }

    /// Schedules another acknowledgement of each channel whose gap was omitted. Returns the start of the oldest such gap.
    #[inline]
    pub fn repeat_withheld_acks(&mut self) -> Option<Time> {
        self.extension.withheld_gaps.first()?;
        let mut oldest = None;
        for channel in std::mem::take(&mut self.extension.withheld_gaps) {
            if let Some((_, start)) = self.find_segment(channel, 0) {
                oldest = Some(start.min(oldest.unwrap_or(start)));
                self.schedule_ack(channel);
            }
        }
        oldest
    }

    pub fn has_message_gap(&self) -> bool {
        self.find_gap_end(ChannelId::MESSAGES).is_some()
    }

    pub fn has_pending_acks(&self) -> bool {
        self.is_message_ack_pending || !self.extension.pending_acks.is_empty()
    }

    /// Omits a gap that has not lasted for `reordering_window`.
    #[inline]
    pub fn pop_ack(&mut self, now: Time, reordering_window: Duration) -> Option<Ack> {
        let channel = match std::mem::take(&mut self.is_message_ack_pending) {
            true => ChannelId::MESSAGES,
            false => self.has_streams().then(|| self.extension.pending_acks.pop_first())??,
        };
        let offset = self.find_offset(channel)?;
        let gap = match self.find_segment(channel, 0) {
            Some((_, start)) if now - start < reordering_window => {
                self.extension.withheld_gaps.insert(channel);
                0
            }
            segment => segment.map_or(0, |(end, _)| end - offset),
        };
        Some(Ack { channel, offset, gap })
    }

    #[inline]
    fn schedule_ack(&mut self, channel: ChannelId) {
        if channel == ChannelId::MESSAGES {
            self.is_message_ack_pending = true;
        } else {
            self.extension.pending_acks.insert(channel);
        }
    }

    /// Returns how many bytes of an open channel have been delivered.
    #[inline]
    fn find_offset(&self, channel: ChannelId) -> Option<u64> {
        let message_offset = (channel == ChannelId::MESSAGES).then_some(self.message_offset);
        message_offset.or_else(|| self.extension.stream_offsets.get(&channel).copied())
    }

    /// Returns the offset and the time of the channel's first out-of-order segment from `min_offset` on.
    #[inline]
    fn find_segment(&self, channel: ChannelId, min_offset: u64) -> Option<(u64, Time)> {
        let (offset, time, _) =
            (self.reassembly_bytes() > 0).then(|| self.list_segments(channel, min_offset).next())??;
        Some((offset, time))
    }

    /// Returns the offset, the time and the length of each.
    fn list_segments(
        &self,
        channel: ChannelId,
        min_offset: u64,
    ) -> impl DoubleEndedIterator<Item = (u64, Time, usize)> {
        let segments = self.extension.out_of_order.range((channel, min_offset)..=(channel, u64::MAX));
        segments.map(|(&(_, offset), (time, bytes))| (offset, *time, bytes.len()))
    }

    /// Returns the offset of the channel's first out-of-order segment.
    #[inline]
    fn find_gap_end(&self, channel: ChannelId) -> Option<u64> {
        Some(self.find_segment(channel, 0)?.0)
    }

    #[inline]
    fn pop_segment(&mut self, channel: ChannelId, max_offset: u64) -> Option<(u64, Bytes)> {
        let offset = self.find_gap_end(channel).filter(|&offset| offset <= max_offset)?;
        let (_, bytes) = self.extension.out_of_order.remove(&(channel, offset))?;
        self.extension.reassembly_bytes -= compute_charge(&bytes);
        Some((offset, bytes))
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
                    receiver
                        .receive(Time::ZERO, Segment { channel, offset, bytes }, true, |bytes| actual.extend(bytes));
                }
                if let Some(ack) = receiver.pop_ack(Time::ZERO, Duration::ZERO) {
                    sender.acknowledge(&ack);
                }
            }
            assert!(actual == expected, "delivered bytes differ (seed={seed})");
            assert_eq!(receiver.reassembly_bytes(), 0);
        }
    }
}
