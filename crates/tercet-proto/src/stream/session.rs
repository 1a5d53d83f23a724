//! The streams of one session: numbers their channels, and routes the application's handles to them.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use super::channels::Channels;
use super::context::ChannelKey::{self, Recv, Send};
use super::table::create_abort_error;
use super::{PayloadKind, StreamContext, StreamEvent, StreamFrame, StreamId, StreamTerms};
use crate::transport::ChannelId;
use crate::{StreamError, Time};

/// Each channel has an owner of type `T`. [`Self::advance`] must follow any batch of other operations.
pub(crate) struct Streams<T> {
    /// Absent while the session has no channels.
    channels: Option<Box<Channels<T>>>,
    send_channel_count: u64,
    recv_channel_count: u64,
    /// The receive window that the last stream needed, if the path is long.
    path_window: usize,
}

impl<T> Default for Streams<T> {
    fn default() -> Self {
        Self { channels: None, send_channel_count: 0, recv_channel_count: 0, path_window: 0 }
    }
}

/// The channels of a message. Both ends open them in the same order, right after the frame that announces them.
impl<T> Streams<T> {
    pub fn open_send(&mut self, context: &mut StreamContext, id: StreamId, terms: StreamTerms, owner: T) {
        let channel = allocate_channels(&mut self.send_channel_count, 1);
        self.activate().open_send(context, channel, id, terms, owner);
    }

    pub fn open_recv(&mut self, context: &mut StreamContext, terms: StreamTerms, owner: T) -> StreamId {
        let channel = allocate_channels(&mut self.recv_channel_count, 1);
        self.activate().open_recv(context, channel, terms, owner)
    }

    pub fn send_payload(
        &mut self,
        context: &mut StreamContext,
        payload: Bytes,
        kind: PayloadKind,
        terms: StreamTerms,
        owner: T,
    ) -> StreamId {
        let channel = allocate_channels(&mut self.send_channel_count, 1);
        let channels = self.activate();
        let id = channels.open_payload(context, Send(channel), terms, owner);
        channels.send_payload(context, channel, payload, kind);
        id
    }

    pub fn receive_payload(
        &mut self,
        context: &mut StreamContext,
        length: usize,
        terms: StreamTerms,
        owner: T,
    ) -> StreamId {
        let channel = allocate_channels(&mut self.recv_channel_count, 1);
        let channels = self.activate();
        let id = channels.open_payload(context, Recv(channel), terms, owner);
        channels.receive_payload(context, channel, length);
        id
    }

    /// Sends one frame, since a few bytes can announce thousands of channels.
    pub fn refuse(&mut self, context: &mut StreamContext, count: u64, error: StreamError) {
        let first_channel = allocate_channels(&mut self.recv_channel_count, count);
        context.send_frame(StreamFrame::Refuse { first_channel, count, error });
    }
}

/// The application's operations. Those on a stream that has left the session go to the table.
impl<T> Streams<T> {
    /// Returns the next bytes, or `None` after the last one.
    pub fn read(&mut self, context: &mut StreamContext, id: StreamId) -> Poll<Result<Option<Bytes>, StreamError>> {
        let Some((channels, Recv(channel))) = self.find(context, id) else { return context.table.read(id) };
        channels.read(context, channel).map(Ok)
    }

    /// Records that the application has used part of a chunk that it read earlier.
    pub fn record_progress(&mut self, context: &mut StreamContext, id: StreamId) {
        if let Some((channels, Recv(channel))) = self.find(context, id) {
            channels.record_progress(context, channel);
        }
    }

    /// Returns how many bytes the next write accepts. Other streams wait for that write, or for [`Self::reserve`].
    pub fn poll_capacity(&mut self, context: &mut StreamContext, id: StreamId) -> Poll<Result<usize, StreamError>> {
        let Some((channels, Send(channel))) = self.find(context, id) else { return context.table.poll_capacity(id) };
        channels.poll_capacity(context, channel).map(Ok)
    }

    /// Reports that the stream's source is pending, and holds `byte_count` bytes meanwhile.
    pub fn reserve(&mut self, context: &mut StreamContext, id: StreamId, byte_count: usize) {
        if let Some((channels, Send(channel))) = self.find(context, id) {
            channels.reserve(channel, byte_count);
        }
    }

