//! What a chain of gifts allows, and who can revoke it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use super::lock;
use crate::rpc::ids::ExportAddress;
use crate::{Grant, Limit, ReferenceError, RejectReason, RevokerId, Time};

/// The intersection of the grants along a chain of gifts.
#[derive(Clone)]
pub(in crate::rpc) struct Rights {
    /// Absent if only the lifetime is restricted.
    grant: Option<Arc<Grant>>,
    expiry: Time,
    groups: Box<[Arc<RevocationGroup>]>,
    has_certificate: bool,
}

impl Default for Rights {
    fn default() -> Self {
        Self::new(Grant::new(), Time::ZERO, false)
    }
}

impl Rights {
    pub fn new(grant: Grant, issued_at: Time, has_certificate: bool) -> Self {
        let (expiry, is_restricted) =
            (grant.compute_expiry(issued_at), grant.allowed_methods().is_some() || !grant.allows_onward_gifts());
        Self { grant: is_restricted.then(|| Arc::new(grant)), expiry, groups: Box::default(), has_certificate }
    }

    #[inline]
    pub fn check_method(&self, method: &str) -> Result<(), RejectReason> {
        self.grant.as_ref().map_or(Ok(()), |grant| grant.check_method(method))
    }

    pub fn allows_onward_gifts(&self) -> bool {
        self.grant.as_ref().is_none_or(|grant| grant.allows_onward_gifts())
    }

    pub fn expiry(&self) -> Time {
        self.expiry
    }

    /// Whether any gift of the chain was made with a certificate.
    pub fn has_certificate(&self) -> bool {
        self.has_certificate
    }

    pub fn add_group(&mut self, group: Arc<RevocationGroup>) {
        if !self.groups.iter().any(|other| Arc::ptr_eq(other, &group)) {
            self.groups = std::mem::take(&mut self.groups).into_iter().chain([group]).collect();
        }
    }

    pub fn restrict(&mut self, other: &Self) {
        other.groups.iter().for_each(|group| self.add_group(group.clone()));
        if let Some(other) = &other.grant {
            self.grant = Some(self.grant.as_ref().map_or_else(|| other.clone(), |own| Arc::new(own.intersect(other))));
        }
        self.expiry = self.expiry.min(other.expiry);
        self.has_certificate |= other.has_certificate;
    }

    /// Checks that the rights are still valid. From then on, each revocation reaches `export`.
    pub fn register(&self, export: ExportAddress, now: Time) -> Result<(), ReferenceError> {
        Limit::RevocationDepth.check(self.groups.len(), RevokerId::MAX_DEPTH)?;
        for group in &self.groups {
            lock(&group.0).as_mut().ok_or(ReferenceError::Revoked)?.insert(export);
        }
        if now < self.expiry { Ok(()) } else { Err(ReferenceError::GiftExpired) }
    }

    pub fn unregister(&self, export: ExportAddress) {
        for group in &self.groups {
            lock(&group.0).as_mut().map(|members| members.remove(&export));
        }
    }
}

/// The exports, in any partition, that one revoker ends; `None` once it has.
///
/// An export joins before it starts a call, so a revocation either finds it or makes it fail to join.
pub(in crate::rpc) struct RevocationGroup(Mutex<Option<BTreeSet<ExportAddress>>>);

impl RevocationGroup {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(Some(BTreeSet::new()))))
    }

    /// Returns the members, and admits no further ones.
    pub fn revoke(&self) -> BTreeSet<ExportAddress> {
        lock(&self.0).take().unwrap_or_default()
    }
}
