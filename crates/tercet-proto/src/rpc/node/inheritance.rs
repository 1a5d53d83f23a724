//! The certificates of earlier incarnations, which any partition can redeem, once each.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use super::NodeState;
use crate::crypto::{self, Secret};
use crate::identity::Incarnation;
use crate::memory::Quota;
use crate::rpc::certificate::Claims;
use crate::rpc::frame::NumberBlock;
use crate::rpc::lock::lock;
use crate::rpc::persistence::{IssuerEntry, TokenClaims};
use crate::rpc::rights::{RevokerName, Rights};
use crate::{Config, Grant, Limit, NodeId, ObjectKey, ReferenceError, SessionError, Time};

#[derive(Default)]
pub(in crate::rpc) struct Inheritance(Mutex<BTreeMap<([u8; 8], u64), IssuerEntry>>);

/// The result of consuming an inherited certificate's serial.
pub(in crate::rpc) struct InheritedGift {
    pub giver_quota: Quota,
    /// An error proves that no call through the certificate runs.
    pub target: Result<(ObjectKey, Rights), ReferenceError>,
}

impl Inheritance {
    pub fn insert_issuers(&self, issuers: Vec<IssuerEntry>) {
        lock(&self.0)
            .extend(issuers.into_iter().map(|issuer| (create_key(issuer.incarnation, issuer.session.0), issuer)));
    }

    /// Removes the sessions whose certificates have expired. Returns when to call it again.
    pub fn remove_expired(&self, now: Time) -> Option<Time> {
        let mut issuers = lock(&self.0);
        issuers.retain(|_, issuer| now < issuer.max_expiry);
        issuers.values().map(|issuer| issuer.max_expiry).max()
    }

    pub fn remove_giver(&self, giver: NodeId) {
        lock(&self.0).retain(|_, issuer| issuer.giver != giver);
    }

    /// Moves the unexpired sessions to the next record.
    pub fn take_issuers(&self, now: Time) -> Vec<IssuerEntry> {
        self.remove_expired(now);
        std::mem::take(&mut *lock(&self.0)).into_values().collect()
    }

    /// Counts the sessions and their records of serials.
    pub fn count_records(&self) -> usize {
        lock(&self.0).values().map(|issuer| 1 + issuer.redeemed_serials.len()).sum()
    }

    /// Returns the giver, and the MAC that an authentic certificate with `claims` has.
    pub(super) fn find_issuer(&self, claims: &Claims) -> Option<(NodeId, Secret)> {
        let key = create_key(claims.object.incarnation, claims.issuer.0);
        lock(&self.0).get(&key).map(|issuer| (issuer.giver, claims.compute_mac(&issuer.certificate_key)))
    }
}

impl NodeState {
    /// Consumes the serial of a certificate that names another incarnation. The caller has checked its recipient.
    pub fn redeem_inherited(
        &self,
        now: Time,
        config: &Config,
        claims: &Claims,
        mac: &Secret,
    ) -> Result<InheritedGift, ReferenceError> {
        let mut issuers = lock(&self.inheritance.0);
        let issuer = issuers.get_mut(&create_key(claims.object.incarnation, claims.issuer.0));
        let issuer = issuer.ok_or(ReferenceError::HostRestarted)?;
        let is_authentic = crypto::is_equal(&claims.compute_mac(&issuer.certificate_key), mac);
        if !is_authentic || claims.object.host != self.id || claims.expiry() > issuer.max_expiry {
            return Err(ReferenceError::InvalidCertificate);
        } else if claims.expiry() <= now {
            return Err(ReferenceError::CertificateExpired);
        }
        Limit::BufferedBytesPerPeer.check(issuer.redeemed_serials.count_bytes(), config.max_buffered_bytes_per_peer)?;
        if !issuer.redeemed_serials.insert_block(NumberBlock::new(claims.serial.0), claims.expiry()) {
            return Err(ReferenceError::AlreadyRedeemed);
        }
        let giver_quota = self.quota.open_path(&issuer.quota).open_child(issuer.giver);
        Ok(InheritedGift { giver_quota, target: self.admit_inherited(now, issuer, claims) })
    }

    /// Returns the object and the rights of the gift. From then on, a revocation closes their groups.
    fn admit_inherited(
        &self,
        now: Time,
        issuer: &IssuerEntry,
        claims: &Claims,
    ) -> Result<(ObjectKey, Rights), ReferenceError> {
        let Ok(index) = issuer.exports.binary_search_by_key(&claims.reference.get_number(), |export| export.number)
        else {
            // The gift of a promise continues with its giver's answer.
            let error =
                if claims.names_promise() { ReferenceError::PipelineFailed } else { ReferenceError::HostRestarted };
            let index =
                issuer.broken_exports.binary_search_by_key(&claims.reference.get_number(), |export| export.number);
            return Err(index.map_or(error, |index| issuer.broken_exports[index].error.clone()));
        };
        let export = &issuer.exports[index];
        if !claims.names_promise() && claims.object.number != export.object_number {
            return Err(ReferenceError::InvalidCertificate);
        } else if claims.revokers.iter().any(|id| issuer.revoked_revokers.contains(id.0)) {
            return Err(ReferenceError::Revoked);
        } else if ![issuer.giver, self.id].contains(&claims.recipient) && !export.grant.allows_onward_gifts() {
            return Err(ReferenceError::OnwardGiftForbidden);
        } else if export.fences.follows_drop(claims.fence) {
            return Err(ReferenceError::CallDropped);
        } else if !export.fences.is_reached(claims.fence) {
            return Err(ReferenceError::FenceNotReached);
        }
        let name_revoker = |&id| issuer.revoker_template.map(|template| RevokerName { id, ..template });
        let names = export.revokers.iter().copied().map(Some).chain(claims.revokers.iter().map(name_revoker));
        // The log ends the certificate whenever it would end a token of its giver with all of these revokers.
        let token = TokenClaims {
            period: issuer.period,
            object_key: export.object_key.clone(),
            grant: Grant::default(),
            gift_expiry: None,
            has_certificate: true,
            revokers: names.collect::<Option<_>>().ok_or(ReferenceError::HostRestarted)?,
            quota: Default::default(),
            classes: Default::default(),
        };
        let state = self.stored_state.get().ok_or(ReferenceError::HostRestarted)?;
        let mut rights = state.admit_token(now, issuer.giver, &token).map_err(|error| match error {
            ReferenceError::Session(SessionError::Evicted) => ReferenceError::InvalidCertificate,
            ReferenceError::RestoreRefused => ReferenceError::HostRestarted,
            error => error,
        })?;
        let lifetime = export.gift_expiry.map_or(Duration::MAX, |expiry| expiry - now);
        let mut giver_rights = Rights::new(export.grant.clone().lifetime(lifetime), now, true);
        giver_rights.restore_classes(&self.classes, &export.classes);
        rights.class = claims.reference.find_class(&self.classes)?;
        // This node selects any class for its own references.
        giver_rights.check_selection(&self.classes, rights.class.filter(|_| issuer.giver != self.id))?;
        rights.restrict(&giver_rights);
        rights.restrict(&Rights::new(claims.grant.clone(), claims.issued_at.min(now), true));
        if now < rights.expiry { Ok((token.object_key, rights)) } else { Err(ReferenceError::GiftExpired) }
    }
}

fn create_key(incarnation: Incarnation, session: u64) -> ([u8; 8], u64) {
    (incarnation.0, session)
}
