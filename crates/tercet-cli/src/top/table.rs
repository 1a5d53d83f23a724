//! Rates, order and text of the table of peers.

use std::cmp::Reverse;
use std::collections::HashMap;

use serde::Serialize;
use tercet::{Health, PeerStatistics, Statistics};
use tokio::time::Instant;

/// One reading of a node.
pub struct Sample {
    pub time: Instant,
    pub name: String,
    pub health: Health,
    pub statistics: Statistics,
    pub peers: Vec<PeerStatistics>,
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum SortKey {
    #[default]
    Rate,
    Total,
    References,
    Calls,
    Buffered,
}

#[derive(Serialize)]
pub struct Table<'a> {
    name: &'a str,
    health: &'a Health,
    statistics: &'a Statistics,
    /// Rates are `None` in the first sample.
    calls_per_s: Option<u64>,
    handoffs_per_s: Option<u64>,
    peers: Vec<Row<'a>>,
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    peer: &'a PeerStatistics,
    bytes_received_per_s: Option<u64>,
    bytes_sent_per_s: Option<u64>,
}

impl<'a> Table<'a> {
    pub fn new(sample: &'a Sample, previous: Option<&Sample>, sort_key: SortKey) -> Self {
        let compute_rate = |total: u64, earlier_total: Option<u64>| {
            let seconds = (sample.time - previous?.time).as_secs_f64();
            Some((total.saturating_sub(earlier_total.unwrap_or(0)) as f64 / seconds).round() as u64)
        };

        // A peer can have several sessions. They are matched in the order in which the node lists them.
        let mut earlier_sessions = HashMap::<_, Vec<_>>::new();
        for peer in previous.iter().flat_map(|previous| &previous.peers).rev() {
            earlier_sessions.entry(peer.node_id).or_default().push(peer);
        }
        let mut peers = Vec::from_iter(sample.peers.iter().map(|peer| {
            let earlier = earlier_sessions.get_mut(&peer.node_id).and_then(Vec::pop);
            Row {
                peer,
                bytes_received_per_s: compute_rate(peer.bytes_received, earlier.map(|peer| peer.bytes_received)),
                bytes_sent_per_s: compute_rate(peer.bytes_sent, earlier.map(|peer| peer.bytes_sent)),
            }
        }));
        peers.sort_by_key(|row| (Reverse((row.get_value(sort_key), row.get_value(SortKey::Total))), row.peer.node_id));

        let (counters, earlier) = (&sample.statistics.counters, previous.map(|sample| &sample.statistics.counters));
        Self {
            name: &sample.name,
            health: &sample.health,
            statistics: &sample.statistics,
            calls_per_s: compute_rate(counters.calls_handled, earlier.map(|counters| counters.calls_handled)),
            handoffs_per_s: compute_rate(
                counters.certificates_accepted,
                earlier.map(|counters| counters.certificates_accepted),
            ),
            peers,
        }
    }

    pub fn format_lines(&self) -> Vec<String> {
        let Statistics { session_count, connection_count, object_count, counters, .. } = self.statistics;
        let header = [
            format!("Node:     {}", format!("{} ({})", self.name, self.health).escape_debug()),
            format!(
                "Tables:   {session_count} sessions, {connection_count} connections, {object_count} objects, {}B buffered",
                format_quantity(self.statistics.buffered_bytes as u64),
            ),
            format!(
                "Calls:    {}/s, {} handled; outgoing: {} not executed, {} unknown",
                format_rate(self.calls_per_s),
                counters.calls_handled,
                counters.calls_not_executed,
                counters.calls_unknown,
            ),
            format!(
                "Handoffs: {}/s, {} accepted, {} refused, {} issued",
                format_rate(self.handoffs_per_s),
                counters.certificates_accepted,
                counters.certificates_refused,
                counters.certificates_issued,
            ),
            String::new(),
            format_cells(COLUMNS.map(|(title, _)| title.to_owned())),
        ];
        header.into_iter().chain(self.peers.iter().map(Row::format_line)).collect()
    }
}

/// Titles and widths. All but the last fit in 80 columns.
const COLUMNS: [(&str, usize); 12] = [
    ("PEER", 8),
    ("PATH", 7),
    ("RTT_MS", 6),
    ("HOLDS", 5),
    ("HOSTS", 5),
    ("CALLS", 5),
    ("STREAMS", 7),
    ("BUFFER", 6),
    ("IN/s", 6),
    ("OUT/s", 6),
    ("TOTAL", 6),
    ("ADDRESS", 0),
];

