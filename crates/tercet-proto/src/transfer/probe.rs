//! Pings that measure the queue of the node's link.
//!
//! A transfer's own round trip includes the wait behind its bytes, which a slow peer makes long. The pings therefore go to a few
//! sessions with no bytes in flight. Those stay the same for as long as they answer, so their lowest round trips are accurate.

use std::time::Duration;

use super::Direction;
use super::one_way_delay::OneWayDelays;
use crate::Time;
use crate::io::SessionKey;

/// The pings go in turn to this many sessions, so that one busy peer does not decide the window.
const TARGET_COUNT: usize = 4;
const MAX_UNANSWERED_PINGS: u8 = 2;

#[derive(Default)]
pub(super) struct Probe {
    targets: [Option<Target>; TARGET_COUNT],
    index: usize,
    /// The session that must send a ping.
    pub sender: Option<SessionKey>,
}

#[derive(Default)]
struct Target {
    key: SessionKey,
    is_local: bool,
    unanswered_count: u8,
    one_way: OneWayDelays,
}

impl Probe {
    /// Chooses the next `sender`. `candidates` starts with the sessions that will stay idle longest.
    pub fn request_ping(&mut self, candidates: impl Iterator<Item = SessionKey>, is_idle: impl Fn(SessionKey) -> bool) {
        self.index = (self.index + 1) % TARGET_COUNT;
        self.targets[self.index].take_if(|target| target.unanswered_count >= MAX_UNANSWERED_PINGS);
        let current = self.targets[self.index].as_ref();
        if current.is_none_or(|target| target.is_local || !is_idle(target.key)) {
            let candidates = candidates.take(2 * TARGET_COUNT).filter(|&key| !self.has_target(key));
            if let Some(key) =
                candidates.min_by_key(|&key| !is_idle(key)).filter(|&key| current.is_none() || is_idle(key))
            {
                self.targets[self.index] = Some(Target { key, ..Target::default() });
            }
        }
        if let Some(target) = &mut self.targets[self.index] {
            target.unanswered_count += 1;
            self.sender = Some(target.key);
        } else {
            self.sender = self.targets.iter().flatten().next().map(|target| target.key);
        }
    }

    #[inline]
    pub fn has_target(&self, key: SessionKey) -> bool {
        self.targets.iter().flatten().any(|target| target.key == key)
    }

    /// Returns the queueing delay of `round_trip` in `direction`.
    pub fn measure_delay(&mut self, round_trip: &RoundTrip, direction: Direction) -> Option<Duration> {
        let RoundTrip { key, is_local, times, minimum } = *round_trip;
        let target = self.targets.iter_mut().flatten().find(|target| target.key == key)?;
        (target.is_local, target.unanswered_count) = (is_local, 0);
        Some(target.one_way.split_delay(times, (times[2] - times[0]).saturating_sub(minimum))[direction as usize])
    }
}

pub(super) struct RoundTrip {
    pub key: SessionKey,
    pub is_local: bool,
    /// When it started, passed the peer (on its clock) and ended.
    pub times: [Time; 3],
    /// The session's lowest so far.
    pub minimum: Duration,
}
