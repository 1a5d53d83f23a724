//! The frames of the message channel. `docs/protocol.md` describes their meaning.

use std::time::Duration;

use super::certificate::Claims;
use super::ids::ReferenceNumber;
use crate::config::{KIB, MIB};
use crate::crypto::{Secret, Tag};
use crate::transport::ChannelId;
use crate::wire::{Malformed, Wire, wire_enum, wire_struct};
use crate::{CallError, Certificate, ReferenceError, RevokerId, StreamError, Time, TraceContext};

/// A larger payload travels on a channel of its own, so that it delays no other reference.
pub(super) const MAX_INLINE_BYTES: usize = 66 * KIB;
/// The most references and streams in a message.
pub(super) const MAX_ATTACHMENTS: usize = 4096;
pub(super) const MAX_METHOD_NAME_BYTES: usize = 255;
/// Fits `MAX_ATTACHMENTS` of the largest certificates.
const MAX_FRAME_BYTES: usize = 10 * MIB;
const PREFIX_BYTES: usize = 3;

pub(super) enum Frame<'a> {
    // From the holder of a reference to its host.
    Lookup {
        reference: ReferenceNumber,
        publication: Tag,
        proof: Secret,
    },
    Redeem {
        reference: ReferenceNumber,
        claims: Box<Claims>,
        mac: Secret,
        wormhole: &'a [u8],
    },
    Call(CallFrame<'a>),
    Cancel(CallName),
    SetTimeout {
        call: CallName,
        timeout: Duration,
    },
    Release {
        reference: ReferenceNumber,
        certificates: IssuedCertificates,
    },
    Revoke {
        revoker: RevokerId,
        last_expiry: Time,
    },
    /// Whether the giver holds revokers, so that the session is in use even without references.
    KeepOpen(bool),

    // From the host to the holder.
    Confirm {
        reference: ReferenceNumber,
        object_number: u64,
        is_open: bool,
    },
    /// `started_count` proves that no later call has run. It is absent if a replay of the session's
    /// first message could have run calls, or still could.
    Break {
        reference: ReferenceNumber,
        error: ReferenceError,
        started_count: Option<u64>,
    },
    Reply {
        call: CallName,
        resolves_promise: bool,
        message: Message<'a>,
    },
    Failure {
        call: CallName,
        error: CallError,
    },
    Revoked(RevokerId),

    // From a giver to a recipient.
    Resolve {
        placeholder: u64,
        descriptor: Descriptor,
    },

    // From the sender of a stream to its receiver.
    StreamEnd {
        channel: ChannelId,
        length: u64,
    },
    StreamAbort {
        channel: ChannelId,
        error: StreamError,
    },

    // From the receiver of a stream to its sender.
    StreamCredit {
        channel: ChannelId,
        limit: u64,
    },
    StreamStop {
        channel: ChannelId,
        error: StreamError,
    },
    /// Stops the consecutive channels of a message that is not delivered.
    StreamsRefused {
        first_channel: ChannelId,
        count: u64,
        error: StreamError,
    },

    // From a caller to the host, for a stream whose call may have been answered before its `SetTimeout`.
    StreamTimeout {
        channel: ChannelId,
        is_upload: bool,
        timeout: Duration,
    },
}

wire_enum!(Frame<'a> {
    1 => Lookup { reference, publication, proof },
    2 => Redeem { reference, claims, mac, wormhole },
    3 => Call(call),
    4 => Cancel(call),
    5 => SetTimeout { call, timeout },
    6 => Release { reference, certificates },
    7 => Revoke { revoker, last_expiry },
    8 => Confirm { reference, object_number, is_open },
    9 => Break { reference, error, started_count },
    10 => Reply { call, resolves_promise, message },
    11 => Failure { call, error },
    12 => Revoked(revoker),
    13 => Resolve { placeholder, descriptor },
    14 => StreamEnd { channel, length },
    15 => StreamAbort { channel, error },
    16 => StreamCredit { channel, limit },
    17 => StreamStop { channel, error },
    18 => KeepOpen(is_kept_open),
    19 => StreamsRefused { first_channel, count, error },
    20 => StreamTimeout { channel, is_upload, timeout },
});

