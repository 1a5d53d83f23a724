//! The objects that URIs name.

use std::collections::BTreeMap;
use std::sync::Mutex;

use super::lock;
use crate::crypto::{self, Secret, Tag};
use crate::{ForeignGift, NodeId, ReferenceError, SessionError};

/// A node that has stopped keeps its secrets without their gifts, so that it tells a valid URI from an invalid one.
#[derive(Default)]
pub(in crate::rpc) struct Publications(Mutex<BTreeMap<Tag, (Secret, Option<ForeignGift>)>>);

impl Publications {
    /// Returns the gift that `gift` replaces, which the caller must release.
    pub fn insert(&self, secret: Secret, gift: ForeignGift) -> Option<ForeignGift> {
        lock(&self.0).insert(compute_publication_id(&secret), (secret, Some(gift)))?.1
    }

    /// Returns the gift, which the caller must release.
    pub fn remove(&self, secret: &Secret) -> Option<ForeignGift> {
        lock(&self.0).remove(&compute_publication_id(secret))?.1
    }

    /// Returns the gifts, which the caller must release.
    pub fn take_gifts(&self) -> Vec<ForeignGift> {
        lock(&self.0).values_mut().filter_map(|(_, gift)| gift.take()).collect()
    }

    /// Returns what `holder` must present to look the publication up.
    pub fn compute_proof(&self, id: Tag, holder: NodeId) -> Option<Secret> {
        lock(&self.0).get(&id).map(|(secret, _)| compute_lookup_proof(secret, holder))
    }

    /// Returns a copy that holds no handle. It is valid until the gift's partition handles its next message.
    pub fn find_gift(&self, id: Tag) -> Result<ForeignGift, ReferenceError> {
        let (_, gift) = lock(&self.0).get(&id).cloned().ok_or(ReferenceError::NotPublished)?;
        gift.ok_or(ReferenceError::Session(SessionError::Shutdown))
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
