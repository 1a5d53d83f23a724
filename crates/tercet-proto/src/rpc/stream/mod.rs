//! Byte streams and large payloads, each on a channel of its own.

mod incoming;
mod outgoing;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::frame::Frame;
use super::host::rights::Revocable;
use super::message::StreamTerms;
use super::wait_queue::WaitPosition;
use super::{Endpoint, Task, TimerKey};
use crate::time::Timer;
use crate::transport::{BULK_BYTES, ChannelId};
use crate::{
    CallError, CallId, Event, IncomingMessage, ReferenceError, RequestId, SessionError, SessionId, StreamError,
    StreamId, Time, UnknownReason,
};

/// The credit of a stream until its first read. Filling it makes the sender ask for a connection.
pub(super) const INITIAL_WINDOW_BYTES: usize = BULK_BYTES;

#[derive(Default)]
pub(super) struct Stream {
    pub owner: Owner,
    link: Link,
    /// Present for the receiving end.
    buffer: Option<ReceiveBuffer>,
    error: Option<StreamError>,
    /// The number of bytes written or received.
    offset: u64,
    /// The offset up to which the sender has credit.
    limit: u64,
    /// Known once the sender has finished.
    length: Option<u64>,
    terms: StreamTerms,
    pub progress_at: Time,
    /// The time of the last write, or of the announcement. The receiver may have seen no later progress.
    written_at: Time,
    timer: Timer,
    /// The application got `Pending` and needs an event.
    is_waiting: bool,
    blocked_position: WaitPosition,
}

#[derive(Default)]
pub(super) enum Owner {
    #[default]
    Application,
    /// The stream is freed once its bytes are delivered.
    Nobody,
    /// The stream is the payload of a call.
    Request(RequestId),
    /// The stream is the payload of this result.
    Reply(CallId, Box<IncomingMessage>),
}

#[derive(Clone, Copy, Default)]
enum Link {
    #[default]
    None,
    /// It is part of a message that waits to be sent.
    Attached,
    Channel(SessionId, ChannelId),
}

#[derive(Default)]
struct ReceiveBuffer {
    chunks: VecDeque<Bytes>,
    /// Follows `chunks`. Small chunks are copied here, and so is a whole payload.
    tail: Vec<u8>,
    consumed: u64,
    window: usize,
    credit_sent_at: Time,
    /// The reader has caught up since the last credit, so a larger window may help.
    was_empty: bool,
}

impl Endpoint {
    /// Gives up a stream. An unfinished outgoing stream is aborted.
    pub fn close_stream(&mut self, id: StreamId) {
        let Some(stream) = self.streams.get_mut(id) else { return };
        stream.owner = Owner::Nobody;
        match (&stream.buffer, stream.length, stream.link) {
            (None, Some(_), Link::Attached | Link::Channel(..)) => {}
            (None, ..) => self.fail_stream(id, StreamError::Aborted("its source was dropped".to_owned())),
            (Some(_), ..) => self.fail_stream(id, StreamError::Stopped),
        }
    }

    /// Ends a stream and tells the other end.
    pub(super) fn fail_stream(&mut self, id: StreamId, error: StreamError) {
        let Some(stream) = self.streams.get(id) else { return };
        if let Link::Channel(session, channel) = stream.link {
            let error = error.clone();
            let frame = if stream.buffer.is_some() {
                Frame::StreamStop { channel, error }
            } else {
                Frame::StreamAbort { channel, error }
            };
            self.send_frame(session, &frame);
        }
        self.handle_stream_failure(Some(id), error);
    }

    pub(super) fn handle_stream_failure(&mut self, id: Option<StreamId>, error: StreamError) {
        let Some(id) = id else { return };
        self.unlink_stream(id);
        let stream = &mut self.streams[id];
        match std::mem::take(&mut stream.owner) {
            Owner::Application => {
                // Bytes that have all arrived stay readable, unless the right to read them has ended.
                let is_complete = stream.buffer.is_some() && stream.length == Some(stream.offset);
                let is_withdrawn =
                    matches!(error, StreamError::Broken(ReferenceError::Revoked | ReferenceError::GiftExpired));
                if stream.error.is_none() && (is_withdrawn || !is_complete) {
                    stream.error = Some(error);
                    stream.buffer = stream.buffer.take().map(|_| ReceiveBuffer::default());
                    self.events.push_back(Event::StreamReady(id));
                }
                return;
            }
            Owner::Nobody => {}
            // No call may be dropped from the middle of a reference's order. Ending the session keeps the earlier ones.
            Owner::Request(request) => self.tasks.push_back(Task::CloseSession(self.queues[request.queue].session)),
            Owner::Reply(call, result) => {
                self.discard_message(*result);
                let reason = UnknownReason::BrokenReference(convert_payload_error(error));
                self.end_call(call, Err(CallError::OutcomeUnknown(reason)));
            }
        }
        self.streams.remove(id);
    }

