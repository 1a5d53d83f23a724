//! The outgoing channels of a session: their credit, and how far their sources are read ahead of the network.
//!
//! A payload is a stream whose source is in memory. It takes the initial credit for all of its bytes or for none, and does
//! not wait for the session's streams.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use super::usage::{ChannelMap, Metered, Usage};
use super::{ChannelKey, INITIAL_CREDIT_BYTES, MIN_WINDOW_BYTES, PayloadKind, StreamContext, StreamFrame, StreamId};
use crate::config::KIB;
use crate::deficit::Deficit;
use crate::link::Backlog;
use crate::memory::Category;
use crate::packet::ChannelId;
use crate::record::MAX_RECORD_DATA_BYTES;
use crate::traffic_class::ClassQueues;
use crate::transfer::Direction::Outgoing;
use crate::transfer::MAX_UNSCHEDULED_BYTES;
use crate::{ClassId, ClassSet, Limit, LimitError};

/// Reserved results outlast this silence. By then the callers that were paused with theirs are suspect too, and have left the
/// pool's queue, so that no result is discarded for another one that cannot be delivered.
const MAX_RESERVED_SILENCE: Duration = Duration::from_millis(3750);
/// Sources are read while the session has fewer unsent bytes.
const READ_AHEAD_BYTES: usize = 512 * KIB;
/// A payload keeps its priority with this many unsent bytes, so that a lossy path has enough of them to repair its gaps.
const PAYLOAD_BACKLOG_BYTES: usize = 64 * KIB;
/// A source may read this much, however many buffers the session's pending reads hold.
const MIN_READ_BYTES: usize = 4 * KIB;

#[derive(Default)]
pub(super) struct Senders {
    channels: ChannelMap<Sender>,
    /// Streams that have credit and wait for the link to send or free bytes. It can name closed streams.
    waiters: ClassQueues<ChannelId>,
    payloads: BTreeMap<ChannelId, PayloadKind>,
    /// The link's channel for each payload that was preempted. Frames still name its first one.
    reopened: BTreeMap<ChannelId, ChannelId>,
    /// The payloads with unused credit.
    writable_payloads: BTreeSet<ChannelId>,
    /// Includes the traffic classes of all payloads.
    payload_classes: ClassSet,
    /// The payloads whose last byte was written since the last advance of the session.
    pub written_payloads: Vec<ChannelId>,
    /// The length of the payloads that are results.
    pub result_bytes: usize,
    /// What the receiver has added to the initial credit.
    pub extra_credit: usize,
    /// Why the receiver lets blocked payloads wait.
    pub queue_limit: Option<LimitError>,
    /// What the streams are owed of the allowance that payloads have taken.
    deficit: Deficit,
    /// The link's count of delivered bytes at the last [`Self::list_waiters`].
    delivered_bytes: u64,
}

#[derive(Default)]
struct Sender {
    id: StreamId,
    class: ClassId,
    offset: u64,
    expected_length: Option<u64>,
    /// Absent while the channel uses the initial credit. It is 0 from the `Blocked` frame until the first `Credit`.
    limit: Option<u64>,
    /// The rest of the chunk that the source last passed to `write`.
    held_bytes: usize,
    /// From the latest credit, in bytes per second.
    pacing_rate: Option<NonZeroU32>,
    source: Source,
}

#[derive(Default, PartialEq)]
enum Source {
    #[default]
    Idle,
    /// It is in `waiters`.
    Queued,
    /// It is about to write up to this many bytes, so the other streams count them as used.
    Claimed(usize),
    /// It is pending, and holds a buffer of this size meanwhile.
    Reading(usize),
    Finished,
    Payload(Bytes),
}

impl Senders {
    pub fn insert_stream(&mut self, channel: ChannelId, id: StreamId, class: ClassId, expected_length: Option<u64>) {
        self.channels.insert(channel, Sender { id, class, expected_length, ..Sender::default() });
    }

