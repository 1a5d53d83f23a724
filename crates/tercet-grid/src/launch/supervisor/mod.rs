//! Takes the local nodes through a run: start, connect, load and faults, drain, stop.

mod faults;

use std::{
    collections::HashMap,
    fs,
    path::Path,
    process::ExitStatus,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anstream::eprintln;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::{
    Launch, MachineRecord, RunClock,
    children::{Child, Children},
    clock::read_monotonic_ns,
    control::{Command, NodeEvent, Notification, Phase},
    core_rate::measure_core_rate,
    kernel_errors::KernelErrors,
    round_trip,
    sampler::Sampler,
};
use crate::{
    fault::{Cause, FaultRecord, NetworkFaults},
    layout::{FAULT_FILE, NODE_LOG_FILE},
    plan::{NodeIndex, Plan, Role},
    storage::Log,
    workload::FaultKind,
};
use faults::{NodeState, Timers};

/// The longest time without any node making progress before the start.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
/// The time that a process has to exit after the drain.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for the start command to reach the nodes, and the increment for each node.
const START_DELAY: Duration = Duration::from_millis(100);
const START_DELAY_PER_NODE: Duration = Duration::from_micros(150);
/// The longest wait before signals and deadlines are checked again.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Supervisor<'a> {
    plan: &'a Arc<Plan>,
    directory: &'a Path,
    network: &'a NetworkFaults,
    is_rejoining: bool,
    record: MachineRecord,
    children: Children,
    nodes: HashMap<NodeIndex, NodeState>,
    timers: Timers,
    fault_log: Log<FaultRecord>,
    /// Whether every node has listened, after which each new process may connect at once.
    may_connect: bool,
    clock: Option<RunClock>,
    is_interrupted: Arc<AtomicBool>,
}

