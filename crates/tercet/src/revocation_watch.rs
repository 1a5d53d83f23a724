//! Extends a revocation to access that a handler has given on other nodes. For the crate `tercet-blob`.

use std::sync::{Arc, Weak};

use tokio::sync::Notify;

use crate::Context;
use crate::shared::Shared;

/// The revokers of a call's reference.
#[derive(Clone)]
pub struct RevocationScope {
    scope: tercet_proto::RevocationScope,
    partition: Weak<Shared>,
}

/// No revocation of its scope is confirmed before it is dropped.
pub struct RevocationWatch {
    watch: Arc<tercet_proto::RevocationWatch>,
    revocation: Arc<Notify>,
    /// The host forgets a revoker that nothing depends on.
    scope: RevocationScope,
}

impl RevocationScope {
    /// Returns `None` if nobody can revoke the reference of the running call `context`.
    pub fn find(context: &Context) -> Option<Self> {
        let partition = context.node.shared();
        let scope = partition.update(|state| state.endpoint.request(context.request_id).find_revocation_scope())?;
        Some(Self { scope, partition: Arc::downgrade(partition) })
    }

    /// Returns `None` if a revocation has already begun.
    pub fn start_watch(&self) -> Option<RevocationWatch> {
        let revocation = Arc::new(Notify::new());
        let notify = revocation.clone();
        let watch = tercet_proto::RevocationWatch::new(move || notify.notify_one());
        Some(RevocationWatch { watch, revocation, scope: self.clone() }).filter(|own| self.scope.add_watch(&own.watch))
    }
}

impl RevocationWatch {
    /// Waits until a revocation has begun.
    pub async fn wait_for_revocation(&self) {
        self.revocation.notified().await
    }
}

impl Drop for RevocationWatch {
    fn drop(&mut self) {
        if let Some(partition) = self.scope.partition.upgrade() {
            partition.update(|state| state.endpoint.close_revocation_watch(&self.watch));
        }
    }
}
