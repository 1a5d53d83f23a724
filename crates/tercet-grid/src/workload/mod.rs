//! Workload files: their tables, loading with `--set` overrides, and validation.
//!
//! Fields have the names of their keys, with the unit in the name. A share is a fraction of 1.

mod baseline;
mod distribution;
mod fault;
mod limit;
mod link;
mod load;
mod validation;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

pub use baseline::Baseline;
pub use distribution::{Distribution, Zipf};
pub use fault::{Fault, FaultKind, RestartMode, Target, Trigger};
pub use limit::{Limit, LimitKind, get_limit_kind};
pub use link::Link;

/// A validated workload file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub schema: u32,
    pub name: String,
    #[serde(default)]
    pub description: String,
    /// Length of the unscored ramp.
    pub warmup_s: f64,
    /// Length of the scored period. Every `at_s` counts from its start.
    pub duration_s: f64,
    /// Longest quiet time after all jobs are ended.
    pub drain_s: f64,
    pub scale: BTreeMap<ScaleName, Scale>,
    pub jobs: Jobs,
    pub calls: Calls,
    pub artifacts: Artifacts,
    pub bursts: Option<Bursts>,
    #[serde(default, rename = "step")]
    pub steps: Vec<Step>,
    #[serde(default, rename = "stampede")]
    pub stampedes: Vec<Stampede>,
    pub regift: Option<Regift>,
    pub reissue: Option<Reissue>,
    #[serde(default)]
    pub recipients: Vec<Recipients>,
    #[serde(default, rename = "probe")]
    pub probes: Vec<Probe>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    #[serde(default, rename = "link")]
    pub links: Vec<Link>,
    #[serde(default, rename = "class")]
    pub classes: Vec<TrafficClass>,
    /// Limits by metric name.
    #[serde(default)]
    pub pass: BTreeMap<String, Limit>,
    /// Whether each node serves Prometheus metrics and a health check over HTTP.
    #[serde(default)]
    pub monitoring: bool,
    /// Settings of `tercet::Config` that replace every node's own.
    #[serde(default)]
    pub node: toml::Table,
}

/// A share of the base jobs whose gifts have a traffic class. The other jobs have weight 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrafficClass {
    pub name: String,
    pub weight: u32,
    pub share: f64,
}

impl Workload {
    /// Returns the index of the `[[class]]` of a base job. The random `job_id` decides, so the table changes no schedule.
    pub fn select_class(&self, job_id: u64) -> Option<usize> {
        let mut remainder = job_id as f64 / u64::MAX as f64;
        self.classes.iter().position(|class| {
            remainder -= class.share;
            remainder < 0.0
        })
    }

    /// Removes the tables that apply only at another scale.
    pub fn select_scale(&mut self, scale_name: ScaleName) {
        self.stampedes.retain(|stampede| stampede.scale.is_none_or(|name| name == scale_name));
        self.links.retain(|link| link.scale.is_none_or(|name| name == scale_name));
    }

    /// Returns the periods during which consecutive steps raise a rate.
    pub fn list_overloads(&self) -> Vec<Range<Duration>> {
        let mut overloads = Vec::new();
        let mut start = None;
        for step in &self.steps {
            let time = self.to_run_time(step.at_s);
            if step.handoff_factor > 1.0 || step.call_factor > 1.0 {
                start.get_or_insert(time);
            } else {
                overloads.extend(start.take().map(|start| start..time));
            }
        }
        overloads.extend(start.map(|start| start..self.get_scored_range().end));
        overloads
    }

    /// Converts an `at_s` value to run time, which counts from the start of the warmup.
    pub fn to_run_time(&self, at_s: f64) -> Duration {
        Duration::from_secs_f64(self.warmup_s + at_s)
    }

    /// Returns the scored period in run time.
    pub fn get_scored_range(&self) -> Range<Duration> {
        self.to_run_time(0.0)..self.to_run_time(self.duration_s)
    }

