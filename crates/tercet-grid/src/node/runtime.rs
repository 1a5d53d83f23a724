//! The tokio runtime of a node: one thread for its tasks, and idle threads for its offloaded jobs.

use std::{
    io,
    sync::{Arc, Barrier},
    time::Duration,
};

use tercet::Config;
use tokio::runtime::{Builder, Runtime};

use crate::plan::Plan;

/// Threads use process IDs, of which a machine often has 32,768.
const MAX_OFFLOAD_THREADS_PER_MACHINE: usize = 13_000;

/// Returns each node's `Config::max_offload_threads`.
pub fn count_offload_threads(plan: &Plan) -> usize {
    let spare_core_count = std::thread::available_parallelism().map_or(0, |count| count.get() - 1);
    let share = MAX_OFFLOAD_THREADS_PER_MACHINE / plan.get_local_nodes().len();
    Config::default().max_offload_threads.min(spare_core_count).min(share)
}

/// Starts the offload threads now and keeps them, because starting one takes as long as several handshakes.
pub fn start_runtime(plan: &Plan) -> io::Result<Runtime> {
    let runtime = Builder::new_current_thread().enable_all().thread_keep_alive(Duration::from_hours(24)).build()?;
    let thread_count = count_offload_threads(plan);
    // The barrier keeps one thread from running two of these tasks.
    for barrier in std::iter::repeat_n(Arc::new(Barrier::new(thread_count)), thread_count) {
        runtime.spawn_blocking(move || barrier.wait());
    }
    Ok(runtime)
}
