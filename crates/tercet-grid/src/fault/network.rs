//! Network faults on real packets. A node is identified by its own loopback address.

use std::sync::Arc;

use anyhow::Result;

use super::{
    LinkCounters, Shaper,
    firewall::FaultTable,
    forwarder::Forwarder,
    paths::{Paths, list_network_faults},
};
use crate::{plan::Plan, socket_table::destroy_connections, workload::FaultKind};

/// Injects the network faults of a plan, by their index in `Plan::faults`.
pub struct NetworkFaults {
    plan: Arc<Plan>,
    shaper: Shaper,
    forwarder: Arc<Forwarder>,
}

impl NetworkFaults {
    /// Installs what must exist from the start, and has the kernel validate every later rule, so that a fault
    /// which cannot be injected is an error now. The process must have called [`super::enter_namespace`].
    pub fn install(plan: &Arc<Plan>) -> Result<Self> {
        let network =
            Self { plan: Arc::clone(plan), shaper: Shaper::install(plan)?, forwarder: Forwarder::start(plan)? };
        list_network_faults(plan).try_for_each(|(index, _)| network.get_table(index).prepare_rules())?;
        Ok(network)
    }

    /// Starts a fault, or repeats one that has `every_s`. Returns the number of connections or flows that it ended.
    pub fn start_fault(&self, index: usize) -> Result<u64> {
        let table = self.get_table(index);
        match table.spec.kind {
            FaultKind::ResetConnections => destroy_connections(|local, remote| table.paths.carry_packet(local, remote)),
            FaultKind::DropIdleFlows => table.block_idle_flows(),
            FaultKind::Delay | FaultKind::Lossy => {
                self.forwarder.add_impairment(index, table.paths.clone(), table.spec);
                table.add_rules().map(|()| 0)
            }
            _ => table.add_rules().map(|()| 0),
        }
    }

    /// Ends a fault, and returns the number of packets to which it applied.
    pub fn end_fault(&self, index: usize) -> Result<u64> {
        let table = self.get_table(index);
        if matches!(table.spec.kind, FaultKind::ResetConnections | FaultKind::DropIdleFlows) {
            return Ok(0);
        }
        if table.spec.kind == FaultKind::PowerLoss {
            // The kernel would otherwise deliver the killed processes' unsent data and FIN once packets pass again.
            destroy_connections(|local, _| table.paths.targets.contains(&local))?;
        }
        let packet_count = table.remove_rules()?;
        self.forwarder.remove_impairment(index);
        Ok(packet_count)
    }

    #[allow(dead_code)]
    pub fn get_link_reader(&self) -> Shaper {
        self.shaper.clone()
    }

    /// Returns the totals over both directions of all links.
    pub fn read_link_counters(&self) -> Result<LinkCounters> {
        let mut totals = LinkCounters { late_packets: self.forwarder.get_late_packet_count(), ..Default::default() };
        for counters in self.shaper.read_link_usage()?.iter().flat_map(|usage| [usage.sent, usage.received]) {
            totals.sent_bytes += counters.sent_bytes;
            totals.sent_packets += counters.sent_packets;
            totals.dropped_packets += counters.dropped_packets;
        }
        Ok(totals)
    }

    fn get_table(&self, index: usize) -> FaultTable<'_> {
        let fault = &self.plan.faults[index];
        FaultTable { name: format!("fault_{index}"), spec: &fault.spec, paths: Paths::new(&self.plan, fault) }
    }
}
