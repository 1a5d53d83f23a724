//! Large inputs and outputs are transferred with `tercet-blob`.

use std::{
    collections::{HashMap, HashSet},
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use futures_util::future::try_join_all;
use rustix::process::Signal;
use tercet::{AdministrationRef, Bytes, Node};
use tercet_blob::{BlobConfig, Blobs, Storage};
use tercet_build::{
    BuildError, Client, Digest, Entry, EntryKind, HashFunction,
    cluster::{Cluster, ClusterSize, Process, list_uri_files},
    role::load_uris,
    shard::ShardRef,
};

use crate::fixture::*;

const LENGTH: usize = 4 << 20;

fn create_content(length: usize) -> (Digest, Bytes) {
    let mut content = vec![0; length];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    (Digest::hash_bytes(HashFunction::Sha256, &content), content.into())
}

async fn upload_large_input(client: &Client, length: usize) -> (Entry, Digest) {
    let (digest, content) = create_content(length);
    let blob = client.upload_bytes(digest, content).await.unwrap();
    (create_entry("input", EntryKind::File { blob, is_executable: false }), digest)
}

fn locate_blob(fixture: &Fixture, digest: Digest) -> PathBuf {
    fixture.directory.path().join(format!("shard-0/sha256-{}", hex::encode(digest.hash)))
}

async fn count_sent_bytes(processes: &[Process]) -> u64 {
    let node = Node::builder().start().await.unwrap();
    let files = Vec::from_iter(list_uri_files(processes).iter().map(|file| file.with_file_name("administration.uri")));
    let uris = load_uris(&files).unwrap();
    let calls = uris.iter().map(async |uri| node.connect::<AdministrationRef>(uri).await.unwrap().statistics().await);
    try_join_all(calls).await.unwrap().iter().map(|statistics| statistics.counters.bytes_sent).sum()
}

/// Runs a job with one input of `length` bytes on every worker at once, and returns the copies that the shards send.
async fn count_sent_copies(worker_count: u16, length: usize) -> f64 {
    let [shard_count, worker_count, scheduler_count] = [3, worker_count, 1].map(|count| count.try_into().unwrap());
    let (directory, size) = (tempfile::tempdir().unwrap(), ClusterSize { shard_count, worker_count, scheduler_count });
    let cluster = Cluster::start(directory.path(), size, create_command).await.unwrap();
    let (input, digest) = upload_large_input(&connect_client(&cluster).await, length).await;
    let (sent_bytes, start) = (count_sent_bytes(&cluster.shards).await, std::time::Instant::now());
    for result in execute_on_each_worker(&cluster, &create_job("sha256sum < input", vec![input], &[])).await {
        assert_eq!(result.stdout.digest, hash_text(&format!("{}  -\n", hex::encode(digest.hash))));
    }
    let copy_count = (count_sent_bytes(&cluster.shards).await - sent_bytes) as f64 / length as f64;
    println!("the shards sent {copy_count:.2} copies, and the jobs took {:?}", start.elapsed());
    copy_count
}

#[tokio::test]
async fn workers_serve_an_input_to_one_another() {
    let copy_count = count_sent_copies(8, 2 * LENGTH).await;
    assert!(copy_count <= 4.0, "{copy_count}");
}

#[tokio::test]
#[ignore = "needs a release build, and 26 GB in TMPDIR"]
async fn fifty_workers_take_at_most_three_copies_from_the_shards() {
    let copy_count = count_sent_copies(50, 500_000_000).await;
    assert!(copy_count <= 3.0, "{copy_count}");
}

#[tokio::test]
async fn worker_reuses_an_input_unless_a_command_has_modified_it() {
    let Fixture { client, cluster, .. } = &Fixture::start().await;
    let (input, digest) = upload_large_input(client, LENGTH).await;
    let run_script = async |script| {
        let job = create_job(script, vec![input.clone()], &[]);
        for result in execute_on_each_worker(cluster, &job).await {
            assert_eq!(result.stdout.digest, hash_text(&format!("{}  -\n", hex::encode(digest.hash))));
        }
        count_sent_bytes(&cluster.shards).await + count_sent_bytes(&cluster.workers).await
    };
    for script in ["sha256sum < input; echo >> input", "sha256sum < input; printf x 1<> input"] {
        run_script(script).await;
    }
    let sent_bytes = run_script("sha256sum < input").await;
    assert!(run_script("sha256sum < input").await - sent_bytes < LENGTH as u64 / 8);
}

#[tokio::test]
async fn worker_does_not_accept_the_ranges_that_a_command_has_modified_on_another() {
    let Fixture { client, cluster, directory } = &Fixture::start().await;
    let (input, digest) = upload_large_input(client, LENGTH).await;
    let mut blocked = BlockedJob::new();
    blocked.job.arguments[2].insert_str(0, "dd if=/dev/zero of=input bs=1M seek=1 count=2 conv=notrunc status=none; ");
    blocked.job.inputs.push(input.clone());
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), async {
        blocked.wait_for_start().await;
        let log = directory.path().join("hashes");
        execute_on_each_worker(cluster, &create_job(&format!("sha256sum < input >> {log:?}"), vec![input], &[])).await;
        assert_eq!(fs::read_to_string(log).unwrap(), format!("{}  -\n", hex::encode(digest.hash)).repeat(2));
        blocked.unblock();
    });
    assert_eq!((execution.unwrap().result.exit_code, blocked.list_starts().len()), (0, 1));
}

