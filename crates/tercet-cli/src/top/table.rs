//! The view of one node, with a row for each session.

use std::cmp::Reverse;

use serde::Serialize;
use tercet::{Health, PeerStatistics, Statistics};

use super::classes::ClassRow;
use super::columns::{
    Column, format_millis, format_name, format_percent, format_quantity, format_rate, format_table, format_words,
};
use super::sample::Sample;
use super::{Columns, SortKey};

#[derive(Serialize)]
pub struct Table<'a> {
    name: &'a str,
    health: &'a Health,
    statistics: &'a Statistics,
    /// Rates are `None` in the first sample.
    calls_per_s: Option<u64>,
    handoffs_per_s: Option<u64>,
    bytes_received_per_s: Option<u64>,
    bytes_sent_per_s: Option<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    classes: Vec<ClassRow<'a>>,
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
        let mut peers = Vec::from_iter(sample.match_sessions(previous).into_iter().map(|(peer, earlier)| {
            let (received, sent) = earlier.map_or((0, 0), |earlier| (earlier.bytes_received, earlier.bytes_sent));
            Row {
                peer,
                bytes_received_per_s: sample.compute_rate(previous, peer.bytes_received, received),
                bytes_sent_per_s: sample.compute_rate(previous, peer.bytes_sent, sent),
            }
        }));
        peers.sort_by_key(|row| (Reverse((row.get_value(sort_key), row.get_value(SortKey::Total))), row.peer.node_id));
        Self {
            name: &sample.name,
            health: &sample.health,
            statistics: &sample.statistics,
            calls_per_s: sample.compute_counter_rate(previous, |counters| counters.calls_handled),
            handoffs_per_s: sample.compute_counter_rate(previous, |counters| counters.certificates_accepted),
            bytes_received_per_s: sample.compute_counter_rate(previous, |counters| counters.bytes_received),
            bytes_sent_per_s: sample.compute_counter_rate(previous, |counters| counters.bytes_sent),
            classes: ClassRow::list_rows(sample, previous),
            peers,
        }
    }

    pub fn format_lines(&self, columns: Columns) -> Vec<String> {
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
            format!(
                "Restarts: {} references restoring; as a host: {} restored, {} refused",
                self.statistics.restoring_reference_count, counters.tokens_accepted, counters.tokens_refused,
            ),
            format!(
                "Link:     {} bytes/s in, {} out; {}B and {}B in flight; {} transfers and {} connections queued",
                format_rate(self.bytes_received_per_s),
                format_rate(self.bytes_sent_per_s),
                format_quantity(self.statistics.incoming_transfer_bytes as u64),
                format_quantity(self.statistics.outgoing_transfer_bytes as u64),
                self.statistics.queued_transfer_count,
                self.statistics.queued_connection_count,
            ),
            String::new(),
        ];
        let columns = if columns == Columns::Features { &Row::FEATURE_COLUMNS[..] } else { &Row::COLUMNS };
        header
            .into_iter()
            .chain(ClassRow::format_lines(&self.classes))
            .chain(format_table(columns, &self.peers))
            .collect()
    }
}

