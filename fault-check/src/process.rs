//! The process's settings, its log of events, and its random choices.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use tercet::Node;
use tokio::time::sleep;

use crate::references::Held;

#[derive(Deserialize)]
pub struct Settings {
    pub index: usize,
    /// Unique for each process. It is the high part of every ID.
    pub process: u64,
    pub node_count: usize,
    pub threads: usize,
    pub config: String,
    pub log_path: String,
    /// The node's state directory and fetched files are below it. All of the node's processes share it.
    #[cfg_attr(not(feature = "current"), expect(dead_code))]
    pub directory: PathBuf,
    /// The probability of each feature; absent ones are off.
    pub mix: HashMap<String, f64>,
}

pub struct Globals {
    pub settings: Settings,
    pub log: File,
    pub next_id: AtomicU64,
    pub pool: Mutex<Vec<Held>>,
    /// Its references are replaced rarely, so they outlast several restarts of their hosts.
    pub long_lived_pool: Mutex<Vec<Held>>,
    /// The latest reference from a URI, whose gifts have no earlier restrictions.
    pub latest_root: Mutex<Option<Held>>,
    pub task_count: AtomicI64,
    pub object_count: AtomicI64,
    pub is_stopping: AtomicBool,
    pub runtime: tokio::runtime::Handle,
}

pub static GLOBALS: OnceLock<Globals> = OnceLock::new();
pub static NODE: OnceLock<Node> = OnceLock::new();

pub fn get_globals() -> &'static Globals {
    GLOBALS.get().unwrap()
}

/// Returns microseconds of `CLOCK_MONOTONIC`, which all processes share.
pub fn read_clock() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

macro_rules! record {
    ($($field:tt)*) => {
        $crate::process::write_event(serde_json::json!([$($field)*]))
    };
}
pub(crate) use record;

/// Uses one `write`, so that the event survives a kill.
pub fn write_event(event: serde_json::Value) {
    (&get_globals().log).write_all(format!("{event}\n").as_bytes()).unwrap()
}

pub fn allocate_id() -> u64 {
    get_globals().settings.process * 100_000_000 + get_globals().next_id.fetch_add(1, SeqCst)
}

pub fn get_setting(name: &str) -> f64 {
    get_globals().settings.mix.get(name).copied().unwrap_or(0.0)
}

pub fn draw(name: &str) -> bool {
    fastrand::f64() < get_setting(name)
}

/// Returns a log-uniform value.
pub fn draw_between(low: f64, high: f64) -> u64 {
    (low * (high / low).powf(fastrand::f64())) as u64
}

pub fn draw_extreme_duration() -> Duration {
    let durations = [0, 1, 999, u64::MAX / 2, u64::MAX - 1_000_000_000_000, u64::MAX].map(Duration::from_nanos);
    let others = [Duration::from_micros(u64::MAX), Duration::from_secs(u64::MAX / 2), Duration::MAX];
    fastrand::choice(durations.into_iter().chain(others).collect::<Vec<_>>()).unwrap()
}

pub async fn sleep_between(low_us: f64, high_us: f64) {
    match draw_between(low_us, high_us) {
        ..500 => tokio::task::yield_now().await,
        micros => sleep(Duration::from_micros(micros)).await,
    }
}

pub fn spawn_task(task: impl Future<Output = ()> + Send + 'static) {
    get_globals().task_count.fetch_add(1, SeqCst);
    get_globals().runtime.spawn(async move {
        task.await;
        get_globals().task_count.fetch_sub(1, SeqCst);
    });
}

const PATTERN_BYTES: usize = 1_000_003;

pub fn get_pattern(id: u64, offset: usize, length: usize) -> Bytes {
    static PATTERN: OnceLock<Bytes> = OnceLock::new();
    let pattern = PATTERN.get_or_init(|| {
        let mut period = vec![0; PATTERN_BYTES];
        fastrand::Rng::with_seed(1).fill(&mut period);
        period.repeat(20).into()
    });
    let start = (id as usize % PATTERN_BYTES * 7919 + offset) % PATTERN_BYTES;
    pattern.slice(start..start + length)
}

pub fn format_error(error: &impl std::fmt::Debug) -> String {
    format!("{error:?}").chars().take(150).collect()
}
