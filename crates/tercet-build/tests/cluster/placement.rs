//! A search asks few shards, and still finds every file.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use futures_util::{FutureExt, TryFutureExt, future::join_all, stream};
use rustix::process::{Resource, Signal};
use tercet::{ByteStream, Bytes, CallInfo, Interceptor, Node, NodeBuilder, NodeId, ReplicaSet, Uri};
use tercet_build::{
    Client, Digest, Key,
    cluster::{Cluster, list_uri_files},
    role::load_uris,
    shard::ShardRef,
};
use tokio::io::AsyncWriteExt;

use crate::fixture::*;

/// Another list can get a new shard 2 s later, and its client can rely on the previous reading for 2 s more.
const JOIN_DELAY: Duration = Duration::from_secs(4);

/// Counts the calls that a node makes for single keys, unlike those for each shard process and list.
#[derive(Default)]
struct SearchCounter(AtomicUsize);

impl Interceptor for &'static SearchCounter {
    fn before_call(&self, info: &mut CallInfo) -> Result<(), String> {
        let is_counted = !["subscribe", "read_fingerprints"].contains(&info.method());
        self.0.fetch_add(is_counted.into(), Ordering::Relaxed);
        Ok(())
    }
}

/// A client whose calls are counted, and whose list can change.
struct CountedClient {
    client: Client,
    counter: &'static SearchCounter,
    shards: ReplicaSet<ShardRef>,
}

impl CountedClient {
    async fn connect(cluster: &Cluster, shard_uris: &[Uri]) -> Self {
        Self::connect_with(Node::builder(), cluster, shard_uris).await.0
    }

    async fn connect_with(builder: NodeBuilder, cluster: &Cluster, shard_uris: &[Uri]) -> (Self, Node) {
        let counter: &'static SearchCounter = Box::leak(Box::default());
        let node = builder.interceptor(counter).start().await.unwrap();
        let shards = ReplicaSet::new(&node, shard_uris.to_vec());
        let schedulers = ReplicaSet::new(&node, load_uris(&list_uri_files(&cluster.schedulers)).unwrap());
        (Self { client: Client::from_members(shards.clone(), schedulers).await, counter, shards }, node)
    }

    async fn replace_list(&self, shard_uris: &[Uri]) {
        self.shards.follow_uris(stream::iter([shard_uris.to_vec()]));
        wait_until(|| self.shards.list_ids().len() == shard_uris.len()).await;
    }

    fn take_call_count(&self) -> usize {
        self.counter.0.swap(0, Ordering::Relaxed)
    }

    /// Returns the number of blobs found, and of calls.
    async fn search_blob(&self, digest: Digest) -> (usize, usize) {
        self.take_call_count();
        (self.client.find_blobs(&[digest]).await.unwrap().len(), self.take_call_count())
    }

