//! An object of a shard, which records each call that it runs.

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tercet_check::{Event, NodeName, ObjectId};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{
    artifact::generate_bytes,
    driver::Driver,
    history::record_object_event,
    message::{ObjectDescriptor, Reply, Request},
    store::Store,
};
use crate::measure::ObjectEvent;

/// Describes long-lived object `index` of the process `host`. A holder derives the ID instead of trusting the host.
pub fn describe_shared_object(driver: &Driver, host: NodeName, index: u32) -> ObjectDescriptor {
    let [persistent_id, id] =
        [NodeName { incarnation: 0, ..host }, host].map(|process| ObjectId(driver.compose_id(process, index.into())));
    let id = if is_persistent(driver, persistent_id) { persistent_id } else { id };
    ObjectDescriptor { id, host: host.identity, is_fresh: false }
}

/// Returns whether the object `id` is in the `persistent_object_share`. A long-lived one is named by its first ID.
pub fn is_persistent(driver: &Driver, id: ObjectId) -> bool {
    let share = driver.workload().jobs.persistent_object_share;
    share > 0.0 && SmallRng::seed_from_u64(id.0 ^ driver.plan().seed).random_bool(share)
}

pub struct HostedObject {
    pub driver: &'static Driver,
    descriptor: ObjectDescriptor,
    /// Locked until the run is recorded, so that the history has the order of the indexes.
    execution_count: Mutex<u64>,
    /// Where a persistent object keeps `execution_count`.
    store: Option<&'static Store>,
    _drain_token: Option<TaskTrackerToken>,
}

impl HostedObject {
    /// Creates an object or, with a `store`, an instance of a persistent one.
    pub fn create(
        driver: &'static Driver,
        descriptor: ObjectDescriptor,
        store: Option<&'static Store>,
        drain_token: Option<TaskTrackerToken>,
    ) -> Self {
        let object = descriptor.id;
        driver.record(if store.is_some() { Event::Load { object } } else { Event::Create { object } });
        record_object_event(driver, descriptor, ObjectEvent::Created);
        let execution_count = store.and_then(|store| store.get_execution_count(object)).unwrap_or(0).into();
        Self { driver, descriptor, execution_count, store, _drain_token: drain_token }
    }

    /// Records that `request` runs, and returns its reply with `reply_bytes` of data.
    pub fn execute_request(&self, request: &Request, reply_bytes: usize) -> Reply {
        let (object, digest) = (self.descriptor.id, request.compute_digest());
        let mut execution_count = self.execution_count.lock();
        let reply = Reply {
            reference: request.reference,
            position: request.position,
            object,
            execution_index: *execution_count,
            data: generate_bytes(digest.into(), reply_bytes).into(),
        };
        let reply_digest = Some(reply.compute_digest());
        self.driver.record(Event::Run { call: request.call(), object, digest, reply_digest });
        *execution_count += 1;
        if let Some(store) = self.store {
            store.store_execution_count(object, *execution_count);
        }
        reply
    }

    /// Runs `request`, and returns its reply after the service time.
    pub async fn answer_query(&self, request: Request) -> Reply {
        let reply = self.execute_request(&request, request.byte_count as usize);
        if request.service_us > 0 {
            // Boxing keeps the future of the other calls small.
            Box::pin(self.driver.sleep_for(request.service_time())).await;
        }
        reply
    }
}

impl Drop for HostedObject {
    fn drop(&mut self) {
        self.driver.record(Event::Drop { object: self.descriptor.id });
        record_object_event(self.driver, self.descriptor, ObjectEvent::Dropped);
    }
}
