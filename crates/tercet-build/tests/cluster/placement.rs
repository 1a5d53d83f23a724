//! A search asks few shards, and still finds every file.

use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering},
};

use rustix::process::{Resource, Signal};
use tercet::{Bytes, CallInfo, Interceptor, Node};
use tercet_build::{BlobCopy, BuildError, Client, Digest, Key, cluster::Cluster};

use crate::{fixture::*, shards::*};

/// Counts the calls that a node makes for files, unlike those for the shard map.
#[derive(Default)]
struct SearchCounter(AtomicUsize);

impl Interceptor for &'static SearchCounter {
    fn before_call(&self, info: &mut CallInfo) -> Result<(), String> {
        self.0.fetch_add((!info.method().ends_with("_map")).into(), Ordering::Relaxed);
        Ok(())
    }
}

/// A client whose calls are counted.
struct CountedClient {
    client: Client,
    counter: &'static SearchCounter,
}

impl CountedClient {
    async fn connect(cluster: &Cluster) -> Self {
        let counter: &'static SearchCounter = Box::leak(Box::default());
        let node = Node::builder().interceptor(counter).start().await.unwrap();
        Self { client: connect_node(&node, cluster).await, counter }
    }

    fn take_call_count(&self) -> usize {
        self.counter.0.swap(0, Ordering::Relaxed)
    }

    /// Returns the number of blobs found, and of calls.
    async fn search_blob(&self, digest: Digest) -> (usize, usize) {
        self.take_call_count();
        (self.client.find_blobs(&[digest]).await.unwrap().len(), self.take_call_count())
    }
}

#[tokio::test]
async fn search_asks_only_the_candidates_and_finds_misplaced_files() {
    let (directory, texts) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..20).map(|index| index.to_string())));
    fs::create_dir(directory.path().join("shard-0")).unwrap();
    for text in &texts {
        fs::write(locate_shard_record(directory.path(), 0, hash_text(text)), "record").unwrap();
        fs::write(locate_shard_blob(directory.path(), 0, hash_text(text)), text).unwrap();
    }
    let fixture = Fixture::start_shards_in(20, directory).await;
    let counted = CountedClient::connect(&fixture.cluster).await;
    let client = &counted.client;

    fixture.client.upload_bytes(hash_text("stored"), "stored".into()).await.unwrap();
    assert_eq!(counted.search_blob(hash_text("stored")).await, (1, 1));
    assert_eq!(counted.search_blob(hash_text("absent")).await, (0, 3));
    for digest in texts.iter().map(|text| hash_text(text)) {
        assert!(matches!(counted.search_blob(digest).await, (1, ..=3)));
        assert_eq!(counted.search_blob(digest).await, (1, 1));
        assert_eq!(client.read_record(digest).await.unwrap().unwrap(), "record");
        assert_eq!(counted.take_call_count(), 3);
    }
    let absent_digests = Vec::from_iter((0..1000).map(|index| hash_text(&format!("absent {index}"))));
    assert_eq!((client.find_blobs(&absent_digests).await.unwrap().len(), counted.take_call_count()), (0, 2 * 20));
    let key = hash_text("key");
    assert_eq!((client.read_record(key).await.unwrap(), counted.take_call_count()), (None, 3));
    for (content, expected_count) in [("first", 3), ("first", 3), ("second", 16)] {
        client.write_record(key, content.into()).await.unwrap();
        let has_copy = |&index: &usize| locate_shard_record(fixture.directory.path(), index, key).exists();
        assert_eq!((0..20).filter(has_copy).count(), expected_count);
    }

    let input = upload_input(client, "input", "content").await;
    let job = create_job("cat input input; echo error >&2", vec![input.clone()], &[]);
    let result = client.execute_job(&job).await.unwrap().result;
    for blob in [input.blob().unwrap(), result.stdout, result.stderr] {
        assert_eq!(blob.shard, Key::Blob(blob.digest).find_home(client.shard_map().active_ids()));
        assert_eq!(fixture.list_blob_holders(blob.digest).len(), 2);
    }
}

