//! Starts the tasks of a node, replaces blocked drivers, and shuts the node down.

use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::{Either, join, join_all, join3, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tercet_proto::{Endpoint, Phase, log_line};
use tokio::sync::{Notify, Semaphore, SetOnce};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::Driver;
use super::listener::accept_connections;
use super::offload::Offload;
use super::platform::{DatagramSocket, Sockets};
use super::request::{BLOCKING_THRESHOLD, log_blocking};
use super::watchdog::{Activity, Heartbeat};
use crate::node::WeakNode;
use crate::own_thread::OwnThread;
use crate::persistence::Restart;
use crate::shared::{Shared, State};
use crate::{Node, Statistics};

/// More than the datagrams that a driver sends between two turns of other tasks.
const MAX_ERRORS_PER_TURN: usize = 4096;
/// A stopped node gives its cancelled handlers and its loads this long to return.
const CANCELLATION_TIMEOUT: Duration = Duration::from_millis(500);
/// A shutdown waits this long for running destructors, even if its calls have used up its timeout.
const MIN_DESTRUCTOR_TIMEOUT: Duration = Duration::from_secs(1);
const SOCKET_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// What was still in progress when a node stopped, as returned by [`Node::shutdown_within`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct ShutdownReport {
    /// Calls to this node's objects that were queued or running.
    pub incoming_call_count: usize,
    /// Calls of this node that had no reply.
    pub outgoing_call_count: usize,
    /// Byte streams and large messages in transfer.
    pub stream_count: usize,
    /// Sessions whose peer had not acknowledged a reply, a gift, a revocation or a detached call, and so may not have
    /// received it.
    pub unacknowledged_session_count: usize,
}

impl ShutdownReport {
    /// Whether the shutdown interrupted nothing.
    pub fn is_clean(&self) -> bool {
        *self == Self::default()
    }
}

/// The partitions of a node.
pub(crate) struct Supervisor {
    pub partitions: Vec<Arc<Shared>>,
    is_stopping: AtomicBool,
    shutdown_deadline: SetOnce<Instant>,
    /// Ends a shutdown's wait before its deadline.
    pub shutdown_interrupted: CancellationToken,
    /// Notified after each iteration of a driver while the node drains, and when it has stopped.
    progressed: Notify,
    report: OnceLock<ShutdownReport>,
    /// Set by `start_on_thread`.
    pub own_thread: OnceLock<OwnThread>,
}

impl Supervisor {
    pub(crate) fn new(partitions: Vec<Arc<Shared>>) -> Self {
        let (is_stopping, shutdown_deadline, shutdown_interrupted, progressed, report, own_thread) = Default::default();
        Self { partitions, is_stopping, shutdown_deadline, shutdown_interrupted, progressed, report, own_thread }
    }

    /// Starts the tasks of `node`.
    pub(crate) fn spawn_tasks(node: &Node, sockets: Sockets) {
        let (shared, supervisor) = (node.shared(), node.supervisor().clone());
        let acceptor =
            sockets.listener.map(|listener| shared.runtime.spawn(accept_connections(supervisor.clone(), listener)));
        let thread_permits = Offload::create_thread_permits(shared);
        let mut tasks = FuturesUnordered::new();
        for (index, socket) in sockets.datagram_sockets.into_iter().enumerate() {
            let node = node.downgrade().with_partition(index);
            tasks.push(shared.runtime.spawn(run_partition(node, socket.into(), thread_permits.clone())));
        }
        let log_task = shared.settings.persistence.as_ref().and_then(|persistence| persistence.spawn_tasks(shared));
        // The runtime may drop this task while other threads use the node.
        let supervisor = scopeguard::guard(supervisor, |supervisor| supervisor.stop_partitions());
        shared.runtime.spawn(async move {
            // A partition ends early only if its driver panics.
            let mut restart = match select(pin!(supervisor.wait_for_shutdown()), tasks.next()).await {
                Either::Left((restart, _)) => restart,
                Either::Right(_) => None,
            };
            // The partitions end while the record is still being sent.
            if let Some(restart) = &mut restart {
                _ = supervisor.report.set(restart.hand_over(&supervisor).await);
            }
            supervisor.close_endpoints(false);
            while tasks.next().await.is_some() {}
            if let Some(acceptor) = acceptor {
                acceptor.abort();
                _ = acceptor.await;
            }
            supervisor.release_state();
            let restart = restart.map(|restart| restart.finish(&supervisor));
            join(supervisor.wait_for_destructors(log_task), join_all(restart)).await;
        });
    }

    pub(crate) fn update_partitions(&self, mut change: impl FnMut(&mut State)) {
        self.partitions.iter().for_each(|shared| shared.update(&mut change));
    }

