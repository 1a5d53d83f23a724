//! Spans reach an OpenTelemetry exporter as one trace.

use opentelemetry::trace::{SpanKind, Status, TracerProvider};
use opentelemetry_sdk::trace::{InMemorySpanExporter, SdkTracerProvider};
use tercet::{Node, Remote};
use tracing::Instrument;
use tracing_subscriber::layer::SubscriberExt;

#[tercet::interface]
trait Worker {
    async fn assign(&self, shard: WorkerRef) {
        async { shard.fail().await.unwrap_err() }.instrument(tracing::info_span!("job")).await;
    }

    async fn fail(&self) {
        panic!("requested panic");
    }
}

impl Worker for () {}

#[tokio::test]
async fn exported_spans_form_one_trace() -> anyhow::Result<()> {
    let exporter = InMemorySpanExporter::default();
    let provider = SdkTracerProvider::builder().with_simple_exporter(exporter.clone()).build();
    let layer = tracing_opentelemetry::layer().with_tracer(provider.tracer("test"));
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(layer))?;

    let (client, host) = (Node::builder().start().await?, Node::bind("127.0.0.1:0").await?);
    let worker: WorkerRef = client.connect(&host.publish("worker", &WorkerRef::new(&host, ()))?).await?;
    let worker = worker.with_metadata("traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01");
    worker.with_metadata("tracestate", "vendor=1").assign(WorkerRef::new(&client, ())).await?;

    let spans = exporter.get_finished_spans()?;
    let mut parent_id = 0x00f067aa0ba902b7.into();
    for (name, kind) in [
        ("Worker/assign", SpanKind::Client),
        ("Worker/assign", SpanKind::Server),
        ("job", SpanKind::Internal),
        ("Worker/fail", SpanKind::Client),
        ("Worker/fail", SpanKind::Server),
    ] {
        let span = spans.iter().find(|span| span.parent_span_id == parent_id && span.name != "handoff").unwrap();
        assert_eq!((&*span.name, &span.span_kind), (name, &kind));
        assert_eq!(span.span_context.trace_id(), 0x4bf92f3577b34da6a3ce929d0e0e4736.into());
        assert_eq!(span.span_context.trace_state().header(), "vendor=1");
        assert_eq!(matches!(span.status, Status::Error { .. }), name == "Worker/fail");
        parent_id = span.span_context.span_id();
    }
    Ok(())
}
