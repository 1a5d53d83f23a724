//! Divides `max_buffered_bytes` among kinds of bytes that wait for one another, and queues the sessions that wait for them.
//!
//! Outgoing bytes are freed once a peer has memory for them, arguments once their handlers have the results of nested
//! calls, and results once they have arrived. Each kind has a pool whose minimum the others leave free, so these waits form
//! no cycle. Beyond its minimum, a pool borrows what is free.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize, fence};
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::{Quota, Resource};
use crate::config::KIB;
use crate::io::SessionKey;
use crate::{Config, Limit, LimitError, Time};

/// The node sees an account in multiples of this, so that small calls touch no memory that partitions share.
pub(crate) const GRANULE_BYTES: usize = 4 * KIB;

/// Parts of `max_buffered_bytes`, in 64ths. No pool borrows the reserve, which holds the minimums of the other two and the
/// guaranteed shares.
const RESERVE_PARTS: usize = 2 * MINIMUM_PARTS + GUARANTEE_PARTS;
/// The sessions that hold memory divide this among themselves.
const GUARANTEE_PARTS: usize = 2;
const MINIMUM_PARTS: usize = 3;
/// A message counts as at most this much against a minimum, so any message fits a pool that is almost empty.
const MESSAGE_PARTS: usize = 2;
/// A waiter that must leave more than this free because of what it holds is heavy. A busy URI alone causes less.
const HEAVY_PARTS: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Pool {
    /// Unsent calls, reserved results, and what peers have not acknowledged.
    Outgoing,
    /// Incoming calls, until they are answered.
    Arguments,
    /// Incoming results, until they are complete.
    Results,
}

pub(super) struct Pools {
    max_bytes: usize,
    usage: [AtomicUsize; 3],
    /// The part of the arguments that waits behind payloads which have not arrived.
    blocked_bytes: AtomicUsize,
    queues: Mutex<[WaitQueue; 3]>,
    waiter_count: AtomicUsize,
    /// Bytes were released, or a queue has changed, since the last [`Quota::select_waiters`].
    is_wake_due: AtomicBool,
}

/// A session's demand for `byte_count` bytes beside the `held_bytes` that it has.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub byte_count: usize,
    pub held_bytes: usize,
}

/// A weighted fair queue. A waiter's rank is the virtual time of its arrival plus the free memory that it requires, which
/// includes what its session and its branch hold. So small demands and light holders go first, and waiting ages the others.
#[derive(Default)]
struct WaitQueue {
    ranks: BTreeMap<u64, u64>,
    /// By rank and ID.
    entries: BTreeMap<(u64, u64), Entry>,
    next_id: u64,
    /// The bytes that each waiter would have got if they shared the pool equally.
    virtual_time: u64,
    served_at: Time,
}

struct Entry {
    quota: Quota,
    demand: Demand,
    session: (u8, SessionKey),
    queued_at: Time,
    is_woken: bool,
}

/// A session's position in the queue of a pool. Dropping it leaves the queue.
pub(crate) struct Waiter {
    quota: Quota,
    pool: Pool,
    id: u64,
    /// When the pool had last served a waiter, as of this one's latest attempt.
    pub served_at: Time,
}

impl Pool {
    pub const ALL: [Self; 3] = [Self::Outgoing, Self::Arguments, Self::Results];
}

impl Pools {
    pub fn new(config: &Config) -> Self {
        let (usage, blocked_bytes, queues, waiter_count, is_wake_due) = Default::default();
        Self { max_bytes: config.max_buffered_bytes, usage, blocked_bytes, queues, waiter_count, is_wake_due }
    }

    pub fn usage(&self, pool: Pool) -> usize {
        self.usage[pool as usize].load(Relaxed)
    }

    pub fn update_usage(&self, pool: Pool, before: usize, after: usize) {
        self.usage[pool as usize].fetch_add(after.wrapping_sub(before), Relaxed);
    }

    pub fn update_blocked_bytes(&self, before: usize, after: usize) {
        self.blocked_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        self.record_release();
    }

    pub fn has_waiters(&self) -> bool {
        self.waiter_count.load(Relaxed) > 0
    }

    /// Follows every decrease of the node's usage.
    pub fn record_release(&self) {
        // Orders the decrease before the load, so that a concurrent first waiter sees one or is seen by the other.
        fence(SeqCst);
        if self.has_waiters() {
            self.is_wake_due.store(true, Release);
        }
    }

    /// Returns the most that one session can hold on an empty node.
    pub fn compute_capacity(&self) -> usize {
        self.max_bytes - self.compute_bytes(RESERVE_PARTS)
    }