    pub fn insert_payload(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        class: ClassId,
        bytes: Bytes,
        kind: PayloadKind,
    ) {
        let (length, expected_length) = (bytes.len(), Some(bytes.len() as u64));
        let has_credit = length <= self.count_initial_credit(self.usage()) && !context.link.is_peer_congested();
        let (limit, source) = ((!has_credit).then_some(0), Source::Payload(bytes));
        self.channels.insert(channel, Sender { class, expected_length, limit, source, ..Sender::default() });
        self.payload_classes.insert(class);
        self.payloads.insert(channel, kind);
        self.result_bytes += if kind == PayloadKind::Arguments { 0 } else { length };
        _ = context.link.update_sender().map(|sender| sender.mark_payload(channel));
        context.account.add(Category::SendStreams, length);
        if has_credit {
            self.writable_payloads.insert(channel);
            self.write_payloads(context);
        } else {
            context.send_frame(StreamFrame::Blocked { channel, offset: 0, expected_length: None });
        }
    }

    /// Starts a payload again on `link_channel`, without credit, since its receiver has discarded it.
    pub fn reopen_payload(&mut self, context: &mut StreamContext, channel: ChannelId, link_channel: ChannelId) {
        let previous = self.reopened.insert(channel, link_channel).unwrap_or(channel);
        context.link.close_channel(ChannelKey::Send(previous));
        context.link.open_channel(ChannelKey::Send(link_channel));
        _ = context.link.update_sender().map(|sender| sender.mark_payload(link_channel));
        self.writable_payloads.remove(&channel);
        self.channels.update(channel, |payload, _| (payload.offset, payload.limit) = (0, Some(0)));
        context.send_frame(StreamFrame::Reopen(channel));
    }

    pub fn is_payload(&self, channel: ChannelId) -> bool {
        self.payloads.contains_key(&channel)
    }

    pub fn find_link_channel(&self, channel: ChannelId) -> ChannelId {
        self.reopened.get(&channel).copied().unwrap_or(channel)
    }

    pub fn remove(&mut self, context: &mut StreamContext, channel: ChannelId) {
        let Some(sender) = self.channels.remove(channel) else { return };
        context.account.subtract(Category::SendStreams, sender.compute_usage().payloads);
        if self.payloads.remove(&channel).is_some_and(|kind| kind != PayloadKind::Arguments) {
            self.result_bytes -= sender.compute_usage().payloads;
        }
        if let Some(link_channel) = self.reopened.remove(&channel) {
            context.link.close_channel(ChannelKey::Send(link_channel));
        }
        self.writable_payloads.remove(&channel);
        if self.waiters.len() > 2 * self.usage().stream_count {
            self.waiters.retain(|&channel| self.channels.get(channel).is_some());
        }
    }

    pub fn usage(&self) -> Usage {
        self.channels.usage()
    }

    /// Returns the memory of the channels, including what the link holds.
    pub fn count_bytes(&self, context: &StreamContext) -> usize {
        self.usage().count_bytes() + self.compute_stream_backlog(context).unacknowledged
    }

    pub fn is_finished(&self, channel: ChannelId) -> bool {
        self.channels.get(channel).is_none_or(|stream| stream.source == Source::Finished)
    }

    pub fn poll_capacity(&mut self, context: &mut StreamContext, channel: ChannelId) -> Poll<usize> {
        let stream = self.channels.get(channel).expect("the application's open handle names a stream");
        let (id, credit, held) = (stream.id, self.count_credit(context, stream), self.compute_stream_backlog(context));
        let capacity = match stream.source {
            Source::Finished | Source::Queued => return context.table.suspend(id),
            Source::Claimed(capacity @ 1..) => {
                capacity.min(credit).min(compute_free_share(context, held.unacknowledged))
            }
            Source::Reading(byte_count @ 1..) => byte_count,
            _ => stream.take_allowance(context, credit.min(self.compute_room(context, held))),
        };
        self.channels.update(channel, |stream, _| {
            if credit == 0 && stream.limit.is_none() {
                stream.limit = Some(0);
                let Sender { offset, expected_length, .. } = *stream;
                context.send_frame(StreamFrame::Blocked { channel, offset, expected_length });
            }
            stream.source = match (capacity, credit) {
                (1.., _) => Source::Claimed(capacity),
                (0, 0) => Source::Idle,
                (0, _) => Source::Queued,
            };
            if stream.source == Source::Queued {
                self.waiters.push(stream.class, channel);
            }
        });
        if capacity > 0 { Poll::Ready(capacity) } else { context.table.suspend(id) }
    }

