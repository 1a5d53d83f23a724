//! Counts the instructions of a call, a handoff, a first contact and a short stream under Valgrind, with all nodes on one thread.
//!
//! `cargo bench -p tercet --bench instructions` fails if a count differs from `instructions.txt` by more than
//! `TOLERANCE`. With `-- --update` it rewrites that file. It also fails if the handoff of a persistent object costs
//! over `MAX_PERSISTENCE_OVERHEAD` more than another's.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use tercet::{ByteStream, Config, Node, NodeBuilder, NodeKey};

const FIGURES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/benches/instructions.txt");
const TOLERANCE: f64 = 0.04;
const MAX_PERSISTENCE_OVERHEAD: f64 = 0.1;
/// Timers add instructions to a run that the machine delays, so the lowest of several runs counts.
const RUN_COUNT: usize = 3;
const WARMUP_COUNT: usize = 20;
/// Each kind of operation, and how many of them a run measures.
const OPERATIONS: [(&str, usize); 4] = [("call", 2000), ("handoff", 1000), ("first-contact", 100), ("stream-16k", 100)];
/// The datagram size of a path with an MTU of 1,500 bytes.
const ETHERNET_DATAGRAM_BYTES: usize = 1452;
static CONTENT: [u8; 16_000] = [7; _];

#[tercet::interface]
trait Service {
    async fn echo(&self, bytes: Bytes) -> Bytes;
    /// Calls `shard`, and returns whether its answer was right.
    async fn assign(&self, shard: ServiceRef) -> bool;
    async fn download(&self, length: usize) -> ByteStream;
}

struct Server;

impl Service for Server {
    async fn echo(&self, bytes: Bytes) -> Bytes {
        bytes
    }

    async fn assign(&self, shard: ServiceRef) -> bool {
        check_echo(&shard).await
    }

    async fn download(&self, length: usize) -> ByteStream {
        Bytes::from_static(&CONTENT[..length]).into()
    }
}

async fn check_download(shard: &ServiceRef, length: usize) -> Result<bool> {
    let (mut stream, mut byte_count) = (shard.download(length).await?, 0);
    while let Some(chunk) = stream.chunk().await? {
        byte_count += chunk.len();
    }
    Ok(byte_count == length)
}

async fn check_echo(shard: &ServiceRef) -> bool {
    let bytes = Bytes::from_static(&[7; 64]);
    shard.echo(bytes.clone()).await == Ok(bytes)
}

/// Without spare keys and polling, a count contains no work for later operations and does not depend on timing.
async fn start_node(builder: NodeBuilder) -> Result<Node> {
    let config = Config { spare_key_count: 0, max_spin_duration: Duration::ZERO, ..Config::default() };
    let config = Config { max_datagram_bytes: ETHERNET_DATAGRAM_BYTES, ..config };
    Ok(builder.listen("127.0.0.1:0".parse()?).config(config).start().await?)
}

async fn start_service(client: &Node) -> Result<(Node, ServiceRef)> {
    let node = start_node(Node::builder()).await?;
    let service = client.connect(&node.publish("service", &ServiceRef::new(&node, Server))?).await?;
    Ok((node, service))
}

/// The state directory is in the temporary directory of the run.
async fn start_persistent_service(client: &Node) -> Result<(Node, ServiceRef)> {
    let node = start_node(Node::builder().key(NodeKey::generate()).state_directory("state")).await?;
    let service = node.host_persistent(1.into(), ServiceRef::new(&node, Server))?;
    let service = client.connect(&node.publish("service", &service)?).await?;
    Ok((node, service))
}

/// Callgrind writes one part of its profile before each call of this function.
#[inline(never)]
fn mark_measurement_boundary() {
    std::hint::black_box(());
}

#[tokio::main(flavor = "current_thread")]
async fn run_operations(kind: &str, count: usize) -> Result<()> {
    let scheduler = start_node(Node::builder()).await?;
    let (_host, shard) = match kind {
        "persistent-handoff" => start_persistent_service(&scheduler).await?,
        _ => start_service(&scheduler).await?,
    };
    let mut workers = Vec::new();
    for _ in 0..if kind == "first-contact" { WARMUP_COUNT + count } else { 1 } {
        workers.push(start_service(&scheduler).await?);
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    for (index, (_, worker)) in workers.iter().cycle().take(WARMUP_COUNT + count).enumerate() {
        if index == WARMUP_COUNT {
            mark_measurement_boundary();
        }
        let is_right = match kind {
            "call" => check_echo(&shard).await,
            "stream-16k" => {
                // At a higher rate they would move to a connection.
                tokio::time::sleep(Duration::from_millis(20)).await;
                check_download(&shard, CONTENT.len()).await?
            }
            _ => worker.assign(shard.clone()).await?,
        };
        ensure!(is_right, "operation {index} failed");
    }
    mark_measurement_boundary();
    Ok(())
}

fn count_instructions(kind: &str, count: usize) -> Result<u64> {
    let directory = tempfile::tempdir()?;
    let status = Command::new("valgrind")
        .args(["--quiet", "--tool=callgrind", "--dump-before=instructions::mark_measurement_boundary"])
        .arg("--callgrind-out-file=profile")
        .arg(std::env::current_exe()?)
        .args(["--child", kind, &count.to_string()])
        .current_dir(&directory)
        .status()
        .context("cannot start valgrind")?;
    ensure!(status.success(), "the run of {kind} ended with {status}");
    let profile = std::fs::read_to_string(directory.path().join("profile.2"))?;
    let total = profile.lines().find_map(|line| line.strip_prefix("totals: ")).context("the profile has no total")?;
    Ok(total.parse::<u64>()? / count as u64)
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if let [option, kind, count] = &arguments[..]
        && option == "--child"
    {
        return run_operations(kind, count.parse()?);
    }
    let stored_figures = std::fs::read_to_string(FIGURES_PATH)?;
    let (mut figures, mut changed_kinds) = (String::new(), Vec::new());
    for (kind, count) in OPERATIONS {
        let runs = (0..RUN_COUNT).map(|_| count_instructions(kind, count)).collect::<Result<Vec<_>>>()?;
        let measured = runs.iter().copied().fold(u64::MAX, u64::min);
        let stored = stored_figures.lines().find_map(|line| line.strip_prefix(kind));
        let stored: u64 = stored.with_context(|| format!("{FIGURES_PATH} lacks {kind}"))?.trim().parse()?;
        let change = measured as f64 / stored as f64 - 1.0;
        println!("{kind}: {measured} instructions, {:+.1}% from {stored}; runs: {runs:?}", 100.0 * change);
        if kind == "handoff" {
            let runs =
                (0..RUN_COUNT).map(|_| count_instructions("persistent-handoff", count)).collect::<Result<Vec<_>>>()?;
            let overhead = runs.iter().copied().fold(u64::MAX, u64::min) as f64 / measured as f64 - 1.0;
            println!("persistent-handoff: {:+.1}% from handoff; runs: {runs:?}", 100.0 * overhead);
            ensure!(overhead <= MAX_PERSISTENCE_OVERHEAD, "the overhead exceeds {MAX_PERSISTENCE_OVERHEAD}");
        }
        figures += &format!("{kind} {measured}\n");
        changed_kinds.extend((change.abs() > TOLERANCE).then_some(kind));
    }
    if arguments.iter().any(|argument| argument == "--update") {
        Ok(std::fs::write(FIGURES_PATH, figures)?)
    } else if changed_kinds.is_empty() {
        Ok(())
    } else {
        Err(anyhow!("the counts of {changed_kinds:?} have changed; if that is intended, run this with `-- --update`"))
    }
}
