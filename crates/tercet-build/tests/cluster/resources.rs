//! What a command does when its machine lacks a resource is not its result.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use futures_util::{
    FutureExt,
    future::{join_all, try_join_all},
};
use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    process::Resource,
};
use serde::{Deserialize, Serialize};
use tercet::{ByteStream, Context, Node, ReplicaSet, Uri};
use tercet_build::{
    Blob, BuildError, Digest, Job, JobId, JobResult, ShardMap,
    cluster::{Cluster, list_uri_files},
    role::{load_uris, watch_members},
    scheduler::{Execution, LeastLoadScheduler, SchedulerRef},
    worker::{Assignment, Worker, WorkerRef},
};
use tokio::process::Command;

use crate::{fixture::*, shards::load_shard_uris};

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

/// Reports that its first job has filled a disk with `used_bytes`, and leaves `members` to `other_uris`.
struct FilledWorker {
    members: ReplicaSet<WorkerRef>,
    other_uris: Vec<Uri>,
    used_bytes: u64,
}

impl Worker for FilledWorker {
    async fn run(&self, _: Assignment) -> Result<JobResult, BuildError> {
        self.members.follow_uris(futures_util::stream::iter([self.other_uris.clone()]));
        wait_until(|| self.members.list_ids().len() == self.other_uris.len()).await;
        Err(BuildError::Interrupted { cause: "the disk is full".into(), used_bytes: self.used_bytes })
    }
}

/// Runs `job` on the workers of `cluster`, after a first attempt that has used `used_bytes`.
async fn execute_after_interruption(cluster: &Cluster, job: &Job, used_bytes: u64) -> Result<Execution, BuildError> {
    let (worker_node, node) = (Node::bind("127.0.0.1:0").await.unwrap(), Node::bind("127.0.0.1:0").await.unwrap());
    let (members, other_uris) = (ReplicaSet::new(&node, []), load_uris(&list_uri_files(&cluster.workers)).unwrap());
    let worker = WorkerRef::new(&worker_node, FilledWorker { members: members.clone(), other_uris, used_bytes });
    members.follow_uris(futures_util::stream::iter([vec![worker_node.publish("worker", &worker).unwrap()]]));
    let shards = connect_shard_set(&node, load_shard_uris(cluster)).await;
    let scheduler = SchedulerRef::new(&node, LeastLoadScheduler::new(shards, members));
    scheduler.execute(0, job.clone()).timeout(job.timeout).await.unwrap()
}

#[tokio::test]
async fn job_that_has_filled_a_disk_does_not_start_on_a_smaller_one() {
    let (Fixture { cluster, .. }, blocked) = (&Fixture::start().await, BlockedJob::new());
    blocked.unblock();
    let result = execute_after_interruption(cluster, &blocked.job, 1 << 60).await;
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
async fn command_that_hides_a_lack_of_descriptors_reports_a_lack_of_resources() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    for name in ["worker-0", "worker-1"] {
        limit_node(&directory.path().join(name), Resource::Nofile, 200);
    }
    let job = create_job("echo a > in; paste $(yes in | head -n 300) 2>/dev/null | wc -c", Vec::new(), &[]);
    let result = client.execute_job(&job).await.unwrap().result;
    assert!(result.has_resource_failure || result.stdout.digest == hash_text("600\n"), "the result can be cached");
}

#[tokio::test]
async fn command_has_the_same_limits_on_every_worker() {
    const SCRIPT: &str = r#"ulimit -Sn 900; ulimit -Ss 4000; exec "$@""#;
    let Fixture { client, .. } =
        &Fixture::start_commands(1, tempfile::tempdir().unwrap(), |role| wrap_worker(role, SCRIPT)).await;
    let job = create_job("ulimit -Sn; ulimit -Hn; ulimit -Ss; ulimit -Hs", Vec::new(), &[]);
    let result = client.execute_job(&job).await.unwrap().result;
    let has_fixed_limits = result.stdout.digest == hash_text("16384\n16384\n8192\nunlimited\n");
    assert_ne!(has_fixed_limits, result.has_resource_failure);
}

#[tokio::test]
async fn lack_of_space_is_found_anywhere_in_standard_error() {
    let Fixture { client, .. } = &Fixture::start().await;
    let script = "{ head -c 65530 /dev/zero; echo No space left on device; head -c 2000000 /dev/zero; } >&2";
    assert!(client.execute_job(&create_job(script, Vec::new(), &[])).await.unwrap().result.has_resource_failure);
}

