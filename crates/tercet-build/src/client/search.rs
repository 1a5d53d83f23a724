//! Asks as few shards as decide a lookup: first one, then the other candidates, and only then every holder.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use tercet::NodeId;

use super::Client;
use crate::{
    Blob, BuildError, Digest, Result,
    error::{Backoff, is_unsupported},
    member::get_member,
    replica::BlobCopy,
    shard::ShardRef,
    shard_map::{Authority, MapVersion, ShardMap},
    shard_set::NO_MAP_MESSAGE,
};

/// The first attempt of a lookup waits this long for a shard, since the others can probably decide without it.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// Keeps a call far below `max_message_bytes`.
const MAX_DIGESTS_PER_CALL: usize = 10_000;

/// One attempt of a lookup, with one map.
pub(super) struct Attempt<'a> {
    client: &'a Client,
    pub map: Arc<ShardMap>,
    is_first: bool,
    /// These shards are not asked again.
    failures: HashMap<NodeId, BuildError>,
}

impl<'a> Attempt<'a> {
    pub fn start(client: &'a Client, is_first: bool) -> Self {
        Self { client, map: client.shards.map(), is_first, failures: HashMap::new() }
    }

    /// Returns the result of `make_call` at each of `ids` that answers.
    pub async fn ask_shards<T, F: Future<Output = Result<Result<T>>>>(
        &mut self,
        ids: impl IntoIterator<Item = NodeId>,
        make_call: impl Fn(NodeId, ShardRef) -> F,
    ) -> Vec<(NodeId, T)> {
        let (shards, is_first, make_call) = (&self.client.shards, self.is_first, &make_call);
        let ask_shard = |id| async move {
            let call = shards.call_shard(id, |shard| make_call(id, shard));
            let describe_timeout =
                |_| Err(BuildError::Unavailable(format!("no answer within {FIRST_ATTEMPT_TIMEOUT:?}")));
            match is_first {
                true => (id, tokio::time::timeout(FIRST_ATTEMPT_TIMEOUT, call).await.unwrap_or_else(describe_timeout)),
                false => (id, call.await),
            }
        };
        let calls = Vec::from_iter(ids.into_iter().filter(|id| !self.failures.contains_key(id)).map(ask_shard));
        let mut answers = Vec::new();
        for (id, result) in join_all(calls).await {
            match result {
                Ok(answer) => answers.push((id, answer)),
                Err(error) => _ = self.failures.insert(id, error),
            }
        }
        answers
    }

    /// Returns whether a shard has had a later map, so that this attempt can decide nothing more.
    pub fn is_stale(&self) -> bool {
        self.client.shards.map().version() != self.map.version()
    }

    /// Returns the error of an attempt that has not decided `digest`.
    pub fn describe_failure(&self, digest: Digest) -> BuildError {
        let cause = self.map.describe_failures(&self.failures).unwrap_or_else(|| match self.map.active_ids() {
            [] => NO_MAP_MESSAGE.into(),
            _ => "its second copy is being stored".into(),
        });
        BuildError::Unavailable(format!(
            "the lookup of {digest} is undecided with shard map {}: {cause}",
            self.map.version().number
        ))
    }
}

/// The answers that one search has had with one map, so that shards which restart in turn do not fail it.
#[derive(Default)]
struct Search {
    blobs: HashMap<Digest, Blob>,
    /// For each undecided digest, the shards that lack it.
    denials: HashMap<Digest, HashMap<NodeId, Authority>>,
}

impl Client {
    /// Asks the shards for `digests`, and returns the blobs that exist.
    pub async fn find_blobs(&self, digests: &[Digest]) -> Result<HashMap<Digest, Blob>> {
        let (mut search, mut backoff, mut attempt) =
            (Search::default(), Backoff::default(), Attempt::start(self, true));
        for &digest in digests {
            match self.find_cached_blob(digest) {
                Some(blob @ Blob { shard: None, .. }) => _ = search.blobs.insert(digest, blob),
                _ => _ = search.denials.insert(digest, HashMap::new()),
            }
        }
        loop {
            self.search_cluster(&mut attempt, &mut search).await;
            let Some(&digest) = search.denials.keys().next() else { return Ok(search.blobs) };
            backoff.wait_after(attempt.describe_failure(digest)).await?;
            let previous_map = std::mem::replace(&mut attempt, Attempt::start(self, false)).map;
            // A repair that the new map reports can have copied the blob to a shard after its denial.
            if attempt.map.content_checksum() != previous_map.content_checksum() {
                search.denials.values_mut().for_each(HashMap::clear);
            }
        }
    }

    async fn search_cluster(&self, attempt: &mut Attempt<'_>, search: &mut Search) {
        let map = attempt.map.clone();
        let is_healthy = |id: &NodeId| get_member(self.shards.members(), *id).is_ok();
        let list_expected_shard = |digest| {
            let cached_id = self.find_cached_blob(digest).and_then(|blob| blob.shard).filter(is_healthy);
            Vec::from_iter(cached_id.or_else(|| map.list_candidates(digest).into_iter().find(is_healthy)))
        };
        let rounds: [&(dyn Fn(Digest) -> Vec<NodeId> + Sync); 3] =
            [&list_expected_shard, &|digest| map.list_candidates(digest), &|_| map.list_holders().collect()];
        let mut asked_pairs = HashSet::new();
        for (round_index, list_shards) in rounds.into_iter().enumerate() {
            let mut requests = HashMap::<_, Vec<_>>::new();
            for &digest in search.denials.keys() {
                for id in list_shards(digest).into_iter().filter(|&id| asked_pairs.insert((id, digest))) {
                    requests.entry(id).or_default().push(digest);
                }
            }
            let search_shard = |id, shard: ShardRef| {
                let (digests, version, mut copies) = (&requests[&id], map.version(), Vec::new());
                async move {
                    for digests in digests.chunks(MAX_DIGESTS_PER_CALL) {
                        copies.extend(look_up_blobs(&shard, version, digests).await?);
                    }
                    Ok(Ok(copies))
                }
            };
            for (id, copies) in attempt.ask_shards(requests.keys().copied(), search_shard).await {
                for (&digest, copy) in requests[&id].iter().zip(copies) {
                    match (copy, search.denials.get_mut(&digest)) {
                        (BlobCopy::Absent(authority), Some(denials)) => _ = denials.insert(id, authority),
                        (BlobCopy::Present, Some(_)) => {
                            search.denials.remove(&digest);
                            search.blobs.insert(digest, self.cache_location(Blob { digest, shard: Some(id) }));
                        }
                        _ => {}
                    }
                }
            }
            if round_index > 0 {
                search.denials.retain(|&digest, denials| !map.is_decided(digest, |id| denials.get(&id).copied()));
            }
            if attempt.is_stale() {
                return;
            }
        }
    }
}

/// Calls [`ShardRef::look_up_blobs`]. With a provisional map, a shard of release 0.3.0 answers for its own files.
async fn look_up_blobs(shard: &ShardRef, version: MapVersion, digests: &[Digest]) -> Result<Vec<BlobCopy>> {
    match shard.look_up_blobs(version, digests.to_vec()).await {
        Err(error) if version.number == 0 && is_unsupported(&error) => {
            let found_digests = HashSet::<_>::from_iter(shard.find(digests.to_vec()).await??);
            let describe_copy = |digest| match found_digests.contains(digest) {
                true => BlobCopy::Present,
                false => BlobCopy::Absent(Authority::Local),
            };
            Ok(digests.iter().map(describe_copy).collect())
        }
        result => result?,
    }
}
