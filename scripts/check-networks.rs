//! The nodes of `check-networks`. It uses only API that every release has, so that it can be built against any of them.
//!
//! Usage: `probe ROLE ARGUMENT...`. A measuring role prints one number.

use std::time::{Duration, Instant};

use anyhow::{Error, Result, bail, ensure};
use tercet::{ByteStream, Bytes, Config, Node, Uri};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

const CALL_BYTES: usize = 2048;

#[tercet::interface]
trait Probe {
    async fn echo(&self, data: Bytes) -> Bytes;
    /// Returns the length of `data`, or `None` if the stream fails.
    async fn upload(&self, data: ByteStream) -> Option<usize>;
    /// Calls `target`, and returns how long that took.
    async fn call_target(&self, target: ProbeRef) -> Timing;
    /// Lets `recipient` call `target`.
    async fn pass_on(&self, target: ProbeRef, recipient: ProbeRef) -> Timing;
    /// Returns at once, and calls `target` after `delay`.
    async fn schedule_call(&self, target: ProbeRef, delay: Duration);
    async fn take_scheduled_result(&self) -> Timing;
}

type Timing = Result<Duration, String>;

#[derive(Default)]
struct Server {
    scheduled_calls: Mutex<JoinSet<Timing>>,
}

impl Probe for Server {
    async fn echo(&self, data: Bytes) -> Bytes {
        data
    }

    async fn upload(&self, mut data: ByteStream) -> Option<usize> {
        let mut length = 0;
        while let Some(chunk) = data.chunk().await.ok()? {
            length += chunk.len();
        }
        Some(length)
    }

    async fn call_target(&self, target: ProbeRef) -> Timing {
        time_call(&target).await.map_err(|error| error.to_string())
    }

    async fn pass_on(&self, target: ProbeRef, recipient: ProbeRef) -> Timing {
        recipient.call_target(target).await.map_err(|error| error.to_string())?
    }

    async fn schedule_call(&self, target: ProbeRef, delay: Duration) {
        self.scheduled_calls.lock().await.spawn(async move {
            tokio::time::sleep(delay).await;
            Self::default().call_target(target).await
        });
    }

    async fn take_scheduled_result(&self) -> Timing {
        self.scheduled_calls.lock().await.join_next().await.and_then(Result::ok).ok_or("no call was scheduled")?
    }
}

/// A listening node has a partition for each of the `PROBE_THREADS`.
fn main() -> Result<()> {
    let mut builder = match std::env::var("PROBE_THREADS").map_or(Ok(1), |count| count.parse())? {
        1 => tokio::runtime::Builder::new_current_thread(),
        count => {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(count);
            builder
        }
    };
    builder.enable_all().build()?.block_on(run_role())
}

async fn run_role() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let duration = match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["serve", uri_path, address, ref advertised @ ..] => return serve(uri_path, address, advertised).await,
        ["first-call", host] => time_first_call(host).await?,
        ["calls", host, client_count, duration_s] => {
            time_calls(host, client_count.parse()?, duration_s.parse()?).await?
        }
        ["jobs", host, worker, job_count] => time_jobs(host, worker, job_count.parse()?).await?,
        ["callback", host, delay_s] => time_callback(host, Duration::from_secs(delay_s.parse()?)).await?,
        ["onward-gifts", giver, recipient] => time_onward_gifts(giver, recipient).await?,
        ["upload", host, length] => time_upload(host, length.parse()?).await?,
        ["busy-peer", host, peer_count] => time_calls_beside_silent_peers(host, peer_count.parse()?).await?,
        _ => bail!("unknown role or wrong argument count: {arguments:?}"),
    };
    println!("{}", duration.as_millis());
    Ok(())
}

async fn serve(uri_path: &str, address: &str, advertised: &[&str]) -> Result<()> {
    let mut builder = Node::builder().listen(address.parse()?);
    for address in advertised {
        builder = builder.advertise(address.parse()?);
    }
    let node = builder.start().await?;
    std::fs::write(uri_path, node.publish("probe", &ProbeRef::new(&node, Server::default()))?.expose())?;
    std::future::pending().await
}

async fn connect(node: &Node, uri_path: &str) -> Result<ProbeRef> {
    Ok(node.connect(&std::fs::read_to_string(uri_path)?.parse::<Uri>()?).await?)
}

