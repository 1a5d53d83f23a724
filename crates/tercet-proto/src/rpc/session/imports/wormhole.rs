//! Decides which part of the message channel a certificate carries.
//!
//! The host reads that channel in order, so a wormhole holds every unacknowledged frame before its end. Only calls count
//! against `max_wormhole_bytes`.

use std::ops::Range;

use super::Context;
use crate::config::MAX_WORMHOLE_BYTES;
use crate::rpc::holder::WormholeEnd;
use crate::rpc::ids::Serial;

/// An upper bound on the unacknowledged bytes of a session's calls.
#[derive(Default)]
#[repr(Rust, packed(2))]
pub(super) struct CallBytes {
    /// The end offset of the latest call, modulo 2^32.
    end_offset: u32,
    byte_count: u16,
}

/// Returns the end of a wormhole that includes the latest frame. `call_start` is that frame's offset if it is a call.
#[inline]
pub(super) fn mark_wormhole_end(context: &mut Context, call_start: Option<u64>) -> WormholeEnd {
    let (Range { start, end }, calls) = (context.link.get_unacknowledged_messages(), &mut context.imports.call_bytes);
    let max_count = Some(u64::from(calls.end_offset.wrapping_sub(start as u32))).filter(|&count| count <= end - start);
    let mut byte_count = max_count.unwrap_or(0).min(calls.byte_count.into());
    if let Some(call_start) = call_start {
        (calls.end_offset, byte_count) = (end as u32, byte_count + (end - call_start));
    }
    calls.byte_count = byte_count.try_into().unwrap_or(u16::MAX);
    WormholeEnd { offset: end, call_bytes: calls.byte_count }
}

/// Returns an empty wormhole if none is needed, or if it would be too large.
pub(super) fn seal_wormhole(context: &Context, Serial(serial): Serial, end: WormholeEnd) -> Vec<u8> {
    let max_bytes = match context.config().max_wormhole_bytes {
        limit @ 1.. if usize::from(end.call_bytes) <= limit => MAX_WORMHOLE_BYTES,
        limit => limit,
    };
    context.link.seal_wormhole(serial, end.offset, max_bytes).unwrap_or_default()
}
