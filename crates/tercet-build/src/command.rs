//! Runs the command of a job, below a [`supervisor`](crate::supervisor).

use std::{
    env,
    fs::OpenOptions,
    io::{self, Seek, SeekFrom, Write},
    path::Path,
    process::{Output, Stdio},
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, set_child_subreaper, waitpid};
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
};

use crate::{
    BuildError, Job, Result,
    job_directory::JobDirectory,
    run_blocking,
    supervisor::{CommandOutcome, CommandRequest, list_children},
};

/// Starting a process takes it exclusively, and [`write_input`] shares it.
///
/// A new process holds a copy of every descriptor until its `exec`, and Linux refuses to run a file that any process
/// has open for writing.
static SPAWN_LOCK: RwLock<()> = RwLock::new(());

/// The supervisors, and the children that this process had at its start. Any other child is a command's orphan.
static KNOWN_CHILD_IDS: Mutex<Vec<Pid>> = Mutex::new(Vec::new());

/// Makes this process the parent of the processes that a killed supervisor leaves.
pub fn adopt_orphans() -> io::Result<()> {
    KNOWN_CHILD_IDS.lock().extend(list_children());
    Ok(set_child_subreaper(Some(getpid()))?)
}

/// Opens the input file `path` with `options`, writes `content` at `offset` and closes it, all while no process starts.
pub fn write_input(path: &Path, options: &OpenOptions, offset: u64, content: &[u8]) -> io::Result<()> {
    let _guard = SPAWN_LOCK.read();
    let mut file = options.open(path)?;
    if offset > 0 {
        file.seek(SeekFrom::Start(offset))?;
    }
    file.write_all(content)
}

/// Returns once the command of `job` has exited or timed out. None of its processes is left by then.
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
    let exit = tokio::spawn(async move { (wait_for_supervisor(supervisor).await, directory).0 });
    input.write_all(line.as_bytes()).await?;
    let output = exit.await.map_err(io::Error::from)?.map_err(BuildError::into_remote)?;
    serde_json::from_slice(&output.stdout)
        .map_err(|_| BuildError::Unavailable(format!("the command's supervisor ended with {}", output.status)))?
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
    let mut known_ids = KNOWN_CHILD_IDS.lock();
    Ok(command.spawn().inspect(|child| known_ids.extend(read_pid(child)))?)
}

/// Returns the output of `supervisor`, once neither it nor any process of its command is left.
async fn wait_for_supervisor(supervisor: Child) -> Result<Output> {
    let (id, output) = (read_pid(&supervisor), supervisor.wait_with_output().await?);
    run_blocking(move || {
        KNOWN_CHILD_IDS.lock().retain(|known_id| Some(*known_id) != id);
        while !output.status.success() && kill_orphans() {}
        Ok(output)
    })
    .await
}

/// Kills and reaps the unknown children, whose own children then take their place. Returns whether there was one.
fn kill_orphans() -> bool {
    let known_ids = KNOWN_CHILD_IDS.lock();
    let orphan_ids = list_children().filter(|id| !known_ids.contains(id));
    let killed_ids = Vec::from_iter(orphan_ids.filter(|&id| kill_process(id, Signal::KILL).is_ok()));
    drop(known_ids);
    killed_ids.iter().for_each(|&id| _ = waitpid(Some(id), WaitOptions::empty()));
    !killed_ids.is_empty()
}

/// Returns the ID of `child`, unless it has been reaped.
pub fn read_pid(child: &Child) -> Option<Pid> {
    Pid::from_raw(child.id()?.cast_signed())
}
