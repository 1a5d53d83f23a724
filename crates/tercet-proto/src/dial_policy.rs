//! The addresses that a node may dial. Peers choose them, through the certificates that they send.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use ipnet::IpNet;

use crate::RacyLazy;

const DENIED_BY_DEFAULT: [&str; 3] = [
    // Unspecified, link-local, multicast and broadcast addresses.
    "0.0.0.0/8 169.254.0.0/16 224.0.0.0/4 255.255.255.255/32 ::/128 fe80::/10 ff00::/8",
    // The metadata services of Alibaba Cloud, Azure and Oracle Cloud. Other clouds use link-local addresses.
    "100.100.100.200/32 168.63.129.16/32 192.0.0.192/32",
    // The metadata services of AWS, Google Cloud, Oracle Cloud, Akamai and Scaleway.
    "fd00:ec2::/64 fd20:ce::254/128 fd00:c1::a9fe:a9fe/128 fd00:a9fe:a9fe::1/128 fd00:42::42/128",
];

/// Applies [`Config::allowed_networks`](crate::Config::allowed_networks) to `address`.
pub(crate) fn is_allowed(allowed_networks: &[IpNet], address: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    let is_ip_allowed = match allowed_networks {
        [] => !is_denied_by_default(ip),
        networks => networks.iter().any(|network| network.contains(&ip)),
    };
    is_ip_allowed && address.port() != 0
}

fn is_denied_by_default(ip: IpAddr) -> bool {
    static NETWORKS: RacyLazy<Vec<IpNet>> = RacyLazy::new(|| {
        DENIED_BY_DEFAULT.join(" ").split(' ').map(|text| text.parse().expect("the networks are valid")).collect()
    });
    match ip {
        // A NAT64 gateway forwards these addresses to the IPv4 address in their last 32 bits (RFC 6052).
        IpAddr::V6(ip) if ip.segments().starts_with(&[0x64, 0xff9b, 0, 0, 0, 0]) => {
            is_denied_by_default(Ipv4Addr::from_bits(ip.to_bits() as u32).into())
        }
        _ => NETWORKS.iter().any(|network| network.contains(&ip)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_ip_allowed(allowed_networks: &[IpNet], ip: &str) -> bool {
        is_allowed(allowed_networks, SocketAddr::new(ip.parse().unwrap(), 80))
    }

    #[test]
    fn deny_special_and_metadata_addresses_by_default() {
        for ip in [
            "169.254.1.1",
            "224.0.0.1",
            "0.0.0.0",
            "255.255.255.255",
            "100.100.100.200",
            "168.63.129.16",
            "192.0.0.192",
        ] {
            for prefix in ["", "::ffff:", "64:ff9b::"] {
                assert!(!is_ip_allowed(&[], &format!("{prefix}{ip}")), "{prefix}{ip}");
            }
        }
        for ip in ["::", "fe80::1", "ff02::1", "fd00:ec2::254", "fd00:ec2::23", "fd20:ce::254", "fd00:c1::a9fe:a9fe"] {
            assert!(!is_ip_allowed(&[], ip), "{ip}");
        }
    }

    #[test]
    fn allow_private_and_loopback_addresses_by_default() {
        for ip in ["127.0.0.1", "::1", "10.1.2.3", "100.100.100.201", "fd12::1", "64:ff9b::192.0.2.1"] {
            assert!(is_ip_allowed(&[], ip), "{ip}");
        }
    }

    #[test]
    fn allow_only_the_configured_networks() {
        let networks = ["192.0.2.0/24".parse().unwrap()];
        assert!(is_ip_allowed(&networks, "192.0.2.7") && !is_ip_allowed(&networks, "127.0.0.1"));
    }
}
