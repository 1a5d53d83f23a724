//! Whether a node's disk can take more data.

use std::{
    fs::File,
    io::{self, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::io::Errno;
use tercet::__private::Directory;

use crate::{BuildError, Result, run_blocking};

/// A disk that takes longer for a probe counts as stalled.
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A worker keeps a quarter of its disk free, within these bounds. A command cannot write that much between two samples.
const RESERVE_BYTES: RangeInclusive<u64> = (16 << 20)..=(256 << 20);

/// What the latest probe of a disk has shown.
#[derive(Debug)]
pub enum DiskState {
    Working,
    /// It works, but has no space.
    Full(BuildError),
    Failed(BuildError),
    Stalled(BuildError),
}

/// Writes and synchronizes a file in `directory`. It blocks the thread.
pub fn probe_disk(directory: &Directory) -> DiskState {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    match directory.check_path().and_then(|()| write_probe(directory.path(), 0)?.sync_all()) {
        Ok(()) => DiskState::Working,
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge) => {
            DiskState::Full(describe_write_error(directory.path(), error))
        }
        Err(error) => DiskState::Failed(describe_write_error(directory.path(), error)),
    }
}

/// The start times of the small reads in progress. A probe cannot show that they stall, since its data is in memory.
#[derive(Default)]
pub struct ReadMonitor(Mutex<Vec<Instant>>);

impl ReadMonitor {
    /// Runs the blocking `read`.
    pub fn watch_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        self.0.lock().push(start);
        let (result, mut starts) = (read(), self.0.lock());
        starts.iter().position(|time| *time == start).map(|index| starts.swap_remove(index));
        result
    }

    /// Returns an error while a read has taken longer than [`PROBE_TIMEOUT`].
    pub fn find_stall(&self) -> Option<String> {
        let is_stalled = self.0.lock().iter().any(|start| start.elapsed() > PROBE_TIMEOUT);
        is_stalled.then(|| format!("the disk has not completed a read within {PROBE_TIMEOUT:?}"))
    }
}

/// Fails unless a file can be written in `directory` in time, and its file system has `required_bytes` free.
pub async fn check_disk(directory: Arc<Directory>, required_bytes: u64) -> Result<()> {
    let path = directory.path().into();
    let probe = move |path: &Path| directory.check_path().and_then(|()| write_probe(path, required_bytes).map(drop));
    limit_probe(run_probe(path, probe)).await
}

/// Fails unless a command can write a file in `directory` in time. This process's descriptor limit does not affect it.
pub async fn check_worker_disk(directory: PathBuf) -> Result<()> {
    let probe = |directory: &Path| match write_probe(directory, 0) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::MFILE) => Ok(()),
        result => result.map(drop),
    };
    limit_probe(run_probe(directory, probe)).await
}

/// Fails unless the file system of a worker's `directory` has `required_bytes` free beyond its reserve.
pub async fn check_reserve(directory: PathBuf, required_bytes: u64) -> Result<()> {
    run_probe(directory, move |directory| {
        let usage = rustix::fs::statvfs(directory)?;
        let reserve_bytes =
            (usage.f_blocks.saturating_mul(usage.f_frsize) / 4).clamp(*RESERVE_BYTES.start(), *RESERVE_BYTES.end());
        check_free_bytes(&usage, required_bytes.saturating_add(reserve_bytes))
    })
    .await
}

/// Writes and synchronizes a file in `directory` every [`PROBE_INTERVAL`], and reports each outcome. It never returns.
pub async fn monitor_disk(directory: Arc<Directory>, report_state: impl Fn(DiskState)) {
    loop {
        let directory = directory.clone();
        let probe = async { run_blocking(move || Ok(probe_disk(&directory))).await.unwrap_or_else(DiskState::Failed) };
        report_probe(probe, &report_state).await;
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

async fn report_probe(probe: impl Future<Output = DiskState>, report_state: impl Fn(DiskState)) {
    let mut probe = pin!(probe);
    let state = match wait_for_probe(&mut probe).await {
        Some(state) => state,
        None => {
            report_state(DiskState::Stalled(describe_stall()));
            probe.await
        }
    };
    report_state(state);
}

async fn limit_probe(probe: impl Future<Output = Result<()>>) -> Result<()> {
    wait_for_probe(probe).await.unwrap_or_else(|| Err(describe_stall()))
}

/// Waits for [`PROBE_TIMEOUT`] in steps, so that a pause of this process uses up only one.
async fn wait_for_probe<T>(probe: impl Future<Output = T>) -> Option<T> {
    const STEP_COUNT: u32 = 15;
    let mut probe = pin!(probe);
    for _ in 0..STEP_COUNT {
        if let Ok(result) = tokio::time::timeout(PROBE_TIMEOUT / STEP_COUNT, &mut probe).await {
            return Some(result);
        }
    }
    None
}

async fn run_probe(directory: PathBuf, probe: impl FnOnce(&Path) -> io::Result<()> + Send + 'static) -> Result<()> {
    run_blocking(move || probe(&directory).map_err(|error| describe_write_error(&directory, error))).await
}

fn describe_write_error(directory: &Path, error: io::Error) -> BuildError {
    BuildError::Io(format!("cannot write to {directory:?}: {error}"))
}

fn write_probe(directory: &Path, required_bytes: u64) -> io::Result<File> {
    check_free_bytes(&rustix::fs::statvfs(directory)?, required_bytes)?;
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&[1; 4096]).map(|()| file)
}

fn check_free_bytes(usage: &rustix::fs::StatVfs, required_bytes: u64) -> io::Result<()> {
    // A file system without a size limit reports no blocks.
    match usage.f_blocks > 0 && usage.f_bavail.saturating_mul(usage.f_frsize) < required_bytes {
        true => Err(io::Error::other(format!("fewer than {required_bytes} bytes are free"))),
        false => Ok(()),
    }
}

/// Returns the error of a disk that does not complete writes.
pub fn describe_stall() -> BuildError {
    BuildError::Io(format!("the disk has not completed a write within {PROBE_TIMEOUT:?}"))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_process_is_no_stall() {
        let probe = async {
            tokio::time::advance(2 * PROBE_TIMEOUT).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            Ok(())
        };
        limit_probe(probe).await.unwrap();
        let start = tokio::time::Instant::now();
        limit_probe(std::future::pending()).await.unwrap_err();
        assert_eq!(start.elapsed(), PROBE_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_probe_is_reported_before_it_ends() {
        let states = RefCell::new(Vec::new());
        let probe = async {
            tokio::time::sleep(2 * PROBE_TIMEOUT).await;
            assert!(matches!(states.borrow()[..], [DiskState::Stalled(_)]));
            DiskState::Working
        };
        report_probe(probe, |state| states.borrow_mut().push(state)).await;
        assert!(matches!(states.borrow()[..], [_, DiskState::Working]));
    }
}
