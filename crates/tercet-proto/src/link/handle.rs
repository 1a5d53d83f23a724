//! The interface that the RPC layer uses: the reliable, ordered channels of one session.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::poll_queue::Priority;
use super::{Link, LinkEvent, PeerStatus, Reachability, Sender, Transport};
use crate::handshake::Initiator;
use crate::io::SessionKey;
use crate::packet::{ChannelId, Segment};
use crate::timers::{INITIAL_TIMEOUT, PROBE_INTERVAL};
use crate::transfer::{Direction, Transfers};
use crate::wire::Wire;
use crate::{Config, Counters, Features, SessionError, SessionId, Time};

/// Each direction of a session numbers its own channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ChannelKey {
    Send(ChannelId),
    Recv(ChannelId),
}

/// One session's link, in any state.
pub(crate) struct SessionLink {
    id: SessionId,
    pub(super) state: State,
    /// Present while the link is in `Transport::scheduled`.
    pub(super) priority: Option<Priority>,
    /// The features that both nodes are known to offer.
    pub(super) features: Features,
}

pub(super) enum State {
    /// The session is new, has ended, or is the loopback session.
    Absent,
    /// The sender holds what is written during the handshake.
    Connecting(Box<(Initiator, Sender)>),
    Established(Box<Link>),
}

impl SessionLink {
    pub fn new(id: SessionId) -> Self {
        Self { id, state: State::Absent, priority: None, features: Features::empty() }
    }

    /// The caller must drain [`LinkHandle::poll_event`] before it activates another link.
    #[inline]
    pub fn activate<'a>(&'a mut self, key: SessionKey, transport: &'a mut Transport) -> LinkHandle<'a> {
        LinkHandle { key, link: self, transport }
    }

    pub fn id(&self) -> SessionId {
        self.id
    }

    /// Like [`LinkHandle::get_features`], but empty for the loopback session.
    pub fn get_agreed_features(&self) -> Features {
        self.features
    }

    pub fn is_absent(&self) -> bool {
        matches!(self.state, State::Absent)
    }

    /// Returns the link if it is established.
    #[inline]
    pub fn get(&self) -> Option<&Link> {
        if let State::Established(link) = &self.state { Some(link) } else { None }
    }

    /// Whether the peer has stopped answering pings. Any fresh packet clears it.
    pub fn is_suspect(&self) -> bool {
        self.get().is_some_and(|link| link.liveness.is_suspect())
    }

    /// Whether the peer is suspect, or acknowledges no call although its own packets arrive. The application sees this.
    #[inline]
    pub fn is_suspect_host(&self) -> bool {
        self.get().is_some_and(|link| link.liveness.is_suspect() || link.is_unanswered)
    }

    /// Whether the peer is suspect and its port has been reported closed, so that its process has probably ended.
    pub fn is_peer_port_closed(&self, transport: &Transport) -> bool {
        self.is_suspect() && self.get().is_some_and(|link| link.is_port_closed(transport))
    }

    /// Returns the offsets of the message channel's unacknowledged bytes.
    #[inline]
    pub fn get_unacknowledged_messages(&self) -> Range<u64> {
        self.sender().map_or(0..0, |sender| sender.messages.acknowledged()..sender.messages.end())
    }

    #[inline]
    pub fn sender(&self) -> Option<&Sender> {
        match &self.state {
            State::Established(link) => Some(&link.sender),
            State::Connecting(pending) => Some(&pending.1),
            State::Absent => None,
        }
    }
}

/// A session's link together with its partition's transport. Operations on a session that has ended do nothing.
#[derive(derive_more::Deref)]
pub(crate) struct LinkHandle<'a> {
    pub(super) key: SessionKey,
    #[deref(forward)]
    pub(super) link: &'a mut SessionLink,
    pub(super) transport: &'a mut Transport,
}

