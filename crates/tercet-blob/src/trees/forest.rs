//! The host's assignment of parents.

use std::time::Duration;

use indexmap::{IndexMap, IndexSet};
use tercet::NodeId;
use tokio::time::Instant;

use crate::Location;
use crate::protocol::SourceRef;

/// A parent becomes a leaf when most of its children have reported it within this time.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Forest {
    pub members: Vec<Member>,
    /// The member IDs of each location.
    groups: IndexMap<String, Vec<usize>>,
    /// For each group and stripe, the group that it imports from.
    group_parents: Vec<Vec<Option<usize>>>,
}

pub(super) struct Member {
    pub node_id: NodeId,
    pub group: usize,
    pub source: SourceRef,
    /// By stripe. `None` is the host.
    pub parent_ids: Vec<Option<usize>>,
    reports: IndexMap<usize, Instant>,
    child_count: usize,
    is_leaf: bool,
}

impl Forest {
    pub fn add_member(&mut self, node_id: NodeId, location: &Location, source: SourceRef) -> usize {
        let (id, entry) = (self.members.len(), self.groups.entry(location.to_string()));
        let (group, (parent_ids, reports, child_count, is_leaf)) = (entry.index(), Default::default());
        entry.or_default().push(id);
        self.members.push(Member { node_id, group, source, parent_ids, reports, child_count, is_leaf });
        id
    }

    /// Returns whether the parent has become a leaf.
    pub fn record_report(&mut self, child_id: usize, parent_id: usize) -> bool {
        let Some(parent) = self.members.get_mut(parent_id).filter(|parent| !parent.is_leaf) else { return false };
        parent.reports.insert(child_id, Instant::now());
        parent.reports.retain(|_, time| time.elapsed() < REPORT_LIFETIME);
        parent.is_leaf = 2 * parent.reports.len() > parent.child_count;
        parent.is_leaf
    }

    /// The groups form interior-disjoint trees, and so do the members of each. A group's exports rotate over its members.
    pub fn rebuild(&mut self, stripe_count: usize) {
        let list_forwarders =
            |ids: &Vec<usize>| Vec::from_iter(ids.iter().copied().filter(|&id| !self.members[id].is_leaf));
        let forwarders = Vec::from_iter(self.groups.values().map(list_forwarders));
        let groups = Vec::from_iter(0..self.groups.len());
        let forwarding_groups = Vec::from_iter(groups.iter().copied().filter(|&group| !forwarders[group].is_empty()));
        self.group_parents.resize(groups.len(), vec![None; stripe_count]);
        self.members.iter_mut().for_each(|member| member.parent_ids.resize(stripe_count, None));
        let mut export_counts = vec![0; groups.len()];
        for stripe in 0..stripe_count {
            let get_old_group = |group: usize| self.group_parents[group][stripe];
            for (group, parent_group) in build_tree(&groups, &forwarding_groups, stripe, stripe_count, get_old_group) {
                self.group_parents[group][stripe] = parent_group;
                let exporter_id = parent_group.map(|parent| {
                    export_counts[parent] += 1;
                    forwarders[parent][export_counts[parent] % forwarders[parent].len()]
                });
                let get_old_id = |id: usize| self.members[id].parent_ids[stripe];
                for (id, parent_id) in
                    build_tree(&self.groups[group], &forwarders[group], stripe, stripe_count, get_old_id)
                {
                    self.members[id].parent_ids[stripe] = parent_id.or(exporter_id);
                }
            }
        }
        let mut child_ids = vec![IndexSet::<usize>::new(); self.members.len()];
        for (id, member) in self.members.iter().enumerate() {
            member.parent_ids.iter().flatten().for_each(|&parent_id| _ = child_ids[parent_id].insert(id));
        }
        self.members.iter_mut().zip(child_ids).for_each(|(member, ids)| member.child_count = ids.len());
    }
}

/// Returns the parent of each of `nodes` in `stripe`, or `None` for the root.
///
/// The edges of all stripes are divided evenly among `forwarders`, in order, so each is interior in as few trees as possible.
/// A leaf keeps its old parent if that still has an edge for it.
fn build_tree(
    nodes: &[usize],
    forwarders: &[usize],
    stripe: usize,
    stripe_count: usize,
    get_old_parent: impl Fn(usize) -> Option<usize>,
) -> Vec<(usize, Option<usize>)> {
    let edge_count = nodes.len().saturating_sub(1);
    if edge_count == 0 || forwarders.is_empty() {
        return nodes.iter().map(|&node| (node, None)).collect();
    }
    let mut free_counts = IndexMap::<usize, usize>::new();
    for edge in stripe * edge_count..(stripe + 1) * edge_count {
        *free_counts.entry(forwarders[edge * forwarders.len() / (stripe_count * edge_count)]).or_default() += 1;
    }
    let interior = IndexSet::<usize>::from_iter(free_counts.keys().copied());
    let mut edges = vec![(interior[0], None)];
    let take_edge = |free_counts: &mut IndexMap<usize, usize>| {
        let (&parent, count) = free_counts.iter_mut().find(|(_, count)| **count > 0)?;
        *count -= 1;
        Some(parent)
    };
    edges.extend(interior.iter().skip(1).map(|&node| (node, take_edge(&mut free_counts))));
    let mut moved_leaves = Vec::new();
    for &leaf in nodes.iter().filter(|node| !interior.contains(*node)) {
        let old_parent = get_old_parent(leaf);
        match old_parent.and_then(|parent| free_counts.get_mut(&parent)).filter(|count| **count > 0) {
            Some(count) => {
                *count -= 1;
                edges.push((leaf, old_parent));
            }
            None => moved_leaves.push(leaf),
        }
    }
    edges.extend(moved_leaves.into_iter().map(|leaf| (leaf, take_edge(&mut free_counts))));
    edges
}
