//! The application's handles in one partition. A reference starts at its giver's or callee's session and moves to its
//! host's, and its unsent calls move with it, so no session owns them.

mod budget;
mod call;
mod call_list;
mod calls;
mod capability;
mod gift;
mod reference;
mod references;
mod revokers;

pub(super) use self::call::{Call, Content, Evidence};
pub(super) use self::calls::Calls;
pub(super) use self::capability::{Capability, Dial, Origin};
pub use self::gift::ForeignGift;
pub(super) use self::gift::{DeferredGift, FencedGift, Offer, Recipient};
pub(super) use self::reference::{Speculation, State};
pub(super) use self::references::References;
pub(super) use self::revokers::Revokers;
