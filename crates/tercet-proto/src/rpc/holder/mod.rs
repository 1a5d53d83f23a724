//! The application's handles in one partition. A reference starts at its giver's or callee's session and moves to its
//! host's, and its unsent calls move with it, so no session owns them.
//!
//! This module has their records. [`operations`] has the functions that change several tables.

mod budget;
mod call;
mod call_entries;
mod call_list;
mod calls;
mod capability;
mod credit;
mod execution_bound;
mod gift;
mod host_credential;
mod import;
mod introductions;
pub(super) mod operations;
mod overload_window;
mod recalls;
mod reference;
mod restoration;
mod revokers;
mod timer;
mod truncation;

pub(super) use self::budget::CallBudgets;
pub(super) use self::call::{Call, Content};
pub(super) use self::calls::Calls;
pub(super) use self::capability::{Capability, Dial, HeldGroup, Origin};
pub(super) use self::credit::SessionCredit;
pub(super) use self::execution_bound::ExecutionBound;
pub(super) use self::gift::{DeferredGift, Offer, OutgoingGift, Recipient};
pub(super) use self::host_credential::{HostCredential, HostGeneration, RestoreToken};
pub(super) use self::import::{Import, WormholeEnd};
pub(super) use self::introductions::{Introductions, MAX_INTRODUCTIONS};
pub use self::operations::CallHandle;
pub(super) use self::recalls::Recalls;
pub(super) use self::reference::{Reference, Speculation, State};
pub(super) use self::restoration::{RETRY_INTERVAL, Restoration, Restorations};
pub(super) use self::revokers::Revokers;
pub(super) use self::timer::HolderTimer;
