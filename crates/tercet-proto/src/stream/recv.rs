//! The incoming streams of a session: their buffers, and the credit that they grant.

use std::collections::{BTreeMap, VecDeque};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use super::buffer::RecvBuffer;
use super::timeout::ReportInterval;
use super::window::{Window, WindowInputs};
use super::{
    DataError, INITIAL_CREDIT_BYTES, MIN_WINDOW_BYTES, SESSION_INITIAL_CREDIT_BYTES, STREAM_OVERHEAD_BYTES,
    StreamContext, StreamFrame, StreamId, compare_counts, find_remainder,
};
use crate::config::KIB;
use crate::time::{Timer, TimerSet};
use crate::transfer::Direction::Incoming;
use crate::transport::ChannelId;
use crate::{Limit, LimitError, Time};

/// A waiting reader gets at least this much credit, so that unread streams cannot block it.
const MIN_CREDIT_BYTES: usize = 4 * KIB;
/// With less free budget, a window makes too many round trips and too small packets.
const EFFICIENT_BUDGET_BYTES: usize = 512 * KIB;
/// Windows count as unused if nothing has arrived for this long, plus two round trips.
const IDLE_DELAY: Duration = Duration::from_millis(20);
/// Only reads count as progress, so a reader that pauses for `SLOW_READ_INTERVAL` gets chunks of at most this size.
const SLOW_CHUNK_BYTES: usize = 16 * KIB;
const SLOW_READ_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct RecvStreams {
    streams: BTreeMap<ChannelId, Box<RecvStream>>,
    /// Streams that need credit, and since when.
    credit_queue: VecDeque<(ChannelId, Time)>,
    /// When the first of them stops waiting for the others to free their windows.
    credit_deadline: Option<Time>,
    received_at: Time,
    timers: TimerSet<ChannelId>,
    usage: Usage,
    report_interval: ReportInterval,
}

#[derive(Clone, Copy, Default)]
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
    reader: Option<Reader>,
    is_credit_queued: bool,
    timer: Timer,
}

struct Reader {
    window: Window,
    read_at: Time,
    max_chunk_bytes: usize,
    is_waiting: bool,
    /// The time of the first read that no `Credit` frame has reported.
    unreported_since: Option<Time>,
}

impl RecvStreams {
    pub fn insert(&mut self, channel: ChannelId, id: StreamId) {
        let stream = RecvStream {
            id,
            buffer: RecvBuffer::default(),
            consumed: 0,
            received: 0,
            limit: 0,
            max_limit: INITIAL_CREDIT_BYTES as u64,
            length: None,
            expected_length: None,
            initial_end: None,
            reader: None,
            is_credit_queued: false,
            timer: Timer::default(),
        };
        self.streams.insert(channel, Box::new(stream));
    }

    /// Returns the unread bytes if the whole stream has arrived.
    pub fn remove(&mut self, channel: ChannelId) -> Option<RecvBuffer> {
        let mut stream = self.streams.remove(&channel)?;
        self.usage.replace(stream.compute_usage(), Usage::default());
        self.timers.disarm(&mut stream.timer, channel);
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
        self.timers.next_deadline().into_iter().chain(self.credit_deadline).min()
    }

    pub fn record_timeout(&mut self, timeout: Duration) {
        self.report_interval.record_timeout(timeout);
    }

    /// Returns the next bytes, or `None` after the last one.
    pub fn read(&mut self, context: &mut StreamContext, channel: ChannelId) -> Poll<Option<Bytes>> {
        self.update(context, channel, RecvStream::read).expect("the application's open handle names a stream")
    }

    /// Records that the application has used part of a chunk that it read earlier.
    pub fn record_progress(&mut self, context: &mut StreamContext, channel: ChannelId) {
        let now = context.link.now();
        self.update(context, channel, |stream, _| Some(*stream.reader.as_mut()?.unreported_since.get_or_insert(now)));
    }

