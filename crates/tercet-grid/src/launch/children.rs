//! Spawns, signals and reaps the node processes.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{self, BufRead, BufReader, PipeReader, PipeWriter},
    net::SocketAddr,
    os::unix::process::{CommandExt, ExitStatusExt},
    path::{Path, PathBuf},
    process::{self, ChildStdin, ExitStatus, Stdio},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::Errno,
    process::{Pid, Resource, Rlimit, Signal, WaitOptions, getrlimit, kill_process, setrlimit, wait, waitpid},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

use super::control::{Command, Notification, Phase, write_message};
use crate::{
    layout::NODE_LOG_FILE,
    plan::{NodeIndex, Plan},
};

/// Descriptors that the launcher needs besides one pipe for each node.
const RESERVED_DESCRIPTORS: u64 = 64;

#[derive(Clone, Copy)]
pub(super) struct ProcessIdentity {
    pub node: NodeIndex,
    pub generation: u32,
    pub pid: Pid,
    pub address: SocketAddr,
}

/// The running processes, shared with the sampler.
#[derive(Clone, Default)]
pub(super) struct ProcessTable(Arc<Mutex<HashMap<NodeIndex, ProcessIdentity>>>);

impl ProcessTable {
    /// Returns those of `nodes` that are running.
    pub fn list_identities(&self, nodes: impl Iterator<Item = NodeIndex>) -> Vec<ProcessIdentity> {
        let table = self.lock();
        nodes.filter_map(|node| table.get(&node).copied()).collect()
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<NodeIndex, ProcessIdentity>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A process that has not been reaped, so its ID cannot belong to another.
pub(super) struct Child {
    pub identity: ProcessIdentity,
    pub phase: Phase,
    commands: ChildStdin,
}

impl Child {
    pub fn send_command(&self, command: Command) {
        // A write fails only if the process has ended, which `Children::wait_for_activity` reports.
        let _ = write_message(&self.commands, &command);
    }

    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        Ok(kill_process(self.identity.pid, signal)?)
    }
}

/// What the processes did since the last call. A process's notifications never come later than its exit.
#[derive(Default)]
pub(super) struct Activity {
    pub notifications: Vec<Notification>,
    pub exits: Vec<(Child, ExitStatus)>,
}

/// The node processes of this machine. Dropping it kills them.
pub(super) struct Children {
    pub running: BTreeMap<NodeIndex, Child>,
    /// The processes that a running one is about to take over from. The sampler observes them until they exit.
    predecessors: HashMap<NodeIndex, Child>,
    pub table: ProcessTable,
    directory: PathBuf,
    nodes_by_pid: HashMap<Pid, NodeIndex>,
    notification_reader: BufReader<PipeReader>,
    notification_writer: PipeWriter,
    node_log: File,
    has_exited_child: Arc<AtomicBool>,
    shared_cores: CpuSet,
    pinned_cores: HashMap<NodeIndex, CpuSet>,
}

impl Children {
    pub fn new(plan: &Plan, directory: &Path) -> Result<Self> {
        raise_descriptor_limit(plan.get_local_nodes().len() as u64)?;
        let (shared_cores, pinned_cores) = divide_cores(plan)?;
        sched_setaffinity(None, &shared_cores)?;
        let (notification_reader, notification_writer) = io::pipe()?;
        rustix::io::ioctl_fionbio(&notification_reader, true)?;
        let has_exited_child = Arc::default();
        signal_hook::flag::register(signal_hook::consts::SIGCHLD, Arc::clone(&has_exited_child))?;
        Ok(Self {
            running: BTreeMap::new(),
            predecessors: HashMap::new(),
            table: ProcessTable::default(),
            directory: directory.to_owned(),
            nodes_by_pid: HashMap::new(),
            notification_reader: BufReader::new(notification_reader),
            notification_writer,
            node_log: File::options().create(true).append(true).open(directory.join(NODE_LOG_FILE))?,
            has_exited_child,
            shared_cores,
            pinned_cores,
        })
    }

    pub fn has_predecessor(&self, node: NodeIndex) -> bool {
        self.predecessors.contains_key(&node)
    }

    pub fn list_processes(&self, node: NodeIndex) -> impl Iterator<Item = &Child> {
        self.predecessors.get(&node).into_iter().chain(self.running.get(&node))
    }

