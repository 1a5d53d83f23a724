//! Whether a node's disk can take more data.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use crate::{BuildError, Result, run_blocking};

/// Fails unless a file can be written in `directory`, and its file system has `required_bytes` free.
pub async fn check_disk(directory: PathBuf, required_bytes: u64) -> Result<()> {
    run_blocking(move || {
        let probe_disk = || {
            let usage = rustix::fs::statvfs(&directory)?;
            // A file system without a size limit reports no blocks.
            if usage.f_blocks > 0 && usage.f_bavail.saturating_mul(usage.f_frsize) < required_bytes {
                return Err(io::Error::other(format!("fewer than {required_bytes} bytes are free")));
            }
            tempfile::tempfile_in(&directory)?.write_all(&[1; 4096])
        };
        probe_disk().map_err(|error| BuildError::Io(format!("cannot write to {directory:?}: {error}")))
    })
    .await
}
