//! Exports a node's statistics through the `metrics` facade.

use metrics::{counter, describe_counter, describe_gauge, gauge};
use tracing::level_filters::LevelFilter;

use crate::payload::{Encoded, decode_payload};
use crate::{Node, Value};

impl Node {
    /// Copies the node's [`Statistics`](crate::Statistics) to the installed [`metrics`] recorder.
    ///
    /// Each size becomes a gauge, such as `tercet_sessions`, and each counter a counter, such as
    /// `tercet_calls_handled_total`, with the node's name as the label `node`. The slowest hosts have gauges such as
    /// `tercet_peer_call_latency_seconds`, with the label `peer`, and each traffic class has metrics such as
    /// `tercet_class_calls_handled_total`, with the label `class`. Call this before each scrape, or set
    /// [`metrics_interval`](crate::NodeBuilder::metrics_interval), which also records the histograms
    /// `tercet_call_duration_seconds` and `tercet_handler_duration_seconds` by `interface`, `method` and `outcome`,
    /// and `tercet_phase_duration_seconds` by `operation` and [`phase`](crate::TimingPhase).
    pub fn record_metrics(&self) {
        report_missing_recorder();
        let statistics = self.statistics();
        let labels = [("node", self.name().to_owned())];
        for (field, value) in list_integer_fields(&statistics) {
            let name = format_metric_name(&field);
            describe_gauge!(name.clone(), format!("tercet::Statistics::{field}"));
            gauge!(name, &labels).set(value as f64);
        }
        for (field, value) in list_integer_fields(&statistics.counters) {
            let name = format_metric_name(&field) + "_total";
            describe_counter!(name.clone(), format!("tercet::Counters::{field}"));
            counter!(name, &labels).absolute(value);
        }
        for (class, entry) in statistics.classes.iter() {
            let labels = [labels[0].clone(), ("class", class.clone())];
            for (field, value) in list_integer_fields(entry) {
                let name = format_metric_name(&format!("class_{field}"));
                let description = format!("tercet::ClassStatistics::{field}");
                if field.ends_with("_count") {
                    describe_gauge!(name.clone(), description);
                    gauge!(name, &labels).set(value as f64);
                } else {
                    describe_counter!(name.clone() + "_total", description);
                    counter!(name + "_total", &labels).absolute(value);
                }
            }
        }
        let (telemetry, peers) = (&self.shared().settings.telemetry, self.peers());
        telemetry.release_metrics.lock().record(self.name(), &peers);
        telemetry.peer_metrics.lock().record(self.name(), peers);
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

/// Each incompatible version of `metrics` has a recorder of its own, so an exporter for another one receives nothing.
fn report_missing_recorder() {
    const MESSAGE: &str = "metrics are discarded: no recorder is installed for version 0.25 of the `metrics` crate; \
        install one before the node starts, and check the exporter's version with `cargo tree --duplicates`";
    static REPORTED: std::sync::Once = std::sync::Once::new();
    // `metrics` has no query for this, but its fallback recorder has no state.
    if metrics::with_recorder(|recorder| size_of_val(recorder) == 0) {
        REPORTED.call_once(|| match LevelFilter::current() {
            LevelFilter::OFF => eprintln!("tercet: {MESSAGE}"),
            _ => tracing::error!(target: "tercet", "{MESSAGE}"),
        });
    }
}

fn list_integer_fields(statistics: &impl serde::Serialize) -> impl Iterator<Item = (String, u64)> {
    let value = Encoded::new(statistics).and_then(|encoded| decode_payload(encoded.payload));
    let Ok(Value::Map(fields)) = value else { unreachable!("statistics are a struct of plain data") };
    fields.into_iter().filter_map(|field| match field {
        (Value::String(name), Value::Integer(value)) => Some((name, value as u64)),
        _ => None,
    })
}

/// Prometheus reserves the suffix `_count` for histograms, and puts a unit last.
fn format_metric_name(field: &str) -> String {
    match (field.strip_suffix("_count"), field.strip_prefix("bytes_")) {
        (Some(noun), _) => format!("tercet_{noun}s"),
        (_, Some(participle)) => format!("tercet_{participle}_bytes"),
        _ => format!("tercet_{field}"),
    }
}
