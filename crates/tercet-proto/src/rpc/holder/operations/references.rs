//! The changes of a held reference's state, from its creation through its handoff to its removal.

use std::sync::Arc;
use std::time::Duration;

use super::new_timers;
use super::new_timers::compute_first_check;
use crate::io::SessionKey;
use crate::rpc::certificate::PROMISED_OBJECT_NUMBER;
use crate::rpc::holder::capability::{Capability, HeldGroup};
use crate::rpc::holder::reference::{Reference, Speculation, State};
use crate::rpc::holder::timer::HolderTimer;
use crate::rpc::ids::Route;
use crate::rpc::tables::{ImportMessage, SessionMessage, Tables, Task};
use crate::time::Timer;
use crate::{Certificate, Event, NodeId, Operation, ReferenceError, ReferenceId, Time};

/// Creates a reference with one handle.
pub fn create_reference(tables: &mut Tables, peer: SessionKey, state: State) -> ReferenceId {
    tables.references.insert(Reference { handle_count: 1, state, peer, ..Reference::default() })
}

pub fn release_reference(tables: &mut Tables, id: ReferenceId) {
    tables.references[id].handle_count -= 1;
    if tables.references[id].is_unused() {
        tables.references[id].withdraw_gift_source();
        tables.outbox.schedule_reference(id);
    }
}

/// Removes a reference that has no handle, no call and no route.
#[inline]
pub fn remove_if_unused(tables: &mut Tables, id: ReferenceId) {
    let reference = &tables.references[id];
    if reference.is_unused() && reference.route.is_none() && reference.calls.is_empty() {
        report_handoff_timings(tables, id);
        replace_state(tables, id, State::Promised);
        tables.references.remove(id);
    }
}

/// Starts `handoff_timeout`, unless it is running or the handoff has ended.
pub fn start_handoff(tables: &mut Tables, id: ReferenceId) {
    let reference = &mut tables.references[id];
    if matches!(reference.state, State::Promised | State::Lazy) {
        let deadline = tables.now + tables.config.handoff_timeout;
        (reference.state, reference.handoff.deadline) = (State::Waiting, deadline);
        reference.clock.record_start(tables.now);
        tables.holder_timers.disarm(&mut reference.timer, HolderTimer::Reference(id));
        new_timers::start_timer(tables, HolderTimer::Reference(id), compute_first_check(&tables.config, deadline));
    }
    tables.outbox.schedule_reference(id);
}

/// Starts the handoff of a lazy reference.
pub fn activate_reference(tables: &mut Tables, id: ReferenceId) {
    let reference = &mut tables.references[id];
    reference.is_used = true;
    if matches!(reference.state, State::Lazy) {
        start_handoff(tables, id);
    }
}

/// Like [`set_member`], for a certificate without siblings.
pub fn set_certificate(
    tables: &mut Tables,
    id: ReferenceId,
    certificate: Certificate,
    giver_id: Option<NodeId>,
    lazy_age: Option<Duration>,
) {
    set_member(tables, id, HeldGroup::from_certificate(certificate, giver_id), 0, lazy_age);
}

/// Starts the redemption of member `index`. A lazy one waits for its first use, or until its age is half of its TTL.
pub fn set_member(tables: &mut Tables, id: ReferenceId, group: Arc<HeldGroup>, index: u8, lazy_age: Option<Duration>) {
    let (reference, ttl) = (&mut tables.references[id], group.first.ttl().min(tables.config.certificate_ttl));
    reference.object = Some(group.get_object_id(index.into())).filter(|id| id.number != PROMISED_OBJECT_NUMBER);
    reference.handoff.capability = Some(Capability::Certificate(group, index));
    if let Some(age) = lazy_age.filter(|_| !reference.is_used) {
        reference.state = State::Lazy;
        tables.holder_timers.disarm(&mut reference.timer, HolderTimer::Reference(id));
        tables.holder_timers.arm(
            &mut reference.timer,
            HolderTimer::Reference(id),
            tables.now + (ttl / 2).saturating_sub(age),
        );
    } else {
        start_handoff(tables, id);
    }
}

