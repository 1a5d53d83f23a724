//! The sending end of one channel: its unacknowledged bytes and how far they were transmitted.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use crate::config::KIB;
use crate::lazy_box::LazyBox;
use crate::packet::{ChannelId, PathKind, SegmentHeader};

/// Fewer bytes are copied; more are kept by reference.
pub(super) const MIN_SHARED_BYTES: usize = 16 * KIB;
/// The same for bytes that the application has written. No read buffer is behind those.
const MIN_CHUNK_BYTES: usize = 4 * KIB;
const MIN_TAIL_CAPACITY: usize = 256;
/// A longer tail becomes a chunk, which is freed as soon as its own bytes are acknowledged.
const MAX_TAIL_BYTES: usize = 256 * KIB;

/// Byte counts of one or more channels.
#[derive(Clone, Copy, Debug, Default, derive_more::Add, derive_more::Sub)]
pub(crate) struct Backlog {
    pub unacknowledged: usize,
    pub unsent: usize,
    /// Bytes that were sent only in datagrams.
    pub in_datagrams: usize,
}

impl Backlog {
    pub(super) fn on_connection(self) -> usize {
        self.unacknowledged - self.unsent - self.in_datagrams
    }
}

/// The offsets satisfy `acknowledged <= reliable <= sent <= end`.
#[derive(Default)]
pub(crate) struct SendChannel {
    /// Buffers with their start offsets, followed by `tail`.
    chunks: LazyBox<VecDeque<(u64, Bytes)>>,
    /// Small writes stay here until they are acknowledged, so that a call allocates nothing.
    tail: Vec<u8>,
    acknowledged: u64,
    /// Earlier bytes are acknowledged or on the current connection, so no timer resends them.
    reliable: u64,
    sent: u64,
    end: u64,
    /// Bytes to send again before any new ones.
    repair: Range<u64>,
    /// The end of the last gap that the receiver reported. Each gap is repaired once between two timeouts.
    gap_end: u64,
}

impl SendChannel {
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub(super) fn reliable(&self) -> u64 {
        self.reliable
    }

    pub(super) fn end(&self) -> u64 {
        self.end
    }

    pub fn backlog(&self) -> Backlog {
        Backlog {
            unacknowledged: (self.end - self.acknowledged) as usize,
            unsent: (self.end - self.sent) as usize,
            in_datagrams: (self.sent - self.reliable) as usize,
        }
    }

    pub(super) fn has_data(&self) -> bool {
        self.sent < self.end || self.has_repair()
    }

    pub(super) fn has_repair(&self) -> bool {
        !self.repair.is_empty()
    }

    /// Returns the new end offset.
    #[inline]
    pub(super) fn write_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> u64 {
        let length = self.tail.len();
        self.tail.reserve(MIN_TAIL_CAPACITY);
        encode(&mut self.tail);
        self.end += (self.tail.len() - length) as u64;
        if self.tail.len() >= MAX_TAIL_BYTES {
            self.tail.shrink_to_fit();
            self.freeze_tail();
        }
        self.end
    }

    pub(super) fn write(&mut self, bytes: Bytes) {
        if bytes.len() < MIN_CHUNK_BYTES {
            self.write_with(|tail| tail.extend_from_slice(&bytes));
            return;
        }
        self.freeze_tail();
        let start = self.end;
        self.end += bytes.len() as u64;
        self.chunks.push_back((start, bytes));
    }

    /// Returns at most `max_length` bytes from `offset`, which is in `acknowledged..=end`.
    pub fn read(&self, offset: u64, max_length: usize) -> &[u8] {
        let bytes = match offset.checked_sub(self.get_tail_offset()) {
            Some(index) => &self.tail[index as usize..],
            None => {
                let (start, chunk) = self.find_chunk(offset);
                &chunk[(offset - start) as usize..]
            }
        };
        &bytes[..bytes.len().min(max_length)]
    }

    /// Returns how many of the next unsent bytes are in one buffer.
    pub(super) fn count_contiguous_bytes(&self) -> usize {
        self.read(self.sent, usize::MAX).len()
    }

    /// Like [`Self::read`], for bytes that are used without the channel.
    pub(super) fn read_shared(&mut self, offset: u64, max_length: usize) -> Bytes {
        if offset >= self.get_tail_offset() {
            self.freeze_tail();
        }
        self.find_chunk(offset).1.slice_ref(self.read(offset, max_length))
    }

