//! `tercet-build restart` replaces the processes of a running cluster.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Output, Stdio},
};

use tempfile::TempDir;
use tercet::Node;
use tercet_build::{Client, role::load_uris};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::fixture::*;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tercet-build");

/// The `cluster` command with one node of each role, and a client.
struct ClusterCommand {
    client: Client,
    _process: Child,
    directory: TempDir,
}

impl ClusterCommand {
    async fn start() -> Self {
        let (directory, mut command) = (tempfile::tempdir().unwrap(), create_command("cluster"));
        command.arg(directory.path()).args(["--shards=1", "--workers=1", "--schedulers=1"]);
        command.args(cfg!(feature = "gateway").then_some("--listen=127.0.0.1:0"));
        let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
        let [shards, schedulers] =
            ["shard-0", "scheduler-0"].map(|name| load_uris(&[directory.path().join(name).join("node.uri")]).unwrap());
        let client = Client::connect(&Node::builder().start().await.unwrap(), &shards, &schedulers).await.unwrap();
        Self { client, _process: process, directory }
    }

    async fn restart_nodes(&self, program: impl AsRef<Path>, arguments: &[&str]) -> Output {
        Command::new(program.as_ref()).arg("restart").arg(self.directory.path()).args(arguments).output().await.unwrap()
    }

    /// Returns the `/proc` entry of the node `name`.
    fn locate_process(&self, name: &str) -> PathBuf {
        Path::new("/proc").join(fs::read_to_string(self.directory.path().join(name).join("node.pid")).unwrap().trim())
    }
}

#[tokio::test]
async fn every_node_is_taken_over_by_a_new_program_and_no_job_runs_twice() {
    let (cluster, blocked) = (ClusterCommand::start().await, BlockedJob::new());
    let names = &["shard-0", "worker-0", "scheduler-0", "gateway"][..3 + usize::from(cfg!(feature = "gateway"))];
    let old_processes = Vec::from_iter(names.iter().map(|name| cluster.locate_process(name)));
    let program_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let new_program = program_directory.path().canonicalize().unwrap().join("new-program");
    fs::hard_link(PROGRAM, &new_program).unwrap();
    let restart_nodes = async {
        blocked.wait_for_start().await;
        let unblock_job = async {
            // The shard does not wait for the job, but its worker does.
            wait_until(|| cluster.locate_process("shard-0") != old_processes[0]).await;
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            blocked.unblock();
        };
        tokio::join!(cluster.restart_nodes(&new_program, &[]), unblock_job).0
    };
    let (execution, output) = tokio::join!(cluster.client.execute_job(&blocked.job), restart_nodes);
    assert!(output.status.success(), "{output:?}");
    assert_eq!((execution.unwrap().attempt_count, blocked.list_starts().len()), (Some(1), 1));
    for (name, old_process) in names.iter().zip(old_processes) {
        assert_eq!(cluster.locate_process(name).join("exe").read_link().unwrap(), new_program);
        assert!(!old_process.exists());
    }
    let execution = cluster.client.execute_job(&create_job("printf new", Vec::new(), &[])).await.unwrap();
    assert_eq!(cluster.client.download_bytes(execution.result.stdout.digest).await.unwrap(), "new");
}

#[tokio::test]
async fn node_continues_if_the_new_program_fails() {
    let cluster = ClusterCommand::start().await;
    let (process, failing_program) = (cluster.locate_process("shard-0"), cluster.directory.path().join("failing"));
    fs::write(&failing_program, "#!/bin/sh\nexit 1\n").unwrap();
    fs::set_permissions(&failing_program, fs::Permissions::from_mode(0o755)).unwrap();
    for (arguments, expected_error) in [
        (&["--program", failing_program.to_str().unwrap()][..], "cannot restart shard-0"),
        (&["shard", "shard-1"], r#""shard-1" is neither a role nor one of the nodes"#),
    ] {
        let output = cluster.restart_nodes(PROGRAM, arguments).await;
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected_error),
            "{output:?}"
        );
    }
    assert!(cluster.locate_process("shard-0") == process && process.exists());
    upload_input(&cluster.client, "input", "content").await;
    assert_eq!(cluster.restart_nodes(PROGRAM, &["shard"]).await.stdout, b"restarted shard-0\n");
}
