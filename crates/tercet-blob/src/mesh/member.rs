//! A recipient's side of its membership, and the source that it hosts.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tercet::{Call, Grant, Metadata, Node, NodeId, ReferenceState, Remote};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::uploader::{PeerMessage, Role, SourceObject, Uploader};
use crate::error::flatten_result;
use crate::protocol::{BlobRef, Introduction, MAX_PEERS, MembershipRef, Peers, SourceRef, add_metadata};
use crate::{BlobError, Location};

/// One fetch's part in the mesh. Dropping it ends the serving at once.
pub(crate) struct Member {
    pub(super) registration: Registration,
    pub(super) messages: mpsc::Receiver<PeerMessage>,
    pub(super) uploader: CloseOnDrop,
}

#[derive(derive_more::Deref)]
pub(super) struct CloseOnDrop(Arc<Uploader>);

pub(super) struct Registration {
    location: Location,
    /// `None` if the node uploads nothing.
    source: Option<SourceRef>,
    is_listening: bool,
    /// For the calls to peers.
    pub metadata: Metadata,
    /// The member ID and the entry at the host.
    membership: Mutex<Option<(u64, MembershipRef)>>,
    /// They end with the member, so that an unreachable peer does not delay the node's shutdown.
    notifications: Mutex<JoinSet<()>>,
}

impl Member {
    pub fn new(
        node: &Node,
        host_id: Option<NodeId>,
        location: Location,
        metadata: Metadata,
        uploader: Arc<Uploader>,
        is_serving: bool,
    ) -> Self {
        let (sender, messages) = mpsc::channel(MAX_PEERS);
        let object = SourceObject { uploader: uploader.clone(), role: Role::Member { host_id, messages: sender } };
        let source = is_serving.then(|| SourceRef::new(node, object));
        let is_listening = !node.addresses().is_empty();
        let (membership, notifications) = Default::default();
        let registration = Registration { location, source, is_listening, metadata, membership, notifications };
        Self { registration, messages, uploader: CloseOnDrop(uploader) }
    }

    /// Serves the complete copy until no node holds its source, or none has read for `idle_timeout`.
    pub async fn serve_copy(self, idle_timeout: Duration) {
        let Self {
            registration: Registration { source, membership, notifications: _notifications, .. },
            mut messages,
            uploader,
        } = self;
        drop(source);
        let hold_membership = async {
            if let Some((_, membership)) = membership.into_inner() {
                membership.wait_for_state(|state| *state == ReferenceState::Draining).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            () = hold_membership => {}
            () = async { while messages.recv().await.is_some() {} } => {}
            () = uploader.wait_until_idle(idle_timeout) => {}
        }
    }
}

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Registration {
    pub fn member_id(&self) -> Option<u64> {
        self.membership.lock().as_ref().map(|(id, _)| *id)
    }

    pub fn has_location(&self) -> bool {
        self.location != Location::default()
    }

    /// Awaits the outcome of `call` in the background, because a dropped call that is refused would break its reference.
    pub fn notify_peer(&self, call: Call<()>) {
        let mut notifications = self.notifications.lock();
        while notifications.try_join_next().is_some() {}
        notifications.spawn(call.cancel_on_drop().map(drop));
    }

    /// Makes the next request join again.
    pub fn leave(&self) {
        let _membership = self.membership.lock().take();
    }

    /// Joins `blob` or asks for further introductions, and gives each introduced peer this node's source.
    pub async fn request_peers(
        &self,
        blob: &BlobRef,
        renewed_ids: Vec<u64>,
        additional_count: usize,
    ) -> Result<Peers, BlobError> {
        let (requested_at, membership) = (Instant::now(), self.membership.lock().clone());
        let (member_id, mut peers) = match membership {
            Some((member_id, membership)) => {
                (member_id, flatten_result(membership.introduce(renewed_ids, additional_count).cancel_on_drop().await)?)
            }
            None => {
                let source = self.source.clone().filter(|_| self.is_listening);
                let joined = flatten_result(blob.join(self.location.clone(), source).cancel_on_drop().await)?;
                *self.membership.lock() =
                    Some((joined.member_id, add_metadata(joined.membership, blob.call_metadata())));
                (joined.member_id, joined.peers)
            }
        };
        peers.introductions.truncate(MAX_PEERS);
        for introduction in &mut peers.introductions {
            // The peer was a member at some time after the request, so its access ends within one lifetime of that.
            introduction.lifetime = introduction.lifetime.saturating_sub(requested_at.elapsed());
            self.greet_peer(member_id, introduction);
        }
        Ok(peers)
    }

    fn greet_peer(&self, member_id: u64, peer: &Introduction) {
        let Introduction { shared_depth, lifetime, .. } = *peer;
        let Some((source, object_id)) =
            self.source.as_ref().filter(|_| !peer.is_one_way).and_then(|source| Some((source, source.object_id()?)))
        else {
            return;
        };
        let source = source.restrict(Grant::new().lifetime(lifetime).no_onward_gifts());
        let greeting =
            Introduction { member_id, node_id: object_id.host(), shared_depth, lifetime, source, is_one_way: false };
        self.notify_peer(add_metadata(peer.source.clone(), &self.metadata).greet(greeting));
    }
}
