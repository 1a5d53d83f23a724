//! The sending end of a stream.

use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;

use super::{INITIAL_WINDOW_BYTES, Link, Owner, Stream};
use crate::config::KIB;
use crate::error::truncate_text;
use crate::rpc::Endpoint;
use crate::rpc::frame::Frame;
use crate::rpc::message::StreamTerms;
use crate::rpc::quota::Resource;
use crate::transport::ChannelId;
use crate::{CallId, SessionId, StreamError, StreamId};

/// The most that a stream reads ahead of the network.
const MAX_UNSENT_BYTES: usize = 512 * KIB;
const PAYLOAD_PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);

impl Endpoint {
    /// Creates the sending end of a stream, to be put into one message.
    pub fn create_stream(&mut self) -> StreamId {
        self.streams.insert(Box::new(Stream { limit: INITIAL_WINDOW_BYTES as u64, ..Stream::default() }))
    }

    /// Returns how many bytes `write_stream` accepts now.
    pub fn poll_stream_capacity(&mut self, id: StreamId) -> Poll<Result<usize, StreamError>> {
        if let Some(error) = &self.streams[id].error {
            return Poll::Ready(Err(error.clone()));
        }
        let capacity = self.compute_stream_capacity(id);
        self.streams[id].is_waiting |= capacity == 0;
        // The stream may leave its turn unused, so the next one is tried.
        if let Link::Channel(session, _) = self.streams[id].link {
            self.schedule_peer(session);
        }
        if capacity == 0 { Poll::Pending } else { Poll::Ready(Ok(capacity)) }
    }

