//! One node's copy of the shard map, with connections to the shards.

use std::{collections::HashSet, convert::Infallible, sync::Arc, time::Duration};

use futures_util::{StreamExt, future::join_all, stream};
use rand::seq::IndexedRandom;
use tercet::{Node, NodeId, ReplicaSet, Uri};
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
    shard_map::{ShardMap, ShardStatus},
};

/// The interval at which a client or scheduler applies its list, and compares its map with a shard's.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A shard that takes longer to connect, or for a call that needs no disk, is tried again later.
pub(crate) const CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_CONTACTS: usize = 32;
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
    /// Ends the task of [`Self::follow_list`] when the last clone is dropped.
    _task_guard: Option<Arc<DropGuard>>,
}

impl ShardSet {
    /// Gets the map from one of the shards in `list`, or else creates it. Each later change of `list` changes the map.
    pub async fn connect(node: &Node, list: watch::Receiver<Vec<Uri>>) -> Self {
        let uris = list.borrow().clone();
        let map = find_first_map(node, &uris, false).await;
        let (shards, stop_token) = (Self::new(node, map), CancellationToken::new());
        let pending_uris = shards.add_shards(node, uris.clone()).await;
        join_all(shards.map().active_ids().iter().map(|&id| shards.wait_for_shard(id))).await;
        shards.refresh_map().await;
        let follow_list = shards.clone().follow_list(node.clone(), list, uris, pending_uris);
        tokio::spawn(stop_token.clone().run_until_cancelled_owned(follow_list));
        Self { _task_guard: Some(stop_token.drop_guard().into()), ..shards }
    }

    /// Creates the set of a shard, whose map changes only through exchanges and [`Self::update_map`].
    pub(crate) fn connect_on_demand(node: &Node, map: ShardMap) -> Self {
        Self {
            chooser: MemberChooser::new(ReplicaSet::new(node, [])),
            pool: Some(ConnectionPool::new(node).into()),
            map: watch::Sender::new(map.into()),
            exchange_permits: Semaphore::new(CONCURRENT_EXCHANGES).into(),
            _task_guard: None,
        }
    }

