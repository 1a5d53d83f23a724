//! Finds the session of each packet, handshake event and pool event.

use super::{Partition, routing};
use crate::handshake::{self, ResponderEvent};
use crate::link::LinkHandle;
use crate::packet::{DatagramBatch, Header, SealedHeader, Source};
use crate::rpc::lifecycle::Phase;
use crate::wire::{Malformed, Wire};
use crate::{SessionError, SessionId};

impl Partition {
    /// Also takes the datagrams from `batch` that continue a stream of `packet`.
    pub fn handle_packet(
        &mut self,
        source: Source,
        mut packet: &mut [u8],
        batch: &mut DatagramBatch,
    ) -> Result<(), Malformed> {
        if Header::is_handshake(packet) {
            let length = self.handle_handshake_packet(source, packet)?;
            packet = &mut packet[length..];
            if packet.is_empty() {
                return Ok(());
            }
        }
        match Header::decode(&mut &*packet)? {
            // A session in its handshake is found too, since its reset token must stay secret.
            Header::Sealed(header) => self
                .update_link_by_id(header.session, |link| {
                    link.handle_sealed(source, header, packet)
                        .map(|()| link.continue_segment(source, header.session, batch))
                })
                .unwrap_or_else(|| self.complete_half_open(source, header, packet)),
            Header::Reset { token } => {
                let key = *self.transport.keys_by_reset_token.get(&token).ok_or(Malformed)?;
                self.update_link(key, |link| link.fail(SessionError::Reset)).ok_or(Malformed)
            }
        }
    }

    #[inline]
    pub fn handle_pool_events(&mut self) {
        while let Some((key, id)) = self.transport.pool.poll_closed(self.transport.now) {
            self.update_link(key, |link| link.detach_connection(id, false));
        }
    }

    #[inline]
    pub fn update_link_by_id<T>(&mut self, id: SessionId, change: impl FnOnce(&mut LinkHandle) -> T) -> Option<T> {
        self.update_link(*self.transport.keys_by_id.get(&id)?, change)
    }

    /// Must follow each change of the responder, so that no session is seen between its handshake and its link.
    pub fn handle_responder_events(&mut self) {
        while let Some(event) = self.transport.responder.events.pop_front() {
            match event {
                ResponderEvent::Established(agreement) => routing::accept_session(self, agreement),
                ResponderEvent::Duplicate { session, source, length } => {
                    self.update_link_by_id(session, |link| {
                        link.schedule().map(|(link, context)| link.repeat_response(context, source, length))
                    });
                }
            }
        }
    }

    /// Returns the number of bytes consumed. The rest is a sealed packet.
    #[inline(never)]
    fn handle_handshake_packet(&mut self, source: Source, packet: &[u8]) -> Result<usize, Malformed> {
        self.transport.check_partition(packet)?;
        if let Some((id, length)) = handshake::parse_answer(packet)? {
            let is_queued = self.update_link_by_id(id, |link| link.handle_answer(source, packet)).flatten();
            return Ok(if is_queued.transpose()? == Some(true) { packet.len() } else { length });
        }
        // The message is repeated until it reaches the successor. A refusal would break the references that it restores.
        let has_successor = self.tables.node.stored_state.get().is_some() || self.tables.restart.is_stopped();
        if self.tables.phase == Phase::Closed && has_successor {
            return Err(Malformed);
        }
        let (mut context, responder) = self.transport.borrow_handshakes();
        let authorize = |initiator, credential: &_| {
            self.tables.node.authorize(self.tables.now, &self.tables.restart, initiator, credential)
        };
        #[cfg(test)]
        let authorize =
            |id, credential: &_| self.tables.link_recorder.override_authorization(authorize(id, credential));
        responder.handle_packet(&mut context, source, packet, authorize)?;
        self.handle_responder_events();
        Ok(packet.len())
    }

    /// Applies `change` to the initiator of session `id`, if that is in its handshake.
    pub fn update_initiator<T>(
        &mut self,
        id: SessionId,
        change: impl FnOnce(&mut handshake::Initiator, &mut handshake::Context) -> T,
    ) -> Option<T> {
        self.update_link_by_id(id, |link| link.update_initiator(change))?
    }

    /// Resets an unknown session. A half-open one reads its first message as unconfirmed, since it may be old or a copy.
    #[cold]
    fn complete_half_open(&mut self, source: Source, header: SealedHeader, packet: &mut [u8]) -> Result<(), Malformed> {
        let Some(agreement) = self.transport.responder.take_half_open(header, packet) else {
            return self.transport.send_reset(source, header.session, packet);
        };
        let key = routing::insert_accepted_session(self, agreement);
        self.update_link(key, |link| {
            let result = link.handle_sealed(source, header, packet);
            if !link.is_confirmed() {
                link.fail(SessionError::ProtocolViolation("the first sealed packet is not fresh".into()));
            }
            result
        })
        .ok_or(Malformed)?
    }
}
