//! Judges certificates.

use super::fork::Fork;
use super::rights::Rights;
use crate::crypto::{self, Secret};
use crate::rpc::certificate::Claims;
use crate::rpc::dispatch::Violation;
use crate::rpc::frame::{CredentialIdentifier, Frame};
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::{Endpoint, Phase};
use crate::transport::Authorization;
use crate::wire::Wire;
use crate::{Limit, NodeId, ReferenceError, SessionError, SessionId};

impl Endpoint {
    /// Computes the key of a handshake's credential. Expiry and single use are judged at redemption.
    pub(in crate::rpc) fn authorize(&self, initiator: NodeId, identifier: &[u8]) -> Option<Authorization> {
        match CredentialIdentifier::decode_exact(identifier).ok()? {
            CredentialIdentifier::Publication(id) => self.authorize_lookup(initiator, id),
            CredentialIdentifier::Certificate(claims) => Some(Authorization {
                key: self.compute_expected_mac(initiator, &claims).ok()?,
                class: claims.issuer.0,
                backlog: claims.backlog,
            }),
        }
    }

    pub(in crate::rpc) fn handle_redeem(
        &mut self,
        session: SessionId,
        number: ReferenceNumber,
        claims: &Claims,
        mac: &Secret,
        wormhole: &[u8],
    ) -> Result<(), Violation> {
        self.claim_holder_number(session, number)?;
        if let Err(error) = self.consume_certificate(self.peers[session].node_id, claims, mac) {
            // This presentation did not consume the serial, so another copy of it may have, or still may.
            self.send_frame(session, &Frame::Break { reference: number, error, started_count: None });
            self.counters().certificates_refused += 1;
            return Ok(());
        }
        let fork = self.create_certified_fork(claims);
        let has_fence_arrived = fork.as_ref().is_ok_and(|fork| self.queues[fork.parent].received_count >= fork.fence);
        if !wormhole.is_empty() && !has_fence_arrived {
            self.transport.receive_wormhole(claims.issuer, claims.serial, wormhole.to_vec());
        }
        if self.answer_request_for_reference(session, number, fork) {
            self.counters().certificates_accepted += 1;
        } else {
            self.counters().certificates_refused += 1;
        }
        Ok(())
    }

    /// Creates the queue, or tells the peer that none of its calls will run. Returns whether it was created.
    pub(super) fn answer_request_for_reference(
        &mut self,
        session: SessionId,
        number: ReferenceNumber,
        fork: Result<Fork, ReferenceError>,
    ) -> bool {
        let is_accepting = self.phase == Phase::Running || session == SessionId::LOOPBACK;
        let fork = if is_accepting { fork } else { Err(ReferenceError::Session(SessionError::Shutdown)) };
        let Err(error) = fork.and_then(|fork| self.create_forked_queue(session, number, fork)) else { return true };
        self.send_frame(session, &Frame::Break { reference: number, error, started_count: Some(0) });
        false
    }

    fn compute_expected_mac(&self, presenter: NodeId, claims: &Claims) -> Result<Secret, ReferenceError> {
        if claims.recipient != presenter {
            return Err(ReferenceError::WrongRecipient);
        }
        if claims.object.incarnation != self.transport.context.incarnation {
            return Err(ReferenceError::HostRestarted);
        }
        let issuer = self.peers.get(claims.issuer).and_then(|issuer| issuer.info.as_ref());
        Ok(claims.compute_mac(&issuer.ok_or(ReferenceError::InvalidCertificate)?.verifying_key))
    }

    /// Checks the expiry and consumes the serial in one step.
    fn consume_certificate(&mut self, presenter: NodeId, claims: &Claims, mac: &Secret) -> Result<(), ReferenceError> {
        let (now, expiry) = (self.now(), claims.expiry());
        // The allowance beyond the TTL covers the error of the giver's clock estimate.
        let is_valid = crypto::is_equal(&self.compute_expected_mac(presenter, claims)?, mac)
            && claims.object.host == self.node_id()
            && expiry <= now + 2 * self.config.certificate_ttl + self.config.lease_duration / 8;
        if !is_valid {
            return Err(ReferenceError::InvalidCertificate);
        }
        if expiry <= now {
            return Err(ReferenceError::CertificateExpired);
        }
        let ledger = &mut self.peers[claims.issuer].hosted.ledger;
        Limit::BufferedBytesPerPeer.check(ledger.byte_count(), self.config.max_buffered_bytes_per_peer)?;
        if !ledger.consume_serial(claims.serial, expiry) {
            return Err(ReferenceError::AlreadyRedeemed);
        }
        self.arm_ledger_timer(claims.issuer);
        self.schedule_peer(claims.issuer);
        Ok(())
    }

    fn create_certified_fork(&mut self, claims: &Claims) -> Result<Fork, ReferenceError> {
        let issuer = &self.peers[claims.issuer].hosted;
        let is_revoked = claims.revokers.iter().any(|&revoker| issuer.ledger.is_revoked(revoker));
        let parent = *issuer.queues.get(&claims.reference).ok_or(ReferenceError::InvalidCertificate)?;
        self.queues[parent].redeemed_count += 1;
        self.schedule_queue(parent);
        if is_revoked {
            return Err(ReferenceError::Revoked);
        }
        if self.queues[parent].object.is_some_and(|object| self.objects[object].number != claims.object.number) {
            return Err(ReferenceError::InvalidCertificate);
        }
        let rights = Rights::new(&claims.grant, claims.issued_at.min(self.now()), claims.issuer, &claims.revokers);
        Ok(Fork { parent, fence: claims.fence, rights })
    }
}
