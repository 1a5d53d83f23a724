//! Trace propagation without a subscriber, and metrics. `tests/spans.rs` covers spans.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use metrics_util::debugging::{DebugValue, DebuggingRecorder};
use tercet::TraceContext;

use crate::support::*;

const TRACEPARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

#[tercet::interface]
trait Probe {
    async fn read_trace_context(&self) -> Option<String> {
        let task = TraceContext::propagate(async { TraceContext::current().map(|context| context.to_string()) });
        tokio::spawn(task).await.unwrap()
    }
}

impl Probe for () {}

#[tokio::test]
async fn trace_context_reaches_tasks_of_the_handler() -> Result<()> {
    let (_host, probe) = host_remotely(|node| ProbeRef::new(node, ())).await;
    let received = TRACEPARENT.parse::<TraceContext>()?.scope(async { probe.read_trace_context().await }).await?;
    assert_eq!(received.as_deref(), Some(TRACEPARENT));
    assert_eq!(probe.read_trace_context().await?, None);
    Ok(())
}

#[test]
fn invalid_traceparent_is_rejected() {
    let edits =
        [("00-4", "ff-4"), ("00f067aa0ba902b7", "0000000000000000"), ("-01", "-1"), ("-01", "-01-00"), ("4b", "+b")];
    for (from, to) in edits {
        let text = TRACEPARENT.replacen(from, to, 1);
        assert_contains(text.parse::<TraceContext>().unwrap_err(), &text);
    }
}

#[tokio::test]
async fn metrics_reach_the_recorder() -> Result<()> {
    let recorder = DebuggingRecorder::new();
    let _recorder_guard = metrics::set_default_local_recorder(&recorder);
    let client = create_builder().metrics_interval(Duration::from_secs(3600)).start().await?;
    let host = Host::start(&client).await;
    host.service.append(1).await?;
    host.service.append_to(ServiceRef::new(&client, Server::default()), 1).await?.unwrap();
    client.record_metrics();

    let snapshot = recorder.snapshotter().snapshot().into_vec();
    let values: HashMap<_, _> = snapshot.iter().map(|(key, _, _, value)| (key.key().name(), value)).collect();
    assert_eq!(values["tercet_calls_completed_total"], &DebugValue::Counter(2));
    assert_eq!(values["tercet_session_count"], &DebugValue::Gauge(1.0.into()));
    assert!(matches!(values["tercet_call_duration_seconds"], DebugValue::Histogram(samples) if samples.len() == 2));
    assert!(matches!(values["tercet_handler_duration_seconds"], DebugValue::Histogram(samples) if samples.len() == 1));
    Ok(())
}
