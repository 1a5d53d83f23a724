//! The initiator's side of one handshake.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::agreement::{Completion, Role};
use super::candidates::Candidates;
use super::context::{Context, Side};
use super::continuation::{CONTINUATION_DATA_BYTES, MAX_CONTINUATIONS};
use super::initiation::{Exchange, InitiationJob, InitiationKeys, Payload, Response, SealError, SealedMessage};
use super::noise::Mode;
use super::packet::{self, Credential, FirstMessage, HANDSHAKE_VERSION, MAX_FIRST_MESSAGE_BYTES, Retry};
use super::parameters::{Answer, Refusal};
use super::{HandshakeAction, HandshakeJob};
use crate::config::MAX_DATAGRAM_BYTES;
use crate::packet::Source;
use crate::timers::{Jitter, PROBE_INTERVAL};
use crate::wire::{Malformed, Wire};
use crate::{Address, NodeId, Paths, PeerDescription, SessionError, SessionId, Time, crypto};

/// The silence after which the handshake is also tried on a connection.
pub(super) const FALLBACK_DELAY: Duration = PROBE_INTERVAL.checked_div(4).unwrap();
/// More than the amplification limit lets a host send in answer to one first message.
const MAX_QUEUED_RESPONSES: usize = 32;
const MAX_QUEUED_RESPONSE_BYTES: usize = 3 * MAX_DATAGRAM_BYTES;

pub(super) struct Initiator {
    id: SessionId,
    host: NodeId,
    credential: Arc<Credential>,
    pub candidates: Candidates,
    stage: Stage,
    /// Fixed as late as possible, so that it carries the calls made until then.
    payload: Option<Payload>,
    /// The latest first message, which is retransmitted byte for byte.
    pub packet: Option<Bytes>,
    /// By `Mode`. A resumed exchange outlives its rejection, which may be false: the host accepts only one of the two
    /// first messages, and either response completes the handshake.
    exchanges: [Option<Arc<Exchange>>; 2],
    /// Unauthenticated datagrams that wait for a job.
    responses: VecDeque<(Source, Bytes)>,
    retransmission: Retransmission,
    /// The host's clock in the latest `Retry`.
    last_retry: Option<Time>,
    /// The version in the latest `VersionMismatch`.
    reported_version: Option<u8>,
    pub started_at: Time,
    pub deadline: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unsealed,
    /// A job seals the first message, or opens the first of `responses`.
    Working,
    Sent,
    /// The outcome was emitted.
    Ended,
}

struct Retransmission {
    timeout: Duration,
    count: u8,
    due_at: Time,
}

impl Initiator {
    /// The response may wait for `queue_delay` behind this node's other handshakes. A dial allows for 32 times as much.
    pub fn new(
        context: &mut Context,
        id: SessionId,
        (host, addresses): (NodeId, &[Address]),
        credential: Credential,
        initial_timeout: Duration,
        queue_delay: Duration,
    ) -> Self {
        let (now, timeout, expected_delay) = (context.now, context.config().handoff_timeout, credential.expected_delay);
        let fallback_delay = FALLBACK_DELAY.min(timeout / 4) + context.rng.add_jitter(expected_delay.min(timeout / 3));
        let fallback_delay = fallback_delay.max((32 * queue_delay).min(timeout / 2));
        Self {
            id,
            host,
            credential: Arc::new(credential),
            candidates: Candidates::new(now, id, addresses, fallback_delay),
            stage: Stage::Unsealed,
            payload: None,
            packet: None,
            exchanges: [None, None],
            responses: VecDeque::new(),
            retransmission: Retransmission {
                timeout: initial_timeout.max(queue_delay.min(PROBE_INTERVAL)) + expected_delay.min(timeout) / 32,
                count: 0,
                due_at: now,
            },
            last_retry: None,
            reported_version: None,
            started_at: now,
            deadline: now + timeout,
        }
    }

    pub fn is_before_first_message(&self) -> bool {
        self.payload.is_none()
    }

