use std::time::Duration;

use rustix::process::Signal;
use tercet::{AdministrationRef, Node};
use tercet_build::{
    Blob, BuildError, Client, EntryKind,
    cluster::{Cluster, Process, list_uri_files},
    role::load_uris,
    scheduler::{Execution, SchedulerRef},
};

use crate::fixture::*;

/// Runs a job, with `inject_fault` while its command runs. Returns its attempts, and the starts of its command.
async fn run_with_fault(client: &Client, inject_fault: impl AsyncFnOnce(&str)) -> (Option<u32>, usize) {
    let blocked = BlockedJob::new();
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), async {
        inject_fault(blocked.wait_for_start().await.1.to_str().unwrap()).await;
        blocked.unblock();
    });
    let Execution { result, attempt_count } = execution.unwrap();
    assert_eq!(client.download_bytes(result.stdout.digest).await.unwrap(), "done");
    (attempt_count, blocked.list_starts().len())
}

/// A command can start before its worker has redeemed the gift of its output, which until then needs the scheduler.
async fn wait_for_output_gift(cluster: &Cluster) {
    let shard_uri_file = list_uri_files(&cluster.shards)[0].with_file_name("administration.uri");
    let worker_uris = load_uris(&list_uri_files(&cluster.workers)).unwrap();
    let node = Node::builder().start().await.unwrap();
    let shard: AdministrationRef = node.connect(&load_uris(&[shard_uri_file]).unwrap()[0]).await.unwrap();
    let is_worker = |id| worker_uris.iter().any(|uri| uri.node_id() == id);
    let poll_peers = async {
        while !shard
            .peers()
            .await
            .unwrap()
            .iter()
            .any(|peer| is_worker(peer.node_id) && peer.hosted_reference_count > 0)
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_peers).await.expect("a worker holds a reference within 60 s");
}

#[tokio::test]
async fn worker_keeps_its_work_when_the_output_shard_restarts() {
    let Fixture { client, cluster, .. } = &mut Fixture::start().await;
    let counts = run_with_fault(client, async |_| restart_process(&mut cluster.shards[0], Signal::KILL).await).await;
    assert_eq!(counts, (Some(1), 1));
}

#[tokio::test]
async fn job_of_a_killed_worker_is_reassigned() {
    let Fixture { client, cluster, .. } = &Fixture::start().await;
    let kill_worker = async |directory: &str| {
        cluster.workers[usize::from(directory.contains("worker-1"))].send_signal(Signal::KILL).unwrap();
    };
    assert_eq!(run_with_fault(client, kill_worker).await, (Some(2), 2));
}

#[tokio::test]
async fn job_outlives_its_scheduler() {
    let Fixture { client, cluster, .. } = &Fixture::start().await;
    let kill_scheduler = async |_: &str| {
        wait_for_output_gift(cluster).await;
        cluster.schedulers[0].send_signal(Signal::KILL).unwrap();
    };
    assert_eq!(run_with_fault(client, kill_scheduler).await, (None, 1));
}

#[tokio::test]
async fn job_without_a_scheduler_outlives_a_restart_of_its_shard() {
    let run_case = async |signal| {
        let Fixture { client, cluster, .. } = &mut Fixture::start().await;
        let inject_faults = async |_: &str| {
            wait_for_output_gift(cluster).await;
            cluster.schedulers[0].send_signal(Signal::KILL).unwrap();
            restart_process(&mut cluster.shards[0], signal).await;
        };
        assert_eq!(run_with_fault(client, inject_faults).await, (None, 1));
    };
    tokio::join!(run_case(Signal::KILL), run_case(Signal::TERM));
}

#[tokio::test]
async fn inputs_are_readable_right_after_their_shard_restarts() {
    let Fixture { client, cluster, .. } = &mut Fixture::start().await;
    let job = create_job("cat input", vec![upload_input(client, "input", "content").await], &[]);
    for signal in [Signal::KILL, Signal::TERM] {
        restart_process(&mut cluster.shards[0], signal).await;
        let Execution { result, attempt_count } = client.execute_job(&job).await.unwrap();
        assert_eq!((result.stdout.digest, attempt_count), (hash_text("content"), Some(1)));
    }
}

#[tokio::test]
async fn scheduler_returns_a_job_whose_input_shard_is_not_in_the_map() {
    let (Fixture { cluster, .. }, node) = (&Fixture::start().await, Node::builder().start().await.unwrap());
    let uris = load_uris(&list_uri_files(&cluster.schedulers)).unwrap();
    let scheduler: SchedulerRef = node.connect(&uris[0]).await.unwrap();
    let blob = Blob { digest: hash_text("content"), shard: Some(node.id()) };
    let job = create_job("true", vec![create_entry("input", EntryKind::File { blob, is_executable: false })], &[]);
    let result = scheduler.execute(1, job).timeout(Duration::from_mins(2)).await.unwrap();
    assert!(matches!(result, Err(BuildError::Missing(_))), "{result:?}");
}

