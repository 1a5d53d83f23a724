//! Public-key results that are kept or computed ahead, so that a handshake needs fewer of them.

use std::collections::HashMap;
use std::sync::Arc;

use crate::crypto::{KeyPair, Secret, noise};
use crate::transport::packet::PROTOCOL_VERSION;
use crate::transport::{Context, Transport};
use crate::{NodeId, NodeKey};

const MAX_PRE_SHARED_KEYS: usize = 14_000;

#[derive(Default)]
pub(in crate::transport) struct KeyStore {
    /// Saves one of the two X25519 agreements for a peer that was seen before.
    pre_shared_keys: HashMap<NodeId, Secret>,
    /// Unused ephemeral keys.
    spare_keys: Vec<Arc<KeyPair>>,
}

impl KeyStore {
    pub(super) fn insert_pre_shared_key(&mut self, peer: NodeId, key: Secret) {
        if self.pre_shared_keys.len() == MAX_PRE_SHARED_KEYS {
            self.pre_shared_keys.clear();
        }
        self.pre_shared_keys.insert(peer, key);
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
        let Context { key_store, config, addresses, .. } = &self.context;
        // A client of a single host is unlikely to need another key.
        let expects_handshakes = !addresses.is_empty() || key_store.pre_shared_keys.len() > 1;
        expects_handshakes && key_store.spare_keys.len() < config.spare_key_count
    }

    pub fn compute_spare_key(&mut self) {
        let key = KeyPair::new(&self.context.generate_secret());
        self.context.key_store.spare_keys.push(Arc::new(key));
    }
}
