//! The `tercet-build` command.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Parser};
use tercet_build::{
    cluster::{Cluster, ClusterSize},
    print_line,
    role::Role,
};
use tokio::runtime::Builder;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

/// A cluster that runs the commands of a build.
#[derive(Parser)]
#[command(version = tercet::format_version())]
enum Command {
    /// Start a cluster on this machine, and restart each of its processes that ends
    Cluster(ClusterOptions),
    #[command(flatten)]
    Role(Role),
}

#[derive(Args)]
struct ClusterOptions {
    /// The parent of the nodes' directories
    directory: PathBuf,
    #[command(flatten)]
    size: ClusterSize,
    /// The gateway's address. It has no authentication: whoever reaches it can run commands on the workers
    #[cfg(feature = "gateway")]
    #[arg(long, default_value = tercet_build::gateway::DEFAULT_ADDRESS)]
    listen: std::net::SocketAddr,
}

fn main() -> Result<()> {
    let filter: Targets = std::env::var("RUST_LOG").as_deref().unwrap_or("info").parse()?;
    tracing_subscriber::registry().with(fmt::layer().with_writer(std::io::stderr).with_ansi(false)).with(filter).init();
    let command = Command::parse();
    // Each running command has a supervisor, which needs no threads.
    let is_supervisor = matches!(command, Command::Role(Role::Supervisor));
    let mut builder = if is_supervisor { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    builder.enable_all().build()?.block_on(async {
        match command {
            Command::Cluster(options) => run_cluster(options).await,
            Command::Role(role) => role.serve().await,
        }
    })
}

async fn run_cluster(options: ClusterOptions) -> Result<()> {
    let program = std::env::current_exe()?;
    let create_command = |role: &str| {
        let mut command = tokio::process::Command::new(&program);
        command.arg(role);
        command
    };
    let mut cluster = Cluster::start(&options.directory, options.size, create_command).await?;
    print_line(format_args!("started the nodes in {:?}", options.directory));

    #[cfg(feature = "gateway")]
    let service = {
        let [shards, schedulers] =
            [&cluster.shards[..], &cluster.schedulers].map(tercet_build::cluster::list_uri_files);
        Role::Gateway { listen: options.listen, shards, schedulers }.serve()
    };
    #[cfg(not(feature = "gateway"))]
    let service = futures_util::FutureExt::map(tercet_build::role::watch_termination()?, anyhow::Ok);

    tokio::select! {
        result = service => result?,
        never = cluster.supervise_processes() => match never {},
    }
    cluster.stop().await
}
