//! Reads every process's CPU time, memory and sockets from the kernel, on a thread of the lowest priority.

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

use super::{
    RunClock, Sample,
    children::{ProcessIdentity, ProcessTable},
};
use crate::{
    layout::SAMPLE_FILE,
    plan::Plan,
    socket_table::{SocketEntry, list_sockets},
    storage::Log,
};

const INTERVAL: Duration = Duration::from_secs(1);
/// The interval for a stampeded shard, within `STAMPEDE_MARGIN` of its stampede's window.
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
    pub fn start(plan: Arc<Plan>, directory: &Path, processes: ProcessTable, clock: RunClock) -> Result<Self> {
        let mut log = Log::open(&directory.join(SAMPLE_FILE))?;
        let core_count = thread::available_parallelism()?.get() as u32;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::Builder::new().name("sampler".into()).spawn(move || {
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19)?;
            let mut next_full_sample = clock.to_instant(Duration::ZERO);
            let mut delay = STAMPEDE_INTERVAL;
            while stop_receiver.recv_timeout(delay) == Err(mpsc::RecvTimeoutError::Timeout) {
                let start_cpu_time = read_thread_cpu_time();
                let identities = if next_full_sample.elapsed().is_zero() {
                    processes.list_identities(list_stampeded_shards(&plan, clock.now()))
                } else {
                    next_full_sample = clock.to_instant(Duration::from_secs(clock.now().as_secs()) + INTERVAL);
                    processes.list_identities(0..plan.get_node_count())
                };
                if !identities.is_empty() {
                    log.append_records(&sample_processes(&plan, &identities, clock)?)?;
                }
                delay = ((read_thread_cpu_time() - start_cpu_time) * IDLE_FACTOR / core_count).max(STAMPEDE_INTERVAL);
            }
            Ok(())
        })?;
        Ok(Self { stop_sender, thread })
    }

    /// Ends the thread, and returns the error that ended it earlier, if any.
    pub fn stop(self) -> Result<()> {
        drop(self.stop_sender);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

fn read_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn list_stampeded_shards(plan: &Plan, now: Duration) -> impl Iterator<Item = u32> {
    plan.stampedes.iter().filter_map(move |stampede| {
        let window_end = stampede.start + Duration::from_secs_f64(stampede.spec.window_ms / 1e3);
        (stampede.start < now + STAMPEDE_MARGIN && now < window_end + STAMPEDE_MARGIN).then_some(stampede.shard)
    })
}

fn sample_processes(plan: &Plan, identities: &[ProcessIdentity], clock: RunClock) -> Result<Vec<Sample>> {
    let mut sockets = list_sockets(plan.machines[plan.machine_index].address.ip())?;
    let samples = if plan.is_fleet() {
        // The nodes share one IP address, so only their descriptors tell whose a socket is.
        let sockets: HashMap<_, _> = sockets.iter().map(|socket| (socket.inode, socket)).collect();
        let list_own_sockets = |identity| list_socket_inodes(identity).filter_map(|inode| sockets.get(&inode).copied());
        identities.iter().filter_map(|identity| sample_process(identity, list_own_sockets(identity), clock)).collect()
    } else {
        sockets.sort_unstable_by_key(|socket| socket.local_address.ip());
        let list_own_sockets = |ip| {
            let start = sockets.partition_point(|socket| socket.local_address.ip() < ip);
            sockets[start..].iter().take_while(move |socket| socket.local_address.ip() == ip)
        };
        identities
            .iter()
            .filter_map(|identity| sample_process(identity, list_own_sockets(identity.address.ip()), clock))
            .collect()
    };
    Ok(samples)
}

/// Returns `None` if the process has ended.
fn sample_process<'a>(
    identity: &ProcessIdentity,
    sockets: impl Iterator<Item = &'a SocketEntry>,
    clock: RunClock,
) -> Option<Sample> {
    let [user_ticks, system_ticks] = read_fields(identity, "stat", 11)?;
    let [resident_pages, file_pages] = read_fields(identity, "statm", 1)?;
    let page_size = rustix::param::page_size() as u64;
    let mut sample = Sample {
        node: identity.node,
        generation: identity.generation,
        time: clock.now(),
        cpu_time: Duration::from_secs(user_ticks + system_ticks) / rustix::param::clock_ticks_per_second() as u32,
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

/// Reads two adjacent numbers from a file in `/proc/PID`. `field_index` counts from after the command name, if any.
fn read_fields(identity: &ProcessIdentity, file_name: &str, field_index: usize) -> Option<[u64; 2]> {
    let mut buffer = [0; 1024];
    let length = File::open(format!("/proc/{}/{file_name}", identity.pid)).ok()?.read(&mut buffer).ok()?;
    let text = str::from_utf8(buffer[..length].rsplit(|&byte| byte == b')').next()?).ok()?;
    let mut numbers = text.split_ascii_whitespace().skip(field_index).map(|field| field.parse().ok());
    Some([numbers.next()??, numbers.next()??])
}

fn list_socket_inodes(identity: &ProcessIdentity) -> impl Iterator<Item = u32> {
    fs::read_dir(format!("/proc/{}/fd", identity.pid)).into_iter().flatten().filter_map(|entry| {
        let target = fs::read_link(entry.ok()?.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}
