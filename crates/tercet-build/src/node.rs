//! The process of one node: its options, its files and its life cycle.

use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Args;
use rand::seq::IndexedRandom;
use rustix::process::{Signal, set_parent_process_death_signal};
use tercet::{__private::Directory, Address, Node, NodeBuilder, NodeKey, Remote, StartError, Uri};
use tokio::signal::unix::{SignalKind, signal};

use crate::{history::start_history, print_line, uri_files::ADMINISTRATION_URI_FILE};

/// The file in a node's directory that holds the URI of its object.
pub const URI_FILE: &str = "node.uri";
/// The default of `--drain-timeout`.
pub const DEFAULT_DRAIN_TIMEOUT: &str = "10s";
const STATE_DIRECTORY: &str = "tercet-state";
pub(crate) const KEY_FILE: &str = "node.key";
/// Below Linux's ephemeral ports, one of which any connection can take while the node restarts.
const DEFAULT_PORTS: Range<u16> = 20_000..32_768;
const MAX_PORT_ATTEMPTS: usize = 100;
/// A process that a killed predecessor was starting holds the directory's lock until its `exec`.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Adds the object loader, which is invalid in a node that has to start without its state directory.
type LoaderSetter<'a> = &'a (dyn Fn(NodeBuilder) -> NodeBuilder + Sync);

/// The options of a node that hosts an object.
#[derive(Args)]
pub struct NodeOptions {
    /// The directory for the node's key, URIs and data
    pub(crate) directory: PathBuf,
    /// The address for UDP and TCP. Port 0 is that of --advertise, or else of the previous start, or else a free one
    #[arg(long, default_value_t = (Ipv4Addr::LOCALHOST, 0).into())]
    listen: SocketAddr,
    /// A name or address, with a port, at which other nodes reach this one
    #[arg(long)]
    advertise: Vec<Address>,
    /// Replace the process that runs in the directory, without closing its port
    #[arg(long)]
    take_over: bool,
    #[command(flatten)]
    process: ProcessOptions,
    #[arg(long, hide = true)]
    history_directory: Option<PathBuf>,
}

/// The options that decide how a process stops.
#[derive(Args)]
pub struct ProcessOptions {
    /// How long running jobs and streams may continue after SIGTERM or at a takeover. The rest are repeated elsewhere
    #[arg(long, default_value = DEFAULT_DRAIN_TIMEOUT, value_parser = humantime::parse_duration, value_name = "DURATION")]
    pub(crate) drain_timeout: Duration,
    #[arg(long, hide = true)]
    exit_with_parent: bool,
}

impl ProcessOptions {
    /// Installs the signal handlers, and returns a future of the request to stop.
    pub(crate) fn watch_termination(&self) -> Result<impl Future<Output = ()>> {
        if self.exit_with_parent {
            set_parent_process_death_signal(Some(Signal::KILL))?;
        }
        Ok(watch_termination()?)
    }
}

impl NodeOptions {
    /// Publishes the result of `host_object` until the process stops. A node with persistent objects has `add_loader`.
    ///
    /// `finish_handover` runs after the last call, before a successor can use the directory.
    pub(crate) async fn serve_object<R: Remote>(
        &self,
        add_loader: Option<LoaderSetter<'_>>,
        host_object: impl AsyncFnOnce(&Node) -> Result<R>,
        finish_handover: impl FnOnce(),
    ) -> Result<()> {
        let (directory, drain_timeout, is_persistent) =
            (&self.directory, self.process.drain_timeout, add_loader.is_some());
        let termination = self.process.watch_termination()?;
        let describe_error = || format!("cannot create and lock {directory:?}");
        let lock = fs::create_dir_all(directory).and_then(|()| File::open(directory)).with_context(describe_error)?;
        let has_predecessor = self.take_over && lock.try_lock().is_err();
        match self.take_over {
            // Another successor may already have the node, and need this lock before it can hand that over.
            true => lock.unlock().with_context(describe_error)?,
            false => acquire_lock(&lock, LOCK_TIMEOUT).await.with_context(describe_error)?,
        }
        let open_directory = Directory::open(directory)?;
        let node = self.start_node(add_loader.unwrap_or(&|builder| builder), has_predecessor).await?;
        // The predecessor can write to the directory until it has exited.
        acquire_lock(&lock, Duration::MAX).await.with_context(describe_error)?;
        let object = host_object(&node).await?;
        // A URI file in an empty mount point would hide that the disk is unmounted.
        open_directory.check_path()?;
        update_uri_file(&node.publish("build", &object)?, &directory.join(URI_FILE))?;
        update_uri_file(&node.publish_administration("administration")?, &directory.join(ADMINISTRATION_URI_FILE))?;
        drop((open_directory, object));
        print_line(format_args!("serving {:?}", directory.join(URI_FILE)));
        let report = match is_persistent {
            true => tokio::select! {
                report = node.shutdown_for_successor(drain_timeout) => report,
                () = termination => node.shutdown_for_restart(drain_timeout).await,
            },
            false => {
                tokio::select! {
                    () = node.wait_for_successor() => {}
                    () = termination => {}
                }
                // Jobs end with their process. Peers stop choosing this node at once.
                _ = tokio::time::timeout(drain_timeout, drain_calls(&node)).await;
                node.shutdown_for_restart(Duration::ZERO).await
            }
        };
        tracing::debug!(?report, "the node has stopped");
        if report.is_handed_over {
            finish_handover();
            // The end of the runtime would wait for its blocking threads, and the successor with it.
            std::process::exit(0);
        }
        Ok(())
    }