    fn compute_bytes(&self, part_count: usize) -> usize {
        self.max_bytes / 64 * part_count
    }

    fn fits_minimum(&self, used_bytes: usize, byte_count: usize) -> bool {
        used_bytes + byte_count.min(self.compute_bytes(MESSAGE_PARTS)) <= self.compute_bytes(MINIMUM_PARTS)
            && byte_count <= self.compute_capacity()
    }

    /// The calls behind a payload keep their memory until it has arrived, so they must not use up its minimum.
    fn fits_beside_blocked_calls(&self, byte_count: usize) -> bool {
        let used_bytes = self.usage(Pool::Arguments);
        self.fits_minimum(used_bytes.saturating_sub(self.blocked_bytes.load(Relaxed)), byte_count)
            && used_bytes + byte_count <= self.max_bytes
    }

    fn lock_queues(&self) -> MutexGuard<'_, [WaitQueue; 3]> {
        self.queues.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The pools of the node to which a quota belongs.
impl Quota {
    #[inline]
    pub fn is_wake_due(&self) -> bool {
        self.root().pools.is_wake_due.load(Relaxed)
    }

    /// Returns the partition and the key of each session whose turn has come. It must repeat its attempt or leave the queue.
    #[cold]
    pub fn select_waiters(&self) -> [Option<(u8, SessionKey)>; 3] {
        let pools = &self.root().pools;
        let mut queues = pools.lock_queues();
        pools.is_wake_due.swap(false, Acquire);
        Pool::ALL.map(|pool| {
            let queue = &mut queues[pool as usize];
            let key = queue.select_entry(pool)?;
            let entry = queue.entries.get_mut(&key)?;
            (!std::mem::replace(&mut entry.is_woken, true)).then_some(entry.session)
        })
    }

    /// Checks that the first waiter of each pool has been woken if it fits, or will be.
    pub fn audit_queues(&self) -> Result<(), String> {
        let pools = &self.root().pools;
        for (pool, queue) in Pool::ALL.into_iter().zip(pools.lock_queues().iter()) {
            if let Some((_, entry)) = queue.entries.first_key_value()
                && entry.quota.admits_waiter(pool, entry.demand)
                && !(entry.is_woken || self.is_wake_due())
            {
                return Err(format!("the first waiter of the pool {pool:?} fits, but was not woken"));
            }
        }
        Ok(())
    }

    /// Returns when `pool` last served a session that had waited for it.
    pub fn find_served_time(&self, pool: Pool) -> Option<Time> {
        Some(self.root().pools.lock_queues()[pool as usize].served_at).filter(|&time| time > Time::ZERO)
    }

    pub fn count_pool_bytes(&self, pool: Pool) -> usize {
        self.root().pools.usage(pool)
    }

    pub fn count_blocked_bytes(&self) -> usize {
        self.root().pools.blocked_bytes.load(Relaxed)
    }

    pub(super) fn compute_guarantee(&self) -> usize {
        self.divide_fairly(self.root().pools.compute_bytes(GUARANTEE_PARTS))
    }

    #[inline]
    pub(super) fn is_guaranteed(&self, demand: Demand) -> bool {
        demand.count_bytes() <= GRANULE_BYTES || demand.count_bytes() <= self.compute_guarantee()
    }

    /// Checks that `demand` fits the minimum of `pool`, or that the pool can borrow it. The session leaves as much free as it
    /// holds, so the largest holder is refused first.
    pub(super) fn check_pool(&self, pool: Option<Pool>, demand: Demand) -> Result<(), LimitError> {
        let pools = &self.root().pools;
        if pool.is_some_and(|pool| pools.fits_minimum(pools.usage(pool), demand.byte_count)) {
            return Ok(());
        }
        self.check(Resource::Bytes, demand.count_bytes().saturating_add(pools.compute_bytes(RESERVE_PARTS)))
    }

    /// Checks that no session which holds less than `held_bytes` has lacked room in `pool` since `time`.
    pub(super) fn check_lighter_waiters(&self, pool: Pool, held_bytes: usize, time: Time) -> Result<(), LimitError> {
        let pools = &self.root().pools;
        if !pools.has_waiters() {
            return Ok(());
        }
        let queues = pools.lock_queues();
        let is_selected = |Entry { queued_at, demand, .. }: &&Entry| {
            *queued_at <= time && demand.byte_count > 0 && demand.held_bytes < held_bytes
        };
        let first = queues[pool as usize].entries.values().find(is_selected);
        first.map_or(Ok(()), |entry| entry.quota.check_pool(Some(pool), entry.demand))
    }

