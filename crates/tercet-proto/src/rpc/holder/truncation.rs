//! The break of a reference from a position on, in place of skipping a call whose error nobody reads.
//!
//! A truncated reference refuses new calls and gifts. It keeps its state and its route until the earlier ones have ended.

use crate::ReferenceError;
use crate::rpc::ids::{Fence, Position};

pub(in crate::rpc) struct Truncation {
    /// No call is sent from this position on.
    pub position: Position,
    pub error: ReferenceError,
    /// The host knows of `position`.
    pub is_announced: bool,
}

impl Truncation {
    /// Whether the gift with `fence` follows the break.
    pub(super) fn affects(&self, fence: Fence) -> bool {
        fence == Fence::FAILED || (fence.is_conditional && self.position < fence.end)
    }
}
