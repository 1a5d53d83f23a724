//! Runs the command of a job, below a [`supervisor`](crate::supervisor).

use std::{
    env,
    fs::OpenOptions,
    io::{self, Write},
    path::Path,
    process::Stdio,
    sync::Arc,
};

use parking_lot::RwLock;
use rustix::process::Pid;
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
};

use crate::{
    BuildError, Job, Result,
    job_directory::JobDirectory,
    run_blocking,
    supervisor::{CommandOutcome, CommandRequest},
};

/// Starting a process takes it exclusively, and [`write_input`] shares it.
///
/// A new process holds a copy of every descriptor until its `exec`, and Linux refuses to run a file that any process
/// has open for writing.
static SPAWN_LOCK: RwLock<()> = RwLock::new(());

/// Opens the input file `path` with `options`, writes `content` and closes it, all while no process starts.
pub fn write_input(path: &Path, options: &OpenOptions, content: &[u8]) -> io::Result<()> {
    let _guard = SPAWN_LOCK.read();
    options.open(path)?.write_all(content)?;
    Ok(())
}

/// Returns the exit code of the command of `job`, or `None` at its timeout. None of its processes is left by then.
///
/// They are also killed when the future is dropped, or this process dies.
pub async fn run_command(job: &Job, directory: &Arc<JobDirectory>) -> CommandOutcome {
    let request = CommandRequest {
        arguments: job.arguments.clone(),
        environment: job.environment.clone(),
        working_directory: directory.resolve_path(&job.working_directory).into(),
        stdout_path: directory.stdout_path().into(),
        stderr_path: directory.stderr_path().into(),
        timeout: job.timeout,
    };
    let line = serde_json::to_string(&request).map_err(io::Error::other)? + "\n";
    let (mut supervisor, directory) = (run_blocking(spawn_supervisor).await?, directory.clone());
    let mut input = supervisor.stdin.take().expect("standard input is a pipe");
    // Also after a cancellation, the directory is removed only once no process can write to it.
    let exit = tokio::spawn(async move { (supervisor.wait_with_output().await, directory).0 });
    input.write_all(line.as_bytes()).await?;
    let output = exit.await.map_err(io::Error::from)??;
    serde_json::from_slice(&output.stdout)
        .map_err(|_| BuildError::Io(format!("the command's supervisor ended with {}", output.status)))?
}

/// Starts this program again, with the role `supervisor` in place of `worker`.
fn spawn_supervisor() -> Result<Child> {
    let mut arguments = env::args_os().take_while(|argument| argument != "worker");
    // This path also works after an upgrade has replaced the program's file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).arg("supervisor");
    // In a group of its own, it survives a signal to the worker's group.
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
    let _guard = SPAWN_LOCK.write();
    Ok(command.spawn()?)
}

/// Returns the ID of `child`, unless it has been reaped.
pub fn read_pid(child: &Child) -> Option<Pid> {
    Pid::from_raw(child.id()?.cast_signed())
}
