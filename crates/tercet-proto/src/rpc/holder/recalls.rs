//! The promises whose detached calls are on their way from their callee to the real host.
//!
//! The callee runs no later call on the reference that has returned such a promise before the promise's release.

use std::collections::{BTreeMap, BTreeSet};

use super::Reference;
use crate::ReferenceId;
use crate::io::SessionKey;
use crate::rpc::frame::IssuedCertificates;
use crate::rpc::ids::{Position, Route};

#[derive(Default)]
pub(in crate::rpc) struct Recalls {
    entries: BTreeMap<ReferenceId, Recall>,
    /// The entries whose calls were sent again, by the host's session and the end offset of their frames.
    unacknowledged: BTreeSet<(SessionKey, u64, ReferenceId)>,
    /// The promise whose call was detached last. Its callee must learn of that before any later call on another reference.
    pub unannounced_promise: Option<ReferenceId>,
}

pub(in crate::rpc) struct Recall {
    /// The promise's name at its callee.
    pub route: Route,
    pub certificates: IssuedCertificates,
    pub last_detached: Position,
    delivery: Option<(SessionKey, u64)>,
}

impl Recalls {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get(&self, id: ReferenceId) -> Option<&Recall> {
        self.entries.get(&id)
    }

    /// Withholds the release of the import of `reference` at `route`.
    pub fn insert(&mut self, id: ReferenceId, reference: &mut Reference, route: Route, last_detached: Position) {
        (reference.import.withholds_release, reference.must_accept) = (true, true);
        let certificates = reference.import.certificates;
        self.entries.insert(id, Recall { route, certificates, last_detached, delivery: None });
    }

    /// Records that the calls of `id` precede `offset` in the message channel of `session`. Only the first call counts.
    pub fn record_transmission(&mut self, id: ReferenceId, session: SessionKey, offset: u64) {
        if let Some(recall) = self.entries.get_mut(&id).filter(|recall| recall.delivery.is_none()) {
            recall.delivery = Some((session, offset));
            self.unacknowledged.insert((session, offset, id));
        }
    }

    /// Returns a reference whose calls precede `acknowledged_offset` in `session`.
    pub fn find_delivered(&self, session: SessionKey, acknowledged_offset: u64) -> Option<ReferenceId> {
        let lowest = (session, 0, slotmap::KeyData::from_ffi(0).into());
        let &(own_session, offset, id) = self.unacknowledged.range(lowest..).next()?;
        (own_session == session && offset <= acknowledged_offset).then_some(id)
    }

    pub fn remove(&mut self, id: ReferenceId) -> Option<Recall> {
        let recall = self.entries.remove(&id)?;
        recall.delivery.inspect(|&(session, offset)| _ = self.unacknowledged.remove(&(session, offset, id)));
        Some(recall)
    }
}
