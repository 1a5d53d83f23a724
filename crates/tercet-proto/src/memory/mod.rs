//! The node-wide limits, and each session's part of them.
//!
//! A [`Quota`] is a branch of the tree of gifts, and a [`MemoryAccount`] charges one session's bytes to a branch.
//! Partitions share the tree through atomic counters.

mod account;
mod quota;

use std::time::Duration;

pub(crate) use self::account::{Category, MemoryAccount, Overdraft, Reservation};
pub(crate) use self::quota::{Permit, Quota, QuotaPath, Resource};

/// Freeing memory wakes nobody, so a session that waits for node-wide memory checks again after this long.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(100);
