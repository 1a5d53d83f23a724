//! The streams of one session: numbers their channels, and routes the application's handles to them.

use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;

use super::ChannelKey::{self, Recv, Send};
use super::ChannelKind::{self, RecvPayload, RecvStream, SendPayload, SendStream};
use super::channels::Channels;
use super::lengths::DeclaredLengths;
use super::{PayloadKind, StreamContext, StreamEvent, StreamFrame, StreamId, StreamTerms};
use crate::packet::ChannelId;
use crate::transfer::Direction::Incoming;
use crate::{ClassId, ConnectionId, StreamError, Time, Timings};

/// Each channel has an owner of type `T`. [`Self::advance`] must follow any batch of other operations.
#[derive(smart_default::SmartDefault)]
pub(crate) struct Streams<T> {
    /// Absent while the session has no channels.
    pub(super) channels: Option<Box<Channels<T>>>,
    pub(super) send_channel_count: u64,
    pub(super) recv_channel_count: u64,
    /// Of the streams of the next message.
    pub(super) declared_lengths: Option<Box<DeclaredLengths>>,
}

/// The channels of a message. Both ends open them in the same order, right after the frame that announces them.
impl<T: 'static> Streams<T> {
    /// Must precede the frame of the message that has `streams`.
    pub fn announce_lengths(&mut self, context: &mut StreamContext, streams: &[StreamId]) {
        DeclaredLengths::send(context, ChannelId(self.send_channel_count + 1), streams);
    }

    /// The application does not hold the ID of a payload.
    pub fn open(&mut self, context: &mut StreamContext, kind: ChannelKind, terms: StreamTerms, owner: T) -> StreamId {
        let key @ (Send(channel) | Recv(channel)) = match kind {
            SendStream(_) | SendPayload(..) => Send(allocate_channels(&mut self.send_channel_count, 1)),
            RecvStream | RecvPayload(_) => Recv(allocate_channels(&mut self.recv_channel_count, 1)),
        };
        let id = if let SendStream(id) = kind { id } else { context.table.create(None) };
        let channels = self.channels.get_or_insert_default();
        context.link.open_channel(key);
        channels.progress.insert(key, terms, context.link.now());
        channels.owners.insert(key, (id, owner));
        let is_payload = matches!(kind, SendPayload(..) | RecvPayload(_));
        channels.clocks.insert(key, is_payload, context.link.now());
        let result = context.table.open(id, context.link.key(), key).and_then(|expected_length| {
            match kind {
                SendStream(_) => channels.send.insert_stream(channel, id, terms.class, expected_length),
                SendPayload(bytes, kind) => channels.send.insert_payload(context, channel, terms.class, bytes, kind),
                RecvStream => {
                    let length = self.declared_lengths.as_ref().and_then(|lengths| lengths.find_length(channel));
                    self.declared_lengths.take_if(|lengths| lengths.is_used_up(self.recv_channel_count));
                    context.table.set_declared_length(id, length);
                    channels.recv.insert_stream(channel, id);
                    channels.recv.set_declared_length(channel, length);
                }
                RecvPayload(length) => {
                    context.account.check_capacity(length).map_err(|error| StreamError::Broken(error.into()))?;
                    let is_at_host = channels.progress.is_at_host(key);
                    let kind = if is_at_host { PayloadKind::Arguments } else { PayloadKind::Result };
                    channels.recv.insert_payload(channel, id, kind, length);
                }
            }
            if key == Recv(channel) && terms.class != ClassId::DEFAULT {
                channels.recv.set_class(channel, terms.class);
            }
            Ok(())
        });
        if is_payload {
            context.table.close(id);
        }
        result.unwrap_or_else(|error| channels.fail(context, key, error));
        id
    }

    /// Sends one frame, since a few bytes can announce thousands of channels.
    pub fn refuse(&mut self, context: &mut StreamContext, count: u64, error: StreamError) {
        let first_channel = allocate_channels(&mut self.recv_channel_count, count);
        self.declared_lengths = None;
        context.send_frame(StreamFrame::Stop { first_channel, count, error });
    }
}

