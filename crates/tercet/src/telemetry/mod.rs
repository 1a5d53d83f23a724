//! Interceptors, spans, traces and metrics of calls and handlers. While all are off, a call allocates nothing for them.

mod call_metrics;
mod observation;
#[cfg(feature = "opentelemetry")]
mod opentelemetry;
mod peer_metrics;
mod recording;
mod release_metrics;
mod timings;
mod trace;
mod tracker;

use std::sync::Arc;
use std::time::Duration;

use tracing::level_filters::LevelFilter;

use self::call_metrics::CallMetrics;
pub(crate) use self::observation::Observation;
use self::peer_metrics::PeerMetrics;
pub(crate) use self::recording::spawn_metrics_task;
use self::release_metrics::ReleaseMetrics;
use self::timings::PhaseMetrics;
pub(crate) use self::timings::{EndedOperation, TimingObservers, observe_handoff, observe_stream, track_stream};
pub(crate) use self::trace::Trace;
pub use self::trace::{ParseTraceContextError, TraceContext};
pub use self::tracker::StreamTracker;
use crate::Interceptor;

/// A node's name, health, interceptors and metrics.
pub(crate) struct Telemetry {
    pub name: String,
    /// The argument of `Node::set_unavailable`.
    pub unavailable_reason: parking_lot::Mutex<Option<String>>,
    interceptors: Vec<Arc<dyn Interceptor>>,
    metrics_interval: Option<Duration>,
    call_metrics: Option<CallMetrics>,
    handler_metrics: Option<CallMetrics>,
    phase_metrics: Option<Box<PhaseMetrics>>,
    peer_metrics: parking_lot::Mutex<PeerMetrics>,
    release_metrics: parking_lot::Mutex<ReleaseMetrics>,
}

impl Telemetry {
    pub(crate) fn new(name: String, interceptors: Vec<Arc<dyn Interceptor>>, interval: Option<Duration>) -> Self {
        let register = |metric, description| interval.map(|_| CallMetrics::new(metric, description, &name));
        Self {
            call_metrics: register("tercet_call_duration_seconds", "Time from a call until its caller has the outcome"),
            handler_metrics: register("tercet_handler_duration_seconds", "Time from the start of a handler to its end"),
            phase_metrics: interval.map(|_| Box::default()),
            peer_metrics: Default::default(),
            release_metrics: Default::default(),
            unavailable_reason: None.into(),
            name,
            interceptors,
            metrics_interval: interval,
        }
    }

    /// Whether the node has histograms or spans.
    #[inline]
    fn is_recording(&self) -> bool {
        // Even a disabled span costs about 150 instructions if a dependency enables the `log` feature of `tracing`.
        self.metrics_interval.is_some()
            || LevelFilter::current() >= LevelFilter::DEBUG
                && tracing::span_enabled!(target: "tercet", tracing::Level::DEBUG)
    }
}