    pub fn handle_data(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), DataError> {
        self.received_at = context.link.now();
        let usage = self.usage;
        let result = self.update(context, channel, |stream, context| {
            let end = stream.received + bytes.len() as u64;
            if end > stream.length.unwrap_or(u64::MAX).min(stream.max_limit) {
                return Err(DataError::Violation("stream data exceeds its credit or length"));
            }
            let waiting_reader = stream.reader.as_ref().filter(|reader| reader.is_waiting);
            let is_read_at_once = waiting_reader.is_some_and(|reader| bytes.len() <= reader.max_chunk_bytes);
            if end > stream.limit && waiting_reader.is_none() {
                usage.admit_uncredited(context, bytes.len()).map_err(DataError::Limit)?;
            }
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
        let result = self.update(context, channel, |stream, context| {
            if stream.length.is_some() || !(stream.received..=stream.max_limit).contains(&length) {
                return Err("invalid stream length");
            }
            stream.length = Some(length);
            context.table.wake(stream.id);
            Ok(())
        });
        result.unwrap_or(Ok(()))
    }

    pub fn handle_blocked(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        offset: u64,
        expected_length: Option<u64>,
    ) {
        self.update(context, channel, |stream, _| {
            (stream.initial_end, stream.expected_length) =
                (Some(offset.min(INITIAL_CREDIT_BYTES as u64)), expected_length);
        });
    }

    /// Grants the credit that reads have made due. `path_window` is the size that an earlier stream needed.
    pub fn send_credit(&mut self, context: &mut StreamContext, path_window: &mut usize) {
        self.credit_deadline = None;
        while let Some(&(channel, queued_at)) = self.credit_queue.front() {
            let budget = self.compute_budget(context, channel);
            // While granted bytes keep arriving, waiting for a large window costs less than using a small one.
            if budget.free_bytes < EFFICIENT_BUDGET_BYTES.min(self.usage.promised / 2) && budget.stream_count > 1 {
                let idle_at = self.received_at + IDLE_DELAY + 2 * context.link.round_trip();
                let deadline = idle_at.max(queued_at + IDLE_DELAY).min(queued_at + self.report_interval.duration());
                if context.link.now() < deadline {
                    self.credit_deadline = Some(deadline);
                    return;
                }
            }
            if let Some(stream) = self.streams.get(&channel).filter(|stream| stream.length.is_none())
                && context.poll_allowance(Incoming, stream.find_remainder()) == 0
            {
                return;
            }
            self.credit_queue.pop_front();
            let is_alone = budget.stream_count == 1;
            self.update(context, channel, |stream, context| {
                stream.is_credit_queued = false;
                let is_new_bulk = stream.limit == 0 && stream.initial_end == Some(INITIAL_CREDIT_BYTES as u64);
                let limit =
                    stream.resize_window(context, &budget, if is_alone && is_new_bulk { *path_window } else { 0 });
                if let Some(Reader { window, .. }) = &stream.reader {
                    *path_window = window.enlarged_size().unwrap_or(0);
                }
                let limit = stream.admit_limit(context, limit);
                if limit > stream.limit {
                    stream.send_limit(context, channel, limit);
                }
            });
        }
    }

    /// Reports slow progress, and takes back credit that was not used.
    pub fn handle_timeout(&mut self, context: &mut StreamContext) {
        let (now, report_interval) = (context.link.now(), self.report_interval.duration());
        while let Some(channel) = self.timers.pop_expired(now) {
            let budget = self.compute_budget(context, channel);
            self.update(context, channel, |stream, context| {
                stream.timer = Timer::default();
                let mut limit = stream.limit;
                if stream.compute_shrink_time(context) <= now || stream.limit == 0 {
                    let retained_limit = limit.min(stream.received + MIN_WINDOW_BYTES as u64);
                    limit = stream.resize_window(context, &budget, 0).max(retained_limit);
                    limit = stream.admit_limit(context, limit);
                }
                if limit != stream.limit || stream.compute_report_time(report_interval) <= now {
                    stream.send_limit(context, channel, limit);
                }
            });
        }
    }

    pub fn audit(&self) -> Result<(), String> {
        let streams = || self.streams.values();
        compare_counts("buffered", self.usage.buffered, streams().map(|stream| stream.buffer.count_bytes()).sum())?;
        compare_counts("promised", self.usage.promised, streams().map(|stream| stream.compute_usage().promised).sum())
    }

    fn compute_budget(&self, context: &StreamContext, channel: ChannelId) -> Budget {
        let mut others = self.usage;
        others.replace(
            self.streams.get(&channel).map(|stream| stream.compute_usage()).unwrap_or_default(),
            Usage::default(),
        );
        let free_bytes = context.compute_stream_share().saturating_sub(others.buffered + others.promised);
        Budget { free_bytes, stream_count: self.streams.len() }
    }

    /// Applies `change` to an open stream, and keeps the totals, the credit queue and the timers consistent.
    fn update<T>(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        change: impl FnOnce(&mut RecvStream, &mut StreamContext) -> T,
    ) -> Option<T> {
        let stream = self.streams.get_mut(&channel)?;
        let before = stream.compute_usage();
        let output = change(stream, context);
        self.usage.replace(before, stream.compute_usage());
        if stream.needs_credit() && !std::mem::replace(&mut stream.is_credit_queued, true) {
            self.credit_queue.push_back((channel, context.link.now()));
        }
        let deadline =
            stream.compute_report_time(self.report_interval.duration()).min(stream.compute_shrink_time(context));
        if deadline < Time::MAX {
            self.timers.arm(&mut stream.timer, channel, deadline);
        }
        Some(output)
    }
}

/// The memory that the session's other incoming streams leave to one.
struct Budget {
    free_bytes: usize,
    stream_count: usize,
}

impl Usage {
    /// Updates a total after one of its parts changed from `before` to `after`.
    fn replace(&mut self, before: Self, after: Self) {
        self.buffered = self.buffered + after.buffered - before.buffered;
        self.uncredited = self.uncredited + after.uncredited - before.uncredited;
        self.in_flight = self.in_flight + after.in_flight - before.in_flight;
        self.promised = self.promised + after.promised - before.promised;
    }

    /// A correct sender exceeds the initial credit only with bytes that crossed a lower limit, so those need memory.
    fn admit_uncredited(self, context: &StreamContext, byte_count: usize) -> Result<(), LimitError> {
        if self.uncredited + byte_count <= SESSION_INITIAL_CREDIT_BYTES {
            return Ok(());
        }
        let maximum = context.link.config().max_buffered_bytes_per_peer;
        Limit::BufferedBytesPerPeer.check(self.uncredited + byte_count - SESSION_INITIAL_CREDIT_BYTES, maximum)?;
        context.account.check(byte_count)
    }
}

impl RecvStream {
    fn read(&mut self, context: &mut StreamContext) -> Poll<Option<Bytes>> {
        if self.length == Some(self.consumed) {
            return Poll::Ready(None);
        }
        let now = context.link.now();
        let reader = self.reader.get_or_insert_with(|| Reader {
            window: Window::new(now),
            read_at: now,
            max_chunk_bytes: SLOW_CHUNK_BYTES,
            is_waiting: false,
            unreported_since: None,
        });
        if now - std::mem::replace(&mut reader.read_at, now) >= SLOW_READ_INTERVAL && !reader.is_waiting {
            reader.max_chunk_bytes = SLOW_CHUNK_BYTES;
        }
        let chunk = self.buffer.pop(reader.max_chunk_bytes);
        reader.is_waiting = chunk.is_none();
        reader.window.record_read(chunk.as_ref().map_or(0, Bytes::len));
        let Some(chunk) = chunk else { return context.table.suspend(self.id) };
        self.consumed += chunk.len() as u64;
        reader.max_chunk_bytes = reader.max_chunk_bytes.max(4 * chunk.len());
        reader.unreported_since.get_or_insert(now);
        Poll::Ready(Some(chunk))
    }

    fn compute_usage(&self) -> Usage {
        let limit = self.length.unwrap_or(u64::MAX).min(self.limit);
        let expected_end = self.length.unwrap_or(self.compute_admitted_end());
        Usage {
            in_flight: (expected_end - self.received) as usize,
            buffered: (self.received - self.consumed) as usize,
            uncredited: self.received.saturating_sub(limit.max(self.consumed)) as usize,
            promised: limit.saturating_sub(self.received + MIN_WINDOW_BYTES as u64) as usize,
        }
    }

    /// A stream that got no window asks again once its reader waits.
    fn needs_credit(&self) -> bool {
        let (Some(reader), Some(_), None) = (&self.reader, self.initial_end, self.length) else { return false };
        // Credit for all of the expected bytes suffices until they have arrived.
        let is_covered = self.expected_length.is_some_and(|length| (self.received + 1..self.limit).contains(&length));
        !is_covered && reader.window.needs_credit(self.limit.saturating_sub(self.consumed), reader.is_waiting)
    }

    fn compute_report_time(&self, interval: Duration) -> Time {
        self.reader.as_ref().and_then(|reader| reader.unreported_since).map_or(Time::MAX, |at| at + interval)
    }

    fn compute_shrink_time(&self, context: &StreamContext) -> Time {
        let reader = self.reader.as_ref().filter(|_| self.length.is_none() && self.compute_usage().promised > 0);
        reader.map_or(Time::MAX, |reader| reader.window.resized_at() + context.compute_credit_lifetime())
    }

    /// Returns the limit that the new size allows.
    fn resize_window(&mut self, context: &mut StreamContext, budget: &Budget, min_demand: usize) -> u64 {
        let Some(reader) = &mut self.reader else { return self.limit };
        let is_congested = context.is_congested(Incoming);
        let (now, config) = (context.link.now(), context.link.config());
        let demand = reader.window.compute_demand(&WindowInputs {
            now,
            is_congested,
            min_round_trip: context.link.min_round_trip(),
            credit_lifetime: context.compute_credit_lifetime(),
            sent_bytes: self.received.max(*self.initial_end.get_or_insert(self.received)),
        });
        // A stream leaves half of the free budget to the session's other streams.
        let allowed = (budget.free_bytes / budget.stream_count.min(2)).min(config.max_stream_window_bytes);
        // A remainder would cost the sender a read and a packet of its own.
        let allowed = allowed - allowed % (2 * MIN_WINDOW_BYTES);
        let min_size = (context.stream_limit() / budget.stream_count).clamp(MIN_CREDIT_BYTES, MIN_WINDOW_BYTES);
        let size = match (allowed > 0, reader.is_waiting) {
            (true, _) => demand.max(min_demand).clamp(min_size, allowed),
            (false, true) => min_size,
            (false, false) => 0,
        };
        reader.window.resize(now, size, demand);
        self.consumed + size as u64
    }

    /// Returns the bytes that are expected to need credit.
    fn find_remainder(&self) -> Option<u64> {
        find_remainder(self.expected_length, self.compute_admitted_end())
    }

    fn compute_admitted_end(&self) -> u64 {
        self.limit.max(self.received).max(self.initial_end.unwrap_or(0))
    }

    /// Reduces `limit` to what the session's allowance covers.
    fn admit_limit(&self, context: &mut StreamContext, limit: u64) -> u64 {
        let start = if self.length.is_some() { limit } else { self.compute_admitted_end().min(limit) };
        start + context.take_allowance(Incoming, (limit - start) as usize, self.find_remainder()) as u64
    }

    fn send_limit(&mut self, context: &mut StreamContext, channel: ChannelId, limit: u64) {
        (self.limit, self.max_limit) = (limit, self.max_limit.max(limit));
        let is_progress = self.reader.as_mut().and_then(|reader| reader.unreported_since.take()).is_some();
        context.send_frame(StreamFrame::Credit { channel, limit, is_progress });
    }
}
