//! Keeps streams from timing out while they wait behind other files on a disk that works.
//!
//! A synchronization shows no progress of its own, and takes long if hundreds of files share the disk. The end of any
//! synchronization on the same device therefore counts as progress of the streams that wait for it. A stalled disk has none.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use slab::Slab;
use tercet_proto::RacyLazy;

use super::relay::{REPORT_INTERVAL, Upstream};
use crate::process_local::ProcessLocal;

static QUEUES: RacyLazy<ProcessLocal<Mutex<FxHashMap<Device, DiskQueue>>>> = RacyLazy::new(ProcessLocal::new);

pub(super) type Device = u64;

#[derive(Default)]
struct DiskQueue {
    /// When each wait has started, and the streams that it delays.
    waits: Slab<(Instant, Vec<Upstream>)>,
    reported_at: Option<Instant>,
}

/// Records that `upstreams` wait for `device` until the result is dropped.
pub(super) fn start_wait(device: Device, upstreams: Vec<Upstream>) -> impl Drop {
    let queues = QUEUES.get();
    let index = queues.lock().entry(device).or_default().waits.insert((Instant::now(), upstreams));
    scopeguard::guard((), move |()| drop(queues.lock().get_mut(&device).map(|queue| queue.waits.remove(index))))
}

/// Tells the streams that wait for the device of `file` that a synchronization has succeeded.
pub(crate) fn report_synchronization(file: &File) -> io::Result<()> {
    let device = file.metadata()?.dev();
    let upstreams = QUEUES.get().lock().get_mut(&device).map(DiskQueue::list_due_upstreams).unwrap_or_default();
    upstreams.iter().for_each(|upstream| _ = upstream.record_progress(Duration::ZERO));
    Ok(())
}

impl DiskQueue {
    fn list_due_upstreams(&mut self) -> Vec<Upstream> {
        let now = Instant::now();
        if self.reported_at.is_some_and(|time| now < time + REPORT_INTERVAL) {
            return Vec::new();
        }
        self.reported_at = Some(now);
        let waits = self.waits.iter().filter(|(_, (started_at, _))| now >= *started_at + REPORT_INTERVAL);
        waits.flat_map(|(_, (_, upstreams))| upstreams).cloned().collect()
    }
}
