//! All channels of one session: routes operations and frames to their kind, and ends each channel exactly once.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;

use super::context::ChannelKey::{self, Recv, Send};
use super::recv::RecvStreams;
use super::recv_payload::RecvPayloads;
use super::send::SendStreams;
use super::send_payload::SendPayloads;
use super::table::create_abort_error;
use super::timeout::ProgressTimeouts;
use super::{
    DataError, PayloadKind, StreamContext, StreamEvent, StreamFrame, StreamId, StreamTable, StreamTerms, compare_counts,
};
use crate::memory::Category;
use crate::transport::ChannelId;
use crate::{Limit, ReferenceError, StreamError, Time};

/// Each channel has an owner of type `T`. [`Self::advance`] must follow any batch of other operations.
pub(crate) struct Streams<T> {
    /// Absent while the session has no channels.
    channels: Option<Box<Channels<T>>>,
    send_channel_count: u64,
    recv_channel_count: u64,
    /// The receive window that the last stream needed, if the path is long.
    path_window: usize,
}

struct Channels<T> {
    owners: BTreeMap<ChannelKey, (StreamId, T)>,
    send: SendStreams,
    recv: RecvStreams,
    send_payloads: SendPayloads,
    recv_payloads: RecvPayloads,
    timeouts: ProgressTimeouts,
    events: VecDeque<StreamEvent<T>>,
}

impl<T> Default for Streams<T> {
    fn default() -> Self {
        Self { channels: None, send_channel_count: 0, recv_channel_count: 0, path_window: 0 }
    }
}

/// The channels of a message. Both ends open them in the same order, right after the frame that announces them.
impl<T> Streams<T> {
    pub fn open_send(&mut self, context: &mut StreamContext<'_, '_>, id: StreamId, terms: StreamTerms, owner: T) {
        let channel = allocate_channels(&mut self.send_channel_count, 1);
        let channels = self.activate();
        match context.table.open(id, context.link.key(), Send(channel)) {
            Ok(is_finished) => {
                channels.open(context, Send(channel), id, terms, owner);
                channels.send.insert(channel, id);
                if is_finished {
                    channels.send.finish(context, channel);
                }
            }
            Err(error) => {
                context.send_frame(StreamFrame::Abort { channel, error: error.clone() });
                channels.events.push_back(StreamEvent::Closed { id, owner, progress_at: context.link.now(), error });
            }
        }
    }

    pub fn open_recv(&mut self, context: &mut StreamContext<'_, '_>, terms: StreamTerms, owner: T) -> StreamId {
        let channel = allocate_channels(&mut self.recv_channel_count, 1);
        let (id, channels) = (context.table.insert_open(context.link.key(), Recv(channel)), self.activate());
        channels.open(context, Recv(channel), id, terms, owner);
        channels.recv.insert(channel, id, terms.timeout);
        id
    }

    pub fn send_payload(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        payload: Bytes,
        kind: PayloadKind,
        terms: StreamTerms,
        owner: T,
    ) -> StreamId {
        let channel = allocate_channels(&mut self.send_channel_count, 1);
        let channels = self.activate();
        let id = channels.open_payload(context, Send(channel), terms, owner);
        context.account.add(Category::SendStreams, payload.len());
        channels.send_payloads.insert(context, channel, payload, kind);
        id
    }

    pub fn receive_payload(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        length: usize,
        terms: StreamTerms,
        owner: T,
    ) -> StreamId {
        let channel = allocate_channels(&mut self.recv_channel_count, 1);
        let channels = self.activate();
        let id = channels.open_payload(context, Recv(channel), terms, owner);
        channels.recv_payloads.insert(channel, length, context.link.now());
        // Waiting would not help a payload that exceeds the node's memory.
        if length > context.account.capacity()
            && let Err(error) = context.account.check(length)
        {
            channels.fail(context, Recv(channel), StreamError::Broken(error.into()));
        }
        id
    }

    /// Sends one frame, since a few bytes can announce thousands of channels.
    pub fn refuse(&mut self, context: &mut StreamContext<'_, '_>, count: u64, error: StreamError) {
        let first_channel = allocate_channels(&mut self.recv_channel_count, count);
        context.send_frame(StreamFrame::Refuse { first_channel, count, error });
    }
}

