//! Node-wide limits, shared along the tree of gifts.
//!
//! A node that connects through a URI has a quota under that publication's, and the recipient of a gift has one under
//! its giver's. So identities that a peer invents all count against that publication or peer. A branch may hold only a fixed multiple of what is still
//! free (a dynamic threshold, as in shared-memory switches): the largest one is refused first, and some capacity
//! remains for the others.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use super::pool::Pools;
use crate::crypto::Tag;
use crate::lazy_box::LazyBox;
use crate::wire::{define_wire_enum, wire_struct};
use crate::{Config, Limit, LimitError, NodeId};

/// For each depth, the most that a branch may hold, in halves of the free capacity. Depth 0 is a publication, and depth 1
/// a node without a giver. Each leaves room for its siblings. Deeper gifts share their giver's quota.
const THRESHOLDS: [usize; 4] = [256, 128, 4, 1];
/// The holders of one URI leave this part of their references free, except for those within their guarantee.
const PUBLICATION_RESERVE_DIVISOR: usize = 8;
/// The k-th oldest holder of a URI is guaranteed this part of `max_references`, divided by k. So later identities reduce
/// no guarantee, and those of 65,536 holders fit the reserve.
const GUARANTEE_DIVISOR: usize = 128;

#[derive(Clone, Copy)]
pub(crate) enum Resource {
    References,
    Bytes,
    Sessions,
}

/// A handle to a branch of the tree. The branch is freed with its last handle.
#[derive(Clone)]
pub(crate) struct Quota(Arc<Branch>);

struct Branch {
    position: Position,
    /// Includes the branches below.
    usage: [AtomicUsize; 3],
    /// The sessions and direct children that hold memory. Concurrent updates can make it negative for a moment.
    holder_count: AtomicIsize,
    children: Mutex<LazyBox<BTreeMap<BranchKey, Weak<Branch>>>>,
}

enum Position {
    Root(Box<Root>),
    /// `rank` counts the older siblings at its creation, and itself.
    Child {
        parent: Quota,
        key: BranchKey,
        depth: u8,
        rank: u32,
    },
}

define_wire_enum! {
    #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
    enum BranchKey {
        0 => Publication(id: Tag),
        1 => Node(id: NodeId),
    }
}

/// Names a branch for a later process of the node: the keys from that branch to the root.
#[derive(Default)]
pub(crate) struct QuotaPath(Vec<BranchKey>);

impl QuotaPath {
    const MAX_LENGTH: usize = THRESHOLDS.len();

    /// Returns the node whose branch it names.
    pub fn find_node(&self) -> Option<NodeId> {
        if let &BranchKey::Node(node_id) = self.0.first()? { Some(node_id) } else { None }
    }
}

wire_struct!(QuotaPath { 0 <= Self::MAX_LENGTH });

pub(super) struct Root {
    limits: [(Limit, usize); 3],
    /// Credit that peers have not used yet.
    pub promised_bytes: AtomicUsize,
    pub pools: Pools,
}

impl Quota {
    /// Creates the root of a node's tree.
    pub fn new(config: &Config) -> Self {
        let limits = [
            (Limit::References, config.max_references),
            (Limit::BufferedBytes, config.max_buffered_bytes),
            (Limit::Sessions, config.max_sessions),
        ];
        let root = Root { limits, promised_bytes: AtomicUsize::new(0), pools: Pools::new(config) };
        Self::create_branch(Position::Root(Box::new(root)))
    }

    /// Returns the quota of those who look up publication `id`.
    pub fn open_publication(&self, id: Tag) -> Self {
        self.find_root().0.open_branch(BranchKey::Publication(id), 0)
    }

    /// Returns the quota of `node_id` for gifts from this quota's holder.
    pub fn open_child(&self, node_id: NodeId) -> Self {
        let key = BranchKey::Node(node_id);
        match self.0.position {
            Position::Root(_) => self.open_branch(key, 1),
            Position::Child { key: giver, depth, .. } if giver == key || usize::from(depth) + 1 == THRESHOLDS.len() => {
                self.clone()
            }
            Position::Child { depth, .. } => self.open_branch(key, depth + 1),
        }
    }

