//! The traffic of each link, beside its rate.

use serde::{Deserialize, Serialize};

use super::{Context, Location, data::BreakdownData, time_shares::ProcessGroup};
use crate::{
    launch::MachineSample,
    plan::{LinkOwner, Plan},
    report::number::Number,
    workload::Link,
};

/// A link whose bytes are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkId {
    Emulated(LinkOwner),
    /// The network interface of the machine with this index.
    Interface(usize),
}

/// The traffic of one link, headers included.
#[derive(Debug, Serialize)]
pub struct LinkRow {
    pub group: String,
    pub owner: String,
    /// The rate of each direction, if the workload states it.
    pub rate_mbit_per_s: Number,
    pub sent_mbit_per_s: f64,
    pub received_mbit_per_s: f64,
}

impl BreakdownData {
    pub fn add_link_samples(&mut self, plan: &Plan, samples: &[MachineSample]) {
        for sample in samples {
            let emulated = sample.link_bytes.iter().map(|&(owner, bytes)| (LinkId::Emulated(owner), bytes));
            let interface = sample.interface_bytes.map(|bytes| (LinkId::Interface(plan.machine_index), bytes));
            for (link, bytes) in emulated.chain(interface) {
                self.link_timelines.entry(link).or_default().push_sample(sample.time, bytes);
            }
        }
    }
}

impl Context<'_> {
    pub fn create_link_rows(&self) -> Vec<LinkRow> {
        let (plan, machine_groups) = (self.plan, ProcessGroup::classify_machines(self.plan));
        let describe_link = |link| -> (String, String, Option<&Link>) {
            match link {
                LinkId::Emulated(LinkOwner::Node(node)) => (
                    ProcessGroup::from_node(plan, node).format_name(plan),
                    Location::Node(node).format_name(plan),
                    plan.get_link(node),
                ),
                LinkId::Emulated(LinkOwner::Rack(rack)) => {
                    ("rack uplinks".to_owned(), format!("rack {rack}"), Some(&plan.racks[rack].uplink))
                }
                LinkId::Interface(machine) => {
                    let nodes = (0..plan.get_node_count()).filter(|&node| plan.get_machine(node) == machine);
                    let spec = nodes.filter_map(|node| plan.get_link(node)).find(|spec| spec.external);
                    let group =
                        ProcessGroup::format_machine_name(machine_groups.get(&machine).copied().flatten(), plan);
                    (group, Location::Machine(machine).format_name(plan), spec)
                }
            }
        };
        let rows = self.data.link_timelines.iter().map(|(&link, timeline)| {
            let (group, owner, spec) = describe_link(link);
            let [sent_mbit_per_s, received_mbit_per_s] =
                timeline.measure_increase(&self.period).map(|bytes| bytes as f64 * 8e-6 / self.get_period_s());
            let rate_mbit_per_s = Number(spec.map(|spec| spec.mbit_per_s));
            LinkRow { group, owner, rate_mbit_per_s, sent_mbit_per_s, received_mbit_per_s }
        });
        rows.collect()
    }
}
