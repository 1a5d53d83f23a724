//! The round trip of each session's path without queueing.
//!
//! A session that starts behind the node's queue cannot measure that queue, so it subtracts what the others measure.

use std::time::Duration;

use super::one_way_delay::UNIT_MICROS;
use crate::Time;

/// A minimum is used for one to two of these periods, since a route can change.
const PERIOD_SECONDS: u64 = 30;
/// Measurements of the node's queue count for one to two of these periods, each extended by a round trip.
const QUEUE_PERIOD: Duration = Duration::from_millis(50);
/// The node's queue may have doubled since they were made, and grown by this.
const QUEUE_MARGIN: Duration = Duration::from_millis(4);
/// A measured delay refutes guesses for up to two of these periods.
const MEASURED_PERIOD: Duration = Duration::from_millis(20);
/// A smaller difference may be the queue's own variation. Correcting those raised the base delays of a whole stampede.
const MIN_GUESS_ERROR: Duration = Duration::from_millis(2);

/// All durations are in units of `UNIT_MICROS`, and saturate at about a second.
#[derive(smart_default::SmartDefault)]
pub(super) struct BaseDelay {
    /// Those of the previous and the current period.
    #[default([u16::MAX; 2])]
    minimums: [u16; 2],
    /// The lowest queueing delay so far, which limits what a new minimum can include.
    #[default(u16::MAX)]
    min_delay: u16,
    /// It wraps.
    period: u16,
}

impl BaseDelay {
    /// Returns the queueing delay of `sample`. `find_queue_delay` returns what the node's queue can have added to it.
    #[inline]
    pub fn add_sample(&mut self, now: Time, sample: Duration, find_queue_delay: impl FnOnce() -> Duration) -> Duration {
        let (period, sample) = (((now - Time::ZERO).as_secs() / PERIOD_SECONDS) as u16, count_units(sample));
        match period.wrapping_sub(std::mem::replace(&mut self.period, period)) {
            0 => {}
            1 if self.minimums[1] < u16::MAX => self.minimums = [self.minimums[1], u16::MAX],
            _ => *self = Self { period, ..Self::default() },
        }
        let delay = sample.checked_sub(self.minimums[0].min(self.minimums[1])).unwrap_or_else(|| {
            let delay = if self.min_delay == 0 { 0 } else { count_units(find_queue_delay()).min(self.min_delay) };
            self.minimums[1] = sample.saturating_sub(delay);
            sample - self.minimums[1]
        });
        (self.minimums[1], self.min_delay) = (self.minimums[1].min(sample), self.min_delay.min(delay));
        to_duration(delay)
    }

    /// Whether its base contains no guess.
    pub fn is_measured(&self) -> bool {
        self.min_delay == 0
    }

    /// Returns `delay` without a part of the earlier guess, if the node's queue has not exceeded `max_delay`. A distant peer's
    /// first round trip looks like a nearby one behind a queue.
    pub fn correct_guess(&mut self, delay: Duration, max_delay: Duration) -> Duration {
        let error = delay.saturating_sub(max_delay);
        if error < MIN_GUESS_ERROR {
            return delay;
        }
        let correction = (count_units(error) / 2).min(self.min_delay);
        self.minimums = self.minimums.map(|minimum| minimum.saturating_add(correction));
        self.min_delay -= correction;
        delay - to_duration(correction)
    }
}

fn count_units(duration: Duration) -> u16 {
    (duration.as_micros() as u64 / UNIT_MICROS).min((u16::MAX - 1).into()) as u16
}

fn to_duration(unit_count: u16) -> Duration {
    Duration::from_micros(u64::from(unit_count) * UNIT_MICROS)
}

/// The highest delays of a partition's sessions whose base delay contains no guess.
#[derive(Default)]
pub(super) struct MeasuredDelays {
    /// Those of the previous and the current period.
    maximums: [Option<Duration>; 2],
    period_end: Time,
}

impl MeasuredDelays {
    pub fn add_sample(&mut self, now: Time, delay: Duration) {
        if now >= self.period_end {
            self.maximums = [self.maximums[1].filter(|_| now < self.period_end + MEASURED_PERIOD), None];
            self.period_end = now + MEASURED_PERIOD;
        }
        self.maximums[1] = self.maximums[1].max(Some(delay));
    }

    /// Returns `None` without samples in both periods.
    pub fn find_maximum(&self, now: Time) -> Option<Duration> {
        self.maximums[0].max(self.maximums[1]).filter(|_| self.maximums[0].is_some() && now < self.period_end)
    }
}

/// What the sessions with transfers have measured recently, in all partitions.
#[derive(Default)]
pub(super) struct RecentDelays {
    /// The lowest base delay and the highest queueing delay, of the previous and the current period.
    periods: [Option<(Duration, Duration)>; 2],
    period_end: Time,
    expiry: Time,
}

impl RecentDelays {
    pub fn add_samples(&mut self, now: Time, min_base: Duration, max_delay: Duration) {
        if now >= self.period_end {
            let period = QUEUE_PERIOD + min_base;
            self.periods = [self.periods[1].filter(|_| now < self.expiry), None];
            (self.period_end, self.expiry) = (now + period, now + 2 * period);
        }
        self.periods[1] = self.periods[1].into_iter().chain([(min_base, max_delay)]).reduce(merge_extremes);
    }

    pub fn find_min_base(&self) -> Duration {
        self.periods.into_iter().flatten().map(|(min_base, _)| min_base).min().unwrap_or_default()
    }

    /// Returns the most that the node's queue can have added to `round_trip`. Too little would let each new session raise
    /// the queue further.
    pub fn find_queue_delay(&self, now: Time, round_trip: Duration) -> Duration {
        let extremes = self.periods.into_iter().flatten().reduce(merge_extremes).filter(|_| now < self.expiry);
        extremes.map_or(Duration::ZERO, |(min_base, max_delay)| {
            round_trip.saturating_sub(min_base).min(2 * max_delay + QUEUE_MARGIN)
        })
    }
}

fn merge_extremes(first: (Duration, Duration), second: (Duration, Duration)) -> (Duration, Duration) {
    (first.0.min(second.0), first.1.max(second.1))
}
