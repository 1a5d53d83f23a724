//! An exhaustive model of one blob on four shards, which uses the rules of the real [`ShardMap`].
//!
//! A run has one write, two faults and one or two changes of the map, in every order. Shards on one side of a partition exchange
//! their maps at once, and a repair is one step, so the model has no race within either. A client can have the map of any
//! shard, and hear from any set of shards.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap as HashMap, FxHashSet as HashSet};
use tercet::{Address, NodeKey};

use super::*;
use crate::HashFunction;

const SHARD_COUNT: usize = 4;
const FAULT_COUNT: u8 = 2;
const ALL_SHARDS: ShardMask = (1 << SHARD_COUNT) - 1;
const EMPTY_MAP: MapIndex = 0;

/// A set of shards. Each index is also the shard's rank for the blob.
type ShardMask = u8;
/// An index into [`Model::maps`].
type MapIndex = u16;

/// A rule that the model replaces with that of release 0.4.0.
#[derive(Clone, Copy, Debug, PartialEq)]
enum OldRule {
    /// Any number of removed shards can be silent.
    SilentRemoval,
    /// A shard acknowledges a map that it has not stored.
    UnstoredMap,
    /// A shard compares the candidates of the maps that it has seen.
    SeenCandidates,
    /// A truncated or unreadable file is an absent one.
    DamageIsAbsence,
    /// A repair for a shard covers only the keys of which it is a candidate.
    CandidatesOnly,
    /// No change withdraws a proof of redundancy.
    NoEpochs,
}

/// The cluster at the start of a run. A shard that is neither active nor down has yet to join.
#[derive(Clone, Copy, Debug, Default)]
struct Scenario {
    active: ShardMask,
    down: ShardMask,
    /// These refuse the blob.
    full: ShardMask,
    /// These also refuse a map.
    read_only: ShardMask,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write {
        writer: usize,
    },
    /// The side of `requester` catches up, while the repairs of `silent` fail.
    CatchUp {
        requester: usize,
        silent: ShardMask,
    },
    Heal,
    /// These shards are cut off from the others, or paused.
    Partition(ShardMask),
    Restart(ShardMask),
    /// The shard restarts without the blob, and with this map.
    RestoreDisk(usize, MapIndex),
    Damage(usize),
    /// A change that starts from the map of the first shard.
    Change(usize, Change),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Change {
    Join(ShardMask),
    Remove(ShardMask),
    Abandon(ShardMask),
    SetStatus(usize, bool),
    StartEpoch(usize),
    MarkReplicated,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    map: MapIndex,
    stored_map: MapIndex,
    /// Each of these counts only while it has the version of `map`.
    fenced_map: MapIndex,
    single_copy_map: MapIndex,
    caught_up_map: MapIndex,
    has_current_map: bool,
    has_all_copies: bool,
    has_blob: bool,
    has_refused_blob: bool,
    has_damaged_blob: bool,
    /// Whether it has lost the blob, or has been abandoned with it, and no repair has followed.
    has_lost_blob: bool,
    /// An abandoned shard does nothing until it joins again.
    is_abandoned: bool,
    is_restored: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    shards: [Shard; SHARD_COUNT],
    partition: ShardMask,
    fault_count: u8,
    change_count: u8,
    is_written: bool,
    /// The number of copies that must be lost before the blob may be missing. It is 0 without a confirmed blob.
    promised_count: u8,
}

struct Model {
    scenario: Scenario,
    old_rule: Option<OldRule>,
    digest: Digest,
    uris: Vec<Uri>,
    first_map: MapIndex,
    maps: Vec<MapView>,
    indices_by_checksum: HashMap<u64, MapIndex>,
    merged_maps: HashMap<(MapIndex, MapIndex), MapIndex>,
    changed_maps: HashMap<(MapIndex, Change), MapIndex>,
    same_candidates: HashMap<(MapIndex, MapIndex), bool>,
    covers: HashMap<(MapIndex, ShardMask, ShardMask), bool>,
    decisions: HashMap<(MapIndex, [Option<Authority>; SHARD_COUNT]), bool>,
}

/// A map, with its sets of shards.
struct MapView {
    map: ShardMap,
    active: ShardMask,
    removed: ShardMask,
    holders: ShardMask,
    candidates: ShardMask,
    required_count: u32,
}

fn list_indices(mask: ShardMask) -> impl Iterator<Item = usize> + Clone {
    (0..SHARD_COUNT).filter(move |index| mask >> index & 1 == 1)
}

fn list_subsets(mask: ShardMask) -> impl Iterator<Item = ShardMask> {
    (1..=mask).filter(move |subset| subset & !mask == 0)
}

impl State {
    fn select_shards(&self, is_selected: impl Fn(&Shard) -> bool) -> ShardMask {
        (0..SHARD_COUNT).filter(|&index| is_selected(&self.shards[index])).map(|index| 1 << index).sum()
    }

