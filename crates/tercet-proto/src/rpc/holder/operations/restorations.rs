//! Starts, repeats and ends the restoration of references and revokers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{capacity, references, revocation};
use crate::handshake::Outage;
use crate::identity::Incarnation;
use crate::io::SessionKey;
use crate::rpc::audit::compare_counts;
use crate::rpc::holder::host_credential::{HostGeneration, RestoreToken};
use crate::rpc::holder::reference::{CapacityWait, Reference};
use crate::rpc::holder::restoration::{RETRY_INTERVAL, Restoration};
use crate::rpc::holder::timer::HolderTimer;
use crate::rpc::tables::{ImportMessage, Tables, Task};
use crate::time::Timer;
use crate::timers::{INITIAL_TIMEOUT, scale};
use crate::{Event, ReferenceError, ReferenceId, SessionError, Time};

/// After the old process of a host has refused a handshake, the wait for the next one is this part of the outage.
const REFUSAL_DIVISOR: u32 = 8;
/// After a planned stop the successor is expected soon, and each handshake after the first sets its own pace.
const PLANNED_RETRY_INTERVAL: Duration = scale(INITIAL_TIMEOUT, 1, 5);

/// Makes the calls and gifts of a restorable reference wait for its host, or lets them continue.
pub fn set_restoring(tables: &mut Tables, id: ReferenceId, is_restoring: bool) {
    if tables.references[id].is_restoring != is_restoring {
        references::update_restoring_flag(tables, id, is_restoring);
        tables.references[id].close_gift_source();
        tables.outbox.emit(Event::ReferenceChanged(id));
        tables.outbox.schedule_reference(id);
    }
}

/// Takes from a restorable reference all that belongs to its export or its session. It must have no route and no sent call.
///
/// | Of the session | Afterwards |
/// |---|---|
/// | The route, the credit, the gift source | Gone with `Reference::clear_target` |
/// | What the host was told or has reported | Forgotten |
/// | The waits for the host's clock and for an `Accept` | Ended |
/// | The budget, the memory account, the wait for capacity | Kept, with the ended session, until [`move_reference`] |
pub fn suspend_reference(tables: &mut Tables, id: ReferenceId) {
    let reference = &mut tables.references[id];
    reference.calls.record_new_export();
    (reference.awaits_host_clock, reference.must_accept) = (false, false);
    let peer = reference.peer;
    match reference.is_restoring {
        true => tables.outbox.emit(Event::ReferenceChanged(id)),
        false => set_restoring(tables, id, true),
    }
    // A call that was made during the handoff counts against the giver's session.
    move_reference(tables, id, peer);
}

/// Lets a suspended reference and its calls count against session `peer`.
pub fn move_reference(tables: &mut Tables, id: ReferenceId, peer: SessionKey) {
    references::update_restoring_flag(tables, id, false);
    tables.references[id].peer = peer;
    references::update_restoring_flag(tables, id, true);
    for call in tables.references[id].calls.unsent() {
        let call = &mut tables.calls.entries[call];
        tables.budgets.update(call.peer, |usage| *usage -= call.usage());
        tables.outbox.schedule_session(std::mem::replace(&mut call.peer, peer));
        tables.budgets.update(peer, |usage| *usage += call.usage());
    }
    capacity::end_capacity_wait(tables, id);
}

/// Lets reference `id` wait in place of `fallback`, if that is restoring and `id` has taken its token. Returns the session in
/// whose queue it must then be entered.
#[cold]
pub fn transfer_restoration(tables: &mut Tables, id: ReferenceId, fallback: ReferenceId) -> Option<SessionKey> {
    tables.references.get(fallback).filter(|fallback| fallback.is_restoring && fallback.token.is_none())?;
    let Reference { peer, token, .. } = tables.references.get(id)?;
    let (peer, &RestoreToken { ref credential, is_queued, .. }) = (*peer, token.as_ref()?);
    if let Some(restoration) = tables.restorations.entries.get_mut(&credential.generation) {
        restoration.references.iter_mut().filter(|own| **own == fallback).for_each(|own| *own = id);
    }
    set_restoring(tables, fallback, false);
    set_restoring(tables, id, true);
    move_reference(tables, id, peer);
    is_queued.then_some(peer)
}

