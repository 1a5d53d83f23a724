//! The kernel's counts of packets and connections that it has discarded, which explain calls that get no answer.

use std::{collections::BTreeMap, fs, iter};

use anyhow::{Context, Result};
use itertools::Itertools;

/// The names are those of `nstat`.
const COUNTERS: [(&str, &str); 7] = [
    ("IpReasmFails", "datagrams whose IP fragments were not reassembled"),
    ("IpOutDiscards", "outgoing packets that were discarded"),
    ("UdpRcvbufErrors", "datagrams that exceeded a receive buffer"),
    ("UdpSndbufErrors", "datagrams that exceeded a send queue"),
    ("UdpMemErrors", "datagrams that exceeded net.ipv4.udp_mem"),
    ("TcpExtListenDrops", "connections that a listener dropped"),
    ("TcpExtTCPMemoryPressures", "times that TCP reached net.ipv4.tcp_mem"),
];

/// Counts of this network namespace, by description.
pub(super) struct KernelErrors(BTreeMap<String, u64>);

impl KernelErrors {
    pub fn read() -> Result<Self> {
        let read_file = |path| fs::read_to_string(path).with_context(|| format!("cannot read {path}"));
        Ok(Self::parse(&(read_file("/proc/net/snmp")? + &read_file("/proc/net/netstat")?)))
    }

    /// Each protocol has a line of names and a line of values.
    fn parse(text: &str) -> Self {
        let mut counts = BTreeMap::new();
        for (names, values) in text.lines().tuples() {
            let protocol = names.split(':').next().unwrap_or_default();
            for (name, value) in iter::zip(names.split(' '), values.split(' ')) {
                let counter = COUNTERS.iter().find(|(listed, _)| listed.strip_prefix(protocol) == Some(name));
                counts.extend(counter.map(|(name, meaning)| format!("{meaning} ({name})")).zip(value.parse().ok()));
            }
        }
        Self(counts)
    }

    /// Returns the counts that have grown since `earlier`, and by how much.
    pub fn subtract_counts(mut self, earlier: &Self) -> BTreeMap<String, u64> {
        self.0.retain(|name, count| {
            *count = count.saturating_sub(earlier.0.get(name).copied().unwrap_or(0));
            *count > 0
        });
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_listed_counters_that_have_grown_remain() {
        let parse = |failures, received| {
            KernelErrors::parse(&format!(
                "Ip: InReceives ReasmFails\nIp: {received} {failures}\nUdp: RcvbufErrors\nUdp: 7\n\
                 UdpLite: RcvbufErrors\nUdpLite: {received}\n"
            ))
        };
        let expected = [("datagrams whose IP fragments were not reassembled (IpReasmFails)".to_owned(), 3)];
        assert_eq!(parse(5, 900).subtract_counts(&parse(2, 100)), expected.into());
    }
}
