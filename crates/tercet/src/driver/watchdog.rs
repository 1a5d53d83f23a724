//! Detects, from a thread outside the runtime, that user code has blocked a driver
//! (`journal/decisions/scheduling/blocked-handlers.md`).
//!
//! A task cannot do that: while one worker thread is blocked and the others are parked, tokio polls no timer or socket.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tercet_proto::{RacyLazy, log_limited};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::process_local::ProcessLocal;
use crate::shared::Shared;

/// A driver that has work and makes no progress for this long is replaced.
const BUSY_INTERVAL: Duration = Duration::from_millis(5);
/// The interval between checks while every driver is idle. Drivers never wake the watchdog, which would cost each
/// sparse call a system call.
const IDLE_INTERVAL: Duration = Duration::from_millis(40);

/// The watchdog thread runs while this has monitors.
static REGISTRY: RacyLazy<ProcessLocal<Mutex<Vec<Weak<Monitor>>>>> = RacyLazy::new(ProcessLocal::new);

/// The progress of one driver.
#[derive(Default)]
pub(super) struct Heartbeat {
    /// The driver had work at the last check, and has made no progress since.
    is_suspect: AtomicBool,
    is_replaced: AtomicBool,
    pub has_run_user_code: AtomicBool,
}

struct Monitor {
    shared: Arc<Shared>,
    heartbeat: Arc<Heartbeat>,
    blocked: Notify,
}

impl Heartbeat {
    /// Returns false if the driver has been replaced.
    #[inline]
    pub fn record_progress(&self) -> bool {
        self.is_suspect.store(false, Relaxed);
        !self.is_replaced.load(Relaxed)
    }

    /// Waits until the driver is blocked, and marks it as replaced. Never returns if no other thread could run a new one.
    pub async fn retire_when_blocked(self: Arc<Self>, shared: &Arc<Shared>) {
        let monitor = Arc::new(Monitor { shared: shared.clone(), heartbeat: self, blocked: Notify::new() });
        if shared.runtime.has_watchdog()
            && let Err(error) = register_monitor(&monitor)
        {
            shared.write_log(|| {
                log_limited!(WARN, %error, "cannot start the watchdog thread; a blocking handler will stall the node");
            });
        }
        monitor.blocked.notified().await;
        monitor.heartbeat.is_replaced.store(true, Relaxed);
        // The driver may have become idle since the check.
        shared.mailbox.wake_driver();
    }
}

fn register_monitor(monitor: &Arc<Monitor>) -> std::io::Result<()> {
    let mut registry = REGISTRY.get().lock();
    if registry.is_empty() {
        std::thread::Builder::new().name("tercet-watchdog".into()).spawn(run_watchdog)?;
    }
    registry.push(Arc::downgrade(monitor));
    Ok(())
}

fn run_watchdog() {
    loop {
        let (mut monitors, mut runtimes, mut interval) = (Vec::new(), HashMap::new(), IDLE_INTERVAL);
        REGISTRY.get().lock().retain(|monitor| monitor.upgrade().map(|monitor| monitors.push(monitor)).is_some());
        if monitors.is_empty() {
            return;
        }
        for monitor in monitors {
            if !monitor.shared.mailbox.is_idle() {
                interval = BUSY_INTERVAL;
                if monitor.heartbeat.is_suspect.swap(true, Relaxed) {
                    monitor.blocked.notify_one();
                }
            }
            monitor.shared.runtime.yielded_tasks.wake_all();
            let runtime = &monitor.shared.runtime.handle;
            runtimes.entry(runtime.id()).or_insert_with(|| runtime.clone());
        }
        runtimes.into_values().for_each(|runtime| unpark_worker(&runtime));
        std::thread::sleep(interval);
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
