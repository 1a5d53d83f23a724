//! Finds the periods in which the calls of one reference were pending most of the time.

use std::collections::VecDeque;
use std::ops::Range;

#[derive(Default)]
pub(super) struct Waits {
    /// Disjoint and in order. Only the first can start before the latest window.
    periods_us: VecDeque<Range<u64>>,
    total_us: u64,
    first_start_us: Option<u64>,
}

impl Waits {
    /// Notes that a call was pending during `period_us`. Returns the start of a window of `window_us` which that call
    /// fills, or which ends with it and of which calls fill half. A call that `was_refused` counts only by itself, since an
    /// open gift can refuse any number of calls.
    pub fn add_wait(&mut self, period_us: Range<u64>, was_refused: bool, window_us: u64) -> Option<u64> {
        let Range { start, end } = period_us;
        if end.saturating_sub(start) > window_us {
            return Some(start);
        }
        let start = start.max(self.periods_us.back().map_or(0, |last| last.end));
        if was_refused || end <= start {
            return None;
        }
        self.periods_us.push_back(start..end);
        self.total_us += end - start;
        let first_start_us = *self.first_start_us.get_or_insert(start);
        let window_start_us = end.checked_sub(window_us).filter(|&time_us| time_us > first_start_us)?;
        while let Some(period) = self.periods_us.pop_front_if(|period| period.end <= window_start_us) {
            self.total_us -= period.end - period.start;
        }
        let waited_us = self.total_us - window_start_us.saturating_sub(self.periods_us.front()?.start);
        (waited_us >= window_us / 2).then_some(window_start_us)
    }
}
