//! What a node records for scoring.
//!
//! Each process appends to its own log, which survives SIGKILL. Recording makes no system call for most records, and
//! needs no timer or thread. The node records everything; the report decides what is scored.

mod phase;
mod record;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use anyhow::{Context, Result};
use tercet_check::log::{LogReader, LogWriter, MAX_RECORD_BYTES};

use crate::{
    launch::{NodeProcess, RunClock},
    layout::MEASUREMENT_DIRECTORY,
    plan::NodeIndex,
};
pub use phase::{PROGRESS_STEPS, Phase, PhaseRecorder, Phases, Recording, time_phase};
pub use record::{
    ArtifactDetails, AssignmentOutcome, AssignmentStart, Class, Gauges, JobTimes, JobTiming, ObjectEvent, Probe,
    ReadyJob, Record, ReferenceStart,
};

/// An assignment that has started.
#[derive(Clone, Copy, Debug)]
pub struct AssignmentToken(u32);

/// A reference that this node holds.
#[derive(Clone, Copy, Debug)]
pub struct ReferenceToken(u32);

/// A burst of calls that has started.
#[derive(Clone, Copy, Debug)]
pub struct BurstToken {
    id: u32,
    scheduled: Duration,
}

/// An artifact transfer that has started.
#[derive(Clone, Copy, Debug)]
pub struct ArtifactToken(u32);

/// Writes the measurement log of one process.
#[derive(Clone)]
pub struct Meter {
    clock: RunClock,
    state: Arc<Mutex<State>>,
}

struct State {
    log: LogWriter,
    buffer: Vec<u8>,
    counts: Counts,
    /// The second of run time from which the next gauges are due.
    next_gauge_second: u64,
}

#[derive(Default)]
struct Counts {
    assignments: u32,
    references: u32,
    bursts: u32,
    artifacts: u32,
    unscored_calls: u64,
    payload_bytes: u64,
}

impl Meter {
    /// Creates the log of `process`.
    pub fn create(process: &NodeProcess, clock: RunClock) -> Result<Self> {
        let path = process.directory.join(MEASUREMENT_DIRECTORY).join(format!("{}.log", process.name));
        Self::create_at(&path, process.index, clock)
    }

    fn create_at(path: &Path, node: NodeIndex, clock: RunClock) -> Result<Self> {
        let log = LogWriter::create(path).with_context(|| format!("cannot create {path:?}"))?;
        let mut state = State { log, buffer: Vec::new(), counts: Counts::default(), next_gauge_second: 0 };
        state.append_record(&Record::Start { node, time: clock.now() });
        Ok(Self { clock, state: Arc::new(Mutex::new(state)) })
    }

    /// Returns the run time.
    pub fn now(&self) -> Duration {
        self.clock.now()
    }

    /// Records an assignment before it is sent, or when it cannot be sent.
    pub fn start_assignment(&self, start: AssignmentStart) -> AssignmentToken {
        let record = Record::Assignment { start, time: self.now() };
        AssignmentToken(self.start_operation(&record, |counts| &mut counts.assignments))
    }

    /// Records the outcome of an assignment as soon as it is known.
    pub fn end_assignment(&self, token: AssignmentToken, outcome: AssignmentOutcome) {
        self.append_record(&Record::AssignmentEnd { assignment: token.0, outcome, time: self.now() });
    }

    /// Records that a job has failed in its last reissue.
    pub fn record_failed_job(&self) {
        self.append_record(&Record::FailedJob);
    }

    /// Records that a reissue of the job that had `failed` at `failure_time` is ready, or that none will be.
    pub fn end_reissue(&self, failed: AssignmentStart, failure_time: Duration, is_ready: bool) {
        self.append_record(&Record::ReissueEnd { failed, failure_time, is_ready, time: self.now() });
    }

    /// Records that this node has received a reference.
    pub fn start_reference(&self, start: ReferenceStart) -> ReferenceToken {
        let record = Record::Reference { start, time: self.now() };
        ReferenceToken(self.start_operation(&record, |counts| &mut counts.references))
    }

    /// Records the outcome of a handoff.
    pub fn settle_reference(&self, token: ReferenceToken, is_confirmed: bool) {
        self.append_record(&Record::Settle { reference: token.0, is_confirmed, time: self.now() });
    }

    /// Records an onward gift as a failed handoff, because the call that carried it failed.
    pub fn record_lost_gift(&self, start: ReferenceStart, recipient: NodeIndex, send_time: Duration) {
        self.append_record(&Record::LostGift { start, recipient, send_time, time: self.now() });
    }

    /// Records `call_count` calls before they are sent. Each needs one [`Self::end_call`], or it counts as failed.
    pub fn start_burst(&self, reference: ReferenceToken, scheduled: Duration, call_count: u32) -> BurstToken {
        let lateness_us = self.measure_micros_since(scheduled);
        let record = Record::Burst { reference: reference.0, call_count, scheduled, lateness_us };
        BurstToken { id: self.start_operation(&record, |counts| &mut counts.bursts), scheduled }
    }

    /// Records the end of a call whose handler was asked to wait for `service`.
    pub fn end_call(&self, burst: BurstToken, service: Duration, is_success: bool) {
        let (elapsed_us, service_us) = (self.measure_micros_since(burst.scheduled), service.as_micros() as u64);
        self.append_record(&Record::CallEnd { burst: burst.id, is_success, elapsed_us, service_us });
    }

    /// Counts a successful call that belongs to no burst, such as a first call or a giver's call.
    pub fn count_unscored_call(&self) {
        self.lock_state().counts.unscored_calls += 1;
    }

