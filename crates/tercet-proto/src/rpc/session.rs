//! The life of a session in the RPC layer: admission, accounting, idleness and the end.

use super::holder::reference::Evidence;
use super::peer::Peer;
use super::quota::{AccountId, Resource};
use super::{Endpoint, TimerKey};
use crate::config::KIB;
use crate::transport::SessionInfo;
use crate::{Limit, LimitError, NodeId, ReferenceError, SessionError, SessionId, StreamError, Time};

/// A session that buffers less is never closed to free memory.
const MIN_CLOSABLE_BYTES: usize = 256 * KIB;
/// An estimate of the table entries and the task behind an outgoing stream.
const STREAM_OVERHEAD_BYTES: usize = KIB;

impl Endpoint {
    pub(super) fn handle_established(&mut self, session: SessionId, node_id: NodeId, info: Box<SessionInfo>) {
        tracing::debug!(peer = ?node_id, "session established");
        let mut result = Ok(());
        if self.peers.get(session).is_none() {
            result = self.admit_session(node_id, &info);
            self.peers.insert(session, Peer::new(node_id, None));
        }
        self.peers[session].info = Some(info);
        for queue in self.peers[session].hosted.queues.values().copied().collect::<Vec<_>>() {
            self.send_confirmation(queue);
        }
        self.schedule_peer(session);
        if let Err(reason) = result {
            self.close_session(session, reason);
        }
    }

    fn admit_session(&mut self, node_id: NodeId, info: &SessionInfo) -> Result<(), SessionError> {
        if self.phase == super::Phase::Closed {
            return Err(SessionError::Shutdown);
        }
        let accepted = || self.peers.find_live_sessions(node_id).filter(|(_, peer)| peer.dial.is_none());
        if let Err(error) = Limit::SessionsPerPeer.check(accepted().count() + 1, self.config.max_sessions_per_peer) {
            // A node that restarts often must not be locked out by its earlier incarnations.
            let is_obsolete = |peer: &Peer| {
                peer.is_idle() || peer.info.as_ref().is_some_and(|old| old.incarnation != info.incarnation)
            };
            let candidates = accepted().filter(|&(session, peer)| session != SessionId::LOOPBACK && is_obsolete(peer));
            let oldest = candidates.map(|(session, _)| session).min_by_key(|&id| self.transport.get_last_arrival(id));
            self.close_session(oldest.ok_or(SessionError::Limit(error))?, SessionError::Limit(error));
        }
        let maximum = self.config.max_sessions;
        if self.peers.count_live() >= maximum - maximum / 8
            && let Some(&(_, session)) = self.idle_sessions.first()
        {
            self.close_session(session, SessionError::Idle);
        }
        Limit::Sessions.check(self.peers.count_live() + 1, maximum).map_err(SessionError::Limit)
    }

    /// Charges a session, and from now on its buffers, to `account` unless it already has one.
    pub(super) fn assign_account(&mut self, session: SessionId, account: AccountId) -> Result<(), LimitError> {
        let peer = &mut self.peers[session];
        if peer.account.is_none() {
            self.quotas.check(Some(account), Resource::Sessions, 1)?;
            peer.account = Some(self.quotas.clone_account(account));
            self.quotas.update(peer.account, Resource::Sessions, 0, 1);
            self.quotas.update(None, Resource::Bytes, peer.charged_bytes, 0);
            self.quotas.update(peer.account, Resource::Bytes, 0, peer.charged_bytes);
        }
        Ok(())
    }

    /// Charges memory that the session is about to use. `advance_peer` later recomputes the charge.
    pub(super) fn reserve_bytes(&mut self, session: SessionId, byte_count: usize) -> Result<(), LimitError> {
        let peer = &mut self.peers[session];
        self.quotas.check(peer.account, Resource::Bytes, byte_count)?;
        self.quotas.update(peer.account, Resource::Bytes, 0, byte_count);
        peer.charged_bytes += byte_count;
        self.schedule_peer(session);
        Ok(())
    }

    /// Ends a session and tells the peer why.
    pub(super) fn close_session(&mut self, session: SessionId, reason: SessionError) {
        if session != SessionId::LOOPBACK {
            self.transport.close_session(session, reason.clone());
            self.end_session(session, &ReferenceError::Session(reason), self.now());
        }
    }

    /// Breaks what this node holds through the session. Calls that it has received still run.
    pub(super) fn end_session(&mut self, session: SessionId, error: &ReferenceError, last_arrival: Time) {
        let Some(peer) = self.peers.get_live(session) else { return };
        tracing::debug!(peer = ?peer.node_id, %error, "session ended");
        peer.partial_frame = Vec::new();
        peer.hosted.is_kept_open = false;
        let evidence = match error {
            _ if peer.info.is_some() => Evidence::None,
            ReferenceError::Session(SessionError::NoUsableAddress) => Evidence::StartedCount(0),
            _ => Evidence::OnlyFirstMessage,
        };
        let references: Vec<_> =
            peer.held.references.values().chain(peer.held.placeholders.values()).copied().collect();
        let streams: Vec<_> = peer.streams.outgoing.values().chain(peer.streams.incoming.values()).copied().collect();
        let queues: Vec<_> = peer.hosted.queues.values().copied().collect();
        self.peers.mark_ended(session);
        self.schedule_peer(session);

        for reference in references {
            if !self.repeat_lookup(reference, error) {
                self.break_reference(reference, error.clone(), evidence);
            }
        }
        // A live giver is never silent for half of the lease, so it issued no certificate later.
        let last_issue = self.now().min(last_arrival + self.config.lease_duration / 2);
        let is_evicted = *error == ReferenceError::Session(SessionError::Evicted);
        if is_evicted && let Some(info) = &mut self.peers[session].info {
            // This also voids the certificates of queues that were released earlier or still run calls.
            info.verifying_key = self.transport.context.generate_secret();
        }
        let last_expiry = if is_evicted { Time::ZERO } else { last_issue + self.config.certificate_ttl };
        for queue in queues {
            self.abandon_queue(queue, last_expiry);
        }
        for stream in streams {
            self.fail_stream(stream, StreamError::Broken(error.clone()));
        }
        self.fail_revokers(session, error);
    }

