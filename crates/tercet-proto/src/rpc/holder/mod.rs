//! This node as the holder of references: caller, giver and recipient.

pub(super) mod call;
pub(super) mod credit;
pub(super) mod gift;
pub(super) mod invitation;
mod outcome;
pub(super) mod reference;
pub(super) mod revoker;
