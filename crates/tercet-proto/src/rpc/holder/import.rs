//! A reference's state in the session of its route.

use crate::rpc::frame::IssuedCertificates;
use crate::rpc::ids::Position;

/// What a reference has done in the session of its route. Each new route starts with a new one.
#[derive(Default)]
pub(in crate::rpc) struct Import {
    /// The session counts it as one that awaits its `Confirm`.
    pub is_unconfirmed: bool,
    /// The session was established before the import was created.
    pub is_session_reused: bool,
    /// The index of its traffic class at the host, once it is confirmed.
    pub class_index: u8,
    /// The end of the last frame that a gift depends on.
    pub wormhole_end: WormholeEnd,
    /// The position that the host gives to the next call.
    pub next_position: Position,
    pub certificates: IssuedCertificates,
    /// While the host is restarting: the calls from this position on wait for its successor.
    pub flush_end: Position,
    /// A gift waits for that successor.
    pub withholds_gifts: bool,
    /// Its `Release` waits for the end of a [recall](super::Recalls).
    pub withholds_release: bool,
    /// Its part of the session's credit.
    pub(super) used_bytes: usize,
    /// Present while its next call waits for the session's credit.
    pub(super) rank: Option<Rank>,
}

/// A point in a session's message channel.
#[derive(Clone, Copy, Default, PartialEq)]
pub(in crate::rpc) struct WormholeEnd {
    pub offset: u64,
    /// An upper bound on the unacknowledged bytes of calls before it.
    pub call_bytes: u16,
}

/// The order in which waiting imports get their session's credit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub(super) is_unopened: bool,
    /// Heavy imports yield to the others, so that they cannot keep all of the credit.
    pub(super) is_heavy: bool,
    /// A small call does not wait behind a large one.
    pub(super) size_class: u32,
    pub(super) sequence: u64,
}
