//! The effect of `--plain-sockets`, `--grpc` or `--harness-only` on a workload.

use anyhow::{Result, ensure};

use super::{FaultKind, LimitKind, Workload, get_limit_kind};

impl Workload {
    /// Reduces the workload to what a baseline can measure: its base traffic, stampedes and latency limits.
    pub fn adapt_to_baseline(&mut self, system: &str) -> Result<()> {
        let has_only_delays = self.faults.iter().all(|fault| matches!(fault.kind, FaultKind::Delay | FaultKind::Lossy));
        ensure!(
            has_only_delays && self.recipients.is_empty() && self.regift.is_none(),
            "a run on {system} supports no [regift], no [[recipients]], and no [[fault]] other than \"delay\" and \"lossy\""
        );
        if !self.probes.is_empty() {
            eprintln!("warning: on {system}, the nodes of [[probe]] tables stay idle");
        }
        self.pass.retain(|name, _| get_limit_kind(name) == Some(LimitKind::Latency) && name != "beside_bulk_call_p99");
        self.name += &format!(" on {system}");
        Ok(())
    }
}
