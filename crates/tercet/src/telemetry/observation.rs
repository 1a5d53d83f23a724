//! The interceptors, span and metrics of one call or handler.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;

use futures_util::FutureExt;
use tercet_proto::log_limited;
use tracing::field::{Empty, display};
use tracing::{Instrument, Span, debug_span};

use super::trace::{CURRENT, Trace};
use super::{CallMetrics, Telemetry};
use crate::call::Method;
use crate::object::{HandlerFuture, HandlerResult, convert_panic};
use crate::payload::Encoded;
use crate::{CallError, CallInfo, Interceptor, Metadata, Node, Operation, RejectReason, RequestError, Timings};

pub(crate) struct Observation {
    node: Node,
    call: CallInfo,
    /// Whether the name of the method comes from this node's code, and can be the value of a label.
    is_declared: bool,
    span: Span,
    trace: Option<Trace>,
}

/// The `otel` and `rpc` fields follow OpenTelemetry's conventions.
macro_rules! create_span {
    ($(parent: $parent:expr,)? $name:literal, $kind:literal, $node:expr, $call:expr $(, $field:ident)*) => {
        debug_span!(
            target: "tercet", $(parent: $parent,)? $name,
            node = $node.name(), interface = $call.interface(), method = $call.method(), caller = %$call.caller(),
            trace_id = Empty, span_id = Empty, parent_span_id = Empty, error = Empty,
            otel.name = format!("{}/{}", $call.interface(), $call.method()), otel.kind = $kind,
            otel.status_code = Empty, rpc.system = "tercet", $($field = Empty,)*
        )
    };
}

impl Observation {
    #[inline]
    pub(crate) fn for_call(node: &Node, method: &Method, metadata: &Metadata) -> Option<Box<Self>> {
        let current = find_current_trace();
        (current.is_some() || Self::is_needed(node, metadata)).then(|| {
            let mut call = CallInfo::new(method.interface, &method.name, node.id(), metadata.clone());
            let parent = Trace::extract(call.metadata_mut()).or(current);
            let span = create_span!(
                "call",
                "client",
                node,
                call,
                handshake_us,
                fence_us,
                admission_us,
                network_us,
                queue_us,
                handler_us,
                unknown_us
            );
            Self::new(node, span, call, parent, true)
        })
    }

    pub(crate) fn for_handler(node: &Node, mut call: CallInfo, is_declared: bool) -> Box<Self> {
        let parent = Trace::extract(call.metadata_mut());
        Self::new(node, create_span!(parent: None, "handler", "server", node, call), call, parent, is_declared)
    }

    #[inline]
    pub(crate) fn is_needed(node: &Node, metadata: &Metadata) -> bool {
        let telemetry = &node.shared().settings.telemetry;
        !metadata.is_empty() || !telemetry.interceptors.is_empty() || telemetry.is_recording()
    }

    fn new(node: &Node, span: Span, mut call: CallInfo, parent: Option<Trace>, is_declared: bool) -> Box<Self> {
        // A node that records no span passes its parent on, so that the trace has no gap.
        let trace = if span.is_disabled() { parent } else { Some(Trace::assign(&span, parent)) };
        let trace = trace.inspect(|trace| trace.inject(call.metadata_mut()));
        Box::new(Self { node: node.clone(), call, is_declared, span, trace })
    }

    /// Returns the encoded metadata.
    pub(crate) fn start_call(&mut self) -> Result<Box<[u8]>, RejectReason> {
        self.intercept(Interceptor::before_call).map_err(RejectReason::Refused)?;
        self.call.metadata().encode().map_err(RejectReason::InvalidArguments)
    }

    pub(crate) fn trace(&self) -> Option<&Trace> {
        self.trace.as_ref()
    }

    pub(crate) fn record_timings(&self, timings: &Timings) {
        self.telemetry().record_timings(Operation::Call, &self.span, timings);
    }

    /// `is_err` is whether the method returned an `Err` of its own.
    pub(crate) fn finish_call(&self, error: Option<&CallError>, is_err: bool) {
        let outcome = name_outcome(error.map(|error| matches!(error, CallError::OutcomeUnknown(_))), is_err);
        self.record_outcome(&self.telemetry().call_metrics, outcome, error);
        self.telemetry().interceptors.iter().rev().for_each(|interceptor| interceptor.after_call(&self.call, error));
    }

    pub(crate) fn finish_dropped_call(&self) {
        self.record_outcome(&self.telemetry().call_metrics, "dropped", None::<&CallError>);
    }

    /// Returns the metadata for the handler's context.
    pub(crate) fn start_handler(&mut self) -> Result<Metadata, RequestError> {
        self.intercept(Interceptor::before_handler).map_err(RequestError::Refused)?;
        Ok(self.call.metadata().clone())
    }

    pub(crate) async fn run_handler(self: Box<Self>, handler: HandlerFuture) -> HandlerResult {
        let handler = AssertUnwindSafe(handler).catch_unwind().map(|result| result.map_err(convert_panic).flatten());
        let handler = handler.map(|mut result| {
            result.iter_mut().for_each(|encoded| encoded.set_trace(self.trace()));
            self.finish_handler(result.as_ref());
            result
        });
        CURRENT.scope(self.trace.clone(), handler.instrument(self.span.clone())).await
    }

    pub(crate) fn finish_handler(&self, result: Result<&Encoded, &RequestError>) {
        let (error, is_err) = (result.err(), result.is_ok_and(Encoded::is_err));
        let has_run = |error: &_| matches!(error, RequestError::HandlerPanicked(_) | RequestError::InvalidResult(_));
        self.record_outcome(&self.telemetry().handler_metrics, name_outcome(error.map(has_run), is_err), error);
        self.telemetry().interceptors.iter().rev().for_each(|interceptor| interceptor.after_handler(&self.call, error));
    }

    fn intercept(&mut self, hook: fn(&dyn Interceptor, &mut CallInfo) -> Result<(), String>) -> Result<(), String> {
        let Self { node, call, span, .. } = self;
        let interceptors = &node.shared().settings.telemetry.interceptors;
        let result = span.in_scope(|| interceptors.iter().try_for_each(|interceptor| hook(&**interceptor, call)));
        result.inspect_err(|reason| {
            let (caller, method) = (call.caller(), call.method());
            node.shared().write_log(|| log_limited!(INFO, %caller, ?method, ?reason, "an interceptor refused a call"));
        })
    }

    fn record_outcome(&self, metrics: &Option<CallMetrics>, outcome: &'static str, error: Option<&impl Display>) {
        if let Some(metrics) = metrics {
            metrics.record(&self.call, self.is_declared, outcome);
        }
        if let Some(error) = error {
            self.span.record("error", display(error)).record("otel.status_code", "error");
        }
    }

    fn telemetry(&self) -> &Telemetry {
        &self.node.shared().settings.telemetry
    }
}

/// Returns the value of the label `outcome`. `may_have_run` is `None` for a call that has a result.
fn name_outcome(may_have_run: Option<bool>, is_err: bool) -> &'static str {
    match may_have_run {
        None if is_err => "err",
        None => "ok",
        Some(false) => "not_executed",
        Some(true) => "unknown",
    }
}

#[inline]
pub(super) fn find_current_trace() -> Option<Trace> {
    let current = Trace::current();
    // The application's own span is the closer parent, unless `TraceContext::scope` has selected another trace.
    #[cfg(feature = "opentelemetry")]
    if let Some(enclosing) = super::opentelemetry::find_trace(&Span::current())
        && current.as_ref().is_none_or(|current| current.context.trace_id() == enclosing.context.trace_id())
    {
        return Some(enclosing);
    }
    current
}
