//! A node process's view of the launcher.

use std::{
    io,
    net::SocketAddr,
    os::fd::AsFd,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustix::process::{Signal, getpid, kill_process, nice, set_parent_process_death_signal};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    net::unix::pipe::Receiver,
    sync::Mutex,
};

use super::{
    RunClock,
    control::{Command, NodeEvent, Notification, Phase, write_message},
};
use crate::{
    fault::Cause,
    plan::{NodeIndex, Plan, Role},
    workload::{RestartMode, Trigger},
};

/// From this many nodes on one machine, workers get a lower priority. A busy machine would otherwise give a hot shard
/// no more of a core than any worker (`journal/measurements/shared-cores.md`).
const MIN_NODES_FOR_WORKER_NICENESS: usize = 1000;
const WORKER_NICENESS: i32 = 5;

/// The command line of a node process.
#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    directory: PathBuf,
    index: NodeIndex,
    generation: u32,
    address: SocketAddr,
}

/// Why the launcher tells a process to end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StopReason {
    EndOfRun,
    RollingRestart { mode: RestartMode, grace_period: Duration },
}

/// The identity of this process, and its channel to the launcher.
///
/// A node binds `address`, awaits [`Self::wait_for_peers`], connects, awaits [`Self::wait_for_start`], does its work and
/// awaits [`Self::finish`]. A restarted one binds after those waits. Standard input and output are the channel, so a node must not use them.
pub struct NodeProcess {
    pub plan: Arc<Plan>,
    pub index: NodeIndex,
    /// The number of earlier processes of this node.
    pub generation: u32,
    /// The name of this process in the history.
    pub name: String,
    pub address: SocketAddr,
    /// The run's output directory.
    pub directory: PathBuf,
    spawn_instant: Instant,
    clock: OnceLock<RunClock>,
    /// The launcher's command to end. A node that is slow to connect gets it before the one to start.
    stop_reason: OnceLock<StopReason>,
    /// Opened at first use, which is inside the node's runtime.
    commands: Mutex<Option<Lines<BufReader<Receiver>>>>,
    /// The indexes of the `kill_giver` faults that target this node.
    kill_giver_faults: Vec<usize>,
}

impl NodeProcess {
    /// Loads the plan, and makes the kernel kill this process when the launcher ends.
    pub fn attach(arguments: NodeArguments) -> Result<Self> {
        // If the launcher has already ended, the first use of the channel ends this process.
        set_parent_process_death_signal(Some(Signal::KILL))?;
        rustix::thread::set_name(c"tercet-grid")?;
        let NodeArguments { directory, index, generation, address } = arguments;
        let plan = Arc::new(Plan::load(&directory)?);
        ensure!(index < plan.get_node_count(), "the plan has no node {index}");
        if plan.get_role(index) == Role::Worker && plan.get_local_nodes().len() >= MIN_NODES_FOR_WORKER_NICENESS {
            nice(WORKER_NICENESS)?;
        }
        let faults = plan.faults.iter().enumerate();
        let kill_giver_faults = faults
            .filter(|(_, fault)| fault.spec.trigger.is_some() && !fault.spec.external && fault.targets.contains(&index))
            .map(|(fault_index, _)| fault_index)
            .collect();
        Ok(Self {
            name: plan.format_node_name(index, generation),
            plan,
            index,
            generation,
            address,
            directory,
            spawn_instant: Instant::now(),
            clock: OnceLock::new(),
            stop_reason: OnceLock::new(),
            commands: Mutex::new(None),
            kill_giver_faults,
        })
    }

    /// Reports that this node is listening, and waits until the other nodes of its machine are.
    pub async fn wait_for_peers(&self) {
        self.notify_launcher(NodeEvent::Reached(Phase::Listening));
        while self.receive_command().await != Command::Connect {}
    }

