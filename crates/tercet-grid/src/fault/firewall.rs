//! The nftables rules of network faults. Each fault has its own table, so overlapping faults do not interfere.
//!
//! Packets are dropped at the input hook. At the output hook the sender would get `EPERM`, and the loss would not be silent.

use std::{collections::HashSet, net::IpAddr};

use anyhow::{Context, Result};
use serde_json::Value;

use super::{forwarder::FORWARDER_MARK, namespace::run_program, paths::Paths};
use crate::workload::{Fault, FaultKind};

const OUTBOUND: &str = "ip saddr @targets ip daddr @peers";
const INBOUND: &str = "ip saddr @peers ip daddr @targets";
/// A flow is the protocol, the target's address and port, and the peer's.
const FLOW_SET: &str =
    "type inet_proto . ipv4_addr . inet_service . ipv4_addr . inet_service; size 4000000; flags dynamic, timeout;";
const OUTBOUND_FLOW: &str = "meta l4proto . ip saddr . th sport . ip daddr . th dport";
const INBOUND_FLOW: &str = "meta l4proto . ip daddr . th dport . ip saddr . th sport";

/// The table of one fault.
pub(super) struct FaultTable<'a> {
    pub name: String,
    pub spec: &'a Fault,
    pub paths: Paths,
}

impl FaultTable<'_> {
    /// Starts to track flows if the fault needs their history, and otherwise validates its rules.
    pub fn prepare_rules(&self) -> Result<()> {
        match self.spec.kind {
            FaultKind::ResetConnections => Ok(()),
            FaultKind::DropIdleFlows => self.add_rules(),
            _ => run_nft(&["--check", "--file", "-"], &self.format_table()).map(drop),
        }
    }

    pub fn add_rules(&self) -> Result<()> {
        run_nft(&["--file", "-"], &self.format_table()).map(drop)
    }

    /// Removes the table, and returns the number of packets that matched its rules.
    pub fn remove_rules(&self) -> Result<u64> {
        let packet_count = self.read_object("counter", "matched")?["packets"].as_u64();
        run_nft(&["delete", "table", "ip", &self.name], "")?;
        packet_count.context("`nft` listed a counter without a packet count")
    }

    /// Blocks the flows that have been silent for `idle_s`, and returns their number.
    pub fn block_idle_flows(&self) -> Result<u64> {
        let known_flows = self.read_flows("known")?;
        let idle_flows: Vec<_> = known_flows.difference(&self.read_flows("recent")?).cloned().collect();
        if !idle_flows.is_empty() {
            run_nft(
                &["--file", "-"],
                &format!("add element ip {} blocked {{ {} }}\n", self.name, idle_flows.join(", ")),
            )?;
        }
        Ok(idle_flows.len() as u64)
    }

    fn format_table(&self) -> String {
        let format_ips = |ips: &HashSet<IpAddr>| ips.iter().map(IpAddr::to_string).collect::<Vec<_>>().join(", ");
        let directions: &[&str] = if self.paths.one_way { &[OUTBOUND] } else { &[OUTBOUND, INBOUND] };
        let chain = match (self.spec.kind, self.spec.idle_s) {
            (FaultKind::DropIdleFlows, Some(idle_s)) => format_flow_tracking(idle_s),
            (FaultKind::PowerLoss, _) => {
                format_chain("filter hook input", &["ip saddr @targets", "ip daddr @targets"], "drop")
            }
            (FaultKind::Cut, _) => format_chain("filter hook input", directions, "drop"),
            _ => format_chain("route hook output", directions, &format!("meta mark set {FORWARDER_MARK} accept")),
        };
        format!(
            "table ip {} {{
                set targets {{ type ipv4_addr; elements = {{ {} }}; }}
                set peers {{ type ipv4_addr; elements = {{ {} }}; }}
                counter matched {{ }}
                {chain}
            }}\n",
            self.name,
            format_ips(&self.paths.targets),
            format_ips(&self.paths.peers),
        )
    }

    /// Returns the elements of a flow set, in the syntax of `nft`.
    fn read_flows(&self, set_name: &str) -> Result<HashSet<String>> {
        let set = self.read_object("set", set_name)?;
        let flows = set["elem"].as_array().into_iter().flatten().map(|element| {
            // An element that expires is wrapped in an object that holds its remaining time.
            let fields = element.pointer("/elem/val").unwrap_or(element)["concat"].as_array()?;
            Some(fields.iter().map(|field| field.to_string().replace('"', "")).collect::<Vec<_>>().join(" . "))
        });
        flows.collect::<Option<_>>().context("`nft` listed a set element that is not a flow")
    }

    fn read_object(&self, object_type: &str, object_name: &str) -> Result<Value> {
        let output = run_nft(&["--json", "--numeric", "list", object_type, "ip", &self.name, object_name], "")?;
        let mut listing: Value = serde_json::from_slice(&output)?;
        let object = listing.pointer_mut(&format!("/nftables/1/{object_type}")).map(Value::take);
        object.with_context(|| format!("`nft` did not list the {object_type} {object_name}"))
    }
}

fn format_chain(hook: &str, conditions: &[&str], action: &str) -> String {
    let rules: String =
        conditions.iter().map(|condition| format!("{condition} counter name matched {action}\n")).collect();
    format!("chain rules {{ type {hook} priority 0;\n{rules} }}")
}

/// Acts as a stateful firewall in front of each target. A TCP flow that it has forgotten stays blocked in both
/// directions. A UDP flow stays blocked until the target sends on it again.
fn format_flow_tracking(idle_s: f64) -> String {
    let idle_ms = (idle_s * 1e3) as u64;
    format!(
        "set known {{ {FLOW_SET} }}
        set recent {{ {FLOW_SET} timeout {idle_ms}ms; }}
        set blocked {{ {FLOW_SET} }}
        chain rules {{
            type filter hook input priority 0;
            meta l4proto != {{ tcp, udp }} accept
            {OUTBOUND} meta l4proto udp delete @blocked {{ {OUTBOUND_FLOW} }}
            {OUTBOUND_FLOW} @blocked drop
            {INBOUND_FLOW} @blocked drop
            {OUTBOUND} add @known {{ {OUTBOUND_FLOW} }} update @recent {{ {OUTBOUND_FLOW} }}
            {INBOUND} add @known {{ {INBOUND_FLOW} }} update @recent {{ {INBOUND_FLOW} }}
        }}"
    )
}

fn run_nft(arguments: &[&str], input: &str) -> Result<Vec<u8>> {
    run_program("nft", "nftables", arguments, input)
}