    /// Starts a process, beside the node's running one if there is one. The kernel kills it when the calling thread ends.
    pub fn spawn_child(&mut self, node: NodeIndex, generation: u32, address: SocketAddr) -> Result<()> {
        // This path stays valid if the executable is replaced during the run.
        let mut command = process::Command::new("/proc/self/exe");
        command.arg0(env!("CARGO_PKG_NAME")).arg("node").arg(&self.directory);
        command.args([node.to_string(), generation.to_string(), address.to_string()]);
        command.stdin(Stdio::piped()).stdout(self.notification_writer.try_clone()?).stderr(self.node_log.try_clone()?);
        // Ctrl-C reaches only the launcher, which can then tell it from a crash.
        command.process_group(0);

        // The child inherits the affinity, so its runtime sees the right number of cores from the start.
        sched_setaffinity(None, self.pinned_cores.get(&node).unwrap_or(&self.shared_cores))?;
        let result = command.spawn();
        sched_setaffinity(None, &self.shared_cores)?;
        let mut child = result.with_context(|| {
            format!("cannot start a process after {}; check `ulimit -u` and kernel.pid_max", self.running.len())
        })?;

        let identity = ProcessIdentity { node, generation, pid: Pid::from_child(&child), address };
        let commands = child.stdin.take().context("the child has no standard input")?;
        self.nodes_by_pid.insert(identity.pid, node);
        self.table.lock().entry(node).or_insert(identity);
        let predecessor = self.running.insert(node, Child { identity, phase: Phase::Spawned, commands });
        self.predecessors.extend(predecessor.map(|child| (node, child)));
        Ok(())
    }

    /// Kills those of `nodes` that are running, and waits until they have ended.
    pub fn kill_children(&mut self, nodes: &[NodeIndex]) -> Result<()> {
        let processes = nodes.iter().flat_map(|&node| self.list_processes(node));
        let pids = Vec::from_iter(processes.map(|child| child.identity.pid));
        let children: Vec<_> = pids.into_iter().filter_map(|pid| self.remove_child(pid)).collect();
        children.iter().try_for_each(|child| child.send_signal(Signal::KILL))?;
        for child in children {
            waitpid(Some(child.identity.pid), WaitOptions::empty())?;
        }
        Ok(())
    }

    /// Waits until a process sends a notification, a signal arrives or `timeout` has passed.
    pub fn wait_for_activity(&mut self, timeout: Duration) -> Result<Activity> {
        match poll(&mut [PollFd::new(self.notification_reader.get_ref(), PollFlags::IN)], Some(&timeout.try_into()?)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let mut activity = Activity::default();
        // `wait` scans every child, so it is called only after a SIGCHLD.
        if self.has_exited_child.swap(false, Ordering::SeqCst) {
            // Other threads run programs such as `tc`, and wait for those themselves.
            let options = WaitOptions::NOHANG | WaitOptions::from_bits_retain(nix::libc::__WNOTHREAD as u32);
            while let Ok(Some((pid, status))) = wait(options) {
                let child = self.remove_child(pid);
                activity.exits.extend(child.map(|child| (child, ExitStatus::from_raw(status.as_raw()))));
            }
        }
        // Lines are written atomically, so the pipe is never empty within one.
        for line in (&mut self.notification_reader).lines().map_while(Result::ok) {
            let notification = serde_json::from_str(&line).with_context(|| format!("a node wrote {line:?}"))?;
            activity.notifications.push(notification);
        }
        Ok(activity)
    }

    fn remove_child(&mut self, pid: Pid) -> Option<Child> {
        let node = self.nodes_by_pid.remove(&pid)?;
        let child = match self.predecessors.get(&node).is_some_and(|child| child.identity.pid == pid) {
            true => self.predecessors.remove(&node),
            false => self.running.remove(&node),
        };
        let mut table = self.table.lock();
        table.remove(&node);
        table.extend(self.list_processes(node).map(|remaining| (node, remaining.identity)));
        child
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        let nodes: Vec<_> = self.running.keys().chain(self.predecessors.keys()).copied().unique().collect();
        if let Err(error) = self.kill_children(&nodes) {
            eprintln!("error: cannot stop the nodes: {error:#}");
        }
    }
}

fn raise_descriptor_limit(node_count: u64) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let (available, required) = (maximum.unwrap_or(u64::MAX), node_count + RESERVED_DESCRIPTORS);
    ensure!(available >= required, "{node_count} nodes need {required} descriptors, but `ulimit -Hn` is {available}");
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Returns the cores of ordinary nodes, and those of each stampeded shard.
/// A shard has its cores to itself as long as more than half of the machine's remain for the other nodes.
fn divide_cores(plan: &Plan) -> Result<(CpuSet, HashMap<NodeIndex, CpuSet>)> {
    let mut shared_cores = sched_getaffinity(None)?;
    let mut pinned_cores = HashMap::new();
    let Some(core_count) = plan.scale.stampede_shard_cores else { return Ok((shared_cores, pinned_cores)) };
    let available: Vec<_> = (0..CpuSet::MAX_CPU).rev().filter(|&core| shared_cores.is_set(core)).collect();
    let mut next_cores = available.iter().copied().cycle();
    let shards = plan.stampedes.iter().map(|stampede| stampede.shard);
    for shard in shards.filter(|&shard| plan.get_machine(shard) == plan.machine_index) {
        ensure!(
            core_count as usize <= available.len(),
            "`stampede_shard_cores` is {core_count}, but the machine has {}",
            available.len()
        );
        pinned_cores.entry(shard).or_insert_with(|| {
            let mut cores = CpuSet::new();
            for core in next_cores.by_ref().take(core_count as usize) {
                cores.set(core);
                if shared_cores.count() as usize - 1 > available.len() / 2 {
                    shared_cores.unset(core);
                }
            }
            cores
        });
    }
    Ok((shared_cores, pinned_cores))
}
