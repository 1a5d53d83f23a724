//! Dispatches the expired timers of references, revokers, calls and restorations.

use super::{deadlines, new_timers, references, restorations, revocation};
use crate::rpc::holder::timer::HolderTimer;
use crate::rpc::tables::Tables;

/// These timeouts are promised to the application, so none is left for a later step.
pub fn handle_holder_timeouts(tables: &mut Tables) {
    new_timers::arm_new_timers(tables);
    while let Some(timer) = tables.holder_timers.pop_expired(tables.now) {
        match timer {
            HolderTimer::Reference(id) if tables.references[id].is_restoring => {
                restorations::handle_gift_timeout(tables, id)
            }
            HolderTimer::Restoration(number) => tables.restorations.handle_timeout(&mut tables.outbox, number),
            HolderTimer::Publications => {
                let expired = tables.node.publications.remove_expired(tables.now);
                expired.into_iter().for_each(|target| tables.outbox.release_target(target));
            }
            HolderTimer::Inheritance => restorations::purge_inheritance(tables),
            HolderTimer::Reference(id) => references::handle_handoff_timeout(tables, id),
            HolderTimer::Revoker(id) => revocation::handle_revocation_timeout(tables, id),
            HolderTimer::Call(id) => deadlines::handle_call_timeout(tables, id),
        }
    }
}
