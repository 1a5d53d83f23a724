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

/// K550.
#[tokio::test]
#[should_panic(expected = "a call has run during a load of its key")]
async fn hosted_object_runs_no_call_during_a_load_of_its_key() {
    let directory = tempfile::tempdir().unwrap();
    let (builder, _gate, count) = add_gated_loader(create_builder(directory.path()));
    let node = builder.start().await.unwrap();
    assert!(node.load_persistent::<ProbeRef>(1.into()).now_or_never().is_none());
    wait_until(|| count.load(Relaxed) == 1).await;
    if let Ok(probe) = node.host_persistent(1.into(), create_probe(&node, 9)) {
        assert!(probe.pass_gate().await.is_err(), "a call has run during a load of its key");
    }
}

/// K551.
#[tokio::test]
#[should_panic(expected = "the shutdown has not dropped the object")]
async fn shutdown_drops_a_persistent_object_whose_handler_never_returns() {
    let (directory, gate) = (tempfile::tempdir().unwrap(), Arc::new(Semaphore::new(0)));
    let node = create_builder(directory.path()).start().await.unwrap();
    let instance = Instance { number: 1, gate: gate.clone() };
    let _call = node.host_persistent(1.into(), ProbeRef::new(&node, instance)).unwrap().pass_gate();
    // Local calls start in order.
    create_probe(&node, 2).pass_gate().await.unwrap();
    node.shutdown().await;
    assert_eq!(Arc::strong_count(&gate), 1, "the shutdown has not dropped the object");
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

#[interface]
trait Journal {
    /// Returns the entries, once it has added `entry` after `delay`.
    async fn append(&self, entry: u32, delay: Duration) -> Vec<u32>;
}

impl Journal for std::sync::Mutex<Vec<u32>> {
    async fn append(&self, entry: u32, delay: Duration) -> Vec<u32> {
        tokio::time::sleep(delay).await;
        let mut entries = self.lock().unwrap();
        entries.push(entry);
        entries.clone()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_before_an_object_becomes_persistent_run_first() {
    let create_journal = |node: &Node| {
        let journal = JournalRef::new(node, std::sync::Mutex::default());
        (0..2).for_each(|entry| journal.append(entry, Duration::from_millis(100)).detach().unwrap());
        journal
    };
    let (directory, holder) = (tempfile::tempdir().unwrap(), start_node().await);
    let builder = create_builder(directory.path()).config(Config::default()).listen(allocate_address());
    let builder = builder.object_loader(move |node, _| async move { Ok::<_, String>(Some(create_journal(&node))) });
    let node = builder.clone().start().await.unwrap();
    let [local, published] = [1, 2].map(|key| node.host_persistent(key.into(), create_journal(&node)).unwrap());
    let remote: JournalRef = holder.connect(&node.publish("journal", &published).unwrap()).await.unwrap();
    let calls = [&local, &remote].map(|journal| journal.append(2, Duration::ZERO).into_future());
    assert_eq!(join_all(calls).await, vec![Ok(vec![0, 1, 2]); 2]);
    node.audit().unwrap();

    node.shutdown().await;
    let _successor = builder.start().await.unwrap();
    assert_eq!(remote.append(2, Duration::ZERO).await, Ok(vec![0, 1, 2]));
}

#[tokio::test]
async fn reference_waits_for_a_host_without_a_loader_to_host_its_key() {
    let (directory, holder) = (tempfile::tempdir().unwrap(), start_node().await);
    let builder = create_builder(directory.path()).listen(allocate_address());
    let first = builder.clone().start().await.unwrap();
    let uri = first.publish("probe", &first.host_persistent(1.into(), create_probe(&first, 1)).unwrap()).unwrap();
    let probe: ProbeRef = holder.connect(&uri).await.unwrap();
    first.shutdown().await;
    let second = builder.start().await.unwrap();
    wait_until(|| second.statistics().session_count > 0).await;
    // The holder presents its token one round trip later.
    tokio::time::sleep(Duration::from_millis(200)).await;
    let _hosted = second.host_persistent(1.into(), create_probe(&second, 2)).unwrap();
    assert_eq!(probe.pass_gate().await, Ok(2));
}