impl Row<'_> {
    fn get_value(&self, key: SortKey) -> u64 {
        match key {
            SortKey::Rate => self.bytes_received_per_s.unwrap_or(0).saturating_add(self.bytes_sent_per_s.unwrap_or(0)),
            SortKey::Total => self.peer.bytes_received.saturating_add(self.peer.bytes_sent),
            SortKey::References => self.peer.hosted_reference_count as u64,
            SortKey::Calls => self.peer.incoming_call_count as u64,
            SortKey::Buffered => self.peer.buffered_bytes as u64,
        }
    }

    fn format_line(&self) -> String {
        let peer = self.peer;
        let path = match (peer.uses_datagrams, peer.has_connection) {
            (true, true) => "udp+tcp",
            (true, false) => "udp",
            (false, true) => "tcp",
            (false, false) => "none",
        };
        format_cells([
            format!("{:.8}", peer.node_id),
            path.to_owned(),
            format!("{:.2}", peer.round_trip_us as f64 / 1e3),
            peer.hosted_reference_count.to_string(),
            peer.held_reference_count.to_string(),
            peer.incoming_call_count.to_string(),
            peer.stream_count.to_string(),
            format_quantity(peer.buffered_bytes as u64),
            format_rate(self.bytes_received_per_s),
            format_rate(self.bytes_sent_per_s),
            format_quantity(self.get_value(SortKey::Total)),
            peer.address.to_string(),
        ])
    }
}

fn format_cells(cells: [String; COLUMNS.len()]) -> String {
    let cells = cells.iter().zip(COLUMNS).map(|(cell, (title, width))| match title {
        "PEER" | "PATH" => format!("{cell:<width$}"),
        "ADDRESS" => format!(" {cell}"),
        _ => format!("{cell:>width$}"),
    });
    cells.collect::<Vec<_>>().join(" ")
}

fn format_rate(rate: Option<u64>) -> String {
    rate.map_or("-".to_owned(), format_quantity)
}

/// Formats `quantity` in at most six characters, with an SI prefix.
fn format_quantity(quantity: u64) -> String {
    if quantity < 1000 {
        return quantity.to_string();
    }
    let scaled = "kMGTPE".chars().zip(1..).map(|(prefix, exponent)| (quantity as f64 / 1e3_f64.powi(exponent), prefix));
    let (value, prefix) = scaled.into_iter().find(|(value, _)| *value < 999.95).expect("u64::MAX is 18.4E");
    format!("{value:.1}{prefix}")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;
    use tercet::NodeId;

    use super::*;

    /// Each session is a byte of its node ID and its received bytes.
    fn create_sample(time: Instant, sessions: &[(u8, u64)]) -> Sample {
        let peers = sessions.iter().map(|&(id, bytes_received)| {
            let peer = json!({
                "node_id": NodeId::from_bytes([id; 32]), "address": "127.0.0.1:1", "uses_datagrams": true,
                "has_connection": false, "round_trip_us": 0, "held_reference_count": 0, "hosted_reference_count": 0,
                "incoming_call_count": 0, "stream_count": 0, "buffered_bytes": 0, "bytes_sent": 0,
                "bytes_received": bytes_received, "is_suspect": false, "datagram_bytes": 1232,
            });
            serde_json::from_value(peer).unwrap()
        });
        Sample {
            time,
            name: "shard".into(),
            health: Health::Serving,
            statistics: Statistics::default(),
            peers: peers.collect(),
        }
    }

    #[test]
    fn compute_rates_for_each_session_and_sort_by_them() {
        let first = create_sample(Instant::now(), &[(1, 9000), (1, 100), (2, 50)]);
        let second = create_sample(first.time + Duration::from_secs(2), &[(1, 9020), (1, 700), (3, 80)]);
        let table = Table::new(&second, Some(&first), SortKey::Rate);
        let rates: Vec<_> = table.peers.iter().map(|row| (row.peer.bytes_received, row.bytes_received_per_s)).collect();
        assert_eq!(rates, [(700, Some(300)), (80, Some(40)), (9020, Some(10))]);
    }

    #[test]
    fn format_quantities_at_prefix_boundaries() {
        let formatted = [999, 1000, 999_949, 999_999, u64::MAX].map(format_quantity);
        assert_eq!(formatted, ["999", "1.0k", "999.9k", "1.0M", "18.4E"]);
    }
}
