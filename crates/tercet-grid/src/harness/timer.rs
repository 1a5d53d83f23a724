//! Sleeps with microsecond resolution. Tokio's timers round up to a millisecond, which would count as latency.

use std::{
    collections::BTreeMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::{net::unix::pipe, sync::oneshot};

const MAX_BRIEF_LATENESS: Duration = Duration::from_millis(100);
/// A task that is later than that uses this much of tokio's budget of 128 for each sleep, so that it starts little of its
/// backlog before the results of earlier operations are read.
const LATE_BUDGET_COST: usize = 16;

/// Any number of concurrent sleeps on one `timerfd`.
pub struct Timer {
    /// Only its readiness is used. Unlike `AsyncFd`, this type can be created without `unsafe`.
    descriptor: pipe::Receiver,
    sleepers: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>>,
}

impl Timer {
    /// Creates a timer, and the task that wakes its sleepers.
    pub fn start() -> io::Result<Arc<Self>> {
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        let descriptor = pipe::Receiver::from_owned_fd_unchecked(descriptor)?;
        let timer = Arc::new(Self { descriptor, sleepers: Mutex::default() });
        tokio::spawn(timer.clone().wake_sleepers());
        Ok(timer)
    }

    /// Waits until `deadline`. If it has passed, yields only now and then, so that a late task cannot starve others.
    pub async fn sleep_until(&self, deadline: Instant) {
        let now = Instant::now();
        if deadline > now {
            // Dropping the sender is the signal.
            let _ = self.add_sleeper(deadline).await;
        } else {
            let cost = if now - deadline > MAX_BRIEF_LATENESS { LATE_BUDGET_COST } else { 1 };
            for _ in 0..cost {
                tokio::task::coop::consume_budget().await;
            }
        }
    }

    fn add_sleeper(&self, deadline: Instant) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut sleepers = self.sleepers.lock();
        if sleepers.first_key_value().is_none_or(|(&earliest, _)| deadline < earliest) {
            self.set_deadline(deadline);
        }
        sleepers.entry(deadline).or_default().push(sender);
        receiver
    }

    async fn wake_sleepers(self: Arc<Self>) {
        // Setting a deadline resets the expiration count, so readiness can be cleared without a `read`.
        while self.descriptor.readable().await.is_ok() {
            let _: io::Result<()> = self.descriptor.try_io(|| Err(io::ErrorKind::WouldBlock.into()));
            let (mut sleepers, now) = (self.sleepers.lock(), Instant::now());
            while let Some(earliest) = sleepers.first_entry() {
                if *earliest.key() > now {
                    self.set_deadline(*earliest.key());
                    break;
                }
                earliest.remove();
            }
        }
    }

    fn set_deadline(&self, deadline: Instant) {
        // A delay of zero would disarm the timer.
        let delay = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec { tv_sec: delay.as_secs() as i64, tv_nsec: delay.subsec_nanos().into() };
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting).expect("the setting is in range");
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn sleeps_end_at_their_deadlines_while_a_later_one_is_pending() {
        let (timer, start) = (&Timer::start().unwrap(), Instant::now());
        let _pending = timer.add_sleeper(start + Duration::from_secs(3600));
        let sleeps = [3000, 200, 200, 0, 1500].map(|delay_us| async move {
            let deadline = start + Duration::from_micros(delay_us);
            timer.sleep_until(deadline).await;
            assert!(Instant::now() >= deadline, "a sleep of {delay_us} us ended early");
        });
        tokio::time::timeout(Duration::from_secs(60), join_all(sleeps)).await.unwrap();
    }
}
