//! What lets a holder reach a later incarnation of its host.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::address::MAX_ADDRESSES;
use crate::crypto::Secret;
use crate::identity::Incarnation;
use crate::{Address, NodeId, PeerDescription, ReferenceError, Time};

/// Admits a handshake with any later incarnation of a host.
#[derive(Clone)]
pub(in crate::rpc) struct HostCredential {
    pub generation: HostGeneration,
    pub incarnation: Incarnation,
    /// Those with which the first session with any process of the host has started.
    pub addresses: Vec<Address>,
    pub identifier: Vec<u8>,
    pub key: Secret,
    /// The node that has introduced the host, for this node's peer filter.
    pub giver: Option<NodeId>,
    /// The lower `restore_token_lifetime` of the host and this node.
    pub lifetime: Duration,
    /// By the host's lifetime, which alone decides when it is renewed.
    pub expiry: Time,
}

impl HostCredential {
    /// Returns where the host's successor may listen: at the `mapping` that a session has used last, at the credential's
    /// addresses, and at those that the host has `advertised`. The limit drops IP addresses before names.
    pub fn list_addresses(&self, mapping: Option<SocketAddr>, advertised: &[Address]) -> Vec<Address> {
        let mut addresses = Vec::from_iter(mapping.map(Address::from));
        for address in self.addresses.iter().chain(advertised) {
            if !addresses.contains(address) {
                addresses.push(address.clone());
            }
        }
        while addresses.len() > MAX_ADDRESSES {
            let last_ip = addresses.iter().rposition(|address| matches!(address, Address::Ip(_)));
            addresses.remove(last_ip.filter(|&index| index > 0).unwrap_or(addresses.len() - 1));
        }
        addresses
    }

    pub(super) fn create_timeout_error(&self, timeout: Duration) -> ReferenceError {
        let peer = PeerDescription::new(self.generation.host, self.addresses.clone()).into();
        ReferenceError::RestoreTimeout { timeout, peer }
    }
}

/// One process of a host, by its position among those of its state directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rpc) struct HostGeneration {
    pub host: NodeId,
    pub fingerprint: [u8; 8],
    pub number: u64,
}

impl HostGeneration {
    /// Whether this process has started after `other` had ended, with the same state.
    pub fn succeeds(self, other: Self) -> bool {
        (self.host, self.fingerprint) == (other.host, other.fingerprint) && self.number > other.number
    }
}

pub(in crate::rpc) struct RestoreToken {
    /// It expires with the token.
    pub credential: Arc<HostCredential>,
    pub bytes: Box<[u8]>,
    /// When this node gives up. Its own `restore_token_lifetime` counts from the start of the first outage.
    pub deadline: Time,
    /// When a host first had no room for it, or failed to load its object.
    pub first_failure: Option<Time>,
    /// A call or a gift has waited for it.
    pub is_urgent: bool,
    /// It waits for its turn in the session with the host's successor.
    pub is_queued: bool,
}

impl RestoreToken {
    pub fn new(credential: Arc<HostCredential>, bytes: &[u8]) -> Self {
        let deadline = credential.expiry;
        Self { credential, bytes: bytes.into(), deadline, first_failure: None, is_urgent: false, is_queued: false }
    }
}
