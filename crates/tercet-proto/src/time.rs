//! Monotonic time and timer sets.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of one node's monotonic clock. Arithmetic saturates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(
    /// Nanoseconds plus one, which makes an `Option<Time>` no larger.
    NonZeroU64,
);

impl Time {
    /// The clock's origin, which the driver chooses.
    pub const ZERO: Self = Self(NonZeroU64::MIN);
    pub(crate) const MAX: Self = Self(NonZeroU64::MAX);

    /// Returns the time that is `duration` earlier, and at least [`Time::ZERO`].
    #[inline]
    #[must_use]
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self::ZERO + (self - Self::ZERO).saturating_sub(duration)
    }
}

impl Default for Time {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.get().saturating_sub(earlier.0.get()))
    }
}

/// The deadline under which its owner is registered in a [`TimerSet`].
#[derive(Debug, Default)]
pub(crate) struct Timer(Option<Time>);

impl Timer {
    pub fn deadline(&self) -> Option<Time> {
        self.0
    }
}

/// Deadlines in order, at most one for each key.
///
/// A timer only moves earlier. Its owner recomputes the real deadline when it fires, so the common
/// case of postponing a deadline costs nothing.
pub(crate) struct TimerSet<K>(BTreeSet<(Time, K)>);

impl<K: Ord + Copy> TimerSet<K> {
    pub fn new() -> Self {
        Self(BTreeSet::new())
    }

    pub fn arm(&mut self, timer: &mut Timer, key: K, deadline: Time) {
        if timer.0.is_none_or(|armed| deadline < armed) {
            self.disarm(timer, key);
            self.0.insert((deadline, key));
            timer.0 = Some(deadline);
        }
    }

    pub fn disarm(&mut self, timer: &mut Timer, key: K) {
        if let Some(armed) = timer.0.take() {
            self.0.remove(&(armed, key));
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.0.first().map(|&(deadline, _)| deadline)
    }

    /// Removes a key that is due. The caller must `disarm` its timer before arming it again.
    pub fn pop_expired(&mut self, now: Time) -> Option<K> {
        self.next_deadline().filter(|&deadline| deadline <= now)?;
        self.0.pop_first().map(|(_, key)| key)
    }
}

impl<K> Default for TimerSet<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}
