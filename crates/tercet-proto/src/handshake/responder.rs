//! The responder's side of all handshakes.

use std::collections::{HashMap, VecDeque};
use std::hash::{Hash, RandomState};
use std::time::Duration;

use hashlink::LinkedHashMap;

use super::admission::{Admission, Decision};
use super::attempt::{Attempt, OpenedMessage, Rejection};
use super::continuation::{MAX_CONTINUATIONS, parse_continuation};
use super::initiator::FALLBACK_DELAY;
use super::noise::Mode;
use super::packet::{self, Fingerprint, FirstMessage, HANDSHAKE_VERSION, Header};
use super::parameters::{Parameters, Refusal};
use super::retry::Receipt;
use super::{Agreement, Authorization, Context, HandshakeJob, JobOutput, LocalNode, Role, Side};
use crate::crypto::keys::KeySchedule;
use crate::crypto::{self, Secret};
use crate::packet::{SealedHeader, Source};
use crate::timers::{INITIAL_TIMEOUT, TIMER_GRANULARITY};
use crate::wire::{Malformed, Wire};
use crate::{Config, NodeId, SessionId, Time};

/// Behind this many waiting handshakes, continuations are dropped. That bounds their memory to 12 MiB.
pub(super) const MAX_QUEUED_WITH_CONTINUATIONS: usize = 1024;
const MAX_IMPERSONATED_NODES: usize = 4096;
/// Further resumptions between two polls for jobs are queued, so that the driver keeps up with its socket.
pub(super) const MAX_IMMEDIATE_RESUMPTIONS: usize = 32;

/// Values with their deadlines. All have the same timeout, so the order of insertion is that of expiry.
type ExpiringMap<K, V> = LinkedHashMap<K, (Time, Box<V>), RandomState>;

/// What the partition must do for an incoming handshake.
#[expect(clippy::large_enum_variant, reason = "events are consumed at once, and a box would cost an allocation")]
pub(crate) enum ResponderEvent {
    Established(Agreement),
    /// Repeat the response of `session`. The copy of its first message may be a replay.
    Duplicate {
        session: SessionId,
        source: Source,
        length: usize,
    },
}

