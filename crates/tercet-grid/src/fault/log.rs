//! The record of what happened to which nodes, and when.

use std::{path::Path, time::Duration};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{layout::FAULT_FILE, plan::NodeIndex, storage::Log, workload::FaultKind};

/// A period of run time during which `nodes` were dead, paused or behind a faulty network.
///
/// Each machine logs every planned fault with its targets on all machines, and the unplanned ones of its own nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    pub cause: Cause,
    pub kind: FaultKind,
    pub nodes: Vec<NodeIndex>,
    pub start: Duration,
    pub end: Duration,
}

/// Why a fault occurred.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cause {
    /// The entry of `Plan::faults` with this index.
    Fault(usize),
    /// A worker's `crash` or `pause` behavior.
    Behavior,
    /// The launcher of the machine ended during the run and was started again.
    MachineRestart,
    /// A process ended by itself, or did not end when told to. The text says how.
    UnexpectedExit(String),
}

/// Reads the fault log of the run in `directory`.
pub fn read_fault_log(directory: &Path) -> Result<Vec<FaultRecord>> {
    Log::read_records(&directory.join(FAULT_FILE))
}
