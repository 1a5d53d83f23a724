//! A value that several operations wait on, and that another thread can take away from them.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::error::Error;
use crate::fork::ProcessLocal;

/// Like [`Slot`](crate::fork::Slot), for a value that is polled. A call or stream stores only one waker, so it gets one
/// that wakes every waiter. Taking the value wakes them too.
pub struct PollSlot<T>(Arc<ProcessLocal<State<T>>>);

struct State<T> {
    value: Mutex<Option<T>>,
    waiters: Arc<Waiters>,
}

#[derive(Default)]
struct Waiters(Notify);

impl Wake for Waiters {
    fn wake(self: Arc<Self>) {
        self.0.notify_waiters();
    }
}

impl<T> PollSlot<T> {
    pub fn new(value: impl Into<Option<T>>) -> Self {
        Self(Arc::new(ProcessLocal::new(State { value: Mutex::new(value.into()), waiters: Arc::default() })))
    }

    pub fn lock(&self) -> Result<MutexGuard<'_, Option<T>>, Error> {
        Ok(self.0.get()?.value.lock())
    }

    pub fn take(&self) -> Result<Option<T>, Error> {
        let value = self.lock()?.take();
        self.wake_waiters();
        Ok(value)
    }

    /// Drops the value. It does nothing in a forked child, whose clean-up code must not fail.
    pub fn clear(&self) {
        _ = self.take();
    }

    pub fn wake_waiters(&self) {
        _ = self.0.get().map(|state| state.waiters.0.notify_waiters());
    }

    /// Calls `poll` until it is ready. Its argument is `None` once the value was taken.
    pub async fn poll_value<R>(
        self,
        mut poll: impl FnMut(&mut Option<T>, &mut Context<'_>) -> Poll<Result<R, Error>>,
    ) -> Result<R, Error> {
        let State { value, waiters } = self.0.get()?;
        let waker = Waker::from(waiters.clone());
        loop {
            let wakeup = waiters.0.notified();
            if let Poll::Ready(result) = poll(&mut value.lock(), &mut Context::from_waker(&waker)) {
                return result;
            }
            wakeup.await;
        }
    }

    /// Returns a guard that clears the slot when it is dropped.
    pub fn clear_on_drop(&self) -> ClearGuard<T> {
        ClearGuard(Some(self.clone()))
    }
}

impl<T> Clone for PollSlot<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

pub struct ClearGuard<T>(Option<PollSlot<T>>);

impl<T> ClearGuard<T> {
    pub fn disarm(mut self) {
        self.0 = None;
    }
}

impl<T> Drop for ClearGuard<T> {
    fn drop(&mut self) {
        self.0.iter().for_each(PollSlot::clear);
    }
}
