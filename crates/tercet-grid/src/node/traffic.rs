//! Scored work on a reference: its handoff, call bursts and artifacts.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::{FutureExt, future::join_all};
use rand::Rng;
use tokio::task::JoinHandle;
use tokio_util::{either::Either, task::TaskTracker};

use super::{
    driver::Driver,
    interface::Gift,
    reference::RecordedReference,
    schedule::{CallShape, Transfer},
};
use crate::{
    measure::{Class, ReferenceStart, ReferenceToken},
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

    /// Runs `operation`, which returns whether it succeeded. A failure closes the group.
    pub fn spawn(self: &Arc<Self>, operation: impl Future<Output = bool> + Send + 'static) -> JoinHandle<()> {
        self.spawn_all([operation])
    }

    /// Like [`Self::spawn`], with one task for all `operations`.
    pub fn spawn_all(
        self: &Arc<Self>,
        operations: impl IntoIterator<Item: Future<Output = bool> + Send + 'static>,
    ) -> JoinHandle<()> {
        let operations = join_all(operations.into_iter().map(|operation| self.clone().record_failure(operation)));
        self.driver.spawn(self.operations.track_future(operations.map(drop)))
    }

    /// Makes and scores `call_count` calls of `query` on `reference`.
    pub fn start_burst<F: Future<Output = bool> + Send + 'static>(
        self: &Arc<Self>,
        reference: ReferenceToken,
        scheduled: Duration,
        call_count: u32,
        rng: &mut impl Rng,
        query: impl Fn(CallShape) -> F,
    ) {
        let (meter, calls) = (self.driver.meter(), &self.driver.workload().calls);
        let burst = meter.start_burst(reference, scheduled, call_count);
        self.spawn_all((0..call_count).map(|_| {
            let shape = CallShape::draw(calls, rng);
            query(shape).inspect(move |&is_success| meter.end_call(burst, shape.service_time, is_success))
        }));
    }

    fn record_failure(self: Arc<Self>, operation: impl Future<Output = bool>) -> impl Future<Output = ()> {
        operation.map(move |is_success| {
            if !is_success {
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

    /// Waits until the group is closed and has no operation in progress. Returns whether all succeeded.
    pub async fn wait(&self) -> bool {
        self.operations.wait().await;
        !self.has_failed()
    }
}

/// A reference whose operations are measured. Dropping it releases the reference.
pub struct ScoredReference {
    pub recorded: Arc<RecordedReference>,
    pub group: Arc<OperationGroup>,
    /// The chain of givers, the most recent last.
    pub givers: Vec<NodeIndex>,
    token: ReferenceToken,
}

impl ScoredReference {
    pub fn new(group: &Arc<OperationGroup>, recorded: Arc<RecordedReference>, givers: Vec<NodeIndex>) -> Self {
        let start = ReferenceStart { class: group.class, host: recorded.history.object.host, givers: givers.clone() };
        Self { recorded, group: group.clone(), givers, token: group.driver.meter().start_reference(start) }
    }

    /// Takes the reference in `gift`. Also returns the operation that measures its handoff, which `group` must run.
    pub fn receive(group: &Arc<OperationGroup>, gift: &Gift) -> (Arc<Self>, impl Future<Output = bool> + use<>) {
        let reference = Self::new(group, RecordedReference::receive(group.driver, gift).into(), gift.givers.clone());
        let (handoff, token, meter) = (reference.recorded.settle(gift.id), reference.token, group.driver.meter());
        (Arc::new(reference), handoff.inspect(move |&is_confirmed| meter.settle_reference(token, is_confirmed)))
    }

    /// Sends `call_count` small calls back to back. Their latency counts from `scheduled`.
    pub fn start_burst(&self, scheduled: Duration, call_count: u32, rng: &mut impl Rng) {
        self.group.start_burst(self.token, scheduled, call_count, rng, |shape| self.recorded.query(shape));
    }

    /// Starts an upload or a download.
    pub fn start_transfer(&self, scheduled: Duration, transfer: Transfer) -> JoinHandle<()> {
        let meter = self.group.driver.meter();
        let token = meter.start_artifact(self.token, scheduled, transfer.byte_count);
        let operation = match transfer.is_upload {
            true => Either::Left(self.recorded.upload(transfer.byte_count)),
            false => Either::Right(self.recorded.download(transfer.byte_count)),
        };
        self.group.spawn(operation.inspect(move |&is_success| meter.end_artifact(token, is_success)))
    }
}

/// Counts `call` toward the achieved rate if it succeeds.
pub fn count_unscored_call<F: Future<Output = bool>>(
    driver: &'static Driver,
    shape: CallShape,
    call: F,
) -> impl Future<Output = bool> + use<F> {
    call.inspect(move |&is_success| {
        if is_success {
            driver.meter().count_unscored_call();
            driver.meter().add_payload_bytes(shape.request_bytes as u64 + shape.byte_count);
        }
    })
}
