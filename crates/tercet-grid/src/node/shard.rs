//! The objects that a shard hosts.

use std::{collections::HashMap, sync::LazyLock};

use anyhow::Result;
use parking_lot::Mutex;
use tercet::{ByteStream, Node, NodeBuilder, ObjectKey, Reference, ReferenceError, Remote};
use tercet_check::{NodeName, ObjectId};

use super::{
    blob::find_blob,
    instance::{get_node, register_node},
    interface::{Download, Object, ObjectRef, SERVICE_NAME},
    service::create_service,
};
use crate::{
    harness::{
        artifact::{Artifact, Verifier},
        driver::Driver,
        message::{ObjectDescriptor, Reply, Request, TransferOutcome},
        object::{HostedObject, describe_shared_object, is_persistent},
        remainder::Remainder,
        store::{PreloadedStore, Store},
    },
    layout::STATE_DIRECTORY,
    plan::Role,
};

static PRELOADED_STORE: Mutex<Option<PreloadedStore>> = Mutex::new(None);
/// Its first use follows the start of the node, and therefore the last write of a predecessor.
static STORE: LazyLock<Store> = LazyLock::new(|| {
    let store = PRELOADED_STORE.lock().take().expect("`configure_persistence` has opened the store of a shard");
    store.finish_loading().expect("the store's logs are intact")
});

/// Opens a shard's store, and gives `builder` a state directory and a loader, if the workload needs them.
pub fn configure_persistence(driver: &'static Driver, builder: NodeBuilder) -> Result<NodeBuilder> {
    let directory = driver.process.directory.join(STATE_DIRECTORY).join(driver.index().to_string());
    let is_shard = driver.role() == Role::Shard;
    let has_persistent_objects = is_shard && driver.workload().jobs.persistent_object_share > 0.0;
    if has_persistent_objects || (is_shard && driver.workload().artifacts.resumable) {
        *PRELOADED_STORE.lock() = Some(PreloadedStore::open(&directory, driver.process.generation)?);
    }
    Ok(match has_persistent_objects || driver.plan().has_planned_restart(driver.index()) {
        true => builder
            .state_directory(directory.join("node"))
            .object_loader(move |node, key| load_object(driver, node, key)),
        false => builder,
    })
}

/// The long-lived objects of a shard. Each is created or loaded at its first use.
#[derive(Default)]
pub struct SharedObjects(Mutex<HashMap<u32, ObjectRef>>);

impl SharedObjects {
    pub async fn open_object(&self, driver: &'static Driver, index: u32) -> Result<ObjectRef, ReferenceError> {
        let descriptor = describe_shared_object(driver, NodeName { incarnation: 0, ..driver.name() }, index);
        if is_persistent(driver, descriptor.id) {
            let object: ObjectRef = get_node().load_persistent(create_key(descriptor)).await?;
            self.0.lock().insert(index, object.clone());
            return Ok(object);
        }
        let descriptor = describe_shared_object(driver, driver.name(), index);
        Ok(self.0.lock().entry(index).or_insert_with(|| create_instance(driver, get_node(), descriptor, None)).clone())
    }
}

/// Creates a fresh object on this node.
pub fn host_fresh_object(driver: &'static Driver, id: ObjectId) -> Result<ObjectRef, ReferenceError> {
    let descriptor = ObjectDescriptor { id, host: driver.index(), is_fresh: true };
    if !is_persistent(driver, id) {
        return Ok(create_instance(driver, get_node(), descriptor, None));
    }
    STORE.store_execution_count(id, 0);
    get_node().host_persistent(create_key(descriptor), create_instance(driver, get_node(), descriptor, Some(&STORE)))
}

/// A long-lived object always exists, and a fresh one if the store has it.
async fn load_object(driver: &'static Driver, node: Node, key: ObjectKey) -> Result<Option<Reference>> {
    register_node(&node);
    if key.as_bytes() == SERVICE_NAME.as_bytes() {
        return Ok(Some(create_service(driver, &node)?.as_reference().clone()));
    }
    let descriptor: ObjectDescriptor = postcard::from_bytes(key.as_bytes())?;
    if descriptor.is_fresh {
        driver.wait_for_start().await;
    }
    let exists = !descriptor.is_fresh || STORE.get_execution_count(descriptor.id).is_some();
    Ok(exists.then(|| create_instance(driver, &node, descriptor, Some(&STORE)).as_reference().clone()))
}

fn create_instance(
    driver: &'static Driver,
    node: &Node,
    descriptor: ObjectDescriptor,
    store: Option<&'static Store>,
) -> ObjectRef {
    let drain_token = descriptor.is_fresh.then(|| driver.fresh_objects.token());
    ObjectRef::new(node, HostedObject::create(driver, descriptor, store, drain_token))
}

fn create_key(descriptor: ObjectDescriptor) -> ObjectKey {
    let bytes = postcard::to_vec(&descriptor).expect("a descriptor has only integers");
    ObjectKey::new(bytes).expect("a descriptor has 3 to 16 bytes")
}

impl Object for HostedObject {
    async fn query(&self, request: Request) -> Reply {
        self.answer_query(request).await
    }

    async fn get(
        &self,
        request: Request,
        blob_stampede: Option<u32>,
        remainder: Option<Remainder>,
    ) -> (Reply, Download) {
        let create_stream = || {
            let Remainder { artifact, offset } = remainder.unwrap_or_else(|| Remainder::from_request(&request));
            artifact.create_declared_stream(offset, &self.driver.workload().artifacts)
        };
        let blob = blob_stampede.and_then(|stampede| find_blob(stampede)?.hosted.clone());
        (self.execute_request(&request, 0), blob.map_or_else(|| Download::Stream(create_stream()), Download::Blob))
    }

    async fn put(
        &self,
        request: Request,
        stream: ByteStream,
        remainder: Option<Remainder>,
    ) -> (Reply, TransferOutcome) {
        let reply = self.execute_request(&request, 0);
        let outcome = match remainder {
            None => Verifier::new(Artifact::from_request(&request)).read_stream(stream).await,
            // The artifact would have a gap.
            Some(Remainder { artifact, offset }) if offset > STORE.get_upload_offset(artifact) => {
                TransferOutcome::Corrupt
            }
            Some(remainder) => {
                let store_offset = |offset| STORE.store_upload_offset(remainder.artifact, offset);
                Box::pin(remainder.read_stream(stream, store_offset)).await
            }
        };
        (reply, outcome)
    }

    async fn get_upload_offset(&self, request: Request, artifact: Artifact) -> (Reply, u64) {
        (self.execute_request(&request, 0), STORE.get_upload_offset(artifact))
    }
}
