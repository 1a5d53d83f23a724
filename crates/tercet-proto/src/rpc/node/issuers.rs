//! The keys with which any partition verifies certificates.

use std::sync::Mutex;

use rustc_hash::FxHashMap;

use crate::crypto::{self, BoxedSecret, Secret};
use crate::identity::Incarnation;
use crate::memory::Quota;
use crate::rpc::certificate::Claims;
use crate::rpc::ids::SessionAddress;
use crate::rpc::lock::lock;
use crate::{NodeId, ReferenceError, SessionId, Time};

/// A session whose peer holds a confirmed reference, and so can issue certificates.
#[derive(Clone)]
pub(in crate::rpc) struct Issuer {
    pub node_id: NodeId,
    pub address: SessionAddress,
    pub quota: Quota,
}

pub(in crate::rpc) struct Issuers {
    host: NodeId,
    incarnation: Incarnation,
    entries: Mutex<FxHashMap<SessionId, (Issuer, BoxedSecret)>>,
}

impl Issuers {
    pub(super) fn new(host: NodeId, incarnation: Incarnation) -> Self {
        Self { host, incarnation, entries: Mutex::default() }
    }

    pub fn insert(&self, id: SessionId, issuer: Issuer, key: &Secret) {
        lock(&self.entries).insert(id, (issuer, crypto::box_secret(key)));
    }

    pub fn remove(&self, id: SessionId) {
        lock(&self.entries).remove(&id);
    }

    /// Returns `None` if the session's certificates are void, or it can have issued none.
    pub fn find_certificate_key(&self, id: SessionId) -> Option<(Secret, Issuer)> {
        lock(&self.entries).get(&id).map(|(issuer, key)| (***key, issuer.clone()))
    }

    /// Authenticates a certificate. Its issuer's session judges the expiry and the serial.
    pub fn verify_certificate(
        &self,
        presenter: NodeId,
        claims: &Claims,
        mac: &Secret,
        now: Time,
    ) -> Result<Issuer, ReferenceError> {
        match self.find_issuer(presenter, claims) {
            Ok((issuer, expected)) if crypto::is_equal(&expected, mac) && claims.object.host == self.host => Ok(issuer),
            Ok(_) => Err(ReferenceError::InvalidCertificate),
            // A key is forgotten once its certificates have expired.
            Err(ReferenceError::InvalidCertificate) if claims.expiry() <= now => {
                Err(ReferenceError::CertificateExpired)
            }
            Err(error) => Err(error),
        }
    }

    /// Also returns the MAC that an authentic certificate with `claims` has.
    pub(super) fn find_issuer(&self, presenter: NodeId, claims: &Claims) -> Result<(Issuer, Secret), ReferenceError> {
        if claims.recipient != presenter {
            return Err(ReferenceError::WrongRecipient);
        }
        if claims.object.incarnation != self.incarnation {
            return Err(ReferenceError::HostRestarted);
        }
        let entries = lock(&self.entries);
        let (issuer, key) = entries.get(&claims.issuer).ok_or(ReferenceError::InvalidCertificate)?;
        Ok((issuer.clone(), claims.compute_mac(key)))
    }
}
