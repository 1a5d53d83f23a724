//! One instance for each key, and the lock that its handlers keep.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tercet::*;
use tokio::sync::Semaphore;

use crate::directory::{create_builder, read_start_error};
use crate::host::{allocate_address, start_node, wait_until};

#[interface]
trait Probe {
    /// Returns the number of the instance, once the gate has a permit.
    async fn pass_gate(&self) -> u32;
}

struct Instance {
    number: u32,
    gate: Arc<Semaphore>,
}

impl Probe for Instance {
    async fn pass_gate(&self) -> u32 {
        _ = self.gate.acquire().await;
        self.number
    }
}

fn create_probe(node: &Node, number: u32) -> ProbeRef {
    ProbeRef::new(node, Instance { number, gate: Semaphore::new(1).into() })
}

/// Each load takes a permit of the returned gate. Also returns the number of loads that have started.
fn add_gated_loader(builder: NodeBuilder) -> (NodeBuilder, Arc<Semaphore>, Arc<AtomicU32>) {
    let (gate, count) = (Arc::new(Semaphore::new(0)), Arc::new(AtomicU32::new(0)));
    let shared = (gate.clone(), count.clone());
    let builder = builder.object_loader(move |node, _| {
        let (gate, number) = (shared.0.clone(), shared.1.fetch_add(1, Relaxed) + 1);
        async move { gate.acquire().await.map(|permit| Some(create_probe(&node, number)).inspect(|_| permit.forget())) }
    });
    (builder, gate, count)
}

#[tokio::test]
async fn key_has_one_instance_until_it_is_released() {
    let directory = tempfile::tempdir().unwrap();
    let (builder, gate, _) = add_gated_loader(create_builder(directory.path()));
    let node = builder.start().await.unwrap();
    gate.add_permits(2);
    assert!(node.load_persistent::<ProbeRef>(1.into()).now_or_never().is_none());
    let mut probes = join_all((0..3).map(|_| node.load_persistent::<ProbeRef>(1.into()))).await;
    probes.push(node.host_persistent(1.into(), create_probe(&node, 9)));
    assert_eq!(join_all(probes.iter().flatten().map(|probe| probe.pass_gate())).await, vec![Ok(1); 4]);
    drop(probes);
    wait_until(|| node.statistics().object_count == 0).await;
    assert_eq!(node.load_persistent::<ProbeRef>(1.into()).await.unwrap().pass_gate().await, Ok(2));
}

#[tokio::test]
async fn load_is_repeated_if_another_instance_has_run_meanwhile() {
    let directory = tempfile::tempdir().unwrap();
    let (builder, gate, count) = add_gated_loader(create_builder(directory.path()));
    let node = builder.start().await.unwrap();
    let interfere = async {
        wait_until(|| count.load(Relaxed) == 1).await;
        assert_eq!(node.host_persistent(1.into(), create_probe(&node, 9)).unwrap().pass_gate().await, Ok(9));
        wait_until(|| node.statistics().object_count == 0).await;
        gate.add_permits(2);
    };
    let (loaded, ()) = tokio::join!(node.load_persistent::<ProbeRef>(1.into()), interfere);
    assert_eq!(loaded.unwrap().pass_gate().await, Ok(2));
}

#[tokio::test]
async fn loader_that_panics_or_hangs_fails_its_load() {
    let directory = tempfile::tempdir().unwrap();
    let load = |_, key| async move {
        assert!(key != ObjectKey::from(1), "no such table");
        std::future::pending::<Result<Option<Reference>, String>>().await
    };
    let config = Config { call_timeout: Duration::from_millis(20), ..Config::default() };
    let node = create_builder(directory.path()).config(config).object_loader(load).start().await.unwrap();
    for (key, expected) in [(1, "no such table"), (2, "call_timeout")] {
        let error = node.load_persistent::<Reference>(key.into()).await.unwrap_err();
        assert!(matches!(&error, ReferenceError::LoadFailed(cause) if cause.contains(expected)), "{error}");
    }
}

#[tokio::test]
async fn handler_that_outlives_a_shutdown_keeps_the_lock() {
    let (directory, gate) = (tempfile::tempdir().unwrap(), Arc::new(Semaphore::new(0)));
    let node = create_builder(directory.path()).start().await.unwrap();
    let probe =
        node.host_persistent(1.into(), ProbeRef::new(&node, Instance { number: 1, gate: gate.clone() })).unwrap();
    let _call = probe.pass_gate();
    node.shutdown().await;
    assert_eq!(read_start_error(directory.path()).await.kind(), ErrorKind::WouldBlock);
    gate.add_permits(1);
    create_builder(directory.path()).config(Config::default()).start().await.unwrap();
    let error = node.host_persistent(2.into(), probe).unwrap_err();
    assert_eq!(error, ReferenceError::Session(SessionError::LocalShutdown));
}

