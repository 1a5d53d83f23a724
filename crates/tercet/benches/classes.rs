//! Measures how a host shares its CPU or its link between two traffic classes. `scripts/measure-classes` runs it.
//!
//! This process is the scheduler. It starts the host and the workers as processes, and prints the rate of each class.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use futures_util::{Stream, StreamExt, stream};
use tercet::{ByteStream, Bytes, Config, Node, Remote};

const CLASSES: [&str; 2] = ["interactive", "batch"];
const DEFAULTS: [(&str, &str); 15] = [
    // `calls`, `downloads` or `uploads`.
    ("case", "calls"),
    // The weight of `interactive`, or 0 for a host without classes.
    ("weight", "8"),
    ("interactive_workers", "1"),
    ("batch_workers", "40"),
    // Each reference has one operation under way.
    ("interactive_references", "1"),
    ("batch_references", "1"),
    // With 1, the first batch worker also holds the interactive references.
    ("shares_session", "0"),
    ("handler_us", "500"),
    ("transfer_bytes", "200000000"),
    ("host_threads", "1"),
    ("host_address", "127.0.0.1:0"),
    // Precedes the host's command line.
    ("host_wrapper", "env"),
    ("link_mbit_per_s", "0"),
    ("warmup_ms", "1500"),
    ("duration_ms", "2500"),
];
static CHUNK: [u8; 256 << 10] = [7; 256 << 10];

#[tercet::interface]
trait Shard {
    async fn compute(&self, duration_us: u64);
    async fn download(&self, length: u64) -> ByteStream;
    async fn upload(&self, data: ByteStream, class_index: usize);
    async fn count_uploaded_bytes(&self) -> [u64; 2];
}

#[derive(Default)]
struct Server([AtomicU64; 2]);

impl Shard for Server {
    async fn compute(&self, duration_us: u64) {
        let start = Instant::now();
        while start.elapsed() < Duration::from_micros(duration_us) {}
    }

    async fn download(&self, length: u64) -> ByteStream {
        create_stream(length)
    }

    async fn upload(&self, data: ByteStream, class_index: usize) {
        _ = count_bytes(data, &self.0[class_index]).await;
    }

    async fn count_uploaded_bytes(&self) -> [u64; 2] {
        self.0.each_ref().map(|count| count.load(Relaxed))
    }
}

struct Options(BTreeMap<String, String>);

impl Options {
    fn get_number(&self, key: &str) -> u64 {
        self.0[key].parse().unwrap_or_else(|_| panic!("{key} is not a number"))
    }

    fn spawn_process(&self, role: &str, wrapper: &str) -> Result<Process> {
        let mut words = wrapper.split_whitespace();
        let mut command = Command::new(words.next().context("host_wrapper is empty")?);
        command.args(words).arg(std::env::current_exe()?).arg(role);
        command.args(self.0.iter().map(|(key, value)| format!("{key}={value}")));
        Ok(Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?))
    }
}

struct Process(Child);

impl Process {
    /// The process writes one line at a time.
    fn read_line(&mut self) -> Result<String> {
        Ok(BufReader::new(self.0.stdout.as_mut().context("no pipe")?)
            .lines()
            .next()
            .context("a process has ended")??)
    }