#[derive(Default)]
pub(crate) struct Responder {
    pub events: VecDeque<ResponderEvent>,
    /// First messages with a valid credential that wait for their continuations.
    incomplete: ExpiringMap<Fingerprint, Attempt>,
    /// Handshakes that become sessions only when the initiator has answered the response.
    half_open: ExpiringMap<SessionId, Agreement>,
    /// Handshakes that wait for a job. A resumed one has consumed its ticket, and has the payload that this opened.
    admission: Admission<(Attempt, Option<Box<OpenedMessage>>)>,
    /// The resumptions that have bypassed `admission` since the last `poll_job`.
    resumption_count: usize,
    /// Resumed handshakes that wait for the peer filter. Each has consumed a ticket, which bounds their number.
    resumptions: VecDeque<HandshakeJob>,
    /// The handshakes with a valid credential.
    progress: HashMap<Fingerprint, Progress>,
    /// The initiators of the authorized jobs that have not finished. An eviction removes them, since their peer filter may have
    /// decided before it.
    jobs: HashMap<Fingerprint, NodeId>,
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
        Self { admission: Admission::new(config.max_queued_handshakes), ..Self::default() }
    }

    pub fn queued_count(&self) -> usize {
        self.admission.len() + self.resumptions.len()
    }

    /// Handles a first message or a continuation. `authorize` looks up a credential for the node that the message names,
    /// which is not authenticated yet.
    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        source: Source,
        packet: &[u8],
        authorize: impl FnOnce(NodeId, &[u8]) -> Option<Authorization>,
    ) -> Result<(), Malformed> {
        let mut body = packet;
        let Header::Initiation { version, session } = Header::decode(&mut body)? else { return Err(Malformed) };
        if version != HANDSHAKE_VERSION {
            context.counters.packets_dropped += 1;
            let mismatch = Header::VersionMismatch { version: HANDSHAKE_VERSION, session };
            context.send_final_packet(source, mismatch.encode_to_vec());
        } else if let Some((fingerprint, index, ciphertext)) = parse_continuation(session, body) {
            self.handle_continuation(context, fingerprint, index, ciphertext);
        } else {
            let message = FirstMessage::parse(session, packet, body)?;
            let fingerprint = Fingerprint::new(message.initiator, session);
            // Copies are recognized without the credential, which the host may have forgotten since. Whoever saw the
            // session ID can replay the whole packet, so other bytes gain nothing by passing as a copy.
            if let Some(&Progress::Established(session)) = self.progress.get(&fingerprint) {
                self.repeat_response(context, session, source, packet.len());
                return Ok(());
            }
            let mut authorization = authorize(message.initiator, message.credential());
            let invalid = authorization.take_if(|authorization| !message.has_valid_tag(&authorization.key));
            let alteration_proof = invalid.map(|authorization| packet::compute_credential_proof(&authorization.key));
            let continuations = Vec::new();
            let attempt = Attempt { message, continuations, source, fingerprint, authorization, alteration_proof };
            self.admit_attempt(context, attempt);
        }
        Ok(())
    }

    /// Processes a first message once its continuations have arrived.
    fn admit_attempt(&mut self, context: &mut Context, mut attempt: Attempt) {
        if attempt.authorization.is_none() {
            return self.process_attempt(context, attempt);
        }
        let is_incomplete = attempt.message.continuation_count > 0 && attempt.source.connection.is_none();
        if let Some((_, earlier)) = self.incomplete.remove(&attempt.fingerprint) {
            self.process_attempt(context, *earlier);
        } else if is_incomplete
            && !self.progress.contains_key(&attempt.fingerprint)
            && self.queued_count() + self.incomplete.len() < MAX_QUEUED_WITH_CONTINUATIONS
        {
            attempt.continuations = vec![Vec::new(); attempt.message.continuation_count.min(MAX_CONTINUATIONS).into()];
            self.incomplete.insert(attempt.fingerprint, (context.now + TIMER_GRANULARITY * 3 / 2, Box::new(attempt)));
            return;
        }
        self.process_attempt(context, attempt);
    }

    fn handle_continuation(&mut self, context: &mut Context, fingerprint: Fingerprint, index: u8, ciphertext: &[u8]) {
        let Some((_, attempt)) = self.incomplete.get_mut(&fingerprint) else { return };
        let Some(stored) = attempt.continuations.get_mut(usize::from(index)) else { return };
        *stored = ciphertext.to_vec();
        if !attempt.continuations.iter().any(Vec::is_empty)
            && let Some((_, attempt)) = self.incomplete.remove(&fingerprint)
        {
            self.process_attempt(context, *attempt);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let deadlines = self.incomplete.front().map(|(_, entry)| entry.0).into_iter();
        let deadlines = deadlines.chain(self.admission.next_deadline());
        deadlines.chain(self.half_open.front().map(|(_, entry)| entry.0)).min()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(attempt) = pop_expired(&mut self.incomplete, context.now) {
            self.process_attempt(context, attempt);
        }
        while self.expire_half_open(context.now).is_some() {}
        self.admission.handle_timeout(context);
    }

    /// Sends the response, and keeps the session and its early bytes for `take_half_open`.
    pub fn insert_half_open(&mut self, context: &mut Context, agreement: Agreement) {
        if self.half_open.len() >= context.config.max_queued_handshakes {
            self.expire_half_open(Time::MAX);
        }
        let Agreement { id, source, .. } = agreement;
        self.half_open.insert(id, (context.now + context.config.handoff_timeout, Box::new(agreement)));
        self.repeat_response(context, id, source, 0);
    }

    pub fn is_half_open(&self, id: SessionId) -> bool {
        self.half_open.contains_key(&id)
    }

    /// Returns the half-open session of a sealed `packet`, if the packet is authentic.
    pub fn take_half_open(&mut self, header: SealedHeader, packet: &[u8]) -> Option<Agreement> {
        let secret = self.half_open.get(&header.session)?.1.secrets.packets[Side::Initiator as usize].clone();
        let mut keys = KeySchedule::new(secret, Time::ZERO, Duration::ZERO);
        keys.open(header.number, &mut packet.to_vec(), header.len())?;
        self.half_open.remove(&header.session).map(|(_, agreement)| *agreement)
    }

    fn expire_half_open(&mut self, now: Time) -> Option<()> {
        pop_expired(&mut self.half_open, now).map(|old| self.forget_session(old.node_id, old.remote.session))
    }

    /// A copy of a first message may be a replay, so a half-open session is answered only on its first path.
    fn repeat_response(&mut self, context: &mut Context, session: SessionId, source: Source, length: usize) {
        let Some(Agreement { source: first, role: Role::Responder { response, .. }, .. }) =
            self.half_open.get(&session).map(|(_, agreement)| &**agreement)
        else {
            return self.events.push_back(ResponderEvent::Duplicate { session, source, length });
        };
        if (first.address, first.connection) != (source.address, source.connection) {
            discard_message(context, source);
        } else if let Some(id) = source.connection {
            context.pool.mark_authorized(context.now, id);
            context.pool.push_packet(id, response.clone().into());
        } else {
            context.send_final_packet(source, response.to_vec());
        }
    }

    /// Answers a first message, queues it or asks for a retry.
    fn process_attempt(&mut self, context: &mut Context, attempt: Attempt) {
        let (source, is_resumed) = (attempt.source, attempt.message.mode == Mode::Resumed);
        if self.is_known_forgery(context, &attempt) {
            return discard_message(context, source);
        }
        match (self.progress.get_mut(&attempt.fingerprint), attempt.authorization) {
            (Some(&mut Progress::Established(session)), _) => {
                self.repeat_response(context, session, source, attempt.message.len());
            }
            (Some(Progress::Pending(connection)), authorization) => {
                *connection = source.connection.map(|_| Box::new(source)).or(connection.take());
                match authorization {
                    Some(authorization) => {
                        self.report_queue_delay(context, &Receipt::new(&attempt, &authorization), &authorization)
                    }
                    None => context.counters.packets_dropped += 1,
                }
            }
            (None, Some(authorization @ Authorization { restart_delay: Some(delay), .. })) => {
                Receipt::new(&attempt, &authorization).send_deferral(context, delay);
            }
            (None, _)
                if is_resumed
                    && (self.resumption_count < MAX_IMMEDIATE_RESUMPTIONS
                        || lacks_ticket_or_credential(context, &attempt)) =>
            {
                crypto::run_and_erase_stack(|| self.resume(context, attempt));
            }
            (None, Some(authorization)) => self.queue_attempt(context, attempt, authorization),
            (None, None) => match self.admission.push_refusal(context.now, (attempt, None)) {
                None => context.counters.packets_dropped += 1,
                Some(_) => discard_message(context, source),
            },
        }
    }

    fn resume(&mut self, context: &mut Context, attempt: Attempt) {
        let Some(message) = consume_ticket(context, &attempt) else { return };
        self.resumption_count += 1;
        if let Some(authorization) = &attempt.authorization {
            self.admission.record_bypass(context, authorization.class, attempt.message.initiator);
        }
        let answer = prepare_resumption(context, message);
        if context.shared.node.lock_filter().is_none() {
            let (id, node) = (context.generate_session_id(), &*context.shared.node);
            let result = answer(&attempt, node, node.create_parameters(context.now, id));
            return self.apply_result(context, &attempt, result);
        }
        if attempt.authorization.is_some() {
            self.progress.insert(attempt.fingerprint, Progress::Pending(None));
        }
        attempt.source.connection.inspect(|&id| context.pool.mark_authorized(context.now, id));
        let job = self.create_job(context, attempt, answer);
        self.resumptions.push_back(job);
    }

    fn is_known_forgery(&self, context: &Context, attempt: &Attempt) -> bool {
        let pre_shared_key = self.impersonated_nodes.get(&attempt.message.initiator);
        attempt.message.mode == Mode::Full
            && pre_shared_key.is_some_and(|key| attempt.open(&context.shared.node, key, Time::MAX).is_none())
    }

    fn queue_attempt(&mut self, context: &mut Context, attempt: Attempt, mut authorization: Authorization) {
        let (initiator, fingerprint) = (attempt.message.initiator, attempt.fingerprint);
        let receipt = Receipt::new(&attempt, &authorization);
        authorization.expected_delay = match self.admission.decide(context, authorization.class, initiator, receipt) {
            Decision::Defer(delay) => return receipt.send_deferral(context, delay),
            Decision::Admit { is_invited: true } => FALLBACK_DELAY,
            Decision::Admit { is_invited: false } => authorization.expected_delay,
        };
        let mut message = None;
        // A forged message must not take one of the initiator's slots.
        if attempt.message.mode == Mode::Resumed {
            message = crypto::run_and_erase_stack(|| consume_ticket(context, &attempt).map(Box::new));
            if message.is_none() {
                return;
            }
        }
        self.progress.insert(fingerprint, Progress::Pending(None));
        if let Some((dropped, _)) = self.admission.push(context.now, authorization.class, initiator, (attempt, message))
        {
            self.progress.remove(&dropped.fingerprint);
            if dropped.fingerprint == fingerprint {
                return receipt.send_deferral(
                    context,
                    self.admission.estimate_delay(context.now, authorization.class) + INITIAL_TIMEOUT,
                );
            }
        }
        self.report_queue_delay(context, &receipt, &authorization);
    }

    /// Tells the initiator of a queued message to wait, unless it would do so anyway.
    fn report_queue_delay(&self, context: &mut Context, receipt: &Receipt, authorization: &Authorization) {
        if let Some(connection) = receipt.source.connection {
            return context.pool.mark_authorized(context.now, connection);
        }
        // A `Retry` costs about as much as the copies that it prevents, so it is sent only to prevent a dial.
        let (queue_delay, expected_delay) = (
            self.admission.estimate_delay(context.now, authorization.class),
            authorization.expected_delay.min(context.config.handoff_timeout / 3),
        );
        if queue_delay >= INITIAL_TIMEOUT / 2 + expected_delay / 3 {
            let delay = queue_delay.saturating_mul(2).min(context.config.handoff_timeout);
            receipt.send_deferral(context, delay + INITIAL_TIMEOUT);
        }
    }

    #[inline]
    pub fn poll_job(&mut self, context: &mut Context) -> Option<HandshakeJob> {
        self.resumption_count = 0;
        self.resumptions.pop_front().or_else(|| match self.admission.poll(context)? {
            (attempt, Some(message)) => {
                let answer = prepare_resumption(context, *message);
                Some(self.create_job(context, attempt, answer).mark_short())
            }
            (attempt, None) => {
                let compute_key = context.shared.take_ephemeral_key();
                Some(
                    self.create_job(context, attempt, |attempt, node, local| {
                        attempt.answer_full(node, local, compute_key)
                    }),
                )
            }
        })
    }

    /// `answer` receives this node's parameters for the new session.
    fn create_job(
        &mut self,
        context: &mut Context,
        attempt: Attempt,
        answer: impl FnOnce(&Attempt, &LocalNode, Parameters) -> Result<Agreement, Rejection> + Send + Sync + 'static,
    ) -> HandshakeJob {
        if attempt.authorization.is_some() {
            self.jobs.insert(attempt.fingerprint, attempt.message.initiator);
        }
        let (id, now, node) = (context.generate_session_id(), context.now, context.shared.node.clone());
        HandshakeJob::new(true, move || {
            let result = answer(&attempt, &node, node.create_parameters(now, id));
            JobOutput::Incoming(attempt, result)
        })
    }

    /// Discards the handshakes of `peer` that may have passed the peer filter. Their repetitions are filtered again.
    pub fn evict(&mut self, peer: NodeId) {
        self.jobs.retain(|_, initiator| *initiator != peer);
        self.half_open.retain(|_, (_, agreement)| {
            if agreement.node_id == peer {
                self.progress.remove(&Fingerprint::new(peer, agreement.remote.session));
            }
            agreement.node_id != peer
        });
    }

    pub fn finish_job(&mut self, context: &mut Context, attempt: &Attempt, result: Result<Agreement, Rejection>) {
        if attempt.authorization.is_some() && self.jobs.remove(&attempt.fingerprint).is_none() {
            self.progress.remove(&attempt.fingerprint);
            return discard_message(context, attempt.source);
        }
        self.apply_result(context, attempt, result);
    }

    fn apply_result(&mut self, context: &mut Context, attempt: &Attempt, result: Result<Agreement, Rejection>) {
        let (source, initiator, length) = (attempt.source, attempt.message.initiator, attempt.message.len());
        match result {
            Ok(mut agreement) => {
                let session = agreement.id;
                agreement.record_completion(context, attempt.message.mode);
                self.events.push_back(ResponderEvent::Established(agreement));
                let previous = self.progress.insert(attempt.fingerprint, Progress::Established(session));
                if let Some(Progress::Pending(Some(copy))) = previous
                    && copy.connection != source.connection
                {
                    self.events.push_back(ResponderEvent::Duplicate { session, source: *copy, length });
                }
                return;
            }
            Err(Rejection::Refused(refusal, packet)) => {
                crate::log_limited!(INFO, peer = %initiator, address = %source.address, ?refusal, "handshake refused");
                context.counters.peers_refused += u64::from(refusal == Refusal::PeerFilter);
                context.send_final_packet(source, packet);
            }
            Err(_) if attempt.authorization.is_none() => _ = source.connection.inspect(|&id| context.pool.abort(id)),
            Err(Rejection::Forged(pre_shared_key)) => {
                if self.impersonated_nodes.len() == MAX_IMPERSONATED_NODES {
                    self.impersonated_nodes.clear();
                }
                self.impersonated_nodes.insert(initiator, pre_shared_key);
                discard_message(context, source);
            }
            Err(Rejection::InvalidKey) => discard_message(context, source),
        }
        if attempt.authorization.is_some() {
            self.progress.remove(&attempt.fingerprint);
        }
    }

    /// Forgets the first message of a session that has ended. `remote_id` is the initiator's name for it.
    pub fn forget_session(&mut self, initiator: NodeId, remote_id: SessionId) {
        self.progress.remove(&Fingerprint::new(initiator, remote_id));
    }
}