    /// Returns the run time at which the drain ends at the latest.
    pub fn get_end_time(&self) -> Duration {
        self.to_run_time(self.duration_s + self.drain_s)
    }
}

/// The name of a `[scale.*]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum ScaleName {
    OneMachine,
    Fleet,
}

/// Node counts and base rates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scale {
    pub seed: u64,
    pub workers: u32,
    pub shards: u32,
    pub schedulers: u32,
    pub handoffs_per_min: f64,
    pub calls_per_s: f64,
    pub artifacts_per_s: f64,
    /// The number of cores to which each stampeded shard is pinned.
    pub stampede_shard_cores: Option<u32>,
    /// Advisory: the proportions in which machines without a `role` are divided among the roles.
    pub machines: Option<MachineCounts>,
    /// Advisory: the size of a machine that has no `cores` in the hosts file.
    pub cores_per_machine: Option<u32>,
    /// Advisory.
    pub memory_gib_per_machine: Option<f64>,
}

/// Machines by role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineCounts {
    pub worker: u32,
    pub shard: u32,
    pub scheduler: u32,
}

/// The contents of an assignment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Jobs {
    pub schedulers_per_worker: u32,
    pub objects_per_shard: u32,
    pub scheduler_zipf: f64,
    pub shard_zipf: f64,
    pub object_zipf: f64,
    /// Interval at which shard ranks are reshuffled; 0 means never.
    pub hot_set_shift_s: f64,
    pub refs: Distribution,
    pub duration_s: Distribution,
    /// Calls sent just before the gift, and not awaited.
    pub giver_calls: Distribution,
    pub fresh_object_share: f64,
    pub unused_ref_share: f64,
    pub idle_job_share: f64,
    /// The share of worker and shard pairs that have met before the run, and whose sessions have closed.
    #[serde(default)]
    pub known_pair_share: f64,
    /// The share of long-lived and fresh objects whose references and execution index outlast their shard's process.
    #[serde(default)]
    pub persistent_object_share: f64,
}

/// Small calls.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calls {
    /// Calls sent back to back on one reference.
    pub burst: Distribution,
    pub request_bytes: Distribution,
    pub reply_bytes: Distribution,
    /// Concurrent delay of the reply, subtracted from latency.
    pub service_us: Distribution,
    pub deadline_s: f64,
}

/// Streamed uploads and downloads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Artifacts {
    pub upload_share: f64,
    pub bytes: Distribution,
    pub stall_deadline_s: f64,
    /// The share of streams, a stampede's included, that declare their length.
    #[serde(default)]
    pub known_length_share: f64,
    /// Whether an interrupted artifact continues at its offset, on the same reference.
    #[serde(default)]
    pub resumable: bool,
}

/// Short random rises of the base rates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub mean_gap_s: f64,
    pub length_s: Distribution,
    pub handoff_factor: Distribution,
    pub call_factor: Distribution,
}

/// Factors of the base rates from `at_s` on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    pub at_s: f64,
    #[serde(default = "get_one")]
    pub handoff_factor: f64,
    #[serde(default = "get_one")]
    pub call_factor: f64,
}

/// Objects of one extra shard, given to many workers at once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stampede {
    pub at_s: f64,
    /// `fresh:LABEL`. Stampedes with one label share the shard and its residents.
    pub shard: String,
    pub recipients: u32,
    /// The workers that call the shard throughout the run. The first stampede of a label decides.
    #[serde(default = "get_default_resident_count")]
    pub residents: u32,
    pub window_ms: f64,
    pub givers: u32,
    pub objects: u32,
    pub giver_calls: u32,
    pub read_bytes: Distribution,
    #[serde(default = "Distribution::zero")]
    pub write_bytes: Distribution,
    pub hold_s: f64,
    #[serde(default)]
    pub read_mode: ReadMode,
    /// Stampedes with the same label fetch the same blob. Without one, each has its own.
    pub blob: Option<String>,
    /// The only scale at which the table applies.
    pub scale: Option<ScaleName>,
}

