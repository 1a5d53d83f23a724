//! What each process of the cluster hosts.

use std::{num::NonZeroU16, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use clap::Subcommand;
use tercet::Node;
use tokio::sync::SetOnce;

use crate::{
    ShardOptions, ShardSet,
    history::record_shard,
    node::KEY_FILE,
    persistence::{ObjectName, add_loader},
    scheduler::{LeastLoadScheduler, SchedulerRef},
    shard::{DiskShard, ShardRef},
    supervisor::supervise_command,
    worker::{CommandWorker, WorkerRef},
};
pub use crate::{
    node::{DEFAULT_DRAIN_TIMEOUT, NodeOptions, ProcessOptions, URI_FILE, watch_termination},
    uri_files::{load_uris, watch_members, watch_uris},
};

/// What a process does.
#[derive(Subcommand)]
#[expect(missing_docs, reason = "a comment on a flattened field would replace the help text")]
pub enum Role {
    /// Store blobs in the node's directory
    Shard {
        #[command(flatten)]
        options: NodeOptions,
        /// The time for which another shard must be down before its files get a new copy
        #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
        repair_delay: Duration,
    },
    /// Run the commands of whoever has this node's URI, without a sandbox
    Worker {
        #[command(flatten)]
        options: NodeOptions,
        /// The number of jobs that run at once
        #[arg(long, default_value = "4")]
        slots: NonZeroU16,
    },
    /// Run one command for a worker
    #[command(hide = true)]
    Supervisor,
    /// Assign jobs to workers
    Scheduler {
        #[command(flatten)]
        options: NodeOptions,
        /// The node.uri file of each shard, or directories of such files
        #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
        shards: Vec<PathBuf>,
        /// The node.uri file of each worker, or directories of such files
        #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
        workers: Vec<PathBuf>,
    },
    /// Serve the Remote Execution API to a build client
    #[cfg(feature = "gateway")]
    Gateway {
        /// The address for gRPC. It has no authentication: whoever reaches it can run commands on the workers
        #[arg(long, default_value = crate::gateway::DEFAULT_ADDRESS)]
        listen: std::net::SocketAddr,
        /// Accept connections on the listening socket that is standard input, which a successor can share
        #[arg(long, conflicts_with = "listen")]
        listen_on_stdin: bool,
        #[command(flatten)]
        process: ProcessOptions,
        /// The node.uri file of each shard, or directories of such files
        #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
        shards: Vec<PathBuf>,
        /// The node.uri file of each scheduler, or directories of such files
        #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
        schedulers: Vec<PathBuf>,
    },
}

impl Role {
    /// Serves until SIGTERM or SIGINT, then finishes the work in progress.
    pub async fn serve(self) -> Result<()> {
        match self {
            Self::Shard { options, repair_delay } => {
                let has_new_key = !options.directory.join(KEY_FILE).try_exists()?;
                let opened_shard = Arc::new(SetOnce::new());
                options
                    .serve_object(Some(add_loader(Node::builder(), opened_shard.clone())), async |node| {
                        record_shard();
                        let shard = Arc::new(DiskShard::open(
                            node,
                            &options.directory,
                            ShardOptions { repair_delay, has_new_key },
                        )?);
                        shard.spawn_disk_monitor(node.clone());
                        let object = ObjectName::Shard.host_object(node, ShardRef::new(node, shard.clone()));
                        _ = opened_shard.set(shard);
                        Ok(object)
                    })
                    .await
            }
            Self::Worker { options, slots } => {
                let directory = options.directory.join("tercet-jobs");
                let host_worker =
                    async |node: &Node| Ok(WorkerRef::new(node, CommandWorker::open(node, &directory, slots)?));
                options.serve_object(None, host_worker).await
            }
            Self::Supervisor => supervise_command().await,
            Self::Scheduler { options, shards, workers } => {
                options
                    .serve_object(None, async |node| {
                        Ok(SchedulerRef::new(
                            node,
                            LeastLoadScheduler::new(
                                ShardSet::connect(node, watch_uris(shards)?).await,
                                watch_members(node, workers)?,
                            ),
                        ))
                    })
                    .await
            }
            #[cfg(feature = "gateway")]
            Self::Gateway { listen, listen_on_stdin, process, shards, schedulers } => {
                let termination = process.watch_termination()?;
                let listener = crate::gateway::open_listener((!listen_on_stdin).then_some(listen))?;
                let node = Node::builder().start().await?;
                let client = crate::Client::watch_lists(&node, shards, schedulers).await?;
                crate::print_line(format_args!("serving grpc://{}", listener.local_addr()?));
                let listener = tokio::net::TcpListener::from_std(listener)?;
                crate::gateway::serve_until(listener, client, termination, process.drain_timeout).await?;
                node.shutdown().await;
                Ok(())
            }
        }
    }
}
