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
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::HandshakeAction;
use super::context::{Context, Side};
use super::ephemeral::EphemeralKey;
use super::initiation::Exchange;
use super::noise::{self, Ephemeral, SessionSecrets};
use super::tickets::Ticket;
use crate::config::MAX_REKEY_DELAY;
use crate::crypto::BoxedSecret;
use crate::time::{Timer, TimerSet};
use crate::wire::{Malformed, wire_enum};
use crate::{Address, Config, NodeId, PeerDescription, SessionError, SessionId, Time};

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
    /// Accept no more packets under the provisional keys.
    EraseKeys,
    Send(RekeyFrame),
}

/// The initiator's ephemeral key, as each side has it.
pub(super) enum InitiatorKey {
    Private(Arc<Exchange>),
    Public(Ephemeral),
}

/// What a rekey inherits from its handshake.
pub(super) struct Rekey {
    pub chaining_key: BoxedSecret,
    pub initiator_key: InitiatorKey,
}

enum State {
    /// The host waits for its timer, and the initiator for `PublicKey`.
    Deferred(Rekey),
    Computing,
    /// Only the host still has the `send_secret`.
    AwaitingDone {
        ticket: BoxedSecret,
        send_secret: Option<BoxedSecret>,
    },
    /// Packets under the provisional keys can still be under way.
    Done,
}

struct Entry {
    peer: NodeId,
    ticket_expiry: Time,
    /// When the session ends unless it is rekeyed.
    deadline: Time,
    timer: Timer,
    state: State,
}

/// The sessions of one partition that have provisional keys.
#[derive(Default)]
pub(super) struct Rekeys {
    entries: FxHashMap<SessionId, Box<Entry>>,
    timers: TimerSet<SessionId>,
    /// An initiator's have the host's public key.
    due: VecDeque<(SessionId, Rekey, Option<Ephemeral>)>,
}

/// An outage that the lease tolerates must not end the session, whatever the host's `rekey_delay` is.
fn compute_timeout(config: &Config) -> Duration {
    config.lease_duration + MAX_REKEY_DELAY
}

impl Rekeys {
    pub fn insert(
        &mut self,
        now: Time,
        config: &Config,
        (id, peer): (SessionId, NodeId),
        ticket_expiry: Time,
        rekey: Rekey,
    ) {
        let (deadline, mut timer) = (now + compute_timeout(config), Timer::default());
        let is_host = matches!(rekey.initiator_key, InitiatorKey::Public(_));
        self.timers.arm(&mut timer, id, if is_host { now + config.rekey_delay } else { deadline });
        self.entries
            .insert(id, Box::new(Entry { peer, ticket_expiry, deadline, timer, state: State::Deferred(rekey) }));
    }