impl<'a> Supervisor<'a> {
    pub fn new(launch: &'a Launch) -> Result<Self> {
        let Launch { plan, directory, network, previous_record, .. } = launch;
        let is_interrupted = Arc::<AtomicBool>::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, Arc::clone(&is_interrupted))?;
            signal_hook::flag::register(signal, Arc::clone(&is_interrupted))?;
        }
        let first_generation = previous_record.as_ref().map_or(0, |record| record.max_generation + 1);
        Ok(Self {
            plan,
            directory,
            network,
            is_rejoining: previous_record.is_some(),
            record: previous_record.clone().unwrap_or_default(),
            children: Children::new(plan, directory)?,
            nodes: plan.get_local_nodes().into_iter().map(|node| (node, NodeState::new(first_generation))).collect(),
            timers: Timers::new(),
            fault_log: Log::open(&directory.join(FAULT_FILE))?,
            may_connect: false,
            clock: None,
            is_interrupted,
        })
    }

    pub fn run(mut self) -> Result<()> {
        let earlier_errors = KernelErrors::read()?;
        let clock = self.start_run()?;
        let sampler = Sampler::start(
            Arc::clone(self.plan),
            self.directory,
            self.children.table.clone(),
            &self.network.get_link_reader(),
            clock,
        )?;
        let workload = &self.plan.workload;
        self.run_until(clock.to_instant(workload.get_scored_range().end), |_| false)?;
        // Nodes of other machines may still need the local ones, so only a run on one machine ends its drain early.
        self.run_until(clock.to_instant(workload.get_end_time()), |this| {
            !this.plan.is_fleet() && this.count_children_before(Phase::Finished) == 0
        })?;
        sampler.stop()?;
        self.end_network_faults()?;
        self.record.link_counters = self.network.read_link_counters()?;
        self.record.kernel_errors = KernelErrors::read()?.subtract_counts(&earlier_errors);
        self.stop_nodes(|role| role != Role::Shard)?;
        self.stop_nodes(|role| role == Role::Shard)?;
        self.warn_of_untriggered_faults()?;
        self.record.core_rate = Some(measure_core_rate().context("cannot measure a core's rate over loopback")?);
        self.record.complete_run(self.directory)
    }

    fn start_run(&mut self) -> Result<RunClock> {
        if self.is_rejoining {
            let clock = self.start_clock()?;
            self.may_connect = true;
            self.restart_machine(clock.now())?;
            return Ok(clock);
        }
        if !self.plan.is_fleet() {
            self.record.round_trips_us = round_trip::measure_loopback(self.plan)?;
            self.start_nodes()?;
            self.wait_for_phase(Phase::Ready)?;
            return self.start_clock();
        }
        self.start_nodes()?;
        let clock = self.start_clock()?;
        let plan = Arc::clone(self.plan);
        let measurement = thread::spawn(move || round_trip::measure_fleet(&plan, clock));
        self.run_until(clock.to_instant(self.plan.workload.get_end_time()), |_| measurement.is_finished())?;
        self.record.round_trips_us = measurement.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        self.record.save(self.directory)?;
        Ok(clock)
    }

    fn start_nodes(&mut self) -> Result<()> {
        let nodes = self.plan.get_local_nodes();
        eprintln!("Starting {} processes", nodes.len());
        self.record.process_count = nodes.len() as u32;
        for node in nodes {
            self.spawn_node(node, Duration::ZERO)?;
            self.handle_activity(Duration::ZERO)?;
        }
        self.wait_for_phase(Phase::Listening)?;
        self.may_connect = true;
        self.children.running.values().for_each(|child| child.send_command(Command::Connect));
        Ok(())
    }

    fn start_clock(&mut self) -> Result<RunClock> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").context("cannot read the boot ID")?;
        if boot_id != self.record.boot_id {
            let delay_ns = match self.plan.start_at {
                Some(start_at) => start_at as i64 * 1_000_000_000 - UNIX_EPOCH.elapsed()?.as_nanos() as i64,
                None => (START_DELAY + START_DELAY_PER_NODE * self.record.process_count).as_nanos() as i64,
            };
            self.record.origin_ns = read_monotonic_ns() + delay_ns;
            self.record.boot_id = boot_id;
        }
        let clock = *self.clock.insert(RunClock::new(self.record.origin_ns));
        for child in self.children.running.values().filter(|child| child.phase == Phase::Ready) {
            child.send_command(Command::Start { origin_ns: clock.origin_ns });
        }
        self.schedule_faults()?;
        self.record.save(self.directory)?;
        let remaining = clock.to_instant(self.plan.workload.get_end_time()).duration_since(Instant::now());
        eprintln!("Running {:?}; it ends within {:.0} s", self.plan.workload.name, remaining.as_secs_f64());
        Ok(clock)
    }

    fn wait_for_phase(&mut self, phase: Phase) -> Result<()> {
        let mut pending_count = self.count_children_before(phase);
        while pending_count > 0 {
            let has_progressed = |this: &Self| this.count_children_before(phase) < pending_count;
            self.run_until(Instant::now() + STARTUP_TIMEOUT, has_progressed)?;
            ensure!(
                has_progressed(self),
                "{pending_count} nodes did not reach the phase {phase:?} within {STARTUP_TIMEOUT:?}; {}",
                self.describe_node_log()
            );
            pending_count = self.count_children_before(phase);
        }
        Ok(())
    }

    fn count_children_before(&self, phase: Phase) -> usize {
        self.children.running.values().filter(|child| child.phase < phase).count()
    }

    fn stop_nodes(&mut self, is_selected: impl Fn(Role) -> bool) -> Result<()> {
        let list_remaining = |this: &Self| -> Vec<NodeIndex> {
            this.children.running.keys().copied().filter(|&node| is_selected(this.plan.get_role(node))).collect()
        };
        for node in list_remaining(self) {
            let child = &self.children.running[&node];
            child.send_signal(Signal::CONT)?;
            child.send_command(Command::Stop);
        }
        self.run_until(Instant::now() + EXIT_TIMEOUT, |this| list_remaining(this).is_empty())?;
        let remaining = list_remaining(self);
        for &node in &remaining {
            let name = self.plan.format_node_name(node, self.children.running[&node].identity.generation);
            self.log_unexpected_exit(node, format!("{name} did not exit within {EXIT_TIMEOUT:?} after the drain"))?;
        }
        self.children.kill_children(&remaining)
    }

    /// Handles timers, notifications and exits until `deadline`, or until `is_done` holds.
    fn run_until(&mut self, deadline: Instant, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        while !is_done(self) && Instant::now() < deadline {
            let next_timer = self.run_due_timers()?.unwrap_or(deadline);
            self.handle_activity(next_timer.min(deadline).duration_since(Instant::now()).min(POLL_INTERVAL))?;
        }
        Ok(())
    }

    fn handle_activity(&mut self, timeout: Duration) -> Result<()> {
        let activity = self.children.wait_for_activity(timeout)?;
        ensure!(!self.is_interrupted.load(Ordering::SeqCst), "the run was interrupted, and its processes were stopped");
        activity.notifications.into_iter().try_for_each(|notification| self.handle_notification(notification))?;
        activity.exits.into_iter().try_for_each(|(child, status)| self.handle_exit(&child, status))
    }

    fn handle_notification(&mut self, notification: Notification) -> Result<()> {
        let Notification { node, generation, event } = notification;
        let Some(state) = self.nodes.get_mut(&node) else { return Ok(()) };
        if !state.is_current(generation) {
            state.is_draining &= !matches!(event, NodeEvent::Crashing { .. });
            return Ok(());
        }
        match event {
            NodeEvent::Crashing { cause, time, restart_delay } => {
                self.handle_crash(node, cause, time..time + restart_delay)
            }
            NodeEvent::Serving => self.end_planned_restart(node),
            NodeEvent::Pausing { length } => self.handle_pause_request(node, length),
            NodeEvent::Reached(phase) => {
                self.handle_progress(node, phase);
                Ok(())
            }
        }
    }

    fn handle_progress(&mut self, node: NodeIndex, phase: Phase) {
        let Some(child) = self.children.running.get_mut(&node) else { return };
        child.phase = phase;
        match (phase, self.clock) {
            (Phase::Listening, _) if self.may_connect => child.send_command(Command::Connect),
            (Phase::Ready, Some(clock)) => child.send_command(Command::Start { origin_ns: clock.origin_ns }),
            _ => {}
        }
    }

    fn handle_exit(&mut self, child: &Child, status: ExitStatus) -> Result<()> {
        let (node, generation) = (child.identity.node, child.identity.generation);
        let is_expected = match &self.nodes[&node] {
            state if state.is_draining => status.success(),
            // Its successor has taken over.
            _ if self.children.running.contains_key(&node) && status.code().is_some() => status.success(),
            state if !state.is_current(generation) => true,
            _ => status.success() && self.get_time() >= self.plan.workload.get_scored_range().end,
        };
        if is_expected {
            if self.nodes[&node].is_current(generation) {
                self.schedule_successor(node);
            }
            return Ok(());
        }
        let description = format!("{} ended with {status}", self.plan.format_node_name(node, generation));
        if self.clock.is_none() {
            bail!("{description} before the start; {}", self.describe_node_log());
        }
        self.log_unexpected_exit(node, description)
    }

    fn log_unexpected_exit(&mut self, node: NodeIndex, description: String) -> Result<()> {
        eprintln!("error: {description}; {}", self.describe_node_log());
        let now = self.get_time();
        let period = now..now.max(self.plan.workload.get_end_time());
        self.log_fault(Cause::UnexpectedExit(description), FaultKind::KillRestart, vec![node], period)
    }

    fn describe_node_log(&self) -> String {
        let path = self.directory.join(NODE_LOG_FILE);
        match fs::read_to_string(&path).unwrap_or_default().lines().find(|line| !line.is_empty()) {
            Some(line) => format!("{path:?} begins with {line:?}"),
            None => format!("{path:?} is empty"),
        }
    }

    fn get_time(&self) -> Duration {
        self.clock.map_or(Duration::ZERO, |clock| clock.now())
    }
}

impl Drop for Supervisor<'_> {
    fn drop(&mut self) {
        // Restores the default action of SIGINT and SIGTERM.
        self.is_interrupted.store(true, Ordering::SeqCst);
    }
}
