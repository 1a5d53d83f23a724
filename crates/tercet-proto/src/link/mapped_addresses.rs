//! The addresses from which peers behind NAT have reached a node.
//!
//! A session that such a peer has started cannot redeem a certificate if it belongs to another partition, or is not confirmed
//! yet. All partitions send from the same port, however, so a first message to its address passes the peer's NAT. Without UDP,
//! the peer is asked to dial.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};

use slotmap::KeyData;

use crate::address::MAX_ADDRESSES;
use crate::io::SessionKey;
use crate::{Address, NodeId};

/// How the peer of one session reaches this node.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub datagram_address: Option<SocketAddr>,
    pub has_connection: bool,
}

/// By the prefix of the node ID, for all partitions. One of them accepts all sessions of a peer, so their keys differ.
#[derive(Default)]
pub(super) struct MappedAddresses(Mutex<BTreeMap<(u64, SessionKey), Route>>);

impl MappedAddresses {
    /// Returns `advertised`, followed by the addresses of the sessions that `peer` has started. If it has started any, also
    /// returns whether one of them has a connection.
    pub fn find_routes<'a>(&self, peer: NodeId, advertised: &'a [Address]) -> (Cow<'a, [Address]>, Option<bool>) {
        let (mut addresses, mut has_connection) = (Cow::from(advertised), None);
        let (entries, peer) = (self.lock_addresses(), peer.prefix());
        let entries = entries.range((peer, KeyData::from_ffi(0).into())..).take_while(|((id, _), _)| *id == peer);
        for (_, route) in entries {
            has_connection = has_connection.max(Some(route.has_connection));
            if let Some(address) = route.datagram_address.map(Address::from)
                && addresses.len() < MAX_ADDRESSES
                && !addresses.contains(&address)
            {
                addresses.to_mut().push(address);
            }
        }
        (addresses, has_connection)
    }

    pub(super) fn insert_route(&self, peer: NodeId, session: SessionKey, route: Route) {
        self.lock_addresses().insert((peer.prefix(), session), route);
    }

    pub(super) fn remove_route(&self, peer: NodeId, session: SessionKey) {
        self.lock_addresses().remove(&(peer.prefix(), session));
    }

    fn lock_addresses(&self) -> MutexGuard<'_, BTreeMap<(u64, SessionKey), Route>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
