//! The task that connects one partition's endpoint to its socket, timer and handlers.
//!
//! Each iteration serves, in this order and each within a bound, so that none starves:
//!
//! 1. Received datagrams and timers: acknowledgements, liveness and replies.
//! 2. Calls of established sessions, which the endpoint orders fairly, and then destructors.
//! 3. Datagrams to send.
//! 4. Handshakes.
//!
//! Bulk data moves on the tasks of TCP connections, between iterations.

mod bulk;
mod classes;
mod connection;
mod cpu_usage;
mod datagram;
mod dispatch;
mod event;
mod executor;
mod handlers;
mod intake;
mod listener;
mod lone_caller;
mod mailbox;
mod maintenance;
mod objects;
mod offload;
mod overload;
pub mod platform;
mod read_threshold;
mod record_writer;
mod request;
mod reservations;
mod running_work;
mod send_options;
mod shares;
mod spin;
mod starvation;
mod supervisor;
mod throttled;
mod timer;
mod turn;
mod watchdog;
mod yielded;

use std::cell::OnceCell;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tercet_proto::{IoEvent, Phase, RecordReader, SessionId, Time, log_line};
use tokio::sync::Semaphore;
use tokio::task::yield_now;

pub(crate) use self::bulk::{Budget, Gates, QUANTUM_BYTES};
pub(crate) use self::classes::{ClassScheduler, NodeLoad};
use self::connection::Connection;
pub(crate) use self::connection::ConnectionState;
use self::cpu_usage::CpuUsage;
use self::datagram::{MAX_TRANSMITS_PER_BATCH, ReadProgress, SendQueue, receive_batch};
pub(crate) use self::dispatch::unblock_queue;
use self::dispatch::{Dispatcher, Role};
pub(crate) use self::event::deliver_final_events;
pub(crate) use self::executor::Executor;
pub(crate) use self::handlers::Handlers;
pub(crate) use self::mailbox::Mailbox;
use self::maintenance::Maintenance;
pub(crate) use self::objects::ObjectTable;
use self::offload::Offload;
use self::platform::{BoxFuture, DatagramSocket};
pub(crate) use self::record_writer::RecordWriter;
pub(crate) use self::reservations::{record_pending_call, reserve_result};
pub(crate) use self::running_work::{RunningWork, WorkGuard};
use self::spin::SpinBudget;
pub(crate) use self::starvation::CallTimer;
use self::starvation::StarvationDetector;
pub use self::supervisor::ShutdownReport;
pub(crate) use self::supervisor::Supervisor;
use self::timer::Timer;
use self::turn::Turn;
use self::watchdog::{Activity, Heartbeat};
use crate::node::WeakNode;
use crate::shared::{Shared, State, StateGuard};

/// A timer that fires this late indicates that the process was stalled.
const STALL_THRESHOLD: Duration = Duration::from_millis(20);
/// Limits the socket reads after a stall, so that neither a flood nor a lack of CPU postpones timeouts.
const MAX_READ_AFTER_STALL: Duration = Duration::from_millis(100);
/// An iteration empties the socket if this suffices. The endpoint's queues are fair and lose nothing, unlike the socket's.
const MAX_READ_BATCHES: usize = 32;
/// What an iteration sends beyond its responses if one read has emptied the socket. The answers fit a buffer of 208 KiB.
const MAX_REQUEST_BATCHES: usize = 4;
/// While datagrams are discarded, reading is cheap, and an empty socket shortens the wait of the others.
const MAX_DISCARDING_BATCHES: usize = 256;
/// Limits such a read on a host that is too slow even to discard.
const MAX_DISCARDING_READ: Duration = Duration::from_secs(2);
/// The calls that such a read has admitted must start in the same iteration, or a light caller's would wait behind them.
const MAX_SLICE_AFTER_DISCARDS: Duration = Duration::from_millis(500);
/// A driver that user code blocks in its second iteration runs timers only in its first.
const CATCH_UP_TIMER_STEPS: usize = 16;
/// A read of up to this many bytes takes microseconds, so the time slice after it needs no further reading of the clock.
const MAX_SHORT_READ_BYTES: usize = 512;
const SEND_RETRY_DELAY: Duration = Duration::from_millis(1);

