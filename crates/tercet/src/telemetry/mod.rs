//! Spans, trace propagation and metrics of calls and handlers. While all are off, a call allocates nothing for them.

mod recording;
mod trace_context;

use std::time::Instant;

use metrics::Histogram;
use tracing::field::{Empty, display};
use tracing::level_filters::LevelFilter;
use tracing::{Instrument, Span, debug_span};

use self::recording::Histograms;
pub(crate) use self::recording::spawn_metrics_task;
pub use self::trace_context::{ParseTraceContextError, TraceContext};
use crate::object::HandlerFuture;
use crate::options::Options;
use crate::{CallError, Node, NodeId};

/// A node's name and metrics.
pub(crate) struct Telemetry {
    pub name: String,
    metrics_interval: Option<std::time::Duration>,
    histograms: Option<Histograms>,
}

impl Telemetry {
    pub(crate) fn new(node_id: NodeId, options: Options) -> Self {
        let Options { name, metrics_interval, .. } = options;
        let histograms = metrics_interval.map(|_| Histograms::register(node_id));
        Self { name: name.unwrap_or_else(|| node_id.to_string()), metrics_interval, histograms }
    }
}

/// The telemetry of one call or handler.
pub(crate) struct Observation {
    span: Span,
    trace_context: Option<TraceContext>,
    timer: Option<(Histogram, Instant)>,
}

macro_rules! create_span {
    ($name:literal, $($fields:tt)+) => {
        debug_span!(
            target: "tercet", $name, $($fields)+,
            trace_id = Empty, span_id = Empty, parent_span_id = Empty, error = Empty
        )
    };
}

impl Observation {
    pub(crate) fn start_call(node: &Node, method: &str) -> Option<Box<Self>> {
        let histogram =
            node.shared().settings.telemetry.histograms.as_ref().map(|histograms| &histograms.call_duration);
        Self::start(|| create_span!("call", method), TraceContext::current(), histogram)
    }

    pub(crate) fn start_handler(
        node: &Node,
        method: &str,
        caller: NodeId,
        parent: Option<&tercet_proto::TraceContext>,
    ) -> Option<Box<Self>> {
        let histogram =
            node.shared().settings.telemetry.histograms.as_ref().map(|histograms| &histograms.handler_duration);
        Self::start(|| create_span!("handler", method, %caller), parent.and_then(TraceContext::decode), histogram)
    }

    #[inline]
    fn start(
        create_span: impl FnOnce() -> Span,
        parent: Option<TraceContext>,
        histogram: Option<&Histogram>,
    ) -> Option<Box<Self>> {
        let needs_span = parent.is_none() && histogram.is_none();
        // Even a disabled span costs about 150 instructions if a dependency enables the `log` feature of `tracing`.
        if needs_span && LevelFilter::current() < LevelFilter::DEBUG {
            return None;
        }
        let span = create_span();
        if needs_span && span.is_disabled() {
            return None;
        }
        // A node that records no span passes its parent on, so that the trace has no gap.
        let trace_context = if span.is_disabled() { parent } else { Some(assign_trace_context(&span, parent)) };
        let timer = histogram.map(|histogram| (histogram.clone(), Instant::now()));
        Some(Box::new(Self { span, trace_context, timer }))
    }

    pub(crate) fn encode_trace_context(&self) -> Option<Box<tercet_proto::TraceContext>> {
        self.trace_context.map(|context| Box::new(context.encode()))
    }

    pub(crate) fn finish_call(&self, error: Option<&CallError>) {
        self.span.record("error", error.map(display));
        self.record_duration();
    }

    pub(crate) fn instrument_handler(self: Box<Self>, handler: HandlerFuture) -> HandlerFuture {
        Box::pin(async move {
            let result = trace_context::CURRENT.scope(self.trace_context, handler.instrument(self.span.clone())).await;
            self.span.record("error", result.as_ref().err().map(tracing::field::debug));
            self.record_duration();
            result
        })
    }

    fn record_duration(&self) {
        if let Some((histogram, start)) = &self.timer {
            histogram.record(start.elapsed());
        }
    }
}

fn assign_trace_context(span: &Span, parent: Option<TraceContext>) -> TraceContext {
    let context = parent.map_or_else(TraceContext::generate, TraceContext::generate_child);
    span.record("trace_id", format_args!("{:032x}", context.trace_id()));
    span.record("span_id", format_args!("{:016x}", context.span_id()));
    if let Some(parent) = parent {
        span.record("parent_span_id", format_args!("{:016x}", parent.span_id()));
    }
    context
}
