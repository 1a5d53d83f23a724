//! The `abandon` command: the only way to give up the files of a shard.

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, future::join_all};
use tercet::{Node, NodeId, Uri};

use crate::{
    BuildError, MapRequirement, ShardMap, ShardSet, ShardStatus,
    error::retry_operation,
    shard::{REPAIR_TIMEOUT, ShardRef},
    shard_list::{Contact, fetch_maps},
};

/// Removes the shards `ids` from the map of the cluster that has any of `shard_uris`, without waiting for them.
///
/// One that answers first copies its files to the others. A file that is only on those that do not answer is lost.
pub async fn abandon_shards(node: &Node, shard_uris: &[Uri], ids: &[NodeId]) -> Result<()> {
    let shards = ShardSet::connect_on_demand(node, ShardMap::default());
    let mut contacts = fetch_maps(node, shard_uris);
    while let Some((_, contact)) = contacts.next().await {
        if let Contact::Map(other_map) = contact {
            shards.update_map(|map| map.merge_changes(&other_map));
        }
    }
    ensure!(shards.map().version().number > 0, "no shard of --shards has answered with a shard map");
    let (mut running_ids, map) = (synchronize_holders(&shards).await, shards.map());
    if let Some(id) = ids.iter().find(|&&id| map.find_status(id).is_none()) {
        bail!("{id} is not in the shard map");
    }
    ensure!(map.active_ids().iter().any(|id| !ids.contains(id)), "no active shard would remain; add one first");

    running_ids.retain(|id| ids.contains(id));
    for &id in ids {
        shards.update_map(|map| match running_ids.contains(&id) {
            true => map.change_status(id, ShardStatus::Removed),
            false => map.abandon_shard(id),
        });
    }
    for id in running_ids {
        let repair = |shard: ShardRef| shard.repair(shards.map().version(), None).timeout(REPAIR_TIMEOUT);
        let describe_error = || format!("shard {id} runs, but cannot copy its files; stop it to give them up");
        retry_operation(|| shards.call_shard(id, repair)).await.with_context(describe_error)?;
        shards.update_map(|map| map.abandon_shard(id));
    }
    let store_map = async || {
        let ids = synchronize_holders(&shards).await;
        let check_map = |shard: ShardRef| shard.check_map(shards.map().version(), Some(MapRequirement::Stored));
        let results = join_all(ids.into_iter().map(|id| shards.call_shard(id, check_map))).await;
        let describe_silence = || Err(BuildError::Unavailable("no shard answers".into()));
        results.into_iter().reduce(Result::or).unwrap_or_else(describe_silence)
    };
    retry_operation(&store_map).await.map(drop).context("no remaining shard has stored the map")
}

/// Returns the holders that have answered.
async fn synchronize_holders(shards: &ShardSet) -> Vec<NodeId> {
    let synchronize_map = async |id| {
        shards.wait_for_shard(id).await;
        shards.synchronize_map(id).await.is_ok().then_some(id)
    };
    join_all(shards.map().list_holders().map(&synchronize_map)).await.into_iter().flatten().collect()
}
