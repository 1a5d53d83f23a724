//! The host's table of recipients, and its choice of their peers.

use std::collections::HashMap;
use std::time::Duration;

use indexmap::IndexSet;
use rand::Rng;
use tercet::NodeId;
use tokio::time::Instant;

use crate::Location;
use crate::protocol::MAX_PEERS;

/// The members of a group that have links out of it. They all know one another, so they can divide its imports.
const MAX_GATEWAYS: usize = 4;
/// So the link of one subgroup does not carry all that its group imports and exports.
const MAX_GATEWAYS_PER_SUBGROUP: usize = 2;
/// Members that lack sources become further gateways at this interval, since the present ones may be paused or faulty.
const PROMOTION_INTERVAL: Duration = Duration::from_secs(2);
/// The links that a new member gets. Later members double that on average.
const LINK_COUNT: usize = 6;
/// The fewest links that a gateway gets to other groups.
const MIN_OUTWARD_LINK_COUNT: usize = 3;
/// Further members of one node fetch, but are not introduced to later ones, so one node cannot fill the table.
pub(super) const MAX_SOURCES_PER_NODE: usize = 2;
const SAMPLES_PER_LINK: usize = 8;

/// `S` is a member's source.
pub(crate) struct Tracker<S> {
    members: HashMap<u64, Member<S>>,
    /// By the prefix of their members' locations.
    groups: HashMap<String, Group>,
    source_counts: HashMap<NodeId, usize>,
    next_member_id: u64,
    is_usable: fn(&S) -> bool,
}

struct Member<S> {
    node_id: NodeId,
    location: Location,
    source: Option<S>,
    link_count: usize,
}

#[derive(Default)]
struct Group {
    /// The gateways of its subgroups, and the members that are in no subgroup.
    member_ids: IndexSet<u64>,
    /// The oldest first.
    gateway_ids: Vec<u64>,
    /// When it last gained a gateway.
    promoted_at: Option<Instant>,
}

/// See [`Peers`](crate::protocol::Peers).
pub(crate) struct Links<S> {
    pub links: Vec<Link<S>>,
    pub is_top_level: bool,
    /// That of the member whose links these are.
    pub own_source: Option<S>,
}

/// A member that another one may fetch from.
pub(crate) struct Link<S> {
    pub member_id: u64,
    pub node_id: NodeId,
    pub shared_depth: u8,
    pub source: S,
}

impl<S: Clone> Tracker<S> {
    pub fn new(is_usable: fn(&S) -> bool) -> Self {
        let (members, groups, source_counts) = Default::default();
        Self { members, groups, source_counts, next_member_id: 0, is_usable }
    }

    /// Returns the new member's ID and its peers.
    pub fn add_member(
        &mut self,
        now: Instant,
        node_id: NodeId,
        location: Location,
        source: Option<S>,
    ) -> (u64, Links<S>) {
        self.next_member_id += 1;
        let id = self.next_member_id;
        let source =
            source.filter(|_| self.source_counts.get(&node_id).is_none_or(|&count| count < MAX_SOURCES_PER_NODE));
        if source.is_some() {
            *self.source_counts.entry(node_id).or_default() += 1;
        }
        self.members.insert(id, Member { node_id, location, source, link_count: 0 });
        let peer_ids = self.link_member(now, id, LINK_COUNT, false);
        (id, self.create_links(id, peer_ids))
    }

    /// Returns those of `renewed_ids` that are still members, and about `additional_count` others.
    pub fn find_peers(&mut self, now: Instant, id: u64, renewed_ids: &[u64], additional_count: usize) -> Links<S> {
        if !self.members.contains_key(&id) {
            return Links { links: Vec::new(), is_top_level: true, own_source: None };
        }
        let mut peer_ids = IndexSet::from_iter(renewed_ids.iter().copied());
        if additional_count > 0 {
            peer_ids.extend(self.link_member(now, id, additional_count, true));
        }
        self.create_links(id, peer_ids)
    }

    /// Returns the member's source, which the caller drops outside its lock.
    pub fn remove_member(&mut self, id: u64) -> Option<S> {
        let Member { node_id, location, source, .. } = self.members.remove(&id)?;
        let source = source?;
        for name in location.list_groups() {
            let Some(group) = self.groups.get_mut(name) else { continue };
            group.member_ids.swap_remove(&id);
            group.gateway_ids.retain(|&gateway_id| gateway_id != id);
            if group.member_ids.is_empty() {
                self.groups.remove(name);
            }
        }
        if let Some(count @ 2..) = self.source_counts.remove(&node_id) {
            self.source_counts.insert(node_id, count - 1);
        }
        Some(source)
    }

