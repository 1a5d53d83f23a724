//! One node's copy of the shard map, with connections to the shards.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures_util::stream;
use parking_lot::Mutex;
use tercet::{Node, NodeId, ObjectId, Remote, ReplicaSet, Uri};
use tokio::{
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    BuildError, Digest, Result,
    connection_pool::ConnectionPool,
    error::is_unsupported,
    member::{abandon_if_suspect, get_member, wait_for_member},
    placement::{MemberChooser, rank_shards},
    shard::ShardRef,
    shard_list::ListFollower,
    shard_map::{MapRequirement, ShardMap},
};

/// A shard that takes longer to connect, or for a call that needs no disk, is tried again later.
pub(crate) const CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const NO_MAP_MESSAGE: &str = "this process knows no active shard. Start a shard of its --shards list; \
    before the cluster has a shard map, start all of them or delete the others' files";
/// Each of the calls that a change of the map has failed would otherwise send the whole map.
const CONCURRENT_EXCHANGES: usize = 8;

/// The shards of a cluster. Clones share the map and the connections.
#[derive(Clone)]
pub struct ShardSet {
    /// Has a member for each of [`ShardMap::list_uris`], shortly after the map does, unless there is a `pool`.
    pub(crate) chooser: MemberChooser<ShardRef>,
    /// The connections of a shard, which calls others only by their IDs.
    pool: Option<Arc<ConnectionPool>>,
    map: watch::Sender<Arc<ShardMap>>,
    exchange_permits: Arc<Semaphore>,
    /// The latest object of each shard that has passed [`Self::check_destination`].
    checked_objects: Arc<Mutex<HashMap<NodeId, ObjectId>>>,
    /// Ends the task of the [`ListFollower`] when the last clone is dropped.
    _task_guard: Option<Arc<DropGuard>>,
}

impl ShardSet {
    /// Gets the map from one of the shards in `list`, or else creates it. Each later change of `list` changes the map.
    pub async fn connect(node: &Node, list: watch::Receiver<Vec<Uri>>) -> Self {
        let (shards, stop_token) = (Self::new(node), CancellationToken::new());
        let follower = ListFollower::start(node, shards.clone(), list).await;
        tokio::spawn(stop_token.clone().run_until_cancelled_owned(follower.follow_list()));
        Self { _task_guard: Some(stop_token.drop_guard().into()), ..shards }
    }

    /// Creates the set of a shard, whose map changes only through exchanges and [`Self::update_map`].
    pub(crate) fn connect_on_demand(node: &Node, map: ShardMap) -> Self {
        Self {
            chooser: MemberChooser::new(ReplicaSet::new(node, [])),
            pool: Some(ConnectionPool::new(node).into()),
            map: watch::Sender::new(map.into()),
            exchange_permits: Semaphore::new(CONCURRENT_EXCHANGES).into(),
            checked_objects: Arc::default(),
            _task_guard: None,
        }
    }

    fn new(node: &Node) -> Self {
        let shards = Self { pool: None, ..Self::connect_on_demand(node, ShardMap::default()) };
        shards.members().follow_uris(stream::unfold(shards.map.subscribe(), move |mut receiver| async move {
            receiver.changed().await.ok()?;
            let uris = Vec::from_iter(receiver.borrow_and_update().list_uris().cloned());
            Some((uris, receiver))
        }));
        shards
    }

    /// Returns the latest map that this node has seen.
    pub fn map(&self) -> Arc<ShardMap> {
        self.map.borrow().clone()
    }

    pub(crate) fn members(&self) -> &ReplicaSet<ShardRef> {
        &self.chooser.members
    }

    /// Returns the shard `id` if it is healthy.
    pub(crate) async fn connect_shard(&self, id: NodeId) -> Result<ShardRef> {
        match (&self.pool, self.map().find_uri(id)) {
            (Some(pool), Some(uri)) => pool.connect_shard(uri).await,
            _ => get_member(self.members(), id),
        }
    }

    pub(crate) async fn close_idle_connections(&self) -> Infallible {
        match &self.pool {
            Some(pool) => pool.close_idle_connections().await,
            None => std::future::pending().await,
        }
    }

    /// Returns the map once it satisfies `condition`.
    pub(crate) async fn wait_for_map(&self, condition: impl Fn(&ShardMap) -> bool) -> Arc<ShardMap> {
        self.map.subscribe().wait_for(|map| condition(map)).await.expect("this set holds the sender").clone()
    }

