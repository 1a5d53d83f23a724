//! Signs that a command's machine lacked a resource. Only the command sees the error, and it can still exit with 0.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::LazyLock,
    thread,
};

use aho_corasick::AhoCorasick;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The resources that have no limit by default, and whose exhaustion only the affected process or its parent sees.
const UNCOUNTED_RESOURCES: [Resource; 4] = [Resource::As, Resource::Data, Resource::Fsize, Resource::Cpu];
/// The file and the line prefix of a control group's counts of refused forks and of allocations about to fail.
const GROUP_COUNTERS: [(&str, &str); 2] = [("pids.events", "max "), ("memory.events", "oom ")];
/// What programs print for `ENOSPC`, `EDQUOT`, `ENOMEM` and a failed `fork`.
const ERROR_MESSAGES: [&str; 6] = [
    "no space left on device",
    "disk quota exceeded",
    "cannot allocate memory",
    "memory exhausted",
    "resource temporarily unavailable",
    "cannot fork",
];
/// The limits that every process has. A command gets the same ones on each worker, so a failure at them is its own.
const FIXED_LIMITS: [(Resource, Rlimit); 2] = [
    (Resource::Nofile, Rlimit { current: Some(16_384), maximum: Some(16_384) }),
    (Resource::Stack, Rlimit { current: Some(8 << 20), maximum: None }),
];

/// Returns whether the log at `path` has one of [`ERROR_MESSAGES`].
pub fn has_resource_error(path: &Path) -> io::Result<bool> {
    static SEARCHER: LazyLock<AhoCorasick> = LazyLock::new(|| {
        AhoCorasick::builder().ascii_case_insensitive(true).build(ERROR_MESSAGES).expect("the patterns are short")
    });
    Ok(SEARCHER.stream_find_iter(File::open(path)?).next().transpose()?.is_some())
}

/// Gives this process and its later children [`FIXED_LIMITS`]. [`has_uncounted_limit`] reports a hard limit that prevents it.
pub fn set_fixed_limits() {
    FIXED_LIMITS.into_iter().for_each(|(resource, limit)| _ = setrlimit(resource, limit));
}

/// Returns whether each command of this process has a limit of this worker's, at which the kernel refuses without counting it.
pub fn has_uncounted_limit() -> bool {
    let is_overcommit_off = fs::read_to_string("/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode.trim() == "2");
    let get_maximum = |limit: Rlimit| limit.maximum.unwrap_or(u64::MAX);
    is_overcommit_off
        || UNCOUNTED_RESOURCES.iter().any(|&resource| getrlimit(resource).current.is_some())
        || FIXED_LIMITS.iter().any(|&(resource, limit)| get_maximum(getrlimit(resource)) < get_maximum(limit))
}

/// Returns the kernel's counts of processes killed for memory, and of refusals in this process's control groups.
///
/// The counts include other processes, so a change is only a suspicion.
pub fn read_failure_counts() -> Vec<u64> {
    let mut counters = vec![(PathBuf::from("/proc/vmstat"), "oom_kill ")];
    for line in fs::read_to_string("/proc/self/cgroup").unwrap_or_default().lines() {
        // The format is `ID:CONTROLLERS:PATH`. Version 2 has no controllers there, and version 1 a mount for each.
        let [_, controllers @ ("" | "pids"), path] = Vec::from_iter(line.splitn(3, ':'))[..] else { continue };
        let mount_point = Path::new("/sys/fs/cgroup").join(controllers);
        for (level, group) in Path::new(path.trim_start_matches('/')).ancestors().enumerate() {
            for (file_name, prefix) in GROUP_COUNTERS {
                let path = mount_point.join(group).join(file_name);
                // Where a local count exists, the other includes the limits of all descendants, such as other services.
                let local_path = Some(path.with_extension("events.local")).filter(|path| level > 0 && path.exists());
                counters.push((local_path.unwrap_or(path), prefix));
            }
        }
    }
    let read_count = |(path, prefix)| {
        fs::read_to_string(path).ok()?.lines().find_map(|line| line.strip_prefix(prefix)?.parse::<u64>().ok())
    };
    counters.into_iter().filter_map(read_count).collect()
}

/// Detects that this user has three quarters of `RLIMIT_NPROC` in use. The kernel does not count the refusals at it.
pub struct ProcessLimitProbe {
    threshold: Option<u64>,
}

impl ProcessLimitProbe {
    /// Lowers the limit of this process to the threshold, so that the kernel does the comparison.
    pub fn start() -> io::Result<Self> {
        let limit = getrlimit(Resource::Nproc);
        let threshold = limit.current.map(|count| count - count / 4);
        setrlimit(Resource::Nproc, Rlimit { current: threshold, ..limit })?;
        Ok(Self { threshold })
    }

    pub fn is_near_limit(&self) -> bool {
        // A probe uses up a process ID, and is needless while the whole machine has fewer threads.
        let is_possible = |threshold| count_machine_threads().is_none_or(|count| count >= threshold);
        self.threshold.is_some_and(is_possible)
            && thread::Builder::new().spawn(|| ()).map(thread::JoinHandle::join).is_err()
    }
}

fn count_machine_threads() -> Option<u64> {
    // The format is `LOAD LOAD LOAD RUNNABLE/TOTAL LAST_ID`.
    fs::read_to_string("/proc/loadavg").ok()?.split([' ', '/']).nth(4)?.parse().ok()
}
