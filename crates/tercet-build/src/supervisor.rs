//! The process between a worker and one command.
//!
//! It is a child subreaper, so every process of the command remains its descendant, in whatever group or session. It
//! kills them all when the command exits or times out, and when its standard input ends: the worker has then cancelled
//! the job, or has died.

use std::{
    ffi::{OsStr, OsString},
    fs::{self, File},
    io::{self, Read, Write},
    ops::Range,
    os::{fd::AsFd, unix::process::CommandExt},
    pin::pin,
    process::{Child, Command, Stdio},
    time::Duration,
};

use futures_util::FutureExt;
use rustix::{
    io::{Errno, ioctl_fionread},
    process::{
        Pid, Resource, Rlimit, Signal, WaitOptions, getpid, getrlimit, kill_process, kill_process_group,
        set_child_subreaper, setrlimit, wait, waitpid,
    },
};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    net::unix::pipe,
    signal::unix::{self, SignalKind, signal},
};

use crate::{
    BuildError, Result,
    resources::{ProcessLimitProbe, set_fixed_limits},
    role::watch_termination,
};

/// The values that identify the processes of one command.
const MARKERS: Range<u64> = (1 << 62)..(1 << 63);
const PROCESS_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// Acts at the end of its standard input, which is when the supervisor has died, perhaps together with the worker.
///
/// It kills each process whose soft `RLIMIT_LOCKS` is `$0`, until it finds no new one, and then its own process group.
const WATCHDOG_SCRIPT: &str = r#"
    trap '' HUP INT TERM
    read line
    until [ "${paths-none}" = "$previous_paths" ]; do
        previous_paths=${paths-none}
        paths=$(grep -ls "^Max file locks  *$0 " /proc/[0-9]*/limits)
        for path in $paths; do
            path=${path#/proc/}
            kill -s KILL "${path%/limits}" 2>/dev/null
        done
    done
    kill -s KILL 0
"#;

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

/// How a command has ended.
#[derive(Serialize, Deserialize)]
pub struct CommandExit {
    /// `None` after a timeout.
    pub code: Option<i32>,
    /// Whether a `fork` may have failed at `RLIMIT_NPROC`.
    pub was_near_process_limit: bool,
}

/// What a supervisor prints as JSON once no process of the command is left.
///
/// The error is [`BuildError::Io`] only if the command has not started.
pub type CommandOutcome = Result<CommandExit>;

/// The main function of a supervisor.
pub async fn supervise_command() -> anyhow::Result<()> {
    let termination = watch_termination()?;
    set_child_subreaper(Some(getpid()))?;
    let mut input = BufReader::new(pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?).lines();
    let Some(Ok(request)) = input.next_line().await?.map(|line| serde_json::from_str(&line)) else { return Ok(()) };
    let outcome = tokio::select! {
        biased;
        _ = input.next_line() => return Ok(()),
        // A service manager signals the command's processes too, so what they do next is not the job's result.
        () = termination => Err(BuildError::Unavailable("the command's supervisor was told to terminate".into())),
        // Yielding lets the runtime deliver a signal that arrived before the command's end.
        outcome = run_process_tree(request).then(|outcome| tokio::task::yield_now().map(|()| outcome)) => outcome,
    };
    // This fails if the worker no longer needs the outcome.
    _ = serde_json::to_writer(io::stdout(), &outcome);
    Ok(())
}

async fn run_process_tree(request: CommandRequest) -> CommandOutcome {
    let child_signals = signal(SignalKind::child())?;
    let ((stdout_log, stdout), (stderr_log, stderr)) =
        (Log::create(&request.stdout_path)?, Log::create(&request.stderr_path)?);
    let tree = ProcessTree::start()?;
    set_fixed_limits();
    let command_id = tree.spawn_command(&request, stdout, stderr)?;
    let exit = wait_for_exit(tree, command_id, child_signals, [stdout_log, stderr_log], request.timeout);
    exit.await.map_err(|error| BuildError::Unavailable(format!("the command's supervisor failed: {error}")))
}

async fn wait_for_exit(
    mut tree: ProcessTree,
    command_id: Pid,
    mut child_signals: unix::Signal,
    [mut stdout_log, mut stderr_log]: [Log; 2],
    timeout: Duration,
) -> io::Result<CommandExit> {
    let mut timeout = pin!(tokio::time::sleep(timeout));
    let (probe, mut has_timed_out, mut was_near_process_limit) = (ProcessLimitProbe::start()?, false, false);
    // The exit is checked after the timeout too, because this process may have been paused for both.
    let code = loop {
        let code = tree.reap_children(command_id)?;
        was_near_process_limit = was_near_process_limit || probe.is_near_limit();
        if code.is_some() || has_timed_out {
            break code;
        }
        tokio::select! {
            () = &mut timeout => has_timed_out = true,
            _ = child_signals.recv() => {}
            () = tokio::time::sleep(PROCESS_SAMPLE_INTERVAL) => {}
            Err(error) = stdout_log.copy_continuously() => return Err(error),
            Err(error) = stderr_log.copy_continuously() => return Err(error),
        }
    };
    drop(tree);
    stdout_log.copy_remainder()?;
    stderr_log.copy_remainder()?;
    Ok(CommandExit { code, was_near_process_limit })
}

/// Copies a pipe to a file. A command that had the file itself would truncate it by opening `/dev/stderr`.
struct Log {
    pipe: pipe::Receiver,
    file: File,
}

impl Log {
    /// Also returns the command's end of the pipe.
    fn create(path: &OsStr) -> io::Result<(Self, Stdio)> {
        let (reader, writer) = io::pipe()?;
        Ok((Self { pipe: pipe::Receiver::from_owned_fd(reader.into())?, file: File::create(path)? }, writer.into()))
    }

    /// Copies until the pipe ends. Dropping the future loses nothing.
    async fn copy_continuously(&mut self) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        while let length @ 1.. = self.pipe.read(&mut buffer).await? {
            self.file.write_all(&buffer[..length])?;
        }
        Ok(())
    }

    /// Copies what the pipe holds now. A process outside the tree could keep it open.
    fn copy_remainder(mut self) -> io::Result<()> {
        let pipe = File::from(self.pipe.into_nonblocking_fd()?);
        let mut remainder = vec![0; ioctl_fionread(&pipe)? as usize];
        (&pipe).read_exact(&mut remainder)?;
        self.file.write_all(&remainder)
    }
}

