//! Identifiers of the RPC layer.

use crate::io::SessionKey;
use crate::wire::{Malformed, Wire, wire_struct};

slotmap::new_key_type! {
/// A reference that this partition holds.
pub struct ReferenceId;
/// A call that this partition made.
pub struct CallId;
}

/// An object that this node hosts. It is the same in every partition, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LocalObjectId(pub(super) u64);

/// A call whose handler is running in this partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId {
    pub(super) session: SessionKey,
    pub(super) call: CallName,
}

/// A call that its own node has refused, by the position of the call after it.
#[derive(Clone, Copy, Debug)]
pub struct Refusal(pub(super) Position);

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
    /// A call's index in the order of its reference. The holder may leave positions unused.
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

/// A gift's position in the order of its giver's calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Fence {
    /// Calls at lower positions run before any call through the gift.
    pub end: Position,
    /// Some of those calls had no answer and no dependency release, so the gift fails if the host drops one.
    pub is_conditional: bool,
}

impl Fence {
    /// The host refuses this fence: an earlier call never runs, and the program has not read its error.
    pub const FAILED: Self = Self { end: Position(0), is_conditional: true };
    const CONDITIONAL_BIT: u64 = 1 << 62;

    /// Whether the gift must not run without the call at `position`.
    pub fn requires_call(self, position: Position, dependency_release: DependencyRelease) -> bool {
        self.is_conditional && position < self.end && self.end <= dependency_release.last_fence
    }
}

impl Wire<'_> for Fence {
    fn encode(&self, output: &mut Vec<u8>) {
        (self.end.0 | if self.is_conditional { Self::CONDITIONAL_BIT } else { 0 }).encode(output);
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let bits = u64::decode(input)?;
        Ok(Self { end: Position(bits & !Self::CONDITIONAL_BIT), is_conditional: bits & Self::CONDITIONAL_BIT != 0 })
    }
}

/// Lets later gifts run without a call, because the program has cancelled it or read its error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct DependencyRelease {
    /// The end of the last fence before the dependency release.
    pub last_fence: Position,
}

impl DependencyRelease {
    pub const NONE: Self = Self { last_fence: Position(u64::MAX) };
}

wire_struct!(DependencyRelease { last_fence });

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

impl ExportAddress {
    /// Returns a bound for ranges, which sorts before every other address.
    pub fn create_lowest() -> Self {
        let session = SessionAddress { partition: 0, key: slotmap::KeyData::from_ffi(0).into() };
        Self { session, number: ReferenceNumber(0) }
    }
}

/// The name of a method, at most 255 bytes.
pub type MethodName = compact_str::CompactString;