    /// Returns the shards that the one at `index` reaches, including itself.
    fn find_side(&self, index: usize) -> ShardMask {
        let side = if self.partition >> index & 1 == 1 { self.partition } else { !self.partition };
        side & self.select_shards(|shard| !shard.is_abandoned)
    }

    fn restart_shard(&mut self, index: usize) {
        let Shard { stored_map, has_blob, has_lost_blob, is_abandoned, is_restored, .. } = self.shards[index];
        self.shards[index] =
            Shard { map: stored_map, stored_map, has_blob, has_lost_blob, is_abandoned, is_restored, ..<_>::default() };
    }

    fn lose_blob(&mut self, index: usize) {
        self.shards[index].has_lost_blob |= std::mem::take(&mut self.shards[index].has_blob);
    }
}

impl Model {
    fn new(scenario: Scenario, old_rule: Option<OldRule>) -> Self {
        let digest = Digest::hash_bytes(HashFunction::Blake3, b"blob");
        let address = Address::Ip(([127, 0, 0, 1], 1).into());
        let create_uri = |index| Uri::new(&NodeKey::from_bytes([index as u8 + 1; 32]), "build", [address.clone()]);
        let mut uris = Vec::from_iter((0..SHARD_COUNT).map(create_uri));
        let ranked_ids = Vec::from_iter(rank_shards(&digest.hash, &Vec::from_iter(uris.iter().map(Uri::node_id))));
        uris.sort_by_key(|uri| ranked_ids.iter().position(|id| *id == uri.node_id()));
        let mut model = Self {
            scenario,
            old_rule,
            digest,
            uris,
            first_map: EMPTY_MAP,
            maps: Vec::new(),
            indices_by_checksum: HashMap::default(),
            merged_maps: HashMap::default(),
            changed_maps: HashMap::default(),
            same_candidates: HashMap::default(),
            covers: HashMap::default(),
            decisions: HashMap::default(),
        };
        model.intern_map(ShardMap::default());
        let changes = [Change::Join(scenario.active | scenario.down), Change::MarkReplicated].into_iter();
        let changes = changes.chain(list_indices(scenario.down).map(|index| Change::SetStatus(index, false)));
        for change in changes.chain([Change::MarkReplicated]) {
            model.first_map = model.change_map(model.first_map, change);
        }
        model
    }

    fn intern_map(&mut self, mut map: ShardMap) -> MapIndex {
        if self.old_rule == Some(OldRule::NoEpochs) {
            map = Vec::from_iter(map.entries.into_values().map(|entry| Entry { epoch_count: 0, ..entry })).into();
        }
        *self.indices_by_checksum.entry(map.content_checksum).or_insert_with(|| {
            let create_mask = |ids: Vec<NodeId>| {
                (0..SHARD_COUNT)
                    .filter(|&index| ids.contains(&self.uris[index].node_id()))
                    .map(|index| 1 << index)
                    .sum()
            };
            self.maps.push(MapView {
                active: create_mask(map.active_ids.clone()),
                removed: create_mask(map.list_ids(ShardStatus::Removed).collect()),
                holders: create_mask(map.list_holders().collect()),
                candidates: create_mask(map.list_candidates(self.digest)),
                required_count: map.count_required_copies() as u32,
                map,
            });
            (self.maps.len() - 1).try_into().unwrap()
        })
    }

