//! W3C trace context, and its headers in a call's metadata.

use std::num::NonZero;
use std::str::FromStr;
use std::sync::Arc;

use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use tracing::Span;

use crate::Metadata;

const TRACEPARENT_KEY: &str = "traceparent";
const TRACESTATE_KEY: &str = "tracestate";
const MAX_STATE_BYTES: usize = 512;
const MAX_STATE_MEMBERS: usize = 32;
/// Longer members are the first to be removed from a `tracestate` that is too long.
const LONG_MEMBER_BYTES: usize = 128;
const SAMPLED_FLAG: u8 = 1;
const RANDOM_TRACE_ID_FLAG: u8 = 2;

tokio::task_local! {
    pub(super) static CURRENT: Option<Trace>;
}

/// A position in a distributed trace. Its text form is the W3C `traceparent` header.
///
/// A call carries the current context to its handler, where it is current for the handler's own calls. A trace thus
/// follows an assignment to the recipient of a handoff, and from there to the host.
///
/// If the `tracing` target `tercet` is enabled at level `DEBUG`, each call has a `call` span and a `handler` span with
/// the fields `node`, `interface`, `method`, `trace_id`, `span_id`, `parent_span_id` and `error`. A call without a
/// context starts a trace. With the feature `opentelemetry`, a `tracing-opentelemetry` layer exports these spans as one
/// trace. The context travels in a call's [`Metadata`](crate::Metadata), and so does a `tracestate`.
///
/// ```
#[doc = include_str!("../../tests/doctest-prelude.txt")]
/// let context: TraceContext = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01".parse()?;
/// context.scope(async { counter.add(1).await }).await?;
/// # Ok(()) });
/// ```
#[derive(Clone, Copy, PartialEq, Eq, Hash, derive_more::Debug, derive_more::Display)]
#[debug("TraceContext({self})")]
#[display("00-{trace_id:032x}-{span_id:016x}-{flags:02x}")]
pub struct TraceContext {
    trace_id: NonZero<u128>,
    span_id: NonZero<u64>,
    pub(super) flags: u8,
}

/// The text is not a W3C `traceparent` header.
#[derive(Debug, thiserror::Error)]
#[error(
    "invalid traceparent {0:?}: expected 00-TRACE_ID-SPAN_ID-FLAGS \
     with 32, 16 and 2 lowercase hexadecimal digits and nonzero IDs"
)]
pub struct ParseTraceContextError(String);

impl TraceContext {
    /// Starts a sampled trace with IDs from the operating system, which differ also between forked processes.
    pub fn generate() -> Self {
        Self { trace_id: OsRng.unwrap_err().random(), span_id: OsRng.unwrap_err().random(), flags: SAMPLED_FLAG }
    }

    /// Returns the context of the enclosing handler or [`scope`](Self::scope).
    pub fn current() -> Option<Self> {
        Trace::current().map(|trace| trace.context)
    }

    /// Makes this the current context while `future` is polled.
    pub fn scope<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(Some(Trace { context: self, state: None }), future)
    }

    /// Carries the current context, if any, into `future`. Use it for a task that a handler spawns.
    pub fn propagate<F: Future>(future: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(Trace::current(), future)
    }

    /// Returns the ID that all spans of the trace share.
    pub fn trace_id(&self) -> u128 {
        self.trace_id.get()
    }

    /// Returns the ID of the span that is the parent of calls in this context.
    pub fn span_id(&self) -> u64 {
        self.span_id.get()
    }

    pub(super) fn from_parts(trace_id: u128, span_id: u64, flags: u8) -> Option<Self> {
        // Flags that are not defined must not be passed on.
        let flags = flags & (SAMPLED_FLAG | RANDOM_TRACE_ID_FLAG);
        Some(Self { trace_id: NonZero::new(trace_id)?, span_id: NonZero::new(span_id)?, flags })
    }

    fn parse_header(text: &str) -> Option<Self> {
        let mut fields = text.split('-');
        let mut parse_field = |digit_count: usize| {
            let field = fields.next()?;
            let is_valid =
                field.len() == digit_count && field.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
            u128::from_str_radix(field, 16).ok().filter(|_| is_valid)
        };
        let version = parse_field(2).filter(|&version| version != 0xff)?;
        let context = Self::from_parts(parse_field(32)?, parse_field(16)? as u64, parse_field(2)? as u8)?;
        // Later versions may append fields.
        (version > 0 || fields.next().is_none()).then_some(context)
    }
}

impl FromStr for TraceContext {
    type Err = ParseTraceContextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::parse_header(text.trim()).ok_or_else(|| ParseTraceContextError(text.into()))
    }
}

/// A context with its `tracestate`.
#[derive(Clone)]
pub(crate) struct Trace {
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
    pub(super) fn assign(span: &Span, parent: Option<Self>) -> Self {
        if let Some(parent) = &parent {
            span.record("parent_span_id", format_args!("{:016x}", parent.context.span_id));
        }
        let mut trace = parent.clone().unwrap_or_else(|| Self { context: TraceContext::generate(), state: None });
        trace.context.span_id = OsRng.unwrap_err().random();
        #[cfg(feature = "opentelemetry")]
        let trace = super::opentelemetry::link_span(span, parent.as_ref()).unwrap_or(trace);
        span.record("trace_id", format_args!("{:032x}", trace.context.trace_id));
        span.record("span_id", format_args!("{:016x}", trace.context.span_id));
        trace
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
