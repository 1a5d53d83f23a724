//! The incoming channels of a session: their buffers, and the credit that they grant.

mod payload;

use std::task::Poll;

use bytes::Bytes;

use self::payload::{Payload, Payloads};
use super::buffer::RecvBuffer;
use super::usage::{ChannelMap, Metered, Usage};
use super::window::{BULK_WINDOW_BYTES, Window};
use super::{INITIAL_CREDIT_BYTES, MIN_WINDOW_BYTES, PayloadKind, StreamContext, StreamId};
use crate::deficit::Deficit;
use crate::link::Backlog;
use crate::memory::Category;
use crate::packet::ChannelId;
use crate::timers::MAX_ACK_DELAY;
use crate::traffic_class::ClassQueues;
use crate::transfer::Direction::Incoming;
use crate::wire::Violation;
use crate::{ClassId, ClassSet, StreamError, Time};

#[derive(Default)]
pub(super) struct Receivers {
    channels: ChannelMap<Receiver>,
    /// Streams that need credit. It can name closed streams.
    credit_queue: ClassQueues<ChannelId>,
    /// Includes the traffic classes of all channels, except the default one.
    other_classes: ClassSet,
    /// When they stop waiting for memory, and take small windows.
    budget_deadline: Option<Time>,
    /// When to look for unused credit.
    sweep_at: Option<Time>,
    /// The latest window if it was large. A stream that follows before the next sweep starts with it.
    bulk_window: usize,
    payloads: Payloads,
    /// What the streams are owed of the allowance that payloads have taken.
    deficit: Deficit,
}

/// The offsets satisfy `consumed <= received <= max_limit`.
#[derive(Default)]
struct Receiver {
    id: StreamId,
    class: ClassId,
    buffer: RecvBuffer,
    /// Replaces `buffer` in the channel of a payload, which has no reader.
    payload: Option<Payload>,
    consumed: u64,
    received: u64,
    /// The limit in the last `Credit` frame.
    limit: u64,
    /// The highest limit that the sender has had. It may have used that before it learned of a lower one.
    max_limit: u64,
    /// Known once the sender has finished.
    length: Option<u64>,
    expected_length: Option<u64>,
    /// The application relies on `expected_length`, so the sender must keep to it.
    is_length_declared: bool,
    /// The offset from which the sender needs credit, once that is known.
    initial_end: Option<u64>,
    /// Present from the first read on.
    window: Option<Window>,
    is_credit_queued: bool,
}

impl Receivers {
    pub fn insert_stream(&mut self, channel: ChannelId, id: StreamId) {
        self.channels
            .insert(channel, Receiver { id, max_limit: INITIAL_CREDIT_BYTES as u64 / 2, ..Receiver::default() });
    }

    pub fn insert_payload(&mut self, channel: ChannelId, id: StreamId, kind: PayloadKind, length: usize) {
        let payload = Some(Payload::new(channel, kind, length));
        self.channels.insert(channel, Receiver { id, payload, max_limit: length as u64, ..Receiver::default() });
    }

    pub fn set_declared_length(&mut self, channel: ChannelId, length: Option<u64>) {
        self.update(channel, |stream, _| {
            (stream.expected_length, stream.is_length_declared) = (length, length.is_some())
        });
    }

    pub fn set_class(&mut self, channel: ChannelId, class: ClassId) {
        self.other_classes |= ClassSet::from(class).exclude(ClassId::DEFAULT);
        let change = |own: &mut Receiver, _| std::mem::replace(&mut own.class, class) != class && own.is_credit_queued;
        if self.channels.update(channel, change) == Some(true) {
            self.credit_queue.retain(|&queued| queued != channel);
            self.credit_queue.push(class, channel);
        }
    }

    pub fn is_arriving(&self, channel: ChannelId) -> bool {
        self.channels.get(channel).is_some_and(|receiver| receiver.length != Some(receiver.received))
    }

