//! What a node's release adds to the protocol. `docs/protocol.md` has the rules for changing the wire.

use std::fmt;

use crate::wire::{Malformed, Wire, wire_struct, wire_via};

bitflags::bitflags! {
    /// A set of additions to protocol 5. A bit never changes its meaning, and is never reused.
    ///
    /// Only a sender consults it: a node handles everything that its release knows, whatever was negotiated.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Features: u32 {
        /// The frame `Lengths`.
        const STREAM_LENGTHS = 1 << 0;
        /// Answers and streams carry the durations that their sender has measured.
        const TIMINGS = 1 << 1;
        /// Restore tokens for references to persistent objects, and revokers that outlast their session.
        const RESTORATION = 1 << 8;
        /// The frames `Restarting`, `RestartCancelled` and `Suspended`.
        const PLANNED_RESTARTS = 1 << 9;
        /// The descriptors `Group` and `Sibling`, and the siblings of a `Redeem` frame.
        const CERTIFICATE_GROUPS = 1 << 11;
        /// The frame `Progress`.
        const CALL_PROGRESS = 1 << 22;
        /// The frame `SelectableClasses`, and the class tag in a certificate's reference number.
        const TRAFFIC_CLASSES = 1 << 23;
        /// The frame `Secondary`, and packets of the path kind `Secondary`.
        const SECONDARY_CONNECTIONS = 1 << 16;
        /// The frames `Preempt` and `Reopen`.
        const PREEMPTION = 1 << 14;
        /// The frames `PacedCredit` and `Retransmitted`. A node whose kernel cannot pace a socket masks it.
        const PACING = 1 << 25;
    }
}

// The bits of later releases are dropped.
wire_via!(Features, u64, |features: &Features| features.bits().into(), |bits| Some(Features::from_bits_truncate(
    bits as u32
)));

impl Features {
    /// Returns the lowercase name of each feature.
    pub fn list_names(self) -> Vec<String> {
        self.iter_names().map(|(name, _)| name.to_ascii_lowercase()).collect()
    }
}

/// The version of Tercet that a node runs. It is only reported, and never selects a behaviour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Release {
    major: u16,
    minor: u16,
    patch: u16,
}

wire_struct!(Release { major, minor, patch });

impl Release {
    pub const CURRENT: Self = Self {
        major: parse_number(env!("CARGO_PKG_VERSION_MAJOR")),
        minor: parse_number(env!("CARGO_PKG_VERSION_MINOR")),
        patch: parse_number(env!("CARGO_PKG_VERSION_PATCH")),
    };
    /// The only release of protocol 5 that does not state its version.
    pub const UNSTATED: Self = Self { major: 0, minor: 3, patch: 0 };
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.major, self.minor, self.patch)
    }
}

const fn parse_number(text: &str) -> u16 {
    let Ok(number) = u16::from_str_radix(text, 10) else { panic!("a part of the package version exceeds `u16`") };
    number
}