impl Row<'_> {
    const COLUMNS: [Column<Self>; 19] = [
        ("<PEER", |row| format!("{:.8}", row.peer.node_id)),
        ("<NAME", |row| format_name(&row.peer.name, row.peer.node_id)),
        ("<STATE", |row| row.get_state().to_owned()),
        ("RTT_MS", |row| format_millis(row.peer.round_trip_us)),
        ("CALL_MS", |row| format_millis(row.peer.outgoing_latency_us)),
        ("WAIT_MS", |row| format_millis(row.peer.oldest_call_us)),
        ("SERVE_MS", |row| format_millis(row.peer.incoming_latency_us)),
        ("LOSS%", |row| format_percent(row.peer.loss_per_mille)),
        ("<PATH", |row| row.get_path().to_owned()),
        ("HOLDS", |row| row.peer.hosted_reference_count.to_string()),
        ("HOSTS", |row| row.peer.held_reference_count.to_string()),
        ("CALLS", |row| row.peer.incoming_call_count.to_string()),
        ("STREAMS", |row| row.peer.stream_count.to_string()),
        ("BUFFER", |row| format_quantity(row.peer.buffered_bytes as u64)),
        ("IN/s", |row| format_rate(row.bytes_received_per_s)),
        ("OUT/s", |row| format_rate(row.bytes_sent_per_s)),
        ("TOTAL", |row| format_quantity(row.get_value(SortKey::Total))),
        ("<RELEASE", |row| format_words(&[&row.peer.release])),
        ("<ADDRESS", |row| row.peer.address.to_string()),
    ];

    const FEATURE_COLUMNS: [Column<Self>; 4] = [
        Self::COLUMNS[0],
        Self::COLUMNS[1],
        ("<RELEASE", |row| format_words(&[&row.peer.release])),
        ("<FEATURES", |row| format_words(&row.peer.features)),
    ];

    fn get_value(&self, key: SortKey) -> u64 {
        match key {
            SortKey::Latency if self.peer.is_suspect => u64::MAX,
            SortKey::Latency => self.peer.rank_by_latency().1,
            SortKey::Loss => self.peer.loss_per_mille,
            SortKey::Rate => self.bytes_received_per_s.unwrap_or(0).saturating_add(self.bytes_sent_per_s.unwrap_or(0)),
            SortKey::Total => self.peer.bytes_received.saturating_add(self.peer.bytes_sent),
            SortKey::References => self.peer.hosted_reference_count as u64,
            SortKey::Calls => self.peer.incoming_call_count as u64,
            SortKey::Buffered => self.peer.buffered_bytes as u64,
        }
    }

    fn get_state(&self) -> &'static str {
        match self.peer {
            PeerStatistics { is_suspect: true, .. } => "suspect",
            PeerStatistics { has_queued_connection: true, .. } => "no-slot",
            PeerStatistics { has_queued_transfer: true, .. } => "queued",
            PeerStatistics { is_draining: true, .. } => "draining",
            _ => "ok",
        }
    }

    fn get_path(&self) -> &'static str {
        match (self.peer.uses_datagrams, self.peer.has_connection) {
            (true, true) => "udp+tcp",
            (true, false) => "udp",
            (false, true) => "tcp",
            (false, false) => "none",
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tercet::NodeId;
    use tokio::time::Instant;

    use super::*;

    /// Each session is a byte of its node ID and its received bytes.
    fn create_sample(time: Instant, sessions: &[(u8, u64)]) -> Sample {
        let peers = sessions.iter().map(|&(id, bytes_received)| {
            let mut peer = PeerStatistics::new(NodeId::from_bytes([id; 32]), "127.0.0.1:1".parse().unwrap());
            peer.bytes_received = bytes_received;
            peer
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
    fn show_the_rates_of_each_traffic_class() {
        let mut first = create_sample(Instant::now(), &[]);
        assert!(!Table::new(&first, None, SortKey::Rate).format_lines(Columns::Features).concat().contains("CLASS"));
        let mut second = create_sample(first.time + Duration::from_secs(2), &[]);
        for (sample, factor) in [(&mut first, 1), (&mut second, 3)] {
            let class = sample.statistics.classes.entry("batch".into()).or_default();
            (class.calls_handled, class.handler_us, class.queue_us) = (100 * factor, 250_000 * factor, 50_000 * factor);
            (class.transfer_bytes_received, class.transfer_bytes_sent) = (7 * factor, 9 * factor);
        }
        let lines = Table::new(&second, Some(&first), SortKey::Rate).format_lines(Columns::Features);
        let cells = lines.iter().find(|line| line.starts_with("batch")).unwrap().split_whitespace();
        assert_eq!(Vec::from_iter(cells), ["batch", "0", "100", "25.0", "0", "0.50", "7", "9", "0"]);
    }

    #[test]
    fn compute_rates_for_each_session_and_sort_by_them() {
        let first = create_sample(Instant::now(), &[(1, 9000), (1, 100), (2, 50)]);
        let second = create_sample(first.time + Duration::from_secs(2), &[(1, 9020), (1, 700), (3, 80)]);
        let table = Table::new(&second, Some(&first), SortKey::Rate);
        let rates: Vec<_> = table.peers.iter().map(|row| (row.peer.bytes_received, row.bytes_received_per_s)).collect();
        assert_eq!(rates, [(700, Some(300)), (80, Some(40)), (9020, Some(10))]);
    }
}
