//! A URI or a certificate, which a host exchanges for a reference.

use std::sync::Arc;

use super::host_credential::HostGeneration;
use crate::crypto::Tag;
use crate::handshake::Credential;
use crate::identity::Incarnation;
use crate::io::SessionKey;
use crate::rpc::certificate_group::CertificateGroup;
use crate::rpc::frame::CredentialIdentifier;
use crate::rpc::node::{compute_lookup_proof, compute_publication_id};
use crate::wire::Wire;
use crate::{Address, Certificate, NodeId, ReferenceError, ReferenceId, SessionId, Time, Uri};

/// A certificate shares the handshake of one that expires earlier by at most this part of its TTL.
const SHARED_EXPIRY_DIVISOR: u32 = 64;

#[derive(Clone)]
pub(in crate::rpc) enum Capability {
    Uri(Box<Uri>),
    /// A group, and the index of the member.
    Certificate(Arc<HeldGroup>, u8),
}

/// A group of certificates at its recipient.
#[derive(derive_more::Deref)]
pub(in crate::rpc) struct HeldGroup {
    #[deref]
    pub group: CertificateGroup,
    /// The references that have received its members, so that those are presented together. Empty without siblings.
    pub references: Vec<ReferenceId>,
    /// The node that has sent it in a message. It outlasts that node's session, unlike `Reference::giver`.
    pub giver_id: Option<NodeId>,
}

impl HeldGroup {
    pub fn from_certificate(first: Certificate, giver_id: Option<NodeId>) -> Arc<Self> {
        Arc::new(Self { group: CertificateGroup { first, siblings: Vec::new() }, references: Vec::new(), giver_id })
    }
}

impl Capability {
    pub fn host(&self) -> NodeId {
        match self {
            Self::Uri(uri) => uri.node_id(),
            Self::Certificate(group, _) => group.first.object_id().host,
        }
    }

    pub fn addresses(&self) -> &[Address] {
        match self {
            Self::Uri(uri) => uri.addresses(),
            Self::Certificate(group, _) => group.first.addresses(),
        }
    }

    /// `giver` is the session that delivered the capability, if one did.
    pub fn describe_origin(&self, holder: NodeId, giver: Option<SessionKey>) -> Origin {
        match self {
            Self::Uri(uri) => Origin::Publication(compute_publication_id(&uri.secret)),
            Self::Certificate(group, _) => Origin::Certificate {
                incarnation: group.first.object_id().incarnation,
                issuer: group.first.claims.issuer,
                giver,
                names_this_node: group.first.recipient() == holder,
            },
        }
    }

    pub fn prepare_dial(&self, holder: NodeId, giver: Option<SessionKey>, now: Time) -> (Dial, Credential) {
        let (identifier, key, expected_delay, expiry) = match self {
            Self::Uri(uri) => {
                let identifier = CredentialIdentifier::Publication(compute_publication_id(&uri.secret));
                (identifier, compute_lookup_proof(&uri.secret, holder), Default::default(), Time::MAX)
            }
            Self::Certificate(group, index) => {
                let shared = &group.first.claims;
                let (claims, mac) = group.clone_member(usize::from(*index)).expand(shared);
                (CredentialIdentifier::Certificate(Box::new(claims)), mac, shared.expected_delay, shared.expiry())
            }
        };
        let origin = self.describe_origin(holder, giver);
        let dial = Dial { addresses: self.addresses().to_vec(), origin, started_at: now, expiry };
        let host_incarnation =
            if let Origin::Certificate { incarnation, .. } = origin { Some(incarnation) } else { None };
        let giver = if let Self::Certificate(group, _) = self { group.giver_id } else { None };
        (dial, Credential { identifier: identifier.encode_to_vec(), key, expected_delay, host_incarnation, giver })
    }
}

/// Who vouches for a handshake's credential. The capabilities of one origin succeed or fail together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::rpc) enum Origin {
    Publication(Tag),
    Certificate { incarnation: Incarnation, issuer: SessionId, giver: Option<SessionKey>, names_this_node: bool },
    Restoration(HostGeneration),
}

/// How this node started a session.
pub(in crate::rpc) struct Dial {
    pub addresses: Vec<Address>,
    pub origin: Origin,
    pub started_at: Time,
    /// When the credential expires, in the host's clock.
    expiry: Time,
}

impl Dial {
    /// For a credential whose refusal needs no explanation.
    pub fn new(addresses: Vec<Address>, origin: Origin, started_at: Time) -> Self {
        Self { addresses, origin, started_at, expiry: Time::MAX }
    }

    /// Whether `other` may still be valid well after this credential has expired, when a peer filter refuses the handshake.
    pub fn expires_before(&self, other: &Capability) -> bool {
        let Capability::Certificate(other, _) = other else { return false };
        self.expiry + other.first.ttl() / SHARED_EXPIRY_DIVISOR < other.first.claims.expiry()
    }

    /// Returns why the host that has refused this credential would refuse `other` too, if that follows.
    pub fn infer_refusal(&self, other: &Capability, host: Incarnation, host_time: Time) -> Option<ReferenceError> {
        let (Capability::Certificate(other, _), Origin::Certificate { incarnation, issuer, names_this_node, .. }) =
            (other, self.origin)
        else {
            return None;
        };
        // Any other incarnation may have started since the refusal.
        match other.first.object_id().incarnation {
            named if named == host => {
                (other.first.claims.expiry() <= host_time).then_some(ReferenceError::CertificateExpired)
            }
            // A successor may have inherited the certificates of another session, and refuses those of another recipient.
            named => (names_this_node && (named, other.first.claims.issuer) == (incarnation, issuer))
                .then_some(ReferenceError::HostRestarted),
        }
    }

    /// Returns why a host with this incarnation and clock has refused the credential.
    pub fn explain_refusal(&self, host_incarnation: Incarnation, host_time: Time) -> ReferenceError {
        match self.origin {
            Origin::Publication(_) => ReferenceError::NotPublished,
            Origin::Restoration(_) => ReferenceError::RestoreRefused,
            Origin::Certificate { incarnation, .. } if incarnation != host_incarnation => ReferenceError::HostRestarted,
            Origin::Certificate { names_this_node: false, .. } => ReferenceError::WrongRecipient,
            Origin::Certificate { .. } if self.expiry <= host_time => ReferenceError::CertificateExpired,
            Origin::Certificate { .. } => ReferenceError::InvalidCertificate,
        }
    }
}
