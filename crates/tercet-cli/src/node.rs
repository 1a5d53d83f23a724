//! The command's own node.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use tercet::{Address, Config, Node, NodeBuilder, NodeKey};

/// Enough to tell a live host. A failed command does not wait for a dead one, or for its uploads.
const SHUTDOWN_TIMEOUT_AFTER_FAILURE: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct NodeOptions {
    /// Key file of this command's node [default: a new key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// TOML configuration of this command's node
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl NodeOptions {
    pub fn list_files(&self) -> impl Iterator<Item = &Path> {
        self.key.iter().chain(&self.config).map(PathBuf::as_path)
    }

    pub fn create_builder(&self, override_settings: impl FnOnce(&mut Config)) -> Result<NodeBuilder> {
        let key = self.key.as_deref().map_or_else(|| Ok(NodeKey::generate()), load_key)?;
        let mut config = load_config(self.config.as_deref())?;
        override_settings(&mut config);
        Ok(Node::builder().key(key).config(config))
    }
}

#[derive(clap::Args, Default)]
pub struct ListenOptions {
    /// Address, for UDP and TCP, at which other nodes can fetch this command's blobs. Port 0 selects a free one
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Address that other nodes dial. Repeat it for several [default: that of --listen]
    #[arg(long, value_name = "HOST:PORT", requires = "listen")]
    advertise: Vec<Address>,
}

impl ListenOptions {
    pub fn apply_to(&self, builder: NodeBuilder) -> NodeBuilder {
        let builder = self.listen.into_iter().fold(builder, NodeBuilder::listen);
        self.advertise.iter().cloned().fold(builder, NodeBuilder::advertise)
    }
}

/// Runs `command` on this thread, where it may block on files, and the node on another.
pub fn run_node(builder: NodeBuilder, command: impl AsyncFnOnce(&Node) -> Result<()>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let result = runtime.block_on(async {
        let node = builder.start().await?;
        let result = command(&node).await;
        let timeout = if result.is_ok() { Duration::MAX } else { SHUTDOWN_TIMEOUT_AFTER_FAILURE };
        // If this times out, the host releases the session when its lease ends.
        let _ = tokio::time::timeout(timeout, node.shutdown()).await;
        result
    });
    // A read of standard input cannot be interrupted.
    runtime.shutdown_background();
    result
}

pub fn load_key(path: &Path) -> Result<NodeKey> {
    NodeKey::load(path).with_context(|| format!("cannot load key file {path:?}"))
}

pub fn load_config(path: Option<&Path>) -> Result<Config> {
    Ok(path.map(Config::load).transpose()?.unwrap_or_default())
}
