//! A host whose objects each stay on one thread. It has one URI, and hands each caller off to the node of its object.
//!
//! A single node on a multi-threaded runtime also uses every core, but divides its peers and not its objects.

use std::sync::atomic::{AtomicU64, Ordering};

use tercet::Node;

const PARTITION_COUNT: usize = 4;

#[tercet::interface]
trait Counter {
    async fn increment(&self) -> u64;
}

#[tercet::interface]
trait Directory {
    async fn find_counter(&self, key: usize) -> CounterRef;
}

impl Counter for AtomicU64 {
    async fn increment(&self) -> u64 {
        self.fetch_add(1, Ordering::Relaxed) + 1
    }
}

impl Directory for Vec<CounterRef> {
    async fn find_counter(&self, key: usize) -> CounterRef {
        self[key % self.len()].clone()
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let builder = Node::builder().listen("127.0.0.1:0".parse()?);
    let (directory_node, mut partitions, mut counters) = (builder.clone().start().await?, Vec::new(), Vec::new());
    for _ in 0..PARTITION_COUNT {
        let node = builder.clone().start_on_thread().await?;
        let uri = node.publish("counter", &CounterRef::new(&node, AtomicU64::new(0)))?;
        counters.push(directory_node.connect(&uri).await?);
        partitions.push(node);
    }
    let uri = directory_node.publish("directory", &DirectoryRef::new(&directory_node, counters))?;

    let client = Node::builder().start().await?;
    let directory: DirectoryRef = client.connect(&uri).await?;
    for (key, node) in partitions.iter().enumerate() {
        assert_eq!(directory.find_counter(key).pipeline().increment().await?, 1);
        // The call went straight to the partition's thread.
        assert!(node.peers().iter().any(|peer| peer.node_id == client.id()));
    }
    println!("called {PARTITION_COUNT} partitions through one URI");
    Ok(())
}

#[test]
fn call_every_partition() {
    main().unwrap();
}