struct Driver {
    shared: Arc<Shared>,
    /// Weak, so that a driver which user code blocks does not keep the port of a stopped node.
    socket: Weak<dyn DatagramSocket>,
    heartbeat: Arc<Heartbeat>,
    dispatcher: Dispatcher,
    offload: Arc<Offload>,
    /// Datagrams remain here after an iteration only if the socket or a lane was full.
    unsent: SendQueue,
    /// When the next iteration is due without further input.
    deadline: Option<Time>,
    /// The driver has not waited since the previous iteration, so the runtime may not have polled the socket.
    is_due: bool,
    /// The reads of the current iteration, at least one.
    read_batch_count: usize,
    /// Calls, destructors or handshakes may wait.
    has_queued_work: bool,
    /// `offload` may have queued jobs.
    has_jobs: bool,
    /// Datagrams go through `offload`, because it has threads or earlier datagrams.
    shares_datagrams: bool,
    timer: Timer,
    turn: Turn,
    starvation: StarvationDetector,
    maintenance: Maintenance,
    spin_budget: SpinBudget,
    cpu_usage: CpuUsage,
}

impl Driver {
    fn new(node: WeakNode, socket: &Arc<dyn DatagramSocket>, offload: Arc<Offload>, heartbeat: Arc<Heartbeat>) -> Self {
        let shared = node.shared().clone();
        let max_spin =
            if shared.runtime.is_simulated { Duration::ZERO } else { shared.settings.config.max_spin_duration };
        Self {
            socket: Arc::downgrade(socket),
            heartbeat,
            dispatcher: Dispatcher::new(node, Role::Driver(Semaphore::new(shared.runtime.thread_count - 1).into())),
            offload,
            unsent: SendQueue::default(),
            deadline: None,
            is_due: false,
            read_batch_count: 1,
            has_queued_work: false,
            has_jobs: true,
            shares_datagrams: false,
            timer: Timer::new(),
            turn: Turn::default(),
            starvation: StarvationDetector::default(),
            maintenance: Maintenance::default(),
            spin_budget: SpinBudget::new(max_spin),
            cpu_usage: CpuUsage::default(),
            shared,
        }
    }

    /// Runs until the endpoint has closed or the watchdog has replaced this driver.
    async fn run(mut self, is_catching_up: bool) {
        self.dispatcher.is_catching_up = is_catching_up;
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        self.shared.mailbox.set_driver_waker(|| self.heartbeat.record_progress().then_some(waker));
        self.heartbeat.clone().watch_future(self.run_iterations()).await;
        self.offload.finish_work();
        // The next driver must send what this one has left, and register with the socket again.
        self.shared.update(|_| {});
        self.shared.mailbox.wake_driver();
    }

    async fn run_iterations(&mut self) -> Option<()> {
        let shared = self.shared.clone();
        // A predecessor has left datagrams unread and timers due.
        self.deadline = self.dispatcher.is_catching_up.then_some(Time::ZERO);
        while self.heartbeat.record_progress() {
            self.is_due = self.serve_endpoint(&shared, true).await?;
            if self.has_jobs {
                let start = shared.runtime.now();
                if shared.settings.has_peer_filter {
                    self.heartbeat.record_activity(Activity::Notifying);
                }
                self.shares_datagrams |= self.offload.run_share();
                self.heartbeat.record_activity(Activity::Serving);
                self.dispatcher.input_duration = self.dispatcher.input_duration.min(MAX_READ_AFTER_STALL)
                    + (shared.runtime.now() - start).min(STALL_THRESHOLD);
                // The results leave before other tasks run.
                self.is_due |= self.serve_endpoint(&shared, false).await? || self.has_jobs;
                self.has_queued_work = true;
            }
            self.dispatcher.is_catching_up = false;
            if self.is_due {
                self.turn.share_thread(&shared.runtime).await;
            } else {
                self.wait_for_work().await;
            }
        }
        None
    }

