//! Measures what a planned restart would interrupt.

use super::Partition;
use crate::Features;
use crate::io::SessionKey;
use crate::rpc::session::{Session, StreamOwner};

/// What a planned restart would interrupt if the node stopped now. Suspect peers count only with their calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Add, derive_more::Sum)]
#[non_exhaustive]
pub struct RestartProgress {
    /// Sessions whose peer may still transmit calls.
    pub unanswered_session_count: usize,
    /// Sessions whose peer has not acknowledged a reply or a restore token.
    pub unacknowledged_session_count: usize,
    /// Calls of peers that are queued or running, large results in transfer, and sessions with unresolved placeholders.
    pub call_count: usize,
    /// Gifts and restorations whose queue has not opened, and which so have no restore token.
    pub unopened_reference_count: usize,
    /// Givers with a certificate that is neither redeemed nor expired, if no successor will get the record.
    pub giver_count: usize,
    /// First messages that were admitted and have no session yet.
    pub handshake_count: usize,
    /// Byte streams and large messages in transfer.
    pub stream_count: usize,
}

impl RestartProgress {
    /// Whether at most byte streams remain.
    pub fn is_suspended(&self) -> bool {
        Self { stream_count: 0, ..*self } == Self::default()
    }
}

impl Partition {
    pub fn iterate_remote_sessions(&self) -> impl Iterator<Item = &Session> {
        self.sessions.iter().filter(|&(key, _)| key != SessionKey::LOOPBACK).map(|(_, session)| session)
    }

    /// Leaves `unopened_reference_count` zero, since that visits every export.
    pub fn measure_restart(&self, session: &Session) -> RestartProgress {
        let Session { link, peer, exports, streams, .. } = session;
        let is_awaited = !peer.is_ended() && link.get().is_some() && !link.is_suspect();
        let must_answer = is_awaited && link.get_agreed_features().contains(Features::PLANNED_RESTARTS);
        let lacks_record = self.tables.restart.get_suspension().is_some_and(|suspension| !suspension.has_record);
        let result_count =
            streams.iter().filter(|(_, owner)| is_awaited && matches!(owner, StreamOwner::Reply)).count();
        RestartProgress {
            unanswered_session_count: (must_answer && peer.find_answer(&self.tables).is_none()).into(),
            unacknowledged_session_count: (is_awaited && peer.lacks_delivery(link)).into(),
            call_count: exports.usage().call_count().max(exports.is_busy().into()) + result_count,
            giver_count: (lacks_record && exports.has_reported_certificates()).into(),
            stream_count: streams.len(),
            ..RestartProgress::default()
        }
    }

    pub fn count_unopened_references(&self) -> usize {
        let sessions = self.iterate_remote_sessions().filter(|session| !session.link.is_suspect());
        sessions.map(|session| session.exports.count_unopened()).sum()
    }
}
