//! Spans across a handoff. This test has its own process, because it installs a global subscriber.

use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Mutex;

use tercet::{ByteStream, Node};
use tracing::Subscriber;
use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

type Fields = HashMap<&'static str, String>;

static SPANS: Mutex<Vec<(Id, Fields)>> = Mutex::new(Vec::new());

struct SpanRecorder;

impl<S: Subscriber> Layer<S> for SpanRecorder {
    fn on_new_span(&self, attributes: &Attributes<'_>, id: &Id, context: Context<'_, S>) {
        SPANS.lock().unwrap().push((id.clone(), [("name", attributes.metadata().name().into())].into()));
        self.on_record(id, &Record::new(attributes.values()), context);
    }

    fn on_record(&self, id: &Id, values: &Record<'_>, _: Context<'_, S>) {
        let mut spans = SPANS.lock().unwrap();
        let (_, fields) = spans.iter_mut().rfind(|(span_id, _)| span_id == id).unwrap();
        values.record(&mut |field: &Field, value: &dyn Debug| _ = fields.insert(field.name(), format!("{value:?}")));
    }
}

#[tercet::interface]
trait Worker {
    async fn assign(&self, shard: WorkerRef, input: ByteStream) {
        tokio::io::copy(&mut { input }, &mut tokio::io::sink()).await.unwrap();
        shard.fail().await.unwrap_err();
    }

    async fn fail(&self) {
        panic!("requested panic");
    }
}

impl Worker for () {}

#[tokio::test]
async fn spans_form_one_trace_across_a_handoff() -> anyhow::Result<()> {
    let giver = Node::builder().start().await?;
    let (host, recipient) = (Node::bind("127.0.0.1:0").await?, Node::bind("127.0.0.1:0").await?);
    let shard: WorkerRef = giver.connect(&host.publish("shard", &WorkerRef::new(&host, ()))?).await?;
    let worker: WorkerRef = giver.connect(&recipient.publish("worker", &WorkerRef::new(&recipient, ()))?).await?;
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(SpanRecorder))?;
    worker.assign(shard, vec![0; 8].into()).await?;

    let spans: Vec<Fields> = SPANS.lock().unwrap().iter().map(|(_, fields)| fields.clone()).collect();
    let (spans, attachments): (Vec<_>, Vec<_>) = spans.into_iter().partition(|span| span.contains_key("method"));
    let names: Vec<_> =
        spans.iter().map(|span| format!("{} {}", span["name"], span["method"].trim_matches('"'))).collect();
    assert_eq!(names, ["call assign", "handler assign", "call fail", "handler fail"]);
    assert!(!spans[0].contains_key("parent_span_id"));
    for pair in spans.windows(2) {
        assert_eq!(pair[1]["trace_id"], pair[0]["trace_id"]);
        assert_eq!(pair[1]["parent_span_id"], pair[0]["span_id"]);
    }
    assert!(spans[2]["error"].contains("requested panic"));
    assert_eq!(spans[3]["caller"], recipient.id().to_string());

    assert!(spans[0].contains_key("handler_us") && spans[2].contains_key("handshake_us"), "{spans:?}");
    let expected = [
        ("stream", &spans[0], "network_us"),
        ("handoff", &spans[1], "handshake_us"),
        ("stream", &spans[1], "reader_us"),
    ];
    assert_eq!(attachments.len(), expected.len());
    for (span, (name, parent, phase)) in attachments.iter().zip(expected) {
        assert_eq!(
            (&*span["name"], &span["trace_id"], &span["parent_span_id"]),
            (name, &parent["trace_id"], &parent["span_id"])
        );
        assert!(span.contains_key(phase), "{span:?}");
    }
    Ok(())
}
