//! Starts and ends each fault at its time. Faults may overlap: a node stays down, or paused, until the last one ends.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    ops::Range,
    time::{Duration, Instant},
};

use anstream::eprintln;
use anyhow::Result;
use rustix::process::Signal;

use super::Supervisor;
use crate::{
    fault::{Cause, FaultRecord, read_fault_log},
    launch::{control::Command, read_samples},
    plan::NodeIndex,
    workload::{FaultKind, RestartMode},
};

/// A planned restart waits until the node's previous one has ended.
const RESTART_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Actions by run time, earliest first.
pub(super) type Timers = BinaryHeap<Reverse<(Duration, Action)>>;

/// Actions that are due at the same time run in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Action {
    StartFault(usize),
    EndNetworkFault(usize),
    Restart(NodeIndex),
    Resume(NodeIndex),
}

/// The state of a node that outlasts its processes.
#[derive(Default)]
pub(super) struct NodeState {
    next_generation: u32,
    /// Set from a kill until the restart.
    down_until: Option<Duration>,
    /// The process was told to drain for a rolling restart, and has not crashed on purpose since.
    pub is_draining: bool,
    /// The fault whose planned restart is under way, from its signal until the successor serves.
    planned_restart: Option<usize>,
    /// The time from the exit of this process until the start of the next.
    restart_delay: Option<Duration>,
    paused_until: Duration,
}

impl NodeState {
    pub fn new(first_generation: u32) -> Self {
        Self { next_generation: first_generation, ..Self::default() }
    }

    /// Returns whether `generation` is the process that is meant to be running.
    pub fn is_current(&self, generation: u32) -> bool {
        self.down_until.is_none() && generation + 1 == self.next_generation
    }
}

