//! The phases of a job or an artifact, and a recorder for them.
//!
//! Like a tracing span, a recorder is current while its operation's future is polled. Code at any depth of a system can
//! therefore report a phase, and an operation that has no recorder reads no clock.

use std::{
    sync::Arc,
    task::Context,
    time::{Duration, Instant},
};

use futures_util::{FutureExt, future::lazy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::workload::display_as_serialized;

/// The number of equal parts of an artifact whose end times are recorded.
pub const PROGRESS_STEPS: u64 = 8;

/// A part of the time of a job or an artifact; `docs/grid.md` defines each. Logs store the discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Lateness,
    Preparation,
    Delivery,
    /// Replaces `Delivery` and `Reply` if the scheduler and the worker have different clocks.
    DeliveryAndReply,
    Worker,
    Handshake,
    Fence,
    Admission,
    Network,
    HostQueue,
    Handler,
    Source,
    Reader,
    Transfer,
    Unknown,
    Reply,
}

display_as_serialized!(Phase);

/// The duration of each phase that was measured, in microseconds by discriminant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u8, u64)>", into = "Vec<(u8, u64)>")]
pub struct Phases([u64; Phase::VARIANTS.len()]);

impl Phases {
    pub fn get_duration(&self, phase: Phase) -> Duration {
        Duration::from_micros(self.0[phase as usize])
    }

    pub fn add_duration(&mut self, phase: Phase, duration: Duration) {
        self.0[phase as usize] += duration.as_micros() as u64;
    }

    /// Subtracts `duration` from `phase`, and returns the part of it that `phase` could not cover.
    pub fn subtract_duration(&mut self, phase: Phase, duration: Duration) -> Duration {
        let previous = self.get_duration(phase);
        self.0[phase as usize] = previous.saturating_sub(duration).as_micros() as u64;
        duration.saturating_sub(previous)
    }

    /// Adds to `phase` the part of `total` that no phase covers yet.
    pub fn add_remainder(&mut self, phase: Phase, total: Duration) {
        self.add_duration(phase, total.saturating_sub(self.sum_durations()));
    }

    pub fn sum_durations(&self) -> Duration {
        Duration::from_micros(self.0.iter().sum())
    }

    /// Returns the phases that took time, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Phase, Duration)> + use<'_> {
        Phase::VARIANTS
            .iter()
            .map(|&phase| (phase, self.get_duration(phase)))
            .filter(|(_, duration)| !duration.is_zero())
    }
}

impl FromIterator<(Phase, Duration)> for Phases {
    fn from_iter<I: IntoIterator<Item = (Phase, Duration)>>(durations: I) -> Self {
        let mut phases = Self::default();
        durations.into_iter().for_each(|(phase, duration)| phases.add_duration(phase, duration));
        phases
    }
}

impl From<Vec<(u8, u64)>> for Phases {
    fn from(entries: Vec<(u8, u64)>) -> Self {
        let decode_entry =
            |(index, micros)| Some((*Phase::VARIANTS.get(usize::from(index))?, Duration::from_micros(micros)));
        entries.into_iter().filter_map(decode_entry).collect()
    }
}

impl From<Phases> for Vec<(u8, u64)> {
    fn from(phases: Phases) -> Self {
        phases.iter().map(|(phase, duration)| (phase as u8, duration.as_micros() as u64)).collect()
    }
}

/// What a [`PhaseRecorder`] has collected.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recording {
    pub phases: Phases,
    /// The milliseconds from the start until each of an artifact's [`PROGRESS_STEPS`] parts was read or generated.
    pub progress_ms: Vec<u32>,
}

tokio::task_local! {
    static CURRENT_RECORDER: PhaseRecorder;
}

/// Collects the phases of one operation.
#[derive(Clone)]
pub struct PhaseRecorder {
    start: Instant,
    recording: Arc<Mutex<Recording>>,
}

impl PhaseRecorder {
    /// Calls `start_operation` and polls its future with a new current recorder.
    pub fn record_operation<F: Future, S: FnOnce() -> F>(
        start_operation: S,
    ) -> (Self, tokio::task::futures::TaskLocalFuture<Self, F>) {
        let recorder = Self { start: Instant::now(), recording: Arc::default() };
        let operation = CURRENT_RECORDER.sync_scope(recorder.clone(), start_operation);
        (recorder.clone(), CURRENT_RECORDER.scope(recorder, operation))
    }

    pub fn get_current() -> Option<Self> {
        CURRENT_RECORDER.try_with(Clone::clone).ok()
    }

    pub fn take_recording(&self) -> Recording {
        std::mem::take(&mut self.recording.lock())
    }

    pub fn add_duration(&self, phase: Phase, duration: Duration) {
        self.recording.lock().phases.add_duration(phase, duration);
    }

    pub fn replace_phases(&self, phases: Phases) {
        self.recording.lock().phases = phases;
    }

    /// Records that a step of `phase` has run since `step_start`, and has reached `offset` of `byte_count` bytes.
    pub fn record_chunk(&self, phase: Phase, step_start: Instant, offset: u64, byte_count: u64) {
        let (now, mut recording) = (Instant::now(), self.recording.lock());
        recording.phases.add_duration(phase, now - step_start);
        let step_count = (offset * PROGRESS_STEPS).checked_div(byte_count).unwrap_or(PROGRESS_STEPS);
        recording.progress_ms.resize(step_count as usize, (now - self.start).as_millis() as u32);
    }

    fn sum_durations(&self) -> Duration {
        self.recording.lock().phases.sum_durations()
    }
}

/// Adds the time of `future`, less the phases that it records itself, to `phase` of the current recorder.
pub fn time_phase<F: Future>(phase: Phase, future: F) -> impl Future<Output = F::Output> {
    // Combinators, unlike an `async fn`, do not store `future` twice.
    let read_start = |_: &mut Context<'_>| {
        PhaseRecorder::get_current().map(|recorder| (Instant::now(), recorder.sum_durations(), recorder))
    };
    lazy(read_start).then(move |start| {
        future.inspect(move |_| {
            if let Some((start, previous_sum, recorder)) = start {
                let nested = recorder.sum_durations().saturating_sub(previous_sum);
                recorder.add_duration(phase, start.elapsed().saturating_sub(nested));
            }
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nested_phase_is_excluded_from_its_parent() {
        let delay = Duration::from_millis(20);
        let start = Instant::now();
        let (recorder, operation) = PhaseRecorder::record_operation(|| {
            time_phase(Phase::Network, time_phase(Phase::Handshake, async { tokio::time::sleep(delay).await }))
        });
        operation.await;
        let phases = recorder.take_recording().phases;
        assert!(phases.get_duration(Phase::Handshake) >= delay);
        assert!(phases.sum_durations() <= start.elapsed(), "{phases:?}");
    }
}
