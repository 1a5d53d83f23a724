//! Support for `os.fork`; see also `tercet._fork`.
//!
//! A child has copies of its parent's nodes but none of their threads, and a lock of theirs may be held forever. It
//! must therefore neither use nor drop them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use pyo3::prelude::*;
use pyo3::sync::MutexExt;

use crate::error::Error;

/// The number of forks between the first process and this one.
static GENERATION: AtomicU32 = AtomicU32::new(0);

/// The inode of the latest socket that a node has opened with each descriptor. It may be closed by now.
type SocketTable = BTreeMap<RawFd, u64>;

static SOCKETS: Mutex<SocketTable> = Mutex::new(BTreeMap::new());

thread_local! {
    /// The forking thread holds the lock, so that the child gets a consistent table.
    static FORK_GUARD: Cell<Option<MutexGuard<'static, SocketTable>>> = const { Cell::new(None) };
}

/// A value that only the process which created it can use or drop.
pub struct ProcessLocal<T> {
    /// `None` only during the drop.
    value: Option<T>,
    generation: u32,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { value: Some(value), generation: GENERATION.load(Ordering::Relaxed) }
    }

    pub fn is_inherited(&self) -> bool {
        self.generation != GENERATION.load(Ordering::Relaxed)
    }

    pub fn get(&self) -> Result<&T, Error> {
        self.value.as_ref().filter(|_| !self.is_inherited()).ok_or(Error::Inherited)
    }

    pub fn get_mut(&mut self) -> Result<&mut T, Error> {
        self.get()?;
        self.value.as_mut().ok_or(Error::Inherited)
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(self.value.take());
        }
    }
}

/// A shared, process-local value that can be taken once.
pub struct Slot<T>(Arc<ProcessLocal<parking_lot::Mutex<Option<T>>>>);

impl<T> Slot<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(ProcessLocal::new(Some(value).into())))
    }

    pub fn lock(&self) -> Result<parking_lot::MutexGuard<'_, Option<T>>, Error> {
        Ok(self.0.get()?.lock())
    }

    /// Drops the value. It does nothing in a forked child, whose clean-up code must not fail.
    pub fn clear(&self) {
        _ = self.lock().map(|mut value| value.take());
    }
}

impl<T> Clone for Slot<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

pub fn record_socket(socket: BorrowedFd<'_>) {
    if let Ok(status) = rustix::fs::fstat(socket) {
        SOCKETS.lock().unwrap_or_else(PoisonError::into_inner).insert(socket.as_raw_fd(), status.st_ino);
    }
}

#[pyfunction]
pub fn prepare_fork(py: Python<'_>) {
    // Another forking thread may hold the lock, and need the GIL to release it.
    FORK_GUARD.set(Some(SOCKETS.lock_py_attached(py).unwrap_or_else(PoisonError::into_inner)));
}

#[pyfunction]
pub fn finish_fork_in_parent() {
    FORK_GUARD.take();
}

/// Returns the inode of each descriptor that may be a socket of the parent's nodes.
#[pyfunction]
pub fn finish_fork_in_child() -> SocketTable {
    GENERATION.fetch_add(1, Ordering::Relaxed);
    FORK_GUARD.take().map(|mut sockets| std::mem::take(&mut *sockets)).unwrap_or_default()
}
