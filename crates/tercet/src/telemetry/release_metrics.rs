//! The number of sessions for each release and set of features, which shows the progress of a rolling upgrade.

use metrics::{describe_gauge, gauge};
use rustc_hash::FxHashMap;

use crate::PeerStatistics;

const METRIC: &str = "tercet_sessions_by_release";
/// Bounds the series that peers can create. Further peers share the labels `_OTHER`.
const MAX_SERIES: usize = 64;

#[derive(Default)]
pub(super) struct ReleaseMetrics {
    /// By release and features. An entry stays, since `metrics` cannot remove a series.
    session_counts: FxHashMap<(String, String), usize>,
}

impl ReleaseMetrics {
    pub(super) fn record(&mut self, node_name: &str, peers: &[PeerStatistics]) {
        self.session_counts.values_mut().for_each(|count| *count = 0);
        for peer in peers {
            // Some exporters, such as those for StatsD, separate labels with commas.
            let mut labels = (peer.release.clone(), peer.features.join("/"));
            if self.session_counts.len() >= MAX_SERIES && !self.session_counts.contains_key(&labels) {
                labels = ("_OTHER".to_owned(), "_OTHER".to_owned());
            }
            *self.session_counts.entry(labels).or_default() += 1;
        }
        describe_gauge!(METRIC, "Sessions whose peers run this release and offer these features");
        for ((release, features), &count) in &self.session_counts {
            let labels = [("node", node_name.to_owned()), ("release", release.clone()), ("features", features.clone())];
            gauge!(METRIC, &labels).set(count as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    fn create_peer(minor_version: usize) -> PeerStatistics {
        let mut peer = PeerStatistics::new(NodeId::from_bytes([0; 32]), "127.0.0.1:1".parse().unwrap());
        peer.release = format!("0.{minor_version}.0");
        peer
    }

    #[test]
    fn reset_a_departed_release_and_limit_the_series() {
        let mut metrics = ReleaseMetrics::default();
        metrics.record("node", &[create_peer(0), create_peer(0)]);
        metrics.record("node", &Vec::from_iter((1..MAX_SERIES + 9).map(create_peer)));
        let find_count = |release: &str, features: &str| metrics.session_counts[&(release.into(), features.into())];
        assert_eq!([find_count("0.0.0", ""), find_count("0.1.0", ""), find_count("_OTHER", "_OTHER")], [0, 1, 9]);
    }
}