    /// Waits until the client has the inventory of each of at least 8 shards.
    async fn wait_for_inventories(&self) {
        let poll_searches = async {
            let (shard_ids, mut digests) =
                (self.shards.list_ids(), (0..).map(|index| hash_text(&format!("absent {index}"))));
            // Each search shows the inventories of the shards that are no candidates.
            let mut remaining_ids = shard_ids.clone();
            while let Some(&id) = remaining_ids.first() {
                let is_candidate = |id, digest| count_preferred_shards(&shard_ids, id, digest) < 3;
                let digest = digests.find(|&digest| !is_candidate(id, digest)).unwrap();
                while self.search_blob(digest).await != (0, 3) {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                remaining_ids.retain(|&id| is_candidate(id, digest));
            }
        };
        tokio::time::timeout(Duration::from_secs(60), poll_searches).await.expect("a miss asks only the candidates");
    }
}

fn load_shard_uris(cluster: &Cluster) -> Vec<Uri> {
    load_uris(&list_uri_files(&cluster.shards)).unwrap()
}

/// Returns the number of `shard_uris` that rendezvous hashing prefers to the one at `index` for `text`.
fn compute_rank(shard_uris: &[Uri], index: usize, text: &str) -> usize {
    let shard_ids = Vec::from_iter(shard_uris.iter().map(Uri::node_id));
    count_preferred_shards(&shard_ids, shard_ids[index], hash_text(text))
}

fn count_preferred_shards(shard_ids: &[NodeId], id: NodeId, digest: Digest) -> usize {
    shard_ids.iter().filter(|&&other_id| Key::Blob(digest).find_home(&[id, other_id]) != Some(id)).count()
}

/// Returns texts that start with `prefix`, for which the rank of the first of `shard_uris` satisfies `is_selected`.
fn select_texts(shard_uris: &[Uri], prefix: &str, is_selected: fn(usize) -> bool) -> impl Iterator<Item = String> {
    let texts = (0..).map(move |index| format!("{prefix} {index}"));
    texts.filter(move |text| is_selected(compute_rank(shard_uris, 0, text)))
}

async fn store_text(client: &Client, text: &str) {
    client.upload_bytes(hash_text(text), text.to_owned().into()).await.unwrap();
    client.write_record(hash_text(text), "record".into()).await.unwrap();
}

#[tokio::test]
async fn search_asks_only_the_candidates_and_finds_misplaced_files() {
    let (directory, texts) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..20).map(|index| index.to_string())));
    let shard_directory = directory.path().join("shard-0");
    fs::create_dir(&shard_directory).unwrap();
    for text in &texts {
        let name = format!("sha256-{}", hex::encode(hash_text(text).hash));
        fs::write(shard_directory.join(format!("{name}.{}.record", text.len())), "record").unwrap();
        fs::write(shard_directory.join(name), text).unwrap();
    }
    let fixture = Fixture::start_shards_in(20, directory).await;
    let uris = load_shard_uris(&fixture.cluster);
    let counted = CountedClient::connect(&fixture.cluster, &uris).await;
    let client = &counted.client;
    counted.wait_for_inventories().await;

    fixture.client.upload_bytes(hash_text("stored"), "stored".into()).await.unwrap();
    assert_eq!(counted.search_blob(hash_text("stored")).await, (1, 1));
    assert_eq!(counted.search_blob(hash_text("absent")).await, (0, 3));
    for text in &texts {
        let (digest, rank) = (hash_text(text), compute_rank(&uris, 0, text));
        let holder_count = if rank < 3 { 3 } else { 4 };
        assert_eq!(counted.search_blob(digest).await, (1, if rank == 0 { 1 } else { holder_count }));
        assert_eq!(counted.search_blob(digest).await, (1, 1));
        assert_eq!(client.read_record(digest).await.unwrap().unwrap(), "record");
        assert_eq!(counted.take_call_count(), holder_count);
    }
    let absent_digests = Vec::from_iter((0..1000).map(|index| hash_text(&format!("absent {index}"))));
    assert_eq!((client.find_blobs(&absent_digests).await.unwrap().len(), counted.take_call_count()), (0, 2 * 20));
    assert_eq!((client.read_record(hash_text("key")).await.unwrap(), counted.take_call_count()), (None, 3));
    for (content, copy_count) in [("first", 3), ("first", 3), ("second", 16)] {
        client.write_record(hash_text("key"), content.into()).await.unwrap();
        assert_eq!(counted.take_call_count(), 3 + copy_count);
    }

    let shard_ids: Vec<NodeId> = uris.iter().map(|uri| uri.node_id()).collect();
    let input = upload_input(client, "input", "content").await;
    let job = create_job("cat input input; echo error >&2", vec![input.clone()], &[]);
    let result = client.execute_job(&job).await.unwrap().result;
    for blob in [input.blob().unwrap(), result.stdout, result.stderr] {
        assert_eq!(blob.shard, Key::Blob(blob.digest).find_home(&shard_ids));
    }
}