    /// Lets other streams write while this one's source is pending, and charges the source's buffer of `byte_count`.
    pub fn reserve(&mut self, channel: ChannelId, byte_count: usize) {
        self.channels.update(channel, |stream, _| {
            if let Source::Claimed(capacity) = stream.source {
                stream.source = Source::Reading(byte_count.min(capacity));
            }
        });
    }

    /// Sends a non-empty prefix of `chunk`.
    pub fn write(&mut self, context: &mut StreamContext, channel: ChannelId, chunk: &mut Bytes) -> Poll<()> {
        let Poll::Ready(capacity) = self.poll_capacity(context, channel) else {
            // A source that was pending has lost its allowance, and holds the whole chunk.
            self.channels.update(channel, |stream, _| stream.held_bytes = chunk.len());
            return Poll::Pending;
        };
        let length = chunk.len().min(capacity).min(MAX_RECORD_DATA_BYTES);
        // Thousands of other streams may check the node's free memory before the next batch.
        context.account.add(Category::SendStreams, length);
        self.channels.update(channel, |stream, _| {
            // A source of small chunks would otherwise wait for a grant before each one.
            stream.source =
                if context.is_contended(Outgoing) { Source::Claimed(capacity - length) } else { Source::Idle };
            stream.write(context, channel, chunk.split_to(length));
            stream.held_bytes = chunk.len();
        });
        Poll::Ready(())
    }

    pub fn finish(&mut self, context: &mut StreamContext, channel: ChannelId) {
        self.channels.update(channel, |stream, _| {
            if std::mem::replace(&mut stream.source, Source::Finished) != Source::Finished {
                context.send_frame(StreamFrame::End { channel, length: stream.offset });
            }
        });
    }

    /// Returns whether `limit` adds credit to a payload. Only the limit of a stream can fall.
    pub fn handle_credit(&mut self, channel: ChannelId, limit: u64, pacing_rate: Option<u64>) -> bool {
        let is_added = self.channels.update(channel, |sender, _| {
            sender.pacing_rate = pacing_rate.and_then(|rate| NonZeroU32::new(rate.try_into().ok()?));
            let Source::Payload(bytes) = &sender.source else {
                sender.limit = Some(limit);
                if sender.source == Source::Idle {
                    sender.source = Source::Queued;
                    self.waiters.push(sender.class, channel);
                }
                return false;
            };
            let limit = limit.min(bytes.len() as u64);
            let Some(previous) = sender.limit.filter(|&previous| previous < limit) else { return false };
            sender.limit = Some(limit);
            self.queue_limit.take_if(|_| previous == 0);
            self.writable_payloads.insert(channel);
            true
        });
        is_added == Some(true)
    }

    /// Gives the session's allowance to its payloads, and then its room to the waiting streams, unless it is their turn.
    pub fn advance(&mut self, context: &mut StreamContext) {
        if self.deficit.find_due_bytes().is_some() {
            self.wake_streams(context, self.compute_stream_backlog(context));
        }
        self.write_payloads(context);
        let mut backlog = context.link.sender().map(|sender| sender.stream_backlog()).unwrap_or_default();
        let held = self.compute_stream_backlog(context);
        // A small share would otherwise be sent only once in each acknowledgement delay.
        if held.unacknowledged > MIN_WINDOW_BYTES / 2 && compute_free_share(context, 2 * held.unacknowledged) == 0 {
            _ = context.link.schedule().map(|(link, _)| link.request_ack());
        }
        self.wake_streams(context, held);
        // A payload overtakes the unsent bytes of streams, so those must not lower its priority.
        if !self.writable_payloads.is_empty() {
            backlog.unsent = (backlog.unsent - held.unsent).saturating_sub(PAYLOAD_BACKLOG_BYTES);
        }
        context.report_usage(Outgoing, self.usage(), backlog);
    }

