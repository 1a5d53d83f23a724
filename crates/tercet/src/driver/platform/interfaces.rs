//! Chooses the addresses that a node advertises when it listens on all interfaces.

use std::io;
use std::net::IpAddr;

/// Every certificate carries its host's addresses, so a node with many interfaces advertises only the best few.
const MAX_INTERFACE_ADDRESSES: usize = 4;
/// The prefixes with which container and virtual machine managers name their interfaces.
const VIRTUAL_INTERFACE_PREFIXES: [&str; 12] =
    ["br-", "cali", "cilium", "cni", "docker", "flannel", "kube", "lxc", "lxd", "nodelocal", "podman", "virbr"];

/// How likely other machines are to reach an interface, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    DefaultRoute,
    Ordinary,
    Bridge,
    /// Other machines typically have the same address, so it is advertised only if there is no better one.
    Virtual,
    Loopback,
}

/// Returns the addresses at which a listener on `bound_ip` is most likely to be reachable, best first.
pub(crate) fn list_interface_ips(bound_ip: IpAddr) -> io::Result<Vec<IpAddr>> {
    if !bound_ip.is_unspecified() {
        return Ok(vec![bound_ip]);
    }
    let read_table = |name| std::fs::read_to_string(format!("/proc/thread-self/net/{name}")).unwrap_or_default();
    let (ipv4_routes, ipv6_routes) = (read_table("route"), read_table("ipv6_route"));
    let routed_names = list_default_route_interfaces(&ipv4_routes, &ipv6_routes);
    let candidates = if_addrs::get_if_addrs()?
        .into_iter()
        .filter(|interface| !interface.is_link_local() && (interface.ip().is_ipv4() || bound_ip.is_ipv6()))
        .map(|interface| {
            (rank_interface(&interface.name, interface.ip(), &routed_names), interface.is_oper_up(), interface.ip())
        });
    Ok(select_ips(candidates.collect()))
}

/// Parses Linux's routing tables. Other systems have no such files, and rank interfaces by name.
fn list_default_route_interfaces<'a>(ipv4_routes: &'a str, ipv6_routes: &'a str) -> Vec<&'a str> {
    let find_name = |line: &'a str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [name, _, _, _, _, _, _, "00000000", _, _, _] | [_, "00", _, _, _, _, _, _, _, name] => Some(name),
        _ => None,
    };
    // The IPv6 table lists its unreachable route under the loopback interface.
    ipv4_routes.lines().chain(ipv6_routes.lines()).filter_map(find_name).filter(|&name| name != "lo").collect()
}

fn rank_interface(name: &str, ip: IpAddr, routed_names: &[&str]) -> Rank {
    match name {
        _ if ip.is_loopback() => Rank::Loopback,
        _ if routed_names.contains(&name) => Rank::DefaultRoute,
        _ if VIRTUAL_INTERFACE_PREFIXES.iter().any(|prefix| name.starts_with(prefix)) => Rank::Virtual,
        _ if name.starts_with("br") => Rank::Bridge,
        _ => Rank::Ordinary,
    }
}

/// Each candidate has its rank, whether its link is up, and its address.
fn select_ips(mut candidates: Vec<(Rank, bool, IpAddr)>) -> Vec<IpAddr> {
    candidates.sort_by_key(|&(rank, is_up, ip)| (rank, !is_up, ip.is_ipv6()));
    let worst_rank = candidates.first().map_or(Rank::Bridge, |&(rank, ..)| rank.max(Rank::Bridge));
    candidates.retain(|&(rank, ..)| rank <= worst_rank);
    candidates.into_iter().map(|(.., ip)| ip).take(MAX_INTERFACE_ADDRESSES).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Interface `index` has the address 10.0.0.`index`. Returns the indexes of the selected interfaces.
    fn select_interfaces(names: &[&str], routed_names: &[&str]) -> Vec<usize> {
        let ips: Vec<_> = (0..names.len() as u8).map(|index| IpAddr::from([10, 0, 0, index])).collect();
        let candidates = names.iter().zip(&ips).map(|(name, &ip)| (rank_interface(name, ip, routed_names), true, ip));
        select_ips(candidates.collect()).iter().filter_map(|ip| ips.binary_search(ip).ok()).collect()
    }

    #[test]
    fn container_bridges_do_not_displace_reachable_addresses() {
        let names = ["docker0", "br-1f", "br-2e", "virbr0", "wg0", "eth0"];
        assert_eq!(select_interfaces(&names, &["eth0"]), [5, 4]);
        assert_eq!(select_interfaces(&names, &[]), [4, 5]);
        assert_eq!(select_interfaces(&names[..2], &[]), [0, 1]);
        assert_eq!(select_interfaces(&["br0", "br1", "br2", "br3", "eth0"], &[]), [4, 0, 1, 2]);
    }

    #[test]
    fn find_the_interfaces_of_default_routes() {
        let ipv4_routes = "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT\n\
            eth0 00000000 0100000A 0003 0 0 0 00000000 0 0 0\n\
            docker0 000011AC 00000000 0001 0 0 0 0000FFFF 0 0 0";
        let ipv6_routes = "0 00 0 00 fe80 400 1 0 3 eth1\nfd00 40 0 00 0 100 1 0 1 eth2\n0 00 0 00 0 f 1 0 200 lo";
        assert_eq!(list_default_route_interfaces(ipv4_routes, ipv6_routes), ["eth0", "eth1"]);
    }
}
