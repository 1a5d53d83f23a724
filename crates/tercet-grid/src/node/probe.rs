//! Traffic that is scored apart from the jobs: probes, and the residents of a stampeded shard.

use std::{io, net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::{link::Link, reference::ScoredReference};
use crate::{
    harness::{
        artifact::{Artifact, CHUNK_BYTES, Verifier},
        driver::Driver,
        message::TransferOutcome,
        schedule::{RESIDENT_CALL_INTERVAL, Transfer},
        traffic::OperationGroup,
    },
    measure::{Class, Probe},
    plan::{NodeIndex, PlannedProbe},
    workload::ProbeKind,
};

/// Starts this node's work as the worker of a `calls_beside_bulk` pair, if it is one.
pub fn start_worker_probes(driver: &'static Driver) {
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

fn list_bulk_probes(driver: &Driver) -> impl Iterator<Item = (&PlannedProbe, u32)> {
    driver.plan().probes.iter().zip(0..).filter(|(probe, _)| probe.spec.kind == ProbeKind::CallsBesideBulk)
}

pub async fn send_resident_calls(driver: &'static Driver, class: Class, shard: NodeIndex, phase: Duration) {
    let link = Link::start(driver, shard, vec![0]);
    loop {
        let reference = open_reference(driver, class, &link).await;
        tokio::select! {
            () = reference.send_periodic_calls(driver.now() + phase, RESIDENT_CALL_INTERVAL) => {}
            // Calls on the broken reference go on, and count as failed, until there is a new one.
            () = link.wait_for_reconnection() => {}
        }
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
        () = reference.send_periodic_calls(start, Duration::from_secs_f64(probe.spec.call_gap_ms / 1e3)) => {}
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
