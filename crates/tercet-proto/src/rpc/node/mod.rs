//! What the partitions of a node share. Calls and replies touch none of it.

mod issuers;
mod objects;
mod publications;
mod rights;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

pub(super) use self::issuers::Issuer;
pub(super) use self::objects::{Object, Objects};
pub(super) use self::publications::{Publications, compute_lookup_proof, compute_publication_id};
pub(super) use self::rights::{GroupMembers, RevocationGroup, Rights};
use super::frame::CredentialIdentifier;
use crate::handshake::{Authorization, LocalNode};
use crate::memory::Quota;
use crate::wire::Wire;
use crate::{NodeId, StoredState, Time, Uri};

/// The handshakes of all returning holders share one class of the admission queue.
const RESTORATION_CLASS: u64 = u64::MAX;

pub(super) struct NodeState {
    pub id: NodeId,
    pub name: OnceLock<String>,
    pub objects: Objects,
    issuers: issuers::Issuers,
    pub publications: Publications,
    /// Present if the node has a state directory.
    pub stored_state: OnceLock<Arc<StoredState>>,
    /// The root of the tree of gifts.
    pub quota: Quota,
    local: Arc<LocalNode>,
    has_imports: AtomicBool,
    /// The live sessions with other nodes.
    session_count: AtomicUsize,
}

impl NodeState {
    pub fn new(local: Arc<LocalNode>) -> Self {
        let (name, objects, issuers, publications, stored_state, has_imports, session_count) = Default::default();
        let quota = Quota::new(&local.config);
        Self {
            id: local.key.id(),
            name,
            objects,
            issuers,
            publications,
            stored_state,
            quota,
            local,
            has_imports,
            session_count,
        }
    }

    pub fn create_uri(&self, name: &str) -> Uri {
        Uri::new(&self.local.key, name, self.local.addresses.clone())
    }

    /// Whether this node has ever held a reference to another node's object.
    pub fn has_imports(&self) -> bool {
        self.has_imports.load(Relaxed)
    }

    pub fn record_import(&self) {
        // A store would invalidate the cache line on every other partition's core.
        if !self.has_imports() {
            self.has_imports.store(true, Relaxed);
        }
    }

    /// A check of this count can miss one new session of each other partition.
    pub fn count_sessions(&self) -> usize {
        self.session_count.load(Relaxed)
    }

    pub fn record_session_start(&self) {
        self.session_count.fetch_add(1, Relaxed);
    }

    pub fn record_session_end(&self) {
        self.session_count.fetch_sub(1, Relaxed);
    }

    /// Computes the key of a handshake's credential. Expiry and single use are judged at redemption.
    pub fn authorize(&self, now: Time, initiator: NodeId, identifier: &[u8]) -> Option<Authorization> {
        let (key, class, expected_delay) = match CredentialIdentifier::decode_exact(identifier).ok()? {
            CredentialIdentifier::Publication(id) => {
                (self.publications.compute_proof(id, initiator)?, u128::from_be_bytes(id) as u64, Default::default())
            }
            CredentialIdentifier::Certificate(claims) => {
                (self.find_issuer(initiator, &claims).ok()?.1, claims.issuer.0, claims.expected_delay)
            }
            CredentialIdentifier::Restoration(identifier) => {
                let period = Wire::decode_exact(&identifier).ok()?;
                (self.stored_state.get()?.authorize(now, initiator, period)?, RESTORATION_CLASS, Default::default())
            }
        };
        Some(Authorization { key, class, expected_delay })
    }
}

/// No critical section of this module can panic halfway through a change.
pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
