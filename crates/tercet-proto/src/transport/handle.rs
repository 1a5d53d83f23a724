//! The interface that the RPC layer uses: the reliable, ordered channels of one session.

use std::time::Duration;

use bytes::Bytes;

use super::loopback::Loopback;
use super::table::{SessionTable, State};
use super::{ChannelId, SessionKey, TransportEvent};
use crate::handshake::Handshakes;
use crate::link::{Backlog, Context, Input, Link, Sender, Status, create_connection_limit_error};
use crate::transfer::{Direction, Transfers};
use crate::{Config, Counters, LimitError, SessionError, SessionId, Time};

/// The unacknowledged bytes of a session.
#[derive(Clone, Copy, Default)]
pub(crate) struct BufferUsage {
    pub message_bytes: usize,
}

/// One session's link, in any state. Operations on a session that has ended do nothing.
pub(crate) struct LinkHandle<'a> {
    pub(super) key: SessionKey,
    pub(super) sessions: &'a mut SessionTable,
    pub(super) context: &'a mut Context,
    pub(super) handshakes: &'a mut Handshakes,
    pub(super) loopback: &'a mut Loopback,
}

impl LinkHandle<'_> {
    pub fn key(&self) -> SessionKey {
        self.key
    }

    pub fn id(&self) -> SessionId {
        self.sessions.id(self.key)
    }

    pub fn now(&self) -> Time {
        self.context.now
    }

    pub fn config(&self) -> &Config {
        &self.context.config
    }

    pub fn counters(&mut self) -> &mut Counters {
        &mut self.context.counters
    }

    /// Whether another handoff may join the handshake.
    pub fn can_join_handshake(&self) -> bool {
        self.handshakes.can_join(self.now(), self.id())
    }

    /// Lets the handshake run for another `handoff_timeout`.
    pub fn extend_handshake(&mut self) {
        self.handshakes.extend(self.now(), self.id());
    }

    /// Whether bytes written now may travel in the first handshake message, which can be replayed.
    pub fn is_before_first_message(&self) -> bool {
        matches!(self.sessions.state(self.key), State::Connecting(_))
            && self.handshakes.is_before_first_message(self.id())
    }

    /// Appends to the message channel and returns its new end offset.
    #[inline]
    pub fn write_message(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> u64 {
        if self.key == SessionKey::LOOPBACK {
            self.loopback.write_message(encode);
            return 0;
        }
        self.update_sender().map_or(0, |sender| sender.write_message(encode))
    }

    /// Sends the session's next datagrams before those of all other sessions.
    pub fn prioritize(&mut self) {
        self.sessions.schedule_first(self.key);
    }

    /// Lets a large message leave in one round trip.
    pub fn skip_slow_start(&mut self) {
        self.sessions.link_mut(self.key).map(Link::skip_slow_start);
    }

    /// Opens a channel whose announcement was just written to the message channel.
    pub fn open_send_channel(&mut self, channel: ChannelId) {
        if let Some(sender) = self.update_sender() {
            sender.open(channel);
        }
    }

    pub fn write_channel(&mut self, channel: ChannelId, bytes: Bytes) {
        if self.key == SessionKey::LOOPBACK {
            self.loopback.write_channel(self.context, channel, bytes);
        } else if let Some(sender) = self.update_sender() {
            sender.write(channel, bytes);
        }
    }

    /// Discards the channel, including bytes that were not delivered.
    pub fn close_send_channel(&mut self, channel: ChannelId) {
        if let Some(sender) = self.update_sender() {
            sender.close(channel);
            self.context.emit(TransportEvent::BacklogReduced(self.key));
        }
    }

    pub fn open_receive_channel(&mut self, channel: ChannelId) {
        if let Some(link) = self.sessions.link_mut(self.key) {
            link.open_receive_channel(channel);
        }
    }

    pub fn close_receive_channel(&mut self, channel: ChannelId) {
        if let Some(link) = self.sessions.schedule(self.key) {
            link.close_receive_channel(self.context, channel);
        }
    }

    /// Asks for a connection for the stream bytes that are about to be written.
    pub fn expect_bulk_data(&mut self) {
        self.sessions.link_mut(self.key).map(Link::expect_bulk_data);
    }

    /// Asks the peer to acknowledge the stream bytes written so far without delay.
    pub fn request_ack(&mut self) {
        if let Some(link) = self.sessions.schedule(self.key) {
            link.request_ack();
        }
    }

    /// Returns the partition's schedulers, unless the session has no link to schedule.
    pub fn transfers(&mut self) -> Option<&mut Transfers> {
        self.link().is_some().then_some(&mut self.context.transfers)
    }

    /// Returns whether a message of `byte_count` bytes may bypass the transfer schedulers of both nodes.
    pub fn admit_message(&mut self, byte_count: usize) -> bool {
        let (now, key) = (self.now(), self.key);
        !self.is_peer_congested()
            && self
                .transfers()
                .is_none_or(|transfers| transfers[Direction::Outgoing].admit_message(now, key, byte_count))
    }

    /// Whether the peer has withdrawn the initial credit of new transfers.
    pub fn is_peer_congested(&self) -> bool {
        self.link().is_some_and(Link::is_peer_congested)
    }

    pub fn channel_backlog(&self, channel: ChannelId) -> Backlog {
        self.sender().map(|sender| sender.channel_backlog(channel)).unwrap_or_default()
    }

    /// Returns the total of all channels other than the message channel.
    pub fn stream_backlog(&self) -> Backlog {
        self.sender().map(Sender::stream_backlog).unwrap_or_default()
    }

    #[inline]
    pub fn buffer_usage(&self) -> BufferUsage {
        self.sender().map_or_else(BufferUsage::default, |sender| BufferUsage {
            message_bytes: sender.messages().backlog().unacknowledged,
        })
    }

    /// While set, the link pings a silent peer, so that a failure shows quickly.
    #[inline]
    pub fn set_awaiting(&mut self, is_awaiting: bool) {
        if self.sessions.link_mut(self.key).is_some_and(|link| link.set_awaiting(self.context.now, is_awaiting)) {
            self.sessions.schedule(self.key);
        }
    }

    /// While set, the peer acknowledges promptly, which keeps wormholes small, and keeps its NAT mapping current.
    #[inline]
    pub fn set_may_give(&mut self, may_give: bool) {
        if let Some(link) = self.sessions.link_mut(self.key) {
            link.set_may_give(may_give);
        }
    }

    /// Records whether the session has no references, calls or streams. Its initiator then closes it before any renewal.
    #[inline]
    pub fn set_unused(&mut self, is_unused: bool) {
        if let Some(link) = self.sessions.link_mut(self.key) {
            link.set_unused(is_unused);
        }
    }

    /// Lets a new session send one initial window beyond the amplification limit, so that its first reply needs no further
    /// round trip. Call it only for a certificate that was just consumed, which no replay can repeat.
    pub fn extend_allowance(&mut self) {
        if let Some(link) = self.sessions.schedule(self.key) {
            link.extend_allowance();
        }
    }

    /// Pings the peer until it answers, or until the session ends.
    pub fn probe(&mut self) {
        if let Some(link) = self.sessions.schedule(self.key) {
            link.start_probe(self.context.now);
        }
    }

    /// Whether the peer has stopped answering pings. Any fresh packet clears it.
    pub fn is_suspect(&self) -> bool {
        self.status().is_suspect
    }

    /// Whether the peer is known to have completed the handshake. Until then, a responder's session may come from a replay,
    /// or from an initiator that has given up.
    pub fn is_confirmed(&self) -> bool {
        self.key == SessionKey::LOOPBACK || self.link().is_some_and(Link::is_confirmed)
    }

    /// Returns since when the link has waited for a connection slot of either node, unless the peer is suspect.
    pub fn slot_wait_start(&self) -> Option<Time> {
        self.status().slot_wait_start
    }

    /// Names the limit of the node for whose slot the link waits.
    pub fn slot_limit_error(&self) -> LimitError {
        create_connection_limit_error(
            self.link().and_then(Link::peer_connection_limit).unwrap_or(self.context.pool.limit()),
        )
    }

    /// Returns when the latest fresh packet arrived.
    pub fn last_arrival(&self) -> Time {
        self.link().map_or(self.now(), Link::last_arrival)
    }

    pub fn min_round_trip(&self) -> Duration {
        self.link().map_or(Duration::ZERO, Link::min_round_trip)
    }

    pub fn round_trip(&self) -> Duration {
        self.link().map_or(Duration::ZERO, Link::round_trip)
    }

    /// Returns when the peer sent its latest packet, in its own clock.
    pub fn latest_peer_time(&self) -> Time {
        self.link().map_or(self.now(), Link::latest_peer_time)
    }

    pub fn estimate_peer_time(&self) -> Time {
        self.link().map_or(self.now(), |link| link.estimate_peer_time(self.now()))
    }

    /// Seals the unacknowledged message bytes before `end` for a third node to deliver, if they are
    /// within `max_wormhole_bytes`. `serial` is the nonce, so it must be unique in the session.
    pub fn seal_wormhole(&self, serial: u64, end: u64) -> Option<Vec<u8>> {
        self.link()?.seal_wormhole(serial, end, self.config().max_wormhole_bytes)
    }

    /// Treats the output of the peer's `seal_wormhole` as one more copy of its message bytes.
    pub fn receive_wormhole(&mut self, serial: u64, mut sealed: Vec<u8>) {
        let link = self.sessions.link_mut(self.key);
        if link.and_then(|link| link.receive_wormhole(self.context, serial, &mut sealed)) == Some(true) {
            self.sessions.schedule(self.key);
        }
    }

    /// Ends the session once its messages are acknowledged, and tells the peer why.
    pub fn close(&mut self, reason: SessionError) {
        if let Some(link) = self.sessions.schedule(self.key) {
            link.start_closing(self.context.now, reason);
        } else if self.sessions.state(self.key).is_live() {
            self.handshakes.remove(self.id(), None);
            self.context.inputs.push_back(Input::Close(self.key, reason));
        }
    }

    fn link(&self) -> Option<&Link> {
        self.sessions.link(self.key)
    }

    fn status(&self) -> Status {
        self.link().map(Link::status).unwrap_or_default()
    }

    #[inline]
    fn sender(&self) -> Option<&Sender> {
        match self.sessions.state(self.key) {
            State::Established(established) => Some(established.link.sender()),
            State::Connecting(pending) => Some(&pending.sender),
            State::Loopback | State::Ended => None,
        }
    }

    #[inline]
    fn update_sender(&mut self) -> Option<&mut Sender> {
        if self.link().is_some() {
            self.sessions.schedule(self.key)?.sender_mut()
        } else {
            self.sessions.pending_mut(self.key).map(|pending| &mut pending.sender)
        }
    }
}
