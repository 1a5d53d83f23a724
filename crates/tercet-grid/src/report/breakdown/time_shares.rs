//! How the nodes' threads and the machines' cores spent their time.

use std::{collections::BTreeMap, time::Duration};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    Context, Location,
    data::BreakdownData,
    timeline::{Timeline, add_counters},
};
use crate::{
    launch::{MachineSample, Sample},
    plan::{NodeIndex, Plan, Role},
    report::{number::Number, summary::Scope},
};

/// Microseconds of threads or cores: `[total, user, kernel, disk, core_wait, steal]`.
pub type Times = [u64; 6];

/// The nodes of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ProcessGroup {
    Role(Role),
    StampededShard(NodeIndex),
}

impl ProcessGroup {
    pub fn from_node(plan: &Plan, node: NodeIndex) -> Self {
        match plan.stampedes.iter().any(|stampede| stampede.shard == node) {
            true => Self::StampededShard(node),
            false => Self::Role(plan.get_role(node)),
        }
    }

    /// Returns the group of all nodes of each machine, or `None` for a machine whose nodes differ.
    pub fn classify_machines(plan: &Plan) -> BTreeMap<usize, Option<Self>> {
        let groups = (0..plan.get_node_count()).map(|node| (plan.get_machine(node), Self::from_node(plan, node)));
        let groups = groups.into_group_map().into_iter();
        groups.map(|(machine, groups)| (machine, groups.into_iter().all_equal_value().ok())).collect()
    }

    pub fn format_name(self, plan: &Plan) -> String {
        match self {
            Self::Role(role) => format!("{role}s"),
            Self::StampededShard(node) => format!("stampeded {}", Location::Node(node).format_name(plan)),
        }
    }

    pub fn format_machine_name(group: Option<Self>, plan: &Plan) -> String {
        group.map_or("machines".to_owned(), |group| format!("machines of {}", group.format_name(plan)))
    }
}

/// Shares of 1. Those of processes add up to 1, and those of machines without `waiting_for_core`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct TimeShares {
    pub computing: f64,
    pub kernel: f64,
    /// For processes, `None` unless the kernel has recorded such a delay.
    pub disk: Option<f64>,
    pub waiting_for_core: f64,
    pub hypervisor: f64,
    pub idle: f64,
}

impl TimeShares {
    fn new([total, times @ ..]: Times, is_machine: bool) -> Option<Self> {
        let [computing, kernel, disk, waiting_for_core, steal] = times.map(|time| time as f64 / total as f64);
        let remainder = (1.0 - computing - kernel - disk - if is_machine { 0.0 } else { waiting_for_core }).max(0.0);
        let (disk, hypervisor) = ((is_machine || disk > 0.0).then_some(disk), steal.min(remainder));
        (total > 0).then_some(Self {
            computing,
            kernel,
            disk,
            waiting_for_core,
            hypervisor,
            idle: remainder - hypervisor,
        })
    }
}

/// A group of processes or of machines.
#[derive(Debug, Serialize)]
pub struct TimeShareRow {
    pub group: String,
    pub is_machine: bool,
    /// The threads of the processes, or the cores of the machines.
    pub capacity_cores: f64,
    /// Computing or in the kernel.
    pub used_cores: f64,
    #[serde(flatten)]
    pub shares: TimeShares,
    /// The member that was idle least, if there are several.
    pub busiest: Option<String>,
    pub busiest_idle: Number,
}