#[tokio::test]
async fn command_that_hides_a_lack_of_memory_runs_on_a_worker_without_a_limit() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    limit_node(&directory.path().join("worker-0"), Resource::As, 16 << 30);
    let probe = create_job("ulimit -v", Vec::new(), &[]);
    // The scheduler may not have reached the other worker yet.
    while client.execute_job(&probe).await.unwrap().result.stdout.digest != hash_text("unlimited\n") {}
    // The job reaches each worker while the other has the load of its neighbors.
    let job = create_job("sleep 1; [ $(ulimit -v) = unlimited ] || exit 0; printf correct", Vec::new(), &[]);
    for execution in join_all([0; 4].map(|_| client.execute_job(&job))).await {
        let result = execution.unwrap().result;
        assert_eq!((result.stdout.digest, result.has_resource_failure), (hash_text("correct"), false));
    }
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
async fn output_that_a_shard_refuses_for_a_while_is_stored_without_another_start() {
    let (Fixture { client, directory, .. }, blocked) = (&Fixture::start().await, BlockedJob::new());
    let (shard_directory, moved_directory) = (directory.path().join("shard-0"), directory.path().join("moved"));
    std::fs::rename(&shard_directory, &moved_directory).unwrap();
    blocked.unblock();
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), async {
        blocked.wait_for_start().await;
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        std::fs::rename(&moved_directory, &shard_directory).unwrap();
    });
    assert_eq!(client.download_bytes(execution.unwrap().result.stdout.digest).await.unwrap(), "done");
    assert_eq!(blocked.list_starts().len(), 1);
}

#[tokio::test]
async fn job_whose_outputs_vanish_during_their_upload_is_assigned_again() {
    let (Fixture { client, directory, .. }, blocked) = (&Fixture::start().await, BlockedJob::new());
    let (shard_directory, moved_directory) = (directory.path().join("shard-0"), directory.path().join("moved"));
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), async {
        let (_, working_directory) = blocked.wait_for_start().await;
        // The worker repeats its upload while the shard refuses it.
        std::fs::rename(&shard_directory, &moved_directory).unwrap();
        blocked.unblock();
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        std::fs::remove_dir_all(working_directory.ancestors().nth(2).unwrap()).unwrap();
        std::fs::rename(&moved_directory, &shard_directory).unwrap();
    });
    assert_eq!(client.download_bytes(execution.unwrap().result.stdout.digest).await.unwrap(), "done");
}

#[tokio::test]
#[should_panic(expected = "the worker fails every job")]
async fn worker_runs_jobs_after_its_job_directory_is_deleted() {
    let Fixture { cluster, directory, .. } = &Fixture::start().await;
    std::fs::remove_dir_all(directory.path().join("worker-0/tercet-jobs")).unwrap();
    assign_job_once(cluster, create_job("true", Vec::new(), &[]), 0).await.expect("the worker fails every job");
}

/// The methods of a shard that a job without inputs needs.
#[tercet::interface(concurrent)]
trait OutputShard {
    async fn put(&self, digest: Digest, data: ByteStream) -> Result<Blob, BuildError>;
    async fn check_space(&self, size: u64) -> Result<(), BuildError>;
    async fn open_output(&self, context: Context, job_id: JobId) -> OutputShardRef;
    async fn put_copy(&self, digest: Digest) -> Result<(), BuildError>;
    async fn check_map(&self) -> Result<usize, BuildError>;
    async fn exchange_map(&self, map: ShardMap) -> Result<ShardMap, BuildError>;
}

/// Counts the uploads that it refuses.
#[derive(Clone, Default)]
struct FullShard(Arc<AtomicUsize>);

impl OutputShard for FullShard {
    async fn put(&self, digest: Digest, _: ByteStream) -> Result<Blob, BuildError> {
        self.0.fetch_add(1, Ordering::Relaxed);
        self.check_space(digest.size).await.map(|()| Blob { digest, shard: None })
    }

    async fn check_space(&self, _: u64) -> Result<(), BuildError> {
        Err(BuildError::Io("the disk is full".into()))
    }

    async fn open_output(&self, context: Context, _: JobId) -> OutputShardRef {
        OutputShardRef::new(context.node(), self.clone())
    }

    async fn put_copy(&self, digest: Digest) -> Result<(), BuildError> {
        self.check_space(digest.size).await
    }