    pub fn has_queued_writers(&self) -> bool {
        !(self.waiters.is_empty() && self.writable_payloads.is_empty())
    }

    pub fn has_waiters(&self, context: &StreamContext) -> bool {
        self.has_queued_writers()
            || context.link.sender().is_some_and(|sender| sender.stream_backlog().unacknowledged > 0)
    }

    /// Returns the channels that wait for an allowance, or for their turn on a link that delivers the bytes of others.
    pub fn list_waiters(&mut self, context: &mut StreamContext) -> Vec<ChannelId> {
        let key = context.link.key();
        let is_queued = context.link.transfers().is_some_and(|transfers| transfers.is_queued(key));
        let is_link_full = context.is_congested(Outgoing);
        let Some(link) = context.link.sender() else { return Vec::new() };
        let is_moving = std::mem::replace(&mut self.delivered_bytes, link.delivered_bytes()) != link.delivered_bytes();
        let mut ids = self.channels.list_ids();
        ids.retain(|&id| {
            let needs_room = self.writable_payloads.contains(&id)
                || self.channels.get(id).is_some_and(|stream| stream.source == Source::Queued);
            let is_in_transit = link.channel_backlog(self.find_link_channel(id)).unacknowledged > 0;
            (needs_room && is_queued) || ((needs_room || is_in_transit) && (is_link_full || is_moving))
        });
        ids
    }

    /// Returns the newest result if an unresponsive peer holds too much. The result that reaches the peer's limit stays:
    /// without it the session would have room for the next call, whose result would be discarded in turn.
    pub fn find_excess_result(&self, context: &StreamContext) -> Option<(ChannelId, LimitError)> {
        context.link.is_unresponsive().then_some(())?;
        let is_dead = context.link.is_peer_port_closed();
        let is_discardable = |kind| kind == PayloadKind::Result || (kind == PayloadKind::ReservedResult && is_dead);
        let find_newest = |is_selected: &dyn Fn(PayloadKind) -> bool| {
            self.payloads.iter().rfind(|(_, kind)| is_selected(**kind)).map(|(&channel, _)| channel)
        };
        let excess =
            find_newest(&is_discardable).and_then(|channel| Some((channel, self.find_excess(context, channel)?)));
        excess.or_else(|| {
            let silence = context.link.now() - context.link.last_arrival();
            (context.link.is_suspect() && silence >= MAX_RESERVED_SILENCE).then_some(())?;
            let channel = find_newest(&|kind| kind == PayloadKind::ReservedResult)?;
            Some((channel, context.account.check_reserved_retention(context.link.now()).err()?))
        })
    }

    /// Returns the limit that the result on `channel` exceeds for an unresponsive peer.
    fn find_excess(&self, context: &StreamContext, channel: ChannelId) -> Option<LimitError> {
        let (total, limit) = (self.result_bytes, context.link.config().max_buffered_bytes_per_peer);
        let is_excess =
            context.link.is_suspect() && total - self.channels.get(channel)?.compute_usage().payloads >= limit;
        let result = if is_excess { Limit::BufferedBytesPerPeer.check(total, limit) } else { Ok(()) };
        result.and_then(|()| context.account.check_retention()).err()
    }

    pub fn find_queue_limit(&self, channel: ChannelId) -> Option<LimitError> {
        let is_blocked = self.payloads.contains_key(&channel) && self.channels.get(channel)?.limit == Some(0);
        self.queue_limit.filter(|_| is_blocked)
    }

    /// Lets the waiting streams write, in order. `held` is what the link holds for all of the streams.
    fn wake_streams(&mut self, context: &mut StreamContext, held: Backlog) {
        let mut classes = self.waiters.get_classes();
        while let Some(class) = context.pop_class(Outgoing, &mut classes) {
            self.wake_class(context, class, held);
        }
    }

