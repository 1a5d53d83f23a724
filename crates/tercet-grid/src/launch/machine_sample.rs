//! The kernel's counters for the machine's cores and links.

use std::{net::IpAddr, path::Path, time::Duration};

use anyhow::Result;
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use procfs::{CpuPressure, CpuTime, Current, CurrentSI, KernelStats};
use rustix::thread::CpuSet;
use serde::{Deserialize, Serialize};

use crate::{fault::Shaper, layout::MACHINE_SAMPLE_FILE, plan::LinkOwner, storage::Log};

/// Cumulative figures. The times are sums over the cores on which the nodes may run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineSample {
    /// Run time.
    pub time: Duration,
    /// The idle time is what the other times leave of these cores. The kernel's own count includes some stolen time.
    pub core_count: u32,
    pub user_time: Duration,
    /// Includes interrupts.
    pub kernel_time: Duration,
    /// Idle while a task waited for a disk.
    pub disk_time: Duration,
    /// Withheld by the hypervisor.
    pub steal_time: Duration,
    /// The machine's CPU pressure, for each core: a task was in a run queue. It overlaps the other times.
    pub core_wait_time: Duration,
    /// Sent and received by the interface that has the machine's address.
    pub interface_bytes: Option<[u64; 2]>,
    /// Sent and received by each emulated link.
    pub link_bytes: Vec<(LinkOwner, [u64; 2])>,
}

impl MachineSample {
    pub(super) fn read_counters(time: Duration, cores: &CpuSet, devices: &Devices) -> Result<Self> {
        let core_times = KernelStats::current()?.cpu_time.into_iter().zip(0..);
        let core_times: Vec<_> = core_times.filter_map(|(times, core)| cores.is_set(core).then_some(times)).collect();
        let sum_times = |get_time: fn(&CpuTime) -> Option<Duration>| core_times.iter().filter_map(get_time).sum();
        // A kernel can be built or booted without pressure information.
        let pressure_us = CpuPressure::current().map_or(0, |pressure| pressure.some.total);
        let interfaces = procfs::net::dev_status()?;
        let interface = devices.interface.as_ref().and_then(|name| interfaces.get(name));
        let get_sent_bytes = |name| interfaces.get(name).map_or(0, |queue| queue.sent_bytes);
        Ok(Self {
            time,
            core_count: core_times.len() as u32,
            user_time: sum_times(|core| Some(core.user_duration() + core.nice_duration())),
            kernel_time: sum_times(|core| {
                Some(core.system_duration() + core.irq_duration()? + core.softirq_duration()?)
            }),
            disk_time: sum_times(CpuTime::iowait_duration),
            steal_time: sum_times(CpuTime::steal_duration),
            core_wait_time: Duration::from_micros(pressure_us) * core_times.len() as u32,
            interface_bytes: interface.map(|interface| [interface.sent_bytes, interface.recv_bytes]),
            link_bytes: devices
                .queues
                .iter()
                .map(|(owner, names)| (*owner, names.each_ref().map(get_sent_bytes)))
                .collect(),
        })
    }
}

/// The names of the network devices whose bytes are sampled.
pub(super) struct Devices {
    interface: Option<String>,
    queues: Vec<(LinkOwner, [String; 2])>,
}

impl Devices {
    /// Finds the interface that has the address `ip`, and the queues of `links`.
    pub fn find(ip: IpAddr, links: &Shaper) -> Result<Self> {
        let has_ip = |interface: &InterfaceAddress| {
            interface.address.is_some_and(|address| match ip {
                IpAddr::V4(ip) => address.as_sockaddr_in().is_some_and(|address| address.ip() == ip),
                IpAddr::V6(ip) => address.as_sockaddr_in6().is_some_and(|address| address.ip() == ip),
            })
        };
        let interface = getifaddrs()?.find(has_ip).map(|interface| interface.interface_name);
        Ok(Self { interface, queues: links.list_queue_devices() })
    }
}

/// Reads the machine samples of the run in `directory`, in order of time. A run of 0.3 or earlier has none.
pub fn read_machine_samples(directory: &Path) -> Result<Vec<MachineSample>> {
    let path = directory.join(MACHINE_SAMPLE_FILE);
    if path.exists() { Log::read_records(&path) } else { Ok(Vec::new()) }
}
