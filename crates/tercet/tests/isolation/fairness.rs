//! A slow or greedy caller does not take the share of another.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tercet::{Bytes, CallError, Config, Context, Node, RejectReason, Remote};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::harness::*;

#[tercet::interface(concurrent)]
trait LockedStore {
    async fn read(&self, context: Context, length: usize, reserves: bool) -> Bytes;
}

impl LockedStore for Mutex<()> {
    async fn read(&self, context: Context, length: usize, reserves: bool) -> Bytes {
        if reserves {
            context.reserve_result(length).await.unwrap();
        }
        let _guard = self.lock().await;
        sleep(Duration::from_millis(1)).await;
        vec![7; length].into()
    }
}

/// A paused caller reads 20 results of 200 KiB, of which its share holds five. Returns whether another caller has got the
/// lock before the paused one became suspect and lost results.
async fn is_lock_passed_on(max_buffered_bytes: usize, reserves: bool) -> bool {
    let limits = Config { max_buffered_bytes_per_peer: MIB, max_message_bytes: MIB / 4, ..Config::default() };
    let host = Peer::start(Config { max_buffered_bytes, ..limits }).await;
    let (machine, lock) = (Machine::start(), Arc::new(Mutex::new(())));
    let uri = host.node.publish("store", &LockedStoreRef::new(&host.node, lock.clone())).unwrap();
    let slow_store: LockedStoreRef = machine.start_peer().await.node.connect(&uri).await.unwrap();
    let store: LockedStoreRef = Node::builder().start().await.unwrap().connect(&uri).await.unwrap();
    let guard = lock.lock().await;
    let slow_calls = Vec::from_iter((0..20).map(|_| slow_store.read(200 * KIB, reserves)));
    wait_until(|| host.node.statistics().counters.calls_handled == 20).await;
    let pause = machine.pause().await;
    drop(guard);
    store.read(1, reserves).await.unwrap();
    drop(pause);
    try_join_all(slow_calls).await.is_ok()
}

#[test]
fn throttled_handlers_do_not_keep_a_lock_from_another_caller() {
    run_alone(async { assert!(is_lock_passed_on(Config::default().max_buffered_bytes, false).await) });
}

#[test]
#[should_panic(expected = "the lock stayed with the throttled handlers")]
fn throttled_handlers_do_not_keep_a_lock_when_memory_is_short() {
    run_alone(async {
        assert!(is_lock_passed_on(4 * MIB, false).await, "the lock stayed with the throttled handlers")
    });
}

#[test]
fn handlers_that_reserve_their_results_keep_no_lock_when_memory_is_short() {
    run_alone(async { assert!(is_lock_passed_on(4 * MIB, true).await) });
}

#[test]
fn reserved_results_of_paused_callers_do_not_block_another_caller() {
    const RESULT_BYTES: usize = 900 * KIB;
    run_alone(async {
        let host = Peer::start(Config { max_buffered_bytes: 32 * MIB, ..Config::default() }).await;
        let (machine, lock) = (Machine::start(), Arc::new(Mutex::new(())));
        let uri = host.node.publish("store", &LockedStoreRef::new(&host.node, lock.clone())).unwrap();
        let (guard, mut paused_calls) = (lock.lock().await, Vec::new());
        for _ in 0..120 {
            let store: LockedStoreRef = machine.start_peer().await.node.connect(&uri).await.unwrap();
            paused_calls.push(store.read(RESULT_BYTES, true).timeout(Duration::MAX));
        }
        let store: LockedStoreRef = Node::builder().start().await.unwrap().connect(&uri).await.unwrap();
        wait_until(|| host.node.statistics().counters.calls_handled == 120).await;
        let pause = machine.pause().await;
        drop(guard);
        for _ in 0..5 {
            assert_eq!(store.read(RESULT_BYTES, true).await.unwrap().len(), RESULT_BYTES);
        }
        drop(pause);
        let errors = Vec::from_iter(join_all(paused_calls).await.into_iter().filter_map(Result::err));
        let is_unknown = |error| matches!(error, &CallError::OutcomeUnknown(_));
        // The host holds fewer than 32 results, and the other callers wait for their reservations.
        assert!(errors.len() < 32 && errors.iter().all(is_unknown), "{errors:?}");
        println!("lost_count={}", errors.len());
    });
}

#[test]
fn overloaded_host_does_not_refuse_a_light_client() {
    const CALL_DURATION: Duration = Duration::from_millis(10);
    const CLIENT_COUNT: u32 = 100;
    run_alone(async {
        let machine = Machine::start();
        let host = machine.start_peer().await;
        let light_shard = host.add_client().await.with_timeout(Duration::MAX);
        let is_overloaded = Arc::new(AtomicBool::new(false));
        for (index, shard) in (0..).zip(join_all((0..CLIENT_COUNT).map(|_| host.add_client())).await) {
            let is_overloaded = is_overloaded.clone();
            tokio::spawn(async move {
                sleep(CALL_DURATION * index / 3).await;
                loop {
                    let (call, is_overloaded) = (shard.block_thread(CALL_DURATION), is_overloaded.clone());
                    tokio::spawn(async move {
                        let is_refused =
                            matches!(call.await, Err(CallError::NotExecuted(RejectReason::Overloaded { .. })));
                        is_overloaded.fetch_or(is_refused, Relaxed);
                    });
                    sleep(CALL_DURATION * CLIENT_COUNT / 3).await;
                }
            });
        }
        wait_until(|| is_overloaded.load(Relaxed)).await;
        sleep(3 * CALL_DURATION * CLIENT_COUNT).await;
        try_join_all((0..4).map(|_| light_shard.block_thread(CALL_DURATION))).await.unwrap();
    });
}

#[test]
fn overloaded_host_slows_a_caller_of_detached_calls_and_runs_all_that_were_accepted() {
    const CALL_DURATION: Duration = Duration::from_millis(10);
    run_alone(async {
        let machine = Machine::start();
        let host = machine.start_peer().await;
        let (shard, mut accepted_count) = (host.add_client().await, 0);
        let error = loop {
            match shard.block_thread(CALL_DURATION).detach() {
                Ok(()) => accepted_count += 1,
                Err(error) => break error,
            }
            assert!(accepted_count < 3000, "the caller is not slowed");
            sleep(CALL_DURATION / 4).await;
        };
        assert!(matches!(error, CallError::NotExecuted(RejectReason::Throttled { .. })), "{error}");
        shard.writable().await;
        shard.with_timeout(Duration::MAX).block_thread(Duration::ZERO).await.unwrap();
        assert_eq!(host.node.statistics().counters.calls_handled, accepted_count + 1);
    });
}
