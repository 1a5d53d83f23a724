//! Many peers of a host whose link is full.

use futures_util::future::{join_all, try_join_all};
use tercet::Config;

use super::super::network_queue::assert_first_calls_succeed;
use super::*;

/// K315.
#[test]
#[should_panic(expected = "did not answer within handoff_timeout")]
fn first_calls_succeed_behind_a_short_queue_that_drops_their_packets() {
    assert_first_calls_succeed(1400, SECOND, 100 * MILLISECOND);
}

enum Fault {
    Takeover,
    Pause,
}

/// Each holder makes one call during `fault`. The host's link has 1 Mbit/s, and needs under 5 s for the necessary packets.
fn assert_calls_survive_fault(fault: Fault) {
    const HOLDER_COUNT: usize = 1000;
    let mut plan = create_plan(HOLDER_COUNT + 1);
    plan.nodes[HOLDER_COUNT].link.bottleneck = create_bottleneck(1, 5 * SECOND);
    let results = run_simulation(async {
        let (mut host, nodes) = PersistentHost::start_peers(plan, HOLDER_COUNT).await;
        let uri = &publish_persistent_store(&host.start_process(|builder| builder).await).await;
        let stores = try_join_all(nodes.iter().zip(0..).map(|(node, index)| async move {
            sleep(index * 8 * MILLISECOND).await;
            node.connect::<StoreRef>(uri).await
        }));
        let stores = stores.await.unwrap();
        match fault {
            Fault::Takeover => drop(host.start_process(|builder| builder).await),
            Fault::Pause => host.running.as_ref().unwrap().1.pause(8 * SECOND),
        }
        join_all(stores.iter().zip(0..).map(|(store, index)| async move {
            sleep(index * 2 * MILLISECOND).await;
            store.read(1).await
        }))
        .await
    });
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(errors.is_empty(), "{} of {HOLDER_COUNT} calls have failed: {:?}", errors.len(), errors[0]);
}

/// K315.
#[test]
#[should_panic(expected = "calls have failed: NotExecuted(Expired")]
fn calls_survive_a_takeover_behind_a_long_queue() {
    assert_calls_survive_fault(Fault::Takeover);
}

/// K583.
#[test]
#[should_panic(expected = "calls have failed: OutcomeUnknown(Timeout")]
fn calls_of_established_sessions_survive_a_pause_behind_a_long_queue() {
    assert_calls_survive_fault(Fault::Pause);
}

/// K21.
#[test]
#[should_panic(expected = "Limit(LimitError { limit: BufferedBytes,")]
fn gifts_succeed_while_first_results_exceed_the_memory_limit() {
    let mut plan = create_plan(42);
    plan.nodes[0].link.bottleneck = create_bottleneck(20, 20 * MILLISECOND);
    run_simulation(async {
        let config = Config { max_buffered_bytes: 4 << 20, ..Config::default() };
        let (nodes, _) = start_configured_nodes(&plan, 42, &config).await;
        let uri = publish_store(&nodes[0]);
        let stores = try_join_all(nodes[1..].iter().map(|node| node.connect::<StoreRef>(&uri))).await.unwrap();
        let _reads = Vec::from_iter(stores[2..].iter().map(|store| store.read(1_000_000)));
        for _ in 0..300 {
            sleep(40 * MILLISECOND).await;
            let (gift, _revoker) = stores[0].revocable();
            give_store(&gift, &nodes[2]).await.ready().await.unwrap();
        }
    });
}

/// K584.
#[test]
#[should_panic(expected = "the gift has failed: Err(OutcomeUnknown(BrokenReference(HandoffTimeout")]
fn gift_behind_a_large_call_passes_the_queued_calls_of_other_peers() {
    const WORKER_COUNT: usize = 150;
    let mut plan = create_plan(WORKER_COUNT + 3);
    plan.nodes[0].link.bottleneck = create_bottleneck(20, 20 * MILLISECOND);
    run_simulation(async {
        let (nodes, _) = start_nodes(&plan, WORKER_COUNT + 3).await;
        let uri = publish_store(&nodes[0]);
        let stores = try_join_all(nodes[2..].iter().map(|node| node.connect::<StoreRef>(&uri))).await.unwrap();
        // The link needs 15 s for these calls, and 0.12 s for the giver's.
        let _writes = Vec::from_iter(stores[1..].iter().map(|store| store.write(vec![0; 250_000].into())));
        sleep(SECOND).await;
        let _write = stores[0].write(vec![0; 300_000].into());
        let result = give_store(&stores[0], &nodes[1]).await.read(1).await;
        assert!(result.is_ok(), "the gift has failed: {result:?}");
    });
}

/// K585.
#[test]
#[should_panic(expected = "the workers have needed")]
fn steady_downloads_of_many_workers_reuse_their_connections() {
    const WORKER_COUNT: usize = 200;
    let mut plan = create_plan(WORKER_COUNT + 1);
    plan.nodes[0].link.bottleneck = create_bottleneck(1000, 20 * MILLISECOND);
    run_simulation(async {
        let (nodes, processes) = start_nodes(&plan, WORKER_COUNT + 1).await;
        let uri = &publish_store(&nodes[0]);
        join_all(nodes[1..].iter().zip(0..).map(|(node, index)| async move {
            sleep(SECOND * index / WORKER_COUNT as u32).await;
            let store: StoreRef = node.connect(uri).await.unwrap();
            for _ in 0..3 {
                let mut stream = store.download(300_000).await.unwrap();
                while stream.chunk().await.unwrap().is_some() {}
                sleep(SECOND).await;
            }
        }))
        .await;
        let dial_count = processes[0].network.lock().dial_count;
        assert!(dial_count < WORKER_COUNT * 5 / 4, "the workers have needed {dial_count} connections");
    });
}
