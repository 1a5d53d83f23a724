//! The inputs of a run. The launcher stores them in the output directory, where nodes and the report read them.

use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Machine;
use crate::{
    layout::MANIFEST_FILE,
    storage::{load_json, save_json},
    workload::{Baseline, ScaleName, Workload},
};

/// Everything from which a [`super::Plan`] is derived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub workload: Workload,
    pub scale_name: ScaleName,
    /// Replaces the seed of the scale table.
    pub seed: Option<u64>,
    pub machines: Vec<Machine>,
    pub machine_index: usize,
    /// The Unix time at which a run on several machines starts. `None` for a run on one machine.
    pub start_at: Option<u64>,
    /// `None` for a run on Tercet.
    pub baseline: Option<Baseline>,
}

impl Manifest {
    /// Reads the manifest of the run in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        load_json(&directory.join(MANIFEST_FILE))
    }

    /// Writes the manifest into `directory`.
    pub fn save(&self, directory: &Path) -> Result<()> {
        save_json(&directory.join(MANIFEST_FILE), self)
    }
}
