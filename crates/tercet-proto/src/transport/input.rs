//! Authenticates incoming packets and routes them to handshakes and sessions.

use std::net::SocketAddr;

use bytes::Bytes;

use super::Transport;
use super::packet::{Header, PROTOCOL_VERSION, SealedHeader, Source};
use super::path::ConnectionState;
use super::record::{ReceivedPacket, RecordReader};
use crate::crypto::TAG_BYTES;
use crate::prefetch::prefetch_value;
use crate::wire::{Malformed, Wire};
use crate::{ConnectionId, Paths, SessionError, SessionId};

/// The size of a sealed packet beyond its plaintext, at least.
const SEALED_OVERHEAD_BYTES: usize = 11 + TAG_BYTES;

impl Transport {
    pub fn prefetch_session(&self, id: SessionId) {
        self.sessions.get(&id).map(Box::as_ref).map(prefetch_value);
    }

    pub fn prefetch_buffers(&self, id: SessionId) {
        let Some(session) = self.sessions.get(&id) else { return };
        for keys in [&session.receive_keys, &session.send_keys] {
            keys.current.as_deref().map(prefetch_value);
        }
        session.sender.messages.prefetch_tail();
    }

    #[allow(dead_code)]
    pub fn handle_datagram_at(&mut self, address: SocketAddr, _: Option<std::net::IpAddr>, datagram: &mut [u8]) {
        self.handle_datagram(address, datagram);
    }

    #[allow(dead_code)]
    pub fn handle_datagram_error(&mut self, _: SocketAddr, _: super::io::DatagramError) {}

    #[allow(dead_code)]
    pub fn handle_dial_refused(&mut self, id: ConnectionId) {
        self.handle_disconnected(id);
    }

    #[allow(dead_code)]
    pub fn handle_descriptor_shortage(&mut self) {}

    pub fn handle_datagram(&mut self, address: SocketAddr, datagram: &mut [u8]) {
        self.context.counters.bytes_received += datagram.len() as u64;
        let source = Source { address: crate::address::canonicalize(address), connection: None };
        let is_valid = self.context.config.paths == Paths::Auto && self.handle_packet(source, datagram).is_ok();
        self.has_received_datagram |= is_valid;
        self.context.counters.packets_dropped += u64::from(!is_valid);
    }

    /// Handles the next packet in `reader`, and returns whether there may be another.
    pub fn handle_record(&mut self, id: ConnectionId, reader: &mut RecordReader) -> bool {
        let Some(connection) = self.pool.connections.get_mut(&id) else { return false };
        connection.active_at = self.context.now;
        let source = Source { address: connection.address, connection: Some(id) };
        if let Some(session) = connection.session.and_then(|session| self.sessions.get(&session)) {
            reader.key = session.receive_keys.current.clone().or(reader.key.take());
        }
        let Some(packet) = reader.pop_packet().transpose() else { return false };
        let length = packet.as_ref().map_or(0, |packet| match packet {
            ReceivedPacket::Encoded(packet) => packet.len(),
            ReceivedPacket::Plaintext(_, plaintext) => plaintext.len() + SEALED_OVERHEAD_BYTES,
        }) as u64;
        self.context.counters.bytes_received += length;
        connection.byte_count += length;
        let result = packet.and_then(|packet| match packet {
            ReceivedPacket::Encoded(mut packet) => self.handle_packet(source, &mut packet),
            ReceivedPacket::Plaintext(header, plaintext) => {
                self.handle_plaintext(source, header, &plaintext, Some(&plaintext))
            }
        });
        if result.is_err() {
            self.context.counters.packets_dropped += 1;
            self.abort_connection(id);
        }
        result.is_ok()
    }

    pub(super) fn handle_packet(&mut self, source: Source, packet: &mut [u8]) -> Result<(), Malformed> {
        let mut body = &*packet;
        let header = Header::decode(&mut body)?;
        let header_length = packet.len() - body.len();
        match header {
            Header::Sealed(header) => return self.handle_sealed(source, header, packet, header_length),
            Header::Initiation { version: PROTOCOL_VERSION, session } => {
                return self.handle_initiation(source, session, packet, body);
            }
            Header::Initiation { session, .. } => {
                self.context.counters.packets_dropped += 1;
                let mismatch = Header::VersionMismatch { version: PROTOCOL_VERSION, session };
                self.send_final_packet(source, mismatch.encode_to_vec());
            }
            Header::Response { session, .. } => {
                let is_queued = self.handle_response(source, session, packet)?;
                if !is_queued && let Ok(Header::Sealed(header)) = Header::decode(&mut body) {
                    let sealed_header_length = packet.len() - header_length - body.len();
                    return self.handle_sealed(source, header, &mut packet[header_length..], sealed_header_length);
                }
            }
            Header::Retry { session, delay, tag } => return self.handle_retry(session, delay, tag),
            Header::VersionMismatch { version, session } => return self.handle_version_mismatch(session, version),
            Header::Reset { token } => {
                let session = *self.reset_tokens.get(&token).ok_or(Malformed)?;
                self.end_session(session, SessionError::Reset);
            }
        }
        Ok(())
    }

    fn handle_sealed(
        &mut self,
        source: Source,
        header: SealedHeader,
        packet: &mut [u8],
        header_length: usize,
    ) -> Result<(), Malformed> {
        if let Some(session) = self.sessions.get_mut(&header.session) {
            let plaintext = session.receive_keys.open(header.number, packet, header_length).ok_or(Malformed)?;
            return self.handle_plaintext(source, header, plaintext, None);
        }
        // The token of a session in its handshake must stay secret, and a reset must not amplify.
        if self.initiators.contains_key(&header.session) || packet.len() < SEALED_OVERHEAD_BYTES {
            return Err(Malformed);
        }
        self.context.counters.packets_dropped += 1;
        let token = self.context.compute_reset_token(header.session);
        self.send_final_packet(source, Header::Reset { token }.encode_to_vec());
        Ok(())
    }

    fn handle_plaintext(
        &mut self,
        source: Source,
        header: SealedHeader,
        plaintext: &[u8],
        buffer: Option<&Bytes>,
    ) -> Result<(), Malformed> {
        let id = header.session;
        // A reader opens packets with the key of its connection's session, so no other session may use it.
        let owner = source.connection.and_then(|connection| self.pool.connections.get(&connection)?.session);
        if header.path != source.path() || owner.is_some_and(|owner| owner != id) {
            return Err(Malformed);
        }
        let session = self.sessions.get_mut(&id).ok_or(Malformed)?;
        let is_fresh =
            session.record_packet(&mut self.context, source, header, plaintext.len() + SEALED_OVERHEAD_BYTES);
        let result = session.handle_frames(&mut self.context, header.path, is_fresh, plaintext, buffer);
        match source.connection {
            Some(connection) if session.connection.state == ConnectionState::Validated(connection) => {
                session.connection.is_ping_unanswered &= !is_fresh;
            }
            Some(connection) if is_fresh => self.attach_connection(connection, id),
            _ => {}
        }
        match result {
            Ok(None) => self.schedule(id),
            Ok(Some(reason)) => self.context.inputs.push_back(super::Input::Close(id, reason)),
            Err(Malformed) => self.end_session(id, SessionError::ProtocolViolation("malformed packet".into())),
        }
        Ok(())
    }
}
