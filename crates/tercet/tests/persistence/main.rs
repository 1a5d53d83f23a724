//! Tests of `docs/persistence.md`, with hosts that are processes and get `SIGKILL`.
#![cfg(target_os = "linux")]

/// Asserts that a value matches a pattern, and prints the value if it does not.
macro_rules! assert_matches {
    ($value:expr, $pattern:pat) => {{
        let value = $value;
        assert!(matches!(value, $pattern), "expected {}, got {value:?}", stringify!($pattern));
    }};
}

#[path = "../support/address.rs"]
mod address;
mod backups;
mod directory;
mod host;
mod instances;
#[path = "../support/memory_directory.rs"]
mod memory_directory;
mod restart;
mod restart_faults;
mod restart_races;
mod restart_replays;
mod restoration;
mod revocation;
mod systemd;
mod takeover;