/// Gives up the giver's answer, so that no call is sent a second time.
pub fn end_speculation(tables: &mut Tables, id: ReferenceId) {
    if let Some(Speculation::Fallback(fallback)) = tables.references[id].handoff.speculation.take() {
        release_reference(tables, fallback);
    }
}

/// Moves the target or the error of `fallback` to `id`, unless that has ended, and releases `fallback`. Returns the
/// route that has moved. If `fallback` is restoring, `restorations::transfer_restoration` must follow.
pub fn apply_fallback(tables: &mut Tables, id: ReferenceId, fallback: ReferenceId) -> Option<Route> {
    release_reference(tables, fallback);
    let pair = tables.references.get_disjoint_mut([id, fallback]);
    let [reference, fallback] = pair.filter(|[reference, _]| matches!(reference.state, State::Waiting))?;
    if let Some(error) = fallback.find_refusal().cloned() {
        fail_unrouted(tables, id, error);
        return None;
    }
    reference.handoff.capability = fallback.handoff.capability.take();
    reference.clock.apply_fallback(&fallback.clock);
    std::mem::swap(&mut reference.route, &mut fallback.route);
    std::mem::swap(&mut reference.import, &mut fallback.import);
    (reference.peer, reference.object, reference.token) = (fallback.peer, fallback.object, fallback.token.take());
    let route = reference.route;
    if let State::Confirmed { is_open } = fallback.state {
        confirm_reference(tables, id, is_open);
    }
    tables.outbox.schedule_reference(id);
    route
}

pub fn confirm_reference(tables: &mut Tables, id: ReferenceId, is_open: bool) {
    match &mut tables.references[id].state {
        State::Confirmed { is_open: was_open } => *was_open |= is_open,
        _ => settle_reference(tables, id, State::Confirmed { is_open }),
    }
    tables.references[id].clock.record_confirmation(tables.now);
    if is_open {
        record_handoff_end(tables, id);
    }
    tables.outbox.schedule_reference(id);
}

/// Breaks a reference for good. If it is unconfirmed, the host starts none of its calls from `last_start` on, which is
/// [`Time::MAX`] if no such time is known.
pub fn fail_reference(tables: &mut Tables, id: ReferenceId, error: ReferenceError, last_start: Time) {
    let (state, error) = (&tables.references[id].state, Box::new(error));
    match state {
        State::Failed(_) | State::Broken(_) => {}
        _ if last_start == Time::MAX => settle_reference(tables, id, State::Broken(error)),
        State::Confirmed { .. } => settle_reference(tables, id, State::Broken(error)),
        State::Failing(_) => {}
        _ if last_start <= tables.now => settle_reference(tables, id, State::Failed(error)),
        _ => {
            settle_reference(tables, id, State::Failing(error));
            tables.holder_timers.arm(&mut tables.references[id].timer, HolderTimer::Reference(id), last_start);
        }
    }
}

/// Breaks a reference that has sent no call.
pub fn fail_unrouted(tables: &mut Tables, id: ReferenceId, error: ReferenceError) {
    fail_reference(tables, id, error, Time::ZERO);
}

/// Handles the end of the session that was to resolve a placeholder.
pub fn fail_placeholder(tables: &mut Tables, id: ReferenceId, error: &ReferenceError) {
    let Some(reference) = tables.references.get_mut(id) else { return };
    match reference.handoff.placeholder.take() {
        Some(_) if reference.route.is_some() || reference.capability().is_some() => {
            let fallback = create_reference(tables, SessionKey::LOOPBACK, State::Failed(Box::new(error.clone())));
            tables.references[id].handoff.speculation = Some(Speculation::Fallback(fallback));
        }
        Some(_) => fail_unrouted(tables, id, error.clone()),
        None => {}
    }
}