async fn time_call(host: &ProbeRef) -> Result<Duration> {
    let start = Instant::now();
    host.echo(vec![7; CALL_BYTES].into()).await?;
    Ok(start.elapsed())
}

/// Returns the time to connect and to make one call.
async fn time_first_call(host: &str) -> Result<Duration> {
    let (node, start) = (Node::builder().start().await?, Instant::now());
    time_call(&connect(&node, host).await?).await?;
    Ok(start.elapsed())
}

async fn time_upload(host: &str, length: usize) -> Result<Duration> {
    let (node, start) = (Node::builder().start().await?, Instant::now());
    let data = ByteStream::from_reader(std::io::Cursor::new(vec![7; length]));
    let received = connect(&node, host).await?.upload(data).await?;
    ensure!(received == Some(length), "the host received {received:?} bytes; expected {length}");
    Ok(start.elapsed())
}

/// Each client makes a call every 100 ms. Returns the 99th percentile.
async fn time_calls(host: &str, client_count: usize, duration_s: u64) -> Result<Duration> {
    let mut clients = JoinSet::new();
    for _ in 0..client_count {
        let host = connect(&Node::builder().start().await?, host).await?;
        clients.spawn(async move {
            let mut durations = Vec::new();
            for _ in 0..10 * duration_s {
                durations.push(time_call(&host).await?);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            anyhow::Ok(durations)
        });
    }
    Ok(compute_p99(clients.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat()))
}

/// Gives `worker` a reference to `host`, which it calls. Returns the 99th percentile.
async fn time_jobs(host: &str, worker: &str, job_count: usize) -> Result<Duration> {
    let node = Node::builder().start().await?;
    let (host, worker, mut durations) = (connect(&node, host).await?, connect(&node, worker).await?, Vec::new());
    for _ in 0..job_count {
        let start = Instant::now();
        worker.call_target(host.clone()).await?.map_err(Error::msg)?;
        durations.push(start.elapsed());
    }
    Ok(compute_p99(durations))
}

/// Returns the time of a call that `host` makes to this node after `delay`.
async fn time_callback(host: &str, delay: Duration) -> Result<Duration> {
    let node = Node::builder().start().await?;
    let host = connect(&node, host).await?;
    // The session must be idle during the delay, so the call that starts it returns at once.
    host.schedule_call(ProbeRef::new(&node, Server::default()), delay).await?;
    tokio::time::sleep(delay + Duration::from_secs(8)).await;
    host.take_scheduled_result().await?.map_err(Error::msg)
}

/// `giver` passes an object of a new node to `recipient`, for nodes that listen and for others. The nodes' IDs select the
/// partitions of their sessions. Returns the longest time of a first call.
async fn time_onward_gifts(giver: &str, recipient: &str) -> Result<Duration> {
    let mut longest = Duration::ZERO;
    for index in 0..16 {
        let builder = if index % 2 == 0 { Node::builder() } else { Node::builder().listen("0.0.0.0:0".parse()?) };
        let node = builder.start().await?;
        let (giver, recipient) = (connect(&node, giver).await?, connect(&node, recipient).await?);
        let timing = giver.pass_on(ProbeRef::new(&node, Server::default()), recipient.clone()).await?;
        longest = longest.max(timing.map_err(Error::msg)?);
    }
    Ok(longest)
}

/// Connects to `peer_count` addresses of this machine's subnet at which no machine exists, and keeps calling `host`. Returns
/// the longest time of a call.
async fn time_calls_beside_silent_peers(host: &str, peer_count: u8) -> Result<Duration> {
    // Linux's default `wmem_max` allows no more.
    let config = Config { socket_buffer_bytes: 212_992, ..Config::default() };
    let (node, uri) = (Node::builder().config(config).start().await?, std::fs::read_to_string(host)?);
    let (host, mut lookups, mut longest) = (connect(&node, host).await?, JoinSet::new(), Duration::ZERO);
    for index in 0..500 {
        let address = format!("10.0.2.{}", 10 + index % u32::from(peer_count));
        let (node, uri) = (node.clone(), uri.replace("10.0.1.2", &address).parse::<Uri>()?);
        lookups.spawn(async move { node.connect::<ProbeRef>(&uri).await.is_ok() });
        longest = longest.max(time_call(&host).await?);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(longest)
}

fn compute_p99(mut durations: Vec<Duration>) -> Duration {
    durations.sort();
    durations[durations.len() * 99 / 100]
}
