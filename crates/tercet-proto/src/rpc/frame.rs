//! The frames of the message channel. `docs/protocol.md` describes their meaning.

use std::time::Duration;

use super::certificate::Claims;
use super::certificate_group::Siblings;
use super::classes::ClassNames;
use super::ids::{CallName, DependencyRelease, PlaceholderNumber, Position, ReferenceNumber, Serial};
use super::message::{Descriptor, MAX_ENCODED_MESSAGE_BYTES, Message};
use crate::config::KIB;
use crate::crypto::{Secret, Tag};
use crate::stream::StreamFrame;
use crate::timings::HostReport;
use crate::wire::{Malformed, Wire, define_wire_enum, wire_struct};
use crate::{CallError, MethodName, NodeId, ReferenceError, RejectReason, RevokerId, SessionId, Time};

pub(super) const MAX_METHOD_NAME_BYTES: usize = 255;
pub(super) const MAX_METADATA_BYTES: usize = 8 * KIB;
/// Fits the largest call, so that no valid input makes a node send a frame that its peer refuses.
const MAX_RPC_FRAME_BYTES: usize = MAX_ENCODED_MESSAGE_BYTES + MAX_METADATA_BYTES + KIB;
const PREFIX_BYTES: usize = 3;
const _: () = assert!(MAX_RPC_FRAME_BYTES < 1 << (8 * PREFIX_BYTES));

pub(super) enum Frame<'a> {
    Export(ExportFrame<'a>),
    Import(ImportFrame<'a>),
    Stream(StreamFrame),
    /// A later release defines it.
    Unknown,
}

impl<'a> Frame<'a> {
    /// Decodes the next frame, or leaves `input` unchanged if the frame is incomplete. Ignores the bytes after a
    /// frame's known fields.
    #[inline]
    pub fn decode_with_prefix(input: &mut &'a [u8]) -> Result<Option<Self>, Malformed> {
        let Some((&[high, middle, low], rest)) = input.split_first_chunk() else { return Ok(None) };
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        if length > MAX_RPC_FRAME_BYTES {
            return Err(Malformed);
        }
        let Some((mut body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        Ok(Some(match *body.first().ok_or(Malformed)? {
            tag if ExportFrame::has_tag(tag) => Self::Export(Wire::decode(&mut body)?),
            tag if ImportFrame::has_tag(tag) => Self::Import(Wire::decode(&mut body)?),
            tag if StreamFrame::has_tag(tag) => Self::Stream(Wire::decode(&mut body)?),
            _ => Self::Unknown,
        }))
    }
}

/// Splits off the complete `Release` frames at the start of `input`, without decoding them.
pub(super) fn split_releases<'a>(input: &mut &'a [u8]) -> &'a [u8] {
    let frames = *input;
    while let [0, 0, length @ (1..), ExportFrame::RELEASE_TAG, ..] = **input
        && input.split_off(..PREFIX_BYTES + usize::from(length)).is_some()
    {}
    &frames[..frames.len() - input.len()]
}

#[inline]
pub(super) fn encode_with_prefix<'a>(frame: &impl Wire<'a>, output: &mut Vec<u8>) {
    let start = output.len() + PREFIX_BYTES;
    output.extend([0; PREFIX_BYTES]);
    frame.encode(output);
    let length = output.len() - start;
    debug_assert!(length <= MAX_RPC_FRAME_BYTES, "a field of a frame of {length} bytes has no limit");
    output[start - PREFIX_BYTES..start].copy_from_slice(&(length as u32).to_be_bytes()[1..]);
}