    /// Returns the path of the quota from which [`Self::open_child`] leads `holder` to this one.
    pub fn get_giver_path(&self, holder: NodeId) -> QuotaPath {
        let keys = self.iterate_ancestors().filter_map(|quota| match quota.0.position {
            Position::Root(_) => None,
            Position::Child { key, .. } => Some(key),
        });
        QuotaPath(keys.skip_while(|&key| key == BranchKey::Node(holder)).collect())
    }

    /// Returns the quota at `path` below this root.
    pub fn open_path(&self, path: &QuotaPath) -> Self {
        path.0.iter().rfold(self.clone(), |quota, &key| match key {
            BranchKey::Publication(id) => quota.open_publication(id),
            BranchKey::Node(node_id) => quota.open_child(node_id),
        })
    }

    /// Takes one unit of `resource`. Concurrent calls can exceed the limit by one unit for each other partition.
    pub fn acquire(&self, resource: Resource) -> Result<Permit, LimitError> {
        self.check(resource, 1)?;
        self.update_usage(resource, 0, 1);
        Ok(Permit { quota: self.clone(), resource })
    }

    /// Returns what this branch holds, including the branches below.
    pub fn usage(&self, resource: Resource) -> usize {
        self.0.usage[resource as usize].load(Relaxed)
    }

    pub(super) fn maximum(&self, resource: Resource) -> usize {
        self.root().limits[resource as usize].1
    }

    /// Checks that this branch may hold `amount` more.
    pub(super) fn check(&self, resource: Resource, amount: usize) -> Result<(), LimitError> {
        let (limit, maximum) = self.root().limits[resource as usize];
        let unavailable = self.count_node_usage(resource) + self.compute_headroom(resource, amount);
        limit.check(unavailable.saturating_add(amount), maximum)
    }

    pub(super) fn count_node_usage(&self, resource: Resource) -> usize {
        self.find_root().0.usage(resource)
    }

    /// Returns what this branch must leave free if it takes `amount` more.
    pub(super) fn compute_headroom(&self, resource: Resource, amount: usize) -> usize {
        let headrooms = self.iterate_ancestors().map(|quota| match quota.0.position {
            Position::Root(_) => 0,
            Position::Child { depth, .. } => (2 * quota.usage(resource) / THRESHOLDS[usize::from(depth)])
                .max(if matches!(resource, Resource::References) { quota.compute_reserve(amount) } else { 0 }),
        });
        headrooms.fold(0, usize::max)
    }

    /// Checks that the whole node is within its limit.
    pub(super) fn check_node(&self, resource: Resource) -> Result<(), LimitError> {
        self.find_root().0.check(resource, 0)
    }

