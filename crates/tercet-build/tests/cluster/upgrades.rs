//! A client of this release works while some shards still run release 0.3.0.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use futures_util::future::join_all;
use tercet::{ByteStream, Bytes, Context, Node, NodeKey, ReplicaSet, Uri};
use tercet_build::{
    Blob, BuildError, Client, Digest, Record, RecordCopy, ShardOptions, ShardSet,
    shard::{DiskShard, Shard, ShardRef},
};
use tokio::sync::watch;

use crate::{fixture::*, replicas::*, shards::*};

/// The methods for files that a shard of release 0.3.0 has.
#[tercet::interface(concurrent)]
trait OldShard {
    async fn find(&self, digests: Vec<Digest>) -> Result<Vec<Digest>, BuildError>;
    async fn get(&self, digest: Digest, offset: u64) -> Result<ByteStream, BuildError>;
    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob, BuildError>;
    async fn read_record(&self, key: Digest) -> Result<RecordCopy, BuildError>;
    async fn write_record(&self, context: Context, key: Digest, record: Record) -> Result<(), BuildError>;
    async fn discard_record(&self, key: Digest, version: u64) -> Result<(), BuildError>;
}

/// It never gets a map, so it keeps one copy of each file.
struct RestrictedShard(Arc<DiskShard>);

impl OldShard for RestrictedShard {
    async fn find(&self, digests: Vec<Digest>) -> Result<Vec<Digest>, BuildError> {
        self.0.find(digests).await
    }

    async fn get(&self, digest: Digest, offset: u64) -> Result<ByteStream, BuildError> {
        self.0.get(digest, offset).await
    }

    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob, BuildError> {
        self.0.put(context, digest, data).await
    }

    async fn read_record(&self, key: Digest) -> Result<RecordCopy, BuildError> {
        self.0.read_record(key).await
    }

    async fn write_record(&self, context: Context, key: Digest, record: Record) -> Result<(), BuildError> {
        self.0.write_record(context, key, record).await
    }

    async fn discard_record(&self, key: Digest, version: u64) -> Result<(), BuildError> {
        self.0.discard_record(key, version).await
    }
}

/// The node of an [`OldShard`], its key and its directory.
type OldHost = (Node, NodeKey, PathBuf);

async fn start_old_shards(directory: &Path) -> (Vec<OldHost>, Vec<Uri>) {
    let (mut hosts, mut uris) = (Vec::new(), Vec::new());
    for index in 0..3 {
        let (key, path) = (NodeKey::generate(), directory.join(format!("shard-{index}")));
        // Any socket of the machine can take an ephemeral port during the restart.
        let address = (allocate_loopback_ip(), 20_000).into();
        let node = Node::builder().key(key.clone()).listen(address).start().await.unwrap();
        let shard = Arc::new(DiskShard::open(&node, &path, ShardOptions::default()).unwrap());
        uris.push(node.publish("build", &OldShardRef::new(&node, RestrictedShard(shard))).unwrap());
        hosts.push((node, key, path));
    }
    (hosts, uris)
}

async fn upgrade_shard((node, key, path): OldHost, uri: &Uri) -> Node {
    node.shutdown().await;
    let node = Node::builder().key(key).listen(uri.addresses()[0].to_string().parse().unwrap()).start().await.unwrap();
    let shard = ShardRef::new(&node, DiskShard::open(&node, &path, ShardOptions::default()).unwrap());
    assert_eq!(node.publish("build", &shard).unwrap(), *uri);
    node
}

/// Returns a client of `uris` that has stored `texts`, and the sender of its list.
async fn store_on_old_shards(uris: &[Uri], texts: &[String]) -> (Client, watch::Sender<Vec<Uri>>) {
    let (node, (sender, list)) = (Node::builder().start().await.unwrap(), watch::channel(uris.to_vec()));
    let client = Client::from_members(ShardSet::connect(&node, list).await, ReplicaSet::new(&node, []));
    store_texts(&client, texts, "record").await;
    (client, sender)
}

#[tokio::test]
async fn shard_that_leaves_the_list_during_an_upgrade_copies_its_files() {
    let (directory, texts) = (tempfile::tempdir().unwrap(), list_texts("text"));
    let (hosts, uris) = start_old_shards(directory.path()).await;
    let (client, list) = store_on_old_shards(&uris, &texts).await;
    list.send_replace(uris[1..].to_vec());
    let nodes = join_all(hosts.into_iter().zip(&uris).map(|(host, uri)| upgrade_shard(host, uri))).await;
    wait_until(|| client.shard_map().version().number > 0 && client.shard_map().list_holders().count() == 2).await;
    nodes[0].shutdown().await;
    check_texts(&client, &texts, "record").await;
}