#[tokio::test]
async fn file_is_found_as_soon_as_a_client_with_another_list_has_stored_it() {
    let Fixture { cluster, .. } = &Fixture::start_shards(8).await;
    let (uris, writer) = (load_shard_uris(cluster), connect_to_shards(cluster, 0..1).await);
    let reader = CountedClient::connect(cluster, &uris).await;
    reader.wait_for_inventories().await;
    for (index, text) in select_texts(&uris, "text", |rank| rank >= 3).take(20).enumerate() {
        let digest = hash_text(&text);
        if index % 2 == 0 {
            writer.upload_bytes(digest, text.into()).await.unwrap();
            assert_eq!(reader.search_blob(digest).await.0, 1);
        } else {
            writer.write_record(digest, "record".into()).await.unwrap();
            assert_eq!(reader.client.read_record(digest).await.unwrap().unwrap(), "record");
        }
    }
}

#[tokio::test]
async fn files_are_found_after_shards_join_and_after_a_restore() {
    let Fixture { cluster, directory, .. } = &mut Fixture::start_shards(8).await;
    let (uris, writer) = (load_shard_uris(cluster), connect_to_shards(cluster, 0..1).await);
    let texts = Vec::from_iter(select_texts(&uris, "text", |rank| rank >= 3).take(3));
    let reader = CountedClient::connect(cluster, &uris[..2]).await;
    join_all(texts[..2].iter().map(|text| store_text(&writer, text))).await;
    reader.replace_list(&uris).await;
    assert_eq!(reader.search_blob(hash_text(&texts[0])).await.0, 1);
    reader.wait_for_inventories().await;
    assert_eq!(reader.search_blob(hash_text(&texts[1])).await.0, 1);

    let handle = reader.shards.get_handle(uris[0].node_id()).unwrap();
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    wait_until(|| handle.current().is_none()).await;
    let name = format!("shard-0/sha256-{}", hex::encode(hash_text(&texts[2]).hash));
    fs::write(directory.path().join(name), &texts[2]).unwrap();
    cluster.shards[0].restart().await.unwrap();
    wait_until(|| handle.current().is_some()).await;
    assert_eq!(reader.search_blob(hash_text(&texts[2])).await.0, 1);
}

#[tokio::test]
async fn shard_that_is_down_fails_searches_for_its_files_but_not_jobs_or_uploads() {
    let Fixture { cluster, .. } = &Fixture::start_shards(8).await;
    let (uris, writer) = (load_shard_uris(cluster), connect_to_shards(cluster, 0..1).await);
    let stored_texts =
        [|rank| rank == 0, |rank| rank >= 3].map(|rule| select_texts(&uris, "old", rule).next().unwrap());
    join_all(stored_texts.iter().map(|text| store_text(&writer, text))).await;
    let earlier_client = CountedClient::connect(cluster, &uris).await;
    earlier_client.wait_for_inventories().await;
    cluster.shards[0].send_signal(Signal::KILL).unwrap();

    let client = &earlier_client.client;
    let read_stored_text = async |text: &String| {
        let digests = [hash_text(text)];
        let (blobs, record) = tokio::join!(client.find_blobs(&digests), client.read_record(digests[0]));
        assert!(blobs.is_err_and(|error| error.is_transient()) && record.is_err_and(|error| error.is_transient()));
    };
    let use_other_keys = async {
        for text in select_texts(&uris, "new", |rank| rank >= 3).take(10) {
            let blob = client.upload_bytes(hash_text(&text), text.into()).await.unwrap();
            assert_eq!(client.confirm_blobs(&[blob.digest]).await.unwrap(), [blob]);
        }
        for text in select_texts(&uris, "new", |rank| rank == 0).take(3) {
            let job = create_job(&format!("printf '{text}'"), Vec::new(), &[]);
            let digest = client.execute_job(&job).await.unwrap().result.stdout.digest;
            assert_eq!(client.download_bytes(digest).await.unwrap(), text);
        }
    };
    tokio::join!(join_all(stored_texts.iter().map(&read_stored_text)), use_other_keys);
}

