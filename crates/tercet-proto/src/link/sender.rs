//! The outgoing channels of a session: messages first, then mostly the oldest payload, and the rest in round-robin order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::recovery::Retransmission;
use super::send_channel::{Backlog, SendChannel};
use crate::Time;
use crate::config::KIB;
use crate::lazy_box::{Empty, LazyBox};
use crate::packet::{Ack, ChannelId, PathKind, SegmentHeader};

/// A message backlog of this size is bulk data, which asks for a connection. Messages use an open one from half of it.
pub(super) const BULK_BYTES: usize = 64 * KIB;
/// Later calls and gifts wait for the oldest payload, so it gets this many segments for each one of the round-robin order.
const PAYLOAD_TURNS: u8 = 7;

#[derive(Default)]
pub(crate) struct Sender {
    messages: SendChannel,
    /// A message backlog that moved to the connection stays there up to this offset.
    message_backlog_end: u64,
    streams: LazyBox<Streams>,
}

#[derive(Default)]
struct Streams {
    channels: BTreeMap<ChannelId, Box<Stream>>,
    /// Streams with data to send.
    schedule: VecDeque<ChannelId>,
    /// The payloads among them, and how many consecutive segments were taken out of turn.
    payloads: BTreeSet<ChannelId>,
    payload_turn_count: u8,
    backlog: Backlog,
    /// The message offset by which every open stream was announced.
    announcement_end: u64,
    /// When to look for stalled channels.
    next_scan_at: Time,
    message_stall: StallDetector,
}

impl Empty for Streams {
    const EMPTY: &'static Self = &Self {
        channels: BTreeMap::new(),
        schedule: VecDeque::new(),
        payloads: BTreeSet::new(),
        payload_turn_count: 0,
        backlog: Backlog { unacknowledged: 0, unsent: 0, in_datagrams: 0 },
        announcement_end: 0,
        next_scan_at: Time::ZERO,
        message_stall: StallDetector { acknowledged: 0, scan_count: 0 },
    };
}

#[derive(Default)]
struct Stream {
    channel: SendChannel,
    is_scheduled: bool,
    is_payload: bool,
    stall: StallDetector,
}

/// Counts the consecutive scans at which a channel has had the same unacknowledged bytes in datagrams.
#[derive(Default)]
struct StallDetector {
    acknowledged: u64,
    scan_count: u8,
}

impl StallDetector {
    /// Repeats the channel's tail at the second such scan, and all of those bytes at the third.
    fn scan(&mut self, channel: &mut SendChannel, tail_length: usize) -> Option<Retransmission> {
        let is_unchanged = std::mem::replace(&mut self.acknowledged, channel.acknowledged()) == channel.acknowledged();
        let earlier_count = if is_unchanged { self.scan_count % 3 } else { 0 };
        self.scan_count = if channel.backlog().in_datagrams > 0 { earlier_count + 1 } else { 0 };
        match self.scan_count {
            2 => channel.repeat_tail(tail_length),
            3 => channel.rewind(PathKind::Datagram),
            _ => return None,
        }
        Some(if self.scan_count == 2 { Retransmission::Tail } else { Retransmission::All })
    }
}

impl Sender {
    pub fn messages(&self) -> &SendChannel {
        &self.messages
    }