    fn wake_class(&mut self, context: &mut StreamContext, class: ClassId, held: Backlog) {
        while let Some(channel) = { self.waiters.iter_class(class).next().copied() }
            && let room @ 1.. = self.compute_room(context, held)
            && context.poll_allowance(Outgoing, class, self.find_shortest_remainder(class)) > 0
        {
            self.waiters.pop(class);
            let Some(stream) = self.channels.get(channel).filter(|stream| stream.source == Source::Queued) else {
                continue;
            };
            let demand = room.min(self.count_credit(context, stream));
            let capacity = context.table.wake(stream.id).then(|| stream.take_allowance(context, demand));
            self.deficit.record_service(capacity.unwrap_or(0));
            self.channels.update(channel, |stream, _| stream.source = capacity.map_or(Source::Idle, Source::Claimed));
        }
    }

    /// Writes the bytes of payloads that have credit, as far as the session's allowance covers them.
    fn write_payloads(&mut self, context: &mut StreamContext) {
        let mut classes = if self.writable_payloads.is_empty() { ClassSet::EMPTY } else { self.payload_classes };
        while let Some(class) = context.pop_class(Outgoing, &mut classes) {
            self.write_class_payloads(context, class);
        }
    }

    fn write_class_payloads(&mut self, context: &mut StreamContext, class: ClassId) {
        while let Some(&channel) =
            self.writable_payloads.iter().find(|&&id| self.channels.get(id).is_some_and(|own| own.class == class))
            && let Some(&Sender { source: Source::Payload(ref bytes), offset, limit, .. }) = self.channels.get(channel)
            && let (start, end) = (offset as usize, limit.map_or(bytes.len(), |limit| limit as usize))
            && let length @ 1.. = context.take_payload_allowance(Outgoing, class, end - start, bytes.len() - start)
        {
            _ = context.link.schedule().map(|(link, transport)| link.prepare_payload(transport, bytes.len() - start));
            self.written_payloads.extend((start + length == bytes.len()).then_some(channel));
            let bytes = bytes.slice(start..start + length);
            let link_channel = self.find_link_channel(channel);
            self.channels.update(channel, |payload, _| payload.write(context, link_channel, bytes));
            if !self.waiters.is_empty() {
                self.deficit.record_overtaking(length);
            }
            if start + length == end {
                self.writable_payloads.remove(&channel);
            }
        }
    }

    /// Returns what the link holds for the session's streams, without its payloads.
    fn compute_stream_backlog(&self, context: &StreamContext) -> Backlog {
        let (Some(sender), 1..) = (context.link.sender(), self.usage().stream_count) else { return Backlog::default() };
        let mut total = sender.stream_backlog();
        self.payloads.keys().for_each(|&id| total = total - sender.channel_backlog(self.find_link_channel(id)));
        total
    }

    /// Returns how many bytes one more stream may write. `held` is what the link holds for all of the streams.
    fn compute_room(&self, context: &StreamContext, held: Backlog) -> usize {
        // A read can stay pending for ever, so its buffer only makes later reads smaller.
        let Usage { buffered, expected, .. } = self.usage();
        let claimed = expected - buffered;
        // Each connection has its own read-ahead, so that a slow one does not starve the others.
        let shortest_queue = context.link.sender().and_then(|sender| sender.find_shortest_queue());
        let (connection_count, unsent) = shortest_queue.unwrap_or((1, held.unsent));
        if unsent.min(held.unsent) + claimed / connection_count >= READ_AHEAD_BYTES || context.link.is_suspect() {
            return 0;
        }
        // The room is not reduced by the unsent bytes, which keeps chunks and packets large.
        let max_read_bytes = compute_free_share(context, 2 * buffered).max(MIN_READ_BYTES);
        compute_free_share(context, held.unacknowledged + claimed).min(max_read_bytes)
    }

    /// Returns the initial credit that the channels of `others` leave.
    fn count_initial_credit(&self, others: Usage) -> usize {
        INITIAL_CREDIT_BYTES
            .saturating_add(self.extra_credit)
            .saturating_sub(others.uncredited + others.uncredited_payloads)
    }