#[tokio::test]
async fn file_of_a_finished_job_is_moved_to_the_next_with_its_own_mode() {
    let Fixture { client, cluster, directory } = &Fixture::start().await;
    let (mut input, _) = upload_large_input(client, LENGTH).await;
    let log = directory.path().join("inodes");
    let script = format!("stat -c %i input >> {log:?}; stat -c '%A %h' input | cut -c 1-4,11-; chmod 0 input");
    let has_kept_file = |index| {
        let mut files = directory.path().join(format!("worker-{index}/tercet-jobs")).read_dir().unwrap().flatten();
        files.any(|file| file.path().is_file())
    };
    for (is_executable, expected_output) in [(true, "-rwx 1\n"), (false, "-rw- 1\n")] {
        input.kind = EntryKind::File { blob: input.blob().unwrap(), is_executable };
        for result in execute_on_each_worker(cluster, &create_job(&script, vec![input.clone()], &[])).await {
            assert_eq!(result.stdout.digest, hash_text(expected_output));
        }
        wait_until(|| has_kept_file(0) && has_kept_file(1)).await;
    }
    assert_eq!(HashSet::<_>::from_iter(fs::read_to_string(log).unwrap().lines()).len(), 2);
}

#[tokio::test]
async fn corrupt_input_is_missing_until_it_is_produced_again() {
    let run_case = async |restarts_shard| {
        let mut fixture = Fixture::start().await;
        let producer = create_job("seq 500000 > input", Vec::new(), &["input"]);
        let inputs = fixture.client.execute_job(&producer).await.unwrap().result.outputs;
        let path = locate_blob(&fixture, inputs[0].blob().unwrap().digest);
        // The shard has verified the file by now, and does so again only after a restart.
        fs::File::options().write(true).open(&path).unwrap().write_all_at(b"x", 2_000_000).unwrap();
        if restarts_shard {
            restart_process(&mut fixture.cluster.shards[0], Signal::KILL).await;
        }
        let consumer = create_job("seq 500000 | cmp - input", inputs, &[]);
        let result = fixture.client.execute_job(&consumer).await;
        assert!(matches!(result, Err(BuildError::Missing(_))) && !path.exists(), "{result:?}");
        fixture.client.execute_job(&producer).await.unwrap();
        assert_eq!(fixture.client.execute_job(&consumer).await.unwrap().result.exit_code, 0);
    };
    tokio::join!(run_case(false), run_case(true));
}

#[tokio::test]
async fn shard_refuses_a_source_with_another_digest() {
    let (fixture, node) = (Fixture::start().await, Node::builder().start().await.unwrap());
    let shard: ShardRef = node.connect(&load_uris(&list_uri_files(&fixture.cluster.shards)).unwrap()[0]).await.unwrap();
    let (digest, content) = create_content(LENGTH);
    let sources = [vec![0; LENGTH].into(), content.slice(..LENGTH - 1), [&content[..], b"x"].concat().into()];
    for content in sources {
        let source = Blobs::new(&node, BlobConfig::default()).host_bytes(content).await.unwrap();
        let result = shard.pull(digest, source).await.unwrap();
        assert!(matches!(result, Err(BuildError::InvalidArgument(_))), "{result:?}");
    }
    assert!(fixture.client.find_blobs(&[digest]).await.unwrap().is_empty());
}

/// Content in whose seventh eighth reads wait while `is_blocked` is set.
struct BlockingStorage {
    content: Bytes,
    is_blocked: AtomicBool,
}

