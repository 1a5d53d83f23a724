//! The part of a session in the totals of its partition.

/// What a partition adds up over its sessions.
#[derive(Clone, Copy, Default, derive_more::Add, derive_more::Sub)]
pub(in crate::rpc) struct Load {
    pub queued_call_count: u32,
    /// The gifts that other nodes hold, and the givers whose certificates are awaited.
    pub gift_count: u32,
    /// The sessions that have a call, a stream or a placeholder under way, or whose acknowledgement a shutdown awaits.
    pub busy_count: u32,
    pub congested_count: u32,
}
