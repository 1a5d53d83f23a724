//! The bytes that one session holds, and how many more it may hold.
//!
//! `max_buffered_bytes` has three levels:
//!
//! - Up to three quarters, streams may grow their windows and read ahead. They work with less, so they yield first.
//! - Up to seven eighths, a session may grow while more is free than it holds, so the largest holder waits first.
//! - The rest is reserved for sessions within their guaranteed share, which are never refused.
//!
//! What a node sends may wait for its peers' memory, and its running calls may wait for results. A complete result leaves
//! the account at once, so results break such a cycle: they may use the reserve, and one at a time may exceed the limit.
//! Arguments stay until they have run, so they get only the reserve, and only on a node that is sending or in place of
//! incoming results. Later results leave room for one such argument at a time.

use std::sync::atomic::Ordering::Relaxed;

use super::{Quota, Resource};
use crate::LimitError;
use crate::config::KIB;

/// The tree sees an account in multiples of this, so that small calls touch no memory that partitions share.
const GRANULE_BYTES: usize = 4 * KIB;
const RESERVE_DIVISOR: usize = 8;
/// Holders divide this part of the limit into guaranteed shares. It is less than the reserve, because an early holder
/// keeps its bytes when later ones reduce its share.
const GUARANTEE_DIVISOR: usize = 32;
/// The streams of one session take at most this part of the memory that is free for streams.
const STREAM_DIVISOR: usize = 4;

/// What a session holds memory for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Category {
    OutgoingCalls,
    IncomingCalls,
    Frames,
    SendStreams,
    RecvStreams,
}

pub(crate) struct MemoryAccount {
    quota: Quota,
    byte_counts: [usize; 5],
    /// Credit that the peer has not used yet. It limits further credit, but nothing that exists.
    promised_bytes: usize,
}

/// The right to receive the node's one result beyond the limit, until it is dropped.
pub(crate) struct Overdraft(Quota);

impl Drop for Overdraft {
    fn drop(&mut self) {
        self.0.root().has_overdraft.store(false, Relaxed);
    }
}

/// The room that incoming results leave for one waiting argument, until it is dropped.
pub(crate) struct Reservation(Quota);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.root().reserved_bytes.store(0, Relaxed);
    }
}

/// What the tree sees of an account.
#[derive(Clone, Copy, Default, PartialEq)]
struct Charge {
    held_bytes: usize,
    promised_bytes: usize,
    is_sending: bool,
}

impl MemoryAccount {
    pub fn new(quota: &Quota) -> Self {
        Self { quota: quota.clone(), byte_counts: Default::default(), promised_bytes: 0 }
    }

    /// Moves the account and its bytes to `quota`.
    pub fn set_quota(&mut self, quota: &Quota) {
        self.publish_charge(self.compute_charge(), Charge::default());
        self.quota = quota.clone();
        self.publish_charge(Charge::default(), self.compute_charge());
    }

    pub fn get(&self, category: Category) -> usize {
        self.byte_counts[category as usize]
    }

    pub fn total(&self) -> usize {
        self.byte_counts.iter().sum()
    }

    #[inline]
    pub fn set(&mut self, category: Category, byte_count: usize) {
        self.update(|account| account.byte_counts[category as usize] = byte_count);
    }

    pub fn add(&mut self, category: Category, byte_count: usize) {
        self.set(category, self.get(category) + byte_count);
    }

    pub fn subtract(&mut self, category: Category, byte_count: usize) {
        self.set(category, self.get(category) - byte_count);
    }

    pub fn set_promised_bytes(&mut self, byte_count: usize) {
        self.update(|account| account.promised_bytes = byte_count);
    }

    /// Checks that the node has room for `byte_count` more bytes of this session.
    #[inline]
    pub fn check(&self, byte_count: usize) -> Result<(), LimitError> {
        self.check_with_reserve(byte_count, self.maximum() / RESERVE_DIVISOR)
    }

    /// Like [`Self::check`], for a result. It leaves room for a [`Reservation`].
    pub fn check_result(&self, byte_count: usize) -> Result<(), LimitError> {
        let reserved_bytes = self.get_reserved_bytes() + self.maximum() / GUARANTEE_DIVISOR;
        self.check_with_reserve(byte_count, reserved_bytes.max(self.maximum() / RESERVE_DIVISOR))
    }

    /// Like [`Self::check_result`], while the session receives no other payload.
    pub fn admit_result(&self, byte_count: usize) -> Result<Option<Overdraft>, LimitError> {
        match self.check_result(byte_count) {
            Err(_) if self.fits_reserve(byte_count + self.get_reserved_bytes()) => Ok(None),
            Err(_) if !self.quota.root().has_overdraft.swap(true, Relaxed) => Ok(Some(Overdraft(self.quota.clone()))),
            result => result.map(|()| None),
        }
    }

    /// Like [`Self::check`], for arguments whose wait has stalled, perhaps because their sender waits for this node.
    pub fn check_stalled_arguments(&self, byte_count: usize) -> Result<(), LimitError> {
        let is_sending = self.quota.root().sender_count.load(Relaxed) > 0;
        if is_sending { self.check_in_reserve(byte_count) } else { self.check(byte_count) }
    }

