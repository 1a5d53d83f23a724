//! Records: values under a key, of which a later one replaces an earlier one.
//!
//! Any copy can be out of date. A lookup therefore asks every shard that can hold one, and takes the highest version.

use std::{
    collections::{BTreeSet, HashMap},
    time::SystemTime,
};

use futures_util::future::{join_all, try_join_all};
use tercet::{Bytes, NodeId};

use super::Client;
use crate::{
    BuildError, Digest, Record, RecordCopy, Result,
    error::{Backoff, retry_operation},
    member::{abandon_if_suspect, get_member},
    placement::{CANDIDATE_COUNT, rank_shards},
};

/// The number of shards that store a record which differs from an earlier one. It outlasts the restore of all but one.
const REPLACEMENT_COPY_COUNT: usize = 16;

/// What the shards had for a key at one moment.
pub(crate) struct RecordLookup {
    key: Digest,
    /// The content of the latest record. It is `None` if there is none, or if it is unknown which is the latest.
    pub content: Option<Bytes>,
    /// The shards with a copy.
    holder_ids: Vec<NodeId>,
    next_version: u64,
}

impl Client {
    /// Returns the latest record of `key`. It fails unless every shard that can hold it answers.
    pub async fn read_record(&self, key: Digest) -> Result<Option<Bytes>> {
        Ok(self.look_up_record(key).await?.content)
    }

    /// Replaces the record of `key`. It fails unless every shard that can hold it answers.
    pub async fn write_record(&self, key: Digest, record: Bytes) -> Result<()> {
        self.replace_record(&self.look_up_record(key).await?, record, true).await
    }

    pub(crate) async fn look_up_record(&self, key: Digest) -> Result<RecordLookup> {
        // The clock orders a record after those on shards that are not listed now.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        // A write that ends during the lookup need not be in it.
        let min_version = self.record_versions.lock().get(&key).copied().unwrap_or(0);
        let (holder_ids, copies): (Vec<_>, Vec<_>) =
            self.read_copies(key).await?.into_iter().filter(|(_, copy)| *copy != RecordCopy::Absent).unzip();
        let latest = copies.iter().filter_map(RecordCopy::as_record).max_by_key(|record| record.version);
        let is_certain = |latest: &&Record| {
            // A record without a version can be the latest, if it was written after a downgrade.
            let is_superseded = |record: &Record| (1..latest.version).contains(&record.version) || record == *latest;
            let is_original = |copy: &RecordCopy| matches!(copy, RecordCopy::Intact(record) if record == *latest);
            latest.version >= min_version
                && copies.iter().any(is_original)
                && copies.iter().all(|copy| copy.as_record().is_some_and(is_superseded))
        };
        let max_version = latest.map_or(0, |record| record.version).max(min_version);
        self.cache_version(key, max_version);
        Ok(RecordLookup {
            key,
            content: latest.filter(is_certain).map(|record| record.content.clone()),
            holder_ids,
            next_version: max_version.saturating_add(1).max(now),
        })
    }

    /// Stores `content` in place of what `lookup` found. A record from a later lookup takes precedence over it.
    ///
    /// If `is_required`, a different record is confirmed only once each shard that had a copy has answered.
    pub(crate) async fn replace_record(&self, lookup: &RecordLookup, content: Bytes, is_required: bool) -> Result<()> {
        let record = Record { version: lookup.next_version, content };
        let stale_ids = retry_operation(|| self.write_copies(lookup, &record)).await?;
        self.cache_version(lookup.key, record.version);
        let discard_copy = |id| self.discard_copy(id, lookup.key, record.version);
        // A restore of the other shards would make a remaining copy of a different record the latest.
        if is_required && lookup.content.as_ref() != Some(&record.content) {
            try_join_all(stale_ids.into_iter().map(|id| retry_operation(move || discard_copy(id)))).await?;
        } else {
            join_all(stale_ids.into_iter().map(discard_copy)).await;
        }
        Ok(())
    }

    fn cache_version(&self, key: Digest, version: u64) {
        let mut versions = self.record_versions.lock();
        if version > versions.peek(&key).copied().unwrap_or(0) {
            versions.put(key, version);
        }
    }