#[tokio::test]
async fn dropping_an_execution_kills_its_command() {
    let (fixture, blocked) = (Fixture::start().await, BlockedJob::new());
    let (process, directory) = tokio::select! {
        execution = fixture.client.execute_job(&blocked.job) => panic!("the job ended: {execution:?}"),
        start = blocked.wait_for_start() => start,
    };
    wait_until(|| !process.join("cwd").exists() && !directory.exists()).await;
    assert_eq!(blocked.list_starts().len(), 1);
}

#[tokio::test]
async fn command_of_a_killed_worker_ends() {
    let (Fixture { client, cluster, .. }, blocked) = (&Fixture::start().await, BlockedJob::new());
    let (execution, ()) = tokio::join!(client.execute_job(&blocked.job), async {
        let (process, directory) = blocked.wait_for_start().await;
        let worker_index = usize::from(directory.iter().any(|name| name == "worker-1"));
        cluster.workers[worker_index].send_signal(Signal::KILL).unwrap();
        wait_until(|| !process.join("cwd").exists()).await;
        blocked.unblock();
    });
    execution.unwrap();
}

/// Cancels a job after a restart of the process that `choose_process` selects, and waits until its command has ended.
async fn cancel_after_restart(choose_process: fn(&mut Cluster) -> &mut Process) {
    let (Fixture { client, cluster, .. }, blocked) = (&mut Fixture::start().await, BlockedJob::new());
    let inject_fault = async {
        blocked.wait_for_start().await;
        restart_process(choose_process(cluster), Signal::KILL).await;
        // The worker learns of the restart only from its next call.
        client.execute_job(&create_job("echo other", Vec::new(), &[])).await.unwrap();
    };
    tokio::select! {
        execution = client.execute_job(&blocked.job) => panic!("the job ended: {execution:?}"),
        () = inject_fault => {}
    }
    wait_until(|| blocked.list_starts().iter().all(|(process, _)| !process.join("cwd").exists())).await;
}

#[tokio::test]
async fn cancellation_kills_the_command_after_a_restart_of_its_shard_or_scheduler() {
    tokio::join!(
        cancel_after_restart(|cluster| &mut cluster.shards[0]),
        cancel_after_restart(|cluster| &mut cluster.schedulers[0]),
    );
}

#[tokio::test]
async fn long_job_outlives_the_resubmissions_of_its_client() {
    let run_without_scheduler = async |signal, pauses_shard| {
        let Fixture { client, cluster, .. } = &Fixture::start().await;
        let stop_scheduler = async |_: &str| {
            cluster.schedulers[0].send_signal(signal).unwrap();
            tokio::time::sleep(Duration::from_secs(10)).await;
            // The shard is suspect for most of the time in which the client's attempts end.
            for _ in 0..5 {
                if pauses_shard {
                    cluster.shards[0].send_signal(Signal::STOP).unwrap();
                }
                tokio::time::sleep(Duration::from_secs(7)).await;
                cluster.shards[0].send_signal(Signal::CONT).unwrap();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        assert_eq!(run_with_fault(client, stop_scheduler).await, (None, 1));
    };
    tokio::join!(
        run_without_scheduler(Signal::KILL, false),
        run_without_scheduler(Signal::STOP, false),
        run_without_scheduler(Signal::KILL, true)
    );
}

#[tokio::test]
async fn job_without_a_scheduler_outlives_a_pause_of_its_worker() {
    let Fixture { client, cluster, .. } = &Fixture::start().await;
    let inject_faults = async |directory: &str| {
        let (worker, shard) = (&cluster.workers[usize::from(directory.contains("worker-1"))], &cluster.shards[0]);
        wait_for_output_gift(cluster).await;
        // The shard's pause keeps the worker from learning of the waiting client before its own.
        for (process, signal, delay_s) in [
            (shard, Signal::STOP, 0),
            (&cluster.schedulers[0], Signal::KILL, 7),
            (worker, Signal::STOP, 17),
            (shard, Signal::CONT, 2),
            (worker, Signal::CONT, 6),
        ] {
            process.send_signal(signal).unwrap();
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
        }
    };
    assert_eq!(run_with_fault(client, inject_faults).await, (None, 1));
}

#[tokio::test]
async fn shard_stops_after_one_timeout_beside_a_paused_client() {
    let Fixture { client, cluster, directory } = &Fixture::start().await;
    upload_input(client, "input", "content").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let pid = std::fs::read_to_string(directory.path().join("shard-0/node.pid")).unwrap();
    let (path, start) = (format!("/proc/{}/cwd", pid.trim()), std::time::Instant::now());
    cluster.shards[0].send_signal(Signal::TERM).unwrap();
    // Blocking the runtime pauses the client's node. The drain and the shutdown each have a timeout of 10 s.
    while std::path::Path::new(&path).exists() {
        assert!(start.elapsed() < Duration::from_secs(20), "the shutdown has waited for the client too");
        std::thread::sleep(Duration::from_millis(50));
    }
}
