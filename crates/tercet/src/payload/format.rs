//! What the encoder and the decoder share: MessagePack extension types, nesting limits and the error type.

use serde::de::Error as _;
pub(super) use serde::de::value::Error;

/// A big-endian `u32` index into the message's references.
pub(super) const REFERENCE_TYPE: u8 = 1;
/// A big-endian `u32` index into the message's streams.
pub(super) const STREAM_TYPE: u8 = 2;
/// A sequence of `u8`, one byte each. It is not `bin`, which serde cannot read as a sequence inside `flatten`.
pub(super) const BYTE_SEQUENCE_TYPE: u8 = 3;
/// A nil inside the given number of `Some`. Any other `Some(value)` is encoded as `value`.
pub(super) const SOME_NIL_TYPE: u8 = 4;
/// A big-endian `i128` below `i64::MIN`.
pub(super) const I128_TYPE: u8 = 5;
/// A big-endian `u128` above `u64::MAX`.
pub(super) const U128_TYPE: u8 = 6;

/// The name of the newtype struct whose bytes are the extension type and the index of a reference or stream.
pub(super) const ATTACHMENT_NAME: &str = "$tercet::Attachment";

/// Release 0.3.0 has the same text, by which a caller recognizes it.
pub(super) const RESERVED_MARKER_MESSAGE: &str = "the payload contains the reserved MessagePack marker 0xc1";

/// Limits the recursion of the encoder and the decoder alike.
#[derive(Default)]
pub(super) struct Depth<const MAXIMUM: u8>(u8);

/// The number of enclosing arrays and maps.
pub(super) type ContainerDepth = Depth<64>;
/// The number of enclosing options and newtypes, through which a type can recurse without consuming input.
pub(super) type WrapperDepth = Depth<255>;

impl<const MAXIMUM: u8> Depth<MAXIMUM> {
    #[inline]
    pub(super) fn enter(&mut self) -> Result<(), Error> {
        if self.0 == MAXIMUM {
            return Err(Error::custom(format_args!("the payload nests more than {MAXIMUM} levels")));
        }
        self.0 += 1;
        Ok(())
    }

    #[inline]
    pub(super) fn leave(&mut self) {
        self.0 -= 1;
    }
}
