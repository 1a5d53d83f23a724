//! The nodes of one role, as seen by a scheduler or a client.

use std::collections::BTreeMap;

use futures_util::future::select_ok;
use tercet::{NestedCallError, Node, NodeId, Reconnecting, ReferenceState, Remote, Uri};

use crate::{BuildError, Result};

/// References to a fixed, non-empty set of nodes. The library replaces each one after its node has restarted.
pub struct Pool<R: Remote>(BTreeMap<NodeId, Reconnecting<R>>);

impl<R: Remote> Pool<R> {
    /// Starts to connect to each of `uris`.
    pub fn new(node: &Node, uris: &[Uri]) -> Result<Self> {
        if uris.is_empty() {
            return Err(BuildError::InvalidArgument("a list of URIs is empty".into()));
        }
        Ok(Self(uris.iter().map(|uri| (uri.node_id(), Reconnecting::new(node, uri.clone()))).collect()))
    }

    /// Returns the IDs of all nodes, in ascending order.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// Returns the node `id` if it is healthy now: not suspect, draining or down.
    pub fn get(&self, id: NodeId) -> Result<R> {
        self.find_handle(id)?.current().ok_or_else(|| BuildError::Unavailable(format!("node {id} is not healthy")))
    }

    /// Waits until the node `id` is healthy.
    pub async fn wait_for_node(&self, id: NodeId) -> Result<R> {
        Ok(self.find_handle(id)?.ready().await.map_err(NestedCallError::from)?)
    }

    /// Returns a random one of the healthy nodes with the least load, or else the first node that becomes healthy.
    pub async fn choose_node(&self, measure_load: impl Fn(NodeId) -> usize) -> Result<(NodeId, R)> {
        let healthy_nodes = self.0.iter().filter_map(|(&id, handle)| Some((id, handle.current()?)));
        if let Some(node) = healthy_nodes.min_by_key(|&(id, _)| (measure_load(id), rand::random::<u32>())) {
            return Ok(node);
        }
        let waits = self.ids().map(|id| Box::pin(async move { self.wait_for_node(id).await.map(|node| (id, node)) }));
        Ok(select_ok(waits).await?.0)
    }

    fn find_handle(&self, id: NodeId) -> Result<&Reconnecting<R>> {
        self.0.get(&id).ok_or_else(|| BuildError::InvalidArgument(format!("node {id} is not in the list of URIs")))
    }
}

/// Awaits `call`, unless the host of `reference` becomes suspect first. Another node can then take over at once.
pub async fn abandon_if_suspect<T, E: Into<BuildError>>(
    reference: &impl Remote,
    call: impl Future<Output = Result<Result<T>, E>>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = call => result.map_err(Into::into)?,
        _ = reference.wait_for_state(|state| *state == ReferenceState::Suspect) => {
            Err(BuildError::Unavailable("a node stopped answering".into()))
        }
    }
}
