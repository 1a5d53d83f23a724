//! The handover record: what a node passes to its successor at a planned restart, once and in memory.
//!
//! It crosses releases, so it has a version. It holds no packet key, so the successor cannot repeat a nonce.

use std::time::Duration;

use zeroize::Zeroizing;

use super::{ObjectKey, TokenPeriod};
use crate::crypto::Secret;
use crate::handshake::TicketEntry;
use crate::identity::Incarnation;
use crate::memory::QuotaPath;
use crate::rpc::classes::StoredClasses;
use crate::rpc::failed_fences::FailedFences;
use crate::rpc::ids::{Fence, Position, ReferenceNumber};
use crate::rpc::number_set::NumberSet;
use crate::rpc::rights::RevokerName;
use crate::wire::{Malformed, Wire, decode_list, wire_struct};
use crate::{Grant, NodeId, ReferenceError, RevokerId, SessionId, Time};

const PREFIX: &[u8] = b"tercet-handover";
const VERSION: u8 = b'1';
/// Only the size of the record limits its lists. The decoder allocates nothing ahead of the elements.
const MAX_ENTRY_COUNT: usize = usize::MAX;
/// An upper bound, so that no reallocation leaves a copy of a ticket behind.
const TICKET_BYTES: usize = 128;

/// The certificate keys, resumption tickets and clock of a node that has stopped for a restart. It must reach only the
/// node's successor, and never a disk.
#[derive(derive_more::Debug)]
#[debug("HandoverRecord {{ issuers: {}, tickets: {}, .. }}", issuers.len(), tickets.len())]
pub struct HandoverRecord {
    /// The node's clock at its stop, and the driver's `system_time` at that instant.
    pub(in crate::rpc) clock: Time,
    pub(in crate::rpc) system_time: Duration,
    pub(in crate::rpc) partition_count: u8,
    /// The fingerprint of the state's keys and the node's generation, if it has a state directory.
    pub(in crate::rpc) origin: Option<Origin>,
    /// The bits of the node's features. Its certificates and tickets rely on them.
    pub(in crate::rpc) features: u64,
    pub(in crate::rpc) issuers: Vec<IssuerEntry>,
    /// The secrets of the published names.
    pub(in crate::rpc) publications: Vec<Secret>,
    pub(in crate::rpc) tickets: Vec<TicketEntry>,
}

wire_struct!(HandoverRecord {
    clock, system_time, partition_count, origin, features,
    issuers <= MAX_ENTRY_COUNT,
    publications <= MAX_ENTRY_COUNT,
    tickets <= MAX_ENTRY_COUNT,
});

/// Why a successor does not take a [`HandoverRecord`]. It can still start, as after a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum HandoverError {
    /// The bytes are no record.
    #[error("the handover record is truncated or malformed")]
    Malformed,
    /// The predecessor is of a later release.
    #[error("the handover record has a format version or a feature that only a later release of Tercet defines")]
    LaterRelease,
    /// The record is of another key or state ID, or another process has started since it was taken.
    #[error("the handover record is not that of the previous process with this key and state directory")]
    NotFromPredecessor,
    /// The endpoint's clock does not continue the record's.
    #[error("this node's clock is behind that of the handover record")]
    ClockBehind,
}

