//! Calls and replies that a dead, paused, hung or overloaded peer does not take.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use tercet::{Config, Remote};
use tokio::time::{sleep, timeout};

use crate::harness::*;
use crate::shard::*;

#[test]
fn concurrent_replies_stay_within_twice_the_peer_limit_and_all_arrive() {
    run_alone(async {
        let host = Peer::start(Config::default()).await;
        let shard = host.add_client().await;
        host.state.barrier.cancel();
        let calls = join_all((0..400).map(async |_| shard.load_after_barrier(MIB).await.unwrap().len()));
        let (lengths, peaks) = host.measure_peaks(calls).await;
        assert_eq!(lengths, [MIB; 400]);
        // The caller may hold one more limit.
        assert!(peaks.buffered_bytes <= 2 * PEER_LIMIT_BYTES && peaks.heap_growth <= 3 * PEER_LIMIT_BYTES, "{peaks:?}");
    });
}

#[test]
fn replies_to_a_silent_client_beyond_its_limit_are_freed_within_5_seconds() {
    run_alone(async {
        let host = Peer::start(Config { max_buffered_bytes: 4 * PEER_LIMIT_BYTES, ..Config::default() }).await;
        let (machine, healthy_shard) = (Machine::start(), host.add_client().await);
        let shard = machine.add_clients(&host, 1).await.remove(0);
        let _calls: Vec<_> = (0..60).map(|_| shard.load_after_barrier(4 * MIB)).collect();
        wait_until(|| host.node.statistics().incoming_call_count == 60).await;
        let _pause = machine.pause().await;
        host.state.barrier.cancel();
        wait_until(|| host.buffered_bytes() >= 4 * MIB).await;
        let excess_freed = wait_until(|| host.buffered_bytes() <= PEER_LIMIT_BYTES + 5 * MIB);
        tokio::join!(timeout(Duration::from_secs(5), excess_freed), assert_healthy(&healthy_shard)).0.unwrap();
    });
}

#[test]
fn calls_to_a_paused_host_take_one_peer_limit_and_do_not_affect_other_hosts() {
    run_alone(async {
        let machine = Machine::start();
        let (host, healthy_host) = (machine.start_peer().await, Peer::start(Config::default()).await);
        let caller = Peer::start(Config::default()).await;
        let shards = caller.connect_to(&host).await.create_objects(100).await.unwrap();
        let pause = machine.pause().await;
        let mut accepted_count = 0;
        for shard in &shards {
            let error = loop {
                match shard.store(create_bytes(30 * KIB)).detach() {
                    Ok(()) => accepted_count += 1,
                    Err(error) => break error,
                }
                // One reference can fill the limit, so the others have a quarter of it in addition.
                assert!(accepted_count * 30 * KIB <= PEER_LIMIT_BYTES * 5 / 4);
            };
            assert!(error.to_string().contains("max_buffered_bytes_per_peer"), "{error}");
        }
        assert_healthy(&caller.connect_to(&healthy_host).await).await;
        drop(pause);
        wait_until(|| host.node.statistics().counters.calls_handled > accepted_count as u64).await;
    });
}

#[test]
fn timed_out_calls_to_a_hung_recipient_free_their_payloads_and_gifts() {
    run_alone(async {
        let (giver, recipient) = (Peer::start(Config::default()).await, Peer::start(Config::default()).await);
        let worker = giver.connect_to(&recipient).await;
        // On a busy machine every later call can expire before it starts.
        worker.hang(ShardRef::new(&giver.node, TestShard::default()), create_bytes(30 * KIB)).detach().unwrap();
        for length in [30 * KIB, 100 * KIB, 400 * KIB] {
            let assign_job = |_| {
                let object = ShardRef::new(&giver.node, TestShard::default());
                worker.hang(object, create_bytes(length)).timeout(Duration::from_millis(300))
            };
            assert!(join_all((0..24 * MIB / length).map(assign_job)).await.iter().all(Result::is_err));
        }
        // The published object and the argument of the running handler remain.
        wait_until(|| giver.node.statistics().object_count == 2).await;
        wait_until(|| giver.buffered_bytes() + recipient.buffered_bytes() < 2 * MIB).await;
        assert_healthy(&giver.connect_to(&recipient).await).await;
    });
}

#[test]
fn tasks_that_await_writable_are_never_refused() {
    run_alone(async {
        let (host, caller) = (Peer::start(Config::default()).await, Peer::start(Config::default()).await);
        let shard = caller.connect_to(&host).await;
        let store_bytes = async |_| {
            shard.writable().await;
            shard.store(create_bytes(60 * KIB)).await.unwrap()
        };
        let (lengths, peaks) = caller.measure_peaks(join_all((0..2000).map(store_bytes))).await;
        assert_eq!(lengths, [60 * KIB; 2000]);
        assert!(peaks.buffered_bytes <= PEER_LIMIT_BYTES, "{peaks:?}");
    });
}

#[test]
fn overloaded_host_drops_expired_calls() {
    const CALL_COUNT: usize = 2000;
    run_alone(async {
        let machine = Machine::start();
        let host = machine.start_peer().await;
        let shard = host.add_client().await;
        let start_call = |_| shard.block_thread(Duration::from_millis(5)).timeout(Duration::from_millis(500));
        let results = join_all((0..CALL_COUNT).map(start_call)).await;
        assert!(results.iter().any(Result::is_ok));
        while shard.store(create_bytes(64)).await.is_err() {
            sleep(Duration::from_millis(10)).await;
        }
        let started_count = host.state.started_count.load(Relaxed);
        assert!(started_count < CALL_COUNT / 4, "{started_count} of {CALL_COUNT} calls ran");
    });
}
