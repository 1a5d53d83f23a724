//! Signs that a command's machine lacked a resource. Only the command sees the error, and it can still exit with 0.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    path::Path,
};

/// What programs print for `ENOSPC`, `EDQUOT`, `ENOMEM` and a failed `fork`, in lowercase.
const ERROR_MESSAGES: [&str; 6] = [
    "no space left on device",
    "disk quota exceeded",
    "cannot allocate memory",
    "memory exhausted",
    "resource temporarily unavailable",
    "cannot fork",
];
/// The size of the end of a log that is searched.
const MAX_SEARCHED_BYTES: u64 = 1 << 20;

/// Returns whether the end of the log at `path` has one of [`ERROR_MESSAGES`].
pub fn has_resource_error(path: &Path) -> io::Result<bool> {
    let (mut file, mut content) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(MAX_SEARCHED_BYTES)))?;
    file.read_to_end(&mut content)?;
    let text = String::from_utf8_lossy(&content).to_ascii_lowercase();
    Ok(ERROR_MESSAGES.iter().any(|message| text.contains(message)))
}

/// Returns the number of processes that the kernel has killed for lack of memory, in any control group.
pub fn count_memory_kills() -> Option<u64> {
    fs::read_to_string("/proc/vmstat").ok()?.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}