    /// Returns about `count` peers from the member's smallest group, and from each larger one for as long as it is a gateway.
    fn link_member(&mut self, now: Instant, id: u64, count: usize, lacks_sources: bool) -> IndexSet<u64> {
        let (location, has_source) = (self.members[&id].location.clone(), self.members[&id].source.is_some());
        let mut peer_ids = IndexSet::new();
        for (depth, name) in location.list_groups().into_iter().enumerate().rev() {
            let mut gateway_ids = self.list_usable_gateways(name);
            let is_sibling = |id: &&u64| usize::from(self.members[id].location.compute_shared_depth(&location)) > depth;
            let has_room = gateway_ids.len() < MAX_GATEWAYS
                && gateway_ids.iter().filter(is_sibling).count() < MAX_GATEWAYS_PER_SUBGROUP;
            let promoted_at = self.groups.get(name).and_then(|group| group.promoted_at);
            let is_due = lacks_sources && depth > 0 && promoted_at.is_none_or(|time| now - time >= PROMOTION_INTERVAL);
            let is_promoted = has_source && !gateway_ids.contains(&id) && (has_room || is_due);
            if is_promoted {
                gateway_ids.drain(..(gateway_ids.len() + 1).saturating_sub(2 * MAX_GATEWAYS));
                peer_ids.extend(&gateway_ids);
                gateway_ids.push(id);
            }
            if !is_promoted || !has_room {
                let count = count.saturating_sub(peer_ids.len()).max(MIN_OUTWARD_LINK_COUNT);
                self.sample_peers(id, depth, count, &mut peer_ids);
            }
            let is_gateway = gateway_ids.contains(&id);
            if has_source {
                let group = self.groups.entry(name.to_owned()).or_default();
                group.member_ids.insert(id);
                (group.gateway_ids, group.promoted_at) =
                    (gateway_ids, if is_promoted { Some(now) } else { promoted_at });
            }
            if !is_gateway && !peer_ids.is_empty() {
                break;
            }
        }
        self.count_links(id, &peer_ids);
        peer_ids
    }

    fn list_usable_gateways(&self, group_name: &str) -> Vec<u64> {
        let gateway_ids = self.groups.get(group_name).into_iter().flat_map(|group| &group.gateway_ids);
        gateway_ids.copied().filter(|&id| self.find_usable_source(id).is_some()).collect()
    }

    fn find_usable_source(&self, id: u64) -> Option<&S> {
        self.members.get(&id)?.source.as_ref().filter(|source| (self.is_usable)(source))
    }

    /// Adds up to `count` random members that share exactly `depth` components with the member `id`.
    ///
    /// Each is the one with fewer links out of two, which keeps the early members from collecting many.
    fn sample_peers(&self, id: u64, depth: usize, count: usize, peer_ids: &mut IndexSet<u64>) {
        let location = &self.members[&id].location;
        let Some(Group { member_ids, .. }) = self.groups.get(location.list_groups()[depth]) else { return };
        let mut rng = rand::rng();
        for _ in 0..count {
            let samples = (0..SAMPLES_PER_LINK).map(|_| member_ids[rng.random_range(..member_ids.len())]);
            let candidates = samples.filter(|&other_id| {
                other_id != id
                    && !peer_ids.contains(&other_id)
                    && usize::from(self.members[&other_id].location.compute_shared_depth(location)) == depth
                    && self.find_usable_source(other_id).is_some()
            });
            let chosen_id = candidates.take(2).min_by_key(|other_id| self.members[other_id].link_count);
            peer_ids.extend(chosen_id);
        }
    }

    fn count_links(&mut self, id: u64, peer_ids: &IndexSet<u64>) {
        for end_id in peer_ids.iter().flat_map(|&peer_id| [id, peer_id]) {
            self.members.entry(end_id).and_modify(|member| member.link_count += 1);
        }
    }

