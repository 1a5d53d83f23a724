//! The outgoing streams of a session: their credit, and how far their sources are read ahead of the network.

use std::collections::VecDeque;
use std::task::{Poll, ready};

use bytes::Bytes;
use derive_more::{Add, Sub, Sum};

use super::{
    INITIAL_CREDIT_BYTES, MIN_WINDOW_BYTES, STREAM_OVERHEAD_BYTES, StreamContext, StreamFrame, StreamId, compare_counts,
};
use crate::config::KIB;
use crate::link::Backlog;
use crate::memory::Category;
use crate::packet::ChannelId;
use crate::small_map::SmallMap;
use crate::transfer::Direction::Outgoing;

/// Sources are read while the session has fewer unsent bytes.
const READ_AHEAD_BYTES: usize = 512 * KIB;

#[derive(Default)]
pub(super) struct SendStreams {
    streams: SmallMap<ChannelId, SendStream>,
    /// Streams that have credit and wait for the link to send or free bytes. It can name closed streams.
    waiters: VecDeque<ChannelId>,
    usage: Usage,
}

#[derive(Add, Clone, Copy, Debug, Default, PartialEq, Sub, Sum)]
struct Usage {
    /// The bytes that no `Credit` frame covers, which use the initial credit.
    initial: usize,
    claimed: usize,
    reserved: usize,
}

struct SendStream {
    id: StreamId,
    offset: u64,
    expected_length: Option<u64>,
    credit: Credit,
    writer: Writer,
}

#[derive(Clone, Copy, PartialEq)]
enum Credit {
    Initial,
    /// The receiver knows that the initial credit has ended.
    Requested,
    Granted {
        limit: u64,
    },
}

/// A `capacity` stays valid until the next poll, since the source may already have produced that much.
#[derive(Clone, Copy, PartialEq)]
enum Writer {
    Idle,
    /// It is in `waiters`.
    Queued,
    /// It is about to write, so the other streams count its capacity as used.
    Claimed {
        capacity: usize,
    },
    /// It waits for its source, which holds `reserved` bytes meanwhile.
    Reading {
        capacity: usize,
        reserved: usize,
    },
    Finished,
}

impl SendStreams {
    pub fn insert(&mut self, channel: ChannelId, id: StreamId, expected_length: Option<u64>) {
        let stream = SendStream { id, offset: 0, expected_length, credit: Credit::Initial, writer: Writer::Idle };
        self.streams.insert(channel, stream);
    }

    pub fn remove(&mut self, channel: ChannelId) {
        let Some(stream) = self.streams.remove(&channel) else { return };
        self.usage = self.usage - stream.compute_usage();
        if self.waiters.len() > 2 * self.streams.len() {
            self.waiters.retain(|channel| self.streams.get(channel).is_some());
        }
    }

    pub fn len(&self) -> usize {
        self.streams.len()
    }

    pub fn is_unfinished(&self, channel: ChannelId) -> bool {
        self.streams.get(&channel).is_some_and(|stream| stream.writer != Writer::Finished)
    }

    /// Returns the memory of the streams, apart from what the link holds.
    pub fn count_bytes(&self) -> usize {
        self.usage.reserved + self.streams.len() * STREAM_OVERHEAD_BYTES
    }

    /// Returns the bytes that sources are about to write.
    pub fn count_expected_bytes(&self) -> usize {
        self.usage.claimed + self.usage.reserved
    }

    /// `held` is what the link holds for all of the streams.
    pub fn poll_capacity(&mut self, context: &mut StreamContext, channel: ChannelId, held: Backlog) -> Poll<usize> {
        let (id, previous, writer) = self.update(channel, |stream, others| {
            let (credit, previous) = (stream.count_credit(context, others), stream.writer);
            if credit == 0 && stream.credit == Credit::Initial && previous != Writer::Finished {
                stream.credit = Credit::Requested;
                let SendStream { offset, expected_length, .. } = *stream;
                context.send_frame(StreamFrame::Blocked { channel, offset, expected_length });
            }
            let capacity = match previous {
                Writer::Finished | Writer::Queued => return (stream.id, previous, previous),
                Writer::Claimed { capacity: capacity @ 1.. } => {
                    capacity.min(credit).min(compute_free_share(context, held.unacknowledged + others.reserved))
                }
                Writer::Reading { reserved: reserved @ 1.., .. } => reserved,
                _ => context.take_allowance(
                    Outgoing,
                    credit.min(others.compute_room(context, held)),
                    stream.find_remainder(),
                ),
            };
            stream.writer = match (capacity, credit) {
                (1.., _) => Writer::Claimed { capacity },
                (0, 0) => Writer::Idle,
                (0, _) => Writer::Queued,
            };
            (stream.id, previous, stream.writer)
        });
        match writer {
            Writer::Claimed { capacity } => return Poll::Ready(capacity),
            Writer::Queued if previous != Writer::Queued => self.waiters.push_back(channel),
            _ => {}
        }
        context.table.suspend(id)
    }

    /// Lets other streams write while this one's source is pending, and charges the source's buffer of `byte_count`.
    pub fn reserve(&mut self, channel: ChannelId, byte_count: usize) {
        self.update(channel, |stream, _| {
            if let Writer::Claimed { capacity } = stream.writer {
                stream.writer = Writer::Reading { capacity, reserved: byte_count.min(capacity) };
            }
        });
    }

