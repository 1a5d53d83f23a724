//! The outgoing channels of a session: messages first, then streams in round-robin order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::packet::{ChannelId, PathKind, SegmentHeader};
use super::send_channel::{Backlog, SendChannel};
use crate::lazy_box::LazyBox;

const MIN_PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Sender {
    pub messages: SendChannel,
    streams: LazyBox<BTreeMap<ChannelId, Box<SendChannel>>>,
    /// Streams with data to send.
    schedule: LazyBox<VecDeque<ChannelId>>,
    pub stream_backlog: Backlog,
    /// The message offset by which every open stream was announced.
    pub announcement_end: u64,
    /// The shortest timeout of a stream since there was none, in whole seconds.
    min_timeout_seconds: u8,
}

impl Sender {
    /// Opens a channel whose announcement was just written.
    pub fn open(&mut self, channel: ChannelId, timeout: Duration) {
        if !self.has_streams() {
            self.min_timeout_seconds = u8::MAX;
        }
        self.record_stream_timeout(timeout);
        self.streams.insert(channel, Box::default());
        self.announcement_end = self.messages.end;
    }

    pub fn record_stream_timeout(&mut self, timeout: Duration) {
        self.min_timeout_seconds = timeout.as_secs().min(self.min_timeout_seconds.into()) as u8;
    }

    /// Returns how often the streams need progress.
    pub fn get_progress_interval(&self) -> Duration {
        (Duration::from_secs(self.min_timeout_seconds.into()) / (4 * self.streams.len().max(1) as u32))
            .max(MIN_PROGRESS_INTERVAL)
    }

    pub fn close(&mut self, channel: ChannelId) {
        if let Some(stream) = self.streams.remove(&channel) {
            self.stream_backlog.replace(stream.backlog(), Backlog::default());
            self.trim_schedule();
        }
    }

    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    pub fn has_stream_data(&self) -> bool {
        !self.schedule.is_empty()
    }

    pub fn backlog(&self) -> Backlog {
        let mut total = self.stream_backlog;
        total.replace(Backlog::default(), self.messages.backlog());
        total
    }

    pub fn get_stream_backlog(&self, channel: ChannelId) -> Backlog {
        self.streams.get(&channel).map(|stream| stream.backlog()).unwrap_or_default()
    }

    /// Applies `change` to an open channel, and keeps the totals and the schedule consistent.
    pub fn update<T>(&mut self, channel: ChannelId, change: impl FnOnce(&mut SendChannel) -> T) -> Option<T> {
        if channel == ChannelId::MESSAGES {
            return Some(change(&mut self.messages));
        }
        let stream = self.streams.get_mut(&channel)?;
        let before = stream.backlog();
        let output = change(stream);
        // Spare capacity is not charged, and a session can have thousands of streams.
        stream.free_empty_tail();
        self.stream_backlog.replace(before, stream.backlog());
        if stream.has_data() && !std::mem::replace(&mut stream.is_scheduled, true) {
            self.schedule.push_back(channel);
        }
        self.trim_schedule();
        Some(output)
    }

    /// Returns `false` unless `channel` is the stream that was scheduled last.
    pub fn move_to_front(&mut self, channel: ChannelId) -> bool {
        let is_last = self.schedule.back() == Some(&channel);
        if is_last {
            self.schedule.rotate_right(1);
        }
        is_last
    }

    pub fn take_message_segment(&mut self, path: PathKind, max_length: usize) -> Option<SegmentHeader> {
        let (offset, length) = self.messages.take(path, max_length)?;
        Some(SegmentHeader { channel: ChannelId::MESSAGES, offset, length })
    }

    pub fn take_stream_segment(&mut self, path: PathKind, max_length: usize) -> Option<SegmentHeader> {
        let channel = self.schedule.pop_front()?;
        let (offset, length) = self.update(channel, |stream| {
            stream.is_scheduled = false;
            stream.take(path, max_length)
        })??;
        Some(SegmentHeader { channel, offset, length })
    }

    /// Returns the bytes of a segment that was just taken.
    pub fn read(&self, segment: SegmentHeader) -> &[u8] {
        self.streams.get(&segment.channel).map_or(&self.messages, Box::as_ref).read(segment.offset, segment.length)
    }

    pub fn read_shared(&mut self, segment: SegmentHeader) -> Bytes {
        let channel = self.streams.get_mut(&segment.channel).map_or(&mut self.messages, Box::as_mut);
        channel.read_shared(segment.offset, segment.length)
    }

    /// Marks the bytes in flight on `path` as unsent. Streams that lost a datagram are scheduled first.
    pub fn rewind(&mut self, path: PathKind) {
        self.messages.rewind(path);
        let backlogs: BTreeMap<_, _> =
            self.streams.iter().map(|(&channel, stream)| (channel, stream.backlog())).collect();
        for &channel in backlogs.keys() {
            self.update(channel, |stream| stream.rewind(path));
        }
        if path == PathKind::Datagram && self.has_stream_data() {
            let has_no_loss = |channel: &_| backlogs.get(channel).is_none_or(|backlog| backlog.in_datagrams == 0);
            self.schedule.make_contiguous().sort_by_cached_key(has_no_loss);
        }
    }

    pub fn shrink_to_fit(&mut self) {
        self.messages.shrink_to_fit();
        self.streams.free_if_empty();
        self.schedule.free_if_empty();
    }

    /// Restores the invariant that the first scheduled stream has data.
    fn trim_schedule(&mut self) {
        while let Some(channel) = self.schedule.front() {
            match self.streams.get_mut(channel) {
                Some(stream) if stream.has_data() => return,
                Some(stream) => stream.is_scheduled = false,
                None => {}
            }
            self.schedule.pop_front();
        }
    }
}
