//! The `restart` command, which has a running cluster replace its processes one at a time.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use tercet::{Node, Remote, Uri};
use tokio::sync::{mpsc, oneshot};

use crate::print_line;

/// The file in a cluster's directory that holds the URI of its [`Restarter`].
const CLUSTER_URI_FILE: &str = "cluster.uri";

/// Asks for the takeover of one node by a program, and has the sender of the outcome.
pub type TakeoverRequest = (PathBuf, oneshot::Sender<Result<()>>);

/// Replaces the processes of a cluster. Its holder can run any program as the cluster's user.
#[tercet::interface]
pub trait Restarter {
    /// Returns the names of the nodes' directories, such as `shard-0`.
    async fn list_nodes(&self) -> Vec<String>;
    /// Returns once a process of `program` has taken over the node `name`. If it fails to start, the old one continues.
    async fn restart_node(&self, name: String, program: PathBuf) -> Result<(), String>;
}

/// The name of each node, and the queue of the task that supervises it.
pub struct NodeQueues(pub Vec<(String, mpsc::UnboundedSender<TakeoverRequest>)>);

impl NodeQueues {
    /// Serves the `restart` command for the cluster in `directory`, until the returned node is dropped.
    pub async fn publish(self, directory: &Path) -> Result<Node> {
        let node = Node::bind("127.0.0.1:0").await?;
        node.publish("restarter", &RestarterRef::new(&node, self))?.save(directory.join(CLUSTER_URI_FILE))?;
        Ok(node)
    }
}

impl Restarter for NodeQueues {
    async fn list_nodes(&self) -> Vec<String> {
        self.0.iter().map(|(name, _)| name.clone()).collect()
    }

    async fn restart_node(&self, name: String, program: PathBuf) -> Result<(), String> {
        let (_, queue) = self.0.iter().find(|node| node.0 == name).ok_or(format!("no node is named {name:?}"))?;
        let (sender, outcome) = oneshot::channel();
        _ = queue.send((program, sender));
        outcome.await.map_err(|_| "the cluster is stopping")?.map_err(|error| format!("{error:#}"))
    }
}

/// Has `program` take over the nodes of the cluster in `directory` that `selectors` name by name or role, or else all.
pub async fn restart_nodes(directory: &Path, selectors: &[String], program: &Path) -> Result<()> {
    let describe_error = || format!("no cluster runs in {directory:?}");
    let uri = Uri::load(directory.join(CLUSTER_URI_FILE)).with_context(describe_error)?;
    let node = Node::builder().start().await?;
    let restarter: RestarterRef = node.connect(&uri).await.with_context(describe_error)?;
    let mut names = restarter.list_nodes().await?;
    let is_match = |name: &str, selector: &str| name == selector || name.split('-').next() == Some(selector);
    if let Some(selector) = selectors.iter().find(|selector| !names.iter().any(|name| is_match(name, selector))) {
        anyhow::bail!("{selector:?} is neither a role nor one of the nodes {names:?}");
    }
    names.retain(|name| selectors.is_empty() || selectors.iter().any(|selector| is_match(name, selector)));
    for name in names {
        let outcome = restarter.with_timeout(Duration::MAX).restart_node(name.clone(), program.into()).await?;
        outcome.map_err(|error| anyhow!("cannot restart {name}: {error}"))?;
        print_line(format_args!("restarted {name}"));
    }
    node.shutdown().await;
    Ok(())
}