    pub(crate) fn update_map(&self, change: impl FnOnce(&ShardMap) -> ShardMap) {
        self.map.send_if_modified(|map| {
            let new_map = change(map);
            let is_modified = new_map != **map;
            *map = new_map.into();
            is_modified
        });
    }

    /// Calls the shard `id`. If that has another map, both merge their maps, and the call is made once more.
    pub(crate) async fn call_shard<T, F: IntoFuture<Output = Result<Result<T>, E>>, E: Into<BuildError>>(
        &self,
        id: NodeId,
        make_call: impl Fn(ShardRef) -> F,
    ) -> Result<T> {
        let (version, shard) = (self.map().version(), self.connect_shard(id).await?);
        match abandon_if_suspect(&shard, make_call(shard.clone()).into_future()).await {
            Err(BuildError::StaleMap { .. }) => self.synchronize_map(id).await?,
            result => return result,
        }
        match self.map().version() {
            new_version if new_version == version => {
                abandon_if_suspect(&shard, make_call(shard.clone()).into_future()).await
            }
            new_version => Err(BuildError::StaleMap { expected: new_version.number, actual: version.number }),
        }
    }

    /// Merges this node's map with that of the shard `id`, on both, if they differ.
    pub(crate) async fn synchronize_map(&self, id: NodeId) -> Result<()> {
        let _permit = self.exchange_permits.acquire().await;
        let (shard, map) = (self.connect_shard(id).await?, self.map());
        let requirement = Some(MapRequirement::Content(map.content_checksum()));
        match shard.check_map(map.version(), requirement).timeout(CONTACT_TIMEOUT).await? {
            // Release 0.4.0 does not compare the content.
            Ok(replicated_count) if replicated_count == map.count_replicated_shards() => {}
            _ => {
                let other_map = abandon_if_suspect(&shard, shard.exchange_map(ShardMap::clone(&map))).await?;
                self.update_map(|map| map.merge_changes(&other_map));
            }
        }
        Ok(())
    }

    /// Waits for up to [`CONTACT_TIMEOUT`] until the shard `id` is healthy.
    pub(crate) async fn wait_for_shard(&self, id: NodeId) {
        let wait = async {
            while self.connect_shard(id).await.is_err() && wait_for_member(self.members(), id).await.is_err() {
                sleep(CONTACT_TIMEOUT / 200).await;
            }
        };
        _ = timeout(CONTACT_TIMEOUT, wait).await;
    }

    /// Returns the first healthy shard in the order of `digest`, preferring one whose disk has not just refused a write.
    ///
    /// `refusing_ids` come last. Any other can have failed for a larger blob.
    pub(crate) fn choose_by_digest(
        &self,
        digest: Digest,
        refusing_ids: &HashSet<NodeId>,
    ) -> Result<(NodeId, ShardRef)> {
        let mut failed_shards = Vec::new();
        for id in rank_shards(&digest.hash, self.map().active_ids()) {
            let Ok(shard) = get_member(self.members(), id) else { continue };
            match (refusing_ids.contains(&id), self.chooser.find_failure_end(id)) {
                (false, None) => return Ok((id, shard)),
                rank => failed_shards.push((rank, (id, shard))),
            }
        }
        let describe_error = || match self.map().active_ids() {
            [] => BuildError::Unavailable(NO_MAP_MESSAGE.into()),
            _ => BuildError::Unavailable(format!("no shard that can store {digest} is healthy")),
        };
        Ok(failed_shards.into_iter().min_by_key(|(rank, _)| *rank).ok_or_else(describe_error)?.1)
    }

    /// Fails with [`BuildError::Io`] if `shard` has been rolled back to release 0.3.0, which confirms a single copy.
    pub(crate) async fn check_destination(&self, id: NodeId, shard: &ShardRef) -> Result<()> {
        let (version, object_id) = (self.map().version(), shard.object_id());
        if version.number == 0 || object_id.is_some() && self.checked_objects.lock().get(&id) == object_id.as_ref() {
            return Ok(());
        }
        let check_map = async {
            match shard.check_map(version, None).await {
                Err(error) if is_unsupported(&error) => {
                    self.chooser.record_failure(id);
                    Ok(Err(BuildError::Io(format!("shard {id} runs release 0.3.0, which stores no second copy"))))
                }
                result => result.map(|_| Ok(())),
            }
        };
        abandon_if_suspect(shard, check_map).await?;
        self.checked_objects.lock().extend(object_id.map(|object_id| (id, object_id)));
        Ok(())
    }
}
