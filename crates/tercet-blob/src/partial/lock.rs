//! The exclusive use of the partial files of one destination.

use std::borrow::Borrow;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::SystemTime;

use rustix::fs::OFlags;
use tercet::__private::OpenFileId;

use super::directory::PartialDirectory;

/// The identity and the modification time of `NAME.tree`. It is only compared for equality, so the clock may be wrong.
pub(super) type Heartbeat = (OpenFileId, SystemTime);

/// A drop releases the lock, which closing the file would not do while a forked child has its descriptor.
#[derive(derive_more::Deref)]
pub(super) struct LockedFile {
    #[deref]
    file: File,
    process_id: u32,
}

/// A failed attempt to lock.
#[derive(Default)]
pub(super) struct Conflict {
    _waiter_lock: Option<LockedFile>,
    /// `None` if the lock had no holder.
    pub heartbeat: Option<Heartbeat>,
}

/// The files with one `NAME`.
#[derive(Clone)]
pub(super) struct FileGroup {
    pub directory: Arc<PartialDirectory>,
    pub stem: String,
}

pub(super) struct NameLock {
    pub group: FileGroup,
    pub tree_file: Arc<LockedFile>,
}

impl LockedFile {
    /// Returns `file` as an error if `try_lock` finds it locked.
    pub fn new(file: File, try_lock: fn(&File) -> Result<(), TryLockError>) -> io::Result<Result<Self, File>> {
        match try_lock(&file) {
            Ok(()) => Ok(Ok(Self { file, process_id: std::process::id() })),
            Err(TryLockError::WouldBlock) => Ok(Err(file)),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Borrow<File> for LockedFile {
    fn borrow(&self) -> &File {
        &self.file
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        if self.process_id == std::process::id() {
            _ = self.file.unlock();
        }
    }
}

impl FileGroup {
    /// Returns the heartbeat of the lock's holder as an error, or `None` if the attempt can be repeated at once.
    pub fn try_lock(&self) -> io::Result<Result<NameLock, Option<Heartbeat>>> {
        let file = match self.open_file("tree", OFlags::CREATE) {
            // Another fetch has just removed the directory.
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Err(None)),
            Err(error) if error.kind() == ErrorKind::PermissionDenied && self.remove_file("tree") => {
                return Ok(Err(None));
            }
            result => result?,
        };
        let lock = match LockedFile::new(file, File::try_lock)? {
            Ok(file) => NameLock { group: self.clone(), tree_file: file.into() },
            Err(file) => return Ok(Err(Some((OpenFileId::read(&file)?, file.metadata()?.modified()?)))),
        };
        if !lock.is_current() {
            return Ok(Err(None));
        }
        // Its other name can belong to a fetch into a copy of the directory.
        if lock.tree_file.metadata()?.nlink() > 1 {
            return self.directory.remove_file(self.format_name("tree")).map(|()| Err(None));
        }
        Ok(Ok(lock))
    }

    /// Tells the holder that a fetch waits, and breaks its lock if `heartbeat` is still `expired_heartbeat`.
    pub fn create_conflict(&self, heartbeat: Option<Heartbeat>, expired_heartbeat: Option<Heartbeat>) -> Conflict {
        if heartbeat.is_some() && heartbeat == expired_heartbeat {
            self.remove_file("tree");
        }
        let lock_file =
            |_| LockedFile::new(self.open_file("wait", OFlags::CREATE).ok()?, File::try_lock_shared).ok()?.ok();
        Conflict { _waiter_lock: heartbeat.and_then(lock_file), heartbeat }
    }

    /// Returns whether a fetch waits for the lock.
    pub fn has_waiter(&self) -> bool {
        let wait_file = self.open_file("wait", OFlags::empty());
        matches!(wait_file.and_then(|file| LockedFile::new(file, File::try_lock)), Ok(Err(_)))
    }

    pub fn format_name(&self, extension: &str) -> String {
        format!("{}.{extension}", self.stem)
    }

    fn open_file(&self, extension: &str, flags: OFlags) -> io::Result<File> {
        self.directory.open_file(self.format_name(extension), flags | OFlags::RDWR | OFlags::NOFOLLOW, 0o666)
    }

    /// Returns whether this call has removed it.
    fn remove_file(&self, extension: &str) -> bool {
        rustix::fs::unlinkat(self.directory.as_file(), self.format_name(extension), rustix::fs::AtFlags::empty())
            .is_ok()
    }
}

impl NameLock {
    /// Returns false once the locked file has been removed, by its previous holder or by anybody else.
    pub fn is_current(&self) -> bool {
        self.group.directory.has_file(self.group.format_name("tree"), &self.tree_file).unwrap_or(false)
    }

    /// Also removes the directory, if it is then empty.
    pub fn remove_files(&self, data_names: &[String]) {
        data_names.iter().for_each(|name| _ = self.group.directory.remove_file(name));
        if self.is_current() {
            ["wait", "tree"].iter().for_each(|extension| _ = self.group.remove_file(extension));
        }
        self.group.directory.remove_if_empty();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drop_releases_the_lock_although_a_forked_child_has_the_descriptor() -> io::Result<()> {
        let path = tempfile::NamedTempFile::new()?;
        let lock = || LockedFile::new(File::open(&path)?, File::try_lock);
        let locked_file = lock()?.expect("nobody holds the lock");
        let inherited_file = LockedFile { file: locked_file.try_clone()?, process_id: std::process::id() + 1 };
        let _inherited_descriptor = locked_file.try_clone()?;
        drop(inherited_file);
        assert!(lock()?.is_err());
        drop(locked_file);
        assert!(lock()?.is_ok());
        Ok(())
    }
}
