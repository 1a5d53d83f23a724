//! The view of many nodes, with a row for each monitored node and each host that one of them calls.
//!
//! A slow node sees all of its peers as slow, so a row has the lower median of what the node's observers measure.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;
use tercet::{Address, Health, NodeId, PeerStatistics, Statistics};

use super::columns::{
    Column, format_millis, format_name, format_percent, format_quantity, format_rate, format_table, format_words,
};
use super::sample::{Sample, Source};
use super::{Columns, SortKey};

#[derive(Serialize)]
pub struct Fleet<'a> {
    nodes: Vec<Row<'a>>,
}

#[derive(Serialize)]
struct Row<'a> {
    node_id: NodeId,
    name: &'a str,
    address: Option<&'a Address>,
    /// Why a monitored node did not answer.
    error: Option<&'a str>,
    /// These two and the rates are present for a monitored node that has answered.
    health: Option<&'a Health>,
    statistics: Option<&'a Statistics>,
    calls_per_s: Option<u64>,
    bytes_received_per_s: Option<u64>,
    bytes_sent_per_s: Option<u64>,
    incoming_latency_us: u64,
    /// The rest is what other nodes measure.
    round_trip_us: u64,
    outgoing_latency_us: u64,
    oldest_call_us: u64,
    loss_per_mille: u64,
    observer_count: usize,
    suspecting_count: usize,
    /// Empty if only nodes of release 0.3.0 observe it.
    release: &'a str,
    features: &'a [String],
}

/// The readings that concern one node.
#[derive(Default)]
struct Readings<'a> {
    source: Option<&'a Source<'a>>,
    /// The sessions that monitored nodes have with it.
    observations: Vec<&'a PeerStatistics>,
    /// The session that this command has with it.
    probe: Option<&'a PeerStatistics>,
}

impl<'a> Fleet<'a> {
    /// `own_id` and `own_peers` describe this command's node.
    pub fn new(
        sources: &'a [Source<'a>],
        (own_id, own_peers): (NodeId, &'a [PeerStatistics]),
        sort_key: SortKey,
    ) -> Self {
        let mut readings = BTreeMap::<_, Readings>::new();
        for source in sources {
            // Of several targets of one node, one that has answered counts.
            let selected = &mut readings.entry(source.target.get_host().0).or_default().source;
            *selected = selected.filter(|selected| selected.error.is_none()).or(Some(source));
        }
        let samples = Vec::from_iter(readings.values().filter_map(Readings::get_sample));
        for peer in samples.iter().flat_map(|sample| &sample.peers) {
            readings.entry(peer.node_id).or_default().observations.push(peer);
        }
        for peer in own_peers {
            readings.entry(peer.node_id).or_default().probe = Some(peer);
        }
        let is_host = |peer: &&PeerStatistics| peer.held_reference_count > 0 || peer.outgoing_latency_us > 0;
        readings.retain(|_, readings| readings.source.is_some() || readings.observations.iter().any(is_host));
        let mut nodes =
            Vec::from_iter(readings.iter().map(|(&node_id, readings)| readings.create_row(node_id, own_id)));
        nodes.sort_by_key(|row| Reverse((row.error.is_some(), row.get_value(sort_key))));
        Self { nodes }
    }

    pub fn format_lines(&self, columns: Columns) -> Vec<String> {
        format_table(if columns == Columns::Features { &Row::FEATURE_COLUMNS } else { &Row::COLUMNS }, &self.nodes)
    }
}

impl<'a> Readings<'a> {
    fn get_sample(&self) -> Option<&'a Sample> {
        self.source.filter(|source| source.error.is_none())?.latest.as_ref()
    }

    fn create_row(&self, node_id: NodeId, own_id: NodeId) -> Row<'a> {
        let (sample, previous) = (self.get_sample(), self.source.and_then(|source| source.previous.as_ref()));
        // This command's calls are not the application's, so only its measurements of the network count.
        let callers = || self.observations.iter().copied();
        let observers = || callers().chain(self.probe);
        let sessions = sample.iter().flat_map(|sample| &sample.peers).filter(|peer| peer.node_id != own_id);
        let own_name = self.source.and_then(|source| source.latest.as_ref()).map(|sample| &sample.name);
        let listed_address = self.source.and_then(|source| source.target.get_host().1.first());
        let compute_rate = |get_total| sample?.compute_counter_rate(previous, get_total);
        let compute_median = |values: Vec<u64>| find_median(values.into_iter().filter(|&value| value > 0).collect());
        // The estimate of an idle session is old, but that of this command is always fresh.
        let probe_us = self.probe.map_or(0, |peer| peer.round_trip_us);
        // An observer's session can be with an earlier process of the node, but this command's has just been used.
        let negotiated = self.probe.into_iter().chain(callers()).find(|peer| !peer.release.is_empty());
        Row {
            node_id,
            name: own_name.or(observers().map(|peer| &peer.name).find(|name| !name.is_empty())).map_or("", |name| name),
            address: listed_address.or(observers().next().map(|peer| &peer.address)),
            error: self.source.and_then(|source| source.error.as_deref()),
            health: sample.map(|sample| &sample.health),
            statistics: sample.map(|sample| &sample.statistics),
            calls_per_s: compute_rate(|counters| counters.calls_handled),
            bytes_received_per_s: compute_rate(|counters| counters.bytes_received),
            bytes_sent_per_s: compute_rate(|counters| counters.bytes_sent),
            incoming_latency_us: compute_median(sessions.map(|peer| peer.incoming_latency_us).collect()),
            round_trip_us: compute_median(callers().map(|peer| peer.round_trip_us).collect()).max(probe_us),
            outgoing_latency_us: compute_median(callers().map(|peer| peer.outgoing_latency_us).collect()),
            oldest_call_us: compute_median(callers().map(|peer| peer.oldest_call_us).collect()),
            // A short session has too few datagrams to show a loss, so a median would be zero.
            loss_per_mille: observers().map(|peer| peer.loss_per_mille.min(1000)).sum::<u64>()
                / observers().count().max(1) as u64,
            observer_count: observers().count(),
            suspecting_count: observers().filter(|peer| peer.is_suspect).count(),
            release: negotiated.map_or("", |peer| &peer.release),
            features: negotiated.map_or(&[], |peer| &peer.features),
        }
    }
}

