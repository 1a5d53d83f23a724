//! Distributes blobs to complete nodes on a simulated network, and prints their times as ratios to one copy's time.
//!
//! Simulated time does not depend on the machine's load, and no node lacks CPU time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tercet::Remote;
use tercet_blob::{BlobConfig, BlobRef, Blobs, Misbehavior, Storage};
use tercet_sim::{Bottleneck, Testbed};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// A fetch that takes this many times one copy's time counts as failed.
const MAX_RATIO: f64 = 12.0;
const ARRIVAL_PERIOD: Duration = Duration::from_secs(1);

/// The last six options are shares of the recipients. Only the healthy and the late ones are timed.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 96)]
    recipients: usize,
    #[arg(long, default_value_t = 50)]
    megabytes: u64,
    /// Every recipient fetches this many blobs at once, which share `megabytes`.
    #[arg(long, default_value_t = 1)]
    blobs: u64,
    /// The rate of the slowest link of a healthy recipient.
    #[arg(long, default_value_t = 100)]
    mbit: u64,
    #[arg(long, default_value_t = 200)]
    host_mbit: u64,
    #[arg(long, default_value_t = 2)]
    round_trip_ms: u64,
    /// Recipients behind one uplink.
    #[arg(long)]
    rack_size: Option<usize>,
    /// Without it, the uplink has the rate `mbit` and the links within a rack are unlimited, as for processes of one machine.
    #[arg(long)]
    uplink_mbit: Option<u64>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Have a fifth of `mbit`.
    #[arg(long, default_value_t = 0.0)]
    slow: f64,
    /// Are killed after half of one copy's time.
    #[arg(long, default_value_t = 0.0)]
    killed: f64,
    /// Are paused for 6 s after a quarter of one copy's time.
    #[arg(long, default_value_t = 0.0)]
    paused: f64,
    /// Send corrupt ranges.
    #[arg(long, default_value_t = 0.0)]
    corrupt: f64,
    /// Offer pieces and send none.
    #[arg(long, default_value_t = 0.0)]
    selfish: f64,
    /// Arrive between 0.5 and 1.5 times one copy's time.
    #[arg(long, default_value_t = 0.0)]
    late: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Healthy,
    Slow,
    Killed,
    Paused,
    Faulty(Misbehavior),
    Late,
}

/// Stores nothing. Only verified bytes are written to it, and those are zeros.
struct Zeros;

impl Storage for Zeros {
    fn read_at(&self, _: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.fill(0);
        Ok(())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn may_block(&self) -> bool {
        false
    }
}

impl Arguments {
    fn draw_kind(&self, rng: &mut StdRng) -> Kind {
        let shares = [
            (self.slow, Kind::Slow),
            (self.killed, Kind::Killed),
            (self.paused, Kind::Paused),
            (self.corrupt, Kind::Faulty(Misbehavior::CorruptRanges)),
            (self.selfish, Kind::Faulty(Misbehavior::ServeNothing)),
            (self.late, Kind::Late),
        ];
        let mut remainder = rng.random::<f64>();
        let is_drawn = |(share, _): &(f64, Kind)| {
            remainder -= share;
            remainder < 0.0
        };
        shares.into_iter().find(is_drawn).map_or(Kind::Healthy, |(_, kind)| kind)
    }

