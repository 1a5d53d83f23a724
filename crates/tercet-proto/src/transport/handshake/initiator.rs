//! The initiator's side of the handshake: datagrams first, then also a connection.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::{Agreement, Credential, InitiationBody, Parameters, Verdict};
use crate::address::{self, MAX_ADDRESSES};
use crate::crypto::{self, TAG_BYTES, Tag, noise};
use crate::time::Timer;
use crate::transport::packet::{Header, PROTOCOL_VERSION, Source};
use crate::transport::path::{ConnectionPath, ConnectionState};
use crate::transport::sender::Sender;
use crate::transport::session::Session;
use crate::transport::{Context, TimerKey, Transport, TransportEvent};
use crate::wire::{Malformed, Wire};
use crate::{Address, NodeId, Paths, SessionError, SessionId, Time};

/// The silence after which the handshake is also tried on a connection.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);
const MAX_BLOCKED_ADDRESSES: usize = 4096;

pub(in crate::transport) struct Initiator {
    host: NodeId,
    credential: Credential,
    /// This node's other sessions.
    session_count: usize,
    unresolved_name_count: usize,
    pub sender: Sender,
    pub connection: ConnectionPath,
    /// Created at the first transmission, so that it carries the calls made until then.
    pub first_message: Option<FirstMessage>,
    transmission_count: u32,
    transmit_at: Time,
    dial_at: Time,
    started_at: Time,
    deadline: Time,
    timer: Timer,
    pub is_scheduled: bool,
}

pub(in crate::transport) struct FirstMessage {
    noise: snow::HandshakeState,
    /// Retransmitted byte for byte.
    pub packet: Bytes,
    /// The number of message channel bytes in `packet`.
    early_byte_count: usize,
}

impl Transport {
    /// Starts a session with `host`. Message bytes can be written to it at once.
    pub fn connect(&mut self, host: NodeId, addresses: &[Address], credential: Credential) -> SessionId {
        let id = self.context.generate_session_id();
        let initiator = Initiator {
            host,
            credential,
            session_count: self.sessions.len() + self.initiators.len(),
            unresolved_name_count: 1 + addresses.iter().filter(|address| !matches!(address, Address::Ip(_))).count(),
            sender: Sender::default(),
            connection: ConnectionPath::default(),
            first_message: None,
            transmission_count: 0,
            transmit_at: Time::MAX,
            dial_at: Time::MAX,
            started_at: self.context.now,
            deadline: self.context.now + self.context.config.handoff_timeout,
            timer: Timer::default(),
            is_scheduled: false,
        };
        self.initiators.insert(id, Box::new(initiator));
        let mut ip_addresses = Vec::new();
        for address in addresses.iter().cloned() {
            match address {
                Address::Ip(address) => ip_addresses.push(address),
                Address::Name { host, port } => {
                    self.context.io_events.push_back(crate::IoEvent::Resolve { session: id, host, port });
                }
            }
        }
        self.handle_resolved(id, ip_addresses);
        id
    }

    /// Whether another handoff may join the handshake. One that never ended would buffer every handoff's frames, and
    /// would never resolve its host names again.
    pub fn can_join_handshake(&self, id: SessionId) -> bool {
        let Context { now, config, .. } = &self.context;
        self.initiators.get(&id).is_some_and(|initiator| *now < initiator.started_at + config.handoff_timeout)
    }

    /// Lets a handshake run for another `handoff_timeout`, for a handoff that has joined it.
    pub fn extend_handshake(&mut self, id: SessionId) {
        if let Some(initiator) = self.initiators.get_mut(&id) {
            initiator.deadline = self.context.now + self.context.config.handoff_timeout;
        }
    }