/// Returns the lower median, or 0 if there are no values.
fn find_median(mut values: Vec<u64>) -> u64 {
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

impl Row<'_> {
    const COLUMNS: [Column<Self>; 17] = [
        ("<NODE", |row| format!("{:.8}", row.node_id)),
        ("<NAME", |row| format_name(row.name, row.node_id)),
        ("<STATE", |row| row.get_state().to_owned()),
        ("RTT_MS", |row| format_millis(row.round_trip_us)),
        ("CALL_MS", |row| format_millis(row.outgoing_latency_us)),
        ("WAIT_MS", |row| format_millis(row.oldest_call_us)),
        ("SERVE_MS", |row| format_millis(row.incoming_latency_us)),
        ("LOSS%", |row| format_percent(row.loss_per_mille)),
        ("SUSPECT", |row| format!("{}/{}", row.suspecting_count, row.observer_count)),
        ("QUEUED", |row| format_rate(row.statistics.map(|statistics| statistics.queued_transfer_count as u64))),
        ("RESTORING", |row| format_rate(row.statistics.map(|statistics| statistics.restoring_reference_count as u64))),
        ("CALLS/s", |row| format_rate(row.calls_per_s)),
        ("BUFFER", |row| row.statistics.map_or("-".into(), |_| format_quantity(row.get_value(SortKey::Buffered)))),
        ("IN/s", |row| format_rate(row.bytes_received_per_s)),
        ("OUT/s", |row| format_rate(row.bytes_sent_per_s)),
        ("<RELEASE", |row| format_words(&[row.release])),
        ("<ADDRESS", Self::format_address),
    ];

    const FEATURE_COLUMNS: [Column<Self>; 4] = [
        Self::COLUMNS[0],
        Self::COLUMNS[1],
        ("<RELEASE", |row| format_words(&[row.release])),
        ("<FEATURES", |row| format_words(row.features)),
    ];

    fn is_suspect(&self) -> bool {
        2 * self.suspecting_count > self.observer_count
    }

    fn get_value(&self, key: SortKey) -> u64 {
        let latency_us = self.round_trip_us.max(self.outgoing_latency_us).max(self.incoming_latency_us);
        match (key, self.statistics) {
            (SortKey::Latency, _) if self.is_suspect() => u64::MAX,
            (SortKey::Latency, _) => latency_us.max(self.oldest_call_us),
            (SortKey::Loss, _) => self.loss_per_mille,
            (SortKey::Rate, _) => {
                self.bytes_received_per_s.unwrap_or(0).saturating_add(self.bytes_sent_per_s.unwrap_or(0))
            }
            (SortKey::Total, Some(Statistics { counters, .. })) => {
                counters.bytes_received.saturating_add(counters.bytes_sent)
            }
            (SortKey::References, Some(statistics)) => statistics.hosted_reference_count as u64,
            (SortKey::Calls, Some(statistics)) => statistics.incoming_call_count as u64,
            (SortKey::Buffered, Some(statistics)) => statistics.buffered_bytes as u64,
            (_, None) => 0,
        }
    }

    fn get_state(&self) -> &'static str {
        match self.health {
            _ if self.error.is_some() => "failed",
            _ if self.is_suspect() => "suspect",
            None | Some(Health::Serving) => "ok",
            Some(Health::Overloaded { .. }) => "overloaded",
            Some(Health::ShuttingDown) => "draining",
            Some(_) => "unavailable",
        }
    }

    fn format_address(&self) -> String {
        let address = self.address.map_or("-".to_owned(), Address::to_string);
        self.error.map_or(address.clone(), |error| format!("{address}: {}", error.escape_debug()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_round_trip(observations_us: &[u64], probe_us: u64) -> u64 {
        let node_id = NodeId::from_bytes([1; 32]);
        let create_peer = |&round_trip_us| {
            let mut peer = PeerStatistics::new(node_id, "127.0.0.1:1".parse().unwrap());
            peer.round_trip_us = round_trip_us;
            peer
        };
        let (peers, probe) = (Vec::from_iter(observations_us.iter().map(create_peer)), create_peer(&probe_us));
        let readings = Readings { source: None, observations: peers.iter().collect(), probe: Some(&probe) };
        readings.create_row(node_id, NodeId::from_bytes([2; 32])).round_trip_us
    }

    #[test]
    fn ignore_one_slow_observer_and_prefer_a_fresh_delay_to_old_estimates() {
        assert_eq!(compute_round_trip(&[200_000, 300], 100), 300);
        assert_eq!(compute_round_trip(&[300, 400], 200_000), 200_000);
    }
}
