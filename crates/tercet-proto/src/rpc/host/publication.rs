//! Objects that URIs name.

use std::time::Duration;

use super::fork::Fork;
use crate::crypto::{self, Secret, Tag};
use crate::rpc::Endpoint;
use crate::rpc::dispatch::Violation;
use crate::rpc::holder::gift::FencedGift;
use crate::rpc::ids::ReferenceNumber;
use crate::transport::Authorization;
use crate::{Gift, NodeId, ReferenceError, SessionId, Uri};

pub(in crate::rpc) struct Publication {
    secret: Secret,
    pub gift: FencedGift,
}

/// Names a publication in clear without revealing its secret.
pub(in crate::rpc) fn compute_publication_id(secret: &Secret) -> Tag {
    crypto::compute_tag(secret, "publication id", &[])
}

/// Proves that `node_id` knows the secret. It is useless to any other node.
pub(in crate::rpc) fn compute_lookup_proof(secret: &Secret, node_id: NodeId) -> Secret {
    crypto::derive_secret(secret, "lookup", node_id.as_bytes())
}

impl Endpoint {
    /// Publishes a local object under `name`, replacing any other. Each lookup is a new gift.
    pub fn publish(&mut self, name: &str, gift: Gift) -> Result<Uri, ReferenceError> {
        self.run_tasks();
        let gift = self.fence_gift(gift);
        if let Err(error) = self.create_local_fork(&gift) {
            self.release_gift(gift);
            return Err(error);
        }
        self.unpublish(name);
        let uri = self.create_uri(name);
        self.publications.insert(compute_publication_id(&uri.secret), Publication { secret: uri.secret, gift });
        Ok(uri)
    }

    /// Refuses further lookups of `name`, and returns whether it was published. References stay valid.
    pub fn unpublish(&mut self, name: &str) -> bool {
        let publication = self.publications.remove(&compute_publication_id(&self.create_uri(name).secret));
        publication.map(|publication| self.release_gift(publication.gift)).is_some()
    }

    fn create_uri(&self, name: &str) -> Uri {
        let context = &self.transport.context;
        Uri::new(&context.key, name, context.addresses.clone())
    }

    pub(super) fn authorize_lookup(&self, node_id: NodeId, id: Tag) -> Option<Authorization> {
        let key = compute_lookup_proof(&self.publications.get(&id)?.secret, node_id);
        Some(Authorization { key, class: u128::from_be_bytes(id) as u64, backlog: Duration::ZERO })
    }

    pub(in crate::rpc) fn handle_lookup(
        &mut self,
        session: SessionId,
        number: ReferenceNumber,
        id: Tag,
        proof: &Secret,
    ) -> Result<(), Violation> {
        self.claim_holder_number(session, number)?;
        let fork = self.verify_lookup(session, id, proof);
        self.answer_request_for_reference(session, number, fork);
        Ok(())
    }

    fn verify_lookup(&mut self, session: SessionId, id: Tag, proof: &Secret) -> Result<Fork, ReferenceError> {
        let authorization = self.authorize_lookup(self.peers[session].node_id, id);
        authorization.filter(|expected| crypto::is_equal(&expected.key, proof)).ok_or(ReferenceError::NotPublished)?;
        self.create_local_fork(&self.publications[&id].gift.clone())
    }
}
