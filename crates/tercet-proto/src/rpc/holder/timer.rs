//! The timers of the holder's records.

use crate::{CallId, ReferenceId, RevokerId};

/// The owner of a timeout that the application awaits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rpc) enum HolderTimer {
    Reference(ReferenceId),
    Revoker(RevokerId),
    Call(CallId),
    /// The restoration with this number.
    Restoration(u64),
    Inheritance,
    Publications,
}
