//! Access to internals for the targets in `fuzz/`.

use crate::{Value, payload};

/// Decodes `input` with the checks that apply to a peer's payloads.
pub fn decode_payload(input: &[u8]) -> Result<Value, String> {
    payload::decode_payload(input.to_vec())
}
