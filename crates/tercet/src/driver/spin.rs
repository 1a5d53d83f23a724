//! Decides when an idle driver polls instead of sleeping (`journal/decisions/scheduling/spinning.md`).

use std::time::Duration;

/// The CPU time that a sleep costs the thread and its waker on a virtual machine.
const SLEEP_COST: Duration = Duration::from_micros(25);
/// What each short sleep adds to the budget, so that the driver finds out when spinning pays.
const PROBE_ALLOWANCE: Duration = Duration::from_micros(2);

/// A token bucket that keeps the time spent spinning below the time that it saves.
pub(super) struct SpinBudget {
    max_spin: Duration,
    balance: Duration,
}

impl SpinBudget {
    pub fn new(max_spin: Duration) -> Self {
        Self { max_spin, balance: Duration::ZERO }
    }

    /// Returns how long the next idle period may spin.
    pub fn limit(&self) -> Duration {
        if self.balance >= self.max_spin { self.max_spin } else { Duration::ZERO }
    }

    /// Accounts for an idle period of `duration`.
    #[inline]
    pub fn record_idle_period(&mut self, duration: Duration) {
        let limit = self.limit();
        let credit = match duration {
            _ if duration < limit => SLEEP_COST,
            _ if duration < 2 * self.max_spin => PROBE_ALLOWANCE,
            _ => Duration::ZERO,
        };
        self.balance = (self.balance + credit - duration.min(limit)).min(8 * self.max_spin);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean spin time of the last 1,000 of 2,000 idle periods of `gap_us`.
    fn measure_mean_spin(max_spin_us: u64, gap_us: u64) -> Duration {
        let (mut budget, gap) = (SpinBudget::new(Duration::from_micros(max_spin_us)), Duration::from_micros(gap_us));
        let spins: Vec<_> = (0..2000)
            .map(|_| {
                let spin = budget.limit().min(gap);
                budget.record_idle_period(gap);
                spin
            })
            .collect();
        spins[1000..].iter().sum::<Duration>() / 1000
    }

    #[test]
    fn spin_only_through_gaps_that_are_cheaper_than_a_sleep() {
        assert_eq!(measure_mean_spin(100, 10), Duration::from_micros(10));
        for gap_us in [60, 99, 150] {
            assert!(measure_mean_spin(100, gap_us) < 2 * PROBE_ALLOWANCE, "gap_us={gap_us}");
        }
        assert_eq!(measure_mean_spin(100, 200), Duration::ZERO);
        assert_eq!(measure_mean_spin(0, 10), Duration::ZERO);
    }
}
