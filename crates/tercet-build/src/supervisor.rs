//! The process between a worker and one command.
//!
//! It is a child subreaper, so every process of the command remains its descendant, in whatever group or session. It
//! kills them all when the command exits or times out, and when its standard input ends: the worker has then cancelled
//! the job, or has died.

use std::{
    ffi::OsString,
    fs::{self, File},
    io,
    os::{fd::AsFd, unix::process::CommandExt},
    process::{Child, Command, Stdio},
    time::Duration,
};

use rustix::{
    io::Errno,
    process::{Pid, Signal, WaitOptions, getpid, kill_process, kill_process_group, set_child_subreaper, wait, waitpid},
};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::unix::pipe,
    signal::unix::{SignalKind, signal},
};

use crate::{BuildError, Result, role::watch_termination};

/// Kills its own process group at the end of its standard input, which is when the supervisor has died.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM; read line; kill -s KILL 0";

/// What a supervisor reads from its standard input, as one line of JSON.
#[derive(Serialize, Deserialize)]
pub struct CommandRequest {
    pub arguments: Vec<String>,
    pub environment: Vec<(String, String)>,
    /// An `OsString`, unlike a `PathBuf`, can be encoded if it is not UTF-8.
    pub working_directory: OsString,
    pub stdout_path: OsString,
    pub stderr_path: OsString,
    pub timeout: Duration,
}

/// What a supervisor prints as JSON once no process of the command is left: the exit code, or `None` after a timeout.
pub type CommandOutcome = Result<Option<i32>>;

/// The main function of a supervisor.
pub async fn supervise_command() -> anyhow::Result<()> {
    // A signal to all of a service's processes must not end this one before its descendants.
    let _termination = watch_termination()?;
    set_child_subreaper(Some(getpid()))?;
    let mut input = BufReader::new(pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?).lines();
    let Some(Ok(request)) = input.next_line().await?.map(|line| serde_json::from_str(&line)) else { return Ok(()) };
    let outcome = tokio::select! {
        biased;
        _ = input.next_line() => return Ok(()),
        outcome = run_process_tree(request) => outcome,
    };
    // This fails if the worker no longer needs the outcome.
    _ = serde_json::to_writer(io::stdout(), &outcome);
    Ok(())
}

async fn run_process_tree(request: CommandRequest) -> CommandOutcome {
    let (timeout, mut child_signals) = (request.timeout, signal(SignalKind::child())?);
    let mut tree = ProcessTree::start()?;
    let command_id = tree.spawn_command(request)?;
    let wait_for_exit = async {
        loop {
            if let Some(exit_code) = tree.reap_children(command_id)? {
                return Ok(exit_code);
            }
            child_signals.recv().await;
        }
    };
    tokio::time::timeout(timeout, wait_for_exit).await.ok().transpose()
}

/// The descendants of this process. Dropping it kills and reaps them.
struct ProcessTree {
    /// The leader of the command's process group, until it is reaped. A command that led it could not call `setsid`.
    watchdog: Option<Child>,
}

impl ProcessTree {
    fn start() -> io::Result<Self> {
        let mut watchdog = Command::new("/bin/sh");
        watchdog.args(["-c", WATCHDOG_SCRIPT]).env_clear().stdin(Stdio::piped()).stdout(Stdio::null());
        Ok(Self { watchdog: Some(watchdog.process_group(0).spawn()?) })
    }

    fn spawn_command(&self, request: CommandRequest) -> Result<Pid> {
        let Some((program, arguments)) = request.arguments.split_first() else {
            return Err(BuildError::InvalidArgument("the command has no arguments".into()));
        };
        let mut command = Command::new(program);
        command.args(arguments).env_clear().envs(request.environment).current_dir(request.working_directory);
        command.stdout(File::create(request.stdout_path)?).stderr(File::create(request.stderr_path)?);
        command.stdin(Stdio::null()).process_group(Pid::as_raw(self.watchdog.as_ref().map(Pid::from_child)));
        let child = command.spawn().map_err(|error| {
            let message = format!("cannot start {program:?}: {error}");
            match Errno::from_io_error(&error) {
                Some(Errno::AGAIN | Errno::NOMEM | Errno::MFILE | Errno::NFILE | Errno::IO | Errno::TXTBSY) => {
                    BuildError::Io(message)
                }
                _ => BuildError::InvalidArgument(message),
            }
        })?;
        Ok(Pid::from_child(&child))
    }

    /// Reaps the children that have ended. Returns the exit code of `command_id` if it is one of them.
    fn reap_children(&mut self, command_id: Pid) -> io::Result<Option<i32>> {
        while let Some((id, status)) = wait(WaitOptions::NOHANG)? {
            if id == command_id {
                return Ok(status.exit_status().or(status.terminating_signal().map(|signal| 128 + signal)));
            }
            self.watchdog.take_if(|watchdog| Pid::from_child(watchdog) == id);
        }
        Ok(None)
    }
}

impl Drop for ProcessTree {
    fn drop(&mut self) {
        if let Some(mut watchdog) = self.watchdog.take() {
            _ = kill_process_group(Pid::from_child(&watchdog), Signal::KILL);
            _ = watchdog.wait();
        }
        // The children of a killed process become children of this one. `wait` fails once there is none.
        while let Ok(status) = wait(WaitOptions::NOHANG) {
            if status.is_none() {
                let killed_ids = Vec::from_iter(list_children().filter(|&id| kill_process(id, Signal::KILL).is_ok()));
                if killed_ids.is_empty() {
                    return tracing::warn!("a command has left a process that this user cannot kill");
                }
                killed_ids.into_iter().for_each(|id| _ = waitpid(Some(id), WaitOptions::empty()));
            }
        }
    }
}

/// Lists the children of this process, whose IDs cannot be reused until it reaps them.
fn list_children() -> impl Iterator<Item = Pid> {
    let parse_id = |text: &str| Pid::from_raw(text.parse().ok()?);
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(move |entry| {
        let id = parse_id(entry.file_name().to_str()?)?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        // The format is `ID (NAME) STATE PARENT_ID ...`.
        let parent_id = parse_id(String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(1)?)?;
        (parent_id == getpid()).then_some(id)
    })
}
