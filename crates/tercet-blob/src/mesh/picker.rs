//! Which pieces a recipient takes from which source.

use std::collections::VecDeque;

use rand::Rng;
use rustc_hash::FxHashMap;
use tercet::NodeId;
use tokio::time::Instant;

use super::window::Distance;
use crate::piece_set::PieceSet;

/// The gateways of a group divide its imports in this many stripes.
const STRIPE_COUNT: usize = 256;
const PIECES_PER_STRIPE_RUN: usize = 2;
/// The announced imports of one peer that are remembered.
const MAX_IMPORTS_PER_PEER: usize = 16;
/// With fewer reliable peers, which may all be slow, a recipient takes any piece from the host.
const MIN_PEERS_TO_SPARE_HOST: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum SourceKey {
    Host,
    Member { node_id: NodeId, member_id: u64 },
}

impl SourceKey {
    pub fn node_id(self) -> Option<NodeId> {
        match self {
            Self::Host => None,
            Self::Member { node_id, .. } => Some(node_id),
        }
    }

    pub fn member_id(self) -> Option<u64> {
        match self {
            Self::Host => None,
            Self::Member { member_id, .. } => Some(member_id),
        }
    }
}

/// What a recipient knows of its sources' pieces.
///
/// It takes a piece from the nearest source that has it; the host is the farthest. Of the pieces that no nearer peer has, it
/// imports its own stripes at once, and the others once they are old. It leaves out those that a nearer peer is importing.
pub(super) struct Picker {
    piece_count: usize,
    sources: FxHashMap<SourceKey, SourceView>,
    /// How many peers have each piece.
    holder_counts: Vec<u8>,
    /// See [`Peers::is_top_level`](crate::protocol::Peers::is_top_level). `None` until the host has answered.
    pub is_top_level: Option<bool>,
}

struct SourceView {
    /// `None` for the host, which orders before every `Some`.
    shared_depth: Option<u8>,
    import_depth: u8,
    is_responsive: bool,
    /// Cleared from a late offer or read until the next delivery.
    is_punctual: bool,
    /// The imports that it has announced, and when they are overdue.
    imports: VecDeque<(Instant, PieceSet)>,
    /// Only its first announcement of a piece counts, so that false ones cannot delay that piece for ever.
    announced: PieceSet,
    available: PieceSet,
    /// See [`Offer::delayed`](crate::protocol::Offer::delayed).
    delayed: Option<PieceSet>,
    /// `available` at the last two calls of `age_pieces`, the older first.
    snapshots: [PieceSet; 2],
    /// The stripes that this recipient imports from it, and the member IDs from which they were computed.
    stripes: (Vec<u64>, PieceSet),
}

impl Picker {
    pub fn new(piece_count: usize) -> Self {
        Self { piece_count, sources: FxHashMap::default(), holder_counts: vec![0; piece_count], is_top_level: None }
    }

    pub fn add_source(&mut self, key: SourceKey, shared_depth: Option<u8>) {
        let empty = PieceSet::empty(self.piece_count);
        self.sources.entry(key).or_insert_with(|| SourceView {
            shared_depth,
            import_depth: u8::MAX,
            is_responsive: true,
            is_punctual: true,
            imports: VecDeque::new(),
            announced: empty.clone(),
            available: empty.clone(),
            delayed: None,
            snapshots: [empty.clone(), empty.clone()],
            stripes: (Vec::new(), empty),
        });
    }

    pub fn remove_source(&mut self, key: SourceKey) {
        self.update_source(key, PieceSet::empty(self.piece_count), u8::MAX);
        self.sources.remove(&key);
    }

    pub fn update_source(&mut self, key: SourceKey, available: PieceSet, import_depth: u8) {
        let Some(source) = self.sources.get_mut(&key) else { return };
        if key != SourceKey::Host {
            available.difference(&source.available).for_each(|index| self.holder_counts[index] += 1);
            source.available.difference(&available).for_each(|index| self.holder_counts[index] -= 1);
        }
        (source.available, source.import_depth) = (available, import_depth);
    }