    /// Returns the unread bytes of a stream, or a payload, if all of its bytes have arrived.
    pub fn remove(&mut self, context: &mut StreamContext, channel: ChannelId) -> (Option<RecvBuffer>, Option<Vec<u8>>) {
        let Some(receiver) = self.channels.remove(channel) else { return (None, None) };
        let Receiver { buffer, payload, length, received, .. } = *receiver;
        if let Some(payload) = &payload {
            self.payloads.remove(context, channel, payload);
        }
        self.update_account(context);
        ((length == Some(received)).then_some(buffer), payload.and_then(Payload::into_complete_bytes))
    }

    pub fn usage(&self) -> Usage {
        self.channels.usage()
    }

    pub fn update_account(&mut self, context: &mut StreamContext) {
        context.account.set(Category::RecvStreams, self.usage().count_bytes());
        self.payloads.update_pools(context, self.usage());
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let deadline = [self.sweep_at, self.budget_deadline].into_iter().flatten();
        Some(deadline.fold(self.payloads.next_deadline(self.usage()), Time::min)).filter(|&time| time < Time::MAX)
    }

    /// No payload counts as stalled because this node has not read its sockets.
    pub fn handle_stall(&mut self, now: Time) {
        self.payloads.record_progress(now);
    }

    /// Returns the next bytes, or `None` after the last one.
    pub fn read(&mut self, context: &mut StreamContext, channel: ChannelId) -> Poll<Option<Bytes>> {
        self.update(channel, |stream, _| stream.read(context)).expect("the application's open handle names a stream")
    }

    /// Returns why the channel ends, if the `bytes` of a stream exceed a limit.
    pub fn handle_data(
        &mut self,
        context: &mut StreamContext,
        id: ChannelId,
        bytes: Bytes,
    ) -> Result<Option<StreamError>, Violation> {
        let Some(receiver) = self.channels.get(id) else { return Ok(None) };
        let end = receiver.received + bytes.len() as u64;
        if end > receiver.length.unwrap_or(receiver.max_limit)
            || (receiver.is_length_declared && Some(end) > receiver.expected_length)
        {
            return Err("stream data exceeds its credit or length");
        }
        let is_uncredited = end > receiver.limit && receiver.find_waiting_window().is_none();
        // A correct sender exceeds the initial credit only with bytes that crossed a lower limit, so those need memory.
        let total = self.usage().uncredited + bytes.len();
        if is_uncredited
            && total > INITIAL_CREDIT_BYTES
            && let Err(error) = context.check_memory(total, bytes.len())
        {
            return Ok(Some(StreamError::Broken(error.into())));
        }
        let is_read_at_once =
            receiver.find_waiting_window().is_some_and(|window| bytes.len() <= window.max_chunk_bytes);
        context.table.wake(receiver.id);
        context.table.record_class_bytes(receiver.class, Incoming, bytes.len());
        self.update(id, |stream, _| {
            stream.received = end;
            stream.buffer.push(bytes, is_read_at_once);
        });
        Ok(None)
    }

    pub fn handle_end(&mut self, context: &mut StreamContext, id: ChannelId, length: u64) -> Result<(), Violation> {
        let Some(stream) = self.channels.get(id).filter(|receiver| receiver.payload.is_none()) else { return Ok(()) };
        if stream.length.is_some()
            || !(stream.received..=stream.max_limit).contains(&length)
            || (stream.is_length_declared && Some(length) != stream.expected_length)
        {
            return Err("invalid stream length");
        }
        context.table.wake(stream.id);
        self.update(id, |stream, _| stream.length = Some(length));
        Ok(())
    }

    pub fn handle_blocked(&mut self, channel: ChannelId, offset: u64, expected_length: Option<u64>) {
        if self.is_payload(channel) {
            return self.queue_payload(channel);
        }
        let initial_end = Some(offset.min(INITIAL_CREDIT_BYTES as u64 / 2));
        self.update(channel, |stream, _| {
            stream.initial_end = initial_end;
            stream.expected_length = stream.expected_length.or(expected_length);
        });
    }

