//! The shard map: which shards form the cluster, and whose answers decide a lookup.
//!
//! Any node can edit its copy. Copies merge entry by entry, so no node or quorum must be up for a change.
//! `journal/decisions/applications/shard-map-proofs.md` states the rules.

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use tercet::{NodeId, Uri};

use crate::{
    BuildError, Digest,
    placement::{CANDIDATE_COUNT, COPY_COUNT, rank_shards},
};

/// Any this many candidates include one of those that have confirmed a write.
const READ_QUORUM: usize = CANDIDATE_COUNT - COPY_COUNT + 1;

/// The shards of a cluster. It holds their URIs, so it is as secret as those.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Entry>", into = "Vec<Entry>")]
pub struct ShardMap {
    entries: BTreeMap<NodeId, Entry>,
    version: MapVersion,
    /// Covers the whole content, unlike `version`, whose checksum must equal that of release 0.4.0.
    content_checksum: u64,
    /// The sum of each [`Entry::epoch_count`].
    epoch: u32,
    active_ids: Vec<NodeId>,
}

/// Identifies a [`ShardMap`] in a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapVersion {
    /// Increases with each change. It is 0 for the empty map, and while a shard runs release 0.3.0.
    pub number: u64,
    /// Distinguishes two concurrent changes.
    checksum: u64,
}

/// What [`Shard::check_map`](crate::shard::Shard::check_map) requires besides the version. Release 0.4.0 ignores it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum MapRequirement {
    /// The shard's map has this checksum of its whole content.
    Content(u64),
    /// The shard has stored the map durably.
    Stored,
    /// The shard's disk would store another map.
    Writable,
}

/// The state of a shard in a [`ShardMap`]. Of two concurrent changes, the later variant takes precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ShardStatus {
    /// It is a candidate for new files.
    Active,
    /// It has not answered for the repair delay. It becomes active when it returns.
    Down,
    /// Its URI file was deleted, or an operator has abandoned it.
    Removed,
}

/// What a shard's answer for one key proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Authority {
    /// Nothing: the shard can have lost or refused a copy.
    None,
    /// The shard has every copy that it has confirmed.
    Local,
    /// The shard is also a candidate of the key, and has caught up.
    Candidate,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    #[serde(with = "uri_text")]
    uri: Uri,
    /// The number of changes of this entry.
    generation: u32,
    status: ShardStatus,
    /// A shard that is not active is then no holder: a repair has copied its files, or an operator has abandoned them.
    /// For an active one, this is what release 0.4.0 has in place of `redundant_epoch`.
    ///
    /// It is only ever set within a generation, and a stale value is safe, so it is no part of the version.
    is_replicated: bool,
    /// While the map has this epoch, another holder has each confirmed file of the shard.
    #[serde(default)]
    redundant_epoch: Option<u32>,
    /// The number of changes of this entry after which a file could have a single copy. Each starts a new epoch.
    #[serde(default)]
    epoch_count: u32,
}

impl Entry {
    fn new(uri: &Uri) -> Self {
        let (uri, status) = (uri.clone(), ShardStatus::Active);
        Self { uri, generation: 0, status, is_replicated: false, redundant_epoch: None, epoch_count: 0 }
    }

    /// Returns whether the shard's files count, so that a search of the whole cluster asks it.
    fn is_holder(&self) -> bool {
        self.status == ShardStatus::Active || !self.is_replicated
    }

    fn start_epoch(self) -> Self {
        Self { epoch_count: self.epoch_count.saturating_add(1), ..self }
    }
}

impl ShardMap {
    /// Returns a client's substitute for a map while a shard runs release 0.3.0. It has the version of the empty map.
    pub(crate) fn create_provisional(uris: &[Uri]) -> Self {
        Vec::from_iter(uris.iter().map(Entry::new)).into()
    }

    /// Returns the version, which every request for a file carries.
    pub fn version(&self) -> MapVersion {
        self.version
    }

    /// Returns the shards that are candidates for new files.
    pub fn active_ids(&self) -> &[NodeId] {
        &self.active_ids
    }

    /// Returns the status of the shard `id`, if it has ever been added.
    pub fn find_status(&self, id: NodeId) -> Option<ShardStatus> {
        Some(self.entries.get(&id)?.status)
    }

