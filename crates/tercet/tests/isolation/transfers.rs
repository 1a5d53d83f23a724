//! Many peers that transfer data at once. The host's limits are scaled down with their number.

use std::time::Duration;

use futures_util::future::try_join_all;
use tercet::{ByteStream, Config};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::harness::*;
use crate::shard::*;

const CLIENT_COUNT: usize = 100;
/// Each client has the share that one of 5,000 has by default.
const NODE_LIMIT_BYTES: usize = 20 * MIB;
const MAX_CONNECTIONS: usize = 16;

async fn start_host() -> (Peer, Machine, Vec<ShardRef>) {
    let config = Config { max_buffered_bytes: NODE_LIMIT_BYTES, max_connections: MAX_CONNECTIONS, ..Config::default() };
    let (host, machine) = (Peer::start(config).await, Machine::start());
    let shards = machine.add_clients(&host, CLIENT_COUNT).await;
    (host, machine, shards)
}

fn assert_within_limits(peaks: &Peaks) {
    assert!(peaks.buffered_bytes <= NODE_LIMIT_BYTES && peaks.connection_count <= MAX_CONNECTIONS, "{peaks:?}");
}

#[test]
fn all_streams_of_many_clients_finish_within_the_limits() {
    for direction in DIRECTIONS {
        run_alone(async {
            let (host, _machine, shards) = start_host().await;
            assert_within_limits(&host.measure_peaks(run_transfers(&shards, 8, direction, MIB / 2)).await.1);
        });
    }
}

#[test]
fn large_calls_of_many_clients_wait_for_memory_and_none_is_refused() {
    run_alone(async {
        let (host, _machine, shards) = start_host().await;
        let calls = try_join_all(shards.iter().map(|shard| shard.store(create_bytes(2 * MIB))));
        let (lengths, peaks) = host.measure_peaks(calls).await;
        assert_eq!(lengths, Ok(vec![2 * MIB; CLIENT_COUNT]));
        assert_within_limits(&peaks);
    });
}

#[test]
fn healthy_client_is_served_beside_paused_transfers_which_later_finish() {
    for direction in DIRECTIONS {
        run_alone(async {
            let (host, machine, shards) = start_host().await;
            let healthy_shard = host.add_client().await;
            let transfers = machine.spawn_task(async move { run_transfers(&shards, 1, direction, 4 * MIB).await });
            wait_until(|| host.node.statistics().connection_count >= MAX_CONNECTIONS / 2).await;
            let pause = machine.pause().await;
            assert_within_limits(&host.measure_peaks(assert_healthy(&healthy_shard)).await.1);
            drop(pause);
            transfers.await.unwrap();
        });
    }
}

#[test]
fn log_streams_need_no_connection_and_almost_no_memory() {
    run_alone(async {
        let (host, _machine, shards) = start_host().await;
        let write_log = async |shard: &ShardRef| {
            let (mut writer, stream) = ByteStream::pipe();
            let upload = shard.upload(stream);
            for _ in 0..10 {
                writer.write_all(&[7; 100]).await.unwrap();
                sleep(Duration::from_millis(50)).await;
            }
            writer.shutdown().await.unwrap();
            upload.await
        };
        let (lengths, peaks) = host.measure_peaks(try_join_all(shards.iter().map(write_log))).await;
        assert_eq!(lengths, Ok(vec![Ok(1000); CLIENT_COUNT]));
        assert!(peaks.connection_count == 0 && peaks.buffered_bytes <= CLIENT_COUNT * 8 * KIB, "{peaks:?}");
    });
}
