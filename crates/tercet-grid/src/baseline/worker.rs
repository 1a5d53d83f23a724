//! Runs the jobs that schedulers assign, and the calls of a stampeded shard's residents.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::{FutureExt, future::join_all};
use itertools::Itertools;
use rand::{Rng, rngs::SmallRng};
use tercet::ReferenceState;
use tercet_check::NodeName;

use super::{
    System,
    message::{Gift, ObjectCall},
    reference::TokenReference,
    token::{Token, TokenKey},
};
use crate::{
    measure::{Class, JobTiming, ReferenceStart, ReferenceToken},
    node::{
        driver::Driver,
        interface::Method,
        schedule::{Activity, CallShape, Job, Operation, RESIDENT_CALL_INTERVAL, Transfer, WorkRates},
        shard::describe_shared_object,
        traffic::OperationGroup,
        worker::summarize_first_calls,
    },
    plan::NodeIndex,
};

pub struct Worker<S: 'static> {
    driver: &'static Driver,
    system: &'static S,
    rates: WorkRates,
}

impl<S: System> Worker<S> {
    pub fn start(driver: &'static Driver, system: &'static S) -> Result<&'static Self> {
        Ok(Box::leak(Box::new(Self { driver, system, rates: WorkRates::load(&driver.process.directory)? })))
    }

    /// Starts `job`, and waits for its first calls. Returns `None` if one failed.
    pub async fn accept_job(&'static self, job: Job, gifts: Vec<Gift>) -> Option<JobTiming> {
        let driver = self.driver;
        driver.wait_for_start().await;
        let (group, mut rng) = (OperationGroup::new(driver, job.class), job.create_rng("worker"));
        let (mut used, mut unused) = (Vec::new(), Vec::new());
        for gift in gifts {
            let target = self.create_target(&group, gift.token, vec![gift.giver]);
            driver.meter().settle_reference(
                target.token,
                target.reference.history.record_settle(gift.id, ReferenceState::Healthy),
            );
            if gift.is_used { &mut used } else { &mut unused }.push(target);
        }
        let first_calls = join_all(used.iter().map(|target| target.clone().make_first_call(job.activity, &mut rng)));
        driver.spawn(async move {
            self.send_scheduled_work(job, &used, rng).await;
            group.close();
            group.wait().await;
            let fresh = used.iter().chain(&unused).filter(|target| target.reference.history.object.is_fresh);
            let releases: Vec<_> = fresh.map(|target| target.reference.manage_object(ObjectCall::Release)).collect();
            join_all(releases).await;
        });
        summarize_first_calls(first_calls.await, driver.now())
    }

    pub async fn send_resident_calls(&self) {
        let (driver, plan, index) = (self.driver, self.driver.plan(), self.driver.index());
        driver.wait_for_start().await;
        let stampedes = plan.stampedes.iter().zip(0..).filter(|(stampede, _)| stampede.residents.contains(&index));
        let targets =
            Vec::from_iter(stampedes.unique_by(|(stampede, _)| stampede.shard).map(|(stampede, stampede_index)| {
                let object = describe_shared_object(driver, NodeName { identity: stampede.shard, incarnation: 0 }, 0);
                let token = TokenKey::new(plan, S::IS_DEPLOYABLE).issue_token(object, index, false, driver.now());
                self.create_target(&OperationGroup::new(driver, Class::Resident(stampede_index)), token, Vec::new())
            }));
        let mut rng = driver.create_rng("resident");
        let mut scheduled = RESIDENT_CALL_INTERVAL.mul_f64(rng.random());
        while !targets.is_empty() && scheduled < driver.load_end() {
            driver.sleep_until(scheduled).await;
            targets.iter().for_each(|target| target.start_burst(scheduled, 1, &mut rng));
            scheduled += RESIDENT_CALL_INTERVAL;
        }
    }

    async fn send_scheduled_work(&self, job: Job, targets: &[Arc<Target<S>>], mut rng: SmallRng) {
        let (driver, arrival_time) = (self.driver, self.driver.now());
        let end = (arrival_time + job.duration()).min(driver.load_end());
        for work in self.rates.draw_work(driver.workload(), job, targets.len()) {
            let (target, scheduled) = (&targets[work.reference_index], arrival_time + work.offset);
            if scheduled >= end {
                break;
            }
            driver.sleep_until(scheduled).await;
            match work.operation {
                Operation::Burst { call_count } => target.start_burst(scheduled, call_count, &mut rng),
                Operation::Transfer(transfer) => target.start_transfer(scheduled, transfer),
            }
        }
        driver.sleep_until(end).await;
        if job.activity == Activity::Idle {
            targets.iter().for_each(|target| target.start_burst(end, 1, &mut rng));
        }
    }

    fn create_target(&self, group: &Arc<OperationGroup>, token: Token, givers: Vec<NodeIndex>) -> Arc<Target<S>> {
        let start = ReferenceStart { class: group.class, host: token.object.host, givers };
        let reference = TokenReference::new(self.driver, self.system, token);
        Arc::new(Target { reference, group: group.clone(), token: self.driver.meter().start_reference(start) })
    }
}

/// A reference whose operations are scored.
struct Target<S: 'static> {
    reference: TokenReference<S>,
    group: Arc<OperationGroup>,
    token: ReferenceToken,
}

impl<S: System> Target<S> {
    /// Returns a future of the time of the result, less the service time.
    fn make_first_call(
        self: Arc<Self>,
        activity: Activity,
        rng: &mut SmallRng,
    ) -> impl Future<Output = Option<Duration>> + use<S> {
        let shape = CallShape::draw(&self.group.driver.workload().calls, rng);
        self.reference.query_unscored(shape).map(move |is_success| {
            let now = self.group.driver.now();
            for transfer in activity.list_transfers() {
                self.start_transfer(now, transfer);
            }
            is_success.then(|| now.saturating_sub(shape.service_time))
        })
    }

    fn start_burst(&self, scheduled: Duration, call_count: u32, rng: &mut SmallRng) {
        self.group
            .start_burst(self.token, scheduled, call_count, rng, |shape| self.reference.call(Method::Query, shape));
    }

    fn start_transfer(&self, scheduled: Duration, Transfer { is_upload, byte_count }: Transfer) {
        let meter = self.group.driver.meter();
        let artifact = meter.start_artifact(self.token, scheduled, byte_count);
        let call = self
            .reference
            .call(if is_upload { Method::Put } else { Method::Get }, CallShape { byte_count, ..CallShape::default() });
        self.group.spawn(call.inspect(move |&is_success| meter.end_artifact(artifact, is_success)));
    }
}
