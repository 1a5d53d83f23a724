//! The ephemeral agreement that an introduced handshake has deferred.
//!
//! ```text
//! initiator                          host
//!     |<-- PublicKey -----------------|  accepts the new keys
//!     |--- Done --------------------->|  accepts the new keys, and uses them
//!     |<-- Done ----------------------|  uses them
//! ```
//!
//! `Done` promises that its sender has stopped using the provisional keys. Its receiver stores the ticket.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::HandshakeAction;
use super::context::{Context, Side};
use super::ephemeral::EphemeralKey;
use super::initiation::Exchange;
use super::noise::{self, Ephemeral, SessionSecrets};
use super::tickets::Ticket;
use crate::crypto::BoxedSecret;
use crate::wire::{Malformed, wire_enum};
use crate::{NodeId, SessionError, SessionId, Time};

/// Travels in the message channel.
pub(crate) enum RekeyFrame {
    PublicKey(Ephemeral),
    Done,
}

impl RekeyFrame {
    pub const TAGS: std::ops::RangeInclusive<u8> = 64..=65;
}

wire_enum!(RekeyFrame { 64 => PublicKey(key), 65 => Done });

/// What the session must do.
pub(crate) enum RekeyStep {
    /// Also accept the packets and certificates that derive from this direction secret.
    AcceptKeys(BoxedSecret),
    /// Derive packets and certificates only from this direction secret.
    UseKeys(BoxedSecret),
    /// The peer issues no more certificates under the provisional key.
    RetireKeys,
    Send(RekeyFrame),
}

/// The initiator's ephemeral key, as each side has it.
pub(super) enum InitiatorKey {
    Private(Arc<Exchange>),
    Public(Ephemeral),
}

/// What a rekey inherits from its handshake.
pub(super) struct Rekey {
    pub peer: NodeId,
    pub chaining_key: BoxedSecret,
    pub initiator_key: InitiatorKey,
    pub ticket_expiry: Time,
}

enum State {
    /// The host waits for its deadline, and the initiator for `PublicKey`.
    Deferred(Rekey),
    Computing,
    /// Only the host still has the `send_secret`.
    AwaitingDone {
        peer: NodeId,
        ticket: Ticket,
        send_secret: Option<BoxedSecret>,
    },
}

/// The sessions of one partition that have provisional keys.
#[derive(Default)]
pub(super) struct Rekeys {
    states: FxHashMap<SessionId, Box<State>>,
    deadlines: VecDeque<(Time, SessionId)>,
    due: VecDeque<(SessionId, Rekey, Option<Ephemeral>)>,
}

impl Rekeys {
    /// A host computes the agreement at `deadline`.
    pub fn insert(&mut self, id: SessionId, rekey: Rekey, deadline: Time) {
        if matches!(rekey.initiator_key, InitiatorKey::Public(_)) {
            self.deadlines.push_back((deadline, id));
        }
        self.states.insert(id, Box::new(State::Deferred(rekey)));
    }

    pub fn remove(&mut self, id: SessionId) {
        self.states.remove(&id);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.deadlines.front().map(|&(deadline, _)| deadline)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        while let Some(&(_, id)) = self.deadlines.front().filter(|&&(deadline, _)| deadline <= now) {
            self.deadlines.pop_front();
            self.queue_job(id, None);
        }
    }

    /// `host_key` is the public key that an initiator has received.
    fn queue_job(&mut self, id: SessionId, host_key: Option<Ephemeral>) {
        if let Some(state) = self.states.get_mut(&id)
            && let State::Deferred(rekey) = std::mem::replace(&mut **state, State::Computing)
        {
            self.due.push_back((id, rekey, host_key));
        }
    }
}

pub(super) fn poll_job(context: &mut Context) -> Option<RekeyJob> {
    let (id, Rekey { peer, chaining_key, initiator_key, ticket_expiry }, host_key) = context.rekeys.due.pop_front()?;
    let keys = match initiator_key {
        InitiatorKey::Private(exchange) => JobKeys::Initiator(exchange, host_key?),
        InitiatorKey::Public(initiator_key) => JobKeys::Host(context.take_ephemeral_key(), initiator_key),
    };
    Some(RekeyJob { id, peer, chaining_key, keys, ticket_expiry })
}

