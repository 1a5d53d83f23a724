//! Runs the jobs that schedulers assign, and the calls of a stampeded shard's residents.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::future::join_all;
use tercet::ReferenceState;
use tercet_check::NodeName;

use super::{
    message::{Gift, ObjectCall},
    reference::TokenReference,
    token::{Token, TokenKey},
    transport::Transport,
};
use crate::{
    harness::{
        driver::Driver,
        job::RunningJob,
        object::describe_shared_object,
        schedule::{Job, RESIDENT_CALL_INTERVAL, WorkRates},
        traffic::{OperationGroup, ScoredReference},
    },
    measure::{Class, JobTiming},
    plan::NodeIndex,
};

pub struct Worker<T: 'static> {
    driver: &'static Driver,
    transport: &'static T,
    rates: WorkRates,
}

impl<T: Transport> Worker<T> {
    pub fn start(driver: &'static Driver, transport: &'static T) -> Result<&'static Self> {
        Ok(Box::leak(Box::new(Self { driver, transport, rates: WorkRates::load(&driver.process.directory)? })))
    }

    /// Starts `job`, and waits for its first calls. Returns `None` if one failed.
    pub async fn accept_job(&'static self, job: Job, gifts: Vec<Gift>) -> Option<JobTiming> {
        self.driver.wait_for_start().await;
        let (mut job, mut first_calls) = (RunningJob::new(self.driver, job), Vec::new());
        for gift in gifts {
            let reference = self.create_reference(&job.group, gift.token, vec![gift.giver]);
            let is_confirmed = reference.recorded.history.record_settle(gift.id, ReferenceState::Healthy, true);
            self.driver.meter().settle_reference(reference.token, is_confirmed);
            first_calls.extend(job.add_reference(reference.into(), gift.is_used));
        }
        let timing = job.spawn_first_calls(first_calls);
        self.driver.spawn(self.run_job(job, self.driver.now()));
        timing.await
    }

    pub async fn send_resident_calls(&self, class: Class, shard: NodeIndex, phase: Duration) {
        let driver = self.driver;
        driver.wait_for_start().await;
        let object = describe_shared_object(driver, NodeName { identity: shard, incarnation: 0 }, 0);
        let token =
            TokenKey::new(driver.plan(), T::IS_DEPLOYABLE).issue_token(object, driver.index(), false, driver.now());
        let reference = self.create_reference(&OperationGroup::new(driver, class), token, Vec::new());
        reference.send_periodic_calls(driver.now() + phase, RESIDENT_CALL_INTERVAL).await;
    }

    /// Calls have no order, so the fresh objects are released only after the last one.
    async fn run_job(&self, mut job: RunningJob<TokenReference<T>>, arrival_time: Duration) {
        job.run_schedule(&self.rates, arrival_time).await;
        job.group.wait().await;
        let fresh_references = job.list_references().filter(|reference| reference.recorded.history.object.is_fresh);
        let releases =
            Vec::from_iter(fresh_references.map(|reference| reference.recorded.manage_object(ObjectCall::Release)));
        join_all(releases).await;
    }

    fn create_reference(
        &self,
        group: &Arc<OperationGroup>,
        token: Token,
        givers: Vec<NodeIndex>,
    ) -> ScoredReference<TokenReference<T>> {
        ScoredReference::new(group, TokenReference::new(self.driver, self.transport, token).into(), givers)
    }
}
