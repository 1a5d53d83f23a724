//! Starts, repeats and ends the restoration of references and revokers.

use std::time::Duration;

use super::{references, revocation};
use crate::identity::Incarnation;
use crate::rpc::holder::host_credential::HostGeneration;
use crate::rpc::holder::reference::Reference;
use crate::rpc::holder::restoration::{RETRY_INTERVAL, Restoration};
use crate::rpc::holder::timer::HolderTimer;
use crate::rpc::tables::{Tables, Task};
use crate::time::Timer;
use crate::timers::{INITIAL_TIMEOUT, scale};
use crate::{Event, ReferenceError, ReferenceId, SessionError, Time};

/// In a long outage, the wait between two handshakes is this part of its duration.
const LONG_OUTAGE_DIVISOR: u32 = 64;
/// After a planned stop the successor is expected soon, and each handshake after the first sets its own pace.
const PLANNED_RETRY_INTERVAL: Duration = scale(INITIAL_TIMEOUT, 1, 5);

/// Makes the calls and gifts of a restorable reference wait for its host, or lets them continue.
pub fn set_restoring(tables: &mut Tables, id: ReferenceId, is_restoring: bool) {
    if std::mem::replace(&mut tables.references[id].is_restoring, is_restoring) != is_restoring {
        let count = &mut tables.restorations.reference_count;
        *count = if is_restoring { *count + 1 } else { *count - 1 };
        tables.references[id].close_gift_source();
        tables.outbox.emit(Event::ReferenceChanged(id));
        tables.outbox.schedule_reference(id);
    }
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

/// Starts a postponed restoration of reference `id`.
#[cold]
pub fn expedite_restoration(tables: &mut Tables, id: ReferenceId) {
    let host = tables.references[id].token.as_ref().map(|token| token.credential.generation.host);
    if let Some(generation) = host.and_then(|host| tables.restorations.take_postponed(host)) {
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
    let (outage, expiry) = (tables.now - restoration.started_at, restoration.credential.expiry);
    if expiry <= tables.now {
        let error = restoration.credential.create_timeout_error(restoration.credential.lifetime);
        return fail_restoration(tables, generation, &error);
    }
    restoration.is_port_closed = is_port_closed;
    let delay = match restoration.is_planned() && is_port_closed {
        true => PLANNED_RETRY_INTERVAL,
        false => outage.clamp(INITIAL_TIMEOUT, RETRY_INTERVAL),
    };
    let delay = delay.max(outage / LONG_OUTAGE_DIVISOR);
    tables.restorations.schedule_attempt(
        &mut tables.holder_timers,
        generation,
        expiry.min(tables.now + add_jitter(delay)),
    );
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

/// Handles the refusal of the credential by this incarnation of the host.
pub fn refuse_restoration(tables: &mut Tables, generation: HostGeneration, incarnation: Incarnation) {
    let Some(Restoration { credential, cause, .. }) = tables.restorations.entries.get(&generation) else { return };
    let error = if incarnation == credential.incarnation { cause.clone() } else { ReferenceError::RestoreRefused };
    fail_restoration(tables, generation, &error);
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
