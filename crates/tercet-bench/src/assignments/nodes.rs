//! The shards and the workers.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tercet::{Config, Context, Node, Uri};

use super::{Action, read_shared_clock, scheduler::RegistryRef};
use crate::{pattern, process::send_to_parent, systems::SMALL_CALL_BYTES};

const MAX_CONCURRENT_REGISTRATIONS: usize = 64;
/// A node computes spare keys after its second handshake. For thousands of nodes, that would saturate their core.
const MAX_NODES_WITH_SPARE_KEYS: usize = 100;

#[tercet::interface]
pub trait Shard {
    /// Returns the object's ID and `data`.
    async fn echo(&self, data: Bytes) -> (u32, Bytes);
    async fn create_objects(&self, context: Context, ids: Vec<u32>) -> Vec<ShardRef>;
}

#[tercet::interface]
pub trait Worker {
    /// Performs `action` on the objects, each of which comes with its ID. Returns the shared clock's time at the end.
    #[concurrent]
    async fn assign(&self, action: Action, objects: Vec<(ShardRef, u32)>) -> Result<Duration, String>;
}

struct Object(u32);

impl Shard for Object {
    async fn echo(&self, data: Bytes) -> (u32, Bytes) {
        (self.0, data)
    }

    async fn create_objects(&self, context: Context, ids: Vec<u32>) -> Vec<ShardRef> {
        ids.into_iter().map(|id| ShardRef::new(context.node(), Object(id))).collect()
    }
}

struct JobRunner;

impl Worker for JobRunner {
    async fn assign(&self, action: Action, objects: Vec<(ShardRef, u32)>) -> Result<Duration, String> {
        match action {
            Action::Drop => {}
            Action::Call => call_objects(&objects).await.map_err(|error| error.to_string())?,
            Action::Wait(duration) => tokio::time::sleep(duration).await,
        }
        Ok(read_shared_clock())
    }
}

async fn call_objects(objects: &[(ShardRef, u32)]) -> Result<()> {
    let get_payload = |id: u32| pattern::get_payload(id.into(), SMALL_CALL_BYTES);
    for (call, id) in Vec::from_iter(objects.iter().map(|(object, id)| (object.echo(get_payload(*id)), *id))) {
        ensure!(call.await? == (id, get_payload(id)), "the reply of object {id} has another ID or payload");
    }
    Ok(())
}

pub async fn start_shards(count: usize) -> Result<Vec<Node>> {
    let nodes = try_join_all((0..count).map(|_| Node::bind("127.0.0.1:0"))).await?;
    let publish_object = |node| Ok(Node::publish(node, "shard", &ShardRef::new(node, Object(u32::MAX)))?.expose());
    send_to_parent(&nodes.iter().map(publish_object).collect::<Result<Vec<_>>>()?)?;
    Ok(nodes)
}

pub async fn start_workers(count: usize, scheduler_uri: &str) -> Result<Vec<(Node, RegistryRef)>> {
    let (uri, mut config): (Uri, _) = (scheduler_uri.parse()?, Config::default());
    if count > MAX_NODES_WITH_SPARE_KEYS {
        config.spare_key_count = 0;
    }
    let start_worker = async |_| {
        let node = Node::builder().config(config.clone()).start().await?;
        let registry: RegistryRef = node.connect(&uri).await?;
        registry.register(WorkerRef::new(&node, JobRunner)).await?;
        anyhow::Ok((node, registry))
    };
    let workers =
        stream::iter(0..count).map(start_worker).buffer_unordered(MAX_CONCURRENT_REGISTRATIONS).try_collect().await?;
    send_to_parent(&())?;
    Ok(workers)
}