    /// Applies one change to all endpoints, so that no packet finds it in only some of them.
    pub(crate) fn update_endpoints<T>(&self, change: impl FnOnce(&mut [&mut Endpoint]) -> T) -> T {
        let mut guards = Vec::from_iter(self.partitions.iter().map(|shared| shared.lock_and_set_time().0));
        let output = change(&mut Vec::from_iter(guards.iter_mut().map(|state| &mut state.endpoint)));
        drop(guards);
        self.update_partitions(|_| {});
        output
    }

    pub(crate) fn collect_statistics(&self) -> Statistics {
        let collect_partition = |state: &State| {
            let mut statistics = state.endpoint.statistics();
            state
                .handlers
                .classes
                .iter()
                .for_each(|own| own.add_statistics(state.endpoint.get_classes(), &mut statistics));
            statistics
        };
        self.partitions.iter().map(|shared| collect_partition(&shared.lock())).sum()
    }

    /// Has no effect on a shutdown that has already started.
    pub(crate) fn start_shutdown(&self, timeout: Duration) {
        self.start_stop(timeout, || self.update_partitions(|state| state.endpoint.start_shutdown()));
    }

    /// Calls `prepare` and starts to stop the node, unless it is stopping already.
    pub(crate) fn start_stop(&self, timeout: Duration, prepare: impl FnOnce()) {
        if self.is_stopping.swap(true, Relaxed) {
            return;
        }
        prepare();
        let runtime = &self.partitions[0].runtime;
        _ = self.shutdown_deadline.set(runtime.to_instant(runtime.now() + timeout));
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    pub(crate) async fn wait_until_stopped(&self) -> ShutdownReport {
        self.partitions[0].stopped.cancelled().await;
        if let Some(thread) = self.own_thread.get() {
            thread.wait_until_ended().await;
        }
        self.report.get().cloned().unwrap_or_default()
    }

    /// Waits until `condition` holds in every partition of a draining node, or the node closes.
    pub(crate) async fn wait_for_partitions(&self, condition: impl Fn(&Endpoint) -> bool) {
        let is_finished = |state: &State| state.endpoint.phase() == Phase::Closed || condition(&state.endpoint);
        loop {
            let progressed = self.progressed.notified();
            // Gifts and calls move between partitions, so all stay locked until the last one is checked.
            let lock_if_finished =
                |index: usize| Some(self.partitions[index].lock()).filter(|state| is_finished(state));
            if (0..self.partitions.len()).map(lock_if_finished).collect::<Option<Vec<_>>>().is_some() {
                return;
            }
            progressed.await;
        }
    }

    pub(super) fn report_progress(&self) {
        self.progressed.notify_waiters();
    }

    /// Waits for the start of a restart, or for that of a shutdown and its work in progress.
    async fn wait_for_shutdown(&self) -> Option<Restart> {
        let deadline = *self.shutdown_deadline.wait().await;
        let restart = self.partitions[0].settings.persistence.as_ref().and_then(|own| own.take_restart());
        if restart.is_none() {
            _ = self.report.set(self.finish_work(deadline).await);
        }
        restart
    }

    async fn finish_work(&self, deadline: Instant) -> ShutdownReport {
        let mut report = ShutdownReport::default();
        let drain = tokio::time::timeout_at(deadline, self.wait_for_partitions(Endpoint::is_drained));
        if self.shutdown_interrupted.run_until_cancelled(drain).await.is_none_or(|result| result.is_err()) {
            let Statistics { incoming_call_count, outgoing_call_count, stream_count, .. } = self.collect_statistics();
            report = ShutdownReport { incoming_call_count, outgoing_call_count, stream_count, ..report };
        }
        report.unacknowledged_session_count =
            self.partitions.iter().map(|shared| shared.lock().endpoint.count_unacknowledged_sessions()).sum();
        if !report.is_clean() {
            self.partitions[0].write_log(|| {
                log_line!(
                    WARN,
                    incoming_call_count = report.incoming_call_count,
                    outgoing_call_count = report.outgoing_call_count,
                    stream_count = report.stream_count,
                    unacknowledged_session_count = report.unacknowledged_session_count,
                    "the shutdown interrupts the work in progress"
                )
            });
        }
        report
    }

    fn close_endpoints(&self, is_stopped: bool) {
        // A holder of a closed partition looks for the successor at once, and an open one would refuse it.
        self.update_endpoints(|endpoints| {
            endpoints
                .iter_mut()
                .filter(|endpoint| endpoint.phase() != Phase::Closed)
                .for_each(|endpoint| endpoint.close())
        });
        self.update_partitions(|state| state.is_stopped = is_stopped);
        self.report_progress();
    }

    pub(crate) fn compute_destructor_deadline(&self) -> Instant {
        let min_deadline = Instant::now() + MIN_DESTRUCTOR_TIMEOUT;
        self.shutdown_deadline.get().map_or(min_deadline, |&deadline| deadline.max(min_deadline))
    }

    /// Aborts the interrupted handlers that do not return, and waits for the destructors of their objects. Also waits for those
    /// that replaced drivers and helpers still run, and for the last write to the state directory.
    async fn wait_for_destructors(&self, log_task: Option<JoinHandle<()>>) {
        let work = join_all(self.partitions.iter().map(|shared| shared.running_work.wait_until_ended()));
        self.shutdown_interrupted.run_until_cancelled(tokio::time::timeout(CANCELLATION_TIMEOUT, work)).await;
        let aborts = join_all(self.partitions.iter().map(|shared| shared.running_work.abort_work()));
        let destructors = join_all(self.partitions.iter().map(|shared| shared.running_destructors.closed()));
        let (deadline, ends) = (self.compute_destructor_deadline(), join3(aborts, destructors, join_all(log_task)));
        self.shutdown_interrupted.run_until_cancelled(tokio::time::timeout_at(deadline, ends)).await;
    }

    /// Ends everything that still waits.
    fn stop_partitions(&self) {
        let _stopped = self.partitions[0].stopped.drop_guard_ref();
        self.release_state();
    }

    /// Drops the remaining objects and connections.
    fn release_state(&self) {
        self.close_endpoints(true);
        self.partitions[0].settings.persistence.iter().for_each(|persistence| persistence.close());
        for shared in &self.partitions {
            shared.update(|state| std::mem::take(&mut state.connections));
        }
    }
}

/// Serves the partition of `node`, and returns once its socket is closed.
async fn run_partition(node: WeakNode, socket: Arc<dyn DatagramSocket>, thread_permits: Arc<Semaphore>) {
    let weak_socket = Arc::downgrade(&socket);
    supervise_drivers(node, socket, thread_permits).await;
    // A replaced driver or an offload thread may be preempted in a system call. Neither runs user code meanwhile.
    while weak_socket.strong_count() > 0 {
        tokio::time::sleep(SOCKET_POLL_INTERVAL).await;
    }
}

/// Keeps one driver running for the partition of `node`, until its endpoint has closed.
async fn supervise_drivers(node: WeakNode, socket: Arc<dyn DatagramSocket>, thread_permits: Arc<Semaphore>) {
    let shared = node.shared();
    let offload = Offload::new(shared.clone(), Arc::downgrade(&socket), thread_permits);
    let mut error_reports = pin!(report_datagram_errors(node.supervisor(), &*socket));
    let mut replaced_drivers = JoinSet::new();
    let mut is_catching_up = false;
    loop {
        let heartbeat = Arc::<Heartbeat>::default();
        let mut driver = shared
            .runtime
            .spawn(Driver::new(node.clone(), &socket, offload.clone(), heartbeat.clone()).run(is_catching_up));
        let activity = tokio::select! {
            biased;
            result = &mut driver => {
                if result.is_err_and(|error| error.is_panic()) {
                    shared.write_log(|| log_line!(ERROR, "the node's driver panicked; the node stops"));
                }
                return;
            }
            () = &mut error_reports => return,
            activity = heartbeat.retire_when_blocked(shared) => activity,
        };
        // Drivers that are only preempted must not keep each other from starting calls.
        is_catching_up = activity == Activity::Handling;
        // A suspended driver has no thread, and ends at its next poll.
        let thread_count = usize::from(activity != Activity::Waiting);
        shared.blocked_driver_count.fetch_add(thread_count, Relaxed);
        let node = node.clone();
        let join_driver = async move {
            join_replaced_driver(&node, driver).await;
            node.shared().blocked_driver_count.fetch_sub(thread_count, Relaxed);
            node.shared().mailbox.notify();
        };
        while replaced_drivers.try_join_next().is_some() {}
        replaced_drivers.spawn(join_driver);
    }
}

/// Logs the handler that `driver` runs if it stays blocked, since it may never return.
async fn join_replaced_driver(node: &WeakNode, mut driver: JoinHandle<()>) {
    let handler = node.shared().lock().handlers.starting.last().cloned();
    if tokio::time::timeout(BLOCKING_THRESHOLD, &mut driver).await.is_ok() {
        return;
    }
    if let Some(handler) = handler
        && node.shared().lock().handlers.starting.iter().any(|starting| starting.id == handler.id)
        && let Some(object) = { node.shared().lock().objects.find(handler.object) }
    {
        log_blocking(&node.upgrade(), object.interface_name(), &handler.method, BLOCKING_THRESHOLD);
    }
    _ = driver.await;
}

/// The kernel reports an error on any socket of the port, so every partition learns of it.
async fn report_datagram_errors(supervisor: &Supervisor, socket: &dyn DatagramSocket) {
    loop {
        // Unread errors take the room of datagrams in the receive buffer, and the runtime's budget allows too few.
        for _ in 0..MAX_ERRORS_PER_TURN {
            let (destination, error) = tokio::task::unconstrained(socket.wait_for_error()).await;
            supervisor.update_partitions(|state| state.endpoint.handle_datagram_error(destination, error));
        }
        tokio::task::yield_now().await;
    }
}
