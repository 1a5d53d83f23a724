//! What the launcher records about its machine and its processes.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tercet_check::log::LogReader;

use super::CoreRate;
use crate::{
    fault::LinkCounters,
    layout::{FAULT_FILE, MACHINE_FILE, SAMPLE_FILE},
    measure,
    plan::NodeIndex,
    storage::{Log, load_json, save_json},
};

/// Facts about one machine's part of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineRecord {
    /// The number of nodes that the machine started, restarts aside.
    pub process_count: u32,
    /// Round trips of plain UDP datagrams before the start: over loopback, or to other machines of a fleet.
    pub round_trips_us: Vec<u32>,
    /// The value of `CLOCK_MONOTONIC` at run time 0.
    pub origin_ns: i64,
    /// The kernel's boot ID. `origin_ns` is valid only while it stays the same.
    pub boot_id: String,
    /// Whether the launcher ran until the end of the drain.
    pub completed: bool,
    /// The highest generation that any local node has had.
    pub max_generation: u32,
    /// The packets, connections or flows to which each network fault applied, by its index in `Plan::faults`.
    pub fault_effect_counts: BTreeMap<usize, u64>,
    #[serde(default)]
    pub link_counters: LinkCounters,
    /// What the kernel discarded in the launcher's network namespace during the run, by description.
    #[serde(default)]
    pub kernel_errors: BTreeMap<String, u64>,
    /// Measured after the nodes have stopped.
    pub core_rate: Option<CoreRate>,
    /// The length of each log at the end of the run, by its path in the output directory.
    #[serde(default)]
    log_lengths: BTreeMap<PathBuf, u64>,
}

impl MachineRecord {
    /// Marks the run in `directory` as completed. No process may still write its logs.
    pub(super) fn complete_run(&mut self, directory: &Path) -> Result<()> {
        for path in
            measure::list_logs(directory)?.into_iter().chain([FAULT_FILE, SAMPLE_FILE].map(|name| directory.join(name)))
        {
            let length = count_log_bytes(&path).with_context(|| format!("cannot read {path:?}"))?;
            self.log_lengths.insert(path.strip_prefix(directory)?.to_owned(), length);
        }
        self.completed = true;
        self.save(directory)
    }

    /// Finds a log in `directory` that is unreadable, or shorter than at the end of the run.
    pub fn find_truncated_log(&self, directory: &Path) -> Option<&Path> {
        let is_complete = |path, length| count_log_bytes(&directory.join(path)).is_ok_and(|actual| actual >= length);
        self.log_lengths.iter().find(|&(path, &length)| !is_complete(path, length)).map(|(path, _)| path.as_path())
    }

    pub(super) fn save(&self, directory: &Path) -> Result<()> {
        save_json(&directory.join(MACHINE_FILE), self)
    }
}

fn count_log_bytes(path: &Path) -> io::Result<u64> {
    Ok(LogReader::open(path)?.count_bytes())
}

/// The operating system's figures for one process at one time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Sample {
    pub node: NodeIndex,
    pub generation: u32,
    /// Run time.
    pub time: Duration,
    /// User and system time since the process started.
    pub cpu_time: Duration,
    pub resident_bytes: u64,
    /// Resident memory without mapped files, such as the executable and the history.
    pub anonymous_bytes: u64,
    /// Kernel memory charged to the process's TCP and UDP sockets.
    pub socket_bytes: u64,
    pub tcp_connections: u32,
    /// Datagrams that the kernel has dropped since the process started, because a receive buffer was full.
    pub dropped_datagrams: u32,
    /// The threads of the node's runtime.
    pub thread_count: u32,
    /// The system time within `cpu_time`.
    pub kernel_time: Duration,
    /// Time blocked on a disk. The kernel counts it only with `kernel.task_delayacct`.
    pub disk_time: Duration,
    /// Time in a run queue.
    pub core_wait_time: Duration,
}

/// Reads the machine record of the run in `directory`.
pub fn read_machine_record(directory: &Path) -> Result<MachineRecord> {
    load_json(&directory.join(MACHINE_FILE))
}

/// Reads the samples of the run in `directory`, in order of time.
pub fn read_samples(directory: &Path) -> Result<Vec<Sample>> {
    Log::read_records(&directory.join(SAMPLE_FILE))
}
