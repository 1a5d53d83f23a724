//! The incoming streams of a session: their buffers, and the credit that they grant.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use derive_more::{Add, Sub, Sum};

use super::buffer::RecvBuffer;
use super::window::{BULK_WINDOW_BYTES, Window};
use super::{
    DataError, INITIAL_CREDIT_BYTES, MIN_WINDOW_BYTES, STREAM_OVERHEAD_BYTES, StreamContext, StreamFrame, StreamId,
    compare_counts,
};
use crate::Time;
use crate::packet::ChannelId;
use crate::small_map::SmallMap;
use crate::transfer::Direction::Incoming;

/// How long, beyond two round trips, streams wait for the others to free their windows.
const BUDGET_WAIT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct RecvStreams {
    streams: SmallMap<ChannelId, Box<RecvStream>>,
    /// Streams that need credit. It can name closed streams.
    credit_queue: VecDeque<ChannelId>,
    /// When they stop waiting for memory, and take small windows.
    budget_deadline: Option<Time>,
    /// When to look for unused credit.
    sweep_at: Option<Time>,
    usage: Usage,
}

#[derive(Add, Clone, Copy, Debug, Default, PartialEq, Sub, Sum)]
struct Usage {
    buffered: usize,
    /// The part of `buffered` that is beyond the streams' limits.
    uncredited: usize,
    /// Unused credit beyond each stream's minimum window.
    promised: usize,
    /// The bytes that are known to be sent or have credit, and have not arrived.
    in_flight: usize,
}

/// The offsets satisfy `consumed <= received <= max_limit`.
#[derive(Default)]
struct RecvStream {
    id: StreamId,
    buffer: RecvBuffer,
    consumed: u64,
    received: u64,
    /// The limit in the last `Credit` frame.
    limit: u64,
    /// The highest limit that the sender has had. It may have used that before it learned of a lower one.
    max_limit: u64,
    /// Known once the sender has finished.
    length: Option<u64>,
    expected_length: Option<u64>,
    /// The offset from which the sender needs credit, once it does.
    initial_end: Option<u64>,
    /// Present from the first read on.
    window: Option<Window>,
    is_credit_queued: bool,
}

impl RecvStreams {
    pub fn insert(&mut self, channel: ChannelId, id: StreamId) {
        let stream = RecvStream { id, max_limit: INITIAL_CREDIT_BYTES as u64 / 2, ..RecvStream::default() };
        self.streams.insert(channel, Box::new(stream));
    }

    /// Returns the unread bytes if the whole stream has arrived.
    pub fn remove(&mut self, channel: ChannelId) -> Option<RecvBuffer> {
        let stream = self.streams.remove(&channel)?;
        self.usage = self.usage - stream.compute_usage();
        (stream.length == Some(stream.received)).then_some(stream.buffer)
    }

    pub fn count_bytes(&self) -> usize {
        self.usage.buffered + self.streams.len() * STREAM_OVERHEAD_BYTES
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.usage.in_flight
    }

    pub fn promised_bytes(&self) -> usize {
        self.usage.promised
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.sweep_at.into_iter().chain(self.budget_deadline).min()
    }

    /// Returns the next bytes, or `None` after the last one.
    pub fn read(&mut self, context: &mut StreamContext, channel: ChannelId) -> Poll<Option<Bytes>> {
        self.update(channel, |stream, _| stream.read(context)).expect("the application's open handle names a stream")
    }

    pub fn handle_data(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), DataError> {
        let uncredited_bytes = self.usage.uncredited + bytes.len();
        let result = self.update(channel, |stream, _| {
            let end = stream.received + bytes.len() as u64;
            if end > stream.length.unwrap_or(stream.max_limit) {
                return Err(DataError::Violation("stream data exceeds its credit or length"));
            }
            let waiting_window = stream.window.as_ref().filter(|window| window.is_reader_waiting);
            // A correct sender exceeds the initial credit only with bytes that crossed a lower limit, so those need memory.
            if end > stream.limit && waiting_window.is_none() && uncredited_bytes > INITIAL_CREDIT_BYTES {
                context.check_memory(uncredited_bytes - INITIAL_CREDIT_BYTES, bytes.len()).map_err(DataError::Limit)?;
            }
            let is_read_at_once = waiting_window.is_some_and(|window| bytes.len() <= window.max_chunk_bytes);
            stream.received = end;
            stream.buffer.push(bytes, is_read_at_once);
            context.table.wake(stream.id);
            Ok(())
        });
        result.unwrap_or(Ok(()))
    }