    pub fn needs_job(&self) -> bool {
        (self.stage == Stage::Unsealed && !self.candidates.is_empty())
            || (self.stage == Stage::Sent && !self.responses.is_empty())
    }

    /// Transmits, dials or gives up as the deadlines require. Returns the next one, or `None` once it has ended.
    pub fn advance(&mut self, context: &mut Context) -> Option<Time> {
        if self.stage == Stage::Ended {
            return None;
        }
        self.candidates.start_due_addresses(context);
        if let Some(error) = self.find_failure(context) {
            self.fail(context, error);
            return None;
        }
        let mut deadline = self.candidates.next_address_at().unwrap_or(Time::MAX).min(self.deadline);
        if let Some(packet) = self.packet.clone().filter(|_| self.stage == Stage::Sent && self.responses.is_empty()) {
            for destination in self.take_destinations(context) {
                context.emit(HandshakeAction::Datagram { destination, packet: packet.clone() });
            }
            self.candidates.start_due_dials(context);
            deadline =
                self.candidates.next_dial_at().unwrap_or(Time::MAX).min(self.retransmission.due_at).min(deadline);
        }
        Some(deadline)
    }

    fn find_failure(&self, context: &Context) -> Option<SessionError> {
        if !self.responses.is_empty() || !self.candidates.are_exhausted() {
            let timeout = context.config().handoff_timeout;
            (self.deadline <= context.now).then(|| SessionError::handshake_timeout(timeout, *self.describe_host()))
        } else if self.candidates.addresses.is_empty() {
            Some(SessionError::NoUsableAddress)
        } else if self.candidates.is_empty() {
            Some(SessionError::UnusableAddresses(self.describe_host()))
        } else {
            Some(SessionError::PortClosed(self.describe_host()))
        }
    }

    /// Returns the addresses that are due for the first message, and schedules its next transmission.
    fn take_destinations(&mut self, context: &mut Context) -> Vec<SocketAddr> {
        let Retransmission { timeout, count, due_at } = &mut self.retransmission;
        if context.config().paths == Paths::TcpOnly {
            *due_at = Time::MAX;
            return Vec::new();
        }
        if *due_at <= context.now {
            *due_at = context.now + context.rng.compute_backoff(*timeout, *count, PROBE_INTERVAL);
            *count = count.saturating_add(1);
            self.candidates.repeat_datagrams();
        }
        self.candidates.take_destinations().collect()
    }

    /// Seals a first message at once if that needs neither public-key work nor the application's code.
    pub fn poll_job(
        &mut self,
        context: &mut Context,
        write_early_bytes: impl FnOnce(usize, &mut Vec<u8>) -> usize,
    ) -> Option<HandshakeJob> {
        if !self.needs_job() {
            return None;
        }
        self.stage = Stage::Working;
        if let Some((_, datagram)) = self.responses.front().cloned() {
            let exchange = self.exchanges[Mode::Full as usize].clone()?;
            return Some(self.create_job(move || exchange.open_response(&datagram), Self::finish_opening));
        }
        // After a rejected ticket, the full handshake repeats the payload, and the filter has already run.
        let (payload, ticket, filter) = match &self.payload {
            Some(payload) => (payload.clone(), None, None),
            None => {
                let payload = self.create_payload(context, write_early_bytes);
                let ticket = context.node.lock_tickets(Side::Initiator).take(context.now, self.host);
                (self.payload.insert(payload).clone(), ticket, context.filter.clone())
            }
        };
        let is_cheap = ticket.is_some() && filter.is_none();
        let keys = match ticket {
            Some(ticket) => InitiationKeys::Resumed { ticket, nonce: context.entropy.generate_bytes() },
            None => InitiationKeys::Full(context.take_ephemeral_key()),
        };
        let (node, credential) = (context.node.clone(), self.credential.clone());
        let job = InitiationJob { node, filter, id: self.id, host: self.host, credential, keys, payload };
        if is_cheap {
            crypto::run_and_erase_stack(|| self.finish_sealing(context, job.run()));
            return None;
        }
        Some(self.create_job(|| job.run(), Self::finish_sealing))
    }

