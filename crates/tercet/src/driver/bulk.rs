//! Keeps bulk data from delaying datagrams, calls and handshakes.
//!
//! The runtime serves ready tasks in order, so the driver would wait behind every busy connection. Connections instead
//! wait at a gate, in order, and after each quantum of bytes the runtime polls its sockets and runs its other tasks.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Semaphore;

/// About 0.1 ms of copying and encryption.
const QUANTUM_BYTES: usize = 256 * 1024;
/// The bytes that take as long as the system calls and the bookkeeping of one read or write.
const OPERATION_COST_BYTES: usize = 16 * 1024;

pub(crate) struct BulkGate {
    permits: Semaphore,
    /// The bytes that all connections have moved since one of them last yielded.
    byte_count: AtomicUsize,
}

impl BulkGate {
    pub(crate) fn new(thread_count: usize) -> Self {
        Self { permits: Semaphore::new(2 * thread_count - 1), byte_count: AtomicUsize::new(0) }
    }

    pub(super) fn create_budget(&self) -> Budget<'_> {
        Budget { gate: self, remaining_bytes: 0 }
    }
}

/// What one direction of a connection may move before it passes the gate again.
pub(super) struct Budget<'a> {
    gate: &'a BulkGate,
    remaining_bytes: usize,
}

impl Budget<'_> {
    /// Waits until the next operation may run.
    pub async fn acquire(&mut self) {
        if self.remaining_bytes > 0 {
            return;
        }
        let _permit = self.gate.permits.acquire().await;
        if self.gate.byte_count.load(Relaxed) >= QUANTUM_BYTES {
            self.gate.byte_count.store(0, Relaxed);
            tokio::task::yield_now().await;
        }
        self.remaining_bytes = QUANTUM_BYTES;
    }

    pub fn record_operation(&mut self, byte_count: usize) {
        let cost = byte_count + OPERATION_COST_BYTES;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(cost);
        self.gate.byte_count.fetch_add(cost, Relaxed);
    }

    /// Gives up the rest of the quantum before a wait, so that connections which wake together do not all run at once.
    pub fn release(&mut self) {
        self.remaining_bytes = 0;
    }
}
