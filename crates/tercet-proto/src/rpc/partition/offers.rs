//! Collects the offers of one message, and groups its certificates by host.

use rustc_hash::FxHashMap;

use crate::rpc::certificate_group::{CertificateGroup, MAX_SIBLINGS, Member};
use crate::rpc::holder::Offer;
use crate::rpc::message::{Descriptor, GroupDescriptor};
use crate::rpc::signer::NewCertificate;
use crate::{SessionId, Time};

/// About the hosts of a wide job.
const MAX_RESERVED_GROUPS: usize = 448;

#[derive(Default)]
pub(super) struct OfferList {
    pub offers: Vec<Offer>,
    /// Whether the next certificate may start or join a group.
    pub forms_groups: bool,
    /// The index of the latest group of each issuing session, for lazy gifts and for others.
    group_indexes: FxHashMap<(SessionId, bool), usize>,
}

impl OfferList {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { offers: Vec::with_capacity(capacity), ..Self::default() }
    }

    /// Returns the descriptor of a certificate whose offer is the next one.
    pub fn describe_certificate(&mut self, new: NewCertificate, lazy_since: Option<Time>) -> Descriptor {
        let (NewCertificate { certificate, has_group_support }, index) = (new, self.offers.len());
        if self.forms_groups && has_group_support {
            let key = (certificate.claims.issuer, lazy_since.is_some());
            if self.group_indexes.is_empty() {
                self.group_indexes.reserve(self.offers.capacity().min(MAX_RESERVED_GROUPS));
            }
            let first_index = self.group_indexes.entry(key).or_insert(index);
            if let Some(Offer::Ready(first)) = self.offers.get_mut(*first_index)
                && let Some(GroupDescriptor { group, offsets, .. }) = open_group(first, &certificate, lazy_since)
            {
                group.siblings.push(Member::new(certificate.claims, certificate.mac));
                offsets.push(index - *first_index);
                return Descriptor::Sibling;
            }
            *first_index = index;
        }
        Descriptor::Certificate { certificate: Box::new(certificate), lazy_since }
    }
}

/// Returns `descriptor` as a group, if `other` can join it.
fn open_group<'a>(
    descriptor: &'a mut Descriptor,
    other: &crate::Certificate,
    other_lazy_since: Option<Time>,
) -> Option<&'a mut GroupDescriptor> {
    let (first, lazy_since) = match &*descriptor {
        Descriptor::Certificate { certificate, lazy_since } => (&**certificate, *lazy_since),
        Descriptor::Group(own) if own.offsets.len() < MAX_SIBLINGS => (&own.group.first, own.lazy_since),
        _ => return None,
    };
    if lazy_since != other_lazy_since || !CertificateGroup::can_join(first, other) {
        return None;
    }
    *descriptor = match std::mem::replace(descriptor, Descriptor::Sibling) {
        Descriptor::Certificate { certificate, .. } => {
            let group = CertificateGroup { first: *certificate, siblings: Vec::new() };
            Descriptor::Group(Box::new(GroupDescriptor { group, lazy_since, offsets: Vec::new() }))
        }
        group => group,
    };
    if let Descriptor::Group(group) = descriptor { Some(group) } else { None }
}