    /// Receives, dispatches and sends, with one lock unless user code intervenes. Returns whether work is left, or `None`
    /// if the endpoint or the socket is closed.
    async fn serve_endpoint(&mut self, shared: &Shared, reads_socket: bool) -> Option<bool> {
        // Dropping the node can take the lock, so it outlives the guards.
        let node = OnceCell::new();
        let has_datagrams = {
            let mut guard = None;
            let has_datagrams = reads_socket && self.receive_input(shared, &mut guard)?;
            self.has_queued_work = self.dispatcher.run_time_slice(shared, &mut guard, &node, &self.heartbeat);
            if self.dispatcher.yield_count == 0 {
                return self.send_output(shared, guard, has_datagrams);
            }
            has_datagrams
        };
        // The calls of woken tasks share the next packets.
        for _ in 0..self.dispatcher.yield_count {
            self.turn.yield_to_woken_tasks(&shared.runtime).await;
        }
        let mut guard = None;
        if shared.mailbox.is_notified() {
            self.has_queued_work = self.dispatcher.run_time_slice(shared, &mut guard, &node, &self.heartbeat);
        }
        self.send_output(shared, guard, has_datagrams)
    }

    /// Handles datagrams, and the timers if they are due. Returns whether the socket may have more datagrams.
    fn receive_input<'a>(&mut self, shared: &'a Shared, guard: &mut Option<StateGuard<'a>>) -> Option<bool> {
        let (socket, now) = (self.socket.upgrade()?, self.shared.runtime.now());
        let due_at = self.deadline.filter(|&deadline| deadline <= now);
        self.turn.start_iteration(due_at.unwrap_or(now), self.has_queued_work);
        if !self.is_due {
            self.starvation.record_wait(due_at.unwrap_or(now));
        }
        // Packets that arrived during a stall must be read first, or their senders would appear silent.
        let has_stalled = due_at.is_some_and(|due_at| now - due_at > STALL_THRESHOLD);
        let may_continue = |progress: &ReadProgress| {
            let elapsed = shared.runtime.now() - now;
            match progress.is_discarding {
                true => progress.batch_count < MAX_DISCARDING_BATCHES && elapsed < MAX_DISCARDING_READ,
                false => (has_stalled || progress.batch_count < MAX_READ_BATCHES) && elapsed < MAX_READ_AFTER_STALL,
            }
        };
        let mut progress = ReadProgress::default();
        let has_datagrams = loop {
            let has_datagrams = receive_batch(shared, guard, &*socket, has_stalled || self.is_due, &mut progress);
            if !has_datagrams || !may_continue(&progress) {
                break has_datagrams;
            }
        };
        self.read_batch_count = progress.batch_count;
        let is_busy = has_stalled || has_datagrams || self.has_queued_work || progress.batch_count > 1;
        let read_end = if is_busy { shared.runtime.now() } else { now };
        let max_duration = if progress.is_discarding { MAX_SLICE_AFTER_DISCARDS } else { MAX_READ_AFTER_STALL };
        self.dispatcher.input_duration = (read_end - now).min(max_duration);
        let last_arrival = progress.last_arrival.unwrap_or(now);
        let read_time = if has_datagrams { last_arrival } else { last_arrival.max(now) };
        let state = guard.get_or_insert_with(|| shared.lock());
        state.handlers.overload.record_read(has_datagrams, now);
        state.endpoint.set_input_lag(read_end - read_time);
        let has_due_timer = self.deadline.is_some_and(|deadline| deadline <= read_end);
        let is_short = !is_busy && !has_due_timer && progress.byte_count <= MAX_SHORT_READ_BYTES;
        self.dispatcher.recent_time = is_short.then(|| progress.batch_start.unwrap_or(now));
        // A timer that has become due during a long read must not wait for the next one.
        if has_due_timer {
            let (mut state, now) = shared.relock(guard.take());
            state.endpoint.set_input_lag(now - read_time);
            // Each datagram can start a timer.
            let step_count = if self.dispatcher.is_catching_up { CATCH_UP_TIMER_STEPS } else { progress.batch_count };
            (0..step_count).for_each(|_| state.endpoint.handle_timeout());
        }
        Some(has_datagrams)
    }

    /// Sends datagrams and performs the endpoint's I/O requests. Returns whether work is left.
    fn send_output(&mut self, shared: &Shared, guard: Option<StateGuard<'_>>, has_datagrams: bool) -> Option<bool> {
        let socket = self.socket.upgrade()?;
        let mut tasks = Vec::new();
        let (mut state, now) = shared.relock(guard);
        self.has_jobs = self.offload.poll_jobs(&mut state.endpoint, self.has_jobs);
        // A driver that read faster than it responds would make its peers retransmit. One that started exchanges faster than
        // it reads would lose their answers.
        let request_batch_count = (MAX_REQUEST_BATCHES / self.read_batch_count).max(1);
        let batch_count = state.endpoint.count_pending_responses() / MAX_TRANSMITS_PER_BATCH + request_batch_count;
        let mut has_more_datagrams = self.unsent.fill(shared, &mut state, now, socket.max_segments());
        while let Some(event) = state.endpoint.poll_io_event() {
            self.dispatcher.has_woken_task = true;
            tasks.extend(handle_io_event(&self.shared, &mut state, event));
        }
        let is_busy = has_datagrams || self.has_queued_work || self.has_jobs;
        if self.maintenance.poll_heap_trim(state.endpoint.session_count()) {
            shared.runtime.platform.trim_heap();
        }
        self.shared.gates.report_handshakes(self.has_jobs);
        state.endpoint.report_cpu_backlog(self.shared.gates.count_waiters(), has_datagrams);
        if let Some(is_saturated) = self.cpu_usage.poll_saturation(&shared.runtime, now) {
            state.endpoint.report_cpu_usage(is_saturated);
        }
        let spare_key_deadline = self.maintenance.compute_due_keys(&mut state.endpoint, now, is_busy);
        self.deadline = state.endpoint.poll_timeout().into_iter().chain(spare_key_deadline).min();
        let has_woken_partition = self.shared.mailbox.send_messages(&mut state.endpoint);
        let is_draining =
            matches!(state.endpoint.phase(), Phase::Draining | Phase::ShuttingDown) || state.endpoint.is_restarting();
        let is_closed = state.is_stopped || state.endpoint.is_closed();
        if let Some(time) = state.notified_at.take() {
            self.starvation.record_notification(time);
        }
        let starvation_change = self.starvation.finish_iteration(now);
        starvation_change.inspect(|&is_starved| shared.is_starved.store(is_starved, Relaxed));
        let call_wakers = if starvation_change == Some(true) { state.calls.take_wakers() } else { Vec::new() };
        drop(state);

        self.dispatcher.has_woken_task |= !call_wakers.is_empty() || is_draining;
        call_wakers.into_iter().for_each(Waker::wake);
        if has_woken_partition && is_busy {
            shared.runtime.share_woken_task();
        }
        for remaining_count in (0..batch_count).rev() {
            if self.shares_datagrams {
                self.shares_datagrams = self.offload.share_datagrams(&mut self.unsent, is_busy);
            } else if !self.unsent.is_empty() {
                self.unsent.flush(&*socket);
            }
            if !has_more_datagrams || remaining_count == 0 {
                break;
            }
            let (mut state, now) = shared.lock_and_set_time();
            has_more_datagrams = self.unsent.fill(shared, &mut state, now, socket.max_segments());
        }
        tasks.into_iter().for_each(|task| drop(self.shared.runtime.spawn(task)));
        if is_draining {
            self.dispatcher.node.supervisor().report_progress();
        }
        if !self.unsent.is_empty() {
            self.deadline = Some(now + SEND_RETRY_DELAY);
        } else if self.shares_datagrams {
            self.deadline = self.deadline.into_iter().chain([now + SEND_RETRY_DELAY]).min();
        }
        let is_due = self.deadline.is_some_and(|deadline| deadline <= now);
        (is_due || !is_closed || self.shares_datagrams).then_some(is_due || has_datagrams || self.has_queued_work)
    }

    /// Suspends at least once, so that the driver does not starve other tasks.
    async fn wait_for_work(&mut self) {
        let mut has_suspended = false;
        // Unlike the runtime's clock, this one advances when a test has paused time.
        let (start, spin_limit) = (Instant::now(), self.spin_budget.limit());
        poll_fn(|context| {
            let poll = self.poll_work(context);
            has_suspended |= poll.is_pending();
            if poll.is_pending() && !spin_limit.is_zero() && start.elapsed() < spin_limit {
                // The runtime wakes the task once it has polled its sockets and timers without sleeping.
                _ = pin!(yield_now()).poll(context);
            }
            poll
        })
        .await;
        match has_suspended {
            false => self.shared.runtime.reschedule_task().await,
            true => self.spin_budget.record_idle_period(start.elapsed()),
        }
        self.dispatcher.has_woken_task = false;
    }

    fn poll_work(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Shared { mailbox, runtime, .. } = &*self.shared;
        // The heartbeat comes last: a replaced driver that has taken the socket's waker must not wait with it.
        let is_idle = !mailbox.is_notified()
            && self.socket.upgrade().is_some_and(|socket| socket.poll_readable(context).is_pending())
            && mailbox.try_become_idle()
            && self.deadline.is_none_or(|deadline| self.timer.poll_deadline(context, runtime, deadline).is_pending())
            && self.heartbeat.record_progress();
        if is_idle {
            return Poll::Pending;
        }
        mailbox.become_busy();
        Poll::Ready(())
    }
}

