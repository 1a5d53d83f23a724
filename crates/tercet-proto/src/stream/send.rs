//! The outgoing streams of a session: their credit, and how far their sources are read ahead of the network.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, ready};

use bytes::Bytes;

use super::StreamId;
use super::context::HeldBytes;
use super::{
    INITIAL_CREDIT_BYTES, MIN_WINDOW_BYTES, SESSION_INITIAL_CREDIT_BYTES, STREAM_OVERHEAD_BYTES, StreamContext,
    StreamFrame, compare_counts,
};
use crate::config::KIB;
use crate::transport::ChannelId;

/// Sources are read while the session has fewer unsent bytes.
const READ_AHEAD_BYTES: usize = 512 * KIB;

#[derive(Default)]
pub(super) struct SendStreams {
    streams: BTreeMap<ChannelId, SendStream>,
    /// Streams that have credit and wait for the link to send or free bytes. It can name closed streams.
    waiters: VecDeque<ChannelId>,
    /// The bytes of the streams that have only their initial credit.
    initial_bytes: usize,
    reserved_bytes: usize,
}

struct SendStream {
    id: StreamId,
    offset: u64,
    credit: Credit,
    /// The capacity that the writer was last told. It stays valid, since the source may already have produced it.
    offered_bytes: usize,
    /// The buffer of a read that the source has in progress.
    reserved_bytes: usize,
    is_waiter: bool,
    is_finished: bool,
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

impl SendStreams {
    pub fn insert(&mut self, channel: ChannelId, id: StreamId) {
        let stream = SendStream {
            id,
            offset: 0,
            credit: Credit::Initial,
            offered_bytes: 0,
            reserved_bytes: 0,
            is_waiter: false,
            is_finished: false,
        };
        self.streams.insert(channel, stream);
    }

    pub fn remove(&mut self, channel: ChannelId) {
        let Some(stream) = self.streams.remove(&channel) else { return };
        self.initial_bytes -= stream.count_initial_bytes();
        self.reserved_bytes -= stream.reserved_bytes;
        if self.waiters.len() > 2 * self.streams.len() {
            self.waiters.retain(|channel| self.streams.contains_key(channel));
        }
    }

    pub fn len(&self) -> usize {
        self.streams.len()
    }

    pub fn is_unfinished(&self, channel: ChannelId) -> bool {
        self.streams.get(&channel).is_some_and(|stream| !stream.is_finished)
    }

    /// Returns the memory of the streams, apart from what the link holds.
    pub fn count_bytes(&self) -> usize {
        self.reserved_bytes + self.streams.len() * STREAM_OVERHEAD_BYTES
    }

    /// Returns how many bytes the streams may pass to a link that has `held` of theirs.
    pub fn compute_room(&self, context: &StreamContext, held: HeldBytes) -> usize {
        let read_ahead = if context.link.slot_limit().is_some() { MIN_WINDOW_BYTES } else { READ_AHEAD_BYTES };
        if held.unsent + self.reserved_bytes >= read_ahead || context.link.is_suspect() {
            return 0;
        }
        // The room is not reduced by the unsent bytes, which keeps chunks and packets large.
        compute_share(context).saturating_sub(held.unacknowledged + self.reserved_bytes).min(read_ahead)
    }

    pub fn poll_capacity(&mut self, context: &mut StreamContext, channel: ChannelId, room: usize) -> Poll<usize> {
        let stream = find_stream(&mut self.streams, channel);
        let credit = stream.count_credit(self.initial_bytes);
        stream.offered_bytes = credit.min(room).max(stream.reserved_bytes);
        if stream.offered_bytes > 0 {
            return Poll::Ready(stream.offered_bytes);
        }
        if credit == 0 && stream.credit == Credit::Initial {
            stream.credit = Credit::Requested;
            context.send_frame(StreamFrame::Blocked { channel, offset: stream.offset });
        } else if credit > 0 && !std::mem::replace(&mut stream.is_waiter, true) {
            self.waiters.push_back(channel);
        }
        context.table.suspend(stream.id)
    }