    /// Marks the next bytes as sent on `path`, and returns their offset and length. A connection repeats bytes that
    /// are only in datagrams, so that what it carries never has a gap.
    pub(super) fn take(&mut self, channel: ChannelId, path: PathKind, max_length: usize) -> Option<SegmentHeader> {
        let range = match path {
            PathKind::Connection | PathKind::Secondary => self.reliable..self.end,
            PathKind::Datagram if self.repair.is_empty() => self.sent..self.end,
            PathKind::Datagram => self.repair.clone(),
        };
        if range.is_empty() {
            return None;
        }
        let header = SegmentHeader { channel, offset: range.start, length: max_length };
        let max_length = max_length - if path == PathKind::Datagram { header.count_frame_bytes() } else { 0 };
        let length = self.read(range.start, max_length.min((range.end - range.start) as usize)).len();
        let end = range.start + length as u64;
        self.sent = self.sent.max(end);
        self.repair.start = self.repair.start.max(end);
        if path != PathKind::Datagram {
            self.reliable = end;
        }
        Some(SegmentHeader { length, ..header })
    }

    /// Frees the bytes before `offset`. Returns whether `gap` reports a new loss.
    #[inline]
    pub(super) fn acknowledge(&mut self, offset: u64, gap: u64) -> bool {
        if !(self.acknowledged..=self.end).contains(&offset) {
            return false;
        }
        self.acknowledged = offset;
        self.reliable = self.reliable.max(offset);
        self.sent = self.sent.max(offset);
        self.repair.start = self.repair.start.max(offset);
        while self.chunks.front().is_some_and(|(start, chunk)| start + chunk.len() as u64 <= offset) {
            self.chunks.pop_front();
        }
        self.trim_tail();

        let is_loss = gap > 0 && self.reliable == offset && offset < self.sent && offset >= self.gap_end;
        if is_loss {
            self.repair = offset..offset.saturating_add(gap).min(self.sent);
            self.gap_end = self.repair.end;
        }
        is_loss
    }

    /// Marks the bytes that are in flight on `path` as unsent.
    pub(super) fn rewind(&mut self, path: PathKind) {
        if path != PathKind::Datagram {
            if self.reliable == self.acknowledged {
                return;
            }
            self.reliable = self.acknowledged;
        }
        self.sent = self.reliable;
        (self.repair, self.gap_end) = (0..0, 0);
    }

    /// Repeats the last bytes in datagrams. If earlier ones are missing too, the receiver then reports the gap.
    pub(super) fn repeat_tail(&mut self, length: usize) {
        (self.repair, self.gap_end) = (self.reliable.max(self.sent.saturating_sub(length as u64))..self.sent, 0);
    }

    pub(super) fn shrink(&mut self, keeps_small_tail: bool) {
        self.chunks.free_if_empty();
        if !keeps_small_tail && self.tail.len() < MIN_TAIL_CAPACITY {
            self.tail.shrink_to_fit();
        } else if self.tail.capacity() > 4 * MIN_TAIL_CAPACITY {
            self.free_empty_tail();
        }
    }

    pub(super) fn free_empty_tail(&mut self) {
        if self.tail.is_empty() {
            self.tail = Vec::new();
        }
    }

    fn find_chunk(&self, offset: u64) -> &(u64, Bytes) {
        &self.chunks[self.chunks.partition_point(|&(start, _)| start <= offset) - 1]
    }

    fn get_tail_offset(&self) -> u64 {
        self.end - self.tail.len() as u64
    }

    /// Removes the acknowledged bytes once they are at least half of the tail, which bounds the copying.
    fn trim_tail(&mut self) {
        let acknowledged_count = self.acknowledged.saturating_sub(self.get_tail_offset()) as usize;
        if 2 * acknowledged_count >= self.tail.len() {
            self.tail.drain(..acknowledged_count);
            self.tail.shrink_to(MIN_SHARED_BYTES + 2 * self.tail.len());
        }
    }

    fn freeze_tail(&mut self) {
        if !self.tail.is_empty() {
            let start = self.get_tail_offset();
            self.chunks.push_back((start, std::mem::take(&mut self.tail).into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_a_large_backlog_of_small_writes_as_it_is_acknowledged() {
        let mut channel = SendChannel::default();
        (0..1000).for_each(|_| _ = channel.write_with(|tail| tail.extend([0; 10_000])));
        channel.acknowledge(4_000_000, 0);
        let held_bytes = channel.tail.capacity() + channel.chunks.iter().map(|(_, chunk)| chunk.len()).sum::<usize>();
        assert!(held_bytes < 6_000_000 + 3 * MAX_TAIL_BYTES, "held_bytes={held_bytes}");
    }
}
