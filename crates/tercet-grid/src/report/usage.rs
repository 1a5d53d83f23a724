//! CPU, memory, connections and traffic by role.

use std::{collections::HashMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use super::summary::Summary;
use crate::{
    launch::Sample,
    plan::{Plan, PlannedStampede, Role},
};

/// Bytes in a MiB.
pub const MIB: f64 = (1 << 20) as f64;

/// The resources that the processes of one role used in one second. Fields without `max` are sums.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_us: u64,
    /// Anonymous memory plus socket memory of the largest process.
    pub max_memory_bytes: u64,
    /// Also counts mapped files: the executable, and the logs that the driver writes.
    pub max_resident_bytes: u64,
    pub max_tcp_connections: u64,
    pub peer_count: u64,
    /// Sent and received.
    pub traffic_bytes: u64,
    /// Datagrams that the kernel dropped because a receive buffer was full.
    pub dropped_datagrams: u64,
}

impl Usage {
    pub fn merge(&mut self, other: Self) {
        self.cpu_us += other.cpu_us;
        self.max_memory_bytes = self.max_memory_bytes.max(other.max_memory_bytes);
        self.max_resident_bytes = self.max_resident_bytes.max(other.max_resident_bytes);
        self.max_tcp_connections = self.max_tcp_connections.max(other.max_tcp_connections);
        self.peer_count += other.peer_count;
        self.traffic_bytes += other.traffic_bytes;
        self.dropped_datagrams += other.dropped_datagrams;
    }
}

impl Summary {
    /// Adds the operating system's `samples`, which are in order of time.
    pub fn add_samples(&mut self, plan: &Plan, samples: &[Sample]) {
        let mut previous_samples = HashMap::new();
        for sample in samples {
            let previous = previous_samples.insert((sample.node, sample.generation), sample).unwrap_or(sample);
            self.add_sample(plan, previous, sample);
        }
        self.stampede_growth_bytes
            .extend(plan.stampedes.iter().filter_map(|stampede| measure_growth(stampede, samples)));
    }

    /// On a busy machine the sampler can skip seconds, so `sample` stands for each second since `previous`.
    fn add_sample(&mut self, plan: &Plan, previous: &Sample, sample: &Sample) {
        let (role, last_second) = (plan.get_role(sample.node), sample.time.as_secs());
        let seconds = (previous.time.as_secs() + 1).min(last_second)..last_second + 1;
        let cpu_us = sample.cpu_time.saturating_sub(previous.cpu_time).as_micros() as u64;
        // A sample is taken at the start of a second, so its CPU time was spent in the earlier ones.
        let cpu_seconds = previous.time.as_secs()..last_second.max(previous.time.as_secs() + 1);
        for second in cpu_seconds.clone() {
            self.usage.entry((role, second)).or_default().cpu_us += cpu_us / (cpu_seconds.end - cpu_seconds.start);
        }
        let mut usage = Usage::default();
        // A misbehaving worker, such as one that never releases a reference, grows by its own choice.
        if plan.get_behavior(sample.node).is_none() {
            usage.max_memory_bytes = get_memory_bytes(sample);
            usage.max_resident_bytes = sample.resident_bytes;
            usage.max_tcp_connections = sample.tcp_connections.into();
        }
        seconds.for_each(|second| self.usage.entry((role, second)).or_default().merge(usage));
        let dropped_count = sample.dropped_datagrams.saturating_sub(previous.dropped_datagrams);
        self.usage.entry((role, last_second)).or_default().dropped_datagrams += u64::from(dropped_count);
    }

    /// Returns the usage of `role` in each second that starts within `period`.
    pub fn list_usage(&self, role: Role, period: &Range<Duration>) -> impl Iterator<Item = (u64, &Usage)> + use<'_> {
        let [start, end] = [period.start, period.end].map(|time| (role, time.as_secs_f64().ceil() as u64));
        self.usage.range(start..end).map(|(&(_, second), usage)| (second, usage))
    }

    /// Returns the sums and maximums of `role` over `period`.
    pub fn sum_usage(&self, role: Role, period: &Range<Duration>) -> Usage {
        let mut total = Usage::default();
        self.list_usage(role, period).for_each(|(_, &usage)| total.merge(usage));
        total
    }
}

/// Returns the peak memory of the shard of `stampede` less its memory before, if the shard is on this machine.
fn measure_growth(stampede: &PlannedStampede, samples: &[Sample]) -> Option<u64> {
    let end = stampede.start + Duration::from_secs_f64(stampede.spec.window_ms / 1e3 + stampede.spec.hold_s + 1.0);
    let samples = samples.iter().filter(|sample| sample.node == stampede.shard);
    let initial_bytes = samples.clone().rfind(|sample| sample.time < stampede.start).map_or(0, get_memory_bytes);
    let peak_bytes =
        samples.filter(|sample| (stampede.start..end).contains(&sample.time)).map(get_memory_bytes).max()?;
    Some(peak_bytes.saturating_sub(initial_bytes))
}

fn get_memory_bytes(sample: &Sample) -> u64 {
    sample.anonymous_bytes + sample.socket_bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::tests::plan_smoke;

    #[test]
    fn cpu_time_belongs_to_the_seconds_before_its_sample() {
        let samples = [(10, 0), (1010, 500), (3010, 700)].map(|(time_ms, cpu_ms)| Sample {
            time: Duration::from_millis(time_ms),
            cpu_time: Duration::from_millis(cpu_ms),
            ..Sample::default()
        });
        let mut summary = Summary::default();
        summary.add_samples(&plan_smoke(&[]), &samples);
        let usages = summary.list_usage(Role::Scheduler, &(Duration::ZERO..Duration::from_secs(4)));
        assert_eq!(Vec::from_iter(usages.map(|(_, usage)| usage.cpu_us / 1000)), [500, 100, 100, 0]);
    }
}
