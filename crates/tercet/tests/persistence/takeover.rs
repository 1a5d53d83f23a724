//! Takeovers of a large or busy node, and successors that meet an obstacle before or after the handover.

use std::io::Write;
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tercet::*;
use tokio::sync::{Barrier, oneshot};
use tokio::time::{sleep, timeout};

use crate::host::*;
use crate::restart::CLEAN_REPORT;

/// A start waits twice this long for the lock.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(500);

#[interface]
trait Gate {
    async fn pass(&self);
    async fn ping(&self) {}
}

impl Gate for Arc<Barrier> {
    async fn pass(&self) {
        self.wait().await;
        self.wait().await;
    }
}

fn create_builder(directory: &tempfile::TempDir) -> NodeBuilder {
    let config = Config { shutdown_timeout: SHUTDOWN_TIMEOUT, ..Config::default() };
    Node::builder().key(NodeKey::generate()).listen(allocate_address()).config(config).state_directory(directory.path())
}

#[tokio::test]
async fn record_beyond_the_socket_buffer_is_handed_over_and_reported() {
    let mut host = Host::start_restartable("", Duration::ZERO).await;
    let ((giver, counter), recipient) = (host.open_counter(1).await, start_node().await);
    let (store, mut references) = (host.connect(&giver).await, Vec::new());
    for _ in 0..20 {
        references
            .extend(join_all((0..500).map(|_| store.open(1).into_future())).await.into_iter().map(Result::unwrap));
    }
    let certificate = references.last().unwrap().issue_certificate(recipient.id()).await.unwrap();
    let _call = counter.hang();
    wait_until(|| std::fs::read_to_string(host.get_path("1")).unwrap() == "100").await;
    let report = host.take_over().await;
    assert!(report.contains("incoming_call_count: 1"), "{report}");
    assert_eq!(recipient.redeem::<CounterRef>(certificate).get().await, Ok(100));
}

#[tokio::test]
async fn grace_period_serves_the_calls_that_have_arrived() {
    let mut host = Host::start_restartable("", TIMEOUT).await;
    let (_holder, counter) = host.open_counter(1).await;
    // The second call outlasts the timeout of the suspension.
    let calls = (counter.add(1), counter.sleep(Duration::from_secs(2)), counter.add(1));
    assert_eq!(calls.0.await, Ok(1));
    let report = host.take_over().await;
    assert!(report.contains(CLEAN_REPORT), "{report}");
    assert_eq!((calls.1.await, calls.2.await), (Ok(()), Ok(2)));
}

#[tokio::test]
async fn restarting_giver_delivers_its_detached_calls() {
    let (host, directory) = (Host::start_restartable("", Duration::ZERO).await, create_memory_directory(""));
    let giver = create_builder(&directory).start().await.unwrap();
    let (counter, recipient) = (host.connect(&giver).await.open(1).await.unwrap(), start_node().await);
    counter.sleep(Duration::from_millis(300)).detach().unwrap();
    // These exceed the reference's credit.
    (0..6000).for_each(|_| counter.add(1).detach().unwrap());
    let certificate = counter.issue_certificate(recipient.id()).await.unwrap();
    let report = giver.shutdown_for_restart(3 * TIMEOUT).await;
    assert!(report.interrupted.is_clean(), "{report:?}");
    assert_eq!(recipient.redeem::<CounterRef>(certificate).get().await, Ok(6000));
}

#[tokio::test]
async fn successor_outlasts_a_slow_handler_and_an_unreadable_directory() {
    let (directory, barrier) = (create_memory_directory(""), Arc::new(Barrier::new(2)));
    let (builder, path) = (create_builder(&directory), directory.path().join("state"));
    let predecessor = builder.clone().start().await.unwrap();
    let gate = predecessor.host_persistent(1.into(), GateRef::new(&predecessor, barrier.clone())).unwrap();
    let holder = start_node().await;
    let _call = holder.connect::<GateRef>(&predecessor.publish("gate", &gate).unwrap()).await.unwrap().pass();
    barrier.wait().await;
    let successor = tokio::spawn(builder.start());
    predecessor.shutdown_for_successor(Duration::ZERO).await;
    sleep(2 * SHUTDOWN_TIMEOUT).await;
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, "damaged").unwrap();
    barrier.wait().await;
    sleep(Duration::from_millis(200)).await;
    std::fs::write(&path, bytes).unwrap();
    timeout(TIMEOUT, successor).await.unwrap().unwrap().unwrap();
}

#[tokio::test]
async fn successor_checks_the_descriptors_of_its_own_partitions() {
    let host = Host::start_restartable("", Duration::ZERO).await;
    let script = "ulimit -n 512; set -- host::run_host_with_eight_threads --exact --ignored --nocapture";
    let error = read_line(&mut host.create_command(script).spawn().unwrap()).await;
    assert!(error.contains("Too many open files"), "{error}");
    assert_eq!(host.open_counter(1).await.1.get_process_id().await.ok(), host.process.as_ref().unwrap().id());
}

