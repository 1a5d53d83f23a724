//! The host's side of grants and revocation.

use crate::rpc::Endpoint;
use crate::rpc::dispatch::Violation;
use crate::rpc::frame::Frame;
use crate::rpc::ids::QueueId;
use crate::{Grant, ReferenceError, RevokerId, SessionId, StreamError, StreamId, Time};

/// The intersection of the grants along a chain of gifts.
#[derive(Clone)]
pub(in crate::rpc) struct Rights {
    pub grant: Grant,
    pub expiry: Time,
    pub revokers: Vec<RevokerName>,
}

/// A revoker, with the session of its giver.
pub(in crate::rpc) type RevokerName = (SessionId, RevokerId);

/// Something that a revocation ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rpc) enum Revocable {
    Queue(QueueId),
    Stream(StreamId),
}

impl Default for Rights {
    fn default() -> Self {
        Self { grant: Grant::new(), expiry: Time::MAX, revokers: Vec::new() }
    }
}

impl Rights {
    pub fn new(grant: &Grant, issued_at: Time, issuer: SessionId, revokers: &[RevokerId]) -> Self {
        let revokers = revokers.iter().map(|&revoker| (issuer, revoker)).collect();
        Self { grant: grant.clone(), expiry: grant.compute_expiry(issued_at), revokers }
    }

    pub fn intersect(mut self, other: &Self) -> Self {
        self.revokers.extend(&other.revokers);
        self.revokers.sort_unstable();
        self.revokers.dedup();
        Self {
            grant: self.grant.intersect(&other.grant),
            expiry: self.expiry.min(other.expiry),
            revokers: self.revokers,
        }
    }
}

/// For each revoker, what depends on it.
#[derive(Default)]
pub(in crate::rpc) struct RevocationIndex(std::collections::BTreeSet<(RevokerName, Option<Revocable>)>);

impl RevocationIndex {
    pub fn insert(&mut self, rights: &Rights, member: Revocable) {
        self.0.extend(rights.revokers.iter().map(|&name| (name, Some(member))));
    }

    pub fn remove(&mut self, rights: &Rights, member: Revocable) {
        for &name in &rights.revokers {
            self.0.remove(&(name, Some(member)));
        }
    }

    fn list_members(&self, name: RevokerName) -> Vec<Revocable> {
        self.0.range((name, None)..).map_while(|&(other, member)| member.filter(|_| other == name)).collect()
    }
}

impl Endpoint {
    pub(in crate::rpc) fn handle_revoke(
        &mut self,
        session: SessionId,
        revoker: RevokerId,
        last_expiry: Time,
    ) -> Result<(), Violation> {
        // A revocation can overtake the redemptions that it must stop.
        if self.now() < last_expiry {
            let ledger = &mut self.peers[session].hosted.ledger;
            if ledger.byte_count() >= 2 * self.config.max_buffered_bytes_per_peer {
                return Err(Violation("revocation records exceed twice max_buffered_bytes_per_peer"));
            }
            ledger.record_revocation(revoker, last_expiry);
            self.arm_ledger_timer(session);
        }
        for member in self.revocation_index.list_members((session, revoker)) {
            match member {
                Revocable::Queue(queue) => self.break_queue(queue, ReferenceError::Revoked),
                Revocable::Stream(stream) => self.fail_stream(stream, StreamError::Broken(ReferenceError::Revoked)),
            }
        }
        self.unconfirmed_revocations.push((session, revoker));
        self.events_before_revocation = self.events.len();
        Ok(())
    }

    /// Whether [`Endpoint::poll_event`] is about to confirm a revocation. If so, the driver must first
    /// start the handler of every request that it has already polled.
    pub fn is_confirming_revocation(&mut self) -> bool {
        self.run_tasks();
        !self.unconfirmed_revocations.is_empty() && self.events_before_revocation == 0
    }

    /// Waits only for the earlier events, which include every request that a revocation did not stop.
    pub(in crate::rpc) fn confirm_revocations(&mut self) {
        while let Some((session, revoker)) = self.unconfirmed_revocations.pop_if(|_| self.events_before_revocation == 0)
        {
            self.send_frame(session, &Frame::Revoked(revoker));
        }
    }
}
