//! The tasks of a node that have yielded.
//!
//! Tokio keeps their wakers in a list of the worker thread until it has run its other tasks. No other thread takes them
//! from there if one of those blocks, so the watchdog wakes them.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Waker;

use parking_lot::Mutex;
use slab::Slab;
use tokio::task::coop;

pub(crate) struct YieldedTasks {
    wakers: Mutex<Slab<Waker>>,
    pub(super) has_watchdog: bool,
}

impl YieldedTasks {
    pub(super) fn new(has_watchdog: bool) -> Self {
        Self { wakers: Mutex::default(), has_watchdog }
    }

    pub(super) async fn yield_now(&self) {
        self.watch_future(tokio::task::yield_now(), || true).await;
    }

    /// Runs a task, which yields whenever it has used its cooperative budget.
    pub(super) fn watch_task<F: Future>(&self, task: F) -> impl Future<Output = F::Output> {
        self.watch_future(task, || !coop::has_budget_remaining())
    }

    pub(super) fn wake_all(&self) {
        let wakers = Vec::from_iter(self.wakers.lock().iter().map(|(_, waker)| waker.clone()));
        wakers.into_iter().for_each(Waker::wake);
    }

    async fn watch_future<F: Future>(&self, future: F, has_yielded: impl Fn() -> bool) -> F::Output {
        let (mut future, mut registration) = (pin!(future), None);
        poll_fn(|context| {
            drop(registration.take());
            let poll = future.as_mut().poll(context);
            if self.has_watchdog && poll.is_pending() && has_yielded() {
                let index = self.wakers.lock().insert(context.waker().clone());
                registration = Some(scopeguard::guard(index, |index| _ = self.wakers.lock().remove(index)));
            }
            poll
        })
        .await
    }
}