    fn get_view(&self, map: MapIndex) -> &MapView {
        &self.maps[usize::from(map)]
    }

    fn is_same_version(&self, map: MapIndex, other_map: MapIndex) -> bool {
        self.get_view(map).map.version == self.get_view(other_map).map.version
    }

    fn merge_maps(&mut self, map: MapIndex, other_map: MapIndex) -> MapIndex {
        if map == other_map {
            return map;
        } else if !self.merged_maps.contains_key(&(map, other_map)) {
            let merged_map = self.intern_map(self.get_view(map).map.merge_changes(&self.get_view(other_map).map));
            self.merged_maps.insert((map, other_map), merged_map);
        }
        self.merged_maps[&(map, other_map)]
    }

    fn change_map(&mut self, index: MapIndex, change: Change) -> MapIndex {
        if !self.changed_maps.contains_key(&(index, change)) {
            let (map, get_id) = (self.get_view(index).map.clone(), |index: usize| self.uris[index].node_id());
            let new_map = match change {
                // A shard that has never had a map has no file.
                Change::Join(mask) => map.add_shards(
                    list_indices(mask).map(|index| &self.uris[index]),
                    &Vec::from_iter(list_indices(mask).filter(|_| index != EMPTY_MAP).map(get_id)),
                ),
                Change::Remove(mask) => {
                    list_indices(mask).fold(map, |map, index| map.change_status(get_id(index), ShardStatus::Removed))
                }
                Change::Abandon(mask) => list_indices(mask).fold(map, |map, index| map.abandon_shard(get_id(index))),
                Change::SetStatus(index, true) => map.change_status(get_id(index), ShardStatus::Active),
                Change::SetStatus(index, false) => map.change_status(get_id(index), ShardStatus::Down),
                Change::StartEpoch(index) => map.start_epoch(get_id(index)),
                Change::MarkReplicated => map.mark_replicated(),
            };
            let new_index = self.intern_map(new_map);
            self.changed_maps.insert((index, change), new_index);
        }
        self.changed_maps[&(index, change)]
    }

    /// [`ShardMap::is_covered`] for the shards of `answers`, of which those of `complete` have all their copies.
    fn is_covered(&mut self, map: MapIndex, answers: ShardMask, complete: ShardMask) -> bool {
        let view = &self.maps[usize::from(map)];
        if self.old_rule == Some(OldRule::SilentRemoval) && view.holders & !answers & !view.removed == 0 {
            return view.active != 0;
        }
        *self.covers.entry((map, answers, complete & answers)).or_insert_with(|| {
            let find_index = |id| list_indices(answers).find(|&index| self.uris[index].node_id() == id);
            view.map.is_covered(|id| find_index(id).map(|index| complete >> index & 1 == 1))
        })
    }

    /// `Replica::list_authorities`.
    fn compute_authority(&mut self, shard: Shard) -> Authority {
        let (view, earlier_view) = (&self.maps[usize::from(shard.map)], &self.maps[usize::from(shard.caught_up_map)]);
        let has_same_candidates = shard.caught_up_map != EMPTY_MAP
            && *self.same_candidates.entry((shard.map, shard.caught_up_map)).or_insert_with(|| match self.old_rule {
                Some(OldRule::SeenCandidates) => view.candidates == earlier_view.candidates,
                _ => view.map.compare_candidates(&earlier_view.map)(self.digest),
            });
        match shard {
            Shard { has_damaged_blob: true, .. } => Authority::None,
            Shard { has_refused_blob: false, .. } if has_same_candidates => Authority::Candidate,
            Shard { has_all_copies: true, .. } => Authority::Local,
            _ => Authority::None,
        }
    }

    /// Returns the shards that `index` reaches, and that have its version.
    fn find_peers(&self, state: &State, index: usize) -> ShardMask {
        state.find_side(index) & state.select_shards(|shard| self.is_same_version(shard.map, state.shards[index].map))
    }

