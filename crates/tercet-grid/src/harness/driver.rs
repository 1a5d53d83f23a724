//! The state that all tasks of a node process share, and the phases of its life.

use std::{
    fmt, io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rand::{SeedableRng, rngs::SmallRng};
use tercet_check::{Event, HEARTBEAT_INTERVAL, NodeName, Recorder};
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::SetOnce,
    task::JoinHandle,
};
use tokio_util::task::TaskTracker;

use super::{schedule::Assignment, timer::Timer};
use crate::{
    launch::{NodeProcess, RunClock, StopReason},
    measure::{AssignmentOutcome, Gauges, Meter},
    plan::{NodeIndex, Plan, Role},
    workload::{Trigger, Workload},
};

/// The time that the node gets to transmit a gift before `kill_giver` ends the process.
const TRANSMIT_DELAY: Duration = Duration::from_micros(20);
/// An operation of an overload that cannot start within this time is scored as failed. Otherwise the load would not fall
/// when the overload ends.
const MAX_LATENESS: Duration = Duration::from_secs(2);

/// The recorders and the clock of this process. It lives as long as the process.
pub struct Driver {
    pub process: NodeProcess,
    /// Has a token for each fresh object that this node hosts.
    pub fresh_objects: TaskTracker,
    /// The tasks that still have something to record.
    tasks: TaskTracker,
    read_gauges: fn() -> Gauges,
    recorder: Recorder,
    timer: Arc<Timer>,
    id_count: AtomicU64,
    started: SetOnce<(RunClock, Meter)>,
}

