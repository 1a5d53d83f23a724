//! The file descriptors of streams: which permit each needs, and where they are closed.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::io::Errno;
use tokio::runtime::Handle;

use super::blocking::{run_job, spawn_job};
use super::descriptor_budget::Budget;
use super::peer_semaphore::{Demand, Permit};

/// The kernel frees a removed file of this length in well under a millisecond.
pub(super) const MAX_INLINE_CLOSE_BYTES: u64 = 1024 * 1024;
/// Nothing reports that a connection or the application has closed a descriptor.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// A file that is closed on another thread if that frees its content, which takes about a second for 4 GB.
pub(crate) struct OpenFile {
    /// `None` only while it is dropped.
    file: Option<Arc<File>>,
    permit: Option<Permit>,
}

impl OpenFile {
    /// Takes a file that the program has opened, and that no peer is charged for.
    pub(crate) fn new(file: impl Into<Arc<File>>) -> Self {
        Self { file: Some(file.into()), permit: None }
    }

    /// Awaits `open_file`. With a `demand`, it first waits for its share of half of the process's descriptors, and then for
    /// a free descriptor while other streams hold some.
    pub(super) async fn open<T, F: Future<Output = io::Result<(File, T)>>>(
        demand: Option<Demand>,
        open_file: impl Fn() -> F,
    ) -> io::Result<(Self, T)> {
        let Some(demand) = demand else { return open_file().await.map(|(file, value)| (Self::new(file), value)) };
        Self::open_with_permit(Budget::get().acquire(demand).await, open_file).await
    }

    async fn open_with_permit<T, F: Future<Output = io::Result<(File, T)>>>(
        permit: Permit,
        open_file: impl Fn() -> F,
    ) -> io::Result<(Self, T)> {
        let budget = Budget::get();
        loop {
            match open_file().await {
                Ok((file, value)) => {
                    budget.open_count.fetch_add(1, Relaxed);
                    return Ok((Self { file: Some(file.into()), permit: Some(permit) }, value));
                }
                Err(error) if !is_lack_of_descriptors(&error) => return Err(error),
                Err(error) if budget.open_count.load(Relaxed) == 0 || !permit.is_only_one_of_request() => {
                    return Err(error);
                }
                // The runtime need not have a timer.
                Err(_) => spawn_job(|| std::thread::sleep(RETRY_INTERVAL))?.await?,
            }
        }
    }

    /// Opens `path` for reading, like [`Self::open`].
    pub(super) async fn open_path(demand: Option<Demand>, path: Arc<Path>) -> io::Result<(Self, Metadata)> {
        Self::open(demand, || open_for_reading(path.clone())).await
    }

    /// Like [`Self::open_path`], but returns `None` if the peer will close none of its files before it has this one.
    pub(super) async fn open_unless_deadlocked(
        demand: Demand,
        path: Arc<Path>,
    ) -> io::Result<Option<(Self, Metadata)>> {
        let Some(permit) = Budget::get().acquire_unless_deadlocked(demand).await else { return Ok(None) };
        Self::open_with_permit(permit, || open_for_reading(path.clone())).await.map(Some)
    }

    /// Opens `path` for one read. The result must then be dropped, unless it [is spare](Self::is_spare).
    pub(super) async fn reopen_path(demand: Demand, path: Arc<Path>) -> io::Result<(Self, Metadata)> {
        Self::open_with_permit(Budget::get().acquire_for_read(demand).await, || open_for_reading(path.clone())).await
    }

    /// Whether descriptors are plentiful, so that a file which could be opened again may stay open.
    pub(super) fn is_spare(&self) -> bool {
        self.permit.as_ref().is_none_or(|permit| Budget::get().is_spare(permit))
    }

    pub(super) fn has_permit(&self) -> bool {
        self.permit.is_some()
    }

    /// Returns `None` if the file is shared.
    pub(crate) fn into_file(mut self) -> Option<File> {
        self.file.take().and_then(Arc::into_inner)
    }
}

impl Deref for OpenFile {
    type Target = File;

    fn deref(&self) -> &File {
        self.file.as_ref().expect("only `drop` and `into_file` take the file")
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        if self.permit.is_some() {
            Budget::get().open_count.fetch_sub(1, Relaxed);
        }
        let Some(file) = self.file.take().and_then(Arc::into_inner) else { return };
        if file.metadata().is_ok_and(|metadata| metadata.nlink() == 0 && metadata.len() > MAX_INLINE_CLOSE_BYTES) {
            let permit = self.permit.take();
            let close_file = move || drop((file, permit));
            match Handle::try_current() {
                Ok(_) => drop(spawn_job(close_file)),
                Err(_) => drop(std::thread::Builder::new().spawn(close_file)),
            }
        }
    }
}

async fn open_for_reading(path: Arc<Path>) -> io::Result<(File, Metadata)> {
    run_job(move |_| File::open(path).and_then(|file| file.metadata().map(|metadata| (file, metadata)))).await
}

fn is_lack_of_descriptors(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}
