//! The objects that a shard hosts.

use std::collections::HashMap;

use parking_lot::Mutex;
use tercet::ByteStream;

use super::{
    blob::find_blob,
    instance::get_node,
    interface::{Download, Object, ObjectRef},
};
use crate::harness::{
    artifact::{Artifact, Verifier},
    driver::Driver,
    message::{ObjectDescriptor, Reply, Request, TransferOutcome},
    object::{HostedObject, describe_shared_object},
};

/// The long-lived objects of a shard. Each is created at its first use.
#[derive(Default)]
pub struct SharedObjects(Mutex<HashMap<u32, ObjectRef>>);

impl SharedObjects {
    pub fn open_object(&self, driver: &'static Driver, index: u32) -> ObjectRef {
        let create_object = || host_object(driver, describe_shared_object(driver, driver.name(), index));
        self.0.lock().entry(index).or_insert_with(create_object).clone()
    }
}

/// Creates an object on this node.
pub fn host_object(driver: &'static Driver, descriptor: ObjectDescriptor) -> ObjectRef {
    let drain_token = descriptor.is_fresh.then(|| driver.fresh_objects.token());
    ObjectRef::new(get_node(), HostedObject::create(driver, descriptor, drain_token))
}

impl Object for HostedObject {
    async fn query(&self, request: Request) -> Reply {
        self.answer_query(request).await
    }

    async fn get(&self, request: Request, blob_stampede: Option<u32>) -> (Reply, Download) {
        let create_stream =
            || Artifact::from_request(&request).create_declared_stream(&self.driver.workload().artifacts);
        let blob = blob_stampede.and_then(|stampede| find_blob(stampede)?.hosted.clone());
        (self.execute_request(&request, 0), blob.map_or_else(|| Download::Stream(create_stream()), Download::Blob))
    }

    async fn put(&self, request: Request, artifact: ByteStream) -> (Reply, TransferOutcome) {
        (self.execute_request(&request, 0), Verifier::new(Artifact::from_request(&request)).read_stream(artifact).await)
    }
}