impl Supervisor<'_> {
    /// Logs every planned fault of the whole run, and sets timers for those that this launcher injects.
    pub(super) fn schedule_faults(&mut self) -> Result<()> {
        let earlier_records = read_fault_log(self.directory)?;
        for (index, fault) in self.plan.faults.iter().enumerate() {
            if !earlier_records.iter().any(|record| record.cause == Cause::Fault(index)) {
                self.log_fault(Cause::Fault(index), fault.spec.kind, fault.targets.clone(), fault.start..fault.end)?;
            }
            let has_passed = self.is_rejoining && fault.end < self.get_time();
            if !fault.spec.external && !has_passed {
                self.timers.push(Reverse((fault.start, Action::StartFault(index))));
            }
        }
        Ok(())
    }

    /// Runs the actions that are due, and returns the time of the next.
    pub(super) fn run_due_timers(&mut self) -> Result<Option<Instant>> {
        while let (Some(clock), Some(&Reverse((time, action)))) = (self.clock, self.timers.peek()) {
            if clock.to_instant(time) > Instant::now() {
                return Ok(Some(clock.to_instant(time)));
            }
            self.timers.pop();
            match action {
                Action::StartFault(index) => self.start_fault(index, time)?,
                Action::EndNetworkFault(index) => self.end_network_fault(index)?,
                Action::Restart(node) if self.nodes[&node].down_until == Some(time) => self.restart_node(node, time)?,
                Action::Resume(node) if self.nodes[&node].paused_until == time => {
                    self.signal_node(node, Signal::CONT)?
                }
                Action::Restart(_) | Action::Resume(_) => {}
            }
        }
        Ok(None)
    }

    /// Cancels every timer, and ends the network faults that are still in force.
    pub(super) fn end_network_faults(&mut self) -> Result<()> {
        for Reverse((_, action)) in std::mem::take(&mut self.timers) {
            if let Action::EndNetworkFault(index) = action {
                self.end_network_fault(index)?;
            }
        }
        Ok(())
    }

    /// Reports each `kill_giver` fault that killed none of its local targets.
    pub(super) fn warn_of_untriggered_faults(&self) -> Result<()> {
        let records = read_fault_log(self.directory)?;
        for (index, fault) in self.plan.faults.iter().enumerate().filter(|(_, fault)| fault.spec.trigger.is_some()) {
            // The first record is the planned one.
            let is_triggered = records.iter().filter(|record| record.cause == Cause::Fault(index)).count() > 1;
            if !is_triggered && !fault.spec.external && fault.targets.iter().any(|node| self.nodes.contains_key(node)) {
                eprintln!("warning: kill_giver with at_s = {} killed no node: no target made a gift", fault.spec.at_s);
            }
        }
        Ok(())
    }

    fn start_fault(&mut self, index: usize, time: Duration) -> Result<()> {
        let fault = &self.plan.faults[index];
        let local_targets: Vec<_> =
            fault.targets.iter().copied().filter(|node| self.nodes.contains_key(node)).collect();
        if time == fault.start {
            let at_s = time.as_secs_f64() - self.plan.workload.warmup_s;
            eprintln!(
                "{at_s:7.1} s: {} on {} nodes for {} s",
                fault.spec.kind,
                fault.targets.len(),
                fault.spec.length_s
            );
        }
        if fault.spec.kind.needs_namespace() {
            *self.record.fault_effect_counts.entry(index).or_default() += self.network.start_fault(index)?;
            let repeat_time = fault.spec.every_s.map(|every_s| time + Duration::from_secs_f64(every_s));
            self.timers.push(Reverse(match repeat_time {
                Some(time) if time < fault.end => (time, Action::StartFault(index)),
                _ => (fault.end, Action::EndNetworkFault(index)),
            }));
        }
        match fault.spec.kind {
            FaultKind::KillRestart | FaultKind::PowerLoss | FaultKind::SwapAddresses => {
                self.kill_nodes(&local_targets, fault.end)
            }
            FaultKind::RollingRestart => {
                local_targets.into_iter().try_for_each(|node| self.start_rolling_restart(index, node, time))
            }
            FaultKind::Pause => local_targets.into_iter().try_for_each(|node| self.pause_node(node, fault.end)),
            // The targets inject these into themselves.
            FaultKind::KillGiver | FaultKind::ClockStep => Ok(()),
            FaultKind::Cut
            | FaultKind::Delay
            | FaultKind::Lossy
            | FaultKind::ResetConnections
            | FaultKind::DropIdleFlows => Ok(()),
        }
    }

    fn start_rolling_restart(&mut self, index: usize, node: NodeIndex, time: Duration) -> Result<()> {
        let fault = &self.plan.faults[index];
        let (mode, length) = (fault.spec.mode.unwrap_or_default(), Duration::from_secs_f64(fault.spec.length_s));
        if mode == RestartMode::Drain {
            self.schedule_restarts(&[node], fault.end);
        } else if self.nodes[&node].planned_restart.is_some() || self.children.has_predecessor(node) {
            self.timers.push(Reverse((time + RESTART_RETRY_DELAY, Action::StartFault(index))));
            return Ok(());
        }
        let Some(child) = self.children.running.get(&node) else { return Ok(()) };
        child.send_command(Command::Restart { mode, grace_period: length });
        let state = self.nodes.entry(node).or_default();
        state.is_draining = mode != RestartMode::TakeOver;
        state.restart_delay = (mode == RestartMode::Restart).then_some(length);
        if mode != RestartMode::Drain {
            state.planned_restart = Some(index);
        }
        if mode == RestartMode::TakeOver { self.spawn_node(node, time) } else { Ok(()) }
    }

    /// Schedules the successor of a process that has exited for a restart.
    pub(super) fn schedule_successor(&mut self, node: NodeIndex) {
        if let Some(delay) = self.nodes.entry(node).or_default().restart_delay.take() {
            self.schedule_restarts(&[node], self.get_time() + delay);
        }
    }

    /// Logs the whole period of a planned restart, whose successor now serves.
    pub(super) fn end_planned_restart(&mut self, node: NodeIndex) -> Result<()> {
        let Some(index) = self.nodes.entry(node).or_default().planned_restart.take() else { return Ok(()) };
        let period = self.plan.faults[index].start..self.get_time();
        self.log_fault(Cause::Fault(index), FaultKind::RollingRestart, vec![node], period)
    }

    fn end_network_fault(&mut self, index: usize) -> Result<()> {
        *self.record.fault_effect_counts.entry(index).or_default() += self.network.end_fault(index)?;
        Ok(())
    }

    pub(super) fn handle_crash(&mut self, node: NodeIndex, cause: Cause, period: Range<Duration>) -> Result<()> {
        let kind = if cause == Cause::Behavior { FaultKind::KillRestart } else { FaultKind::KillGiver };
        self.kill_nodes(&[node], period.end)?;
        self.log_fault(cause, kind, vec![node], period)
    }

    pub(super) fn handle_pause_request(&mut self, node: NodeIndex, length: Duration) -> Result<()> {
        let now = self.get_time();
        self.pause_node(node, now + length)?;
        self.log_fault(Cause::Behavior, FaultKind::Pause, vec![node], now..now + length)
    }

    /// Logs the time since the earlier launcher's last sample as an outage, and restarts every node.
    pub(super) fn restart_machine(&mut self, now: Duration) -> Result<()> {
        let nodes = self.plan.get_local_nodes();
        let last_sample = read_samples(self.directory).ok().and_then(|mut samples| samples.pop());
        self.kill_nodes(&nodes, now)?;
        let outage = last_sample.map_or(Duration::ZERO, |sample| sample.time)..now;
        self.log_fault(Cause::MachineRestart, FaultKind::PowerLoss, nodes, outage)
    }

    pub(super) fn spawn_node(&mut self, node: NodeIndex, time: Duration) -> Result<()> {
        let state = self.nodes.entry(node).or_default();
        let generation = state.next_generation;
        *state = NodeState { planned_restart: state.planned_restart, ..NodeState::new(generation + 1) };
        if generation > self.record.max_generation {
            // Saved first, so that no name is used twice even if this process's files are lost.
            self.record.max_generation = generation;
            self.record.save(self.directory)?;
        }
        self.children.spawn_child(node, generation, self.plan.get_address(node, time))
    }

    fn kill_nodes(&mut self, nodes: &[NodeIndex], restart_time: Duration) -> Result<()> {
        self.schedule_restarts(nodes, restart_time);
        self.children.kill_children(nodes)
    }

    fn schedule_restarts(&mut self, nodes: &[NodeIndex], restart_time: Duration) {
        for &node in nodes {
            let state = self.nodes.entry(node).or_default();
            state.down_until = state.down_until.max(Some(restart_time));
            self.timers.push(Reverse((restart_time, Action::Restart(node))));
        }
    }

    /// Kills a process that is still draining, and starts the next one.
    fn restart_node(&mut self, node: NodeIndex, time: Duration) -> Result<()> {
        self.children.kill_children(&[node])?;
        // After the scored period a new process would have no work, except for the calls that a planned restart has withheld.
        let has_work = time < self.plan.workload.get_scored_range().end || self.nodes[&node].planned_restart.is_some();
        if has_work { self.spawn_node(node, time) } else { Ok(()) }
    }

    fn pause_node(&mut self, node: NodeIndex, resume_time: Duration) -> Result<()> {
        let state = self.nodes.entry(node).or_default();
        state.paused_until = state.paused_until.max(resume_time);
        self.timers.push(Reverse((resume_time, Action::Resume(node))));
        self.signal_node(node, Signal::STOP)
    }

    fn signal_node(&self, node: NodeIndex, signal: Signal) -> Result<()> {
        Ok(self.children.list_processes(node).try_for_each(|child| child.send_signal(signal))?)
    }

    pub(super) fn log_fault(
        &mut self,
        cause: Cause,
        kind: FaultKind,
        nodes: Vec<NodeIndex>,
        period: Range<Duration>,
    ) -> Result<()> {
        self.fault_log.append_records(&[FaultRecord { cause, kind, nodes, start: period.start, end: period.end }])
    }
}
