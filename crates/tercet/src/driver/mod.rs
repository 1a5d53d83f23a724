//! The task that connects a node's endpoint to sockets, timers and handlers.
//!
//! Each iteration receives datagrams, runs handlers, sends datagrams and performs a few handshakes. An idle driver waits
//! without periodic wake-ups. TCP connections have tasks of their own.

mod action;
mod connection;
mod datagram;
mod dispatch;
mod listener;
mod offload;
mod request;
mod resolver;
mod send_queue;
mod spare_keys;
mod spin;
mod udp;

use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tercet_proto::{IoEvent, Time};
use tokio::task::yield_now;
use tokio::time::Sleep;
use tokio_util::sync::DropGuard;

pub(crate) use self::action::deliver_final_events;
use self::connection::Connection;
pub(crate) use self::connection::ConnectionState;
use self::datagram::DatagramSocket;
use self::dispatch::Dispatcher;
pub(crate) use self::listener::Sockets;
use self::offload::Job;
use self::spare_keys::SpareKeySchedule;
use self::spin::SpinBudget;
use crate::Node;
use crate::shared::{Phase, Shared, State};

/// A timer that fires this late indicates that the process was stalled.
const STALL_THRESHOLD: Duration = Duration::from_millis(20);
/// A timer that would fire earlier than necessary by more than this is replaced, which saves an idle node a wake-up.
const MAX_TIMER_LEAD: Duration = Duration::from_millis(100);
/// The longest that a busy driver runs without letting other tasks run.
const MAX_TIME_SLICE: Duration = Duration::from_millis(20);
/// Limits the socket reads after a stall, so that a flood cannot postpone timeouts indefinitely.
const MAX_BATCHES_AFTER_STALL: usize = 256;
/// Established sessions are served before handshakes, but a flood of datagrams must not starve those.
const MAX_BATCHES_BETWEEN_JOBS: usize = 8;
/// The driver's share of its thread while handshakes wait. They have a deadline, and streams do not.
const HANDSHAKE_WEIGHT: u32 = 3;
const SEND_RETRY_DELAY: Duration = Duration::from_millis(1);

/// Starts the tasks of `node`.
pub(crate) fn spawn_driver(node: &Node, sockets: Sockets) {
    let shared = node.shared().clone();
    let acceptor =
        sockets.listener.map(|listener| tokio::spawn(listener::accept_connections(shared.clone(), listener)));
    let stop_guard = StopGuard { shared: shared.clone(), _stopped: shared.stopped.clone().drop_guard() };
    let driver = Driver {
        dispatcher: Dispatcher::new(node),
        socket: sockets.datagram_socket,
        source_ip: sockets.local_address.map(|address| address.ip()),
        timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        timer_deadline: None,
        expired_deadline: None,
        slice_end: Time::ZERO,
        spare_keys: SpareKeySchedule::start(Time::ZERO),
        spin_budget: SpinBudget::new(shared.settings.config.max_spin_duration),
        shared,
    };
    let driver = tokio::spawn(driver.run());
    tokio::spawn(async move {
        if driver.await.is_err_and(|error| error.is_panic()) {
            tracing::error!("the node's driver panicked; the node stops");
        }
        if let Some(acceptor) = acceptor {
            acceptor.abort();
            _ = acceptor.await;
        }
        drop(stop_guard);
    });
}

/// Ends everything that still waits, also when the runtime drops the driver while other threads use the node.
struct StopGuard {
    shared: Arc<Shared>,
    _stopped: DropGuard,
}

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.shared.update(|state| {
            state.phase = Phase::Stopped;
            state.connections.clear();
            state.endpoint.close();
        });
    }
}

struct Driver {
    shared: Arc<Shared>,
    dispatcher: Dispatcher,
    socket: DatagramSocket,
    /// The source address of outgoing connections.
    source_ip: Option<IpAddr>,
    timer: Pin<Box<Sleep>>,
    /// When `timer` fires, which can be before the endpoint's current deadline.
    timer_deadline: Option<Time>,
    /// A deadline that had already passed when the endpoint reported it.
    expired_deadline: Option<Time>,
    /// Until when the driver works off a backlog without yielding.
    slice_end: Time,
    spare_keys: SpareKeySchedule,
    spin_budget: SpinBudget,
}

