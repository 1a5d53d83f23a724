//! The rates and queues of `[[link]]` tables, which the kernel imposes.
//!
//! Each direction of a link is a `tbf` queue on an `ifb` device of its own, so links share no lock. A packet passes a
//! series of stages: its source's link, the two racks' uplinks, and its destination's link. A stage is a `veth` pair whose
//! filters divert the packet through the right queue; the kernel then forwards it to the next stage. Forwarding detaches
//! the packet from its socket, so only a sender's own link exerts backpressure. Offloaded segments stay in one buffer.

use std::{collections::HashMap, net::Ipv4Addr, sync::Arc};

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{
    namespace::{run_ip_commands, run_program},
    routes::{LINK_RULE_PRIORITY, format_address_rules, list_link_ips},
};
use crate::{
    plan::{EmulatedLink, LinkOwner, Plan},
    workload::Link,
};

/// The routing tables that lead to each stage, and those that lead to the first with each distinct `mtu`.
const FIRST_STAGE_TABLE: usize = 100;
const FIRST_MTU_TABLE: usize = 1000;
/// Both ends of a stage have this address, so a frame that is sent without ARP is accepted.
const STAGE_OPTIONS: &str = "address 02:00:00:00:00:01 mtu 65535";
/// Routes name a gateway, which need not exist, so that the kernel keeps one neighbor entry for all destinations.
const GATEWAY: &str = "via 192.0.2.1 onlink";
/// Holds an offloaded 64 KiB with the headers of its segments. `tbf` splits a packet that exceeds its burst.
const OFFLOAD_BURST_BYTES: f64 = 80e3;
/// A burst covers the latency of the kernel's timer, and does not let a slow link exceed its rate for long.
const MIN_BURST_S: f64 = 400e-6;
const MAX_BURST_S: f64 = 10e-3;
/// The `u32` table that is indexed by the last byte of an address. Those of the racks follow it.
const ADDRESS_TABLE: usize = 1;

/// Totals of one direction of a link, or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkCounters {
    /// Includes the Ethernet, IP and transport headers of every segment.
    pub sent_bytes: u64,
    pub sent_packets: u64,
    pub dropped_packets: u64,
    /// Packets that the forwarder delivered late, because it lacked CPU time. Only the total of all links has them.
    pub late_packets: u64,
}

/// What a link has carried since the start of the launcher.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkUsage {
    pub owner: LinkOwner,
    /// The direction away from `owner`.
    pub sent: LinkCounters,
    pub received: LinkCounters,
}

#[derive(Clone, Copy)]
enum Direction {
    Sent,
    Received,
}

impl Direction {
    /// Returns the number of this direction's queue, which is also the index of its `mirred` action.
    fn get_queue_number(self, link_index: usize) -> usize {
        1 + 2 * link_index + self as usize
    }

    fn format_device(self, link_index: usize) -> String {
        format!("queue{}", self.get_queue_number(link_index))
    }
}

/// The queues of all links.
#[derive(Clone)]
pub struct Shaper {
    owners: Arc<[LinkOwner]>,
}

impl Shaper {
    /// Creates the devices, queues and routes of the links of `plan`.
    pub(super) fn install(plan: &Plan) -> Result<Self> {
        let links = plan.list_emulated_links();
        if !links.is_empty() {
            install_links(plan, &links)
                .context("a [[link]] needs the kernel's veth, ifb, sch_tbf, sch_ingress, cls_u32 and act_mirred")?;
        }
        Ok(Self { owners: links.iter().map(|link| link.owner).collect() })
    }

    /// Returns the devices that transmit what each link's owner sends and receives.
    pub fn list_queue_devices(&self) -> Vec<(LinkOwner, [String; 2])> {
        let list_devices =
            |index| [Direction::Sent, Direction::Received].map(|direction| direction.format_device(index));
        self.owners.iter().enumerate().map(|(index, &owner)| (owner, list_devices(index))).collect()
    }

    pub fn read_link_usage(&self) -> Result<Vec<LinkUsage>> {
        if self.owners.is_empty() {
            return Ok(Vec::new());
        }
        // A queue counts a dropped buffer as one packet, so drops are what its action offered less what it accepted.
        // Actions are read first, so that a packet in between does not count as dropped.
        let (actions, queues) =
            (list_tc_objects(&["actions", "list", "action", "mirred"])?, list_tc_objects(&["qdisc"])?);
        let actions = actions.iter().filter_map(|batch| batch["actions"].as_array()).flatten();
        let offers: HashMap<_, _> = actions.map(|action| (action["to_dev"].as_str(), &action["stats"])).collect();
        let queues: HashMap<_, _> = queues.iter().map(|queue| (queue["dev"].as_str(), queue)).collect();
        let get_counters = |direction: Direction, link_index| {
            let device = direction.format_device(link_index);
            let (offer, queue) = (offers.get(&Some(&*device))?, queues.get(&Some(&*device))?);
            let (sent_bytes, sent_packets) = (queue["bytes"].as_u64()?, queue["packets"].as_u64()?);
            let unsent_packets = offer["packets"].as_u64()?.saturating_sub(sent_packets);
            let dropped_packets = if queue["drops"] == 0 { 0 } else { unsent_packets };
            Some(LinkCounters { sent_bytes, sent_packets, dropped_packets, late_packets: 0 })
        };
        let get_usage = |(index, &owner)| {
            let (sent, received) = (get_counters(Direction::Sent, index)?, get_counters(Direction::Received, index)?);
            Some(LinkUsage { owner, sent, received })
        };
        self.owners
            .iter()
            .enumerate()
            .map(get_usage)
            .collect::<Option<_>>()
            .context("`tc` did not list a link's counters")
    }
}

