//! Calls to one particular member of a [`ReplicaSet`].

use tercet::{NestedCallError, NodeId, Reconnecting, ReferenceState, Remote, ReplicaSet};

use crate::{BuildError, Result};

/// Returns the member `id` if it is healthy now: not suspect, draining or down.
pub fn get_member<R: Remote>(members: &ReplicaSet<R>, id: NodeId) -> Result<R> {
    find_handle(members, id)?.current().ok_or_else(|| BuildError::Unavailable(format!("node {id} is not healthy")))
}

/// Waits until the member `id` is healthy.
pub async fn wait_for_member<R: Remote>(members: &ReplicaSet<R>, id: NodeId) -> Result<R> {
    Ok(find_handle(members, id)?.ready().await.map_err(NestedCallError::from)?)
}

/// The error is transient, because another node can learn of a new member first.
fn find_handle<R: Remote>(members: &ReplicaSet<R>, id: NodeId) -> Result<Reconnecting<R>> {
    members.get_handle(id).ok_or_else(|| BuildError::Unavailable(format!("node {id} is not in the list of URIs")))
}

/// Returns whether the host of a reference in `state` is silent or has stopped, but may return.
pub fn is_unreachable(state: &ReferenceState) -> bool {
    matches!(state, ReferenceState::Suspect | ReferenceState::Restoring)
}

/// Awaits `call`, unless the host of `reference` becomes unreachable first. Another node can then take over at once.
pub async fn abandon_if_suspect<T, E: Into<BuildError>>(
    reference: &impl Remote,
    call: impl Future<Output = Result<Result<T>, E>>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = call => result.map_err(Into::into)?,
        _ = reference.wait_for_state(is_unreachable) => {
            Err(BuildError::Unavailable("a node stopped answering".into()))
        }
    }
}