define_wire_enum! {
    /// From the holder of a reference to its host or giver.
    pub(super) enum ExportFrame<'a> {
        1 => Lookup { reference: ReferenceNumber, publication: Tag, proof: Secret },
        2 => Redeem(frame: RedeemFrame),
        3 => Call(frame: CallFrame<'a>),
        4 => UpdateCall { call: CallName, update: CallUpdate },
        /// Names the next call. The caller sends no call with a lower position.
        5 => Skip(call: CallName),
        6 => Release { reference: ReferenceNumber, certificates: IssuedCertificates },
        /// The holder has received `Confirm`, so its handoff can no longer time out.
        7 => Accept(reference: ReferenceNumber),
        8 => Revoke { revoker: RevokerId, last_expiry: Time, serials: RevokedSerials },
        /// Whether the giver holds revokers, so that the session is in use even without references.
        9 => KeepOpen(is_kept_open: bool),
        /// To a giver: the host of one of its gifts is silent, has stopped or has restarted.
        10 => HostFailed(host: NodeId),
        /// To a draining host: all certificates that were issued in the session.
        11 => Issued(history: IssueHistory),
        /// To the giver of a promise whose callee has refused the gift. Without it, the giver sends no `Resolve` for a
        /// result that the callee hosts.
        12 => RequestResolve(placeholder: PlaceholderNumber),
        /// The wormhole of an earlier `Redeem`.
        13 => Wormhole { reference: ReferenceNumber, serial: Serial, bytes: &'a [u8] },
        /// Answers each `Dropped` frame. The calls that it has stopped start if `is_skipped`, and otherwise never.
        14 => Decide { call: CallName, is_skipped: bool, dependency_release: DependencyRelease, last_expiry: Time },
        /// The holder has broken the reference from this call on, and has sent each earlier call that is to run.
        15 => Truncate(call: CallName),
        /// Presents the token of an earlier incarnation, in an established session. No call follows before `Confirm`.
        64 => Restore { reference: ReferenceNumber, token: &'a [u8] },
        /// Answers `Restarting`: no further call follows. Unless `may_give`, the successor needs no key of the session.
        65 => Suspended { attempt: u64, may_give: bool },
        /// A call or a gift waits for the answer to this `Restore`, so its object is loaded before the holder's others.
        66 => Expedite { reference: ReferenceNumber, token: &'a [u8] },
    }
}

impl ExportFrame<'_> {
    const RELEASE_TAG: u8 = 6;
}

define_wire_enum! {
    /// From the host or giver of a reference to its holder.
    pub(super) enum ImportFrame<'a> {
        16 => Confirm {
            reference: ReferenceNumber,
            object_number: u64,
            is_open: bool,
            /// Empty unless the frame answers a lookup.
            interface: String,
            /// The host has held references to other nodes, so the result of a call may be hosted elsewhere.
            has_imports: bool,
            /// How long the host has waited for the giver's earlier calls to arrive.
            wait: Option<Duration> = None,
        },
        /// `first_unstarted` proves that neither that call nor a later one has run. It is absent if a replay of the
        /// session's first message could have run calls, or still could.
        17 => Break { reference: ReferenceNumber, error: ReferenceError, first_unstarted: Option<Position> },
        /// No call starts until the holder sends `Accept`.
        18 => RequestAccept(reference: ReferenceNumber),
        19 => Reply { call: CallName, resolves_promise: bool, message: Message<'a>, report: Option<HostReport> = None },
        20 => Failure { call: CallName, error: CallError, report: Option<HostReport> = None },
        /// The call was refused or has expired, and never runs.
        21 => Dropped {
            call: CallName,
            reason: RejectReason,
            /// No later call has started, and none starts until the holder answers with `Decide`.
            stops_queue: bool,
        },
        /// The call and all later ones wait for an earlier call of `method`.
        22 => Blocked { call: CallName, method: MethodName },
        23 => Revoked(revoker: RevokerId),
        24 => Resolve { placeholder: PlaceholderNumber, descriptor: Descriptor },
        25 => Draining,
        /// Precedes the first `Confirm` of a host that has a name.
        26 => Name(name: String),
        /// The handler was cancelled because `timeout` has passed. Its reply must not overtake the caller's timer.
        27 => Overdue {
            call: CallName,
            timeout: Duration,
            /// `timeout` is not the call's own, but how long a gift has waited for its silent caller.
            is_for_gift: bool,
        },
        /// The gift behind the placeholder waits for this host.
        28 => SilentHost { placeholder: PlaceholderNumber, host: NodeId },
        /// To a peer that has dialled the sender: this handshake of the sender cannot reach it, and needs a connection.
        29 => DialBack(handshake: SessionId),
        /// A detached call has waited this long for the CPU, and would have been refused if it were awaited.
        96 => Overloaded(delay: Duration),
        /// Precedes the tokens that expire with it.
        97 => RestoreCredential(frame: Box<CredentialFrame>),
        /// Replaces the reference's token. The first one precedes the `Confirm` that opens the reference.
        98 => RestoreToken { reference: ReferenceNumber, token: &'a [u8] },
        /// The holder withholds its calls for the host's successor, which accepts the session's certificates if `has_record`.
        99 => Restarting { attempt: u64, has_record: bool },
        100 => RestartCancelled,
        /// Like `RestoreCredential`, with another giver of the holder's references, in case a peer filter refuses that one's.
        101 => GiverCredential(frame: Box<CredentialFrame>),
        /// The call's handler has advanced, which restarts a timeout that is no fixed deadline.
        110 => Progress(call: CallName),
        /// Precedes the `Confirm` of a reference whose holder may select a further class. It replaces the earlier list.
        112 => SelectableClasses(names: ClassNames),
        /// Precedes the `Confirm` of a reference whose class is not the default one. References with equal indexes back off together.
        113 => Class { reference: ReferenceNumber, index: u8 },
        /// Precedes the first `Confirm` of a host that may refuse the recipient of a promise's certificate.
        114 => HasPeerFilter,
    }
}

/// Admits a handshake with a later incarnation of the host.
pub(super) struct CredentialFrame {
    /// Only the host reads it.
    pub identifier: Vec<u8>,
    pub key: Secret,
    /// Equal for the incarnations that accept one another's tokens.
    pub fingerprint: [u8; 8],
    /// Orders those incarnations.
    pub generation: u64,
    pub lifetime: Duration,
}

impl CredentialFrame {
    const MAX_IDENTIFIER_BYTES: usize = 256;
}

wire_struct!(CredentialFrame { identifier <= Self::MAX_IDENTIFIER_BYTES, key, fingerprint, generation, lifetime });

pub(super) struct RedeemFrame {
    pub reference: ReferenceNumber,
    pub claims: Box<Claims>,
    pub mac: Secret,
    /// Until the certificate is this old, the host may start calls without an `Accept`.
    pub start_window: Duration,
    /// Further members of the certificate's group. Each takes the holder's next reference number.
    pub siblings: Siblings,
}

wire_struct!(RedeemFrame { reference, claims, mac, start_window, siblings = Siblings::default() });

pub(super) struct CallFrame<'a> {
    pub reference: ReferenceNumber,
    pub method: &'a str,
    pub flags: CallFlags,
    pub timeout: Duration,
    /// When the timeout began, in the caller's clock.
    pub made_at: Time,
    /// The name of the pipelined reference to the result.
    pub promise: Option<ReferenceNumber>,
    pub metadata: &'a [u8],
    pub message: Message<'a>,
    /// The host refuses the call if it has dropped the one at any of these positions, or if one is not an earlier call's.
    pub prerequisites: Vec<Position>,
}

wire_struct!(CallFrame<'a> { reference, method, flags, timeout, made_at, promise, metadata, message, prerequisites = Vec::new() });

/// A receiver ignores the bits that it does not know.
#[derive(Clone, Copy, Default)]
pub(super) struct CallFlags(u8);

wire_struct!(CallFlags { 0 });

bitflags::bitflags! {
    impl CallFlags: u8 {
        /// Nobody reads the outcome, so the call must not be dropped by itself.
        const DETACHED = 2;
        const CANCELLED = 4;
        /// The frame implies `Accept`.
        const ACCEPTS = 8;
        /// The program was awaiting the outcome when the call was sent.
        const AWAITED = 1;
        /// The progress of the call's streams or payload restarts its timeout.
        const COUNTS_PROGRESS = 16;
        /// The timeout is `call_timeout`. For a detached call without streams, it then starts with the handler.
        const HAS_DEFAULT_TIMEOUT = 32;
    }
}

define_wire_enum! {
    #[derive(Clone, Copy)]
    pub(super) enum CallUpdate {
        0 => Cancel,
        /// Also cancels the call.
        1 => Expire,
        2 => Detach,
        3 => SetTimeout(timeout: Duration),
        /// Detaches a call that was sent as awaited, so the host may already have skipped it.
        4 => RetractSkip,
        /// Sets [`CallFlags::AWAITED`].
        5 => Await,
        /// Also lets later calls start without this one.
        6 => ReleaseDependents(dependency_release: DependencyRelease),
        /// Names an unsent, detached call with this timeout, which has waited for its whole retention.
        7 => CheckRetention(timeout: Duration),
        _ => Unknown,
    }
}

/// The certificates that were issued on a reference. Its export outlives a release until each is redeemed or expired.
#[derive(Clone, Copy, Default)]
pub(super) struct IssuedCertificates {
    pub count: u64,
    /// In the host's clock.
    pub last_expiry: Time,
}

wire_struct!(IssuedCertificates { count, last_expiry });

impl IssuedCertificates {
    pub fn record(&mut self, expiry: Time) {
        *self = Self { count: self.count + 1, last_expiry: self.last_expiry.max(expiry) };
    }
}

/// Some of the 64 numbers from `64 * index` on.
#[derive(Clone, Copy)]
pub(super) struct NumberBlock {
    pub index: u64,
    pub bitmap: u64,
}

wire_struct!(NumberBlock { index, bitmap });

impl NumberBlock {
    pub fn new(number: u64) -> Self {
        Self { index: number / 64, bitmap: 1 << (number % 64) }
    }
}

/// The serials of a revoker's latest certificates, in ascending order.
#[derive(Default)]
pub(super) struct RevokedSerials(pub Vec<NumberBlock>);

impl RevokedSerials {
    const MAX_BLOCKS: usize = 128;

    pub fn record_serial(&mut self, Serial(serial): Serial) {
        let block = NumberBlock::new(serial);
        match self.0.last_mut() {
            Some(last) if last.index == block.index => last.bitmap |= block.bitmap,
            _ => {
                self.0.drain(..(self.0.len() + 1).saturating_sub(Self::MAX_BLOCKS));
                self.0.push(block);
            }
        }
    }
}

wire_struct!(RevokedSerials { 0 <= Self::MAX_BLOCKS });

/// Checkpoints of a session's certificates, oldest first. In each, the serials below `count` expire by `last_expiry`.
/// The last covers every certificate.
pub(super) struct IssueHistory(pub Vec<IssuedCertificates>);

impl IssueHistory {
    pub const INTERVALS_PER_TTL: u32 = 16;
    /// The intervals of one TTL, the expired certificates before them, the current interval, and unsent gifts.
    pub const MAX_CHECKPOINTS: usize = Self::INTERVALS_PER_TTL as usize + 3;
}

wire_struct!(IssueHistory { 0 <= Self::MAX_CHECKPOINTS });

define_wire_enum! {
    /// The cleartext part of a handshake's credential.
    pub(super) enum CredentialIdentifier {
        0 => Publication(id: Tag),
        1 => Certificate(claims: Box<Claims>),
        2 => Restoration(identifier: Vec<u8>),
    }
}
