//! Addresses at which a node can be dialled.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use crate::text::{ParseError, serde_as_text};
use crate::wire::{Malformed, Wire};

/// The most addresses in a URI or certificate, and the most that one handshake tries.
pub(crate) const MAX_ADDRESSES: usize = 8;
/// The encoded addresses of a node must leave room for a certificate in one datagram.
pub(crate) const MAX_ADDRESS_BYTES: usize = 300;

/// An IP address or a host name, with a port: `192.0.2.1:7400`, `[::1]:7400` or `shard.example:7400`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, derive_more::Display, derive_more::From)]
pub enum Address {
    /// An IP address and port.
    #[from]
    Ip(SocketAddr),
    /// A host name, which is resolved for each new session.
    #[display("{host}:{port}")]
    Name {
        /// The DNS name.
        host: String,
        /// The UDP and TCP port.
        port: u16,
    },
}

impl Address {
    pub(crate) fn port(&self) -> u16 {
        match self {
            Self::Ip(address) => address.port(),
            Self::Name { port, .. } => *port,
        }
    }
}

impl FromStr for Address {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let text = text.trim();
        if let Ok(address) = text.parse() {
            return Ok(Self::Ip(address));
        }
        text.rsplit_once(':').and_then(|(host, port)| parse_name(host, port.parse().ok()?)).ok_or_else(|| {
            ParseError::new("address", format!("expected HOST:PORT, found {:?}", crate::redact_secrets(text)))
        })
    }
}

serde_as_text!(Address, ToString::to_string);

impl Wire<'_> for Address {
    fn encode(&self, output: &mut Vec<u8>) {
        let (tag, host, port): (u8, &[u8], u16) = match self {
            Self::Name { host, port } => (0, host.as_bytes(), *port),
            Self::Ip(SocketAddr::V4(address)) => (4, &address.ip().octets(), address.port()),
            Self::Ip(SocketAddr::V6(address)) => (6, &address.ip().octets(), address.port()),
        };
        tag.encode(output);
        host.encode(output);
        port.encode(output);
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let (tag, host, port) = (u8::decode(input)?, <&[u8]>::decode(input)?, u16::decode(input)?);
        let ip: IpAddr = match tag {
            0 => return str::from_utf8(host).ok().and_then(|host| parse_name(host, port)).ok_or(Malformed),
            4 => <[u8; 4]>::decode_exact(host)?.into(),
            6 => <[u8; 16]>::decode_exact(host)?.into(),
            _ => return Err(Malformed),
        };
        Ok(Self::Ip(SocketAddr::new(ip, port)))
    }
}

pub(crate) fn is_within_limits(addresses: &Vec<Address>) -> bool {
    addresses.len() <= MAX_ADDRESSES && addresses.encode_to_vec().len() <= MAX_ADDRESS_BYTES
}

/// Returns the addresses at which third nodes should try a peer, the best one first.
///
/// An unspecified address stands for `source_ip`. A peer that advertises nothing does not listen.
///
/// If `is_dialed`, the peer has answered at `observed`. Otherwise its first message came from there, and behind NAT that
/// address may accept packets from no other node.
pub(crate) fn rank_addresses(
    mut advertised: Vec<Address>,
    source_ip: IpAddr,
    observed: Option<SocketAddr>,
    is_dialed: bool,
) -> Vec<Address> {
    for address in &mut advertised {
        if let Address::Ip(address) = address
            && address.ip().is_unspecified()
        {
            address.set_ip(source_ip);
        }
    }
    if let Some(observed) = observed.filter(|_| !advertised.is_empty()) {
        match advertised.iter().position(|address| *address == Address::Ip(observed)) {
            Some(index) => advertised[..=index].rotate_right(1),
            None if is_dialed && !observed.ip().is_loopback() => advertised.insert(0, observed.into()),
            None => advertised.push(observed.into()),
        }
    }
    // One address is always within the limits.
    while advertised.len() > 1 && !is_within_limits(&advertised) {
        advertised.pop();
    }
    advertised.shrink_to_fit();
    advertised
}

/// Converts an IPv4-mapped IPv6 address, as a dual-stack socket reports it, to IPv4.
pub(crate) fn canonicalize(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

fn parse_name(host: &str, port: u16) -> Option<Address> {
    let is_valid = (1..=253).contains(&host.len())
        && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    is_valid.then(|| Address::Name { host: host.to_owned(), port })
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIALED: bool = true;
    const SOURCE: bool = false;

    fn rank_text(advertised: &str, is_dialed: bool, observed: &str) -> String {
        let advertised = advertised.split_whitespace().map(|address| address.parse().unwrap()).collect();
        let observed: SocketAddr = observed.parse().unwrap();
        let ranked = rank_addresses(advertised, observed.ip(), Some(observed), is_dialed);
        ranked.iter().map(Address::to_string).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn rank_the_address_that_answered_first() {
        assert_eq!(rank_text("a:1 b:1 192.0.2.1:1", DIALED, "192.0.2.1:1"), "192.0.2.1:1 a:1 b:1");
        assert_eq!(rank_text("a:1 0.0.0.0:1", SOURCE, "192.0.2.1:1"), "192.0.2.1:1 a:1");
        assert_eq!(rank_text("172.17.0.2:1", DIALED, "192.0.2.1:9"), "192.0.2.1:9 172.17.0.2:1");
    }

    #[test]
    fn rank_an_address_that_may_work_only_for_this_node_last() {
        assert_eq!(rank_text("a:1", DIALED, "127.0.0.1:9"), "a:1 127.0.0.1:9");
        assert_eq!(rank_text("a:1", SOURCE, "192.0.2.1:9"), "a:1 192.0.2.1:9");
        assert_eq!(rank_text("", SOURCE, "192.0.2.1:9"), "");
    }

    #[test]
    fn keep_ranked_addresses_within_the_limits() {
        let ranked = rank_text("a:1 a:2 a:3 a:4 a:5 a:6 a:7 a:8", DIALED, "192.0.2.1:9");
        assert_eq!(ranked, "192.0.2.1:9 a:1 a:2 a:3 a:4 a:5 a:6 a:7");
    }
}
