//! Identifiers of the RPC layer.

use crate::transport::SessionKey;
use crate::wire::wire_struct;

slotmap::new_key_type! {
    /// A reference that this partition holds.
    pub struct ReferenceId;
    /// A call that this partition made.
    pub struct CallId;
    /// An object that this node hosts. It is the same in every partition.
    pub struct ObjectKey;
}

/// A call whose handler is running in this partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    pub(super) session: SessionKey,
    pub(super) call: CallName,
}

/// The right to revoke the gifts that name it. Never reused within a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RevokerId(pub(super) u64);

impl RevokerId {
    /// The most revokers along a chain of gifts, since the host cannot compact such a chain.
    pub(super) const MAX_DEPTH: usize = 16;
}

wire_struct!(RevokerId { 0 });

macro_rules! define_numbers {
    ($($(#[$attribute:meta])* $name:ident;)*) => {$(
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub(super) struct $name(pub u64);

        wire_struct!($name { 0 });
    )*};
}

define_numbers! {
    /// A reference's name within one direction of a session. The holder allocates even numbers and the host odd ones.
    /// Never reused.
    ReferenceNumber;
    /// The name of a gift whose descriptor follows its message.
    PlaceholderNumber;
    /// The number of earlier calls on a call's reference.
    Position;
    /// Identifies a certificate within its issuing session.
    Serial;
}

impl ReferenceNumber {
    pub fn is_allocated_by_host(self) -> bool {
        self.0 % 2 == 1
    }
}

impl Position {
    /// Saturates, since a peer can skip to any position.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// A call's name within one direction of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct CallName {
    pub reference: ReferenceNumber,
    pub position: Position,
}

wire_struct!(CallName { reference, position });

/// A gift's place in the order of its giver's calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Fence {
    /// Calls at lower positions run before any call through the gift.
    pub end: Position,
    /// Calls at lower positions had run when the gift was made, or the program had read their errors.
    pub first_pending: Position,
    /// The number of calls that the giver then knew the host to have dropped.
    pub known_drop_count: u64,
    /// Bit `n` is set if the call at `first_pending + n` had no answer, but the program had read its timeout or
    /// cancelled it.
    pub abandoned_mask: u64,
}

impl Fence {
    /// Creates the fence of a giver whose calls all have their outcomes.
    pub fn settled(end: Position) -> Self {
        Self { end, first_pending: end, known_drop_count: 0, abandoned_mask: 0 }
    }

    /// Creates a fence that the host refuses: an earlier call never runs, and the program has not read its error.
    pub fn failed(end: Position) -> Self {
        Self { known_drop_count: u64::MAX, ..Self::settled(end) }
    }

    /// Whether the gift must fail if the call at `position` is dropped and is not among the known drops.
    pub fn requires_call(self, position: Position) -> bool {
        let Some(offset) = position.0.checked_sub(self.first_pending.0) else { return false };
        position < self.end && (offset >= u64::BITS.into() || self.abandoned_mask & (1 << offset) == 0)
    }
}

/// The name of a held reference in a session of its own partition.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Route {
    pub session: SessionKey,
    pub number: ReferenceNumber,
}

/// Names a session in any partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SessionAddress {
    pub partition: u8,
    pub key: SessionKey,
}

/// Names the host's side of a reference in any partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ExportAddress {
    pub session: SessionAddress,
    pub number: ReferenceNumber,
}
