//! The bytes that one session holds, and how many more it may hold.
//!
//! A session within its guaranteed share is never refused. Beyond that it needs room in a [`Pool`]. Streams work with less
//! memory instead of waiting for it, so they have no minimum and no queue, and stop growing before the pools do.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::pool::{Demand, GRANULE_BYTES};
use super::{Pool, Quota, Resource, Waiter};
use crate::io::SessionKey;
use crate::{LimitError, Time};

/// The streams of one session take at most this part of the memory that is free for streams.
const STREAM_DIVISOR: usize = 4;
/// A shorter wait may be due to responsive callers alone, and so does not justify the loss of a result.
const MAX_RESERVATION_WAIT: Duration = Duration::from_secs(1);

/// What a session holds memory for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Category {
    OutgoingCalls,
    Frames,
    SendStreams,
    IncomingCalls,
    /// Includes partial payloads, which count in the pools of their kinds.
    RecvStreams,
}

pub(crate) struct MemoryAccount {
    quota: Quota,
    byte_counts: [usize; Category::ALL.len()],
    /// Credit that the peer has not used yet, in granules. It limits further credit, but nothing that exists.
    promised_bytes: usize,
}

impl Category {
    const ALL: [Self; 5] =
        [Self::OutgoingCalls, Self::Frames, Self::SendStreams, Self::IncomingCalls, Self::RecvStreams];

    fn find_pool(self) -> Option<Pool> {
        match self {
            Self::OutgoingCalls | Self::Frames | Self::SendStreams => Some(Pool::Outgoing),
            Self::IncomingCalls => Some(Pool::Arguments),
            Self::RecvStreams => None,
        }
    }
}

impl MemoryAccount {
    pub fn new(quota: &Quota) -> Self {
        Self { quota: quota.clone(), byte_counts: Default::default(), promised_bytes: 0 }
    }

    /// Moves the account and its bytes to `quota`.
    pub fn set_quota(&mut self, quota: &Quota) {
        let previous = std::mem::replace(self, Self::new(quota));
        if previous.total() + previous.promised_bytes > 0 {
            Category::ALL.into_iter().for_each(|category| self.set(category, previous.get(category)));
            self.set_promised_bytes(previous.promised_bytes);
        }
    }

    pub fn get(&self, category: Category) -> usize {
        self.byte_counts[category as usize]
    }

    pub fn total(&self) -> usize {
        self.byte_counts.iter().sum()
    }

    #[inline]
    pub fn set(&mut self, category: Category, byte_count: usize) {
        let previous = std::mem::replace(&mut self.byte_counts[category as usize], byte_count);
        if previous != byte_count && self.total() + previous >= GRANULE_BYTES {
            self.publish_change(category, previous);
        }
    }

    pub fn add(&mut self, category: Category, byte_count: usize) {
        self.set(category, self.get(category) + byte_count);
    }

    pub fn subtract(&mut self, category: Category, byte_count: usize) {
        self.set(category, self.get(category) - byte_count);
    }

    pub fn set_promised_bytes(&mut self, byte_count: usize) {
        let (before, after) = (self.promised_bytes, round_down(byte_count));
        if before != after {
            self.promised_bytes = after;
            self.quota.root().promised_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
            if (before == 0 || after == 0) && self.total() < GRANULE_BYTES {
                self.quota.update_holder_count(after > 0);
            }
        }
    }

    /// Checks that the node has room for `byte_count` more bytes of this session, outside the minimums of the pools.
    #[inline]
    pub fn check(&self, byte_count: usize) -> Result<(), LimitError> {
        self.check_pool(None, byte_count)
    }

    /// Checks that `pool` has room for `byte_count` more bytes of this session, which cannot wait.
    #[inline]
    pub fn check_pool(&self, pool: impl Into<Option<Pool>>, byte_count: usize) -> Result<(), LimitError> {
        let demand = Demand { byte_count, held_bytes: self.total() };
        if self.quota.is_guaranteed(demand) { Ok(()) } else { self.quota.check_pool(pool.into(), demand) }
    }

    /// Takes `byte_count` bytes of `pool` if it is the session's turn. Otherwise `waiter` holds its position in the pool's
    /// queue, and [`Quota::select_waiters`] returns `session` when to call this again.
    pub fn acquire(
        &mut self,
        now: Time,
        (pool, byte_count): (Pool, usize),
        session: (u8, SessionKey),
        waiter: &mut Option<Waiter>,
    ) -> Result<(), LimitError> {
        let (quota, demand) = (self.quota.clone(), Demand { byte_count, held_bytes: self.total() });
        let mut charge = || match pool {
            Pool::Outgoing => self.add(Category::OutgoingCalls, byte_count),
            Pool::Arguments | Pool::Results => {
                self.add(Category::RecvStreams, byte_count);
                self.update_partial_bytes(pool, 0, byte_count);
            }
        };
        if !quota.is_guaranteed(demand) {
            return quota.acquire_bytes(now, (pool, demand), (session, waiter), charge);
        }
        charge();
        *waiter = None;
        Ok(())
    }