    /// The host is the last machine.
    fn create_testbed(&self, kinds: &[Kind]) -> Testbed {
        let create_link = |mbit_per_s| Bottleneck {
            mbit_per_s,
            max_wait: Duration::from_millis(10),
            foreign_delay: [Duration::ZERO; 2],
        };
        let has_own_link = self.rack_size.is_none() || self.uplink_mbit.is_some();
        let rates =
            kinds.iter().map(|&kind| has_own_link.then_some(self.mbit / if kind == Kind::Slow { 5 } else { 1 }));
        let links = Vec::from_iter(rates.chain([Some(self.host_mbit)]).map(|rate| rate.map(create_link)));
        let testbed = Testbed::new(self.seed, Duration::from_millis(self.round_trip_ms) / 2, &links);
        if let Some(size) = self.rack_size {
            for start in (0..kinds.len()).step_by(size) {
                let uplink = create_link(self.uplink_mbit.unwrap_or(self.mbit));
                testbed.add_rack(start..kinds.len().min(start + size), uplink);
            }
        }
        testbed
    }
}

/// Returns whether all of `gifts` have arrived.
async fn fetch_all(blobs: Blobs, gifts: Vec<BlobRef>) -> bool {
    let fetches = JoinSet::from_iter(gifts.iter().map(|gift| blobs.fetch(gift).write_to(Arc::new(Zeros))));
    fetches.join_all().await.iter().all(Result::is_ok)
}

fn format_ratios(mut ratios: Vec<f64>) -> String {
    ratios.sort_by(f64::total_cmp);
    let get_quantile = |share: f64| ratios[((ratios.len() - 1) as f64 * share).round() as usize];
    let [p50, p90, p99, last] = [0.5, 0.9, 0.99, 1.0].map(get_quantile);
    format!("p50 {p50:.2} p90 {p90:.2} p99 {p99:.2} last {last:.2}")
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let (length, mut rng) = (arguments.megabytes * 1_000_000, StdRng::seed_from_u64(arguments.seed));
    let copy_duration = Duration::from_secs_f64(8.0 * arguments.megabytes as f64 / arguments.mbit as f64);
    let kinds = Vec::from_iter((0..arguments.recipients).map(|_| arguments.draw_kind(&mut rng)));
    let testbed = Arc::new(arguments.create_testbed(&kinds));

    let host = Blobs::new(&testbed.create_builder(kinds.len()).start().await?, BlobConfig::default());
    let mut hosted = Vec::new();
    for _ in 0..arguments.blobs {
        hosted.push(host.host_storage(Arc::new(Zeros), length / arguments.blobs).await?);
    }
    let (mut recipients, mut fetches) = (Vec::new(), JoinSet::new());
    for (index, &kind) in kinds.iter().enumerate() {
        let location = arguments.rack_size.map_or(String::new(), |size| format!("rack{}", index / size)).parse()?;
        let misbehavior = if let Kind::Faulty(misbehavior) = kind { Some(misbehavior) } else { None };
        let node = testbed.create_builder(index).start().await?;
        let blobs = Blobs::new(&node, BlobConfig { location, misbehavior, ..BlobConfig::default() });
        let mut certificates = Vec::new();
        for blob in &hosted {
            certificates.push(blob.issue_certificate(node.id()).await?);
        }
        let delay = match kind {
            Kind::Late => copy_duration.mul_f64(rng.random_range(0.5..1.5)),
            _ => ARRIVAL_PERIOD.mul_f64(rng.random()),
        };
        let testbed = testbed.clone();
        tokio::spawn(async move {
            if kind == Kind::Killed {
                sleep(copy_duration / 2).await;
                testbed.kill_process(index);
            } else if kind == Kind::Paused {
                sleep(copy_duration / 4).await;
                testbed.pause_process(index, Duration::from_secs(6));
            }
        });
        recipients.push(blobs.clone());
        let fetch = async move {
            sleep(delay).await;
            let (start, gifts) = (Instant::now(), certificates.into_iter().map(|gift| node.redeem(gift)).collect());
            let is_complete = timeout(copy_duration.mul_f64(MAX_RATIO), fetch_all(blobs, gifts)).await == Ok(true);
            (kind, if is_complete { start.elapsed().div_duration_f64(copy_duration) } else { f64::INFINITY })
        };
        match kind {
            Kind::Healthy | Kind::Late => _ = fetches.spawn(fetch),
            _ => _ = tokio::spawn(fetch),
        }
    }

    let results = fetches.join_all().await;
    let list_ratios = |expected| results.iter().filter(move |(kind, _)| *kind == expected).map(|(_, ratio)| *ratio);
    print!("{}", format_ratios(list_ratios(Kind::Healthy).collect()));
    if kinds.contains(&Kind::Late) {
        print!(" | late {}", format_ratios(list_ratios(Kind::Late).collect()));
    }
    let to_copies = |byte_count: u64| byte_count as f64 / length as f64;
    if let Some(busiest) = testbed.list_uplink_bytes().into_iter().reduce(|a, b| [0, 1].map(|i| a[i].max(b[i]))) {
        print!(" | busiest uplink out {:.2} in {:.2}", to_copies(busiest[0]), to_copies(busiest[1]));
    }
    let count_calls = |blobs: &Blobs| blobs.node().statistics().counters.calls_handled;
    let received_bytes = recipients.iter().map(|blobs| blobs.statistics().received_bytes).sum();
    let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    println!(
        " | host copies {:.2} | per recipient: copies {:.3} calls {} host calls {} | cpu {} s",
        to_copies(host.statistics().sent_bytes),
        to_copies(received_bytes) / kinds.len() as f64,
        recipients.iter().map(count_calls).sum::<u64>() / kinds.len() as u64,
        count_calls(&host) / kinds.len() as u64,
        cpu_time.tv_sec,
    );
    // Dropping thousands of nodes takes seconds.
    std::process::exit(0)
}