    /// Changes an amount that this branch holds from `before` to `after`.
    pub(super) fn update_usage(&self, resource: Resource, before: usize, after: usize) {
        for quota in self.iterate_ancestors() {
            quota.0.usage[resource as usize].fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    pub(super) fn root(&self) -> &Root {
        self.find_root().1
    }

    /// Returns the bytes that the whole node holds or has promised.
    pub fn count_committed_bytes(&self) -> usize {
        let (root, Root { promised_bytes, .. }) = self.find_root();
        root.usage(Resource::Bytes) + promised_bytes.load(Relaxed)
    }

    /// Records that a session of this quota has started or stopped holding memory.
    pub(super) fn update_holder_count(&self, is_holding: bool) {
        // Only a branch's first and last holder change its parent's count.
        let (change, boundary) = if is_holding { (1, 0) } else { (-1, 1) };
        for quota in self.iterate_ancestors() {
            if quota.0.holder_count.fetch_add(change, Relaxed) != boundary {
                return;
            }
        }
    }

    /// Returns one session's part of `byte_count`, which each branch divides equally among its holders.
    pub(super) fn divide_fairly(&self, byte_count: usize) -> usize {
        self.iterate_ancestors()
            .fold(byte_count, |part, quota| part / quota.0.holder_count.load(Relaxed).max(1) as usize)
    }

    /// Returns the references that a holder of a URI must leave to the others if it takes `amount` more.
    fn compute_reserve(&self, amount: usize) -> usize {
        let Position::Child { parent, rank, .. } = &self.0.position else { return 0 };
        let guarantee = self.maximum(Resource::References) / GUARANTEE_DIVISOR / *rank as usize;
        match parent.0.position {
            Position::Child { depth: 0, .. } if self.usage(Resource::References) + amount > guarantee => {
                parent.usage(Resource::References) / PUBLICATION_RESERVE_DIVISOR
            }
            _ => 0,
        }
    }

    fn open_branch(&self, key: BranchKey, depth: u8) -> Self {
        let mut children = self.lock_children();
        let rank = u32::try_from(children.len() + 1).unwrap_or(u32::MAX);
        let entry = children.entry(key).or_default();
        entry.upgrade().map(Self).unwrap_or_else(|| {
            let child = Self::create_branch(Position::Child { parent: self.clone(), key, depth, rank });
            *entry = Arc::downgrade(&child.0);
            child
        })
    }

    fn create_branch(position: Position) -> Self {
        let (usage, holder_count, children) = Default::default();
        Self(Arc::new(Branch { position, usage, holder_count, children }))
    }

    /// Starts with this quota and ends with the root.
    fn iterate_ancestors(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |quota| match &quota.0.position {
            Position::Root(_) => None,
            Position::Child { parent, .. } => Some(parent),
        })
    }

    fn find_root(&self) -> (&Self, &Root) {
        match &self.0.position {
            Position::Root(root) => (self, root),
            Position::Child { parent, .. } => parent.find_root(),
        }
    }

    fn lock_children(&self) -> MutexGuard<'_, LazyBox<BTreeMap<BranchKey, Weak<Branch>>>> {
        self.0.children.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Branch {
    fn drop(&mut self) {
        let Position::Child { parent, key, .. } = &self.position else { return };
        let mut siblings = parent.lock_children();
        // Another partition may already have replaced the entry.
        if siblings.get(key).is_some_and(|entry| entry.strong_count() == 0) {
            siblings.remove(key);
        }
    }
}

/// One reference or session that counts against a quota until it is dropped.
pub(crate) struct Permit {
    quota: Quota,
    resource: Resource,
}

impl Permit {
    pub fn quota(&self) -> &Quota {
        &self.quota
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.quota.update_usage(self.resource, 1, 0);
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn create_node_id(index: u16) -> NodeId {
        NodeId::from_bytes(std::array::from_fn(|offset| index.to_le_bytes()[offset % 2]))
    }

    #[test]
    fn admit_other_recipients_after_one_invents_identities() {
        let root = Quota::new(&Config { max_references: 900, ..Config::default() });
        let scheduler = root.open_child(create_node_id(0));
        let hostile_worker = scheduler.open_child(create_node_id(1));
        let identities = (10..2000).map(|index| hostile_worker.open_child(create_node_id(index)));
        let permits: Vec<_> = identities.flat_map(|identity| identity.acquire(Resource::References)).collect();
        assert_eq!(root.usage(Resource::References), 600);
        assert_eq!(scheduler.open_child(create_node_id(2)).check(Resource::References, 100), Ok(()));
        drop(permits);
        assert_eq!(root.usage(Resource::References), 0);
    }

    #[test]
    fn admit_another_holder_of_a_uri_after_one_has_reached_its_limit() {
        let root = Quota::new(&Config { max_sessions: 2000, ..Config::default() });
        let publication = root.open_publication(Tag::default());
        let giver = publication.open_child(create_node_id(0));
        let _permits: Vec<_> = std::iter::from_fn(|| giver.acquire(Resource::Sessions).ok()).collect();
        assert_eq!(publication.open_child(create_node_id(1)).check(Resource::Sessions, 10), Ok(()));
    }

    #[test]
    fn bound_the_branches_of_a_long_chain_and_free_them() {
        let root = Quota::new(&Config::default());
        let last = (0..100).fold(root.clone(), |giver, index| giver.open_child(create_node_id(index)));
        assert_eq!(last.iterate_ancestors().count(), 4);
        drop(last);
        assert!(root.lock_children().is_empty());
    }

    #[test]
    fn keep_exact_counts_when_partitions_share_branches() {
        let root = Quota::new(&Config::default());
        let run_partition = || {
            for index in 0..2000 {
                let quota = root.open_child(create_node_id(0)).open_child(create_node_id(1 + index % 3));
                let _permit = quota.acquire(Resource::Sessions).unwrap();
                quota.update_holder_count(true);
                quota.update_holder_count(false);
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(run_partition))));
        assert_eq!((root.usage(Resource::Sessions), root.0.holder_count.load(Relaxed)), (0, 0));
        assert!(root.lock_children().is_empty());
    }
}
