//! The giver's side of revocation.

use crate::io::SessionKey;
use crate::rpc::holder::timer::HolderTimer;
use crate::rpc::ids::RevokerId;
use crate::rpc::lifecycle::Phase;
use crate::rpc::tables::{ImportMessage, Tables, Task};
use crate::time::Timer;
use crate::{Event, ReferenceError, SessionError};

/// A revocation that is under way still completes.
pub fn release_revoker(tables: &mut Tables, id: RevokerId) {
    let Some(revoker) = tables.revokers.entries.get_mut(&id) else { return };
    revoker.handle_count -= 1;
    if revoker.handle_count == 0 {
        for &(session, ..) in revoker.hosts.iter().filter(|_| !revoker.is_revoked) {
            tables.outbox.push(Task::Import(session, ImportMessage::ReleaseRevoker(id)));
        }
        tables.holder_timers.disarm(&mut revoker.timer, HolderTimer::Revoker(id));
        tables.revokers.entries.remove(&id);
    }
}

/// Records a host's confirmation, or the end of its session.
pub fn unbind_revoker(tables: &mut Tables, id: RevokerId, session: SessionKey, error: Option<&ReferenceError>) {
    let Some(revoker) = tables.revokers.entries.get_mut(&id) else { return };
    revoker.hosts.retain(|host| host.0 != session);
    if let Some(error) = error {
        revoker.result = Err(error.clone());
    }
    report_revocation(tables, id);
}

pub fn revoke(tables: &mut Tables, id: RevokerId) {
    let Some(revoker) = tables.revokers.entries.get_mut(&id) else { return };
    if !std::mem::replace(&mut revoker.is_revoked, true) {
        for &mut (session, last_expiry, ref mut serials) in &mut revoker.hosts {
            let message = ImportMessage::SendRevocation { revoker: id, last_expiry, serials: std::mem::take(serials) };
            tables.outbox.push(Task::Import(session, message));
        }
    }
    let due_at = tables.now + tables.config.handoff_timeout;
    tables.holder_timers.arm(&mut revoker.timer, HolderTimer::Revoker(id), due_at);
    tables.restorations.expedite_revocation(&mut tables.outbox, id);
    report_revocation(tables, id);
}

pub(super) fn handle_revocation_timeout(tables: &mut Tables, id: RevokerId) {
    tables.revokers.entries.entry(id).and_modify(|revoker| revoker.timer = Timer::default());
    let error = ReferenceError::RevocationTimeout { timeout: tables.config.handoff_timeout };
    tables.outbox.emit(Event::Revoked { revoker: id, result: Err(error) });
}

/// Ends the waits for a revocation, since no timer runs after the node has closed.
pub fn close_revokers(tables: &mut Tables) {
    tables
        .revokers
        .entries
        .keys()
        .copied()
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|id| report_revocation(tables, id));
}

fn report_revocation(tables: &mut Tables, id: RevokerId) {
    let Some(revoker) = tables.revokers.entries.get_mut(&id) else { return };
    if tables.phase == Phase::Closed && !revoker.hosts.is_empty() {
        revoker.hosts.clear();
        revoker.result = Err(ReferenceError::Session(SessionError::LocalShutdown));
    }
    if revoker.hosts.is_empty() && revoker.timer.deadline().is_some() {
        tables.holder_timers.disarm(&mut revoker.timer, HolderTimer::Revoker(id));
        tables.outbox.emit(Event::Revoked { revoker: id, result: revoker.result.clone() });
    }
}
