//! Records: values under a key, of which a later one replaces an earlier one.
//!
//! Any copy can be out of date. A lookup therefore asks enough shards to include the latest, and takes the highest version.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant, SystemTime},
};

use futures_util::future::{join_all, try_join_all};
use tercet::{Bytes, NodeId};

use super::{Client, search::Attempt};
use crate::{
    BuildError, Digest, Record, RecordCopy, Result,
    error::{Backoff, is_unsupported, retry_operation},
    member::abandon_if_suspect,
    placement::{CANDIDATE_COUNT, COPY_COUNT, rank_shards},
    shard::{ShardRef, attach_map_number},
    shard_map::Authority,
};

/// The number of shards that store a record which differs from an earlier one. It outlasts the rollback of all but one.
const REPLACEMENT_COPY_COUNT: usize = 16;
/// The low bits of a record's version, which hold a time in microseconds. The others hold the shard map's epoch.
const TIME_BITS: u32 = 52;

/// What the shards had for a key at one moment.
pub(crate) struct RecordLookup {
    key: Digest,
    /// The content of the latest record. It is `None` if there is none, or if it is unknown which is the latest.
    pub content: Option<Bytes>,
    /// The shards with a copy.
    holder_ids: Vec<NodeId>,
    next_version: u64,
}

/// The answers that an undecided lookup has had with one map, so that shards which restart in turn do not fail it.
#[derive(Default)]
struct Answers {
    map_checksum: u64,
    copies: HashMap<NodeId, (RecordCopy, Authority)>,
}

impl Client {
    /// Returns the latest record of `key`. It fails while the shards that answer cannot decide which that is.
    pub async fn read_record(&self, key: Digest) -> Result<Option<Bytes>> {
        Ok(self.look_up_record(key, None).await?.content)
    }

    /// Replaces the record of `key`. It fails like [`Self::read_record`], and unless enough shards store it.
    pub async fn write_record(&self, key: Digest, record: Bytes) -> Result<()> {
        self.replace_record(&self.look_up_record(key, None).await?, record, true).await
    }

    /// Reads the copies of `key`. A `retry_period` replaces the longer one of every other operation.
    pub(crate) async fn look_up_record(&self, key: Digest, retry_period: Option<Duration>) -> Result<RecordLookup> {
        let (mut backoff, start) = (Backoff::default(), Instant::now());
        // A write that ends during the lookup need not be in it.
        let min_version = self.record_versions.lock().get(&key).copied().unwrap_or(0);
        let (mut answers, mut is_first) = (Answers::default(), true);
        loop {
            match self
                .try_lookup(key, min_version, &mut Attempt::start(self, std::mem::take(&mut is_first)), &mut answers)
                .await
            {
                Ok(lookup) => return Ok(lookup),
                Err(error) if retry_period.is_some_and(|period| start.elapsed() > period) => return Err(error),
                Err(error) => backoff.wait_after(error).await?,
            }
        }
    }

