use std::{
    fs,
    net::Ipv4Addr,
    ops::Range,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use futures_util::future::try_join_all;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tempfile::TempDir;
use tercet::{Node, Uri};
use tercet_build::{
    Client, Digest, Entry, EntryKind, HashFunction, Job, JobPath, JobResult, ShardSet,
    cluster::{Cluster, ClusterSize, Process, list_uri_files},
    role::{load_uris, watch_members},
    scheduler::{LeastLoadScheduler, SchedulerRef},
};
use tokio::process::Command;

use crate::shards::{load_shard_uris, wait_for_repair};

/// One shard, two workers, one scheduler and a client.
pub struct Fixture {
    pub client: Client,
    pub cluster: Cluster,
    pub directory: TempDir,
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_shards(1).await
    }

    pub async fn start_shards(shard_count: u16) -> Self {
        Self::start_shards_in(shard_count, tempfile::tempdir().unwrap()).await
    }

    pub async fn start_in(directory: TempDir) -> Self {
        Self::start_shards_in(1, directory).await
    }

    pub async fn start_shards_in(shard_count: u16, directory: TempDir) -> Self {
        Self::start_commands(shard_count, directory, create_command).await
    }

    /// Starts nodes that ignore SIGXFSZ, so that a write beyond `Resource::Fsize` fails as on a full disk.
    pub async fn start_shards_with_size_limits(shard_count: u16) -> Self {
        Self::start_commands(shard_count, tempfile::tempdir().unwrap(), create_command_without_size_signal).await
    }

    pub async fn start_commands(shard_count: u16, directory: TempDir, create_command: fn(&str) -> Command) -> Self {
        let [shard_count, worker_count, scheduler_count] = [shard_count, 2, 1].map(|count| count.try_into().unwrap());
        let size = ClusterSize { shard_count, worker_count, scheduler_count };
        let listen_option = format!("--listen={}:0", allocate_loopback_ip());
        let add_listen_option = |role: &str| {
            let mut command = create_command(role);
            command.arg(&listen_option);
            command
        };
        let cluster = Cluster::start(directory.path(), size, add_listen_option).await.unwrap();
        wait_for_repair(&load_shard_uris(&cluster)).await;
        Self { client: connect_client(&cluster).await, cluster, directory }
    }
}

/// Returns an address that no other test uses, so that no other test's node takes the port of one that is down.
pub fn allocate_loopback_ip() -> Ipv4Addr {
    static NEXT_INDEX: AtomicU32 = AtomicU32::new(1);
    let offset = (std::process::id() % 4096) << 9 | NEXT_INDEX.fetch_add(1, Ordering::Relaxed);
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 32, 0, 0).to_bits() + offset)
}

pub fn create_command(role: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tercet-build"));
    command.arg(role).env("RUST_LOG", "error");
    command
}

pub fn create_command_without_size_signal(role: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#, env!("CARGO_BIN_EXE_tercet-build"), role]);
    command.env("RUST_LOG", "off");
    command
}

pub async fn connect_client(cluster: &Cluster) -> Client {
    connect_node(&Node::builder().start().await.unwrap(), cluster).await
}

pub async fn connect_node(node: &Node, cluster: &Cluster) -> Client {
    let [shards, schedulers] =
        [&cluster.shards, &cluster.schedulers].map(|role| load_uris(&list_uri_files(role)).unwrap());
    Client::connect(node, &shards, &schedulers).await.unwrap()
}

pub async fn connect_shard_set(node: &Node, uris: Vec<Uri>) -> ShardSet {
    ShardSet::connect(node, tokio::sync::watch::channel(uris).1).await
}

/// Runs `job` once on each worker. A scheduler of all workers would choose one twice while it does not reach the other.
pub async fn execute_on_each_worker(cluster: &Cluster, job: &Job) -> Vec<JobResult> {
    let node = Node::bind("127.0.0.1:0").await.unwrap();
    let shards = connect_shard_set(&node, load_shard_uris(cluster)).await;
    let calls = (0..).zip(list_uri_files(&cluster.workers)).map(|(job_id, uri_file)| {
        let scheduler = LeastLoadScheduler::new(shards.clone(), watch_members(&node, vec![uri_file]).unwrap());
        SchedulerRef::new(&node, scheduler).execute(u64::MAX - job_id, job.clone()).timeout(job.timeout)
    });
    try_join_all(calls).await.unwrap().into_iter().map(|execution| execution.unwrap().result).collect()
}

