//! Gives nodes their links and racks.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{NodeIndex, Plan};
use crate::workload::{Link, Target, count_share};

/// Nodes whose traffic with all other nodes shares one uplink.
#[derive(Clone, Debug)]
pub struct PlannedRack {
    pub uplink: Link,
    pub nodes: Vec<NodeIndex>,
}

/// The node or the rack that a link connects to the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkOwner {
    Node(NodeIndex),
    /// An index into `Plan::racks`.
    Rack(usize),
}

/// A link that the driver emulates. It belongs to the initial addresses of `nodes`, even after `swap_addresses`.
pub struct EmulatedLink<'a> {
    pub owner: LinkOwner,
    pub spec: &'a Link,
    pub nodes: Vec<NodeIndex>,
}

impl Plan {
    /// Returns the link that `node` has to itself or, if it is `external`, shares with the nodes of its machine.
    pub fn get_link(&self, node: NodeIndex) -> Option<&Link> {
        self.nodes[node as usize].link.map(|index| &self.workload.links[usize::from(index)])
    }

    /// Returns the index in `racks` of the rack of `node`.
    pub fn get_rack(&self, node: NodeIndex) -> Option<usize> {
        self.nodes[node as usize].rack.map(usize::from)
    }

    /// Returns the groups that contain `node`, the outermost first: its rack and, on a fleet, its machine.
    pub fn list_location_components(&self, node: NodeIndex) -> impl Iterator<Item = String> {
        let machine = self.is_fleet().then(|| format!("machine{}", self.get_machine(node)));
        self.get_rack(node).map(|rack| format!("rack{rack}")).into_iter().chain(machine)
    }

    /// Returns the links of nodes and racks that are not `external`.
    pub fn list_emulated_links(&self) -> Vec<EmulatedLink<'_>> {
        let node_links = (0..self.get_node_count()).filter_map(|node| {
            Some(EmulatedLink { owner: LinkOwner::Node(node), spec: self.get_link(node)?, nodes: vec![node] })
        });
        let uplinks = self.racks.iter().enumerate().map(|(index, rack)| EmulatedLink {
            owner: LinkOwner::Rack(index),
            spec: &rack.uplink,
            nodes: rack.nodes.clone(),
        });
        node_links.chain(uplinks).filter(|link| !link.spec.external).collect()
    }

    /// A node gets the link of the last table without `group_size` that draws it, and a rack of the last with one.
    pub(super) fn add_links(&mut self) -> Result<()> {
        let mut rack_tables = BTreeMap::new();
        for (index, spec) in self.workload.links.clone().into_iter().enumerate() {
            let index = u8::try_from(index).context("a workload can have at most 256 [[link]] tables")?;
            for node in self.draw_linked_nodes(&spec, index)? {
                match spec.group_size {
                    Some(_) => _ = rack_tables.insert(node, usize::from(index)),
                    None => self.nodes[node as usize].link = Some(index),
                }
            }
        }
        for (index, spec) in self.workload.links.iter().enumerate() {
            let Some(group_size) = spec.group_size else { continue };
            let nodes = rack_tables.iter().filter(|&(_, &table)| table == index).map(|(&node, _)| node);
            let nodes = nodes.sorted_by_key(|&node| self.get_machine(node)).collect_vec();
            for rack_nodes in nodes.chunks(group_size as usize) {
                let rack = u16::try_from(self.racks.len()).context("a run can have at most 65536 racks")?;
                rack_nodes.iter().for_each(|&node| self.nodes[node as usize].rack = Some(rack));
                self.racks.push(PlannedRack { uplink: spec.clone(), nodes: rack_nodes.to_vec() });
            }
        }
        Ok(())
    }

    fn draw_linked_nodes(&self, spec: &Link, table_index: u8) -> Result<Vec<NodeIndex>> {
        let mut nodes = self.list_nodes(&spec.target, Default::default());
        ensure!(!nodes.is_empty(), "a [[link]] has the `target` {:?}, which has no node at this scale", spec.target);
        if spec.target == Target::Workers {
            let residents = self.stampedes.iter().flat_map(|stampede| &stampede.residents);
            nodes.extend(residents.filter(|&&node| !self.is_base_node(node)).unique());
        }
        if spec.share < 1.0 {
            nodes = self.shuffle_nodes(nodes.into_iter(), "link targets", table_index.into());
            nodes.truncate(count_share(spec.share, nodes.len()));
        }
        Ok(nodes)
    }
}