    /// Counts up to `byte_count` bytes of the offered capacity as held, until the stream's next write.
    pub fn reserve(&mut self, channel: ChannelId, byte_count: usize) {
        let stream = find_stream(&mut self.streams, channel);
        self.reserved_bytes -= stream.reserved_bytes;
        stream.reserved_bytes = byte_count.min(stream.offered_bytes);
        self.reserved_bytes += stream.reserved_bytes;
    }

    /// Sends a non-empty prefix of `chunk`.
    pub fn write(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        chunk: &mut Bytes,
        room: usize,
    ) -> Poll<()> {
        if self.streams[&channel].offered_bytes == 0 {
            ready!(self.poll_capacity(context, channel, room));
        }
        let stream = find_stream(&mut self.streams, channel);
        let length = std::mem::take(&mut stream.offered_bytes).min(chunk.len());
        self.reserved_bytes -= std::mem::take(&mut stream.reserved_bytes);
        self.initial_bytes -= stream.count_initial_bytes();
        stream.offset += length as u64;
        self.initial_bytes += stream.count_initial_bytes();
        context.link.write_channel(channel, chunk.split_to(length));
        Poll::Ready(())
    }

    pub fn finish(&mut self, context: &mut StreamContext, channel: ChannelId) {
        let stream = find_stream(&mut self.streams, channel);
        self.reserved_bytes -= std::mem::take(&mut stream.reserved_bytes);
        if !std::mem::replace(&mut stream.is_finished, true) {
            context.send_frame(StreamFrame::End { channel, length: stream.offset });
            context.link.finish_channel(channel);
        }
    }

    pub fn handle_credit(&mut self, channel: ChannelId, limit: u64) {
        let Some(stream) = self.streams.get_mut(&channel) else { return };
        self.initial_bytes -= stream.count_initial_bytes();
        stream.credit = Credit::Granted { limit };
        if stream.offered_bytes == 0 && !stream.is_finished && !std::mem::replace(&mut stream.is_waiter, true) {
            self.waiters.push_back(channel);
        }
    }

    /// Wakes, in order, only as many waiting streams as the session has room for.
    pub fn advance(&mut self, context: &mut StreamContext, held: HeldBytes) {
        // A small share would otherwise be sent only once in each acknowledgement delay.
        if held.unacknowledged > MIN_WINDOW_BYTES / 2 && held.unacknowledged > compute_share(context) / 2 {
            context.link.request_ack();
        }
        let mut room = self.compute_room(context, held);
        while room > 0
            && let Some(channel) = self.waiters.pop_front()
        {
            let Some(stream) = self.streams.get_mut(&channel) else { continue };
            stream.is_waiter = false;
            if context.table.wake(stream.id) {
                room = room.saturating_sub(stream.count_credit(self.initial_bytes));
            }
        }
    }

    pub fn audit(&self) -> Result<(), String> {
        let streams = || self.streams.values();
        compare_counts("initial_bytes", self.initial_bytes, streams().map(SendStream::count_initial_bytes).sum())?;
        compare_counts("reserved_bytes", self.reserved_bytes, streams().map(|stream| stream.reserved_bytes).sum())
    }
}

impl SendStream {
    fn count_initial_bytes(&self) -> usize {
        if matches!(self.credit, Credit::Granted { .. }) { 0 } else { self.offset as usize }
    }

    /// `initial_bytes` is the session's total. A stream takes at most half of what the others have left.
    fn count_credit(&self, initial_bytes: usize) -> usize {
        let limit = match self.credit {
            Credit::Initial => {
                let unused = SESSION_INITIAL_CREDIT_BYTES.saturating_sub(initial_bytes - self.count_initial_bytes());
                (unused / 2).min(INITIAL_CREDIT_BYTES) as u64
            }
            Credit::Requested => 0,
            Credit::Granted { limit } => limit,
        };
        limit.saturating_sub(self.offset).try_into().unwrap_or(usize::MAX)
    }
}

/// Returns how many unacknowledged bytes the session's streams may have.
fn compute_share(context: &StreamContext) -> usize {
    context.compute_stream_share().max(MIN_WINDOW_BYTES)
}

fn find_stream(streams: &mut BTreeMap<ChannelId, SendStream>, channel: ChannelId) -> &mut SendStream {
    streams.get_mut(&channel).expect("the application's open handle names a stream")
}
