//! Reads every process's times, memory and sockets, and the machine's counters, on a thread of the lowest priority.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::Read,
    path::Path,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use itertools::Itertools;
use rustix::thread::{CpuSet, sched_getaffinity};

use super::{
    MachineSample, RunClock, Sample,
    children::{ProcessIdentity, ProcessTable},
    machine_sample::Devices,
};
use crate::{
    fault::Shaper,
    harness::runtime::count_threads,
    layout::{MACHINE_SAMPLE_FILE, SAMPLE_FILE},
    plan::{NodeIndex, Plan, Role},
    socket_table::{SocketEntry, list_sockets},
    storage::Log,
};

const INTERVAL: Duration = Duration::from_secs(1);
/// The interval for the machine and a stampeded shard, within `STAMPEDE_MARGIN` of its stampede's window.
const STAMPEDE_INTERVAL: Duration = Duration::from_millis(100);
const STAMPEDE_MARGIN: Duration = Duration::from_secs(2);
/// Limits sampling to 1% of the machine's CPU time. With thousands of sockets on few cores, samples become rarer.
const IDLE_FACTOR: u32 = 100;

/// The handle of the sampling thread.
pub(super) struct Sampler {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<Result<()>>,
}

impl Sampler {
    pub fn start(
        plan: Arc<Plan>,
        directory: &Path,
        processes: ProcessTable,
        links: &Shaper,
        clock: RunClock,
    ) -> Result<Self> {
        let mut log = Log::open(&directory.join(SAMPLE_FILE))?;
        let mut machine_log = Log::open(&directory.join(MACHINE_SAMPLE_FILE))?;
        let devices = Devices::find(plan.machines[plan.machine_index].address.ip(), links)?;
        let core_count = thread::available_parallelism()?.get() as u32;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::Builder::new().name("sampler".into()).spawn(move || {
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19)?;
            let (cores, thread_counts) = read_affinities(&plan, &processes)?;
            let mut next_full_sample = clock.to_instant(Duration::ZERO);
            let (mut delay, mut is_stopping) = (STAMPEDE_INTERVAL, false);
            while !is_stopping {
                is_stopping = stop_receiver.recv_timeout(delay) != Err(mpsc::RecvTimeoutError::Timeout);
                let start_cpu_time = read_thread_cpu_time();
                let is_full_sample = is_stopping || !next_full_sample.elapsed().is_zero();
                let nodes: Vec<_> = if is_full_sample {
                    next_full_sample = clock.to_instant(Duration::from_secs(clock.now().as_secs()) + INTERVAL);
                    (0..plan.get_node_count()).collect()
                } else {
                    list_stampeded_shards(&plan, clock.now()).collect()
                };
                if !nodes.is_empty() {
                    let machine = MachineSample::read_counters(clock.now(), &cores, &devices)?;
                    machine_log.append_records(&[machine])?;
                }
                let identities = processes.list_identities(nodes.into_iter());
                if !identities.is_empty() {
                    log.append_records(&sample_processes(&plan, &identities, &thread_counts, clock)?)?;
                }
                delay = ((read_thread_cpu_time() - start_cpu_time) * IDLE_FACTOR / core_count).max(STAMPEDE_INTERVAL);
            }
            Ok(())
        })?;
        Ok(Self { stop_sender, thread })
    }

    /// Ends the thread after a last sample, and returns the error that ended it earlier, if any.
    pub fn stop(self) -> Result<()> {
        drop(self.stop_sender);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

/// Returns the cores on which any node may run, and the number of runtime threads of each node that has several.
fn read_affinities(plan: &Plan, processes: &ProcessTable) -> Result<(CpuSet, HashMap<NodeIndex, u32>)> {
    let (mut all_cores, mut thread_counts) = (sched_getaffinity(None)?, HashMap::new());
    let local_node_count = plan.get_local_nodes().len();
    let shards = (0..plan.get_node_count()).filter(|&node| plan.get_role(node) == Role::Shard);
    for identity in processes.list_identities(shards) {
        // The process may have ended.
        let Ok(cores) = sched_getaffinity(Some(identity.pid)) else { continue };
        (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).for_each(|core| all_cores.set(core));
        let thread_count = count_threads(plan, identity.node, cores.count() as usize, local_node_count);
        thread_counts.extend((thread_count > 1).then_some((identity.node, thread_count as u32)));
    }
    Ok((all_cores, thread_counts))
}

pub(super) fn read_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn list_stampeded_shards(plan: &Plan, now: Duration) -> impl Iterator<Item = u32> {
    plan.stampedes.iter().filter_map(move |stampede| {
        let window_end = stampede.start + Duration::from_secs_f64(stampede.spec.window_ms / 1e3);
        (stampede.start < now + STAMPEDE_MARGIN && now < window_end + STAMPEDE_MARGIN).then_some(stampede.shard)
    })
}

fn sample_processes(
    plan: &Plan,
    identities: &[ProcessIdentity],
    thread_counts: &HashMap<NodeIndex, u32>,
    clock: RunClock,
) -> Result<Vec<Sample>> {
    let get_thread_count = |identity: &ProcessIdentity| thread_counts.get(&identity.node).copied().unwrap_or(1);
    let mut sockets = list_sockets(plan.machines[plan.machine_index].address.ip())?;
    let samples = if plan.is_fleet() {
        // The nodes share one IP address, so only their descriptors tell whose a socket is.
        let sockets: HashMap<_, _> = sockets.iter().map(|socket| (socket.inode, socket)).collect();
        let list_own_sockets = |identity| list_socket_inodes(identity).filter_map(|inode| sockets.get(&inode).copied());
        identities
            .iter()
            .filter_map(|identity| {
                sample_process(identity, get_thread_count(identity), list_own_sockets(identity), clock)
            })
            .collect()
    } else {
        sockets.sort_unstable_by_key(|socket| socket.local_address.ip());
        let list_own_sockets = |ip| {
            let start = sockets.partition_point(|socket| socket.local_address.ip() < ip);
            sockets[start..].iter().take_while(move |socket| socket.local_address.ip() == ip)
        };
        identities
            .iter()
            .filter_map(|identity| {
                sample_process(identity, get_thread_count(identity), list_own_sockets(identity.address.ip()), clock)
            })
            .collect()
    };
    Ok(samples)
}

/// Returns `None` if the process has ended.
fn sample_process<'a>(
    identity: &ProcessIdentity,
    thread_count: u32,
    sockets: impl Iterator<Item = &'a SocketEntry>,
    clock: RunClock,
) -> Option<Sample> {
    let [user_ticks, system_ticks, disk_ticks] = read_fields(identity, "stat", [11, 12, 39])?;
    let [resident_pages, file_pages] = read_fields(identity, "statm", [1, 2])?;
    let convert_ticks = |ticks| Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32;
    let page_size = rustix::param::page_size() as u64;
    let mut sample = Sample {
        node: identity.node,
        generation: identity.generation,
        time: clock.now(),
        cpu_time: convert_ticks(user_ticks + system_ticks),
        thread_count,
        kernel_time: convert_ticks(system_ticks),
        disk_time: convert_ticks(disk_ticks),
        core_wait_time: read_core_wait_time(identity, thread_count),
        resident_bytes: resident_pages * page_size,
        anonymous_bytes: resident_pages.saturating_sub(file_pages) * page_size,
        ..Sample::default()
    };
    for socket in sockets {
        sample.socket_bytes += socket.memory_bytes;
        sample.tcp_connections += u32::from(socket.is_connection && socket.inode != 0);
        sample.dropped_datagrams += socket.dropped_datagrams;
    }
    (resident_pages > 0).then_some(sample)
}