/// Checks that each restoring reference depends only on its own session, which is one of `peers`.
pub(super) fn audit_restorations(tables: &Tables, peers: &[SessionKey]) -> Result<(), String> {
    let mut counts = BTreeMap::<_, usize>::new();
    for (id, reference) in &tables.references {
        let is_suspended = reference.is_confirmed() && reference.route.is_none();
        if !reference.is_restoring {
            compare_counts("confirmed without a route", is_suspended && !reference.is_unused(), false)?;
            continue;
        }
        *counts.entry(reference.peer).or_default() += 1;
        let is_waiter = || tables.budgets.0.get(reference.peer).is_some_and(|budget| budget.waiters.contains(&id));
        let has_foreign_call = || reference.calls.unsent().any(|call| tables.calls[call].peer != reference.peer);
        let has_stale_state = reference.calls.sent().next().is_some()
            || has_foreign_call()
            || (reference.capacity_wait == Some(CapacityWait::Peer) && !is_waiter())
            || reference.awaits_host_clock
            || reference.calls.truncation.as_ref().is_some_and(|truncation| truncation.is_announced);
        compare_counts("state of an ended session", is_suspended && has_stale_state, false)?;
    }
    compare_counts("restoring references", tables.restorations.reference_count, counts.values().sum())?;
    for &peer in peers {
        let count = counts.remove(&peer).unwrap_or(0);
        compare_counts("restoring references of a peer", tables.budgets.count_restoring_references(peer), count)?;
    }
    compare_counts("removed sessions with restoring references", counts.len(), 0)
}

/// Ends the placeholders of a restoring reference in time, since their recipients wait no longer.
#[cold]
pub fn limit_deferred_gifts(tables: &mut Tables, id: ReferenceId) {
    let reference = &mut tables.references[id];
    if let Some(made_at) = reference.deferred_gifts.iter().map(|deferred| deferred.gift.made_at).min() {
        let deadline = made_at + tables.config.handoff_timeout;
        tables.holder_timers.arm(&mut reference.timer, HolderTimer::Reference(id), deadline);
    }
}

pub(super) fn handle_gift_timeout(tables: &mut Tables, id: ReferenceId) {
    tables.references[id].timer = Timer::default();
    tables.outbox.schedule_reference(id);
}

/// Returns the error of a gift of a restoring reference, once its recipient waits no longer.
#[cold]
pub(super) fn find_gift_timeout(tables: &Tables, reference: &Reference, made_at: Time) -> Option<ReferenceError> {
    let token = reference.token.as_ref().filter(|_| made_at + tables.config.handoff_timeout <= tables.now)?;
    Some(token.credential.create_timeout_error(tables.config.handoff_timeout))
}

/// Restores reference `id` before the idle ones, and starts its restoration if that is postponed.
#[cold]
pub fn expedite_restoration(tables: &mut Tables, id: ReferenceId) {
    let Reference { token: Some(token), is_restoring, peer, .. } = &mut tables.references[id] else { return };
    if *is_restoring && !std::mem::replace(&mut token.is_urgent, true) {
        tables.outbox.push(Task::Import(*peer, ImportMessage::ExpediteRestoration(id)));
    }
    if let Some(generation) = tables.restorations.take_postponed(token.credential.generation.host) {
        tables.outbox.push(Task::AttemptRestoration(Box::new(generation)));
    }
}

/// Forgets what the application has released. Returns whether anything still waits.
pub fn prune_restoration(tables: &mut Tables, generation: HostGeneration) -> bool {
    let Some(restoration) = tables.restorations.entries.get_mut(&generation) else { return false };
    restoration.references.retain(|&id| tables.references.get(id).is_some_and(Reference::is_confirmed));
    let unused = restoration.revokers.extract_if(.., |(id, _)| tables.revokers.is_abandoned(*id)).collect::<Vec<_>>();
    let is_needed = !restoration.is_speculative() || !restoration.suspect_sessions.is_empty();
    unused.into_iter().for_each(|(id, _)| revocation::release_revoker(tables, id));
    if !is_needed {
        tables.restorations.entries.remove(&generation);
    }
    is_needed
}