pub(super) fn finish_job(context: &mut Context, id: SessionId, output: Option<RekeyOutput>) {
    if !context.rekeys.states.contains_key(&id) {
        return;
    }
    let Some(RekeyOutput { peer, secrets, own_host_key, ticket_expiry }) = output else {
        let error = SessionError::ProtocolViolation("the peer's ephemeral key is not valid".into());
        return context.emit(HandshakeAction::Failed(id, error));
    };
    let SessionSecrets { initiator, responder, ticket } = secrets;
    let mut emit_step = |step| context.emit(HandshakeAction::Rekey(id, step));
    let send_secret = if let Some(host_key) = own_host_key {
        emit_step(RekeyStep::AcceptKeys(initiator));
        emit_step(RekeyStep::Send(RekeyFrame::PublicKey(host_key)));
        Some(responder)
    } else {
        emit_step(RekeyStep::AcceptKeys(responder));
        emit_step(RekeyStep::UseKeys(initiator));
        emit_step(RekeyStep::Send(RekeyFrame::Done));
        None
    };
    let ticket = Ticket { secret: ticket, expiry: ticket_expiry };
    context.rekeys.states.insert(id, Box::new(State::AwaitingDone { peer, ticket, send_secret }));
}

/// Returns the steps that precede the session's next frame, or an error if `frame` is out of order.
pub(super) fn handle_frame(
    now: Time,
    context: &mut Context,
    id: SessionId,
    frame: &RekeyFrame,
) -> Result<Vec<RekeyStep>, Malformed> {
    if let (
        Some(State::Deferred(Rekey { initiator_key: InitiatorKey::Private(_), .. })),
        &RekeyFrame::PublicKey(host_key),
    ) = (context.rekeys.states.get(&id).map(Box::as_ref), frame)
    {
        context.rekeys.queue_job(id, Some(host_key));
        return Ok(Vec::new());
    }
    let (Some(State::AwaitingDone { peer, ticket, send_secret }), RekeyFrame::Done) =
        (context.rekeys.states.remove(&id).map(|state| *state), frame)
    else {
        return Err(Malformed);
    };
    if now < ticket.expiry {
        context.store_ticket(if send_secret.is_some() { Side::Responder } else { Side::Initiator }, peer, ticket);
    }
    let answer = send_secret.map(|secret| [RekeyStep::UseKeys(secret), RekeyStep::Send(RekeyFrame::Done)]);
    Ok(answer.into_iter().flatten().chain([RekeyStep::RetireKeys]).collect())
}

/// Computes the agreement and the session's final secrets.
pub(super) struct RekeyJob {
    pub id: SessionId,
    peer: NodeId,
    chaining_key: BoxedSecret,
    keys: JobKeys,
    ticket_expiry: Time,
}

/// This node's ephemeral key, and the peer's public key.
enum JobKeys {
    Initiator(Arc<Exchange>, Ephemeral),
    Host(EphemeralKey, Ephemeral),
}

pub(super) struct RekeyOutput {
    peer: NodeId,
    secrets: SessionSecrets,
    /// The public key that a host has generated.
    own_host_key: Option<Ephemeral>,
    ticket_expiry: Time,
}

impl RekeyJob {
    /// Returns `None` if the peer's public key is a low-order point.
    pub fn run(self) -> Option<RekeyOutput> {
        let Self { peer, chaining_key, keys, ticket_expiry, .. } = self;
        let (agreement, host_key, is_host) = match keys {
            JobKeys::Initiator(exchange, host_key) => (exchange.agree(&host_key)?, host_key, false),
            JobKeys::Host(key, initiator_key) => {
                let key = key.into_key_pair();
                (key.agree(&initiator_key)?, key.public_key, true)
            }
        };
        let secrets = noise::derive_rekeyed_secrets(chaining_key, &host_key, &agreement);
        Some(RekeyOutput { peer, secrets, own_host_key: is_host.then_some(host_key), ticket_expiry })
    }
}