    #[inline]
    pub(super) fn schedule_peer(&mut self, session: SessionId) {
        if self.scheduled_peers.back() != Some(&session)
            && self.peers.get_mut(session).is_some_and(|peer| !std::mem::replace(&mut peer.is_scheduled, true))
        {
            self.scheduled_peers.push_back(session);
        }
    }

    /// Does the bookkeeping of a session once for a whole batch of changes.
    pub(super) fn advance_peer(&mut self, session: SessionId) {
        let Some(peer) = self.peers.get_mut(session) else { return };
        peer.is_scheduled = false;
        self.transport.set_awaiting(session, peer.is_awaited());
        self.transport.set_may_give(session, !peer.held.references.is_empty());
        let references = std::mem::take(&mut peer.held.blocked);
        // Only the first waiters are tried. One that proceeds schedules the session again.
        let (credit_waiter, throttled_queue) =
            (peer.held.credit_waiters.values().next().copied(), peer.hosted.throttled.first());
        references.into_iter().for_each(|reference| self.unblock_reference(reference));
        credit_waiter.inspect(|&reference| self.schedule_reference(reference));
        throttled_queue.inspect(|&queue| self.schedule_queue(queue));
        self.update_charge(session);
        self.resume_streams(session);
        self.update_idleness(session);

        let peer = &mut self.peers[session];
        if peer.is_ended && peer.hosted.queues.is_empty() && peer.is_idle() {
            self.timers.disarm(&mut peer.timer, TimerKey::Peer(session));
            self.quotas.update(peer.account, Resource::Bytes, peer.charged_bytes, 0);
            self.quotas.update(peer.account, Resource::Sessions, usize::from(peer.account.is_some()), 0);
            self.quotas.close_account(peer.account);
            self.peers.remove(session);
        }
    }

    pub(super) fn handle_peer_timeout(&mut self, session: SessionId) {
        let now = self.now();
        let Some(peer) = self.peers.get_mut(session) else { return };
        self.timers.disarm(&mut peer.timer, TimerKey::Peer(session));
        peer.hosted.ledger.purge(now);
        self.arm_ledger_timer(session);
        self.schedule_peer(session);
    }

    pub(super) fn arm_ledger_timer(&mut self, session: SessionId) {
        let (deadline, peer) = (self.now() + self.config.certificate_ttl, &mut self.peers[session]);
        if peer.hosted.ledger.len() > 0 {
            self.timers.arm(&mut peer.timer, TimerKey::Peer(session), deadline);
        }
    }

    /// Replies and control frames cannot be refused, so a session that accumulates them beyond the
    /// node-wide limit is closed.
    pub(super) fn update_charge(&mut self, session: SessionId) {
        let (usage, peer) = (self.transport.get_buffer_usage(session), &mut self.peers[session]);
        let unreserved = usage.message_bytes + peer.partial_frame.len() + peer.hosted.ledger.byte_count();
        let outgoing_bytes = usage.stream_bytes + peer.streams.outgoing.len() * STREAM_OVERHEAD_BYTES;
        let reserved = outgoing_bytes + peer.hosted.call_bytes + peer.streams.window_bytes;
        let previous = std::mem::replace(&mut peer.charged_bytes, reserved + unreserved);
        self.quotas.update(peer.account, Resource::Bytes, previous, peer.charged_bytes);
        if peer.charged_bytes > previous
            && unreserved >= MIN_CLOSABLE_BYTES
            && let Err(error) = self.quotas.check(None, Resource::Bytes, 0)
        {
            self.close_session(session, SessionError::Limit(error));
        }
    }

    /// Only the initiator closes promptly, since a responder's close could cross a redemption.
    fn update_idleness(&mut self, session: SessionId) {
        let (now, peer) = (self.now(), &mut self.peers[session]);
        let Some(info) = peer.info.as_ref().filter(|_| session != SessionId::LOOPBACK) else { return };
        if peer.is_idle() && !peer.is_ended && self.transport.get_buffer_usage(session).message_bytes == 0 {
            let lease = info.lease_duration;
            let linger = if peer.dial.is_some() { self.config.session_linger.min(lease / 2) } else { 2 * lease };
            let since = *peer.idle_since.get_or_insert(now);
            if now < since + linger {
                self.idle_sessions.insert((since, session));
                return self.timers.arm(&mut peer.timer, TimerKey::Peer(session), since + linger);
            }
            self.close_session(session, SessionError::Idle);
        }
        if let Some(since) = self.peers[session].idle_since.take() {
            self.idle_sessions.remove(&(since, session));
        }
    }
}
