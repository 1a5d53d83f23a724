//! Traffic that is scored apart from the jobs: probes, and the residents of a stampeded shard.

use std::{io, iter, net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use itertools::Itertools;
use rand::Rng;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::{
    artifact::{Artifact, CHUNK_BYTES, Verifier},
    driver::Driver,
    interface::TransferOutcome,
    link::Link,
    schedule::{Activity, Assignment, Handoff, Job, RESIDENT_CALL_INTERVAL, Transfer},
    scheduler::Scheduler,
    traffic::{OperationGroup, ScoredReference},
};
use crate::{
    measure::{Class, Probe},
    plan::{NodeIndex, PlannedProbe},
    workload::ProbeKind,
};

const SMALL_UPLOAD_BYTES: u64 = 1000;
/// The time for the releases and acknowledgements that follow a job.
const SETTLE_TIME: Duration = Duration::from_millis(200);

/// Starts this node's work as a resident or as the worker of a `calls_beside_bulk` pair, if it is one.
pub fn start_worker_probes(driver: &'static Driver) {
    for (stampede, index) in driver.plan().stampedes.iter().zip(0..).unique_by(|(stampede, _)| stampede.shard) {
        if stampede.residents.contains(&driver.index()) {
            driver.spawn(run_resident(driver, Class::Resident(index), stampede.shard));
        }
    }
    for (probe, index) in list_bulk_probes(driver).filter(|(probe, _)| probe.worker == driver.index()) {
        driver.spawn(measure_calls_beside_bulk(driver, Class::Probe(index), probe));
    }
}

/// Serves the plain TCP transfers of a `calls_beside_bulk` pair, if this node is the shard of one.
pub async fn serve_plain_tcp(driver: &'static Driver) -> Result<()> {
    let Some((probe, _)) = list_bulk_probes(driver).find(|(probe, _)| probe.shard == driver.index()) else {
        return Ok(());
    };
    let address = get_plain_address(driver.process.address);
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                let is_upload = stream.read_u8().await? != 0;
                transfer_plain(stream, probe.spec.bytes, !is_upload).await
            });
        }
    });
    Ok(())
}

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
    let initial_bytes = driver.read_gauges().socket_bytes;
    let is_success = scheduler.assign_job(&assignment, true).await.wait_for_completion().await;
    driver.sleep_for(SETTLE_TIME).await;
    is_success.then(|| driver.read_gauges().socket_bytes - initial_bytes)
}

fn list_bulk_probes(driver: &Driver) -> impl Iterator<Item = (&PlannedProbe, u32)> {
    driver.plan().probes.iter().zip(0..).filter(|(probe, _)| probe.spec.kind == ProbeKind::CallsBesideBulk)
}

async fn run_resident(driver: &'static Driver, class: Class, shard: NodeIndex) {
    let link = Link::start(driver, shard, vec![0]);
    let phase = RESIDENT_CALL_INTERVAL.mul_f64(driver.create_rng("resident").random());
    let send_calls = async {
        loop {
            let reference = open_reference(driver, class, &link).await;
            tokio::select! {
                () = send_periodic_calls(&reference, driver.now() + phase, RESIDENT_CALL_INTERVAL) => {}
                // Calls on the broken reference go on, and count as failed, until there is a new one.
                () = link.wait_for_reconnection() => {}
            }
        }
    };
    tokio::select! {
        () = send_calls => {}
        () = driver.sleep_until(driver.load_end()) => {}
    }
}

async fn measure_calls_beside_bulk(driver: &'static Driver, class: Class, probe: &PlannedProbe) {
    let link = Link::start(driver, probe.shard, vec![0]);
    driver.sleep_until(probe.start).await;
    let reference = open_reference(driver, class, &link).await;
    let create_transfer = |index: u32| Transfer { is_upload: index.is_multiple_of(2), byte_count: probe.spec.bytes };
    let transfers: Vec<_> = (0..probe.spec.streams).map(create_transfer).collect();
    let total_bytes = probe.spec.bytes as f64 * transfers.len() as f64;
    let measure_goodput = |start: Duration| total_bytes / (driver.now() - start).as_secs_f64();

    let start = driver.now();
    tokio::select! {
        _ = join_all(transfers.iter().map(|&transfer| reference.start_transfer(start, transfer))) => {}
        () = send_periodic_calls(&reference, start, Duration::from_secs_f64(probe.spec.call_gap_ms / 1e3)) => {}
    }
    let tercet_bytes_per_s = if reference.group.has_failed() { 0.0 } else { measure_goodput(start) };

    let start = driver.now();
    match try_join_all(transfers.iter().map(|&transfer| request_plain(driver, probe.shard, transfer))).await {
        Ok(_) => {
            let plain_tcp_bytes_per_s = measure_goodput(start);
            driver.meter().record_probe(Probe::Goodput { tercet_bytes_per_s, plain_tcp_bytes_per_s });
        }
        Err(error) => driver.log(format_args!("a plain TCP transfer to node {} failed: {error}", probe.shard)),
    }
}

async fn open_reference(driver: &'static Driver, class: Class, link: &Link) -> ScoredReference {
    driver.wait_for_start().await;
    let recorded = link.wait_for_connection().await.objects[&0].clone();
    ScoredReference::new(&OperationGroup::new(driver, class), recorded, Vec::new())
}

/// Makes a small call at `start` and after every `gap`. It never returns.
async fn send_periodic_calls(reference: &ScoredReference, start: Duration, gap: Duration) {
    let driver = reference.group.driver;
    let mut rng = driver.create_rng("periodic calls");
    for scheduled in iter::successors(Some(start), |&time| Some(time + gap)) {
        driver.sleep_until(scheduled).await;
        reference.start_burst(scheduled, 1, &mut rng);
    }
}

fn get_plain_address(node_address: SocketAddr) -> SocketAddr {
    SocketAddr::new(node_address.ip(), node_address.port() + 1)
}

async fn request_plain(driver: &Driver, shard: NodeIndex, transfer: Transfer) -> io::Result<()> {
    let address = get_plain_address(driver.get_address(shard));
    let mut stream = driver.connect_tcp(address).await?;
    stream.write_u8(transfer.is_upload.into()).await?;
    transfer_plain(stream, transfer.byte_count, transfer.is_upload).await
}

/// Sends or receives an artifact without framing or encryption. It is generated and verified like any other.
async fn transfer_plain(mut stream: TcpStream, byte_count: u64, is_sender: bool) -> io::Result<()> {
    let artifact = Artifact { seed: 0, byte_count };
    if is_sender {
        for chunk in artifact.generate_chunks() {
            stream.write_all(&chunk).await?;
        }
        stream.shutdown().await?;
        // The receiver confirms an intact artifact with one byte.
        return stream.read_u8().await.map(drop);
    }
    let (mut verifier, mut buffer) = (Verifier::new(artifact), vec![0; 2 * CHUNK_BYTES]);
    while let length @ 1.. = stream.read(&mut buffer).await? {
        verifier.add_chunk(&buffer[..length]);
    }
    match verifier.finish() {
        TransferOutcome::Intact => stream.write_u8(1).await,
        _ => Err(io::Error::other("the artifact has a wrong length or digest")),
    }
}