#[tokio::test]
async fn map_from_a_list_without_an_old_shard_causes_no_miss() {
    let (directory, texts) = (tempfile::tempdir().unwrap(), list_texts("text"));
    let (mut hosts, uris) = start_old_shards(directory.path()).await;
    let (client, _list) = store_on_old_shards(&uris, &texts).await;
    let mut nodes = join_all(hosts.drain(1..).zip(&uris[1..]).map(|(host, uri)| upgrade_shard(host, uri))).await;
    let _stale_shards = connect_shard_set(&nodes[0], uris[1..].to_vec()).await;
    wait_until(|| client.shard_map().version().number > 0).await;
    let later_client = Client::connect(&Node::builder().start().await.unwrap(), &uris, &uris).await.unwrap();
    for client in [&client, &later_client] {
        assert_eq!(client.shard_map().active_ids().len(), 3);
    }
    nodes.push(upgrade_shard(hosts.remove(0), &uris[0]).await);
    check_texts(&later_client, &texts, "record").await;
}

#[tokio::test]
#[should_panic(expected = "a map stops the search")]
async fn search_is_decided_beside_an_old_shard_once_a_map_exists() {
    let directory = tempfile::tempdir().unwrap();
    let (mut hosts, uris) = start_old_shards(directory.path()).await;
    let nodes = join_all(hosts.drain(1..).zip(&uris[1..]).map(|(host, uri)| upgrade_shard(host, uri))).await;
    let _stale_shards = connect_shard_set(&nodes[0], uris[1..].to_vec()).await;
    wait_for_repair(&uris[1..]).await;
    let client = Client::connect(&Node::builder().start().await.unwrap(), &uris, &uris).await.unwrap();
    wait_until(|| client.shard_map().active_ids().len() == 3).await;
    let digests = Vec::from_iter(list_texts("absent").iter().map(|text| hash_text(text)));
    tokio::time::timeout(UNDECIDED_PERIOD, client.find_blobs(&digests)).await.expect("a map stops the search").unwrap();
}

#[tokio::test]
async fn client_that_is_upgraded_before_the_shards_serves_requests() {
    let directory = tempfile::tempdir().unwrap();
    let (hosts, uris) = start_old_shards(directory.path()).await;
    let client = Client::connect(&Node::builder().start().await.unwrap(), &uris, &uris).await.unwrap();
    let (mut records, mut new_nodes) = (HashMap::<String, Bytes>::new(), Vec::new());
    for (index, host) in hosts.into_iter().enumerate() {
        for text in (0..10).map(|text_index| format!("{index} {text_index}")) {
            assert!(client.find_blobs(&[hash_text(&text)]).await.unwrap().is_empty());
            client.upload_bytes(hash_text(&text), text.clone().into()).await.unwrap();
            records.insert(text, Bytes::new());
        }
        for (text, record) in &mut records {
            *record = index.to_string().into();
            client.write_record(hash_text(text), record.clone()).await.unwrap();
        }
        new_nodes.push(upgrade_shard(host, &uris[index]).await);
        for (text, record) in &records {
            assert_eq!(client.confirm_blobs(&[hash_text(text)]).await.unwrap().len(), 1);
            assert_eq!(client.read_record(hash_text(text)).await.unwrap().as_ref(), Some(record));
        }
    }
    wait_for_repair(&uris).await;
    for digest in records.keys().map(|text| hash_text(text)) {
        assert!((0..3).filter(|&index| locate_shard_blob(directory.path(), index, digest).exists()).count() >= 2);
    }
}

#[tokio::test]
async fn shard_that_is_rolled_back_takes_no_write() {
    let (fixture, texts) = (Fixture::start_shards(3).await, list_texts("text"));
    let (uri, path) = (&load_shard_uris(&fixture.cluster)[0], fixture.directory.path().join("shard-0"));
    fixture.kill_shard(0).await;
    let builder = Node::builder().key(NodeKey::load(path.join("node.key")).unwrap());
    let node = builder.listen(uri.addresses()[0].to_string().parse().unwrap()).start().await.unwrap();
    let shard = DiskShard::open(&node, &fixture.directory.path().join("old"), ShardOptions::default()).unwrap();
    assert_eq!(node.publish("build", &OldShardRef::new(&node, RestrictedShard(shard.into()))).unwrap(), *uri);
    let client = connect_client(&fixture.cluster).await;
    store_texts(&client, &texts, "record").await;
    check_texts(&connect_client(&fixture.cluster).await, &texts, "record").await;
    assert!(texts.iter().all(|text| fixture.list_blob_holders(hash_text(text)) == [1, 2]));
}
