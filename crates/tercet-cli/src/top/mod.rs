//! `tercet top`.

mod classes;
mod columns;
mod fleet;
mod sample;
mod screen;
mod table;
mod timings;

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio::time::MissedTickBehavior;

use self::fleet::Fleet;
use self::sample::Source;
use self::screen::Screen;
use self::table::Table;
use self::timings::TimingTable;
use crate::client::{Client, ClientOptions, parse_duration};
use crate::terminal::Format;

/// Show the latency, state and load of a node's peers, or of the nodes of a fleet
///
/// TARGET is the URI that a node's `publish_administration` returned. With several, as arguments or as the lines of a
/// file, each row is a node. In a terminal the table is redrawn until you press q.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub client: ClientOptions,
    /// Administration URIs of further nodes
    pub more_targets: Vec<String>,
    /// Time between samples
    #[arg(short, long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    interval: Duration,
    /// Print this many samples and exit [default: 1 with --json or without a terminal]
    #[arg(short, long)]
    count: Option<u64>,
    /// The column by which rows are sorted, highest first
    #[arg(short, long, value_enum, default_value_t)]
    sort: SortKey,
    /// The columns to show
    #[arg(long, value_enum, default_value_t)]
    columns: Columns,
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
enum Columns {
    /// Latency, state and load
    #[default]
    Load,
    /// The mean milliseconds in each phase of calls, handoffs and streams, the slowest first
    Timings,
    /// The release and the features of each peer
    Features,
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum SortKey {
    #[default]
    Latency,
    Loss,
    Rate,
    Total,
    References,
    Calls,
    Buffered,
}

#[derive(Serialize)]
#[serde(untagged)]
enum View<'a> {
    Node(Table<'a>),
    Fleet(Fleet<'a>),
    Timings(TimingTable<'a>),
}

impl View<'_> {
    fn format_lines(&self, columns: Columns) -> Vec<String> {
        match self {
            Self::Node(table) => table.format_lines(columns),
            Self::Fleet(fleet) => fleet.format_lines(columns),
            Self::Timings(table) => table.format_lines(),
        }
    }
}

pub async fn monitor_nodes(client: &Client, options: &Options, format: Format) -> Result<()> {
    if format == Format::Json || options.count.is_some() || !io::stdout().is_terminal() {
        let print_view = |view: View| format.print(&view, || view.format_lines(options.columns).join("\n"));
        return show_samples(client, options, options.count.unwrap_or(1), print_view).await;
    }
    let screen = Screen::open()?;
    tokio::select! {
        result = show_samples(client, options, u64::MAX, |view| screen.draw_lines(&view.format_lines(options.columns))) => result,
        result = screen.wait_for_quit_key() => result,
    }
}

async fn show_samples(
    client: &Client,
    options: &Options,
    count: u64,
    show_view: impl Fn(View) -> Result<()>,
) -> Result<()> {
    let mut sources = Vec::from_iter(client.targets.iter().map(|target| Source::new(client, target)));
    let mut interval = tokio::time::interval(options.interval);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for _ in 0..count {
        interval.tick().await;
        sample::update_sources(&mut sources).await?;
        let own_peers = client.node.peers();
        show_view(match &sources[..] {
            _ if options.columns == Columns::Timings => View::Timings(TimingTable::new(sample::list_samples(&sources))),
            [Source { latest: Some(sample), previous, error: None, .. }] => {
                View::Node(Table::new(sample, previous.as_ref(), options.sort))
            }
            _ => View::Fleet(Fleet::new(&sources, (client.node.id(), &own_peers), options.sort)),
        })?;
    }
    Ok(())
}
