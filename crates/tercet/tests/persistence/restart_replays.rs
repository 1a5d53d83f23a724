//! No takeover revives a recorded datagram or an evicted peer. The hosts are nodes of this process.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tercet::*;
use tokio::net::UdpSocket;

use crate::host::{allocate_address, create_memory_directory, start_node};

#[interface]
trait Total {
    async fn increment(&self) -> u64;
}

impl Total for Arc<AtomicU64> {
    async fn increment(&self) -> u64 {
        self.fetch_add(1, Relaxed) + 1
    }
}

fn create_builder(directory: &tempfile::TempDir, total: Arc<AtomicU64>) -> NodeBuilder {
    let builder = Node::builder().key(NodeKey::generate()).listen(allocate_address()).state_directory(directory.path());
    builder.object_loader(move |node, _| {
        std::future::ready(std::io::Result::Ok(Some(TotalRef::new(&node, total.clone()))))
    })
}

async fn publish_total(host: &Node) -> Uri {
    host.publish("total", &host.load_persistent::<TotalRef>(1.into()).await.unwrap()).unwrap()
}

async fn take_over(host: &Node, builder: &NodeBuilder) -> Node {
    let (report, successor) = tokio::join!(host.shutdown_for_successor(Duration::ZERO), builder.clone().start());
    assert!(report.is_handed_over, "{report:?}");
    successor.unwrap()
}

#[tokio::test]
async fn successors_run_no_call_of_a_replayed_datagram() {
    let (directory, total) = (create_memory_directory("state"), Arc::<AtomicU64>::default());
    let relay = UdpSocket::bind(allocate_address()).await.unwrap();
    let builder = create_builder(&directory, total.clone()).advertise(relay.local_addr().unwrap().into());
    let mut host = builder.clone().start().await.unwrap();
    let (host_address, recording) = (host.local_address().unwrap(), Arc::new(Mutex::new(Vec::new())));
    let (relay, datagrams) = (Arc::new(relay), recording.clone());
    tokio::spawn(async move {
        let (mut upstreams, mut buffer) = (HashMap::new(), vec![0; 65536]);
        while let Ok((length, client)) = relay.recv_from(&mut buffer).await {
            if let Entry::Vacant(entry) = upstreams.entry(client) {
                let (upstream, relay) = (Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap()), relay.clone());
                entry.insert(upstream.clone());
                tokio::spawn(async move {
                    let mut buffer = vec![0; 65536];
                    while let Ok(length) = upstream.recv(&mut buffer).await {
                        _ = relay.send_to(&buffer[..length], client).await;
                    }
                });
            }
            datagrams.lock().push((upstreams[&client].clone(), buffer[..length].to_vec()));
            _ = upstreams[&client].send_to(&buffer[..length], host_address).await;
        }
    });
    let counter: TotalRef = start_node().await.connect(&publish_total(&host).await).await.unwrap();
    let (mut expected, mut recipient) = (0, start_node().await);
    let mut certificate = counter.issue_certificate(recipient.id()).await.unwrap();
    for _ in 0..3 {
        // The first message of this node carries its certificate and its call.
        assert_eq!(recipient.redeem::<TotalRef>(certificate).increment().await, Ok(expected + 1));
        recipient = start_node().await;
        certificate = counter.issue_certificate(recipient.id()).await.unwrap();
        host = take_over(&host, &builder).await;
        publish_total(&host).await;
        let datagrams = recording.lock().clone();
        assert!(!datagrams.is_empty());
        for (socket, bytes) in datagrams {
            socket.send_to(&bytes, host_address).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        expected += 2;
        assert_eq!(counter.increment().await, Ok(expected));
    }
    assert_eq!(total.load(Relaxed), expected);
}

#[tokio::test]
async fn eviction_that_is_confirmed_during_a_takeover_ends_tokens_and_certificates() {
    let run_case = async |yield_count: u32| {
        let directory = create_memory_directory("state");
        let builder = create_builder(&directory, Arc::default());
        let (host, giver, recipient) = (builder.clone().start().await.unwrap(), start_node().await, start_node().await);
        let counter: TotalRef = giver.connect(&publish_total(&host).await).await.unwrap();
        let certificate = counter.issue_certificate(recipient.id()).await.unwrap();
        let evict_giver = async {
            host.wait_for_successor().await;
            for _ in 0..yield_count {
                tokio::task::yield_now().await;
            }
            host.evict_durably(giver.id()).await
        };
        let (eviction, _successor) = tokio::join!(evict_giver, take_over(&host, &builder));
        let results = (counter.increment().await, recipient.redeem::<TotalRef>(certificate).increment().await);
        assert!(eviction.is_err() || (results.0.is_err() && results.1.is_err()), "{yield_count}: {results:?}");
        eviction.is_ok()
    };
    let mut yield_count = 0;
    while run_case(yield_count).await {
        yield_count += 1 + yield_count / 8;
    }
    assert!(yield_count > 0);
}
