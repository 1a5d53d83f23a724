//! The redeemed serials and the revocations of one issuing session.
//!
//! A record lasts until the certificates that it covers have expired. The host refuses expired
//! certificates by the same monotonic clock, so no purge can let one work twice.

use std::collections::BTreeMap;

use crate::{RevokerId, Time};

const RECORD_BYTES: usize = 48;

/// Most sessions issue no certificate, so the records are allocated on demand.
#[derive(Default)]
pub(in crate::rpc) struct Ledger(Option<Box<Records>>);

#[derive(Default)]
struct Records {
    /// Serials are consecutive, so each record is a bitmap of 64 with their last expiry.
    redeemed: BTreeMap<u64, (u64, Time)>,
    revoked: BTreeMap<RevokerId, Time>,
}

impl Ledger {
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |records| records.redeemed.len() + records.revoked.len())
    }

    pub fn byte_count(&self) -> usize {
        self.len() * RECORD_BYTES
    }

    /// Returns whether the serial was unused.
    pub fn consume_serial(&mut self, serial: u64, expiry: Time) -> bool {
        let (bitmap, last_expiry) = self.0.get_or_insert_default().redeemed.entry(serial / 64).or_default();
        let bit = 1 << (serial % 64);
        *last_expiry = expiry.max(*last_expiry);
        std::mem::replace(bitmap, *bitmap | bit) & bit == 0
    }

    pub fn record_revocation(&mut self, revoker: RevokerId, last_expiry: Time) {
        self.0.get_or_insert_default().revoked.insert(revoker, last_expiry);
    }

    pub fn is_revoked(&self, revoker: RevokerId) -> bool {
        self.0.as_ref().is_some_and(|records| records.revoked.contains_key(&revoker))
    }

    pub fn purge(&mut self, now: Time) {
        let Some(records) = &mut self.0 else { return };
        records.redeemed.retain(|_, (_, last_expiry)| now < *last_expiry);
        records.revoked.retain(|_, last_expiry| now < *last_expiry);
        if self.len() == 0 {
            *self = Self::default();
        }
    }
}
