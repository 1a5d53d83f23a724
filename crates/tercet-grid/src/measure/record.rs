//! The records of a measurement log.
//!
//! An operation has one record at its start and one at its end, so that a missing result is visible. Times are run
//! times on the clock of the node's machine.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use super::{Phases, Recording};
use crate::plan::NodeIndex;

/// The part of the workload that an operation belongs to. Each class is scored separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// Base jobs and their onward gifts.
    Base,
    /// A job that replaces a failed one.
    Reissue,
    /// A gift of the `[[stampede]]` with this index.
    Stampede(u32),
    /// A resident worker of the shard of the `[[stampede]]` with this index.
    Resident(u32),
    /// A pair of the `[[probe]]` with this index.
    Probe(u32),
    /// A base job of the `[[class]]` with this index, and its onward gifts.
    Weighted(u32),
}

impl Class {
    pub fn is_base(self) -> bool {
        matches!(self, Self::Base | Self::Weighted(_))
    }
}

/// An assignment that a scheduler is about to send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssignmentStart {
    /// The part of the workload.
    pub class: Class,
    /// The send time according to the plan.
    pub scheduled: Duration,
    /// The recipient.
    pub worker: NodeIndex,
    /// The host of each reference in the assignment.
    pub hosts: Vec<NodeIndex>,
}

/// The progress of a job on the worker's clock.
#[derive(Clone, Copy, Debug, Serialize_tuple, Deserialize_tuple)]
pub struct JobTimes {
    /// The first used reference returned a result.
    pub first_result: Duration,
    /// Every used reference had returned a result.
    pub all_ready: Duration,
    /// The worker returned from the assignment.
    pub replied: Duration,
}

/// The result of an assignment.
#[derive(Clone, Debug, Serialize_tuple, Deserialize_tuple)]
pub struct JobTiming {
    pub times: JobTimes,
    /// The host of the slowest used reference.
    pub slowest_host: Option<NodeIndex>,
    /// The phases of that reference's first call. They add up to the time from the job's arrival until `all_ready`.
    pub phases: Box<Phases>,
}

/// A job whose first calls have succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadyJob {
    /// When the scheduler had prepared the gifts and sent the assignment, on its own clock.
    pub send_time: Duration,
    pub timing: JobTiming,
}

/// The direction and the phases of an artifact.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArtifactDetails {
    pub is_upload: bool,
    pub recording: Recording,
}

/// How an assignment ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AssignmentOutcome {
    /// `Ready`, in the logs of 0.3 and earlier.
    ReadyWithoutPhases(JobTimes),
    /// The worker replied that a reference or a first call failed.
    Failed,
    /// The assignment could not be sent, or the worker did not reply.
    Unanswered,
    /// Every used reference returned a correct result.
    Ready(ReadyJob),
}

impl AssignmentOutcome {
    /// Returns the outcome of an assignment that was sent at `send_time`, and that the worker answered with `timing`.
    pub fn from_reply(send_time: Duration, timing: Option<JobTiming>) -> Self {
        timing.map_or(Self::Failed, |timing| Self::Ready(ReadyJob { send_time, timing }))
    }
}

/// A reference that this node holds and sends scored work on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReferenceStart {
    /// The part of the workload. Calls and artifacts inherit it.
    pub class: Class,
    /// The node that hosts the object.
    pub host: NodeIndex,
    /// The chain of givers, the most recent last. Empty if the reference is not a gift.
    pub givers: Vec<NodeIndex>,
}

/// A step in the life of a fresh object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectEvent {
    /// The host created the object.
    Created,
    /// The host dropped the object.
    Dropped,
    /// This node obtained a reference to the object.
    Held,
    /// This node released a reference to the object, or abandoned a certificate for it.
    Released,
}

/// The result of a measurement that is not an operation of the workload.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Probe {
    /// The goodput of one `calls_beside_bulk` pair.
    Goodput {
        /// Through byte streams; 0 if a stream failed.
        tercet_bytes_per_s: f64,
        /// Through plain TCP connections.
        plain_tcp_bytes_per_s: f64,
    },
    /// The scheduler's traffic, sent and received, during each half of a `volume_pair`.
    Volume {
        /// While the worker uploaded 1,000 bytes.
        small_job_bytes: u64,
        /// While the worker uploaded the probe's `bytes`.
        large_job_bytes: u64,
    },
}

/// A snapshot of a node's counters.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Gauges {
    /// Peers with a session or a connection.
    pub peer_count: u64,
    /// Bytes sent and received on all sockets since the process started.
    pub socket_bytes: u64,
    /// Calls that this node has refused to run.
    pub refused_call_count: u64,
}

/// One entry of a measurement log. An operation's ID is the number of earlier operations of its type in the log.
///
/// Logs of earlier releases must stay readable, so a variant keeps its index and its fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    Start { node: NodeIndex, time: Duration },
    Assignment { start: AssignmentStart, time: Duration },
    AssignmentEnd { assignment: u32, outcome: AssignmentOutcome, time: Duration },
    Reference { start: ReferenceStart, time: Duration },
    Settle { reference: u32, is_confirmed: bool, time: Duration },
    LostGift { start: ReferenceStart, recipient: NodeIndex, send_time: Duration, time: Duration },
    Burst { reference: u32, call_count: u32, scheduled: Duration, lateness_us: u64 },
    CallEnd { burst: u32, is_success: bool, elapsed_us: u64, service_us: u64 },
    Artifact { reference: u32, bytes: u64, scheduled: Duration },
    ArtifactEnd { artifact: u32, is_success: bool, time: Duration },
    Object { object: u64, host: NodeIndex, event: ObjectEvent, time: Duration },
    Probe(Probe),
    Gauges { gauges: Gauges, payload_bytes: u64, unscored_call_count: u64, time: Duration },
    WrongAnswer(String),
    Finish { time: Duration },
    FailedJob,
    ReissueEnd { failed: AssignmentStart, failure_time: Duration, is_ready: bool, time: Duration },
    BlobBytes { stampede: u32, sent_bytes: u64, foreign_rack_bytes: u64 },
    BrokenReference,
    ArtifactDetails { artifact: u32, details: ArtifactDetails },
    ResumedArtifact,
}
