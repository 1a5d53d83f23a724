//! Trace propagation without a subscriber, and metrics. `tests/spans.rs` covers spans.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use metrics_util::debugging::{DebugValue, DebuggingRecorder};
use tercet::{Context, Remote, TraceContext, Value};

use crate::support::*;

const TRACEPARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

#[tercet::interface]
trait Probe {
    async fn read_trace_context(&self) -> Option<String> {
        let task = TraceContext::propagate(async { TraceContext::current().map(|context| context.to_string()) });
        tokio::spawn(task).await.unwrap()
    }

    /// Returns the metadata of a call that is nested `depth` times.
    async fn read_headers(&self, context: Context, depth: u8) -> Vec<String> {
        match depth {
            0 => context.metadata().iter().map(|(_, value)| value.into()).collect(),
            _ => ProbeRef::new(context.node(), ()).read_headers(depth - 1).await.unwrap(),
        }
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

#[tokio::test]
async fn trace_headers_follow_the_w3c_rules() -> Result<()> {
    let (_host, probe) = host_remotely(|node| ProbeRef::new(node, ())).await;
    let send = |parent: &str, state: &str| {
        probe.with_metadata("traceparent", parent).with_metadata("tracestate", state).read_headers(1)
    };
    assert_eq!(send(TRACEPARENT, "a=1, ,b=2").await?, [TRACEPARENT, "a=1,b=2"]);
    assert_eq!(send(&TRACEPARENT.replace("-01", "-fe"), "").await?, [TRACEPARENT.replace("-01", "-02")]);
    assert_eq!(send(&TRACEPARENT.to_uppercase(), "a=1").await?, [""; 0]);
    let long_value = "x".repeat(255);
    let received = send(TRACEPARENT, &format!("a={long_value},b={long_value},c=3")).await?;
    assert_eq!(received[1], format!("a={long_value},c=3"));
    Ok(())
}

#[tokio::test]
async fn node_name_is_validated() {
    assert_contains(create_builder().name("a\nb").start().await.unwrap_err(), "without control characters");
}

#[test]
fn invalid_traceparent_is_rejected() {
    let edits = [
        ("00-4", "ff-4"),
        ("00f067aa0ba902b7", "0000000000000000"),
        ("-01", "-1"),
        ("-01", "-01-00"),
        ("4b", "+b"),
        ("4b", "4B"),
    ];
    for (from, to) in edits {
        let text = TRACEPARENT.replacen(from, to, 1);
        assert_contains(text.parse::<TraceContext>().unwrap_err(), &text);
    }
}

#[tokio::test]
async fn metrics_reach_the_recorder() -> Result<()> {
    let recorder = DebuggingRecorder::new();
    let _recorder_guard = metrics::set_default_local_recorder(&recorder);
    let client = create_builder().name("client").metrics_interval(Duration::from_secs(3600)).start().await?;
    let host = Host::start(&client).await;
    host.service.append(1).await?;
    host.service.append_to(ServiceRef::new(&client, Server::default()), 1).await?.unwrap();
    let local = ServiceRef::new(&client, Server::default());
    local.append_to(local.take_reference().pipeline(), 1).await?.unwrap_err();
    for index in 0..1_100 {
        local.as_reference().call_dynamic(&format!("method_{index}"), Value::Null).await.unwrap_err();
    }
    client.record_metrics();

    let snapshot = recorder.snapshotter().snapshot().into_vec();
    let values = HashMap::<_, _>::from_iter(snapshot.iter().map(|(key, _, _, value)| {
        (key.key().labels().fold(key.key().name().to_owned(), |text, label| text + " " + label.value()), value)
    }));
    assert_eq!(values["tercet_calls_completed_total client"], &DebugValue::Counter(4));
    assert_eq!(values["tercet_sessions client"], &DebugValue::Gauge(1.0.into()));
    let peer_latency = values[&format!("tercet_peer_call_latency_seconds client {}", host.node.id())];
    assert!(matches!(peer_latency, DebugValue::Gauge(seconds) if seconds.0 > 0.0), "{peer_latency:?}");
    let features = client.peers()[0].features.join("/");
    let release_series = format!("tercet_sessions_by_release client {} {features}", env!("CARGO_PKG_VERSION"));
    assert_eq!(values[&release_series], &DebugValue::Gauge(1.0.into()));
    for (series, sample_count) in [
        ("phase_duration_seconds client handoff handshake", 1),
        ("call_duration_seconds client Service append ok", 1),
        ("call_duration_seconds client Service append_to err", 1),
        ("call_duration_seconds client Service take_reference dropped", 1),
        ("handler_duration_seconds client Service append ok", 1),
        ("handler_duration_seconds client Service append_to err", 1),
        ("handler_duration_seconds client Service _OTHER not_executed", 1_100),
    ] {
        let value = values[&format!("tercet_{series}")];
        assert!(matches!(value, DebugValue::Histogram(samples) if samples.len() == sample_count), "{series}");
    }
    assert!(values.contains_key("tercet_phase_duration_seconds client call network"));
    assert_eq!(values.keys().filter(|series| series.starts_with("tercet_call_duration")).count(), 1_025);
    assert!(
        values.contains_key("tercet_sent_bytes_total client") && !values.keys().any(|name| name.contains("_count "))
    );
    Ok(())
}
