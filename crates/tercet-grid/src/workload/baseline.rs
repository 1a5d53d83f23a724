//! The effect of `--plain-sockets`, `--grpc` or `--harness-only` on a workload.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{FaultKind, LimitKind, Workload, get_limit_kind};

/// A system to compare Tercet with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Baseline {
    PlainSockets,
    /// `pool_size` is the most connections that a worker keeps open.
    Grpc {
        pool_size: usize,
    },
    HarnessOnly,
}

impl Baseline {
    fn name(self) -> &'static str {
        match self {
            Self::PlainSockets => "plain sockets",
            Self::Grpc { .. } => "gRPC",
            Self::HarnessOnly => "the harness alone",
        }
    }
}

impl Workload {
    /// Reduces the workload to what a baseline can measure: its base traffic, stampedes and latency limits.
    pub fn adapt_to_baseline(&mut self, baseline: Baseline) -> Result<()> {
        let system = baseline.name();
        let has_only_delays = self.faults.iter().all(|fault| matches!(fault.kind, FaultKind::Delay | FaultKind::Lossy));
        ensure!(
            has_only_delays,
            "a run on {system} supports no [[fault]] other than \"delay\" and \"lossy\"; use `--set fault=[]`"
        );
        if self.regift.take().is_some() {
            eprintln!("warning: on {system}, [regift] is left out");
        }
        if !std::mem::take(&mut self.recipients).is_empty() {
            eprintln!("warning: on {system}, [[recipients]] tables are left out, so every worker behaves");
        }
        if self.jobs.persistent_object_share > 0.0 || self.artifacts.resumable {
            eprintln!("warning: on {system}, no object is persistent and no artifact is resumable");
            (self.jobs.persistent_object_share, self.artifacts.resumable) = (0.0, false);
        }
        if !self.probes.is_empty() {
            eprintln!("warning: on {system}, the nodes of [[probe]] tables stay idle");
        }
        self.pass.retain(|name, _| get_limit_kind(name) == Some(LimitKind::Latency) && name != "beside_bulk_call_p99");
        self.name += &format!(" on {system}");
        Ok(())
    }
}
