//! Limits the memory of results that were copied from Python objects and that the node has not yet taken.
//!
//! A container must be copied when its method returns, since it can change. So, like the node, this module delays a
//! caller's other handlers. They may hold locks, so it does that only once the caller holds more than is free.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tercet::{Config, NodeId};
use tokio_util::sync::CancellationToken;

/// `max_concurrent_calls_per_peer` smaller results fit `max_buffered_bytes_per_peer`, at their defaults.
const MIN_CHARGED_BYTES: usize = 8 * 1024;

pub struct ResultMemory {
    max_total_bytes: usize,
    share_bytes: usize,
    total_bytes: AtomicUsize,
    accounts: Mutex<HashMap<NodeId, Account>>,
}

#[derive(Default)]
struct Account {
    byte_count: usize,
    /// Cancelled when `byte_count` is back within the share. Waking every handler for each result would be quadratic.
    resumption: CancellationToken,
}

impl ResultMemory {
    pub fn new(config: &Config) -> Self {
        let (max_total_bytes, share_bytes) = (config.max_buffered_bytes, config.max_buffered_bytes_per_peer);
        Self { max_total_bytes, share_bytes, total_bytes: AtomicUsize::new(0), accounts: Mutex::default() }
    }

    pub fn charge_result(self: &Arc<Self>, caller: NodeId, byte_count: usize) -> Option<Charge> {
        (byte_count >= MIN_CHARGED_BYTES).then(|| {
            self.accounts.lock().entry(caller).or_default().byte_count += byte_count;
            self.total_bytes.fetch_add(byte_count, Relaxed);
            Charge { memory: self.clone(), caller, byte_count }
        })
    }

    /// Returns what the handlers of `caller` must wait for, if anything.
    pub fn find_resumption(&self, caller: NodeId) -> Option<CancellationToken> {
        let max_bytes = self.max_total_bytes.saturating_sub(self.total_bytes.load(Relaxed)).max(self.share_bytes);
        let accounts = self.accounts.lock();
        accounts.get(&caller).filter(|account| account.byte_count > max_bytes).map(|account| account.resumption.clone())
    }
}

pub struct Charge {
    memory: Arc<ResultMemory>,
    caller: NodeId,
    byte_count: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.memory.total_bytes.fetch_sub(self.byte_count, Relaxed);
        let mut accounts = self.memory.accounts.lock();
        let mut account = accounts.remove(&self.caller).expect("a caller with a charge has an account");
        account.byte_count -= self.byte_count;
        if account.byte_count <= self.memory.share_bytes {
            std::mem::take(&mut account.resumption).cancel();
        }
        if account.byte_count > 0 {
            accounts.insert(self.caller, account);
        }
    }
}
