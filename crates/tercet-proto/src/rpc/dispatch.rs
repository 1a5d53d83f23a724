//! Routes transport events and frames to the tables that they concern.

use super::Endpoint;
use super::frame::Frame;
use crate::transport::{ChannelId, TransportEvent};
use crate::wire::Malformed;
use crate::{ReferenceError, SessionError, SessionId};

/// A frame that no correct peer sends. It ends the session. A frame that names something which no
/// longer exists is not one, since it may have crossed a release.
pub(super) struct Violation(pub &'static str);

impl From<Malformed> for Violation {
    fn from(_: Malformed) -> Self {
        Self("malformed or oversized frame")
    }
}

impl Endpoint {
    /// Returns the end offset of the frame in the message channel.
    pub(super) fn send_frame(&mut self, session: SessionId, frame: &Frame<'_>) -> u64 {
        self.transport.write_message(session, |output| frame.encode_with_prefix(output))
    }

    #[inline(never)]
    pub(super) fn handle_transport_event(&mut self, event: TransportEvent) {
        match event {
            TransportEvent::Initiation(initiation) => {
                let authorization = self.authorize(initiation.initiator(), initiation.credential());
                self.transport.admit_initiation(*initiation, authorization);
            }
            TransportEvent::Established(session, node_id, info) => self.handle_established(session, node_id, info),
            TransportEvent::Refused(session, incarnation) => self.handle_refused_credential(session, incarnation),
            TransportEvent::BacklogReduced(session) => self.schedule_peer(session),
            TransportEvent::Ended { session, error, last_arrival } => {
                self.end_session(session, &ReferenceError::Session(error), last_arrival);
                self.schedule_peer(session);
            }
            TransportEvent::Data { session, channel, bytes } => {
                let result = match channel {
                    ChannelId::MESSAGES => self.handle_message_bytes(session, &bytes),
                    _ => self.handle_stream_data(session, channel, bytes),
                };
                if let Err(Violation(cause)) = result {
                    self.close_session(session, SessionError::ProtocolViolation(cause.to_owned()));
                }
            }
        }
    }

    fn handle_message_bytes(&mut self, session: SessionId, bytes: &[u8]) -> Result<(), Violation> {
        let Some(peer) = self.peers.get_live(session) else { return Ok(()) };
        let mut buffer = std::mem::take(&mut peer.partial_frame);
        let mut input = bytes;
        if !buffer.is_empty() {
            buffer.extend_from_slice(bytes);
            input = &buffer;
        }
        self.schedule_peer(session);
        while let Some(frame) = Frame::decode_with_prefix(&mut input)? {
            self.handle_frame(session, frame)?;
        }
        let is_buffer_unread = !buffer.is_empty() && input.len() == buffer.len();
        self.peers[session].partial_frame = if is_buffer_unread { buffer } else { input.to_vec() };
        Ok(())
    }

    fn handle_frame(&mut self, session: SessionId, frame: Frame<'_>) -> Result<(), Violation> {
        match frame {
            Frame::Lookup { reference, publication, proof } => {
                self.handle_lookup(session, reference, publication, &proof)?
            }
            Frame::Redeem { reference, claims, mac, wormhole } => {
                self.handle_redeem(session, reference, &claims, &mac, wormhole)?
            }
            Frame::Call(call) => self.handle_call(session, call)?,
            Frame::Cancel(call) => self.handle_cancel(session, call),
            Frame::SetTimeout { call, timeout } => self.handle_set_timeout(session, call, timeout),
            Frame::Release { reference, certificates } => self.handle_release(session, reference, certificates),
            Frame::Revoke { revoker, last_expiry } => self.handle_revoke(session, revoker, last_expiry)?,
            Frame::KeepOpen(is_kept_open) => self.peers[session].hosted.is_kept_open = is_kept_open,
            Frame::Confirm { reference, object_number, is_open } => {
                self.handle_confirm(session, reference, object_number, is_open)
            }
            Frame::Break { reference, error, started_count } => {
                self.handle_break(session, reference, error, started_count)
            }
            Frame::Reply { call, resolves_promise, message } => {
                self.handle_reply(session, call, resolves_promise, message)?
            }
            Frame::Failure { call, error } => self.handle_failure(session, call, error),
            Frame::Revoked(revoker) => self.handle_revoked(session, revoker),
            Frame::Resolve { placeholder, descriptor } => self.handle_resolve(session, placeholder, descriptor),
            Frame::StreamEnd { channel, length } => self.handle_stream_end(session, channel, length)?,
            Frame::StreamCredit { channel, limit } => self.handle_stream_credit(session, channel, limit),
            Frame::StreamAbort { channel, error } => {
                self.handle_stream_failure(self.peers[session].streams.incoming.get(&channel).copied(), error);
            }
            Frame::StreamStop { channel, error } => {
                self.handle_stream_failure(self.peers[session].streams.outgoing.get(&channel).copied(), error);
            }
            Frame::StreamTimeout { channel, is_upload, timeout } => {
                self.handle_stream_timeout_frame(session, channel, is_upload, timeout)
            }
            Frame::StreamsRefused { first_channel, count, error } => {
                self.handle_refused_streams(session, first_channel, count, &error);
            }
        }
        Ok(())
    }
}