    /// Counts application bytes that a scheduler sent or received.
    pub fn add_payload_bytes(&self, byte_count: u64) {
        self.lock_state().counts.payload_bytes += byte_count;
    }

    /// Records an upload or a download before it starts.
    pub fn start_artifact(&self, reference: ReferenceToken, scheduled: Duration, bytes: u64) -> ArtifactToken {
        let record = Record::Artifact { reference: reference.0, bytes, scheduled };
        ArtifactToken(self.start_operation(&record, |counts| &mut counts.artifacts))
    }

    /// Records the direction and the phases of an artifact, before its end.
    pub fn record_artifact_details(&self, token: ArtifactToken, details: ArtifactDetails) {
        self.append_record(&Record::ArtifactDetails { artifact: token.0, details });
    }

    /// Records the end of an upload or a download.
    pub fn end_artifact(&self, token: ArtifactToken, is_success: bool) {
        self.append_record(&Record::ArtifactEnd { artifact: token.0, is_success, time: self.now() });
    }

    /// Adds to the bytes of the blob of `Plan::stampedes[stampede]` that this node has sent, and that it has received
    /// from outside its rack.
    pub fn record_blob_bytes(&self, stampede: u32, sent_bytes: u64, foreign_rack_bytes: u64) {
        self.append_record(&Record::BlobBytes { stampede, sent_bytes, foreign_rack_bytes });
    }

    /// Records that a reference which had returned a result broke without a revocation.
    pub fn record_broken_reference(&self) {
        self.append_record(&Record::BrokenReference);
    }

    /// Counts an artifact that arrived intact after it had continued at an offset above 0.
    pub fn record_resumed_artifact(&self) {
        self.append_record(&Record::ResumedArtifact);
    }

    /// Records a step in the life of a fresh object.
    pub fn record_object(&self, object: u64, host: NodeIndex, event: ObjectEvent) {
        self.append_record(&Record::Object { object, host, event, time: self.now() });
    }

    /// Records the result of a probe.
    pub fn record_probe(&self, probe: Probe) {
        self.append_record(&Record::Probe(probe));
    }

    /// Records `gauges`, unless some were already recorded in this second.
    pub fn sample_gauges(&self, gauges: Gauges) {
        if self.now().as_secs() >= self.lock_state().next_gauge_second {
            self.record_gauges(gauges);
        }
    }

    /// Records a reply or a digest that differs from the expected one. It fails the run.
    pub fn record_wrong_answer(&self, description: String) {
        self.append_record(&Record::WrongAnswer(description));
    }

    /// Ends the log. Later records, such as the drops of a shutdown, are not scored.
    pub fn finish(&self, gauges: Gauges) {
        self.record_gauges(gauges);
        self.append_record(&Record::Finish { time: self.now() });
    }

    fn record_gauges(&self, gauges: Gauges) {
        let (time, mut state) = (self.now(), self.lock_state());
        let Counts { payload_bytes, unscored_calls, .. } = state.counts;
        state.next_gauge_second = time.as_secs() + 1;
        state.append_record(&Record::Gauges { gauges, payload_bytes, unscored_call_count: unscored_calls, time });
    }

    /// Appends `record`, and returns the ID of the operation that it starts.
    fn start_operation(&self, record: &Record, select_count: impl FnOnce(&mut Counts) -> &mut u32) -> u32 {
        let mut state = self.lock_state();
        state.append_record(record);
        let count = select_count(&mut state.counts);
        *count += 1;
        *count - 1
    }

    fn measure_micros_since(&self, scheduled: Duration) -> u64 {
        self.now().saturating_sub(scheduled).as_micros() as u64
    }

    fn append_record(&self, record: &Record) {
        self.lock_state().append_record(record);
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// A record continues in the next entry of the log for as long as entries have the maximum size.
    fn append_record(&mut self, record: &Record) {
        self.buffer.clear();
        postcard::to_extend(record, &mut self.buffer).expect("a record can be serialized into a vector");
        if self.buffer.len().is_multiple_of(MAX_RECORD_BYTES) {
            self.buffer.push(0);
        }
        self.buffer.chunks(MAX_RECORD_BYTES).for_each(|entry| self.log.append(entry));
    }
}

/// Lists the measurement logs of the run in `directory`.
pub fn list_logs(directory: &Path) -> Result<Vec<PathBuf>> {
    let path = directory.join(MEASUREMENT_DIRECTORY);
    let paths = path.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    paths.with_context(|| format!("cannot list {path:?}"))
}

/// Reads the measurement log at `path`.
pub fn read_log(path: &Path) -> Result<Vec<Record>> {
    let (mut records, mut buffer) = (Vec::new(), Vec::new());
    for entry in LogReader::open(path)?.iter() {
        buffer.extend_from_slice(entry);
        if entry.len() < MAX_RECORD_BYTES {
            records.push(postcard::take_from_bytes(&buffer)?.0);
            buffer.clear();
        }
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_every_size_are_readable_while_the_log_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        let meter = Meter::create_at(&path, 7, RunClock::new(0)).unwrap();
        (0..600).for_each(|length| meter.record_wrong_answer("x".repeat(length)));

        let records = read_log(&path).unwrap();
        assert_eq!(records.len(), 601);
        assert!(matches!(records[0], Record::Start { node: 7, .. }));
        for (length, record) in records[1..].iter().enumerate() {
            assert!(matches!(record, Record::WrongAnswer(text) if text.len() == length), "{record:?}");
        }
    }
}
