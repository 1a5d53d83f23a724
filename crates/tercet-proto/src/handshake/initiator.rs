//! The initiator's side of one handshake.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::admission::HANDSHAKE_COST;
use super::candidates::Candidates;
use super::noise::Mode;
use super::outage::Outage;
use super::packet::{HANDSHAKE_VERSION, Header, Retry};
use super::parameters::{Answer, Refusal};
use super::request::{Exchange, Request, Step};
use super::{Agreement, Context, Credential, HandshakeJob, JobOutput, Role, Side};
use crate::config::MAX_DATAGRAM_BYTES;
use crate::identity::Incarnation;
use crate::input_lag::InputLag;
use crate::io::SessionKey;
use crate::packet::Source;
use crate::timers::{CONTROL_RETRY_INTERVAL, Jitter, PROBE_INTERVAL};
use crate::wire::{Malformed, Wire};
use crate::{Address, ConnectionId, NodeId, Paths, PeerDescription, SessionError, SessionId, Time, Transmit, crypto};

/// The silence after which the handshake is also tried on a connection.
pub(super) const FALLBACK_DELAY: Duration = PROBE_INTERVAL.checked_div(4).unwrap();
/// More than the amplification limit lets a host send in answer to one first message.
const MAX_QUEUED_RESPONSES: usize = 32;
const MAX_QUEUED_RESPONSE_BYTES: usize = 3 * MAX_DATAGRAM_BYTES;

pub(crate) struct Initiator {
    request: Arc<Request>,
    pub candidates: Candidates,
    stage: Stage,
    /// The session is in `due_initiators`.
    is_due: bool,
    outcome: Option<Outcome>,
    /// The latest first message, which is retransmitted byte for byte.
    pub packet: Bytes,
    /// By `Mode`. A resumed exchange outlives its rejection, which may be false: the host accepts only one of the two
    /// first messages, and either response completes the handshake.
    exchanges: [Option<Arc<Exchange>>; 2],
    /// Unauthenticated responses that wait for a job: the source, the Noise message, and the sealed packet behind it.
    responses: VecDeque<(Source, Vec<u8>, Vec<u8>)>,
    retransmission_timeout: Duration,
    transmission_count: u8,
    transmitted_at: Time,
    retransmit_at: Time,
    /// The host's clock in the latest `Retry`.
    last_retry: Option<Time>,
    /// The version in the latest `VersionMismatch`.
    reported_version: Option<u8>,
    /// Present if the handshake looks for the successor of a host's process.
    search: Option<Box<Search>>,
    pub deadline: Time,
}

struct Search {
    outage: Outage,
    /// `Time::MAX` once the host has answered with a `Retry`.
    resolve_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unsealed,
    /// A job seals the first message, or opens the first of `responses`.
    Working,
    Sent,
}

#[expect(clippy::large_enum_variant, reason = "nearly every handshake succeeds")]
pub(crate) enum Outcome {
    Established(Agreement),
    /// The host, in this incarnation and at this reading of its clock, did not accept the credential.
    Refused(Incarnation, Time),
    Failed(SessionError),
}

impl Initiator {
    /// `initial_timeout` is the least time before the first retransmission.
    pub fn new(
        context: &mut Context,
        id: SessionId,
        host: NodeId,
        addresses: &[Address],
        credential: Credential,
        initial_timeout: Duration,
    ) -> Self {
        let (now, timeout, expected_delay) = (context.now, context.config.handoff_timeout, credential.expected_delay);
        // The response may wait behind this node's other handshakes. A dial allows for 32 times as much.
        let queue_delay = HANDSHAKE_COST * context.shared.addresses.handshake_count;
        // A node whose datagrams work has less reason to doubt the path to a host that is expected to be busy.
        let busy_delay = match context.shared.addresses.has_received_datagram {
            true => expected_delay.min(timeout * 2 / 5) * 3 / 2,
            false => expected_delay.min(timeout / 3),
        };
        let fallback_delay = FALLBACK_DELAY.min(timeout / 4) + context.rng.add_jitter(busy_delay);
        let fallback_delay = fallback_delay.max((32 * queue_delay).min(timeout / 2));
        let initial_timeout = initial_timeout.max(queue_delay.min(PROBE_INTERVAL));
        Self {
            request: Arc::new(Request::new(context.shared.node.clone(), id, host, credential)),
            candidates: Candidates::new(context, id, addresses, fallback_delay),
            stage: Stage::Unsealed,
            is_due: false,
            outcome: None,
            packet: Bytes::new(),
            exchanges: [None, None],
            responses: VecDeque::new(),
            retransmission_timeout: initial_timeout + expected_delay.min(timeout) / 32,
            transmission_count: 0,
            transmitted_at: now,
            retransmit_at: now,
            last_retry: None,
            reported_version: None,
            search: None,
            deadline: now + timeout,
        }
    }