/// The descendants of this process. Dropping it kills and reaps them.
struct ProcessTree {
    /// The leader of the command's process group, until it is reaped. A command that led it could not call `setsid`.
    watchdog: Option<Child>,
}

impl ProcessTree {
    fn start() -> io::Result<Self> {
        let (mut watchdog, marker) = (Command::new("/bin/sh"), rand::random_range(MARKERS));
        watchdog
            .args(["-c", WATCHDOG_SCRIPT, &marker.to_string()])
            .env_clear()
            .stdin(Stdio::piped())
            .stdout(Stdio::null());
        let tree = Self { watchdog: Some(watchdog.process_group(0).spawn()?) };
        // Linux does not enforce this limit, and every descendant inherits it. Below a lower hard limit, there is no marker.
        _ = setrlimit(Resource::Locks, Rlimit { current: Some(marker), ..getrlimit(Resource::Locks) });
        Ok(tree)
    }

    fn spawn_command(&self, request: &CommandRequest, stdout: Stdio, stderr: Stdio) -> Result<Pid> {
        let Some((program, arguments)) = request.arguments.split_first() else {
            return Err(BuildError::InvalidArgument("the command has no arguments".into()));
        };
        let mut command = Command::new(program);
        command.args(arguments).env_clear().envs(request.environment.iter().cloned());
        command.current_dir(&request.working_directory).stdout(stdout).stderr(stderr);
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
pub fn list_children() -> impl Iterator<Item = Pid> {
    let parse_id = |text: &str| Pid::from_raw(text.parse().ok()?);
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(move |entry| {
        let id = parse_id(entry.file_name().to_str()?)?;
        let stat = fs::read(entry.path().join("stat")).ok()?;
        // The format is `ID (NAME) STATE PARENT_ID ...`.
        let parent_id = parse_id(String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(1)?)?;
        (parent_id == getpid()).then_some(id)
    })
}