    /// Like [`Self::check_pool`], for a demand that can wait.
    fn admits_waiter(&self, pool: Pool, demand: Demand) -> bool {
        self.check_pool(Some(pool), demand).is_ok()
            || (pool == Pool::Arguments
                && self.root().pools.fits_beside_blocked_calls(demand.byte_count)
                // An admitted call can be blocked in turn.
                && self.check_node(Resource::Bytes).is_ok())
    }

    /// Calls `charge` if `pool` admits `demand` and no waiter precedes it. Otherwise `session` joins the queue, or stays in it.
    pub(super) fn acquire_bytes(
        &self,
        now: Time,
        (pool, demand): (Pool, Demand),
        (session, waiter): ((u8, SessionKey), &mut Option<Waiter>),
        charge: impl FnOnce(),
    ) -> Result<(), LimitError> {
        let pools = &self.root().pools;
        let mut queues = pools.lock_queues();
        let queue = &mut queues[pool as usize];
        if queue.entries.is_empty() && self.admits_waiter(pool, demand) {
            charge();
            return Ok(());
        }
        let own = waiter.get_or_insert_with(|| {
            pools.waiter_count.fetch_add(1, Relaxed);
            fence(SeqCst);
            queue.next_id += 1;
            Waiter { quota: self.clone(), pool, id: queue.next_id, served_at: Time::ZERO }
        });
        let (rank, queued_at) = queue.remove(own.id).map_or((u64::MAX, now), |(rank, entry)| (rank, entry.queued_at));
        let entry = Entry { quota: self.clone(), demand, session, queued_at, is_woken: false };
        queue.insert(rank.min(queue.compute_rank(&entry)), own.id, entry);
        own.served_at = queue.served_at;
        let selected = queue.select_entry(pool);
        if selected.is_some_and(|(_, id)| id == own.id) {
            queue.virtual_time += (demand.byte_count / queue.entries.len()) as u64;
            queue.served_at = queue.served_at.max(now);
            queue.remove(own.id);
            charge();
            drop(queues);
            *waiter = None;
            return Ok(());
        }
        if selected.is_some_and(|key| !queue.entries[&key].is_woken) {
            pools.is_wake_due.store(true, Relaxed);
        }
        // What fits now is due to the waiters before it.
        let (requested, maximum) = (pools.max_bytes + demand.byte_count, pools.max_bytes);
        self.check_pool(Some(pool), demand).and(Err(LimitError { limit: Limit::BufferedBytes, requested, maximum }))
    }
}

impl Demand {
    fn count_bytes(self) -> usize {
        self.held_bytes.saturating_add(self.byte_count)
    }
}

impl WaitQueue {
    fn insert(&mut self, rank: u64, id: u64, entry: Entry) {
        self.ranks.insert(id, rank);
        self.entries.insert((rank, id), entry);
    }

    fn remove(&mut self, id: u64) -> Option<(u64, Entry)> {
        let rank = self.ranks.remove(&id)?;
        Some((rank, self.entries.remove(&(rank, id))?))
    }

    fn compute_rank(&self, entry: &Entry) -> u64 {
        self.virtual_time + (entry.demand.byte_count + entry.count_own_bytes()) as u64
    }

    /// Returns the first entry if it fits. Memory accumulates for one that does not, unless it waits because of what it holds
    /// itself: such an entry loses its age, so that it delays nobody who fits.
    fn select_entry(&mut self, pool: Pool) -> Option<(u64, u64)> {
        loop {
            let (&(rank, id), entry) = self.entries.first_key_value()?;
            if entry.quota.admits_waiter(pool, entry.demand) {
                return Some((rank, id));
            }
            let pools = &entry.quota.root().pools;
            let free_bytes = pools.compute_capacity().saturating_sub(entry.quota.count_node_usage(Resource::Bytes));
            let max_fitting_rank = self.virtual_time + free_bytes as u64;
            let is_heavy = entry.count_own_bytes() > pools.compute_bytes(HEAVY_PARTS);
            let new_rank = self.compute_rank(entry);
            if !is_heavy || rank > max_fitting_rank || new_rank <= rank {
                return None;
            }
            let (_, entry) = self.remove(id)?;
            self.insert(new_rank, id, entry);
        }
    }
}

impl Entry {
    /// Returns what it must leave free because of what its session and its branch hold.
    fn count_own_bytes(&self) -> usize {
        self.demand.held_bytes + self.quota.compute_headroom(Resource::Bytes, 0)
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let pools = &self.quota.root().pools;
        let entry = pools.lock_queues()[self.pool as usize].remove(self.id);
        pools.waiter_count.fetch_sub(1, Relaxed);
        pools.record_release();
        drop(entry);
    }
}