impl BreakdownData {
    /// Adds the samples of this machine's processes, which are in order of time.
    pub fn add_process_samples(&mut self, plan: &Plan, samples: &[Sample]) {
        let mut timelines = BTreeMap::<_, Timeline<Times>>::new();
        // Earlier releases did not record `thread_count` and the times that follow it.
        for sample in samples.iter().filter(|sample| sample.thread_count > 0) {
            let Sample { time, cpu_time, kernel_time, disk_time, core_wait_time, .. } = *sample;
            let total = time * sample.thread_count;
            let times =
                [total, cpu_time.saturating_sub(kernel_time), kernel_time, disk_time, core_wait_time, Duration::ZERO];
            timelines.entry((sample.node, sample.generation)).or_default().push_sample(time, convert_to_micros(times));
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (&(node, _), timeline) in &timelines {
            let times = self.node_times.entry(node).or_default();
            *times = add_counters(*times, timeline.measure_increase(&plan.workload.get_scored_range()));
            groups.entry(ProcessGroup::from_node(plan, node)).or_default().push(timeline);
        }
        let last_second = samples.last().map_or(0, |sample| sample.time.as_secs() + 1);
        for (group, members) in groups.into_iter().filter(|_| !plan.stampedes.is_empty()) {
            let timeline = match group {
                ProcessGroup::Role(_) => Timeline::sum_timelines(&members, (0..=last_second).map(Duration::from_secs)),
                ProcessGroup::StampededShard(_) => {
                    Timeline::sum_timelines(&members, members.iter().flat_map(|member| member.list_times()).sorted())
                }
            };
            self.process_timelines.insert((group, plan.machine_index), timeline);
        }
    }

    pub fn add_machine_times(&mut self, plan: &Plan, samples: &[MachineSample]) {
        for sample in samples {
            let MachineSample { user_time, kernel_time, disk_time, core_wait_time, steal_time, .. } = *sample;
            let total = sample.time * sample.core_count;
            let times = convert_to_micros([total, user_time, kernel_time, disk_time, core_wait_time, steal_time]);
            self.machine_timelines.entry(plan.machine_index).or_default().push_sample(sample.time, times);
        }
    }
}

fn convert_to_micros(durations: [Duration; 6]) -> Times {
    durations.map(|duration| duration.as_micros() as u64)
}

impl Context<'_> {
    pub fn create_time_share_rows(&self) -> Vec<TimeShareRow> {
        let mut processes = BTreeMap::<_, Vec<_>>::new();
        if matches!(self.scope, Scope::Stampede(_)) {
            for (&(group, machine), timeline) in &self.data.process_timelines {
                let times = self.apportion_steal(timeline.measure_increase(&self.period), machine);
                processes.entry(group).or_default().push((Location::Machine(machine), times));
            }
        } else {
            for &node in self.data.node_times.keys() {
                let member = self.measure_node_times(node).map(|times| (Location::Node(node), times));
                processes.entry(ProcessGroup::from_node(self.plan, node)).or_default().extend(member);
            }
        }
        let mut machines = BTreeMap::<_, Vec<_>>::new();
        for (machine, group) in ProcessGroup::classify_machines(self.plan) {
            let member = self.measure_machine_times(machine).map(|times| (Location::Machine(machine), times));
            machines.entry(group).or_default().extend(member);
        }
        let processes = processes.iter().map(|(group, members)| (group.format_name(self.plan), false, members));
        let machines = machines
            .iter()
            .map(|(&group, members)| (ProcessGroup::format_machine_name(group, self.plan), true, members));
        let groups = processes.chain(machines);
        groups.filter_map(|(name, is_machine, members)| self.create_time_share_row(name, is_machine, members)).collect()
    }

    pub fn measure_time_shares(&self, location: Location) -> Option<TimeShares> {
        match location {
            Location::Node(node) => TimeShares::new(self.measure_node_times(node)?, false),
            Location::Machine(machine) => TimeShares::new(self.measure_machine_times(machine)?, true),
        }
    }

    /// Returns the number of threads of the stampeded shard `node`.
    pub fn count_shard_threads(&self, node: NodeIndex) -> Option<f64> {
        let [total, ..] = self.measure_node_times(node)?;
        Some((total as f64 / 1e6 / self.get_period_s()).round().max(1.0))
    }

    fn create_time_share_row(
        &self,
        group: String,
        is_machine: bool,
        members: &[(Location, Times)],
    ) -> Option<TimeShareRow> {
        let times = members.iter().map(|&(_, times)| times).reduce(add_counters)?;
        let (shares, capacity_cores) =
            (TimeShares::new(times, is_machine)?, times[0] as f64 / 1e6 / self.get_period_s());
        let idle_shares =
            members.iter().filter_map(|&(location, times)| Some((location, TimeShares::new(times, is_machine)?.idle)));
        let busiest = idle_shares.min_by(|left, right| left.1.total_cmp(&right.1)).filter(|_| members.len() > 1);
        Some(TimeShareRow {
            group,
            is_machine,
            capacity_cores,
            used_cores: capacity_cores * (shares.computing + shares.kernel),
            shares,
            busiest: busiest.map(|(location, _)| location.format_name(self.plan)),
            busiest_idle: Number(busiest.map(|(_, idle)| idle)),
        })
    }

    /// During a stampede, only a stampeded shard has times of its own.
    fn measure_node_times(&self, node: NodeIndex) -> Option<Times> {
        let machine = self.plan.get_machine(node);
        let times = match self.scope {
            Scope::Stampede(_) => self
                .data
                .process_timelines
                .get(&(ProcessGroup::StampededShard(node), machine))?
                .measure_increase(&self.period),
            _ => *self.data.node_times.get(&node)?,
        };
        Some(self.apportion_steal(times, machine))
    }

    fn measure_machine_times(&self, machine: usize) -> Option<Times> {
        Some(self.data.machine_timelines.get(&machine)?.measure_increase(&self.period))
    }

    /// Linux counts stolen time only by core, so processes get their machine's in proportion to their CPU time.
    fn apportion_steal(&self, [total, user, kernel, disk, core_wait, _]: Times, machine: usize) -> Times {
        let [_, machine_user, machine_kernel, .., machine_steal] =
            self.measure_machine_times(machine).unwrap_or_default();
        let steal = (user + kernel) as f64 * machine_steal as f64 / (machine_user + machine_kernel).max(1) as f64;
        [total, user, kernel, disk, core_wait, steal as u64]
    }
}
