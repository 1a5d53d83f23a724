//! Handles the frames of an authenticated packet.

use bytes::Bytes;

use super::Session;
use crate::config::{KIB, MIB};
use crate::transport::packet::{
    Ack, ChannelId, Frame, PathKind, SealedHeader, Segment, SegmentHeader, Source, Timestamp,
};
use crate::transport::pool::AcceptState;
use crate::transport::recovery::MAX_ACK_DELAY;
use crate::transport::{Context, Input, TransportEvent};
use crate::wire::{Malformed, Wire};
use crate::{SessionError, Time};

/// A smaller segment is copied, so that it does not keep a whole read buffer alive.
const MIN_SHARED_BYTES: usize = 16 * KIB;
/// Unacknowledged bytes that end the acknowledgement delay.
const DATAGRAM_ACK_BYTES: usize = 2 * KIB;
/// Twice the usual interval of stream credits, so that those carry the acknowledgements.
const CONNECTION_ACK_BYTES: usize = 2 * MIB;
/// The stream bytes that each failed dial earns while the pool is full.
const OVERFLOW_QUOTA_BYTES: u32 = 32 * KIB as u32;

impl Session {
    /// Returns whether the packet is newer than all earlier ones on its kind of path. Frames are
    /// idempotent, but only a fresh packet renews the lease or changes a path.
    pub fn record_packet(
        &mut self,
        context: &mut Context,
        source: Source,
        header: SealedHeader,
        length: usize,
    ) -> bool {
        self.bytes_received += length as u64;
        let fresh_number = &mut self.fresh_packet_numbers[header.path as usize];
        if header.number < *fresh_number || header.number == u64::MAX {
            return false;
        }
        *fresh_number = header.number + 1;
        self.lease.renew(context.now);
        self.remote_address = source.address;
        let is_first = self.response.take().is_some();
        match header.path {
            PathKind::Connection => self.datagram.is_blocked |= self.datagram.address.is_none(),
            PathKind::Datagram if self.is_initiator => {}
            // The initiator can seal a packet only if the response reached this address.
            PathKind::Datagram if is_first && self.datagram.address == Some(source.address) => {
                self.datagram.allowance = None;
            }
            PathKind::Datagram => self.datagram.record_arrival(context, source.address, length),
        }
        true
    }

    /// Returns the peer's reason if it closed the session. `buffer`, if present, holds `plaintext`.
    pub fn handle_frames(
        &mut self,
        context: &mut Context,
        path: PathKind,
        is_fresh: bool,
        mut plaintext: &[u8],
        buffer: Option<&Bytes>,
    ) -> Result<Option<SessionError>, Malformed> {
        let (now, timestamp) = (context.now, Timestamp::decode(&mut plaintext)?);
        if is_fresh {
            // Only the latest packet can defer acknowledgements.
            self.control.ack_at = self.control.ack_at.map(|deadline| deadline.min(now + MAX_ACK_DELAY));
            self.clock.add_sample(now, timestamp.sent_at);
            if let Some(echo) = timestamp.echo {
                self.recovery.round_trip.add_sample(now - echo);
                context.round_trip.add_sample(now - echo);
            }
        }
        while !plaintext.is_empty() {
            match Frame::decode(&mut plaintext)? {
                Frame::Padding => break,
                Frame::Data(SegmentHeader { channel, offset, length }) => {
                    let data = plaintext.split_off(..length).ok_or(Malformed)?;
                    let bytes = match buffer {
                        Some(buffer) if length >= MIN_SHARED_BYTES => buffer.slice_ref(data),
                        _ => Bytes::copy_from_slice(data),
                    };
                    self.schedule_ack(now, path, length);
                    self.control.is_peer_timer_running =
                        is_fresh && path == PathKind::Datagram && channel == ChannelId::MESSAGES;
                    context.inputs.push_back(Input::Segment(self.id, Segment { channel, offset, bytes }));
                }
                Frame::Ack(ack) => self.handle_ack(context, path, &ack),
                Frame::Close(error) => return Ok(Some(error)),
                _ if !is_fresh => {}
                Frame::Ping(_) if path == PathKind::Connection => self.connection.is_packet_due = true,
                Frame::Ping(token) => {
                    self.control.pong = Some(token);
                    (self.control.is_reply_requested, self.control.replies_on_connection) = (true, false);
                }
                Frame::Pong(token) => {
                    self.datagram.handle_pong(token);
                    self.lease.record_pong();
                }
                Frame::DeferAck => self.handle_defer_ack(context),
                Frame::DialRequest => self.handle_dial_request(),
                Frame::DialFailed => self.handle_dial_failure(context),
            }
        }
        Ok(None)
    }

    fn schedule_ack(&mut self, now: Time, path: PathKind, length: usize) {
        let control = &mut self.control;
        control.replies_on_connection = path == PathKind::Connection;
        control.unacknowledged_bytes = control.unacknowledged_bytes.saturating_add(length as u32);
        let threshold = if control.replies_on_connection { CONNECTION_ACK_BYTES } else { DATAGRAM_ACK_BYTES };
        let deadline = if control.unacknowledged_bytes as usize >= threshold { now } else { now + MAX_ACK_DELAY };
        control.ack_at = Some(control.ack_at.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    fn handle_ack(&mut self, context: &mut Context, path: PathKind, ack: &Ack) {
        let before = self.sender.backlog();
        let is_loss = self.sender.update(ack.channel, |channel| channel.acknowledge(ack.offset, ack.gap));
        let after = self.sender.backlog();
        if after.in_datagrams < before.in_datagrams {
            self.recovery.handle_ack(before.in_datagrams - after.in_datagrams);
            // The same bytes may have arrived on a connection, so its acknowledgement proves nothing about datagrams.
            self.datagram.is_blocked &= path == PathKind::Connection;
        }
        if is_loss == Some(true) {
            self.recovery.handle_loss(context.now);
            self.control.is_repair_due = true;
        }
        if after.on_connection() < before.on_connection() {
            self.connection.stall_at = None;
        }
        if after.unacknowledged == 0 {
            self.connection.stall_count = 0;
        }
        if after.unacknowledged < before.unacknowledged {
            if ack.channel == ChannelId::MESSAGES {
                self.lease.unacknowledged_since = None;
            }
            context.emit(TransportEvent::BacklogReduced(self.id));
        }
    }

    /// Dials also fail when this node's accept queue overflows. Unlimited datagrams would then pass the queued peers.
    fn handle_dial_failure(&mut self, context: &Context) {
        let is_pool_full = context.accept_state != AcceptState::Idle;
        self.connection.is_unavailable = !is_pool_full && !self.connection.is_validated();
        if is_pool_full {
            self.stream_quota = self.stream_quota.max(OVERFLOW_QUOTA_BYTES);
        }
    }

    fn handle_dial_request(&mut self) {
        if !self.is_initiator {
            return;
        }
        // The responder may have lost a connection that still looks open here.
        self.connection.is_ping_due |= self.connection.is_validated();
        self.connection.is_dial_requested |= self.connection.id().is_none();
        self.control.is_dial_frame_due |= self.connection.is_unavailable;
    }
}
