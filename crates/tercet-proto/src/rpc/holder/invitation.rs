//! Obtains a reference from a URI or a certificate: selects or starts a session, and asks the host.

use std::time::Duration;

use super::reference::Evidence;
use crate::crypto::Tag;
use crate::identity::Incarnation;
use crate::rpc::Endpoint;
use crate::rpc::frame::{CredentialIdentifier, Frame};
use crate::rpc::host::publication::{compute_lookup_proof, compute_publication_id};
use crate::rpc::peer::{Dial, Peer};
use crate::rpc::quota::Resource;
use crate::transport::Credential;
use crate::wire::Wire;
use crate::{Certificate, Limit, LimitError, NodeId, ReferenceError, ReferenceId, SessionError, SessionId, Uri};

pub(in crate::rpc) enum Invitation {
    /// `is_session_reused`: the lookup was sent on a session that was already established, and may be stale.
    Uri { uri: Uri, is_session_reused: bool },
    /// `giver` is the session that delivered the certificate, if one did.
    Certificate { certificate: Box<Certificate>, giver: Option<SessionId> },
}

/// Who vouches for a handshake's credential. Invitations of one origin succeed or fail together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::rpc) enum Origin {
    Publication(Tag),
    Certificate { incarnation: Incarnation, issuer: SessionId, giver: Option<SessionId>, names_this_node: bool },
}

enum Selection {
    Use(SessionId),
    /// Another credential's handshake is under way. Its failure must not fail this invitation.
    WaitFor(SessionId),
    Connect,
}

impl Endpoint {
    /// Starts the lookup of a published object. Calls wait until the host confirms it.
    pub fn connect(&mut self, uri: &Uri) -> ReferenceId {
        self.create_invited_reference(Invitation::Uri { uri: uri.clone(), is_session_reused: false })
    }

    /// Starts the redemption of a certificate.
    pub fn redeem(&mut self, certificate: Certificate) -> ReferenceId {
        let object = certificate.object_id();
        let id =
            self.create_invited_reference(Invitation::Certificate { certificate: Box::new(certificate), giver: None });
        self.references[id].object = Some(object);
        id
    }

    fn create_invited_reference(&mut self, invitation: Invitation) -> ReferenceId {
        let id = self.create_reference();
        self.references[id].invitation = Some(Box::new(invitation));
        self.start_handoff(id);
        id
    }

    pub(super) fn present_invitation(&mut self, id: ReferenceId) {
        let Some(mut invitation) = self.references[id].invitation.take() else { return };
        let (host, dial) = invitation.describe_dial(self.node_id());
        let session = match self.select_session(host, &dial) {
            Selection::Use(session) => session,
            Selection::WaitFor(session) => {
                self.references[id].invitation = Some(invitation);
                return self.block_reference(id, session);
            }
            Selection::Connect => match self.start_session(host, dial, invitation.create_credential(self.node_id())) {
                Ok(session) => session,
                Err(error) => return self.break_reference(id, error.into(), Evidence::None),
            },
        };
        self.transport.extend_handshake(session);
        let reference = self.add_route(id, session, None);
        match *invitation {
            // Unlike a certificate, a URI works twice, so its calls must stay out of the first message.
            Invitation::Uri { uri: Uri { ref secret, .. }, ref mut is_session_reused } => {
                *is_session_reused = self.peers[session].info.is_some();
                let (publication, proof) =
                    (compute_publication_id(secret), compute_lookup_proof(secret, self.node_id()));
                self.references[id].invitation = Some(invitation);
                self.send_frame(session, &Frame::Lookup { reference, publication, proof })
            }
            Invitation::Certificate { certificate, .. } => {
                let Certificate { claims, mac, wormhole, .. } = *certificate;
                self.send_frame(
                    session,
                    &Frame::Redeem { reference, claims: Box::new(claims), mac, wormhole: &wormhole },
                )
            }
        };
    }

    /// Moves an unconfirmed lookup off a session that turned out to be stale. No call was sent on it.
    pub(in crate::rpc) fn repeat_lookup(&mut self, id: ReferenceId, error: &ReferenceError) -> bool {
        use SessionError::{Idle, LeaseExpired, Reset, Shutdown};
        let is_repeatable = match (error, self.references[id].invitation.as_deref()) {
            (ReferenceError::Session(Reset | Idle | LeaseExpired { .. }), Some(_)) => true,
            (ReferenceError::Session(Shutdown), Some(&Invitation::Uri { is_session_reused, .. })) => is_session_reused,
            _ => false,
        };
        if is_repeatable {
            self.remove_route(id);
            self.schedule_reference(id);
        }
        is_repeatable
    }

