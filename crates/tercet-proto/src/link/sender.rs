//! The outgoing channels of a session: mostly messages, then mostly the oldest payload, and the rest in round-robin order.

mod carriers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

pub(super) use self::carriers::Carrier;
use self::carriers::SecondaryQueue;
use super::recovery::Retransmission;
use super::send_channel::{Backlog, SendChannel};
use crate::config::KIB;
use crate::deficit::Deficit;
use crate::lazy_box::{Empty, LazyBox};
use crate::packet::{Ack, ChannelId, PathKind, SegmentHeader};
use crate::{ConnectionId, Time};

/// A message backlog of this size is bulk data, which asks for a connection. Messages use an open one from half of it.
pub(super) const BULK_BYTES: usize = 64 * KIB;
/// Later calls and gifts wait for the oldest payload, so it gets this many segments for each one of the round-robin order.
const PAYLOAD_TURNS: u8 = 7;

#[derive(Default)]
pub(crate) struct Sender {
    pub(super) messages: SendChannel,
    streams: LazyBox<Streams>,
}

type Schedule = BTreeSet<(u64, ChannelId)>;

/// What a link needs only for streams and bulk messages.
#[derive(Default)]
struct Streams {
    channels: BTreeMap<ChannelId, Box<Stream>>,
    /// The streams with data to send in datagrams or on the primary connection, by `Stream::compute_rank`.
    schedule: Schedule,
    secondaries: BTreeMap<ConnectionId, SecondaryQueue>,
    /// See `Stream::is_active`.
    active_count: usize,
    last_turn: u64,
    /// The payloads among them, and how many consecutive segments were taken out of turn.
    payloads: BTreeSet<ChannelId>,
    payload_turn_count: u8,
    backlog: Backlog,
    /// The bytes that were sent and have left the backlog.
    delivered_bytes: u64,
    /// What the streams are owed of the bytes that messages have taken on their path.
    deficit: Deficit,
    /// The message offset by which every open stream was announced.
    announcement_end: u64,
    /// When to look for stalled channels.
    next_scan_at: Time,
    message_stall: StallDetector,
    /// A message backlog that moved to the connection stays there up to this offset.
    message_backlog_end: u64,
}

impl Empty for Streams {
    const EMPTY: &'static Self = &Self {
        channels: BTreeMap::new(),
        schedule: BTreeSet::new(),
        secondaries: BTreeMap::new(),
        active_count: 0,
        last_turn: 0,
        payloads: BTreeSet::new(),
        payload_turn_count: 0,
        backlog: Backlog { unacknowledged: 0, unsent: 0, in_datagrams: 0 },
        delivered_bytes: 0,
        deficit: Deficit::ZERO,
        announcement_end: 0,
        message_backlog_end: 0,
        next_scan_at: Time::ZERO,
        message_stall: StallDetector { acknowledged: 0, scan_count: 0 },
    };
}

#[derive(Default)]
struct Stream {
    channel: SendChannel,
    /// Its position in the round-robin order.
    turn: u64,
    is_payload: bool,
    /// The message offset by which it was announced.
    announcement_end: u64,
    stall: StallDetector,
    /// The connection for its next bytes, which wait until `carrier` has delivered the earlier ones.
    destination: Carrier,
    carrier: Carrier,
}

impl Stream {
    /// Whether it has bytes to deliver, and may use any connection.
    fn is_active(&self) -> bool {
        !self.is_payload && self.channel.acknowledged() < self.channel.end()
    }

    /// Returns `None` if there is nothing to send. Repairs come first, since lost bytes may fill the window.
    fn compute_rank(&self) -> Option<u64> {
        (self.channel.has_data() && self.carrier == self.destination)
            .then(|| if self.channel.has_repair() { 0 } else { self.turn })
    }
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
    /// Opens a channel whose announcement was just written.
    pub fn open(&mut self, channel: ChannelId) {
        let announcement_end = self.messages.end();
        self.streams.channels.insert(channel, Box::new(Stream { announcement_end, ..Stream::default() }));
        self.streams.announcement_end = announcement_end;
    }

    pub fn write(&mut self, channel: ChannelId, bytes: Bytes) {
        self.update_stream(channel, |stream| stream.channel.write(bytes));
    }

    pub fn mark_payload(&mut self, channel: ChannelId) {
        self.update_stream(channel, |stream| stream.is_payload = true);
    }

