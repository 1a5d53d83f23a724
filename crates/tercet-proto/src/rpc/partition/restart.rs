//! Measures what a planned restart would interrupt.

use super::Partition;
use crate::io::SessionKey;
use crate::rpc::holder::ExecutionBound;
use crate::rpc::holder::operations::delivery;
use crate::rpc::ids::CallName;
use crate::rpc::lifecycle::AwaitedWork;
use crate::rpc::session::{Session, StreamOwner};
use crate::{CallId, Features, ReferenceError, SessionError};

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
    /// Detached calls of this node, and its calls before a gift, that have not reached their hosts.
    pub undelivered_call_count: usize,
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

    pub fn list_unfinished_calls(&self) -> Vec<AwaitedWork> {
        let sessions = self.sessions.iter().filter(|(_, session)| session.exports.is_busy());
        let incoming = sessions.flat_map(|(key, session)| {
            session.exports.iter().filter_map(move |(reference, export)| {
                let position = export.queue.iter_calls().last()?.position;
                Some(AwaitedWork::IncomingCalls(key, CallName { reference, position }))
            })
        });
        incoming.chain(self.tables.calls.list_undrained().map(AwaitedWork::OutgoingCall)).collect()
    }

    pub fn is_under_way(&self, work: &AwaitedWork) -> bool {
        match *work {
            AwaitedWork::IncomingCalls(key, CallName { reference, position }) => {
                let export = self.sessions.get(key).and_then(|session| session.exports.get(reference));
                export.and_then(|export| export.queue.iter_calls().next()).is_some_and(|call| call.position <= position)
            }
            AwaitedWork::OutgoingCall(id) => self.tables.calls.is_undrained(id),
            AwaitedWork::Stream(id) => self.tables.streams.find_session(id).is_some(),
        }
    }

    pub fn list_undelivered_calls(&self) -> impl Iterator<Item = CallId> {
        self.tables.calls.list_undelivered(|id| self.tables.references[id].calls.has_unsent_before_gift())
    }

    /// Tells the hosts of this node's references which certificates remain, so that they can drop their objects.
    pub fn release_remote_references(&mut self) {
        for id in Vec::from_iter(self.tables.references.keys()) {
            let route = self.tables.references.get(id).and_then(|reference| reference.route);
            // A release would discard the calls of a pipeline.
            if route.is_some_and(|route| route.session != SessionKey::LOOPBACK)
                && !delivery::has_sent_pipeline(&self.tables, id)
            {
                self.break_reference(id, ReferenceError::Session(SessionError::LocalShutdown), ExecutionBound::None);
            }
        }
        self.run_tasks();
    }

    /// Leaves the counts zero that belong to no session, or that visit every export.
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