    fn new(node: &Node, map: ShardMap) -> Self {
        let list_uris = |map: &ShardMap| Vec::from_iter(map.list_uris().cloned());
        let members = ReplicaSet::new(node, list_uris(&map));
        let (map, receiver) = watch::channel(Arc::new(map));
        members.follow_uris(stream::unfold(receiver, move |mut receiver| async move {
            receiver.changed().await.ok()?;
            let uris = list_uris(&receiver.borrow_and_update());
            Some((uris, receiver))
        }));
        let exchange_permits = Semaphore::new(CONCURRENT_EXCHANGES).into();
        Self { chooser: MemberChooser::new(members), pool: None, map, exchange_permits, _task_guard: None }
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
        match shard.check_map(map.version()).timeout(CONTACT_TIMEOUT).await? {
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
        let describe_error = || BuildError::Unavailable(format!("no shard that can store {digest} is healthy"));
        Ok(failed_shards.into_iter().min_by_key(|(rank, _)| *rank).ok_or_else(describe_error)?.1)
    }

    /// Applies each change of `list` once. A list that is stale or unreadable therefore only delays a change.
    async fn follow_list(
        self,
        node: Node,
        list: watch::Receiver<Vec<Uri>>,
        mut uris: Vec<Uri>,
        mut pending_uris: Vec<Uri>,
    ) {
        loop {
            sleep(REFRESH_INTERVAL).await;
            let previous_uris = std::mem::replace(&mut uris, list.borrow().clone());
            if self.map().version().number == 0 {
                let new_map = find_first_map(&node, &uris, true).await;
                self.update_map(|map| if map.version().number == 0 { new_map } else { map.merge_changes(&new_map) });
                pending_uris = uris.clone();
                continue;
            }
            pending_uris.retain(|uri| uris.contains(uri));
            pending_uris.extend(uris.iter().filter(|uri| !previous_uris.contains(uri)).cloned());
            pending_uris = self.add_shards(&node, pending_uris).await;
            let ids = HashSet::<_>::from_iter(uris.iter().map(Uri::node_id));
            for id in previous_uris.iter().map(Uri::node_id).filter(|id| !ids.contains(id)) {
                self.update_map(|map| map.change_status(id, ShardStatus::Removed));
            }
            self.refresh_map().await;
        }
    }

    /// Adds those of `uris` whose shards answer, and returns the others.
    async fn add_shards(&self, node: &Node, mut uris: Vec<Uri>) -> Vec<Uri> {
        let map = self.map();
        uris.retain(|uri| !map.has_uri(uri));
        let maps = stream::iter(uris.clone()).map(|uri| fetch_map(node, uri)).buffered(CONCURRENT_CONTACTS);
        let (mut new_uris, mut pending_uris) = (Vec::new(), Vec::new());
        for (uri, other_map) in uris.into_iter().zip(maps.collect::<Vec<_>>().await) {
            match other_map {
                Contact::Map(other_map) => {
                    self.update_map(|map| map.merge_changes(&other_map));
                    new_uris.push(uri);
                }
                Contact::OldRelease | Contact::Failed => pending_uris.push(uri),
            }
        }
        if !new_uris.is_empty() {
            let empty_ids = join_all(new_uris.iter().map(|uri| find_empty_shard(node, uri))).await;
            let empty_ids = Vec::from_iter(empty_ids.into_iter().flatten());
            self.update_map(|map| map.add_shards(&new_uris, &empty_ids));
        }
        pending_uris
    }

    /// Synchronizes the map with one active shard, and with each that has returned and may have lost its map.
    async fn refresh_map(&self) {
        let (map, is_healthy) = (self.map(), |id: &NodeId| get_member(self.members(), *id).is_ok());
        let active_id =
            Vec::from_iter(map.active_ids().iter().copied().filter(is_healthy)).choose(&mut rand::rng()).copied();
        let ids = map.list_ids(ShardStatus::Down).filter(is_healthy).chain(active_id);
        join_all(ids.map(|id| self.synchronize_map(id))).await;
    }
}

/// The result of asking a shard for its map.
enum Contact {
    Map(ShardMap),
    /// The shard runs release 0.3.0 or an earlier one.
    OldRelease,
    Failed,
}

/// Returns the map of any of the shards of `uris`, or else creates it.
///
/// A shard of an old release would block each write with a map. The result is therefore provisional if one answers, or
/// if `is_upgrading` and a shard does not.
async fn find_first_map(node: &Node, uris: &[Uri], is_upgrading: bool) -> ShardMap {
    let mut contacts =
        stream::iter(uris.to_vec()).map(|uri| fetch_map(node, uri)).buffer_unordered(CONCURRENT_CONTACTS);
    let mut is_provisional = false;
    while let Some(contact) = contacts.next().await {
        match contact {
            Contact::Map(map) if map.version().number > 0 => return map,
            Contact::Map(_) => {}
            Contact::OldRelease => is_provisional = true,
            Contact::Failed => is_provisional |= is_upgrading,
        }
    }
    // The first map also has the shards that do not answer, since they can hold files of an earlier release.
    if is_provisional { ShardMap::create_provisional(uris) } else { ShardMap::default().add_shards(uris, &[]) }
}

/// Returns the ID of the shard of `uri` if it certainly has no file.
async fn find_empty_shard(node: &Node, uri: &Uri) -> Option<NodeId> {
    let ask = async { node.connect::<ShardRef>(uri).await.ok()?.is_empty().await.ok()?.ok() };
    timeout(CONTACT_TIMEOUT, ask).await.ok()??.then(|| uri.node_id())
}

async fn fetch_map(node: &Node, uri: Uri) -> Contact {
    let fetch = async { Some(node.connect::<ShardRef>(&uri).await.ok()?.exchange_map(ShardMap::default()).await) };
    match timeout(CONTACT_TIMEOUT, fetch).await {
        Ok(Some(Ok(Ok(map)))) => Contact::Map(map),
        Ok(Some(Err(error))) if is_unsupported(&error) => Contact::OldRelease,
        _ => Contact::Failed,
    }
}
