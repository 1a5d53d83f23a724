//! The network side of one session: its handshake's outcome, packets, connections and timeouts.

use std::borrow::Cow;
use std::net::SocketAddr;

use bytes::Bytes;

use super::handle::State;
use super::poll_queue::Priority;
use super::{Link, LinkEvent, LinkHandle, Reachability, Sender, create_connection_limit_error};
use crate::handshake::{self, Agreement, Credential, Initiator, LastAddress, Outcome, Side};
use crate::packet::{DatagramBatch, Header, PathKind, SealedHeader, Segment, Source};
use crate::wire::{Malformed, Wire};
use crate::{
    Address, ConnectionId, HandshakeJob, IoEvent, NodeId, Paths, Record, SessionError, SessionId, Time, Transmit,
};

/// The life cycle.
impl LinkHandle<'_> {
    /// Prepares the handshake with `host`, which `advance_handshake` starts. Message bytes can be written at once.
    pub fn connect(&mut self, host: NodeId, addresses: &[Address], credential: Credential) {
        let (id, timeout) = (self.id(), self.transport.compute_initial_timeout());
        let routes = &self.transport.shared.mapped_addresses;
        let (addresses, has_route) = (routes.extend_addresses(host, addresses), routes.find_session(host).is_some());
        let (mut context, _) = self.transport.borrow_handshakes();
        self.link.features = context.recall_features(host, &credential);
        let mut initiator = Initiator::new(&mut context, id, host, &addresses, credential, timeout);
        if has_route {
            initiator.candidates.enable_dial_back(context.now);
        }
        self.transport.keys_by_id.insert(id, self.key);
        self.link.state = State::Connecting(Box::new((initiator, Sender::default())));
    }

    pub fn advance_handshake(&mut self) {
        self.update_initiator(|_, _| ());
    }

    /// Applies `change` to the initiator, if the session is in its handshake, and then lets it advance.
    pub fn update_initiator<T>(
        &mut self,
        change: impl FnOnce(&mut Initiator, &mut handshake::Context) -> T,
    ) -> Option<T> {
        let State::Connecting(pending) = &mut self.link.state else { return None };
        let (host, initiator) = (pending.0.get_host(), &mut pending.0);
        // A successor behind NAT may have dialled this node in the meantime.
        if initiator.is_seeking_successor()
            && initiator.candidates.dial_back.is_none()
            && self.transport.shared.mapped_addresses.find_session(host).is_some()
        {
            initiator.candidates.enable_dial_back(self.transport.now);
        }
        let route = initiator.candidates.dial_back.as_mut().and_then(|state| {
            let route = self.transport.shared.mapped_addresses.find_session(host);
            state.is_host_connected = matches!(route, Some((true, ..)));
            route
        });
        // The other session may have followed the host to a new mapping.
        if route.is_some()
            && let Cow::Owned(addresses) =
                self.transport.shared.mapped_addresses.extend_addresses(host, &initiator.candidates.addresses)
        {
            initiator.candidates.addresses = addresses;
        }
        let (mut context, _) = self.transport.borrow_handshakes();
        let output = change(initiator, &mut context);
        match initiator.advance(&mut context, self.key) {
            None => {
                if initiator.poll_dial_back_request(&mut context)
                    && let Some((_, partition, key)) = route
                {
                    self.transport.emit(LinkEvent::DialBackNeeded { partition, key });
                }
                self.schedule();
            }
            Some(Outcome::Established(agreement)) => self.establish(agreement),
            Some(Outcome::Refused(incarnation, clock)) => self.transport.emit(LinkEvent::Refused(incarnation, clock)),
            Some(Outcome::Failed(mut error)) => {
                if context.config.paths == Paths::TcpOnly && initiator.candidates.is_queued(context.pool) {
                    error = create_connection_limit_error(context.pool.limit()).into();
                }
                self.fail(error);
            }
        }
        Some(output)
    }

    /// Passes a host's answer to the initiator, if the session is in its handshake.
    pub fn handle_answer(&mut self, source: Source, packet: &[u8]) -> Option<Result<bool, Malformed>> {
        let key = self.key;
        self.update_initiator(|initiator, context| initiator.handle_packet(context, key, source, packet))
    }

    /// Returns the address at which this node has dialled the peer.
    pub fn get_dialed_address(&self) -> Option<SocketAddr> {
        let link = self.get()?;
        let connection_address = link.connection.id().and_then(|id| self.transport.pool.find_dialed_address(id));
        connection_address.or(link.connection.address.as_deref().copied().filter(|_| link.is_initiator))
    }

    /// Returns the address at which a silent peer is contacted, unless that is only the source of its connection.
    pub fn get_pinged_address(&self) -> Option<SocketAddr> {
        self.get_dialed_address().or_else(|| self.get()?.datagram.address())
    }

    /// Returns `None` unless the link is established.
    pub fn get_last_address(&self) -> Option<LastAddress> {
        let link = self.get()?;
        let mapping = link.datagram.address().filter(|_| link.reachability != Reachability::Direct);
        Some(LastAddress { address: self.get_pinged_address(), mapping })
    }

    /// Answers [`LinkEvent::NameNeeded`].
    pub fn verify_name(&mut self, address: &Address) {
        if let Address::Name { host, port } = address.clone() {
            self.transport.handshakes.resolutions.push_back(IoEvent::Resolve { session: self.id(), host, port });
        }
    }

    /// Handles the result of an [`IoEvent::Resolve`] of the handshake, or of [`Self::verify_name`].
    pub fn handle_resolved(&mut self, addresses: &[SocketAddr]) {
        match self.get_mut() {
            Some((link, transport)) => link.compare_name(transport, addresses),
            None => {
                _ = self.update_initiator(|initiator, context| initiator.candidates.handle_resolved(context, addresses))
            }
        }
    }

    /// Call it for a session from `due_initiators`.
    pub fn poll_handshake(&mut self) -> Option<HandshakeJob> {
        let State::Connecting(pending) = &mut self.link.state else { return None };
        let early_bytes = pending.1.messages.read(0, usize::MAX);
        let job = pending.0.poll_job(&mut self.transport.borrow_handshakes().0, early_bytes);
        self.advance_handshake();
        job
    }

    pub fn establish(&mut self, agreement: Agreement) {
        let (mut sender, mut sealed_packets, mut mapping) = (Sender::default(), None, None);
        if let State::Connecting(pending) = std::mem::replace(&mut self.link.state, State::Absent) {
            pending.0.candidates.release(&mut self.transport.borrow_handshakes().0, Some(agreement.source));
            mapping = pending.0.get_earlier_mapping();
            (sender, sealed_packets) = (pending.1, Some(pending.0.into_sealed_packets()));
        }
        self.transport.keys_by_id.insert(agreement.id, self.key);
        self.transport.keys_by_reset_token.insert(agreement.remote.reset_token, self.key);
        self.link.features = agreement.remote.features & self.config().get_features();
        self.transport.sampled_link = Some(self.key);
        let link = Link::new(self.transport, self.key, agreement, sender, mapping);
        self.link.state = State::Established(Box::new(link));
        self.schedule();
        for (source, mut packet) in sealed_packets.into_iter().flatten() {
            let result = match Header::decode(&mut &packet[..]) {
                Ok(Header::Sealed(header)) => self.handle_sealed(source, header, &mut packet),
                _ => Err(Malformed),
            };
            self.counters().packets_dropped += u64::from(result.is_err());
        }
    }

    /// Ends the session without telling the peer.
    pub fn fail(&mut self, error: SessionError) {
        self.transport.emit(LinkEvent::Closed(error));
    }

    /// Frees the link or handshake, and what it holds of the partition's resources.
    pub fn release(&mut self) {
        let (id, transport) = (self.id(), &mut *self.transport);
        transport.keys_by_id.remove(&id);
        match std::mem::replace(&mut self.link.state, State::Absent) {
            State::Established(mut link) => {
                link.liveness.set_awaiting(transport, false);
                link.close_secondaries(transport);
                link.connection.id().inspect(|&id| transport.pool.close(transport.now, id));
                transport.transfers.remove_session(transport.now, link.key);
                transport.reassembly_bytes -= link.receiver.reassembly_bytes();
                transport.link_count -= 1;
                transport.keys_by_reset_token.remove(&link.remote_reset_token);
                if link.unconfirmed.is_some() {
                    transport.handshakes.erase_ticket(link.node_id, id);
                }
                if !link.is_initiator {
                    transport.responder.forget_session(link.node_id, link.cipher.remote_id);
                }
                link.withdraw_address(transport);
            }
            State::Connecting(pending) => pending.0.candidates.release(&mut transport.borrow_handshakes().0, None),
            State::Absent => {}
        }
    }

    pub fn handle_timeout(&mut self) {
        self.advance_handshake();
        if let Some((link, transport)) = self.schedule() {
            link.handle_timeout(transport);
        }
    }

    #[inline]
    pub fn has_events(&self) -> bool {
        !self.transport.events.is_empty()
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        self.transport.events.pop_front()
    }
}