impl Driver {
    async fn run(mut self) {
        let mut full_batch_count = 0;
        loop {
            let has_datagrams = self.socket.receive_batch(&self.shared);
            let fired_deadline = self.timer_deadline.take_if(|_| self.timer.is_elapsed());
            if let Some(deadline) = fired_deadline.into_iter().chain(self.expired_deadline).min() {
                self.handle_timeout(deadline).await;
            }
            self.dispatcher.dispatch_events().await;
            self.socket.send_batch(&self.shared);
            let (phase, is_dirty) = self.finish_iteration(has_datagrams);
            if phase == Phase::Stopped {
                return;
            }
            full_batch_count = if has_datagrams { (full_batch_count + 1) % MAX_BATCHES_BETWEEN_JOBS } else { 0 };
            let has_jobs = full_batch_count == 0 && self.socket.offload.run_jobs(!has_datagrams && !is_dirty);
            if has_datagrams || has_jobs {
                self.share_thread(if has_jobs { HANDSHAKE_WEIGHT } else { 1 }).await
            } else {
                self.wait_for_work().await
            }
        }
    }

    async fn handle_timeout(&mut self, deadline: Time) {
        // Packets that arrived during a stall must be read first, or their senders would appear silent.
        if self.shared.now() > deadline + STALL_THRESHOLD {
            yield_now().await;
            for _ in 0..MAX_BATCHES_AFTER_STALL {
                if !self.socket.receive_batch(&self.shared) {
                    break;
                }
            }
        }
        self.shared.lock_and_set_time().0.endpoint.handle_timeout();
    }

    /// Performs the endpoint's I/O requests, advances a shutdown, queues handshakes and arms the timer. Also returns
    /// whether the endpoint has work left.
    fn finish_iteration(&mut self, has_datagrams: bool) -> (Phase, bool) {
        let mut tasks = Vec::new();
        let mut state = self.shared.lock();
        while let Some(event) = state.endpoint.poll_io_event() {
            tasks.extend(self.handle_io_event(&mut state, event));
        }
        let drain_deadline = self.advance_shutdown(&mut state);
        // Each new session adds to a backlog of datagrams, so a node without spare cores then admits them one by one.
        let offload = &self.socket.offload;
        let is_throttled = !offload.has_threads() && (has_datagrams || state.is_dirty);
        let capacity = if is_throttled { usize::from(!offload.is_active()) } else { offload.get_capacity().1 };
        let handshakes = std::iter::from_fn(|| state.endpoint.poll_handshake().map(Job::Handshake));
        let handshakes: Vec<_> = handshakes.take(capacity).collect();
        if !handshakes.is_empty() {
            self.spare_keys = SpareKeySchedule::start(state.time);
        }
        let spare_key_deadline = self.spare_keys.compute_due_keys(&mut state);
        let deadline = if self.socket.is_send_blocked() {
            Some(state.time + SEND_RETRY_DELAY)
        } else {
            state.endpoint.poll_timeout().into_iter().chain(drain_deadline).chain(spare_key_deadline).min()
        };
        // The endpoint returns its current time when it has work left, which must not wait for a timer tick.
        self.expired_deadline = deadline.filter(|&deadline| deadline <= state.time);
        state.is_dirty |= self.expired_deadline.is_some();
        let result = (state.phase, state.is_dirty);
        drop(state);
        if !handshakes.is_empty() {
            self.socket.offload.submit(handshakes);
        }

        for task in tasks {
            tokio::spawn(task);
        }
        // A deadline that moves slightly later, as it does with every call, leaves the timer to fire early once.
        if let Some(deadline) = deadline
            && self.expired_deadline.is_none()
            && self.timer_deadline.is_none_or(|armed| deadline < armed || deadline - armed > MAX_TIMER_LEAD)
        {
            // `reset` would keep the earlier entry in the runtime's timer wheel.
            self.timer.set(tokio::time::sleep_until(self.shared.to_instant(deadline)));
            self.timer_deadline = Some(deadline);
        }
        result
    }

