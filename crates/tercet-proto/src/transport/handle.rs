//! The interface that the RPC layer uses: reliable, ordered channels of one session.
#![allow(dead_code, reason = "the RPC layer is moving to this interface")]

use std::time::Duration;

use bytes::Bytes;
use slotmap::{KeyData, new_key_type};

use super::channels::BufferUsage;
use super::send_channel::Backlog;
use super::{ChannelId, Credential, Transport, TransportEvent};
use crate::{Address, Config, Counters, Limit, LimitError, NodeId, PeerStatistics, SessionError, SessionId, Time};

new_key_type! {
    /// The dense, local index of a session. It stays reserved until `release_session`.
    pub(crate) struct SessionKey;
}

impl SessionKey {
    /// The first key of a slot map.
    pub const LOOPBACK: Self = Self(KeyData::from_ffi(1 << 32 | 1));
}

/// One session's link. Operations on a session that has ended do nothing.
pub(crate) struct LinkHandle<'a> {
    transport: &'a mut Transport,
    key: SessionKey,
    id: SessionId,
}

impl Transport {
    pub fn link(&mut self, key: SessionKey) -> LinkHandle<'_> {
        LinkHandle { id: self.ids[key], key, transport: self }
    }

    pub fn find_session(&self, id: SessionId) -> Option<SessionKey> {
        self.keys.get(&id).copied()
    }

    pub fn release_session(&mut self, key: SessionKey) {
        self.ids.remove(key).map(|id| self.keys.remove(&id));
    }

    pub fn start_session(&mut self, host: NodeId, addresses: &[Address], credential: Credential) -> SessionKey {
        let id = self.connect(host, addresses, credential);
        self.register_session(id)
    }

    pub fn peer_statistics(&self, key: SessionKey, node_id: NodeId) -> Option<PeerStatistics> {
        self.get_peer_statistics(self.ids[key], node_id)
    }

    pub fn prefetch_datagram(&self, datagram: &[u8]) -> Option<SessionKey> {
        self.find_session(super::peek_session(datagram).inspect(|&id| self.prefetch_session(id))?)
    }

    pub(super) fn register_session(&mut self, id: SessionId) -> SessionKey {
        *self.keys.entry(id).or_insert_with(|| self.ids.insert(id))
    }

    pub fn poll_keyed_event(&mut self) -> Option<TransportEvent<SessionKey>> {
        loop {
            let event = self.poll_event()?;
            if let Some(event) = self.convert_event(event) {
                return Some(event);
            }
        }
    }

    fn convert_event(&mut self, event: TransportEvent) -> Option<TransportEvent<SessionKey>> {
        use TransportEvent::*;
        Some(match event {
            Initiation(initiation) => Initiation(initiation),
            Established(id, node_id, info) => Established(self.register_session(id), node_id, info),
            Refused(id, incarnation) => Refused(self.find_session(id)?, incarnation),
            Data { session, channel, bytes } => Data { session: self.find_session(session)?, channel, bytes },
            BacklogReduced(id) => BacklogReduced(self.find_session(id)?),
            Ended { session, error, last_arrival } => {
                Ended { session: self.find_session(session)?, error, last_arrival }
            }
        })
    }
}

impl LinkHandle<'_> {
    pub fn key(&self) -> SessionKey {
        self.key
    }
    pub fn id(&self) -> SessionId {
        self.id
    }
    pub fn now(&self) -> Time {
        self.transport.context.now
    }
    pub fn config(&self) -> &Config {
        &self.transport.context.config
    }
    pub fn counters(&mut self) -> &mut Counters {
        &mut self.transport.context.counters
    }
    pub fn can_join_handshake(&self) -> bool {
        self.transport.can_join_handshake(self.id)
    }
    pub fn extend_handshake(&mut self) {
        self.transport.extend_handshake(self.id)
    }
    pub fn write_message(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> u64 {
        self.transport.write_message(self.id, encode)
    }
    pub fn acknowledged_message_offset(&self) -> u64 {
        self.transport.sessions.get(&self.id).map_or(0, |session| session.sender.messages.acknowledged)
    }
    pub fn prioritize(&mut self) {
        self.transport.prioritize_session(self.id)
    }
    pub fn open_send_channel(&mut self, channel: ChannelId) {
        self.transport.open_send_channel(self.id, channel, Duration::from_secs(3))
    }
    pub fn write_channel(&mut self, channel: ChannelId, bytes: Bytes) {
        self.transport.write_channel(self.id, channel, bytes)
    }
    pub fn close_send_channel(&mut self, channel: ChannelId) {
        self.transport.close_send_channel(self.id, channel)
    }
    pub fn open_receive_channel(&mut self, channel: ChannelId) {
        self.transport.open_receive_channel(self.id, channel)
    }
    pub fn close_receive_channel(&mut self, channel: ChannelId) {
        self.transport.close_receive_channel(self.id, channel)
    }
    pub fn channel_backlog(&self, channel: ChannelId) -> Backlog {
        self.transport.get_channel_backlog(self.id, channel)
    }
    pub fn stream_backlog(&self) -> Backlog {
        self.transport.sessions.get(&self.id).map(|session| session.sender.stream_backlog).unwrap_or_default()
    }
    pub fn request_ack(&mut self) {}
    pub fn finish_send_channel(&mut self, _: ChannelId) {}
    pub fn buffer_usage(&self) -> BufferUsage {
        self.transport.get_buffer_usage(self.id)
    }
    pub fn set_awaiting(&mut self, is_awaiting: bool) {
        self.transport.set_awaiting(self.id, is_awaiting)
    }
    pub fn set_may_give(&mut self, may_give: bool) {
        self.transport.set_may_give(self.id, may_give)
    }
    pub fn is_before_first_message(&self) -> bool {
        self.transport.is_before_first_message(self.id)
    }
    pub fn last_arrival(&self) -> Time {
        self.transport.get_last_arrival(self.id)
    }
    pub fn round_trip(&self) -> Duration {
        self.transport.get_round_trip(self.id)
    }
    pub fn estimate_peer_time(&self) -> Time {
        self.transport.estimate_peer_time(self.id)
    }
    pub fn seal_wormhole(&mut self, serial: u64, end: u64) -> Option<Vec<u8>> {
        self.transport.seal_wormhole(self.id, serial, end)
    }
    pub fn receive_wormhole(&mut self, serial: u64, sealed: Vec<u8>) {
        self.transport.receive_wormhole(self.id, serial, sealed)
    }
    pub fn close(&mut self, reason: SessionError) {
        self.transport.close_session(self.id, reason)
    }
    pub fn probe(&mut self) {
        if let Some(session) = self.transport.sessions.get_mut(&self.id) {
            session.lease.handle_stall(Duration::ZERO);
            self.transport.schedule(self.id);
        }
    }
    pub fn is_suspect(&self) -> bool {
        self.transport.sessions.get(&self.id).is_some_and(|session| {
            session.lease.unanswered_ping_count > 1 && self.now() - session.lease.renewed_at > Duration::from_secs(2)
        })
    }
    pub fn slot_wait_start(&self) -> Option<Time> {
        None
    }
    pub fn slot_limit_error(&self) -> LimitError {
        let maximum = self.config().max_connections;
        LimitError { limit: Limit::Connections, requested: maximum + 1, maximum }
    }
    pub fn has_connection(&self) -> bool {
        self.transport.sessions.get(&self.id).is_some_and(|session| session.connection.is_validated())
    }
}
