//! The floor of a wide job: one AES-GCM datagram to each shard and back, without the assignment itself.

use anyhow::Result;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::{Assignments, SEQUENTIAL_GAP};
use crate::{
    process::send_to_parent,
    systems::{
        Client, Network, Operation, SMALL_CALL_BYTES,
        floor_udp::{UdpClient, start_host},
    },
    trial::Measurement,
};

pub fn start_shards(count: usize) -> Result<()> {
    send_to_parent(&(0..count).map(|_| start_host(Network::LOOPBACK)).collect::<Result<Vec<_>>>()?)
}

pub async fn measure_jobs(assignments: Assignments, addresses: &[String]) -> Result<Measurement> {
    let operation = Operation::Echo { byte_count: assignments.width.div_ceil(addresses.len()) * SMALL_CALL_BYTES };
    let call_shard = async |client| {
        let client = UdpClient::connect(client).await?;
        client.execute(operation, rand::random::<u32>().into()).await.map(|()| client)
    };
    let mut measurement = Measurement::default();
    for _ in 0..assignments.worker_count {
        let mut clients =
            try_join_all(addresses.iter().map(async |address| UdpClient::bind(address.parse()?).await)).await?;
        if assignments.is_warm {
            clients = try_join_all(clients.into_iter().map(call_shard)).await?;
        }
        sleep(SEQUENTIAL_GAP).await;
        let start_time = Instant::now();
        let _clients = try_join_all(clients.into_iter().map(call_shard)).await?;
        measurement.report.latencies.record(start_time.elapsed());
    }
    Ok(measurement)
}
