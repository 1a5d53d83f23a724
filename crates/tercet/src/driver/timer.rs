//! The driver's one timer.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tercet_proto::Time;
use tokio::time::{Instant, Sleep, sleep_until};

use super::Executor;

/// A timer that would fire earlier than necessary by more than this is replaced, which saves an idle node a wake-up.
const MAX_LEAD: Duration = Duration::from_millis(1);

pub(super) struct Timer {
    sleep: Pin<Box<Sleep>>,
    /// When `sleep` fires, which can be before the endpoint's current deadline.
    armed_deadline: Option<Time>,
}

impl Timer {
    pub fn new() -> Self {
        Self { sleep: Box::pin(sleep_until(Instant::now())), armed_deadline: None }
    }

    /// Ready at `deadline` or shortly before it.
    #[inline]
    pub fn poll_deadline(&mut self, context: &mut Context<'_>, runtime: &Executor, deadline: Time) -> Poll<()> {
        // A deadline that moves slightly later, as it does with every call, leaves the timer to fire early once.
        if self.armed_deadline.is_none_or(|armed| deadline < armed || deadline > armed + MAX_LEAD) {
            // The addend covers the rounding between the platform's clock and the runtime's.
            let instant = runtime.to_instant(deadline) + Duration::from_micros(1);
            match self.armed_deadline.replace(deadline) {
                Some(armed) if deadline < armed => self.sleep.as_mut().reset(instant),
                // `reset` would keep the earlier entry in the runtime's timer wheel.
                _ => self.sleep.set(sleep_until(instant)),
            }
        }
        self.sleep.as_mut().poll(context).map(|()| self.armed_deadline = None)
    }
}
