//! Tells the callers that ask an overloaded partition for more than an equal share from those that only wait behind them.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::NodeId;

/// A burst of this many calls is always within a caller's share.
const MIN_SHARE: f32 = 8.0;
const MAX_CALLERS: usize = 65_536;

/// The recent calls that have waited for long. All figures are halved when the mean caller has started twice `MIN_SHARE`.
#[derive(Default)]
pub(super) struct Shares {
    callers: FxHashMap<NodeId, Usage>,
    total: Usage,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    /// Started or refused.
    call_count: f32,
    started_count: f32,
    /// The first polls of the started calls.
    seconds: f32,
}

impl Shares {
    /// Records a call, and returns whether its caller asks for more than its share, both in calls and in time.
    pub fn record_call(&mut self, caller: NodeId, later_call_count: usize) -> bool {
        if self.callers.len() == MAX_CALLERS || self.total.started_count >= 2.0 * MIN_SHARE * self.callers.len() as f32
        {
            self.halve_usage();
        }
        let usage = self.callers.entry(caller).or_default();
        usage.call_count += 1.0;
        let (usage, demand) = (*usage, usage.call_count + later_call_count as f32);
        let share = (self.total.started_count / self.callers.len() as f32).max(MIN_SHARE);
        let relative_cost = usage.seconds * self.total.started_count / (self.total.seconds * usage.started_count);
        // The cost is NaN before the caller's first start, and then counts as 1.
        demand * relative_cost.min(1.0) > share
    }

    #[inline]
    pub fn record_start(&mut self, caller: NodeId, duration: Duration) {
        if let Some(usage) = self.callers.get_mut(&caller) {
            for usage in [usage, &mut self.total] {
                usage.started_count += 1.0;
                usage.seconds += duration.as_secs_f32();
            }
        }
    }

    fn halve_usage(&mut self) {
        for usage in self.callers.values_mut().chain([&mut self.total]) {
            *usage = Usage {
                call_count: usage.call_count / 2.0,
                started_count: usage.started_count / 2.0,
                seconds: usage.seconds / 2.0,
            };
        }
        self.callers.retain(|_, usage| usage.call_count >= 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves 100 callers that each offer three calls of 1 ms for every round, and one whose `burst_size` calls of
    /// `duration` arrive every `period` rounds. Returns how many of each kind exceed their share, from round 10 on.
    fn count_excess_calls(burst_size: usize, period: usize, duration: Duration) -> [usize; 2] {
        let (mut shares, mut backlogs, mut excess_counts) = (Shares::default(), [0; 101], [0; 2]);
        for round in 0..110 {
            for (index, backlog) in backlogs.iter_mut().enumerate() {
                let (caller, is_heavy) = (NodeId::from_bytes([index as u8; 32]), index > 0);
                *backlog += if is_heavy { 3 } else { burst_size * usize::from(round % period == 0) };
                let (cost, mut used) = (if is_heavy { Duration::from_millis(1) } else { duration }, Duration::ZERO);
                while *backlog > 0 && used < Duration::from_millis(1) {
                    *backlog -= 1;
                    if shares.record_call(caller, *backlog) && *backlog > 0 {
                        excess_counts[usize::from(is_heavy)] += usize::from(round >= 10);
                    } else {
                        shares.record_start(caller, cost);
                        used += cost;
                    }
                }
            }
        }
        excess_counts
    }

    #[test]
    fn only_callers_above_their_share_exceed_it() {
        for (burst_size, period, duration_us) in [(3, 9, 1000), (6, 18, 1000), (100, 3, 10)] {
            let counts = count_excess_calls(burst_size, period, Duration::from_micros(duration_us));
            assert_eq!(counts, [0, 20_000], "burst_size = {burst_size}");
        }
        assert!(count_excess_calls(6, 2, Duration::from_millis(1))[0] > 100);
    }
}
