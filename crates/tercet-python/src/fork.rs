//! Support for `os.fork`; see also `tercet._fork`.
//!
//! A child has copies of its parent's nodes but none of their threads, and a lock of theirs may be held forever. It
//! must therefore neither use nor drop them.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use once_cell::race::OnceBox;
use pyo3::prelude::*;

use crate::error::{self, Error};
use crate::operation::{Awaiter, Waiter};

/// The number of forks between the first process and this one.
static GENERATION: AtomicU32 = AtomicU32::new(0);

/// The inode and device of the latest socket or lock that a node has opened with each descriptor, or 0. A socket may be closed
/// by now.
///
/// Segment `i` has `2^i` entries, from descriptor `2^i - 1` on. There is no lock: a fork would have to hold it across
/// the hooks of other modules, which can release the GIL.
static SOCKETS: [OnceBox<Vec<AtomicU64>>; 32] = [const { OnceBox::new() }; 32];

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

/// An attribute of a module. `PyOnceLock` would hold a lock without the GIL, which a child could inherit.
pub struct LazyImport(OnceBox<Py<PyAny>>);

impl LazyImport {
    pub const fn new() -> Self {
        Self(OnceBox::new())
    }

    pub fn import<'py>(&self, py: Python<'py>, module: &str, name: &str) -> PyResult<&Bound<'py, PyAny>> {
        let import = || PyResult::Ok(Box::new(py.import(module)?.getattr(name)?.unbind()));
        Ok(self.0.get_or_try_init(import)?.bind(py))
    }
}

/// Initializes the types that PyO3 keeps in a `PyOnceLock`, before any thread can use them.
#[pyfunction]
pub fn initialize_types(py: Python<'_>) {
    py.get_type::<error::ApplicationError>();
    py.get_type::<error::BlobError>();
    py.get_type::<error::BlobUnavailableError>();
    py.get_type::<error::BrokenReferenceError>();
    py.get_type::<error::ForkedProcessError>();
    py.get_type::<error::NotExecutedError>();
    py.get_type::<error::OutcomeUnknownError>();
    py.get_type::<error::StreamError>();
    py.get_type::<Awaiter>();
    py.get_type::<Waiter>();
    py.get_type::<crate::upstream::LatestRead>();
}

pub fn record_socket(socket: BorrowedFd<'_>) {
    if let Ok(status) = rustix::fs::fstat(socket) {
        get_socket_entry(socket).store(status.st_ino ^ (status.st_dev << 32), Ordering::Relaxed);
    }
}

/// A later file of the program can have both the descriptor and the inode of `lock`.
pub fn forget_lock(lock: BorrowedFd<'_>) {
    get_socket_entry(lock).store(0, Ordering::Relaxed);
}

fn get_socket_entry(descriptor: BorrowedFd<'_>) -> &'static AtomicU64 {
    let number = descriptor.as_raw_fd() as usize + 1;
    let segment_length = 1 << number.ilog2();
    let create_segment = || Box::new((0..segment_length).map(|_| AtomicU64::new(0)).collect());
    &SOCKETS[number.ilog2() as usize].get_or_init(create_segment)[number - segment_length]
}

/// Returns the inode and device of each descriptor that may be a socket or a lock of the parent's nodes.
#[pyfunction]
pub fn finish_fork_in_child() -> BTreeMap<usize, u64> {
    GENERATION.fetch_add(1, Ordering::Relaxed);
    crate::exit::forget_other_threads();
    crate::stall::stop_stall_detection();
    crate::operation::CHECKS_SIGNALS.set(true);
    let entries = SOCKETS.iter().filter_map(OnceBox::get).flat_map(|segment| (segment.len() - 1..).zip(segment));
    let inodes = entries.map(|(descriptor, inode)| (descriptor, inode.swap(0, Ordering::Relaxed)));
    inodes.filter(|&(_, inode)| inode != 0).collect()
}
