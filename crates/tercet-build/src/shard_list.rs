//! How the `--shards` list of a gateway or scheduler leads it to the shard map, and edits that.
//!
//! A list adds a shard that answers, and asks one to leave. It never gives up a file.

use std::{collections::HashSet, future::ready, path::PathBuf, time::Duration};

use futures_util::{Stream, StreamExt, future::join_all, stream};
use rand::seq::IndexedRandom;
use tercet::{Node, NodeId, Uri};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    error::is_unsupported,
    member::get_member,
    shard::ShardRef,
    shard_map::{ShardMap, ShardStatus},
    shard_set::{CONTACT_TIMEOUT, ShardSet},
    uri_files::watch_readable_uris,
};

/// The interval at which a client or scheduler applies its list, and compares its map with a shard's.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const CONCURRENT_CONTACTS: usize = 32;

/// Returns the URIs in `paths`. A file can be unreadable, as on an unmounted disk, if another leads to the shard map.
pub async fn watch_shard_list(paths: Vec<PathBuf>) -> anyhow::Result<watch::Receiver<Vec<Uri>>> {
    let (list, error) = watch_readable_uris(paths)?;
    if let Some(error) = error {
        let (node, uris) = (Node::builder().start().await?, list.borrow().clone());
        let has_map = |(_, contact)| ready(matches!(contact, Contact::Map(map) if map.version().number > 0));
        let is_map_found = fetch_maps(&node, &uris).any(has_map).await;
        node.shutdown().await;
        if !is_map_found {
            return Err(error);
        }
        tracing::warn!("the list of shards is incomplete: {error:#}");
    }
    Ok(list)
}

/// Applies each change of a list once. A list that is stale or unreadable therefore only delays a change.
pub struct ListFollower {
    node: Node,
    shards: ShardSet,
    list: watch::Receiver<Vec<Uri>>,
    /// The list at its latest application to a map.
    applied_uris: Vec<Uri>,
    /// The shards that join once they answer.
    pending_uris: Vec<Uri>,
}

impl ListFollower {
    /// Applies `list` to `shards` for the first time, and waits briefly for their connections.
    pub async fn start(node: &Node, shards: ShardSet, list: watch::Receiver<Vec<Uri>>) -> Self {
        let mut follower =
            Self { node: node.clone(), shards, list, applied_uris: Vec::new(), pending_uris: Vec::new() };
        follower.apply_list().await;
        let shards = &follower.shards;
        join_all(shards.map().active_ids().iter().map(|&id| shards.wait_for_shard(id))).await;
        follower.refresh_map().await;
        follower
    }

    pub async fn follow_list(mut self) {
        loop {
            sleep(REFRESH_INTERVAL).await;
            self.apply_list().await;
            self.refresh_map().await;
        }
    }

    async fn apply_list(&mut self) {
        let uris = self.list.borrow().clone();
        let map = self.shards.map();
        if map.version().number == 0 {
            // A shard that has left the list during an upgrade has the only copies of its files. The first map removes it.
            self.applied_uris = map.list_uris().filter(|uri| !has_node(&uris, uri)).cloned().collect();
            if let Some(new_map) = find_first_map(&self.node, &uris, &self.applied_uris).await {
                let is_replaced = |map: &ShardMap| map.version().number == 0 && new_map.version().number == 0;
                self.shards
                    .update_map(|map| if is_replaced(map) { new_map.clone() } else { map.merge_changes(&new_map) });
            }
        }
        if self.shards.map().version().number == 0 {
            return;
        }
        let previous_uris = std::mem::replace(&mut self.applied_uris, uris.clone());
        self.pending_uris.retain(|uri| uris.contains(uri));
        // A concurrent change of its entry can have brought back the previous URI of a shard.
        let map = self.shards.map();
        let is_unreachable = |id| {
            map.find_status(id).is_some_and(|status| status != ShardStatus::Removed)
                && get_member(self.shards.members(), id).is_err()
        };
        let is_new = |uri: &&Uri| {
            (!previous_uris.contains(uri) || is_unreachable(uri.node_id())) && !self.pending_uris.contains(uri)
        };
        self.pending_uris.extend(Vec::from_iter(uris.iter().filter(is_new).cloned()));
        self.add_pending_shards().await;
        let ids = HashSet::<_>::from_iter(uris.iter().map(Uri::node_id));
        for id in previous_uris.iter().map(Uri::node_id).filter(|id| !ids.contains(id)) {
            self.shards.update_map(|map| map.change_status(id, ShardStatus::Removed));
        }
    }

