//! Passes references: the giver's descriptors and certificates, and what the recipient does with them.

use std::task::{Poll, ready};
use std::time::Duration;

use super::invitation::Invitation;
use super::reference::{Evidence, Route};
use crate::rpc::Endpoint;
use crate::rpc::certificate::Claims;
use crate::rpc::frame::{Descriptor, Frame};
use crate::rpc::host::fork::Fork;
use crate::rpc::host::rights::Rights;
use crate::rpc::ids::QueueId;
use crate::{Certificate, Gift, Limit, NodeId, ReferenceError, ReferenceId, RevokerId, SessionError, SessionId};

/// Only this many certificates of a message carry a wormhole, which bounds the frame's size.
const MAX_WORMHOLES: usize = 64;
/// What one gift adds to the estimate of the host's backlog: a handshake, if a hundred givers do the same.
const GIFT_BACKLOG: Duration = Duration::from_millis(20);
const MAX_GIFT_BACKLOG: Duration = Duration::from_secs(4);

/// A gift whose position in the order is fixed. It holds a handle to its reference and revokers.
#[derive(Clone)]
pub(in crate::rpc) struct FencedGift {
    pub gift: Gift,
    fence: u64,
    /// In a reply: the called reference, whose rights extend to objects of this host.
    pub called_queue: Option<QueueId>,
}

/// A gift that was sent as a placeholder.
pub(in crate::rpc) struct OwedGift {
    session: SessionId,
    placeholder: u64,
    gift: FencedGift,
}

impl Endpoint {
    /// Computes a certificate for `recipient`, once the reference is confirmed.
    pub fn issue_certificate(&mut self, gift: &Gift, recipient: NodeId) -> Poll<Result<Certificate, ReferenceError>> {
        // Earlier calls enter the message channel first, so that the wormhole can carry them.
        self.run_tasks();
        let route = ready!(self.poll_gift(gift))?;
        Poll::Ready(self.create_certificate(route, gift, self.references[gift.reference].call_count, recipient, true))
    }

    pub(in crate::rpc) fn fence_gift(&mut self, gift: Gift) -> FencedGift {
        gift.revokers.iter().for_each(|&revoker| self.retain_revoker(revoker));
        let reference = &mut self.references[gift.reference];
        reference.handle_count += 1;
        FencedGift { fence: reference.call_count, gift, called_queue: None }
    }

    pub(in crate::rpc) fn release_gift(&mut self, FencedGift { gift, called_queue, .. }: FencedGift) {
        if let Some(queue) = called_queue {
            self.queues[queue].pending_gift_count -= 1;
            self.schedule_queue(queue);
        }
        gift.revokers.into_iter().for_each(|revoker| self.release_revoker(revoker));
        self.release_reference(gift.reference);
    }

    /// Turns a gift into the descriptor at `index` of a message to `session`.
    pub(in crate::rpc) fn describe_gift(&mut self, session: SessionId, gift: FencedGift, index: usize) -> Descriptor {
        // The recipient has a round trip and a handshake ahead of it, so the giver's calls still arrive first.
        self.transport.prioritize_session(session);
        let Poll::Ready(route) = self.poll_gift(&gift.gift) else {
            let table = &mut self.peers[session].held;
            let placeholder = table.allocate_number().0;
            table.owed_gift_count += 1;
            self.references[gift.gift.reference].owed_gifts.push(OwedGift { session, placeholder, gift });
            return Descriptor::Placeholder(placeholder);
        };
        let descriptor = route.and_then(|route| {
            if route.session == SessionId::LOOPBACK {
                return self.create_local_fork(&gift).and_then(|fork| self.export_fork(session, fork));
            }
            let has_wormhole = index < MAX_WORMHOLES && route.session != session;
            let certificate =
                self.create_certificate(route, &gift.gift, gift.fence, self.peers[session].node_id, has_wormhole)?;
            Ok(Descriptor::Certificate(Box::new(certificate)))
        });
        self.release_gift(gift);
        descriptor.unwrap_or_else(Descriptor::Broken)
    }

    /// Describes the queue that a gift of a confirmed local reference creates.
    pub(in crate::rpc) fn create_local_fork(&mut self, fenced: &FencedGift) -> Result<Fork, ReferenceError> {
        let FencedGift { gift, fence, called_queue } = fenced;
        let Poll::Ready(Route { session: SessionId::LOOPBACK, number }) = self.poll_gift(gift)? else {
            return Err(ReferenceError::NotLocal);
        };
        let parent = *self.peers[SessionId::LOOPBACK].hosted.queues.get(&number).ok_or(ReferenceError::NotLocal)?;
        self.bind_revokers(&gift.revokers, SessionId::LOOPBACK, self.now());
        let mut rights = Rights::new(&gift.grant, self.now(), SessionId::LOOPBACK, &gift.revokers);
        if let Some(queue) = called_queue.map(|queue| &self.queues[queue]) {
            queue.check_unbroken()?;
            rights = rights.intersect(&queue.rights);
        }
        Ok(Fork { parent, fence: *fence, rights })
    }