/// How the recipients of a stampede download.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadMode {
    /// Each downloads an artifact of its own from the shard.
    #[default]
    Direct,
    /// All fetch the same content, also from each other.
    Blob,
}

impl Stampede {
    const SHARD_PREFIX: &str = "fresh:";

    /// Returns the label by which a fault can name the shard.
    pub fn get_label(&self) -> &str {
        self.shard.strip_prefix(Self::SHARD_PREFIX).unwrap_or_default()
    }

    /// Returns the length of the content that all recipients fetch, if they do.
    pub fn get_blob_length(&self) -> Option<u64> {
        match (self.read_mode, &self.read_bytes) {
            (ReadMode::Blob, &Distribution::Fixed(length)) => Some(length as u64),
            _ => None,
        }
    }
}

/// Chains of onward gifts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Regift {
    pub share: f64,
    pub hops: Distribution,
    /// Wait before each hop; 0 gives the reference before it is confirmed.
    pub wait_ms: Distribution,
    pub calls_before: Distribution,
    pub large_predecessor_share: f64,
    pub large_predecessor_bytes: u64,
    pub fork_share: f64,
    pub drop_after_share: f64,
    pub next_holder: NextHolder,
}

/// Weights of the kinds of recipient of an onward gift.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NextHolder {
    pub other_worker: f64,
    pub existing_holder: f64,
    pub earlier_giver: f64,
    pub host: f64,
    #[serde(rename = "self")]
    pub same_node: f64,
}

/// How the application answers a failed job with a new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reissue {
    pub attempts: u32,
    pub backoff_ms: f64,
}

/// A share of the workers that misbehave in one way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipients {
    pub behavior: Behavior,
    pub share: f64,
    /// Required by `stop_reading`, `delayed_redeem`, `crash` and `pause`.
    pub delay_s: Option<Distribution>,
    /// Required by `slow_reader`.
    pub bytes_per_s: Option<Distribution>,
    /// Required by `replay`, `mutate`, `half_open`, `gift_flood` and `ignore_replies`.
    pub rate_per_s: Option<f64>,
}

impl Recipients {
    /// Draws from `delay_s`, or returns zero without it.
    pub fn draw_delay(&self, rng: &mut impl rand::Rng) -> Duration {
        Duration::from_secs_f64(self.delay_s.as_ref().map_or(0.0, |delay_s| delay_s.sample(rng)))
    }
}

/// The way in which a worker misbehaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    SlowReader,
    StopReading,
    DelayedRedeem,
    NeverRedeem,
    NeverRelease,
    Crash,
    Pause,
    Replay,
    WrongRecipient,
    Mutate,
    HalfOpen,
    GiftFlood,
    IgnoreReplies,
    CorruptRanges,
    ServeNothing,
}

/// A measurement on extra worker and shard pairs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Probe {
    pub at_s: f64,
    pub kind: ProbeKind,
    pub pairs: u32,
    pub call_gap_ms: f64,
    pub streams: u32,
    pub bytes: u64,
}

/// What a probe measures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeKind {
    /// The latency of small calls during bulk transfers in both directions.
    CallsBesideBulk,
    /// The scheduler's traffic for a job that uploads 1,000 bytes, and for one that uploads `bytes`.
    VolumePair,
}

/// Displays unit variants by their serialized names.
macro_rules! display_as_serialized {
    ($($name:ty),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                serde::Serialize::serialize(self, formatter)
            }
        }
    )*};
}
pub(crate) use display_as_serialized;

display_as_serialized!(ScaleName, Behavior, FaultKind);

/// Returns `share` of `node_count`, rounded up.
pub fn count_share(share: f64, node_count: usize) -> usize {
    // The tolerance keeps a product such as 0.07 * 100 = 7.000000000000001 at 7.
    (share * node_count as f64 - 1e-9).ceil() as usize
}

fn get_default_resident_count() -> u32 {
    50
}

fn get_one() -> f64 {
    1.0
}

#[cfg(test)]
pub mod tests;
