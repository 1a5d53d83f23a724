//! The state of the references that this node holds through one session. `imports` has the operations.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::backoff::Backoffs;
use crate::lazy_box::LazyBox;
use crate::rpc::holder::SessionCredit;
use crate::rpc::ids::{PlaceholderNumber, ReferenceNumber, Serial};
use crate::rpc::signer::Signer;
use crate::small_map::SmallMap;
use crate::timers::RateLimiter;
use crate::{ReferenceId, ReferenceState, RevokerId, Time};

#[derive(Default)]
pub(in crate::rpc) struct Imports {
    pub(super) entries: SmallMap<ReferenceNumber, ReferenceId>,
    last_number: ReferenceNumber,
    pub(super) unconfirmed_count: u32,
    pub(super) call_bytes: CallBytes,
    /// References that wait for the end of the handshake before they choose a session, or later for a sign of the host.
    pub(super) waiters: LazyBox<Vec<ReferenceId>>,
    pub(super) credit: SessionCredit,
    pub(super) issuer: Option<Box<CertificateIssuer>>,
    pub(super) placeholders: LazyBox<BTreeMap<PlaceholderNumber, ReferenceId>>,
    /// Some placeholder depends on the peer's `Resolve`, and not on a callee. Cleared with the last placeholder.
    pub(super) awaits_resolve: bool,
    pub(super) wormholes: LazyBox<Vec<Wormhole>>,
    pub(super) backoffs: Backoffs,
    /// What the holders of the references were last told.
    pub(super) is_suspect: bool,
    pub(super) is_draining: bool,
    /// The last report to the draining host lacked the certificates of unsent gifts.
    pub(super) is_report_incomplete: bool,
    /// Whether the peer is expected to host the result of the next promise. Otherwise the gift of that promise must
    /// not depend on reaching the peer. Present from the first `Confirm` on, when the peer can verify certificates.
    pub(super) hosts_results: Option<bool>,
    /// The peer may refuse the recipient of a promise's gift, which would prove nothing about that recipient's first calls.
    pub(super) has_peer_filter: bool,
}

impl Imports {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns the state of the confirmed references.
    pub fn host_state(&self) -> ReferenceState {
        match (self.is_suspect, self.is_draining) {
            (true, _) => ReferenceState::Suspect,
            (false, true) => ReferenceState::Draining,
            (false, false) => ReferenceState::Healthy,
        }
    }

    pub fn expect_hosted_results(&mut self, is_expected: bool) {
        self.hosts_results = self.hosts_results.and(Some(is_expected));
    }

    /// Returns the references whose calls wait for the peer.
    pub(super) fn list_references(&self) -> Vec<ReferenceId> {
        self.entries.values().chain(self.placeholders.values()).copied().collect()
    }

    pub fn add_waiter(&mut self, id: ReferenceId) {
        if self.waiters.last() != Some(&id) {
            self.waiters.push(id);
        }
    }

    /// Assigns an import that has carried no call to another reference.
    pub fn reassign(&mut self, number: ReferenceNumber, id: ReferenceId) {
        self.entries.get_mut(&number).into_iter().for_each(|entry| *entry = id);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.len() + self.placeholders.len() + self.issuer.as_ref().map_or(0, |issuer| issuer.revokers.len()) == 0
    }

    /// Returns until when an idle session stays open for the gifts of its promises.
    pub(super) fn get_promise_deadline(&self) -> Time {
        self.issuer.as_ref().map_or(Time::ZERO, |issuer| issuer.promise_deadline)
    }

    pub(super) fn is_awaiting_peer(&self) -> bool {
        let revocation_count = self.issuer.as_ref().map_or(0, |issuer| issuer.pending_revocations.len());
        self.credit.used_bytes() + revocation_count > 0
            || self.unconfirmed_count > 0
            || self.awaits_resolve
            || !self.waiters.is_empty()
    }

    pub(super) fn next_backoff_deadline(&self) -> Option<Time> {
        self.backoffs.next_deadline()
    }

    pub(super) fn allocate_number(&mut self) -> ReferenceNumber {
        self.last_number.0 += 2;
        self.last_number
    }

    pub(super) fn remove_placeholder(&mut self, number: PlaceholderNumber) -> Option<ReferenceId> {
        let id = self.placeholders.take_value(&number);
        self.awaits_resolve &= !self.placeholders.is_empty();
        id
    }
}

#[derive(Default)]
pub(super) struct CertificateIssuer {
    /// Present from the first certificate on.
    pub(super) signer: Option<Arc<Signer>>,
    pub revokers: LazyBox<BTreeSet<RevokerId>>,
    /// The revokers whose `Revoke` frame the host has not confirmed.
    pub pending_revocations: LazyBox<BTreeSet<RevokerId>>,
    /// The value of the last `KeepOpen` frame.
    pub keeps_open: bool,
    /// Until then, a recipient may present the certificate of a promise. If the callee has forgotten this session, it
    /// cannot prove that it has run no call, so the gift could not continue to the real host.
    pub promise_deadline: Time,
    pub large_wormholes: RateLimiter,
    pub clock_wait: Option<Box<ClockWait>>,
}

pub(super) struct ClockWait {
    /// The end offset of a frame without an effect, whose acknowledgement carries a new reading of the clock.
    pub(super) frame_end: u64,
    pub(super) deadline: Time,
    pub(super) references: Vec<ReferenceId>,
}

/// An upper bound on the unacknowledged bytes of a session's calls.
#[derive(Default)]
#[repr(Rust, packed(2))]
pub(super) struct CallBytes {
    /// The end offset of the latest call, modulo 2^32.
    pub(super) end_offset: u32,
    pub(super) byte_count: u16,
}

pub(super) type Wormhole = (ReferenceNumber, Serial, Vec<u8>);