    pub fn handle_resolved(&mut self, id: SessionId, addresses: Vec<SocketAddr>) {
        let Some(initiator) = self.initiators.get_mut(&id) else { return };
        let timeout = self.context.config.handoff_timeout;
        let backlog = self.context.add_jitter(initiator.credential.backlog.min(timeout / 3));
        let Context { now, config, .. } = &self.context;
        initiator.unresolved_name_count = initiator.unresolved_name_count.saturating_sub(1);
        for address in addresses.into_iter().map(address::canonicalize) {
            let candidates = &mut initiator.connection.addresses;
            if !config.allows_dialing(address) || candidates.contains(&address) || candidates.len() == MAX_ADDRESSES {
                continue;
            }
            candidates.push(address);
            // A node that has never received a datagram assumes that every host is blocked once one is.
            let is_blocked = config.paths == Paths::TcpOnly
                || self.blocked_addresses.contains(&address)
                || !(self.has_received_datagram || self.blocked_addresses.is_empty());
            let delay = if is_blocked { Duration::ZERO } else { FALLBACK_DELAY.min(timeout / 4) + backlog };
            initiator.dial_at = initiator.dial_at.min(*now + delay);
            initiator.transmit_at = *now;
        }
        self.schedule(id);
    }

    /// Transmits, dials or gives up as the handshake's deadlines require.
    pub(in crate::transport) fn advance_initiator(&mut self, id: SessionId) {
        let Some(initiator) = self.initiators.get_mut(&id) else { return };
        let context = &mut self.context;
        let now = context.now;
        initiator.is_scheduled = false;
        if initiator.connection.addresses.is_empty() && initiator.unresolved_name_count == 0 {
            return self.end_session(id, SessionError::NoUsableAddress);
        }
        if initiator.deadline <= now {
            let timeout = context.config.handoff_timeout;
            return self.end_session(id, SessionError::HandshakeTimeout { timeout });
        }
        if initiator.transmit_at <= now && initiator.transmit(context, id).is_none() {
            return self
                .end_session(id, SessionError::ProtocolViolation("the host's node ID is not a valid key".into()));
        }
        let needs_connection = initiator.connection.state == ConnectionState::Absent;
        let dial_at =
            if needs_connection { initiator.dial_at.max(initiator.connection.next_dial_at) } else { Time::MAX };
        let deadline =
            initiator.deadline.min(initiator.transmit_at).min(if dial_at > now { dial_at } else { Time::MAX });
        self.timers.disarm(&mut initiator.timer, TimerKey::Session(id));
        self.timers.arm(&mut initiator.timer, TimerKey::Session(id), deadline);
        if dial_at <= now {
            self.pool.request_connection(id, &mut initiator.connection);
        }
    }

    pub(in crate::transport) fn remove_initiator(&mut self, id: SessionId) -> Option<Box<Initiator>> {
        let mut initiator = self.initiators.remove(&id)?;
        self.timers.disarm(&mut initiator.timer, TimerKey::Session(id));
        Some(initiator)
    }

    /// The host is busy. Its answer also shows that datagrams arrive, so the dial is postponed.
    pub(in crate::transport) fn handle_retry(
        &mut self,
        id: SessionId,
        delay: Duration,
        tag: Tag,
    ) -> Result<(), Malformed> {
        let Some(initiator) = self.initiators.get_mut(&id) else { return Ok(()) };
        if !crypto::is_equal(&tag, &super::compute_retry_tag(&initiator.credential.key, id, delay)) {
            return Err(Malformed);
        }
        let context = &mut self.context;
        initiator.transmit_at = context.now + context.add_jitter(delay.min(context.config.handoff_timeout / 4));
        initiator.transmission_count = 0;
        let dial_delay = if context.config.paths == Paths::TcpOnly { Duration::ZERO } else { 4 * FALLBACK_DELAY };
        initiator.dial_at = initiator.transmit_at + dial_delay;
        self.schedule(id);
        Ok(())
    }

