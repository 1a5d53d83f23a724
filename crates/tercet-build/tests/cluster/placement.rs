use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering},
};

use tercet::{CallInfo, Interceptor, Node, NodeId};
use tercet_build::{
    Client, Key,
    cluster::{Cluster, ClusterSize, list_uri_files},
    role::load_uris,
};

use crate::fixture::*;

#[derive(Default)]
struct SearchCounter(AtomicUsize);

impl Interceptor for &'static SearchCounter {
    fn before_call(&self, info: &mut CallInfo) -> Result<(), String> {
        self.0.fetch_add(usize::from(info.method() == "find"), Ordering::Relaxed);
        Ok(())
    }
}

#[tokio::test]
async fn search_asks_only_the_home_of_a_stored_blob_and_finds_misplaced_files() {
    let (directory, texts) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..20).map(|index| index.to_string())));
    let shard_directory = directory.path().join("shard-0");
    fs::create_dir(&shard_directory).unwrap();
    for text in &texts {
        let name = format!("sha256-{}", hex::encode(hash_text(text).hash));
        fs::write(shard_directory.join(format!("{name}.{}.record", text.len())), "record").unwrap();
        fs::write(shard_directory.join(name), text).unwrap();
    }
    let [shard_count, worker_count, scheduler_count] = [8, 1, 1].map(|count| count.try_into().unwrap());
    let size = ClusterSize { shard_count, worker_count, scheduler_count };
    let cluster = Cluster::start(directory.path(), size, create_command).await.unwrap();
    let [shards, schedulers] =
        [&cluster.shards, &cluster.schedulers].map(|role| load_uris(&list_uri_files(role)).unwrap());
    let counter: &'static SearchCounter = Box::leak(Box::default());
    let node = Node::builder().interceptor(counter).start().await.unwrap();
    let client = Client::connect(&node, &shards, &schedulers).await.unwrap();

    connect_client(&cluster).await.upload_bytes(hash_text("stored"), "stored".into()).await.unwrap();
    for (text, expected_counts) in [("stored", (1, 1)), ("absent", (0, 8))] {
        let blobs = client.find_blobs(&[hash_text(text)]).await.unwrap();
        assert_eq!((blobs.len(), counter.0.swap(0, Ordering::Relaxed)), expected_counts);
    }
    assert_eq!(client.read_record(hash_text("absent")).await.unwrap(), None);
    for digest in texts.iter().map(|text| hash_text(text)) {
        assert_eq!(client.find_blobs(&[digest]).await.unwrap().len(), 1);
        assert_eq!(client.read_record(digest).await.unwrap().unwrap(), "record");
    }

    let shard_ids: Vec<NodeId> = shards.iter().map(|uri| uri.node_id()).collect();
    let input = upload_input(&client, "input", "content").await;
    let job = create_job("cat input input; echo error >&2", vec![input.clone()], &[]);
    let result = client.execute_job(&job).await.unwrap().result;
    for blob in [input.blob().unwrap(), result.stdout, result.stderr] {
        assert_eq!(blob.shard, Key::Blob(blob.digest).find_home(&shard_ids));
    }
}

#[tokio::test]
async fn uploads_avoid_a_shard_whose_disk_fails() {
    let (first, second) = tokio::join!(Fixture::start(), Fixture::start());
    let load_role = |role| load_uris(&list_uri_files(role)).unwrap();
    let shards = [load_role(&first.cluster.shards), load_role(&second.cluster.shards)].concat();
    let node = Node::builder().start().await.unwrap();
    let client = Client::connect(&node, &shards, &load_role(&first.cluster.schedulers)).await.unwrap();
    fs::remove_dir_all(first.directory.path().join("shard-0")).unwrap();
    for text in (0..20).map(|index| index.to_string()) {
        let blob = client.upload_bytes(hash_text(&text), text.into()).await.unwrap();
        assert_eq!(blob.shard, Some(shards[1].node_id()));
    }
}