    pub fn set_delayed_pieces(&mut self, key: SourceKey, pieces: Option<PieceSet>) {
        self.sources.entry(key).and_modify(|source| source.delayed = pieces);
    }

    /// The pieces and stripes of an unresponsive source are taken from others.
    pub fn set_responsive(&mut self, key: SourceKey, is_responsive: bool) {
        self.sources.entry(key).and_modify(|source| source.is_responsive = is_responsive);
    }

    /// The host is not spared the pieces of a source that is not punctual.
    pub fn set_punctual(&mut self, key: SourceKey, is_punctual: bool) {
        self.sources.entry(key).and_modify(|source| source.is_punctual = is_punctual);
    }

    pub fn add_import(&mut self, key: SourceKey, pieces: PieceSet, overdue_at: Instant) {
        if let Some(SourceView { imports, announced, .. }) = self.sources.get_mut(&key) {
            let pieces = pieces.without(announced);
            announced.union_with(&pieces);
            imports.drain(..(imports.len() + 1).saturating_sub(MAX_IMPORTS_PER_PEER));
            imports.push_back((overdue_at, pieces));
        }
    }

    pub fn remove_overdue_imports(&mut self, now: Instant) {
        self.sources.values_mut().for_each(|source| source.imports.retain(|(overdue_at, _)| now < *overdue_at));
    }

    pub fn count_responsive_peers(&self) -> usize {
        self.sources.values().filter(|source| source.is_responsive && source.shared_depth.is_some()).count()
    }

    /// Returns the lowest `shared_depth` of a responsive peer, or 0 if this recipient imports from the host.
    pub fn find_import_depth(&self) -> u8 {
        let depths =
            self.sources.values().filter(|source| source.is_responsive).filter_map(|source| source.shared_depth);
        if self.is_top_level == Some(true) { 0 } else { depths.min().unwrap_or(u8::MAX) }
    }

    pub fn find_distance(&self, key: SourceKey) -> Distance {
        let depth = self.sources.get(&key).and_then(|source| source.shared_depth);
        if self.sources.values().any(|other| other.shared_depth > depth) { Distance::Far } else { Distance::Near }
    }

    /// Returns whether this recipient has sources at several distances.
    pub fn is_gateway(&self) -> bool {
        let import_depth = self.find_import_depth();
        import_depth == 0 || self.sources.values().any(|source| source.shared_depth > Some(import_depth))
    }

    /// Returns the nearer peers that import from as far as the source `key`.
    pub fn list_importers(&self, key: SourceKey) -> impl Iterator<Item = SourceKey> {
        let depth = self.sources[&key].shared_depth.unwrap_or(0);
        let is_importer = move |other: &SourceView| {
            other.is_responsive && other.shared_depth > Some(depth) && other.import_depth <= depth
        };
        self.sources.iter().filter(move |(_, other)| is_importer(other)).map(|(key, _)| *key)
    }

    pub fn has_any_piece(&self, key: SourceKey, pieces: &PieceSet) -> bool {
        !self.sources[&key].available.is_disjoint(pieces)
    }

    /// A piece counts as old once a source has had it for two calls of this.
    pub fn age_pieces(&mut self) {
        for source in self.sources.values_mut() {
            source.snapshots.swap(0, 1);
            source.snapshots[1].clone_from(&source.available);
        }
    }

