//! What each process of the cluster hosts.

use std::{fs, io, num::NonZeroU16, path::PathBuf, sync::Arc, time::Duration};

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
    shard_list::watch_shard_list,
    supervisor::supervise_command,
    uri_files::follow_members,
    worker::{CommandWorker, WorkerRef},
};
pub use crate::{
    node::{DEFAULT_DRAIN_TIMEOUT, NodeOptions, ProcessOptions, URI_FILE, watch_termination},
    uri_files::{load_uris, watch_members, watch_uris},
};

/// A shard that hands over a directory with all its files creates this empty file, and its successor removes it.
const HANDOVER_FILE: &str = "node.handover";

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
            Self::Shard { options, repair_delay } => serve_shard(options, repair_delay).await,
            Self::Worker { options, slots } => {
                let directory = options.directory.join("tercet-jobs");
                let host_worker =
                    async |node: &Node| Ok(WorkerRef::new(node, CommandWorker::open(node, &directory, slots)?));
                options.serve_object(None, host_worker, || {}).await
            }
            Self::Supervisor => supervise_command().await,
            Self::Scheduler { options, shards, workers } => {
                // Whatever can fail precedes the takeover, which ends the predecessor.
                let (shard_list, worker_list) = (watch_shard_list(shards).await?, watch_uris(workers)?);
                let host_scheduler = async |node: &Node| {
                    let shards = ShardSet::connect(node, shard_list).await;
                    Ok(SchedulerRef::new(node, LeastLoadScheduler::new(shards, follow_members(node, worker_list))))
                };
                options.serve_object(None, host_scheduler, || {}).await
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

async fn serve_shard(options: NodeOptions, repair_delay: Duration) -> Result<()> {
    let has_new_key = !options.directory.join(KEY_FILE).try_exists()?;
    let (opened_shard, handover_path) = (Arc::new(SetOnce::new()), options.directory.join(HANDOVER_FILE));
    // A file that exists before the takeover can be part of a snapshot.
    let is_cleared = fs::remove_file(&handover_path).err().is_none_or(|error| error.kind() == io::ErrorKind::NotFound);
    let host_shard = async |node: &Node| {
        record_shard();
        let has_all_copies = has_new_key || is_cleared && fs::remove_file(&handover_path).is_ok();
        let shard = Arc::new(DiskShard::open(node, &options.directory, ShardOptions { repair_delay, has_all_copies })?);
        shard.spawn_disk_monitor(node.clone());
        let object = ObjectName::Shard.host_object(node, ShardRef::new(node, shard.clone()));
        _ = opened_shard.set(shard);
        Ok(object)
    };
    let finish_handover = || {
        // Without the file, the successor only needs one more answer for its catch-up.
        if opened_shard.get().is_some_and(|shard| shard.has_all_copies()) {
            _ = fs::write(&handover_path, "");
        }
    };
    options.serve_object(Some(&|builder| add_loader(builder, opened_shard.clone())), host_shard, finish_handover).await
}