    pub(super) fn resolve_owed_gifts(&mut self, id: ReferenceId) {
        if self.references[id].owed_gifts.is_empty() || self.poll_reference(id).is_pending() {
            return;
        }
        for OwedGift { session, placeholder, gift } in std::mem::take(&mut self.references[id].owed_gifts) {
            self.peers[session].held.owed_gift_count -= 1;
            self.schedule_peer(session);
            if self.peers[session].is_ended {
                self.release_gift(gift);
            } else {
                let descriptor = self.describe_gift(session, gift, 0);
                self.send_frame(session, &Frame::Resolve { placeholder, descriptor });
            }
        }
    }

    fn poll_gift(&self, gift: &Gift) -> Poll<Result<Route, ReferenceError>> {
        gift.grant.check_size()?;
        Limit::RevocationDepth.check(gift.revokers.len(), RevokerId::MAX_DEPTH)?;
        if gift.revokers.iter().any(|&revoker| self.is_revoked(revoker)) {
            return Poll::Ready(Err(ReferenceError::Revoked));
        }
        ready!(self.poll_reference(gift.reference))?;
        Poll::Ready(Ok(self.references[gift.reference].route.expect("a confirmed reference has a route")))
    }

    fn create_certificate(
        &mut self,
        Route { session, number }: Route,
        gift: &Gift,
        fence: u64,
        recipient: NodeId,
        has_wormhole: bool,
    ) -> Result<Certificate, ReferenceError> {
        let (now, host, reference) = (self.now(), &mut self.peers[session], &mut self.references[gift.reference]);
        let (info, object) = host.info.as_ref().zip(reference.object).ok_or(ReferenceError::InvalidCertificate)?;
        let claims = Claims {
            object,
            issuer: info.remote_session,
            reference: number,
            recipient,
            serial: host.held.next_serial,
            fence,
            issued_at: self.transport.estimate_peer_time(session),
            ttl: self.config.certificate_ttl.min(info.limits.certificate_ttl),
            grant: gift.grant.with_default_lifetime(self.config.gift_lifetime),
            revokers: gift.revokers.clone(),
            backlog: (host.held.gift_backlog_end - now).min(MAX_GIFT_BACKLOG),
        };
        host.held.next_serial += 1;
        host.held.gift_backlog_end = now + claims.backlog + GIFT_BACKLOG;
        reference.certificates.count += 1;
        reference.certificates.last_expiry = reference.certificates.last_expiry.max(claims.expiry());

        let addresses = info.addresses.clone();
        let wormhole =
            has_wormhole.then(|| self.transport.seal_wormhole(session, claims.serial, reference.sent_offset));
        let mac = claims.compute_mac(&info.issuing_key);
        self.bind_revokers(&gift.revokers, session, claims.expiry());
        self.counters().certificates_issued += 1;
        Ok(Certificate { claims, mac, addresses, wormhole: wormhole.flatten().unwrap_or_default() })
    }

    /// Starts the handoff that a descriptor from `session` describes.
    pub(in crate::rpc) fn apply_descriptor(&mut self, session: SessionId, id: ReferenceId, descriptor: Descriptor) {
        self.start_handoff(id);
        let (reference, table) = (&mut self.references[id], &mut self.peers[session].held);
        match descriptor {
            Descriptor::Certificate(certificate) => {
                reference.object = Some(certificate.object_id());
                reference.invitation = Some(Box::new(Invitation::Certificate { certificate, giver: Some(session) }));
            }
            Descriptor::Hosted { reference: number, object_number }
                if number.0 % 2 == 1 && !table.references.contains_key(&number) =>
            {
                self.add_route(id, session, Some(number));
                self.set_object(id, session, object_number);
            }
            Descriptor::Placeholder(number) if !table.placeholders.contains_key(&number) => {
                table.placeholders.insert(number, id);
                reference.placeholder = Some((session, number));
            }
            Descriptor::Promise if reference.route.is_some() => {}
            Descriptor::Broken(error) => self.break_reference(id, error, Evidence::None),
            _ => {
                let error = SessionError::ProtocolViolation("invalid reference descriptor".to_owned());
                self.break_reference(id, ReferenceError::Session(error), Evidence::None);
            }
        }
    }

    /// Releases a hosted reference that is not needed. A certificate is left to expire.
    pub(in crate::rpc) fn refuse_descriptor(&mut self, session: SessionId, descriptor: Descriptor) {
        if let Descriptor::Hosted { reference, .. } = descriptor {
            self.send_frame(session, &Frame::Release { reference, certificates: Default::default() });
        }
    }

    pub(in crate::rpc) fn handle_resolve(&mut self, session: SessionId, placeholder: u64, descriptor: Descriptor) {
        match self.peers[session].held.placeholders.remove(&placeholder) {
            Some(id) => {
                self.references[id].placeholder = None;
                self.apply_descriptor(session, id, descriptor);
            }
            None => self.refuse_descriptor(session, descriptor),
        }
    }
}
