//! Ends calls on time in a process that lacks CPU time (`journal/bug-late-timeouts.md`).
//!
//! A timeout normally needs a turn of the driver and then one of the calling task. While those are slow, each awaited
//! call has a timer of its own. That is not the rule, since it costs time, and since after a pause the driver must first
//! read the replies that have arrived.

use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::Duration;

use tercet_proto::{CallId, Time};
use tokio::runtime::Handle;

use super::dispatch::deliver_events;
use super::timer::Timer;
use crate::Node;

/// An iteration is slow if it ends this long after it was due.
const SLOW_DURATION: Duration = Duration::from_millis(250);
/// A process is starved from the second slow iteration, until this time passes without one.
const MAX_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct StarvationDetector {
    /// When the current iteration was due.
    pub due_at: Time,
    last_slow_end: Option<Time>,
    is_starved: bool,
}

impl StarvationDetector {
    /// Returns whether the process is starved, if that has changed.
    #[inline]
    pub fn finish_iteration(&mut self, now: Time) -> Option<bool> {
        let start = std::mem::replace(&mut self.due_at, now);
        let follows_slow_iteration = self.last_slow_end.is_some_and(|end| start < end + MAX_GAP);
        let is_slow = now > start + SLOW_DURATION;
        self.last_slow_end = if is_slow { Some(now) } else { self.last_slow_end };
        let is_starved = follows_slow_iteration && (is_slow || self.is_starved);
        (std::mem::replace(&mut self.is_starved, is_starved) != is_starved).then_some(is_starved)
    }
}

#[derive(Default)]
pub(crate) struct CallTimer(Option<Box<Timer>>);

impl CallTimer {
    /// In a starved process, ends the call `id` if its time is up, or else wakes the task then.
    #[inline]
    pub fn poll_expiry(&mut self, node: &Node, id: CallId, context: &mut Context<'_>) {
        if node.shared().is_starved.load(Relaxed) {
            self.poll_timer(node, id, context);
        }
    }

    #[cold]
    fn poll_timer(&mut self, node: &Node, id: CallId, context: &mut Context<'_>) {
        let shared = node.shared();
        // A timer panics if it is polled after the end of its runtime.
        if !Handle::try_current().is_ok_and(|handle| handle.id() == shared.runtime.handle.id()) {
            return;
        }
        let (mut state, now) = shared.lock_and_set_time();
        let Some(deadline) = state.endpoint.call(id).apply_timeout().filter(|_| !state.is_stopped) else { return };
        drop(state);
        if deadline <= now {
            deliver_events(node);
        } else if self
            .0
            .get_or_insert_with(|| Timer::new().into())
            .poll_deadline(context, &shared.runtime, deadline)
            .is_ready()
        {
            context.waker().wake_by_ref();
        }
    }
}
