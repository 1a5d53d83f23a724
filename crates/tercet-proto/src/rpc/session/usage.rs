//! The resources of exports.

use derive_more::{Add, Sub};

/// What exports hold. A session's total is updated with the difference that each operation makes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Add, Sub)]
pub(in crate::rpc) struct Usage {
    /// The charges of the calls that are queued or running.
    pub charged_bytes: usize,
    /// The part of `charged_bytes` that has not arrived.
    pub missing_bytes: usize,
    pub queued_count: u32,
    pub running_count: u32,
    /// The records of dropped calls.
    pub drop_count: u32,
    pub unreleased_count: u32,
    /// The working references that derive from a certificate.
    pub gift_count: u32,
    /// The released references whose certificates may still be redeemed.
    pub retained_count: u32,
}

impl Usage {
    pub fn call_count(&self) -> usize {
        self.queued_count as usize + self.running_count as usize
    }
}