#[tokio::test]
async fn dropped_start_on_a_thread_withdraws_its_request() {
    let (directory, (sender, builder_dropped)) = (create_memory_directory(""), oneshot::channel::<()>());
    let builder = create_builder(&directory);
    let predecessor = builder.clone().start().await.unwrap();
    let builder = builder.object_loader(move |_, _| {
        let _ = &sender;
        async { Ok::<Option<GateRef>, String>(None) }
    });
    tokio::select! {
        result = builder.start_on_thread() => panic!("the start has ended with {:?}", result.map(drop)),
        () = predecessor.wait_for_successor() => {}
    }
    timeout(TIMEOUT, builder_dropped).await.unwrap().unwrap_err();
}

/// In another network namespace, the owner's address is free. Here the offer names an address that nobody uses.
#[tokio::test]
async fn successor_refuses_sockets_of_another_network() {
    #[derive(serde::Serialize)]
    enum Message {
        Offer { node_id: NodeId, local_address: Option<std::net::SocketAddr>, descriptor_count: usize },
    }
    let (directory, address) = (create_memory_directory(""), allocate_address());
    let (builder, path) = (create_builder(&directory), directory.path().join("handover"));
    let owner = builder.clone().start().await.unwrap();
    std::fs::remove_file(&path).unwrap();
    let listener = UnixListener::bind(path).unwrap();
    let offer = Message::Offer { node_id: owner.id(), local_address: Some(address), descriptor_count: 2 };
    let bytes = rmp_serde::to_vec_named(&offer).unwrap();
    std::thread::spawn(move || {
        listener.accept().unwrap().0.write_all(&[&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat()).unwrap()
    });
    let error = builder.listen(address).start().await.map(drop).unwrap_err().to_string();
    assert!(error.contains("in this process's network namespace"), "{error}");
}

/// A partition with many references takes long to close, and the holders of another already look for the successor.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn shutdown_refuses_no_holder_of_a_partition_that_has_closed() {
    #[interface]
    trait GateRecipient {
        async fn accept(&self, gate: GateRef);
    }
    impl GateRecipient for tokio::sync::mpsc::UnboundedSender<GateRef> {
        async fn accept(&self, gate: GateRef) {
            _ = self.send(gate);
        }
    }
    let directory = create_memory_directory("");
    let builder = create_builder(&directory)
        .object_loader(|node, _| async move { Ok::<_, String>(Some(GateRef::new(&node, Arc::new(Barrier::new(1))))) });
    let host = builder.clone().start().await.unwrap();
    let gate: GateRef = host.load_persistent(1.into()).await.unwrap();
    let (uri, mut holders, mut references) = (host.publish("gate", &gate).unwrap(), Vec::new(), Vec::new());
    for _ in 0..12 {
        let holder = Node::builder().listen(([127, 0, 0, 1], 0).into()).start_on_thread().await.unwrap();
        let (sender, mut gates) = tokio::sync::mpsc::unbounded_channel();
        let recipient_uri = holder.publish("recipient", &GateRecipientRef::new(&holder, sender)).unwrap();
        host.connect::<GateRecipientRef>(&recipient_uri).await.unwrap().accept(gate.clone()).await.unwrap();
        let gift = gates.recv().await.unwrap();
        gift.ping().await.unwrap();
        holders.push((holder, gift));
    }
    for _ in 0..8 {
        let other = start_node().await;
        references.extend(join_all((0..500).map(|_| other.connect::<GateRef>(&uri))).await);
    }
    host.shutdown().await;
    let _successor = builder.start().await.unwrap();
    for (holder, gift) in holders {
        assert_eq!(gift.ping().await, Ok(()));
        holder.shutdown().await;
    }
}

#[tokio::test]
async fn reconnecting_reports_each_restoration() {
    let directory = create_memory_directory("");
    let builder = create_builder(&directory)
        .object_loader(|node, _| async move { Ok::<_, String>(Some(GateRef::new(&node, Arc::new(Barrier::new(1))))) });
    let mut host = builder.clone().start().await.unwrap();
    let uri = host.publish("gate", &host.load_persistent::<GateRef>(1.into()).await.unwrap()).unwrap();
    let mut handle = Reconnecting::<GateRef>::new(&start_node().await, uri);
    let gate = handle.next_reference().await.unwrap();
    for _ in 0..2 {
        gate.ping().await.unwrap();
        host = tokio::join!(builder.clone().start(), host.shutdown_for_successor(Duration::ZERO)).0.unwrap();
        let restored = timeout(TIMEOUT, handle.next_reference()).await.unwrap().unwrap();
        assert_eq!((restored.object_id(), restored.ping().await), (gate.object_id(), Ok(())));
    }
}