    /// Returns the shards that should store `digest`, in order of preference.
    pub fn list_candidates(&self, digest: Digest) -> Vec<NodeId> {
        rank_shards(&digest.hash, &self.active_ids).take(CANDIDATE_COUNT).collect()
    }

    /// Returns the number of shards for which no repair is pending.
    pub fn count_replicated_shards(&self) -> usize {
        self.entries.values().filter(|entry| entry.is_replicated).count()
    }

    /// Returns the shards that a search of the whole cluster asks.
    pub fn list_holders(&self) -> impl Iterator<Item = NodeId> {
        self.entries.iter().filter(|(_, entry)| entry.is_holder()).map(|(id, _)| *id)
    }

    /// Returns the URIs of the holders, and of the shards that can return.
    pub(crate) fn list_uris(&self) -> impl Iterator<Item = &Uri> {
        let entries =
            self.entries.values().filter(|entry| entry.status != ShardStatus::Removed || !entry.is_replicated);
        entries.map(|entry| &entry.uri)
    }

    pub(crate) fn find_uri(&self, id: NodeId) -> Option<&Uri> {
        Some(&self.entries.get(&id)?.uri)
    }

    pub(crate) fn list_ids(&self, status: ShardStatus) -> impl Iterator<Item = NodeId> {
        self.entries.iter().filter(move |(_, entry)| entry.status == status).map(|(id, _)| *id)
    }

    /// Returns whether the shard of `uri` is in the cluster with that URI.
    pub(crate) fn has_uri(&self, uri: &Uri) -> bool {
        self.entries.get(&uri.node_id()).is_some_and(|entry| entry.status != ShardStatus::Removed && entry.uri == *uri)
    }

    pub(crate) fn content_checksum(&self) -> u64 {
        self.content_checksum
    }

    pub(crate) fn epoch(&self) -> u32 {
        self.epoch
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether another holder has each confirmed file of the shard `id`.
    pub(crate) fn is_redundant(&self, id: NodeId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.redundant_epoch == Some(self.epoch))
    }

    /// Returns the number of copies that confirm a write. No outage lowers it.
    pub(crate) fn count_required_copies(&self) -> usize {
        let mut members = self.entries.values().filter(|entry| entry.status != ShardStatus::Removed);
        if self.version.number > 0 && members.nth(COPY_COUNT - 1).is_some() { COPY_COUNT } else { 1 }
    }

    /// Returns whether the shards that have an `authority` for `digest` include one with its latest confirmed write.
    pub(crate) fn is_decided(&self, digest: Digest, authority: impl Fn(NodeId) -> Option<Authority>) -> bool {
        let candidate_ids = self.list_candidates(digest).into_iter();
        candidate_ids.filter(|&id| authority(id) == Some(Authority::Candidate)).count() >= READ_QUORUM
            || self.is_covered(|id| authority(id).map(|authority| authority != Authority::None))
    }

    /// Returns whether the holders that have answered have a copy of each confirmed file that any holder still has.
    ///
    /// `has_all_copies` is `None` for a shard without an answer, and false for one that can have lost a copy.
    pub(crate) fn is_covered(&self, has_all_copies: impl Fn(NodeId) -> Option<bool>) -> bool {
        let mut silent_ids = self.list_holders().filter(|&id| has_all_copies(id).is_none());
        match (silent_ids.next(), silent_ids.next()) {
            (None, _) => !self.active_ids.is_empty(),
            (Some(silent_id), None) => {
                // The fence of a later map can leave out one shard, which must not decide alone.
                self.active_ids.iter().filter(|&&id| id != silent_id).count() >= READ_QUORUM
                    && self.is_redundant(silent_id)
                    && self.list_holders().all(|id| has_all_copies(id) != Some(false))
            }
            _ => false,
        }
    }

    /// Returns a test of whether a digest has the same candidates in every map from `earlier_map` to this one.
    ///
    /// The caller need not have seen those maps: a shard whose entry has changed can have had any status in them.
    pub(crate) fn compare_candidates(&self, earlier_map: &Self) -> impl Fn(Digest) -> bool + use<> {
        let is_changed = |id: &NodeId| {
            let describe_entry = |map: &Self| map.entries.get(id).map(|entry| (entry.generation, entry.status));
            describe_entry(self) != describe_entry(earlier_map)
        };
        let (mut changed_ids, mut ids) = (Vec::new(), Vec::new());
        if self.version != earlier_map.version {
            changed_ids.extend(self.entries.keys().copied().filter(is_changed));
            ids.extend(self.active_ids.iter().filter(|id| !is_changed(id)).chain(&changed_ids));
        }
        move |digest| rank_shards(&digest.hash, &ids).take(CANDIDATE_COUNT).all(|id| !changed_ids.contains(&id))
    }