/// Such a resumption creates no session, so its answer costs about as much as a `Retry`.
fn lacks_ticket_or_credential(context: &Context, attempt: &Attempt) -> bool {
    attempt.authorization.is_none()
        || context.shared.node.lock_tickets(Side::Responder).get(context.now, attempt.message.initiator).is_none()
}

/// Only an authentic message consumes the ticket. Any other gets `TicketRejected`.
fn consume_ticket(context: &mut Context, attempt: &Attempt) -> Option<OpenedMessage> {
    let FirstMessage { initiator, session, .. } = attempt.message;
    let mut tickets = context.shared.node.lock_tickets(Side::Responder);
    let ticket = tickets.get(context.now, initiator);
    let opened = ticket.and_then(|ticket| attempt.open(&context.shared.node, &ticket.secret, ticket.expiry));
    let opened = opened.inspect(|_| drop(tickets.take(context.now, initiator)));
    drop(tickets);
    if opened.is_none() {
        context.counters.tickets_rejected += 1;
        context.send_final_packet(attempt.source, Header::TicketRejected { session }.encode_to_vec());
    }
    opened
}

/// Returns the function that answers a resumed first message.
fn prepare_resumption(
    context: &mut Context,
    message: OpenedMessage,
) -> impl FnOnce(&Attempt, &LocalNode, Parameters) -> Result<Agreement, Rejection> + use<> {
    let nonce = context.shared.entropy.generate_bytes();
    move |attempt, node, local| attempt.answer_message(node, local, message, &nonce, None)
}

fn discard_message(context: &mut Context, source: Source) {
    context.counters.packets_dropped += 1;
    source.connection.inspect(|&id| context.pool.abort(id));
}

fn pop_expired<K: Hash + Eq, V>(map: &mut ExpiringMap<K, V>, now: Time) -> Option<V> {
    map.front().filter(|(_, (deadline, _))| *deadline <= now)?;
    map.pop_front().map(|(_, (_, value))| *value)
}