    /// Reports that this node is ready, and waits for the run's clock. Run time 0 may be in the future or in the past.
    pub async fn wait_for_start(&self) -> RunClock {
        self.notify_launcher(NodeEvent::Reached(Phase::Ready));
        loop {
            if let Command::Start { origin_ns } = self.receive_command().await {
                crate::fault::schedule_clock_steps(&self.plan, self.index, origin_ns);
                return *self.clock.get_or_init(|| RunClock::new(origin_ns));
            }
        }
    }

    /// Reports that this process, which has replaced an earlier one, answers calls.
    pub fn report_serving(&self) {
        self.notify_launcher(NodeEvent::Serving);
    }

    /// Reports that this node's work is over, and waits until it may exit.
    pub async fn finish(&self) -> StopReason {
        self.notify_launcher(NodeEvent::Reached(Phase::Finished));
        self.wait_for_stop().await
    }

    /// Waits until the launcher tells this process to end. This is cancel safe.
    pub async fn wait_for_stop(&self) -> StopReason {
        loop {
            match self.stop_reason.get() {
                Some(&reason) => return reason,
                None => _ = self.receive_command().await,
            }
        }
    }

    /// Kills this process with SIGKILL. The launcher restarts the node after `restart_delay`.
    pub fn crash(&self, restart_delay: Duration) -> ! {
        self.kill_self(Cause::Behavior, restart_delay)
    }

    /// Has the launcher stop this process with SIGSTOP for `length`.
    pub fn pause(&self, length: Duration) {
        self.notify_launcher(NodeEvent::Pausing { length });
    }

    /// Returns whether [`Self::trigger_kill_giver`] would kill this process.
    pub fn is_kill_giver_due(&self, trigger: Trigger) -> bool {
        self.find_due_fault(trigger).is_some()
    }

    /// Kills this process if a `kill_giver` fault with `trigger` has started since the process did.
    pub fn trigger_kill_giver(&self, trigger: Trigger) {
        if let Some(fault_index) = self.find_due_fault(trigger) {
            let fault = &self.plan.faults[fault_index];
            self.kill_self(Cause::Fault(fault_index), fault.end - fault.start);
        }
    }

    fn find_due_fault(&self, trigger: Trigger) -> Option<usize> {
        let clock = self.clock.get()?;
        self.kill_giver_faults.iter().copied().find(|&fault_index| {
            let fault = &self.plan.faults[fault_index];
            fault.spec.trigger == Some(trigger)
                && (self.spawn_instant..Instant::now()).contains(&clock.to_instant(fault.start))
        })
    }

    fn kill_self(&self, cause: Cause, restart_delay: Duration) -> ! {
        let time = self.clock.get().map_or(Duration::ZERO, RunClock::now);
        self.notify_launcher(NodeEvent::Crashing { cause, time, restart_delay });
        let result = kill_process(getpid(), Signal::KILL);
        unreachable!("the process survived SIGKILL: {result:?}")
    }

    fn notify_launcher(&self, event: NodeEvent) {
        let notification = Notification { node: self.index, generation: self.generation, event };
        write_message(io::stdout().lock(), &notification).unwrap_or_else(|error| self.exit_without_launcher(&error));
    }

    async fn receive_command(&self) -> Command {
        let command = self.read_command().await.unwrap_or_else(|error| self.exit_without_launcher(&error));
        match command {
            Command::Stop => _ = self.stop_reason.set(StopReason::EndOfRun),
            Command::Restart { mode, grace_period } => {
                _ = self.stop_reason.set(StopReason::RollingRestart { mode, grace_period })
            }
            Command::Connect | Command::Start { .. } => {}
        }
        command
    }

    async fn read_command(&self) -> io::Result<Command> {
        let mut commands = self.commands.lock().await;
        let lines = match &mut *commands {
            Some(lines) => lines,
            None => {
                let receiver = Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?;
                commands.insert(BufReader::with_capacity(256, receiver).lines())
            }
        };
        let line = lines.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(serde_json::from_str(&line)?)
    }

    fn exit_without_launcher(&self, error: &io::Error) -> ! {
        eprintln!("{}: the channel to the launcher failed: {error}", self.name);
        std::process::exit(1)
    }
}