    /// Returns the new end offset of the message channel.
    #[inline]
    pub fn write_message(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> u64 {
        self.messages.write_with(encode);
        self.messages.end()
    }

    /// Opens a channel whose announcement was just written.
    pub fn open(&mut self, channel: ChannelId) {
        self.streams.channels.insert(channel, Box::default());
        self.streams.announcement_end = self.messages.end();
    }

    pub fn write(&mut self, channel: ChannelId, bytes: Bytes) {
        self.update_stream(channel, |stream| stream.channel.write(bytes));
    }

    pub fn mark_payload(&mut self, channel: ChannelId) {
        self.update_stream(channel, |stream| stream.is_payload = true);
    }

    pub fn close(&mut self, channel: ChannelId) {
        if let Some(stream) = self.streams.channels.remove(&channel) {
            self.streams.backlog.replace(stream.channel.backlog(), Backlog::default());
            self.streams.payloads.remove(&channel);
            self.streams.trim_schedule();
        }
    }

    pub fn stream_backlog(&self) -> Backlog {
        self.streams.backlog
    }

    pub fn channel_backlog(&self, channel: ChannelId) -> Backlog {
        self.streams.channels.get(&channel).map(|stream| stream.channel.backlog()).unwrap_or_default()
    }

    pub(super) fn backlog(&self) -> Backlog {
        let mut total = self.streams.backlog;
        total.replace(Backlog::default(), self.messages.backlog());
        total
    }

    pub(super) fn has_streams(&self) -> bool {
        !self.streams.channels.is_empty()
    }

    pub(super) fn has_stream_data(&self) -> bool {
        !self.streams.schedule.is_empty()
    }

    /// Whether messages should use a connection that is open.
    pub(super) fn has_message_backlog(&self) -> bool {
        self.messages.backlog().unsent >= BULK_BYTES / 2 || self.messages.reliable() < self.message_backlog_end
    }

    /// Whether a stream's bytes on the connection could overtake its announcement.
    pub(super) fn has_unreliable_announcement(&self) -> bool {
        self.has_stream_data() && self.messages.reliable() < self.streams.announcement_end
    }

    /// Whether the next stream repairs a loss, and the message channel has none to repair.
    pub(super) fn is_stream_repair_next(&self) -> bool {
        let stream = self.streams.schedule.front().and_then(|channel| self.streams.channels.get(channel));
        stream.is_some_and(|stream| stream.channel.has_repair()) && !self.messages.has_repair()
    }

    /// Returns whether `ack` reports a new loss. A stream with a new loss moves to the front of the schedule.
    pub(super) fn acknowledge(&mut self, &Ack { channel, offset, gap }: &Ack) -> bool {
        if channel == ChannelId::MESSAGES {
            return self.messages.acknowledge(offset, gap);
        }
        let is_loss = self.update_stream(channel, |stream| stream.channel.acknowledge(offset, gap)) == Some(true);
        if is_loss {
            self.streams.schedule.retain(|&scheduled| scheduled != channel);
            self.streams.schedule.push_front(channel);
        }
        is_loss
    }

    pub(super) fn take_message_segment(&mut self, path: PathKind, max_length: usize) -> Option<SegmentHeader> {
        if path == PathKind::Connection && self.messages.backlog().unsent >= BULK_BYTES / 2 {
            self.message_backlog_end = self.messages.end();
        }
        self.messages.take(ChannelId::MESSAGES, path, max_length)
    }

    pub(super) fn take_stream_segment(&mut self, path: PathKind, max_length: usize) -> Option<SegmentHeader> {
        let channel = self.has_stream_data().then(|| self.streams.select_channel())??;
        self.update_stream(channel, |stream| stream.channel.take(channel, path, max_length))?
    }

    /// Returns the bytes of a segment that was just taken.
    pub(super) fn read(&self, segment: SegmentHeader) -> &[u8] {
        let channel = self.streams.channels.get(&segment.channel).map_or(&self.messages, |stream| &stream.channel);
        channel.read(segment.offset, segment.length)
    }

    pub(super) fn read_shared(&mut self, SegmentHeader { channel, offset, length }: SegmentHeader) -> Bytes {
        self.update_stream(channel, |stream| stream.channel.read_shared(offset, length))
            .unwrap_or_else(|| self.messages.read_shared(offset, length))
    }

    /// Marks the bytes in flight on `path` as unsent.
    pub(super) fn rewind(&mut self, path: PathKind) {
        self.update_all(|channel| channel.rewind(path));
    }

    /// Repeats up to `length` bytes from the end of each channel's datagrams, before any stream's new bytes.
    pub(super) fn repeat_tails(&mut self, length: usize) {
        self.update_all(|channel| channel.repeat_tail(length));
        if self.has_stream_data() {
            let Streams { channels, schedule, .. } = &mut *self.streams;
            let has_no_tail = |id: &_| channels.get(id).is_none_or(|stream| stream.channel.backlog().in_datagrams == 0);
            schedule.make_contiguous().sort_by_cached_key(has_no_tail);
        }
    }

    /// The acknowledgements of one channel restart the link's timer, which then cannot detect a loss in another. This
    /// finds such losses, at most once in `interval`, and returns the largest retransmission that it has started.
    pub(super) fn repair_stalled_channels(
        &mut self,
        now: Time,
        interval: Duration,
        tail_length: usize,
    ) -> Option<Retransmission> {
        if now < self.streams.next_scan_at {
            return None;
        }
        let streams = &mut *self.streams;
        streams.next_scan_at = now + interval;
        let mut largest = streams.message_stall.scan(&mut self.messages, tail_length);
        for channel in streams.channels.keys().copied().collect::<Vec<_>>() {
            let retransmission = streams.update(channel, |stream| stream.stall.scan(&mut stream.channel, tail_length));
            largest = largest.max(retransmission.flatten());
        }
        largest
    }

    /// Whether the next segment repairs a loss.
    pub(super) fn has_repair(&self) -> bool {
        self.messages.has_repair() || self.is_stream_repair_next()
    }

    /// Frees spare capacity, except a small buffer for the next message if `keeps_buffer`.
    #[inline]
    pub(super) fn shrink(&mut self, keeps_buffer: bool) {
        self.messages.shrink(keeps_buffer);
        if !self.has_streams() {
            self.streams = LazyBox::default();
        }
    }

    fn update_all(&mut self, change: impl Fn(&mut SendChannel)) {
        change(&mut self.messages);
        for channel in self.streams.channels.keys().copied().collect::<Vec<_>>() {
            self.update_stream(channel, |stream| change(&mut stream.channel));
        }
    }

    fn update_stream<T>(&mut self, channel: ChannelId, change: impl FnOnce(&mut Stream) -> T) -> Option<T> {
        self.has_streams().then(|| self.streams.update(channel, change))?
    }
}

impl Streams {
    /// Applies `change` to an open stream, and keeps the totals and the schedule consistent.
    fn update<T>(&mut self, channel: ChannelId, change: impl FnOnce(&mut Stream) -> T) -> Option<T> {
        let stream = self.channels.get_mut(&channel)?;
        let before = stream.channel.backlog();
        let output = change(stream);
        // Spare capacity is not charged, and a session can have thousands of streams.
        stream.channel.free_empty_tail();
        self.backlog.replace(before, stream.channel.backlog());
        if stream.channel.has_data() && !std::mem::replace(&mut stream.is_scheduled, true) {
            // Lost bytes may fill the window, so the streams behind a repair could not send.
            self.schedule.insert(if stream.channel.has_repair() { 0 } else { self.schedule.len() }, channel);
        }
        if stream.is_payload && stream.channel.has_data() {
            self.payloads.insert(channel);
        } else {
            self.payloads.remove(&channel);
        }
        self.trim_schedule();
        Some(output)
    }

    /// Returns the channel of the next segment, to which the caller must apply `update`.
    fn select_channel(&mut self) -> Option<ChannelId> {
        let next = self.channels.get_mut(self.schedule.front()?)?;
        if !self.payloads.is_empty() && self.payload_turn_count < PAYLOAD_TURNS && !next.channel.has_repair() {
            self.payload_turn_count += 1;
            return self.payloads.first().copied();
        }
        (next.is_scheduled, self.payload_turn_count) = (false, 0);
        self.schedule.pop_front()
    }

    /// Restores the invariant that the first scheduled stream has data.
    fn trim_schedule(&mut self) {
        while let Some(channel) = self.schedule.front() {
            match self.channels.get_mut(channel) {
                Some(stream) if stream.channel.has_data() => return,
                Some(stream) => stream.is_scheduled = false,
                None => {}
            }
            self.schedule.pop_front();
        }
    }
}