    pub fn is_before_first_message(&self) -> bool {
        self.request.payload.is_empty()
    }

    /// Looks for the successor of a host. `outage.is_port_closed` is an earlier handshake's result.
    pub fn expect_successor(&mut self, context: &Context, outage: Outage) {
        let resolve_at = outage.compute_slow_step_time(context.now);
        if outage.is_planned && outage.is_port_closed {
            // A refused dial ends the handshake. Without datagrams, only dials can find the successor.
            self.candidates.dials_start_at = match context.config.paths {
                Paths::TcpOnly => context.now + (context.now - outage.started_at) / Outage::LONG_OUTAGE_DIVISOR,
                _ => resolve_at,
            };
        }
        let is_port_closed = outage.is_planned && outage.is_port_closed;
        self.search = Some(Box::new(Search { outage: Outage { is_port_closed, ..outage }, resolve_at }));
    }

    pub fn is_seeking_successor(&self) -> bool {
        self.get_outage().is_some()
    }

    pub fn get_earlier_mapping(&self) -> Option<SocketAddr> {
        self.search.as_ref()?.outage.mapping
    }

    /// Skips the rest of a backoff, unless the host has asked for a delay.
    pub fn expire_backoff(&mut self) {
        if self.transmission_count > 1 {
            self.retransmit_at = self.retransmit_at.min(self.transmitted_at + self.retransmission_timeout);
        }
    }

    /// Transmits, dials or gives up as the deadlines require. Call it after each change, and at `next_deadline`.
    pub fn advance(&mut self, context: &mut Context, key: SessionKey) -> Option<Outcome> {
        if self.outcome.is_some() {
            return self.outcome.take();
        }
        self.candidates.start_due_addresses(context);
        if let Some(error) = self.find_failure(context) {
            return Some(Outcome::Failed(error));
        }
        if self.awaits_response() {
            self.advance_outage(context);
            self.send_due_datagrams(context, &[]);
            self.candidates.start_due_dials(context, key);
        } else if self.stage != Stage::Working
            && !self.candidates.is_empty()
            && !std::mem::replace(&mut self.is_due, true)
        {
            context.shared.due_initiators.push_back(self.request.id);
        }
        None
    }

    /// Returns whether the host must be asked to dial now. Call it after `advance`.
    pub fn poll_dial_back_request(&mut self, context: &mut Context) -> bool {
        self.awaits_response() && self.candidates.poll_dial_back_request(context)
    }

    pub fn get_host(&self) -> NodeId {
        self.request.host
    }

    pub fn next_deadline(&self, now: Time, input_lag: InputLag) -> Time {
        let deadline = self.candidates.next_address_at().min(self.deadline);
        let resolve_at = self.search.as_ref().map_or(Time::MAX, |search| search.resolve_at);
        let transmission_at = self.candidates.next_dial_at().min(self.get_retransmission_time());
        let transmission_at = input_lag.postpone_deadline(now, transmission_at).min(resolve_at);
        if self.awaits_response() { deadline.min(transmission_at) } else { deadline }
    }