    async fn check_map(&self) -> Result<usize, BuildError> {
        Ok(0)
    }

    async fn exchange_map(&self, map: ShardMap) -> Result<ShardMap, BuildError> {
        Ok(map)
    }
}

#[tokio::test]
async fn refused_output_goes_directly_to_a_shard_with_space() {
    let (Fixture { cluster, .. }, full_shard) = (&Fixture::start_shards(2).await, FullShard::default());
    let nodes = try_join_all([0; 13].map(|_| Node::bind("127.0.0.1:0"))).await.unwrap();
    let mut uris = load_uris(&list_uri_files(&cluster.shards)).unwrap();
    for node in &nodes[1..] {
        uris.push(node.publish("shard", &OutputShardRef::new(node, full_shard.clone())).unwrap());
    }
    let shards = connect_shard_set(&nodes[0], uris.clone()).await;
    assert_eq!(shards.map().active_ids().len(), uris.len());
    let workers = watch_members(&nodes[0], list_uri_files(&cluster.workers)).unwrap();
    let scheduler = SchedulerRef::new(&nodes[0], LeastLoadScheduler::new(shards, workers));
    for job_id in 0..8 {
        let job = create_job(&format!("echo {job_id}"), Vec::new(), &[]);
        let execution = scheduler.execute(job_id, job.clone()).timeout(job.timeout).await.unwrap().unwrap();
        assert!(uris[..2].iter().any(|uri| execution.result.stdout.shard == Some(uri.node_id())));
    }
    // Each job tries its home twice, and one other shard. A node that is briefly suspect can add some.
    let refusal_count = full_shard.0.load(Ordering::Relaxed);
    assert!(refusal_count <= 8 * 3 + 12, "{refusal_count}");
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
    let (Fixture { client, cluster, directory }, neighbor) = (&Fixture::start().await, BlockedJob::new());
    let log = directory.path().join("starts");
    let count_starts = || std::fs::read(&log).unwrap_or_default().len();
    let job = create_job(&format!("echo >> {log:?}; [ $(wc -l < {log:?}) = 4 ] || rm ../stdout"), Vec::new(), &[]);
    let run_job = async {
        wait_until(|| neighbor.list_starts().len() == 2).await;
        client.execute_job(&job).await.unwrap()
    };
    tokio::join!(execute_on_each_worker(cluster, &neighbor.job), run_job, async {
        wait_until(|| count_starts() >= 3).await;
        tokio::time::sleep(std::time::Duration::from_secs(8)).await;
        assert_eq!(count_starts(), 3);
        neighbor.unblock();
    });
}

/// Returns the command of a node. A worker starts through `script`, which gets its command line as `"$@"`.
fn wrap_worker(role: &str, script: &str) -> Command {
    if role != "worker" {
        return create_command(role);
    }
    let mut command = Command::new("sh");
    command.args(["-ec", script, "sh", env!("CARGO_BIN_EXE_tercet-build"), role]).env("RUST_LOG", "error");
    command
}

#[tokio::test]
async fn command_runs_again_if_the_kernel_counts_a_failure_meanwhile() {
    // Each worker has a mount namespace, in which its commands can write the counters.
    const SCRIPT: &str = r#"exec unshare --map-root-user --mount sh -ec '
        mount -t tmpfs tmpfs /sys/fs/cgroup; cd /sys/fs/cgroup; mkdir -p slice/service pids/service
        printf "8:pids:/service\n0::/slice/service\n" > groups; mount --bind groups /proc/$$/cgroup
        echo oom_kill 0 > vmstat; mount --bind vmstat /proc/vmstat
        echo max 0 | tee slice/pids.events slice/service/pids.events > pids/service/pids.events
        printf "max 0\noom 0\n" > slice/memory.events
        echo max 0 > pids.events; echo oom 0 > memory.events; cp pids.events pids.events.local; cp memory.events memory.events.local
        cp pids.events.local slice/service
        exec "$@"' sh "$@""#;
    if !has_user_namespaces() {
        return eprintln!("skipped: this user cannot create a user namespace");
    }
    let Fixture { client, directory, .. } =
        &Fixture::start_commands(1, tempfile::tempdir().unwrap(), |role| wrap_worker(role, SCRIPT)).await;
    let cases = [
        // This counts reclaims, which fail no allocation.
        ("slice/memory.events", r"max 1\noom 0", 1),
        ("slice/memory.events", r"max 1\noom 1", 2),
        ("vmstat", "oom_kill 1", 2),
        ("slice/pids.events", "max 1", 2),
        ("slice/service/pids.events", "max 1", 2),
        ("pids/service/pids.events", "max 1", 2),
        // An ancestor that has a local count includes the limits of other descendants in its total.
        ("pids.events", "max 1", 1),
        ("memory.events", "oom 1", 1),
        ("pids.events.local", "max 1", 2),
        ("memory.events.local", "oom 1", 2),
    ];
    for (index, (path, content, attempt_count)) in cases.into_iter().enumerate() {
        let marker = directory.path().join(format!("first-{index}"));
        let script = format!("mkdir {marker:?} || exit 0; printf '{content}' > /sys/fs/cgroup/{path}");
        let execution = client.execute_job(&create_job(&script, Vec::new(), &[])).await.unwrap();
        assert_eq!((execution.result.exit_code, execution.attempt_count), (0, Some(attempt_count)), "{path}");
    }
}