impl<'a> Frame<'a> {
    pub fn encode_with_prefix(&self, output: &mut Vec<u8>) {
        let start = output.len() + PREFIX_BYTES;
        output.extend([0; PREFIX_BYTES]);
        self.encode(output);
        let length = (output.len() - start) as u32;
        output[start - PREFIX_BYTES..start].copy_from_slice(&length.to_be_bytes()[1..]);
    }

    /// Decodes the next frame, or leaves `input` unchanged if the frame is incomplete.
    pub fn decode_with_prefix(input: &mut &'a [u8]) -> Result<Option<Self>, Malformed> {
        let Some((&[high, middle, low], rest)) = input.split_first_chunk() else { return Ok(None) };
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(Malformed);
        }
        let Some((frame, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        Self::decode_exact(frame).map(Some)
    }
}

/// A call's position is the number of earlier `Call` frames on its reference.
#[derive(Clone, Copy)]
pub(super) struct CallName {
    pub reference: ReferenceNumber,
    pub position: u64,
}

wire_struct!(CallName { reference, position });

pub(super) struct CallFrame<'a> {
    pub reference: ReferenceNumber,
    pub method: &'a str,
    pub timeout: Duration,
    /// The part of the timeout that the call spent at the caller.
    pub elapsed: Duration,
    /// The name of the pipelined reference to the result.
    pub promise: Option<ReferenceNumber>,
    pub trace: Option<Box<TraceContext>>,
    pub metadata: &'a [u8],
    pub is_provisional: bool,
    pub message: Message<'a>,
}

wire_struct!(CallFrame<'a> { reference, method, timeout, elapsed, promise, trace, metadata, is_provisional, message });

/// The streams, and then a large payload, take the sender's next channel IDs.
pub(super) struct Message<'a> {
    pub references: Vec<Descriptor>,
    pub stream_count: usize,
    pub payload: Payload<'a>,
}

wire_struct!(Message<'a> { references, stream_count, payload });

#[derive(Clone, Copy)]
pub(super) enum Payload<'a> {
    Inline(&'a [u8]),
    Channel { length: usize },
}

wire_enum!(Payload<'a> { 0 => Inline(bytes), 1 => Channel { length } });

impl<'a> Payload<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        if bytes.len() <= MAX_INLINE_BYTES { Self::Inline(bytes) } else { Self::Channel { length: bytes.len() } }
    }

    pub fn len(self) -> usize {
        match self {
            Self::Inline(bytes) => bytes.len(),
            Self::Channel { length } => length,
        }
    }
}

/// A reference inside a message.
pub(super) enum Descriptor {
    /// The host is a third node, or the recipient.
    Certificate(Box<Certificate>),
    /// The host is the sender, which has created the queue.
    Hosted {
        reference: ReferenceNumber,
        object_number: u64,
    },
    /// The sender's reference is unconfirmed; a `Resolve` frame follows.
    Placeholder(u64),
    Broken(ReferenceError),
    /// In a reply: the call's promise now names the object, and its queued calls run.
    Promise,
}

wire_enum!(Descriptor {
    0 => Certificate(certificate),
    1 => Hosted { reference, object_number },
    2 => Placeholder(number),
    3 => Broken(error),
    4 => Promise,
});

/// The certificates that were issued on a reference. Its queue outlives a release until each is
/// redeemed or expired.
#[derive(Clone, Copy, Default)]
pub(super) struct IssuedCertificates {
    pub count: u64,
    /// In the host's clock.
    pub last_expiry: Time,
}

wire_struct!(IssuedCertificates { count, last_expiry });

/// The cleartext part of a handshake's credential.
pub(super) enum CredentialIdentifier {
    Publication(Tag),
    Certificate(Box<Claims>),
}

wire_enum!(CredentialIdentifier { 0 => Publication(id), 1 => Certificate(claims) });