/// Returns the task that `event` requires, if any.
#[inline(never)]
fn handle_io_event(shared: &Arc<Shared>, state: &mut State, event: IoEvent) -> Option<BoxFuture<()>> {
    match event {
        IoEvent::Connect { connection, address } => {
            let (connection, shared) = (Connection::register(shared, state, connection), shared.clone());
            let source_ip = shared.settings.local_address.map(|address| address.ip());
            let dial = async move { shared.runtime.platform.dial(address, source_ip).await };
            return Some(Box::pin(connection.run(dial, RecordReader::default())));
        }
        IoEvent::Resolve { session, host, port } => {
            return Some(Box::pin(resolve_host(shared.clone(), session, host, port)));
        }
        IoEvent::Writable(id) => state.connections.get(&id)?.wake_writer(),
        IoEvent::Shutdown(id) => state.connections.get_mut(&id)?.request_shutdown(),
        IoEvent::Abort(id) => _ = state.connections.remove(&id),
        IoEvent::AcceptReady => shared.accept_ready.notify_waiters(),
    }
    None
}

async fn resolve_host(shared: Arc<Shared>, session: SessionId, host: String, port: u16) {
    let lookup = shared.runtime.platform.resolve(&host);
    let Ok(result) = tokio::time::timeout(shared.settings.config.handoff_timeout, lookup).await else { return };
    let ips =
        result.inspect_err(|error| shared.write_log(|| log_line!(DEBUG, ?host, %error, "cannot resolve host name")));
    let addresses = ips.into_iter().flatten().map(|ip| SocketAddr::new(ip, port)).collect();
    shared.update(|state| state.endpoint.handle_resolved(session, addresses));
}
