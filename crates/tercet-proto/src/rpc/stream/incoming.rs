//! The receiving end of a stream, and its credit window.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use super::{INITIAL_WINDOW_BYTES, Link, Owner, ReceiveBuffer, Stream};
use crate::config::{KIB, MIB};
use crate::rpc::Endpoint;
use crate::rpc::dispatch::Violation;
use crate::rpc::frame::Frame;
use crate::rpc::message::StreamTerms;
use crate::rpc::quota::Resource;
use crate::transport::ChannelId;
use crate::{CallId, SessionId, StreamError, StreamId};

/// The window from the first read on.
const READING_WINDOW_BYTES: usize = 2 * MIB;
/// A smaller chunk is copied together with its neighbors.
const MIN_SHARED_BYTES: usize = 4 * KIB;
/// A slow receiver sends credit this often, since credit is what the sender counts as progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

impl Endpoint {
    /// Returns the next bytes, or `None` after the last one.
    pub fn read_stream(&mut self, id: StreamId) -> Poll<Result<Option<Bytes>, StreamError>> {
        let stream = &mut *self.streams[id];
        let (Some(buffer), None) = (&mut stream.buffer, &stream.error) else {
            return Poll::Ready(Err(stream.error.clone().unwrap_or(StreamError::Stopped)));
        };
        if stream.length == Some(buffer.consumed) {
            // The sender frees its end on the resulting frame.
            self.fail_stream(id, StreamError::Stopped);
            return Poll::Ready(Ok(None));
        }
        if buffer.chunks.is_empty() {
            buffer.freeze_tail();
        }
        let chunk = buffer.chunks.pop_front();
        buffer.consumed += chunk.as_ref().map_or(0, Bytes::len) as u64;
        buffer.was_empty |= chunk.is_none();
        stream.is_waiting |= chunk.is_none();
        if chunk.is_some() {
            self.record_stream_progress(id);
        }
        self.send_credit(id);
        chunk.map_or(Poll::Pending, |chunk| Poll::Ready(Ok(Some(chunk))))
    }

    pub(in crate::rpc) fn open_incoming_stream(&mut self, session: SessionId, terms: StreamTerms) -> StreamId {
        self.insert_incoming_stream(session, Stream::default(), INITIAL_WINDOW_BYTES, terms)
    }

    /// The whole payload is reserved, so it needs no credit.
    pub(in crate::rpc) fn receive_payload(
        &mut self,
        session: SessionId,
        length: usize,
        call: Option<CallId>,
        owner: Owner,
    ) -> StreamId {
        let stream = Stream { owner, length: Some(length as u64), ..Stream::default() };
        self.insert_incoming_stream(session, stream, length, self.create_payload_terms(call))
    }

    /// Sends one frame, since a few bytes can announce thousands of streams.
    pub(in crate::rpc) fn refuse_incoming_streams(&mut self, session: SessionId, count: u64, error: StreamError) {
        let first_channel = self.allocate_incoming_channels(session, count);
        self.send_frame(session, &Frame::StreamsRefused { first_channel, count, error });
    }

    pub(in crate::rpc) fn handle_stream_data(
        &mut self,
        session: SessionId,
        channel: ChannelId,
        bytes: Bytes,
    ) -> Result<(), Violation> {
        let Some(&id) = self.peers.get(session).and_then(|peer| peer.streams.incoming.get(&channel)) else {
            return Ok(());
        };
        self.record_stream_progress(id);
        let (now, stream) = (self.now(), &mut *self.streams[id]);
        let Some(buffer) = &mut stream.buffer else { return Ok(()) };
        if stream.offset + bytes.len() as u64 > stream.length.unwrap_or(u64::MAX).min(stream.limit) {
            return Err(Violation("stream data exceeds its credit or length"));
        }
        stream.offset += bytes.len() as u64;
        if matches!(stream.owner, Owner::Application) {
            buffer.push(bytes);
            self.wake_stream(id);
            return Ok(());
        }
        buffer.tail.reserve_exact(buffer.window - buffer.tail.len());
        buffer.tail.extend_from_slice(&bytes);
        if stream.length == Some(stream.offset) {
            let (payload, owner) = (std::mem::take(&mut buffer.tail), std::mem::take(&mut stream.owner));
            self.close_stream(id);
            self.deliver_payload(owner, payload);
        } else if now - buffer.credit_sent_at >= PROGRESS_INTERVAL {
            buffer.credit_sent_at = now;
            let limit = stream.offset;
            self.send_frame(session, &Frame::StreamCredit { channel, limit });
        }
        Ok(())
    }