#[tokio::test]
async fn shard_that_is_down_fails_a_miss_only_while_it_is_listed() {
    let Fixture { cluster, .. } = &Fixture::start_shards(8).await;
    let uris = load_shard_uris(cluster);
    let digest = hash_text(&select_texts(&uris, "absent", |rank| rank >= 3).next().unwrap());
    let reader = CountedClient::connect(cluster, &uris).await;
    reader.wait_for_inventories().await;
    // For the reader, a shard that is paused is like one that only other clients can reach.
    cluster.shards[0].send_signal(Signal::STOP).unwrap();
    reader.replace_list(&uris[1..]).await;
    assert_eq!(reader.search_blob(digest).await.0, 0);
    // The shard's last lease ends meanwhile.
    tokio::time::sleep(Duration::from_secs(3)).await;
    reader.replace_list(&uris).await;
    assert!(reader.client.find_blobs(&[digest]).await.is_err_and(|error| error.is_transient()));
}

#[tokio::test]
async fn output_that_a_worker_stores_elsewhere_is_copied_to_a_candidate() {
    let Fixture { client, cluster, .. } = &Fixture::start_shards(8).await;
    let (uris, mut blocked) = (load_shard_uris(cluster), BlockedJob::new());
    // Without a scheduler, all outputs go to one shard.
    blocked.job.arguments[2] += "; mkdir out; for index in $(seq 40); do printf $index > out/$index; done";
    blocked.job.output_paths = create_job("", Vec::new(), &["out"]).output_paths;
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), async {
        blocked.wait_for_start().await;
        cluster.schedulers[0].send_signal(Signal::KILL).unwrap();
        blocked.unblock();
    });
    let outputs = execution.unwrap().result.outputs;
    for text in (1..=40).map(|index| index.to_string()) {
        let blob = outputs.iter().filter_map(|output| output.blob()).find(|blob| blob.digest == hash_text(&text));
        let index = uris.iter().position(|uri| Some(uri.node_id()) == blob.unwrap().shard).unwrap();
        assert!(compute_rank(&uris, index, &text) < 3);
        assert_eq!(client.download_bytes(hash_text(&text)).await.unwrap(), text);
    }
}

