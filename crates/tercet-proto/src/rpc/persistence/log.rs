//! The revocations and evictions that a restore token must not outlive.
//!
//! Tokens and entries are ordered by [`Stamp`]s, which no clock affects. Removing an entry raises a horizon, below which
//! every token that the entry could have affected is refused. So neither a wrong clock nor the limit can revive a right.

use std::collections::HashMap;
use std::hash::{Hash, RandomState};
use std::time::Duration;

use hashlink::LinkedHashMap;

use crate::NodeId;
use crate::rpc::rights::RevokerName;
use crate::wire::wire_struct;

/// A full table drops at least this part of its entries, divided by two, since finding them visits all.
const MIN_GIVER_SHARE_DIVISOR: usize = 64;

/// A position in the history of a state directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rpc) struct Stamp {
    /// Rises with each process that opens the directory.
    pub generation: u64,
    /// Counts the entries that this process has made.
    pub sequence: u64,
}

wire_struct!(Stamp { generation, sequence });

/// Ends the tokens of its subject that have an earlier stamp.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub stamp: Stamp,
    /// When those tokens have expired.
    pub expiry: WallTime,
}

wire_struct!(Entry { stamp, expiry });

/// The entries of one kind, oldest first.
#[derive(smart_default::SmartDefault)]
pub(super) struct EntryTable<K> {
    /// Peers choose the keys, so the hash function is keyed.
    entries: LinkedHashMap<K, Entry, RandomState>,
    /// No removed entry has a later stamp.
    pub horizon: Stamp,
}

impl<K: Copy + Eq + Hash> EntryTable<K> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, Entry)> {
        self.entries.iter().map(|(&subject, &entry)| (subject, entry))
    }

    pub fn insert(&mut self, subject: K, entry: Entry, max_count: usize) {
        self.entries.insert(subject, entry);
        while self.len() > max_count {
            self.remove_oldest();
        }
    }

    pub fn remove_expired(&mut self, now: WallTime) {
        while self.entries.front().is_some_and(|(_, entry)| entry.expiry <= now) {
            self.remove_oldest();
        }
    }

    /// Whether `subject` has an entry that ends a token with `stamp`.
    pub fn ends_token(&self, subject: &K, stamp: Stamp) -> bool {
        self.entries.get(subject).is_some_and(|entry| stamp < entry.stamp)
    }

    fn remove_oldest(&mut self) {
        if let Some((_, entry)) = self.entries.pop_front() {
            self.horizon = self.horizon.max(entry.stamp);
        }
    }
}

/// The revocations of all givers, within one limit. A giver that fills it loses only its own gifts.
#[derive(Default)]
pub(super) struct RevocationTable {
    pub revokers: EntryTable<RevokerName>,
    /// The latest dropped entry of each giver, which stands for all of its revokers.
    pub givers: EntryTable<NodeId>,
}

impl RevocationTable {
    pub fn get_horizon(&self) -> Stamp {
        self.revokers.horizon.max(self.givers.horizon)
    }

    pub fn insert(&mut self, revoker: RevokerName, entry: Entry, max_count: usize) {
        self.revokers.insert(revoker, entry, usize::MAX);
        if self.revokers.len() > max_count {
            self.drop_entries(max_count);
        }
    }

    pub fn remove_expired(&mut self, now: WallTime) {
        self.revokers.remove_expired(now);
        self.givers.remove_expired(now);
    }

    /// Whether an entry that would end a token with `revoker` and `stamp` may have been dropped.
    pub fn may_have_dropped(&self, revoker: &RevokerName, stamp: Stamp) -> bool {
        stamp < self.get_horizon() || self.givers.ends_token(&revoker.giver, stamp)
    }

    /// Drops the older half of the largest giver's entries, or the oldest of all if no giver is large.
    #[cold]
    fn drop_entries(&mut self, max_count: usize) {
        let (mut counts, min_count) =
            (HashMap::<_, usize>::new(), self.revokers.len().div_ceil(MIN_GIVER_SHARE_DIVISOR));
        self.revokers.iter().for_each(|(revoker, _)| *counts.entry(revoker.giver).or_default() += 1);
        let largest = counts.into_iter().map(|(giver, count)| (count, giver)).max();
        let Some((count, giver)) = largest.filter(|&(count, _)| count >= min_count) else {
            return (0..min_count).for_each(|_| self.revokers.remove_oldest());
        };
        let dropped = self.revokers.iter().filter(|(revoker, _)| revoker.giver == giver).take(count.div_ceil(2));
        for (revoker, entry) in dropped.collect::<Vec<_>>() {
            self.revokers.entries.remove(&revoker);
            self.givers.insert(giver, entry, max_count);
        }
    }
}

/// The time since the Unix epoch.
pub(super) type WallTime = Duration;
