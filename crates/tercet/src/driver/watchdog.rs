//! Detects, from a thread outside the runtime, that user code has blocked a driver
//! (`journal/decisions/scheduling/blocked-handlers.md`).
//!
//! A task cannot do that: while one worker thread is blocked and the others are parked, tokio polls no timer or socket.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tercet_proto::{RacyLazy, log_limited};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::process_local::ProcessLocal;
use crate::shared::Shared;

/// A driver that has work is replaced if user code keeps it from running for this long.
const BUSY_INTERVAL: Duration = Duration::from_millis(5);
/// While every thread is busy, a suspended driver waits for this many checks. Its successor would pass the tasks in the
/// threads' queues, and a series of successors would starve them (`journal/bugs/driver-starvation/replaced-busy-drivers.md`).
const MAX_CHECKS_WITHOUT_FREE_THREAD: usize = 20;
/// The interval between checks while every driver is idle. Drivers never wake the watchdog, which would cost each
/// sparse call a system call.
const IDLE_INTERVAL: Duration = Duration::from_millis(40);

/// The watchdog thread runs while this has monitors.
static REGISTRY: RacyLazy<ProcessLocal<Mutex<Vec<Weak<Monitor>>>>> = RacyLazy::new(ProcessLocal::new);

/// What a driver does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Activity {
    /// Its task is suspended, and may be queued behind another one that blocks its thread.
    Waiting,
    /// It runs the library's code, in which a successor would only wait for its lock.
    Serving,
    /// It calls the application's wakers, telemetry or peer filter.
    Notifying,
    /// It runs a handler or a destructor.
    Handling,
}

impl Activity {
    const ALL: [Self; 4] = [Self::Waiting, Self::Serving, Self::Notifying, Self::Handling];
}

/// The progress of one driver.
#[derive(Default)]
pub(super) struct Heartbeat {
    /// An [`Activity`], plus `Activity::ALL.len()` for each check that has found the driver with work since it began.
    state: AtomicUsize,
    is_replaced: AtomicBool,
}

struct Monitor {
    shared: Arc<Shared>,
    heartbeat: Arc<Heartbeat>,
    blocked: Notify,
}

impl Heartbeat {
    /// Records that the driver runs the library's code. Returns false if it has been replaced.
    #[inline]
    pub fn record_progress(&self) -> bool {
        self.record_activity(Activity::Serving);
        !self.is_replaced.load(Relaxed)
    }

    #[inline]
    pub fn record_activity(&self, activity: Activity) {
        self.state.store(activity as usize, Relaxed);
    }

    /// Runs a driver's `future`, and records when it is suspended.
    pub async fn watch_future<F: Future>(&self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| {
            self.record_activity(Activity::Serving);
            let poll = future.as_mut().poll(context);
            if poll.is_pending() {
                self.record_activity(Activity::Waiting);
            }
            poll
        })
        .await
    }

    /// Waits until the driver is blocked, marks it as replaced, and returns its activity. Never returns if no other thread
    /// could run a new one.
    pub async fn retire_when_blocked(self: Arc<Self>, shared: &Arc<Shared>) -> Activity {
        let monitor = Arc::new(Monitor { shared: shared.clone(), heartbeat: self, blocked: Notify::new() });
        if shared.runtime.has_watchdog()
            && let Err(error) = register_monitor(&monitor)
        {
            shared.write_log(|| {
                log_limited!(WARN, %error, "cannot start the watchdog thread; a blocking handler will stall the node");
            });
        }
        loop {
            monitor.blocked.notified().await;
            // The driver may have continued while this task waited for a thread.
            if let Some(activity) = monitor.heartbeat.find_blocked_activity(true) {
                monitor.heartbeat.is_replaced.store(true, Relaxed);
                // The driver may have become idle since the check.
                shared.mailbox.wake_driver();
                return activity;
            }
        }
    }

    fn record_check(&self) {
        self.state.fetch_add(Activity::ALL.len(), Relaxed);
    }

    /// Returns the driver's activity if a successor should take over.
    fn find_blocked_activity(&self, has_free_thread: bool) -> Option<Activity> {
        let state = self.state.load(Relaxed);
        let (activity, check_count) = (Activity::ALL[state % Activity::ALL.len()], state / Activity::ALL.len());
        let max_check_count = match activity {
            Activity::Serving => return None,
            Activity::Waiting if !has_free_thread => MAX_CHECKS_WITHOUT_FREE_THREAD,
            _ => 1,
        };
        (check_count > max_check_count).then_some(activity)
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
            let runtime = &monitor.shared.runtime.handle;
            let (_, parked_count) =
                runtimes.entry(runtime.id()).or_insert_with(|| (runtime.clone(), count_parked_workers(runtime)));
            if !monitor.shared.mailbox.is_idle() {
                interval = BUSY_INTERVAL;
                monitor.heartbeat.record_check();
                if monitor.heartbeat.find_blocked_activity(*parked_count > 0).is_some() {
                    monitor.blocked.notify_one();
                }
            }
            monitor.shared.runtime.yielded_tasks.wake_all();
        }
        // If a worker thread runs, it may be blocked, and it may be the one that polled the sockets and timers. Another one
        // takes that over when it parks again.
        for (runtime, parked_count) in runtimes.into_values() {
            if parked_count < runtime.metrics().num_workers() {
                runtime.spawn(async {});
            }
        }
        std::thread::sleep(interval);
    }
}

fn count_parked_workers(runtime: &Handle) -> usize {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).filter(|&index| !metrics.worker_park_unpark_count(index).is_multiple_of(2)).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Node};

    /// Returns the number of the check that replaces a driver which stays in `activity`.
    fn count_checks(activity: Activity, has_free_thread: bool) -> Option<usize> {
        let heartbeat = Heartbeat::default();
        heartbeat.record_activity(activity);
        (1..1000).find(|_| {
            heartbeat.record_check();
            heartbeat.find_blocked_activity(has_free_thread) == Some(activity)
        })
    }

    #[test]
    fn replace_only_a_driver_that_user_code_can_have_blocked() {
        let count_all = |has_free_thread| Activity::ALL.map(|activity| count_checks(activity, has_free_thread));
        assert_eq!(count_all(true), [Some(2), None, Some(2), Some(2)]);
        assert_eq!(count_all(false), [Some(21), None, Some(2), Some(2)]);
    }

    /// The partition's lock stands for any slow step of the library. At the limit of blocked drivers, no call starts.
    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn slow_or_queued_driver_does_not_count_as_blocked() {
        let config = Config { max_partitions: 1, ..Config::default() };
        let node = Node::builder().config(config).listen(([127, 0, 0, 1], 0).into()).start().await.unwrap();
        let (shared, _state) = (node.shared(), node.shared().lock());
        shared.mailbox.notify();
        for _ in 0..2 * MAX_CHECKS_WITHOUT_FREE_THREAD {
            std::thread::sleep(BUSY_INTERVAL);
            assert_eq!(shared.blocked_driver_count.load(Relaxed), 0);
        }
    }
}