fn list_tc_objects(command: &[&str]) -> Result<Vec<Value>> {
    let output = run_program("tc", "iproute2", &[&["-statistics", "-json"], command].concat(), "")?;
    serde_json::from_slice(&output).context("`tc` printed invalid JSON")
}

fn install_links(plan: &Plan, links: &[EmulatedLink]) -> Result<()> {
    let (mut ip_commands, mut tc_commands) = (String::new(), String::new());
    for (index, link) in links.iter().enumerate() {
        for number in [Direction::Sent, Direction::Received].map(|direction| direction.get_queue_number(index)) {
            ip_commands += &format!("link add queue{number} up type ifb\n");
            tc_commands += &format!("qdisc add dev queue{number} root {}\n", format_queue(link.spec));
        }
    }
    let (node_links, uplinks): (Vec<_>, Vec<_>) =
        links.iter().enumerate().partition(|(_, link)| matches!(link.owner, LinkOwner::Node(_)));
    let mut stages = vec![(Direction::Sent, &node_links), (Direction::Received, &node_links)];
    if !uplinks.is_empty() {
        stages.splice(1..1, [(Direction::Sent, &uplinks), (Direction::Received, &uplinks)]);
    }
    for (stage, (direction, stage_links)) in stages.into_iter().enumerate() {
        ip_commands += &format_stage_devices(stage);
        tc_commands += &format_stage_filters(plan, stage, direction, stage_links);
    }
    // Sockets take their MTU from the first rule that matches, so the smallest comes first.
    for (mtu, table) in links.iter().map(|link| link.spec.mtu).sorted().dedup().zip(FIRST_MTU_TABLE..) {
        let ips = links.iter().filter(|link| link.spec.mtu == mtu).flat_map(|link| list_link_ips(plan, link));
        ip_commands += &format!("route add default {GATEWAY} dev stage0 mtu {mtu} table {table}\n");
        ip_commands += &format_address_rules(ips, &format!("pref {LINK_RULE_PRIORITY} iif lo lookup {table}"));
    }
    run_ip_commands(&ip_commands)?;
    run_program("tc", "iproute2", &["-batch", "-"], &tc_commands).map(drop)
}

fn format_queue(spec: &Link) -> String {
    let (bytes_per_s, min_burst_bytes) = (spec.get_bytes_per_s(), 2.0 * f64::from(spec.mtu));
    let burst_bytes =
        OFFLOAD_BURST_BYTES.clamp(bytes_per_s * MIN_BURST_S, bytes_per_s * MAX_BURST_S).max(min_burst_bytes);
    // The limit includes the arriving packet.
    let limit_bytes = bytes_per_s * spec.queue_ms / 1e3 + burst_bytes.min(OFFLOAD_BURST_BYTES);
    format!("tbf rate {bytes_per_s:.0}bps burst {burst_bytes:.0} limit {}", limit_bytes as u32)
}

/// Returns the `ip` commands that create a stage, and route the previous stage's packets to it.
fn format_stage_devices(stage: usize) -> String {
    let table = FIRST_STAGE_TABLE + stage;
    let mut commands = format!(
        "link add stage{stage} {STAGE_OPTIONS} arp off up type veth peer name exit{stage} {STAGE_OPTIONS}
        link set exit{stage} up\n"
    );
    if let Some(previous) = stage.checked_sub(1) {
        commands += &format!(
            "route add default {GATEWAY} dev stage{stage} table {table}
            rule add pref {LINK_RULE_PRIORITY} iif exit{previous} lookup {table}\n"
        );
    }
    commands
}

/// Returns the `tc` commands that divert the packets of a stage through the queues of `links`.
fn format_stage_filters(plan: &Plan, stage: usize, direction: Direction, links: &[(usize, &EmulatedLink)]) -> String {
    let (own_field, own_offset, peer_field) = match direction {
        Direction::Sent => ("src", 12, "dst"),
        Direction::Received => ("dst", 16, "src"),
    };
    let filter = format!("filter add dev stage{stage} egress pref 1 protocol ip");
    let mut commands = format!(
        "qdisc add dev stage{stage} clsact
        {filter} handle {ADDRESS_TABLE:x}: u32 divisor 256
        {filter} u32 match u32 0 0 hashkey mask 0xff at {own_offset} link {ADDRESS_TABLE:x}:\n"
    );
    for &(index, link) in links {
        let format_match =
            |ip: Ipv4Addr| format!("{filter} u32 ht {ADDRESS_TABLE:x}:{:x}: match ip {own_field} {ip}", ip.octets()[3]);
        // Packets within a rack bypass its uplink.
        if let LinkOwner::Rack(rack) = link.owner {
            let table = ADDRESS_TABLE + 1 + rack;
            commands += &format!("{filter} handle {table:x}: u32 divisor 1\n");
            for ip in list_link_ips(plan, link) {
                commands += &format!(
                    "{filter} u32 ht {table:x}: match ip {peer_field} {ip} classid 1:1\n{} link {table:x}:\n",
                    format_match(ip)
                );
            }
        }
        // Filters that name one index share one action, and so its counters.
        let number = direction.get_queue_number(index);
        for ip in list_link_ips(plan, link) {
            commands +=
                &format!("{} action mirred egress redirect dev queue{number} index {number}\n", format_match(ip));
        }
    }
    commands
}
