//! Monotonic time and timer sets.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::ops::{Add, Div, Mul, Sub};
use std::time::Duration;

/// `None` of an `Option<Time>` takes the place of this reading, which is after 438 years. It must be neither the earliest nor
/// the latest, or Rust 1.95 can miscompile `min` or `max` in `Option::map`
/// (`journal/bugs/client-helpers/miscompiled-deadline.md`).
const UNUSED_NANOS: u64 = 3 << 62;

/// A reading of one node's monotonic clock. Arithmetic saturates.
#[derive(Clone, Copy, derive_more::Debug, PartialEq, Eq, Hash, smart_default::SmartDefault)]
#[debug("Time({})", self.as_nanos())]
pub struct Time(
    /// Nanoseconds XOR `UNUSED_NANOS`, which makes an `Option<Time>` no larger.
    #[default(Time::ZERO.0)]
    NonZeroU64,
);

impl Time {
    /// The clock's origin, which the driver chooses.
    pub const ZERO: Self = Self::from_nanos(0);
    pub(crate) const MAX: Self = Self::from_nanos(u64::MAX);

    /// Returns the time that is `duration` earlier, and at least [`Time::ZERO`].
    #[inline]
    #[must_use]
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self::from_nanos(self.as_nanos().saturating_sub(Nanos::from(duration).0))
    }

    /// Like `self - earlier`.
    #[inline]
    pub(crate) fn nanos_since(self, earlier: Self) -> Nanos {
        Nanos(self.as_nanos().saturating_sub(earlier.as_nanos()))
    }

    /// Like `self + duration`.
    #[inline]
    pub(crate) fn add_nanos(self, duration: Nanos) -> Self {
        Self::from_nanos(self.as_nanos().saturating_add(duration.0))
    }

    #[inline]
    pub(crate) fn as_micros(self) -> u64 {
        self.as_nanos() / 1000
    }

    /// `UNUSED_NANOS` becomes the next nanosecond.
    #[inline]
    const fn from_nanos(nanos: u64) -> Self {
        match NonZeroU64::new(nanos ^ UNUSED_NANOS) {
            Some(bits) => Self(bits),
            None => Self(NonZeroU64::MIN),
        }
    }

    #[inline]
    fn as_nanos(self) -> u64 {
        self.0.get() ^ UNUSED_NANOS
    }
}

impl Ord for Time {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_nanos().cmp(&other.as_nanos())
    }
}

impl PartialOrd for Time {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        self.add_nanos(duration.into())
    }
}

impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        self.nanos_since(earlier).into()
    }
}

/// A duration for the arithmetic of each packet. A [`Duration`] costs a division whenever it is computed, and a 128-bit
/// multiplication whenever it is used. Arithmetic saturates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Nanos(pub u64);

impl Nanos {
    #[inline]
    pub fn from_micros(micros: u64) -> Self {
        Self(micros.saturating_mul(1000))
    }

    #[inline]
    pub fn from_millis(millis: u32) -> Self {
        Self(u64::from(millis) * 1_000_000)
    }

    #[inline]
    pub fn as_micros(self) -> u64 {
        self.0 / 1000
    }
}

impl From<Duration> for Nanos {
    #[inline]
    fn from(duration: Duration) -> Self {
        Self(duration.as_nanos().try_into().unwrap_or(u64::MAX))
    }
}

impl From<Nanos> for Duration {
    #[inline]
    fn from(duration: Nanos) -> Self {
        Self::from_nanos(duration.0)
    }
}

impl Add for Nanos {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Sub for Nanos {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl Mul<u32> for Nanos {
    type Output = Self;

    #[inline]
    fn mul(self, factor: u32) -> Self {
        Self(self.0.saturating_mul(factor.into()))
    }
}

impl Div<u32> for Nanos {
    type Output = Self;

    #[inline]
    fn div(self, divisor: u32) -> Self {
        Self(self.0 / u64::from(divisor))
    }
}

/// Compiles to a few instructions for each deadline, unlike `flatten` or `chain` with `min`.
#[inline]
pub(crate) fn find_earliest<const COUNT: usize>(deadlines: [Option<Time>; COUNT]) -> Option<Time> {
    let earliest = deadlines.iter().fold(Time::MAX, |earliest, deadline| earliest.min(deadline.unwrap_or(Time::MAX)));
    (earliest < Time::MAX).then_some(earliest)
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
/// case of postponing a deadline costs nothing. [`Time::MAX`] arms no timer.
#[derive(smart_default::SmartDefault)]
pub(crate) struct TimerSet<K> {
    /// Sorted. A few short-lived timers touch far less code and memory here than in a tree.
    entries: Vec<(Time, K)>,
    /// The timers that were armed while `entries` was full.
    overflow: BTreeSet<(Time, K)>,
}

impl<K: Ord + Copy> TimerSet<K> {
    const MAX_VECTOR_LENGTH: usize = 128;

    #[inline]
    pub fn arm(&mut self, timer: &mut Timer, key: K, deadline: Time) {
        if timer.0.unwrap_or(Time::MAX) <= deadline {
            return;
        }
        self.disarm(timer, key);
        timer.0 = Some(deadline);
        if self.entries.len() == Self::MAX_VECTOR_LENGTH {
            self.overflow.insert((deadline, key));
        } else if let Err(index) = self.entries.binary_search(&(deadline, key)) {
            self.entries.insert(index, (deadline, key));
        }
    }

    #[inline]
    pub fn disarm(&mut self, timer: &mut Timer, key: K) {
        let Some(armed) = timer.0.take() else { return };
        match self.entries.binary_search(&(armed, key)) {
            Ok(index) => _ = self.entries.remove(index),
            Err(_) => _ = self.overflow.remove(&(armed, key)),
        }
    }

    #[inline]
    pub fn next_deadline(&self) -> Option<Time> {
        let first = if self.overflow.is_empty() { self.entries.first().copied() } else { self.find_first() };
        first.map(|(deadline, _)| deadline)
    }

    /// Removes a key that is due. The caller must `disarm` its timer before arming it again.
    pub fn pop_expired(&mut self, now: Time) -> Option<K> {
        let (deadline, key) = self.find_first().filter(|&(deadline, _)| deadline <= now)?;
        self.disarm(&mut Timer(Some(deadline)), key);
        Some(key)
    }

    #[inline(never)]
    fn find_first(&self) -> Option<(Time, K)> {
        self.entries.first().into_iter().chain(self.overflow.first()).min().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_order_of_times_around_the_unused_reading() {
        let times = [0, 1, UNUSED_NANOS - 1, UNUSED_NANOS, UNUSED_NANOS + 2, u64::MAX - 1, u64::MAX];
        assert!(times.map(|nanos| Time::ZERO + Duration::from_nanos(nanos)).is_sorted_by(|left, right| left < right));
        assert_eq!((Time::default(), Time::ZERO + Duration::MAX), (Time::ZERO, Time::MAX));
    }

    #[test]
    fn expire_in_order_across_the_vector_and_the_tree() {
        let (mut set, count) = (TimerSet::default(), 3 * TimerSet::<u64>::MAX_VECTOR_LENGTH as u64);
        let mut timers: Vec<_> = (0..count).map(|index| (index * 7 % count, Timer::default())).collect();
        timers.iter_mut().for_each(|(key, timer)| set.arm(timer, *key, Time::ZERO + Duration::from_secs(*key)));
        timers.iter_mut().filter(|(key, _)| key % 2 == 1).for_each(|(key, timer)| set.disarm(timer, *key));
        assert!(std::iter::from_fn(|| set.pop_expired(Time::MAX)).eq((0..count).step_by(2)));
    }
}
