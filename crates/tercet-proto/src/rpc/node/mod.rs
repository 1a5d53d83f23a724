//! What the partitions of a node share. Calls and replies touch none of it.

mod givers;
mod inheritance;
mod issuers;
mod objects;
mod publications;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub(super) use self::inheritance::InheritedGift;
pub(super) use self::issuers::Issuer;
pub(super) use self::objects::{Object, Objects};
pub(super) use self::publications::{Publications, Target, compute_lookup_proof, compute_publication_id};
use super::frame::CredentialIdentifier;
use super::lifecycle::Restart;
use crate::handshake::{Authorization, LocalNode};
use crate::memory::Quota;
use crate::rpc::persistence::CredentialClaims;
use crate::wire::Wire;
use crate::{ClassTable, NodeId, ReferenceError, StoredState, Time, Uri};

/// The handshakes of all returning holders share one class of the admission queue.
const RESTORATION_CLASS: u64 = u64::MAX;

pub(super) struct NodeState {
    pub id: NodeId,
    pub name: OnceLock<String>,
    pub classes: ClassTable,
    pub objects: Objects,
    pub issuers: issuers::Issuers,
    pub givers: givers::Givers,
    pub inheritance: inheritance::Inheritance,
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
    pub fn new(local: Arc<LocalNode>, classes: ClassTable) -> Self {
        let (name, objects, publications, stored_state, has_imports, session_count) = Default::default();
        let quota = Quota::new(&local.config);
        Self {
            id: local.key.id(),
            name,
            classes,
            objects,
            issuers: issuers::Issuers::new(local.key.id(), local.incarnation),
            givers: Default::default(),
            inheritance: Default::default(),
            publications,
            stored_state,
            quota,
            local,
            has_imports,
            session_count,
        }
    }

    pub fn get_incarnation(&self) -> crate::identity::Incarnation {
        self.local.incarnation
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
    pub fn authorize(
        &self,
        now: Time,
        restart: &Restart,
        initiator: NodeId,
        identifier: &[u8],
    ) -> Option<Authorization> {
        let identifier = CredentialIdentifier::decode_exact(identifier).ok()?;
        let restart_delay =
            restart.compute_retry_delay(now, matches!(identifier, CredentialIdentifier::Publication(_)));
        let create_authorization = |key, class, giver| Authorization {
            key,
            class,
            expected_delay: Duration::ZERO,
            giver,
            is_expired: false,
            restart_delay,
        };
        Some(match identifier {
            CredentialIdentifier::Publication(id) => {
                let key = self.publications.compute_proof(id, initiator)?;
                create_authorization(key, u128::from_be_bytes(id) as u64, None)
            }
            CredentialIdentifier::Certificate(claims) => {
                let (giver, key) = match self.issuers.find_issuer(initiator, &claims) {
                    Err(ReferenceError::HostRestarted) => self.inheritance.find_issuer(&claims)?,
                    result => result.map(|(issuer, key)| (issuer.node_id, key)).ok()?,
                };
                let is_expired = claims.expiry() <= now;
                let giver = (!is_expired).then(|| self.givers.find_introducer(initiator, giver, initiator));
                Authorization {
                    key,
                    class: claims.issuer.0,
                    expected_delay: claims.expected_delay,
                    giver,
                    is_expired,
                    restart_delay,
                }
            }
            CredentialIdentifier::Restoration(identifier) => {
                let claims = CredentialClaims::decode_exact(&identifier).ok()?;
                let state = self.stored_state.get()?;
                let giver = claims.giver.filter(|_| !state.has_evicted(initiator, claims.period));
                create_authorization(state.authorize(now, initiator, claims)?, RESTORATION_CLASS, giver)
            }
        })
    }

    /// Whether a later handshake can need the giver that has introduced a peer: this node's own, or its successor's.
    pub fn needs_givers(&self) -> bool {
        self.stored_state.get().is_some() || self.has_peer_filter()
    }

    pub fn has_peer_filter(&self) -> bool {
        self.local.lock_filter().is_some()
    }
}
