//! A reference whose calls, gifts and release are recorded.
//!
//! As in the library, a call is submitted when its method is called. The returned future records its end, so it must be
//! polled to completion, but it does not keep the reference alive. Only that of a resumable artifact does.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use tercet::{Health, ReferenceError, ReferenceState, Remote, TimingPhase};
use tercet_check::{GiftId, NodeName};

use super::{
    instance::get_node,
    interface::{Capability, Gift, ObjectRef},
};
use crate::{
    harness::{
        driver::Driver,
        history::ReferenceHistory,
        message::{CallOutcome, Method, ObjectDescriptor},
        schedule::{CallShape, Transfer},
        system::ObjectReference,
        traffic::{self, OperationGroup},
    },
    measure::{Class, Phase, PhaseRecorder},
    plan::Role,
};

pub type ScoredReference = traffic::ScoredReference<RecordedReference>;

/// A reference to an object of a shard. Dropping it releases the reference.
pub struct RecordedReference {
    pub remote: ObjectRef,
    pub history: Arc<ReferenceHistory>,
}

impl RecordedReference {
    /// Takes a reference that the host of `object` returned.
    pub fn acquire(driver: &'static Driver, object: ObjectDescriptor, remote: ObjectRef) -> Self {
        Self { remote, history: ReferenceHistory::acquire(driver, object) }
    }

    /// Takes the reference in `gift`. [`Self::settle`] must follow.
    pub fn receive(driver: &'static Driver, gift: &Gift) -> Self {
        let history = ReferenceHistory::receive(driver, gift.id, gift.object);
        let remote = match &gift.capability {
            Capability::Reference(remote) => remote.clone(),
            Capability::Certificate(certificate) => get_node().redeem(*certificate.clone()),
        };
        Self { remote, history }
    }

    /// Waits for the end of the handoff `gift`. Returns whether it was confirmed.
    pub fn settle(&self, gift: GiftId) -> impl Future<Output = bool> + use<> {
        let (remote, history) = (self.remote.clone(), self.history.clone());
        async move {
            let state = remote.wait_for_state(|state| *state != ReferenceState::Pending).await;
            history.record_settle(gift, state, !remote.has_failed_handoff())
        }
    }

    /// Creates a gift for `recipient`. The caller must send it before it yields.
    pub fn give(&self, recipient: NodeName) -> Gift {
        Gift {
            id: self.history.record_give(recipient),
            object: self.history.object,
            givers: vec![self.history.driver.index()],
            capability: Capability::Reference(self.remote.clone()),
            is_used: true,
            hops: Vec::new(),
        }
    }
}

impl ObjectReference for RecordedReference {
    fn history(&self) -> &ReferenceHistory {
        &self.history
    }

    fn query(&self, shape: CallShape) -> impl Future<Output = CallOutcome> + use<> {
        let (history, timeout) = (self.history.clone(), self.history.driver.call_timeout());
        let (sent, request) = history.record_send(Method::Query, shape, timeout);
        let call = self.remote.query(request).timeout(timeout);
        async move {
            let (result, timings) = call.timed().await;
            record_timings(timings.iter());
            history.record_end(sent, result.as_ref())
        }
    }

    fn transfer_artifact(self: &Arc<Self>, transfer: Transfer, class: Class) -> impl Future<Output = bool> + use<> {
        super::transfer::transfer_artifact(self, transfer, class)
    }

    /// Work on a reference that has broken or had a failure of its own, other than the revocation for the reissue, stays
    /// and is scored.
    fn is_superseded(&self, has_job_failed: bool) -> bool {
        self.history.driver.workload().reissue.is_some()
            && match self.remote.state() {
                ReferenceState::Failed(error) | ReferenceState::Broken(error) => error == ReferenceError::Revoked,
                _ => has_job_failed && !self.history.has_failed(),
            }
    }
}

impl ScoredReference {
    /// Takes the reference in `gift`. Also returns the operation that measures its handoff, which `group` must run.
    pub fn receive(group: &Arc<OperationGroup>, gift: &Gift) -> (Arc<Self>, impl Future<Output = bool> + use<>) {
        let reference = Self::new(group, RecordedReference::receive(group.driver, gift).into(), gift.givers.clone());
        let (handoff, token, meter) = (reference.recorded.settle(gift.id), reference.token, group.driver.meter());
        (Arc::new(reference), handoff.inspect(move |&is_confirmed| meter.settle_reference(token, is_confirmed)))
    }
}

impl Drop for RecordedReference {
    fn drop(&mut self) {
        self.history.record_release();
        let driver = self.history.driver;
        if matches!(self.remote.state(), ReferenceState::Broken(error) if error != ReferenceError::Revoked)
            && self.history.has_result()
            && driver.role() == Role::Worker
            && !matches!(get_node().check_health(), Health::ShuttingDown | Health::Stopped)
        {
            driver.meter().record_broken_reference();
        }
    }
}

/// Makes the library's `timings` the phases of the current operation, if it has a recorder.
pub fn record_timings(timings: impl Iterator<Item = (TimingPhase, Duration)>) {
    let convert_phase = |phase| match phase {
        TimingPhase::Handshake => Phase::Handshake,
        TimingPhase::Fence => Phase::Fence,
        TimingPhase::Admission => Phase::Admission,
        TimingPhase::Network => Phase::Network,
        TimingPhase::Queue => Phase::HostQueue,
        TimingPhase::Handler => Phase::Handler,
        TimingPhase::Source => Phase::Source,
        TimingPhase::Reader => Phase::Reader,
        _ => Phase::Unknown,
    };
    if let Some(recorder) = PhaseRecorder::get_current() {
        recorder.replace_phases(timings.map(|(phase, duration)| (convert_phase(phase), duration)).collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn library_delay_appears_in_its_phase_and_in_no_other() {
        let delay = Duration::from_secs(2);
        for &phase in TimingPhase::ALL {
            let (recorder, _) = PhaseRecorder::record_operation(|| {
                record_timings([(phase, delay)].into_iter());
                std::future::ready(())
            });
            let phases = recorder.take_recording().phases;
            let actual = Vec::from_iter(phases.iter().map(|(phase, duration)| (phase.to_string(), duration)));
            let expected_name = if phase == TimingPhase::Queue { "host_queue" } else { phase.name() };
            assert_eq!(actual, [(expected_name.to_owned(), delay)]);
        }
    }
}
