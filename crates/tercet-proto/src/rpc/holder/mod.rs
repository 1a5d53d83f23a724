//! The application's handles in one partition. A reference starts at its giver's or callee's session and moves to its
//! host's, and its unsent calls move with it, so no session owns them.
//!
//! Calls, gifts and revokers hold references, so the operations of this module are methods of [`Tables`].

mod budget;
mod call;
mod call_entries;
mod call_list;
mod calls;
mod capability;
mod credit;
mod gift;
mod gift_source;
mod handoff;
mod new_timers;
mod overload_window;
mod prerequisite;
mod reference;
mod restoration;
mod revokers;
mod truncation;

pub(super) use self::budget::CallBudgets;
pub(super) use self::call::{Call, Content, ExecutionBound};
pub use self::calls::CallHandle;
pub(super) use self::calls::{Calls, compute_retention};
pub(super) use self::capability::{Capability, Dial, HeldGroup, Origin};
pub(super) use self::credit::SessionCredit;
pub use self::gift::ForeignGift;
pub(super) use self::gift::{DeferredGift, FencedGift, Offer, OutgoingGift, Recipient};
pub use self::gift_source::GiftSource;
pub use self::prerequisite::Prerequisite;
pub(super) use self::reference::{Import, Reference, Speculation, State, WormholeEnd};
pub(super) use self::restoration::{HostCredential, HostGeneration, RETRY_INTERVAL, Restorations, RestoreToken};
pub(super) use self::revokers::Revokers;
use super::partition::Tables;
use crate::{CallId, ReferenceId, RevokerId};

/// The owner of a timeout that the application awaits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HolderTimer {
    Reference(ReferenceId),
    Revoker(RevokerId),
    Call(CallId),
    /// The restoration with this number.
    Restoration(u64),
    Inheritance,
    Publications,
}

impl Tables {
    /// These timeouts are promised to the application, so none is left for a later step.
    pub fn handle_holder_timeouts(&mut self) {
        self.arm_new_timers();
        while let Some(timer) = self.holder_timers.pop_expired(self.now) {
            match timer {
                HolderTimer::Reference(id) if self.references[id].is_restoring => self.handle_gift_timeout(id),
                HolderTimer::Restoration(number) => self.handle_restoration_timeout(number),
                HolderTimer::Publications => {
                    let expired = self.node.publications.remove_expired(self.now);
                    expired.into_iter().for_each(|target| target.release(&mut self.outbox));
                }
                HolderTimer::Inheritance => self.purge_inheritance(),
                HolderTimer::Reference(id) => self.handle_handoff_timeout(id),
                HolderTimer::Revoker(id) => self.handle_revocation_timeout(id),
                HolderTimer::Call(id) => self.handle_call_timeout(id),
            }
        }
    }
}
