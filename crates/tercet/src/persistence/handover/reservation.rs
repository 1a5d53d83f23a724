//! Keeps other starting processes from locking a state directory before the successor that has its sockets and record.
//!
//! That successor holds a shared `flock` on the directory itself. It is advisory: safety depends only on the file `lock`.

use std::fs::{File, TryLockError};
use std::path::Path;

pub(super) struct Reservation(File);

impl Reservation {
    /// Returns `None` if the file system has no such lock.
    pub fn acquire(directory: &Path) -> Option<Self> {
        let file = File::open(directory).ok()?;
        file.try_lock_shared().ok().map(|()| Self(file))
    }

    pub fn is_held(directory: &Path) -> bool {
        File::open(directory).map(Self).is_ok_and(|own| matches!(own.0.try_lock(), Err(TryLockError::WouldBlock)))
    }
}

impl Drop for Reservation {
    /// A forked child would otherwise keep it.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}