/// The application's operations. Those on a stream that has left the session go to the table.
impl<T> Streams<T> {
    /// Returns the next bytes, or `None` after the last one.
    pub fn read(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        id: StreamId,
    ) -> Poll<Result<Option<Bytes>, StreamError>> {
        let Some((channels, key @ Recv(channel))) = self.find(context, id) else { return context.table.read(id) };
        channels.timeouts.record_start(key);
        let chunk = ready!(channels.recv.read(context, channel));
        channels.timeouts.record_progress(key, context.link.now());
        if chunk.is_none() {
            channels.fail(context, key, StreamError::Stopped);
        }
        Poll::Ready(Ok(chunk))
    }

    /// Records that the application has used part of a chunk that it read earlier.
    pub fn record_progress(&mut self, context: &mut StreamContext<'_, '_>, id: StreamId) {
        if let Some((channels, key @ Recv(channel))) = self.find(context, id) {
            channels.timeouts.record_progress(key, context.link.now());
            channels.recv.record_progress(context, channel);
        }
    }

    /// Returns how many bytes the next write accepts.
    pub fn poll_capacity(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        id: StreamId,
    ) -> Poll<Result<usize, StreamError>> {
        let Some((channels, Send(channel))) = self.find(context, id) else { return context.table.poll_capacity(id) };
        channels.send.poll_capacity(context, channel, channels.compute_room(context)).map(Ok)
    }

    /// Charges the buffer into which the stream's source reads, until the next write.
    pub fn reserve(&mut self, context: &mut StreamContext<'_, '_>, id: StreamId, byte_count: usize) {
        if let Some((channels, Send(channel))) = self.find(context, id) {
            channels.send.reserve(channel, byte_count);
        }
    }

    /// Sends a prefix of `chunk` without copying it. Ready once `chunk` is empty.
    pub fn write(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        id: StreamId,
        chunk: &mut Bytes,
    ) -> Poll<Result<(), StreamError>> {
        let Some((channels, key @ Send(channel))) = self.find(context, id) else {
            return context.table.write(id, chunk);
        };
        while let length @ 1.. = chunk.len() {
            ready!(channels.send.write(context, channel, chunk, channels.compute_room(context)));
            channels.timeouts.record_progress(key, context.link.now());
            // Thousands of other streams may check the node's free memory before the next batch.
            context.account.add(Category::SendStreams, length - chunk.len());
        }
        Poll::Ready(Ok(()))
    }

    /// Ends a stream after its last byte, or aborts it with the source's error.
    pub fn finish(&mut self, context: &mut StreamContext<'_, '_>, id: StreamId, result: Result<(), String>) {
        match (self.find(context, id), result) {
            (Some((channels, Send(channel))), Ok(())) => channels.send.finish(context, channel),
            (Some((channels, key)), Err(cause)) => channels.fail(context, key, create_abort_error(cause)),
            (_, result) => context.table.finish(id, result),
        }
    }

    /// Gives up a handle. An outgoing stream is still delivered if it is finished.
    pub fn close(&mut self, context: &mut StreamContext<'_, '_>, id: StreamId) {
        context.table.close(id);
        match self.find(context, id) {
            Some((channels, key @ Recv(_))) => channels.fail(context, key, StreamError::Stopped),
            Some((channels, key @ Send(channel))) if channels.send.is_unfinished(channel) => {
                channels.fail(context, key, create_abort_error("its source was dropped"));
            }
            _ => {}
        }
    }

    /// Ends a stream or a payload and tells the other end.
    pub fn fail(&mut self, context: &mut StreamContext<'_, '_>, id: StreamId, error: StreamError) {
        match self.find(context, id) {
            Some((channels, key)) => channels.fail(context, key, error),
            None => context.table.fail(id, error),
        }
    }

    /// Changes a timeout. A caller also tells the host.
    pub fn set_timeout(&mut self, context: &mut StreamContext<'_, '_>, id: StreamId, timeout: Duration) {
        let Some((channels, key @ (Send(channel) | Recv(channel)))) = self.find(context, id) else { return };
        channels.set_timeout(context, key, timeout);
        if !channels.is_at_host(key) {
            context.send_frame(StreamFrame::SetTimeout { channel, is_upload: key == Send(channel), timeout });
        }
    }
}