    /// Starts the node with the key and the port of its previous start, so that its URI stays valid.
    async fn start_node(&self, add_loader: LoaderSetter<'_>, has_predecessor: bool) -> Result<Node> {
        let key_path = self.directory.join(KEY_FILE);
        let key = NodeKey::load_or_generate(&key_path).with_context(|| format!("cannot load {key_path:?}"))?;
        let mut builder = self.advertise.iter().cloned().fold(Node::builder().key(key.clone()), NodeBuilder::advertise);
        if let Some(name) = self.directory.file_name() {
            builder = builder.name(name.to_string_lossy());
        }
        if let Some(directory) = &self.history_directory {
            builder = builder.interceptor(start_history(directory, key.id())?);
        }
        let start_on_port = async |port| {
            let builder = builder.clone().listen(SocketAddr::new(self.listen.ip(), port));
            match add_loader(builder.clone()).state_directory(self.directory.join(STATE_DIRECTORY)).start().await {
                // A shard on a full or read-only disk still serves its blobs.
                Err(error @ StartError::StateDirectory { .. }) if !has_predecessor => {
                    tracing::warn!(%error, "this process allows no takeover, and references to it end with it");
                    builder.start().await
                }
                result => result,
            }
        };
        if let Some(port) = self.find_port() {
            return Ok(start_on_port(port).await?);
        }
        // A node in a neighboring directory needs its port again, even if it is not running now.
        let neighbors = self.directory.join("..").read_dir().into_iter().flatten().flatten();
        let stored_ports: HashSet<_> = neighbors.filter_map(|entry| load_port(&entry.path())).collect();
        let ports = Vec::from_iter(DEFAULT_PORTS.filter(|port| !stored_ports.contains(port)));
        let ports = Vec::from_iter(ports.choose_multiple(&mut rand::rng(), MAX_PORT_ATTEMPTS).copied());
        for port in ports {
            match start_on_port(port).await {
                Err(StartError::Bind { cause, .. }) if cause.kind() == io::ErrorKind::AddrInUse => {}
                result => return Ok(result?),
            }
        }
        anyhow::bail!("cannot find a free port in {DEFAULT_PORTS:?}; set one with --listen")
    }

    /// Returns the port of `--listen`, or else of `--advertise`, or else of the previous start.
    fn find_port(&self) -> Option<u16> {
        let mut ports = [self.listen.port()].into_iter().chain(self.advertise.iter().map(get_port));
        ports.find(|&port| port != 0).or_else(|| load_port(&self.directory))
    }
}

/// Drains `node` until its handlers have returned. After a peer's restart, [`Node::drain`] also waits for certificates to expire.
async fn drain_calls(node: &Node) {
    let poll_calls = async {
        loop {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
            if node.statistics().incoming_call_count == 0 {
                return;
            }
        }
    };
    tokio::select! {
        () = node.drain() => {}
        () = poll_calls => {}
    }
}

/// Returns the port in the URI file of the node in `directory`.
fn load_port(directory: &Path) -> Option<u16> {
    Uri::load(directory.join(URI_FILE)).ok()?.addresses().first().map(get_port)
}

fn get_port(address: &Address) -> u16 {
    match address {
        Address::Ip(address) => address.port(),
        Address::Name { port, .. } => *port,
    }
}

/// Writes `uri` to `path` unless it is there, so that a node restarts on a full or read-only disk.
fn update_uri_file(uri: &Uri, path: &Path) -> Result<()> {
    if Uri::load(path).ok().as_ref() != Some(uri) {
        uri.save(path)?;
    }
    Ok(())
}

/// Installs handlers for SIGTERM and SIGINT, and returns a future of the first such signal.
pub fn watch_termination() -> io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

async fn acquire_lock(file: &File, timeout: Duration) -> Result<()> {
    let start = tokio::time::Instant::now();
    while let Err(error) = file.try_lock() {
        if start.elapsed() > timeout {
            return Err(error).context("another process uses it; --take-over replaces that process");
        }
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    }
    Ok(())
}
