//! Child processes of this executable, pinned to cores and controlled by JSON lines on their standard streams.

use std::{
    io::{BufRead, BufReader, Write},
    process::{self, ChildStdin, ChildStdout, Command, ExitCode, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    sys::{
        resource::{Resource, getrlimit, setrlimit},
        signal::{Signal, kill},
    },
    unistd::Pid,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{runtime, sync::oneshot, task::LocalSet};

use crate::{
    assignments,
    load::{self, Generator},
    path::{Link, Path},
    systems::{self, Host, Network},
    trial::Task,
};

/// A run that takes longer than this has hung; SIGALRM then ends it.
const RUN_TIMEOUT_SECONDS: u32 = 240;

/// The job of a child process.
#[derive(Serialize, Deserialize)]
pub enum Role {
    /// Runs `task`, on `path` or else on loopback, and sends its measurement.
    Coordinator {
        task: Task,
        path: Option<Path>,
    },
    /// Sends its `Target`, then serves.
    Host(Box<Host>),
    /// Prepares its load, synchronizes with the coordinator, runs the load and sends a `Report`.
    Generator(Box<Generator>),
    Assignments(Box<assignments::Role>),
}

/// A running child process. It is killed when dropped, and exits when its parent does.
pub struct Child {
    process: process::Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl Child {
    pub fn spawn(role: Role, cores: &[usize]) -> Result<Self> {
        Self::spawn_behind_link(role, cores, None)
    }

    pub fn spawn_behind_link(role: Role, cores: &[usize], link: Option<Link>) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let mut process = command.arg("--child").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let input = process.stdin.take().expect("stdin is piped");
        let output = BufReader::new(process.stdout.take().expect("stdout is piped"));
        let mut child = Self { process, input, output };
        child.send(&(role, cores, link))?;
        if link.is_some() {
            // `ip` can miss a device while another process adds one.
            child.receive::<()>()?;
        }
        Ok(child)
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        write_message(&mut self.input, message)
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        if self.output.read_line(&mut line)? == 0 {
            bail!("child process {} ended with {}", self.process.id(), self.process.wait()?);
        }
        Ok(serde_json::from_str(&line)?)
    }

    /// Returns the user and kernel CPU time of all threads.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        Ok(nix::time::clock_getcpuclockid(Pid::from_raw(self.process.id() as i32))?.now()?.into())
    }

    pub fn pause(&self) -> Result<()> {
        Ok(kill(Pid::from_raw(self.process.id() as i32), Signal::SIGSTOP)?)
    }

    pub fn read_resident_bytes(&self) -> Result<u64> {
        let status = procfs::process::Process::new(self.process.id() as i32)?.status()?;
        Ok(status.rssanon.context("the host process has exited")? * 1024)
    }
}

/// A generator's side of the barrier that separates preparation from measurement.
pub struct StartBarrier(oneshot::Receiver<()>);

impl StartBarrier {
    pub async fn wait(self) -> Result<()> {
        send_to_parent(&())?;
        Ok(self.0.await?)
    }
}

/// Returns the cores on which this process may run.
pub fn list_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(Pid::this())?;
    Ok((0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect())
}

/// Returns the cores that remain, and `count` others. The latter are at most half of `cores`, unless that is one core.
pub fn reserve_cores(cores: &[usize], count: usize) -> (&[usize], &[usize]) {
    let available_count = cores.len().div_ceil(2);
    if count > available_count {
        eprintln!("warning: a role gets {available_count} cores instead of {count}");
    }
    let (remaining, reserved) = cores.split_at(cores.len() - count.min(available_count));
    (if remaining.is_empty() { cores } else { remaining }, reserved)
}

/// Runs `future` on a new runtime, which is single-threaded if `thread_count` is 1.
pub fn block_on<T>(thread_count: usize, future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder =
        if thread_count == 1 { runtime::Builder::new_current_thread() } else { runtime::Builder::new_multi_thread() };
    LocalSet::new().block_on(&builder.worker_threads(thread_count).enable_all().build()?, future)
}

/// The entry point of a child process.
pub fn run_child() -> Result<ExitCode> {
    let line = std::io::stdin().lines().next().context("standard input has no role")??;
    let (role, cores, link): (Role, Vec<usize>, Option<Link>) = serde_json::from_str(&line)?;
    pin_to_cores(&cores)?;
    // A paused process cannot watch its parent.
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    if let Some(link) = link {
        link.enter_namespace()?;
        send_to_parent(&())?;
    }
    match role {
        Role::Coordinator { task, path } => {
            nix::unistd::alarm::set(RUN_TIMEOUT_SECONDS);
            set_descriptor_limit(None)?;
            let network = path.map_or(Ok(Network::LOOPBACK), Path::create_network)?;
            watch_parent();
            send_to_parent(&task.measure(network, &cores)?)?;
            Ok(ExitCode::SUCCESS)
        }
        Role::Host(host) => block_on(cores.len(), async {
            watch_parent();
            set_descriptor_limit(host.descriptor_limit)?;
            send_to_parent(&systems::start_host(&host).await?)?;
            host.busy_poll.then(load::spawn_busy_poller);
            std::future::pending().await
        }),
        Role::Assignments(role) => block_on(role.count_threads(cores.len()), async {
            let _nodes = role.run(watch_parent()).await?;
            std::future::pending().await
        }),
        Role::Generator(generator) => block_on(generator.thread_count, async {
            // The clients stay connected until the coordinator has read the host's memory use.
            let (report, _clients) = generator.run(watch_parent()).await?;
            send_to_parent(&report)?;
            std::future::pending().await
        }),
    }
}

/// Starts a thread that opens the barrier at the parent's next line, and ends this process when the parent exits.
fn watch_parent() -> StartBarrier {
    let (sender, receiver) = oneshot::channel();
    thread::spawn(move || {
        let mut lines = std::io::stdin().lines();
        if lines.next().is_some() && sender.send(()).is_ok() {
            lines.next();
        }
        process::exit(0)
    });
    StartBarrier(receiver)
}

pub fn pin_to_cores(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(sched_setaffinity(Pid::this(), &set)?)
}

/// Sets the soft limit on open files to `limit`, or to the hard limit if `limit` is `None`.
fn set_descriptor_limit(limit: Option<u64>) -> Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, limit.unwrap_or(hard_limit), hard_limit)?)
}

pub fn send_to_parent(message: &impl Serialize) -> Result<()> {
    write_message(&mut std::io::stdout(), message)
}

fn write_message(writer: &mut impl Write, message: &impl Serialize) -> Result<()> {
    Ok(writer.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}
