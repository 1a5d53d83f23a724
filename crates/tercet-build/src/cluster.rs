//! A cluster on this machine, with one process for each node.

use std::{
    convert::Infallible,
    num::NonZeroU16,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::future::{join_all, select_all, try_join_all};
use rustix::process::{Signal, kill_process};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    task::spawn_blocking,
};

use crate::{command::read_pid, mount::Mount, print_line, role::URI_FILE};

/// The file in a node's directory that holds the ID of its process.
const PID_FILE: &str = "node.pid";
const FAILED_START_DELAY: Duration = Duration::from_secs(1);

/// The number of nodes of each role.
#[derive(Args, Clone, Copy)]
pub struct ClusterSize {
    /// The number of shards
    #[arg(long = "shards", default_value = "3")]
    pub shard_count: NonZeroU16,
    /// The number of workers
    #[arg(long = "workers", default_value = "4")]
    pub worker_count: NonZeroU16,
    /// The number of schedulers
    #[arg(long = "schedulers", default_value = "2")]
    pub scheduler_count: NonZeroU16,
}

/// The processes of a cluster, by role. Dropping it kills them.
#[expect(missing_docs, reason = "the fields are the roles")]
pub struct Cluster {
    pub shards: Vec<Process>,
    pub workers: Vec<Process>,
    pub schedulers: Vec<Process>,
}

impl Cluster {
    /// Starts the nodes in subdirectories of `directory`, and waits until they serve.
    ///
    /// `create_command` returns a command that runs the [`Role`](crate::role::Role) of the given name.
    pub async fn start(directory: &Path, size: ClusterSize, create_command: impl Fn(&str) -> Command) -> Result<Self> {
        let start_role = |role: &str, count: NonZeroU16, arguments: &[PathBuf]| {
            try_join_all((0..count.get()).map(|index| {
                let (mut command, directory) = (create_command(role), directory.join(format!("{role}-{index}")));
                command.arg(&directory).arg("--exit-with-parent").args(arguments);
                Process::start(command, directory)
            }))
        };
        let shards = start_role("shard", size.shard_count, &[]).await?;
        let workers = start_role("worker", size.worker_count, &[]).await?;
        let peers =
            [vec!["--shards".into()], list_uri_files(&shards), vec!["--workers".into()], list_uri_files(&workers)];
        Ok(Self { schedulers: start_role("scheduler", size.scheduler_count, &peers.concat()).await?, shards, workers })
    }

    /// Restarts each process that ends, and repeats a start that fails. It never returns.
    pub async fn supervise_processes(&mut self) -> Infallible {
        let processes = self.shards.iter_mut().chain(&mut self.workers).chain(&mut self.schedulers);
        select_all(processes.map(|process| Box::pin(process.keep_running()))).await.0
    }

    /// Stops every process gracefully.
    pub async fn stop(mut self) -> Result<()> {
        let mut results = Vec::new();
        for processes in [&mut self.schedulers, &mut self.workers, &mut self.shards] {
            results.extend(join_all(processes.iter_mut().map(Process::stop)).await);
        }
        results.into_iter().collect()
    }
}

/// Returns the URI file of each of `processes`.
pub fn list_uri_files(processes: &[Process]) -> Vec<PathBuf> {
    processes.iter().map(|process| process.directory.join(URI_FILE)).collect()
}

/// The process of one node.
pub struct Process {
    command: Command,
    directory: PathBuf,
    /// The mount of `directory` at the latest start.
    mount: Mount,
    child: Child,
}

impl Process {
    /// Sends `signal` to the process.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(read_pid(&self.child).context("the process has ended")?, signal)?)
    }

    /// Waits until the process has ended, and starts it again. It fails while the node's disk is unmounted.
    pub async fn restart(&mut self) -> Result<()> {
        self.child.wait().await?;
        // A process in the empty mount point would be a new node, which replaces this one in the lists.
        let (mount, uri_file) = (self.mount, self.directory.join(URI_FILE));
        ensure!(
            !spawn_blocking(move || mount.is_file_unmounted(&uri_file)).await?,
            "the disk of {:?} is unmounted; mount it again, or restart the cluster to start a new node there",
            self.directory
        );
        (self.child, self.mount) = spawn_node(&mut self.command, &self.directory).await?;
        Ok(())
    }

    async fn start(mut command: Command, directory: PathBuf) -> Result<Self> {
        // In a group of its own, the process does not get the terminal's SIGINT, so `Cluster::stop` decides the order.
        command.stdin(Stdio::null()).stdout(Stdio::piped()).process_group(0).kill_on_drop(true);
        let (child, mount) = spawn_node(&mut command, &directory).await?;
        Ok(Self { command, directory, mount, child })
    }

    async fn keep_running(&mut self) -> Infallible {
        loop {
            if let Ok(status) = self.child.wait().await {
                print_line(format_args!("restarting {:?} after {status}", self.directory));
            }
            while let Err(error) = self.restart().await {
                tracing::warn!("{error:#}");
                tokio::time::sleep(FAILED_START_DELAY).await;
            }
        }
    }

    async fn stop(&mut self) -> Result<()> {
        if self.child.try_wait()?.is_some() {
            return Ok(());
        }
        self.send_signal(Signal::TERM)?;
        let status = self.child.wait().await?;
        ensure!(status.success(), "the node in {:?} ended with {status}", self.directory);
        Ok(())
    }
}

/// Starts `command`, and waits for the line that a node prints once it serves. Also returns the mount of `directory`.
async fn spawn_node(command: &mut Command, directory: &Path) -> Result<(Child, Mount)> {
    let mut child = command.spawn().context("cannot start a process")?;
    let mut output = BufReader::new(child.stdout.take().expect("standard output is a pipe")).lines();
    output.next_line().await?.with_context(|| format!("the node in {directory:?} failed to start"))?;
    let uri_file = directory.join(URI_FILE);
    let mount = spawn_blocking(move || Mount::find_for_file(&uri_file)).await?;
    // A shard on a full or read-only disk still serves its blobs.
    if let Err(error) =
        tokio::fs::write(directory.join(PID_FILE), format!("{}\n", child.id().unwrap_or_default())).await
    {
        tracing::warn!(?directory, %error, "cannot write {PID_FILE}");
    }
    Ok((child, mount))
}
