//! The runtime, platform and clock of a node.

use std::sync::Arc;
use std::task::Poll;

use tercet_proto::Time;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::platform::{Platform, System};
use super::yielded::YieldedTasks;

#[derive(Clone)]
pub(crate) struct Executor {
    pub handle: Handle,
    pub thread_count: usize,
    pub platform: Arc<dyn Platform>,
    /// The node must not use threads or the system's clock.
    pub is_simulated: bool,
    pub(super) yielded_tasks: Arc<YieldedTasks>,
    /// The platform's clock at `Time::ZERO`.
    origin: Instant,
}

impl Executor {
    /// Uses the current runtime, and the operating system unless there is a `simulated_platform`.
    pub(crate) fn new(simulated_platform: Option<Arc<dyn Platform>>) -> Self {
        let (handle, is_simulated) = (Handle::current(), simulated_platform.is_some());
        let platform = simulated_platform.unwrap_or_else(|| Arc::new(System::new()));
        let thread_count = handle.metrics().num_workers();
        let yielded_tasks = Arc::new(YieldedTasks::new(thread_count > 1 && !is_simulated));
        Self { thread_count, yielded_tasks, origin: platform.now(), handle, platform, is_simulated }
    }

    /// Makes the clock read `time` at the platform's `instant`. Call it before the first clone.
    pub(crate) fn set_clock(&mut self, instant: Instant, time: Time) {
        self.origin = instant - (time - Time::ZERO);
    }

    /// Whether another thread can take over the work of a blocked one.
    pub(super) fn has_watchdog(&self) -> bool {
        self.yielded_tasks.has_watchdog
    }

    pub(crate) fn spawn(&self, task: impl Future + Send + 'static) -> JoinHandle<()> {
        let task = async { _ = task.await };
        if self.is_simulated {
            self.handle.spawn(self.platform.wrap_task(Box::pin(task)))
        } else if self.has_watchdog() {
            let (yielded_tasks, task) = (self.yielded_tasks.clone(), Box::pin(task));
            self.handle.spawn(async move { yielded_tasks.watch_task(task).await })
        } else {
            self.handle.spawn(task)
        }
    }

    #[inline]
    pub(crate) fn now(&self) -> Time {
        Time::ZERO + (self.platform.now() - self.origin)
    }

    pub(crate) fn to_instant(&self, time: Time) -> Instant {
        self.platform.to_runtime_instant(self.origin + (time - Time::ZERO))
    }

    /// Lets other threads run the task that this thread woke last. Tokio keeps that task in a slot from which it cannot
    /// be stolen, until another one replaces it.
    pub(crate) fn share_woken_task(&self) {
        if self.thread_count > 1 {
            self.handle.spawn(async {});
        }
    }

    /// Moves the task to the end of its thread's run queue.
    pub(super) async fn reschedule_task(&self) {
        // A task that wakes itself needs no system call, but it also wakes an idle worker thread, which then steals it.
        if self.thread_count > 1 {
            return tokio::task::yield_now().await;
        }
        let mut has_suspended = false;
        std::future::poll_fn(|context| {
            if std::mem::replace(&mut has_suspended, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
    }
}