    pub fn close(&mut self, channel: ChannelId) {
        if self.update_stream(channel, std::mem::take).is_some() {
            self.streams.channels.remove(&channel);
        }
    }

    /// Counts the channel's bytes in flight as delivered, and returns their number.
    pub(super) fn record_completion(&mut self, channel: ChannelId) -> usize {
        let backlog = self.channel_backlog(channel);
        let byte_count @ 1.. = backlog.unacknowledged - backlog.unsent else { return 0 };
        self.streams.delivered_bytes += byte_count as u64;
        byte_count
    }

    pub fn stream_backlog(&self) -> Backlog {
        self.streams.backlog
    }

    /// Changes whenever the peer has received bytes of any stream.
    pub fn delivered_bytes(&self) -> u64 {
        self.streams.delivered_bytes
    }

    pub fn channel_backlog(&self, channel: ChannelId) -> Backlog {
        self.streams.channels.get(&channel).map(|stream| stream.channel.backlog()).unwrap_or_default()
    }

    pub(super) fn backlog(&self) -> Backlog {
        self.streams.backlog + self.messages.backlog()
    }

    pub(super) fn has_streams(&self) -> bool {
        !self.streams.channels.is_empty()
    }

    /// Omits the streams of secondary connections.
    pub(super) fn has_stream_data(&self) -> bool {
        !self.streams.schedule.is_empty()
    }

    /// Whether messages should use a connection that is open.
    pub(super) fn has_message_backlog(&self) -> bool {
        self.messages.backlog().unsent >= BULK_BYTES / 2 || self.messages.reliable() < self.streams.message_backlog_end
    }

    /// Whether a stream's bytes on the connection could overtake its announcement.
    pub(super) fn has_unreliable_announcement(&self) -> bool {
        self.has_stream_data() && self.messages.reliable() < self.streams.announcement_end
    }

    /// Whether the next stream repairs a loss, and the message channel has none to repair.
    pub(super) fn is_stream_repair_next(&self) -> bool {
        self.streams.schedule.first().is_some_and(|&(rank, _)| rank == 0) && !self.messages.has_repair()
    }

    /// Returns whether `ack` reports a new loss.
    pub(super) fn acknowledge(&mut self, &Ack { channel, offset, gap }: &Ack) -> bool {
        if channel == ChannelId::MESSAGES {
            return self.messages.acknowledge(offset, gap);
        }
        let before = self.streams.backlog.unacknowledged;
        let is_loss = self.update_stream(channel, |stream| stream.channel.acknowledge(offset, gap));
        if let byte_count @ 1.. = before - self.streams.backlog.unacknowledged {
            self.streams.delivered_bytes += byte_count as u64;
        }
        is_loss == Some(true)
    }

    pub(super) fn take_message_segment(&mut self, path: PathKind, max_length: usize) -> Option<SegmentHeader> {
        if path == PathKind::Connection && self.messages.backlog().unsent >= BULK_BYTES / 2 {
            self.streams.message_backlog_end = self.messages.end();
        }
        self.messages.take(ChannelId::MESSAGES, path, max_length)
    }

    /// Takes a segment for a path that messages and streams share. Messages go first, unless it is the turn of the streams.
    pub(super) fn take_shared_segment(&mut self, path: PathKind, max_length: usize) -> Option<SegmentHeader> {
        let sent_messages = match path {
            PathKind::Connection | PathKind::Secondary => self.messages.reliable(),
            PathKind::Datagram => self.messages.end() - self.messages.backlog().unsent as u64,
        };
        if let Some(due_bytes) = self.streams.deficit.find_due_bytes().filter(|_| !self.messages.has_repair())
            && let Some((channel, _)) = self.select_stream()
            && self.streams.channels[&channel].announcement_end <= sent_messages
        {
            return self.take_stream_segment(path, max_length.min(due_bytes));
        }
        let segment = self.take_message_segment(path, max_length)?;
        if self.has_stream_data() {
            self.streams.deficit.record_overtaking(segment.length);
        }
        Some(segment)
    }

    pub(super) fn take_stream_segment(&mut self, path: PathKind, max_length: usize) -> Option<SegmentHeader> {
        let (channel, is_out_of_turn) = self.select_stream()?;
        let streams = &mut *self.streams;
        streams.payload_turn_count = if is_out_of_turn { streams.payload_turn_count + 1 } else { 0 };
        let segment = streams.update(channel, !is_out_of_turn, |stream| stream.channel.take(channel, path, max_length));
        segment?.inspect(|segment| streams.deficit.record_service(segment.length))
    }

