use std::{path::Path, time::Duration};

use tercet::{ByteStream, Node};
use tercet_check::NodeName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};

use super::{
    scheduler::Scheduler,
    store::Store,
    worker::{Assignment, Worker},
    *,
};

/// Passes its assignments to the test and never answers, as a paused worker does.
struct StalledWorker(mpsc::UnboundedSender<Assignment>);

impl Worker for StalledWorker {
    async fn run(&self, assignment: Assignment) -> Result<Digest, GridError> {
        assert!(self.0.send(assignment).is_ok());
        std::future::pending().await
    }
}

async fn start_node(directory: &Path, identity: u32) -> (NodeName, Node, History) {
    let (name, node) = (NodeName { identity, incarnation: 0 }, Node::bind("127.0.0.1:0").await.unwrap());
    let history = History::create(directory, name, &node).unwrap();
    (name, node, history)
}

fn create_stream(text: &'static str) -> ByteStream {
    ByteStream::from_reader(text.as_bytes())
}

#[tokio::test]
async fn store_keeps_complete_artifacts_only() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).await.unwrap();
    let digest = store.write_artifact(create_stream("complete")).await.unwrap();
    let (mut writer, truncated) = ByteStream::pipe();
    let write_part = async move { writer.write_all(b"part").await.unwrap() };
    assert!(tokio::join!(store.write_artifact(truncated), write_part).0.is_err());
    std::fs::write(directory.path().join("upload-interrupted"), "part").unwrap();

    let reopened_store = Store::open(directory.path()).await.unwrap();
    let mut text = String::new();
    reopened_store.read_artifact(digest).await.unwrap().read_to_string(&mut text).await.unwrap();
    assert_eq!((text.as_str(), digest), ("complete", blake3::hash(b"complete")));
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn worker_cannot_write_to_an_input_or_after_reassignment() {
    let directory = tempfile::tempdir().unwrap();
    let (shard_name, shard_node, shard_history) = start_node(directory.path(), 0).await;
    let (_, scheduler_node, scheduler_history) = start_node(directory.path(), 1).await;
    let (worker_name, worker_node, worker_history) = start_node(directory.path(), 2).await;
    let disk_shard = DiskShard::open(&directory.path().join("store"), shard_history).await.unwrap();
    let shard_uri = shard_node.publish("shard", &ShardRef::new(&shard_node, disk_shard)).unwrap();
    let shard = scheduler_history.connect_shard(shard_name, &shard_uri).await.unwrap();
    drop(shard.reserve("source".to_owned()));
    let digest = shard.put("source".to_owned(), create_stream("ab")).await.unwrap().unwrap();

    let (sender, mut assignments) = mpsc::unbounded_channel();
    let mut workers = Vec::new();
    for (name, worker) in [
        ("stalled", WorkerRef::new(&worker_node, StalledWorker(sender))),
        ("working", WorkerRef::new(&worker_node, ConcatenatingWorker { history: worker_history.clone() })),
    ] {
        workers
            .push((worker_name, scheduler_node.connect(&worker_node.publish(name, &worker).unwrap()).await.unwrap()));
    }
    let scheduler = RoundRobinScheduler::new(vec![shard], workers).unwrap();
    let job = Job {
        inputs: vec![Artifact { shard_index: 0, digest }; 2],
        output_shard_index: 0,
        output_name: "output".to_owned(),
        build_time: Duration::ZERO,
        timeout: Duration::from_secs(2),
    };
    let misuse_input = async {
        let Assignment { mut inputs, output, .. } = assignments.recv().await.unwrap();
        let input = worker_history.receive_gift(inputs.remove(0).0);
        let error = input.put("source".to_owned(), create_stream("forged")).await.unwrap_err();
        assert!(error.to_string().contains("grant"), "{error}");
        worker_history.receive_gift(output)
    };
    let (build, stale_output) = tokio::join!(scheduler.build(job), misuse_input);

    let build = build.unwrap();
    assert_eq!((build.output, build.attempt_count), (blake3::hash(b"abab"), 2));
    let error = stale_output.put("output".to_owned(), create_stream("stale")).await.unwrap_err();
    assert!(error.to_string().contains("revoked"), "{error}");
}
