//! A cluster on this machine, with one process for each node.

use std::{
    convert::Infallible,
    net::TcpListener,
    num::NonZeroU16,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use futures_util::future::{join_all, select_all, try_join_all};
use rustix::process::{Signal, kill_process};
use tercet::Node;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    sync::mpsc,
    task::spawn_blocking,
};

pub use crate::takeover::restart_nodes;
use crate::{
    command::read_pid,
    mount::Mount,
    print_line,
    role::URI_FILE,
    takeover::{NodeQueues, TakeoverRequest},
};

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
    pub gateway: Option<Process>,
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
                Process::start(command, directory, None)
            }))
        };
        let shards = start_role("shard", size.shard_count, &[]).await?;
        let workers = start_role("worker", size.worker_count, &[]).await?;
        let peers =
            [vec!["--shards".into()], list_uri_files(&shards), vec!["--workers".into()], list_uri_files(&workers)];
        Ok(Self {
            schedulers: start_role("scheduler", size.scheduler_count, &peers.concat()).await?,
            shards,
            workers,
            gateway: None,
        })
    }

    /// Starts a gateway with `command`, which runs that [`Role`](crate::role::Role). Each of its processes gets `listener`.
    pub async fn start_gateway(&mut self, directory: &Path, mut command: Command, listener: TcpListener) -> Result<()> {
        command.args(["--exit-with-parent", "--listen-on-stdin", "--shards"]).args(list_uri_files(&self.shards));
        command.arg("--schedulers").args(list_uri_files(&self.schedulers));
        // It holds only the `PID_FILE`.
        _ = std::fs::create_dir(directory.join("gateway"));
        self.gateway = Some(Process::start(command, directory.join("gateway"), Some(listener.into())).await?);
        Ok(())
    }

    /// Serves [`restart_nodes`] for `directory` during [`Self::supervise_processes`], until the returned node is dropped.
    pub async fn accept_restarts(&mut self, directory: &Path) -> Result<Node> {
        let open_queue = |process: &mut Process| {
            let sender;
            (sender, process.takeover_requests) = mpsc::unbounded_channel();
            (process.directory.file_name().unwrap_or_default().to_string_lossy().into(), sender)
        };
        NodeQueues(self.list_processes().map(open_queue).collect()).publish(directory).await
    }

    /// Restarts each process that ends, and repeats a start that fails. It never returns.
    pub async fn supervise_processes(&mut self) -> Infallible {
        select_all(self.list_processes().map(|process| Box::pin(process.keep_running()))).await.0
    }

    /// Stops every process gracefully.
    pub async fn stop(mut self) -> Result<()> {
        let mut results = Vec::new();
        for processes in [self.gateway.as_mut_slice(), &mut self.schedulers, &mut self.workers, &mut self.shards] {
            results.extend(join_all(processes.iter_mut().map(Process::stop)).await);
        }
        results.into_iter().collect()
    }

    fn list_processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.shards.iter_mut().chain(&mut self.workers).chain(&mut self.schedulers).chain(&mut self.gateway)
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
    /// The listening socket of a gateway.
    listener: Option<OwnedFd>,
    takeover_requests: mpsc::UnboundedReceiver<TakeoverRequest>,
}

impl Process {
    /// Sends `signal` to the process.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(read_pid(&self.child).context("the process has ended")?, signal)?)
    }

    /// Waits until the process has ended, and starts it again. It fails while the node's disk is unmounted.
    pub async fn restart(&mut self) -> Result<()> {
        self.child.wait().await?;
        self.check_mount().await?;
        (self.child, self.mount) = spawn_node(&mut self.command, &self.directory, self.listener.as_ref()).await?;
        Ok(())
    }

    /// Starts `program` beside the process, which then hands the node over and ends. Later restarts use `program` too.
    pub async fn take_over(&mut self, program: &Path) -> Result<()> {
        self.check_mount().await?;
        let mut command = replace_program(&self.command, program);
        command.args(self.listener.is_none().then_some("--take-over"));
        let (child, mount) = spawn_node(&mut command, &self.directory, self.listener.as_ref()).await?;
        // A gateway still runs, and so does a node whose directory has been replaced. Any other has exited.
        _ = self.send_signal(Signal::TERM);
        let mut predecessor = std::mem::replace(&mut self.child, child);
        (self.command, self.mount) = (replace_program(&self.command, program), mount);
        Ok(predecessor.wait().await.map(drop)?)
    }

    /// A process in the empty mount point would be a new node, which replaces this one in the lists.
    async fn check_mount(&self) -> Result<()> {
        let (mount, uri_file) = (self.mount, self.directory.join(URI_FILE));
        ensure!(
            !spawn_blocking(move || mount.is_file_unmounted(&uri_file)).await?,
            "the disk of {:?} is unmounted; mount it again, or restart the cluster to start a new node there",
            self.directory
        );
        Ok(())
    }

    async fn start(mut command: Command, directory: PathBuf, listener: Option<OwnedFd>) -> Result<Self> {
        let (child, mount) = spawn_node(&mut command, &directory, listener.as_ref()).await?;
        Ok(Self { command, directory, mount, child, listener, takeover_requests: mpsc::unbounded_channel().1 })
    }

    async fn keep_running(&mut self) -> Infallible {
        loop {
            tokio::select! {
                biased;
                status = self.child.wait() => {
                    if let Ok(status) = status {
                        print_line(format_args!("restarting {:?} after {status}", self.directory));
                    }
                    self.repeat_restart().await
                }
                Some((program, outcome)) = self.takeover_requests.recv() => {
                    _ = outcome.send(self.take_over(&program).await);
                }
            }
        }
    }

    /// A takeover changes the program of the next attempt, since the old one may be why the node does not start.
    async fn repeat_restart(&mut self) {
        let mut result = self.restart().await;
        while let Err(error) = &result {
            tracing::warn!("{error:#}");
            tokio::time::sleep(FAILED_START_DELAY).await;
            let request = self.takeover_requests.try_recv().ok();
            if let Some((program, _)) = &request {
                self.command = replace_program(&self.command, program);
            }
            result = self.restart().await;
            if let Some((_, outcome)) = request {
                _ = outcome.send(result.as_ref().copied().map_err(|error| anyhow!("{error:#}")));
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

/// Returns a command that runs `program` with the arguments and the environment of `command`.
fn replace_program(command: &Command, program: &Path) -> Command {
    let (command, mut new_command) = (command.as_std(), Command::new(program));
    new_command.args(command.get_args()).envs(command.get_envs().filter_map(|(key, value)| Some((key, value?))));
    new_command
}

/// Starts `command`, and waits for the line that a node prints once it serves. Also returns the mount of `directory`.
async fn spawn_node(command: &mut Command, directory: &Path, listener: Option<&OwnedFd>) -> Result<(Child, Mount)> {
    let input = listener.map(OwnedFd::try_clone).transpose()?.map_or_else(Stdio::null, Stdio::from);
    // In a group of its own, the process does not get the terminal's SIGINT, so `Cluster::stop` decides the order.
    command.stdin(input).stdout(Stdio::piped()).process_group(0).kill_on_drop(true);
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