    /// Returns the task that `event` requires, if any.
    fn handle_io_event(&self, state: &mut State, event: IoEvent) -> Option<Pin<Box<dyn Future<Output = ()> + Send>>> {
        match event {
            IoEvent::Connect { connection, address } => {
                let connection = Connection::register(&self.shared, state, connection);
                return Some(Box::pin(connection.run(connection::dial(address, self.source_ip))));
            }
            IoEvent::Resolve { session, host, port } => {
                return Some(Box::pin(resolver::resolve_host(self.shared.clone(), session, host, port)));
            }
            IoEvent::Writable(id) => state.connections.get(&id)?.wake_writer(),
            IoEvent::Shutdown(id) => state.connections.get_mut(&id)?.request_shutdown(),
            IoEvent::Abort(id) => _ = state.connections.remove(&id),
            IoEvent::AcceptReady => self.shared.accept_ready.notify_one(),
        }
        None
    }

    /// Moves to the next phase of a shutdown if the current one is complete, and otherwise returns its deadline.
    fn advance_shutdown(&self, state: &mut State) -> Option<Time> {
        match state.phase {
            Phase::Draining { deadline } if !state.endpoint.is_drained() && self.shared.now() < deadline => {
                return Some(deadline);
            }
            Phase::Draining { .. } => {
                state.endpoint.close();
                state.phase = Phase::Closing;
                state.is_dirty = true;
            }
            // Another thread may still be sending the last packets.
            Phase::Closing if self.socket.offload.is_active() => return Some(state.time + SEND_RETRY_DELAY),
            Phase::Closing if !state.is_dirty && state.endpoint.is_closed() => state.phase = Phase::Stopped,
            _ => {}
        }
        None
    }

    /// Gives a driver with a backlog `weight` times as much time as all other tasks together, however many they are.
    /// Yielding also makes the runtime poll the socket, so established sessions are served before further handshakes.
    async fn share_thread(&mut self, weight: u32) {
        let start = self.shared.now();
        // Only an idle driver polls its timer.
        let overdue_deadline = self.timer_deadline.take_if(|deadline| *deadline <= start);
        self.expired_deadline = overdue_deadline.into_iter().chain(self.expired_deadline).min();
        if start >= self.slice_end {
            yield_now().await;
            let now = self.shared.now();
            self.slice_end = now + (weight * (now - start)).min(MAX_TIME_SLICE);
        }
    }

    /// Suspends at least once, so that a busy driver does not starve other tasks.
    async fn wait_for_work(&mut self) {
        if self.has_work().await {
            return reschedule_task(&self.shared).await;
        }
        // Unlike the runtime's clock, this one advances when a test has paused time.
        let start = Instant::now();
        let (mut now, spin_end) = (start, start + self.spin_budget.get_limit());
        loop {
            // A yield polls the runtime's sockets and timers without sleeping.
            if now < spin_end {
                yield_now().await
            } else {
                suspend_task(|_| {}).await
            }
            let has_slept = now >= spin_end;
            now = Instant::now();
            if has_slept || self.has_work().await {
                return self.spin_budget.record_idle_period(now - start);
            }
        }
    }

    /// Registers the task for a wake-up if it returns false.
    async fn has_work(&mut self) -> bool {
        poll_fn(|context| Poll::Ready(self.poll_work(context).is_ready())).await
    }

    fn poll_work(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if (self.timer_deadline.is_some() && self.timer.as_mut().poll(context).is_ready())
            || self.socket.poll_ready(context).is_ready()
            || self.socket.offload.poll_outputs(context.waker()).is_ready()
        {
            return Poll::Ready(());
        }
        let mut state = self.shared.lock();
        if state.is_dirty {
            return Poll::Ready(());
        }
        state.driver_waker = Some(context.waker().clone());
        Poll::Pending
    }
}

/// Moves the task to the end of its thread's run queue.
async fn reschedule_task(shared: &Shared) {
    // A task that wakes itself needs no system call, but it also wakes an idle worker thread, which then steals it.
    if shared.thread_count > 1 {
        return yield_now().await;
    }
    suspend_task(Waker::wake_by_ref).await;
}

/// Passes the task's waker to `prepare`, and suspends the task until its next wake-up.
async fn suspend_task(prepare: impl Fn(&Waker)) {
    let mut has_suspended = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_suspended, true) {
            return Poll::Ready(());
        }
        prepare(context.waker());
        Poll::Pending
    })
    .await;
}