impl HandoverRecord {
    /// Returns the versioned binary form.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new([PREFIX, &[VERSION]].concat());
        let Self { clock, system_time, partition_count, origin, features, issuers, publications, tickets } = self;
        let output = &mut *bytes;
        clock.encode(output);
        system_time.encode(output);
        partition_count.encode(output);
        origin.encode(output);
        features.encode(output);
        issuers.encode(output);
        let exact_fences = self.list_exact_fences();
        let appended = if exact_fences.is_empty() { Vec::new() } else { exact_fences.encode_to_vec() };
        output.reserve((publications.len() + tickets.len() + 1) * TICKET_BYTES + appended.len());
        publications.encode(output);
        tickets.encode(output);
        output.extend(appended);
        bytes
    }

    /// Parses the output of [`HandoverRecord::to_bytes`]. A later release can append fields, which are skipped.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, HandoverError> {
        match bytes.strip_prefix(PREFIX).and_then(<[u8]>::split_first) {
            Some((&VERSION, body)) => Self::decode_body(body).map_err(|Malformed| HandoverError::Malformed),
            Some(_) => Err(HandoverError::LaterRelease),
            None => Err(HandoverError::Malformed),
        }
    }

    /// Returns what the successor's clock must read at `system_time`, a reading of the clock that the predecessor has used.
    pub fn continue_clock(&self, system_time: Duration) -> Time {
        self.clock + system_time.saturating_sub(self.system_time)
    }

    /// Returns the predecessor's number of partitions. The successor may have another.
    pub fn get_partition_count(&self) -> usize {
        self.partition_count.into()
    }

    /// Counts the givers' sessions whose certificates the successor accepts.
    pub fn count_issuers(&self) -> usize {
        self.issuers.len()
    }

    /// Counts the resumption tickets.
    pub fn count_tickets(&self) -> usize {
        self.tickets.len()
    }

    fn list_exact_fences(&self) -> Vec<ExactFences> {
        let mut list = Vec::new();
        for (issuer_index, issuer) in self.issuers.iter().enumerate() {
            let exports = issuer.exports.iter().map(|export| &export.fences.failed).enumerate();
            for (export_index, failed) in exports.filter(|(_, failed)| failed.len() > 1) {
                list.push(ExactFences { issuer_index, export_index, failed: failed.clone() });
            }
        }
        list
    }

    fn decode_body(mut input: &[u8]) -> Result<Self, Malformed> {
        let mut record = Self::decode(&mut input)?;
        let exact_fences = if input.is_empty() { Vec::new() } else { decode_list(&mut input, MAX_ENTRY_COUNT)? };
        for ExactFences { issuer_index, export_index, failed } in exact_fences {
            let export = record.issuers.get_mut(issuer_index).and_then(|issuer| issuer.exports.get_mut(export_index));
            export.ok_or(Malformed)?.fences.failed = failed;
        }
        Ok(record)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(in crate::rpc) struct Origin {
    pub fingerprint: [u8; 8],
    pub generation: u64,
}

wire_struct!(Origin { fingerprint, generation });

/// A giver's session with an earlier incarnation.
pub(in crate::rpc) struct IssuerEntry {
    pub incarnation: Incarnation,
    pub session: SessionId,
    pub giver: NodeId,
    pub certificate_key: Secret,
    /// No certificate of the session expires later.
    pub max_expiry: Time,
    /// The log's later entries end its certificates.
    pub period: TokenPeriod,
    /// The name of any of the giver's revokers, but for its ID. Absent if its revocable certificates must be refused.
    pub revoker_template: Option<RevokerName>,
    pub redeemed_serials: NumberSet,
    pub revoked_revokers: NumberSet,
    pub quota: QuotaPath,
    /// Both by ascending `number`.
    pub exports: Vec<ExportEntry>,
    pub broken_exports: Vec<BrokenExport>,
}

wire_struct!(IssuerEntry {
    incarnation, session, giver, certificate_key, max_expiry, period, revoker_template, redeemed_serials,
    revoked_revokers, quota,
    exports <= MAX_ENTRY_COUNT,
    broken_exports <= MAX_ENTRY_COUNT,
}, has_sorted_exports);

fn has_sorted_exports(issuer: &IssuerEntry) -> bool {
    issuer.exports.is_sorted_by(|earlier, later| earlier.number < later.number)
        && issuer.broken_exports.is_sorted_by_key(|export| export.number)
}

/// Tells the recipients of a giver's reference why it has ended, as by a revocation.
pub(in crate::rpc) struct BrokenExport {
    pub number: ReferenceNumber,
    pub error: ReferenceError,
}

wire_struct!(BrokenExport { number, error });

/// A giver's reference to a persistent object.
pub(in crate::rpc) struct ExportEntry {
    pub number: ReferenceNumber,
    pub object_number: u64,
    pub object_key: ObjectKey,
    /// Its lifetime has no meaning here.
    pub grant: Grant,
    pub gift_expiry: Option<Time>,
    pub revokers: Vec<RevokerName>,
    pub fences: FenceBound,
    pub classes: StoredClasses,
}

wire_struct!(ExportEntry {
    number, object_number, object_key, grant, gift_expiry,
    revokers <= RevokerId::MAX_DEPTH,
    fences, classes,
});

/// The fences that an export has reached.
pub(in crate::rpc) struct FenceBound {
    /// No call before it is queued, or still holds up later ones.
    pub finished_end: Position,
    /// The fences that require a dropped call.
    pub failed: FailedFences,
}

/// An export's entry has one range that covers `failed`. Several ranges follow the record, as [`ExactFences`].
impl Wire<'_> for FenceBound {
    fn encode(&self, output: &mut Vec<u8>) {
        self.finished_end.encode(output);
        self.failed.compute_span().encode(output);
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        Ok(Self { finished_end: Wire::decode(input)?, failed: FailedFences::from_iter([Wire::decode(input)?]) })
    }
}

impl FenceBound {
    pub fn is_reached(&self, fence: Fence) -> bool {
        fence.end <= self.finished_end
    }

    pub fn follows_drop(&self, fence: Fence) -> bool {
        fence == Fence::FAILED || self.failed.contains(fence)
    }
}

/// Replaces the failed fences of one export. Release 0.4.0 skips it, and so refuses more gifts.
struct ExactFences {
    issuer_index: usize,
    export_index: usize,
    failed: FailedFences,
}

wire_struct!(ExactFences { issuer_index, export_index, failed });
