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
    fn before_call(&self, _: &mut CallInfo) -> Result<(), String> {
        self.0.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

#[tokio::test]
async fn calls_of_each_search_are_counted_and_misplaced_files_are_found() {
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

    let shard_ids: Vec<NodeId> = shards.iter().map(|uri| uri.node_id()).collect();
    let take_call_count = || counter.0.swap(0, Ordering::Relaxed);
    let search_blob = async |text| (client.find_blobs(&[hash_text(text)]).await.unwrap().len(), take_call_count());

    connect_client(&cluster).await.upload_bytes(hash_text("stored"), "stored".into()).await.unwrap();
    assert_eq!(search_blob("stored").await, (1, 1));
    // Any shard can have a blob that its home lacks.
    assert_eq!(search_blob("absent").await, (0, 8));
    for text in &texts {
        let is_at_home = Key::Blob(hash_text(text)).find_home(&shard_ids) == Some(shard_ids[0]);
        assert_eq!([search_blob(text).await, search_blob(text).await], [(1, if is_at_home { 1 } else { 8 }), (1, 1)]);
        assert_eq!(
            (client.read_record(hash_text(text)).await.unwrap().unwrap(), take_call_count()),
            ("record".into(), 8)
        );
    }
    let absent_digests = Vec::from_iter((0..1000).map(|index| hash_text(&format!("absent {index}"))));
    assert_eq!((client.find_blobs(&absent_digests).await.unwrap().len(), take_call_count()), (0, 16));
    assert_eq!((client.read_record(hash_text("key")).await.unwrap(), take_call_count()), (None, 8));
    for copy_count in [3, 8] {
        client.write_record(hash_text("key"), "record".into()).await.unwrap();
        assert_eq!(take_call_count(), 8 + copy_count);
    }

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
