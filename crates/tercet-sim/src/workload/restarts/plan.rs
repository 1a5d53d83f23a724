//! The faults of a run with restarts.

use std::time::Duration;

use tercet::Config;
use tercet_check::NodeName;
use tercet_proto::Features;

use crate::random::Random;
use crate::workload::plan::{Fault, FaultKind, LOAD_START, Plan, Role};

/// The wall clock at the start of a run.
const FIRST_WALL_TIME: Duration = Duration::from_secs(1_800_000_000);
/// The longest fault of a benign run. Consecutive ones stay far below the lease.
const MAX_SHORT_FAULT: Duration = Duration::from_secs(4);
/// In a faultless run, a process has started by this time after its predecessor's restart has begun.
const MIN_PROCESS_LIFETIME: Duration = Duration::from_millis(1200);

/// The default has none of these faults.
#[derive(Clone, Debug, Default)]
pub struct RestartPlan {
    /// Nothing may break a reference to a persistent object, except its program or its giver's.
    pub is_benign: bool,
    /// Most of the hosts' faults are planned restarts, and the next fault often hits one of their steps.
    pub has_planned_restarts: bool,
    /// Those are the only faults, so nothing may fail.
    pub is_faultless: bool,
    /// Some planned restart passes no record.
    pub lacks_records: bool,
    pub has_evictions: bool,
    pub has_loader_errors: bool,
    /// Hosts also receive, give and revoke references, to their own objects too.
    pub has_holding_hosts: bool,
    has_mixed_features: bool,
    /// Tokens are renewed and expire, the log is purged and overflows, and handlers outlast a shutdown.
    has_low_limits: bool,
    pub disk: DiskSettings,
    /// The probability that a datagram is delivered again to each later process of its destination.
    pub replay_probability: f64,
    /// From each time on, the wall clocks are ahead by this many seconds.
    clock_offsets: Vec<(Duration, i64)>,
    /// The directory of the process that each fault starts.
    directories: Vec<Directory>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskSettings {
    pub max_latency: Duration,
    /// The probability that each step of a write fails.
    pub error_probability: f64,
}

/// The numbers tell directories apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Directory {
    Original,
    Empty(usize),
    Copy(usize),
    Absent,
}

impl RestartPlan {
    pub fn read_wall_clock(&self, elapsed: Duration) -> Duration {
        let offset_seconds = self.clock_offsets.iter().rfind(|(time, _)| *time <= elapsed).map_or(0, |step| step.1);
        Duration::from_secs(FIRST_WALL_TIME.as_secs().saturating_add_signed(offset_seconds)) + elapsed
    }

    pub fn has_clock_steps(&self) -> bool {
        !self.clock_offsets.is_empty()
    }

    /// Only a successor with the record accepts a certificate that outlasts the suspension.
    pub fn delays_certificates(&self) -> bool {
        self.has_planned_restarts && !(self.is_faultless && self.lacks_records)
    }

    pub fn find_directory(&self, process: NodeName) -> Directory {
        process.incarnation.checked_sub(1).map_or(Directory::Original, |index| self.directories[index as usize])
    }

    fn draw_planned_restart(&self, random: &mut Random) -> FaultKind {
        FaultKind::Restart { has_record: !self.lacks_records || random.draw_bool(0.5) }
    }

    pub fn draw_config(&self, random: &mut Random) -> Config {
        let subset = Features::from_bits_truncate(random.draw_integer(0..=u32::MAX as usize) as u32);
        let is_masked = self.has_mixed_features && random.draw_bool(0.3);
        let masked_features = if is_masked { random.choose_item([Features::all(), subset]) } else { Features::empty() };
        let mut config = Config { masked_features, ..Config::default() };
        if self.has_low_limits {
            config.restore_token_lifetime = Duration::from_secs(random.choose_item([2, 6, 20, 3600]));
            config.max_logged_revocations = random.choose_item([1, 3, 1000]);
            config.max_concurrent_loads = random.choose_item([1, 64]);
            config.shutdown_timeout = Duration::from_millis(random.choose_item([10, 10_000]));
        }
        config
    }
}