/// The session's inputs and outputs.
impl<T> Streams<T> {
    /// Ignores a frame for an unknown channel, which may have crossed that channel's end.
    pub fn handle_frame(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        frame: StreamFrame,
    ) -> Result<(), &'static str> {
        self.activate().handle_frame(context, frame)
    }

    pub fn handle_data(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), &'static str> {
        let Some(channels) = &mut self.channels else { return Ok(()) };
        match channels.handle_data(context, channel, bytes) {
            Err(DataError::Violation(cause)) => return Err(cause),
            Err(DataError::Limit(error)) => channels.fail(context, Recv(channel), StreamError::Broken(error.into())),
            Ok(()) => {}
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let Channels { recv, recv_payloads, timeouts, .. } = self.channels.as_deref()?;
        [recv.next_deadline(), recv_payloads.next_deadline(), timeouts.next_deadline()].into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, context: &mut StreamContext<'_, '_>) {
        if let Some(channels) = &mut self.channels {
            channels.handle_timeout(context);
        }
    }

    /// Sends credit, wakes writers and updates the account, once for a whole batch of changes.
    #[inline]
    pub fn advance(&mut self, context: &mut StreamContext<'_, '_>) {
        if let Some(channels) = &mut self.channels {
            channels.advance(context, &mut self.path_window);
            self.channels.take_if(|channels| channels.is_unused());
        }
    }

    /// Ends every channel of a session that has ended.
    pub fn fail_all(&mut self, context: &mut StreamContext<'_, '_>, error: &StreamError) {
        let Some(channels) = &mut self.channels else { return };
        while let Some((&key, _)) = channels.owners.first_key_value() {
            channels.fail(context, key, error.clone());
        }
        (channels.send_payloads, channels.recv_payloads) = Default::default();
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<StreamEvent<T>> {
        self.channels.as_mut()?.events.pop_front()
    }

    /// Counts streams and payloads of both directions.
    pub fn len(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.owners.len())
    }

    pub fn send_count(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.send.len())
    }

    /// Returns the size of the outgoing payloads that the peer does not have yet.
    pub fn payload_bytes(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.send_payloads.byte_count())
    }

    pub fn progress_at(&self, table: &StreamTable, id: StreamId) -> Option<Time> {
        self.channels.as_ref()?.timeouts.progress_at(table.find_channel(id)?.1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (StreamId, &T)> {
        self.channels.iter().flat_map(|channels| channels.owners.values()).map(|(id, owner)| (*id, owner))
    }

    /// Compares the counters and the account with the buffers. Valid after [`Self::advance`].
    pub fn audit(&self, context: &StreamContext<'_, '_>) -> Result<(), String> {
        let (mut send_bytes, mut recv_bytes) = (0, 0);
        if let Some(channels) = &self.channels {
            channels.send.audit().and(channels.recv.audit())?;
            channels.send_payloads.audit().and(channels.recv_payloads.audit())?;
            (send_bytes, recv_bytes) = (channels.count_send_bytes(context), channels.count_recv_bytes());
        }
        compare_counts("Category::SendStreams", context.account.get(Category::SendStreams), send_bytes)?;
        compare_counts("Category::RecvStreams", context.account.get(Category::RecvStreams), recv_bytes)
    }

    fn activate(&mut self) -> &mut Channels<T> {
        self.channels.get_or_insert_with(|| {
            let (owners, send, recv, send_payloads, recv_payloads, timeouts, events) = Default::default();
            Box::new(Channels { owners, send, recv, send_payloads, recv_payloads, timeouts, events })
        })
    }

    fn find(&mut self, context: &StreamContext<'_, '_>, id: StreamId) -> Option<(&mut Channels<T>, ChannelKey)> {
        let (session, key) = context.table.find_channel(id)?;
        debug_assert_eq!(session, context.link.key());
        Some((self.channels.as_mut()?, key))
    }
}

impl<T> Channels<T> {
    fn open(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        key: ChannelKey,
        id: StreamId,
        terms: StreamTerms,
        owner: T,
    ) {
        context.link.open_channel(key);
        self.timeouts.insert(key, terms, context.link.now());
        self.owners.insert(key, (id, owner));
    }

    fn open_payload(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        key: ChannelKey,
        terms: StreamTerms,
        owner: T,
    ) -> StreamId {
        let id = context.table.insert_open(context.link.key(), key);
        context.table.close(id);
        self.open(context, key, id, terms, owner);
        id
    }

    fn fail(&mut self, context: &mut StreamContext<'_, '_>, key: ChannelKey, error: StreamError) {
        context.send_frame(match key {
            Send(channel) => StreamFrame::Abort { channel, error: error.clone() },
            Recv(channel) => StreamFrame::Stop { channel, error: error.clone() },
        });
        self.end(context, key, error);
    }

    fn end(&mut self, context: &mut StreamContext<'_, '_>, key: ChannelKey, error: StreamError) {
        let Some(((id, owner), progress_at)) = self.owners.remove(&key).zip(self.timeouts.remove(key)) else { return };
        context.link.close_channel(key);
        let (mut unread, mut payload) = (None, None);
        match key {
            Send(channel) => {
                self.send.remove(channel);
                self.send_payloads.remove(channel);
            }
            Recv(channel) => (unread, payload) = (self.recv.remove(channel), self.recv_payloads.remove(channel)),
        }
        // Bytes that have all arrived stay readable, unless the right to read them has ended.
        let is_withdrawn = matches!(error, StreamError::Broken(ReferenceError::Revoked | ReferenceError::GiftExpired));
        context.table.end(id, unread.filter(|_| !is_withdrawn).ok_or_else(|| error.clone()));
        self.events.push_back(match payload {
            Some(payload) => StreamEvent::Payload { id, owner, payload },
            None => StreamEvent::Closed { id, owner, progress_at, error },
        });
    }

    fn handle_frame(&mut self, context: &mut StreamContext<'_, '_>, frame: StreamFrame) -> Result<(), &'static str> {
        match frame {
            StreamFrame::End { channel, length } => self.recv.handle_end(context, channel, length)?,
            StreamFrame::Abort { channel, error } => self.end(context, Recv(channel), error),
            StreamFrame::Blocked { channel, offset } => {
                self.recv.handle_blocked(context, channel, offset);
                self.recv_payloads.handle_blocked(channel);
            }
            StreamFrame::Credit { channel, limit, is_progress } => {
                if is_progress {
                    self.record_consumption(context, Send(channel));
                }
                self.send.handle_credit(channel, limit);
                self.send_payloads.handle_credit(context, channel);
            }
            StreamFrame::Stop { channel, error } => {
                if error == StreamError::Stopped {
                    self.record_consumption(context, Send(channel));
                }
                self.end(context, Send(channel), error);
            }
            StreamFrame::Refuse { first_channel, count, error } => {
                let keys = Send(first_channel)..Send(ChannelId(first_channel.0.saturating_add(count)));
                while let Some((&key, _)) = self.owners.range(keys.clone()).next() {
                    self.end(context, key, error.clone());
                }
            }
            StreamFrame::PayloadWindow(byte_count) => self.send_payloads.handle_window(byte_count),
            StreamFrame::PayloadsQueued(limit) => self.send_payloads.handle_queued(limit),
            StreamFrame::SetTimeout { channel, is_upload, timeout } => {
                let key = if is_upload { Recv(channel) } else { Send(channel) };
                if self.is_at_host(key) {
                    self.set_timeout(context, key, timeout);
                }
            }
        }
        Ok(())
    }

    fn handle_data(
        &mut self,
        context: &mut StreamContext<'_, '_>,
        channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), DataError> {
        let key = Recv(channel);
        let Some(terms) = self.timeouts.terms(key).filter(|_| self.recv_payloads.contains(channel)) else {
            self.timeouts.record_progress(key, context.link.now());
            return self.recv.handle_data(context, channel, bytes);
        };
        self.record_consumption(context, key);
        if self.recv_payloads.handle_data(context, channel, &bytes, terms.timeout)? {
            self.fail(context, key, StreamError::Stopped);
            context.account.set(Category::RecvStreams, self.count_recv_bytes());
        }
        Ok(())
    }

    fn handle_timeout(&mut self, context: &mut StreamContext<'_, '_>) {
        self.recv.handle_timeout(context);
        self.recv_payloads.handle_timeout(context);
        self.grant_payloads(context);
        self.timeouts.observe_link(context.link);
        while let Some((key, error)) = self.timeouts.pop_expired(context.link, |key| match key {
            Send(channel) => self.send_payloads.find_queue_limit(channel),
            Recv(channel) => self.recv_payloads.find_queue_limit(channel),
        }) {
            self.fail(context, key, error);
        }
    }

    fn advance(&mut self, context: &mut StreamContext<'_, '_>, path_window: &mut usize) {
        self.timeouts.observe_link(context.link);
        context.account.set(Category::SendStreams, self.count_send_bytes(context));
        context.account.set(Category::RecvStreams, self.count_recv_bytes());
        if context.link.is_suspect() {
            self.abort_excess_results(context);
        }
        self.grant_payloads(context);
        self.recv.send_credit(context, path_window);
        context.account.set_promised_bytes(self.recv.promised_bytes() + self.recv_payloads.promised_bytes());
        if self.send.has_waiters() {
            self.send.wake_waiters(context, self.compute_room(context));
        }
    }

    /// A peer that has stopped acknowledging loses the results beyond its budget. Their outcomes are unknown.
    fn abort_excess_results(&mut self, context: &mut StreamContext<'_, '_>) {
        let maximum = context.link.config().max_buffered_bytes_per_peer;
        while let Some(channel) = self.send_payloads.find_excess_result() {
            let byte_count = self.send_payloads.byte_count();
            let Err(error) = Limit::BufferedBytesPerPeer.check(byte_count, maximum).and(context.account.check(0))
            else {
                return;
            };
            self.fail(context, Send(channel), StreamError::Broken(error.into()));
            context.account.subtract(Category::SendStreams, byte_count - self.send_payloads.byte_count());
        }
    }

    fn grant_payloads(&mut self, context: &mut StreamContext<'_, '_>) {
        while let Some(channel) = self.recv_payloads.grant_next(context) {
            self.record_consumption(context, Recv(channel));
        }
    }

    /// Records progress that the channel's receiver has caused.
    fn record_consumption(&mut self, context: &StreamContext<'_, '_>, key: ChannelKey) {
        self.timeouts.record_start(key);
        self.timeouts.record_progress(key, context.link.now());
    }

    fn set_timeout(&mut self, context: &mut StreamContext<'_, '_>, key: ChannelKey, timeout: Duration) {
        self.timeouts.set_timeout(key, timeout);
        if let Recv(channel) = key {
            self.recv.set_timeout(context, channel, timeout);
        }
    }

    fn is_at_host(&self, key: ChannelKey) -> bool {
        self.timeouts.terms(key).is_some_and(StreamTerms::is_at_host)
    }

    fn is_unused(&self) -> bool {
        let has_payload_window = self.send_payloads.has_extra_window() || self.recv_payloads.next_deadline().is_some();
        self.owners.is_empty() && self.events.is_empty() && !has_payload_window
    }

    fn compute_room(&self, context: &StreamContext<'_, '_>) -> usize {
        self.send.compute_room(context, self.send_payloads.count_stream_bytes(context.link))
    }

    fn count_send_bytes(&self, context: &StreamContext<'_, '_>) -> usize {
        let link_bytes = match self.send.len() {
            0 => 0,
            _ => self.send_payloads.count_stream_bytes(context.link).unacknowledged,
        };
        link_bytes + self.send.count_bytes() + self.send_payloads.byte_count()
    }

    fn count_recv_bytes(&self) -> usize {
        self.recv.count_bytes() + self.recv_payloads.allocated_bytes()
    }
}

/// Returns the first of `count` consecutive channels.
fn allocate_channels(channel_count: &mut u64, count: u64) -> ChannelId {
    ChannelId(std::mem::replace(channel_count, *channel_count + count) + 1)
}