    fn create_links(&self, id: u64, peer_ids: IndexSet<u64>) -> Links<S> {
        let create_link = |member_id: u64| {
            let Member { node_id, location, source, .. } = self.members.get(&member_id).filter(|_| member_id != id)?;
            let shared_depth = location.compute_shared_depth(&self.members[&id].location);
            Some(Link { member_id, node_id: *node_id, shared_depth, source: source.clone()? })
        };
        let is_top_level = self.members[&id].location == Location::default()
            || self.groups.get("").is_some_and(|group| group.member_ids.contains(&id));
        Links {
            links: peer_ids.into_iter().filter_map(create_link).take(MAX_PEERS).collect(),
            is_top_level,
            own_source: self.members[&id].source.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet::NodeKey;

    use super::*;

    /// Adds a member for each location, and returns the peers of each by its index.
    fn build_mesh(tracker: &mut Tracker<()>, locations: &[String]) -> Vec<Vec<usize>> {
        let mut peers = vec![Vec::new(); locations.len()];
        for (index, location) in locations.iter().enumerate() {
            let mut key = [0; 32];
            key[8..16].copy_from_slice(&(index as u64).to_le_bytes());
            let node_id = NodeKey::from_bytes(key).id();
            for link in tracker
                .add_member(Instant::now(), node_id, location.parse().expect("the location is valid"), Some(()))
                .1
                .links
            {
                peers[index].push(link.member_id as usize - 1);
                peers[link.member_id as usize - 1].push(index);
            }
        }
        peers
    }

    /// Returns the most links between the first member and another, or `None` if one is unreachable.
    fn find_max_distance(peers: &[Vec<usize>]) -> Option<usize> {
        let mut distances = vec![None; peers.len()];
        let mut queue = std::collections::VecDeque::from([(0, 0)]);
        while let Some((index, distance)) = queue.pop_front() {
            if distances[index].is_none() {
                distances[index] = Some(distance);
                queue.extend(peers[index].iter().map(|&peer| (peer, distance + 1)));
            }
        }
        distances.into_iter().try_fold(0, |max, distance| Some(distance?.max(max)))
    }

    #[test]
    fn mesh_is_shallow_with_few_links_for_each_member_and_few_gateways_for_each_rack() {
        let layouts: [fn(usize) -> String; 4] = [
            |_| String::new(),
            |index| format!("rack{}", index % 125),
            |index| format!("rack{}", index / 100),
            |index| format!("zone{}/rack{}/machine{index}", index % 3, index % 60),
        ];
        for format_location in layouts {
            let locations = Vec::from_iter((0..2000).map(format_location));
            let peers = build_mesh(&mut Tracker::new(|()| true), &locations);
            assert!(find_max_distance(&peers).is_some_and(|distance| distance <= 10), "{}", locations[1]);
            let crowded_count = peers.iter().filter(|peers| peers.len() > MAX_PEERS).count();
            assert!(crowded_count <= 20 && peers.iter().all(|peers| peers.len() >= 3), "{}", locations[1]);

            let get_rack = |index: usize| locations[index].split("/machine").next();
            let is_gateway = |&index: &usize| peers[index].iter().any(|&peer| get_rack(peer) != get_rack(index));
            let gateway_count = (0..2000).filter(|&index| get_rack(index) == get_rack(1)).filter(is_gateway).count();
            assert!(gateway_count <= MAX_GATEWAYS, "{}", locations[1]);
        }
    }

    #[test]
    fn members_that_lack_sources_become_gateways_one_at_a_time() {
        let mut tracker = Tracker::new(|()| true);
        build_mesh(&mut tracker, &Vec::from_iter((0..60).map(|index| format!("rack{}", index % 3))));
        let now = Instant::now() + PROMOTION_INTERVAL;
        let mut is_promoted = |time, id| {
            let Links { links, is_top_level, .. } = tracker.find_peers(time, id, &[], 4);
            assert!(is_top_level || links.iter().all(|link| link.shared_depth == 1));
            is_top_level
        };
        let results = [is_promoted(now, 60), is_promoted(now, 57), is_promoted(now + PROMOTION_INTERVAL, 57)];
        assert_eq!(results, [true, false, true]);
    }

    #[test]
    fn removed_members_leave_no_state() {
        let mut tracker = Tracker::new(|()| true);
        build_mesh(&mut tracker, &Vec::from_iter((0..100).map(|index| format!("{}/{}/{index}", index % 2, index % 6))));
        (1..=100).for_each(|id| _ = tracker.remove_member(id));
        assert!(tracker.members.is_empty() && tracker.groups.is_empty() && tracker.source_counts.is_empty());
    }

    #[test]
    fn one_node_cannot_fill_the_table_and_unusable_sources_are_skipped() {
        let (mut tracker, greedy_id) = (Tracker::new(|is_usable: &bool| *is_usable), NodeKey::generate().id());
        tracker.add_member(Instant::now(), NodeKey::generate().id(), Location::default(), Some(false));
        (0..100).for_each(|_| _ = tracker.add_member(Instant::now(), greedy_id, Location::default(), Some(true)));
        let (_, links) = tracker.add_member(Instant::now(), NodeKey::generate().id(), Location::default(), Some(true));
        assert_eq!(Vec::from_iter(links.links.iter().map(|link| link.node_id)), [greedy_id; MAX_SOURCES_PER_NODE]);
    }
}
