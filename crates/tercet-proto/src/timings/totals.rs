//! The sums of the timings of a node and of each of its sessions.

use std::iter::Sum;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};
use slotmap::SecondaryMap;

use super::Timings;
use crate::io::SessionKey;

/// What a [`Timings`] describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[non_exhaustive]
pub enum Operation {
    /// A call that this node has made.
    Call,
    /// The handoff of a reference that this node has received or looked up.
    Handoff,
    /// A stream that this node has sent or received.
    Stream,
}

impl Operation {
    /// Every kind of operation.
    pub const ALL: &'static [Self] = &[Self::Call, Self::Handoff, Self::Stream];

    /// Returns the name in lower case, as in metrics.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Call => "call",
            Self::Handoff => "handoff",
            Self::Stream => "stream",
        }
    }
}

/// The timings of the operations that have ended, successfully or not. The difference of two readings covers the
/// operations that ended between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::Add, derive_more::Sub)]
#[serde(default)]
#[non_exhaustive]
pub struct TimingTotals {
    /// Calls that this node has made.
    pub calls: TimingSum,
    /// Handoffs and lookups of this node's references.
    pub handoffs: TimingSum,
    /// Streams in both directions.
    pub streams: TimingSum,
}

impl TimingTotals {
    /// Returns the sum for `operation`.
    pub fn get(&self, operation: Operation) -> TimingSum {
        match operation {
            Operation::Call => self.calls,
            Operation::Handoff => self.handoffs,
            Operation::Stream => self.streams,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    #[inline]
    fn record(&mut self, operation: Operation, timings: &Timings) {
        let sum = match operation {
            Operation::Call => &mut self.calls,
            Operation::Handoff => &mut self.handoffs,
            Operation::Stream => &mut self.streams,
        };
        *sum = *sum + TimingSum { count: 1, timings: *timings };
    }
}

impl Sum for TimingTotals {
    fn sum<I: Iterator<Item = Self>>(totals: I) -> Self {
        totals.fold(Self::default(), Add::add)
    }
}

/// The timings of `count` operations. Addition wraps, and subtraction stops at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct TimingSum {
    /// The number of operations.
    pub count: u64,
    /// The sum of their timings.
    pub timings: Timings,
}

impl TimingSum {
    /// Returns the timings of the average operation, or `None` if `count` is 0.
    pub fn compute_mean(&self) -> Option<Timings> {
        (self.count > 0).then(|| Timings(self.timings.0.map(|micros| micros / self.count)))
    }

    #[inline]
    fn combine(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self { count: operation(self.count, other.count), timings: self.timings.combine(other.timings, operation) }
    }
}

impl Add for TimingSum {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        self.combine(other, u64::wrapping_add)
    }
}

impl Sub for TimingSum {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }
}

/// The totals of one partition.
#[derive(Default)]
pub(crate) struct TimingTable {
    pub all_sessions: TimingTotals,
    /// A session that only serves calls has no entry. An entry stays until another session reuses its slot.
    sessions: SecondaryMap<SessionKey, Box<TimingTotals>>,
}

impl TimingTable {
    #[inline]
    pub fn record(&mut self, session: SessionKey, operation: Operation, timings: &Timings) {
        self.all_sessions.record(operation, timings);
        if let Some(entry) = self.sessions.entry(session) {
            entry.or_default().record(operation, timings);
        }
    }

    pub fn get_session_totals(&self, session: SessionKey) -> TimingTotals {
        self.sessions.get(session).map(|totals| **totals).unwrap_or_default()
    }
}