    /// Like [`Self::check`], for bytes that may take all of the reserve but the guaranteed shares.
    pub fn check_in_reserve(&self, byte_count: usize) -> Result<(), LimitError> {
        if self.fits_reserve(byte_count) { Ok(()) } else { self.check(byte_count) }
    }

    /// Returns whether arguments that fail [`Self::check`] may take the memory that incoming results have freed. If only
    /// such results are in their way, `reservation` becomes or stays the node's one, unless another session has that.
    pub fn admit_arguments_beside_results(&self, byte_count: usize, reservation: &mut Option<Reservation>) -> bool {
        let root = self.quota.root();
        let spare_bytes = self.maximum() - self.maximum() / RESERVE_DIVISOR + root.result_bytes.load(Relaxed);
        if self.quota.count_unavailable(Resource::Bytes, 0) + self.total() + byte_count > spare_bytes {
            *reservation = None;
            return false;
        }
        if self.fits_reserve(byte_count + if reservation.is_some() { 0 } else { self.get_reserved_bytes() }) {
            return true;
        }
        let required_bytes = byte_count + self.quota.compute_headroom(Resource::Bytes, 0);
        if reservation.is_some() {
            root.reserved_bytes.store(required_bytes, Relaxed);
        } else if root.reserved_bytes.compare_exchange(0, required_bytes, Relaxed, Relaxed).is_ok() {
            *reservation = Some(Reservation(self.quota.clone()));
        }
        false
    }

