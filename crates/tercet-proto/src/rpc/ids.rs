//! Identifiers of the RPC layer.

use crate::wire::wire_struct;

slotmap::new_key_type! {
    /// A reference that this node holds.
    pub struct ReferenceId;
    /// A call that this node made.
    pub struct CallId;
    /// One end of a byte stream.
    pub struct StreamId;
    /// An object that this node hosts.
    pub struct ObjectKey;
    /// A call queue: the host's side of a reference.
    pub(crate) struct QueueId;
}

/// A call whose handler is running on this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    pub(crate) queue: QueueId,
    pub(crate) position: u64,
}

/// The right to revoke the gifts that name it. Never reused within an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RevokerId(pub(crate) u64);

impl RevokerId {
    /// The most revokers along a chain of gifts, since the host cannot compact such a chain.
    pub(crate) const MAX_DEPTH: usize = 16;
}

wire_struct!(RevokerId { 0 });

/// A reference's name within one direction of a session. The holder allocates even numbers and the
/// host odd ones. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReferenceNumber(pub u64);

wire_struct!(ReferenceNumber { 0 });
