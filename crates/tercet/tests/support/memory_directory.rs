//! Directories for tests of planned restarts. Several test binaries include this file.

use tempfile::TempDir;

/// Creates a directory in memory, on Linux. A write to a busy disk can outlast the restart's timeouts of 1 s.
pub fn create_memory_directory(prefix: &str) -> TempDir {
    let parent = if cfg!(target_os = "linux") { "/dev/shm".into() } else { std::env::temp_dir() };
    TempDir::with_prefix_in(prefix, parent).unwrap()
}
