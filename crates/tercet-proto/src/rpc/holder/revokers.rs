//! The giver's side of revocation.

use std::collections::BTreeMap;

use super::HolderTimer;
use crate::io::SessionKey;
use crate::rpc::certificate::Claims;
use crate::rpc::frame::RevokedSerials;
use crate::rpc::ids::RevokerId;
use crate::rpc::partition::{ImportMessage, Phase, Tables, Task};
use crate::time::Timer;
use crate::{Event, ReferenceError, SessionError, Time};

#[derive(Default)]
pub(in crate::rpc) struct Revokers {
    pub entries: BTreeMap<RevokerId, Revoker>,
    last_number: u64,
}

pub(in crate::rpc) struct Revoker {
    handle_count: usize,
    /// Each host's session, from the first gift until that host confirms or the session ends, with the last expiry and
    /// the serials of its certificates. There are several only if a promise resolves to an object of another host.
    hosts: Vec<(SessionKey, Time, RevokedSerials)>,
    is_revoked: bool,
    result: Result<(), ReferenceError>,
    /// Armed while the application waits for [`Event::Revoked`].
    timer: Timer,
}

impl Revokers {
    pub fn create(&mut self) -> RevokerId {
        self.last_number += 1;
        let (id, (hosts, timer)) = (RevokerId(self.last_number), Default::default());
        self.entries.insert(id, Revoker { handle_count: 1, hosts, is_revoked: false, result: Ok(()), timer });
        id
    }

    /// Returns `None` for a revoker that was released.
    pub fn is_revoked(&self, id: RevokerId) -> Option<bool> {
        self.entries.get(&id).map(|revoker| revoker.is_revoked)
    }

    pub fn retain(&mut self, id: RevokerId) {
        self.entries.entry(id).and_modify(|revoker| revoker.handle_count += 1);
    }

    /// Adds a handle for a restoration, unless the revoker was released. One whose revocation `is_pending` still completes it.
    pub fn retain_for_restoration(&mut self, id: RevokerId, is_pending: bool) -> bool {
        if is_pending {
            let (hosts, timer) = Default::default();
            self.entries.entry(id).or_insert(Revoker {
                handle_count: 0,
                hosts,
                is_revoked: true,
                result: Ok(()),
                timer,
            });
        }
        self.retain(id);
        self.entries.contains_key(&id)
    }

    /// Whether only one restoration holds the revoker, and has no revocation to deliver.
    pub(super) fn is_abandoned(&self, id: RevokerId) -> bool {
        self.entries.get(&id).is_none_or(|revoker| revoker.handle_count == 1 && !revoker.is_revoked)
    }

    /// Records a gift of the host behind `session`, with the `claims` of its certificate if it has one.
    pub fn bind(&mut self, id: RevokerId, session: SessionKey, claims: Option<&Claims>) {
        let Some(Revoker { hosts, .. }) = self.entries.get_mut(&id) else { return };
        let index = hosts.iter().position(|host| host.0 == session).unwrap_or_else(|| {
            hosts.push((session, Time::ZERO, RevokedSerials::default()));
            hosts.len() - 1
        });
        if let (Some(claims), (_, last_expiry, serials)) = (claims, &mut hosts[index]) {
            *last_expiry = claims.expiry().max(*last_expiry);
            serials.record_serial(claims.serial);
        }
    }
}

impl Tables {
    /// A revocation that is under way still completes.
    pub fn release_revoker(&mut self, id: RevokerId) {
        let Some(revoker) = self.revokers.entries.get_mut(&id) else { return };
        revoker.handle_count -= 1;
        if revoker.handle_count == 0 {
            for &(session, ..) in revoker.hosts.iter().filter(|_| !revoker.is_revoked) {
                self.outbox.push(Task::Import(session, ImportMessage::ReleaseRevoker(id)));
            }
            self.holder_timers.disarm(&mut revoker.timer, HolderTimer::Revoker(id));
            self.revokers.entries.remove(&id);
        }
    }

    /// Records a host's confirmation, or the end of its session.
    pub fn unbind_revoker(&mut self, id: RevokerId, session: SessionKey, error: Option<&ReferenceError>) {
        let Some(revoker) = self.revokers.entries.get_mut(&id) else { return };
        revoker.hosts.retain(|host| host.0 != session);
        if let Some(error) = error {
            revoker.result = Err(error.clone());
        }
        self.report_revocation(id);
    }

    pub fn revoke(&mut self, id: RevokerId) {
        let Some(revoker) = self.revokers.entries.get_mut(&id) else { return };
        if !std::mem::replace(&mut revoker.is_revoked, true) {
            for &mut (session, last_expiry, ref mut serials) in &mut revoker.hosts {
                let message =
                    ImportMessage::SendRevocation { revoker: id, last_expiry, serials: std::mem::take(serials) };
                self.outbox.push(Task::Import(session, message));
            }
        }
        let due_at = self.now + self.config.handoff_timeout;
        self.holder_timers.arm(&mut revoker.timer, HolderTimer::Revoker(id), due_at);
        self.expedite_revocation(id);
        self.report_revocation(id);
    }

    pub fn handle_revocation_timeout(&mut self, id: RevokerId) {
        self.revokers.entries.entry(id).and_modify(|revoker| revoker.timer = Timer::default());
        let error = ReferenceError::RevocationTimeout { timeout: self.config.handoff_timeout };
        self.outbox.emit(Event::Revoked { revoker: id, result: Err(error) });
    }

    /// Ends the waits for a revocation, since no timer runs after the node has closed.
    pub fn close_revokers(&mut self) {
        self.revokers.entries.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.report_revocation(id));
    }

    fn report_revocation(&mut self, id: RevokerId) {
        let Some(revoker) = self.revokers.entries.get_mut(&id) else { return };
        if self.phase == Phase::Closed && !revoker.hosts.is_empty() {
            revoker.hosts.clear();
            revoker.result = Err(ReferenceError::Session(SessionError::LocalShutdown));
        }
        if revoker.hosts.is_empty() && revoker.timer.deadline().is_some() {
            self.holder_timers.disarm(&mut revoker.timer, HolderTimer::Revoker(id));
            self.outbox.emit(Event::Revoked { revoker: id, result: revoker.result.clone() });
        }
    }
}
