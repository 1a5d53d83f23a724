//! `tercet top`.

mod screen;
mod table;

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use tercet::AdministrationRef;
use tokio::time::{Instant, MissedTickBehavior};

use self::screen::Screen;
use self::table::{Sample, SortKey, Table};
use crate::client::{Client, ClientOptions, check_administration_result, parse_duration};
use crate::terminal::Format;

/// Show a node's sessions, paths, references and bytes by peer
///
/// TARGET is the URI that the node's `publish_administration` returned. In a terminal the table is redrawn until you
/// press q.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub client: ClientOptions,
    /// Time between samples
    #[arg(short, long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    interval: Duration,
    /// Print this many samples and exit [default: 1 with --json or without a terminal]
    #[arg(short, long)]
    count: Option<u64>,
    /// The column by which peers are sorted, highest first
    #[arg(short, long, value_enum, default_value_t)]
    sort: SortKey,
}

pub async fn monitor_node(client: &Client, options: &Options, format: Format) -> Result<()> {
    let administration: AdministrationRef = client.connect().await?.cast();
    if format == Format::Json || options.count.is_some() || !io::stdout().is_terminal() {
        let print_table = |table: &Table| format.print(table, || table.format_lines().join("\n"));
        return show_samples(&administration, options, options.count.unwrap_or(1), print_table).await;
    }
    let screen = Screen::open()?;
    tokio::select! {
        result = show_samples(&administration, options, u64::MAX, |table| screen.draw_lines(&table.format_lines())) => result,
        result = screen.wait_for_quit_key() => result,
    }
}

async fn show_samples(
    administration: &AdministrationRef,
    options: &Options,
    count: u64,
    show_table: impl Fn(&Table) -> Result<()>,
) -> Result<()> {
    let mut interval = tokio::time::interval(options.interval);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut previous = None;
    for _ in 0..count {
        interval.tick().await;
        let sample = fetch_sample(administration).await?;
        show_table(&Table::new(&sample, previous.as_ref(), options.sort))?;
        previous = Some(sample);
    }
    Ok(())
}

async fn fetch_sample(administration: &AdministrationRef) -> Result<Sample> {
    let (name, health) = (administration.name(), administration.health());
    let results = tokio::try_join!(name, health, administration.statistics(), administration.peers());
    let (name, health, statistics, peers) = check_administration_result(results)?;
    Ok(Sample { time: Instant::now(), name, health, statistics, peers })
}
