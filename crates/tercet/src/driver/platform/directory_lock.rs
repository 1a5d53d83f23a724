//! Gives one node at a time a state directory.
//!
//! The locks belong to open file descriptions, so no other use of the same files releases them, and they also exclude the nodes
//! of one process. A forked child shares them until it closes their descriptors.

use std::fs::File;
use std::io;
use std::sync::Arc;

use rustix::fs::OFlags;

use super::system::{report_socket, report_unlock};
use crate::disk::Directory;

pub(super) const LOCK_FILE: &str = "lock";

pub(super) struct DirectoryLock {
    pub directory: Arc<Directory>,
    pub file: File,
    process_id: u32,
}

impl DirectoryLock {
    /// Returns `None` while another node has the lock.
    pub fn acquire(directory: Directory) -> io::Result<Option<Self>> {
        let file = directory.open_file(LOCK_FILE, OFlags::WRONLY | OFlags::CREATE, 0o600)?;
        [directory.as_file(), &file].into_iter().for_each(report_socket);
        let lock = Self { directory: directory.into(), file, process_id: std::process::id() };
        Ok(lock.try_lock()?.then_some(lock))
    }
}

impl Drop for DirectoryLock {
    /// A child between `fork` and `exec` would otherwise keep the lock.
    fn drop(&mut self) {
        if self.process_id == std::process::id() {
            self.unlock();
            [self.directory.as_file(), &self.file].into_iter().for_each(report_unlock);
        }
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use nix::errno::Errno;
    use nix::fcntl::{FcntlArg, fcntl};
    use nix::libc::{self, F_RDLCK, F_UNLCK, F_WRLCK};

    use super::*;

    impl DirectoryLock {
        /// The file's lock also excludes release 0.4.0, and other machines on a network file system. The directory's lock
        /// survives the removal of that file. A directory allows only a shared lock, so each node then looks for another's.
        pub(super) fn try_lock(&self) -> io::Result<bool> {
            match set_lock(&self.file, F_WRLCK) {
                Err(Errno::EAGAIN | Errno::EACCES) => return Ok(false),
                result => result?,
            }
            set_lock(self.directory.as_file(), F_RDLCK)?;
            let mut conflict = describe_lock(F_WRLCK);
            fcntl(self.directory.as_file(), FcntlArg::F_OFD_GETLK(&mut conflict))?;
            Ok(conflict.l_type == F_UNLCK as libc::c_short)
        }

        pub(super) fn unlock(&self) {
            _ = [self.directory.as_file(), &self.file].map(|file| set_lock(file, F_UNLCK));
        }
    }

    fn set_lock(file: &File, kind: libc::c_int) -> nix::Result<()> {
        fcntl(file, FcntlArg::F_OFD_SETLK(&describe_lock(kind))).map(drop)
    }

    fn describe_lock(kind: libc::c_int) -> libc::flock {
        libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 }
    }
}

#[cfg(not(target_os = "linux"))]
impl DirectoryLock {
    fn try_lock(&self) -> io::Result<bool> {
        match self.file.try_lock() {
            Err(std::fs::TryLockError::WouldBlock) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    fn unlock(&self) {
        _ = self.file.unlock();
    }
}
