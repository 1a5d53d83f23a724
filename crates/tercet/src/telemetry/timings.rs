//! Delivers the timings of handoffs and streams to spans, histograms and trackers.

use std::sync::{Arc, OnceLock};

use metrics::{Histogram, Unit, describe_histogram, histogram};
use rustc_hash::FxHashMap;
use tercet_proto::{ReferenceId, StreamId};
use tracing::field::Empty;
use tracing::{Span, debug_span};

use super::observation::find_current_trace;
use super::{StreamTracker, Telemetry, Trace};
use crate::shared::Shared;
use crate::{Operation, TimingPhase, Timings};

const PHASE_METRIC: &str = "tercet_phase_duration_seconds";

/// The handoffs and streams of one partition whose end is awaited.
#[derive(Default)]
pub(crate) struct TimingObservers {
    handoffs: FxHashMap<ReferenceId, Span>,
    streams: FxHashMap<StreamId, Span>,
    trackers: FxHashMap<StreamId, StreamTracker>,
}

impl TimingObservers {
    pub(crate) fn end_handoff(&mut self, id: ReferenceId, timings: Timings) -> Option<Box<EndedOperation>> {
        Some(Box::new(EndedOperation { operation: Operation::Handoff, span: self.handoffs.remove(&id)?, timings }))
    }

    pub(crate) fn end_stream(&mut self, id: StreamId, timings: Timings) -> Option<Box<EndedOperation>> {
        if let Some(tracker) = self.trackers.remove(&id) {
            tracker.record_end(timings);
        }
        Some(Box::new(EndedOperation { operation: Operation::Stream, span: self.streams.remove(&id)?, timings }))
    }
}

/// A subscriber and a recorder are user code, so this is recorded and dropped without the partition's lock.
pub(crate) struct EndedOperation {
    operation: Operation,
    span: Span,
    timings: Timings,
}

impl EndedOperation {
    pub(crate) fn record(self, telemetry: &Telemetry) {
        telemetry.record_timings(self.operation, &self.span, &self.timings);
    }
}

/// Gives the handoff of the new reference `id` a span and histograms, if the node records either.
#[inline]
pub(crate) fn observe_handoff(shared: &Arc<Shared>, id: ReferenceId, parent: Option<&Trace>) {
    let telemetry = &shared.settings.telemetry;
    if !telemetry.is_recording() {
        return;
    }
    let span = debug_span!(
        target: "tercet", parent: None, "handoff", node = telemetry.name,
        trace_id = Empty, span_id = Empty, parent_span_id = Empty,
        handshake_us = Empty, fence_us = Empty, network_us = Empty, unknown_us = Empty,
    );
    join_trace(&span, parent);
    let mut state = shared.lock();
    match state.endpoint.reference(id).watch_timings() {
        Some(timings) => {
            drop(state);
            telemetry.record_timings(Operation::Handoff, &span, &timings);
        }
        None => _ = state.timing_observers.handoffs.insert(id, span),
    }
}

/// Gives the new stream `id` a span and histograms, if the node records either. `direction` is a field of the span.
#[inline]
pub(crate) fn observe_stream(shared: &Arc<Shared>, id: StreamId, direction: &'static str, parent: Option<&Trace>) {
    let telemetry = &shared.settings.telemetry;
    if !telemetry.is_recording() {
        return;
    }
    let span = debug_span!(
        target: "tercet", parent: None, "stream", node = telemetry.name, direction,
        trace_id = Empty, span_id = Empty, parent_span_id = Empty,
        admission_us = Empty, network_us = Empty, source_us = Empty, reader_us = Empty, unknown_us = Empty,
    );
    join_trace(&span, parent);
    shared.update(|state| {
        state.timing_observers.streams.insert(id, span);
        state.endpoint.stream(id).watch_timings();
    });
}

/// Links `span` by its trace alone. As a child in `tracing` it would keep the span of its call open.
fn join_trace(span: &Span, parent: Option<&Trace>) {
    if !span.is_disabled() {
        Trace::assign(span, parent.cloned().or_else(find_current_trace));
    }
}

/// Lets `tracker` read the timings of the open handle `id`, also after it is closed.
pub(crate) fn track_stream(shared: &Arc<Shared>, id: StreamId, tracker: StreamTracker) {
    shared.update(|state| {
        tracker.record_start(shared, id);
        state.timing_observers.trackers.insert(id, tracker);
        state.endpoint.stream(id).watch_timings();
    });
}

impl Telemetry {
    /// Adds `timings` to the fields of `span` and to the histograms.
    pub(super) fn record_timings(&self, operation: Operation, span: &Span, timings: &Timings) {
        for (phase, duration) in timings.iter() {
            if !span.is_disabled() {
                span.record(format!("{phase}_us").as_str(), duration.as_micros() as u64);
            }
            if let Some(metrics) = &self.phase_metrics {
                metrics.find_histogram(&self.name, operation, phase).record(duration);
            }
        }
    }
}

/// A histogram for each phase of each operation, registered at its first sample.
#[derive(Default)]
pub(super) struct PhaseMetrics([[OnceLock<Histogram>; TimingPhase::ALL.len()]; Operation::ALL.len()]);

impl PhaseMetrics {
    fn find_histogram(&self, node_name: &str, operation: Operation, phase: TimingPhase) -> &Histogram {
        self.0[operation as usize][phase as usize].get_or_init(|| {
            describe_histogram!(PHASE_METRIC, Unit::Seconds, "Time of a call, a handoff or a stream in one phase");
            histogram!(PHASE_METRIC, "node" => node_name.to_owned(), "operation" => operation.name(), "phase" => phase.name())
        })
    }
}
