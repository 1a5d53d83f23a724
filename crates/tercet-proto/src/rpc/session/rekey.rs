//! Replaces the provisional packet keys and certificate keys of a session that began with an introduced handshake.

use super::Context;
use crate::Time;
use crate::crypto::keys::Introduction;
use crate::crypto::{self, Secret};
use crate::handshake::{RekeyFrame, RekeyStep, RekeyedIssuer, derive_certificate_key};
use crate::rpc::frame::Violation;
use crate::rpc::message::Descriptor;

impl Context<'_> {
    pub(super) fn handle_rekey_frame(&mut self, frame: &RekeyFrame) -> Result<(), Violation> {
        let steps = self.link.handle_rekey_frame(frame).map_err(|_| Violation("rekey frame out of order"))?;
        steps.into_iter().for_each(|step| self.apply_rekey_step(step));
        Ok(())
    }

    pub fn apply_rekey_step(&mut self, step: RekeyStep) {
        // The second TTL allows for an error in the peer's estimate of this node's clock.
        let (id, max_expiry) = (self.issuer_id(), self.now() + 2 * self.config().certificate_ttl);
        let (Some(info), Some(cipher)) = (self.peer.info_mut(), self.link.cipher_mut()) else { return };
        match step {
            RekeyStep::AcceptKeys(secret) => {
                let verifying_key = crypto::run_and_erase_stack(|| derive_certificate_key(&secret));
                info.rekeyed = Some(Box::new(RekeyedIssuer { verifying_key, max_provisional_expiry: Time::MAX }));
                cipher.add_receive_secret(secret);
                self.tables.node.issuers.update_keys(id, info);
            }
            RekeyStep::UseKeys(secret) => {
                info.issuing_key = crypto::run_and_erase_stack(|| derive_certificate_key(&secret));
                (info.remote_session, info.is_provisional) = (info.remote_session.to_rekeyed(), false);
                cipher.replace_send_secret(secret);
            }
            RekeyStep::RetireKeys => {
                info.rekeyed.iter_mut().for_each(|rekeyed| rekeyed.max_provisional_expiry = max_expiry);
                self.tables.node.issuers.update_keys(id, info);
            }
            RekeyStep::EraseKeys => cipher.erase_replaced_receive_secret(),
            RekeyStep::Send(frame) => _ = self.send(&frame),
        }
    }

    /// Derives the introduction of a certificate for one of the peer's objects.
    pub(super) fn create_introduction(&mut self, mac: &Secret) -> Option<Introduction> {
        self.is_forward_secret().then(|| self.link.cipher_mut()?.create_introduction(mac))?
    }

    /// Removes the introduction from a certificate for the peer, if a thief of a node key could read it on the way.
    pub fn protect_introduction(&self, mut descriptor: Descriptor) -> Descriptor {
        if let Descriptor::Certificate { certificate, .. }
        | Descriptor::Placeholder { certificate: Some(certificate), .. } = &mut descriptor
        {
            certificate.introduction.take_if(|_| !self.is_forward_secret());
        }
        descriptor
    }

    /// Whether bytes written now travel neither in a first message nor under provisional keys.
    fn is_forward_secret(&self) -> bool {
        self.peer.info().is_some_and(|info| !info.is_provisional)
    }
}
