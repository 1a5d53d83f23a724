//! The calls that one traffic class has run in a partition.

use std::time::Duration;

use tercet_proto::{ClassStatistics, NodeId, Time};

use crate::driver::dispatch::PARALLEL_HANDLER_DURATION;

/// After this many calls that have each arrived after the previous one's end, their caller counts as awaiting each result.
const MIN_SEQUENTIAL_CALLS: u32 = 8;
/// A wait for the next call lasts twice the mean gap, and this much longer.
const WAIT_MARGIN: Duration = Duration::from_micros(20);
/// A round trip in a data center. The thread idles for a longer gap only if the class's handlers take as long.
const MAX_IDLE_GAP: Duration = Duration::from_micros(200);
/// A class is expected to make further calls for this long after its latest one.
const ACTIVE_PERIOD: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct ClassHistory {
    call_count: u64,
    handler_time: Duration,
    queue_time: Duration,
    mean_duration: Duration,
    ended_at: Time,
    /// From the end of a handler to the arrival of the next call.
    mean_gap: Duration,
    sequential_count: u32,
    running_count: u32,
    pub last_caller: Option<NodeId>,
}

impl ClassHistory {
    pub fn record_start(&mut self, arrived_at: Time, now: Time) {
        self.queue_time += now - arrived_at;
        if arrived_at > self.ended_at && self.running_count == 0 {
            // The limit keeps one pause of the caller from ending the waits.
            let gap = (arrived_at - self.ended_at).min(self.compute_max_wait());
            add_sample(&mut self.mean_gap, gap);
            self.sequential_count = self.sequential_count.saturating_add(1);
        } else {
            self.sequential_count = 0;
        }
        self.running_count += 1;
    }

    pub fn record_end(&mut self, duration: Duration, now: Time) {
        // The limit keeps one preemption from making fast handlers appear slow.
        let sample = duration.min(4 * self.mean_duration.max(PARALLEL_HANDLER_DURATION));
        add_sample(&mut self.mean_duration, sample);
        (self.call_count, self.handler_time) = (self.call_count + 1, self.handler_time + duration);
        (self.ended_at, self.running_count) = (now, self.running_count - 1);
    }

    /// Records a call that was refused in place of its start.
    pub fn record_refusal(&mut self) {
        self.running_count -= 1;
    }

    pub fn get_mean_duration(&self) -> Option<Duration> {
        (self.call_count > 0).then_some(self.mean_duration)
    }

    pub fn is_slow(&self) -> bool {
        self.mean_duration >= PARALLEL_HANDLER_DURATION
    }

    pub fn is_active(&self, now: Time) -> bool {
        self.call_count > 0 && now < self.ended_at + ACTIVE_PERIOD
    }

    /// Returns the time from the start of a call to that of the next one, if it has to wait for its caller.
    pub fn compute_period(&self) -> Duration {
        self.mean_duration + self.mean_gap
    }

    /// Whether to leave the thread idle until the class's next call, in place of starting a call that takes `delay`.
    ///
    /// A handler cannot be preempted, so a caller that awaits each result would otherwise get every other call at most,
    /// whatever its weight. A much shorter call than the gap delays it little, and one that ends within the gap not at all.
    pub fn is_worth_waiting(&self, delay: Duration, now: Time) -> bool {
        self.sequential_count >= MIN_SEQUENTIAL_CALLS
            && self.mean_gap < self.mean_duration.max(MAX_IDLE_GAP)
            && self.mean_gap.saturating_sub(now - self.ended_at).max(self.mean_gap / 3) < delay
            && now < self.ended_at + self.compute_max_wait()
    }

    pub fn add_statistics(&self, statistics: &mut ClassStatistics) {
        statistics.calls_handled += self.call_count;
        statistics.handler_us += self.handler_time.as_micros() as u64;
        statistics.queue_us += self.queue_time.as_micros() as u64;
    }

    fn compute_max_wait(&self) -> Duration {
        2 * self.mean_gap + WAIT_MARGIN
    }
}

pub(super) fn add_sample(mean: &mut Duration, sample: Duration) {
    *mean = (7 * *mean + sample) / 8;
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATION: Duration = Duration::from_micros(500);

    /// Runs 100 calls. Call `index` arrives `compute_gap_us(index)` after the end of the previous one.
    fn is_worth_waiting(compute_gap_us: impl Fn(u64) -> u64, delay: Duration, elapsed_us: u64) -> bool {
        let (history, now) = run_calls(compute_gap_us, DURATION);
        history.is_worth_waiting(delay, now + Duration::from_micros(elapsed_us))
    }

    fn run_calls(compute_gap_us: impl Fn(u64) -> u64, duration: Duration) -> (ClassHistory, Time) {
        let (mut history, mut now) = (ClassHistory::default(), Time::ZERO);
        for index in 0..100 {
            now = now + Duration::from_micros(compute_gap_us(index));
            history.record_start(now, now);
            now = now + duration;
            history.record_end(duration, now);
        }
        (history, now)
    }

    #[test]
    fn wait_only_briefly_for_a_sequential_caller_with_short_gaps() {
        assert!(is_worth_waiting(|_| 50, DURATION, 100));
        assert!(!is_worth_waiting(|_| 50, DURATION, 130), "the call is overdue");
        assert!(!is_worth_waiting(|_| 600, 10 * DURATION, 0), "the thread would mostly idle");
        assert!(!is_worth_waiting(|_| 50, DURATION / 20, 0), "the other handler fits the gap");
        assert!(!is_worth_waiting(|index| index % 5 * 50, DURATION, 0), "the calls do not depend on their results");
    }

    /// K256.
    #[test]
    #[should_panic(expected = "the call waits for the lighter class's handler")]
    fn wait_for_a_distant_caller_beside_long_handlers() {
        let (history, now) = run_calls(|_| 300, Duration::from_micros(1));
        assert!(history.is_worth_waiting(DURATION, now), "the call waits for the lighter class's handler");
    }

    #[test]
    fn wait_for_a_sequential_caller_whose_handlers_are_shorter_than_its_gaps() {
        for (gap_us, delay_us, elapsed_us, expected) in
            [(15, 10, 7, true), (15, 500, 0, true), (150, 100, 0, false), (150, 100, 100, true), (150, 10, 149, false)]
        {
            let (history, now) = run_calls(|_| gap_us, Duration::from_micros(1));
            let (delay, now) = (Duration::from_micros(delay_us), now + Duration::from_micros(elapsed_us));
            assert_eq!(history.is_worth_waiting(delay, now), expected, "gap_us={gap_us}, delay_us={delay_us}");
        }
    }
}
