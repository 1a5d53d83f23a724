//! Passes a stream's bytes between its task and its connection's, without a wake-up of the driver
//! (`journal/decisions/transport/bytes-without-the-driver.md`).
//!
//! A woken task runs next on the same thread, whose cache has the bytes. The driver is needed only for credit and timers.

use std::sync::Arc;

use crate::shared::{Shared, State};

/// What the calling task does before it next waits.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum NextStep {
    LibraryCode,
    /// That can block, and with it the task that was woken last. Only a driver is then replaced, so no other is woken.
    UserCode,
}

impl Shared {
    /// Like [`Shared::update`], for an operation on a stream or connection.
    pub(crate) fn update_transfer<T>(self: &Arc<Self>, next_step: NextStep, change: impl FnOnce(&mut State) -> T) -> T {
        let (mut state, now) = self.lock_and_set_time();
        let output = change(&mut state);
        let State { endpoint, stream_wakers, connections, is_stopped, driver_deadline, .. } = &mut *state;
        if *is_stopped || connections.is_empty() {
            self.notify_driver(state, now);
            return output;
        }
        let is_advanced = !self.mailbox.is_notified() && endpoint.advance_transfer();
        let (mut stream_waker, mut writer) = (None, None);
        if next_step == NextStep::LibraryCode {
            stream_waker = endpoint.poll_ready_stream().and_then(|id| stream_wakers.remove(&id));
            writer = endpoint.poll_writable_connection().and_then(|id| Some(connections.get(&id)?.writable.clone()));
        }
        if is_advanced && endpoint.is_idle_until(*driver_deadline) {
            drop(state);
        } else {
            self.notify_driver(state, now);
        }
        writer.inspect(|writer| writer.notify_one());
        stream_waker.into_iter().for_each(std::task::Waker::wake);
        output
    }
}