    /// Changes the session's partial payloads in `pool` from `before` to `after` bytes.
    #[inline]
    pub fn update_partial_bytes(&self, pool: Pool, before: usize, after: usize) {
        if before != after {
            self.quota.root().pools.update_usage(pool, before, after);
            self.quota.root().pools.record_release();
        }
    }

    /// Changes the part of `IncomingCalls` that one reference's calls hold behind a payload from `before` to `after` bytes.
    #[inline]
    pub fn update_blocked_bytes(&self, before: usize, after: usize) {
        if before != after {
            self.quota.root().pools.update_blocked_bytes(before, after);
        }
    }

    /// Whether any session of the node is in the queue of a pool.
    pub fn has_node_waiters(&self) -> bool {
        self.quota.root().pools.has_waiters()
    }

    /// Checks that a peer which does not answer may keep what it holds. It yields while streams still have memory.
    pub fn check_retention(&self) -> Result<(), LimitError> {
        self.check_silent_growth(0)
    }

    /// Like [`Self::check_retention`], with `byte_count` more bytes.
    pub fn check_silent_growth(&self, byte_count: usize) -> Result<(), LimitError> {
        if self.quota.is_guaranteed(Demand { byte_count, held_bytes: self.total() }) {
            return Ok(());
        }
        self.quota.check(Resource::Bytes, self.total() + byte_count + self.maximum() / 8 * 3)
    }

    /// Checks that a suspect peer may keep its reserved results. They yield only to the reservation of a lighter session.
    pub fn check_reserved_retention(&self, now: Time) -> Result<(), LimitError> {
        if self.quota.is_guaranteed(Demand { byte_count: 0, held_bytes: self.total() }) {
            return Ok(());
        }
        self.quota.check_lighter_waiters(Pool::Outgoing, self.total(), now.saturating_sub(MAX_RESERVATION_WAIT))
    }

    /// Checks that the session is within its guaranteed share, or the node within its limit.
    pub fn check_guarantee_or_limit(&self) -> Result<(), LimitError> {
        if self.total() <= self.quota.compute_guarantee() { Ok(()) } else { self.quota.check_node(Resource::Bytes) }
    }

    /// Checks that `byte_count` is within the session's equal share of the limit, or the node within that limit.
    pub fn check_share(&self, byte_count: usize) -> Result<(), LimitError> {
        if byte_count <= self.quota.divide_fairly(self.maximum()) {
            Ok(())
        } else {
            self.quota.check_node(Resource::Bytes)
        }
    }

    /// Fails only if `byte_count` exceeds what one session can hold on an empty node, so that waiting would not help.
    pub fn check_capacity(&self, byte_count: usize) -> Result<(), LimitError> {
        if byte_count <= self.quota.root().pools.compute_capacity() { Ok(()) } else { self.check(byte_count) }
    }

    /// Returns how many bytes the session's streams of one direction may hold or be promised.
    pub fn compute_stream_share(&self) -> usize {
        let pool_bytes = self.maximum() / 4 * 3;
        let free_bytes = pool_bytes.saturating_sub(self.quota.count_committed_bytes());
        let fair_share = self.quota.divide_fairly(pool_bytes).min(free_bytes / STREAM_DIVISOR);
        // While half of the pool is free, a session may use what the other holders do not need.
        let surplus = free_bytes.saturating_sub(pool_bytes / 2) / STREAM_DIVISOR;
        fair_share.max(surplus).max(self.quota.compute_guarantee())
    }

    fn maximum(&self) -> usize {
        self.quota.maximum(Resource::Bytes)
    }

    /// Updates the node's counters after `category` has changed from `previous` bytes.
    fn publish_change(&self, category: Category, previous: usize) {
        let (total, current) = (self.total(), self.get(category));
        let (before, after) = (round_down(total - current + previous), round_down(total));
        if before != after {
            self.quota.update_usage(Resource::Bytes, before, after);
            if (before == 0 || after == 0) && self.promised_bytes == 0 {
                self.quota.update_holder_count(after > 0);
            }
        }
        let (previous, current) = (round_down(previous), round_down(current));
        if let Some(pool) = category.find_pool().filter(|_| previous != current) {
            self.quota.root().pools.update_usage(pool, previous, current);
        }
        if after < before || current < previous {
            self.quota.root().pools.record_release();
        }
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        if self.total() + self.promised_bytes >= GRANULE_BYTES {
            Category::ALL.into_iter().for_each(|category| self.set(category, 0));
            self.set_promised_bytes(0);
        }
    }
}

fn round_down(byte_count: usize) -> usize {
    byte_count / GRANULE_BYTES * GRANULE_BYTES
}
