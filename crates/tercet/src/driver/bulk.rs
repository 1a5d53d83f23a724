//! Keeps bulk data from delaying datagrams, calls and handshakes.
//!
//! The runtime serves ready tasks in order, so the driver would wait behind every busy connection. Connections instead
//! wait at a gate, in order, and after each quantum of bytes the runtime polls its sockets and runs its other tasks.
//!
//! Outgoing streams wait before they read their source, at a gate of their own. A chunk is then encrypted and written
//! while it is in the CPU's cache, if possible by the stream's own task, and a stream that waits holds no memory.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::sync::Semaphore;

use super::Executor;
use super::yielded::YieldedTasks;

/// About 0.1 ms of copying and encryption.
pub(crate) const QUANTUM_BYTES: usize = 256 * 1024;
/// The bytes that take as long as the system calls and the bookkeeping of one read or write.
const OPERATION_COST_BYTES: usize = 16 * 1024;

/// While handshakes wait, each gate admits one quantum for this many iterations of the driver.
const MAX_YIELDS_TO_HANDSHAKES: usize = 32;

/// The gates of a node. They are separate so that no kind of work waits behind all of another.
pub(crate) struct Gates {
    pub connections: BulkGate,
    pub sources: BulkGate,
    has_handshakes: Arc<AtomicBool>,
}

impl Gates {
    pub(crate) fn new(runtime: &Executor) -> Self {
        let has_handshakes = Arc::<AtomicBool>::default();
        let create_gate = || BulkGate {
            has_handshakes: has_handshakes.clone(),
            yielded_tasks: runtime.yielded_tasks.clone(),
            permits: Semaphore::new(2 * runtime.thread_count - 1),
            byte_count: AtomicUsize::new(0),
            waiter_count: AtomicUsize::new(0),
        };
        Self { connections: create_gate(), sources: create_gate(), has_handshakes }
    }

    /// Returns how many connections and sources wait for the CPU.
    #[inline]
    pub(super) fn count_waiters(&self) -> usize {
        self.connections.waiter_count.load(Relaxed) + self.sources.waiter_count.load(Relaxed)
    }

    /// Records whether a driver has found handshakes to run.
    #[inline]
    pub(super) fn report_handshakes(&self, has_handshakes: bool) {
        if self.has_handshakes.load(Relaxed) != has_handshakes {
            self.has_handshakes.store(has_handshakes, Relaxed);
        }
    }
}

pub(crate) struct BulkGate {
    has_handshakes: Arc<AtomicBool>,
    yielded_tasks: Arc<YieldedTasks>,
    permits: Semaphore,
    /// The bytes that all connections have moved since one of them last yielded.
    byte_count: AtomicUsize,
    waiter_count: AtomicUsize,
}

impl BulkGate {
    pub(crate) fn create_budget(&self, byte_count: usize) -> Budget<'_> {
        Budget { gate: self, remaining_bytes: byte_count, has_passed: false }
    }
}

/// What a task may move before it passes the gate again.
pub(crate) struct Budget<'a> {
    gate: &'a BulkGate,
    remaining_bytes: usize,
    /// Only a quantum that the gate has granted counts toward its next yield.
    has_passed: bool,
}

impl Budget<'_> {
    pub fn is_exhausted(&self) -> bool {
        self.remaining_bytes == 0
    }

    /// Waits until the next operation may run.
    pub async fn acquire(&mut self) {
        if !self.is_exhausted() {
            return;
        }
        self.gate.waiter_count.fetch_add(1, Relaxed);
        // The wait can end by cancellation.
        let waiter = scopeguard::guard(&self.gate.waiter_count, |count| _ = count.fetch_sub(1, Relaxed));
        let _permit = self.gate.permits.acquire().await;
        drop(waiter);
        if self.gate.byte_count.load(Relaxed) >= QUANTUM_BYTES {
            self.gate.byte_count.store(0, Relaxed);
            for _ in 0..MAX_YIELDS_TO_HANDSHAKES {
                self.gate.yielded_tasks.yield_now().await;
                if !self.gate.has_handshakes.load(Relaxed) {
                    break;
                }
            }
        }
        (self.remaining_bytes, self.has_passed) = (QUANTUM_BYTES, true);
    }

    /// Lets the runtime poll its sockets and run its other tasks once.
    pub async fn yield_now(&self) {
        self.gate.yielded_tasks.yield_now().await;
    }

    pub fn record_operation(&mut self, byte_count: usize) {
        let cost = byte_count + OPERATION_COST_BYTES;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(cost);
        if self.has_passed {
            self.gate.byte_count.fetch_add(cost, Relaxed);
        }
    }

    /// Sets what the task may move after its next wait without passing the gate.
    pub fn reset(&mut self, byte_count: usize) {
        (self.remaining_bytes, self.has_passed) = (byte_count, false);
    }
}
