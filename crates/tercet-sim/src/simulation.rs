//! The event loop, and the phases of a run with their checks.

use std::time::Duration;

use tercet_check::{Options, Verdict, ViolationKind};
use tercet_proto::Address;

use crate::application::Application;
use crate::ledger::Ledger;
use crate::lying_giver::CHECKS_DESPITE_LIES;
use crate::network::{Network, PORT};
use crate::process::Process;
use crate::random::Random;
use crate::scenario::{Impairments, Profile, ProgramSettings, Scenario};
use crate::timeline::{Event, Timeline};

/// A run that exceeds this is a livelock. A typical run has a few thousand steps.
const MAX_STEPS: usize = 3_000_000;
const PHASE_TIMEOUT: Duration = Duration::from_hours(2);
/// Covers a flood of slow calls, and a handler that reads a stream of a silent giver.
const MAX_GIFT_DELAY: Duration = Duration::from_secs(15);

/// Everything outside the processes.
pub struct World {
    pub scenario: Scenario,
    pub random: Random,
    pub timeline: Timeline,
    pub network: Network,
    pub ledger: Ledger,
}

impl World {
    /// Returns the addresses that `node` advertises.
    pub fn list_addresses(&self, node: usize) -> Vec<Address> {
        let settings = &self.scenario.nodes[node];
        let text = match settings.has_host_name {
            true => format!("{}:{PORT}", format_host_name(node)),
            false => self.network.interfaces[node].address.to_string(),
        };
        settings.is_dialable.then(|| text.parse().expect("the address is well-formed")).into_iter().collect()
    }

    pub fn record_progress(&mut self, call: tercet_check::CallId) {
        self.ledger.progress_times.insert(call.reference, self.timeline.now);
    }

    /// Appends `event` to the history of the current process of `node`.
    pub fn record_event(&mut self, node: usize, event: tercet_check::Event) {
        self.timeline.write_trace(node, format_args!("{event:?}"));
        self.ledger.append_event(node, self.timeline.now, event);
    }
}

pub fn format_host_name(node: usize) -> String {
    format!("node{node}.test")
}

pub struct Simulation {
    pub world: World,
    /// The current process of each node, or `None` while the node is down.
    pub processes: Vec<Option<Process>>,
    pub fault_period_end: Duration,
    pub has_lying_givers: bool,
    pub has_concurrent_streams: bool,
    remaining_faults: usize,
    step_count: usize,
}

