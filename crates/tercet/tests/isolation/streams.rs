//! Many, slow, queued and unread streams of one peer.

use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tercet::{ByteStream, Config};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::harness::*;
use crate::shard::*;

const SHORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Starts an upload that blocks the reference, and makes progress for twice `SHORT_TIMEOUT`.
fn start_slow_upload(shard: &ShardRef) -> tercet::Call<Result<usize, String>> {
    let (mut writer, stream) = ByteStream::pipe();
    tokio::spawn(async move {
        for _ in 0..40 {
            writer.write_all(b"x").await?;
            sleep(SHORT_TIMEOUT / 20).await;
        }
        writer.shutdown().await
    });
    shard.upload_in_order(stream)
}

#[test]
fn thousands_of_concurrent_streams_on_one_reference_succeed() {
    run_alone(async {
        let host = Peer::start(Config::default()).await;
        let shards = [host.add_client().await];
        for (direction, length) in DIRECTIONS.into_iter().flat_map(|direction| [(direction, 10), (direction, 70 * KIB)])
        {
            let ((), peaks) = host.measure_peaks(run_transfers(&shards, 2000, direction, length)).await;
            assert!(peaks.buffered_bytes <= 2 * PEER_LIMIT_BYTES, "{peaks:?}");
        }
    });
}

#[test]
fn unread_streams_hold_no_buffers_and_block_nothing() {
    for (read_length, max_heap_growth) in [(0, 14 * MIB), (1, 3 * PEER_LIMIT_BYTES)] {
        run_alone(async {
            let host = Peer::start(Config::default()).await;
            let shard = host.add_client().await;
            let open_stream = async |_| {
                let mut stream = shard.download(1024 * MIB).await.unwrap();
                stream.read_exact(&mut vec![0; read_length]).await.unwrap();
                stream
            };
            let (streams, peaks) = host.measure_peaks(join_all((0..3000).map(open_stream))).await;
            assert!(peaks.buffered_bytes <= PEER_LIMIT_BYTES && peaks.heap_growth <= max_heap_growth, "{peaks:?}");
            // These transfers' own buffers depend on timing, so they have a separate bound.
            let ((), peaks) = host.measure_peaks(assert_healthy(&shard)).await;
            assert!(peaks.buffered_bytes <= PEER_LIMIT_BYTES && peaks.heap_growth <= 6 * MIB, "{peaks:?}");
            drop(streams);
            wait_until(|| host.buffered_bytes() == 0).await;
        });
    }
}

#[test]
fn uploads_behind_a_progressing_upload_do_not_time_out() {
    run_alone(async {
        let host = Peer::start(Config::default()).await;
        let shard = host.add_client().await;
        let first_upload = start_slow_upload(&shard);
        let lengths = [10, 100 * KIB].repeat(100);
        let uploads = lengths.iter().map(|&length| shard.upload_in_order(create_stream(length)).timeout(SHORT_TIMEOUT));
        assert_eq!(try_join_all(uploads).await.unwrap().into_iter().collect::<Result<_, _>>(), Ok(lengths));
        assert_eq!(first_upload.await, Ok(Ok(40)));
    });
}

#[test]
fn upload_that_stays_queued_names_the_limit() {
    run_alone(async {
        let host = Peer::start(Config::default()).await;
        let caller = Peer::start(Config { stream_queue_timeout: SHORT_TIMEOUT * 3 / 2, ..Config::default() }).await;
        let shard = caller.connect_to(&host).await;
        let _first_upload = start_slow_upload(&shard);
        let error = shard.upload_in_order(create_stream(MIB)).timeout(SHORT_TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("stream_queue_timeout = 1.5s"), "{error}");
    });
}

#[test]
fn steady_reader_of_1_kb_per_second_does_not_time_out() {
    run_alone(async {
        let host = Peer::start(Config::default()).await;
        let mut stream = host.add_client().await.download(8 * MIB).timeout(SHORT_TIMEOUT).await.unwrap();
        for _ in 0..50 {
            stream.read_exact(&mut [0; 50]).await.unwrap();
            sleep(Duration::from_millis(50)).await;
        }
        assert_eq!(count_bytes(stream).await, Ok(8 * MIB - 2500));
    });
}

#[test]
fn quiet_stream_without_a_timeout_outlasts_the_defaults_of_both_nodes() {
    run_alone(async {
        let config = Config { call_timeout: SHORT_TIMEOUT / 4, gift_lifetime: SHORT_TIMEOUT / 4, ..Config::default() };
        let (host, caller) = (Peer::start(config.clone()).await, Peer::start(config).await);
        let (mut writer, stream) = ByteStream::pipe();
        let upload = caller.connect_to(&host).await.upload(stream).timeout(Duration::MAX);
        sleep(SHORT_TIMEOUT).await;
        writer.write_all(b"log line").await.unwrap();
        writer.shutdown().await.unwrap();
        assert_eq!(upload.await, Ok(Ok(8)));
    });
}

#[test]
fn second_reads_of_files_keep_no_buffers_between_their_jobs() {
    run_alone(async {
        let (host, file) = (Peer::start(Config::default()).await, tempfile::NamedTempFile::new().unwrap());
        file.as_file().set_len(2 * MIB as u64).unwrap();
        let mut streams = Vec::new();
        for _ in 0..48 {
            streams.push(ByteStream::open(&file).await.unwrap());
            streams.last_mut().unwrap().read_exact(&mut vec![0; 2 * MIB]).await.unwrap();
        }
        let (ends, peaks) = host.measure_peaks(try_join_all(streams.iter_mut().map(ByteStream::chunk))).await;
        assert!(ends.unwrap().iter().all(Option::is_none) && peaks.heap_growth < 6 * MIB, "{peaks:?}");
    });
}
