use std::time::Duration;

use tercet::{Bytes, CallError, Node, ReferenceError, RejectReason, Remote, ReplicaSet};
use tercet_build::{
    BuildError, Entry, EntryKind, Job, JobPath, JobResult,
    cluster::list_uri_files,
    role::load_uris,
    scheduler::{LeastLoadScheduler, SchedulerRef},
    shard::ShardRef,
    worker::{Assignment, Worker, WorkerRef},
};
use tokio::sync::mpsc;

use crate::fixture::*;

#[tokio::test]
async fn job_reads_and_writes_files_links_and_directories() {
    let Fixture { client, .. } = &Fixture::start().await;
    let script =
        "#!/bin/sh\nmkdir -p ../out/tree; cat link > ../out/tree/copy; ln -s tree ../out/link; echo $0 >&2; exit 3";
    let inputs = vec![
        upload_input(client, "source/tool", script).await,
        upload_input(client, "data/input", "content").await,
        create_entry("source/link", EntryKind::Symlink { target: "../data/../data/input".into() }),
    ];
    let expected_outputs = [
        create_entry("out/tree", EntryKind::Directory),
        create_entry("out/tree/copy", inputs[1].kind.clone()),
        create_entry("out/link", EntryKind::Symlink { target: "tree".into() }),
    ];
    let job = Job {
        arguments: vec!["./tool".into()],
        working_directory: JobPath::new("source").unwrap(),
        ..create_job("", inputs, &["out/tree", "out/absent", "out/link"])
    };
    let result = client.execute_job(&job).await.unwrap().result;
    assert_eq!((result.exit_code, result.stdout.digest), (3, hash_text("")));
    assert_eq!(result.outputs, expected_outputs);
    assert_eq!(client.download_bytes(result.stderr.digest).await.unwrap(), "./tool\n");
}

#[tokio::test]
async fn invalid_jobs_are_refused() {
    let Fixture { client, .. } = &Fixture::start().await;
    let create_link = |target: &str| create_entry("link", EntryKind::Symlink { target: target.into() });
    for (job, expected_text) in [
        (create_job("true", vec![create_link("")], &[]), "the target \"\""),
        (create_job("true", vec![create_link("..")], &[]), "leave the job's directory"),
        (create_job("true", vec![create_link("a"), upload_input(client, "link/b", "b").await], &[]), "cannot create"),
        (create_job("rmdir out; ln -s .. out", Vec::new(), &["out/stdout"]), "leaves the job's directory"),
        (create_job("mkfifo pipe", Vec::new(), &["pipe"]), "not a file"),
        (Job { arguments: vec!["./absent".into()], ..create_job("", Vec::new(), &[]) }, "cannot start"),
    ] {
        let error = client.execute_job(&job).await.unwrap_err();
        assert!(matches!(&error, BuildError::InvalidArgument(text) if text.contains(expected_text)), "{error:?}");
    }
}

#[tokio::test]
async fn command_is_killed_at_its_timeout_and_keeps_its_log() {
    let Fixture { client, .. } = &Fixture::start().await;
    let job = Job { timeout: Duration::from_secs(2), ..create_job("printf log; sleep 600", Vec::new(), &[]) };
    let result = client.execute_job(&job).await.unwrap().result;
    assert!(result.has_timed_out && result.exit_code != 0, "{result:?}");
    assert_eq!(client.download_bytes(result.stdout.digest).await.unwrap(), "log");
}

#[tokio::test]
async fn job_with_an_oversized_result_runs_once() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    let (log, path) = (directory.path().join("starts"), vec!["d".repeat(200); 17].join("/"));
    let script = format!("echo start >> {log:?}; mkdir -p out/{path}; cd out/{path}; seq 5000 | xargs touch");
    let error = client.execute_job(&create_job(&script, Vec::new(), &["out"])).await.unwrap_err();
    assert!(matches!(error, BuildError::InvalidArgument(_)), "{error:?}");
    assert_eq!(std::fs::read_to_string(log).unwrap(), "start\n");
}

#[tokio::test]
async fn job_directory_with_read_only_content_is_removed() {
    let Fixture { client, .. } = &Fixture::start().await;
    let job =
        create_job("mkdir -p out/a b/c; touch out/a/file; chmod 555 out/a out; chmod 0 b; pwd", Vec::new(), &["out"]);
    let stdout = client.download_bytes(client.execute_job(&job).await.unwrap().result.stdout.digest).await.unwrap();
    let job_directory = std::path::Path::new(str::from_utf8(&stdout).unwrap().trim()).parent().unwrap();
    wait_until(|| !job_directory.exists()).await;
}