    /// Exchanges, stores and fences the maps. Only the order of these and of a fault matters, and the fault can come first.
    fn settle_maps(&mut self, state: &mut State) {
        loop {
            let previous_state = *state;
            for index in list_indices(state.select_shards(|shard| !shard.is_abandoned)) {
                for other_index in list_indices(state.find_side(index) & self.get_view(state.shards[index].map).holders)
                {
                    let map = self.merge_maps(state.shards[index].map, state.shards[other_index].map);
                    (state.shards[index].map, state.shards[other_index].map) = (map, map);
                }
            }
            if *state != previous_state {
                continue;
            }
            for (index, shard) in state.shards.iter_mut().enumerate().filter(|(_, shard)| !shard.is_abandoned) {
                // `Replica::allow_single_copies`
                let view = self.get_view(shard.map);
                if (view.active, view.required_count) == (1 << index, 1)
                    && view.map.count_entries() > 1
                    && !self.is_same_version(shard.map, shard.single_copy_map)
                {
                    shard.map = self.change_map(shard.map, Change::StartEpoch(index));
                    shard.single_copy_map = shard.map;
                }
            }
            if *state == previous_state {
                break;
            }
        }
        for index in list_indices(ALL_SHARDS & !self.scenario.read_only) {
            state.shards[index].stored_map = state.shards[index].map;
        }
        let is_acknowledged = |shard: &Shard| {
            self.old_rule == Some(OldRule::UnstoredMap) || self.is_same_version(shard.map, shard.stored_map)
        };
        let acknowledging = state.select_shards(is_acknowledged);
        for index in 0..SHARD_COUNT {
            let (peers, shard) = (self.find_peers(state, index), &mut state.shards[index]);
            shard.has_current_map |= self.is_covered(shard.map, peers, ALL_SHARDS);
            let is_fenced = self.is_same_version(shard.fenced_map, shard.map)
                || self.is_covered(shard.map, peers & acknowledging, ALL_SHARDS);
            shard.fenced_map = if is_fenced { shard.map } else { EMPTY_MAP };
        }
    }

    /// `Replica::replicate_blob`. Returns whether the blob has enough copies.
    fn replicate_blob(&self, state: &mut State, source: usize) -> bool {
        let view = self.get_view(state.shards[source].map);
        let peers = self.find_peers(state, source);
        let (destinations, existing) =
            (peers & state.select_shards(|shard| shard.has_current_map), state.select_shards(|shard| shard.has_blob));
        let (mut copies, mut refusals) = (existing & peers & view.candidates, 0);
        let needs_copy = |copies: ShardMask| copies.count_ones() < view.candidates.count_ones().min(COPY_COUNT as u32);
        for is_candidate in [true, false] {
            if !is_candidate && needs_copy(copies) {
                if ((copies | refusals) & view.candidates).count_ones() < view.required_count {
                    return false;
                }
                copies |= view.active & 1 << source;
            }
            let shards = if is_candidate { view.candidates } else { view.active & !view.candidates };
            for index in list_indices(shards & destinations) {
                let shard = &mut state.shards[index];
                if !needs_copy(copies) {
                    break;
                } else if !shard.has_blob && (self.scenario.full | self.scenario.read_only) >> index & 1 == 1 {
                    (shard.has_refused_blob, refusals) = (true, refusals | 1 << index);
                } else {
                    (shard.has_blob, shard.has_damaged_blob, copies) = (true, false, copies | 1 << index);
                }
            }
        }
        copies.count_ones() >= view.required_count
    }

