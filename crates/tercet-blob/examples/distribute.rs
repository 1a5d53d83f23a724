//! A scheduler gives one blob to twenty workers in two racks, which fetch most of it from one another.
//!
//! Usage: `cargo run --release -p tercet-blob --example distribute [FILE]`

use std::path::PathBuf;

use anyhow::Result;
use futures_util::future::try_join_all;
use tercet::Node;
use tercet_blob::{BlobConfig, BlobRef, Blobs};

const WORKER_COUNT: usize = 20;

#[tercet::interface]
trait Worker {
    /// Fetches `toolchain`, and returns its length.
    async fn install(&self, toolchain: BlobRef) -> Result<u64, String>;
}

struct Installer {
    blobs: Blobs,
    path: PathBuf,
}

impl Worker for Installer {
    async fn install(&self, toolchain: BlobRef) -> Result<u64, String> {
        let description = self.blobs.fetch(&toolchain).save(&self.path).await.map_err(|error| error.to_string())?;
        Ok(description.length)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let shard = Blobs::new(&Node::bind("127.0.0.1:0").await?, BlobConfig::default());
    let blob = match std::env::args_os().nth(1) {
        Some(path) => shard.host_file(path).await?,
        None => shard.host_bytes(vec![7; 20_000_000]).await?,
    };

    let scheduler = Node::builder().start().await?;
    let toolchain: BlobRef = scheduler.connect(&shard.node().publish("toolchain", &blob)?).await?;

    let directory = tempfile::tempdir()?;
    let mut workers = Vec::<WorkerRef>::new();
    for index in 0..WORKER_COUNT {
        let node = Node::bind("127.0.0.1:0").await?;
        let config = BlobConfig { location: format!("rack{}", index % 2).parse()?, ..BlobConfig::default() };
        let installer = Installer { blobs: Blobs::new(&node, config), path: directory.path().join(index.to_string()) };
        workers.push(scheduler.connect(&node.publish("worker", &WorkerRef::new(&node, installer))?).await?);
    }

    // Each call hands the blob off. Its bytes never pass through the scheduler.
    let calls = workers.iter().map(|worker| worker.install(toolchain.clone()).timeout(std::time::Duration::MAX));
    let lengths = try_join_all(calls).await?.into_iter().collect::<Result<Vec<_>, _>>().map_err(anyhow::Error::msg)?;
    let copy_count = shard.statistics().sent_bytes as f64 / lengths[0].max(1) as f64;
    println!("{WORKER_COUNT} workers have {} bytes each; the shard sent {copy_count:.1} copies", lengths[0]);
    Ok(())
}
