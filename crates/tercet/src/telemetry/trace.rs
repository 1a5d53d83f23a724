//! The W3C trace headers in a call's metadata.

use std::sync::Arc;

use tracing::Span;

use crate::{Metadata, TraceContext};

const TRACEPARENT_KEY: &str = "traceparent";
const TRACESTATE_KEY: &str = "tracestate";
const MAX_STATE_BYTES: usize = 512;
const MAX_STATE_MEMBERS: usize = 32;
/// Longer members are the first to be removed from a `tracestate` that is too long.
const LONG_MEMBER_BYTES: usize = 128;

tokio::task_local! {
    pub(super) static CURRENT: Option<Trace>;
}

#[derive(Clone)]
pub(super) struct Trace {
    pub context: TraceContext,
    pub state: Option<Arc<str>>,
}

impl Trace {
    #[inline]
    pub(super) fn current() -> Option<Self> {
        CURRENT.try_get().ok()?
    }

    /// Removes both headers. A `tracestate` without a valid `traceparent` is discarded.
    pub(super) fn extract(metadata: &mut Metadata) -> Option<Self> {
        let (parent, state) = (metadata.remove(TRACEPARENT_KEY), metadata.remove(TRACESTATE_KEY));
        Some(Self { context: parent?.parse().ok()?, state: state.and_then(|state| limit_state(&state)) })
    }

    pub(super) fn inject(&self, metadata: &mut Metadata) {
        metadata.insert(TRACEPARENT_KEY, self.context.to_string());
        if let Some(state) = &self.state {
            metadata.insert(TRACESTATE_KEY, &**state);
        }
    }

    /// Makes `span` a child of `parent`, or the root of a new trace, and returns its position.
    pub(super) fn assign(span: &Span, parent: Option<Self>) -> Option<Self> {
        // A node that records no span passes its parent on, so that the trace has no gap.
        if span.is_disabled() {
            return parent;
        }
        if let Some(parent) = &parent {
            span.record("parent_span_id", format_args!("{:016x}", parent.context.span_id()));
        }
        let trace = Self::create_child(span, parent);
        span.record("trace_id", format_args!("{:032x}", trace.context.trace_id()));
        span.record("span_id", format_args!("{:016x}", trace.context.span_id()));
        Some(trace)
    }

    #[cfg_attr(not(feature = "opentelemetry"), expect(unused_variables))]
    fn create_child(span: &Span, parent: Option<Self>) -> Self {
        #[cfg(feature = "opentelemetry")]
        if let Some(trace) = super::opentelemetry::link_span(span, parent.as_ref()) {
            return trace;
        }
        match parent {
            Some(Self { context, state }) => Self { context: context.generate_child(), state },
            None => Self { context: TraceContext::generate(), state: None },
        }
    }
}

/// Removes malformed members, and then whole members until the list is within its limits.
pub(super) fn limit_state(state: &str) -> Option<Arc<str>> {
    let is_valid = |member: &&str| member.contains('=') && member.bytes().all(|byte| matches!(byte, b' '..=b'~'));
    let mut members: Vec<_> = state.split(',').map(str::trim).filter(is_valid).take(MAX_STATE_MEMBERS).collect();
    while members.iter().map(|member| member.len() + 1).sum::<usize>() > MAX_STATE_BYTES + 1 {
        let long_index = members.iter().rposition(|member| member.len() > LONG_MEMBER_BYTES);
        members.remove(long_index.unwrap_or(members.len() - 1));
    }
    (!members.is_empty()).then(|| members.join(",").into())
}