    /// `Replica::catch_up`, for each shard of a side whose fence has passed.
    fn catch_up(&mut self, state: &mut State, requester: usize, silent: ShardMask) {
        let (map, peers) = (state.shards[requester].map, self.find_peers(state, requester));
        let requesters = peers & !silent & state.select_shards(|shard| shard.fenced_map != EMPTY_MAP);
        let is_scanned = |shard: &Shard| self.is_same_version(shard.caught_up_map, map) && !shard.has_damaged_blob;
        let mut scanning = requesters & !state.select_shards(is_scanned);
        let complete = state.select_shards(|shard| shard.has_all_copies && !shard.has_damaged_blob);
        let mut answers = peers & !silent & self.get_view(map).holders;
        if scanning == 0 {
            return;
        } else if self.old_rule == Some(OldRule::CandidatesOnly) {
            scanning &= self.get_view(map).candidates;
        }
        for index in list_indices(answers & state.select_shards(|shard| shard.has_blob)) {
            if (scanning != 0 || !self.is_same_version(state.shards[index].caught_up_map, map))
                && !self.replicate_blob(state, index)
            {
                answers &= !(1 << index);
            }
        }
        if self.is_covered(map, answers, complete) {
            let replicated_map = self.change_map(map, Change::MarkReplicated);
            let holders = self.get_view(replicated_map).holders;
            for (index, shard) in state.shards.iter_mut().enumerate() {
                if requesters >> index & 1 == 1 {
                    shard.map = self.merge_maps(shard.map, replicated_map);
                    (shard.caught_up_map, shard.has_all_copies) = (replicated_map, true);
                }
                shard.has_lost_blob &= (requesters | !holders) >> index & 1 == 0;
            }
        }
    }

    fn list_steps(&mut self, state: &State, max_change_count: u8) -> Vec<Step> {
        let (mut steps, running) = (Vec::new(), state.select_shards(|shard| !shard.is_abandoned));
        steps.extend((state.partition != 0).then_some(Step::Heal));
        if state.fault_count < FAULT_COUNT {
            steps.extend(list_subsets(ALL_SHARDS >> 1).map(Step::Partition));
            steps.extend(list_subsets(running).map(Step::Restart));
            for index in list_indices(running & !self.scenario.read_only) {
                steps.extend([EMPTY_MAP, self.first_map].map(|map| Step::RestoreDisk(index, map)));
                steps.extend(state.shards[index].has_blob.then_some(Step::Damage(index)));
            }
        }
        let mut known_sides = HashSet::default();
        for index in list_indices(running & state.select_shards(|shard| shard.map != EMPTY_MAP)) {
            let (shard, side, peers) = (state.shards[index], state.find_side(index), self.find_peers(state, index));
            let MapView { active, removed, holders, .. } = *self.get_view(shard.map);
            let is_writable = (self.scenario.full | self.scenario.read_only) >> index & 1 == 0;
            if !state.is_written && shard.fenced_map != EMPTY_MAP && is_writable {
                steps.push(Step::Write { writer: index });
            }
            let mut changes = Vec::new();
            if self.get_view(shard.map).map.find_status(self.uris[index].node_id()) == Some(ShardStatus::Down) {
                changes.push(Change::SetStatus(index, true));
            }
            if known_sides.insert(peers) {
                let silent_sets = list_indices(peers & holders).map(|index| 1 << index).chain([0]);
                steps.extend(silent_sets.map(|silent| Step::CatchUp { requester: index, silent }));
                let unlisted = ALL_SHARDS & !active & (removed | !(self.scenario.active | self.scenario.down));
                changes.extend(list_subsets(unlisted).map(Change::Join));
                changes.extend(list_subsets(active).filter(|&mask| mask != active).map(Change::Remove));
                changes.extend(list_subsets(holders & !side).filter(|mask| active & !mask != 0).map(Change::Abandon));
                // `Replica::can_replace_shard`
                for other_index in list_indices(active & !peers).filter(|_| active.count_ones() > COPY_COUNT as u32) {
                    let is_redundant = self.get_view(shard.map).map.is_redundant(self.uris[other_index].node_id());
                    if is_redundant && self.is_covered(shard.map, peers, ALL_SHARDS) {
                        changes.push(Change::SetStatus(other_index, false));
                    }
                }
            }
            if state.change_count < max_change_count {
                steps.extend(changes.into_iter().map(|change| Step::Change(index, change)));
            }
        }
        steps
    }