#[tokio::test]
async fn command_that_hides_a_refused_fork_reports_a_lack_of_resources() {
    // A user namespace has a count of its own. The limit does not apply to root, so only the real user ID changes.
    const SCRIPT: &str = r#"set -- unshare --map-root-user prlimit --nproc=400 env TOKIO_WORKER_THREADS=2 "$@"
        [ $(id -u) != 0 ] || set -- setpriv --ruid=65534 "$@"
        exec "$@""#;
    if !has_user_namespaces() {
        return eprintln!("skipped: this user cannot create a user namespace");
    }
    let Fixture { client, .. } =
        &Fixture::start_commands(1, tempfile::tempdir().unwrap(), |role| wrap_worker(role, SCRIPT)).await;
    for (process_count, expected) in [(10, false), (500, true)] {
        let script = format!("(for index in $(seq {process_count}); do sleep 90 & done) 2>/dev/null || true");
        let result = client.execute_job(&create_job(&script, Vec::new(), &[])).await.unwrap().result;
        assert_eq!((result.exit_code, result.has_resource_failure), (0, expected));
    }
}

/// Gives a worker 75 MiB beyond its reserve. `$4` is its directory.
const SMALL_DISK_SCRIPT: &str = r#"exec unshare --map-root-user --mount sh -ec '
    mkdir -p "$4/tercet-jobs"; mount -t tmpfs -o size=100m tmpfs "$4/tercet-jobs"; exec "$@"' sh "$@""#;

#[tokio::test]
async fn input_that_fills_the_disk_interrupts_its_job_with_its_size() {
    if !has_user_namespaces() {
        return eprintln!("skipped: this user cannot create a user namespace");
    }
    let Fixture { client, .. } =
        &Fixture::start_commands(1, tempfile::tempdir().unwrap(), |role| wrap_worker(role, SMALL_DISK_SCRIPT)).await;
    let data = vec![0; 110 << 20];
    let blob = client.upload_bytes(Digest::hash_bytes(tercet_build::HashFunction::Blake3, &data), data.into()).await;
    let input = create_entry("input", tercet_build::EntryKind::File { blob: blob.unwrap(), is_executable: false });
    let result = client.execute_job(&create_job("true", vec![input], &[])).await;
    assert!(matches!(result, Err(BuildError::InsufficientSpace(_))), "{result:?}");
}

