//! The keys with which any partition verifies certificates.

use std::sync::Mutex;

use rustc_hash::FxHashMap;

use super::lock;
use crate::crypto::keys::IntroductionSource;
use crate::crypto::{self, BoxedSecret, Secret};
use crate::handshake::{SessionInfo, derive_introduction_key};
use crate::identity::Incarnation;
use crate::memory::Quota;
use crate::rpc::certificate::Claims;
use crate::rpc::ids::SessionAddress;
use crate::{NodeId, ReferenceError, SessionId, Time};

/// A session whose peer holds a confirmed reference, and so can issue certificates.
#[derive(Clone)]
pub(in crate::rpc) struct Issuer {
    pub address: SessionAddress,
    pub quota: Quota,
}

pub(in crate::rpc) struct Issuers {
    host: NodeId,
    incarnation: Incarnation,
    entries: Mutex<FxHashMap<SessionId, Entry>>,
}

/// A session that was rekeyed has one for each of its two keys.
struct Entry {
    issuer: Issuer,
    key: BoxedSecret,
    max_expiry: Time,
    introductions: IntroductionSource,
}

impl Issuers {
    pub fn new(host: NodeId, incarnation: Incarnation) -> Self {
        Self { host, incarnation, entries: Mutex::default() }
    }

    pub fn insert(&self, id: SessionId, issuer: Issuer, info: &SessionInfo) {
        let create_entry = |key, max_expiry| Entry {
            issuer: issuer.clone(),
            key: crypto::box_secret(key),
            max_expiry,
            introductions: info.introductions.clone(),
        };
        let (mut entries, mut max_expiry) = (lock(&self.entries), Time::MAX);
        if let Some(rekeyed) = &info.rekeyed {
            entries.insert(id.to_rekeyed(), create_entry(&rekeyed.verifying_key, Time::MAX));
            max_expiry = rekeyed.max_provisional_expiry;
        }
        entries.insert(id, create_entry(&info.verifying_key, max_expiry));
    }

    /// Does nothing unless the session is an issuer.
    pub fn update_keys(&self, id: SessionId, info: &SessionInfo) {
        let issuer = lock(&self.entries).get(&id).map(|entry| entry.issuer.clone());
        issuer.into_iter().for_each(|issuer| self.insert(id, issuer, info));
    }

    pub fn remove(&self, id: SessionId) {
        let mut entries = lock(&self.entries);
        entries.remove(&id);
        entries.remove(&id.to_rekeyed());
    }

    /// Returns the MAC that an authentic certificate with `claims` has, and the key of its introduction if
    /// `introduction_epoch` is not erased.
    pub fn compute_keys(
        &self,
        presenter: NodeId,
        claims: &Claims,
        introduction_epoch: Option<u64>,
    ) -> Option<(Secret, Option<BoxedSecret>)> {
        let (source, mac) = self.find(presenter, claims, |entry| entry.introductions.clone()).ok()?;
        let introduction = introduction_epoch.and_then(|epoch| source.derive_introduction(epoch, &mac));
        Some((mac, introduction.map(|introduction| derive_introduction_key(&introduction, &mac))))
    }

    /// Authenticates a certificate. Its issuer's session judges the expiry and the serial.
    pub fn verify(
        &self,
        presenter: NodeId,
        claims: &Claims,
        mac: &Secret,
        now: Time,
    ) -> Result<Issuer, ReferenceError> {
        match self.find(presenter, claims, |entry| entry.issuer.clone()) {
            Ok((issuer, expected)) if crypto::is_equal(&expected, mac) && claims.object.host == self.host => Ok(issuer),
            Ok(_) => Err(ReferenceError::InvalidCertificate),
            // A key is forgotten once its certificates have expired.
            Err(ReferenceError::InvalidCertificate) if claims.expiry() <= now => {
                Err(ReferenceError::CertificateExpired)
            }
            Err(error) => Err(error),
        }
    }

    /// Returns what `select` takes from the issuer's entry, and the expected MAC.
    fn find<T>(
        &self,
        presenter: NodeId,
        claims: &Claims,
        select: fn(&Entry) -> T,
    ) -> Result<(T, Secret), ReferenceError> {
        if claims.recipient != presenter {
            return Err(ReferenceError::WrongRecipient);
        }
        if claims.object.incarnation != self.incarnation {
            return Err(ReferenceError::HostRestarted);
        }
        let entries = lock(&self.entries);
        let entry = entries.get(&claims.issuer).filter(|entry| claims.expiry() <= entry.max_expiry);
        let entry @ Entry { key, .. } = entry.ok_or(ReferenceError::InvalidCertificate)?;
        Ok((select(entry), claims.compute_mac(key)))
    }
}