    fn apply_step(&mut self, mut state: State, step: Step) -> State {
        match step {
            Step::Write { writer } => {
                (state.is_written, state.shards[writer].has_blob) = (true, true);
                if self.replicate_blob(&mut state, writer) && !self.is_rolled_back(&state, state.shards[writer].map) {
                    state.promised_count = self.get_view(state.shards[writer].map).required_count as u8;
                }
            }
            Step::CatchUp { requester, silent } => self.catch_up(&mut state, requester, silent),
            Step::Heal => state.partition = 0,
            Step::Partition(mask) => state.partition = mask,
            Step::Restart(mask) => list_indices(mask).for_each(|index| state.restart_shard(index)),
            Step::RestoreDisk(index, map) => {
                state.lose_blob(index);
                (state.shards[index].stored_map, state.shards[index].is_restored) = (map, true);
                state.restart_shard(index);
            }
            Step::Damage(index) => {
                state.lose_blob(index);
                state.shards[index].has_damaged_blob = self.old_rule != Some(OldRule::DamageIsAbsence);
            }
            Step::Change(index, change) => {
                let mut map = state.shards[index].map;
                // A list gets the maps of the new shards, and the operator those of all that remain.
                let contacts = match change {
                    Change::Join(mask) => mask,
                    Change::Abandon(mask) => !mask & state.select_shards(|shard| !shard.is_abandoned),
                    _ => 0,
                };
                map = list_indices(contacts).fold(map, |map, index| self.merge_maps(map, state.shards[index].map));
                map = self.change_map(map, change);
                (state.shards[index].map, state.change_count) = (map, state.change_count + 1);
                // The list's process reaches the new shards, even across a partition.
                for (index, shard) in state.shards.iter_mut().enumerate() {
                    match change {
                        Change::Join(mask) if mask >> index & 1 == 1 => (shard.map, shard.is_abandoned) = (map, false),
                        Change::Abandon(mask) if mask >> index & 1 == 1 => {
                            (shard.is_abandoned, shard.has_lost_blob) = (true, shard.has_lost_blob || shard.has_blob);
                        }
                        _ => {}
                    }
                }
            }
        }
        if let Step::Partition(_) | Step::Restart(_) | Step::RestoreDisk(..) | Step::Damage(_) = step {
            state.fault_count += 1;
        }
        self.settle_maps(&mut state);
        self.update_promise(&mut state);
        state
    }

    /// The blob may be missing once no holder has it, if each of its copies was lost before a repair.
    fn update_promise(&self, state: &mut State) {
        let mut holders = ALL_SHARDS;
        for shard in state.shards.iter().filter(|shard| shard.map != EMPTY_MAP && !shard.is_abandoned) {
            holders &= self.get_view(shard.map).holders;
            state.promised_count = state.promised_count.min(self.get_view(shard.map).required_count as u8);
        }
        let lost_count = state.select_shards(|shard| shard.has_lost_blob).count_ones();
        let remaining = holders & state.select_shards(|shard| shard.has_blob && !shard.is_abandoned);
        if lost_count >= state.promised_count.into() && (remaining == 0 || state.promised_count == 1) {
            state.promised_count = 0;
        }
    }

    /// Returns whether every holder of `map` has had its disk restored. No rule can detect that, so it voids the promise.
    fn is_rolled_back(&self, state: &State, map: MapIndex) -> bool {
        self.get_view(map).holders & !state.select_shards(|shard| shard.is_restored) == 0
    }

    /// Returns whether some client would report the blob as missing.
    fn is_denied(&mut self, state: &State) -> bool {
        state.shards.iter().filter(|shard| shard.map != EMPTY_MAP).any(|&Shard { map, .. }| {
            if self.is_rolled_back(state, map) {
                return false;
            }
            let is_denial =
                |shard: &Shard| !shard.is_abandoned && !shard.has_blob && self.is_same_version(shard.map, map);
            let denials = state.select_shards(is_denial);
            let authorities: [_; SHARD_COUNT] = std::array::from_fn(|index| {
                (denials >> index & 1 == 1).then(|| self.compute_authority(state.shards[index]))
            });
            let view = &self.maps[usize::from(map)];
            self.old_rule == Some(OldRule::SilentRemoval) && view.holders & !denials & !view.removed == 0
                || *self.decisions.entry((map, authorities)).or_insert_with(|| {
                    let decide_with = |answers| {
                        let find_index = |id| list_indices(answers).find(|&index| self.uris[index].node_id() == id);
                        view.map.is_decided(self.digest, |id| authorities[find_index(id)?])
                    };
                    list_subsets(denials).any(decide_with)
                })
        })
    }