/// An [`Assignment`] of a job without files, whose references the worker does not need.
#[derive(Serialize, Deserialize)]
struct DirectAssignment {
    job: Job,
    inputs: Vec<()>,
    output: DirectGift,
    giver: OutputShardRef,
    required_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct DirectGift {
    id: Option<()>,
    reference: OutputShardRef,
}

/// [`Worker`], for a caller that is no scheduler.
#[tercet::interface(concurrent)]
trait DirectWorker {
    async fn run(&self, assignment: DirectAssignment) -> Result<JobResult, BuildError>;
}

/// Returns the first worker's answer to one assignment of `job`.
async fn assign_job_once(cluster: &Cluster, job: Job, required_bytes: u64) -> Result<JobResult, BuildError> {
    let (node, timeout) = (Node::bind("127.0.0.1:0").await.unwrap(), job.timeout);
    let worker: DirectWorkerRef =
        node.connect(&load_uris(&list_uri_files(&cluster.workers)).unwrap()[0]).await.unwrap();
    let [reference, giver] = [0; 2].map(|_| OutputShardRef::new(&node, FullShard::default()));
    let output = DirectGift { id: None, reference };
    worker
        .run(DirectAssignment { job, inputs: Vec::new(), output, giver, required_bytes })
        .timeout(timeout)
        .await
        .unwrap()
}

#[tokio::test]
async fn job_keeps_its_slot_until_a_finished_neighbor_has_freed_its_space() {
    if !has_user_namespaces() {
        return eprintln!("skipped: this user cannot create a user namespace");
    }
    let create_command = |role: &str| wrap_worker(role, &format!("{SMALL_DISK_SCRIPT} --slots 1"));
    let Fixture { cluster, directory, .. } =
        &Fixture::start_commands(1, tempfile::tempdir().unwrap(), create_command).await;
    let (mut neighbor, job) = (BlockedJob::new(), create_job("true", Vec::new(), &[]));
    neighbor.job.arguments[2].insert_str(0, "head -c 45M /dev/zero > temporary; ");
    let [shard_directory, other_directory] = ["shard-0", "other"].map(|name| directory.path().join(name));
    std::fs::create_dir(&other_directory).unwrap();
    std::fs::copy(shard_directory.join("node.uri"), other_directory.join("node.uri")).unwrap();
    let swap_directories =
        || renameat_with(CWD, &shard_directory, CWD, &other_directory, RenameFlags::EXCHANGE).unwrap();
    let run_job = async {
        wait_until(|| neighbor.list_starts().len() == 2).await;
        // The neighbors end, and keep their files while the shard refuses their outputs.
        swap_directories();
        neighbor.unblock();
        let restore_shard = tokio::time::sleep(std::time::Duration::from_secs(6)).map(|()| swap_directories());
        tokio::join!(assign_job_once(cluster, job, 45 << 20), restore_shard)
    };
    let (_, (result, ())) = tokio::join!(execute_on_each_worker(cluster, &neighbor.job), run_job);
    assert_eq!(result.unwrap().exit_code, 0);
}

#[tokio::test]
async fn job_waits_for_the_space_of_its_neighbors_only_if_it_then_fits() {
    if !has_user_namespaces() {
        return eprintln!("skipped: this user cannot create a user namespace");
    }
    let Fixture { cluster, .. } =
        &Fixture::start_commands(1, tempfile::tempdir().unwrap(), |role| wrap_worker(role, SMALL_DISK_SCRIPT)).await;
    let (mut neighbor, job) = (BlockedJob::new(), create_job("true", Vec::new(), &[]));
    neighbor.job.arguments[2].insert_str(0, "head -c 45M /dev/zero > temporary; ");
    let run_jobs = async {
        wait_until(|| neighbor.list_starts().len() == 2).await;
        // Only one neighbor ends, so the jobs that first reach the other worker must leave it.
        let fitting_jobs = try_join_all([0; 6].map(|_| execute_after_interruption(cluster, &job, 45 << 20)));
        let results = tokio::join!(fitting_jobs, async {
            let result = execute_after_interruption(cluster, &job, 90 << 20).await;
            // By now, the other jobs would have used up their retries too.
            tokio::time::sleep(std::time::Duration::from_secs(5)).await;
            let (process, _) = &neighbor.list_starts()[0];
            let pid = rustix::process::Pid::from_raw(process.file_name().unwrap().to_str().unwrap().parse().unwrap());
            rustix::process::kill_process(pid.unwrap(), rustix::process::Signal::KILL).unwrap();
            result
        });
        neighbor.unblock();
        results
    };
    let (_, (fitting, oversized)) = tokio::join!(execute_on_each_worker(cluster, &neighbor.job), run_jobs);
    assert!(fitting.is_ok() && matches!(oversized, Err(BuildError::InsufficientSpace(_))), "{fitting:?} {oversized:?}");
}

#[tokio::test]
#[should_panic(expected = "the job has not outlived its scheduler")]
async fn job_on_a_worker_with_a_limit_outlives_the_last_scheduler() {
    let (Fixture { client, cluster, directory }, blocked) = (&Fixture::start().await, BlockedJob::new());
    for name in ["worker-0", "worker-1"] {
        limit_node(&directory.path().join(name), Resource::Fsize, 1 << 40);
    }
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), async {
        blocked.wait_for_start().await;
        cluster.schedulers[0].send_signal(rustix::process::Signal::KILL).unwrap();
        blocked.unblock();
    });
    assert!(execution.is_ok(), "the job has not outlived its scheduler");
}