    /// Returns the pieces of `missing` that the member `own_id` takes from the source `key`.
    ///
    /// If its link is idle (`is_starved`), that includes the old pieces of nearer peers, which have failed to deliver them.
    pub fn filter_pieces(&mut self, key: SourceKey, missing: PieceSet, own_id: u64, is_starved: bool) -> PieceSet {
        let depth = self.sources[&key].shared_depth;
        let is_nearer = |other: &&SourceView| {
            other.is_responsive && other.shared_depth > depth && (other.is_punctual || key != SourceKey::Host)
        };
        let mut allowed = PieceSet::full(self.piece_count);
        if key != SourceKey::Host {
            let importer_ids =
                Vec::from_iter(self.list_importers(key).filter_map(SourceKey::member_id).chain([own_id]));
            let source = self.sources.get_mut(&key).expect("indexed above");
            if source.stripes.0 != importer_ids {
                source.stripes = (importer_ids.clone(), assign_stripes(self.piece_count, own_id, &importer_ids));
            }
            allowed.clone_from(&source.stripes.1);
            allowed.union_with(&source.snapshots[0]);
        } else if self.sources.values().filter(is_nearer).count() < MIN_PEERS_TO_SPARE_HOST {
            return missing;
        } else if self.find_import_depth() > 0 {
            // It imports only what none of its gateways will offer soon.
            let is_gateway = |other: &&SourceView| other.is_responsive && Some(other.import_depth) < other.shared_depth;
            let delayed = self.sources.values().filter(is_gateway).map(|other| other.delayed.clone());
            let common = delayed.reduce(|left, right| Some(left?.restricted_to(&right?))).flatten();
            allowed = common.filter(|_| is_starved).unwrap_or_else(|| PieceSet::empty(self.piece_count));
        }
        for other in self.sources.values().filter(is_nearer) {
            allowed.difference_with(&other.available);
            other.imports.iter().for_each(|(_, pieces)| allowed.difference_with(pieces));
        }
        for other in self.sources.values().filter(|other| is_starved && other.shared_depth > depth) {
            allowed.union_with(&other.snapshots[0]);
        }
        missing.restricted_to(&allowed)
    }

    /// Returns up to `count` of the `candidates` that the source `key` has: those that it proposes, or else the rarest.
    pub fn select_pieces(
        &self,
        key: SourceKey,
        candidates: PieceSet,
        proposed: Option<&PieceSet>,
        count: usize,
    ) -> PieceSet {
        let mut candidates = candidates.restricted_to(&self.sources[&key].available);
        if let Some(proposed) = proposed.filter(|proposed| !proposed.is_disjoint(&candidates)) {
            candidates.intersect_with(proposed);
        }
        let start_index = if proposed.is_some() { 0 } else { rand::rng().random_range(..self.piece_count) };
        candidates.select_lowest(count, &self.holder_counts, start_index)
    }
}

/// Returns the pieces of the member `own_id`, by rendezvous hashing.
fn assign_stripes(piece_count: usize, own_id: u64, importer_ids: &[u64]) -> PieceSet {
    let compute_scores = |id: u64| {
        let mut scores = [0; STRIPE_COUNT];
        blake3::Hasher::new().update(&id.to_le_bytes()).finalize_xof().fill(&mut scores);
        scores
    };
    let scores = Vec::from_iter(importer_ids.iter().map(|&id| (compute_scores(id), id)));
    let find_owner = |stripe: usize| scores.iter().map(|(scores, id)| (scores[stripe], *id)).max().map(|(_, id)| id);
    let is_owned = Vec::from_iter((0..STRIPE_COUNT).map(|stripe| find_owner(stripe) == Some(own_id)));
    let mut pieces = PieceSet::empty(piece_count);
    pieces.extend((0..piece_count).filter(|index| is_owned[index / PIECES_PER_STRIPE_RUN % STRIPE_COUNT]));
    pieces
}

#[cfg(test)]
mod tests {
    use tercet::NodeKey;

    use super::*;

    const PIECE_COUNT: usize = 1000;

    fn add_peer(picker: &mut Picker, member_id: u64, shared_depth: u8, available: PieceSet) -> SourceKey {
        let key = SourceKey::Member { node_id: NodeKey::generate().id(), member_id };
        picker.add_source(key, Some(shared_depth));
        picker.update_source(key, available, 0);
        key
    }

    #[test]
    fn gateways_import_each_piece_once_and_take_over_from_a_silent_one() {
        for silent_id in [None, Some(3)] {
            let mut import_counts = [0; PIECE_COUNT];
            for own_id in (1..=8).filter(|&id| Some(id) != silent_id) {
                let mut picker = Picker::new(PIECE_COUNT);
                for id in (1..=8).filter(|&id| id != own_id) {
                    let key = add_peer(&mut picker, id, 1, PieceSet::empty(PIECE_COUNT));
                    picker.set_responsive(key, Some(id) != silent_id);
                }
                let distant_key = add_peer(&mut picker, 100, 0, PieceSet::full(PIECE_COUNT));
                let pieces = picker.filter_pieces(distant_key, PieceSet::full(PIECE_COUNT), own_id, false);
                assert!((70..220).contains(&pieces.count_ones(..)), "own_id={own_id}");
                pieces.ones().for_each(|index| import_counts[index] += 1);
            }
            assert_eq!(import_counts, [1; PIECE_COUNT]);
        }
    }