    /// Call it once for each entry of `due_initiators`. It seals a first message at once if that needs neither public-key
    /// work nor the application's code. `early_bytes` is the start of the message channel.
    pub fn poll_job(&mut self, context: &mut Context, early_bytes: &[u8]) -> Option<HandshakeJob> {
        (self.stage, self.is_due) = (Stage::Working, false);
        if let Some((source, message, _)) = self.responses.front_mut() {
            let (source, message) = (*source, std::mem::take(message));
            let exchange = self.exchanges[Mode::Full as usize].clone()?;
            return Some(self.create_job(move || exchange.open_response(source, &message)));
        }
        let mut ticket = None;
        // The payload is fixed as late as possible, so that it carries the calls made until then.
        if self.is_before_first_message() {
            Arc::make_mut(&mut self.request).write_payload(context.now, early_bytes);
            ticket = context.shared.node.lock_tickets(Side::Initiator).take(context.now, self.request.host);
        } else {
            Arc::make_mut(&mut self.request).is_allowed = true;
        }
        let request = self.request.clone();
        let Some(ticket) = ticket else {
            let compute_key = context.shared.take_ephemeral_key();
            return Some(self.create_job(move || request.seal_full(compute_key())));
        };
        let nonce = context.shared.entropy.generate_bytes();
        let work = move || request.seal_resumed(ticket, nonce);
        if context.shared.node.lock_filter().is_some() {
            return Some(self.create_job(work));
        }
        self.finish_step(context, crypto::run_and_erase_stack(work));
        None
    }

    pub fn finish_step(&mut self, context: &mut Context, step: Step) {
        self.stage = Stage::Sent;
        match step {
            Step::Sealed(exchange, packet, continuations) => {
                let index = exchange.mode as usize;
                (self.packet, self.exchanges[index]) = (packet, Some(Arc::new(exchange)));
                (self.transmission_count, self.retransmit_at) = (0, context.now);
                self.send_due_datagrams(context, &continuations);
            }
            Step::Opened(source, mode, Answer::Accepted { continuation_count, host: remote }, secrets, ticket) => {
                if context.shared.node.versions.negotiate(remote.versions).is_none() {
                    return self.handle_refusal(context, Refusal::NoCommonVersion(remote.versions.latest));
                }
                let (dial_address, alternatives) = self.candidates.select_address(source);
                let early_byte_count = self.request.count_early_bytes(continuation_count);
                let role = Role::Initiator { early_byte_count, alternatives };
                let (id, node_id, ticket) = (self.request.id, self.request.host, Some(ticket));
                let giver = self.request.credential.giver;
                let mut agreement =
                    Agreement { id, node_id, giver, source, dial_address, role, remote, secrets, ticket };
                agreement.record_completion(context, mode);
                self.outcome = Some(Outcome::Established(agreement));
            }
            Step::Opened(_, _, Answer::Refused(refusal), ..) => self.handle_refusal(context, refusal),
            Step::ForgedResponse => {
                context.counters.packets_dropped += 1;
                self.responses.pop_front();
            }
            Step::PeerNotAllowed => {
                context.counters.peers_refused += 1;
                self.fail(SessionError::PeerNotAllowed(self.describe_host()));
            }
            Step::Violation(cause) => self.fail(SessionError::ProtocolViolation(cause.into())),
        }
    }

