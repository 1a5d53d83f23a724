//! What a system under test implements, and the life of a process on any of them.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::FutureExt;
use itertools::Itertools;
use rand::Rng;

use super::{
    driver::Driver,
    history::ReferenceHistory,
    known_pairs::meet_known_shards,
    message::CallOutcome,
    runtime::start_runtime,
    schedule::{CallShape, RESIDENT_CALL_INTERVAL, Transfer},
};
use crate::{
    launch::{NodeProcess, StopReason},
    measure::{Class, Gauges},
    plan::{NodeIndex, Role},
};

/// The longest time for which an unreachable node delays the start of the run.
pub const START_TIMEOUT: Duration = Duration::from_secs(20);

/// One process's part of Tercet or of a baseline.
pub trait System: Sized + Sync + 'static {
    /// The subdirectory of the output in which the harness records the history.
    const HISTORY_DIRECTORY: &str;

    /// Starts to answer calls, as a shard and as a worker.
    async fn listen(driver: &'static Driver) -> Result<Self>;

    /// Makes a call to `node` that is not part of the history.
    async fn ping_node(&'static self, node: NodeIndex) -> Result<()>;

    /// Closes the idle sessions with `nodes`, unless the system does so by itself. Returns how many are still open.
    fn close_sessions(&self, nodes: &[NodeIndex]) -> usize;

    /// Connects to every node in this scheduler's schedule, and spawns the task that sends its assignments.
    async fn start_scheduler(&'static self) -> Result<()>;

    /// Spawns this node's part in the `[[probe]]` tables. A baseline has none.
    fn start_probes(&self) {}

    /// Calls the first object of `shard` after every [`RESIDENT_CALL_INTERVAL`], from `phase` after it is reachable.
    fn send_resident_calls(
        &'static self,
        class: Class,
        shard: NodeIndex,
        phase: Duration,
    ) -> impl Future<Output = ()> + Send;

    /// Records the counters that are otherwise recorded periodically, before the measurements end.
    fn record_totals(&self) {}

    fn read_gauges() -> Gauges;

    async fn stop(&self, reason: StopReason);
}

/// A reference to an object of a shard, whose calls are recorded and checked. Dropping it releases the reference.
///
/// Each future records its call's end, so it must be polled to completion.
pub trait ObjectReference: Send + Sync + 'static {
    fn history(&self) -> &ReferenceHistory;

    /// Makes a small call.
    fn query(&self, shape: CallShape) -> impl Future<Output = CallOutcome> + Send + 'static + use<Self>;

    /// Uploads or downloads an artifact for work of `class`, and returns whether it arrived intact.
    fn transfer_artifact(
        self: &Arc<Self>,
        transfer: Transfer,
        class: Class,
    ) -> impl Future<Output = bool> + Send + 'static + use<Self>;

    /// Returns whether a reissued job takes over the work on this reference. Only Tercet reissues jobs.
    fn is_superseded(&self, _has_job_failed: bool) -> bool {
        false
    }

    /// Makes a small call that counts toward the achieved rate, but has no latency limit of its own.
    fn query_unscored(&self, shape: CallShape) -> impl Future<Output = CallOutcome> + Send + 'static + use<Self> {
        let driver = self.history().driver;
        self.query(shape).inspect(move |outcome| {
            if outcome.is_success() {
                driver.meter().count_unscored_call();
                driver.meter().add_payload_bytes(shape.request_bytes as u64 + shape.byte_count);
            }
        })
    }
}

/// Runs the node of `process` on `S` until the run ends.
pub fn run_node<S: System>(process: NodeProcess) -> Result<()> {
    start_runtime(&process.plan, process.index)?.block_on(async {
        let driver = Driver::start(process, S::HISTORY_DIRECTORY, S::read_gauges)?;
        // A restarted process has calls to answer as soon as it listens, and needs the run's clock for them.
        let is_restarted = driver.process.generation > 0;
        if is_restarted {
            driver.process.wait_for_peers().await;
            driver.start_clock().await?;
        }
        let system: &S = Box::leak(Box::new(S::listen(driver).await?));
        match is_restarted {
            true => driver.process.report_serving(),
            false => driver.process.wait_for_peers().await,
        }
        if driver.role() == Role::Scheduler {
            system.start_scheduler().await?;
        }
        meet_known_shards(driver, system).await?;
        start_residents(driver, system);
        system.start_probes();
        if !is_restarted {
            driver.start_clock().await?;
        }
        let reason = driver.drain().await;
        // In a rolling restart the records stay open, so whatever the shutdown cuts off is scored as after a kill.
        if reason == StopReason::EndOfRun {
            system.record_totals();
            driver.end_records();
        }
        system.stop(reason).await;
        Ok(())
    })
}

fn start_residents(driver: &'static Driver, system: &'static impl System) {
    let stampedes = driver.plan().stampedes.iter().zip(0..).unique_by(|(stampede, _)| stampede.shard);
    for (stampede, index) in stampedes.filter(|(stampede, _)| stampede.residents.contains(&driver.index())) {
        let phase = RESIDENT_CALL_INTERVAL.mul_f64(driver.create_rng("resident").random());
        driver.spawn(async move {
            tokio::select! {
                () = system.send_resident_calls(Class::Resident(index), stampede.shard, phase) => {}
                () = driver.sleep_until(driver.load_end()) => {}
            }
        });
    }
}