/// Datagrams, and the packets of both paths.
impl LinkHandle<'_> {
    pub fn handle_sealed(&mut self, source: Source, header: SealedHeader, packet: &mut [u8]) -> Result<(), Malformed> {
        let (link, _) = self.get_mut().ok_or(Malformed)?;
        let plaintext = link.cipher.receive_keys.open(header.number, packet, header.len()).ok_or(Malformed)?;
        self.handle_plaintext(source, header, plaintext, None)
    }

    pub fn handle_plaintext(
        &mut self,
        source: Source,
        header: SealedHeader,
        plaintext: &[u8],
        buffer: Option<&Bytes>,
    ) -> Result<(), Malformed> {
        let (link, _) = self.get_mut().ok_or(Malformed)?;
        // An authentic packet proves that the first message was not a replay.
        if let Some(ticket) = link.unconfirmed.as_mut().and_then(|unconfirmed| unconfirmed.ticket.take()) {
            let peer = link.node_id;
            self.transport.handshakes.store_ticket(Side::Responder, peer, ticket);
        }
        // A reader opens packets with the key of its connection's session, so no other session may use it.
        let owner = source.connection.and_then(|id| self.transport.pool.find_session(id));
        if (header.path == PathKind::Datagram) != source.connection.is_none()
            || owner.is_some_and(|owner| owner != self.key)
        {
            return Err(Malformed);
        }
        let (link, transport) = self.schedule_with_priority(Priority::Response).ok_or(Malformed)?;
        source.connection.map_or(Ok(()), |id| link.admit_packet(transport, id, header, plaintext))?;
        if link.read_packet(transport, source, header, plaintext, buffer).is_err() {
            self.fail(SessionError::ProtocolViolation("malformed packet".into()));
        }
        Ok(())
    }

    /// Handles further datagrams of `batch` for as long as they only extend one segment of a stream. The session then
    /// handles that segment once.
    #[inline]
    pub fn continue_segment(&mut self, source: Source, id: SessionId, batch: &mut DatagramBatch) {
        while let (Some(LinkEvent::Segment(_)), 1) = (self.transport.events.back(), self.transport.events.len())
            && let Some((header, packet)) = batch.pop_sealed(id)
        {
            let result = self.handle_sealed(source, header, packet);
            self.transport.counters.packets_dropped += u64::from(result.is_err());
        }
    }

    pub fn receive_segment(&mut self, segment: Segment) {
        self.schedule().map(|(link, transport)| link.receive_segment(transport, segment));
    }

    /// Returns the link's next datagrams.
    #[inline]
    pub fn poll_datagrams(&mut self, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        self.link.priority = None;
        let (link, transport) = self.get_mut()?;
        if link.needs_poll(transport) { link.poll_datagrams(transport, buffer, max_segments) } else { None }
    }

    /// After datagrams, lets the link be polled next if it may have more. Returns whether it may.
    #[inline]
    pub fn continue_poll(&mut self) -> bool {
        let needs_poll = self.get_mut().is_some_and(|(link, transport)| link.needs_poll(transport));
        if needs_poll {
            self.transport.scheduled.push_front(self.key);
        }
        needs_poll
    }

    /// Call it after the link's last datagram. Returns its next deadline.
    pub fn finish_poll(&mut self) -> Time {
        if let State::Connecting(pending) = &self.link.state {
            return pending.0.next_deadline(self.transport.now, self.transport.input_lag);
        }
        let features = self.link.features;
        let Some((link, transport)) = self.get_mut() else { return Time::MAX };
        let is_flushed = link.sender.messages.backlog().unacknowledged == 0;
        let closed = link.closing.take_if(|closing| is_flushed || closing.1 <= transport.now);
        let Some(reason) = closed.map(|closed| closed.0) else {
            return link.finish_poll(transport, features);
        };
        if let Some((destination, packet)) = link.create_close_packet(transport.now, reason.clone()) {
            self.transport.borrow_handshakes().0.send_final_packet(destination, packet);
        }
        self.fail(reason);
        Time::MAX
    }

    /// Queues an authentic datagram with any packet `number` and `plaintext`, as no correct node does.
    #[cfg(feature = "fuzzing")]
    pub fn inject_packet(&mut self, remote_id: SessionId, number: u64, plaintext: &[u8]) {
        let header = SealedHeader { session: remote_id, path: PathKind::Datagram, number };
        if let Some((link, _)) = self.get_mut() {
            let (packet, address) = (link.forge_packet(header, plaintext), link.datagram.peer_address);
            self.transport.borrow_handshakes().0.send_final_packet(Source::datagram(address), packet);
        }
    }
}

