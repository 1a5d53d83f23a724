//! The shard map: which shards form the cluster, and whose answers decide a lookup.
//!
//! Any node can edit its copy. Copies merge entry by entry, so no node or quorum must be up for a change.
//! `journal/decisions/applications/shard-replicas.md` states the invariants.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tercet::{NodeId, Uri};

use crate::{
    Digest,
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

/// The state of a shard in a [`ShardMap`]. Of two concurrent changes, the later variant takes precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ShardStatus {
    /// It is a candidate for new files.
    Active,
    /// It has not answered for the repair delay. It becomes active when it returns.
    Down,
    /// Its URI file was deleted. If it does not answer, its files count as lost.
    Removed,
}

/// What a shard's answer for one key proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Whether other shards have the shard's confirmed files: one copy if it is active, and else two.
    ///
    /// It is only ever set within a generation, and a stale value is safe, so it is no part of the version.
    is_replicated: bool,
}

impl ShardMap {
    /// Returns a client's substitute for a map while a shard runs release 0.3.0. It has the version of the empty map.
    pub(crate) fn create_provisional(uris: &[Uri]) -> Self {
        let create_entry =
            |uri: &Uri| Entry { uri: uri.clone(), generation: 0, status: ShardStatus::Active, is_replicated: false };
        Vec::from_iter(uris.iter().map(create_entry)).into()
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
        let entries =
            self.entries.iter().filter(|(_, entry)| entry.status == ShardStatus::Active || !entry.is_replicated);
        entries.map(|(id, _)| *id)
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

    pub(crate) fn is_replicated(&self, id: NodeId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.is_replicated)
    }

    /// Returns the number of copies that confirm a write.
    pub(crate) fn count_required_copies(&self) -> usize {
        if self.version.number > 0 && self.active_ids.len() >= COPY_COUNT { COPY_COUNT } else { 1 }
    }

    /// Returns whether the shards that have an `authority` for `digest` include one with its latest confirmed write.
    pub(crate) fn is_decided(&self, digest: Digest, authority: impl Fn(NodeId) -> Option<Authority>) -> bool {
        let candidate_ids = self.list_candidates(digest).into_iter();
        // The fence of a later map can leave out one shard, which must not decide alone.
        let answer_count = self.active_ids.iter().filter(|&&id| authority(id).is_some()).count();
        candidate_ids.filter(|&id| authority(id) == Some(Authority::Candidate)).count() >= READ_QUORUM
            || answer_count >= READ_QUORUM.min(self.active_ids.len())
                && self.is_covered(|id| authority(id).map(|authority| authority != Authority::None))
    }

    /// Returns whether the holders that have answered have a copy of each confirmed file that any shard still has.
    ///
    /// `has_all_copies` is `None` for a shard without an answer, and false for one that can have lost a copy.
    pub(crate) fn is_covered(&self, has_all_copies: impl Fn(NodeId) -> Option<bool>) -> bool {
        let silent_ids = Vec::from_iter(self.list_holders().filter(|&id| has_all_copies(id).is_none()));
        match silent_ids[..] {
            _ if self.active_ids.is_empty() => false,
            _ if silent_ids.iter().all(|&id| self.find_status(id) == Some(ShardStatus::Removed)) => true,
            [id] => {
                self.count_required_copies() == COPY_COUNT
                    && (self.is_replicated(id) || self.find_status(id) == Some(ShardStatus::Down))
                    && self.list_holders().all(|id| has_all_copies(id) != Some(false))
            }
            _ => false,
        }
    }

    /// Returns the map that has the changes of both.
    pub(crate) fn merge_changes(&self, other: &Self) -> Self {
        Vec::from_iter(self.entries.values().chain(other.entries.values()).cloned()).into()
    }

    /// Returns this map with the shards of `uris`. A new one can hold the only copy of a file, unless in `empty_ids`.
    pub(crate) fn add_shards<'a>(&self, uris: impl IntoIterator<Item = &'a Uri>, empty_ids: &[NodeId]) -> Self {
        let create_entry = |uri: &Uri| Entry {
            uri: uri.clone(),
            generation: self.entries.get(&uri.node_id()).map_or(0, |entry| entry.generation).saturating_add(1),
            status: ShardStatus::Active,
            is_replicated: (self.is_replicated(uri.node_id()) || empty_ids.contains(&uri.node_id()))
                && self.count_required_copies() == COPY_COUNT,
        };
        self.apply_changes(uris.into_iter().filter(|uri| !self.has_uri(uri)).map(create_entry).collect())
    }

    /// Returns this map with `status` for the shard `id`, unless that is unknown or has been removed.
    pub(crate) fn change_status(&self, id: NodeId, status: ShardStatus) -> Self {
        let entry = self.entries.get(&id).filter(|entry| ![status, ShardStatus::Removed].contains(&entry.status));
        let change_entry = |entry: &Entry| Entry {
            uri: entry.uri.clone(),
            generation: entry.generation.saturating_add(1),
            status,
            // Only a replicated shard is marked as down.
            is_replicated: status == ShardStatus::Active && self.count_required_copies() == COPY_COUNT
                || entry.status == ShardStatus::Down && entry.is_replicated && status == ShardStatus::Removed,
        };
        self.apply_changes(entry.map(change_entry).into_iter().collect())
    }

    /// Returns this map after a repair in which every holder that is still active or answers has copied its files.
    pub(crate) fn mark_replicated(&self) -> Self {
        let mut entries = Vec::from(self.clone());
        let has_second_copies = self.count_required_copies() == COPY_COUNT;
        for entry in &mut entries {
            entry.is_replicated |= has_second_copies || entry.status == ShardStatus::Removed;
        }
        entries.into()
    }

    fn apply_changes(&self, mut changed_entries: Vec<Entry>) -> Self {
        // While one copy confirms a write, each active shard can gain a file that no other has.
        if !changed_entries.is_empty() && self.count_required_copies() < COPY_COUNT {
            let changed_ids = Vec::from_iter(changed_entries.iter().map(|entry| entry.uri.node_id()));
            let ids = self.active_ids.iter().filter(|id| self.is_replicated(**id) && !changed_ids.contains(id));
            changed_entries.extend(ids.map(|id| self.entries[id].clone()).map(|entry| Entry {
                generation: entry.generation.saturating_add(1),
                is_replicated: false,
                ..entry
            }));
        }
        self.merge_changes(&changed_entries.into())
    }
}

/// Keeps the latest entry of each shard. Any other entry replaces all provisional ones.
impl From<Vec<Entry>> for ShardMap {
    fn from(mut entries: Vec<Entry>) -> Self {
        if entries.iter().any(|entry| entry.generation > 0) {
            entries.retain(|entry| entry.generation > 0);
        }
        entries.sort_by_cached_key(|entry| (entry.generation, entry.status, entry.uri.expose(), entry.is_replicated));
        let mut map = Self::default();
        map.entries.extend(entries.into_iter().map(|entry| (entry.uri.node_id(), entry)));
        let mut hasher = blake3::Hasher::new();
        for (id, entry) in &map.entries {
            hasher.update(id.as_bytes()).update(&entry.generation.to_le_bytes()).update(&[entry.status as u8]);
            map.version.number += u64::from(entry.generation);
        }
        if map.version.number > 0 {
            map.version.checksum = u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0]);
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
