//! The node through which a command reaches its target.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tercet::{CallError, Config, Node, NodeKey, Reference, RejectReason, Remote};

use crate::target::{Target, read_argument};

/// Enough to tell a live host. A failed command does not wait for a dead one, or for its uploads.
const SHUTDOWN_TIMEOUT_AFTER_FAILURE: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct ClientOptions {
    /// URI or certificate. Use @FILE or env:NAME to keep a URI's secret off the command line
    target: String,
    /// Time without progress after which a call or stream fails, or "none" [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout)]
    timeout: Option<Duration>,
    /// Time within which the host must confirm the reference [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    connect_timeout: Option<Duration>,
    /// Metadata for each call. Repeat it for several keys
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_metadata)]
    metadata: Vec<(String, String)>,
    /// Key file of this command's node [default: a new key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// TOML configuration of this command's node
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

pub struct Client {
    pub node: Node,
    /// Any other timeout is the node's `call_timeout`, since only that restarts with the progress of a large payload.
    has_no_timeout: bool,
    metadata: Vec<(String, String)>,
    /// Only `top` has more than one.
    pub targets: Vec<Target>,
}

impl Client {
    pub async fn connect(&self) -> Result<Reference> {
        let [target] = &self.targets[..] else { bail!("expected one target, got {} lines", self.targets.len()) };
        self.connect_to(target).await
    }

    pub async fn connect_to(&self, target: &Target) -> Result<Reference> {
        Ok(self.apply_call_options(&target.acquire_reference(&self.node).await?))
    }

    /// Returns a clone whose calls have the command's timeout and metadata.
    pub fn apply_call_options(&self, reference: &Reference) -> Reference {
        let reference = if self.has_no_timeout { reference.with_timeout(Duration::MAX) } else { reference.clone() };
        self.metadata.iter().fold(reference, |reference, (key, value)| reference.with_metadata(key, value))
    }
}

impl ClientOptions {
    /// Runs `command` on this thread, where it may block on files, and the node on another.
    pub fn run(&self, command: impl AsyncFnOnce(&Client) -> Result<()>) -> Result<()> {
        self.run_with_targets(&[], command)
    }

    /// Each line of each argument is a target.
    pub fn run_with_targets(
        &self,
        more_targets: &[String],
        command: impl AsyncFnOnce(&Client) -> Result<()>,
    ) -> Result<()> {
        let mut targets = Vec::new();
        for argument in std::iter::once(&self.target).chain(more_targets) {
            for line in read_argument(argument)?.lines().map(str::trim).filter(|line| !line.is_empty()) {
                targets.push(Target::parse(line)?);
            }
        }
        let key = self.key.as_deref().map_or_else(|| Ok(NodeKey::generate()), load_key)?;
        let mut config = load_config(self.config.as_deref())?;
        let has_no_timeout = self.timeout == Some(Duration::MAX);
        config.call_timeout = self.timeout.filter(|_| !has_no_timeout).unwrap_or(config.call_timeout);
        config.handoff_timeout = self.connect_timeout.unwrap_or(config.handoff_timeout);

        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let result = runtime.block_on(async {
            let client = Client {
                node: Node::builder().key(key).config(config).start().await?,
                has_no_timeout,
                metadata: self.metadata.clone(),
                targets,
            };
            let result = command(&client).await;
            let timeout = if result.is_ok() { Duration::MAX } else { SHUTDOWN_TIMEOUT_AFTER_FAILURE };
            // If this times out, the host releases the session when its lease ends.
            let _ = tokio::time::timeout(timeout, client.node.shutdown()).await;
            result
        });
        // A read of standard input cannot be interrupted.
        runtime.shutdown_background();
        result
    }
}

pub fn check_administration_result<T>(result: Result<T, CallError>) -> Result<T> {
    if let Err(CallError::NotExecuted(RejectReason::UnknownMethod { .. })) = result {
        bail!("the target is not an administration object; use the URI that `publish_administration` returns");
    }
    Ok(result?)
}

pub fn load_key(path: &Path) -> Result<NodeKey> {
    NodeKey::load(path).with_context(|| format!("cannot load key file {path:?}"))
}

pub fn load_config(path: Option<&Path>) -> Result<Config> {
    Ok(path.map(Config::load).transpose()?.unwrap_or_default())
}

fn parse_metadata(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.into(), value.into()))
}

fn parse_timeout(text: &str) -> Result<Duration> {
    if text == "none" { Ok(Duration::MAX) } else { parse_duration(text) }
}

pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    let range = Duration::from_millis(1)..=Duration::from_hours(365 * 24);
    anyhow::ensure!(range.contains(&duration), "expected a duration from 1ms to 365d");
    Ok(duration)
}