/// Schedules the next handshake, or gives up once the tokens have expired.
pub fn retry_restoration(
    tables: &mut Tables,
    generation: HostGeneration,
    is_port_closed: bool,
    add_jitter: impl FnOnce(Duration) -> Duration,
) {
    let Some(restoration) = tables.restorations.entries.get_mut(&generation) else { return };
    let (outage, expiry) = (tables.now - restoration.started_at, restoration.get_deadline());
    if expiry <= tables.now {
        let error = restoration.credential.create_timeout_error(restoration.credential.lifetime);
        return fail_restoration(tables, generation, &error);
    }
    restoration.is_port_closed = is_port_closed;
    if !std::mem::replace(&mut restoration.has_failed_handshake, true) {
        let is_watched = |&&id: &&ReferenceId| tables.references.get(id).is_some_and(|held| held.is_watched);
        restoration
            .references
            .iter()
            .filter(is_watched)
            .for_each(|&id| tables.outbox.emit(Event::ReferenceChanged(id)));
    }
    let delay = match restoration.is_planned() && is_port_closed {
        true => PLANNED_RETRY_INTERVAL,
        false => outage.clamp(INITIAL_TIMEOUT, RETRY_INTERVAL),
    };
    let delay = delay.max(outage / Outage::LONG_OUTAGE_DIVISOR);
    tables.restorations.schedule_attempt(
        &mut tables.holder_timers,
        generation,
        expiry.min(tables.now + add_jitter(delay)),
    );
}

/// Dials again at once with another giver, if a peer filter has caused `error`. Returns `None` otherwise, or if none is left.
pub fn retry_introduction(tables: &mut Tables, generation: HostGeneration, error: &SessionError) -> Option<()> {
    let Restoration { credential, introductions, .. } = tables.restorations.entries.get_mut(&generation)?;
    *credential = introductions.as_mut()?.take_alternative(tables.now, credential, error)?.into();
    tables.restorations.schedule_attempt(&mut tables.holder_timers, generation, tables.now);
    Some(())
}

/// Forgets the inherited certificates once they have expired.
pub fn purge_inheritance(tables: &mut Tables) {
    if let Some(expiry) = tables.node.inheritance.remove_expired(tables.now) {
        tables.holder_timers.arm(&mut Timer::default(), HolderTimer::Inheritance, expiry);
    }
}

pub fn expire_publications_at(tables: &mut Tables, deadline: Time) {
    tables.holder_timers.arm(&mut Timer::default(), HolderTimer::Publications, deadline);
}

/// Ends all restorations, since no timer runs after the node has closed.
pub fn close_restorations(tables: &mut Tables) {
    while let Some(&generation) = tables.restorations.entries.keys().next() {
        fail_restoration(tables, generation, &ReferenceError::Session(SessionError::LocalShutdown));
    }
}

/// Records the end of the handshake of `session`. Returns whether that was the restoration's current one.
pub fn end_handshake(tables: &mut Tables, generation: HostGeneration, session: SessionKey) -> bool {
    let restoration = tables.restorations.entries.get_mut(&generation);
    restoration.is_some_and(|restoration| restoration.handshake.take_if(|own| *own == session).is_some())
}

/// Handles the refusal of the credential by this incarnation of the host, in the handshake of `session`.
pub fn refuse_restoration(
    tables: &mut Tables,
    generation: HostGeneration,
    session: SessionKey,
    incarnation: Incarnation,
) {
    if !end_handshake(tables, generation, session) {
        return;
    }
    let restoration = &tables.restorations.entries[&generation];
    let is_stopping =
        matches!(restoration.cause, ReferenceError::Session(SessionError::Restarted | SessionError::Shutdown));
    if incarnation != restoration.credential.incarnation {
        fail_restoration(tables, generation, &ReferenceError::RestoreRefused);
    } else if is_stopping || restoration.is_speculative() {
        let min_delay = (tables.now - restoration.started_at) / REFUSAL_DIVISOR;
        retry_restoration(tables, generation, false, |delay| delay.max(min_delay));
    } else {
        // The process has outlived its session, so the earlier calls of these references may still run.
        fail_restoration(tables, generation, &restoration.cause.clone());
    }
}

pub fn fail_restoration(tables: &mut Tables, generation: HostGeneration, error: &ReferenceError) {
    let Some(Restoration { references, revokers, .. }) = tables.restorations.entries.remove(&generation) else {
        return;
    };
    for id in references {
        if tables.references.contains_key(id) {
            references::fail_unrouted(tables, id, error.clone());
        }
    }
    for (id, session) in revokers {
        revocation::unbind_revoker(tables, id, session, Some(error));
        revocation::release_revoker(tables, id);
    }
}
