//! The node through which a command reaches its target.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tercet::{CallError, CallInfo, Interceptor, Node, Reference, RejectReason, Remote};

use crate::node::{ListenOptions, NodeOptions, run_node};
use crate::target::{Target, read_argument};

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
    #[command(flatten)]
    node: NodeOptions,
}

pub struct Client {
    pub node: Node,
    /// Any other timeout is the node's `call_timeout`, since only that restarts with the progress of a large payload.
    has_no_timeout: Cell<bool>,
    /// Only `top` has more than one.
    pub targets: Vec<Target>,
}

impl Client {
    pub fn get_target(&self) -> Result<&Target> {
        let [target] = &self.targets[..] else { bail!("expected one target, got {} lines", self.targets.len()) };
        Ok(target)
    }

    pub async fn connect(&self) -> Result<Reference> {
        self.connect_to(self.get_target()?).await
    }

    pub async fn connect_to(&self, target: &Target) -> Result<Reference> {
        Ok(self.apply_call_options(&target.acquire_reference(&self.node).await?))
    }

    /// Returns a clone whose calls have the command's timeout.
    pub fn apply_call_options(&self, reference: &Reference) -> Reference {
        if self.has_no_timeout.get() { reference.with_timeout(Duration::MAX) } else { reference.clone() }
    }

    pub fn get_timeout(&self) -> Duration {
        if self.has_no_timeout.get() { Duration::MAX } else { self.node.config().call_timeout }
    }

    /// For a caller that enforces the timeout itself. It affects later uses of `apply_call_options`.
    pub fn disable_timeout(&self) {
        self.has_no_timeout.set(true);
    }
}

/// Adds `--metadata` to every call of the node, which includes those that fetch a blob.
struct MetadataInterceptor(Vec<(String, String)>);

impl Interceptor for MetadataInterceptor {
    fn before_call(&self, call: &mut CallInfo) -> Result<(), String> {
        for (key, value) in &self.0 {
            call.metadata_mut().insert(key, value);
        }
        Ok(())
    }
}

impl ClientOptions {
    /// Runs `command` with [`run_node`].
    pub fn run(&self, command: impl AsyncFnOnce(&Client) -> Result<()>) -> Result<()> {
        self.run_with(&[], &ListenOptions::default(), command)
    }

    /// Each line of each argument is a target.
    pub fn run_with(
        &self,
        more_targets: &[String],
        listener: &ListenOptions,
        command: impl AsyncFnOnce(&Client) -> Result<()>,
    ) -> Result<()> {
        let mut targets = Vec::new();
        for argument in std::iter::once(&self.target).chain(more_targets) {
            for line in read_argument(argument)?.lines().map(str::trim).filter(|line| !line.is_empty()) {
                targets.push(Target::parse(line)?);
            }
        }
        let has_no_timeout = self.timeout == Some(Duration::MAX);
        let builder = self.node.create_builder(|config| {
            config.call_timeout = self.timeout.filter(|_| !has_no_timeout).unwrap_or(config.call_timeout);
            config.handoff_timeout = self.connect_timeout.unwrap_or(config.handoff_timeout);
        })?;
        let builder = listener.apply_to(builder).interceptor(MetadataInterceptor(self.metadata.clone()));
        run_node(builder, async |node| {
            command(&Client { node: node.clone(), has_no_timeout: has_no_timeout.into(), targets }).await
        })
    }
}

pub fn check_administration_result<T>(result: Result<T, CallError>) -> Result<T> {
    if let Err(CallError::NotExecuted(RejectReason::UnknownMethod { .. })) = result {
        bail!("the target is not an administration object; use the URI that `publish_administration` returns");
    }
    Ok(result?)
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
