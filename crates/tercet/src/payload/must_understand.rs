//! The prefix of a call's payload that names the arguments which its host must not ignore.
//!
//! It starts with MessagePack's reserved marker, which release 0.3.0 refuses. So a caller need not know its host's release.

use rmp::Marker;

use super::format::RESERVED_MARKER_MESSAGE;
use crate::{CallError, RejectReason};

const MARKER: u8 = Marker::Reserved.to_u8();
const MAX_REPORTED_BYTES: usize = 255;

/// Appends a marker and a string for each of `names`.
#[inline]
pub(super) fn encode_prefix<'a>(names: impl IntoIterator<Item = &'a str>, output: &mut Vec<u8>) {
    for name in names {
        output.push(MARKER);
        rmp::encode::write_str(output, name).expect("a write to a vector succeeds");
    }
}

/// Returns the offset of the arguments, unless the prefix has a name for which `has_parameter` is false.
#[inline]
pub(crate) fn check_prefix(payload: &[u8], has_parameter: impl Fn(&str) -> bool) -> Result<usize, String> {
    let mut rest = payload;
    while let [MARKER, encoded @ ..] = rest {
        let name;
        (name, rest) = rmp::decode::read_str_from_slice(encoded)
            .map_err(|_| "the name of an argument that must be understood is not a string")?;
        if !has_parameter(name) {
            let name = &name[..name.floor_char_boundary(MAX_REPORTED_BYTES)];
            return Err(format!("the method has no parameter {name:?}, which the caller has marked `must_understand`"));
        }
    }
    Ok(payload.len() - rest.len())
}

/// Replaces the message with which a host of release 0.3.0 refuses the prefix.
#[cold]
pub(crate) fn explain_refusal(mut error: CallError) -> CallError {
    if let CallError::NotExecuted(RejectReason::InvalidArguments(message)) = &mut error
        && message == RESERVED_MARKER_MESSAGE
    {
        *message = "the host runs Tercet 0.3.0, which cannot check an argument that is marked `must_understand`".into();
    }
    error
}
