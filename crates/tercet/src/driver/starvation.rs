//! Ends calls on time in a process that lacks CPU time (`journal/bugs/driver-starvation/late-timeouts.md`).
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
/// A process is starved from the second slow iteration, until this time passes without one, or its driver is prompt after a
/// wait, as it is between two pauses.
const MAX_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct StarvationDetector {
    /// When the current iteration was due.
    due_at: Time,
    has_waited: bool,
    last_slow_end: Option<Time>,
    is_starved: bool,
}

impl StarvationDetector {
    #[inline]
    pub fn record_wait(&mut self, due_at: Time) {
        (self.due_at, self.has_waited) = (self.due_at.max(due_at), true);
    }

    /// The iteration was due from `time`, although the driver may have been in the run queue since.
    #[inline]
    pub fn record_notification(&mut self, time: Time) {
        self.due_at = self.due_at.min(time);
    }

    /// Returns whether the process is starved, if that has changed.
    #[inline]
    pub fn finish_iteration(&mut self, now: Time) -> Option<bool> {
        let start = std::mem::replace(&mut self.due_at, now);
        let is_slow = now > start + SLOW_DURATION;
        if std::mem::take(&mut self.has_waited) && !is_slow {
            self.last_slow_end = None;
        }
        let follows_slow_iteration = self.last_slow_end.is_some_and(|end| start < end + MAX_GAP);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_in_the_run_queue_makes_an_iteration_slow() {
        let mut detector = StarvationDetector::default();
        for seconds in [3, 6, 9] {
            let now = Time::ZERO + Duration::from_secs(seconds);
            detector.record_wait(now);
            detector.record_notification(now.saturating_sub(Duration::from_millis(2900)));
            detector.finish_iteration(now);
            assert_eq!(detector.is_starved, seconds > 3);
        }
    }

    #[test]
    fn repeated_pauses_are_no_starvation() {
        for is_idle_in_between in [false, true] {
            let (mut detector, mut now) = (StarvationDetector::default(), Time::ZERO);
            for duration_ms in [1300, 1, 1300, 1, 1300] {
                if is_idle_in_between {
                    detector.record_wait(now);
                }
                now = now + Duration::from_millis(duration_ms);
                detector.finish_iteration(now);
            }
            assert_eq!(detector.is_starved, !is_idle_in_between);
        }
    }
}
