//! The names of the files and subdirectories in the output directory of a run.

/// The resolved input.
pub const MANIFEST_FILE: &str = "manifest.json";
/// The launcher's record of its machine.
pub const MACHINE_FILE: &str = "machine.json";
/// The CPU time, memory and sockets of each process.
pub const SAMPLE_FILE: &str = "samples.jsonl";
/// The CPU time and the traffic of the machine and its links.
pub const MACHINE_SAMPLE_FILE: &str = "machine-samples.jsonl";
/// The log of all faults.
pub const FAULT_FILE: &str = "faults.jsonl";
/// The standard error of every node.
pub const NODE_LOG_FILE: &str = "nodes.log";
/// A line for each planned restart, with the parts of its pause.
pub const RESTART_LOG_FILE: &str = "restarts.log";
/// The rates of calls and artifacts, which the launcher computes for the nodes.
pub const RATES_FILE: &str = "work-rates.bin";
pub const JSON_REPORT_FILE: &str = "report.json";
pub const MARKDOWN_REPORT_FILE: &str = "report.md";
pub const HTML_REPORT_FILE: &str = "report.html";

/// A history for each process.
pub const HISTORY_DIRECTORY: &str = "history";
/// The histories of a baseline, which are written only so that the harness costs the same.
pub const BASELINE_HISTORY_DIRECTORY: &str = "baseline-history";
/// A measurement log for each process.
pub const MEASUREMENT_DIRECTORY: &str = "measurements";
/// All that the report needs from a machine of a fleet.
pub const SUMMARY_DIRECTORY: &str = "summary";
/// The two files in `SUMMARY_DIRECTORY`.
pub const SUMMARY_FILE: &str = "measurements.bin";
pub const COMPACT_HISTORY_FILE: &str = "history.bin";
/// For each shard, the store of its persistent objects and resumable uploads, and its node's state directory.
pub const STATE_DIRECTORY: &str = "state";
/// A Prometheus service discovery file for each node.
pub const TARGET_DIRECTORY: &str = "targets";

pub const FILES: [&str; 11] = [
    MANIFEST_FILE,
    MACHINE_FILE,
    SAMPLE_FILE,
    MACHINE_SAMPLE_FILE,
    FAULT_FILE,
    NODE_LOG_FILE,
    RESTART_LOG_FILE,
    RATES_FILE,
    JSON_REPORT_FILE,
    MARKDOWN_REPORT_FILE,
    HTML_REPORT_FILE,
];
pub const SUBDIRECTORIES: [&str; 6] = [
    HISTORY_DIRECTORY,
    BASELINE_HISTORY_DIRECTORY,
    MEASUREMENT_DIRECTORY,
    STATE_DIRECTORY,
    SUMMARY_DIRECTORY,
    TARGET_DIRECTORY,
];