    /// Sends a prefix of `chunk` without copying it. Ready once `chunk` is empty.
    pub fn write_stream(&mut self, id: StreamId, chunk: &mut Bytes) -> Poll<Result<(), StreamError>> {
        while !chunk.is_empty() {
            let length = ready!(self.poll_stream_capacity(id))?.min(chunk.len());
            let (now, stream) = (self.now(), &mut self.streams[id]);
            let is_timeout_near = now - std::mem::replace(&mut stream.written_at, now) >= stream.terms.timeout / 2;
            stream.offset += length as u64;
            self.record_stream_progress(id);
            if let Link::Channel(session, channel) = self.streams[id].link {
                self.transport.write_channel(session, channel, chunk.split_to(length));
                if is_timeout_near {
                    self.transport.prioritize_channel(session, channel);
                }
                // Thousands of other streams may check the node's free memory before the next poll.
                self.update_charge(session);
                self.schedule_peer(session);
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Ends a stream after its last byte, or aborts it with the source's error.
    pub fn finish_stream(&mut self, id: StreamId, result: Result<(), String>) {
        if let Err(cause) = result {
            return self.fail_stream(id, StreamError::Aborted(truncate_text(cause)));
        }
        let Stream { offset: length, link, .. } = *self.streams[id];
        if let (None, Link::Channel(session, channel)) = (self.streams[id].length.replace(length), link) {
            self.send_frame(session, &Frame::StreamEnd { channel, length });
        }
    }

    pub(in crate::rpc) fn attach_stream(&mut self, id: StreamId) {
        if let Some(stream) = self.streams.get_mut(id).filter(|stream| stream.error.is_none()) {
            stream.link = Link::Attached;
        }
    }

    pub(in crate::rpc) fn open_outgoing_stream(&mut self, session: SessionId, id: StreamId, terms: StreamTerms) {
        let channel = self.allocate_outgoing_channel(session);
        let stream = self.streams.get(id);
        let Some(length) = stream.filter(|stream| matches!(stream.link, Link::Attached)).map(|stream| stream.length)
        else {
            let error = stream.and_then(|stream| stream.error.clone());
            let error =
                error.unwrap_or_else(|| StreamError::Aborted("it failed before its message was sent".to_owned()));
            self.send_frame(session, &Frame::StreamAbort { channel, error });
            return;
        };
        if let Some(length) = length {
            self.send_frame(session, &Frame::StreamEnd { channel, length });
        }
        self.link_outgoing_stream(id, session, channel, terms);
        self.wake_stream(id);
    }

    pub(in crate::rpc) fn send_payload(&mut self, session: SessionId, payload: Vec<u8>, call: Option<CallId>) {
        let channel = self.allocate_outgoing_channel(session);
        let id = self.streams.insert(Box::new(Stream { owner: Owner::Nobody, ..Stream::default() }));
        self.link_outgoing_stream(id, session, channel, self.create_payload_terms(call));
        self.transport.write_channel(session, channel, payload.into());
    }

    pub(in crate::rpc) fn handle_stream_credit(&mut self, session: SessionId, channel: ChannelId, limit: u64) {
        if let Some(&id) = self.peers[session].streams.outgoing.get(&channel)
            && limit > self.streams[id].limit
        {
            self.streams[id].limit = limit;
            self.record_stream_progress(id);
            self.wake_stream(id);
        }
    }

    pub(in crate::rpc) fn handle_refused_streams(
        &mut self,
        session: SessionId,
        first_channel: ChannelId,
        count: u64,
        error: &StreamError,
    ) {
        let channels = first_channel..ChannelId(first_channel.0.saturating_add(count));
        while let Some((_, &id)) = self.peers[session].streams.outgoing.range(channels.clone()).next() {
            self.handle_stream_failure(Some(id), error.clone());
        }
    }

    /// Wakes, in turn, only as many blocked streams as the session has room for.
    pub(in crate::rpc) fn resume_streams(&mut self, session: SessionId) {
        let mut assigned_bytes = 0;
        for _ in 0..self.peers[session].streams.blocked.len() {
            let (room, blocked) = (self.compute_session_room(session), &mut self.peers[session].streams.blocked);
            let Some(id) = blocked.first().filter(|_| assigned_bytes < room) else { return };
            blocked.remove(&mut self.streams[id].blocked_position);
            let capacity = self.compute_stream_capacity(id);
            if capacity > 0 && self.streams[id].is_waiting {
                assigned_bytes += capacity;
                self.wake_stream(id);
            }
        }
    }

    fn compute_session_room(&self, session: SessionId) -> usize {
        let account = self.peers[session].account;
        let has_memory = self.quotas.check(account, Resource::Bytes, self.config.max_buffered_bytes / 2).is_ok();
        let session_limit = if has_memory { self.config.max_buffered_bytes_per_peer / 2 } else { INITIAL_WINDOW_BYTES };
        session_limit.saturating_sub(self.transport.get_buffer_usage(session).stream_bytes)
    }

    /// Registers the stream with its session if only the transport's backlog stops it.
    fn compute_stream_capacity(&mut self, id: StreamId) -> usize {
        let Link::Channel(session, channel) = self.streams[id].link else { return 0 };
        let (session_room, stream) = (self.compute_session_room(session), &mut self.streams[id]);
        let (peer, backlog) = (&mut self.peers[session], self.transport.get_channel_backlog(session, channel));
        // The read-ahead grows with progress, so that streams which wait for a connection buffer little.
        let delivered = (stream.offset - backlog.unacknowledged as u64).min(MAX_UNSENT_BYTES as u64);
        let read_ahead = (4 * delivered as usize).clamp(INITIAL_WINDOW_BYTES, MAX_UNSENT_BYTES);
        // A large chunk is not split while there is any room, which keeps packets large.
        let room = if backlog.unsent < read_ahead { read_ahead.min(session_room) } else { 0 };
        if room == 0 {
            peer.streams.blocked.push(&mut stream.blocked_position, id);
        }
        (stream.limit - stream.offset).min(room as u64) as usize
    }

    fn allocate_outgoing_channel(&mut self, session: SessionId) -> ChannelId {
        let table = &mut self.peers[session].streams;
        table.outgoing_channel_count += 1;
        ChannelId(table.outgoing_channel_count)
    }

    fn link_outgoing_stream(&mut self, id: StreamId, session: SessionId, channel: ChannelId, terms: StreamTerms) {
        self.peers[session].streams.outgoing.insert(channel, id);
        // A payload outlasts its call, whose timeout is not known here.
        let max_timeout =
            if matches!(self.streams[id].owner, Owner::Nobody) { PAYLOAD_PROGRESS_TIMEOUT } else { Duration::MAX };
        self.transport.open_send_channel(session, channel, terms.timeout.min(max_timeout));
        self.link_stream(id, session, channel, terms);
    }
}
