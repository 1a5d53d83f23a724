//! A command starts only on inputs that nothing can still write.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use tercet::{ByteStream, Bytes, Call, Context, Node, ReplicaSet};
use tercet_build::{
    Blob, BuildError, Digest, EntryKind, JobId, MapVersion, ShardMap,
    cluster::list_uri_files,
    role::load_uris,
    scheduler::{Execution, LeastLoadScheduler, SchedulerRef},
    shard::{DiskShard, OutputRef, Shard},
};
use tokio::{
    io::AsyncWriteExt,
    sync::{mpsc, oneshot},
};

use crate::fixture::*;

type DownloadReply = oneshot::Sender<Result<ByteStream, BuildError>>;

/// The methods of a shard that one job needs.
#[tercet::interface(concurrent)]
trait InputShard {
    async fn get(&self, digest: Digest, offset: u64) -> Result<ByteStream, BuildError>;
    async fn open_output(&self, context: Context, job_id: JobId) -> OutputRef;
    async fn check_map(&self, version: MapVersion) -> Result<usize, BuildError>;
    async fn exchange_map(&self, map: ShardMap) -> Result<ShardMap, BuildError>;
}

/// Lets the test answer each `get`.
struct MockShard(mpsc::UnboundedSender<(Digest, DownloadReply)>, DiskShard);

impl InputShard for MockShard {
    async fn get(&self, digest: Digest, _: u64) -> Result<ByteStream, BuildError> {
        let (sender, receiver) = oneshot::channel();
        assert!(self.0.send((digest, sender)).is_ok());
        receiver.await.unwrap_or_else(|_| Err(BuildError::Unavailable("the download fails".into())))
    }

    async fn open_output(&self, context: Context, job_id: JobId) -> OutputRef {
        self.1.open_output(context, job_id).await
    }

    async fn check_map(&self, version: MapVersion) -> Result<usize, BuildError> {
        self.1.check_map(version, None).await
    }

    async fn exchange_map(&self, map: ShardMap) -> Result<ShardMap, BuildError> {
        self.1.exchange_map(map).await
    }
}

/// A job on the first worker, whose inputs come from a [`MockShard`].
struct MockJob {
    execution: Call<Result<Execution, BuildError>>,
    downloads: mpsc::UnboundedReceiver<(Digest, DownloadReply)>,
    _nodes: [Node; 2],
}

impl MockJob {
    async fn start(fixture: &Fixture, script: &str, inputs: &[(&str, &str)]) -> Self {
        let (shard_node, node) = tokio::try_join!(Node::bind("127.0.0.1:0"), Node::bind("127.0.0.1:0")).unwrap();
        let (sender, downloads) = mpsc::unbounded_channel();
        let shard = MockShard(
            sender,
            DiskShard::open(&shard_node, &fixture.directory.path().join("mock"), Default::default()).unwrap(),
        );
        let shard_uri = shard_node.publish("shard", &InputShardRef::new(&shard_node, shard)).unwrap();
        let workers = ReplicaSet::new(&node, load_uris(&list_uri_files(&fixture.cluster.workers[..1])).unwrap());
        let scheduler = LeastLoadScheduler::new(connect_shard_set(&node, vec![shard_uri]).await, workers);
        let create_input = |&(path, text)| {
            let blob = Blob { digest: hash_text(text), shard: Some(shard_node.id()) };
            create_entry(path, EntryKind::File { blob, is_executable: true })
        };
        let job = create_job(script, inputs.iter().map(create_input).collect(), &[]);
        let execution = SchedulerRef::new(&node, scheduler).execute(1, job).timeout(Duration::from_mins(5));
        Self { execution, downloads, _nodes: [shard_node, node] }
    }
}

fn locate_input(fixture: &Fixture, name: &str) -> PathBuf {
    let mut job_directories = fixture.directory.path().join("worker-0/tercet-jobs").read_dir().unwrap();
    job_directories.next().unwrap().unwrap().path().join("root").join(name).canonicalize().unwrap()
}

#[tokio::test]
async fn worker_holds_no_descriptor_of_an_input_while_its_download_waits() {
    let (fixture, text) = (Fixture::start().await, "x".repeat(3 << 20));
    let mut job = MockJob::start(&fixture, "test $(wc -c < tool) = 3145728", &[("tool", &text)]).await;
    let (mut writer, data) = ByteStream::pipe();
    assert!(job.downloads.recv().await.unwrap().1.send(Ok(data)).is_ok());
    writer.write_all(&text.as_bytes()[..2 << 20]).await.unwrap();
    writer.flush().await.unwrap();

    let path = locate_input(&fixture, "tool");
    let pid = fs::read_to_string(fixture.directory.path().join("worker-0/node.pid")).unwrap();
    let is_open = || {
        let mut descriptors = Path::new("/proc").join(pid.trim()).join("fd").read_dir().unwrap().flatten();
        descriptors.any(|entry| entry.path().read_link().is_ok_and(|target| target == path))
    };
    wait_until(|| path.metadata().unwrap().len() == 2 << 20 && !is_open()).await;
    writer.write_all(&text.as_bytes()[2 << 20..]).await.unwrap();
    writer.shutdown().await.unwrap();
    assert_eq!(job.execution.await.unwrap().unwrap().result.exit_code, 0);
}

#[tokio::test]
async fn download_is_not_repeated_while_a_write_of_the_failed_attempt_is_pending() {
    let fixture = Fixture::start().await;
    let mut job = MockJob::start(&fixture, "test $(cat a) = a", &[("a", "a"), ("b", "b")]).await;
    let mut downloads = [job.downloads.recv().await.unwrap(), job.downloads.recv().await.unwrap()];
    downloads.sort_by_key(|(digest, _)| *digest != hash_text("a"));
    let [(_, failing_reply), (_, stalled_reply)] = downloads;

    // Like a stalled disk, a FIFO blocks the worker's `open`.
    let path = locate_input(&fixture, "b");
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
    assert!(stalled_reply.send(Ok(Bytes::from("b").into())).is_ok());
    tokio::time::sleep(Duration::from_millis(200)).await;
    drop(failing_reply);
    assert!(tokio::time::timeout(Duration::from_secs(1), job.downloads.recv()).await.is_err());

    assert_eq!(tokio::fs::read(&path).await.unwrap(), b"b");
    let (digest, reply) = job.downloads.recv().await.unwrap();
    assert!(digest == hash_text("a") && reply.send(Ok(Bytes::from("a").into())).is_ok());
    assert_eq!(job.execution.await.unwrap().unwrap().result.exit_code, 0);
}
