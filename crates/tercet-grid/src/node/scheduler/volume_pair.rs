//! The probe `volume_pair`: a scheduler's traffic for a job that uploads little, and for one that uploads much.

use std::time::Duration;

use rand::Rng;

use super::Scheduler;
use crate::{
    harness::{
        driver::Driver,
        schedule::{Activity, Assignment, Handoff, Job},
    },
    measure::{Class, Probe},
    node::instance::read_gauges,
};

const SMALL_UPLOAD_BYTES: u64 = 1000;
/// The time for the releases and acknowledgements that follow a job.
const SETTLE_TIME: Duration = Duration::from_millis(200);

/// Returns the small and the large job of a `volume_pair`, if this node is the scheduler of one.
pub fn list_volume_assignments(driver: &Driver) -> Option<[Assignment; 2]> {
    let (probe, index) =
        driver.plan().probes.iter().zip(0..).find(|(probe, _)| probe.scheduler == Some(driver.index()))?;
    let mut rng = driver.create_rng("volume pair");
    Some([SMALL_UPLOAD_BYTES, probe.spec.bytes].map(|byte_count| Assignment {
        job: Job {
            id: rng.random(),
            class: Class::Probe(index),
            start_us: probe.start.as_micros() as u64,
            duration_us: 0,
            activity: Activity::Transfer { read_bytes: 0, write_bytes: byte_count },
        },
        worker: probe.worker,
        handoffs: vec![Handoff { shard: probe.shard, object_index: Some(0), is_used: true, giver_call_count: 0 }],
    }))
}

/// Runs the jobs of [`list_volume_assignments`] in turn, and records the scheduler's traffic unless one fails.
pub async fn measure_volume_pair(scheduler: &Scheduler) {
    if let Some([small_job, large_job]) = list_volume_assignments(scheduler.driver)
        && let Some(small_job_bytes) = measure_job_traffic(scheduler, small_job).await
        && let Some(large_job_bytes) = measure_job_traffic(scheduler, large_job).await
    {
        scheduler.driver.meter().record_probe(Probe::Volume { small_job_bytes, large_job_bytes });
    }
}

async fn measure_job_traffic(scheduler: &Scheduler, mut assignment: Assignment) -> Option<u64> {
    let driver = scheduler.driver;
    assignment.job.start_us = assignment.job.start_us.max(driver.now().as_micros() as u64);
    driver.sleep_until(assignment.job.start()).await;
    let initial_bytes = read_gauges().socket_bytes;
    let is_success = scheduler.assign_job(&assignment, true).await.wait_for_completion().await;
    driver.sleep_for(SETTLE_TIME).await;
    is_success.then(|| read_gauges().socket_bytes - initial_bytes)
}
