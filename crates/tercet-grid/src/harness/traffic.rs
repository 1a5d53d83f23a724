//! Scored work on a reference: its handoff, call bursts and artifacts.

use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::{FutureExt, future::join_all};
use rand::Rng;
use tokio::task::JoinHandle;
use tokio_util::task::TaskTracker;

use super::{
    driver::Driver,
    message::CallOutcome,
    schedule::{CallShape, Transfer},
    system::ObjectReference,
};
use crate::{
    measure::{ArtifactDetails, Class, Phase, PhaseRecorder, ReferenceStart, ReferenceToken},
    plan::NodeIndex,
};

/// The operations in progress of one job, probe or onward gift.
pub struct OperationGroup {
    pub driver: &'static Driver,
    pub class: Class,
    operations: TaskTracker,
    has_failed: AtomicBool,
}

impl OperationGroup {
    pub fn new(driver: &'static Driver, class: Class) -> Arc<Self> {
        Arc::new(Self { driver, class, operations: TaskTracker::new(), has_failed: AtomicBool::new(false) })
    }

    /// Runs `operation`, whose failure closes the group. An unknown call is no failure, so it causes no reissue.
    pub fn spawn(
        self: &Arc<Self>,
        operation: impl Future<Output: Into<CallOutcome>> + Send + 'static,
    ) -> JoinHandle<()> {
        self.spawn_all([operation])
    }

    /// Like [`Self::spawn`], with one task for all `operations`.
    pub fn spawn_all(
        self: &Arc<Self>,
        operations: impl IntoIterator<Item: Future<Output: Into<CallOutcome>> + Send + 'static>,
    ) -> JoinHandle<()> {
        let operations = join_all(operations.into_iter().map(|operation| self.clone().record_failure(operation)));
        self.driver.spawn(self.operations.track_future(operations.map(drop)))
    }

    fn record_failure(self: Arc<Self>, operation: impl Future<Output: Into<CallOutcome>>) -> impl Future<Output = ()> {
        operation.map(move |outcome| {
            if outcome.into() == CallOutcome::Failure {
                self.has_failed.store(true, Ordering::Relaxed);
                self.close();
            }
        })
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Lets [`Self::wait`] return.
    pub fn close(&self) {
        self.operations.close();
    }

    /// Waits until the group is closed and has no operation in progress. Returns whether none failed.
    pub async fn wait(&self) -> bool {
        self.operations.wait().await;
        !self.has_failed()
    }
}

/// A reference whose operations are measured. Dropping it releases the reference.
pub struct ScoredReference<R> {
    pub recorded: Arc<R>,
    pub group: Arc<OperationGroup>,
    /// The chain of givers, the most recent last.
    pub givers: Vec<NodeIndex>,
    pub token: ReferenceToken,
}

impl<R: ObjectReference> ScoredReference<R> {
    pub fn new(group: &Arc<OperationGroup>, recorded: Arc<R>, givers: Vec<NodeIndex>) -> Self {
        let start = ReferenceStart { class: group.class, host: recorded.history().object.host, givers: givers.clone() };
        Self { recorded, group: group.clone(), givers, token: group.driver.meter().start_reference(start) }
    }

    /// Sends `call_count` small calls back to back. Their latency counts from `scheduled`.
    pub fn start_burst(&self, scheduled: Duration, call_count: u32, rng: &mut impl Rng) {
        let (meter, calls) = (self.group.driver.meter(), &self.group.driver.workload().calls);
        let burst = meter.start_burst(self.token, scheduled, call_count);
        self.group.spawn_all((0..call_count).map(|_| {
            let shape = CallShape::draw(calls, rng);
            let call = self.recorded.query(shape);
            call.inspect(move |outcome| meter.end_call(burst, shape.service_time, outcome.is_success()))
        }));
    }

    /// Scores `call_count` calls as failed without making them.
    pub fn fail_burst(&self, scheduled: Duration, call_count: u32) {
        let meter = self.group.driver.meter();
        let burst = meter.start_burst(self.token, scheduled, call_count);
        (0..call_count).for_each(|_| meter.end_call(burst, Duration::ZERO, false));
    }

    /// Starts an upload or a download.
    pub fn start_transfer(&self, scheduled: Duration, transfer: Transfer) -> JoinHandle<()> {
        let meter = self.group.driver.meter();
        let token = meter.start_artifact(self.token, scheduled, transfer.byte_count);
        let lateness = meter.now().saturating_sub(scheduled);
        let (recorder, operation) =
            PhaseRecorder::record_operation(|| self.recorded.transfer_artifact(transfer, self.group.class));
        self.group.spawn(operation.inspect(move |&is_success| {
            let mut recording = recorder.take_recording();
            recording.phases.add_duration(Phase::Lateness, lateness);
            meter.record_artifact_details(token, ArtifactDetails { is_upload: transfer.is_upload, recording });
            meter.end_artifact(token, is_success);
        }))
    }

    /// Makes a small call at `start` and after every `gap`. It never returns.
    pub async fn send_periodic_calls(&self, start: Duration, gap: Duration) {
        let mut rng = self.group.driver.create_rng("periodic calls");
        for scheduled in iter::successors(Some(start), |&time| Some(time + gap)) {
            self.group.driver.sleep_until(scheduled).await;
            self.start_burst(scheduled, 1, &mut rng);
        }
    }
}
