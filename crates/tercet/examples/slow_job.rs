//! Finds out why a job was slow: its first call waits behind the scheduler's earlier call, and its input has a slow source.

use std::time::Duration;

use tercet::{ByteStream, Node, Remote};
use tokio::io::AsyncWriteExt;

#[tercet::interface]
trait Shard {
    async fn reserve(&self);
    async fn get(&self) -> ByteStream;
}

struct SlowShard;

impl Shard for SlowShard {
    async fn reserve(&self) {
        tokio::time::sleep(Duration::from_secs(2)).await;
    }

    async fn get(&self) -> ByteStream {
        let (mut writer, stream) = ByteStream::pipe();
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(500)).await;
            writer.write_all(b"input").await?;
            writer.shutdown().await
        });
        stream
    }
}

async fn run_job(shard: ShardRef) -> anyhow::Result<()> {
    let (input, timings) = shard.get().timed().await;
    println!("call: {timings}");
    let mut input = input?;
    let tracker = input.track_timings();
    tokio::io::copy(&mut input, &mut tokio::io::sink()).await?;
    println!("download: {}", tracker.timings());
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let host = Node::bind("127.0.0.1:0").await?;
    let (scheduler, worker) = (Node::builder().start().await?, Node::builder().start().await?);
    let shard: ShardRef = scheduler.connect(&host.publish("shard", &ShardRef::new(&host, SlowShard))?).await?;
    shard.reserve().detach()?;
    run_job(worker.redeem(shard.issue_certificate(worker.id()).await?)).await
}
