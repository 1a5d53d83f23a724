//! The table of revokers, with the sessions of their hosts.

use std::collections::BTreeMap;

use crate::io::SessionKey;
use crate::rpc::certificate::Claims;
use crate::rpc::frame::RevokedSerials;
use crate::rpc::ids::RevokerId;
use crate::time::Timer;
use crate::{ReferenceError, Time};

#[derive(Default)]
pub(in crate::rpc) struct Revokers {
    pub entries: BTreeMap<RevokerId, Revoker>,
    last_number: u64,
}

pub(in crate::rpc) struct Revoker {
    pub(super) handle_count: usize,
    /// Each host's session, from the first gift until that host confirms or the session ends, with the last expiry and
    /// the serials of its certificates. There are several only if a promise resolves to an object of another host.
    pub(super) hosts: Vec<(SessionKey, Time, RevokedSerials)>,
    pub(super) is_revoked: bool,
    pub(super) result: Result<(), ReferenceError>,
    /// Armed while the application waits for `Event::Revoked`.
    pub(super) timer: Timer,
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