/// Connections.
impl LinkHandle<'_> {
    pub fn handle_connected(&mut self, id: ConnectionId) {
        if let Some((link, transport)) = self.schedule().filter(|(link, _)| link.connection.id() == Some(id)) {
            link.connection.handle_connected();
            transport.pool.signal_writable(id);
        } else if let State::Connecting(pending) = &self.link.state {
            self.transport.pool.push_packet(id, pending.0.packet.clone());
        }
    }

    pub fn detach_connection(&mut self, id: ConnectionId, is_refused: bool) {
        if let Some((link, transport)) = self.schedule().filter(|(link, _)| link.connection.id() == Some(id)) {
            let is_failed_dial = is_refused || link.connection.is_dialing();
            link.detach_connection(transport);
            if is_failed_dial {
                link.handle_failed_dial(transport, is_refused);
            }
        } else if let Some((link, transport)) = self.get_mut() {
            link.detach_secondary(transport, id);
        } else {
            self.update_initiator(|initiator, context| initiator.handle_dial_failure(context, id, is_refused));
        }
    }

    /// Records that connection `id` has delivered `length` bytes of an incomplete packet.
    pub fn record_partial_packet(&mut self, id: ConnectionId, length: usize) {
        if let Some((link, transport)) = self.get_mut().filter(|(link, _)| link.connection.id() == Some(id))
            && link.connection.activity_mut().record_partial_packet(transport.now, length)
        {
            link.acks.report_progress();
            self.schedule();
        }
    }

    pub fn poll_record(&mut self, id: ConnectionId) -> Option<Record> {
        let (link, transport) = self.get_mut()?;
        link.poll_record(transport, id).inspect(|_| _ = self.schedule())
    }
}