    pub(in crate::transport) fn handle_response(
        &mut self,
        source: Source,
        id: SessionId,
        noise_message: &[u8],
    ) -> Result<(), Malformed> {
        let Some(first_message) = self.initiators.get_mut(&id).and_then(|initiator| initiator.first_message.as_mut())
        else {
            return Ok(());
        };
        let mut payload = vec![0; noise_message.len()];
        let length = first_message.noise.read_message(noise_message, &mut payload).map_err(|_| Malformed)?;
        let verdict = Verdict::decode(&mut &payload[..length])?;
        let (send_secret, receive_secret) = first_message.noise.dangerously_get_raw_split();
        let early_byte_count = first_message.early_byte_count;

        let Initiator { host, session_count, mut sender, connection, .. } =
            *self.remove_initiator(id).ok_or(Malformed)?;
        if let Some(unused) = connection.id().filter(|&dialed| Some(dialed) != source.connection) {
            self.abort_connection(unused);
        }
        let remote = match verdict {
            Verdict::Accepted(remote) => remote,
            Verdict::Refused(incarnation) => {
                source.connection.inspect(|&connection| self.abort_connection(connection));
                self.context.emit(TransportEvent::Refused(id, incarnation));
                return Ok(());
            }
        };
        // A host with several interfaces may answer from an address that was not dialled.
        let candidates = connection.addresses.into_iter();
        let address = candidates
            .min_by_key(|candidate| (*candidate != source.address, candidate.is_ipv4() != source.address.is_ipv4()));
        self.record_handshake_path(source);
        sender.messages.acknowledge(early_byte_count as u64, 0);

        let agreement =
            Agreement { id, is_initiator: true, node_id: host, remote, source, send_secret, receive_secret };
        let connection = ConnectionPath { addresses: address.into_iter().collect(), ..ConnectionPath::default() };
        let mut session = Session::new(&mut self.context, &agreement, sender, connection);
        session.other_session_count = session.other_session_count.max(session_count.try_into().unwrap_or(u8::MAX));
        session.datagram.address = address.filter(|_| self.context.config.paths == Paths::Auto);
        self.add_session(agreement, session);
        Ok(())
    }

    fn record_handshake_path(&mut self, source: Source) {
        if source.connection.is_none() {
            self.blocked_addresses.remove(&source.address);
        } else if self.blocked_addresses.insert(source.address) && self.blocked_addresses.len() > MAX_BLOCKED_ADDRESSES
        {
            self.blocked_addresses.pop_first();
        }
    }
}

impl Initiator {
    /// Sends the first message to every address. Fails if the host's key is invalid.
    fn transmit(&mut self, context: &mut Context, id: SessionId) -> Option<()> {
        if self.first_message.is_none() {
            self.first_message = self.create_first_message(context, id);
        }
        let packet = &self.first_message.as_ref()?.packet;
        self.transmit_at = Time::MAX;
        if context.config.paths == Paths::Auto {
            context.datagrams.extend(self.connection.addresses.iter().map(|&address| (address, packet.clone())));
            let timeout =
                context.compute_initial_timeout() + self.credential.backlog.min(context.config.handoff_timeout) / 32;
            self.transmit_at = context.compute_backoff(timeout, self.transmission_count);
            self.transmission_count += 1;
        }
        Some(())
    }

    fn create_first_message(&mut self, context: &mut Context, id: SessionId) -> Option<FirstMessage> {
        /// The header, the node ID, two length prefixes, the Noise overhead and the tag.
        const OVERHEAD_BYTES: usize = 10 + 32 + 4 + noise::OVERHEAD_BYTES + TAG_BYTES;
        let (initiator, credential) = (context.key.id(), self.credential.identifier.as_slice());
        let mut payload = Parameters::new(context, id, self.session_count).encode_to_vec();
        payload.extend(super::compute_credential_proof(&self.credential.key));
        let room = context.config.max_datagram_bytes.saturating_sub(OVERHEAD_BYTES + credential.len() + payload.len());
        let messages = &mut self.sender.messages;
        let early_bytes = if messages.end > 0 { messages.read(0, room) } else { Bytes::new() };
        payload.extend_from_slice(&early_bytes);

        let cache = &mut context.pre_shared_keys;
        let pre_shared_key = cache.get(self.host).or_else(|| context.key.derive_pre_shared_key(self.host))?;
        cache.insert(self.host, pre_shared_key);
        let prologue = super::create_prologue(initiator, self.host, credential);
        let builder = noise::create_builder(&prologue, &pre_shared_key, context.generate_secret());
        let mut noise = builder.and_then(snow::Builder::build_initiator).ok()?;
        let mut noise_message = vec![0; payload.len() + noise::OVERHEAD_BYTES];
        noise.write_message(&payload, &mut noise_message).ok()?;

        let mut packet = Header::Initiation { version: PROTOCOL_VERSION, session: id }.encode_to_vec();
        InitiationBody { initiator, credential, noise_message: &noise_message }.encode(&mut packet);
        packet.extend(super::compute_initiation_tag(&self.credential.key, &packet));
        Some(FirstMessage { noise, packet: packet.into(), early_byte_count: early_bytes.len() })
    }
}
