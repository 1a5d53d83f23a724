//! The acknowledgements that a drain waits for.

use super::Endpoint;
use crate::io::SessionKey;

/// The replies, resolutions and revocations that a partition had sent at one moment, and that were unacknowledged.
pub struct Deliveries {
    partition: u8,
    /// The end of those frames in each session's message channel.
    offsets: Vec<(SessionKey, u64)>,
}

impl Endpoint {
    /// Returns the frames that are now unacknowledged. A drain waits only for these, since callers may never stop.
    pub fn list_deliveries(&self) -> Deliveries {
        let sessions = self.0.sessions.iter();
        let offsets =
            sessions.filter_map(|(key, session)| Some((key, session.peer.find_required_offset(&session.link)?)));
        Deliveries { partition: self.0.tables.outbox.partition, offsets: offsets.collect() }
    }

    /// Whether this partition has any of `deliveries` that a peer may still acknowledge.
    pub fn awaits_deliveries(&self, deliveries: &Deliveries) -> bool {
        let is_awaited = |&(key, offset): &(SessionKey, u64)| {
            self.0.sessions.get(key).is_some_and(|session| {
                session.peer.lacks_delivery(&session.link)
                    && session.link.get_unacknowledged_messages().start < offset
                    && !session.link.is_peer_port_closed(&self.0.transport)
            })
        };
        deliveries.partition == self.0.tables.outbox.partition && deliveries.offsets.iter().any(is_awaited)
    }

    /// Counts the sessions whose peer may lack a reply, the resolution of a gift or a revocation.
    pub fn count_unacknowledged_sessions(&self) -> usize {
        self.list_deliveries().offsets.len()
    }
}