    /// Changes the timeout of an open stream. A caller also tells the host.
    pub(super) fn set_stream_timeout(&mut self, id: StreamId, timeout: Duration) {
        let Some(stream) = self.streams.get_mut(id) else { return };
        let Link::Channel(session, channel) = stream.link else { return };
        stream.terms.timeout = timeout;
        let is_outgoing = stream.buffer.is_none();
        if is_outgoing {
            self.transport.record_stream_timeout(session, timeout);
        }
        if stream.terms.call.is_some() {
            self.send_frame(session, &Frame::StreamTimeout { channel, is_upload: is_outgoing, timeout });
        }
        self.update_stream_timer(id);
    }

    pub(super) fn handle_stream_timeout_frame(
        &mut self,
        session: SessionId,
        channel: ChannelId,
        is_upload: bool,
        timeout: Duration,
    ) {
        let table = &self.peers[session].streams;
        let id = if is_upload { &table.incoming } else { &table.outgoing }.get(&channel);
        if let Some(&id) = id.filter(|&&id| self.streams[id].terms.rights.is_some()) {
            self.set_stream_timeout(id, self.limit_stream_timeout(timeout));
        }
    }

    /// Bounds the time for which a caller can make this host keep a stalled stream.
    pub(super) fn limit_stream_timeout(&self, timeout: Duration) -> Duration {
        timeout.min(self.config.gift_lifetime.max(self.config.call_timeout))
    }

    pub(super) fn find_call_streams(&self, call: CallId) -> Vec<StreamId> {
        let is_match = |stream: &Stream| stream.terms.call == Some(call) && matches!(stream.owner, Owner::Application);
        self.streams.iter().filter(|(_, stream)| is_match(stream)).map(|(id, _)| id).collect()
    }

    /// Fails the stream if a deadline has passed, and otherwise arms its timer.
    pub(super) fn update_stream_timer(&mut self, id: StreamId) {
        let (now, stream) = (self.now(), &mut self.streams[id]);
        self.timers.disarm(&mut stream.timer, TimerKey::Stream(id));
        let (timeout, expiry) =
            (stream.terms.timeout, stream.terms.rights.as_ref().map_or(Time::MAX, |rights| rights.expiry));
        match expiry.min(stream.progress_at + timeout) {
            _ if expiry <= now => self.fail_stream(id, StreamError::Broken(ReferenceError::GiftExpired)),
            deadline if deadline <= now => self.fail_stream(id, StreamError::Timeout { timeout }),
            deadline => self.timers.arm(&mut stream.timer, TimerKey::Stream(id), deadline),
        }
    }

    /// A payload outlasts its call's timeout, and any partition that the session survives.
    fn create_payload_terms(&self, call: Option<CallId>) -> StreamTerms {
        StreamTerms { timeout: 2 * self.config.lease_duration, call, rights: None }
    }

    fn link_stream(&mut self, id: StreamId, session: SessionId, channel: ChannelId, terms: StreamTerms) {
        terms.rights.as_ref().inspect(|rights| self.revocation_index.insert(rights, Revocable::Stream(id)));
        let (now, stream) = (self.now(), &mut self.streams[id]);
        (stream.link, stream.terms, stream.progress_at) = (Link::Channel(session, channel), terms, now);
        stream.written_at = now;
        self.schedule_peer(session);
        self.update_stream_timer(id);
    }

    fn unlink_stream(&mut self, id: StreamId) {
        let stream = &mut self.streams[id];
        let Link::Channel(session, channel) = std::mem::take(&mut stream.link) else { return };
        self.timers.disarm(&mut stream.timer, TimerKey::Stream(id));
        stream.terms.rights.take().inspect(|rights| self.revocation_index.remove(rights, Revocable::Stream(id)));
        let table = &mut self.peers[session].streams;
        if let Some(buffer) = &stream.buffer {
            table.incoming.remove(&channel);
            table.window_bytes -= buffer.window;
            self.transport.close_receive_channel(session, channel);
        } else {
            table.outgoing.remove(&channel);
            table.blocked.remove(&mut stream.blocked_position);
            self.transport.close_send_channel(session, channel);
        }
        table.shrink_to_fit();
        self.schedule_peer(session);
    }

    fn record_stream_progress(&mut self, id: StreamId) {
        let (now, stream) = (self.now(), &mut self.streams[id]);
        stream.progress_at = now;
        if let Some(call) = stream.terms.call.and_then(|call| self.calls.get_mut(call)) {
            call.progress_at = now;
        }
    }

    fn wake_stream(&mut self, id: StreamId) {
        if self.streams.get_mut(id).is_some_and(|stream| std::mem::take(&mut stream.is_waiting)) {
            self.events.push_back(Event::StreamReady(id));
        }
    }
}

fn convert_payload_error(error: StreamError) -> ReferenceError {
    match error {
        StreamError::Broken(error) => error,
        _ => ReferenceError::Session(create_payload_violation()),
    }
}

pub(super) fn create_payload_violation() -> SessionError {
    SessionError::ProtocolViolation("a large payload was not completed".to_owned())
}