    pub fn handle_end(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        length: u64,
    ) -> Result<(), &'static str> {
        let result = self.update(channel, |stream, _| {
            if stream.length.is_some() || !(stream.received..=stream.max_limit).contains(&length) {
                return Err("invalid stream length");
            }
            stream.length = Some(length);
            context.table.wake(stream.id);
            Ok(())
        });
        result.unwrap_or(Ok(()))
    }

    pub fn handle_blocked(&mut self, channel: ChannelId, offset: u64, expected_length: Option<u64>) {
        let initial_end = Some(offset.min(INITIAL_CREDIT_BYTES as u64 / 2));
        self.update(channel, |stream, _| (stream.initial_end, stream.expected_length) = (initial_end, expected_length));
    }

    /// Grants the credit that reads have made due, and takes back unused credit. `path_window` is the size that an earlier
    /// stream needed.
    pub fn advance(&mut self, context: &mut StreamContext, path_window: &mut usize) {
        let (now, stream_count) = (context.link.now(), self.streams.len());
        if self.sweep_at.take_if(|time| *time <= now).is_some() {
            for channel in Vec::from_iter(self.streams.iter().map(|(&channel, _)| channel)) {
                self.update(channel, |stream, others| stream.shrink_window(context, channel, others, stream_count));
            }
        }
        self.budget_deadline = self.grant_credit(context, path_window);
        self.sweep_at =
            (self.usage.promised > 0).then(|| self.sweep_at.unwrap_or(now + context.compute_credit_lifetime() / 4));
    }

    pub fn audit(&self) -> Result<(), String> {
        let streams = || self.streams.values();
        compare_counts("buffered", self.usage.buffered, streams().map(|stream| stream.buffer.count_bytes()).sum())?;
        compare_counts("incoming streams", self.usage, streams().map(|stream| stream.compute_usage()).sum())
    }

    /// Returns until when the remaining streams wait for memory, if they do.
    fn grant_credit(&mut self, context: &mut StreamContext, path_window: &mut usize) -> Option<Time> {
        let (now, stream_count) = (context.link.now(), self.streams.len());
        loop {
            let channel = *self.credit_queue.front()?;
            if let Some(stream) = self.streams.get(&channel).filter(|stream| stream.needs_credit()) {
                // Waiting for a large window costs less than the round trips and packets of small ones.
                let others = self.usage - stream.compute_usage();
                let deadline = *self.budget_deadline.get_or_insert(now + BUDGET_WAIT + 2 * context.link.round_trip());
                if others.compute_free_bytes(context) >= BULK_WINDOW_BYTES.min(others.promised / 2) {
                    self.budget_deadline = None;
                } else if now < deadline {
                    return Some(deadline);
                }
                if context.poll_allowance(Incoming, stream.find_remainder()) == 0 {
                    return None;
                }
            }
            self.credit_queue.pop_front();
            self.update(channel, |stream, others| {
                stream.is_credit_queued = false;
                if stream.needs_credit() {
                    let is_new_bulk =
                        stream_count == 1 && stream.limit == 0 && stream.initial_end == Some(stream.max_limit);
                    let size =
                        stream.resize_window(context, others, stream_count, usize::from(is_new_bulk) * *path_window);
                    *path_window = if size > BULK_WINDOW_BYTES { size } else { 0 };
                    stream.raise_limit(context, channel, stream.consumed + size as u64);
                }
            });
        }
    }

    /// Passes an open stream and the usage of the others to `change`, and keeps the total and the credit queue consistent.
    fn update<T>(&mut self, channel: ChannelId, change: impl FnOnce(&mut RecvStream, Usage) -> T) -> Option<T> {
        let stream = self.streams.get_mut(&channel)?;
        let others = self.usage - stream.compute_usage();
        let output = change(stream, others);
        self.usage = others + stream.compute_usage();
        if stream.needs_credit() && !std::mem::replace(&mut stream.is_credit_queued, true) {
            self.credit_queue.push_back(channel);
        }
        Some(output)
    }
}

impl Usage {
    /// Returns the memory that these streams leave to another.
    fn compute_free_bytes(self, context: &StreamContext) -> usize {
        context.compute_stream_share().saturating_sub(self.buffered + self.promised)
    }
}

