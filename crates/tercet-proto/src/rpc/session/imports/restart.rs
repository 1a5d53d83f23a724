//! The holder's side of a planned restart: it withholds calls and certificates, which continue at the successor.
//!
//! | State | Calls | Gifts | Left by |
//! |---|---|---|---|
//! | Flushing | Only those before an earlier gift are sent | Get a certificate unless they follow a withheld call | `Suspended`, once those calls are sent |
//! | Suspended | Wait | The same, if the successor will accept the session's certificates | The session's end, or `RestartCancelled` |

use super::{Context, issuer};
use crate::rpc::frame::ExportFrame;
use crate::rpc::gift::FencedGift;
use crate::rpc::holder::Reference;
use crate::rpc::ids::Position;
use crate::rpc::session::import_table::Imports;
use crate::rpc::session::peer::HostRestart;
use crate::{Event, ReferenceId};

#[cold]
pub(super) fn handle_restarting(context: &mut Context, attempt: u64, has_record: bool) {
    let mut flushing = Vec::new();
    for &id in context.imports.entries.values() {
        let reference = &mut context.tables.references[id];
        reference.import.flush_end = reference.calls.get_last_fence();
        flushing.extend(reference.calls.has_unsent_before_gift().then_some(id));
        if !has_record {
            reference.close_gift_source();
        }
    }
    let restart = HostRestart { attempt, has_record, flushing: Some(flushing), may_give: true };
    context.peer.extras.host_restart = Some(Box::new(restart));
}

#[cold]
pub(super) fn handle_cancellation(context: &mut Context) -> Option<()> {
    context.peer.extras.host_restart.as_ref()?;
    context.peer.extras.host_restart = None;
    let Imports { entries, waiters, .. } = &mut *context.imports;
    std::mem::take(waiters).iter().for_each(|&id| context.tables.outbox.schedule_reference(id));
    for &id in entries.values() {
        context.tables.outbox.schedule_reference(id);
        if std::mem::take(&mut context.tables.references[id].import.withholds_gifts) {
            context.tables.outbox.emit(Event::ReferenceChanged(id));
        }
    }
    Some(())
}

/// Answers the host once every call before an earlier gift is sent. The host waits for each acknowledgement.
#[cold]
pub(super) fn advance_restart(context: &mut Context) -> Option<()> {
    context.link.expedite_acknowledgement();
    let (restart, tables) = (context.peer.extras.host_restart.as_mut()?, &*context.tables);
    let is_flushing = |reference: &Reference| {
        let next_call = reference.calls.first_unsent().filter(|_| reference.error().is_none());
        next_call.is_some_and(|call| tables.calls[call].position < reference.import.flush_end)
    };
    let flushing = restart.flushing.as_mut()?;
    while flushing.pop_if(|id| !tables.references.get(*id).is_some_and(is_flushing)).is_some() {}
    restart.flushing.take_if(|flushing| flushing.is_empty())?;
    let HostRestart { attempt, has_record, .. } = **restart;
    let may_give = has_record && (issuer::has_issued(context) || issuer::has_unsent_gifts(context));
    context.peer.extras.host_restart.as_mut()?.may_give = may_give;
    if !has_record {
        issuer::report_certificates(context, false);
    }
    context.send(&ExportFrame::Suspended { attempt, may_give });
    Some(())
}

/// Returns the position from which the calls of reference `id` wait for the successor.
#[inline]
pub(super) fn find_withheld_position(context: &Context, id: ReferenceId) -> Option<Position> {
    context.peer.is_restarting().then(|| context.tables.references[id].import.flush_end)
}

/// Returns whether `gift` must wait for the successor, which would refuse its certificate.
#[cold]
pub(in crate::rpc) fn withhold_gift(context: &mut Context, FencedGift { gift, fence, .. }: &FencedGift) -> bool {
    let Some(restart) = &context.peer.extras.host_restart else { return false };
    let import = &mut context.tables.references[gift.reference].import;
    let is_withheld = !restart.may_give || import.flush_end.max(import.next_position) < fence.end;
    import.withholds_gifts |= is_withheld;
    is_withheld
}