    /// Sends a prefix of `chunk` without copying it. Ready once `chunk` is empty.
    pub fn write(
        &mut self,
        context: &mut StreamContext,
        id: StreamId,
        chunk: &mut Bytes,
    ) -> Poll<Result<(), StreamError>> {
        let Some((channels, Send(channel))) = self.find(context, id) else { return context.table.write(id, chunk) };
        channels.write(context, channel, chunk).map(Ok)
    }

    /// Ends a stream after its last byte, or aborts it with the source's error.
    pub fn finish(&mut self, context: &mut StreamContext, id: StreamId, result: Result<(), String>) {
        match (self.find(context, id), result) {
            (Some((channels, Send(channel))), Ok(())) => channels.finish(context, channel),
            (Some((channels, key)), Err(cause)) => channels.fail(context, key, create_abort_error(cause)),
            (_, result) => context.table.finish(id, result),
        }
    }

    /// Gives up a handle. An outgoing stream is still delivered if it is finished.
    pub fn close(&mut self, context: &mut StreamContext, id: StreamId) {
        context.table.close(id);
        if let Some((channels, key)) = self.find(context, id) {
            channels.abandon(context, key);
        }
    }

    /// Ends a stream or a payload and tells the other end.
    pub fn fail(&mut self, context: &mut StreamContext, id: StreamId, error: StreamError) {
        match self.find(context, id) {
            Some((channels, key)) => channels.fail(context, key, error),
            None => context.table.fail(id, error),
        }
    }

    /// Changes a timeout. A caller also tells the host.
    pub fn set_timeout(&mut self, context: &mut StreamContext, id: StreamId, timeout: Duration) {
        if let Some((channels, key)) = self.find(context, id) {
            channels.set_timeout(context, key, timeout);
        }
    }
}

/// The session's inputs and outputs.
impl<T> Streams<T> {
    /// Ignores a frame for an unknown channel, which may have crossed that channel's end.
    pub fn handle_frame(&mut self, context: &mut StreamContext, frame: StreamFrame) -> Result<(), &'static str> {
        self.activate().handle_frame(context, frame)
    }

    pub fn handle_data(
        &mut self,
        context: &mut StreamContext,
        channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), &'static str> {
        self.channels.as_mut().map_or(Ok(()), |channels| channels.handle_data(context, channel, bytes))
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.channels.as_ref()?.next_deadline()
    }

    pub fn handle_timeout(&mut self, context: &mut StreamContext) {
        if let Some(channels) = &mut self.channels {
            channels.handle_timeout(context);
        }
    }

    /// Sends credit, wakes writers and updates the account, once for a whole batch of changes.
    #[inline]
    pub fn advance(&mut self, context: &mut StreamContext) {
        if let Some(channels) = &mut self.channels {
            channels.advance(context, &mut self.path_window);
            self.channels.take_if(|channels| channels.is_unused());
        }
    }

    /// Ends every channel of a session that has ended.
    pub fn fail_all(&mut self, context: &mut StreamContext, error: &StreamError) {
        if let Some(channels) = &mut self.channels {
            channels.fail_all(context, error);
        }
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<StreamEvent<T>> {
        self.channels.as_mut()?.poll_event()
    }

    /// Counts streams and payloads of both directions.
    pub fn len(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.len())
    }

    pub fn send_count(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.send_count())
    }

    /// Returns the size of the outgoing payloads that the peer does not have yet.
    pub fn payload_bytes(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.payload_bytes())
    }

    pub fn iter(&self) -> impl Iterator<Item = (StreamId, &T)> {
        self.channels.iter().flat_map(|channels| channels.iter())
    }

    /// Compares the counters and the account with the buffers. Valid after [`Self::advance`].
    pub fn audit(&self, context: &StreamContext) -> Result<(), String> {
        self.channels.as_deref().unwrap_or(&Channels::new()).audit(context)
    }

    fn activate(&mut self) -> &mut Channels<T> {
        self.channels.get_or_insert_with(|| Box::new(Channels::new()))
    }

    fn find(&mut self, context: &StreamContext, id: StreamId) -> Option<(&mut Channels<T>, ChannelKey)> {
        let (session, key) = context.table.find_channel(id)?;
        debug_assert_eq!(session, context.link.key());
        Some((self.channels.as_mut()?, key))
    }
}

/// Returns the first of `count` consecutive channels.
fn allocate_channels(channel_count: &mut u64, count: u64) -> ChannelId {
    ChannelId(std::mem::replace(channel_count, *channel_count + count) + 1)
}
