//! A new file that replaces another one atomically and durably.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use rustix::fs::OFlags;

use super::{Directory, DurableFile};

const CREATION_FLAGS: OFlags = OFlags::RDWR.union(OFlags::CREATE).union(OFlags::EXCL);
const RANDOM_SUFFIX_LENGTH: usize = 6;

/// A file under a temporary name, which a drop removes unless the file was renamed.
///
/// [`commit`](Self::commit) is [`DurableFile::sync_all`], [`rename`](Self::rename) and
/// [`synchronize_rename`](Self::synchronize_rename). Call those yourself, in that order, to hold a lock during the rename.
pub struct StagedFile {
    file: Arc<DurableFile>,
    directory: Arc<Directory>,
    name: Mutex<Option<OsString>>,
    is_kept: bool,
}

impl StagedFile {
    /// Creates an empty file with `mode`, whose name is `prefix` and 6 random letters or digits.
    pub fn create(directory: &Arc<Directory>, prefix: &str, mode: u32) -> io::Result<Self> {
        let (file, name) = Self::create_file(directory, prefix, mode)?;
        Ok(Self::new(DurableFile::new(file).into(), directory.clone(), Some(name)))
    }

    /// Creates an empty file `name` with `mode`. An earlier one is removed, not truncated, since it can have other links.
    pub fn create_named(directory: &Arc<Directory>, name: impl AsRef<OsStr>, mode: u32) -> io::Result<Self> {
        directory.remove_file(&name)?;
        let file = DurableFile::new(directory.open_file(&name, CREATION_FLAGS, mode)?);
        Ok(Self::new(file.into(), directory.clone(), Some(name.as_ref().into())))
    }

    /// Takes `file`, which has `name` in `directory`.
    pub fn new(file: Arc<DurableFile>, directory: Arc<Directory>, name: Option<OsString>) -> Self {
        Self { file, directory, name: Mutex::new(name), is_kept: false }
    }

    /// Leaves the file under its temporary name unless it is renamed, so that a later writer can continue it.
    #[must_use]
    pub fn keep_on_drop(mut self) -> Self {
        self.is_kept = true;
        self
    }

    /// Returns the file, which may be used after the commit too.
    pub fn file(&self) -> &Arc<DurableFile> {
        &self.file
    }

    /// Returns the temporary name, while it has one.
    pub fn name(&self) -> Option<OsString> {
        self.name.lock().clone()
    }

    /// Durably replaces `name` in `directory`. After an error, that is the earlier file, unless only the last step failed.
    pub fn commit(&self, directory: &Directory, name: impl AsRef<OsStr>) -> io::Result<()> {
        self.file.sync_all()?;
        self.rename(directory, name)?;
        self.synchronize_rename(directory)
    }

    /// Replaces `name` in `directory`, unless a write or synchronization of the file has failed.
    pub fn rename(&self, directory: &Directory, name: impl AsRef<OsStr>) -> io::Result<()> {
        self.file.check_failure()?;
        let mut temporary_name = self.name.lock();
        let old_name = temporary_name.as_ref().ok_or(ErrorKind::NotFound)?;
        rustix::fs::renameat(self.directory.as_file(), old_name, directory.as_file(), name.as_ref())?;
        *temporary_name = None;
        Ok(())
    }

    /// Makes the rename into `directory` durable.
    pub fn synchronize_rename(&self, directory: &Directory) -> io::Result<()> {
        // Without a journal, a power loss could otherwise restore the temporary name as a second link.
        let synchronize_source =
            || if std::ptr::eq(directory, &*self.directory) { Ok(()) } else { self.directory.synchronize() };
        directory.synchronize().and_then(|()| synchronize_source()).map_err(|error| {
            let message = format!("the file was replaced, but its directory could not be synchronized: {error}");
            io::Error::new(error.kind(), message)
        })
    }

    /// Does what a drop does, although another thread may still have this value.
    pub(crate) fn discard(&self) {
        if let Some(name) = self.name.lock().take_if(|_| !self.is_kept) {
            _ = self.directory.remove_file(name);
        }
    }

    pub(crate) fn create_file(directory: &Directory, prefix: &str, mode: u32) -> io::Result<(File, OsString)> {
        create_entry(prefix, |name| directory.open_file(name, CREATION_FLAGS, mode))
    }

    /// Gives a file without a name a random one. `source` is a link to its descriptor.
    #[cfg(target_os = "linux")]
    pub(crate) fn link_file(&self, source: &std::path::Path, prefix: &str) -> io::Result<()> {
        use rustix::fs::{AtFlags, CWD, linkat};
        let create_link =
            |name: &OsStr| Ok(linkat(CWD, source, self.directory.as_file(), name, AtFlags::SYMLINK_FOLLOW)?);
        *self.name.lock() = Some(create_entry(prefix, create_link)?.1);
        Ok(())
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        self.discard();
    }
}

/// Calls `create` with random names until one is free.
fn create_entry<T>(prefix: &str, create: impl Fn(&OsStr) -> io::Result<T>) -> io::Result<(T, OsString)> {
    loop {
        let name =
            OsString::from(format!("{prefix}{}", Alphanumeric.sample_string(&mut rand::rng(), RANDOM_SUFFIX_LENGTH)));
        match create(&name) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => return Ok((result?, name)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn commit_follows_a_moved_directory_and_changes_no_other_link() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let [old_path, new_path, backup] = ["old", "new", "backup"].map(|name| root.path().join(name));
        let directory = Arc::new(Directory::create(&old_path, 0o700)?);
        fs::write(&backup, "backup")?;
        fs::hard_link(&backup, old_path.join("staged"))?;
        fs::rename(&old_path, &new_path)?;
        fs::create_dir(&old_path)?;
        assert!(directory.check_path().is_err());

        let staged = StagedFile::create_named(&directory, "staged", 0o600)?;
        staged.file().write_all_at(b"new", 0)?;
        staged.commit(&directory, "state")?;
        assert!(directory.has_file("state", staged.file())?);
        assert_eq!([fs::read_to_string(new_path.join("state"))?, fs::read_to_string(backup)?], ["new", "backup"]);
        Ok(())
    }

    #[test]
    fn file_with_a_failed_write_is_not_committed_and_is_removed() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let directory = Arc::new(Directory::open(root.path())?);
        let staged = StagedFile::create(&directory, "upload-", 0o600)?;
        assert_eq!(directory.list_names()?.count(), 1);
        staged.file().write_all_at(b"new", u64::MAX).unwrap_err();
        staged.commit(&directory, "file").unwrap_err();
        drop(staged);
        assert_eq!(directory.list_names()?.count(), 0);
        Ok(())
    }
}