impl Plan {
    /// A third of the seeds are benign. The others each enable a random subset of the further faults. The odd
    /// ones have planned restarts, and half of those that are benign have nothing else.
    pub(in crate::workload) fn add_restarts(&mut self, random: &mut Random) {
        let (is_benign, has_planned_restarts) = (random.draw_bool(1.0 / 3.0), self.seed % 2 == 1);
        let [is_faultless, lacks_records] =
            [0.5, 0.4].map(|probability| has_planned_restarts && random.draw_bool(probability));
        let is_faultless = is_faultless && is_benign;
        let [has_evictions, has_loader_errors, has_mixed_features, has_disk_errors, has_low_limits] =
            std::array::from_fn(|_| !is_benign && random.draw_bool(0.3));
        let [has_clock_steps, has_other_directories, has_long_faults, has_holding_hosts] =
            std::array::from_fn(|_| !is_benign && random.draw_bool(0.4));
        let max_latency = Duration::from_millis(if is_faultless { 2 } else { random.choose_item([2, 20, 500]) });
        self.restarts = RestartPlan {
            is_benign,
            has_planned_restarts,
            is_faultless,
            lacks_records,
            has_evictions,
            has_loader_errors,
            has_holding_hosts,
            has_mixed_features,
            has_low_limits,
            disk: DiskSettings {
                max_latency,
                error_probability: if has_disk_errors { random.choose_item([0.05, 0.3]) } else { 0.0 },
            },
            replay_probability: random.draw_probability(0.1),
            ..RestartPlan::default()
        };
        let mut time = Duration::ZERO;
        while has_clock_steps && time < self.load_end {
            let offset_seconds = random.choose_item([0, 0, 20, 1800, 3590, 4000, 8000, 100_000]);
            self.restarts.clock_offsets.push((time, offset_seconds * random.choose_item([-1, 1])));
            time += Duration::from_millis(random.draw_integer(100..=5000) as u64);
        }
        for node in 0..self.nodes.len() {
            match self.nodes[node].role {
                Role::Shard if is_faultless => self.add_planned_restarts(node, random),
                _ if is_faultless => {}
                _ => self.add_node_faults(node, has_other_directories, has_long_faults, random),
            }
        }
    }

    fn add_planned_restarts(&mut self, node: usize, random: &mut Random) {
        let mut end = LOAD_START;
        while let start = end + random.draw_duration(MIN_PROCESS_LIFETIME..=3 * MIN_PROCESS_LIFETIME)
            && start < self.load_end
        {
            end = start + random.draw_duration(Duration::from_millis(1)..=MIN_PROCESS_LIFETIME);
            self.faults.push(Fault { node, kind: self.restarts.draw_planned_restart(random), period: start..end });
            self.restarts.directories.push(Directory::Original);
        }
    }

    fn add_node_faults(
        &mut self,
        node: usize,
        has_other_directories: bool,
        has_long_faults: bool,
        random: &mut Random,
    ) {
        use FaultKind::*;
        let (is_host, mut end, mut directory) = (self.nodes[node].role == Role::Shard, LOAD_START, Directory::Original);
        loop {
            // A short gap makes a fault hit a process that is starting or restoring.
            let max_gap_ms = if is_host { random.choose_item([30, 600, 4000, 8000]) } else { 12_000 };
            let start = end + Duration::from_millis(random.draw_integer(1..=max_gap_ms) as u64);
            if start > self.load_end {
                return;
            }
            let kind = match is_host {
                true if self.restarts.has_planned_restarts && random.draw_bool(0.6) => {
                    self.restarts.draw_planned_restart(random)
                }
                true => {
                    random.choose_item([Kill, Kill, Kill, PowerLoss, PowerLoss, Shutdown, Shutdown, Pause, Isolation])
                }
                false => random.choose_item([Pause, Pause, Isolation, Isolation, Isolation, Kill]),
            };
            let min_duration = Duration::from_millis(if is_host { 2 } else { 200 });
            end = start + random.draw_duration(min_duration..=MAX_SHORT_FAULT);
            if matches!(kind, Restart { .. }) && random.draw_bool(0.6) {
                end = start + random.draw_duration(Duration::from_millis(1)..=Duration::from_millis(100));
            }
            if has_long_faults && random.draw_bool(0.04) {
                end += Duration::from_secs(random.draw_integer(20..=90) as u64);
            }
            // Only one directory's lock separates a successor from a process that is shutting down.
            if has_other_directories && matches!(kind, Kill | PowerLoss) {
                let (number, original) = (self.faults.len(), Directory::Original);
                let other = random.choose_item([Directory::Empty(number), Directory::Copy(number), Directory::Absent]);
                directory = random.choose_item([original, original, other]);
            }
            self.faults.push(Fault { node, kind, period: start..end });
            self.restarts.directories.push(directory);
        }
    }

    /// Returns when and how `process` is to stop by itself.
    pub(crate) fn find_shutdown(&self, process: NodeName) -> Option<(Duration, FaultKind)> {
        let (end, _) = self.find_restart(process)?;
        matches!(end.kind, FaultKind::Shutdown | FaultKind::Restart { .. }).then_some((end.period.start, end.kind))
    }

    /// Returns the fault that ends `process`, and its successor.
    pub(super) fn find_restart(&self, process: NodeName) -> Option<(&Fault, NodeName)> {
        let mut faults = self.faults.iter().zip(1..).skip(process.incarnation as usize);
        let (end, incarnation) =
            faults.find(|(fault, _)| fault.node == process.identity as usize && fault.kind.restarts_process())?;
        Some((end, NodeName { incarnation, ..process }))
    }
}
