//! Detects, from a thread outside the runtime, that user code has blocked a driver (`journal/blocked-handlers.md`).
//!
//! A task cannot do that: while one worker thread is blocked and the others are parked, tokio polls no timer or socket.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::shared::Shared;

/// A driver that has work and makes no progress for this long is replaced.
const BUSY_INTERVAL: Duration = Duration::from_millis(5);
/// The interval between checks while every driver is idle. Drivers never wake the watchdog, which would cost each
/// sparse call a system call.
const IDLE_INTERVAL: Duration = Duration::from_millis(40);
/// Each blocked driver keeps a thread. While a partition has this many replaced drivers, its current one stays.
const MAX_REPLACED_DRIVERS: usize = 32;
/// The progress count between the replacement of a driver and the start of the next.
const VACANT: u64 = u64::MAX;
/// Each driver counts in a range of its own.
const GENERATION_SHIFT: u32 = 40;

/// New monitors for the watchdog thread. It is present while that thread runs. A forked child has no such thread,
/// so the value names its process.
static REGISTRY: Mutex<Option<(u32, Vec<Entry>)>> = Mutex::new(None);

/// The progress of one partition's current driver.
pub(super) struct Monitor {
    shared: Arc<Shared>,
    progress_count: AtomicU64,
    /// The drivers that have not ended.
    driver_count: AtomicUsize,
    replaced: Notify,
}

/// A driver's side of a [`Monitor`].
pub(super) struct Heartbeat(Option<(Arc<Monitor>, u64)>);

struct Entry {
    monitor: Weak<Monitor>,
    /// The progress count at the last check, if the driver had work.
    busy_count: Option<u64>,
}

impl Monitor {
    /// Monitors the partition if its runtime has another thread on which a new driver could run.
    pub fn start(shared: Arc<Shared>) -> Option<Arc<Self>> {
        if shared.runtime.thread_count() == 1 || shared.runtime.is_simulated() {
            return None;
        }
        let monitor = Arc::new(Self {
            shared,
            progress_count: AtomicU64::new(VACANT),
            driver_count: AtomicUsize::new(0),
            replaced: Notify::new(),
        });
        let mut registry = REGISTRY.lock();
        registry.take_if(|(process_id, _)| *process_id != std::process::id());
        if registry.is_none()
            && let Err(error) = std::thread::Builder::new().name("tercet-watchdog".into()).spawn(run_watchdog)
        {
            tracing::warn!(%error, "cannot start the watchdog thread; a blocking handler will stall the node");
            return None;
        }
        let entry = Entry { monitor: Arc::downgrade(&monitor), busy_count: None };
        registry.get_or_insert((std::process::id(), Vec::new())).1.push(entry);
        Some(monitor)
    }

    pub fn create_heartbeat(self: &Arc<Self>, generation: u64) -> Heartbeat {
        self.progress_count.store(generation << GENERATION_SHIFT, Relaxed);
        self.driver_count.fetch_add(1, Relaxed);
        Heartbeat(Some((self.clone(), generation << GENERATION_SHIFT)))
    }

    pub fn is_vacant(&self) -> bool {
        self.progress_count.load(Relaxed) == VACANT
    }

    /// Waits until the partition needs a new driver.
    pub async fn wait_until_vacant(&self) {
        while !self.is_vacant() {
            self.replaced.notified().await;
        }
    }
}

impl Heartbeat {
    pub fn unmonitored() -> Self {
        Self(None)
    }

    /// Returns false if the driver has been replaced.
    #[inline]
    pub fn record_progress(&mut self) -> bool {
        let Some((monitor, count)) = &mut self.0 else { return true };
        let is_current = monitor.progress_count.compare_exchange(*count, *count + 1, Relaxed, Relaxed).is_ok();
        *count += u64::from(is_current);
        is_current
    }
}

impl Drop for Heartbeat {
    fn drop(&mut self) {
        if let Some((monitor, _)) = &self.0 {
            monitor.driver_count.fetch_sub(1, Relaxed);
        }
    }
}

fn run_watchdog() {
    let mut entries = Vec::new();
    loop {
        let mut registry = REGISTRY.lock();
        entries.extend(registry.iter_mut().flat_map(|(_, new_entries)| new_entries.drain(..)));
        if entries.is_empty() {
            *registry = None;
            return;
        }
        drop(registry);
        let mut runtimes = HashMap::new();
        entries.retain_mut(|entry| {
            let Some(monitor) = entry.monitor.upgrade() else { return false };
            entry.check_progress(&monitor);
            let runtime = monitor.shared.runtime.handle();
            runtimes.entry(runtime.id()).or_insert_with(|| runtime.clone());
            true
        });
        runtimes.into_values().for_each(|runtime| unpark_worker(&runtime));
        let is_busy = entries.iter().any(|entry| entry.busy_count.is_some());
        std::thread::sleep(if is_busy { BUSY_INTERVAL } else { IDLE_INTERVAL });
    }
}

impl Entry {
    fn check_progress(&mut self, monitor: &Monitor) {
        let count = monitor.progress_count.load(Relaxed);
        let is_busy = count != VACANT && !monitor.shared.mailbox.is_idle();
        let is_stalled = is_busy && self.busy_count == Some(count);
        self.busy_count = is_busy.then_some(count);
        let has_room = monitor.driver_count.load(Relaxed) <= MAX_REPLACED_DRIVERS;
        if is_stalled && has_room && monitor.progress_count.compare_exchange(count, VACANT, Relaxed, Relaxed).is_ok() {
            monitor.replaced.notify_one();
        }
    }
}

/// If a worker thread runs, it may be blocked, and it may be the one that polled the sockets and timers. Another one
/// takes that over when it parks again.
fn unpark_worker(runtime: &Handle) {
    let metrics = runtime.metrics();
    if (0..metrics.num_workers()).any(|index| metrics.worker_park_unpark_count(index).is_multiple_of(2)) {
        runtime.spawn(async {});
    }
}
