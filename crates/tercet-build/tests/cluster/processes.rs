//! No process of a command outlives its job.

use std::{fs, path::Path, time::Duration};

use rustix::process::Signal;
use tercet_build::Job;

use crate::fixture::*;

/// Returns a job that starts an orphan in a session of its own, and then runs `script`.
fn create_daemon_job(pid_path: &Path, script: &str) -> Job {
    let daemon = format!("echo $$ > {pid_path:?}.new; mv {pid_path:?}.new {pid_path:?}; exec sleep 90");
    let script = format!("(setsid sh -c '{daemon}' &); until [ -e {pid_path:?} ]; do sleep 0.01; done; {script}");
    create_job(&script, Vec::new(), &[])
}

fn is_running(pid_path: &Path) -> bool {
    fs::read_to_string(pid_path).is_ok_and(|pid| Path::new("/proc").join(pid.trim()).join("cwd").exists())
}

#[tokio::test]
async fn daemon_ends_before_the_result_of_its_command() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    for (script, exit_code) in [("true", 0), ("kill -s KILL 0", 137)] {
        let pid_path = directory.path().join(format!("pid-{exit_code}"));
        let result = client.execute_job(&create_daemon_job(&pid_path, script)).await.unwrap().result;
        assert_eq!((result.exit_code, is_running(&pid_path)), (exit_code, false));
    }
}

#[tokio::test]
async fn timeout_ends_a_command_in_its_own_session() {
    let Fixture { client, .. } = &Fixture::start().await;
    let job = Job { timeout: Duration::from_secs(1), ..create_job("exec setsid sleep 90", Vec::new(), &[]) };
    let execution = tokio::time::timeout(Duration::from_secs(60), client.execute_job(&job)).await;
    assert!(execution.expect("the job ends").unwrap().result.has_timed_out);
}

#[tokio::test]
async fn daemon_ends_when_its_job_is_cancelled_or_its_worker_is_killed() {
    let Fixture { client, cluster, directory } = &Fixture::start().await;
    for kills_workers in [false, true] {
        let pid_path = directory.path().join(format!("pid-{kills_workers}"));
        let job = create_daemon_job(&pid_path, "sleep 90");
        let inject_fault = async {
            wait_until(|| is_running(&pid_path)).await;
            cluster
                .workers
                .iter()
                .filter(|_| kills_workers)
                .for_each(|worker| worker.send_signal(Signal::KILL).unwrap());
        };
        tokio::select! {
            execution = client.execute_job(&job) => panic!("the job ended: {execution:?}"),
            () = inject_fault => {}
        }
        wait_until(|| !is_running(&pid_path)).await;
    }
}

#[tokio::test]
async fn command_that_ends_in_time_succeeds_if_its_parent_is_paused() {
    let Fixture { client, .. } = &Fixture::start().await;
    let script = "(sleep 4; kill -s CONT $PPID) & sleep 0.2; kill -s STOP $PPID";
    let job = Job { timeout: Duration::from_secs(3), ..create_job(script, Vec::new(), &[]) };
    let result = client.execute_job(&job).await.unwrap().result;
    assert_eq!((result.exit_code, result.has_timed_out), (0, false));
}

#[tokio::test]
async fn logs_are_complete_if_a_command_reopens_them() {
    let Fixture { client, .. } = &Fixture::start().await;
    let job = create_job("echo 1 >&2; echo 2 >/dev/stderr; echo 3 >&2; head -c 3000000 /dev/zero", Vec::new(), &[]);
    let result = client.execute_job(&job).await.unwrap().result;
    assert_eq!((result.stderr.digest, result.stdout.digest.size), (hash_text("1\n2\n3\n"), 3_000_000));
}

#[tokio::test]
async fn command_that_a_service_manager_terminates_runs_again() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    let script = format!("mkdir {:?} || exit 0; kill -s TERM $PPID $$", directory.path().join("first"));
    let execution = client.execute_job(&create_job(&script, Vec::new(), &[])).await.unwrap();
    assert_eq!((execution.result.exit_code, execution.attempt_count), (0, Some(2)));
}

#[tokio::test]
async fn daemon_ends_when_its_supervisor_is_killed() {
    let (Fixture { client, directory, .. }, neighbor) = (&Fixture::start().await, BlockedJob::new());
    let pid_path = directory.path().join("pid");
    let mut job = create_daemon_job(&pid_path, "kill -s KILL $PPID; sleep 90");
    job.arguments[2].insert_str(0, &format!("[ ! -e {pid_path:?} ] || exit 0; "));
    // Each worker also runs another job, whose processes must survive.
    let (neighbors, ()) =
        tokio::join!(futures_util::future::join_all([0; 2].map(|_| client.execute_job(&neighbor.job))), async {
            wait_until(|| neighbor.list_starts().len() == 2).await;
            let execution = client.execute_job(&job).await.unwrap();
            assert_eq!((execution.attempt_count, is_running(&pid_path)), (Some(2), false));
            neighbor.unblock();
        });
    assert!(neighbors.into_iter().all(|execution| execution.unwrap().attempt_count == Some(1)));
}

#[tokio::test]
#[should_panic(expected = "standard output is not a regular file")]
async fn command_can_synchronize_its_standard_output() {
    let Fixture { client, .. } = &Fixture::start().await;
    let result = client.execute_job(&create_job("echo a | dd conv=fsync", Vec::new(), &[])).await.unwrap().result;
    assert_eq!(result.exit_code, 0, "standard output is not a regular file");
}

#[tokio::test]
async fn daemon_ends_when_its_supervisor_and_worker_are_killed() {
    let Fixture { client, directory, .. } = &Fixture::start().await;
    let pid_path = directory.path().join("pid");
    // The stop keeps either from acting on the other's end.
    let script = "ids=\"$PPID $(cat ../../../node.pid)\"; kill -s STOP $ids; kill -s KILL $ids";
    let mut job = create_daemon_job(&pid_path, script);
    job.arguments[2].insert_str(0, &format!("[ ! -e {pid_path:?} ] || exit 0; "));
    client.execute_job(&job).await.unwrap();
    assert!(pid_path.exists());
    let wait_for_end = tokio::time::timeout(Duration::from_secs(10), wait_until(|| !is_running(&pid_path)));
    wait_for_end.await.expect("the daemon ends with its job");
}