impl Storage for BlockingStorage {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        while self.is_blocked.load(Ordering::Relaxed) && offset as usize * 8 / self.content.len() == 6 {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        buffer.copy_from_slice(&self.content[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

#[tokio::test]
async fn shared_blob_is_restored_after_its_shard_is_killed() {
    let (mut fixture, node) = (Fixture::start().await, Node::builder().start().await.unwrap());
    let shard: ShardRef = node.connect(&load_uris(&list_uri_files(&fixture.cluster.shards)).unwrap()[0]).await.unwrap();
    let (_, digest) = upload_large_input(&fixture.client, LENGTH).await;
    let blob = shard.share(digest).await.unwrap().unwrap();
    restart_process(&mut fixture.cluster.shards[0], Signal::KILL).await;
    let content = Blobs::new(&node, BlobConfig::default()).fetch(&blob).to_bytes().await.unwrap();
    assert_eq!(Digest::hash_bytes(HashFunction::Sha256, &content), digest);
}

#[tokio::test]
async fn upload_continues_after_its_shard_is_killed() {
    let (mut fixture, node) = (Fixture::start().await, Node::builder().start().await.unwrap());
    let shard: ShardRef = node.connect(&load_uris(&list_uri_files(&fixture.cluster.shards)).unwrap()[0]).await.unwrap();
    let ((digest, content), blobs) = (create_content(8 * LENGTH), Blobs::new(&node, BlobConfig::default()));
    let storage = Arc::new(BlockingStorage { content, is_blocked: false.into() });
    let source = blobs.host_storage(storage.clone(), digest.size).await.unwrap();
    storage.is_blocked.store(true, Ordering::Relaxed);
    let interrupted_call = shard.pull(digest, source.clone());
    let count_stored_bytes = || {
        let name = format!("shard-0/.tercet-partial-{}", rustix::process::geteuid().as_raw());
        let files = fixture.directory.path().join(name).read_dir().into_iter().flatten().flatten();
        files.flat_map(|file| file.metadata()).map(|file| 512 * file.blocks()).sum::<u64>()
    };
    wait_until(|| count_stored_bytes() >= digest.size / 8).await;
    restart_process(&mut fixture.cluster.shards[0], Signal::KILL).await;
    interrupted_call.await.unwrap_err();
    storage.is_blocked.store(false, Ordering::Relaxed);
    let sent_bytes = node.statistics().counters.bytes_sent;
    shard.pull(digest, source).await.unwrap().unwrap();
    assert!(node.statistics().counters.bytes_sent - sent_bytes < digest.size * 15 / 16);
    assert_eq!(fixture.client.download_bytes(digest).await.unwrap(), storage.content);
}

#[tokio::test]
async fn pull_does_not_displace_another_whose_hash_has_the_same_prefix() {
    let (fixture, node) = (Fixture::start().await, Node::builder().start().await.unwrap());
    let shard: ShardRef = node.connect(&load_uris(&list_uri_files(&fixture.cluster.shards)).unwrap()[0]).await.unwrap();
    let (mut hasher, mut suffixes, (_, prefix)) = (blake3::Hasher::new(), HashMap::new(), create_content(LENGTH));
    hasher.update(&prefix);
    let find_collision = |suffix: [u8; 4]| {
        let hash = hasher.clone().update(&suffix).finalize();
        Some([suffix, suffixes.insert(hash.as_bytes()[..3].to_vec(), suffix)?])
    };
    let pair = (0..).map(u32::to_le_bytes).find_map(find_collision).unwrap();
    let [content, other_content] = pair.map(|suffix| Bytes::from([&prefix[..], &suffix].concat()));
    let [digest, other_digest] = [&content, &other_content].map(|data| Digest::hash_bytes(HashFunction::Blake3, data));
    let blobs = Blobs::new(&node, BlobConfig::default());
    let storage = Arc::new(BlockingStorage { content, is_blocked: false.into() });
    let source = blobs.host_storage(storage.clone(), digest.size).await.unwrap();
    let other_source = blobs.host_bytes(other_content).await.unwrap();
    storage.is_blocked.store(true, Ordering::Relaxed);
    let blocked_call = shard.pull(digest, source);
    wait_until(|| node.statistics().counters.bytes_sent >= digest.size / 8).await;
    let other_result = shard.pull(other_digest, other_source).await;
    storage.is_blocked.store(false, Ordering::Relaxed);
    for result in [blocked_call.await, other_result] {
        result.unwrap().unwrap();
    }
}

#[tokio::test]
async fn identical_outputs_are_uploaded_once() {
    let Fixture { client, cluster, .. } = &Fixture::start().await;
    let script = format!("mkdir output; for name in $(seq 8); do head -c {LENGTH} /dev/zero > output/$name; done");
    let result = client.execute_job(&create_job(&script, Vec::new(), &["output"])).await.unwrap().result;
    assert_eq!(result.outputs.iter().filter_map(Entry::blob).filter(|blob| blob.shard.is_some()).count(), 8);
    let copy_count = count_sent_bytes(&cluster.workers).await / LENGTH as u64;
    assert!(copy_count < 4, "{copy_count}");
}

#[tokio::test]
#[should_panic(expected = "the shard cannot share the blob")]
async fn shard_without_a_temporary_directory_shares_a_blob_above_one_gibibyte() {
    let remove_temporary_directory = |role: &str| {
        let mut command = create_command(role);
        command.envs((role == "shard").then_some(("TMPDIR", "/proc/absent")));
        command
    };
    let fixture = Fixture::start_commands(1, tempfile::tempdir().unwrap(), remove_temporary_directory).await;
    let (mut hasher, chunk) = (blake3::Hasher::new(), vec![0; 1 << 20]);
    (0..1100).for_each(|_| _ = hasher.update(&chunk));
    let digest = Digest { function: HashFunction::Blake3, hash: hasher.finalize().into(), size: hasher.count() };
    let path = fixture.directory.path().join("shard-0").join(hex::encode(digest.hash));
    fs::File::create(path).unwrap().set_len(digest.size).unwrap();
    let shard = crate::shards::connect_shards(&fixture.cluster).await.remove(0);
    let result = shard.share(digest).await.unwrap();
    assert!(!matches!(result, Err(BuildError::Missing(_))), "an intact blob is reported as missing");
    result.expect("the shard cannot share the blob");
}
