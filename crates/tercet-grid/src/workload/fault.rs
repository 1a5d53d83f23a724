//! The `[[fault]]` table.

use serde::{Deserialize, Serialize};

use super::{Distribution, Stampede};

/// One fault. Validation ensures that the keys which `kind` needs are present.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub kind: FaultKind,
    #[serde(default)]
    pub length_s: f64,
    #[serde(default)]
    pub target: Target,
    #[serde(default = "super::get_one")]
    pub share: f64,
    /// The other end of a network fault.
    #[serde(default)]
    pub peer: Target,
    /// Restricts `target` to the nodes on the machines with these indexes.
    pub machines: Option<Vec<usize>>,
    /// Another tool injects this fault; the driver only accounts for it.
    #[serde(default)]
    pub external: bool,
    pub every_s: Option<f64>,
    pub mode: Option<RestartMode>,
    pub trigger: Option<Trigger>,
    pub offset_s: Option<Distribution>,
    /// Affects only packets from the target to the peer.
    #[serde(default)]
    pub one_way: bool,
    pub delay_ms: Option<f64>,
    pub loss: Option<f64>,
    pub duplicate: Option<f64>,
    pub reorder: Option<f64>,
    pub idle_s: Option<f64>,
}

/// What a fault does to its targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, and a restart after `length_s`.
    KillRestart,
    /// As `KillRestart`, but peers receive no close and no ICMP error.
    PowerLoss,
    /// A restart of one target each `every_s`, as `mode` says.
    RollingRestart,
    /// `KillRestart`, after which each target keeps another target's address.
    SwapAddresses,
    /// `KillRestart` at the target's next gift.
    KillGiver,
    /// SIGSTOP for `length_s`.
    Pause,
    /// Moves the wall clock of the target processes by `offset_s`.
    ClockStep,
    /// Drops every packet silently.
    Cut,
    /// Delays every packet by `delay_ms`.
    Delay,
    /// Drops, duplicates and reorders packets at random.
    Lossy,
    /// Resets TCP connections each `every_s`.
    ResetConnections,
    /// Forgets flows that were silent for `idle_s`, as a stateful firewall does.
    DropIdleFlows,
}

impl FaultKind {
    /// Returns whether the fault acts on packets or sockets, and so needs the run's own network namespace.
    pub fn needs_namespace(self) -> bool {
        use FaultKind::*;
        matches!(self, PowerLoss | Cut | Delay | Lossy | ResetConnections | DropIdleFlows)
    }
}

/// How `rolling_restart` replaces a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestartMode {
    /// It drains and shuts down. After `length_s` it is killed if it still runs, and the next one starts.
    #[default]
    Drain,
    /// It shuts down for a restart, and the next one starts `length_s` after its exit. That is also the grace period.
    Restart,
    /// The next one starts first, and takes the node over after a grace period of `length_s`.
    TakeOver,
}

/// The moment at which `kill_giver` kills.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trigger {
    AfterSend,
    AfterComplete,
}

/// A set of nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Workers,
    Shards,
    Schedulers,
    #[default]
    Any,
    /// The shards in order of their rank when the fault starts.
    HottestShards,
    /// A stampeded shard, as `LABEL` or `fresh:LABEL`.
    #[serde(untagged)]
    Stampede(String),
}

impl Target {
    /// Returns whether this is the shard of `stampede`.
    pub fn is_shard_of(&self, stampede: &Stampede) -> bool {
        matches!(self, Self::Stampede(label) if *label == stampede.shard || label == stampede.get_label())
    }
}
