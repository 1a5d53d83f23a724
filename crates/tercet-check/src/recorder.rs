//! Stores one process's history as a log: a header, then each event with the time since the previous one.

use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fs, io};

use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use crate::error::access_file;
use crate::log::{LogReader, LogWriter, MAX_RECORD_BYTES, Records};
use crate::seal::SealEntry;
use crate::{Error, Event, History, NodeName, Record};

/// How often to call [`Recorder::record_heartbeat`].
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const PAUSE_THRESHOLD_US: u64 = 2 * HEARTBEAT_INTERVAL.as_micros() as u64;

pub(crate) const LOG_EXTENSION: &str = "history";
const LOG_FORMAT: &str = "tercet history 1";

/// Records the history of this process. Every recorded event survives a kill of the process.
#[derive(Debug)]
pub struct Recorder {
    state: Mutex<RecorderState>,
}

#[derive(Debug)]
struct RecorderState {
    encoder: HistoryEncoder,
    /// The time of the last event or heartbeat; `None` before the first heartbeat.
    active_us: Option<u64>,
}

impl Recorder {
    /// Creates the log of `node` in `directory`, and the directory if necessary.
    pub fn create(directory: &Path, node: NodeName) -> Result<Self, Error> {
        let encoder = HistoryEncoder::create(directory, node)?;
        Ok(Self { state: Mutex::new(RecorderState { encoder, active_us: None }) })
    }

    /// Appends `event` with the current time of `CLOCK_MONOTONIC`.
    pub fn record(&self, event: Event) {
        let (mut state, time_us) = self.lock_state();
        state.encoder.append_record(Record { time_us, event });
    }

    /// Enables pause detection. Once it has been called, call it every [`HEARTBEAT_INTERVAL`]: two intervals with no
    /// heartbeat and no event are recorded as an [`Event::Pause`].
    pub fn record_heartbeat(&self) {
        let (mut state, time_us) = self.lock_state();
        state.active_us = Some(time_us);
    }

    /// Returns the state and the current time, after recording any pause that has just ended.
    fn lock_state(&self) -> (MutexGuard<'_, RecorderState>, u64) {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let time = clock_gettime(ClockId::Monotonic);
        let time_us = time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000;
        if let Some(active_us) = &mut state.active_us {
            let duration_us = time_us - std::mem::replace(active_us, time_us);
            if duration_us > PAUSE_THRESHOLD_US {
                state.encoder.append_record(Record { time_us, event: Event::Pause { duration_us } });
            }
        }
        (state, time_us)
    }
}

/// Stores the records of `history` in `directory`, as a [`Recorder`] would have.
pub fn write_log(directory: &Path, history: &History) -> Result<(), Error> {
    let mut encoder = HistoryEncoder::create(directory, history.node)?;
    history.records.iter().for_each(|&record| encoder.append_record(record));
    Ok(())
}

#[derive(Debug)]
struct HistoryEncoder {
    log: LogWriter,
    time_us: u64,
}

impl HistoryEncoder {
    fn create(directory: &Path, node: NodeName) -> Result<Self, Error> {
        access_file(directory, || fs::create_dir_all(directory))?;
        let path = directory.join(format!("{node}.{LOG_EXTENSION}"));
        let mut encoder = Self { log: access_file(&path, || LogWriter::create(&path))?, time_us: 0 };
        encoder.append_value(&(LOG_FORMAT, node));
        Ok(encoder)
    }

    fn append_record(&mut self, record: Record) {
        self.append_value(&(record.time_us.wrapping_sub(self.time_us), record.event));
        self.time_us = record.time_us;
    }

    fn append_value(&mut self, value: &impl Serialize) {
        let mut buffer = [0; MAX_RECORD_BYTES];
        self.log.append(postcard::to_slice(value, &mut buffer).expect("headers and events are under 64 bytes"));
    }
}

/// Iterates over the records of a stored history.
pub(crate) struct HistoryDecoder<'a> {
    pub node: NodeName,
    records: Records<'a>,
    time_us: u64,
    seal_entry: SealEntry,
    byte_count: u64,
    has_exit: bool,
    has_invalid_record: bool,
}

impl<'a> HistoryDecoder<'a> {
    pub fn new(log: &'a LogReader, path: &Path, seal_entry: SealEntry) -> io::Result<Self> {
        let mut records = log.iter();
        let node = match records.next().map(postcard::from_bytes::<(&str, NodeName)>) {
            Some(Ok((LOG_FORMAT, node))) => node,
            Some(_) => return Err(io::Error::other(format!("expected a log in the format {LOG_FORMAT:?}"))),
            // The process or its machine died before the header was stored.
            None => path.file_stem().and_then(|stem| NodeName::parse_canonical(stem.to_str()?)).unwrap_or_default(),
        };
        let byte_count = log.count_bytes();
        Ok(Self { node, records, time_us: 0, seal_entry, byte_count, has_exit: false, has_invalid_record: false })
    }

    /// After the iteration has ended, returns whether events may have been lost.
    pub fn is_truncated(&self) -> bool {
        let is_complete = match self.seal_entry {
            SealEntry::Length(length) => self.byte_count >= length,
            SealEntry::UnknownLength => !self.records.may_lack_chunk(),
            SealEntry::Absent => self.has_exit && !self.records.may_lack_chunk(),
        };
        !is_complete || self.has_invalid_record || self.records.is_damaged()
    }
}

impl Iterator for HistoryDecoder<'_> {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        let Ok((elapsed_us, event)) = postcard::from_bytes::<(u64, Event)>(self.records.next()?) else {
            self.has_invalid_record = true;
            return None;
        };
        self.time_us = self.time_us.wrapping_add(elapsed_us);
        self.has_exit |= event == Event::Exit;
        Some(Record { time_us: self.time_us, event })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{list_logs, read_log};

    #[test]
    fn missed_heartbeats_are_recorded_as_a_pause_before_the_next_event() {
        let directory = tempfile::tempdir().unwrap();
        let recorder = Recorder::create(directory.path(), NodeName::default()).unwrap();
        recorder.record_heartbeat();
        *recorder.state.lock().unwrap().active_us.as_mut().unwrap() -= 3_000_000;
        recorder.record(Event::Exit);

        let history = read_log(&list_logs(directory.path()).unwrap()[0]).unwrap();
        let events: Vec<_> = history.records.iter().map(|record| record.event).collect();
        assert!(matches!(events[..], [Event::Pause { duration_us: 3_000_000.. }, Event::Exit]), "{events:?}");
    }
}
