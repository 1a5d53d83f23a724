//! Divides the duration of a call, a handoff or a stream into phases.
//!
//! A node subtracts only readings of its own clock. A peer reports durations, which are limited to what this node has
//! measured and not yet attributed, so a wrong report cannot change a total.

mod call;
mod handoff;
mod stream;
#[cfg(test)]
mod tests;
mod timeline;
mod totals;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(crate) use self::call::{CallClock, HostReport, RequestClock, ThrottleClock};
pub(crate) use self::handoff::HandoffClock;
pub(crate) use self::stream::{StreamClocks, StreamReport};
pub(crate) use self::totals::TimingTable;
pub use self::totals::{Operation, TimingSum, TimingTotals};

/// What a call, a handoff or a stream was waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Display)]
#[display("{}", self.name())]
#[non_exhaustive]
pub enum TimingPhase {
    /// A session with the host.
    Handshake,
    /// The calls that the reference depends on: the giver's earlier calls, or the call that returns the reference.
    Fence,
    /// Credit, memory, or a turn on the network link or in the sender's CPU time for streams, at either end.
    Admission,
    /// Packets in transit, including retransmissions, and their time in socket buffers unless it counts as `Queue`.
    Network,
    /// At the host: earlier calls on the reference, or a free core. It includes the call's time in the host's UDP socket.
    Queue,
    /// The method, from its start to its result.
    Handler,
    /// The source of a stream's bytes.
    Source,
    /// The reader of a stream.
    Reader,
    /// Time that the peer has not accounted for, because it has not answered or its release sends no reports.
    Unknown,
}

impl TimingPhase {
    /// Every phase, in the order in which an operation passes through them.
    pub const ALL: &'static [Self] = &[
        Self::Handshake,
        Self::Fence,
        Self::Admission,
        Self::Network,
        Self::Queue,
        Self::Handler,
        Self::Source,
        Self::Reader,
        Self::Unknown,
    ];

    /// Returns the name in lower case, as in metrics.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Handshake => "handshake",
            Self::Fence => "fence",
            Self::Admission => "admission",
            Self::Network => "network",
            Self::Queue => "queue",
            Self::Handler => "handler",
            Self::Source => "source",
            Self::Reader => "reader",
            Self::Unknown => "unknown",
        }
    }
}

/// Where the time of a call, a handoff or a stream went, in whole microseconds.
///
/// The phases do not overlap, and add up to [`total`](Self::total). It displays as `2.01s (handshake 2.00s, network
/// 10.00ms)`, and is serialized as a map such as `{"handshake_us": 2000000, "network_us": 10000}`.
#[derive(Clone, Copy, Default, PartialEq, Eq, derive_more::Debug)]
#[debug("Timings({self})")]
pub struct Timings([u64; TimingPhase::ALL.len()]);

impl Timings {
    /// Returns the time in `phase`.
    pub fn get(&self, phase: TimingPhase) -> Duration {
        Duration::from_micros(self.0[phase as usize])
    }

    /// Returns the sum of all phases.
    pub fn total(&self) -> Duration {
        self.iter().map(|(_, duration)| duration).sum()
    }

    /// Returns the phases that took any time, in the order of [`TimingPhase::ALL`].
    pub fn iter(&self) -> impl Iterator<Item = (TimingPhase, Duration)> + use<> {
        let timings = *self;
        TimingPhase::ALL
            .iter()
            .map(move |&phase| (phase, timings.get(phase)))
            .filter(|(_, duration)| !duration.is_zero())
    }

    /// Returns the phase that took the most time, or `None` if the total is zero.
    pub fn find_longest(&self) -> Option<TimingPhase> {
        self.iter().max_by_key(|&(_, duration)| duration).map(|(phase, _)| phase)
    }

    #[inline]
    fn combine(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|index| operation(self.0[index], other.0[index])))
    }
}

/// Adds up the durations of each phase.
impl FromIterator<(TimingPhase, Duration)> for Timings {
    fn from_iter<I: IntoIterator<Item = (TimingPhase, Duration)>>(phases: I) -> Self {
        let mut timings = Self::default();
        for (phase, duration) in phases {
            let micros = &mut timings.0[phase as usize];
            *micros = micros.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX));
        }
        timings
    }
}

impl fmt::Display for Timings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let phases: Vec<_> = self.iter().map(|(phase, duration)| format!("{phase} {duration:.2?}")).collect();
        match phases.is_empty() {
            true => formatter.write_str("0s"),
            false => write!(formatter, "{:.2?} ({})", self.total(), phases.join(", ")),
        }
    }
}

impl Serialize for Timings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // A format with length prefixes needs the number of entries first.
        let entries: Vec<_> = self.iter().map(|(phase, _)| (format!("{phase}_us"), self.0[phase as usize])).collect();
        serializer.collect_map(entries)
    }
}

/// A phase that only a later release has counts as [`TimingPhase::Unknown`].
impl<'de> Deserialize<'de> for Timings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let convert_entry = |(key, micros): (String, u64)| {
            let phase = TimingPhase::ALL.iter().find(|phase| key.strip_suffix("_us") == Some(phase.name()));
            (phase.copied().unwrap_or(TimingPhase::Unknown), Duration::from_micros(micros))
        };
        Ok(BTreeMap::deserialize(deserializer)?.into_iter().map(convert_entry).collect())
    }
}
