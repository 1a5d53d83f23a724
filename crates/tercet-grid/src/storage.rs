//! The two file formats of a run's records: JSON documents, and logs that survive being cut short.

use std::{
    fs::{self, File},
    io::Write,
    marker::PhantomData,
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};

/// Reads a file that [`save_json`] wrote.
pub fn load_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}; expected the output of a run"))?;
    serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {path:?}"))
}

/// Replaces the file at `path` with `value`, atomically and durably.
pub fn save_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    let write_file = || {
        let mut file = File::create(&temporary_path)?;
        file.write_all(&serde_json::to_vec(value)?)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())
    };
    write_file().with_context(|| format!("cannot write {path:?}"))
}

/// An append-only file of JSON lines.
pub struct Log<T> {
    file: File,
    record_type: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Log<T> {
    /// Opens or creates the log at `path`, and removes an incomplete last line.
    pub fn open(path: &Path) -> Result<Self> {
        let file =
            File::options().create(true).append(true).open(path).with_context(|| format!("cannot open {path:?}"))?;
        file.set_len(read_complete_lines(path)?.len() as u64)?;
        Ok(Self { file, record_type: PhantomData })
    }

    /// Appends `records` with one system call.
    pub fn append_records(&mut self, records: &[T]) -> Result<()> {
        let mut bytes = Vec::new();
        for record in records {
            serde_json::to_writer(&mut bytes, record)?;
            bytes.push(b'\n');
        }
        self.file.write_all(&bytes).context("cannot append to a log in the output directory")
    }

    /// Reads every complete record of the log at `path`.
    pub fn read_records(path: &Path) -> Result<Vec<T>> {
        let bytes = read_complete_lines(path)?;
        let records: Result<_, _> = serde_json::Deserializer::from_slice(&bytes).into_iter().collect();
        records.with_context(|| format!("cannot parse {path:?}"))
    }
}

/// After a power loss a file can end within a line, or in blocks of zeros that were never written.
fn read_complete_lines(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    bytes.truncate(bytes.iter().position(|&byte| byte == 0).unwrap_or(bytes.len()));
    bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1));
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_continues_after_an_incomplete_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        fs::write(&path, "[1]\n[2,\0\0\n").unwrap();
        Log::open(&path).unwrap().append_records(&[vec![3]]).unwrap();
        assert_eq!(Log::<Vec<u8>>::read_records(&path).unwrap(), [[1], [3]]);
    }
}
