//! The objects that a shard hosts.

use std::collections::HashMap;

use parking_lot::Mutex;
use tercet::ByteStream;
use tercet_check::{Event, NodeName, ObjectId};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{
    artifact::{Artifact, Verifier, generate_bytes},
    driver::Driver,
    history::record_object_event,
    interface::{Object, ObjectDescriptor, ObjectRef, Reply, Request, TransferOutcome},
};
use crate::measure::ObjectEvent;

/// The long-lived objects of a shard. Each is created at its first use.
#[derive(Default)]
pub struct SharedObjects(Mutex<HashMap<u32, ObjectRef>>);

impl SharedObjects {
    pub fn open_object(&self, driver: &'static Driver, index: u32) -> ObjectRef {
        let create_object = || host_object(driver, describe_shared_object(driver, driver.name(), index));
        self.0.lock().entry(index).or_insert_with(create_object).clone()
    }
}

/// Describes long-lived object `index` of the process `host`. A holder derives the ID instead of trusting the host.
pub fn describe_shared_object(driver: &Driver, host: NodeName, index: u32) -> ObjectDescriptor {
    ObjectDescriptor { id: ObjectId(driver.compose_id(host, index.into())), host: host.identity, is_fresh: false }
}

/// Creates an object on this node.
pub fn host_object(driver: &'static Driver, descriptor: ObjectDescriptor) -> ObjectRef {
    let drain_token = descriptor.is_fresh.then(|| driver.fresh_objects.token());
    ObjectRef::new(driver.node(), HostedObject::create(driver, descriptor, drain_token))
}

pub struct HostedObject {
    driver: &'static Driver,
    descriptor: ObjectDescriptor,
    /// Locked until the run is recorded, so that the history has the order of the indexes.
    execution_count: Mutex<u64>,
    _drain_token: Option<TaskTrackerToken>,
}

impl HostedObject {
    pub fn create(
        driver: &'static Driver,
        descriptor: ObjectDescriptor,
        drain_token: Option<TaskTrackerToken>,
    ) -> Self {
        driver.record(Event::Create { object: descriptor.id });
        record_object_event(driver, descriptor, ObjectEvent::Created);
        Self { driver, descriptor, execution_count: Mutex::new(0), _drain_token: drain_token }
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
        reply
    }
}

impl Object for HostedObject {
    async fn query(&self, request: Request) -> Reply {
        let reply = self.execute_request(&request, request.byte_count as usize);
        if request.service_us > 0 {
            // Boxing keeps the future of the other calls small.
            Box::pin(self.driver.sleep_for(request.service_time())).await;
        }
        reply
    }

    async fn get(&self, request: Request) -> (Reply, ByteStream) {
        (self.execute_request(&request, 0), Artifact::from_request(&request).create_stream())
    }

    async fn put(&self, request: Request, artifact: ByteStream) -> (Reply, TransferOutcome) {
        (self.execute_request(&request, 0), Verifier::new(Artifact::from_request(&request)).read_stream(artifact).await)
    }
}

impl Drop for HostedObject {
    fn drop(&mut self) {
        self.driver.record(Event::Drop { object: self.descriptor.id });
        record_object_event(self.driver, self.descriptor, ObjectEvent::Dropped);
    }
}