    pub(in crate::rpc) fn handle_refused_credential(&mut self, session: SessionId, current: Incarnation) {
        let Some(dial) = self.peers.get(session).and_then(|peer| peer.dial.as_ref()) else { return };
        let error = match dial.origin {
            Origin::Publication(_) => ReferenceError::NotPublished,
            Origin::Certificate { incarnation, .. } if incarnation != current => ReferenceError::HostRestarted,
            Origin::Certificate { names_this_node: false, .. } => ReferenceError::WrongRecipient,
            Origin::Certificate { .. } => ReferenceError::InvalidCertificate,
        };
        self.end_session(session, &error, self.now());
    }

    fn select_session(&self, host: NodeId, dial: &Dial) -> Selection {
        if host == self.node_id() {
            return Selection::Use(SessionId::LOOPBACK);
        }
        let mut selection = Selection::Connect;
        for (session, peer) in self.peers.find_live_sessions(host) {
            let same_addresses = peer.dial.as_deref().filter(|earlier| earlier.addresses == dial.addresses);
            match (&peer.info, dial.origin) {
                (Some(_), Origin::Publication(_)) if same_addresses.is_some() => return Selection::Use(session),
                // The peer cannot close its own session as idle while this node holds a reference in it.
                (Some(info), Origin::Certificate { incarnation, .. })
                    if info.incarnation == incarnation
                        && (peer.dial.is_some() || self.holds_confirmed_reference(peer)) =>
                {
                    return Selection::Use(session);
                }
                (Some(_), _) => {}
                (None, _) if same_addresses.is_none() || !self.transport.can_join_handshake(session) => {}
                (None, Origin::Publication(_) | Origin::Certificate { giver: Some(_), .. })
                    if same_addresses == Some(dial) =>
                {
                    selection = Selection::Use(session);
                }
                (None, Origin::Certificate { giver: Some(_), .. }) => {}
                (None, _) => selection = Selection::WaitFor(session),
            }
        }
        selection
    }

    fn holds_confirmed_reference(&self, peer: &Peer) -> bool {
        peer.held.references.values().any(|&id| self.poll_reference(id) == std::task::Poll::Ready(Ok(())))
    }

    /// The session counts against the giver that made this node dial.
    fn start_session(&mut self, host: NodeId, dial: Dial, credential: Credential) -> Result<SessionId, LimitError> {
        let giver = match dial.origin {
            Origin::Certificate { giver: Some(giver), .. } => self.peers.get(giver).and_then(|giver| giver.account),
            _ => None,
        };
        Limit::Sessions.check(self.peers.count_live() + 1, self.config.max_sessions)?;
        self.quotas.check(giver, Resource::Sessions, 1)?;
        let session = self.transport.connect(host, &dial.addresses, credential);
        let mut peer = Peer::new(host, Some(Box::new(dial)));
        peer.account = Some(self.quotas.open_account(giver, host));
        self.quotas.update(peer.account, Resource::Sessions, 0, 1);
        self.peers.insert(session, peer);
        Ok(session)
    }
}

impl Invitation {
    fn describe_dial(&self, node_id: NodeId) -> (NodeId, Dial) {
        let (host, addresses, origin) = match self {
            Self::Uri { uri, .. } => {
                (uri.node_id(), uri.addresses(), Origin::Publication(compute_publication_id(&uri.secret)))
            }
            Self::Certificate { certificate, giver } => {
                let (object, issuer) = (certificate.object_id(), certificate.claims.issuer);
                let names_this_node = certificate.recipient() == node_id;
                let origin =
                    Origin::Certificate { incarnation: object.incarnation, issuer, giver: *giver, names_this_node };
                (object.host, certificate.addresses(), origin)
            }
        };
        (host, Dial { addresses: addresses.to_vec(), origin })
    }

    fn create_credential(&self, node_id: NodeId) -> Credential {
        let (identifier, key) = match self {
            Self::Uri { uri: Uri { secret, .. }, .. } => (
                CredentialIdentifier::Publication(compute_publication_id(secret)),
                compute_lookup_proof(secret, node_id),
            ),
            Self::Certificate { certificate, .. } => {
                (CredentialIdentifier::Certificate(Box::new(certificate.claims.clone())), certificate.mac)
            }
        };
        let backlog =
            if let Self::Certificate { certificate, .. } = self { certificate.claims.backlog } else { Duration::ZERO };
        Credential { identifier: identifier.encode_to_vec(), key, backlog }
    }
}