/// Tells the giver, so that it stops giving out a host that has failed.
pub fn report_host_failure(tables: &mut Tables, id: ReferenceId) {
    if let Reference { giver: Some(giver), object: Some(object), .. } = tables.references[id] {
        tables.outbox.push(Task::Import(giver, ImportMessage::ReportHostFailure(object.host)));
    }
}

/// Tells the recipients of the reference's placeholders, so that all nodes of a chain look for a working path at the
/// same time. Returns whether this is the first report.
pub fn report_silent_host(tables: &mut Tables, id: ReferenceId, host: NodeId) -> bool {
    let Some(reference) = tables.references.get_mut(id).filter(|reference| reference.handoff.silent_host.is_none())
    else {
        return false;
    };
    reference.handoff.silent_host = Some(Box::new(host));
    for gift in reference.deferred_gifts.iter() {
        tables.outbox.post(gift.recipient.session, SessionMessage::SilentHost(gift.placeholder, host));
    }
    true
}

pub(super) fn handle_handoff_timeout(tables: &mut Tables, id: ReferenceId) {
    let reference = &mut tables.references[id];
    reference.timer = Timer::default();
    match reference.state {
        State::Lazy => start_handoff(tables, id),
        State::Waiting | State::Unconfirmed { .. } if reference.handoff.deadline <= tables.now => {
            tables.outbox.push(Task::ExpireHandoff(id))
        }
        State::Waiting | State::Unconfirmed { .. } => {
            tables.holder_timers.arm(&mut reference.timer, HolderTimer::Reference(id), reference.handoff.deadline);
            if let Some(object) = reference.object {
                report_silent_host(tables, id, object.host);
            }
            report_host_failure(tables, id);
        }
        State::Failing(ref error) => {
            let state = State::Failed(error.clone());
            settle_reference(tables, id, state);
        }
        _ => {}
    }
}

/// Changes `is_restoring` to its other value, together with the counts that derive from it.
#[cold]
pub(super) fn update_restoring_flag(tables: &mut Tables, id: ReferenceId, is_restoring: bool) {
    let reference = &mut tables.references[id];
    reference.is_restoring = is_restoring;
    let peer_count = tables.budgets.0.get_mut(reference.peer).map(|budget| &mut budget.restoring_count);
    for count in peer_count.into_iter().chain([&mut tables.restorations.reference_count]) {
        *count = if is_restoring { *count + 1 } else { *count - 1 };
    }
    tables.outbox.schedule_session(reference.peer);
}

fn settle_reference(tables: &mut Tables, id: ReferenceId, state: State) {
    if !matches!(state, State::Confirmed { .. }) {
        record_handoff_end(tables, id);
    }
    replace_state(tables, id, state);
    tables.outbox.emit(Event::ReferenceChanged(id));
    tables.outbox.schedule_reference(id);
}

fn record_handoff_end(tables: &mut Tables, id: ReferenceId) {
    let reference = &mut tables.references[id];
    if let Some(timings) = reference.clock.record_end(tables.now) {
        tables.timings.record(reference.peer, Operation::Handoff, &timings);
    }
    report_handoff_timings(tables, id);
}

fn report_handoff_timings(tables: &mut Tables, id: ReferenceId) {
    let reference = &mut tables.references[id];
    if std::mem::take(&mut reference.is_timed) {
        tables.outbox.emit(Event::HandoffEnded { reference: id, timings: reference.clock.compute_timings(tables.now) });
    }
}

/// Releases what the previous state held.
fn replace_state(tables: &mut Tables, id: ReferenceId, state: State) {
    end_speculation(tables, id);
    if tables.references[id].is_restoring {
        update_restoring_flag(tables, id, false);
    }
    let reference = &mut tables.references[id];
    tables.holder_timers.disarm(&mut reference.timer, HolderTimer::Reference(id));
    if let Some((giver, number)) = std::mem::take(&mut reference.handoff).placeholder {
        tables.outbox.push(Task::Import(giver, ImportMessage::RemovePlaceholder(number)));
    }
    reference.close_gift_source();
    reference.state = state;
}
