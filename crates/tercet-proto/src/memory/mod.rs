//! The node-wide limits, and each session's part of them.
//!
//! A [`Quota`] is a branch of the tree of gifts, and a [`MemoryAccount`] charges one session's bytes to a branch and to a
//! [`Pool`]. Partitions share the tree and the pools through atomic counters.

mod account;
mod pool;
mod quota;
#[cfg(test)]
mod tests;

pub(crate) use self::account::{Category, MemoryAccount};
pub(crate) use self::pool::{GRANULE_BYTES, Pool, Waiter};
pub(crate) use self::quota::{Permit, Quota, QuotaPath, Resource};
