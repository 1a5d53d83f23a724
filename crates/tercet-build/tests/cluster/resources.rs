//! What a command does when its machine lacks a resource is not its result.

use rustix::process::Resource;
use tercet::{Node, ReplicaSet, Uri};
use tercet_build::{
    BuildError, JobResult,
    cluster::list_uri_files,
    role::{load_uris, watch_members},
    scheduler::{LeastLoadScheduler, SchedulerRef},
    worker::{Assignment, Worker, WorkerRef},
};

use crate::fixture::*;

#[tokio::test]
async fn command_that_reports_a_lack_of_resources_runs_on_another_worker() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    for (index, message) in ["sort: No space left on device", "fork: Cannot allocate memory"].iter().enumerate() {
        let marker = directory.path().join(format!("first-{index}"));
        let script = format!(
            "if [ -e {marker:?} ]; then [ $(cat {marker:?}) != ${{PWD%/*/*}} ]; printf correct; \
             else echo ${{PWD%/*/*}} > {marker:?}; echo '{message}' >&2; fi"
        );
        let execution = client.execute_job(&create_job(&script, Vec::new(), &[])).await.unwrap();
        assert_eq!((execution.result.stdout.digest, execution.attempt_count), (hash_text("correct"), Some(2)));
    }
}

/// Reports that its first job has filled an enormous disk, and leaves `members` to `other_uris`.
struct FilledWorker {
    members: ReplicaSet<WorkerRef>,
    other_uris: Vec<Uri>,
}

impl Worker for FilledWorker {
    async fn run(&self, _: Assignment) -> Result<JobResult, BuildError> {
        self.members.follow_uris(futures_util::stream::iter([self.other_uris.clone()]));
        wait_until(|| self.members.list_ids().len() == self.other_uris.len()).await;
        Err(BuildError::Interrupted { cause: "the disk is full".into(), used_bytes: 1 << 60 })
    }
}

#[tokio::test]
async fn job_that_has_filled_a_disk_does_not_start_on_a_smaller_one() {
    let (Fixture { cluster, .. }, blocked) = (&Fixture::start().await, BlockedJob::new());
    let (worker_node, node) = (Node::bind("127.0.0.1:0").await.unwrap(), Node::bind("127.0.0.1:0").await.unwrap());
    let (members, other_uris) = (ReplicaSet::new(&node, []), load_uris(&list_uri_files(&cluster.workers)).unwrap());
    let worker = WorkerRef::new(&worker_node, FilledWorker { members: members.clone(), other_uris });
    members.follow_uris(futures_util::stream::iter([vec![worker_node.publish("worker", &worker).unwrap()]]));
    let shards = watch_members(&node, list_uri_files(&cluster.shards)).unwrap();
    let scheduler = SchedulerRef::new(&node, LeastLoadScheduler::new(shards, members));
    blocked.unblock();
    let result = scheduler.execute(0, blocked.job.clone()).timeout(blocked.job.timeout).await.unwrap();
    assert!(matches!(result, Err(BuildError::InsufficientSpace(_))), "{result:?}");
    assert_eq!(blocked.list_starts(), []);
}

#[tokio::test]
#[should_panic(expected = "the machine's failure became the result")]
async fn command_that_hides_a_lack_of_memory_has_no_result() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    for name in ["worker-0", "worker-1"] {
        limit_node(&directory.path().join(name), Resource::Data, 1 << 30);
    }
    let job = create_job("dd if=/dev/zero bs=1500M count=1 2>/dev/null | wc -c", Vec::new(), &[]);
    let is_wrong =
        client.execute_job(&job).await.is_ok_and(|execution| execution.result.stdout.digest == hash_text("0\n"));
    assert!(!is_wrong, "the machine's failure became the result");
}

#[tokio::test]
async fn job_waits_while_no_worker_can_start_a_process() {
    let directory = tempfile::tempdir().unwrap();
    let (program, Fixture { client, .. }) = (directory.path().join("program"), &Fixture::start().await);
    // Starting a program that is open for writing fails, like one that exceeds a limit of the machine.
    std::fs::copy("/bin/sh", &program).unwrap();
    let writer = std::fs::File::options().append(true).open(&program).unwrap();
    let mut job = create_job("printf done", Vec::new(), &[]);
    job.arguments[0] = program.display().to_string();
    let (execution, ()) = tokio::join!(client.execute_job(&job), async {
        tokio::time::sleep(std::time::Duration::from_secs(15)).await;
        drop(writer);
    });
    assert_eq!(execution.unwrap().result.stdout.digest, hash_text("done"));
}

#[tokio::test]
async fn command_whose_output_fits_no_shard_starts_once() {
    let (Fixture { client, directory, .. }, blocked) = (&Fixture::start().await, BlockedJob::new());
    std::fs::rename(directory.path().join("shard-0"), directory.path().join("removed")).unwrap();
    blocked.unblock();
    let wait_for_second_start = async {
        while blocked.list_starts().len() < 2 {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        result = client.execute_job(&blocked.job) => assert!(matches!(result, Err(BuildError::OutputRefused(_))), "{result:?}"),
        () = wait_for_second_start => panic!("the command has started again"),
    }
}

#[tokio::test]
async fn result_that_a_scheduler_has_discarded_does_not_return_after_its_death() {
    let (Fixture { client, cluster, directory }, mut blocked) = (&Fixture::start().await, BlockedJob::new());
    let fail_once =
        format!("if mkdir {:?} 2>&-; then echo 'memory exhausted' >&2; exit; fi; ", directory.path().join("first"));
    blocked.job.arguments[2].insert_str(0, &fail_once);
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), async {
        blocked.wait_for_start().await;
        cluster.schedulers[0].send_signal(rustix::process::Signal::KILL).unwrap();
        blocked.unblock();
    });
    assert_eq!(execution.unwrap().result.stdout.digest, hash_text("done"));
}

#[tokio::test]
async fn job_that_is_interrupted_three_times_runs_alone() {
    let (Fixture { client, directory, .. }, neighbor) = (&Fixture::start().await, BlockedJob::new());
    let log = directory.path().join("starts");
    let count_starts = || std::fs::read(&log).unwrap_or_default().len();
    let job = create_job(&format!("echo >> {log:?}; [ $(wc -l < {log:?}) = 4 ] || rm ../stdout"), Vec::new(), &[]);
    let run_job = async {
        wait_until(|| neighbor.list_starts().len() == 2).await;
        client.execute_job(&job).await.unwrap()
    };
    let (first, second, ..) =
        tokio::join!(client.execute_job(&neighbor.job), client.execute_job(&neighbor.job), run_job, async {
            wait_until(|| count_starts() >= 3).await;
            tokio::time::sleep(std::time::Duration::from_secs(8)).await;
            assert_eq!(count_starts(), 3);
            neighbor.unblock();
        });
    assert!(first.is_ok() && second.is_ok());
}