impl Simulation {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut random = Random::new(seed);
        let scenario = Scenario::generate(&mut random);
        let mut timeline = Timeline::new(is_traced);
        timeline.count_variant("profile", &scenario.profile);
        timeline.write_trace(0, format_args!("{:?} {:?} {:?}", scenario.profile, scenario.network, scenario.program));
        for (node, settings) in scenario.nodes.iter().enumerate() {
            timeline.write_trace(node, format_args!("{settings:?}"));
            timeline.schedule_event(Duration::ZERO, Event::StartNode(node));
        }
        let network = Network::new(&scenario, Random::new(!seed));
        Self {
            processes: scenario.nodes.iter().map(|_| None).collect(),
            fault_period_end: Duration::ZERO,
            remaining_faults: scenario.max_faults,
            has_lying_givers: false,
            has_concurrent_streams: false,
            step_count: 0,
            world: World { scenario, random, timeline, network, ledger: Ledger::default() },
        }
    }

    /// Makes streams frequent, and lets a few of their bytes open a secondary connection.
    pub fn enable_concurrent_streams(&mut self) {
        let World { scenario, random, .. } = &mut self.world;
        self.has_concurrent_streams = true;
        (scenario.program.stream, scenario.program.flood) =
            (if scenario.profile == Profile::LargeReplies { 0.0 } else { 0.5 }, 0.0);
        scenario.program.bursts_per_process = scenario.program.bursts_per_process.min(5);
        scenario.program.min_stream_limit = 400 * crate::content::KIB;
        scenario.fault_probability /= 8.0;
        for node in &mut scenario.nodes {
            node.config.secondary_threshold_bytes = random.choose_item([1, 1, 8192]);
            node.config.max_connections_per_session = random.choose_item([1, 2, 4, 8, 8, 8, 8, 8]);
        }
    }

    pub fn run_phases(&mut self) -> Result<(), String> {
        let liveness = self.run_program().and_then(|()| self.drain_tables()).and_then(|()| self.check_recovery());
        // A safety violation often causes a liveness failure, and is the more useful report.
        self.check_histories(liveness.is_ok())?;
        liveness?;
        if self.has_lying_givers {
            return Ok(());
        }
        self.world.ledger.check_failures(self.world.scenario.profile)
    }

    pub fn wake_node(&mut self, node: usize) {
        if let Some(process) = self.processes[node].as_mut().and_then(|process| process.resume(&mut self.world)) {
            process.run_step(&mut self.world);
            if process.has_exited() {
                self.restart_node(node, false, Duration::ZERO);
            }
        }
    }

    /// Runs the random programs under faults, ends the faults, and calls each remaining reference once.
    fn run_program(&mut self) -> Result<(), String> {
        self.wait_until("the program ends", PHASE_TIMEOUT, |process| {
            process.applications().all(Application::is_program_finished)
        })?;
        self.remaining_faults = 0;
        self.processes
            .iter_mut()
            .flatten()
            .flat_map(|process| &mut process.partitions)
            .for_each(|partition| partition.crashes_after_handshake = false);
        self.world.network.settings.impairments = Impairments::default();
        let last_segment_time = self.fault_period_end + 2 * self.world.scenario.network.max_latency;
        while self.run_step(last_segment_time.max(self.world.network.last_replay_time))? {}
        self.wait_for_operations()?;
        self.world.scenario.program = ProgramSettings::default();
        self.broadcast_command(Application::call_each_reference);
        self.wait_for_operations()
    }

    /// Releases everything. Every gauge of every node must return to zero within the documented bounds.
    fn drain_tables(&mut self) -> Result<(), String> {
        self.broadcast_command(Application::release_all);
        let config = self.world.scenario.timeouts();
        let bound = 2 * config.lease_duration + config.certificate_ttl + config.handoff_timeout;
        let timeout = self.world.scenario.scale_to_slowest_clock(bound + Duration::from_secs(30));
        self.wait_until("every table is empty", timeout, Process::is_empty)
    }

    /// Whatever happened before, one node can now connect to another and call it.
    fn check_recovery(&mut self) -> Result<(), String> {
        let host = self.world.random.draw_integer(0..=1);
        let caller = (host + self.world.random.draw_integer(1..=self.processes.len() - 1)) % self.processes.len();
        while self.run_step(self.world.timeline.now)? {}
        self.world.ledger.require_success();
        // A fallback to TCP takes several round trips, on a clock that may run twice as fast.
        self.world.network.limit_latency(self.world.scenario.timeouts().handoff_timeout / 250);
        self.run_command(host, 0, Application::publish_object);
        self.run_command(caller, self.world.scenario.nodes[caller].partition_count - 1, |application, world| {
            application.connect_node(world, host);
            application.call_each_reference(world);
        });
        self.wait_for_operations()?;
        self.drain_tables()?;
        (0..self.processes.len()).for_each(|node| self.world.record_event(node, tercet_check::Event::Exit));
        Ok(())
    }

    fn check_histories(&mut self, is_complete: bool) -> Result<(), String> {
        let has_crash = !self.world.ledger.terminated_nodes.is_empty();
        self.processes.drain(..).flatten().for_each(|process| process.terminate(&mut self.world, true));
        let scenario = &self.world.scenario;
        let options = Options {
            handoff_timeout: scenario.scale_to_slowest_clock(scenario.timeouts().handoff_timeout),
            slack: Duration::from_secs(1),
            shared_clock: true,
            // A revocation that timed out can still take effect, and no history shows that.
            fault_free: !scenario.profile.has_all_faults() && !has_crash && !self.world.ledger.has_failed_revocation(),
            max_gift_delay: (!scenario.profile.has_all_faults()).then_some(MAX_GIFT_DELAY),
            outages: self.world.ledger.outages.clone(),
            clock_stops: self.world.ledger.clock_stops.clone(),
            ..Options::default()
        };
        let report = tercet_check::check_histories(self.world.ledger.finish_histories(), &options);
        self.world.timeline.coverage.insert("order races".to_owned(), report.counts.order_races);
        // A host infers from its own clock that a recipient has not timed out, so that rule needs similar rates.
        let is_applicable = |kind| match self.has_lying_givers {
            true => CHECKS_DESPITE_LIES.contains(&kind),
            false => kind != ViolationKind::RunAfterFailedHandoff || scenario.has_similar_clock_rates(),
        };
        match report.violations.iter().find(|violation| is_applicable(violation.kind)) {
            Some(violation) => Err(format!("history violation {:?}: {}", violation.kind, violation.message)),
            None if is_complete && report.verdict == Verdict::Inconclusive => {
                Err(format!("inconclusive history: {report}"))
            }
            None => Ok(()),
        }
    }

    fn broadcast_command(&mut self, command: fn(&mut Application, &mut World)) {
        for node in 0..self.processes.len() {
            (0..self.world.scenario.nodes[node].partition_count)
                .for_each(|partition| self.run_command(node, partition, command));
        }
    }

    fn run_command(&mut self, node: usize, partition: usize, command: impl FnOnce(&mut Application, &mut World)) {
        let process = self.processes[node].as_mut().and_then(|process| process.resume(&mut self.world));
        command(
            &mut process.expect("every process runs after the faults end").partitions[partition].application,
            &mut self.world,
        );
        self.wake_node(node);
    }

    fn wait_for_operations(&mut self) -> Result<(), String> {
        self.wait_until("every operation ends", PHASE_TIMEOUT, Process::is_idle)
    }

    /// Runs until `condition` holds for every node at once.
    fn wait_until(&mut self, name: &str, timeout: Duration, condition: fn(&Process) -> bool) -> Result<(), String> {
        let deadline = self.world.timeline.now + timeout;
        while let Some(node) = self.processes.iter().position(|process| !process.as_ref().is_some_and(condition)) {
            if !self.run_step(deadline)? {
                let state = self.processes[node]
                    .as_ref()
                    .map(|process| process.applications().map(Application::describe_state).collect::<String>());
                return Err(format!("timed out waiting until {name}: n{node} has {}", state.unwrap_or_default()));
            }
        }
        self.world.timeline.write_trace(0, format_args!("PHASE COMPLETE: {name}"));
        Ok(())
    }

    /// Handles one event. Returns whether there was one before `deadline`.
    fn run_step(&mut self, deadline: Duration) -> Result<bool, String> {
        let Some(event) = self.world.timeline.pop_event(deadline) else { return Ok(false) };
        let world = &mut self.world;
        match event {
            Event::Network(event) => {
                let node = world.network.handle_event(&mut world.timeline, event);
                // A scheduling delay lets several datagrams arrive in one batch.
                let delay = Duration::from_micros(world.random.choose_item([0, 0, 20, 500]));
                world.timeline.schedule_event(world.timeline.now + delay, Event::WakeNode(node));
            }
            Event::WakeNode(node) => {
                self.wake_node(node);
                self.has_lying_givers.then(|| self.inject_false_resolution(node));
            }
            Event::StartNode(node) => {
                self.processes[node] = Some(Process::start(world, node));
                self.wake_node(node);
            }
        }
        if self.remaining_faults > 0 && self.world.random.draw_bool(self.world.scenario.fault_probability) {
            self.remaining_faults -= 1;
            self.inject_fault();
        }
        self.step_count += 1;
        if self.step_count > MAX_STEPS { Err(format!("livelock: more than {MAX_STEPS} steps")) } else { Ok(true) }
    }
}
