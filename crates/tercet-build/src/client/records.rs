//! Records: values under a key, of which a later one replaces an earlier one.
//!
//! Any shard can hold a copy, and any copy can be out of date. A lookup therefore asks every shard, and takes the
//! highest version.

use std::time::SystemTime;

use futures_util::future::{join_all, try_join_all};
use tercet::{Bytes, NodeId};

use super::Client;
use crate::{
    BuildError, Digest, Key, Record, RecordCopy, Result,
    error::{Backoff, retry_operation},
    member::{abandon_if_suspect, get_member},
    shard::ShardRef,
};

/// The number of shards that store the first record of a key. A replacement goes to every shard.
const FIRST_COPY_COUNT: usize = 3;

/// What the shards had for a key at one moment.
pub(crate) struct RecordLookup {
    key: Digest,
    /// The content of the latest record. It is `None` if there is none, or if it is unknown which is the latest.
    pub content: Option<Bytes>,
    has_copy: bool,
    next_version: u64,
}

impl Client {
    /// Returns the latest record of `key`. It fails unless every shard answers.
    pub async fn read_record(&self, key: Digest) -> Result<Option<Bytes>> {
        Ok(self.look_up_record(key).await?.content)
    }

    /// Replaces the record of `key`. It fails unless every shard answers.
    pub async fn write_record(&self, key: Digest, record: Bytes) -> Result<()> {
        self.replace_record(&self.look_up_record(key).await?, record).await
    }

    pub(crate) async fn look_up_record(&self, key: Digest) -> Result<RecordLookup> {
        // The clock orders a record after those on shards that are not listed now.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let read_copy = |id| {
            self.call_shard(
                id,
                move |shard| async move { shard.read_record(key).await?.map_err(BuildError::into_remote) },
            )
        };
        let copies = try_join_all(self.shards.members.list_ids().into_iter().map(read_copy)).await?;
        let copies = Vec::from_iter(copies.into_iter().flatten().filter(|copy| *copy != RecordCopy::Absent));
        let latest = copies.iter().filter_map(RecordCopy::as_record).max_by_key(|record| record.version);
        let is_certain = |latest: &&Record| {
            // A record without a version can be the latest, if it was written after a downgrade.
            let is_superseded = |record: &Record| (1..latest.version).contains(&record.version) || record == *latest;
            copies.iter().all(|copy| copy.as_record().is_some_and(is_superseded))
        };
        Ok(RecordLookup {
            key,
            content: latest.filter(is_certain).map(|record| record.content.clone()),
            has_copy: !copies.is_empty(),
            next_version: latest.map_or(0, |record| record.version).saturating_add(1).max(now),
        })
    }

    /// Stores `content` in place of what `lookup` found. A record from a later lookup takes precedence over it.
    pub(crate) async fn replace_record(&self, lookup: &RecordLookup, content: Bytes) -> Result<()> {
        let (record, mut backoff) = (Record { version: lookup.next_version, content }, Backoff::default());
        loop {
            match self.write_copies(lookup, &record).await {
                // Every other error has already been repeated.
                Err(error @ BuildError::Io(_)) => backoff.wait_after(error).await?,
                result => return result,
            }
        }
    }

    async fn write_copies(&self, lookup: &RecordLookup, record: &Record) -> Result<()> {
        let key = lookup.key;
        let write_copy = async |id| {
            let result = self.call_shard(id, |shard| async move { shard.write_record(key, record.clone()).await? });
            self.record_disk_failure(id, result.await)
        };
        let mut ids = Vec::from_iter(Key::Record(key).rank_shards(self.shards.members.list_ids()));
        ids.sort_by_cached_key(|&id| self.shards.get_preferred_member(id).is_none());
        let mut last_error = BuildError::Unavailable("the cluster has no shard".into());
        for ids in ids.chunks(if lookup.has_copy { usize::MAX } else { FIRST_COPY_COUNT }) {
            // One copy is enough to confirm the record, since a lookup asks every shard.
            let results = join_all(ids.iter().copied().map(&write_copy)).await;
            if results.iter().any(|result| matches!(result, Ok(Some(())))) {
                return Ok(());
            }
            last_error = results.into_iter().find_map(Result::err).unwrap_or(last_error);
        }
        Err(last_error)
    }

    /// Returns whether a shard that has already outlasted the retries of a call is still down.
    #[cfg(feature = "gateway")]
    pub(crate) fn has_shard_outage(&self) -> bool {
        let (members, mut ids) = (&self.shards.members, self.unreachable_shard_ids.lock());
        ids.retain(|&id| members.get_handle(id).is_some_and(|handle| handle.current().is_none()));
        !ids.is_empty()
    }

    /// Repeats `call` until the shard `id` answers. Returns `None` if it leaves the cluster first.
    async fn call_shard<T, F: Future<Output = Result<T>>>(
        &self,
        id: NodeId,
        call: impl Fn(ShardRef) -> F,
    ) -> Result<Option<T>> {
        let attempt_call = || async {
            if self.shards.has_left(id) {
                return Ok(Ok(None));
            }
            let shard = get_member(&self.shards.members, id)?;
            match abandon_if_suspect(&shard, async { Ok::<_, BuildError>(call(shard.clone()).await) }).await {
                // A shard whose disk refuses a write has answered.
                Err(error @ BuildError::Io(_)) => Ok(Err(error)),
                result => result.map(|value| Ok(Some(value))),
            }
        };
        retry_operation(attempt_call).await.inspect_err(|_| _ = self.unreachable_shard_ids.lock().insert(id))?
    }
}
