//! Exports a node's statistics through the `metrics` facade. No label holds a peer's text, so cardinality is fixed.

use metrics::{Histogram, Label, counter, gauge, histogram};

use crate::{Node, NodeId};

pub(crate) struct Histograms {
    pub call_duration: Histogram,
    pub handler_duration: Histogram,
}

impl Histograms {
    pub(crate) fn register(node_id: NodeId) -> Self {
        Self {
            call_duration: histogram!("tercet_call_duration_seconds", create_labels(node_id)),
            handler_duration: histogram!("tercet_handler_duration_seconds", create_labels(node_id)),
        }
    }
}

impl Node {
    /// Copies the node's [`Statistics`](crate::Statistics) to the installed [`metrics`] recorder.
    ///
    /// Each size becomes a gauge, such as `tercet_session_count`, and each counter a counter, such as
    /// `tercet_calls_handled_total`, with the node's ID as the label `node`. Call this before each scrape, or set
    /// [`metrics_interval`](crate::NodeBuilder::metrics_interval), which also records the histograms
    /// `tercet_call_duration_seconds` (awaited calls) and `tercet_handler_duration_seconds`.
    pub fn record_metrics(&self) {
        let statistics = self.statistics();
        let labels = create_labels(self.id());
        macro_rules! record {
            (gauges: $($gauge:ident),+; counters: $($counter:ident),+) => {
                $(gauge!(concat!("tercet_", stringify!($gauge)), labels.clone()).set(statistics.$gauge as f64);)+
                $(counter!(concat!("tercet_", stringify!($counter), "_total"), labels.clone())
                    .absolute(statistics.counters.$counter);)+
            };
        }
        record! {
            gauges: session_count, retained_session_count, connection_count, queued_handshake_count, object_count,
                held_reference_count, hosted_reference_count, outgoing_call_count, incoming_call_count, stream_count,
                certificate_record_count, buffered_bytes;
            counters: bytes_sent, bytes_received, packets_dropped, retransmissions, handshakes_completed,
                handshakes_deferred, connections_evicted, leases_expired, calls_handled, calls_refused,
                calls_completed, calls_not_executed, calls_unknown, certificates_issued, certificates_accepted,
                certificates_refused
        }
    }
}

/// Starts the periodic recording, if the node has a `metrics_interval`.
pub(crate) fn spawn_metrics_task(node: &Node) {
    let Some(interval) = node.shared().settings.telemetry.metrics_interval else { return };
    let stopped = node.shared().stopped.clone();
    let node = node.downgrade();
    tokio::spawn(async move {
        node.upgrade().record_metrics();
        while !stopped.is_cancelled() {
            stopped.run_until_cancelled(tokio::time::sleep(interval)).await;
            node.upgrade().record_metrics();
        }
    });
}

fn create_labels(node_id: NodeId) -> Vec<Label> {
    vec![Label::new("node", node_id.to_string())]
}