/// `/proc/PID/schedstat` covers only the main thread, which runs the whole node if `thread_count` is 1.
fn read_core_wait_time(identity: &ProcessIdentity, thread_count: u32) -> Duration {
    let read_wait = |file_name: &str| read_fields(identity, file_name, [1]).map(|[nanos]| Duration::from_nanos(nanos));
    if thread_count == 1 {
        return read_wait("schedstat").unwrap_or_default();
    }
    let tasks = fs::read_dir(format!("/proc/{}/task", identity.pid)).into_iter().flatten().flatten();
    tasks.filter_map(|task| read_wait(&format!("task/{}/schedstat", task.file_name().display()))).sum()
}

/// Reads numbers from a file in `/proc/PID`. The ascending `field_indexes` count from after the command name, if any.
fn read_fields<const N: usize>(
    identity: &ProcessIdentity,
    file_name: &str,
    field_indexes: [usize; N],
) -> Option<[u64; N]> {
    let mut buffer = [0; 1024];
    let length = File::open(format!("/proc/{}/{file_name}", identity.pid)).ok()?.read(&mut buffer).ok()?;
    let text = str::from_utf8(buffer[..length].rsplit(|&byte| byte == b')').next()?).ok()?;
    let fields = text.split_ascii_whitespace().enumerate().filter(|(index, _)| field_indexes.contains(index));
    fields.filter_map(|(_, field)| field.parse().ok()).next_array()
}

fn list_socket_inodes(identity: &ProcessIdentity) -> impl Iterator<Item = u32> {
    fs::read_dir(format!("/proc/{}/fd", identity.pid)).into_iter().flatten().filter_map(|entry| {
        let target = fs::read_link(entry.ok()?.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}
