//! The initiator's side of the handshake: datagrams first, then also a connection.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::Credential;
use crate::address::{self, MAX_ADDRESSES};
use crate::crypto::{self, Tag};
use crate::time::Timer;
use crate::transport::packet::{PROTOCOL_VERSION, Source};
use crate::transport::path::{ConnectionPath, ConnectionState};
use crate::transport::sender::Sender;

use crate::transport::{Context, TimerKey, Transport};
use crate::wire::Malformed;
use crate::{Address, NodeId, Paths, SessionError, SessionId, Time};

/// The silence after which the handshake is also tried on a connection.
const FALLBACK_DELAY: Duration = Duration::from_millis(250);
const MAX_BLOCKED_ADDRESSES: usize = 4096;

pub(in crate::transport) struct Initiator {
    pub(super) host: NodeId,
    pub(super) credential: Credential,
    /// This node's other sessions, up to 255.
    pub(super) session_count: u8,
    unresolved_name_count: usize,
    pub sender: Sender,
    pub connection: ConnectionPath,
    pub stage: Stage,
    /// The version in the last `VersionMismatch` packet.
    reported_version: Option<u8>,
    transmission_count: u32,
    transmit_at: Time,
    dial_at: Time,
    started_at: Time,
    deadline: Time,
    timer: Timer,
    pub is_scheduled: bool,
}

/// The progress of the first message. It is sealed as late as possible, so that it carries the calls made until then.
pub(in crate::transport) enum Stage {
    AwaitingAddress,
    Queued,
    Sealing,
    Sealed(FirstMessage),
}

pub(in crate::transport) struct FirstMessage {
    /// Absent while a job opens a response.
    pub(super) noise: Option<Box<snow::HandshakeState>>,
    /// Retransmitted byte for byte.
    pub packet: Bytes,
    /// The number of message channel bytes in `packet`.
    pub(super) early_byte_count: usize,
    /// Unauthenticated datagrams that wait for a job.
    pub(super) responses: VecDeque<(Source, Vec<u8>)>,
}

impl Stage {
    pub fn get_message(&mut self) -> Option<&mut FirstMessage> {
        if let Self::Sealed(message) = self { Some(message) } else { None }
    }
}

impl FirstMessage {
    /// Whether a response is queued or being opened.
    pub(super) fn is_answered(&self) -> bool {
        self.noise.is_none() || !self.responses.is_empty()
    }
}

impl Transport {
    /// Starts a session with `host`. Message bytes can be written to it at once.
    pub fn connect(&mut self, host: NodeId, addresses: &[Address], credential: Credential) -> SessionId {
        let id = self.context.generate_session_id();
        let initiator = Initiator {
            host,
            credential,
            session_count: (self.sessions.len() + self.initiators.len()).try_into().unwrap_or(u8::MAX),
            unresolved_name_count: 1 + addresses.iter().filter(|address| !matches!(address, Address::Ip(_))).count(),
            sender: Sender::default(),
            connection: ConnectionPath::default(),
            stage: Stage::AwaitingAddress,
            reported_version: None,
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
            if matches!(initiator.stage, Stage::AwaitingAddress) {
                initiator.stage = Stage::Queued;
                self.due_initiations.push_back(id);
            }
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
        let Some(message) = initiator.stage.get_message() else {
            return self.timers.arm(&mut initiator.timer, TimerKey::Session(id), initiator.deadline);
        };
        let is_answered = message.is_answered();
        if initiator.transmit_at <= now {
            let packet = message.packet.clone();
            let destinations = initiator.start_transmission(context).iter().filter(|_| !is_answered);
            context.datagrams.extend(destinations.map(|&address| (address, packet.clone())));
        }
        let needs_connection = initiator.connection.state == ConnectionState::Absent && !is_answered;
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

    /// The packet has no tag and may be corrupt, so only its repetition ends the handshake.
    pub(in crate::transport) fn handle_version_mismatch(&mut self, id: SessionId, remote: u8) -> Result<(), Malformed> {
        let initiator = self.initiators.get_mut(&id).filter(|_| remote != PROTOCOL_VERSION).ok_or(Malformed)?;
        if initiator.reported_version.replace(remote) == Some(remote) {
            self.end_session(id, SessionError::VersionMismatch { local: PROTOCOL_VERSION, remote });
        }
        Ok(())
    }

    pub(super) fn record_handshake_path(&mut self, source: Source) {
        if source.connection.is_none() {
            self.blocked_addresses.remove(&source.address);
        } else if self.blocked_addresses.insert(source.address) && self.blocked_addresses.len() > MAX_BLOCKED_ADDRESSES
        {
            self.blocked_addresses.pop_first();
        }
    }
}

impl Initiator {
    /// Schedules the next transmission of the first message, and returns the datagram destinations of this one.
    pub(super) fn start_transmission(&mut self, context: &mut Context) -> &[SocketAddr] {
        if context.config.paths == Paths::TcpOnly {
            self.transmit_at = Time::MAX;
            return &[];
        }
        let timeout =
            context.compute_initial_timeout() + self.credential.backlog.min(context.config.handoff_timeout) / 32;
        self.transmit_at = context.compute_backoff(timeout, self.transmission_count);
        self.transmission_count += 1;
        &self.connection.addresses
    }
}
