//! Inspects and damages the shards of a [`Fixture`].

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use futures_util::future::join_all;
use rustix::process::Signal;
use tercet::{Node, ReplicaSet, Uri};
use tercet_build::{
    Authority, BlobCopy, Client, Digest, ShardMap, ShardSet,
    cluster::{Cluster, list_uri_files},
    role::load_uris,
    shard::ShardRef,
};
use tokio::sync::watch;

use crate::fixture::*;

impl Fixture {
    /// Starts shards that copy the files of another after it has been down for 1 s.
    pub async fn start_shards_with_early_repair(shard_count: u16) -> Self {
        Self::start_commands(shard_count, tempfile::tempdir().unwrap(), add_repair_delay).await
    }

    /// Returns the indices of the shards that have the file of the blob `digest`.
    pub fn list_blob_holders(&self, digest: Digest) -> Vec<usize> {
        (0..self.cluster.shards.len())
            .filter(|&index| locate_shard_blob(self.directory.path(), index, digest).exists())
            .collect()
    }

    /// Returns the indices of the candidates of `digest`.
    pub fn list_candidates(&self, digest: Digest) -> Vec<usize> {
        let (uris, ids) = (load_shard_uris(&self.cluster), self.client.shard_map().list_candidates(digest));
        ids.into_iter().map(|id| uris.iter().position(|uri| uri.node_id() == id).unwrap()).collect()
    }

    /// Returns texts that start with `prefix`, and whose candidates satisfy `is_selected`.
    pub fn select_texts(&self, prefix: &str, is_selected: fn(&[usize]) -> bool) -> impl Iterator<Item = String> {
        let texts = (0..).map(move |index| format!("{prefix} {index}"));
        texts.filter(move |text| is_selected(&self.list_candidates(hash_text(text))))
    }

    /// Kills the shard at `index`, and returns once its process has ended.
    pub async fn kill_shard(&self, index: usize) {
        let pid = fs::read_to_string(self.directory.path().join(format!("shard-{index}/node.pid"))).unwrap();
        self.cluster.shards[index].send_signal(Signal::KILL).unwrap();
        wait_until(|| fs::read_dir(format!("/proc/{}/task", pid.trim())).map_or(0, Iterator::count) <= 1).await;
    }

    /// Runs `tercet-build abandon` for the shards at `indices`.
    pub async fn abandon_shards(&self, indices: &[usize]) {
        let uris = load_shard_uris(&self.cluster);
        let mut command = create_command("abandon");
        command.args(indices.iter().map(|&index| uris[index].node_id().to_string()));
        let output = command.arg("--shards").args(list_uri_files(&self.cluster.shards)).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    pub async fn take_over_shard(&mut self, index: usize) {
        self.cluster.shards[index].take_over(env!("CARGO_BIN_EXE_tercet-build").as_ref()).await.unwrap();
    }

    /// Returns hard links to the data of the shard at `index`. Like a disk's snapshot, they leave no sign when restored.
    pub fn create_snapshot(&self, index: usize) -> tempfile::TempDir {
        let snapshot = tempfile::tempdir_in(self.directory.path()).unwrap();
        link_data_files(&self.directory.path().join(format!("shard-{index}")), snapshot.path());
        snapshot
    }

    /// Replaces the blobs, records and map of the stopped shard at `index` with those of `snapshot`, or with none.
    pub fn replace_data(&self, index: usize, snapshot: Option<&Path>) {
        let directory = self.directory.path().join(format!("shard-{index}"));
        list_data_files(&directory).for_each(|path| fs::remove_file(path).unwrap());
        snapshot.inspect(|snapshot| link_data_files(snapshot, &directory));
    }
}

pub fn add_repair_delay(role: &str) -> tokio::process::Command {
    let mut command = create_command(role);
    command.args((role == "shard").then_some("--repair-delay=1s"));
    command
}

fn list_data_files(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = directory.read_dir().unwrap().map(Result::unwrap);
    let is_data = |name: &str| name.starts_with("sha256-") || name == "node.map";
    entries.filter(move |entry| is_data(entry.file_name().to_str().unwrap())).map(|entry| entry.path())
}

fn link_data_files(source: &Path, destination: &Path) {
    // A running shard can replace a file meanwhile, and the directory can list it twice.
    list_data_files(source).for_each(|path| _ = fs::hard_link(&path, destination.join(path.file_name().unwrap())));
}

pub fn locate_shard_blob(directory: &Path, shard_index: usize, digest: Digest) -> PathBuf {
    directory.join(format!("shard-{shard_index}/sha256-{}", hex::encode(digest.hash)))
}

pub fn load_shard_uris(cluster: &Cluster) -> Vec<Uri> {
    load_uris(&list_uri_files(&cluster.shards)).unwrap()
}

pub async fn connect_shards(cluster: &Cluster) -> Vec<ShardRef> {
    connect_to_uris(&load_shard_uris(cluster)).await
}

pub async fn connect_to_uris(uris: &[Uri]) -> Vec<ShardRef> {
    let node = Node::builder().start().await.unwrap();
    join_all(uris.iter().map(async |uri| node.connect(uri).await.unwrap())).await
}

/// Returns a client, and the sender of its list, which starts with every shard.
pub async fn connect_with_list(cluster: &Cluster) -> (Client, watch::Sender<Vec<Uri>>) {
    let (node, (sender, list)) = (Node::builder().start().await.unwrap(), watch::channel(load_shard_uris(cluster)));
    let schedulers = ReplicaSet::new(&node, load_uris(&list_uri_files(&cluster.schedulers)).unwrap());
    (Client::from_members(ShardSet::connect(&node, list).await, schedulers), sender)
}

/// Waits until the shards of `uris` are the active ones, have one map, and have caught up.
pub async fn wait_for_repair(uris: &[Uri]) {
    let node = Node::builder().start().await.unwrap();
    let read_state = async |uri| {
        let shard: ShardRef = node.connect(uri).await.ok()?;
        let map = shard.exchange_map(ShardMap::default()).await.ok()?.ok()?;
        let digests = Vec::from_iter((0..50).map(|index| hash_text(&format!("never stored {index}"))));
        let copies = shard.look_up_blobs(map.version(), digests).await.ok()?.ok()?;
        let is_repaired = copies.iter().all(|copy| *copy == BlobCopy::Absent(Authority::Candidate))
            && (uris.len() < 3 || map.list_holders().count() == uris.len())
            && map.active_ids().len() == uris.len();
        is_repaired.then(|| map.version())
    };
    let poll_shards = async {
        loop {
            let versions = join_all(uris.iter().map(&read_state)).await;
            if versions.iter().all(|version| version.is_some() && *version == versions[0]) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_shards).await.expect("the shards catch up within 60 s");
}