impl LinkHandle<'_> {
    pub fn key(&self) -> SessionKey {
        self.key
    }

    pub fn now(&self) -> Time {
        self.transport.now
    }

    pub fn config(&self) -> &Config {
        &self.transport.config
    }

    /// Returns the features that a frame written now may use. The set can grow once, when the handshake completes.
    pub fn get_features(&self) -> Features {
        if self.key == SessionKey::LOOPBACK { self.config().get_features() } else { self.link.features }
    }

    pub fn counters(&mut self) -> &mut Counters {
        &mut self.transport.counters
    }

    pub fn add_jitter(&mut self, duration: Duration) -> Duration {
        crate::timers::Jitter::add_jitter(&mut self.transport.rng, duration)
    }

    pub fn draw_delay(&mut self, max_delay: Duration) -> Duration {
        crate::timers::Jitter::draw_delay(&mut self.transport.rng, max_delay)
    }

    /// Lets the handshake run for another `handoff_timeout`.
    pub fn extend_handshake(&mut self) {
        if let State::Connecting(pending) = &mut self.link.state {
            pending.0.deadline = self.transport.now + self.transport.config.handoff_timeout;
        }
    }

    /// Whether bytes written now may travel in the first handshake message, which can be replayed.
    pub fn is_before_first_message(&self) -> bool {
        matches!(&self.link.state, State::Connecting(pending) if pending.0.is_before_first_message())
    }

    /// Appends to the message channel and returns its new end offset.
    #[inline]
    pub fn write_message(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> u64 {
        if self.key == SessionKey::LOOPBACK {
            encode(&mut self.transport.loopback_messages);
            return 0;
        }
        self.update_sender().map_or(0, |sender| sender.messages.write_with(encode))
    }

    /// Sends the session's next datagrams before the requests of other sessions.
    pub fn prioritize(&mut self) {
        self.transport.scheduled.push_gift(self.key);
    }

    /// Lets a large message leave in one round trip.
    pub fn skip_slow_start(&mut self) {
        if let Some((link, _)) = self.get_mut() {
            link.recovery.skip_slow_start();
        }
    }

    /// Opens a channel whose announcement was just written to, or read from, the message channel.
    pub fn open_channel(&mut self, key: ChannelKey) {
        _ = match key {
            ChannelKey::Send(channel) => self.update_sender().map(|sender| sender.open(channel)),
            ChannelKey::Recv(channel) => self.get_mut().map(|(link, _)| link.receiver.open(channel)),
        };
    }

    /// Counts the channel's bytes in flight as delivered. Its receiver closes it instead of acknowledging the last ones.
    pub fn record_completion(&mut self, channel: ChannelId) {
        let Some((link, transport)) = self.get_mut() else { return };
        let byte_count = link.sender.record_completion(channel);
        transport.transfers[Direction::Outgoing].record_delivery(transport.now, link.key, byte_count);
    }

    /// Discards the channel, including bytes that were not delivered.
    pub fn close_channel(&mut self, key: ChannelKey) {
        let Some((link, transport)) = self.schedule() else { return };
        match key {
            ChannelKey::Send(channel) => link.sender.close(channel),
            ChannelKey::Recv(channel) => transport.reassembly_bytes -= link.receiver.close(channel),
        }
    }

    pub fn write_channel(&mut self, channel: ChannelId, bytes: Bytes) {
        if self.key == SessionKey::LOOPBACK {
            // The bytes follow the messages that announce their channel.
            let messages = self.transport.take_loopback_messages();
            self.transport.loopback_data.extend(messages.into_iter().chain([(channel, bytes)]));
        } else if let Some(sender) = self.update_sender() {
            sender.write(channel, bytes);
        }
    }

    /// Returns the partition's schedulers, unless the session has no link to schedule.
    pub fn transfers(&mut self) -> Option<&mut Transfers> {
        self.get().is_some().then_some(&mut self.transport.transfers)
    }

    /// Returns whether a message of `byte_count` bytes may bypass the transfer schedulers of both nodes.
    pub fn admit_message(&mut self, byte_count: usize) -> bool {
        let Some((link, transport)) = self.get_mut() else { return true };
        let scheduler = &mut transport.transfers[Direction::Outgoing];
        !link.is_peer_congested && scheduler.admit_message(transport.now, link.key, byte_count)
    }

    /// Whether stream bytes leave on a connection.
    pub fn has_bulk_connection(&self) -> bool {
        self.get().is_some_and(Link::sends_bulk_on_connection)
    }

    /// Whether the peer has withdrawn the initial credit of new transfers.
    pub fn is_peer_congested(&self) -> bool {
        self.get().is_some_and(|link| link.is_peer_congested)
    }

    /// Whether the peer is suspect, or has acknowledged nothing for seconds.
    pub fn is_unresponsive(&self) -> bool {
        self.get().is_some_and(|link| link.compute_status(self.now()) != PeerStatus::Responsive)
    }

    /// Whether the peer has acknowledged no message for `PROBE_INTERVAL` and two round trips, without a deferral.
    #[inline]
    pub fn has_overdue_messages(&self) -> bool {
        let link = self.get().filter(|link| !link.recovery.is_ack_deferred);
        link.and_then(Link::unacknowledged_since)
            .is_some_and(|since| self.now() - since >= PROBE_INTERVAL + 2 * self.round_trip())
    }

    /// Whether no packet has arrived for `INITIAL_TIMEOUT` and two round trips, although an acknowledgement was due.
    #[inline]
    pub fn is_acknowledgement_missing(&self) -> bool {
        let since = self.get().filter(|link| !link.recovery.is_ack_deferred).and_then(Link::unacknowledged_since);
        since
            .is_some_and(|since| self.now() - since.max(self.last_arrival()) >= INITIAL_TIMEOUT + 2 * self.round_trip())
    }

    /// Counts the unacknowledged bytes of the message channel.
    #[inline]
    pub fn count_message_bytes(&self) -> usize {
        self.sender().map_or(0, |sender| sender.messages.backlog().unacknowledged)
    }

    /// While set, the link pings a silent peer, so that a failure shows quickly.
    #[inline]
    pub fn set_awaiting(&mut self, is_awaiting: bool) {
        if let Some((link, transport)) = self.get_mut()
            && link.liveness.set_awaiting(transport, is_awaiting)
        {
            link.acks.record_awaiting(transport.now, link.liveness.last_arrival, is_awaiting);
            self.schedule();
        }
    }

    /// While set, the peer acknowledges promptly, which keeps wormholes small, and keeps its NAT mapping current.
    #[inline]
    pub fn set_may_give(&mut self, may_give: bool) {
        if let Some((link, transport)) = self.get_mut() {
            link.may_give = may_give;
            if may_give && link.reachability == Reachability::Named {
                link.reachability = Reachability::Unverified;
                transport.emit(LinkEvent::NameNeeded);
            }
        }
    }

    /// Records whether the session has no references, calls or streams. Its initiator then closes it before any renewal.
    #[inline]
    pub fn set_unused(&mut self, is_unused: bool) {
        if let Some((link, _)) = self.get_mut() {
            link.liveness.is_unused = is_unused && link.is_initiator;
        }
    }

    /// Lets a new session send one initial window beyond the amplification limit, so that its first reply needs no further
    /// round trip. Call it only for a certificate that was just consumed, which no replay can repeat.
    pub fn extend_allowance(&mut self) {
        if let Some((link, _)) = self.schedule().filter(|(link, _)| !link.is_confirmed()) {
            link.datagram.extend_allowance();
        }
    }

    /// Pings the peer until it answers, or until the session ends.
    pub fn probe(&mut self) {
        if let Some((link, transport)) = self.schedule() {
            link.liveness.start_probe(transport.now);
        }
    }

    /// Makes the peer acknowledge the next packet at once.
    pub fn request_ping(&mut self) {
        match self.schedule() {
            Some((link, _)) if !link.uses_datagrams() => link.connection.activity_mut().is_ping_due = true,
            Some((link, _)) => link.request_ping(),
            None => {}
        }
    }

    /// Whether the peer is known to have completed the handshake. Until then, a responder's session may come from a replay,
    /// or from an initiator that has given up.
    pub fn is_confirmed(&self) -> bool {
        self.key == SessionKey::LOOPBACK || self.get().is_some_and(Link::is_confirmed)
    }

    /// Returns when the latest fresh packet arrived.
    pub fn last_arrival(&self) -> Time {
        self.get().map_or(self.now(), Link::last_arrival)
    }

    pub fn lease_duration(&self) -> Duration {
        self.get().map_or(self.config().lease_duration, |link| link.liveness.lease_duration())
    }

    pub fn min_round_trip(&self) -> Duration {
        self.get().map_or(Duration::ZERO, Link::min_round_trip)
    }

    pub fn round_trip(&self) -> Duration {
        self.get().map_or(Duration::ZERO, Link::round_trip)
    }

    /// Returns when the peer sent its latest packet, in its own clock.
    pub fn latest_peer_time(&self) -> Time {
        self.get().map_or(self.now(), |link| link.clock.latest_sample)
    }

    pub fn estimate_peer_time(&self) -> Time {
        self.get().map_or(self.now(), |link| link.clock.estimate_time(self.now()))
    }

    /// Seals the unacknowledged message bytes before `end` for a third node to deliver, if they are
    /// within `max_bytes`. `serial` is the nonce, so it must be unique in the session.
    pub fn seal_wormhole(&self, serial: u64, end: u64, max_bytes: usize) -> Option<Vec<u8>> {
        let link = self.get()?;
        let mut offset = link.sender.messages.acknowledged();
        if end <= offset || end - offset > max_bytes as u64 {
            return None;
        }
        let mut plaintext = offset.encode_to_vec();
        while offset < end {
            let bytes = link.sender.messages.read(offset, (end - offset) as usize);
            plaintext.extend_from_slice(bytes);
            offset += bytes.len() as u64;
        }
        Some(link.cipher.send_keys.seal_wormhole(serial, &plaintext))
    }

    /// Treats the output of the peer's `seal_wormhole` as one more copy of its message bytes. Returns `None` if it adds none.
    pub fn receive_wormhole(&mut self, serial: u64, mut sealed: Vec<u8>) -> Option<()> {
        let (link, transport) = self.get_mut()?;
        let mut plaintext = link.cipher.receive_keys.open_wormhole(serial, &mut sealed)?;
        let offset = u64::decode(&mut plaintext).ok()?;
        // A duplicate would cost an acknowledgement packet.
        let duplicate_count = link.receiver.message_offset.saturating_sub(offset);
        let new_bytes = plaintext.get(usize::try_from(duplicate_count).ok()?..).filter(|bytes| !bytes.is_empty())?;
        let (offset, bytes) = (offset + duplicate_count, Bytes::copy_from_slice(new_bytes));
        if link.receive_segment(transport, Segment { channel: ChannelId::MESSAGES, offset, bytes }) {
            self.schedule();
        }
        Some(())
    }

    /// Ends the link once its messages are acknowledged, and tells the peer why.
    pub fn close(&mut self, reason: SessionError) {
        let Some((link, transport)) = self.schedule() else { return self.release() };
        link.closing.get_or_insert(Box::new((reason, transport.now + PROBE_INTERVAL)));
        // The answer to a ping carries the acknowledgement, for which the close would otherwise wait `MAX_ACK_DELAY`.
        let backlog = link.sender.messages.backlog();
        if backlog.unacknowledged > backlog.on_connection() {
            link.request_ping();
        }
        self.request_deferred_ack();
    }

    /// Ends a closing link once it has sent what it can, without their acknowledgement.
    pub fn skip_flush(&mut self) {
        if let Some((link, transport)) = self.schedule() {
            link.closing.iter_mut().for_each(|closing| closing.1 = transport.now);
        }
    }

    /// Sends a pending acknowledgement without waiting for data to carry it.
    pub fn expedite_acknowledgement(&mut self) {
        if self.get().is_some_and(|link| link.acks.deadline.is_some())
            && let Some((link, transport)) = self.schedule()
        {
            link.acks.deadline = Some(transport.now);
        }
    }

    /// Asks for an acknowledgement of messages that the peer may otherwise keep for its next packet.
    pub fn request_deferred_ack(&mut self) {
        if let Some((link, _)) = self.schedule()
            && link.recovery.is_ack_deferred
            && link.sender.messages.backlog().in_datagrams > 0
        {
            link.datagram.is_ping_due = true;
        }
    }

    pub fn is_peer_port_closed(&self) -> bool {
        self.link.is_peer_port_closed(self.transport)
    }

    /// Returns the established link for a change, after which it is polled.
    #[inline]
    pub fn schedule(&mut self) -> Option<(&mut Link, &mut Transport)> {
        let has_pending_ack = self.get().is_some_and(|link| link.acks.is_awaited(self.transport.now));
        self.schedule_with_priority(if has_pending_ack { Priority::Response } else { Priority::Request })
    }

    #[inline]
    pub(super) fn schedule_with_priority(&mut self, priority: Priority) -> Option<(&mut Link, &mut Transport)> {
        if !self.is_absent() && self.link.priority < Some(priority) {
            self.link.priority = Some(priority);
            self.transport.scheduled.push(self.key, priority);
        }
        self.get_mut()
    }

    /// Returns the established link for a change that makes no packet or timer due.
    #[inline]
    pub fn get_mut(&mut self) -> Option<(&mut Link, &mut Transport)> {
        let State::Established(link) = &mut self.link.state else { return None };
        Some((link, self.transport))
    }

    /// Returns `None` once the session is closing.
    #[inline]
    pub fn update_sender(&mut self) -> Option<&mut Sender> {
        match self.link.state {
            State::Connecting(ref mut pending) => Some(&mut pending.1),
            _ => self.schedule().filter(|(link, _)| link.closing.is_none()).map(|(link, _)| &mut link.sender),
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn keep_an_established_link_in_a_small_allocation_class() {
        assert!(size_of::<super::Link>() <= 664, "{}", size_of::<super::Link>());
    }
}
