//! The certificates that one message carries for one host.
//!
//! A group is an encoding and a unit of work, and has no authority of its own. Each member keeps its claims and its MAC,
//! so any subset can be presented, and the host judges each member as it does a lone certificate.

use super::certificate::Claims;
use super::classes::TaggedReference;
use super::ids::{Fence, RevokerId, Serial};
use crate::crypto::Secret;
use crate::wire::wire_struct;
use crate::{Certificate, Grant, ObjectId};

/// Bounds the frame that presents a group, and the memory that one unused member retains.
pub(super) const MAX_SIBLINGS: usize = 63;

/// Certificates with one issuing session, recipient and date. A lone certificate is a group without siblings.
#[derive(Clone)]
pub(super) struct CertificateGroup {
    pub first: Certificate,
    pub siblings: Vec<Member>,
}

wire_struct!(CertificateGroup { first, siblings <= MAX_SIBLINGS });

/// The part of a certificate that the others of its group do not share.
#[derive(Clone)]
pub(super) struct Member {
    pub object_number: u64,
    pub reference: TaggedReference,
    pub serial: Serial,
    pub fence: Fence,
    pub grant: Grant,
    pub revokers: Vec<RevokerId>,
    pub mac: Secret,
}

wire_struct!(Member { object_number, reference, serial, fence, grant, revokers <= RevokerId::MAX_DEPTH, mac });

/// The members that a `Redeem` frame presents after its first.
#[derive(Default)]
pub(super) struct Siblings(pub Vec<Member>);

wire_struct!(Siblings { 0 <= MAX_SIBLINGS });

impl Member {
    pub fn new(claims: Claims, mac: Secret) -> Self {
        let Claims { object, reference, serial, fence, grant, revokers, .. } = claims;
        Self { object_number: object.number, reference, serial, fence, grant, revokers, mac }
    }

    /// Returns the member's claims and MAC. `shared` are the claims of any member of its group.
    pub fn expand(self, shared: &Claims) -> (Claims, Secret) {
        let Self { object_number, reference, serial, fence, grant, revokers, mac } = self;
        let object = ObjectId { number: object_number, ..shared.object };
        (Claims { object, reference, serial, fence, grant, revokers, ..*shared }, mac)
    }
}

impl CertificateGroup {
    /// Whether `other` can be a sibling of `first`, so that [`Member::expand`] restores it.
    pub fn can_join(first: &Certificate, other: &Certificate) -> bool {
        let select_shared = |&Claims { object, issuer, recipient, issued_at, ttl, expected_delay, .. }: &Claims| {
            (object.host, object.incarnation, issuer, recipient, issued_at, ttl, expected_delay)
        };
        select_shared(&first.claims) == select_shared(&other.claims)
            && first.addresses == other.addresses
            && other.wormhole.is_empty()
    }

    /// `index` 0 is the first certificate.
    pub fn clone_member(&self, index: usize) -> Member {
        match index.checked_sub(1) {
            None => Member::new(self.first.claims.clone(), self.first.mac),
            Some(index) => self.siblings[index].clone(),
        }
    }

    pub fn get_object_id(&self, index: usize) -> ObjectId {
        let first = self.first.object_id();
        index.checked_sub(1).map_or(first, |index| ObjectId { number: self.siblings[index].object_number, ..first })
    }

    /// Returns the size of the fields of variable length.
    pub fn count_heap_bytes(&self) -> usize {
        let sibling_bytes = self.siblings.iter().map(|sibling| super::certificate::count_grant_bytes(&sibling.grant));
        self.first.count_heap_bytes() + sibling_bytes.sum::<usize>()
    }
}