    /// Handles a host's answer. Returns whether it was queued for a job, together with the sealed packet behind it.
    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        key: SessionKey,
        source: Source,
        packet: &[u8],
    ) -> Result<bool, Malformed> {
        let mut rest = packet;
        match Header::decode(&mut rest)? {
            Header::Response { mode, noise_message, .. } => {
                let exchange = self.exchanges[mode as usize].as_ref().ok_or(Malformed)?;
                // A response on a connection is opened at once, because the packets behind it need its keys.
                if mode == Mode::Full && source.connection.is_none() {
                    return self.queue_response(source, noise_message, rest).map(|()| true);
                }
                match crypto::run_and_erase_stack(|| exchange.open_response(source, noise_message)) {
                    Step::ForgedResponse => return Err(Malformed),
                    step => self.finish_step(context, step),
                }
            }
            Header::DialBack { host, .. } => {
                let id = source.connection.filter(|_| host == self.request.host).ok_or(Malformed)?;
                match self.stage == Stage::Sent && self.candidates.adopt_dial_back(context, key, id) {
                    true => context.pool.push_packet(id, self.packet.clone()),
                    false => context.pool.abort(id),
                }
            }
            Header::Retry(retry) => self.handle_retry(context, source, retry)?,
            Header::TicketRejected { .. }
                if self.stage == Stage::Sent && self.exchanges[Mode::Full as usize].is_none() =>
            {
                self.stage = Stage::Unsealed;
            }
            Header::VersionMismatch { version: HANDSHAKE_VERSION, .. } => return Err(Malformed),
            // The packet has no tag and may be corrupt, so only its repetition ends the handshake.
            Header::VersionMismatch { version, .. } if self.reported_version.replace(version) == Some(version) => {
                self.handle_refusal(context, Refusal::NoCommonVersion(version));
            }
            _ => {}
        }
        Ok(false)
    }

    /// Reports that a dial failed, or that its connection closed before the response.
    pub fn handle_dial_failure(&mut self, context: &mut Context, id: ConnectionId, is_refused: bool) {
        // A host that starts later should get a datagram before the next dial, or its session would begin on a connection.
        let awaits_datagram = is_refused && context.config.paths == Paths::Auto;
        let redial_at = if awaits_datagram { self.retransmit_at + self.retransmission_timeout } else { context.now };
        let outage = self.get_outage().filter(|_| is_refused);
        let blocked_redial_at = outage.map(|outage| outage.compute_repetition_time(context.now));
        self.candidates.handle_dial_failure(context, id, is_refused, redial_at, blocked_redial_at);
    }

    /// Returns the sealed packets that arrived before their keys.
    pub fn into_sealed_packets(self) -> impl Iterator<Item = (Source, Vec<u8>)> {
        self.responses.into_iter().filter_map(|(source, _, packet)| (!packet.is_empty()).then_some((source, packet)))
    }

    /// Returns `None` once the host has answered.
    fn get_outage(&self) -> Option<&Outage> {
        self.search.as_ref().filter(|search| search.resolve_at < Time::MAX).map(|search| &search.outage)
    }

    fn advance_outage(&mut self, context: &mut Context) {
        let Some(Search { outage, resolve_at }) = self.search.as_deref_mut() else { return };
        outage.is_port_closed |= self.candidates.has_closed_port();
        if *resolve_at <= context.now {
            *resolve_at = outage.compute_slow_step_time(context.now);
            self.candidates.resolve_names_again(context);
        }
    }

    fn get_retransmission_time(&self) -> Time {
        match self.get_outage() {
            Some(outage) if outage.is_port_closed && self.retransmit_at < Time::MAX => {
                self.retransmit_at.min(outage.compute_repetition_time(self.transmitted_at))
            }
            _ => self.retransmit_at,
        }
    }

    fn awaits_response(&self) -> bool {
        self.stage == Stage::Sent && self.responses.is_empty()
    }

    fn find_failure(&self, context: &Context) -> Option<SessionError> {
        let required_address = self.get_outage().and_then(|outage| outage.inherited_address);
        if !self.responses.is_empty() || !self.candidates.are_exhausted(required_address) {
            let timeout = context.config.handoff_timeout;
            (self.deadline <= context.now)
                .then(|| SessionError::HandshakeTimeout { timeout, peer: self.describe_host() })
        } else if !self.is_before_first_message() {
            // The other errors prove that no call was sent, but a connection that the host dialled may have carried some.
            Some(SessionError::PortClosed(self.describe_host()))
        } else if self.candidates.addresses.is_empty() {
            Some(SessionError::NoUsableAddress)
        } else if self.candidates.is_empty() {
            Some(SessionError::UnusableAddresses(self.describe_host()))
        } else {
            Some(SessionError::PortClosed(self.describe_host()))
        }
    }

    /// Sends the first message and `continuations` to the addresses that are due, and schedules the next transmission.
    fn send_due_datagrams(&mut self, context: &mut Context, continuations: &[Bytes]) {
        if context.config.paths == Paths::TcpOnly {
            self.retransmit_at = Time::MAX;
            return;
        }
        let read_time = context.input_lag.compute_read_time(context.now);
        let is_repetition =
            self.get_retransmission_time() <= if self.transmission_count == 0 { context.now } else { read_time };
        if is_repetition {
            let (timeout, count) = (self.retransmission_timeout, self.transmission_count);
            let expected_delay = self.request.credential.expected_delay.min(context.config.handoff_timeout / 3);
            let max_backoff = PROBE_INTERVAL.max(expected_delay);
            // One lost datagram must not end a handshake that has time for further copies.
            let backoff = context.rng.compute_backoff(timeout, count, max_backoff);
            let limit = ((self.deadline - context.now) / 2).max(PROBE_INTERVAL + PROBE_INTERVAL / 4);
            self.retransmit_at = context.now + backoff.min(limit);
            (self.transmission_count, self.transmitted_at) = (count.saturating_add(1), context.now);
        }
        for destination in self.candidates.take_destinations(is_repetition) {
            for packet in [&self.packet].into_iter().chain(continuations) {
                context.shared.datagrams.push_back((Transmit::unanswered(destination, packet.len()), packet.clone()));
            }
        }
    }

    fn create_job(&self, work: impl FnOnce() -> Step + Send + Sync + 'static) -> HandshakeJob {
        let id = self.request.id;
        HandshakeJob::new(false, move || JobOutput::Outgoing(id, work()))
    }

    fn queue_response(&mut self, source: Source, message: &[u8], sealed_packet: &[u8]) -> Result<(), Malformed> {
        let queued_bytes: usize = self.responses.iter().map(|(_, message, packet)| message.len() + packet.len()).sum();
        let total_bytes = queued_bytes + message.len() + sealed_packet.len();
        if self.responses.len() == MAX_QUEUED_RESPONSES || total_bytes > MAX_QUEUED_RESPONSE_BYTES {
            return Err(Malformed);
        }
        self.responses.push_back((source, message.to_vec(), sealed_packet.to_vec()));
        Ok(())
    }

    /// The host is busy, so neither a copy nor a dial would help. It sends a delay of zero once it has room.
    fn handle_retry(&mut self, context: &Context, source: Source, retry: Retry) -> Result<(), Malformed> {
        if Some(retry.sent_at) <= self.last_retry || !retry.has_valid_tag(&self.request.credential.key) {
            return Err(Malformed);
        }
        // The host does not know this node's deadline. Its invitation can be lost, and cannot reach a closed connection.
        let (timeout, remaining) = (context.config.handoff_timeout, self.deadline - context.now);
        // A `Retry` in a datagram shows that no connection is needed, so later silence means that the host is still busy.
        let (max_delay, dial_delay) = match source.connection {
            Some(_) => ((remaining / 4).max(timeout / 16), Duration::ZERO),
            None => ((remaining - remaining / 4).max(timeout / 3), timeout / 3),
        };
        let due_at = context.now + retry.delay.min(max_delay);
        self.search.iter_mut().for_each(|search| search.resolve_at = Time::MAX);
        (self.last_retry, self.transmission_count, self.retransmit_at) = (Some(retry.sent_at), 0, due_at);
        self.retransmission_timeout = CONTROL_RETRY_INTERVAL.max(retry.delay.min(timeout / 2) / 2);
        self.candidates.dials_start_at = due_at + dial_delay;
        Ok(())
    }

    fn handle_refusal(&mut self, context: &Context, refusal: Refusal) {
        let local = context.shared.node.versions.latest;
        self.outcome = Some(match refusal {
            Refusal::InvalidCredential { incarnation, clock } => Outcome::Refused(incarnation, clock),
            Refusal::PeerFilter => Outcome::Failed(SessionError::PeerRefused(self.describe_host())),
            Refusal::NoCommonVersion(remote) => Outcome::Failed(SessionError::VersionMismatch { local, remote }),
        });
    }

    fn fail(&mut self, error: SessionError) {
        self.outcome = Some(Outcome::Failed(error));
    }

    fn describe_host(&self) -> Box<PeerDescription> {
        Box::new(PeerDescription::new(self.request.host, self.candidates.addresses.iter().cloned()))
    }
}
