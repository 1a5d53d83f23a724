//! The state of a shard that survives SIGKILL: its persistent objects, and the offsets of resumable uploads.
//!
//! Each process appends to a log of its own, and replays those of its predecessors.

use std::{collections::HashMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet_check::{
    ObjectId,
    log::{LogReader, LogWriter, MAX_RECORD_BYTES},
};

use super::artifact::Artifact;

pub struct Store(Mutex<(Contents, LogWriter)>);

#[derive(Default)]
struct Contents {
    execution_counts: HashMap<ObjectId, u64>,
    upload_offsets: HashMap<Artifact, u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Entry {
    ExecutionCount(ObjectId, u64),
    UploadOffset(Artifact, u64),
}

impl Store {
    /// Opens the store in `directory` for the process `generation`. The earlier processes must have ended.
    pub fn open(directory: &Path, generation: u32) -> Result<Self> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
        let get_path = |generation: u32| directory.join(format!("{generation}.log"));
        let mut contents = Contents::default();
        // A process can be killed before it creates its log.
        for path in (0..generation).map(get_path).filter(|path| path.exists()) {
            let log = LogReader::open(&path).with_context(|| format!("cannot read {path:?}"))?;
            let mut records = log.iter();
            for record in &mut records {
                contents.apply_entry(postcard::from_bytes(record)?);
            }
            ensure!(!records.is_damaged(), "{path:?} has lost records");
        }
        Ok(Self(Mutex::new((contents, LogWriter::create(get_path(generation))?))))
    }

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
    fn apply_entry(&mut self, entry: Entry) {
        match entry {
            Entry::ExecutionCount(object, count) => _ = self.execution_counts.insert(object, count),
            Entry::UploadOffset(artifact, offset) => {
                let stored_offset = self.upload_offsets.entry(artifact).or_default();
                *stored_offset = offset.max(*stored_offset);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_process_continues_from_the_logs_of_all_earlier_ones() {
        let (directory, artifact) = (tempfile::tempdir().unwrap(), Artifact { seed: 1, byte_count: 9 });
        let first = Store::open(directory.path(), 0).unwrap();
        first.store_execution_count(ObjectId(1), 0);
        first.store_execution_count(ObjectId(2), 4);
        first.store_upload_offset(artifact, 8);
        let second = Store::open(directory.path(), 2).unwrap();
        second.store_execution_count(ObjectId(2), 5);
        second.store_upload_offset(artifact, 7);

        let third = Store::open(directory.path(), 3).unwrap();
        assert_eq!([1, 2, 3].map(|id| third.get_execution_count(ObjectId(id))), [Some(0), Some(5), None]);
        assert_eq!(third.get_upload_offset(artifact), 8);
    }
}