    /// Returns the answer of each shard that can hold the record of `key`.
    async fn read_copies(&self, key: Digest) -> Result<HashMap<NodeId, RecordCopy>> {
        let read_copy = async |id| {
            let shard = get_member(&self.shards.members, id)?;
            abandon_if_suspect(&shard, shard.read_record(key)).await.map_err(BuildError::into_remote)
        };
        let (mut copies, mut backoff) = (HashMap::new(), Backoff::default());
        loop {
            if let Err(error) = self.shards.check_list() {
                backoff.wait_after(error).await?;
                continue;
            }
            // A shard that leaves or is found not to be a holder no longer delays the lookup.
            let mut ids = self.inventories.list_holders(key);
            ids.retain(|id| !copies.contains_key(id));
            let mut failures = Vec::new();
            for (&id, result) in ids.iter().zip(join_all(ids.iter().copied().map(&read_copy)).await) {
                match result {
                    Ok(copy) => _ = copies.insert(id, copy),
                    Err(error) => failures.push((id, error)),
                }
            }
            let (failed_ids, mut errors): (Vec<_>, Vec<_>) = failures.into_iter().unzip();
            let Some(error) = errors.pop() else { return Ok(copies) };
            backoff.wait_after(error).await.inspect_err(|_| self.unreachable_shard_ids.lock().extend(failed_ids))?;
        }
    }

    /// Returns the shards that had a copy, and have not stored `record`.
    async fn write_copies(&self, lookup: &RecordLookup, record: &Record) -> Result<Vec<NodeId>> {
        let write_copy = async |id| {
            let shard = get_member(&self.shards.members, id)?;
            self.record_disk_failure(
                id,
                abandon_if_suspect(&shard, shard.write_record(lookup.key, record.clone())).await,
            )
        };
        let is_different = !lookup.holder_ids.is_empty() && lookup.content.as_ref() != Some(&record.content);
        let copy_count = if is_different { REPLACEMENT_COPY_COUNT } else { CANDIDATE_COUNT };
        let mut ids = Vec::from_iter(rank_shards(&lookup.key.hash, &self.shards.members.list_ids()).take(copy_count));
        let destination_ids = self.shards.list_destinations(lookup.key);
        let mut other_ids = lookup.holder_ids.clone();
        if destination_ids.iter().take(CANDIDATE_COUNT).all(|&id| self.shards.has_failed(id)) {
            other_ids.extend(destination_ids.iter().filter(|&&id| !self.shards.has_failed(id)));
        }
        ids.extend(BTreeSet::from_iter(other_ids.into_iter().filter(|id| !ids.contains(id))));
        let results = join_all(ids.iter().copied().map(&write_copy)).await;
        // One destination is enough to confirm the record, since a lookup asks every shard that can hold it.
        if !ids.iter().zip(&results).any(|(&id, result)| result.is_ok() && self.shards.can_confirm(id, lookup.key)) {
            let message = format!("no shard can store the record of {} yet", lookup.key);
            return Err(results.into_iter().find_map(Result::err).unwrap_or(BuildError::Unavailable(message)));
        }
        let failed_ids = ids.into_iter().zip(results).filter(|(_, result)| result.is_err()).map(|(id, _)| id);
        Ok(failed_ids.filter(|id| lookup.holder_ids.contains(id)).collect())
    }

    /// Discards the copy on the shard `id` if it is older than `version`. A failed disk or a shard that has left keeps it.
    async fn discard_copy(&self, id: NodeId, key: Digest, version: u64) -> Result<()> {
        if self.shards.has_left(id) {
            return Ok(());
        }
        let shard = get_member(&self.shards.members, id)?;
        match abandon_if_suspect(&shard, shard.discard_record(key, version)).await {
            // A disk that stalls writes still answers a lookup, and one that is unmounted does not.
            Err(BuildError::Io(_)) => abandon_if_suspect(&shard, shard.read_record(key)).await.map(drop),
            result => result,
        }
    }

    /// Returns whether a shard that can hold `key` has already outlasted the retries of a lookup, and still fails.
    #[cfg(feature = "gateway")]
    pub(crate) async fn has_shard_outage(&self, key: Digest) -> bool {
        const PROBE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
        let failed_ids = self.unreachable_shard_ids.lock().clone();
        if failed_ids.is_empty() {
            return false;
        }
        for id in self.inventories.list_holders(key).into_iter().filter(|id| failed_ids.contains(id)) {
            // A shard whose disk is unmounted or stalled is still healthy.
            let Ok(shard) = get_member(&self.shards.members, id) else { return true };
            if !matches!(shard.read_record(key).timeout(PROBE_TIMEOUT).await, Ok(Ok(_))) {
                return true;
            }
            self.unreachable_shard_ids.lock().remove(&id);
        }
        false
    }
}
