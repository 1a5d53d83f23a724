//! The arguments of a call or its result on the wire, and what they are charged.

use super::certificate::{MAX_CERTIFICATE_BYTES, MAX_SEALED_WORMHOLE_BYTES};
use super::certificate_group::{CertificateGroup, MAX_SIBLINGS};
use super::ids::{PlaceholderNumber, ReferenceNumber};
use crate::config::KIB;
use crate::error::MAX_ERROR_BYTES;
use crate::stream::STREAM_OVERHEAD_BYTES;
use crate::transfer::MAX_UNSCHEDULED_BYTES;
use crate::wire::{Wire, define_wire_enum, wire_struct};
use crate::{Certificate, ReferenceError, Time};

/// A larger payload travels on a channel of its own, so that it delays no other reference.
pub(super) const MAX_INLINE_BYTES: usize = 66 * KIB;
/// The most references and streams in a message.
pub(super) const MAX_ATTACHMENTS: usize = crate::stream::MAX_MESSAGE_STREAMS;
/// Only this many certificates of a message carry a wormhole.
pub(super) const MAX_WORMHOLES: usize = 64;
const MAX_DESCRIPTOR_BYTES: usize =
    16 + if MAX_ERROR_BYTES > MAX_CERTIFICATE_BYTES { MAX_ERROR_BYTES } else { MAX_CERTIFICATE_BYTES };
pub(super) const MAX_ENCODED_MESSAGE_BYTES: usize =
    MAX_ATTACHMENTS * MAX_DESCRIPTOR_BYTES + MAX_WORMHOLES * MAX_SEALED_WORMHOLE_BYTES + MAX_INLINE_BYTES;

/// The size of the table entries behind a call, and behind a reference in it.
const CALL_OVERHEAD_BYTES: usize = 512;
const REFERENCE_OVERHEAD_BYTES: usize = 512;
/// The charge for each prerequisite of a call.
pub(super) const PREREQUISITE_BYTES: usize = 64;

/// The streams, and then a large payload, take the sender's next channel IDs.
pub(super) struct Message<'a> {
    pub references: Vec<Descriptor>,
    pub stream_count: usize,
    pub payload: Payload<'a>,
}

impl Message<'_> {
    pub fn count_channels(&self) -> usize {
        self.stream_count + usize::from(matches!(self.payload, Payload::Channel { .. }))
    }

    fn is_valid(&self) -> bool {
        // Each member of a group is charged as one descriptor.
        let count_unmatched = |descriptor: &Descriptor| match descriptor {
            Descriptor::Group(own) => own.offsets.len() as isize,
            Descriptor::Sibling => -1,
            _ => 0,
        };
        self.stream_count <= MAX_ATTACHMENTS - self.references.len()
            && self.references.iter().map(count_unmatched).sum::<isize>() == 0
            && !matches!(self.payload, Payload::Channel { length: ..=MAX_UNSCHEDULED_BYTES })
            && !matches!(self.payload, Payload::Inline(bytes) if bytes.len() > MAX_INLINE_BYTES)
    }
}

wire_struct!(Message<'a> { references <= MAX_ATTACHMENTS, stream_count, payload }, Self::is_valid);

define_wire_enum! {
    #[derive(Clone, Copy)]
    pub(super) enum Payload<'a> {
        0 => Inline(bytes: &'a [u8]),
        1 => Channel { length: usize },
    }
}

impl<'a> Payload<'a> {
    /// A payload of medium size takes a channel only if `admit_message` refuses it, as a transfer scheduler can.
    #[inline]
    pub fn new(bytes: &'a [u8], admit_message: impl FnOnce(usize) -> bool) -> Self {
        let length = bytes.len();
        let is_inline = length <= MAX_UNSCHEDULED_BYTES || (length <= MAX_INLINE_BYTES && admit_message(length));
        if is_inline { Self::Inline(bytes) } else { Self::Channel { length } }
    }

    pub fn len(self) -> usize {
        match self {
            Self::Inline(bytes) => bytes.len(),
            Self::Channel { length } => length,
        }
    }
}

define_wire_enum! {
    /// A reference inside a message.
    pub(super) enum Descriptor {
        /// The host is a third node, or the recipient. A lazy gift has the time of its issue, in the giver's clock.
        0 => Certificate { certificate: Box<Certificate>, lazy_since: Option<Time> },
        /// The host is the sender, which has created the export.
        1 => Hosted { reference: ReferenceNumber, object_number: u64 },
        /// The sender's reference is unconfirmed, and a `Resolve` frame follows. If that reference is a promise,
        /// `certificate` names it at its callee.
        2 => Placeholder { number: PlaceholderNumber, certificate: Option<Box<Certificate>> },
        3 => Broken(error: ReferenceError),
        /// The callee hosts the result, which the promise now names.
        4 => Promise,
        /// Like `Certificate`, with the certificates of later descriptors. The host reads the siblings of a `Redeem`.
        16 => Group(group: Box<GroupDescriptor>),
        /// An earlier `Group` has the certificate.
        17 => Sibling,
        _ => Unknown,
    }
}

pub(super) struct GroupDescriptor {
    pub group: CertificateGroup,
    pub lazy_since: Option<Time>,
    /// For each sibling, the index of its descriptor minus that of this one.
    pub offsets: Vec<usize>,
}

impl GroupDescriptor {
    fn is_valid(&self) -> bool {
        self.offsets.len() == self.group.siblings.len() && self.offsets.is_sorted_by(|left, right| left < right)
    }
}

wire_struct!(GroupDescriptor { group, lazy_since, offsets <= MAX_SIBLINGS }, Self::is_valid);

/// Returns the credit that a call uses, apart from [`count_descriptor_bytes`]. Caller and host compute the same value.
pub(super) fn compute_charge(byte_count: usize, reference_count: usize, stream_count: usize) -> usize {
    let attachment_bytes = reference_count * REFERENCE_OVERHEAD_BYTES + stream_count * STREAM_OVERHEAD_BYTES;
    byte_count.saturating_add(CALL_OVERHEAD_BYTES + attachment_bytes)
}

/// Returns whether a call with `charge` may join `used_bytes` of a `credit`, in a session whose credit is `limit`.
#[inline]
pub(super) fn fits_credit(used_bytes: usize, charge: usize, credit: usize, limit: usize) -> bool {
    used_bytes + charge <= credit || used_bytes <= limit / 8
}

/// Returns the size of the fields of variable length, which a caller knows only when it sends the call.
#[inline]
pub(super) fn count_descriptor_bytes(descriptors: &[Descriptor]) -> usize {
    let count_bytes = |descriptor: &Descriptor| match descriptor {
        Descriptor::Certificate { certificate, .. }
        | Descriptor::Placeholder { certificate: Some(certificate), .. } => certificate.count_heap_bytes(),
        Descriptor::Group(own) => own.group.count_heap_bytes(),
        Descriptor::Broken(error) => error.encode_to_vec().len(),
        _ => 0,
    };
    descriptors.iter().map(count_bytes).sum()
}
