//! Gauges of a node's slowest hosts. A scheduler has thousands of peers, and `metrics` cannot remove a series.

use std::cmp::Reverse;

use metrics::{describe_gauge, gauge};
use rustc_hash::FxHashSet;

use crate::PeerStatistics;

const REPORTED_PEER_COUNT: usize = 16;
/// Bounds the series that peers can create. Further peers share the label `_OTHER`.
const MAX_LABELS: usize = 4096;

/// The name, the description and the value of a gauge.
type Gauge = (&'static str, &'static str, fn(&PeerStatistics) -> f64);

const GAUGES: [Gauge; 8] = [
    ("tercet_peer_round_trip_seconds", "The network's round trip", |peer| peer.round_trip_us as f64 / 1e6),
    ("tercet_peer_call_latency_seconds", "The mean time until an answer", |peer| peer.outgoing_latency_us as f64 / 1e6),
    ("tercet_peer_oldest_call_seconds", "The age of the oldest unanswered call", |peer| {
        peer.oldest_call_us as f64 / 1e6
    }),
    ("tercet_peer_loss_ratio", "Losses for each datagram sent", |peer| peer.loss_per_mille as f64 / 1e3),
    ("tercet_peer_suspect", "1 if the peer is silent", |peer| peer.is_suspect.into()),
    ("tercet_peer_draining", "1 if the peer will shut down", |peer| peer.is_draining.into()),
    ("tercet_peer_queued_transfer", "1 if a transfer waits for the link", |peer| peer.has_queued_transfer.into()),
    ("tercet_peer_queued_connection", "1 if the session waits for a slot", |peer| peer.has_queued_connection.into()),
];

#[derive(Default)]
pub(super) struct PeerMetrics {
    all_labels: FxHashSet<String>,
    /// The labels of the latest recording.
    current_labels: FxHashSet<String>,
}

impl PeerMetrics {
    /// Sets the gauges of the slowest hosts among `peers`, and resets those of the previous recording to NaN.
    pub(super) fn record(&mut self, node_name: &str, mut peers: Vec<PeerStatistics>) {
        let set_gauges = |label: &str, peer: Option<&PeerStatistics>| {
            for (name, description, get_value) in GAUGES {
                describe_gauge!(name, description);
                let labels = [("node", node_name.to_owned()), ("peer", label.to_owned())];
                gauge!(name, &labels).set(peer.map_or(f64::NAN, get_value));
            }
        };
        peers.retain(|peer| peer.held_reference_count > 0 || peer.outgoing_latency_us > 0);
        peers.sort_by_key(|peer| Reverse(peer.rank_by_latency()));
        let previous_labels = std::mem::take(&mut self.current_labels);
        for peer in peers.iter().take(REPORTED_PEER_COUNT) {
            let label = self.register_label(peer);
            if self.current_labels.insert(label.clone()) {
                set_gauges(&label, Some(peer));
            }
        }
        previous_labels.difference(&self.current_labels).for_each(|label| set_gauges(label, None));
    }

    /// Some exporters, such as those for StatsD, do not escape labels.
    fn register_label(&mut self, peer: &PeerStatistics) -> String {
        let is_unsafe = |character: char| !character.is_ascii_alphanumeric() && !"-./".contains(character);
        let label = if peer.name.is_empty() { peer.node_id.to_string() } else { peer.name.replace(is_unsafe, "_") };
        if self.all_labels.len() >= MAX_LABELS && !self.all_labels.contains(&label) {
            return "_OTHER".to_owned();
        }
        self.all_labels.insert(label.clone());
        label
    }
}

#[cfg(test)]
mod tests {
    use metrics_util::debugging::{DebugValue, DebuggingRecorder};

    use super::*;
    use crate::NodeId;

    fn create_peer(name: String, latency_us: usize) -> PeerStatistics {
        let mut peer = PeerStatistics::new(NodeId::from_bytes([0; 32]), "127.0.0.1:1".parse().unwrap());
        (peer.name, peer.outgoing_latency_us) = (name, latency_us as u64);
        peer
    }

    /// Returns the labels and values of the latency gauge after one recording of each list of peers.
    fn record_latencies(recordings: impl IntoIterator<Item = Vec<PeerStatistics>>) -> Vec<(String, f64)> {
        let (recorder, mut peer_metrics) = (DebuggingRecorder::new(), PeerMetrics::default());
        let _guard = metrics::set_default_local_recorder(&recorder);
        recordings.into_iter().for_each(|peers| peer_metrics.record("node", peers));
        let series = recorder.snapshotter().snapshot().into_vec().into_iter();
        Vec::from_iter(series.filter(|(key, ..)| key.key().name() == GAUGES[1].0).map(|(key, .., value)| {
            let DebugValue::Gauge(value) = value else { panic!("{value:?} is not a gauge") };
            (key.key().labels().last().unwrap().value().to_owned(), value.0)
        }))
    }

    #[test]
    fn report_the_slowest_peers_and_reset_departed_ones() {
        let peers = (1..=100).map(|index| create_peer(format!("shard-{index}"), index)).collect();
        let series = record_latencies([vec![create_peer("a\"}\n,b:1|c".into(), 1)], peers]);
        assert!(series[0].0 == "a____b_1_c" && series[0].1.is_nan(), "{series:?}");
        assert_eq!((series.len(), &series[1]), (1 + REPORTED_PEER_COUNT, &("shard-100".to_owned(), 1e-4)));
    }

    #[test]
    fn limit_the_labels_that_peers_create() {
        let series = record_latencies((0..MAX_LABELS + 9).map(|index| vec![create_peer(index.to_string(), 1)]));
        assert_eq!((series.len(), &series[MAX_LABELS]), (MAX_LABELS + 1, &("_OTHER".to_owned(), 1e-6)));
    }
}
