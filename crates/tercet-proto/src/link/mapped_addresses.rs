//! The addresses from which peers behind NAT have reached a node.
//!
//! A session that such a peer has started cannot redeem a certificate if it belongs to another partition, or is not confirmed
//! yet. All partitions send from the same port, however, so a first message to its address passes the peer's NAT. Without UDP,
//! the peer is asked to dial.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::{Mutex, MutexGuard, PoisonError};

use slotmap::KeyData;

use crate::address::MAX_ADDRESSES;
use crate::io::SessionKey;
use crate::{Address, NodeId, Time};

/// How the peer of one session reaches this node.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub datagram_address: Option<SocketAddr>,
    pub has_connection: bool,
    /// The peer has started the session, and so knows where to dial this node.
    pub is_peer_initiator: bool,
    /// The peer cannot be dialled, so a closed port may be that of a lost mapping, which its next packet or dial replaces.
    pub depends_on_peer_dial: bool,
    pub changed_at: Time,
}

/// The prefix of the peer's node ID, the partition and the session.
type RouteKey = (u64, u8, SessionKey);

#[derive(Default)]
pub(super) struct MappedAddresses(Mutex<BTreeMap<RouteKey, Route>>);

impl MappedAddresses {
    /// Returns `advertised`, followed by the addresses at which sessions reach `peer`.
    pub fn extend_addresses<'a>(&self, peer: NodeId, advertised: &'a [Address]) -> Cow<'a, [Address]> {
        let mut addresses = Cow::from(advertised);
        let entries = self.lock_addresses();
        for address in
            entries.range(create_range(peer)).filter_map(|(_, route)| route.datagram_address.map(Address::from))
        {
            if addresses.len() < MAX_ADDRESSES && !addresses.contains(&address) {
                addresses.to_mut().push(address);
            }
        }
        addresses
    }

    /// Returns a session that can ask `peer` to dial, and whether it has or expects a connection. It prefers the latest
    /// connection, since earlier ones may belong to a process that has ended.
    pub fn find_session(&self, peer: NodeId) -> Option<(bool, u8, SessionKey)> {
        let entries = self.lock_addresses();
        let (&(_, partition, key), route) = entries.range(create_range(peer)).max_by_key(|(_, route)| {
            (route.has_connection, route.has_connection || route.is_peer_initiator, route.changed_at)
        })?;
        Some((route.has_connection || route.depends_on_peer_dial, partition, key))
    }

    pub(super) fn insert_route(&self, peer: NodeId, partition: u8, session: SessionKey, route: Route) {
        self.lock_addresses().insert((peer.prefix(), partition, session), route);
    }

    pub(super) fn remove_route(&self, peer: NodeId, partition: u8, session: SessionKey) {
        self.lock_addresses().remove(&(peer.prefix(), partition, session));
    }

    fn lock_addresses(&self) -> MutexGuard<'_, BTreeMap<RouteKey, Route>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn create_range(peer: NodeId) -> RangeInclusive<RouteKey> {
    (peer.prefix(), 0, KeyData::from_ffi(0).into())..=(peer.prefix(), u8::MAX, KeyData::from_ffi(u64::MAX).into())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::NodeKey;

    #[test]
    fn request_a_dial_in_the_session_with_the_latest_connection() {
        let (peer, key) = (NodeKey::from_bytes([1; 32]).id(), SessionKey::default());
        let addresses = MappedAddresses::default();
        for (partition, seconds, has_connection) in [(0, 1, true), (1, 3, true), (2, 2, true), (3, 4, false)] {
            let route = Route {
                datagram_address: None,
                has_connection,
                is_peer_initiator: true,
                depends_on_peer_dial: true,
                changed_at: Time::ZERO + Duration::from_secs(seconds),
            };
            addresses.insert_route(peer, partition, key, route);
        }
        assert_eq!(addresses.find_session(peer), Some((true, 1, key)));
    }
}
