//! The remote interfaces of a workload run, and their messages.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use tercet::{ByteStream, Certificate};
use tercet_blob::BlobRef;
use tercet_check::{GiftId, NodeName, ObjectId};

use crate::{
    harness::{
        artifact::Artifact,
        message::{ObjectDescriptor, Reply, Request, TransferOutcome},
        remainder::Remainder,
        schedule::Job,
    },
    measure::{Class, JobTiming},
    plan::NodeIndex,
};

/// The name under which every node publishes its [`Service`].
pub const SERVICE_NAME: &str = "grid";

/// The entry point of a node. Its calls are not part of the history.
#[tercet::interface]
pub trait Service {
    /// Returns the name of the process.
    async fn get_name(&self) -> NodeName;

    /// On a shard: returns the long-lived objects with these indexes.
    async fn open_objects(&self, indexes: Vec<u32>) -> Vec<ObjectRef>;

    /// On a shard: creates an object that lives until its last reference is released.
    async fn create_object(&self, id: ObjectId) -> ObjectRef;

    /// On a worker: starts `job`, and returns when its first calls have ended. Returns `None` if one failed.
    #[concurrent]
    async fn assign(&self, job: Job, gifts: Vec<Gift>) -> Option<JobTiming>;

    /// On a worker: waits until the job has ended or failed, and has no call in progress. Returns whether it succeeded.
    #[concurrent]
    async fn wait_for_job(&self, id: u64) -> bool;

    /// Takes an onward gift for at least `hold_time`, and returns when the rest of its chain has ended.
    #[concurrent]
    async fn accept_gift(&self, class: Class, gift: Gift, hold_time: Duration);
}

/// An object of a shard. All its calls are part of the history.
#[tercet::interface]
pub trait Object {
    /// Returns `request.byte_count` bytes after `request.service_us`.
    #[concurrent]
    async fn query(&self, request: Request) -> Reply;

    /// Returns the blob of the stampede with the index `blob_stampede`, or else `remainder`, or else an artifact of
    /// `request.byte_count` bytes.
    #[concurrent]
    async fn get(
        &self,
        request: Request,
        blob_stampede: Option<u32>,
        remainder: Option<Remainder>,
    ) -> (Reply, Download);

    /// Reads `remainder`, or else an artifact of `request.byte_count` bytes.
    #[concurrent]
    async fn put(&self, request: Request, stream: ByteStream, remainder: Option<Remainder>)
    -> (Reply, TransferOutcome);

    /// Returns the offset at which an interrupted upload of `artifact` can continue.
    #[concurrent]
    async fn get_upload_offset(&self, request: Request, artifact: Artifact) -> (Reply, u64);
}

/// The content that [`Object::get`] returns.
#[derive(Serialize, Deserialize)]
pub enum Download {
    Stream(ByteStream),
    Blob(BlobRef),
}

/// One handoff.
#[derive(Serialize_tuple, Deserialize_tuple)]
pub struct Gift {
    pub id: GiftId,
    pub object: ObjectDescriptor,
    /// The chain of givers, the most recent last.
    pub givers: Vec<NodeIndex>,
    pub capability: Capability,
    /// Whether the recipient calls the object.
    pub is_used: bool,
    /// The onward gifts that follow, in order.
    pub hops: Vec<Hop>,
}

/// The form in which a reference travels.
#[derive(Serialize, Deserialize)]
pub enum Capability {
    /// The library redeems it on arrival.
    Reference(ObjectRef),
    /// The application redeems it, which lets a misbehaving recipient do so late, twice or never.
    Certificate(Box<Certificate>),
}

/// One onward gift in a chain.
#[derive(Serialize_tuple, Deserialize_tuple)]
pub struct Hop {
    /// Seeds the giver's wait and calls.
    pub seed: u64,
    /// The holder that continues the chain.
    pub recipient: Peer,
    /// A second recipient, which does not.
    pub fork: Option<Peer>,
}

/// One process of a node.
#[derive(Clone, Serialize_tuple, Deserialize_tuple)]
pub struct Peer {
    pub name: NodeName,
    pub service: ServiceRef,
}