    fn create_job<T: Send + Sync + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + Sync + 'static,
        finish: fn(&mut Self, &mut Context, T),
    ) -> HandshakeJob {
        let id = self.id;
        HandshakeJob::new(false, work, move |handshakes, result| {
            handshakes.update_initiator(id, |initiator, context| finish(initiator, context, result));
        })
    }

    fn create_payload(
        &self,
        context: &Context,
        write_early_bytes: impl FnOnce(usize, &mut Vec<u8>) -> usize,
    ) -> Payload {
        let capacity =
            MAX_FIRST_MESSAGE_BYTES.saturating_sub(FirstMessage::OVERHEAD_BYTES + self.credential.identifier.len());
        let (mut parameters, mut bytes) =
            (context.node.create_parameters(context.now, self.id), Vec::with_capacity(capacity));
        // The largest credential leaves no room for the longest list of addresses.
        loop {
            parameters.encode(&mut bytes);
            bytes.extend(packet::compute_credential_proof(&self.credential.key));
            if bytes.len() <= capacity || parameters.addresses.0.pop().is_none() {
                break;
            }
            bytes.clear();
        }
        let (early_start, capacity) = (bytes.len(), capacity.max(bytes.len()));
        write_early_bytes(
            capacity - early_start + usize::from(MAX_CONTINUATIONS) * CONTINUATION_DATA_BYTES,
            &mut bytes,
        );
        Payload { early_start, continuation_start: capacity.min(bytes.len()), bytes: bytes.into() }
    }

    fn finish_sealing(&mut self, context: &mut Context, result: Result<SealedMessage, SealError>) {
        let SealedMessage { mode, packet, continuations, exchange } = match result {
            Ok(message) => message,
            Err(SealError::PeerNotAllowed) => {
                context.counters.peers_refused += 1;
                return self.fail(context, SessionError::PeerNotAllowed(self.describe_host()));
            }
            Err(SealError::InvalidKey) => {
                return self
                    .fail(context, SessionError::ProtocolViolation("the host's node ID is not a valid key".into()));
            }
        };
        (self.retransmission.count, self.retransmission.due_at) = (0, context.now);
        for destination in self.take_destinations(context) {
            for packet in [&packet].into_iter().chain(&continuations).cloned() {
                context.emit(HandshakeAction::Datagram { destination, packet });
            }
        }
        (self.stage, self.packet, self.exchanges[mode as usize]) = (Stage::Sent, Some(packet), Some(exchange));
    }

    /// Returns whether `packet` was queued for a job. A response on a connection is opened at once, because the packets
    /// behind it need its keys.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        source: Source,
        mode: Mode,
        packet: &[u8],
    ) -> Result<bool, Malformed> {
        let exchange = self.exchanges[mode as usize].as_ref().ok_or(Malformed)?;
        if mode == Mode::Resumed || source.connection.is_some() {
            let response = exchange.open_response(packet).ok_or(Malformed)?;
            self.complete(context, source, response);
            return Ok(false);
        }
        let queued_bytes: usize = self.responses.iter().map(|(_, datagram)| datagram.len()).sum();
        if self.responses.len() == MAX_QUEUED_RESPONSES || queued_bytes + packet.len() > MAX_QUEUED_RESPONSE_BYTES {
            return Err(Malformed);
        }
        self.responses.push_back((source, Bytes::copy_from_slice(packet)));
        Ok(true)
    }

    fn finish_opening(&mut self, context: &mut Context, response: Option<Response>) {
        if let Some(response) = response {
            return self.complete(context, self.responses[0].0, response);
        }
        context.counters.packets_dropped += 1;
        self.responses.pop_front();
        self.stage = Stage::Sent;
    }

    fn complete(&mut self, context: &mut Context, source: Source, response: Response) {
        let versions = context.node.versions;
        let (continuation_count, remote) = match response.answer {
            Ok(Answer::Accepted { parameters, .. }) if versions.negotiate(parameters.versions).is_none() => {
                return self.handle_refusal(context, Refusal::NoCommonVersion(parameters.versions.latest));
            }
            Ok(Answer::Accepted { continuation_count, parameters }) => (continuation_count, parameters),
            Ok(Answer::Refused(refusal)) => return self.handle_refusal(context, refusal),
            Err(Malformed) => {
                return self.fail(context, SessionError::ProtocolViolation("malformed handshake response".into()));
            }
        };
        self.stage = Stage::Ended;
        context.addresses.record_response(source);
        let early_byte_count = self.payload.as_ref().map_or(0, |payload| payload.count_early_bytes(continuation_count));
        let (dial_address, alternatives) = self.candidates.select_address(source);
        let completion = Completion {
            id: self.id,
            node_id: self.host,
            source,
            dial_address,
            fingerprint: None,
            role: Role::Initiator { early_byte_count, alternatives },
            remote,
            secrets: response.secrets,
            ticket_expiry: response.ticket_expiry,
        };
        completion.establish(context);
        // Each datagram can continue with a sealed packet, for which there is now a key.
        for (source, datagram) in self.responses.drain(..) {
            context.emit(HandshakeAction::Replay(source, datagram.into()));
        }
    }

    fn handle_refusal(&mut self, context: &mut Context, refusal: Refusal) {
        match refusal {
            Refusal::InvalidCredential { incarnation, clock } => {
                self.stage = Stage::Ended;
                context.emit(HandshakeAction::Refused(self.id, incarnation, clock));
            }
            Refusal::PeerFilter => self.fail(context, SessionError::PeerRefused(self.describe_host())),
            Refusal::NoCommonVersion(remote) => {
                self.fail(context, SessionError::VersionMismatch { local: context.node.versions.latest, remote });
            }
        }
    }

    /// The host is busy, so neither a copy nor a dial would help.
    pub fn handle_retry(&mut self, context: &mut Context, retry: Retry) -> Result<(), Malformed> {
        if Some(retry.sent_at) <= self.last_retry || !retry.has_valid_tag(&self.credential.key) {
            return Err(Malformed);
        }
        let due_at = context.now + context.rng.add_jitter(retry.delay.min(context.config().handoff_timeout / 4));
        (self.last_retry, self.retransmission.count, self.retransmission.due_at) = (Some(retry.sent_at), 0, due_at);
        self.candidates.dials_start_at = due_at + FALLBACK_DELAY;
        Ok(())
    }

    pub fn handle_dial_failure(&mut self, context: &mut Context, address: SocketAddr, is_refused: bool) {
        // A host that starts later should get a datagram before the next dial, or its session would begin on a connection.
        let awaits_datagram = is_refused && context.config().paths == Paths::Auto;
        let earliest_redial =
            if awaits_datagram { self.retransmission.due_at + self.retransmission.timeout } else { context.now };
        self.candidates.handle_dial_failure(context, address, is_refused, earliest_redial);
    }

    pub fn handle_rejected_ticket(&mut self) {
        if self.stage == Stage::Sent && self.exchanges[Mode::Full as usize].is_none() {
            self.stage = Stage::Unsealed;
        }
    }

    /// The packet has no tag and may be corrupt, so only its repetition ends the handshake.
    pub fn handle_version_mismatch(&mut self, context: &mut Context, remote: u8) -> Result<(), Malformed> {
        if remote == HANDSHAKE_VERSION {
            return Err(Malformed);
        }
        if self.reported_version.replace(remote) == Some(remote) {
            self.handle_refusal(context, Refusal::NoCommonVersion(remote));
        }
        Ok(())
    }

    fn fail(&mut self, context: &mut Context, error: SessionError) {
        self.stage = Stage::Ended;
        context.emit(HandshakeAction::Failed(self.id, error));
    }

    fn describe_host(&self) -> Box<PeerDescription> {
        Box::new(PeerDescription::new(self.host, self.candidates.addresses.iter().cloned()))
    }
}