    async fn try_lookup(
        &self,
        key: Digest,
        min_version: u64,
        attempt: &mut Attempt<'_>,
        answers: &mut Answers,
    ) -> Result<RecordLookup> {
        let first_version = compute_first_version(attempt.map.epoch());
        let (holder_ids, copies): (Vec<_>, Vec<_>) = Self::read_copies(key, attempt, answers)
            .await?
            .into_iter()
            .filter(|(_, copy)| *copy != RecordCopy::Absent)
            .unzip();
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
        let latest = latest.filter(is_certain);
        if let Some(latest) = latest {
            let latest_copies = holder_ids.iter().zip(&copies).filter(|(_, copy)| copy.as_record() == Some(latest));
            // Its write is in progress or has failed, so a later lookup could return the previous record.
            if let [(&id, _)] = Vec::from_iter(latest_copies)[..]
                && self.shards.map().count_required_copies() == COPY_COUNT
            {
                match self.shards.call_shard(id, |shard| shard.confirm_record(key)).await {
                    // A candidate whose disk has refused it makes lookups ask every shard.
                    Ok(()) | Err(BuildError::Io(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        self.cache_version(key, max_version);
        let content = latest.map(|record| record.content.clone());
        Ok(RecordLookup { key, content, holder_ids, next_version: max_version.saturating_add(1).max(first_version) })
    }

    /// Stores `content` in place of what `lookup` found. A record from a later lookup takes precedence over it.
    pub(crate) async fn replace_record(&self, lookup: &RecordLookup, content: Bytes, is_required: bool) -> Result<()> {
        let (key, record) = (lookup.key, &Record { version: lookup.next_version, content });
        let write_record = |(id, shard): (NodeId, ShardRef)| async move {
            let call = attach_map_number(&shard, self.shards.map().version().number).write_record(key, record.clone());
            self.record_disk_failure(id, abandon_if_suspect(&shard, call).await)
        };
        self.try_destinations(key, write_record).await?;
        self.cache_version(key, record.version);
        if lookup.holder_ids.is_empty() || lookup.content.as_ref() == Some(&record.content) {
            return Ok(());
        }
        let (map, mut other_ids) = (self.shards.map(), HashSet::<_>::from_iter(lookup.holder_ids.iter().copied()));
        other_ids.extend(rank_shards(&key.hash, map.active_ids()).take(REPLACEMENT_COPY_COUNT).skip(CANDIDATE_COUNT));
        let write_copy = |shard: ShardRef| shard.write_record_copy(map.version(), key, record.clone(), false);
        let other_ids = Vec::from_iter(other_ids);
        let results = join_all(other_ids.iter().map(|&id| self.shards.call_shard(id, write_copy))).await;
        let stale_ids =
            other_ids.into_iter().zip(results).filter(|(id, result)| result.is_err() && lookup.holder_ids.contains(id));
        let (stale_ids, discard_copy) =
            (Vec::from_iter(stale_ids.map(|(id, _)| id)), |id| self.discard_copy(id, key, record.version));
        // The restore of a single copy would make a remaining copy of the previous record the latest.
        if is_required && map.count_required_copies() < COPY_COUNT {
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

    /// Returns the copies of `key` on enough shards to include its latest confirmed record.
    async fn read_copies(
        key: Digest,
        attempt: &mut Attempt<'_>,
        answers: &mut Answers,
    ) -> Result<HashMap<NodeId, RecordCopy>> {
        let (map, mut asked_ids) = (attempt.map.clone(), HashSet::new());
        let version = map.version();
        if answers.map_checksum != map.content_checksum() {
            *answers = Answers { map_checksum: map.content_checksum(), copies: HashMap::new() };
        }
        let is_decided = |answers: &Answers| map.is_decided(key, |id| Some(answers.copies.get(&id)?.1));
        for mut ids in [map.list_candidates(key), map.list_holders().collect()] {
            ids.retain(|&id| asked_ids.insert(id));
            let look_up_record = |_, shard: ShardRef| async move {
                match shard.look_up_record(version, key).await {
                    // With a provisional map, a shard of release 0.3.0 answers for its own files.
                    Err(error) if version.number == 0 && is_unsupported(&error) => {
                        Ok(shard.read_record(key).await?.map(|copy| (copy, Authority::Local)))
                    }
                    result => Ok(result?),
                }
            };
            answers.copies.extend(attempt.ask_shards(ids, look_up_record).await);
            // A shard beyond the candidates can have the original of a restored record, or its replacement.
            let is_restored = answers.copies.values().any(|(copy, _)| matches!(copy, RecordCopy::Restored(_)));
            if attempt.is_stale() || is_decided(answers) && !is_restored {
                break;
            }
        }
        if !is_decided(answers) {
            return Err(attempt.describe_failure(key));
        }
        Ok(answers.copies.drain().map(|(id, (copy, _))| (id, copy)).collect())
    }

    /// Discards the copy on the shard `id` if it is older than `version`. A failed disk or a shard that has left keeps it.
    async fn discard_copy(&self, id: NodeId, key: Digest, version: u64) -> Result<()> {
        let map = self.shards.map();
        if !map.list_holders().any(|holder_id| holder_id == id) {
            return Ok(());
        }
        match self.shards.call_shard(id, |shard| shard.discard_record(key, version)).await {
            // A disk that stalls writes still answers a lookup, and one that is unmounted does not.
            Err(BuildError::Io(_)) => {
                self.shards.call_shard(id, |shard| shard.look_up_record(map.version(), key)).await.map(drop)
            }
            result => result,
        }
    }
}

/// Returns the lowest version of a new record.
///
/// The map's `epoch` orders it after those on abandoned shards, which can return. The time orders concurrent writes.
fn compute_first_version(epoch: u32) -> u64 {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros().min((1 << TIME_BITS) - 1) as u64;
    u64::from(epoch).min((u64::MAX >> TIME_BITS) - 1) << TIME_BITS | time
}