    #[test]
    fn gateway_imports_the_old_pieces_of_other_stripes_unless_they_are_announced() {
        let (mut picker, all, now) = (Picker::new(PIECE_COUNT), PieceSet::full(PIECE_COUNT), Instant::now());
        let near_key = add_peer(&mut picker, 2, 1, PieceSet::empty(PIECE_COUNT));
        let distant_key = add_peer(&mut picker, 100, 0, all.clone());
        assert_eq!(Vec::from_iter(picker.list_importers(distant_key)), [near_key]);
        (0..2).for_each(|_| picker.age_pieces());
        let mut announced = PieceSet::empty(PIECE_COUNT);
        announced.insert_range(10..20);
        picker.add_import(near_key, announced.clone(), now);
        assert_eq!(picker.filter_pieces(distant_key, all.clone(), 1, true), all.clone().without(&announced));
        picker.remove_overdue_imports(now);
        assert!(picker.filter_pieces(distant_key, all, 1, false).is_full());
    }

    #[test]
    fn idle_member_of_a_group_asks_the_host_for_the_pieces_that_all_its_gateways_delay() {
        let (mut picker, all) = (Picker::new(PIECE_COUNT), PieceSet::full(PIECE_COUNT));
        picker.add_source(SourceKey::Host, None);
        picker.is_top_level = Some(false);
        for id in 1..=4 {
            assert!(
                id <= MIN_PEERS_TO_SPARE_HOST
                    || picker.filter_pieces(SourceKey::Host, all.clone(), 9, false).is_clear()
            );
            let (key, mut delayed) = (add_peer(&mut picker, id as u64, 1, PieceSet::empty(PIECE_COUNT)), all.clone());
            delayed.remove_range(..id);
            picker.set_delayed_pieces(key, Some(delayed));
        }
        assert!(picker.filter_pieces(SourceKey::Host, all.clone(), 9, true).ones().eq(4..PIECE_COUNT));
        add_peer(&mut picker, 5, 1, PieceSet::empty(PIECE_COUNT));
        assert!(picker.filter_pieces(SourceKey::Host, all, 9, true).is_clear());
    }

    #[test]
    fn host_is_asked_at_once_for_the_pieces_of_late_peers() {
        let (mut picker, all) = (Picker::new(PIECE_COUNT), PieceSet::full(PIECE_COUNT));
        picker.add_source(SourceKey::Host, None);
        let keys = Vec::from_iter((1..=6).map(|id| add_peer(&mut picker, id, 0, all.clone())));
        assert!(picker.filter_pieces(SourceKey::Host, all.clone(), 9, false).is_clear());
        keys.into_iter().for_each(|key| picker.set_punctual(key, false));
        assert!(picker.filter_pieces(SourceKey::Host, all, 9, false).is_full());
    }

    #[test]
    fn host_is_asked_for_the_pieces_of_peers_only_once_they_are_old_and_the_link_is_idle() {
        let (mut picker, all) = (Picker::new(PIECE_COUNT), PieceSet::full(PIECE_COUNT));
        picker.add_source(SourceKey::Host, None);
        picker.update_source(SourceKey::Host, all.clone(), u8::MAX);
        (1..=3).for_each(|id| _ = add_peer(&mut picker, id, 0, all.clone()));
        assert!(picker.filter_pieces(SourceKey::Host, all.clone(), 9, true).is_clear());
        picker.age_pieces();
        picker.age_pieces();
        assert!(picker.filter_pieces(SourceKey::Host, all.clone(), 9, false).is_clear());
        assert!(picker.filter_pieces(SourceKey::Host, all, 9, true).is_full());
    }
}