/// The application's operations, which [`StreamHandle`](crate::StreamHandle) describes. Those on a stream that has left the
/// session go to the table.
impl<T: 'static> Streams<T> {
    pub fn read(&mut self, context: &mut StreamContext, id: StreamId) -> Poll<Result<Option<Bytes>, StreamError>> {
        let chunk = ready!(self.read_without_closing(context, id))?;
        if let (None, Some((channels, key))) = (&chunk, self.find(context, id)) {
            channels.fail(context, key, StreamError::Stopped);
        }
        Poll::Ready(Ok(chunk))
    }

    pub fn read_without_closing(
        &mut self,
        context: &mut StreamContext,
        id: StreamId,
    ) -> Poll<Result<Option<Bytes>, StreamError>> {
        let Some((channels, Recv(channel))) = self.find(context, id) else { return context.table.read(id) };
        channels.progress.record_start(Recv(channel));
        let chunk = channels.recv.read(context, channel);
        channels.clocks.record_wait(Recv(channel), chunk.is_pending(), context.link.now());
        let chunk = ready!(chunk);
        channels.progress.record_consumption(Recv(channel), context.link.now());
        Poll::Ready(Ok(chunk))
    }

    pub fn record_progress(&mut self, context: &mut StreamContext, id: StreamId) {
        if let Some((channels, key)) = self.find(context, id) {
            channels.progress.record_consumption(key, context.link.now());
        }
    }

    pub fn record_relay_progress(&mut self, context: &mut StreamContext, id: StreamId, age: Duration) {
        let time = context.link.now().saturating_sub(age);
        if let Some((channels, key @ Recv(channel))) = self.find(context, id)
            && !context.table.is_waiting(id)
            && channels.progress.find_restart_time(key) < Some(time)
        {
            channels.progress.record_progress(key, time);
            context.send_frame(StreamFrame::Progress { channel, time });
        }
    }

    pub fn record_source_progress(&mut self, context: &mut StreamContext, id: StreamId) {
        if let Some((channels, key @ Send(first_channel))) = self.find(context, id)
            && let Some(restarted_at) = channels.progress.find_restart_time(key)
        {
            let (now, duration) = (context.link.now(), context.link.now() - restarted_at);
            channels.progress.record_wait(key, now, duration);
            context.send_frame(StreamFrame::Queued { first_channel, count: 1, is_sender: true, duration });
        }
    }

    pub fn poll_capacity(&mut self, context: &mut StreamContext, id: StreamId) -> Poll<Result<usize, StreamError>> {
        let Some((channels, Send(channel))) = self.find(context, id) else { return context.table.poll_capacity(id) };
        let capacity = channels.send.poll_capacity(context, channel);
        channels.clocks.record_capacity(Send(channel), capacity.is_ready(), context.link.now());
        capacity.map(Ok)
    }

    pub fn reserve(&mut self, context: &mut StreamContext, id: StreamId, byte_count: usize) {
        if let Some((channels, Send(channel))) = self.find(context, id) {
            channels.clocks.record_wait(Send(channel), false, context.link.now());
            channels.send.reserve(channel, byte_count);
        }
    }

    /// Sends as much of `chunk` as the stream has capacity for.
    pub fn write(&mut self, context: &mut StreamContext, id: StreamId, chunk: &mut Bytes) {
        while !chunk.is_empty() && self.write_record(context, id, chunk).is_ready() {}
    }

    pub fn write_record(&mut self, context: &mut StreamContext, id: StreamId, chunk: &mut Bytes) -> Poll<()> {
        let Some((channels, Send(channel))) = self.find(context, id) else { return Poll::Pending };
        let result = channels.send.write(context, channel, chunk);
        if result.is_ready() {
            channels.progress.record_progress(Send(channel), context.link.now());
        }
        channels.clocks.record_wait(Send(channel), result.is_pending(), context.link.now());
        result
    }

    pub fn find_write_through_connection(&mut self, context: &StreamContext, id: StreamId) -> Option<ConnectionId> {
        let Some((channels, Send(channel))) = self.find(context, id) else { return None };
        // A stream that writes through has no backlog, so it would never leave its room to the others.
        context.link.get().filter(|_| !channels.send.has_queued_writers())?.find_bulk_connection(channel)
    }

    /// Whether no credit, acknowledgement or grant of another session waits for the incoming channels' bookkeeping.
    pub fn can_defer_poll(&self, context: &mut StreamContext) -> bool {
        self.channels.as_ref().is_some_and(|channels| !channels.recv.has_waiters())
            && context.link.get().is_some_and(|link| link.is_receiving_bulk() && !link.has_due_ack(context.link.now()))
            && !context.is_contended(Incoming)
    }

    pub fn is_incoming_stream(&self, link_channel: ChannelId) -> bool {
        self.channels
            .as_ref()
            .is_some_and(|channels| channels.recv.is_arriving(link_channel) && !channels.recv.is_payload(link_channel))
    }

    pub fn finish(&mut self, context: &mut StreamContext, id: StreamId) {
        match self.find(context, id) {
            Some((channels, key @ Send(channel))) => {
                channels.clocks.record_wait(key, true, context.link.now());
                channels.report_timings(context, key);
                channels.send.finish(context, channel);
            }
            _ => context.table.fail(id, StreamError::Aborted("it ended before it was sent".into())),
        }
    }

    pub fn close(&mut self, context: &mut StreamContext, id: StreamId) {
        context.table.close(id);
        match self.find(context, id) {
            Some((channels, key @ Recv(_))) => channels.fail(context, key, StreamError::Stopped),
            Some((channels, Send(channel))) if !channels.send.is_finished(channel) => {
                channels.fail(context, Send(channel), StreamError::Aborted("its source was dropped".into()));
            }
            _ => {}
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
        let Some((channels, key @ (Send(channel) | Recv(channel)))) = self.find(context, id) else { return };
        channels.progress.set_timeout(key, timeout);
        if !channels.progress.is_at_host(key) {
            context.send_frame(StreamFrame::SetTimeout { channel, is_upload: key == Send(channel), timeout });
        }
    }

    /// While an incoming stream is parked, its timeout is suspended at both ends. It starts anew afterwards.
    pub fn set_parked(&mut self, context: &mut StreamContext, id: StreamId, is_parked: bool) {
        let Some((channels, key @ Recv(channel))) = self.find(context, id) else { return };
        if is_parked {
            channels.parked.insert(channel);
        } else if channels.parked.remove(&channel) {
            channels.progress.record_consumption(key, context.link.now());
        }
    }

    /// Restarts the timeout of an incoming stream at both ends, as a read does.
    pub fn restart_timeout(&mut self, context: &mut StreamContext, id: StreamId) {
        if let Some((channels, key @ Recv(_))) = self.find(context, id) {
            channels.progress.record_consumption(key, context.link.now());
        }
    }

    /// Moves an incoming stream or payload to another traffic class.
    pub fn set_class(&mut self, context: &mut StreamContext, id: StreamId, class: ClassId) {
        if let Some((channels, Recv(channel))) = self.find(context, id) {
            channels.recv.set_class(channel, class);
        }
    }

    /// A retained incoming payload that its sender cannot repeat keeps its memory until that sender's port is closed.
    pub fn set_retained(&mut self, context: &mut StreamContext, id: StreamId, is_retained: bool) {
        if let Some((channels, Recv(channel))) = self.find(context, id) {
            channels.recv.set_retained(channel, is_retained);
        }
    }
}

