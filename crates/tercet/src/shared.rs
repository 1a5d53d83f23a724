//! The state that a node's handles share with the driver of one partition.
//!
//! System calls, serde, handlers, logging and drops of user values happen without the lock. So do drops of references,
//! streams and calls, because they take it. Only a drain holds the locks of several partitions, in order of index.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Poll, Waker};

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use tercet_proto::{
    ConnectionId, Endpoint, LogDeferral, LogLine, ReferenceError, ReferenceId, RevokerId, StreamId, Time,
};
use tokio::sync::{Notify, oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::driver::{
    ClassScheduler, ConnectionState, Executor, Gates, Handlers, Mailbox, NodeLoad, ObjectTable, RunningWork,
    deliver_final_events,
};
use crate::log_writer::write_on_thread;
use crate::node::WeakNode;
use crate::partition_lock::PartitionLock;
use crate::stream::ChunkReleaser;
use crate::telemetry::{Telemetry, TimingObservers};
use crate::waiters::CallTable;
use crate::{Address, Config, NodeId};

pub(crate) struct Shared {
    state: PartitionLock<State>,
    pub mailbox: Mailbox,
    pub settings: Arc<Settings>,
    pub runtime: Executor,
    /// Whether the result of some handler may have to wait for room.
    pub has_reply_backlog: AtomicBool,
    /// A handler of this partition has called `reserve_result`.
    pub has_reservations: AtomicBool,
    /// Whether the driver's iterations are too slow for the timeouts of calls.
    pub is_starved: AtomicBool,
    /// The drivers that were replaced in user code, and have not returned yet.
    pub blocked_driver_count: AtomicUsize,
    /// Has a receiver for each object that a dispatcher is dropping.
    pub running_destructors: watch::Sender<()>,
    pub running_work: RunningWork,
    pub gates: Arc<Gates>,
    pub chunk_releaser: ChunkReleaser,
    /// Notified when the connection pool has room again.
    pub accept_ready: Notify,
    /// Cancelled when the node has closed its sockets.
    pub stopped: CancellationToken,
}

/// The properties of a node that are fixed when it starts.
pub(crate) struct Settings {
    pub id: NodeId,
    pub addresses: Vec<Address>,
    pub local_address: Option<SocketAddr>,
    pub config: Config,
    pub has_peer_filter: bool,
    pub classes: tercet_proto::ClassTable,
    pub telemetry: Telemetry,
    pub persistence: Option<Arc<crate::persistence::Persistence>>,
    pub builtin_executor: std::sync::OnceLock<Box<dyn crate::builtin::BuiltinExecutor>>,
}

pub(crate) struct State {
    pub endpoint: Endpoint,
    /// The partition has no driver any more.
    pub is_stopped: bool,
    /// When the first change since the driver's previous iteration has notified it.
    pub notified_at: Option<Time>,
    pub calls: CallTable,
    pub reference_waiters: FxHashMap<ReferenceId, Arc<Notify>>,
    pub revocations: FxHashMap<RevokerId, Vec<oneshot::Sender<Result<(), ReferenceError>>>>,
    pub objects: ObjectTable,
    pub handlers: Handlers,
    pub stream_wakers: FxHashMap<StreamId, Waker>,
    pub timing_observers: TimingObservers,
    pub connections: FxHashMap<ConnectionId, ConnectionState>,
}

impl Shared {
    /// Creates a partition for each of `endpoints`.
    pub(crate) fn create_partitions(endpoints: Vec<Endpoint>, settings: Settings, runtime: Executor) -> Vec<Arc<Self>> {
        let (settings, objects, stopped) = (Arc::new(settings), ObjectTable::default(), CancellationToken::new());
        let gates = Arc::new(Gates::new(&runtime));
        let (table, spare_thread_count) =
            (endpoints[0].get_classes(), runtime.thread_count.saturating_sub(endpoints.len()));
        let node_load = table.is_enabled().then(|| Arc::new(NodeLoad::new(table.list_classes(), spare_thread_count)));
        let create_partition = |(mailbox, endpoint): (Mailbox, Endpoint)| {
            let create_scheduler = |load| ClassScheduler::new(endpoint.get_classes(), load, mailbox.partition_index);
            let handlers = Handlers::new(node_load.clone().map(create_scheduler));
            let state = State {
                endpoint,
                is_stopped: false,
                notified_at: None,
                calls: CallTable::default(),
                reference_waiters: FxHashMap::default(),
                revocations: FxHashMap::default(),
                objects: objects.clone(),
                handlers,
                stream_wakers: FxHashMap::default(),
                timing_observers: TimingObservers::default(),
                connections: FxHashMap::default(),
            };
            Arc::new(Self {
                state: PartitionLock::new(state),
                mailbox,
                settings: settings.clone(),
                runtime: runtime.clone(),
                has_reply_backlog: AtomicBool::default(),
                has_reservations: AtomicBool::default(),
                is_starved: AtomicBool::default(),
                blocked_driver_count: AtomicUsize::default(),
                running_destructors: watch::Sender::new(()),
                running_work: RunningWork::default(),
                gates: gates.clone(),
                chunk_releaser: ChunkReleaser::default(),
                accept_ready: Notify::new(),
                stopped: stopped.clone(),
            })
        };
        Mailbox::create_group(endpoints.len()).zip(endpoints).map(create_partition).collect()
    }

    /// Locks the state without advancing the endpoint's clock or waking the driver.
    #[inline]
    pub(crate) fn lock(&self) -> StateGuard<'_> {
        StateGuard { state: self.state.lock(), _log_deferral: self.defer_logs() }
    }

    /// Lets other threads use the state between two items of a driver's batch.
    #[inline]
    pub(crate) fn yield_lock(&self, guard: &mut StateGuard<'_>) {
        self.state.yield_to_waiters(&mut guard.state);
    }

    /// Does the work that other threads have queued, and lets them use the state between its steps.
    #[inline]
    pub(crate) fn run_queued_steps(&self, guard: &mut StateGuard<'_>) {
        while self.runtime.thread_count > 1 && guard.endpoint.run_step() {
            self.yield_lock(guard);
        }
    }

    /// Runs `log` so that its lines name this node, and a blocked subscriber does not block the caller for long.
    pub(crate) fn write_log(&self, log: impl FnOnce()) {
        let _deferral = self.defer_logs();
        log();
    }

    #[inline]
    fn defer_logs(&self) -> LogDeferral<'_> {
        let run_line = if self.runtime.is_simulated { |line: LogLine| line() } else { write_on_thread };
        LogDeferral::start(&self.settings.telemetry.name, run_line)
    }

    /// Locks the state, advances the endpoint's clock and returns the time.
    #[inline]
    pub(crate) fn lock_and_set_time(&self) -> (StateGuard<'_>, Time) {
        self.relock(None)
    }

    /// Like [`Self::lock_and_set_time`], for a step of a driver whose previous step may have kept its `guard`.
    #[inline]
    pub(crate) fn relock<'a>(&'a self, guard: Option<StateGuard<'a>>) -> (StateGuard<'a>, Time) {
        let mut state = guard.unwrap_or_else(|| self.lock());
        let now = self.runtime.now();
        state.endpoint.set_time(now);
        (state, now)
    }

    /// Applies a change to the endpoint, and wakes the driver to act on it. The output is dropped without the lock.
    pub(crate) fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        self.update_lazily(|state| (change(state), true))
    }

    /// Like [`Self::update`], for a `change` that also returns whether it needs the driver before that runs anyway.
    #[inline]
    pub(crate) fn update_lazily<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> (T, bool)) -> T {
        let (mut state, now) = self.lock_and_set_time();
        let (output, needs_driver) = change(&mut state);
        if state.is_stopped {
            deliver_final_events(&WeakNode::for_stopped_partition(self), state);
        } else if needs_driver {
            state.notified_at.get_or_insert(now);
            drop(state);
            self.mailbox.notify();
        }
        output
    }

    /// Runs an operation on stream `id`, and registers `waker` for the stream's next event.
    pub(crate) fn poll_stream<T>(
        self: &Arc<Self>,
        id: StreamId,
        waker: &Waker,
        operation: impl FnOnce(&mut Endpoint) -> Poll<T>,
    ) -> Poll<T> {
        self.update_stream(id, waker, |state| (operation(&mut state.endpoint), true))
    }

    /// Like [`Self::update_lazily`], and registers `waker` for the next event of stream `id`.
    pub(crate) fn update_stream<T>(
        self: &Arc<Self>,
        id: StreamId,
        waker: &Waker,
        change: impl FnOnce(&mut State) -> (T, bool),
    ) -> T {
        // Cloning and dropping a waker can run user code.
        let waker = waker.clone();
        let (_previous_waker, output) = self.update_lazily(|state| {
            let (previous_waker, (output, needs_driver)) = (state.stream_wakers.insert(id, waker), change(state));
            ((previous_waker, output), needs_driver)
        });
        output
    }

    pub(crate) fn close_stream(self: &Arc<Self>, id: StreamId) {
        self.update(|state| {
            state.endpoint.stream(id).close();
            state.stream_wakers.remove(&id)
        });
    }
}

/// The locked state. Its fields are dropped in order, so the endpoint's log lines reach the subscriber without the lock.
#[derive(derive_more::Deref, derive_more::DerefMut)]
pub(crate) struct StateGuard<'a> {
    #[deref(forward)]
    #[deref_mut(forward)]
    state: MutexGuard<'a, State>,
    _log_deferral: LogDeferral<'a>,
}