    /// Tells an operator what to do about `failures`, which keep [`Self::is_covered`] false.
    pub(crate) fn describe_failures(&self, failures: &HashMap<NodeId, BuildError>) -> Option<String> {
        const MAX_NAMED_SHARDS: usize = 8;
        let ids = Vec::from_iter(self.list_holders().filter(|id| failures.contains_key(id)));
        let names = Vec::from_iter(ids.iter().take(MAX_NAMED_SHARDS).map(NodeId::to_string)).join(" ");
        Some(format!(
            "{} shards have failed, the first with: {}. Start or repair them. If their disks are lost for good, stop \
             them and give up their files with `tercet-build abandon {names} --shards FILE`",
            ids.len(),
            failures[ids.first()?]
        ))
    }

    /// Returns the map that has the changes of both. The shards of a provisional map join `other`, with their files.
    pub(crate) fn merge_changes(&self, other: &Self) -> Self {
        if self.version.number == 0 && other.version.number > 0 {
            return other.add_shards(self.list_uris().filter(|uri| other.find_status(uri.node_id()).is_none()), &[]);
        }
        self.merge_entries(other.entries.values().cloned())
    }

    /// Returns this map with the shards of `uris`. A new one can hold the only copy of a file, unless in `empty_ids`.
    pub(crate) fn add_shards<'a>(&self, uris: impl IntoIterator<Item = &'a Uri>, empty_ids: &[NodeId]) -> Self {
        let create_entry = |uri: &Uri| {
            let entry = self.entries.get(&uri.node_id()).cloned().unwrap_or_else(|| Entry {
                redundant_epoch: empty_ids.contains(&uri.node_id()).then_some(self.epoch),
                ..Entry::new(uri)
            });
            self.change_entry(Entry { uri: uri.clone(), ..entry }, ShardStatus::Active)
        };
        self.apply_changes(uris.into_iter().filter(|uri| !self.has_uri(uri)).map(create_entry).collect())
    }

    /// Returns this map with `status` for the shard `id`, unless that is unknown or has been removed.
    pub(crate) fn change_status(&self, id: NodeId, status: ShardStatus) -> Self {
        let entry = self.entries.get(&id).filter(|entry| ![status, ShardStatus::Removed].contains(&entry.status));
        self.apply_changes(Vec::from_iter(entry.map(|entry| self.change_entry(entry.clone(), status))))
    }

    /// Returns this map without the files of the shard `id`. Each that it shared with another then has a single copy.
    pub(crate) fn abandon_shard(&self, id: NodeId) -> Self {
        let map = self.change_status(id, ShardStatus::Removed);
        let abandon_entry = |entry: &Entry| Entry {
            is_replicated: true,
            ..map.change_entry(entry.clone(), ShardStatus::Removed).start_epoch()
        };
        map.merge_entries(map.entries.get(&id).filter(|entry| entry.is_holder()).map(abandon_entry))
    }

    /// Returns a map in which no shard is redundant, so that the shard `id` can confirm a write with a single copy.
    pub(crate) fn start_epoch(&self, id: NodeId) -> Self {
        let change_entry = |entry: &Entry| Entry {
            generation: entry.generation.saturating_add(1),
            is_replicated: !entry.is_holder(),
            ..entry.clone().start_epoch()
        };
        self.merge_entries(self.entries.get(&id).map(change_entry))
    }

    /// Returns this map after a repair for which [`Self::is_covered`] holds: each file is on enough active shards.
    pub(crate) fn mark_replicated(&self) -> Self {
        let has_second_copies = self.count_required_copies() == COPY_COUNT;
        let entries = self.entries.values().filter(|entry| has_second_copies || entry.status != ShardStatus::Active);
        self.merge_entries(entries.cloned().map(|entry| Entry {
            is_replicated: true,
            redundant_epoch: Some(self.epoch),
            ..entry
        }))
    }

    /// Returns the next generation of `entry`. No change of the status proves anything about the shard's files.
    fn change_entry(&self, entry: Entry, status: ShardStatus) -> Entry {
        let redundant_epoch = if entry.is_holder() { entry.redundant_epoch } else { Some(self.epoch) };
        let is_replicated = match status {
            ShardStatus::Active => redundant_epoch == Some(self.epoch) && self.count_required_copies() == COPY_COUNT,
            _ => !entry.is_holder(),
        };
        Entry { generation: entry.generation.saturating_add(1), status, is_replicated, redundant_epoch, ..entry }
    }

    /// Two active shards that each gained another across a partition could both go on without the other.
    ///
    /// Beside fewer than three, a join thus withdraws their proofs, unless it is the return of the first that is down.
    fn apply_changes(&self, mut entries: Vec<Entry>) -> Self {
        let first_down_id = self.list_ids(ShardStatus::Down).next();
        let is_join =
            |entry: &&mut Entry| entry.status == ShardStatus::Active && Some(entry.uri.node_id()) != first_down_id;
        if (1..CANDIDATE_COUNT).contains(&self.active_ids.len())
            && let Some(entry) = entries.iter_mut().find(is_join)
        {
            *entry = entry.clone().start_epoch();
        }
        let map = self.merge_entries(entries);
        let has_proof = |entry: &&Entry| {
            entry.redundant_epoch == Some(self.epoch) && !self.active_ids.contains(&entry.uri.node_id())
        };
        let renew_proof = |entry: &Entry| Entry { redundant_epoch: Some(map.epoch), ..entry.clone() };
        map.merge_entries(map.entries.values().filter(has_proof).map(renew_proof))
    }

    fn merge_entries(&self, entries: impl IntoIterator<Item = Entry>) -> Self {
        Vec::from_iter(self.entries.values().cloned().chain(entries)).into()
    }
}