    fn count_credit(&self, context: &mut StreamContext, stream: &Sender) -> usize {
        let limit = match stream.limit {
            Some(limit) => limit,
            None if context.link.is_peer_congested() && is_scheduled(stream.expected_length) => 0,
            None => {
                // The extra credit promises no memory, so only payloads, which can be repeated, use it.
                let others = self.usage() - stream.compute_usage();
                let free_bytes = INITIAL_CREDIT_BYTES.saturating_sub(others.uncredited);
                let share = free_bytes.min(self.count_initial_credit(others)) as u64 / 2;
                // Thousands of senders can use their initial credit at once, so bytes that no scheduler paces get less.
                match stream.expected_length {
                    _ if context.is_congested(Outgoing) => share,
                    // TCP paces them, and a wait for credit would double the packets of a short stream.
                    Some(length) if length < share && context.link.has_bulk_connection() && context.is_cpu_bound() => {
                        share
                    }
                    // It needs credit anyway, which arrives with the acknowledgement of its first datagrams.
                    Some(length) if length > share / 2 => share / 8,
                    _ => share / 2,
                }
            }
        };
        limit.saturating_sub(stream.offset).try_into().unwrap_or(usize::MAX)
    }

    /// Considers only the first few waiting streams, since a session can have thousands.
    fn find_shortest_remainder(&self, class: ClassId) -> Option<u64> {
        self.waiters.iter_class(class).take(4).filter_map(|&channel| self.channels.get(channel)?.find_remainder()).min()
    }
}

impl Metered for Sender {
    fn compute_usage(&self) -> Usage {
        let (buffered, expected) = match self.source {
            Source::Payload(ref bytes) => {
                let uncredited_payloads = if self.limit.is_none() { bytes.len() } else { 0 };
                return Usage { payloads: bytes.len(), uncredited_payloads, ..Usage::default() };
            }
            // Two streams can claim at once, so that one reads while the other's bytes are sent.
            Source::Claimed(capacity) => (0, capacity.min(READ_AHEAD_BYTES / 2)),
            Source::Reading(byte_count) => (byte_count, byte_count),
            _ => (0, 0),
        };
        let uncredited = self.offset.saturating_sub(self.limit.unwrap_or(0)) as usize;
        // The last chunk already has the rank of its length.
        let held = if self.find_remainder() == Some(self.held_bytes as u64) { 0 } else { self.held_bytes };
        Usage { stream_count: 1, buffered, uncredited, expected, held, ..Usage::default() }
    }
}

impl Sender {
    fn find_remainder(&self) -> Option<u64> {
        self.expected_length?.checked_sub(self.offset)
    }

    /// Returns how many of `demand` bytes the stream may write. A source needs one more than it has, to find its end.
    fn take_allowance(&self, context: &mut StreamContext, demand: usize) -> usize {
        let remainder = self.find_remainder();
        let demand = remainder.unwrap_or(u64::MAX).saturating_add(1).min(demand as u64) as usize;
        if is_scheduled(remainder) { context.take_allowance(Outgoing, self.class, demand, remainder) } else { demand }
    }

    fn write(&mut self, context: &mut StreamContext, channel: ChannelId, bytes: Bytes) {
        self.offset += bytes.len() as u64;
        context.table.record_class_bytes(self.class, Outgoing, bytes.len());
        let peer_rate = self.pacing_rate.map(|rate| rate.get().into());
        context.write_channel(channel, bytes, self.offset.max(self.expected_length.unwrap_or(0)), peer_rate);
    }
}

/// Like a message, a stream of a small known `length` bypasses the transfer schedulers.
fn is_scheduled(length: Option<u64>) -> bool {
    length.is_none_or(|length| length >= MAX_UNSCHEDULED_BYTES as u64)
}

/// Returns how much one write may add to the `byte_count` bytes that the session's streams hold.
fn compute_free_share(context: &StreamContext, byte_count: usize) -> usize {
    // Unlike a window, these bytes exist.
    let share = (context.account.compute_stream_share() / 2).min(context.stream_limit());
    share.max(MIN_WINDOW_BYTES).saturating_sub(byte_count).min(READ_AHEAD_BYTES)
}
