//! Delays certificates while the estimate of their host's clock may be behind, which would end their gifts early.
//!
//! After a slow round trip, the giver cannot tell whether it has read the host's clock late or the host has answered
//! late. So it waits for another one. Without an answer it keeps its estimate, which lets no gift outlive its grant.

use std::time::Duration;

use super::Context;
use crate::rpc::frame::ExportFrame;
use crate::rpc::session::import_table::ClockWait;
use crate::{Event, ReferenceId, Time};

const MAX_WAIT: Duration = Duration::from_secs(2);

/// Makes the gifts of reference `id` wait. The reference advances, and reports a change, once they can continue.
pub(in crate::rpc) fn await_host_clock(context: &mut Context, id: ReferenceId) {
    let deadline = context.now() + MAX_WAIT.min(context.config().handoff_timeout / 4);
    let is_new = !std::mem::replace(&mut context.tables.references[id].awaits_host_clock, true);
    let wait = start_clock_wait(context);
    wait.deadline = wait.deadline.min(deadline);
    wait.references.extend(is_new.then_some(id));
}

/// Starts a round trip, unless one is under way. It has no deadline until a gift waits for it.
#[cold]
fn start_clock_wait<'a>(context: &'a mut Context) -> &'a mut ClockWait {
    let issuer = context.imports.issuer.get_or_insert_default();
    let (frame, wait) = (ExportFrame::KeepOpen(issuer.keeps_open), issuer.clock_wait.take());
    let wait = wait.unwrap_or_else(|| {
        Box::new(ClockWait { frame_end: context.send(&frame), deadline: Time::MAX, references: Vec::new() })
    });
    context.imports.issuer.get_or_insert_default().clock_wait.insert(wait)
}

/// Returns when to call it again.
#[inline]
pub(super) fn advance_clock_wait(context: &mut Context) -> Option<Time> {
    // A later gift must not depend on the giver's link.
    if context.link.is_peer_time_unverified() && context.link.is_confirmed() && context.imports.len() > 0 {
        start_clock_wait(context);
    }
    let (now, wait) = (context.now(), &mut context.imports.issuer.as_mut()?.clock_wait);
    let ClockWait { frame_end, deadline, .. } = **wait.as_ref()?;
    let is_acknowledged = frame_end <= context.link.get_unacknowledged_messages().start;
    if now < deadline && !is_acknowledged && context.link.is_peer_time_unverified() {
        return Some(deadline);
    }
    context.link.verify_peer_time(Duration::ZERO);
    for id in wait.take()?.references {
        if let Some(reference) = context.tables.references.get_mut(id) {
            reference.awaits_host_clock = false;
            context.tables.outbox.schedule_reference(id);
            context.tables.outbox.emit(Event::ReferenceChanged(id));
        }
    }
    None
}
