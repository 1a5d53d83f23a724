//! Access to internals for the targets in `fuzz/`.

use crate::Value;
use crate::payload::{self, must_understand};
use crate::persistence::handover::{decode_message, encode_message};

/// Decodes a message between a predecessor and its successor, and returns its encoding.
pub fn reencode_handover_message(input: &[u8]) -> std::io::Result<Vec<u8>> {
    encode_message(&decode_message(input)?)
}

/// Decodes `input` with the checks that apply to a peer's payloads. It may start with the prefix of a call's arguments.
pub fn decode_payload(input: &[u8]) -> Result<Value, String> {
    let offset = must_understand::check_prefix(input, |name| name.len() < 16)?;
    payload::decode_payload(input[offset..].to_vec())
}
