//! The routing policy that lets packets between loopback addresses pass through other devices.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr},
    time::Duration,
};

use anyhow::{Context, Result};
use ipnet::Ipv4Net;

use super::namespace::run_ip_commands;
use crate::plan::{EmulatedLink, Plan};

/// A packet passes the queues of its links, then the forwarder, and is then delivered.
pub(super) const LINK_RULE_PRIORITY: u32 = 1;
pub(super) const RETURN_RULE_PRIORITY: u32 = 2;
pub(super) const FORWARDER_RULE_PRIORITY: u32 = 3;
const DELIVERY_RULE_PRIORITY: u32 = 4;

/// Lets routing rules divert local packets. It applies to the devices that this process's namespace gets afterwards.
pub(super) fn enable_diversion() -> Result<()> {
    let device_settings = [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0"), ("forwarding", "1")];
    let settings = device_settings
        .into_iter()
        .flat_map(|(name, value)| ["all", "default"].map(|scope| (format!("conf/{scope}/{name}"), value)));
    // The kernel does not forward a packet for which it has already found a socket. All nodes share one machine's memory
    // for the reassembly of fragments, so incomplete datagrams leave it after 1 s instead of 30 s.
    for (name, value) in settings.chain([("ip_early_demux".to_owned(), "0"), ("ipfrag_time".to_owned(), "1")]) {
        let path = format!("/proc/sys/net/ipv4/{name}");
        fs::write(&path, value).with_context(|| format!("cannot write {path}"))?;
    }
    // Devices would send router solicitations through their queues. A kernel without IPv6 lacks the setting.
    _ = fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
    run_ip_commands(&format!("rule add pref {DELIVERY_RULE_PRIORITY} lookup local\nrule del pref 0\n"))
}

/// Returns the `ip` commands that apply `rule` to packets from or to `ips`. The kernel tries rules one by one, so
/// adjacent addresses share one.
pub(super) fn format_address_rules(ips: impl Iterator<Item = Ipv4Addr>, rule: &str) -> String {
    let prefixes = Ipv4Net::aggregate(&ips.map(Ipv4Net::from).collect());
    prefixes.iter().map(|prefix| format!("rule add from {prefix} {rule}\nrule add to {prefix} {rule}\n")).collect()
}

pub(super) fn list_link_ips(plan: &Plan, link: &EmulatedLink) -> impl Iterator<Item = Ipv4Addr> {
    link.nodes.iter().map(|&node| match plan.get_address(node, Duration::ZERO).ip() {
        IpAddr::V4(ip) => ip,
        IpAddr::V6(ip) => unreachable!("a run with a namespace has the IPv6 address {ip}"),
    })
}