impl RecvStream {
    fn read(&mut self, context: &mut StreamContext) -> Poll<Option<Bytes>> {
        if self.length == Some(self.consumed) {
            return Poll::Ready(None);
        }
        let now = context.link.now();
        let window = self.window.get_or_insert_with(|| Window::new(now));
        let chunk = self.buffer.pop(window.start_read(now));
        window.finish_read(chunk.as_ref().map_or(0, Bytes::len));
        let Some(chunk) = chunk else { return context.table.suspend(self.id) };
        self.consumed += chunk.len() as u64;
        Poll::Ready(Some(chunk))
    }

    fn compute_usage(&self) -> Usage {
        let limit = self.length.unwrap_or(u64::MAX).min(self.limit);
        Usage {
            in_flight: (self.length.unwrap_or(self.compute_admitted_end()) - self.received) as usize,
            buffered: (self.received - self.consumed) as usize,
            uncredited: self.received.saturating_sub(limit.max(self.consumed)) as usize,
            promised: limit.saturating_sub(self.received + MIN_WINDOW_BYTES as u64) as usize,
        }
    }

    /// A stream that got no window asks again once its reader waits.
    fn needs_credit(&self) -> bool {
        let (Some(window), None) = (&self.window, self.length) else { return false };
        (self.initial_end.is_some() || self.consumed >= MIN_WINDOW_BYTES as u64)
            && self.limit < self.compute_useful_limit()
            && self.limit <= self.consumed + window.size as u64 / 2
            && (window.size > 0 || window.is_reader_waiting)
    }

    /// A source needs credit for one more byte than it has, to find its end.
    fn compute_useful_limit(&self) -> u64 {
        self.expected_length.filter(|&length| length >= self.received).unwrap_or(u64::MAX).saturating_add(1)
    }

    /// Returns the new size.
    fn resize_window(
        &mut self,
        context: &StreamContext,
        others: Usage,
        stream_count: usize,
        min_demand: usize,
    ) -> usize {
        let Some(window) = &mut self.window else { return 0 };
        let demand = window.compute_demand(context, self.received.max(self.initial_end.unwrap_or(0))).max(min_demand);
        // A stream leaves half of the free memory to the session's other streams.
        let allowed = others.compute_free_bytes(context) / stream_count.min(2);
        let allowed = allowed.min(context.link.config().max_stream_window_bytes);
        // A waiting reader gets this much even without free memory, so that unread streams cannot block it.
        let min_size = (context.stream_limit() / stream_count).clamp(MIN_WINDOW_BYTES / 4, MIN_WINDOW_BYTES);
        let is_served = allowed >= 2 * MIN_WINDOW_BYTES || window.is_reader_waiting;
        window.resize(context.link.now(), if is_served { demand.min(allowed).max(min_size) } else { 0 });
        window.size
    }

    /// Raises the limit toward `limit`, as far as the session's allowance covers it.
    fn raise_limit(&mut self, context: &mut StreamContext, channel: ChannelId, limit: u64) {
        let limit = limit.min(self.compute_useful_limit());
        let start = self.compute_admitted_end().min(limit);
        let limit = start + context.take_allowance(Incoming, (limit - start) as usize, self.find_remainder()) as u64;
        if limit > self.limit {
            self.send_limit(context, channel, limit);
        }
    }

    fn shrink_window(&mut self, context: &mut StreamContext, channel: ChannelId, others: Usage, stream_count: usize) {
        let is_expired = |window: &Window| window.resized_at + context.compute_credit_lifetime() <= context.link.now();
        if self.compute_usage().promised > 0 && self.window.as_ref().is_some_and(is_expired) {
            let limit = self.consumed + self.resize_window(context, others, stream_count, 0) as u64;
            if limit < self.limit {
                self.send_limit(context, channel, limit.max(self.received + MIN_WINDOW_BYTES as u64));
            }
        }
    }

    /// Returns the bytes that are expected to need credit.
    fn find_remainder(&self) -> Option<u64> {
        self.expected_length?.checked_sub(self.compute_admitted_end())
    }

    fn compute_admitted_end(&self) -> u64 {
        self.limit.max(self.received).max(self.initial_end.unwrap_or(0))
    }

    fn send_limit(&mut self, context: &mut StreamContext, channel: ChannelId, limit: u64) {
        (self.limit, self.max_limit) = (limit, self.max_limit.max(limit));
        context.send_frame(StreamFrame::Credit { channel, limit });
    }
}
