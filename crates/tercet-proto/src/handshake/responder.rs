//! The responder's side of all handshakes.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use super::admission::Admission;
use super::agreement::{Agreement, Completion, Role};
use super::context::{Context, Side};
use super::continuation::{Continuation, MAX_CONTINUATIONS};
use super::expiring_map::ExpiringMap;
use super::noise::Mode;
use super::packet::{self, Fingerprint, FirstMessage, Header, Retry};
use super::parameters::Refusal;
use super::response::{Acceptance, Attempt, CredentialStatus, ResponseInput, ResponseJob, ResponseOutcome};
use super::{HandshakeAction, HandshakeJob};
use crate::crypto::{self, Secret};
use crate::packet::Source;
use crate::timers::{INITIAL_TIMEOUT, TIMER_GRANULARITY};
use crate::wire::Wire;
use crate::{Config, NodeId, SessionId, Time};

/// Behind this many waiting handshakes, continuations are dropped. That bounds their memory to 12 MiB.
pub(super) const MAX_QUEUED_WITH_CONTINUATIONS: usize = 1024;
const MAX_IMPERSONATED_NODES: usize = 4096;

/// A first message whose credential the RPC layer must look up.
pub(crate) struct Initiation(Attempt);

impl Initiation {
    /// The node that the message names as its sender. It is not authenticated yet.
    pub fn initiator(&self) -> NodeId {
        self.0.message.initiator
    }

    pub fn credential(&self) -> &[u8] {
        self.0.message.credential()
    }
}

/// What the RPC layer knows about a credential.
#[derive(Clone, Copy)]
pub(crate) struct Authorization {
    /// The key of the first message's tag.
    pub key: Secret,
    /// Names the giver's session or the published object. Classes are served round-robin.
    pub class: u64,
    /// The silence that the initiator expects, as in its `Credential`.
    pub expected_delay: Duration,
}

pub(super) struct Responder {
    /// First messages with a valid credential that wait for their continuations.
    incomplete: ExpiringMap<Fingerprint, Attempt>,
    /// Handshakes that become sessions only when the initiator has answered the response.
    pub half_open: ExpiringMap<SessionId, Agreement>,
    /// Full handshakes that wait for a job.
    admission: Admission<Attempt>,
    /// Resumed handshakes that wait for the peer filter. Each has consumed a ticket, which bounds their number.
    resumptions: VecDeque<HandshakeJob>,
    /// The handshakes with a valid credential.
    progress: HashMap<Fingerprint, Progress>,
    /// The pre-shared keys of nodes whose first message was forged, as the thief of a certificate can. Further
    /// forgeries are then recognized on arrival, without public-key work, and take none of that node's slots.
    impersonated_nodes: HashMap<NodeId, Secret>,
}

enum Progress {
    /// Queued or running. Holds the latest connection that carried a copy.
    Pending(Option<Box<Source>>),
    Established(SessionId),
}

impl Responder {
    pub fn new(config: &Config) -> Self {
        Self {
            incomplete: ExpiringMap::new(),
            half_open: ExpiringMap::new(),
            admission: Admission::new(config.max_queued_handshakes),
            resumptions: VecDeque::new(),
            progress: HashMap::new(),
            impersonated_nodes: HashMap::new(),
        }
    }

    pub fn queued_count(&self) -> usize {
        self.admission.len() + self.resumptions.len()
    }

    pub fn handle_first_message(&mut self, context: &mut Context, source: Source, message: FirstMessage) {
        let fingerprint = Fingerprint::new(message.initiator, message.session);
        // Copies are recognized without the credential, which the host may have forgotten since. Whoever saw the
        // session ID can replay the whole packet, so other bytes gain nothing by passing as a copy.
        if let Some(&Progress::Established(session)) = self.progress.get(&fingerprint) {
            return self.repeat_response(context, session, source, message.len());
        }
        let (continuations, credential) = (Vec::new(), CredentialStatus::Unknown);
        let attempt = Attempt { message, continuations, source, fingerprint, credential };
        context.emit(HandshakeAction::Authorize(Box::new(Initiation(attempt))));
    }

    /// Checks the tag of a first message, and processes it once its continuations have arrived.
    pub fn admit(
        &mut self,
        context: &mut Context,
        Initiation(mut attempt): Initiation,
        authorization: Option<Authorization>,
    ) {
        attempt.credential = match &authorization {
            Some(valid) if attempt.message.has_valid_tag(&valid.key) => CredentialStatus::Valid(*valid),
            Some(Authorization { key, .. }) => CredentialStatus::WrongTag(packet::compute_credential_proof(key)),
            None => CredentialStatus::Unknown,
        };
        if !attempt.is_authorized() {
            return self.process_attempt(context, attempt);
        }
        let is_incomplete = attempt.message.continuation_count > 0 && attempt.source.connection.is_none();
        if let Some(earlier) = self.incomplete.remove(attempt.fingerprint) {
            self.process_attempt(context, earlier);
        } else if is_incomplete
            && !self.progress.contains_key(&attempt.fingerprint)
            && self.queued_count() + self.incomplete.len() < MAX_QUEUED_WITH_CONTINUATIONS
        {
            attempt.continuations = vec![Vec::new(); attempt.message.continuation_count.min(MAX_CONTINUATIONS).into()];
            return self.incomplete.insert(attempt.fingerprint, attempt, context.now + TIMER_GRANULARITY * 3 / 2);
        }
        self.process_attempt(context, attempt);
    }

