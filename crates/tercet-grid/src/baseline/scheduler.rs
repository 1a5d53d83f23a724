//! Sends a scheduler's assignments at their scheduled times.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures_util::{FutureExt, StreamExt, future::join_all, stream};
use tercet_check::{NodeName, ObjectId};

use super::{
    message::{Answer, Call, Gift, ObjectCall},
    reference::TokenReference,
    token::TokenKey,
    transport::Transport,
};
use crate::{
    harness::{
        driver::Driver,
        message::{CallOutcome, ObjectDescriptor},
        object::describe_shared_object,
        schedule::{Assignment, CallShape, WorkRates, draw_assignments},
        system::{ObjectReference, START_TIMEOUT},
    },
    measure::AssignmentOutcome,
    plan::NodeIndex,
};

const MAX_CONCURRENT_PINGS: usize = 32;
const PING_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct Scheduler<T: 'static> {
    driver: &'static Driver,
    transport: &'static T,
    key: TokenKey,
    rates: WorkRates,
    /// The long-lived objects, by shard and index.
    objects: HashMap<(NodeIndex, u32), TokenReference<T>>,
}

impl<T: Transport> Scheduler<T> {
    /// Connects to every node in this scheduler's schedule, as one on Tercet does.
    pub async fn connect(driver: &'static Driver, transport: &'static T) -> Result<&'static Self> {
        let (key, rates) =
            (TokenKey::new(driver.plan(), T::IS_DEPLOYABLE), WorkRates::load(&driver.process.directory)?);
        let (mut scheduler, mut peers) =
            (Self { driver, transport, key, rates, objects: HashMap::new() }, BTreeSet::new());
        let mut objects = BTreeSet::new();
        for Assignment { worker, handoffs, .. } in draw_assignments(driver.plan(), driver.index()) {
            peers.extend(handoffs.iter().map(|handoff| handoff.shard).chain([worker]));
            objects.extend(handoffs.iter().filter_map(|handoff| Some((handoff.shard, handoff.object_index?))));
        }
        for (shard, index) in objects {
            let object = describe_shared_object(driver, NodeName { identity: shard, incarnation: 0 }, index);
            scheduler.objects.insert((shard, index), scheduler.acquire_reference(object));
        }
        // The nodes of other machines may not be listening yet.
        let pings = stream::iter(peers).for_each_concurrent(MAX_CONCURRENT_PINGS, |peer| async move {
            while transport.call(peer, Call::Ping).await.is_err() {
                driver.sleep_for(PING_RETRY_DELAY).await;
            }
        });
        if tokio::time::timeout(START_TIMEOUT, pings).await.is_err() {
            driver.log(format_args!("some nodes are unreachable after {START_TIMEOUT:?}"));
        }
        Ok(Box::leak(Box::new(scheduler)))
    }

    pub async fn run(&'static self) {
        for assignment in draw_assignments(self.driver.plan(), self.driver.index()) {
            if self.driver.wait_for_assignment(&assignment).await {
                self.driver.spawn(self.assign_job(assignment));
            }
        }
    }

    async fn assign_job(&self, assignment: Assignment) {
        let (meter, worker) = (self.driver.meter(), assignment.worker);
        let token = meter.start_assignment(assignment.describe_start());
        let outcome = self.send_assignment(&assignment).await.unwrap_or_else(|error| {
            self.driver.log(format_args!("an assignment to node {worker} failed: {error:#}"));
            AssignmentOutcome::Unanswered
        });
        meter.end_assignment(token, outcome);
    }

    async fn send_assignment(&self, assignment: &Assignment) -> Result<AssignmentOutcome> {
        let (driver, &Assignment { job, worker, ref handoffs }) = (self.driver, assignment);
        let mut outputs =
            self.rates.find_outputs(driver.workload(), job, assignment.count_used_references()).into_iter();
        let (mut rng, mut giver_calls, mut gifts) = (job.create_rng("scheduler"), Vec::new(), Vec::new());
        for handoff in handoffs {
            let reference = match handoff.object_index {
                Some(index) => &self.objects[&(handoff.shard, index)],
                None => &self.acquire_reference(ObjectDescriptor {
                    id: ObjectId(driver.allocate_id()),
                    host: handoff.shard,
                    is_fresh: true,
                }),
            };
            let object = reference.history.object;
            giver_calls.extend(object.is_fresh.then(|| reference.manage_object(ObjectCall::Create).left_future()));
            for _ in 0..handoff.giver_call_count {
                giver_calls.push(
                    reference
                        .query_unscored(CallShape::draw(&driver.workload().calls, &mut rng))
                        .map(CallOutcome::is_success)
                        .right_future(),
                );
            }
            let is_output = handoff.is_used && outputs.next() == Some(true);
            gifts.push(Gift {
                id: reference.history.record_give(NodeName { identity: worker, incarnation: 0 }),
                giver: driver.index(),
                token: self.key.issue_token(object, worker, is_output, job.start()),
                is_used: handoff.is_used,
            });
        }
        if T::IS_DEPLOYABLE {
            ensure!(!join_all(giver_calls).await.contains(&false), "a call of the giver failed");
        } else if !giver_calls.is_empty() {
            driver.spawn(join_all(giver_calls));
        }
        let send_time = driver.now();
        match self.transport.call(worker, Call::Assign(job, gifts)).await? {
            Answer::Assigned(timing) => Ok(AssignmentOutcome::from_reply(send_time, timing)),
            _ => bail!("the answer is not that of an assignment"),
        }
    }

    fn acquire_reference(&self, object: ObjectDescriptor) -> TokenReference<T> {
        TokenReference::new(
            self.driver,
            self.transport,
            self.key.issue_token(object, self.driver.index(), true, self.driver.now()),
        )
    }
}