/// The session's view of its channels.
impl<T: 'static> Streams<T> {
    /// Ends every channel of a session that has ended.
    pub fn fail_all(&mut self, context: &mut StreamContext, error: &StreamError) {
        if let Some(channels) = &mut self.channels {
            while let Some(key) = channels.owners.find_key(..) {
                channels.fail(context, key, error.clone());
            }
            (channels.send, channels.recv) = Default::default();
        }
    }

    pub fn handle_stall(&mut self, now: Time, stall: Duration) {
        if let Some(Channels { progress, recv, .. }) = self.channels.as_deref_mut() {
            progress.handle_stall(now, stall, |channel| recv.is_payload(channel));
            recv.handle_stall(now);
        }
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<StreamEvent<T>> {
        self.channels.as_mut()?.events.pop_front()
    }

    /// Counts streams and payloads of both directions.
    pub fn len(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.owners.len())
    }

    /// Whether the end of the session would truncate the incoming stream `id`.
    pub fn is_arriving(&mut self, context: &StreamContext, id: StreamId) -> bool {
        matches!(self.find(context, id), Some((channels, Recv(channel))) if channels.recv.is_arriving(channel))
    }

    /// Returns the time from which the timeout of an open channel counts, which is now while it waits for memory.
    pub fn find_timeout_start(&mut self, context: &StreamContext, id: StreamId) -> Option<Time> {
        let ((channels, key), now) = (self.find(context, id)?, context.link.now());
        let memory_limit = match key {
            Send(channel) => channels.send.find_queue_limit(channel),
            Recv(channel) => channels.recv.find_queue_limit(channel),
        };
        if memory_limit.is_some() { Some(now) } else { channels.progress.find_restart_time(key) }
    }

    pub fn compute_timings(&mut self, context: &StreamContext, id: StreamId) -> Timings {
        let open =
            self.find(context, id).and_then(|(channels, key)| channels.clocks.compute_timings(key, context.link.now()));
        open.unwrap_or_else(|| context.table.find_timings(id))
    }

    pub fn send_count(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.send.usage().stream_count)
    }

    /// Returns the size of the large results that the peer does not have yet.
    pub fn count_result_bytes(&self) -> usize {
        self.channels.as_ref().map_or(0, |channels| channels.send.result_bytes)
    }

    /// Returns the memory of the incoming arguments and results that are not complete yet.
    pub fn count_partial_bytes(&self) -> [usize; 2] {
        let usage = self.channels.as_ref().map(|channels| channels.recv.usage()).unwrap_or_default();
        [usage.payloads - usage.results, usage.results]
    }

    pub fn iter(&self) -> impl Iterator<Item = (StreamId, &T)> {
        self.channels.iter().flat_map(|channels| channels.owners.values()).map(|(id, owner)| (*id, owner))
    }

    fn find(&mut self, context: &StreamContext, id: StreamId) -> Option<(&mut Channels<T>, ChannelKey)> {
        let (session, key) = context.table.find_channel(id)?;
        debug_assert_eq!(session, context.link.key());
        Some((self.channels.as_mut()?, key))
    }
}

/// Returns the first of `count` consecutive channels.
pub(super) fn allocate_channels(channel_count: &mut u64, count: u64) -> ChannelId {
    ChannelId(std::mem::replace(channel_count, *channel_count + count) + 1)
}
