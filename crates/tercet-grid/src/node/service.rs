//! Routes the calls of a node's published [`Service`] to its role.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet::{Node, ObjectKey, Remote};
use tercet_check::{NodeName, ObjectId};

use super::{
    instance::get_node,
    interface::{Gift, ObjectRef, SERVICE_NAME, Service, ServiceRef},
    regift,
    shard::{SharedObjects, host_fresh_object},
    worker::Worker,
};
use crate::{
    harness::{driver::Driver, schedule::Job},
    measure::{Class, JobTiming},
    plan::Role,
};

/// Publishes this node's service, and returns a local reference to it.
///
/// A shard's service is persistent if all its objects are. Otherwise its end tells schedulers to fetch new references.
pub fn publish_service(driver: &'static Driver) -> Result<ServiceRef> {
    let mut service = create_service(driver, get_node())?;
    if driver.role() == Role::Shard && driver.workload().jobs.persistent_object_share == 1.0 {
        service = get_node().host_persistent(ObjectKey::new(SERVICE_NAME)?, service)?;
    }
    let class_names = get_node().config().traffic_classes.keys();
    get_node().publish(SERVICE_NAME, &service.allow_classes(class_names))?;
    Ok(service)
}

pub fn create_service(driver: &'static Driver, node: &Node) -> Result<ServiceRef> {
    let worker = (driver.role() == Role::Worker).then(|| Worker::start(driver)).transpose()?;
    Ok(ServiceRef::new(node, NodeService { driver, objects: SharedObjects::default(), worker }))
}

struct NodeService {
    driver: &'static Driver,
    objects: SharedObjects,
    worker: Option<&'static Worker>,
}

impl Service for NodeService {
    async fn get_name(&self) -> NodeName {
        self.driver.name()
    }

    async fn open_objects(&self, indexes: Vec<u32>) -> Vec<ObjectRef> {
        let objects = try_join_all(indexes.into_iter().map(|index| self.objects.open_object(self.driver, index)));
        objects.await.expect("the loader returns every long-lived object")
    }

    async fn create_object(&self, id: ObjectId) -> ObjectRef {
        self.driver.wait_for_start().await;
        host_fresh_object(self.driver, id).expect("a shard with persistent objects has a state directory")
    }

    async fn assign(&self, job: Job, gifts: Vec<Gift>) -> Option<JobTiming> {
        self.worker?.accept_job(job, gifts).await
    }

    async fn wait_for_job(&self, id: u64) -> bool {
        match self.worker.and_then(|worker| worker.find_job(id)) {
            Some(group) => group.wait().await,
            None => false,
        }
    }

    async fn accept_gift(&self, class: Class, gift: Gift, hold_time: Duration) {
        self.driver.wait_for_start().await;
        regift::accept_gift(self.driver, class, gift, hold_time).await;
    }
}