/// Passes its assignments to the test, and never answers.
struct StalledWorker(mpsc::UnboundedSender<Assignment>);

impl Worker for StalledWorker {
    async fn run(&self, assignment: Assignment) -> Result<JobResult, BuildError> {
        assert!(self.0.send(assignment).is_ok());
        std::future::pending().await
    }
}

#[tokio::test]
async fn worker_cannot_write_to_an_input_or_after_its_attempt_has_ended() {
    let Fixture { client, cluster, .. } = &Fixture::start().await;
    let (worker_node, scheduler_node) = tokio::try_join!(Node::bind("127.0.0.1:0"), Node::bind("127.0.0.1:0")).unwrap();
    let (sender, mut assignments) = mpsc::unbounded_channel();
    let worker_uri = worker_node.publish("worker", &WorkerRef::new(&worker_node, StalledWorker(sender))).unwrap();
    let shard_uris = load_uris(&list_uri_files(&cluster.shards)).unwrap();
    let scheduler = LeastLoadScheduler::new(
        connect_shard_set(&scheduler_node, shard_uris).await,
        ReplicaSet::new(&scheduler_node, [worker_uri]),
    );
    let job = create_job("true", vec![upload_input(client, "input", "content").await], &[]);
    let call = SchedulerRef::new(&scheduler_node, scheduler).execute(1, job);

    let Assignment { mut inputs, output, giver, .. } = assignments.recv().await.unwrap();
    let (input, output) = (inputs.remove(0).1.accept(), output.accept());
    let error = input.put(hash_text("new"), Bytes::from("new").into()).await.unwrap_err();
    assert!(matches!(error, CallError::NotExecuted(RejectReason::NotGranted { .. })), "{error:?}");
    output.put(hash_text("new"), Bytes::from("new").into()).await.unwrap().unwrap();

    call.cancel();
    assert_eq!(output.closed().await, ReferenceError::Revoked);
    assert!(matches!(giver.give_output().await.unwrap(), Err(BuildError::Cancelled)));
}

#[tokio::test]
async fn output_can_be_behind_an_input_link() {
    let Fixture { client, .. } = &Fixture::start().await;
    let link = create_entry("link", EntryKind::Symlink { target: "target".into() });
    let job = create_job(
        "printf a > target/new/out",
        vec![link, create_entry("target", EntryKind::Directory)],
        &["link/new/out"],
    );
    let outputs = client.execute_job(&job).await.unwrap().result.outputs;
    assert_eq!(outputs[0].blob().unwrap().digest, hash_text("a"));
}

#[tokio::test]
async fn shard_keeps_a_small_result_but_not_one_beyond_its_bound() {
    let Fixture { client, cluster, .. } = &Fixture::start().await;
    let mut result = client.execute_job(&create_job("true", Vec::new(), &[])).await.unwrap().result;
    let node = Node::builder().start().await.unwrap();
    let shard: ShardRef = node.connect(&load_uris(&list_uri_files(&cluster.shards)).unwrap()[0]).await.unwrap();
    // An entry is far larger in memory than in a message, so one result can exceed the bound.
    result.outputs = vec![create_entry("a", EntryKind::Directory); (33 << 20) / size_of::<Entry>()];
    shard.open_output(1).await.unwrap().commit(result.clone()).timeout(Duration::from_mins(5)).await.unwrap();
    // The release of the output can still be on its way. The result would otherwise be kept for 60 s.
    let wait_for_release = async { while shard.has_worker(1).await.unwrap().unwrap() {} };
    tokio::time::timeout(Duration::from_secs(30), wait_for_release).await.unwrap();
    shard.open_output(2).await.unwrap().commit(JobResult { outputs: Vec::new(), ..result }).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(shard.has_worker(2).await.unwrap().unwrap());
}

#[tokio::test]
async fn list_of_inputs_can_exceed_the_message_limit() {
    let Fixture { client, .. } = &Fixture::start().await;
    let directory = vec!["d".repeat(200); 17].join("/");
    let create_directory = |index| create_entry(&format!("{directory}/{index}"), EntryKind::Directory);
    let mut inputs = Vec::from_iter((0..5000).map(create_directory));
    inputs.push(upload_input(client, "input", "content").await);
    let job = create_job(&format!("cat input; ls {directory} | wc -l"), inputs, &[]);
    assert_eq!(client.execute_job(&job).await.unwrap().result.stdout.digest, hash_text("content5000\n"));
}
