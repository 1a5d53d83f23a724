//! The mark of a directory whose logs are complete. It lists each log with its length, so that a partial copy shows.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::log::LogReader;

const SEAL_FILE_NAME: &str = "sealed";

/// What a seal says about one log.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum SealEntry {
    Absent,
    /// Releases up to 0.2.0 wrote an empty seal.
    UnknownLength,
    Length(u64),
}

/// The lengths by file name, or `None` if the directory has no seal.
pub(crate) struct Seal(Option<BTreeMap<PathBuf, u64>>);

impl Seal {
    /// Marks `logs`, which are in `directory`, as complete.
    pub fn write(directory: &Path, logs: &[PathBuf]) -> io::Result<()> {
        // A later power loss must not keep the mark and lose the end of a log.
        let synchronize_log = |path: &PathBuf| {
            File::open(path)?.sync_data()?;
            Ok((PathBuf::from(path.file_name().unwrap_or_default()), LogReader::open(path)?.count_bytes()))
        };
        let mut lengths: BTreeMap<_, _> = logs.par_iter().map(synchronize_log).collect::<io::Result<_>>()?;
        // A second seal must not hide what has been lost since the first.
        lengths.extend(Self::read(directory)?.0.into_iter().flatten());
        let mut file = tempfile::Builder::new().make_in(directory, |path| File::create_new(path))?;
        file.write_all(&serde_json::to_vec(&lengths)?)?;
        file.as_file().sync_all()?;
        file.persist(directory.join(SEAL_FILE_NAME))?;
        Ok(())
    }

    pub fn read(directory: &Path) -> io::Result<Self> {
        let describe_error = |error| io::Error::other(format!("the file {SEAL_FILE_NAME:?} is damaged: {error}"));
        Ok(Self(match fs::read(directory.join(SEAL_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Ok(bytes) if bytes.is_empty() => Some(BTreeMap::new()),
            bytes => Some(serde_json::from_slice(&bytes?).map_err(describe_error)?),
        }))
    }

    pub fn iter_file_names(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.iter().flat_map(BTreeMap::keys)
    }

    pub fn find_entry(&self, log_path: &Path) -> SealEntry {
        let Some(lengths) = &self.0 else { return SealEntry::Absent };
        match lengths.get(Path::new(log_path.file_name().unwrap_or_default())) {
            Some(&length) => SealEntry::Length(length),
            None if lengths.is_empty() => SealEntry::UnknownLength,
            None => SealEntry::Absent,
        }
    }
}
