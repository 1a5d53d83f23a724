//! A node's Prometheus endpoint and health check.

use std::time::Duration;

use anyhow::Result;
use axum::{Router, extract::State, http::StatusCode, routing::get};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use serde_json::json;
use tercet::{Health, Node, NodeBuilder};
use tokio::net::TcpListener;

use crate::{launch::NodeProcess, layout::TARGET_DIRECTORY, storage::save_json};

const UPDATE_INTERVAL: Duration = Duration::from_secs(5);
const DURATION_BUCKETS_S: [f64; 11] = [0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0];

/// Starts the node of `process`. If the workload sets `monitoring`, also serves `/metrics` and `/health`.
pub async fn start_node(builder: NodeBuilder, process: &NodeProcess) -> Result<Node> {
    if !process.plan.workload.monitoring {
        return Ok(builder.start().await?);
    }
    let recorder = PrometheusBuilder::new().set_buckets(&DURATION_BUCKETS_S)?.install_recorder()?;
    let node = builder.metrics_interval(UPDATE_INTERVAL).start().await?;
    let listener = TcpListener::bind((process.address.ip(), 0)).await?;
    let labels = json!({ "role": process.plan.get_role(process.index), "process": process.name });
    let target_path = process.directory.join(TARGET_DIRECTORY).join(format!("{}.json", process.index));
    save_json(&target_path, &json!([{ "targets": [listener.local_addr()?], "labels": labels }]))?;

    let router = Router::new().route("/metrics", get(render_metrics)).route("/health", get(render_health));
    tokio::spawn(axum::serve(listener, router.with_state((node.clone(), recorder.clone()))).into_future());
    tokio::spawn(async move {
        loop {
            // Without this, samples accumulate until the next scrape.
            recorder.run_upkeep();
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    });
    Ok(node)
}

async fn render_metrics(State((node, recorder)): State<(Node, PrometheusHandle)>) -> String {
    node.record_metrics();
    recorder.render()
}

async fn render_health(State((node, _)): State<(Node, PrometheusHandle)>) -> (StatusCode, String) {
    let health = node.check_health();
    (if health == Health::Serving { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, format!("{health}\n"))
}