    /// Returns the number of states, or the shortest run after which a confirmed blob is missing.
    fn explore_states(&mut self, max_change_count: u8) -> Result<usize, Vec<Step>> {
        let mut first_state = State::default();
        for (index, shard) in first_state.shards.iter_mut().enumerate() {
            let map =
                if (self.scenario.active | self.scenario.down) >> index & 1 == 1 { self.first_map } else { EMPTY_MAP };
            *shard = Shard { map, stored_map: map, caught_up_map: map, has_all_copies: true, ..Shard::default() };
        }
        self.settle_maps(&mut first_state);
        let (mut origins, mut queue) = (HashMap::from_iter([(first_state, None)]), VecDeque::from([first_state]));
        while let Some(state) = queue.pop_front() {
            if state.promised_count > 0 && self.is_denied(&state) {
                let origins = std::iter::successors(origins[&state], |(state, _)| origins[state]);
                return Err(Vec::from_iter(origins.map(|(_, step)| step)).into_iter().rev().collect());
            }
            // A run without a promise can break none.
            for step in self
                .list_steps(&state, max_change_count)
                .into_iter()
                .filter(|_| !state.is_written || state.promised_count > 0)
            {
                let next_state = self.apply_step(state, step);
                origins.entry(next_state).or_insert_with(|| {
                    queue.push_back(next_state);
                    Some((state, step))
                });
            }
        }
        Ok(origins.len())
    }
}

const fn create_scenario(active: ShardMask, down: ShardMask, full: ShardMask, read_only: ShardMask) -> Scenario {
    Scenario { active, down, full, read_only }
}

const SCENARIOS: [Scenario; 8] = [
    create_scenario(0b1111, 0, 0, 0),
    create_scenario(0b1110, 0, 0, 0),
    create_scenario(0b0111, 0, 0, 0),
    create_scenario(0b1100, 0, 0, 0),
    create_scenario(0b1100, 0b0011, 0, 0),
    create_scenario(0b1111, 0, 0b0011, 0),
    create_scenario(0b1110, 0, 0, 0b0010),
    create_scenario(0b1100, 0, 0, 0b1100),
];

fn check_scenarios(max_change_count: u8) {
    let explore_scenario = |scenario| Model::new(scenario, None).explore_states(max_change_count);
    let results = std::thread::scope(|scope| {
        SCENARIOS.map(|scenario| scope.spawn(move || explore_scenario(scenario))).map(|thread| thread.join().unwrap())
    });
    for (scenario, result) in SCENARIOS.iter().zip(results) {
        println!("{scenario:?}: {} states", result.unwrap_or_else(|steps| panic!("{scenario:?}: {steps:?}")));
    }
}

#[test]
fn no_run_with_one_change_reports_a_confirmed_blob_as_missing() {
    check_scenarios(1);
}

#[test]
#[ignore = "it needs a release build"]
fn no_run_with_two_changes_reports_a_confirmed_blob_as_missing() {
    check_scenarios(2);
}

#[test]
fn each_rule_of_the_previous_release_reports_a_confirmed_blob_as_missing() {
    use OldRule::*;
    let cases = [
        (SilentRemoval, 0, 1),
        (UnstoredMap, 7, 1),
        (SeenCandidates, 0, 2),
        (DamageIsAbsence, 0, 1),
        (CandidatesOnly, 5, 1),
        (NoEpochs, 4, 2),
    ];
    for (rule, scenario_index, change_count) in cases {
        let steps = Model::new(SCENARIOS[scenario_index], Some(rule)).explore_states(change_count);
        println!("{rule:?}: {:?}", steps.expect_err(&format!("the model misses the bug of {rule:?}")));
    }
}