    pub fn handle_continuation(&mut self, context: &mut Context, continuation: &Continuation<'_>) {
        if let Some(attempt) = self.incomplete.get_mut(continuation.fingerprint)
            && continuation.store_ciphertext(&mut attempt.continuations)
            && let Some(attempt) = self.incomplete.remove(continuation.fingerprint)
        {
            self.process_attempt(context, attempt);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.incomplete.next_deadline().into_iter().chain(self.half_open.next_deadline()).min()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(attempt) = self.incomplete.pop_expired(context.now) {
            self.process_attempt(context, attempt);
        }
        while self.expire_half_open(context, context.now).is_some() {}
    }

    pub fn insert_half_open(&mut self, context: &mut Context, agreement: Agreement) {
        if self.half_open.len() >= context.config().max_queued_handshakes {
            self.expire_half_open(context, Time::MAX);
        }
        let Agreement { id, source, .. } = agreement;
        self.half_open.insert(id, agreement, context.now + context.config().handoff_timeout);
        self.repeat_response(context, id, source, 0);
    }

    fn expire_half_open(&mut self, context: &mut Context, now: Time) -> Option<()> {
        let Agreement { id, fingerprint, .. } = self.half_open.pop_expired(now)?;
        context.unconfirmed_tickets.remove(&id);
        self.progress.remove(&fingerprint?).map(drop)
    }

    /// A copy of a first message may be a replay, so a half-open session is answered only on its first path.
    fn repeat_response(&mut self, context: &mut Context, session: SessionId, source: Source, length: usize) {
        let Some(Agreement { source: first, role: Role::Responder { response, .. }, .. }) =
            self.half_open.get_mut(session)
        else {
            return context.emit(HandshakeAction::Duplicate { session, source, length });
        };
        match source.connection {
            _ if (first.address, first.connection) != (source.address, source.connection) => {
                discard_message(context, source)
            }
            Some(id) => context.emit(HandshakeAction::Authorized(id, Some(response.clone()))),
            None => context.emit(HandshakeAction::Send { destination: source, packet: response.clone() }),
        }
    }

    /// Answers a first message, queues it or asks for a retry.
    fn process_attempt(&mut self, context: &mut Context, attempt: Attempt) {
        let (source, session, authorization) = (attempt.source, attempt.message.session, attempt.authorization());
        if self.is_known_forgery(context, &attempt) {
            return discard_message(context, source);
        }
        let is_queued = match self.progress.get_mut(&attempt.fingerprint) {
            Some(&mut Progress::Established(session)) => {
                return self.repeat_response(context, session, source, attempt.message.len());
            }
            Some(Progress::Pending(connection)) => {
                *connection = source.connection.map(|_| Box::new(source)).or(connection.take());
                true
            }
            None if attempt.message.mode == Mode::Resumed => {
                return crypto::run_and_erase_stack(|| self.resume(context, attempt));
            }
            None => self.queue_attempt(context.now, attempt),
        };
        match authorization {
            Some(authorization) => self.report_delay(context, (source, session), &authorization, is_queued),
            None if is_queued => context.counters.packets_dropped += 1,
            None => discard_message(context, source),
        }
    }

    /// Only an authentic message consumes the ticket.
    fn resume(&mut self, context: &mut Context, attempt: Attempt) {
        let FirstMessage { initiator, session, .. } = attempt.message;
        let mut tickets = context.node.lock_tickets(Side::Responder);
        let opened = (tickets.get(context.now, initiator))
            .and_then(|ticket| attempt.open(context.node.key.id(), &ticket.secret))
            .and_then(|message| Some((message, tickets.take(context.now, initiator)?.expiry)));
        drop(tickets);
        let Some((message, ticket_expiry)) = opened else {
            context.counters.tickets_rejected += 1;
            return send_header(context, attempt.source, &Header::TicketRejected { session });
        };

        let input = ResponseInput::Resumed { message, nonce: context.entropy.generate_bytes(), ticket_expiry };
        let job = create_job(context, attempt);
        if context.filter.is_none() {
            let (attempt, outcome) = job.run(input);
            return self.finish_job(context, attempt, outcome);
        }
        if job.attempt.is_authorized() {
            self.progress.insert(job.attempt.fingerprint, Progress::Pending(None));
        }
        context.actions.extend(job.attempt.source.connection.map(|id| HandshakeAction::Authorized(id, None)));
        self.resumptions.push_back(job.into_job(input));
    }

    fn is_known_forgery(&self, context: &Context, attempt: &Attempt) -> bool {
        let pre_shared_key = self.impersonated_nodes.get(&attempt.message.initiator);
        attempt.message.mode == Mode::Full
            && pre_shared_key.is_some_and(|key| attempt.open(context.node.key.id(), key).is_none())
    }

    /// Returns whether the attempt was queued.
    fn queue_attempt(&mut self, now: Time, attempt: Attempt) -> bool {
        let Some(authorization) = attempt.authorization() else {
            return self.admission.push_refusal(now, attempt).is_none();
        };
        let fingerprint = attempt.fingerprint;
        self.progress.insert(fingerprint, Progress::Pending(None));
        let dropped = self.admission.push(authorization.class, attempt.message.initiator, attempt);
        dropped.is_none_or(|dropped| {
            self.progress.remove(&dropped.fingerprint);
            dropped.fingerprint != fingerprint
        })
    }

    /// Tells an initiator with a valid credential to wait, unless it would do so anyway.
    fn report_delay(
        &mut self,
        context: &mut Context,
        (source, session): (Source, SessionId),
        authorization: &Authorization,
        is_queued: bool,
    ) {
        let queue_delay = self.admission.estimate_delay();
        let expected_delay = authorization.expected_delay.min(context.config().handoff_timeout / 3);
        match source.connection {
            Some(connection) if is_queued => return context.emit(HandshakeAction::Authorized(connection, None)),
            // A retry packet costs more than the copies that it prevents, so it is sent only to prevent a dial.
            None if is_queued && queue_delay < INITIAL_TIMEOUT / 2 + expected_delay / 3 => return,
            _ => context.counters.handshakes_deferred += 1,
        }
        let retry = Retry::new(&authorization.key, session, context.now, queue_delay + INITIAL_TIMEOUT);
        send_header(context, source, &Header::Retry(retry));
    }

    #[inline]
    pub fn poll_job(&mut self, context: &mut Context) -> Option<HandshakeJob> {
        self.resumptions.pop_front().or_else(|| {
            let job = create_job(context, self.admission.pop()?);
            Some(job.into_job(ResponseInput::Full(context.take_ephemeral_key())))
        })
    }

    pub fn finish_job(&mut self, context: &mut Context, attempt: Attempt, outcome: ResponseOutcome) {
        let (source, initiator) = (attempt.source, attempt.message.initiator);
        match outcome {
            ResponseOutcome::Accepted(acceptance) => return self.establish_session(context, &attempt, acceptance),
            ResponseOutcome::Refused(refusal, packet) => {
                crate::log_limited!(INFO, peer = %initiator, address = %source.address, ?refusal, "handshake refused");
                context.counters.peers_refused += u64::from(refusal == Refusal::PeerFilter);
                context.emit(HandshakeAction::Send { destination: source, packet });
            }
            ResponseOutcome::Forged(pre_shared_key) if attempt.is_authorized() => {
                if self.impersonated_nodes.len() == MAX_IMPERSONATED_NODES {
                    self.impersonated_nodes.clear();
                }
                self.impersonated_nodes.insert(initiator, pre_shared_key);
                discard_message(context, source);
            }
            _ if attempt.is_authorized() => discard_message(context, source),
            _ => context.actions.extend(source.connection.map(HandshakeAction::Abort)),
        }
        if attempt.is_authorized() {
            self.forget(attempt.fingerprint);
        }
    }

    fn establish_session(&mut self, context: &mut Context, attempt: &Attempt, acceptance: Acceptance) {
        let Acceptance { id, remote, early_bytes, response, secrets, ticket_expiry } = acceptance;
        let (source, length) = (attempt.source, attempt.message.len());
        let packet_length = length + attempt.continuations.iter().map(Vec::len).sum::<usize>();
        // The responder dials only the IP address from which the session came.
        let dial_address =
            remote.addresses.0.first().map(|address| SocketAddr::new(source.address.ip(), address.port()));
        let completion = Completion {
            id,
            node_id: attempt.message.initiator,
            source,
            dial_address: dial_address.filter(|&address| context.config().allows_dialing(address)),
            fingerprint: Some(attempt.fingerprint),
            role: Role::Responder { response, early_bytes, packet_length },
            remote,
            secrets,
            ticket_expiry,
        };
        completion.establish(context);
        if let Some(Progress::Pending(Some(copy))) =
            self.progress.insert(attempt.fingerprint, Progress::Established(id))
            && copy.connection != source.connection
        {
            context.emit(HandshakeAction::Duplicate { session: id, source: *copy, length });
        }
    }

    pub fn forget(&mut self, fingerprint: Fingerprint) {
        self.progress.remove(&fingerprint);
    }
}

fn create_job(context: &mut Context, attempt: Attempt) -> ResponseJob {
    let id = context.generate_session_id();
    ResponseJob { node: context.node.clone(), filter: context.filter.clone(), now: context.now, id, attempt }
}

pub(super) fn send_header(context: &mut Context, destination: Source, header: &Header<'_>) {
    context.emit(HandshakeAction::Send { destination, packet: header.encode_to_vec().into() });
}

fn discard_message(context: &mut Context, source: Source) {
    context.counters.packets_dropped += 1;
    context.actions.extend(source.connection.map(HandshakeAction::Abort));
}
