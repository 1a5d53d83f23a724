//! The stored form of a summary.
//!
//! The encoding is positional. An enum in a summary may gain variants at its end; any other change needs a new
//! `FORMAT_VERSION`, and a decoder for the previous one.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    histogram::Latency,
    stampede::{StampedeJob, StampedeTransfer},
    summary::Summary,
};
use crate::{
    plan::{NodeIndex, Plan},
    workload::{Baseline, Scale, Workload},
};

const FORMAT_VERSION: u32 = 4;
/// The format of 0.3, which has no breakdown.
const OLDEST_FORMAT_VERSION: u32 = 3;

/// Identifies the run and the machine of a summary file.
#[derive(Serialize, Deserialize)]
struct Header {
    format_version: u32,
    seed: u64,
    start_at: Option<u64>,
    machine_index: usize,
    /// The workload, its scale and the baseline, as JSON.
    settings: String,
}

impl Header {
    fn new(plan: &Plan) -> Self {
        let settings = serde_json::json!([plan.workload, plan.scale, plan.baseline]).to_string();
        let Plan { seed, start_at, machine_index, .. } = *plan;
        Self { format_version: FORMAT_VERSION, seed, start_at, machine_index, settings }
    }

    /// Compares parsed settings, because the text of an earlier release lacks the keys that were added since.
    fn belongs_to(&self, plan: &Plan) -> bool {
        let settings = serde_json::from_str::<(Workload, Scale, Option<Baseline>)>(&self.settings);
        settings.is_ok_and(|settings| settings == (plan.workload.clone(), plan.scale.clone(), plan.baseline))
            && (self.seed, self.start_at) == (plan.seed, plan.start_at)
            && self.machine_index < plan.machines.len()
    }
}

impl Summary {
    /// Writes the summary of this machine of `plan` to `path`.
    pub fn save(&self, path: &Path, plan: &Plan) -> Result<()> {
        let bytes = postcard::to_vec(&(Header::new(plan), self))?;
        fs::write(path, bytes).with_context(|| format!("cannot write {path:?}"))
    }

    /// Reads the summary of a machine of `plan`, and returns it with the machine's index.
    pub fn load(path: &Path, plan: &Plan) -> Result<(usize, Self)> {
        let read_file = || {
            let bytes = fs::read(path)?;
            let (version, _) = postcard::take_from_bytes::<u32>(&bytes)?;
            ensure!(
                (OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version),
                "it has format version {version}, not {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}; use the tercet-grid \
                 that wrote it, or remove its directory to score the run's logs again"
            );
            let (header, body) = postcard::take_from_bytes::<Header>(&bytes)?;
            ensure!(header.belongs_to(plan), "it belongs to another run, workload or baseline");
            let summary = if version == 3 { decode_version_3(body)? } else { postcard::from_bytes(body)? };
            Ok((header.machine_index, summary))
        };
        read_file().with_context(|| format!("cannot read {path:?}"))
    }
}

fn decode_version_3(bytes: &[u8]) -> Result<Summary> {
    type Jobs = BTreeMap<(usize, NodeIndex), (Option<Latency>, Vec<Latency>, bool)>;
    let mut summary = Summary::default();
    let jobs: Jobs;
    (
        summary.process_count,
        summary.histograms,
        summary.counters,
        summary.usage,
        summary.stampede_growth_bytes,
        jobs,
        summary.recovery_jobs,
        summary.objects,
        summary.probes,
        summary.violations,
        summary.void_reasons,
    ) = postcard::from_bytes(bytes)?;
    for (key, (first_result, latencies, is_affected)) in jobs {
        let transfers =
            latencies.into_iter().map(|latency| StampedeTransfer { latency, ..Default::default() }).collect();
        summary.stampede_jobs.insert(key, StampedeJob { first_result, transfers, is_affected, ..Default::default() });
    }
    Ok(summary)
}