    pub fn remove(&mut self, id: SessionId) {
        if let Some(mut entry) = self.entries.remove(&id) {
            self.timers.disarm(&mut entry.timer, id);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.next_deadline()
    }

    pub fn has_due_jobs(&self) -> bool {
        !self.due.is_empty()
    }
}

pub(super) fn handle_timeout(now: Time, context: &mut Context) {
    while let Some(id) = context.rekeys.timers.pop_expired(now) {
        let Some(mut entry) = context.rekeys.entries.remove(&id) else { continue };
        match std::mem::replace(&mut entry.state, State::Computing) {
            State::Done => context.emit(HandshakeAction::Rekey(id, RekeyStep::EraseKeys)),
            State::Deferred(rekey) if now < entry.deadline => {
                let Rekeys { entries, timers, due } = &mut context.rekeys;
                entry.timer = Timer::default();
                timers.arm(&mut entry.timer, id, entry.deadline);
                entries.insert(id, entry);
                due.push_back((id, rekey, None));
            }
            _ => {
                let peer = PeerDescription::new(entry.peer, Vec::<Address>::new());
                let error = SessionError::handshake_timeout(compute_timeout(context.config()), peer);
                context.emit(HandshakeAction::Failed(id, error));
            }
        }
    }
}

pub(super) fn poll_job(context: &mut Context) -> Option<RekeyJob> {
    let (id, Rekey { chaining_key, initiator_key }, host_key) = context.rekeys.due.pop_front()?;
    let keys = match initiator_key {
        InitiatorKey::Private(exchange) => JobKeys::Initiator(exchange, host_key?),
        InitiatorKey::Public(initiator_key) => JobKeys::Host(context.take_ephemeral_key(), initiator_key),
    };
    Some(RekeyJob { id, chaining_key, keys })
}

pub(super) fn finish_job(context: &mut Context, id: SessionId, output: Option<RekeyOutput>) {
    let Context { rekeys, actions, .. } = context;
    let Some(entry) = rekeys.entries.get_mut(&id) else { return };
    let Some(RekeyOutput { secrets: SessionSecrets { initiator, responder, ticket }, own_host_key }) = output else {
        let error = SessionError::ProtocolViolation("the peer's ephemeral key is not valid".into());
        return actions.push_back(HandshakeAction::Failed(id, error));
    };
    let mut emit_step = |step| actions.push_back(HandshakeAction::Rekey(id, step));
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
    entry.state = State::AwaitingDone { ticket, send_secret };
}

/// Returns the steps that precede the session's next frame, or an error if `frame` is out of order.
pub(super) fn handle_frame(
    now: Time,
    context: &mut Context,
    id: SessionId,
    frame: &RekeyFrame,
) -> Result<Vec<RekeyStep>, Malformed> {
    let Rekeys { entries, timers, due } = &mut context.rekeys;
    let entry = entries.get_mut(&id).ok_or(Malformed)?;
    match (std::mem::replace(&mut entry.state, State::Computing), frame) {
        (
            State::Deferred(rekey @ Rekey { initiator_key: InitiatorKey::Private(_), .. }),
            &RekeyFrame::PublicKey(key),
        ) => {
            due.push_back((id, rekey, Some(key)));
            Ok(Vec::new())
        }
        (State::AwaitingDone { ticket, send_secret }, RekeyFrame::Done) => {
            entry.state = State::Done;
            timers.disarm(&mut entry.timer, id);
            timers.arm(&mut entry.timer, id, now + MAX_REKEY_DELAY);
            let (peer, ticket) = (entry.peer, Ticket { secret: ticket, expiry: entry.ticket_expiry });
            if now < ticket.expiry {
                context.store_ticket(
                    if send_secret.is_some() { Side::Responder } else { Side::Initiator },
                    peer,
                    ticket,
                );
            }
            let answer = send_secret.map(|secret| [RekeyStep::UseKeys(secret), RekeyStep::Send(RekeyFrame::Done)]);
            Ok(answer.into_iter().flatten().chain([RekeyStep::RetireKeys]).collect())
        }
        _ => Err(Malformed),
    }
}

/// Computes the agreement and the session's final secrets.
pub(super) struct RekeyJob {
    pub id: SessionId,
    chaining_key: BoxedSecret,
    keys: JobKeys,
}

/// This node's ephemeral key, and the peer's public key.
enum JobKeys {
    Initiator(Arc<Exchange>, Ephemeral),
    Host(EphemeralKey, Ephemeral),
}

pub(super) struct RekeyOutput {
    secrets: SessionSecrets,
    /// The public key that a host has generated.
    own_host_key: Option<Ephemeral>,
}

impl RekeyJob {
    /// Returns `None` if the peer's public key is a low-order point.
    pub fn run(self) -> Option<RekeyOutput> {
        let (agreement, host_key, is_host) = match self.keys {
            JobKeys::Initiator(exchange, host_key) => (exchange.agree(&host_key)?, host_key, false),
            JobKeys::Host(key, initiator_key) => {
                let key = key.into_key_pair();
                (key.agree(&initiator_key)?, key.public_key, true)
            }
        };
        let secrets = noise::derive_rekeyed_secrets(self.chaining_key, &host_key, &agreement);
        Some(RekeyOutput { secrets, own_host_key: is_host.then_some(host_key) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{KeyPair, box_secret};

    #[test]
    fn derive_the_final_secrets_from_the_ephemeral_agreement() {
        let [first, second] = [1, 2].map(|index| {
            let keys =
                JobKeys::Host(EphemeralKey::Computed(KeyPair::new(&[9; 32])), KeyPair::new(&[index; 32]).public_key);
            **RekeyJob { id: SessionId(1), chaining_key: box_secret(&[0; 32]), keys }.run().unwrap().secrets.initiator
        });
        assert_ne!(first, second);
    }
}
