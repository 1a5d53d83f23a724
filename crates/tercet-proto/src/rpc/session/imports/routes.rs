//! Adds references to a session, and removes them.

use super::issuer;
use crate::rpc::frame::{ExportFrame, IssuedCertificates};
use crate::rpc::holder::operations::capacity;
use crate::rpc::holder::{Capability, Import};
use crate::rpc::ids::{ReferenceNumber, Route};
use crate::rpc::session::context::Context;
use crate::rpc::tables::{ImportMessage, Task};
use crate::{Event, ReferenceId};

pub(super) fn list_imports(context: &Context) -> Vec<ReferenceId> {
    context.imports.entries.values().copied().collect()
}

/// Returns the name of reference `id`, unless it has left this session.
pub(super) fn find_number(context: &Context, id: ReferenceId) -> Option<ReferenceNumber> {
    Some(context.tables.references[id].route.filter(|route| route.session == context.link.key())?.number)
}

/// Routes reference `id` through the session.
pub(super) fn insert_import(context: &mut Context, id: ReferenceId, number: ReferenceNumber) {
    context.link.set_may_give(true);
    if !context.is_loopback() {
        context.tables.node.record_import();
    }
    // The budget of its giver's session may not wake it.
    capacity::end_capacity_wait(context.tables, id);
    let (session, reference) = (context.link.key(), &mut context.tables.references[id]);
    (reference.peer, reference.route) = (session, Some(Route { session, number }));
    reference.import.is_unconfirmed = !reference.is_confirmed() || reference.is_restoring;
    reference.import.is_session_reused = context.peer.info().is_some();
    if !reference.is_restoring {
        reference.clock.record_route(context.tables.now, reference.import.is_session_reused);
    }
    context.imports.unconfirmed_count += u32::from(reference.import.is_unconfirmed);
    context.imports.entries.insert(number, id);
    context.tables.outbox.schedule_reference(id);
}

/// Releases an import whose calls were answered or recalled.
pub(super) fn remove_import(context: &mut Context, number: ReferenceNumber, mut import: Import) {
    context.imports.entries.remove(&number);
    context.imports.unconfirmed_count -= u32::from(import.is_unconfirmed);
    context.imports.credit.release_all(&mut import);
    issuer::announce_revokers(context);
    if !import.withholds_release {
        send_release(context, number, import.certificates);
    }
}

pub(super) fn send_release(context: &mut Context, reference: ReferenceNumber, certificates: IssuedCertificates) {
    // A closing link would still deliver it, and the host would then discard calls that outlast the session.
    if !context.peer.is_ended() {
        context.send(&ExportFrame::Release { reference, certificates });
    }
}

/// Leaves reference `id` without a capability or a route, which may be in another session.
pub(super) fn clear_target(context: &mut Context, id: ReferenceId) {
    let Some((Route { session, number }, import)) = context.tables.references[id].clear_target() else { return };
    match session == context.link.key() {
        true => remove_import(context, number, import),
        false => context.tables.outbox.push(Task::Import(session, ImportMessage::Remove(number, Box::new(import)))),
    }
}

/// Lets the selected lookups and certificates choose another session. No call was sent on them.
pub(super) fn repeat_presentations(context: &mut Context, is_selected: impl Fn(bool, &Import) -> bool) {
    for id in list_imports(context) {
        let reference = &mut context.tables.references[id];
        let is_repeated = |capability: &mut _| is_selected(matches!(capability, Capability::Uri(_)), &reference.import);
        if let Some(capability) = reference.handoff.capability.take_if(is_repeated) {
            clear_target(context, id);
            context.tables.references[id].handoff.capability = Some(capability);
            context.tables.outbox.schedule_reference(id);
        }
    }
}

pub(super) fn notify_watchers(context: &mut Context) {
    for &id in context.imports.entries.values() {
        if std::mem::take(&mut context.tables.references[id].is_watched) {
            context.tables.outbox.emit(Event::ReferenceChanged(id));
        }
    }
}
