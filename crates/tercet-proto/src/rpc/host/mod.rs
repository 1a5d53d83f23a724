//! This node as the host of objects.

pub(super) mod fork;
pub(super) mod ledger;
pub(super) mod publication;
pub(super) mod queue;
mod redemption;
mod reply;
pub(super) mod request;
pub(super) mod rights;
