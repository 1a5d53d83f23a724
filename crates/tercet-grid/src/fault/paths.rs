//! The network faults of a plan, and the packets to which each applies.

use std::{collections::HashSet, net::IpAddr};

use crate::plan::{NodeIndex, Plan, PlannedFault};

/// The packets to which a fault applies.
#[derive(Clone)]
pub(super) struct Paths {
    pub targets: HashSet<IpAddr>,
    pub peers: HashSet<IpAddr>,
    pub one_way: bool,
}

impl Paths {
    pub fn new(plan: &Plan, fault: &PlannedFault) -> Self {
        let collect_ips =
            |nodes: &[NodeIndex]| nodes.iter().map(|&node| plan.get_address(node, fault.start).ip()).collect();
        Self { targets: collect_ips(&fault.targets), peers: collect_ips(&fault.peers), one_way: fault.spec.one_way }
    }

    pub fn carry_packet(&self, source: IpAddr, destination: IpAddr) -> bool {
        let connects = |target, peer| self.targets.contains(&target) && self.peers.contains(&peer);
        connects(source, destination) || (!self.one_way && connects(destination, source))
    }
}

/// Returns the network faults that the driver injects, with their indexes.
pub(super) fn list_network_faults(plan: &Plan) -> impl Iterator<Item = (usize, &PlannedFault)> {
    plan.faults.iter().enumerate().filter(|(_, fault)| fault.spec.kind.needs_namespace() && !fault.spec.external)
}
