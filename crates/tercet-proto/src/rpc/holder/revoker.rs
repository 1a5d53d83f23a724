//! The giver's side of revocation.

use crate::rpc::Endpoint;
use crate::rpc::frame::Frame;
use crate::{Event, ReferenceError, RevokerId, SessionId, Time};

pub(in crate::rpc) struct Revoker {
    handle_count: usize,
    /// The session with the host, from the first gift until the host confirms or the session ends.
    session: Option<SessionId>,
    /// The host remembers the revocation until the last certificate has expired.
    last_expiry: Time,
    is_revoked: bool,
    /// The answer to a revocation while there is no session.
    result: Result<(), ReferenceError>,
}

impl Endpoint {
    /// Creates a revoker for gifts of one reference.
    pub fn create_revoker(&mut self) -> RevokerId {
        self.revoker_count += 1;
        let revoker =
            Revoker { handle_count: 1, session: None, last_expiry: Time::ZERO, is_revoked: false, result: Ok(()) };
        self.revokers.insert(RevokerId(self.revoker_count), revoker);
        RevokerId(self.revoker_count)
    }

    /// Revokes every gift that names the revoker, including future ones. [`Event::Revoked`] follows.
    pub fn revoke(&mut self, id: RevokerId) {
        let Some(revoker) = self.revokers.get_mut(&id) else { return };
        let was_revoked = std::mem::replace(&mut revoker.is_revoked, true);
        match revoker.session {
            None => self.events.push_back(Event::Revoked { revoker: id, result: revoker.result.clone() }),
            Some(_) if was_revoked => {}
            Some(session) => {
                let last_expiry = revoker.last_expiry;
                self.send_frame(session, &Frame::Revoke { revoker: id, last_expiry });
            }
        }
    }

    /// Gives up the right to revoke. The gifts stay valid, and a revocation under way completes.
    pub fn release_revoker(&mut self, id: RevokerId) {
        let Some(revoker) = self.revokers.get_mut(&id) else { return };
        revoker.handle_count -= 1;
        if revoker.handle_count == 0 && !(revoker.is_revoked && revoker.session.is_some()) {
            self.unbind_revoker(id, Ok(()));
        }
    }

    pub(super) fn retain_revoker(&mut self, id: RevokerId) {
        self.revokers.entry(id).and_modify(|revoker| revoker.handle_count += 1);
    }

    pub(super) fn is_revoked(&self, id: RevokerId) -> bool {
        self.revokers.get(&id).is_some_and(|revoker| revoker.is_revoked)
    }

    /// Records a gift that the host behind `session` accepts until `expiry`.
    pub(super) fn bind_revokers(&mut self, ids: &[RevokerId], session: SessionId, expiry: Time) {
        for id in ids {
            let Some(revoker) = self.revokers.get_mut(id) else { continue };
            revoker.last_expiry = revoker.last_expiry.max(expiry);
            if revoker.session.is_none() {
                revoker.session = Some(session);
                self.peers[session].held.revokers.insert(*id);
            }
        }
    }

    /// Tells the host whether revokers remain. A gift sends the host nothing, so this precedes a release instead.
    pub(super) fn announce_revokers(&mut self, session: SessionId) {
        let table = &mut self.peers[session].held;
        let has_revokers = !table.revokers.is_empty();
        if std::mem::replace(&mut table.keeps_open, has_revokers) != has_revokers {
            self.send_frame(session, &Frame::KeepOpen(has_revokers));
        }
    }

    pub(in crate::rpc) fn handle_revoked(&mut self, session: SessionId, id: RevokerId) {
        if self.revokers.get(&id).is_some_and(|revoker| revoker.is_revoked && revoker.session == Some(session)) {
            self.unbind_revoker(id, Ok(()));
        }
    }

    pub(in crate::rpc) fn fail_revokers(&mut self, session: SessionId, error: &ReferenceError) {
        for &id in std::mem::take(&mut self.peers[session].held.revokers).iter() {
            self.unbind_revoker(id, Err(error.clone()));
        }
    }

    fn unbind_revoker(&mut self, id: RevokerId, result: Result<(), ReferenceError>) {
        let Some(revoker) = self.revokers.get_mut(&id) else { return };
        let session = revoker.session.take();
        revoker.result = result.clone();
        if revoker.handle_count == 0 {
            self.revokers.remove(&id);
        } else if revoker.is_revoked {
            self.events.push_back(Event::Revoked { revoker: id, result });
        }
        if let Some(session) = session {
            self.peers[session].held.revokers.remove(&id);
            if self.peers[session].held.keeps_open {
                self.announce_revokers(session);
            }
            self.schedule_peer(session);
        }
    }
}
