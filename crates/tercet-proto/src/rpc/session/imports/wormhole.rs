//! Decides which part of the message channel a certificate carries.
//!
//! The host reads that channel in order, so a wormhole holds every unacknowledged frame before its end. Only calls count
//! against `max_wormhole_bytes`. One copy serves every gift behind it, so only a few wormholes exceed that size.

use std::ops::Range;
use std::time::Duration;

use crate::config::MAX_WORMHOLE_BYTES;
use crate::rpc::holder::WormholeEnd;
use crate::rpc::ids::Serial;
use crate::rpc::session::context::Context;

const LARGE_WORMHOLE_BURST: u32 = 8;
const LARGE_WORMHOLE_INTERVAL: Duration = Duration::from_millis(250);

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
pub(super) fn seal_wormhole(context: &mut Context, Serial(serial): Serial, end: WormholeEnd) -> Vec<u8> {
    let (now, mut max_bytes) = (context.now(), context.config().max_wormhole_bytes);
    let byte_count = end.offset.saturating_sub(context.link.get_unacknowledged_messages().start) as usize;
    let limiter = &mut context.imports.issuer.get_or_insert_default().large_wormholes;
    if (max_bytes + 1..=MAX_WORMHOLE_BYTES).contains(&byte_count)
        && usize::from(end.call_bytes).max(1) <= max_bytes
        && limiter.take_token(now, LARGE_WORMHOLE_INTERVAL, LARGE_WORMHOLE_BURST)
    {
        max_bytes = byte_count;
    }
    context.link.seal_wormhole(serial, end.offset, max_bytes).unwrap_or_default()
}
