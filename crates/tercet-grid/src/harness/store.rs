//! The state of a shard that survives SIGKILL: its persistent objects, and the offsets of resumable uploads.
//!
//! Each process appends to a log of its own, and replays those of its predecessors.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tercet_check::{
    ObjectId,
    log::{LogReader, LogWriter, MAX_RECORD_BYTES},
};

use super::artifact::Artifact;

pub struct Store(Mutex<(Contents, LogWriter)>);

#[derive(Default)]
struct Contents {
    execution_counts: FxHashMap<ObjectId, u64>,
    upload_offsets: FxHashMap<Artifact, u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Entry {
    ExecutionCount(ObjectId, u64),
    UploadOffset(Artifact, u64),
}

/// A store whose previous process may still write.
pub struct PreloadedStore {
    contents: Contents,
    /// The logs of earlier processes, each with the offset of the part that can still change.
    logs: Vec<(PathBuf, u64)>,
    writer: LogWriter,
}

impl PreloadedStore {
    /// Reads what the earlier processes have written to `directory` so far, for the process `generation`.
    pub fn open(directory: &Path, generation: u32) -> Result<Self> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        let get_path = |generation: u32| directory.join(format!("{generation}.log"));
        let (mut contents, mut logs) = (Contents::default(), Vec::new());
        // A process can be killed before it creates its log.
        for path in (0..generation).map(get_path).filter(|path| path.exists()) {
            let (offset, _) = contents.replay_log(&path, 0)?;
            logs.push((path, offset));
        }
        Ok(Self { contents, logs, writer: LogWriter::create(get_path(generation))? })
    }

    /// Reads the rest. The earlier processes must have stopped writing.
    pub fn finish_loading(mut self) -> Result<Store> {
        for (path, offset) in self.logs {
            let (_, is_damaged) = self.contents.replay_log(&path, offset)?;
            ensure!(!is_damaged, "{path:?} has lost records");
        }
        Ok(Store(Mutex::new((self.contents, self.writer))))
    }
}

impl Store {
    /// Returns `None` if `object` was never stored.
    pub fn get_execution_count(&self, object: ObjectId) -> Option<u64> {
        self.0.lock().0.execution_counts.get(&object).copied()
    }

    pub fn store_execution_count(&self, object: ObjectId, count: u64) {
        self.append_entry(Entry::ExecutionCount(object, count));
    }

    pub fn get_upload_offset(&self, artifact: Artifact) -> u64 {
        self.0.lock().0.upload_offsets.get(&artifact).copied().unwrap_or(0)
    }

    /// Keeps the highest offset, because the handler of an abandoned attempt can still run.
    pub fn store_upload_offset(&self, artifact: Artifact, offset: u64) {
        self.append_entry(Entry::UploadOffset(artifact, offset));
    }

    fn append_entry(&self, entry: Entry) {
        let (mut buffer, (contents, log)) = ([0; MAX_RECORD_BYTES], &mut *self.0.lock());
        log.append(postcard::to_slice(&entry, &mut buffer).expect("an entry has at most three integers"));
        contents.apply_entry(entry);
    }
}

impl Contents {
    /// Returns the length of the complete chunks after `offset`, and whether the rest looks damaged.
    fn replay_log(&mut self, path: &Path, offset: u64) -> Result<(u64, bool)> {
        let log = LogReader::open_at(path, offset).with_context(|| format!("cannot read {path:?}"))?;
        let mut records = log.iter();
        for record in &mut records {
            self.apply_entry(postcard::from_bytes(record)?);
        }
        Ok((log.count_finished_bytes(&records), records.is_damaged()))
    }

    /// Every value only rises, so the order and the repetition of entries do not matter.
    fn apply_entry(&mut self, entry: Entry) {
        let (stored_value, value) = match entry {
            Entry::ExecutionCount(object, count) => (self.execution_counts.entry(object).or_default(), count),
            Entry::UploadOffset(artifact, offset) => (self.upload_offsets.entry(artifact).or_default(), offset),
        };
        *stored_value = value.max(*stored_value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_process_continues_from_the_logs_of_all_earlier_ones() {
        let (directory, artifact) = (tempfile::tempdir().unwrap(), Artifact { seed: 1, byte_count: 9 });
        let open_store = |generation| PreloadedStore::open(directory.path(), generation).unwrap();
        let first = open_store(0).finish_loading().unwrap();
        first.store_execution_count(ObjectId(1), 0);
        first.store_execution_count(ObjectId(2), 4);
        first.store_upload_offset(artifact, 8);
        let second = open_store(2).finish_loading().unwrap();
        (5..20_000).for_each(|count| second.store_execution_count(ObjectId(2), count));
        let third = open_store(3);
        second.store_execution_count(ObjectId(2), 20_000);
        second.store_upload_offset(artifact, 7);

        let third = third.finish_loading().unwrap();
        assert_eq!([1, 2, 3].map(|id| third.get_execution_count(ObjectId(id))), [Some(0), Some(20_000), None]);
        assert_eq!(third.get_upload_offset(artifact), 8);
    }
}
