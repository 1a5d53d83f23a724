//! Revocation of gifts.

use std::sync::Arc;

use tercet_proto::RevokerId;
use tokio::sync::oneshot;

use crate::{Node, ReferenceError, SessionError};

/// Revokes the gifts that were made through the reference that [`revocable`](crate::Remote::revocable) returned.
///
/// Dropping it leaves them valid.
///
/// ```
#[doc = include_str!("../tests/doctest-prelude.txt")]
/// # let worker = Node::builder().start().await?;
/// let (revocable, revoker) = counter.revocable();
/// let gift: CounterRef = worker.redeem(revocable.issue_certificate(worker.id()).await?);
/// assert_eq!(gift.add(1).await?, 1);
///
/// revoker.revoke().await?;
/// assert!(matches!(gift.add(1).await, Err(CallError::NotExecuted(_))));
/// # Ok(()) });
/// ```
#[derive(Clone, derive_more::Debug)]
#[debug("Revoker {{ .. }}")]
pub struct Revoker(pub(crate) Arc<RevokerHandle>);

/// Releases `id` on drop.
pub(crate) struct RevokerHandle {
    node: Node,
    pub id: RevokerId,
}

impl Revoker {
    pub(crate) fn new(node: &Node) -> Self {
        let id = node.shared().lock().endpoint.create_revoker();
        Self(Arc::new(RevokerHandle { node: node.clone(), id }))
    }

    /// Sends the revocation now, and returns a future of the host's confirmation.
    ///
    /// After `Ok`, no call starts through the gifts or their descendants, and their streams fail. Running handlers are
    /// not aborted. The future ends within [`Config::handoff_timeout`](crate::Config::handoff_timeout). After an error,
    /// the gifts may still work until their lifetime ends; after a timeout, the revocation stays under way.
    pub fn revoke(&self) -> impl Future<Output = Result<(), ReferenceError>> + Send + use<> {
        let RevokerHandle { node, id } = &*self.0;
        let (sender, receiver) = oneshot::channel();
        node.shared().update(|state| {
            state.revocations.entry(*id).or_default().push(sender);
            state.endpoint.revoke(*id);
        });
        // The endpoint reports no confirmation for a released revoker.
        let handle = self.0.clone();
        async move {
            let _handle = handle;
            receiver.await.unwrap_or(Err(ReferenceError::Session(SessionError::LocalShutdown)))
        }
    }
}

impl Drop for RevokerHandle {
    fn drop(&mut self) {
        self.node.shared().update(|state| {
            state.endpoint.release_revoker(self.id);
            state.revocations.remove(&self.id)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AdministrationRef, Remote};

    #[tokio::test]
    async fn revocation_that_nobody_awaits_leaves_no_waiter() -> anyhow::Result<()> {
        let (host, giver) = (Node::bind("127.0.0.1:0").await?, Node::builder().start().await?);
        let object: AdministrationRef = giver.connect(&host.publish_administration("object")?).await?;
        let (revocable, revoker) = object.revocable();
        revocable.issue_certificate(host.id()).await?;
        drop((revoker.revoke(), revocable, revoker));
        object.health().await?;
        assert!(giver.shared().lock().revocations.is_empty());
        Ok(())
    }
}