pub async fn restart_process(process: &mut Process, signal: Signal) {
    process.send_signal(signal).unwrap();
    process.restart().await.unwrap();
}

/// Limits `resource` for the running node in `directory`, and for the processes that it starts.
pub fn limit_node(directory: &Path, resource: Resource, limit: u64) {
    let pid = Pid::from_raw(fs::read_to_string(directory.join("node.pid")).unwrap().trim().parse().unwrap());
    prlimit(pid, resource, Rlimit { current: Some(limit), maximum: Some(limit) }).unwrap();
}

/// Some containers and distributions forbid them.
pub fn has_user_namespaces() -> bool {
    let status = std::process::Command::new("unshare").args(["--map-root-user", "--mount", "true"]).status();
    status.is_ok_and(|status| status.success())
}

pub fn hash_text(text: &str) -> Digest {
    Digest::hash_bytes(HashFunction::Sha256, text.as_bytes())
}

pub fn create_job(script: &str, inputs: Vec<Entry>, output_paths: &[&str]) -> Job {
    Job {
        arguments: vec!["sh".into(), "-ec".into(), script.into()],
        environment: vec![("PATH".into(), std::env::var("PATH").unwrap())],
        working_directory: JobPath::default(),
        inputs,
        output_paths: output_paths.iter().map(|&path| JobPath::new(path).unwrap()).collect(),
        hash_function: HashFunction::Sha256,
        timeout: Duration::from_mins(5),
    }
}

pub fn create_entry(path: &str, kind: EntryKind) -> Entry {
    Entry { path: JobPath::new(path).unwrap(), kind }
}

pub async fn upload_input(client: &Client, path: &str, text: &'static str) -> Entry {
    let blob = client.upload_bytes(hash_text(text), text.into()).await.unwrap();
    create_entry(path, EntryKind::File { blob, is_executable: text.starts_with("#!") })
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_condition).await.expect("the condition holds within 60 s");
}

/// A job that logs each of its starts, and prints `done` once the test lets it.
pub struct BlockedJob {
    pub job: Job,
    directory: TempDir,
}

impl BlockedJob {
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("blocked"), "").unwrap();
        let script = r#"echo $$ $PWD >> "$0/starts"; while [ -e "$0/blocked" ]; do sleep 0.02; done; printf done"#;
        let mut job = create_job(script, Vec::new(), &[]);
        job.arguments.push(directory.path().display().to_string());
        Self { job, directory }
    }

    /// Returns the `/proc` entry and the working directory of each start.
    pub fn list_starts(&self) -> Vec<(PathBuf, PathBuf)> {
        let log = fs::read_to_string(self.directory.path().join("starts")).unwrap_or_default();
        let starts = log.lines().filter_map(|line| line.split_once(' '));
        starts.map(|(pid, directory)| (Path::new("/proc").join(pid), directory.into())).collect()
    }

    pub async fn wait_for_start(&self) -> (PathBuf, PathBuf) {
        wait_until(|| !self.list_starts().is_empty()).await;
        self.list_starts().remove(0)
    }

    pub fn unblock(&self) {
        fs::remove_file(self.directory.path().join("blocked")).unwrap();
    }
}

/// Returns the file of the record of `key` on a shard of the cluster in `directory`.
pub fn locate_shard_record(directory: &Path, shard_index: usize, key: Digest) -> PathBuf {
    directory.join(format!("shard-{shard_index}/sha256-{}.{}.record", hex::encode(key.hash), key.size))
}

/// The files of one record on several shards. Like a snapshot of their disks, it preserves the inodes.
pub struct RecordSnapshot(Vec<PathBuf>);

impl RecordSnapshot {
    pub fn create(directory: &Path, shard_indices: Range<usize>, key: Digest) -> Self {
        let paths = Vec::from_iter(shard_indices.map(|index| locate_shard_record(directory, index, key)));
        for path in paths.iter().filter(|path| path.exists()) {
            fs::hard_link(path, path.with_file_name("snapshot")).unwrap();
        }
        Self(paths)
    }

    pub fn restore_files(self) {
        for path in self.0 {
            fs::rename(path.with_file_name("snapshot"), &path).or_else(|_| fs::remove_file(path)).unwrap();
        }
    }
}
