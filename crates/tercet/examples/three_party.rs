//! A scheduler hands a shard to a worker, which then calls the shard directly.

use std::sync::Mutex;

use tercet::Node;

#[tercet::interface]
trait Shard {
    /// Appends `line` to the log, and returns the log.
    async fn append(&self, line: String) -> Vec<String>;
}

#[tercet::interface]
trait Worker {
    async fn assign(&self, shard: ShardRef) -> Result<Vec<String>, String>;
}

struct LogShard(Mutex<Vec<String>>);

impl Shard for LogShard {
    async fn append(&self, line: String) -> Vec<String> {
        let mut log = self.0.lock().unwrap();
        log.push(line);
        log.clone()
    }
}

struct BuildWorker;

impl Worker for BuildWorker {
    async fn assign(&self, shard: ShardRef) -> Result<Vec<String>, String> {
        // This call goes straight to the shard, and runs after the scheduler's earlier call.
        shard.append("built".into()).await.map_err(|error| error.to_string())
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    // Each node is normally a process of its own, and the URIs are configuration.
    let shard_node = Node::bind("127.0.0.1:0").await?;
    let shard_uri = shard_node.publish("shard", &ShardRef::new(&shard_node, LogShard(Mutex::default())))?;
    let worker_node = Node::bind("127.0.0.1:0").await?;
    let worker_uri = worker_node.publish("worker", &WorkerRef::new(&worker_node, BuildWorker))?;

    let scheduler = Node::builder().start().await?;
    let shard: ShardRef = scheduler.connect(&shard_uri).await?;
    let worker: WorkerRef = scheduler.connect(&worker_uri).await?;

    shard.append("reserved".into()).detach()?; // The scheduler does not wait for this call.
    let log = worker.assign(shard).await??; // Passing the reference is the handoff.

    assert_eq!(log, ["reserved", "built"]);
    println!("{log:?}");
    Ok(())
}