    /// Changes the session's part of the node's incoming results from `before` to `after` bytes.
    pub fn update_result_bytes(&self, before: usize, after: usize) {
        if before != after {
            self.quota.root().result_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    /// Checks that a suspect peer may keep what it holds. It yields while streams still have memory.
    pub fn check_retention(&self) -> Result<(), LimitError> {
        self.check_suspect_growth(0)
    }

    /// Like [`Self::check_retention`], if the session took `byte_count` more bytes.
    pub fn check_suspect_growth(&self, byte_count: usize) -> Result<(), LimitError> {
        self.check_with_reserve(byte_count, self.maximum() / RESERVE_DIVISOR * 3)
    }

    /// Checks that the session is within its guaranteed share, or the node within its limit.
    pub fn check_overdraft(&self) -> Result<(), LimitError> {
        if self.total() <= self.compute_guarantee() { Ok(()) } else { self.quota.check_node(Resource::Bytes) }
    }

    /// Checks that `byte_count` is within the session's equal share of the limit, or the node within that limit.
    pub fn check_share(&self, byte_count: usize) -> Result<(), LimitError> {
        if byte_count <= self.quota.divide_fairly(self.maximum()) {
            Ok(())
        } else {
            self.quota.check_node(Resource::Bytes)
        }
    }

    /// Tells the node's other waiters that memory is being freed.
    pub fn record_served_wait(&self) {
        self.quota.root().served_wait_count.fetch_add(1, Relaxed);
    }

    pub fn served_wait_count(&self) -> usize {
        self.quota.root().served_wait_count.load(Relaxed)
    }

    /// Fails only if `byte_count` exceeds what one session can hold on an empty node, so that waiting would not help.
    pub fn check_capacity(&self, byte_count: usize) -> Result<(), LimitError> {
        if byte_count <= self.maximum() - self.maximum() / RESERVE_DIVISOR { Ok(()) } else { self.check(byte_count) }
    }

    /// Returns how many bytes the session's streams of one direction may hold or be promised.
    pub fn compute_stream_share(&self) -> usize {
        let pool_bytes = self.maximum() / 4 * 3;
        let free_bytes = pool_bytes.saturating_sub(self.quota.count_committed_bytes());
        let fair_share = self.quota.divide_fairly(pool_bytes).min(free_bytes / STREAM_DIVISOR);
        // While half of the pool is free, a session may use what the other holders do not need.
        let surplus = free_bytes.saturating_sub(pool_bytes / 2) / STREAM_DIVISOR;
        fair_share.max(surplus).max(self.compute_guarantee())
    }

    #[inline]
    fn check_with_reserve(&self, byte_count: usize, reserve_bytes: usize) -> Result<(), LimitError> {
        let requested = self.total().saturating_add(byte_count);
        if requested <= GRANULE_BYTES || requested <= self.compute_guarantee() {
            return Ok(());
        }
        self.quota.check(Resource::Bytes, requested.saturating_add(reserve_bytes))
    }

    /// Whether `byte_count` more bytes leave only the guaranteed shares free.
    fn fits_reserve(&self, byte_count: usize) -> bool {
        self.quota.check(Resource::Bytes, byte_count.saturating_add(self.maximum() / GUARANTEE_DIVISOR)).is_ok()
    }

    fn get_reserved_bytes(&self) -> usize {
        self.quota.root().reserved_bytes.load(Relaxed)
    }

    fn maximum(&self) -> usize {
        self.quota.maximum(Resource::Bytes)
    }

    fn compute_guarantee(&self) -> usize {
        self.quota.divide_fairly(self.maximum() / GUARANTEE_DIVISOR)
    }

    fn compute_charge(&self) -> Charge {
        let round_down = |byte_count| byte_count / GRANULE_BYTES * GRANULE_BYTES;
        let is_sending = self.get(Category::OutgoingCalls) + self.get(Category::SendStreams) >= GRANULE_BYTES;
        Charge { held_bytes: round_down(self.total()), promised_bytes: round_down(self.promised_bytes), is_sending }
    }

    #[inline]
    fn update(&mut self, change: impl FnOnce(&mut Self)) {
        let before = self.compute_charge();
        change(self);
        self.publish_charge(before, self.compute_charge());
    }

    #[inline]
    fn publish_charge(&self, before: Charge, after: Charge) {
        if before.held_bytes != after.held_bytes {
            self.quota.update_usage(Resource::Bytes, before.held_bytes, after.held_bytes);
        }
        if before.promised_bytes != after.promised_bytes {
            let change = after.promised_bytes.wrapping_sub(before.promised_bytes);
            self.quota.root().promised_bytes.fetch_add(change, Relaxed);
        }
        if before.is_sending != after.is_sending {
            self.quota.root().sender_count.fetch_add(if after.is_sending { 1 } else { -1 }, Relaxed);
        }
        let is_holding = after != Charge::default();
        if is_holding != (before != Charge::default()) {
            self.quota.update_holder_count(is_holding);
        }
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.publish_charge(self.compute_charge(), Charge::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::MIB;
    use crate::memory::quota::tests::create_node_id;
    use crate::{Config, Limit};

    /// Returns an account that has grown in steps of `step_bytes` until it was refused or held 32 MiB.
    fn fill_account(quota: &Quota, step_bytes: usize) -> MemoryAccount {
        let mut account = MemoryAccount::new(quota);
        while account.total() < 32 * MIB && account.check(step_bytes).is_ok() {
            account.add(Category::IncomingCalls, step_bytes);
        }
        account
    }

    #[test]
    fn admit_a_session_within_its_share_while_another_exceeds_the_limit() {
        let root = Quota::new(&Config::default());
        let (mut dead, healthy) = (MemoryAccount::new(&root), MemoryAccount::new(&root));
        dead.set(Category::SendStreams, 1221 * MIB);
        assert_eq!(dead.check(1).unwrap_err().limit, Limit::BufferedBytes);
        assert_eq!(healthy.check(16 * MIB), Ok(()));
        assert!(healthy.compute_stream_share() >= 16 * MIB);
    }

    #[test]
    fn stay_within_the_limit_and_refuse_the_largest_holder_first() {
        let root = Quota::new(&Config::default());
        let accounts: Vec<_> = (0..1000).map(|_| fill_account(&root, 16 * KIB)).collect();
        assert!(root.usage(Resource::Bytes) <= 1024 * MIB, "usage = {}", root.usage(Resource::Bytes));
        assert!(accounts[0].check(1).is_err());
        assert_eq!(MemoryAccount::new(&root).check(32 * KIB), Ok(()));
        drop(accounts);
        assert_eq!(root.count_committed_bytes(), 0);
    }

    #[test]
    fn keep_the_share_of_a_recipient_whose_sibling_invents_identities() {
        let scheduler = Quota::new(&Config::default()).open_child(create_node_id(0));
        let hostile_worker = scheduler.open_child(create_node_id(1));
        let identities = (10..3000).map(|index| hostile_worker.open_child(create_node_id(index)));
        let _accounts: Vec<_> = identities.map(|identity| fill_account(&identity, 8 * KIB)).collect();
        let worker = MemoryAccount::new(&scheduler.open_child(create_node_id(2)));
        assert_eq!(worker.check(32 * MIB), Ok(()));
        assert!(worker.compute_stream_share() >= 16 * MIB);
    }

    #[test]
    fn let_promises_limit_windows_but_not_calls() {
        let root = Quota::new(&Config::default());
        let mut accounts: Vec<_> = (0..5000).map(|_| MemoryAccount::new(&root)).collect();
        for account in &mut accounts {
            account.set_promised_bytes(account.compute_stream_share().min(2 * MIB));
        }
        assert!(root.count_committed_bytes() < 896 * MIB, "committed = {}", root.count_committed_bytes());
        assert_eq!(accounts[0].check(512 * MIB), Ok(()));
    }

    #[test]
    fn let_one_session_use_the_stream_memory_that_small_holders_leave() {
        let root = Quota::new(&Config::default());
        let mut accounts: Vec<_> = (0..6000).map(|_| MemoryAccount::new(&root)).collect();
        accounts.iter_mut().for_each(|account| account.set(Category::Frames, 8 * KIB));
        assert!(accounts[0].compute_stream_share() >= 16 * MIB);
    }

    #[test]
    fn move_the_charge_with_the_account() {
        let root = Quota::new(&Config::default());
        let (mut account, branch) = (MemoryAccount::new(&root), root.open_child(create_node_id(0)));
        account.set(Category::Frames, MIB);
        account.set_quota(&branch);
        assert_eq!([&root, &branch].map(|quota| quota.usage(Resource::Bytes)), [MIB; 2]);
    }
}