    pub(in crate::rpc) fn handle_stream_end(
        &mut self,
        session: SessionId,
        channel: ChannelId,
        length: u64,
    ) -> Result<(), Violation> {
        let Some(&id) = self.peers[session].streams.incoming.get(&channel) else { return Ok(()) };
        let stream = &mut self.streams[id];
        if stream.length.is_some() || length < stream.offset {
            return Err(Violation("invalid stream length"));
        }
        stream.length = Some(length);
        self.wake_stream(id);
        Ok(())
    }

    fn deliver_payload(&mut self, owner: Owner, payload: Vec<u8>) {
        match owner {
            Owner::Request(request) => self.complete_request_payload(request, payload),
            Owner::Reply(call, result) => self.end_call(call, Ok(crate::IncomingMessage { payload, ..*result })),
            Owner::Application | Owner::Nobody => {}
        }
    }

    fn send_credit(&mut self, id: StreamId) {
        let (now, stream) = (self.now(), &mut *self.streams[id]);
        let (Link::Channel(session, channel), Some(buffer)) = (stream.link, &mut stream.buffer) else { return };
        let (is_finished, elapsed) = (stream.length.is_some(), now - buffer.credit_sent_at);
        let freed = buffer.consumed + buffer.window as u64 - stream.limit;
        let is_first = stream.limit == INITIAL_WINDOW_BYTES as u64;
        if elapsed < PROGRESS_INTERVAL && (is_finished || (!is_first && freed < buffer.window as u64 / 2)) {
            return;
        }

        // The window doubles while the reader keeps up and uses half of it in about a round trip.
        let is_window_limited =
            std::mem::take(&mut buffer.was_empty) && elapsed < 2 * self.transport.get_round_trip(session);
        let target = if is_window_limited { 2 * buffer.window } else { buffer.window };
        let peer = &mut self.peers[session];
        // A lone stream starts with the window that an earlier one needed on this path.
        let learned = if is_first && peer.streams.incoming.len() == 1 { peer.streams.largest_window } else { 0 };
        let growth =
            target.max(learned).max(READING_WINDOW_BYTES).min(self.config.max_stream_window_bytes) - buffer.window;
        if !is_finished
            && peer.streams.window_bytes + growth <= self.config.max_buffered_bytes_per_peer
            && self.quotas.check(peer.account, Resource::Bytes, growth + self.config.max_buffered_bytes / 2).is_ok()
        {
            buffer.window += growth;
            peer.streams.window_bytes += growth;
            peer.streams.largest_window = peer.streams.largest_window.max(buffer.window);
        } else if !is_finished {
            peer.streams.largest_window = 0;
        }
        let limit = buffer.consumed + buffer.window as u64;
        if limit > stream.limit {
            (stream.limit, buffer.credit_sent_at) = (limit, now);
            self.send_frame(session, &Frame::StreamCredit { channel, limit });
            self.update_charge(session);
            self.schedule_peer(session);
        }
    }

    /// Returns the first of `count` consecutive channels.
    fn allocate_incoming_channels(&mut self, session: SessionId, count: u64) -> ChannelId {
        let table = &mut self.peers[session].streams;
        table.incoming_channel_count += count;
        ChannelId(table.incoming_channel_count - count + 1)
    }

    fn insert_incoming_stream(
        &mut self,
        session: SessionId,
        stream: Stream,
        window: usize,
        terms: StreamTerms,
    ) -> StreamId {
        let buffer = Some(ReceiveBuffer { window, credit_sent_at: self.now(), ..ReceiveBuffer::default() });
        let id = self.streams.insert(Box::new(Stream { buffer, limit: window as u64, ..stream }));
        let channel = self.allocate_incoming_channels(session, 1);
        let table = &mut self.peers[session].streams;
        table.incoming.insert(channel, id);
        table.window_bytes += window;
        self.transport.open_receive_channel(session, channel);
        self.link_stream(id, session, channel, terms);
        id
    }
}

impl ReceiveBuffer {
    fn push(&mut self, bytes: Bytes) {
        if bytes.len() < MIN_SHARED_BYTES {
            return self.tail.extend_from_slice(&bytes);
        }
        self.freeze_tail();
        self.chunks.push_back(bytes);
    }

    fn freeze_tail(&mut self) {
        if !self.tail.is_empty() {
            self.chunks.push_back(std::mem::take(&mut self.tail).into());
        }
    }
}
