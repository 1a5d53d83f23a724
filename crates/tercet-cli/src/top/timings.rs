//! The view of where the time goes, with a row for each peer and each kind of operation.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;
use tercet::{NodeId, Operation, TimingPhase, TimingTotals, Timings};

use super::columns::{Column, format_millis, format_name, format_table};
use super::sample::Sample;

#[derive(Serialize)]
pub struct TimingTable<'a> {
    timings: Vec<Row<'a>>,
}

/// The operations that have ended since the previous sample, or all of them in the first.
#[derive(Serialize)]
struct Row<'a> {
    /// Absent in the rows for all peers, which include those whose sessions have ended.
    peer: Option<NodeId>,
    name: &'a str,
    operation: &'static str,
    count: u64,
    mean: Timings,
}

impl<'a> TimingTable<'a> {
    /// Adds up what the nodes of `samples` have measured with each peer. Each sample has the node's previous one.
    pub fn new(samples: impl Iterator<Item = (&'a Sample, Option<&'a Sample>)>) -> Self {
        let mut peers = BTreeMap::<Option<NodeId>, (&str, TimingTotals)>::new();
        let mut add_totals = |peer, name: &'a str, totals: TimingTotals, earlier: Option<TimingTotals>| {
            // A lower count shows a new session or a restart.
            let precedes = |earlier: &TimingTotals| {
                Operation::ALL.iter().all(|&operation| earlier.get(operation).count <= totals.get(operation).count)
            };
            let entry = peers.entry(peer).or_default();
            *entry = (entry.0.max(name), entry.1 + (totals - earlier.filter(precedes).unwrap_or_default()));
        };
        for (sample, previous) in samples {
            let earlier = previous.map(|previous| previous.statistics.counters.timings);
            add_totals(None, "", sample.statistics.counters.timings, earlier);
            for (peer, earlier) in sample.match_sessions(previous) {
                add_totals(Some(peer.node_id), &peer.name, peer.timings, earlier.map(|earlier| earlier.timings));
            }
        }
        let mut timings = Vec::new();
        for (peer, (name, totals)) in peers {
            timings.extend(Operation::ALL.iter().filter_map(|&operation| {
                let sum = totals.get(operation);
                Some(Row { peer, name, operation: operation.name(), count: sum.count, mean: sum.compute_mean()? })
            }));
        }
        timings.sort_by_key(|row| (row.peer.is_some(), Reverse(row.mean.total())));
        Self { timings }
    }

    pub fn format_lines(&self) -> Vec<String> {
        format_table(&Row::COLUMNS, &self.timings)
    }
}

impl Row<'_> {
    const COLUMNS: [Column<Self>; 14] = [
        ("<PEER", |row| row.peer.map_or("all".to_owned(), |peer| format!("{peer:.8}"))),
        ("<NAME", |row| row.peer.map_or("-".to_owned(), |peer| format_name(row.name, peer))),
        ("<OPERATION", |row| row.operation.to_owned()),
        ("COUNT", |row| row.count.to_string()),
        ("MEAN_MS", |row| format_millis(row.mean.total().as_micros() as u64)),
        ("HANDSHAKE", |row| row.format_phase(TimingPhase::Handshake)),
        ("FENCE", |row| row.format_phase(TimingPhase::Fence)),
        ("ADMISSION", |row| row.format_phase(TimingPhase::Admission)),
        ("NETWORK", |row| row.format_phase(TimingPhase::Network)),
        ("QUEUE", |row| row.format_phase(TimingPhase::Queue)),
        ("HANDLER", |row| row.format_phase(TimingPhase::Handler)),
        ("SOURCE", |row| row.format_phase(TimingPhase::Source)),
        ("READER", |row| row.format_phase(TimingPhase::Reader)),
        ("UNKNOWN", |row| row.format_phase(TimingPhase::Unknown)),
    ];

    fn format_phase(&self, phase: TimingPhase) -> String {
        format_millis(self.mean.get(phase).as_micros() as u64)
    }
}

#[cfg(test)]
mod tests {
    use tercet::{Health, PeerStatistics, Statistics};
    use tokio::time::Instant;

    use super::*;

    /// The node has made `call_count` calls to one peer, which have spent `queue_us` in its queue.
    fn create_sample(call_count: u64, queue_us: u64) -> Sample {
        let mut peer = PeerStatistics::new(NodeId::from_bytes([1; 32]), "127.0.0.1:1".parse().unwrap());
        let totals = serde_json::json!({"calls": {"count": call_count, "timings": {"queue_us": queue_us}}});
        peer.timings = serde_json::from_value(totals).unwrap();
        let (name, statistics) = (String::new(), Statistics::default());
        Sample { time: Instant::now(), name, health: Health::Serving, statistics, peers: vec![peer] }
    }

    #[test]
    fn average_the_latest_interval_over_all_observers() {
        let samples = [(10, 1000), (12, 7000), (50, 50_000), (1, 6000)].map(|(count, sum)| create_sample(count, sum));
        // The second observer has a new session.
        let pairs = [(&samples[1], Some(&samples[0])), (&samples[3], Some(&samples[2]))];
        let lines = TimingTable::new(pairs.into_iter()).format_lines();
        let cells: Vec<_> = lines[1].split_whitespace().skip(2).collect();
        assert_eq!(cells, ["call", "3", "4.00", "-", "-", "-", "-", "4.00", "-", "-", "-", "-"]);
    }
}
