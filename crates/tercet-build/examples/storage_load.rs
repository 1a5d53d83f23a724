//! Times writes and lookups on the shards of a running `tercet-build cluster`.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use tercet::{Bytes, Node};
use tercet_build::{Client, Digest, HashFunction, role::load_uris};

#[derive(Parser)]
struct Options {
    /// The directory of the cluster
    directory: PathBuf,
    /// The number of requests of each kind
    #[arg(long, default_value_t = 2000)]
    count: usize,
    /// The number of concurrent requests
    #[arg(long, default_value_t = 1)]
    concurrency: usize,
    /// The size of a blob in bytes
    #[arg(long, default_value_t = 4096)]
    size: usize,
    /// Selects the blobs
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Only look up what an earlier run with this seed has stored
    #[arg(long)]
    read_only: bool,
}

impl Options {
    fn list_nodes(&self, role: &str) -> Vec<PathBuf> {
        let paths = (0..).map(|index| self.directory.join(format!("{role}-{index}/node.uri")));
        paths.take_while(|path| path.exists()).collect()
    }

    /// Runs `request` for each blob whose content starts with `prefix`, and prints the rate and the latencies.
    async fn time_requests(
        &self,
        name: &str,
        prefix: &str,
        request: impl AsyncFn(Digest, Bytes) -> Result<()>,
    ) -> Result<()> {
        let time_request = async |index| {
            let mut content = format!("{prefix} {} {index}", self.seed).into_bytes();
            content.resize(self.size.max(content.len()), 0);
            let (digest, start) = (Digest::hash_bytes(HashFunction::Blake3, &content), Instant::now());
            request(digest, content.into()).await.map(|()| start.elapsed())
        };
        let (requests, start) = (stream::iter(0..self.count).map(&time_request), Instant::now());
        let mut durations: Vec<Duration> = requests.buffer_unordered(self.concurrency).try_collect().await?;
        let rate = self.count as f64 / start.elapsed().as_secs_f64();
        durations.sort();
        let [median, p99] = [50, 99].map(|percent| durations[self.count * percent / 100].as_secs_f64() * 1e3);
        println!("{name}: {rate:.0} a second, median {median:.2} ms, p99 {p99:.2} ms");
        Ok(())
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let (options, node) = (Options::parse(), Node::builder().start().await?);
    ensure!(options.count > 0 && options.concurrency > 0, "--count and --concurrency must be positive");
    let [shards, schedulers] = ["shard", "scheduler"].map(|role| load_uris(&options.list_nodes(role)));
    let client = Client::connect(&node, &shards?, &schedulers?).await?;
    if !options.read_only {
        // The first write waits for the cluster to start.
        client.upload_bytes(Digest::hash_bytes(HashFunction::Blake3, b"first"), "first".into()).await?;
        options
            .time_requests("upload", "stored", async |digest, content| {
                Ok(client.upload_bytes(digest, content).await.map(drop)?)
            })
            .await?;
        options
            .time_requests("record write", "stored", async |key, _| {
                Ok(client.write_record(key, "record".into()).await?)
            })
            .await?;
    }
    let download_blob = async |digest, content| {
        ensure!(client.download_bytes(digest).await? == content, "{digest} has other content");
        Ok(())
    };
    options.time_requests("download", "stored", download_blob).await?;
    let search_blob = async |digest, _| {
        ensure!(client.find_blobs(&[digest]).await?.is_empty(), "{digest} was never stored");
        Ok(())
    };
    options.time_requests("blob miss", "absent", search_blob).await?;
    let read_record = async |key, _| {
        ensure!(client.read_record(key).await?.is_some(), "{key} has no record");
        Ok(())
    };
    options.time_requests("record hit", "stored", read_record).await
}
