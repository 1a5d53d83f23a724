//! The interface that the RPC layer uses: reliable, ordered channels of a session.
//!
//! Operations on a session that has ended do nothing. The loopback session delivers each write
//! as an event.

use std::time::Duration;

use bytes::Bytes;

use super::handshake::initiator::Stage;
use super::packet::ChannelId;
use super::send_channel::Backlog;
use super::sender::Sender;
use super::{Input, Transport, TransportEvent};
use crate::{SessionId, Time};

/// The memory that a session holds.
#[derive(Clone, Copy, Default)]
pub(crate) struct BufferUsage {
    pub message_bytes: usize,
    pub stream_bytes: usize,
}

impl Transport {
    /// Appends to the message channel and returns its new end offset.
    pub fn write_message(&mut self, session: SessionId, encode: impl FnOnce(&mut Vec<u8>)) -> u64 {
        if session == SessionId::LOOPBACK {
            encode(&mut self.loopback_messages);
            return 0;
        }
        self.update_sender(session).map_or(0, |sender| {
            sender.messages.write_with(encode);
            sender.messages.end
        })
    }

    /// Sends the session's next datagrams before those of all other sessions.
    pub fn prioritize_session(&mut self, session: SessionId) {
        self.urgent_session = Some(session);
    }

    /// Opens a channel whose announcement was just written to the message channel.
    /// While it waits for a connection, it makes some progress within each `timeout`.
    pub fn open_send_channel(&mut self, session: SessionId, channel: ChannelId, timeout: Duration) {
        if let Some(sender) = self.update_sender(session) {
            sender.open(channel, timeout);
        }
    }

    pub fn record_stream_timeout(&mut self, session: SessionId, timeout: Duration) {
        if let Some(sender) = self.update_sender(session) {
            sender.record_stream_timeout(timeout);
        }
    }

    pub fn write_channel(&mut self, session: SessionId, channel: ChannelId, bytes: Bytes) {
        if session == SessionId::LOOPBACK {
            self.flush_loopback();
            self.context.emit(TransportEvent::Data { session, channel, bytes });
        } else if let Some(sender) = self.update_sender(session) {
            sender.update(channel, |stream| stream.write(bytes));
        }
    }

    /// Sends the first bytes that were just written to an idle channel at once.
    pub fn prioritize_channel(&mut self, session: SessionId, channel: ChannelId) {
        if let Some(session) = self.sessions.get_mut(&session) {
            session.prioritize_stream(&self.context, channel);
        }
    }

    /// Discards the channel, including bytes that were not delivered.
    pub fn close_send_channel(&mut self, session: SessionId, channel: ChannelId) {
        if let Some(sender) = self.update_sender(session) {
            sender.close(channel);
            self.context.emit(TransportEvent::BacklogReduced(session));
        }
    }

    pub fn open_receive_channel(&mut self, session: SessionId, channel: ChannelId) {
        if let Some(session) = self.sessions.get_mut(&session) {
            session.receiver.open(channel);
        }
    }

    pub fn close_receive_channel(&mut self, session: SessionId, channel: ChannelId) {
        if let Some(session) = self.sessions.get_mut(&session) {
            self.reassembly_bytes -= session.receiver.reassembly_bytes;
            session.receiver.close(channel);
            self.reassembly_bytes += session.receiver.reassembly_bytes;
        }
    }

    pub fn get_channel_backlog(&self, session: SessionId, channel: ChannelId) -> Backlog {
        self.sessions.get(&session).map(|session| session.sender.get_stream_backlog(channel)).unwrap_or_default()
    }

    /// Returns the unacknowledged bytes of the session.
    pub fn get_buffer_usage(&self, session: SessionId) -> BufferUsage {
        let sender = match self.sessions.get(&session) {
            Some(session) => Some(&session.sender),
            None => self.initiators.get(&session).map(|initiator| &initiator.sender),
        };
        sender.map_or_else(BufferUsage::default, |sender| BufferUsage {
            message_bytes: sender.messages.backlog().unacknowledged,
            stream_bytes: sender.stream_backlog.unacknowledged,
        })
    }