#[tokio::test]
async fn shard_that_returns_to_the_list_gets_no_blob_at_first() {
    let Fixture { cluster, .. } = &Fixture::start_shards(2).await;
    let uris = load_shard_uris(cluster);
    let counted = CountedClient::connect(cluster, &uris).await;
    counted.replace_list(&uris[1..]).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let start = Instant::now();
    counted.replace_list(&uris).await;
    for text in select_texts(&uris, "text", |rank| rank == 0) {
        let blob = counted.client.upload_bytes(hash_text(&text), text.into()).await.unwrap();
        if blob.shard == Some(uris[0].node_id()) {
            break;
        }
    }
    assert!(start.elapsed() >= JOIN_DELAY);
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

#[tokio::test]
#[should_panic(expected = "a shard that is down stops a build of new files")]
async fn new_blob_is_missing_while_one_of_its_candidates_is_down() {
    let Fixture { client, cluster, .. } = &Fixture::start_shards(3).await;
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    let blobs = client.find_blobs(&[hash_text("new")]).await;
    assert!(blobs.is_ok_and(|blobs| blobs.is_empty()), "a shard that is down stops a build of new files");
}

/// A client that can be cut off from the first shard, which others still reach.
struct PartitionedClient {
    reader: CountedClient,
    node: Node,
    shard_id: NodeId,
    is_cut: Arc<AtomicBool>,
}

impl PartitionedClient {
    async fn connect(cluster: &Cluster, shard_uris: &[Uri]) -> Self {
        let (shard_id, is_cut) = (shard_uris[0].node_id(), Arc::new(AtomicBool::new(false)));
        let flag = is_cut.clone();
        let builder = Node::builder().peer_filter(move |peer| peer != shard_id || !flag.load(Ordering::Relaxed));
        let (reader, node) = CountedClient::connect_with(builder, cluster, shard_uris).await;
        reader.wait_for_inventories().await;
        Self { reader, node, shard_id, is_cut }
    }

    fn start_partition(&self) -> &Client {
        self.is_cut.store(true, Ordering::Relaxed);
        self.node.evict(self.shard_id);
        &self.reader.client
    }
}

#[tokio::test]
async fn client_that_is_cut_off_from_a_shard_does_not_deny_what_a_client_with_a_shorter_list_stores_there() {
    let Fixture { cluster, .. } = &Fixture::start_shards(8).await;
    let (uris, writer) = (load_shard_uris(cluster), connect_to_shards(cluster, 0..1).await);
    let partitioned = PartitionedClient::connect(cluster, &uris).await;
    let reader = partitioned.start_partition();
    let check_text = async |text: String| {
        writer.upload_bytes(hash_text(&text), text.clone().into()).await.unwrap();
        let blobs = reader.find_blobs(&[hash_text(&text)]).await;
        assert!(!blobs.is_ok_and(|blobs| blobs.is_empty()), "a confirmed blob is reported as missing");
    };
    join_all(select_texts(&uris, "text", |rank| rank >= 3).take(3).map(&check_text)).await;
}

#[tokio::test]
async fn client_that_is_cut_off_from_the_last_copy_of_a_replacement_does_not_return_the_old_record() {
    let Fixture { client, cluster, directory } = &Fixture::start_shards(8).await;
    let uris = load_shard_uris(cluster);
    let key = hash_text(&select_texts(&uris, "key", |rank| rank >= 3).next().unwrap());
    client.write_record(key, "old".into()).await.unwrap();
    let partitioned = PartitionedClient::connect(cluster, &uris).await;
    let reader = partitioned.start_partition();
    let snapshot = RecordSnapshot::create(directory.path(), 1..8, key);
    client.write_record(key, "new".into()).await.unwrap();
    snapshot.restore_files();
    let record = reader.read_record(key).await;
    assert!(!record.is_ok_and(|record| record == Some("old".into())), "the replaced record has returned");
}

#[tokio::test]
async fn files_go_beyond_candidates_whose_disks_refuse_them() {
    let Fixture { client, cluster, directory } = &Fixture::start_shards_with_size_limits(8).await;
    let uris = load_shard_uris(cluster);
    let reader = CountedClient::connect(cluster, &uris).await;
    reader.wait_for_inventories().await;
    (1..8).for_each(|index| limit_node(&directory.path().join(format!("shard-{index}")), Resource::Fsize, 2000));
    let padding = "x".repeat(3000);
    let texts = Vec::from_iter(select_texts(&uris, &padding, |rank| rank >= 3).take(5));
    client.upload_bytes(hash_text(&texts[0]), texts[0].clone().into()).await.unwrap();
    client.upload_stream(hash_text(&texts[1]), Bytes::from(texts[1].clone()).into()).await.unwrap();
    client.execute_job(&create_job(&format!("printf '{}'", texts[2]), Vec::new(), &[])).await.unwrap();
    client.write_record(hash_text(&texts[3]), padding.clone().into()).await.unwrap();
    reader.client.confirm_blobs(&Vec::from_iter(texts[..3].iter().map(|text| hash_text(text)))).await.unwrap();
    assert_eq!(reader.client.read_record(hash_text(&texts[3])).await.unwrap().unwrap(), padding);

    // A client that can still reach the shard could store this one there too.
    cluster.shards[0].send_signal(Signal::STOP).unwrap();
    wait_until(|| reader.shards.get_handle(uris[0].node_id()).unwrap().current().is_none()).await;
    assert!(reader.client.find_blobs(&[hash_text(&texts[4])]).await.is_err_and(|error| error.is_transient()));
}

#[tokio::test]
async fn client_that_starts_while_a_shard_is_down_does_not_report_its_files_as_missing() {
    let Fixture { client, cluster, directory: _directory } = Fixture::start_shards(8).await;
    drop(client);
    let uris = load_shard_uris(&cluster);
    let earlier_client = CountedClient::connect(&cluster, &uris).await;
    earlier_client.wait_for_inventories().await;
    let text = select_texts(&uris, "text", |rank| rank >= 3).next().unwrap();
    store_text(&connect_to_shards(&cluster, 0..1).await, &text).await;
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    let blobs = connect_client(&cluster).await.find_blobs(&[hash_text(&text)]).await;
    assert!(blobs.is_err_and(|error| error.is_transient()));
}

#[tokio::test]
async fn upload_during_which_shards_join_ends_on_a_candidate() {
    let Fixture { cluster, .. } = &Fixture::start_shards(8).await;
    let (uris, (mut writer, data)) = (load_shard_uris(cluster), ByteStream::pipe());
    let counted = CountedClient::connect(cluster, &uris[..1]).await;
    let text = select_texts(&uris, "text", |rank| rank >= 3).next().unwrap();
    let (blob, ()) = tokio::join!(counted.client.upload_stream(hash_text(&text), data), async {
        // The first call checks the space of the shard that the upload has chosen.
        wait_until(|| counted.take_call_count() > 0).await;
        counted.replace_list(&uris).await;
        writer.write_all(text.as_bytes()).await.unwrap();
        writer.shutdown().await.unwrap();
    });
    assert_ne!(blob.unwrap().shard, Some(uris[0].node_id()));
}

#[tokio::test]
async fn client_that_was_paused_forgets_what_a_dead_shard_held() {
    let Fixture { cluster, .. } = &Fixture::start_shards(8).await;
    let uris = load_shard_uris(cluster);
    let reader = CountedClient::connect(cluster, &uris).await;
    reader.wait_for_inventories().await;
    // Blocking the runtime pauses the client. Meanwhile, shards can leave and return, and the first take any blob.
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    let digest = hash_text(&select_texts(&uris, "text", |rank| rank >= 3).next().unwrap());
    assert!(reader.client.find_blobs(&[digest]).await.is_err_and(|error| error.is_transient()));
}

/// The shard sees the subscription end, but a client whose packets are lost does not.
#[tokio::test]
async fn shard_confirms_no_misplaced_file_during_the_lease_of_a_silent_subscriber() {
    let Fixture { cluster, .. } = &mut Fixture::start_shards(8).await;
    let (uris, writer) = (load_shard_uris(cluster), connect_to_shards(cluster, 0..1).await);
    let node = Node::builder().start().await.unwrap();
    let shard: ShardRef = node.connect(&uris[0]).await.unwrap();
    let texts = select_texts(&uris, "text", |rank| rank >= 3);
    // The writer's own delay after its start would outlast the first lease.
    upload_input(&writer, "input", "content").await;
    for (event, text) in ["silence", "release", "restart"].into_iter().zip(texts) {
        let subscription = shard.subscribe(uris.iter().map(Uri::node_id).collect()).await.unwrap();
        let start = Instant::now();
        let lease_end = start + subscription.read_fingerprints().await.unwrap().unwrap().lease_duration;
        match event {
            "release" => drop(subscription),
            "restart" => restart_process(&mut cluster.shards[0], Signal::KILL).await,
            _ => {}
        }
        writer.upload_bytes(hash_text(&text), text.into()).await.unwrap();
        assert!(Instant::now() >= lease_end, "{event}");
    }
}

/// Until that lease ends, a client that has not noticed the restart does not ask for files that were copied in.
#[tokio::test]
async fn restarted_shard_serves_only_after_the_leases_of_its_previous_process() {
    let Fixture { cluster, .. } = &mut Fixture::start_shards(4).await;
    let (uris, node) = (load_shard_uris(cluster), Node::builder().start().await.unwrap());
    let shard: ShardRef = node.connect(&uris[0]).await.unwrap();
    let subscription = shard.subscribe(uris.iter().map(Uri::node_id).collect()).await.unwrap();
    let lease_end = Instant::now() + subscription.read_fingerprints().await.unwrap().unwrap().lease_duration;
    cluster.shards[0].send_signal(Signal::KILL).unwrap();
    let connect_again = async {
        let other_node = Node::builder().start().await.unwrap();
        while other_node.connect::<ShardRef>(&uris[0]).await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Instant::now()
    };
    let restart = cluster.shards[0].restart().map(|result| result.map(|()| Instant::now()).unwrap());
    let (start_time, connection_time) = tokio::join!(restart, connect_again);
    assert!(start_time >= lease_end && connection_time >= lease_end, "the shard serves during an earlier lease");
}

#[tokio::test]
async fn client_that_starts_confirms_nothing_at_first() {
    let Fixture { client, cluster, .. } = &Fixture::start().await;
    // After this, only the new client can take the shard for a new one.
    store_text(client, "first").await;
    let (start, client) = (Instant::now(), connect_client(cluster).await);
    let job = create_job("echo output", Vec::new(), &[]);
    let writes = [
        client.upload_bytes(hash_text("text"), "text".into()).map_ok(drop).boxed_local(),
        client.write_record(hash_text("key"), "record".into()).boxed_local(),
        client.execute_job(&job).map_ok(drop).boxed_local(),
    ];
    let durations = join_all(writes.map(|write| write.map(|result| result.map(|()| start.elapsed()).unwrap()))).await;
    assert!(durations.iter().all(|&duration| duration >= JOIN_DELAY), "{durations:?}");
}

#[tokio::test]
async fn upload_tries_a_shard_that_has_refused_a_larger_one() {
    let Fixture { cluster, directory, .. } = &Fixture::start_shards_with_size_limits(8).await;
    let uris = load_shard_uris(cluster);
    let counted = CountedClient::connect(cluster, &uris).await;
    for (index, limit) in [5000].into_iter().chain([2000; 7]).enumerate() {
        limit_node(&directory.path().join(format!("shard-{index}")), Resource::Fsize, limit);
    }
    let [large_text, text] =
        [9000, 3000].map(|size| select_texts(&uris, &"x".repeat(size), |rank| rank >= 3).next().unwrap());
    tokio::select! {
        result = counted.client.upload_bytes(hash_text(&large_text), large_text.into()) => panic!("{result:?}"),
        () = wait_until(|| counted.counter.0.load(Ordering::Relaxed) > 8) => {}
    }
    counted.take_call_count();
    counted.client.upload_bytes(hash_text(&text), text.into()).await.unwrap();
    // A shard that is briefly suspect can add some calls.
    assert!(counted.take_call_count() <= 16);
}

#[tokio::test]
async fn restarted_shard_waits_for_leases_only_after_a_list_of_over_three() {
    for (shard_count, expected) in [(3, false), (4, true)] {
        let Fixture { cluster, directory, .. } = &Fixture::start_shards(shard_count).await;
        let (node, uris) = (Node::builder().start().await.unwrap(), load_shard_uris(cluster));
        let shard: ShardRef = node.connect(&uris[0]).await.unwrap();
        let subscription = shard.subscribe(uris.iter().map(Uri::node_id).collect()).await.unwrap();
        subscription.read_fingerprints().await.unwrap().unwrap();
        assert_eq!(directory.path().join("shard-0/node.leases").exists(), expected);
    }
}
