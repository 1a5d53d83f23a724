//! The waits of a session's streams and large payloads.
//!
//! Each end measures how long its application has held the stream up, and how long it has waited while this node did not
//! admit the session's bytes. The rest of its wait was for the peer or the network, which the peer's report tells apart.

use super::TimingPhase::{Admission, Network, Reader, Source, Unknown};
use super::Timings;
use super::timeline::{Micros, Timeline};
use crate::Time;
use crate::link::ChannelKey::{self, Recv, Send};
use crate::small_map::SmallMap;
use crate::wire::wire_struct;

#[derive(Default)]
pub(crate) struct StreamClocks {
    clocks: SmallMap<ChannelKey, StreamClock>,
    outgoing_admission: Stopwatch,
    incoming_admission: Stopwatch,
}

/// What one end of a channel has measured.
#[derive(Clone, Copy, Default)]
pub(crate) struct StreamReport {
    /// The time of its source or its reader.
    application_us: u64,
    admission_us: u64,
}

wire_struct!(StreamReport { application_us, admission_us });

#[derive(Clone, Copy)]
struct StreamClock {
    opened_at: Micros,
    /// Whether the application waits for bytes or capacity. A payload has no application, and always waits.
    is_waiting: bool,
    is_payload: bool,
    /// The writer has got capacity, and has neither written nor found its source pending since.
    has_unused_capacity: bool,
    /// The time and the reading of the session's admission stopwatch up to which `local` is complete.
    updated_at: Micros,
    admission_reading_us: u64,
    local: StreamReport,
    remote: Option<StreamReport>,
}

impl StreamClocks {
    pub fn insert(&mut self, key: ChannelKey, is_payload: bool, now: Time) {
        let clock = StreamClock {
            opened_at: now.as_micros(),
            is_waiting: is_payload || matches!(key, Send(_)),
            is_payload,
            has_unused_capacity: false,
            updated_at: now.as_micros(),
            admission_reading_us: self.read_admission(key, now),
            local: StreamReport::default(),
            remote: None,
        };
        self.clocks.insert(key, clock);
    }

    /// Returns the final timings of the channel, and whether it is a payload.
    pub fn remove(&mut self, key: ChannelKey, now: Time) -> Option<(Timings, bool)> {
        self.compute_timings(key, now).zip(self.clocks.remove(&key).map(|clock| clock.is_payload))
    }

    /// Records whether the application waits for the channel from now on.
    pub fn record_wait(&mut self, key: ChannelKey, is_waiting: bool, now: Time) {
        let admission_reading_us = self.read_admission(key, now);
        if let Some(clock) = self.clocks.get_mut(&key).filter(|clock| !clock.is_payload) {
            clock.update(now, admission_reading_us);
            (clock.is_waiting, clock.has_unused_capacity) = (is_waiting, false);
        }
    }

    /// Records a writer's request for capacity. One that repeats a granted request has not polled its source in between:
    /// the driver has made it wait for the node's CPU time, which counts as admission.
    pub fn record_capacity(&mut self, key: ChannelKey, is_granted: bool, now: Time) {
        let admission_reading_us = self.read_admission(key, now);
        let Some(clock) = self.clocks.get_mut(&key) else { return };
        if clock.has_unused_capacity {
            clock.local.admission_us += now.as_micros() - std::mem::replace(&mut clock.updated_at, now.as_micros());
        }
        clock.update(now, admission_reading_us);
        (clock.is_waiting, clock.has_unused_capacity) = (!is_granted, is_granted);
    }

    /// Records in which directions the session waits for admission from now on.
    pub fn record_admission(&mut self, is_outgoing_queued: bool, is_incoming_queued: bool, now: Time) {
        self.outgoing_admission.set_running(is_outgoing_queued, now);
        self.incoming_admission.set_running(is_incoming_queued, now);
    }

    pub fn create_report(&self, key: ChannelKey, now: Time) -> Option<StreamReport> {
        Some(self.read_clock(key, now)?.local)
    }

    pub fn record_report(&mut self, key: ChannelKey, report: StreamReport) {
        if let Some(clock) = self.clocks.get_mut(&key) {
            clock.remote = Some(report);
        }
    }

    pub fn compute_timings(&self, key: ChannelKey, now: Time) -> Option<Timings> {
        let StreamClock { opened_at, local, remote, .. } = self.read_clock(key, now)?;
        let [local_phase, remote_phase] = if let Send(_) = key { [Source, Reader] } else { [Reader, Source] };
        let mut timeline = Timeline::until_now(opened_at, now);
        timeline.advance_by(local_phase, local.application_us);
        timeline.advance_by(Admission, local.admission_us);
        let Some(remote) = remote else { return Some(timeline.finish(Unknown)) };
        timeline.advance_by(Admission, remote.admission_us);
        timeline.advance_by(remote_phase, remote.application_us);
        Some(timeline.finish(Network))
    }

    fn read_clock(&self, key: ChannelKey, now: Time) -> Option<StreamClock> {
        let mut clock = *self.clocks.get(&key)?;
        clock.update(now, self.read_admission(key, now));
        Some(clock)
    }

    fn read_admission(&self, key: ChannelKey, now: Time) -> u64 {
        match key {
            Send(_) => self.outgoing_admission.read(now),
            Recv(_) => self.incoming_admission.read(now),
        }
    }
}

impl StreamClock {
    fn update(&mut self, now: Time, admission_reading_us: u64) {
        match self.is_waiting {
            true => self.local.admission_us += admission_reading_us - self.admission_reading_us,
            false => self.local.application_us += now.as_micros() - self.updated_at,
        }
        (self.updated_at, self.admission_reading_us) = (now.as_micros(), admission_reading_us);
    }
}

/// Adds up the intervals in which it runs. One of these serves all of a session's channels, so that a change of the
/// session's admission costs the same for any number of them.
#[derive(Default)]
struct Stopwatch {
    elapsed_us: u64,
    running_since: Option<Micros>,
}

impl Stopwatch {
    fn set_running(&mut self, is_running: bool, now: Time) {
        *self = Self { elapsed_us: self.read(now), running_since: is_running.then(|| now.as_micros()) };
    }

    fn read(&self, now: Time) -> u64 {
        self.elapsed_us + self.running_since.map_or(0, |since| now.as_micros() - since)
    }
}
