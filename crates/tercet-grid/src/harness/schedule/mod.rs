//! The open-loop schedule, which is a pure function of the plan.
//!
//! Each scheduler draws only its own [`Assignment`]s. A worker draws the work of a job from the job's ID and the
//! [`WorkRates`], which spread the grid's total rates over the references in use at each time.

mod assignments;
mod intensity;
mod work;

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use twox_hash::XxHash3_64;

pub use self::{
    assignments::draw_assignments,
    work::{Operation, WorkRates},
};
use crate::{
    measure::{AssignmentStart, Class},
    plan::NodeIndex,
    workload::Calls,
};

/// The time between two calls of a resident of a stampeded shard.
pub const RESIDENT_CALL_INTERVAL: Duration = Duration::from_millis(50);

/// A job, its worker and its references.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub job: Job,
    pub worker: NodeIndex,
    pub handoffs: Vec<Handoff>,
}

impl Assignment {
    pub fn describe_start(&self) -> AssignmentStart {
        let hosts = self.handoffs.iter().map(|handoff| handoff.shard).collect();
        AssignmentStart { class: self.job.class, scheduled: self.job.start(), worker: self.worker, hosts }
    }

    pub fn count_used_references(&self) -> usize {
        self.handoffs.iter().filter(|handoff| handoff.is_used).count()
    }
}

/// What a worker is told about a job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize_tuple, Deserialize_tuple)]
pub struct Job {
    /// Random. It also seeds everything that is drawn for the job.
    pub id: u64,
    pub class: Class,
    /// The run time at which the assignment is due.
    pub start_us: u64,
    pub duration_us: u64,
    pub activity: Activity,
}

impl Job {
    pub fn start(&self) -> Duration {
        Duration::from_micros(self.start_us)
    }

    pub fn duration(&self) -> Duration {
        Duration::from_micros(self.duration_us)
    }

    /// Creates a generator that depends only on the job's ID and `label`.
    pub fn create_rng(&self, label: &str) -> SmallRng {
        SmallRng::seed_from_u64(XxHash3_64::oneshot_with_seed(self.id, label.as_bytes()))
    }
}

/// What a job does after its first calls.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Activity {
    /// Takes its share of the base rates of calls and artifacts.
    Busy,
    /// Makes one last call on each used reference.
    Idle,
    /// Makes one download and one upload on each used reference. A size of 0 omits that transfer.
    Transfer { read_bytes: u64, write_bytes: u64 },
}

impl Activity {
    /// Returns the transfers that follow the first result of each used reference.
    pub fn list_transfers(self) -> impl Iterator<Item = Transfer> {
        let byte_counts = match self {
            Self::Transfer { read_bytes, write_bytes } => [read_bytes, write_bytes],
            Self::Busy | Self::Idle => [0, 0],
        };
        let transfers = std::iter::zip([false, true], byte_counts)
            .map(|(is_upload, byte_count)| Transfer { is_upload, byte_count });
        transfers.filter(|transfer| transfer.byte_count > 0)
    }
}

/// One reference of an assignment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Handoff {
    pub shard: NodeIndex,
    /// The index of a long-lived object, or `None` for an object that is made for the job.
    pub object_index: Option<u32>,
    pub is_used: bool,
    pub giver_call_count: u32,
}

/// An upload or a download.
#[derive(Clone, Copy, Debug, PartialEq, Serialize_tuple, Deserialize_tuple)]
pub struct Transfer {
    pub is_upload: bool,
    pub byte_count: u64,
}

/// The sizes and the service time of a call.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallShape {
    pub request_bytes: usize,
    /// The length of the reply's data, or of the artifact.
    pub byte_count: u64,
    pub service_time: Duration,
}

impl CallShape {
    /// Draws a small call.
    pub fn draw(calls: &Calls, rng: &mut impl Rng) -> Self {
        Self {
            request_bytes: calls.request_bytes.sample_integer(rng) as usize,
            byte_count: calls.reply_bytes.sample_integer(rng),
            service_time: Duration::from_micros(calls.service_us.sample_integer(rng)),
        }
    }
}

#[cfg(test)]
mod tests;