    /// Sends a non-empty prefix of `chunk`.
    pub fn write(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        chunk: &mut Bytes,
        held: Backlog,
    ) -> Poll<()> {
        let length = chunk.len().min(match self.streams.get(&channel).map(|stream| stream.writer) {
            Some(Writer::Claimed { capacity } | Writer::Reading { capacity, .. }) => capacity,
            _ => ready!(self.poll_capacity(context, channel, held)),
        });
        let min_length = self.update(channel, |stream, _| {
            (stream.offset, stream.writer) = (stream.offset + length as u64, Writer::Idle);
            stream.offset + stream.find_remainder().unwrap_or(0)
        });
        // Thousands of other streams may check the node's free memory before the next batch.
        context.account.add(Category::SendStreams, length);
        context.write_channel(channel, chunk.split_to(length), min_length);
        Poll::Ready(())
    }

    pub fn finish(&mut self, context: &mut StreamContext, channel: ChannelId) {
        self.update(channel, |stream, _| {
            if std::mem::replace(&mut stream.writer, Writer::Finished) != Writer::Finished {
                context.send_frame(StreamFrame::End { channel, length: stream.offset });
            }
        });
    }

    pub fn handle_credit(&mut self, channel: ChannelId, limit: u64) {
        let Some(stream) = self.streams.get_mut(&channel) else { return };
        if stream.writer == Writer::Idle {
            stream.writer = Writer::Queued;
            self.waiters.push_back(channel);
        }
        self.update(channel, |stream, _| stream.credit = Credit::Granted { limit });
    }

    /// Gives the session's room to the waiting streams, in order.
    pub fn advance(&mut self, context: &mut StreamContext, held: Backlog) {
        // A small share would otherwise be sent only once in each acknowledgement delay.
        if held.unacknowledged > MIN_WINDOW_BYTES / 2 && compute_free_share(context, 2 * held.unacknowledged) == 0 {
            _ = context.link.schedule().map(|(link, _)| link.request_ack());
        }
        while let Some(&channel) = self.waiters.front()
            && let room @ 1.. = self.usage.compute_room(context, held)
            && context.poll_allowance(Outgoing, self.find_shortest_remainder()) > 0
        {
            self.waiters.pop_front();
            if self.streams.get(&channel).is_some_and(|stream| stream.writer == Writer::Queued) {
                self.update(channel, |stream, others| {
                    let capacity = room.min(stream.count_credit(context, others));
                    stream.writer = if context.table.wake(stream.id) {
                        Writer::Claimed { capacity: context.take_allowance(Outgoing, capacity, None) }
                    } else {
                        Writer::Idle
                    };
                });
            }
        }
    }

    pub fn audit(&self) -> Result<(), String> {
        compare_counts("outgoing streams", self.usage, self.streams.values().map(SendStream::compute_usage).sum())
    }

    /// Considers only the first few waiting streams, since a session can have thousands.
    fn find_shortest_remainder(&self) -> Option<u64> {
        self.waiters.iter().take(4).filter_map(|channel| self.streams.get(channel)?.find_remainder()).min()
    }

    /// Passes an open stream and the usage of the others to `change`, and keeps the total consistent.
    fn update<T>(&mut self, channel: ChannelId, change: impl FnOnce(&mut SendStream, Usage) -> T) -> T {
        let stream = self.streams.get_mut(&channel).expect("the application's open handle names a stream");
        self.usage = self.usage - stream.compute_usage();
        let output = change(stream, self.usage);
        self.usage = self.usage + stream.compute_usage();
        output
    }
}

impl Usage {
    /// Returns how many bytes one more stream may write.
    fn compute_room(self, context: &StreamContext, held: Backlog) -> usize {
        let expected_bytes = self.claimed + self.reserved;
        if held.unsent + expected_bytes >= READ_AHEAD_BYTES || context.link.is_suspect() {
            return 0;
        }
        // The room is not reduced by the unsent bytes, which keeps chunks and packets large.
        compute_free_share(context, held.unacknowledged + expected_bytes)
    }
}

impl SendStream {
    fn compute_usage(&self) -> Usage {
        let limit = if let Credit::Granted { limit } = self.credit { limit } else { 0 };
        let initial = self.offset.saturating_sub(limit) as usize;
        match self.writer {
            // Two streams can claim at once, so that one reads while the other's bytes are sent.
            Writer::Claimed { capacity } => Usage { initial, claimed: capacity.min(READ_AHEAD_BYTES / 2), reserved: 0 },
            Writer::Reading { reserved, .. } => Usage { initial, claimed: 0, reserved },
            _ => Usage { initial, ..Usage::default() },
        }
    }

    fn find_remainder(&self) -> Option<u64> {
        self.expected_length?.checked_sub(self.offset)
    }

    fn count_credit(&self, context: &StreamContext, others: Usage) -> usize {
        let limit = match self.credit {
            Credit::Initial if context.link.is_peer_congested() => 0,
            Credit::Initial => (INITIAL_CREDIT_BYTES.saturating_sub(others.initial) / 2) as u64,
            Credit::Requested => 0,
            Credit::Granted { limit } => limit,
        };
        limit.saturating_sub(self.offset).try_into().unwrap_or(usize::MAX)
    }
}

/// Returns how much one write may add to the `byte_count` bytes that the session's streams hold.
fn compute_free_share(context: &StreamContext, byte_count: usize) -> usize {
    // Unlike a window, these bytes exist.
    let share = (context.account.compute_stream_share() / 2).min(context.stream_limit());
    share.max(MIN_WINDOW_BYTES).saturating_sub(byte_count).min(READ_AHEAD_BYTES)
}
