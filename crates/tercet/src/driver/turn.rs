//! Decides when a busy driver lets the other tasks of its thread run (`journal/decisions/handoffs/late-timeouts.md`).
//!
//! A pass over a long run queue delays every timeout and send, so an iteration waits for at most one such pass.

use std::time::Duration;

use tercet_proto::Time;

use super::{Executor, STALL_THRESHOLD};

/// A busy driver gets this many times as much of its thread as all other tasks together, however many they are.
const THREAD_SHARE: u32 = 3;
/// Limits the turn after a pause of the process, which looks like a long pass.
const MAX_TURN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Turn {
    /// Until when a busy driver keeps the thread.
    end: Time,
    /// Until when the iteration yields to the tasks that it has woken.
    yield_end: Time,
}

impl Turn {
    pub fn start_iteration(&mut self, due_at: Time, has_queued_work: bool) {
        let follows_slow_pass = has_queued_work && self.end - due_at > STALL_THRESHOLD;
        self.yield_end = if follows_slow_pass { Time::ZERO } else { due_at + STALL_THRESHOLD };
    }

    /// Waits for one pass over the run queue, unless the iteration is late or has a backlog from a slow pass.
    pub async fn yield_to_woken_tasks(&mut self, runtime: &Executor) {
        let start = runtime.now();
        if start <= self.yield_end {
            runtime.reschedule_task().await;
            let now = runtime.now();
            if now > self.yield_end {
                self.restart(start, now);
            }
        }
    }

    /// Yields once the driver has had its share.
    pub async fn share_thread(&mut self, runtime: &Executor) {
        let start = runtime.now();
        if start >= self.end || runtime.is_simulated {
            tokio::task::yield_now().await;
            self.restart(start, runtime.now());
        }
    }

    fn restart(&mut self, yielded_at: Time, now: Time) {
        self.end = now + (THREAD_SHARE * (now - yielded_at)).min(MAX_TURN);
    }
}