    /// Lets `take` send new bytes in datagrams, if only one stream has data and none needs a repair. Returns their number.
    pub(super) fn take_from_only_stream(&mut self, take: impl FnOnce(ChannelId, &mut SendChannel)) -> usize {
        let (Some(&(1.., channel)), 1) = (self.streams.schedule.first(), self.streams.schedule.len()) else { return 0 };
        let streams = &mut *self.streams;
        let previous_bytes = streams.backlog.unsent;
        streams.update(channel, false, |stream| take(channel, &mut stream.channel));
        streams.deficit.record_service(previous_bytes - streams.backlog.unsent);
        previous_bytes - streams.backlog.unsent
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
            let retransmission =
                streams.update(channel, false, |stream| stream.stall.scan(&mut stream.channel, tail_length));
            largest = largest.max(retransmission.flatten());
        }
        largest
    }

    /// Frees spare capacity, except a small buffer for the next message if `keeps_buffer`.
    #[inline]
    pub(super) fn shrink(&mut self, keeps_buffer: bool) {
        self.messages.shrink(keeps_buffer);
        if !self.has_streams() && self.messages.acknowledged() >= self.streams.message_backlog_end {
            self.streams = LazyBox::default();
        }
    }

    /// Returns the channel of the next stream segment, and whether it is a payload that passes the round-robin order.
    fn select_stream(&self) -> Option<(ChannelId, bool)> {
        let &(rank, next) = self.streams.schedule.first()?;
        let is_payload_turn = rank > 0 && self.streams.payload_turn_count < PAYLOAD_TURNS;
        let payload = self.streams.payloads.first().filter(|_| is_payload_turn);
        Some(payload.map_or((next, false), |&payload| (payload, true)))
    }

    fn update_all(&mut self, change: impl Fn(&mut SendChannel)) {
        change(&mut self.messages);
        for channel in self.streams.channels.keys().copied().collect::<Vec<_>>() {
            self.update_stream(channel, |stream| change(&mut stream.channel));
        }
    }

    fn update_stream<T>(&mut self, channel: ChannelId, change: impl FnOnce(&mut Stream) -> T) -> Option<T> {
        self.has_streams().then(|| self.streams.update(channel, false, change))?
    }
}

impl Streams {
    /// Applies `change` to an open stream, and keeps the totals and the schedule consistent. A stream goes to the end of the
    /// round-robin order if `ends_turn`, or if it had no data.
    fn update<T>(&mut self, channel: ChannelId, ends_turn: bool, change: impl FnOnce(&mut Stream) -> T) -> Option<T> {
        let stream = self.channels.get_mut(&channel)?;
        let (before, previous_rank) = (stream.channel.backlog(), stream.compute_rank());
        let (was_active, previous_destination) = (stream.is_active(), stream.destination);
        carriers::update_loads(&mut self.secondaries, stream, std::ops::Sub::sub);
        let output = change(stream);
        if stream.channel.backlog().on_connection() == 0 {
            stream.carrier = stream.destination;
        }
        carriers::update_loads(&mut self.secondaries, stream, std::ops::Add::add);
        self.active_count = self.active_count + usize::from(stream.is_active()) - usize::from(was_active);
        // Spare capacity is not charged, and a session can have thousands of streams.
        stream.channel.free_empty_tail();
        self.backlog = self.backlog + stream.channel.backlog() - before;
        if ends_turn || previous_rank.is_none() {
            self.last_turn += 1;
            stream.turn = self.last_turn;
        }
        if stream.is_payload && stream.channel.has_data() {
            self.payloads.insert(channel);
        } else {
            self.payloads.remove(&channel);
        }
        let (rank, destination) = (stream.compute_rank(), stream.destination);
        if (rank, destination) != (previous_rank, previous_destination) {
            previous_rank.map(|rank| self.get_schedule(previous_destination).remove(&(rank, channel)));
            self.get_schedule(destination).extend(rank.map(|rank| (rank, channel)));
        }
        Some(output)
    }

    fn get_schedule(&mut self, carrier: Carrier) -> &mut Schedule {
        carrier.map_or(&mut self.schedule, |id| &mut self.secondaries.entry(id).or_default().schedule)
    }
}
