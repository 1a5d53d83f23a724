//! Checks the structure of untrusted MessagePack before serde sees it.
//!
//! `rmp-serde` does not count enum variants toward its depth limit, so a recursive enum could overflow the stack, and
//! it passes unchecked length prefixes to collections as size hints.

use rmp::Marker;

/// The maximum number of nested arrays and maps.
const MAX_DEPTH: usize = 64;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum StructureError {
    #[error("the payload ends inside a value")]
    Truncated,
    #[error("the payload nests more than {MAX_DEPTH} arrays and maps")]
    TooDeep,
    #[error("the payload has {0} bytes after its value")]
    TrailingBytes(usize),
    #[error("the payload contains the reserved MessagePack marker 0xc1")]
    ReservedMarker,
}

/// Succeeds if `input` is exactly one complete value of bounded depth.
pub(super) fn validate_structure(mut input: &[u8]) -> Result<(), StructureError> {
    skip_values(&mut input, 1, 0)?;
    if input.is_empty() { Ok(()) } else { Err(StructureError::TrailingBytes(input.len())) }
}

fn skip_values(input: &mut &[u8], value_count: u64, depth: usize) -> Result<(), StructureError> {
    if depth > MAX_DEPTH {
        return Err(StructureError::TooDeep);
    }
    for _ in 0..value_count {
        match read_header(input)? {
            Body::Bytes(length) => _ = take_bytes(input, length)?,
            Body::Values(count) => skip_values(input, count, depth + 1)?,
        }
    }
    Ok(())
}

/// What follows the marker and length prefix of a value.
enum Body {
    Bytes(u64),
    Values(u64),
}

fn read_header(input: &mut &[u8]) -> Result<Body, StructureError> {
    Ok(match Marker::from_u8(take_bytes(input, 1)?[0]) {
        Marker::Null | Marker::True | Marker::False | Marker::FixPos(_) | Marker::FixNeg(_) => Body::Bytes(0),
        Marker::U8 | Marker::I8 => Body::Bytes(1),
        Marker::U16 | Marker::I16 | Marker::FixExt1 => Body::Bytes(2),
        Marker::FixExt2 => Body::Bytes(3),
        Marker::U32 | Marker::I32 | Marker::F32 => Body::Bytes(4),
        Marker::FixExt4 => Body::Bytes(5),
        Marker::U64 | Marker::I64 | Marker::F64 => Body::Bytes(8),
        Marker::FixExt8 => Body::Bytes(9),
        Marker::FixExt16 => Body::Bytes(17),
        Marker::FixStr(length) => Body::Bytes(length.into()),
        Marker::Str8 | Marker::Bin8 => Body::Bytes(read_length(input, 1)?),
        Marker::Str16 | Marker::Bin16 => Body::Bytes(read_length(input, 2)?),
        Marker::Str32 | Marker::Bin32 => Body::Bytes(read_length(input, 4)?),
        Marker::Ext8 => Body::Bytes(read_length(input, 1)? + 1),
        Marker::Ext16 => Body::Bytes(read_length(input, 2)? + 1),
        Marker::Ext32 => Body::Bytes(read_length(input, 4)? + 1),
        Marker::FixArray(length) => Body::Values(length.into()),
        Marker::Array16 => Body::Values(read_length(input, 2)?),
        Marker::Array32 => Body::Values(read_length(input, 4)?),
        Marker::FixMap(length) => Body::Values(2 * u64::from(length)),
        Marker::Map16 => Body::Values(2 * read_length(input, 2)?),
        Marker::Map32 => Body::Values(2 * read_length(input, 4)?),
        Marker::Reserved => return Err(StructureError::ReservedMarker),
    })
}

fn read_length(input: &mut &[u8], width: u64) -> Result<u64, StructureError> {
    Ok(take_bytes(input, width)?.iter().fold(0, |length, &byte| length << 8 | u64::from(byte)))
}

fn take_bytes<'a>(input: &mut &'a [u8], length: u64) -> Result<&'a [u8], StructureError> {
    usize::try_from(length).ok().and_then(|length| input.split_off(..length)).ok_or(StructureError::Truncated)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn depth_limit_is_exact() {
        let nest_arrays = |depth| [vec![0x91; depth], vec![0xc0]].concat();
        assert_eq!(validate_structure(&nest_arrays(MAX_DEPTH)), Ok(()));
        assert_eq!(validate_structure(&nest_arrays(MAX_DEPTH + 1)), Err(StructureError::TooDeep));
    }

    #[test]
    fn false_length_prefixes_are_rejected() {
        for marker in [Marker::Str32, Marker::Bin32, Marker::Ext32, Marker::Array32, Marker::Map32] {
            assert_eq!(validate_structure(&[marker.to_u8(), 255, 255, 255, 255, 0]), Err(StructureError::Truncated));
        }
    }

    #[test]
    fn only_the_complete_value_is_accepted() {
        let value = (u64::MAX, -40_000, 1.5, "x".repeat(300), vec![Some(200); 20], None::<u8>);
        let mut payload = rmp_serde::to_vec(&value).unwrap();
        assert_eq!(validate_structure(&payload), Ok(()));
        for length in 0..payload.len() {
            assert_eq!(validate_structure(&payload[..length]), Err(StructureError::Truncated));
        }
        payload.push(0);
        assert_eq!(validate_structure(&payload), Err(StructureError::TrailingBytes(1)));
    }
}
