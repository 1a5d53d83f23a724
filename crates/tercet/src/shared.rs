//! The state that a node's handles share with its driver.
//!
//! System calls, serde, handlers and drops of user values happen without the lock. So do drops of references, streams
//! and calls, because they take it.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use slotmap::SecondaryMap;
use tercet_proto::{ConnectionId, Endpoint, ObjectKey, RequestId, StreamId, Time};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::driver::{ConnectionState, deliver_final_events};
use crate::object::HostedObject;
use crate::telemetry::Telemetry;
use crate::waiters::Waiters;
use crate::{Address, Config, NodeId};

/// Peers choose the host names, and each lookup occupies a thread of the runtime's blocking pool.
const MAX_CONCURRENT_LOOKUPS: usize = 64;

pub(crate) struct Shared {
    state: Mutex<State>,
    /// The instant of `Time::ZERO`.
    origin: Instant,
    pub settings: Settings,
    /// Notified when the connection pool has room again.
    pub accept_ready: Notify,
    pub resolver_permits: Semaphore,
    /// Limits how many busy connections run between two iterations of the driver.
    pub bulk_permits: Semaphore,
    pub runtime: Handle,
    /// The number of worker threads of `runtime`.
    pub thread_count: usize,
    /// Cancelled when the driver has closed the node's sockets.
    pub stopped: CancellationToken,
}

/// The properties of a node that are fixed when it starts.
pub(crate) struct Settings {
    pub id: NodeId,
    pub addresses: Vec<Address>,
    pub local_address: Option<SocketAddr>,
    pub config: Config,
    pub telemetry: Telemetry,
}

pub(crate) struct State {
    pub endpoint: Endpoint,
    /// The endpoint's current time.
    pub time: Time,
    pub phase: Phase,
    pub waiters: Waiters,
    pub objects: SecondaryMap<ObjectKey, Arc<HostedObject>>,
    /// The running requests whose handlers can observe cancellation.
    pub cancellations: FxHashMap<RequestId, CancellationToken>,
    /// The requests that were moved to a task whose handler has not started.
    pub offloaded_request_count: usize,
    pub stream_wakers: FxHashMap<StreamId, Waker>,
    pub connections: FxHashMap<ConnectionId, ConnectionState>,
    /// Whether the endpoint has changed since the driver last polled its events.
    pub is_dirty: bool,
    /// Present while the driver is idle.
    pub driver_waker: Option<Waker>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Phase {
    Running,
    /// New work is refused, and calls in progress have until `deadline` to finish.
    Draining {
        deadline: Time,
    },
    /// Peers are being notified.
    Closing,
    Stopped,
}

impl Shared {
    pub(crate) fn new(endpoint: Endpoint, settings: Settings) -> Self {
        let state = State {
            endpoint,
            time: Time::ZERO,
            phase: Phase::Running,
            waiters: Waiters::default(),
            objects: SecondaryMap::new(),
            cancellations: FxHashMap::default(),
            offloaded_request_count: 0,
            stream_wakers: FxHashMap::default(),
            connections: FxHashMap::default(),
            is_dirty: false,
            driver_waker: None,
        };
        let runtime = Handle::current();
        let thread_count = runtime.metrics().num_workers();
        Self {
            state: Mutex::new(state),
            origin: Instant::now(),
            settings,
            accept_ready: Notify::new(),
            resolver_permits: Semaphore::new(MAX_CONCURRENT_LOOKUPS),
            bulk_permits: Semaphore::new(2 * thread_count),
            runtime,
            thread_count,
            stopped: CancellationToken::new(),
        }
    }

    /// Locks the state without advancing the endpoint's clock or waking the driver.
    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Locks the state, advances the endpoint's clock and returns the time.
    pub(crate) fn lock_and_set_time(&self) -> (MutexGuard<'_, State>, Time) {
        let mut state = self.lock();
        let now = self.now();
        state.time = now;
        state.endpoint.set_time(now);
        (state, now)
    }

    /// Applies a change to the endpoint, and wakes the driver to act on it.
    pub(crate) fn update<T>(self: &Arc<Self>, change: impl FnOnce(&mut State) -> T) -> T {
        let (mut state, _) = self.lock_and_set_time();
        let output = change(&mut state);
        if state.phase == Phase::Stopped {
            deliver_final_events(self, state);
            return output;
        }
        state.is_dirty = true;
        let driver_waker = state.driver_waker.take();
        drop(state);
        if let Some(waker) = driver_waker {
            waker.wake();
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
        self.update(|state| {
            match state.stream_wakers.entry(id) {
                Entry::Occupied(mut entry) => entry.get_mut().clone_from(waker),
                Entry::Vacant(entry) => _ = entry.insert(waker.clone()),
            }
            operation(&mut state.endpoint)
        })
    }

    pub(crate) fn close_stream(self: &Arc<Self>, id: StreamId) {
        self.update(|state| {
            state.endpoint.close_stream(id);
            state.stream_wakers.remove(&id)
        });
    }

    pub(crate) fn start_shutdown(self: &Arc<Self>) {
        self.update(|state| {
            if state.phase == Phase::Running {
                state.phase = Phase::Draining { deadline: self.now() + self.settings.config.shutdown_timeout };
                state.endpoint.start_shutdown();
            }
        });
    }

    /// Starts a task of the node.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> tokio::task::JoinHandle<()> {
        self.runtime.spawn(task)
    }

    pub(crate) fn now(&self) -> Time {
        Time::ZERO + self.origin.elapsed()
    }

    pub(crate) fn to_instant(&self, time: Time) -> Instant {
        self.origin + (time - Time::ZERO)
    }
}
