//! A reference whose calls, gifts and release are recorded.
//!
//! As in the library, a call is submitted when its method is called. The returned future records its end, so it must be
//! polled to completion, but it does not keep the reference alive.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use tercet::{Health, ReferenceError, ReferenceState, Remote, TimingPhase};
use tercet_check::{GiftId, NodeName};

use super::{
    blob::find_blob,
    instance::get_node,
    interface::{Capability, Download, Gift, ObjectRef},
    slow_reading::throttle_download,
};
use crate::{
    harness::{
        artifact::{Artifact, Verifier},
        driver::Driver,
        history::{ReferenceHistory, SentCall},
        message::{Method, ObjectDescriptor, Request, TransferOutcome},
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

    /// Uploads an artifact. The future returns whether it arrived intact.
    fn upload(&self, byte_count: u64) -> impl Future<Output = bool> + use<> {
        let (history, (sent, request, timeout)) = (self.history.clone(), self.start_transfer(Method::Put, byte_count));
        let artifact = Artifact::from_request(&request);
        let stream = artifact.create_declared_stream(&history.driver.workload().artifacts);
        let tracker = stream.track_timings();
        let call = self.remote.put(request, stream).timeout(timeout);
        async move {
            let (result, timings) = call.timed().await;
            // The call's later phases overlap the stream's.
            let is_before_stream = |&(phase, _): &_| matches!(phase, TimingPhase::Handshake | TimingPhase::Fence);
            record_timings(timings.iter().filter(is_before_stream).chain(tracker.timings().iter()));
            history.record_end(sent, result.as_ref().map(|(reply, _)| reply))
                && result.is_ok_and(|(_, outcome)| check_transfer(history.driver, sent, outcome))
        }
    }

    /// Downloads an artifact, or the blob of the stampede that `class` names. The future returns whether it arrived intact.
    fn download(&self, byte_count: u64, class: Class) -> impl Future<Output = bool> + use<> {
        let (history, (sent, request, timeout)) = (self.history.clone(), self.start_transfer(Method::Get, byte_count));
        let artifact = Artifact::from_request(&request);
        let blob = if let Class::Stampede(index) = class { find_blob(index).map(|blob| (index, blob)) } else { None };
        let call = self.remote.get(request, blob.map(|(index, _)| index)).timeout(timeout);
        async move {
            let (result, timings) = call.timed().await;
            record_timings(timings.iter());
            let is_correct = history.record_end(sent, result.as_ref().map(|(reply, _)| reply));
            let (true, Ok((_, download))) = (is_correct, result) else { return false };
            let outcome = match (download, blob) {
                (Download::Stream(stream), None) => {
                    let tracker = stream.track_timings();
                    let stream = throttle_download(history.driver, artifact, stream);
                    let outcome = Verifier::new(artifact).read_stream(stream).await;
                    record_timings(timings.iter().chain(tracker.timings().iter()));
                    outcome
                }
                (Download::Blob(reference), Some((_, blob))) => Box::pin(blob.fetch_content(&reference)).await,
                _ => TransferOutcome::Corrupt,
            };
            check_transfer(history.driver, sent, outcome)
        }
    }

    fn start_transfer(&self, method: Method, byte_count: u64) -> (SentCall, Request, Duration) {
        let timeout = Duration::from_secs_f64(self.history.driver.workload().artifacts.stall_deadline_s);
        let (sent, request) =
            self.history.record_send(method, CallShape { byte_count, ..CallShape::default() }, timeout);
        (sent, request, timeout)
    }
}

impl ObjectReference for RecordedReference {
    fn history(&self) -> &ReferenceHistory {
        &self.history
    }

    fn query(&self, shape: CallShape) -> impl Future<Output = bool> + use<> {
        let (history, timeout) = (self.history.clone(), self.history.driver.call_timeout());
        let (sent, request) = history.record_send(Method::Query, shape, timeout);
        let call = self.remote.query(request).timeout(timeout);
        async move {
            let (result, timings) = call.timed().await;
            record_timings(timings.iter());
            history.record_end(sent, result.as_ref())
        }
    }

    fn transfer_artifact(
        &self,
        Transfer { is_upload, byte_count }: Transfer,
        class: Class,
    ) -> impl Future<Output = bool> + use<> {
        if is_upload { self.upload(byte_count).left_future() } else { self.download(byte_count, class).right_future() }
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
fn record_timings(timings: impl Iterator<Item = (TimingPhase, Duration)>) {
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

fn check_transfer(driver: &Driver, call: SentCall, outcome: TransferOutcome) -> bool {
    match &outcome {
        TransferOutcome::Intact => {}
        TransferOutcome::Interrupted(cause) => driver.log(format_args!("the artifact of {} failed: {cause}", call.id)),
        TransferOutcome::Corrupt => {
            driver.meter().record_wrong_answer(format!("the artifact of {} has a wrong length or digest", call.id));
        }
    }
    outcome == TransferOutcome::Intact
}
