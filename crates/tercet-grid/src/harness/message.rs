//! The calls that every system makes on an object, and their replies.
//!
//! Structs are encoded as tuples, so that the IDs which the checks need add little to the sizes in the workload.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use tercet_check::{CallId, Digest, ObjectId, ReferenceId};
use twox_hash::XxHash3_64;

use crate::plan::NodeIndex;

/// A method of an object. The history identifies it by its discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Query,
    Get,
    Put,
    GetUploadOffset,
}

impl Method {
    /// The methods that the gift of a job's input allows.
    pub const READ_ONLY: [Self; 2] = [Self::Query, Self::Get];

    pub fn name(self) -> &'static str {
        match self {
            Self::Query => "query",
            Self::Get => "get",
            Self::Put => "put",
            Self::GetUploadOffset => "get_upload_offset",
        }
    }
}

/// The argument of every [`Method`].
#[derive(Debug, Serialize_tuple, Deserialize_tuple)]
pub struct Request {
    pub reference: ReferenceId,
    pub position: u32,
    /// The length of the reply's data, or of the artifact.
    pub byte_count: u64,
    pub service_us: u64,
    pub data: Bytes,
}

impl Request {
    pub fn call(&self) -> CallId {
        CallId { reference: self.reference, position: self.position }
    }

    pub fn service_time(&self) -> Duration {
        Duration::from_micros(self.service_us)
    }

    pub fn compute_digest(&self) -> Digest {
        compute_digest([self.reference.0, self.position.into(), self.byte_count, self.service_us], &self.data)
    }
}

/// Says which call ran, on which object, and when.
#[derive(Debug, Serialize_tuple, Deserialize_tuple)]
pub struct Reply {
    pub reference: ReferenceId,
    pub position: u32,
    pub object: ObjectId,
    /// The number of calls that the object ran before this one.
    pub execution_index: u64,
    pub data: Bytes,
}

impl Reply {
    pub fn compute_digest(&self) -> Digest {
        compute_digest([self.reference.0, self.position.into(), self.object.0, self.execution_index], &self.data)
    }
}

fn compute_digest(fields: [u64; 4], data: &[u8]) -> Digest {
    (XxHash3_64::oneshot(fields.map(u64::to_le_bytes).as_flattened()) ^ XxHash3_64::oneshot(data)) as Digest
}

/// How a call ended for its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallOutcome {
    Success,
    /// The call may have run, or its artifact was interrupted. The reference may still work.
    Unknown,
    Failure,
}

impl CallOutcome {
    pub fn is_success(self) -> bool {
        self == Self::Success
    }
}

impl From<bool> for CallOutcome {
    fn from(is_success: bool) -> Self {
        if is_success { Self::Success } else { Self::Failure }
    }
}

/// How an artifact ended for its reader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferOutcome {
    Intact,
    /// The stream ended in this error.
    Interrupted(String),
    /// The stream ended normally, but with a wrong length or digest.
    Corrupt,
}

/// The application's description of the object behind a reference.
#[derive(Clone, Copy, Debug, Serialize_tuple, Deserialize_tuple)]
pub struct ObjectDescriptor {
    pub id: ObjectId,
    pub host: NodeIndex,
    /// Whether the object was made for one job.
    pub is_fresh: bool,
}
