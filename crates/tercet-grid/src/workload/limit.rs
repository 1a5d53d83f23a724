//! The `[pass]` table.

use serde::{Deserialize, Serialize};

/// The limit of one metric.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "expected a number, or a table with the keys `ms` and `rtts`")]
pub enum Limit {
    /// `ms` plus `rtts` times the unloaded p99 round trip.
    Latency {
        #[serde(default)]
        ms: f64,
        #[serde(default)]
        rtts: f64,
    },
    /// A floor or a ceiling; in milliseconds for a latency.
    Value(f64),
}

/// How a metric is compared with its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LimitKind {
    /// A ceiling that may depend on the round trip.
    Latency,
    Floor,
    Ceiling,
}

pub(super) const METRICS: [(&str, LimitKind); 47] = [
    ("all_ready_p99", LimitKind::Latency),
    ("first_result_p99", LimitKind::Latency),
    ("call_p99", LimitKind::Latency),
    ("beside_bulk_call_p99", LimitKind::Latency),
    ("resident_call_p99", LimitKind::Latency),
    ("stampede_first_result_p99", LimitKind::Latency),
    ("stampede_transfer_end_p50", LimitKind::Latency),
    ("stampede_transfer_end_p99", LimitKind::Latency),
    ("stampede_transfer_end_max", LimitKind::Latency),
    ("handoff_success", LimitKind::Floor),
    ("call_success", LimitKind::Floor),
    ("artifact_success", LimitKind::Floor),
    ("stampede_success", LimitKind::Floor),
    ("survivor_call_success", LimitKind::Floor),
    ("bulk_vs_plain_tcp", LimitKind::Floor),
    ("failed_jobs", LimitKind::Ceiling),
    ("min_order_races", LimitKind::Floor),
    ("min_unknown_calls", LimitKind::Floor),
    ("min_resumed_artifacts", LimitKind::Floor),
    ("stampede_memory_mib", LimitKind::Ceiling),
    ("link_drop_share", LimitKind::Ceiling),
    ("scheduler_bytes_per_handoff", LimitKind::Ceiling),
    ("scheduler_volume_extra_bytes", LimitKind::Ceiling),
    ("worker_connections_mean", LimitKind::Ceiling),
    ("shard_memory_mib", LimitKind::Ceiling),
    ("scheduler_memory_mib", LimitKind::Ceiling),
    ("memory_growth_ratio", LimitKind::Ceiling),
    ("reclaim_s", LimitKind::Ceiling),
    ("recovery_s", LimitKind::Ceiling),
    ("survivor_latency_ratio", LimitKind::Ceiling),
    ("affected_all_ready_p99", LimitKind::Latency),
    ("affected_call_p99", LimitKind::Latency),
    ("affected_handoff_success", LimitKind::Floor),
    ("affected_call_success", LimitKind::Floor),
    ("affected_artifact_success", LimitKind::Floor),
    ("reissued_jobs", LimitKind::Ceiling),
    ("broken_references", LimitKind::Ceiling),
    ("artifact_slowdown_p50", LimitKind::Ceiling),
    ("artifact_slowdown_p99", LimitKind::Ceiling),
    ("class_all_ready_p99", LimitKind::Latency),
    ("class_artifact_slowdown_p99", LimitKind::Ceiling),
    ("stampede_link_use", LimitKind::Floor),
    ("stampede_copy_ratio_p50", LimitKind::Ceiling),
    ("stampede_copy_ratio_p99", LimitKind::Ceiling),
    ("stampede_copy_ratio_max", LimitKind::Ceiling),
    ("stampede_shard_copies", LimitKind::Ceiling),
    ("stampede_uplink_copies", LimitKind::Ceiling),
];

/// Returns how the metric `metric_name` is limited, or `None` if `[pass]` has no such key.
pub fn get_limit_kind(metric_name: &str) -> Option<LimitKind> {
    METRICS.iter().find(|(name, _)| *name == metric_name).map(|(_, kind)| *kind)
}
