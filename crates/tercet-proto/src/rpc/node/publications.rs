//! The objects that URIs name.

use std::collections::BTreeMap;
use std::sync::Mutex;

use crate::crypto::{self, Secret, Tag};
use crate::rpc::fork::Fork;
use crate::rpc::lock::lock;
use crate::{ForeignGift, NodeId, ReferenceError, SessionError, Time};

/// A peer that releases its waiting lookups could otherwise add any number.
const MAX_WAITING_LOOKUPS: usize = 65_536;

#[derive(Default)]
pub(in crate::rpc) struct Publications(Mutex<BTreeMap<Tag, (Secret, Target)>>);

/// What a lookup finds. One that is removed must be passed to `Outbox::release_target`.
#[must_use]
pub(in crate::rpc) enum Target {
    Gift(ForeignGift),
    /// The predecessor had this name. First messages that waited for this node can arrive before it publishes the name again.
    Awaited {
        deadline: Time,
        lookups: Vec<(Tag, Fork)>,
    },
    /// A node that has stopped keeps its secrets, so that it tells a valid URI from an invalid one.
    Stopped,
}

impl Publications {
    /// Returns what `target` replaces.
    pub fn insert(&self, secret: Secret, target: Target) -> Option<Target> {
        lock(&self.0).insert(compute_publication_id(&secret), (secret, target)).map(|(_, target)| target)
    }

    pub fn remove(&self, secret: &Secret) -> Option<Target> {
        lock(&self.0).remove(&compute_publication_id(secret)).map(|(_, target)| target)
    }

    /// Removes the awaited names whose deadline has passed.
    pub fn remove_expired(&self, now: Time) -> Vec<Target> {
        let is_expired = |target: &Target| matches!(*target, Target::Awaited { deadline, .. } if deadline <= now);
        lock(&self.0).extract_if(.., |_, (_, target)| is_expired(target)).map(|(_, (_, target))| target).collect()
    }

    pub fn stop_all(&self) -> Vec<Target> {
        lock(&self.0).values_mut().map(|(_, target)| std::mem::replace(target, Target::Stopped)).collect()
    }

    pub fn list_secrets(&self) -> Vec<Secret> {
        lock(&self.0).values().map(|&(secret, _)| secret).collect()
    }

    /// Returns what `holder` must present to look the publication up.
    pub fn compute_proof(&self, id: Tag, holder: NodeId) -> Option<Secret> {
        lock(&self.0).get(&id).map(|(secret, _)| compute_lookup_proof(secret, holder))
    }

    /// Returns a copy that holds no handle. It is valid until the gift's partition handles its next message. `None` means that
    /// `lookup` waits for the name.
    pub fn find_gift(&self, id: Tag, lookup: Fork) -> Result<Option<ForeignGift>, ReferenceError> {
        match &mut lock(&self.0).get_mut(&id).ok_or(ReferenceError::NotPublished)?.1 {
            Target::Gift(gift) => return Ok(Some(gift.clone())),
            Target::Awaited { lookups, .. } if lookups.len() < MAX_WAITING_LOOKUPS => lookups.push((id, lookup)),
            Target::Awaited { .. } => return Err(ReferenceError::NotPublished),
            Target::Stopped => return Err(ReferenceError::Session(SessionError::Shutdown)),
        }
        Ok(None)
    }
}

/// Names a publication in clear without revealing its secret.
pub(in crate::rpc) fn compute_publication_id(secret: &Secret) -> Tag {
    crypto::compute_tag(secret, "publication id", &[])
}

/// Proves that `node_id` knows the secret. It is useless to any other node.
pub(in crate::rpc) fn compute_lookup_proof(secret: &Secret, node_id: NodeId) -> Secret {
    crypto::derive_secret(secret, "lookup", node_id.as_bytes())
}