#[tokio::test]
async fn output_that_a_worker_stores_elsewhere_is_copied_to_two_candidates() {
    let (fixture, mut blocked) = (Fixture::start_shards(8).await, BlockedJob::new());
    // Without a scheduler, all outputs go to one shard.
    blocked.job.arguments[2] += "; mkdir out; for index in $(seq 40); do printf $index > out/$index; done";
    blocked.job.output_paths = create_job("", Vec::new(), &["out"]).output_paths;
    let (execution, ()) = tokio::join!(fixture.client.execute_job(&blocked.job), async {
        blocked.wait_for_start().await;
        fixture.cluster.schedulers[0].send_signal(Signal::KILL).unwrap();
        blocked.unblock();
    });
    execution.unwrap();
    for digest in (1..=40).map(|index| hash_text(&index.to_string())) {
        let holders = fixture.list_blob_holders(digest);
        assert_eq!(fixture.list_candidates(digest).iter().filter(|index| holders.contains(index)).count(), 2);
    }
}

#[tokio::test]
async fn uploads_avoid_a_shard_whose_disk_fails() {
    let fixture = Fixture::start_shards(3).await;
    let failed_id = load_shard_uris(&fixture.cluster)[0].node_id();
    fs::remove_dir_all(fixture.directory.path().join("shard-0")).unwrap();
    for text in (0..20).map(|index| index.to_string()) {
        let blob = fixture.client.upload_bytes(hash_text(&text), text.into()).await.unwrap();
        assert_ne!(blob.shard, Some(failed_id));
        assert_eq!(fixture.list_blob_holders(blob.digest), [1, 2]);
    }
}

#[tokio::test]
async fn files_go_beyond_candidates_whose_disks_refuse_them() {
    let fixture = &Fixture::start_shards_with_size_limits(8).await;
    let (client, padding) = (&fixture.client, "x".repeat(3000));
    let directory = fixture.directory.path();
    (2..8).for_each(|index| limit_node(&directory.join(format!("shard-{index}")), Resource::Fsize, 2000));
    let texts =
        Vec::from_iter(fixture.select_texts(&padding, |candidates| candidates.iter().all(|&index| index >= 2)).take(4));
    client.upload_bytes(hash_text(&texts[0]), texts[0].clone().into()).await.unwrap();
    client.upload_stream(hash_text(&texts[1]), Bytes::from(texts[1].clone()).into()).await.unwrap();
    client.execute_job(&create_job(&format!("printf '{}'", texts[2]), Vec::new(), &[])).await.unwrap();
    client.write_record(hash_text(&texts[3]), padding.clone().into()).await.unwrap();
    let (reader, digests) = (connect_client(&fixture.cluster).await, [0, 1, 2].map(|index| hash_text(&texts[index])));
    reader.confirm_blobs(&digests).await.unwrap();
    assert_eq!(digests.map(|digest| fixture.list_blob_holders(digest)), [[0, 1]; 3]);
    assert_eq!(reader.read_record(hash_text(&texts[3])).await.unwrap().unwrap(), padding);
}

#[tokio::test]
async fn blob_that_only_one_shard_can_store_is_neither_confirmed_nor_found() {
    let fixture = Fixture::start_shards_with_size_limits(3).await;
    (1..3)
        .for_each(|index| limit_node(&fixture.directory.path().join(format!("shard-{index}")), Resource::Fsize, 4096));
    let (text, shards) = ("x".repeat(5000), connect_shards(&fixture.cluster).await);
    let (digest, version) = (hash_text(&text), fixture.client.shard_map().version());
    assert!(matches!(shards[0].put(digest, Bytes::from(text).into()).await.unwrap(), Err(BuildError::Io(_))));
    let copies = shards[0].look_up_blobs(version, vec![digest]).await.unwrap().unwrap();
    assert_eq!(copies, [BlobCopy::Unconfirmed]);
}

#[tokio::test]
async fn upload_tries_a_shard_that_has_refused_a_larger_one() {
    let fixture @ Fixture { cluster, directory, .. } = &Fixture::start_shards_with_size_limits(8).await;
    let counted = CountedClient::connect(cluster).await;
    for (index, limit) in [5000; 2].into_iter().chain([2000; 6]).enumerate() {
        limit_node(&directory.path().join(format!("shard-{index}")), Resource::Fsize, limit);
    }
    let [large_text, text] = [9000, 3000].map(|size| {
        fixture.select_texts(&"x".repeat(size), |candidates| candidates.iter().all(|&index| index >= 2)).next().unwrap()
    });
    tokio::select! {
        result = counted.client.upload_bytes(hash_text(&large_text), large_text.into()) => panic!("{result:?}"),
        () = wait_until(|| counted.counter.0.load(Ordering::Relaxed) > 8) => {}
    }
    counted.take_call_count();
    counted.client.upload_bytes(hash_text(&text), text.into()).await.unwrap();
    // A shard that is briefly suspect can add some calls.
    assert!(counted.take_call_count() <= 16);
}
