//! A file that remembers a failed write or synchronization.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

use parking_lot::Mutex;

use crate::stream::{OpenFile, report_synchronization};

/// After a write or a synchronization has failed, every later one fails too.
///
/// The kernel reports a failed writeback only once, and then treats the lost pages as clean. The file therefore keeps
/// the error itself, so it does not matter which task has received it, or whether that task still exists.
pub struct DurableFile {
    file: OpenFile,
    failure: OnceLock<io::Error>,
    /// Of two concurrent synchronizations only one gets the error, so the other must wait until it is recorded.
    synchronization_lock: Mutex<()>,
}

impl DurableFile {
    /// Takes `file`. No clone of its descriptor may be synchronized, since that would consume an error.
    pub fn new(file: File) -> Self {
        Self::from_open_file(OpenFile::new(file))
    }

    pub(crate) fn from_open_file(file: OpenFile) -> Self {
        Self { file, failure: OnceLock::new(), synchronization_lock: Mutex::new(()) }
    }

    /// Writes all of `bytes` at `offset`.
    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.modify(|file| file.write_all_at(bytes, offset))
    }

    /// Runs `operation`, which changes this file through any descriptor, and records its error.
    pub fn modify(&self, operation: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        self.check_failure()?;
        operation(&self.file).inspect_err(|error| _ = self.failure.set(copy_error(error)))
    }

    /// Makes the content and the length durable.
    pub fn sync_data(&self) -> io::Result<()> {
        self.synchronize(File::sync_data)
    }

    /// Makes the content and all metadata durable.
    pub fn sync_all(&self) -> io::Result<()> {
        self.synchronize(File::sync_all)
    }

    /// Returns the first error of a write or synchronization.
    pub fn check_failure(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |error| Err(copy_error(error)))
    }

    /// Returns `None` if the descriptor is shared.
    pub(crate) fn into_file(self) -> Option<File> {
        self.file.into_file()
    }

    fn synchronize(&self, operation: fn(&File) -> io::Result<()>) -> io::Result<()> {
        let guard = self.synchronization_lock.lock();
        self.modify(operation)?;
        drop(guard);
        report_synchronization(&self.file)
    }
}

/// For reads and metadata. The methods above hide those of [`File`] with the same names.
impl Deref for DurableFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

fn copy_error(error: &io::Error) -> io::Error {
    error.raw_os_error().map_or_else(|| io::Error::new(error.kind(), error.to_string()), io::Error::from_raw_os_error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_that_nobody_has_received_fails_every_later_operation() -> io::Result<()> {
        let file = DurableFile::new(tempfile::tempfile()?);
        _ = file.synchronize(|_| Err(io::ErrorKind::StorageFull.into()));
        for result in [file.sync_all(), file.sync_data(), file.write_all_at(b"a", 0)] {
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
        }
        Ok(())
    }
}
