//! The `tercet-build` command.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Parser};
use tercet::{Node, NodeId};
use tercet_build::{
    abandon_shards,
    cluster::{Cluster, ClusterSize, restart_nodes},
    print_line,
    role::{DEFAULT_DRAIN_TIMEOUT, Role, load_uris, watch_termination},
};
use tokio::runtime::Builder;
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

/// A cluster that runs the commands of a build.
#[derive(Parser)]
#[command(version = tercet::format_version())]
enum Command {
    /// Start a cluster on this machine, and restart each of its processes that ends
    Cluster(ClusterOptions),
    /// Replace the processes of a running cluster one at a time, while builds continue
    Restart {
        /// The directory of the cluster
        directory: PathBuf,
        /// Roles or nodes, such as shard or worker-1 [default: all]
        nodes: Vec<String>,
        /// The program of the new processes [default: this one]
        #[arg(long, value_name = "FILE")]
        program: Option<PathBuf>,
    },
    /// Give up the files of shards whose disks are lost for good, so that the others stop waiting for them
    Abandon {
        /// The node ID of each shard, as the error of an undecided request names it
        #[arg(required = true, value_name = "ID")]
        ids: Vec<NodeId>,
        /// The node.uri file of each remaining shard, or directories of such files
        #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
        shards: Vec<PathBuf>,
    },
    #[command(flatten)]
    Role(Role),
}

#[derive(Args)]
struct ClusterOptions {
    /// The parent of the nodes' directories
    directory: PathBuf,
    #[command(flatten)]
    size: ClusterSize,
    /// How long the running jobs and streams of a node may continue when it stops or is taken over
    #[arg(long, default_value = DEFAULT_DRAIN_TIMEOUT, value_name = "DURATION")]
    drain_timeout: humantime::Duration,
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
            Command::Restart { directory, nodes, program } => {
                restart_nodes(&directory, &nodes, &program.map_or_else(std::env::current_exe, std::path::absolute)?)
                    .await
            }
            Command::Abandon { ids, shards } => {
                let node = Node::builder().start().await?;
                let result = abandon_shards(&node, &load_uris(&shards)?, &ids).await;
                node.shutdown().await;
                result
            }
            Command::Role(role) => role.serve().await,
        }
    })
}

async fn run_cluster(options: ClusterOptions) -> Result<()> {
    let program = std::env::current_exe()?;
    let create_command = |role: &str| {
        let mut command = tokio::process::Command::new(&program);
        command.arg(role).arg(format!("--drain-timeout={}", options.drain_timeout));
        command
    };
    #[cfg(feature = "gateway")]
    let listener = tercet_build::gateway::open_listener(Some(options.listen))?;
    let mut cluster = Cluster::start(&options.directory, options.size, create_command).await?;
    #[cfg(feature = "gateway")]
    cluster.start_gateway(&options.directory, create_command("gateway"), listener.try_clone()?).await?;
    let termination = watch_termination()?;
    let restarter = cluster.accept_restarts(&options.directory).await;
    let _restarter = restarter.inspect_err(|error| tracing::warn!("`restart` will not reach this cluster: {error:#}"));
    print_line(format_args!("started the nodes in {:?}", options.directory));
    #[cfg(feature = "gateway")]
    print_line(format_args!("serving grpc://{}", listener.local_addr()?));

    tokio::select! {
        () = termination => {}
        never = cluster.supervise_processes() => match never {},
    }
    cluster.stop().await
}