impl Driver {
    /// Starts the history in the subdirectory `history_directory`.
    pub fn start(process: NodeProcess, history_directory: &str, read_gauges: fn() -> Gauges) -> Result<&'static Self> {
        let name = NodeName { identity: process.index, incarnation: process.generation };
        let driver: &Self = Box::leak(Box::new(Self {
            read_gauges,
            fresh_objects: TaskTracker::new(),
            tasks: TaskTracker::new(),
            recorder: Recorder::create(&process.directory.join(history_directory), name)?,
            timer: Timer::start()?,
            id_count: AtomicU64::new(0),
            started: SetOnce::new(),
            process,
        }));
        tokio::spawn(driver.record_heartbeats());
        Ok(driver)
    }

    /// Reports that this node is ready, and waits for the launcher to start the run.
    pub async fn start_clock(&self) -> Result<()> {
        let clock = self.process.wait_for_start().await;
        self.started.set((clock, Meter::create(&self.process, clock)?)).ok().context("the run has already started")
    }

    /// Waits until this node's work is over and the launcher lets it exit, or until the launcher stops it.
    pub async fn drain(&self) -> StopReason {
        let wait_until_idle = async {
            self.sleep_until(self.load_end()).await;
            for tracker in [&self.tasks, &self.fresh_objects] {
                tracker.close();
                tracker.wait().await;
            }
        };
        tokio::select! {
            () = wait_until_idle => self.process.finish().await,
            reason = self.process.wait_for_stop() => reason,
        }
    }

    /// Ends the history and the measurements.
    pub fn end_records(&self) {
        self.meter().finish((self.read_gauges)());
        match self.tasks.len() {
            0 => self.record(Event::Exit),
            task_count => self.log(format_args!("{task_count} tasks outlasted `drain_s`")),
        }
    }

    pub fn plan(&self) -> &Plan {
        &self.process.plan
    }

    pub fn workload(&self) -> &Workload {
        &self.plan().workload
    }

    pub fn index(&self) -> NodeIndex {
        self.process.index
    }

    pub fn role(&self) -> Role {
        self.plan().get_role(self.index())
    }

    pub fn name(&self) -> NodeName {
        NodeName { identity: self.index(), incarnation: self.process.generation }
    }

    /// Returns this node's IP address with port 0, to which its other sockets bind so that network faults reach them.
    pub fn ephemeral_address(&self) -> SocketAddr {
        SocketAddr::new(self.process.address.ip(), 0)
    }

    /// Looks up the current address of `node`.
    pub fn get_address(&self, node: NodeIndex) -> SocketAddr {
        self.plan().get_address(node, self.now())
    }

    /// Opens a connection outside the node, from [`Self::ephemeral_address`].
    pub async fn connect_tcp(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.bind(self.ephemeral_address())?;
        socket.connect(address).await
    }

    /// Returns the run time at which all jobs end.
    pub fn load_end(&self) -> Duration {
        self.workload().get_scored_range().end
    }

    /// Returns the timeout of a small call.
    pub fn call_timeout(&self) -> Duration {
        Duration::from_secs_f64(self.workload().calls.deadline_s)
    }

    /// Returns the meter. [`Self::wait_for_start`] or a sleep until a run time must come first.
    pub fn meter(&self) -> &Meter {
        &self.started.get().expect("the run has started").1
    }

    /// Returns the run time, which is 0 before the start.
    pub fn now(&self) -> Duration {
        self.started.get().map_or(Duration::ZERO, |(clock, _)| clock.now())
    }

    /// Returns whether it is too late to start an operation that was due at `scheduled`.
    pub fn is_overdue(&self, scheduled: Duration) -> bool {
        self.now() > scheduled + MAX_LATENESS
            && self.workload().list_overloads().iter().any(|overload| overload.contains(&scheduled))
    }

    /// Waits until this process has the run's clock. A peer can get it first.
    pub async fn wait_for_start(&self) -> RunClock {
        self.started.wait().await.0
    }

    pub async fn sleep_until(&self, run_time: Duration) {
        self.timer.sleep_until(self.wait_for_start().await.to_instant(run_time)).await;
    }

    /// Waits until `assignment` is due. If it is overdue, scores it as failed and returns false.
    pub async fn wait_for_assignment(&self, assignment: &Assignment) -> bool {
        self.sleep_until(assignment.job.start()).await;
        let is_overdue = self.is_overdue(assignment.job.start());
        if is_overdue {
            let token = self.meter().start_assignment(assignment.describe_start());
            self.meter().end_assignment(token, AssignmentOutcome::Unanswered);
        }
        !is_overdue
    }

    pub async fn sleep_for(&self, duration: Duration) {
        if !duration.is_zero() {
            self.timer.sleep_until(Instant::now() + duration).await;
        }
    }

    /// Sleeps for `delay`, or returns `None` when the load ends first.
    pub async fn sleep_within_load(&self, delay: Duration) -> Option<()> {
        let end = self.now() + delay;
        self.sleep_until(end.min(self.load_end())).await;
        (end < self.load_end()).then_some(())
    }

    /// Call it after sending a gift. If a `kill_giver` fault is due, lets the node transmit and kills the process.
    pub async fn trigger_kill_after_send(&self) {
        if self.process.is_kill_giver_due(Trigger::AfterSend) {
            tokio::task::yield_now().await;
            self.sleep_for(TRANSMIT_DELAY).await;
            self.process.trigger_kill_giver(Trigger::AfterSend);
        }
    }

    /// Spawns a task that the drain waits for.
    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.tasks.spawn(task)
    }

    /// Appends `event` to the history.
    pub fn record(&self, event: Event) {
        self.recorder.record(event);
    }

    /// Appends `message` to the log that the nodes of a machine share, in one write so that lines do not mix.
    pub fn log(&self, message: fmt::Arguments) {
        let line = format!("{:.3} {}: {message}\n", self.now().as_secs_f64(), self.process.name);
        eprint!("{line}");
    }

    /// Returns an ID that is unique in the run.
    pub fn allocate_id(&self) -> u64 {
        self.compose_id(self.name(), self.id_count.fetch_add(1, Ordering::Relaxed))
    }

    /// Returns the ID that is number `serial` of `process`.
    pub fn compose_id(&self, process: NodeName, serial: u64) -> u64 {
        const PROCESS_BITS: u32 = 26;
        let process_number = process.incarnation * self.plan().get_node_count() + process.identity;
        assert!(process_number < 1 << PROCESS_BITS, "the IDs of {process} would not be unique");
        serial << PROCESS_BITS | u64::from(process_number)
    }

    /// Creates a generator that depends only on the seed, `label` and this process's name.
    pub fn create_rng(&self, label: &str) -> SmallRng {
        SmallRng::from_rng(&mut self.plan().create_rng(label, self.compose_id(self.name(), 0)))
    }

    /// The only periodic task of an idle worker. It lets the checker tell a pause from a missed deadline.
    async fn record_heartbeats(&self) {
        loop {
            self.recorder.record_heartbeat();
            let gauges = (self.read_gauges)();
            self.recorder.record(Event::Refuse { call_count: gauges.refused_call_count });
            if let Some((_, meter)) = self.started.get() {
                meter.sample_gauges(gauges);
            }
            self.sleep_for(HEARTBEAT_INTERVAL).await;
        }
    }
}