#[tokio::test]
async fn published_references_are_restored_within_max_concurrent_loads() {
    let (directory, holder) = (tempfile::tempdir().unwrap(), start_node().await);
    let config = Config { max_concurrent_loads: 2, ..Config::default() };
    let (builder, gate, count) =
        add_gated_loader(create_builder(directory.path()).listen(allocate_address()).config(config));
    let (first, mut probes) = (builder.clone().start().await.unwrap(), Vec::<ProbeRef>::new());
    for key in 0..5 {
        let probe = first.host_persistent(key.into(), create_probe(&first, 0)).unwrap();
        probes.push(holder.connect(&first.publish(&key.to_string(), &probe).unwrap()).await.unwrap());
    }
    first.shutdown().await;
    let second = builder.start().await.unwrap();
    wait_until(|| second.statistics().hosted_reference_count == 5 && count.load(Relaxed) >= 2).await;
    tokio::task::yield_now().await;
    assert_eq!((count.load(Relaxed), probes[0].state()), (2, ReferenceState::Restoring));
    gate.add_permits(5);
    let numbers = join_all(probes.iter().map(|probe| probe.pass_gate())).await;
    assert_eq!(numbers.into_iter().map(Result::unwrap).sum::<u32>(), 15);
}

#[tokio::test]
async fn load_that_exceeds_call_timeout_keeps_its_key_until_it_ends() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config { call_timeout: Duration::from_millis(20), ..Config::default() };
    let (builder, gate, count) = add_gated_loader(create_builder(directory.path()).config(config));
    let node = builder.start().await.unwrap();
    for is_hosted_meanwhile in [false, false, true] {
        if is_hosted_meanwhile {
            drop(node.host_persistent(1.into(), create_probe(&node, 9)).unwrap());
            wait_until(|| node.statistics().object_count == 0).await;
        }
        assert_matches!(node.load_persistent::<ProbeRef>(1.into()).await, Err(ReferenceError::LoadFailed(_)));
        assert_eq!(count.load(Relaxed), 1);
    }
    gate.add_permits(Semaphore::MAX_PERMITS);
    while node.load_persistent::<ProbeRef>(1.into()).await.is_err() {}
}

#[tokio::test]
async fn load_that_outlives_a_shutdown_keeps_the_lock() {
    let directory = tempfile::tempdir().unwrap();
    let (builder, gate, count) = add_gated_loader(create_builder(directory.path()));
    let node = builder.start().await.unwrap();
    let stop = wait_until(|| count.load(Relaxed) == 1).then(|()| node.shutdown());
    let (result, ()) = tokio::join!(node.load_persistent::<ProbeRef>(1.into()), stop);
    assert_matches!(result, Err(ReferenceError::Session(SessionError::LocalShutdown)));
    assert_eq!(read_start_error(directory.path()).await.kind(), ErrorKind::WouldBlock);
    gate.add_permits(1);
    create_builder(directory.path()).config(Config::default()).start().await.unwrap();
}

/// The handler or loader could have awaited a blocking job, which the end of its runtime does not stop.
#[tokio::test]
async fn handler_or_load_that_its_runtime_drops_keeps_the_lock() {
    for is_load in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (builder, gate, count) = add_gated_loader(create_builder(directory.path()));
        let node = builder.start_on_thread().await.unwrap();
        if is_load {
            assert!(node.load_persistent::<ProbeRef>(1.into()).now_or_never().is_none());
            wait_until(|| count.load(Relaxed) == 1).await;
        } else {
            let probe = node.host_persistent(1.into(), ProbeRef::new(&node, Instance { number: 1, gate })).unwrap();
            probe.pass_gate().detach().unwrap();
            // Local calls start in order.
            create_probe(&node, 2).pass_gate().await.unwrap();
        }
        node.shutdown().await;
        assert_eq!(read_start_error(directory.path()).await.kind(), ErrorKind::WouldBlock, "is_load = {is_load}");
    }
}

#[tokio::test]
async fn restricted_reference_is_refused_as_a_persistent_object() {
    let directory = tempfile::tempdir().unwrap();
    let load = |node: Node, _| async move { Ok::<_, String>(Some(create_probe(&node, 1).revocable().0)) };
    let node = create_builder(directory.path()).config(Config::default()).object_loader(load).start().await.unwrap();
    let probe = create_probe(&node, 1);
    let mut restricted = vec![probe.revocable().0, probe.restrict(Grant::new().no_onward_gifts())];
    restricted.push(probe.restrict(Grant::new().lifetime(Duration::from_secs(3600))));
    for index in 0..restricted.len() {
        let gift: ProbeRef = node.redeem(restricted[index].issue_certificate(node.id()).await.unwrap());
        gift.ready().await.unwrap();
        restricted.push(gift);
    }
    for reference in restricted {
        assert_eq!(node.host_persistent(1.into(), reference).unwrap_err(), ReferenceError::Restricted);
    }
    let error = node.load_persistent::<ProbeRef>(1.into()).await.unwrap_err();
    assert_eq!(error, ReferenceError::LoadFailed(ReferenceError::Restricted.to_string()));
    node.host_persistent(1.into(), probe.with_timeout(Duration::from_secs(60))).unwrap();
}
