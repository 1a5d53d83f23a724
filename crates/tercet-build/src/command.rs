//! Runs the command of a job.

use std::{fs::File, io, os::unix::process::ExitStatusExt, process::Stdio, time::Duration};

use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::{Child, Command};

use crate::{BuildError, Job, Result, job_directory::JobDirectory, run_blocking};

/// A process that another job is starting can briefly hold a descriptor through which the program was written.
const BUSY_PROGRAM_DELAY: Duration = Duration::from_millis(10);
const MAX_BUSY_PROGRAM_RETRIES: usize = 100;
/// Kills its own process group at the end of its standard input, which is when the worker has died.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM; read line; kill -s KILL 0";

/// Returns the exit code of the command of `job`, or `None` at its timeout.
///
/// Its process group is killed when the future ends or is dropped, or this process dies.
pub async fn run_command(job: &Job, directory: &JobDirectory) -> Result<Option<i32>> {
    let Some((program, arguments)) = job.arguments.split_first() else {
        return Err(BuildError::InvalidArgument("the command has no arguments".into()));
    };
    let mut command = Command::new(program);
    command.args(arguments).env_clear().envs(job.environment.iter().cloned());
    command.current_dir(directory.resolve_path(&job.working_directory));
    let (stdout_path, stderr_path) = (directory.stdout_path(), directory.stderr_path());
    let start_group = move || {
        command.stdin(Stdio::null()).stdout(File::create(stdout_path)?).stderr(File::create(stderr_path)?);
        ProcessGroup::start(command)
    };
    let mut group = run_blocking(start_group).await?;
    let status = tokio::time::timeout(job.timeout, group.command.wait()).await.ok().transpose()?;
    // The logs must not grow after they are hashed.
    group.kill_processes();
    group.command.wait().await?;
    Ok(status.map(|status| status.code().unwrap_or(128 + status.signal().unwrap_or_default())))
}

/// Kills its processes on drop.
struct ProcessGroup {
    /// The group's leader.
    watchdog: Child,
    command: Child,
}

impl ProcessGroup {
    fn start(mut command: Command) -> Result<Self> {
        let mut watchdog = Command::new("/bin/sh");
        watchdog.args(["-c", WATCHDOG_SCRIPT]).env_clear().stdin(Stdio::piped()).stdout(Stdio::null());
        let watchdog = watchdog.process_group(0).spawn()?;
        let mut result = command.process_group(Pid::as_raw(read_pid(&watchdog))).spawn();
        for _ in 0..MAX_BUSY_PROGRAM_RETRIES {
            if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ExecutableFileBusy) {
                std::thread::sleep(BUSY_PROGRAM_DELAY);
                result = command.spawn();
            }
        }
        let program = command.as_std().get_program();
        let command =
            result.map_err(|error| BuildError::InvalidArgument(format!("cannot start {program:?}: {error}")))?;
        Ok(Self { watchdog, command })
    }

    fn kill_processes(&self) {
        // This fails if every process has already ended.
        _ = read_pid(&self.watchdog).map(|id| kill_process_group(id, Signal::KILL));
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        self.kill_processes();
    }
}

/// Returns the ID of `child`, unless it has been reaped.
pub fn read_pid(child: &Child) -> Option<Pid> {
    Pid::from_raw(child.id()?.cast_signed())
}
