//! `tercet ping`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use tercet::{CallError, RejectReason, Remote};

use crate::client::{Client, ClientOptions, parse_duration};
use crate::terminal::Format;

/// Check that an object is reachable, and measure round trips without running any of its methods
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub client: ClientOptions,
    /// Number of round trips after the handshake
    #[arg(short, long, default_value_t = 1)]
    count: u64,
    /// Time between round trips
    #[arg(short, long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    interval: Duration,
}

pub async fn ping_object(client: &Client, options: &Options, format: Format) -> Result<()> {
    let start = Instant::now();
    let target = client.connect().await?;
    let connect_ms = start.elapsed().as_secs_f64() * 1e3;
    let node_id = target.object_id().context("the reference has no object ID")?.host();
    format.print(&json!({ "node_id": node_id, "connect_ms": connect_ms }), || {
        format!("connected to {node_id} in {connect_ms:.2} ms")
    })?;

    for sequence in 1..=options.count {
        if sequence > 1 {
            tokio::time::sleep(options.interval).await;
        }
        let start = Instant::now();
        match target.describe().await {
            // A refusal by the host is a round trip too.
            Ok(_) | Err(CallError::NotExecuted(RejectReason::NotGranted { .. } | RejectReason::Refused(_))) => {}
            Err(error) => return Err(error.into()),
        }
        let round_trip_ms = start.elapsed().as_secs_f64() * 1e3;
        format.print(&json!({ "sequence": sequence, "round_trip_ms": round_trip_ms }), || {
            format!("reply {sequence} in {round_trip_ms:.2} ms")
        })?;
    }
    Ok(())
}