    async fn add_pending_shards(&mut self) {
        let map = self.shards.map();
        self.pending_uris.retain(|uri| !map.has_uri(uri));
        let mut new_uris = Vec::new();
        for (uri, contact) in fetch_maps(&self.node, &self.pending_uris).collect::<Vec<_>>().await {
            match contact {
                Contact::Map(other_map) => self.shards.update_map(|map| map.merge_changes(&other_map)),
                // It counts as down until its upgrade, so its files are not missing.
                Contact::OldRelease => {}
                Contact::Failed => continue,
            }
            new_uris.push(uri);
        }
        if !new_uris.is_empty() {
            self.pending_uris.retain(|uri| !new_uris.contains(uri));
            let empty_ids = join_all(new_uris.iter().map(|uri| find_empty_shard(&self.node, uri))).await;
            let empty_ids = Vec::from_iter(empty_ids.into_iter().flatten());
            self.shards.update_map(|map| map.add_shards(&new_uris, &empty_ids));
        }
    }

    /// Synchronizes the map with one active shard, and with each that has returned and may have lost its map.
    async fn refresh_map(&self) {
        let (map, is_healthy) = (self.shards.map(), |id: &NodeId| get_member(self.shards.members(), *id).is_ok());
        if map.version().number > 0 {
            let active_id =
                Vec::from_iter(map.active_ids().iter().copied().filter(is_healthy)).choose(&mut rand::rng()).copied();
            let ids = map.list_ids(ShardStatus::Down).filter(is_healthy).chain(active_id);
            join_all(ids.map(|id| self.shards.synchronize_map(id))).await;
        }
    }
}

fn has_node(uris: &[Uri], uri: &Uri) -> bool {
    uris.iter().any(|other_uri| other_uri.node_id() == uri.node_id())
}

/// The result of asking a shard for its map.
pub enum Contact {
    Map(ShardMap),
    /// The shard runs release 0.3.0 or an earlier one.
    OldRelease,
    Failed,
}

/// Returns the map of any of the shards of `uris`. Only if each answers that it has none, one is created.
///
/// A shard of an old release would block each write with a map, so the result is provisional beside one.
/// The shards of `unlisted_uris` are in a new map too, whether or not they answer.
async fn find_first_map(node: &Node, listed_uris: &[Uri], unlisted_uris: &[Uri]) -> Option<ShardMap> {
    let uris = &[listed_uris, unlisted_uris].concat();
    let (mut contacts, mut has_old_release, mut has_failure) = (fetch_maps(node, uris), false, false);
    while let Some((uri, contact)) = contacts.next().await {
        match contact {
            Contact::Map(map) if map.version().number > 0 => return Some(map),
            Contact::Map(_) => {}
            Contact::OldRelease => has_old_release = true,
            Contact::Failed => has_failure |= listed_uris.contains(&uri),
        }
    }
    (!has_failure).then(|| match has_old_release {
        true => ShardMap::create_provisional(uris),
        false => ShardMap::default().add_shards(uris, &[]),
    })
}

/// Returns the ID of the shard of `uri` if it certainly has no file.
async fn find_empty_shard(node: &Node, uri: &Uri) -> Option<NodeId> {
    let ask = async { node.connect::<ShardRef>(uri).await.ok()?.is_empty().await.ok()?.ok() };
    timeout(CONTACT_TIMEOUT, ask).await.ok()??.then(|| uri.node_id())
}

/// Asks each shard of `uris` for its map, and yields the results as they arrive.
pub fn fetch_maps(node: &Node, uris: &[Uri]) -> impl Stream<Item = (Uri, Contact)> + Unpin + use<> {
    let node = node.clone();
    stream::iter(uris.to_vec()).map(move |uri| fetch_map(node.clone(), uri)).buffer_unordered(CONCURRENT_CONTACTS)
}

async fn fetch_map(node: Node, uri: Uri) -> (Uri, Contact) {
    let fetch = async { Some(node.connect::<ShardRef>(&uri).await.ok()?.exchange_map(ShardMap::default()).await) };
    let contact = match timeout(CONTACT_TIMEOUT, fetch).await {
        Ok(Some(Ok(Ok(map)))) => Contact::Map(map),
        Ok(Some(Err(error))) if is_unsupported(&error) => Contact::OldRelease,
        _ => Contact::Failed,
    };
    (uri, contact)
}