/// Keeps the latest entry of each shard, with the highest `epoch_count` and `redundant_epoch`.
///
/// Any other entry replaces all provisional ones.
impl From<Vec<Entry>> for ShardMap {
    fn from(mut entries: Vec<Entry>) -> Self {
        if entries.iter().any(|entry| entry.generation > 0) {
            entries.retain(|entry| entry.generation > 0);
        }
        for entry in &mut entries {
            // Release 0.4.0 has no epochs, and marks only a replicated shard as down.
            if entry.status == ShardStatus::Down || entry.is_replicated {
                entry.redundant_epoch.get_or_insert(0);
            }
        }
        entries.sort_by_cached_key(|entry| {
            (entry.generation, entry.status, entry.uri.expose(), entry.is_replicated, entry.redundant_epoch)
        });
        let mut map = Self::default();
        for mut entry in entries {
            let id = entry.uri.node_id();
            if let Some(other) = map.entries.get(&id) {
                entry.epoch_count = entry.epoch_count.max(other.epoch_count);
                // A change can start from a copy without the proof, which only a new epoch withdraws.
                entry.redundant_epoch = entry.redundant_epoch.max(other.redundant_epoch);
            }
            map.entries.insert(id, entry);
        }
        let mut hasher = blake3::Hasher::new();
        for (id, entry) in &map.entries {
            hasher.update(id.as_bytes()).update(&entry.generation.to_le_bytes()).update(&[entry.status as u8]);
            map.version.number += u64::from(entry.generation);
            map.epoch = map.epoch.saturating_add(entry.epoch_count);
        }
        if map.version.number > 0 {
            let read_checksum =
                |hasher: &blake3::Hasher| u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0]);
            map.version.checksum = read_checksum(&hasher);
            serde_json::to_writer(&mut hasher, &Vec::from_iter(map.entries.values()))
                .expect("a hasher takes any entry");
            map.content_checksum = read_checksum(&hasher);
        }
        map.active_ids = map.list_ids(ShardStatus::Active).collect();
        map
    }
}

impl From<ShardMap> for Vec<Entry> {
    fn from(map: ShardMap) -> Self {
        map.entries.into_values().collect()
    }
}

mod uri_text {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use tercet::Uri;

    pub fn serialize<S: Serializer>(uri: &Uri, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&uri.expose())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Uri, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