    /// Whether bytes written now may travel in the first handshake message, which can be replayed.
    pub fn is_before_first_message(&self, session: SessionId) -> bool {
        self.initiators
            .get(&session)
            .is_some_and(|initiator| matches!(initiator.stage, Stage::AwaitingAddress | Stage::Queued))
    }

    /// While set, the session probes a silent peer, so that a restart or a lost path shows quickly.
    pub fn set_awaiting(&mut self, id: SessionId, is_awaiting: bool) {
        if let Some(session) = self.sessions.get_mut(&id)
            && session.lease.awaiting_since.is_some() != is_awaiting
        {
            session.lease.awaiting_since = is_awaiting.then_some(self.context.now);
            self.schedule(id);
        }
    }

    /// While set, the peer acknowledges promptly, which keeps wormholes small.
    pub fn set_may_give(&mut self, session: SessionId, may_give: bool) {
        self.sessions.entry(session).and_modify(|session| session.may_give = may_give);
    }

    /// Returns when the latest fresh packet arrived.
    pub fn get_last_arrival(&self, session: SessionId) -> Time {
        self.sessions.get(&session).map_or(self.context.now, |session| session.lease.renewed_at)
    }

    pub fn get_round_trip(&self, session: SessionId) -> Duration {
        self.sessions.get(&session).map_or(Duration::ZERO, |session| session.recovery.round_trip.get_smoothed())
    }

    pub fn estimate_peer_time(&self, session: SessionId) -> Time {
        let now = self.context.now;
        self.sessions.get(&session).map_or(now, |session| session.clock.estimate_time(now))
    }

    /// Seals the unacknowledged message bytes before `end` for a third node to deliver, if they are
    /// within `max_wormhole_bytes`. `serial` is the nonce, so it must be unique in the session.
    pub fn seal_wormhole(&mut self, session: SessionId, serial: u64, end: u64) -> Option<Vec<u8>> {
        self.sessions.get_mut(&session)?.seal_wormhole(serial, end, self.context.config.max_wormhole_bytes)
    }

    /// Treats the output of the peer's `seal_wormhole` as one more copy of its message bytes.
    pub fn receive_wormhole(&mut self, id: SessionId, serial: u64, sealed: Vec<u8>) {
        let segment = self.sessions.get(&id).and_then(|session| session.open_wormhole(serial, sealed));
        self.context.inputs.extend(segment.map(|segment| Input::Segment(id, segment)));
    }

    /// Segments are reassembled here, not on arrival, so that the RPC layer has opened the channels
    /// that earlier bytes announce.
    #[inline(never)]
    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        loop {
            if self.context.inputs.is_empty() {
                self.flush_loopback();
            }
            let (id, segment) = match self.context.inputs.pop_front()? {
                Input::Event(event) => return Some(event),
                Input::Segment(id, segment) => (id, segment),
                Input::Close(id, reason) => {
                    self.end_session(id, reason);
                    continue;
                }
            };
            let Some(session) = self.sessions.get_mut(&id) else { continue };
            let may_buffer = self.reassembly_bytes < self.context.config.max_buffered_bytes / 16;
            let (channel, inputs, mut index) = (segment.channel, &mut self.context.inputs, 0);
            self.reassembly_bytes -= session.receiver.reassembly_bytes;
            let is_urgent = session.receiver.receive(segment, may_buffer, |bytes| {
                inputs.insert(index, Input::Event(TransportEvent::Data { session: id, channel, bytes }));
                index += 1;
            });
            self.reassembly_bytes += session.receiver.reassembly_bytes;
            if is_urgent {
                session.request_packet(self.context.now);
                self.schedule(id);
            }
        }
    }

    fn flush_loopback(&mut self) {
        if !self.loopback_messages.is_empty() {
            let bytes = std::mem::take(&mut self.loopback_messages).into();
            self.context.emit(TransportEvent::Data {
                session: SessionId::LOOPBACK,
                channel: ChannelId::MESSAGES,
                bytes,
            });
        }
    }

    fn update_sender(&mut self, session: SessionId) -> Option<&mut Sender> {
        self.schedule(session);
        match self.sessions.get_mut(&session) {
            Some(session) => session.closing.is_none().then_some(&mut session.sender),
            None => self.initiators.get_mut(&session).map(|initiator| &mut initiator.sender),
        }
    }
}
