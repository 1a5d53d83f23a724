//! The proof that sent calls do not run.

use crate::rpc::ids::Position;

/// What is known about the calls that were sent on a reference that breaks.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::rpc) enum ExecutionBound {
    /// Any of them may run.
    None,
    /// Only those in the session's first message may run, through another copy of it.
    OnlyFirstMessage,
    /// Earlier calls have started and will be answered; this one and later ones never run.
    FirstUnstarted(Position),
}

impl ExecutionBound {
    pub const NONE_STARTED: Self = Self::FirstUnstarted(Position(0));
}
