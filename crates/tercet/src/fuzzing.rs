//! Access to internals for the targets in `fuzz/`.

use crate::Value;
use crate::payload::{self, must_understand};

/// Decodes `input` with the checks that apply to a peer's payloads. It may start with the prefix of a call's arguments.
pub fn decode_payload(input: &[u8]) -> Result<Value, String> {
    let offset = must_understand::check_prefix(input, |name| name.len() < 16)?;
    payload::decode_payload(input[offset..].to_vec())
}
