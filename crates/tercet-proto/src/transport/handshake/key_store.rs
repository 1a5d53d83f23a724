//! Public-key results that are kept or computed ahead, so that a handshake needs fewer of them.

use std::collections::HashMap;
use std::sync::Arc;

use crate::crypto::{KeyPair, Secret, noise};
use crate::transport::packet::PROTOCOL_VERSION;
use crate::transport::{Context, Transport};
use crate::{NodeId, NodeKey};

const MAX_PRE_SHARED_KEYS: usize = 14_000;
/// A node with more peers can expect larger bursts of handshakes. A key takes about 250 bytes.
const SPARE_KEYS_PER_ACCEPTED_SESSION: usize = 64;
const MAX_SPARE_KEYS: usize = 4096;

#[derive(Default)]
pub(in crate::transport) struct KeyStore {
    /// Saves one of the two X25519 agreements for a peer that was seen before.
    pre_shared_keys: HashMap<NodeId, Secret>,
    /// Unused ephemeral keys.
    spare_keys: Vec<Arc<KeyPair>>,
    target_spare_count: usize,
}

impl KeyStore {
    pub(super) fn insert_pre_shared_key(&mut self, peer: NodeId, key: Secret) {
        if self.pre_shared_keys.len() == MAX_PRE_SHARED_KEYS {
            self.pre_shared_keys.clear();
        }
        self.pre_shared_keys.insert(peer, key);
    }

    pub(super) fn record_accepted_session(&mut self) {
        self.target_spare_count = MAX_SPARE_KEYS.min(self.target_spare_count + SPARE_KEYS_PER_ACCEPTED_SESSION);
    }
}

/// The keys with which a job starts its side of one handshake.
pub(super) struct KeyMaterial {
    pub key: NodeKey,
    peer: NodeId,
    cached_pre_shared_key: Option<Secret>,
    ephemeral_key: EphemeralKey,
}

enum EphemeralKey {
    Computed(Arc<KeyPair>),
    Seed(Secret),
}

impl KeyMaterial {
    pub fn new(context: &mut Context, peer: NodeId) -> Self {
        let spare_key = context.key_store.spare_keys.pop().map(EphemeralKey::Computed);
        Self {
            key: context.key.clone(),
            peer,
            cached_pre_shared_key: context.key_store.pre_shared_keys.get(&peer).copied(),
            ephemeral_key: spare_key.unwrap_or_else(|| EphemeralKey::Seed(context.generate_secret())),
        }
    }

    /// Also returns the pre-shared key. Fails if `peer` is not a valid key.
    pub fn start_noise(&self, is_initiator: bool, credential: &[u8]) -> Option<(snow::HandshakeState, Secret)> {
        let pre_shared_key = self.cached_pre_shared_key.or_else(|| self.key.derive_pre_shared_key(self.peer))?;
        let ephemeral_key = match &self.ephemeral_key {
            EphemeralKey::Computed(key) => key.clone(),
            EphemeralKey::Seed(secret) => Arc::new(KeyPair::new(secret)),
        };
        let (initiator, responder) = if is_initiator { (self.key.id(), self.peer) } else { (self.peer, self.key.id()) };
        let prologue =
            [b"tercet", &[PROTOCOL_VERSION][..], initiator.as_bytes(), responder.as_bytes(), credential].concat();
        let builder = noise::create_builder(&prologue, &pre_shared_key, ephemeral_key).ok()?;
        let noise = if is_initiator { builder.build_initiator() } else { builder.build_responder() };
        Some((noise.ok()?, pre_shared_key))
    }
}

impl Transport {
    pub fn needs_spare_keys(&self) -> bool {
        self.context.key_store.spare_keys.len() < self.context.key_store.target_spare_count
    }

    pub fn compute_spare_key(&mut self) {
        let key = KeyPair::new(&self.context.generate_secret());
        self.context.key_store.spare_keys.push(Arc::new(key));
    }
}