    /// Grants the credit that reads have made due, and takes back unused credit.
    pub fn advance(&mut self, context: &mut StreamContext) {
        let now = context.link.now();
        if self.sweep_at.take_if(|time| *time <= now).is_some() {
            self.bulk_window = if self.usage().promised > 0 { self.bulk_window } else { 0 };
            for channel in self.channels.list_ids() {
                self.update(channel, |stream, others| stream.shrink_window(context, channel, others));
            }
        }
        self.budget_deadline = self.grant_credit(context);
        let promised = self.usage().promised;
        let needs_sweep = promised > 0 || self.bulk_window > 0;
        self.sweep_at = needs_sweep.then(|| self.sweep_at.unwrap_or(now + context.compute_credit_lifetime() / 4));
        context.account.set_promised_bytes(promised);
        context.report_usage(Incoming, self.usage(), Backlog::default());
    }

    /// Grants credit before any payload gets some, if it is the turn of the streams.
    pub fn grant_deficit_credit(&mut self, context: &mut StreamContext) {
        if self.deficit.find_due_bytes().is_some() {
            self.budget_deadline = self.grant_credit(context);
        }
    }

    pub fn has_waiters(&self) -> bool {
        !self.credit_queue.is_empty() || self.has_blocked_payloads()
    }

    /// Returns the channels that can progress only with further credit.
    pub fn list_waiters(&self) -> impl Iterator<Item = ChannelId> {
        let is_exhausted = |stream: &Receiver| {
            (stream.limit > 0 || stream.initial_end.is_some()) && stream.consumed == stream.compute_admitted_end()
        };
        let streams = self.credit_queue.iter().filter(move |&&id| self.channels.get(id).is_some_and(is_exhausted));
        streams.chain(self.payloads.list_blocked()).copied()
    }

    /// Returns the length of the streams' buffers, which must equal `Usage::buffered`.
    pub fn measure_buffers(&self) -> usize {
        self.channels.list_ids().into_iter().filter_map(|id| Some(self.channels.get(id)?.buffer.count_bytes())).sum()
    }

    /// Returns until when the remaining streams wait for memory, if they do.
    fn grant_credit(&mut self, context: &mut StreamContext) -> Option<Time> {
        let mut classes = self.credit_queue.get_classes();
        while let Some(class) = context.pop_class(Incoming, &mut classes) {
            if let Some(deadline) = self.grant_class_credit(context, class) {
                return Some(deadline);
            }
        }
        None
    }

    fn grant_class_credit(&mut self, context: &mut StreamContext, class: ClassId) -> Option<Time> {
        loop {
            let (channel, now) = (*self.credit_queue.iter_class(class).next()?, context.link.now());
            if let Some(stream) = self.channels.get(channel).filter(|stream| stream.needs_credit()) {
                // Waiting for a large window costs less than the round trips and packets of small ones.
                let others = self.usage() - stream.compute_usage();
                let deadline = *self.budget_deadline.get_or_insert(now + MAX_ACK_DELAY + 2 * context.link.round_trip());
                if compute_free_bytes(context, others) >= BULK_WINDOW_BYTES.min(others.promised / 2) {
                    self.budget_deadline = None;
                } else if now < deadline {
                    return Some(deadline);
                }
                if context.poll_allowance(Incoming, class, stream.find_remainder()) == 0 {
                    return None;
                }
                let is_new_bulk = others.stream_count == 0 && stream.limit == 0 && stream.initial_end > Some(0);
                self.channels.update(channel, |stream, _| {
                    let size = stream.resize_window(context, others, if is_new_bulk { self.bulk_window } else { 0 });
                    self.bulk_window = if size >= BULK_WINDOW_BYTES { size } else { 0 };
                    self.deficit.record_service(stream.raise_limit(context, channel, stream.consumed + size as u64));
                });
            }
            self.credit_queue.pop(class);
            self.update(channel, |stream, _| stream.is_credit_queued = false);
        }
    }