    fn write_line(&mut self, line: &str) -> Result<()> {
        Ok(writeln!(self.0.stdin.as_mut().context("no pipe")?, "{line}")?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let Some(role) = arguments.next().filter(|role| role != "--bench") else { return Ok(()) };
    let mut options = Options(DEFAULTS.map(|(key, value)| (key.to_owned(), value.to_owned())).into());
    for argument in arguments {
        let (key, value) = argument.split_once('=').context("expected KEY=VALUE")?;
        *options.0.get_mut(key).with_context(|| format!("unknown option {key}"))? = value.to_owned();
    }
    let mut builder = match options.get_number("host_threads") {
        2.. if role == "host" => tokio::runtime::Builder::new_multi_thread(),
        _ => tokio::runtime::Builder::new_current_thread(),
    };
    builder.worker_threads(options.get_number("host_threads") as usize).enable_all().build()?.block_on(async {
        match role.as_str() {
            "host" => run_host(&options).await,
            "worker" => run_worker(&options).await,
            "scheduler" => run_scheduler(&options).await,
            _ => bail!("unknown role {role}"),
        }
    })
}

async fn run_host(options: &Options) -> Result<()> {
    let (weight, link_mbit_per_s) = (options.get_number("weight") as u32, options.get_number("link_mbit_per_s") as u32);
    let classes = if weight > 0 { &CLASSES[..] } else { &[] };
    let traffic_classes = classes.iter().map(|&name| name.to_owned()).zip([weight, 1]).collect();
    let config = Config { traffic_classes, link_mbit_per_s, ..Config::default() };
    let node = Node::builder().config(config).listen(options.0["host_address"].parse()?).start().await?;
    println!(
        "{}",
        node.publish("shard", &ShardRef::new(&node, Server::default()).allow_classes(classes.to_vec()))?.expose()
    );
    _ = read_input_line().await;
    Ok(())
}

async fn run_worker(options: &Options) -> Result<()> {
    let (node, counts) = (Node::builder().start().await?, Arc::new([const { AtomicU64::new(0) }; 2]));
    println!("{}", node.id());
    let mut references = Vec::new();
    for word in read_input_line().await?.split_whitespace() {
        let shard: ShardRef = node.redeem(word[1..].parse()?);
        shard.ready().await?;
        references.push((word[..1].parse::<usize>()?, shard));
    }
    println!("ready");
    let start = UNIX_EPOCH + Duration::from_micros(read_input_line().await?.parse()?);
    for (class_index, shard) in references {
        let (counts, case) = (counts.clone(), options.0["case"].clone());
        let [duration_us, length] = ["handler_us", "transfer_bytes"].map(|key| options.get_number(key));
        let run_operations = async move {
            loop {
                match case.as_str() {
                    "calls" => {
                        _ = shard.compute(duration_us).await.map(|()| counts[class_index].fetch_add(1, Relaxed))?
                    }
                    "downloads" => count_bytes(shard.download(length).await?, &counts[class_index]).await?,
                    "uploads" => shard.upload(create_stream(length), class_index).await?,
                    _ => bail!("unknown case {case}"),
                }
            }
        };
        tokio::spawn(async { run_operations.await.unwrap_or_else(|error| eprintln!("{error}")) });
    }
    let [interactive, batch] =
        measure_counts(options, start, async || Ok(counts.each_ref().map(|own| own.load(Relaxed)))).await?;
    println!("{interactive} {batch}");
    _ = read_input_line().await;
    Ok(())
}

async fn run_scheduler(options: &Options) -> Result<()> {
    let (mut host, node) = (options.spawn_process("host", &options.0["host_wrapper"])?, Node::builder().start().await?);
    let shard: ShardRef = node.connect(&host.read_line()?.parse()?).await?;
    let [interactive_count, batch_count] = CLASSES.map(|class| options.get_number(&format!("{class}_workers")));
    let first_batch_index = if options.get_number("shares_session") > 0 { 0 } else { interactive_count };
    let ranges = [0..interactive_count, first_batch_index..first_batch_index + batch_count];
    let spawn_worker = |_| options.spawn_process("worker", "env");
    let mut workers = (0..interactive_count.max(ranges[1].end)).map(spawn_worker).collect::<Result<Vec<_>>>()?;
    for (worker, index) in workers.iter_mut().zip(0..) {
        let (worker_id, mut line) = (worker.read_line()?.parse()?, String::new());
        for (class_index, class) in CLASSES.iter().enumerate().filter(|&(own, _)| ranges[own].contains(&index)) {
            let gift = if options.get_number("weight") > 0 { shard.select_class(class) } else { shard.clone() };
            for _ in 0..options.get_number(&format!("{class}_references")) {
                line += &format!("{class_index}{} ", gift.issue_certificate(worker_id).await?);
            }
        }
        worker.write_line(&line)?;
        worker.read_line()?;
    }
    let start = SystemTime::now() + Duration::from_millis(options.get_number("warmup_ms"));
    for worker in workers.iter_mut().rev() {
        worker.write_line(&start.duration_since(UNIX_EPOCH)?.as_micros().to_string())?;
    }
    let count_uploads =
        async || Ok(if options.0["case"] == "uploads" { shard.count_uploaded_bytes().await? } else { [0; 2] });
    let mut totals = measure_counts(options, start, count_uploads).await?;
    for worker in &mut workers {
        for (total, count) in totals.iter_mut().zip(worker.read_line()?.split(' ')) {
            *total += count.parse::<u64>()?;
        }
    }
    let (scale, unit) = if options.0["case"] == "calls" { (1.0, "calls/s") } else { (1e-6, "MB/s") };
    let [interactive, batch] =
        totals.map(|total| scale * total as f64 * 1e3 / options.get_number("duration_ms") as f64);
    println!("interactive {interactive:.1}, batch {batch:.1} {unit}");
    Ok(())
}

/// Returns by how much the counts grow in `duration_ms` from `start` on.
async fn measure_counts(
    options: &Options,
    start: SystemTime,
    read_counts: impl AsyncFn() -> Result<[u64; 2]>,
) -> Result<[u64; 2]> {
    let sleep_until = |time: SystemTime| tokio::time::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
    sleep_until(start).await;
    let before = read_counts().await?;
    sleep_until(start + Duration::from_millis(options.get_number("duration_ms"))).await;
    let after = read_counts().await?;
    Ok([0, 1].map(|index| after[index] - before[index]))
}

async fn read_input_line() -> Result<String> {
    Ok(tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await?.context("the scheduler has ended")??)
}

fn create_stream(length: u64) -> ByteStream {
    let create_chunk = move |offset| {
        Ok::<_, std::io::Error>(Bytes::from_static(&CHUNK[..CHUNK.len().min((length - offset) as usize)]))
    };
    ByteStream::from_stream(stream::iter((0..length).step_by(CHUNK.len()).map(create_chunk))).with_length(length)
}

async fn count_bytes(mut data: impl Stream<Item = std::io::Result<Bytes>> + Unpin, count: &AtomicU64) -> Result<()> {
    while let Some(chunk) = data.next().await {
        count.fetch_add(chunk?.len() as u64, Relaxed);
    }
    Ok(())
}