    /// Like [`ChannelMap::update`], and queues a stream that needs credit afterwards.
    fn update<T>(&mut self, channel: ChannelId, change: impl FnOnce(&mut Receiver, Usage) -> T) -> Option<T> {
        self.channels.update(channel, |stream, others| {
            let output = change(stream, others);
            if stream.needs_credit() && !std::mem::replace(&mut stream.is_credit_queued, true) {
                self.credit_queue.push(stream.class, channel);
            }
            output
        })
    }
}

impl Metered for Receiver {
    fn compute_usage(&self) -> Usage {
        let expected = (self.length.unwrap_or(self.compute_admitted_end()) - self.received) as usize;
        if let Some(payload) = &self.payload {
            return Usage { expected, ..payload.compute_usage() };
        }
        let limit = self.length.unwrap_or(u64::MAX).min(self.limit);
        Usage {
            stream_count: 1,
            buffered: (self.received - self.consumed) as usize,
            payloads: 0,
            results: 0,
            uncredited_payloads: 0,
            uncredited: self.received.saturating_sub(limit.max(self.consumed)) as usize,
            expected,
            held: 0,
            promised: limit.saturating_sub(self.received + MIN_WINDOW_BYTES as u64) as usize,
        }
    }
}

impl Receiver {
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

    fn find_waiting_window(&self) -> Option<&Window> {
        self.window.as_ref().filter(|window| window.is_reader_waiting)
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
    fn resize_window(&mut self, context: &StreamContext, others: Usage, min_demand: usize) -> usize {
        let (Some(window), stream_count) = (&mut self.window, others.stream_count + 1) else { return 0 };
        // The first window of a blocked stream makes its sender dial, and wastes little on a reader that is slow.
        let blocked_bytes = 2 * self.initial_end.unwrap_or(0).min(MIN_WINDOW_BYTES as u64);
        let demand = window.compute_demand(context, self.consumed.max(blocked_bytes)).max(min_demand);
        // A stream leaves half of the free memory to the session's other streams.
        let allowed = compute_free_bytes(context, others) / stream_count.min(2);
        let allowed = allowed.min(context.link.config().max_stream_window_bytes);
        // A waiting reader gets this much even without free memory, so that unread streams cannot block it.
        let min_size = (context.stream_limit() / stream_count).clamp(MIN_WINDOW_BYTES / 4, MIN_WINDOW_BYTES);
        let is_served = allowed >= 2 * MIN_WINDOW_BYTES || window.is_reader_waiting;
        window.resize(context.link.now(), if is_served { demand.min(allowed).max(min_size) } else { 0 });
        window.size
    }

    /// Raises the limit toward `limit`, as far as the session's allowance covers it. Returns what it took of that.
    fn raise_limit(&mut self, context: &mut StreamContext, channel: ChannelId, limit: u64) -> usize {
        let limit = limit.min(self.compute_useful_limit());
        let start = self.compute_admitted_end().min(limit);
        let byte_count = context.take_allowance(Incoming, self.class, (limit - start) as usize, self.find_remainder());
        let limit = start + byte_count as u64;
        if limit > self.limit {
            self.send_limit(context, channel, limit);
        }
        byte_count
    }

    fn shrink_window(&mut self, context: &mut StreamContext, channel: ChannelId, others: Usage) {
        let is_expired = |window: &Window| window.resized_at + context.compute_credit_lifetime() <= context.link.now();
        if self.compute_usage().promised > 0 && self.window.as_ref().is_some_and(is_expired) {
            let limit = self.consumed + self.resize_window(context, others, 0) as u64;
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
        context.send_credit(channel, limit);
    }
}

/// Returns the memory that the streams of `others` leave to another.
fn compute_free_bytes(context: &StreamContext, others: Usage) -> usize {
    context.compute_stream_share().saturating_sub(others.buffered + others.promised)
}
