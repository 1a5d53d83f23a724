//! The redeemed serials and the revokers of one issuing session.
//!
//! A record lasts until the certificates that it covers have expired. The host refuses expired certificates by the same
//! monotonic clock, so no purge can let one work twice.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use super::Context;
use crate::rpc::certificate::Claims;
use crate::rpc::frame::NumberBlock;
use crate::rpc::ids::Serial;
use crate::rpc::number_set::{NumberSet, RECORD_BYTES};
use crate::rpc::rights::{GroupMembers, Revocation, RevocationGroup, Rights};
use crate::rpc::session::issuing::{log_revocation, name_revoker};
use crate::rpc::tables::ExportMessage;
use crate::{Limit, LimitError, ReferenceError, RevokerId, Time};

const GROUP_BYTES: usize = 128;
/// A purge visits every record, so it is not repeated for each expiry.
const MIN_PURGE_INTERVAL: Duration = Duration::from_secs(1);
/// Unused groups are also removed whenever the number of groups has doubled, and grown by this many.
const MIN_GROUP_GROWTH: usize = 1024;

/// Most sessions issue no certificate, so the records are allocated on demand.
#[derive(Default)]
pub(in crate::rpc) struct Ledger(Option<Box<Records>>);

#[derive(Default)]
struct Records {
    redeemed: NumberSet,
    revoked: NumberSet,
    /// The serials of revoked certificates, which a drain need not wait for.
    revoked_serials: NumberSet,
    /// The last expiry of the revocations that had no room for a record. Any revocable certificate that expires by then
    /// is refused with this error.
    overflow: Option<(Time, LimitError)>,
    groups: BTreeMap<RevokerId, Weak<RevocationGroup>>,
    /// The number of groups after their last purge.
    purged_group_count: usize,
    /// The exports that each revocation has yet to reach.
    pending_revocations: VecDeque<(Arc<Revocation>, GroupMembers)>,
    purge_at: Option<Time>,
}

impl Records {
    fn count_revocations(&self) -> usize {
        self.revoked.len() + self.revoked_serials.len()
    }

    fn purge_groups(&mut self) {
        self.groups.retain(|_, group| group.strong_count() > 0);
        self.purged_group_count = self.groups.len();
    }
}

impl Ledger {
    /// Counts the records of certificates that have not expired, and the revocations under way.
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |own| own.redeemed.len() + own.count_revocations() + own.pending_revocations.len())
    }

    pub fn byte_count(&self) -> usize {
        self.0.as_ref().map_or(0, |records| self.len() * RECORD_BYTES + records.groups.len() * GROUP_BYTES)
    }

    /// Returns the redeemed serials, and the revoked revokers unless one of those had no room for a record.
    pub fn clone_number_sets(&self) -> (NumberSet, Option<NumberSet>) {
        let Some(records) = &self.0 else { return (NumberSet::default(), Some(NumberSet::default())) };
        (records.redeemed.clone(), records.overflow.is_none().then(|| records.revoked.clone()))
    }

    /// Checks that the record of another redemption has room.
    pub fn check_capacity(&self, context: &Context) -> Result<(), LimitError> {
        check_record_count(context, self.0.as_ref().map_or(0, |records| records.redeemed.len()))
    }

    /// Returns whether the serial was unused.
    pub fn consume_serial(&mut self, Serial(serial): Serial, expiry: Time) -> bool {
        self.open_records(expiry).redeemed.insert_block(NumberBlock::new(serial), expiry)
    }

    /// Keeps a record, and so the session that verifies certificates, until `expiry`.
    pub fn retain_until(&mut self, expiry: Time) {
        self.open_records(expiry).redeemed.insert_block(NumberBlock { index: 0, bitmap: 0 }, expiry);
    }

    /// Returns the first serial from `serial` on that is neither redeemed nor revoked, or the largest serial.
    pub fn find_unused_serial(&self, Serial(mut serial): Serial) -> Serial {
        while let Some(records) = self.0.as_ref().filter(|_| serial < u64::MAX)
            && let bits = records.redeemed.get_bits_from(serial) | records.revoked_serials.get_bits_from(serial)
            && let count @ 1.. = bits.trailing_ones()
        {
            serial = serial.saturating_add(count.into());
        }
        Serial(serial)
    }

    /// Checks that the host can still enforce the revokers of a certificate.
    pub fn admit_revokers(&mut self, context: &Context, claims: &Claims) -> Result<(), ReferenceError> {
        let Some(records) = self.0.as_ref().filter(|_| !claims.revokers.is_empty()) else { return Ok(()) };
        self.check_revokers(&claims.revokers)?;
        if let Some((_, error)) = records.overflow.filter(|&(last_expiry, _)| claims.expiry() <= last_expiry) {
            return Err(error.into());
        }
        // Groups live as long as their gifts, so only the node's limit applies. They leave as much again for calls.
        let group_bytes = records.groups.len() * GROUP_BYTES;
        if group_bytes > context.config().max_buffered_bytes_per_peer
            && let Err(error) = context.peer.account.check(group_bytes)
        {
            self.open_records(context.now() + MIN_PURGE_INTERVAL);
            return Err(error.into());
        }
        Ok(())
    }

    /// Makes `rights` depend on each of `ids`. Their groups are first checked for use after `certificate_ttl`.
    pub fn add_revokers(
        &mut self,
        context: &Context,
        rights: &mut Rights,
        ids: &[RevokerId],
    ) -> Result<(), ReferenceError> {
        self.check_revokers(ids)?;
        for revoker in ids {
            let records = self.open_records(context.now() + context.config().certificate_ttl);
            if records.groups.len() >= 2 * records.purged_group_count + MIN_GROUP_GROWTH {
                records.purge_groups();
            }
            rights.add_group(RevocationGroup::open(
                records.groups.entry(*revoker).or_default(),
                name_revoker(context, *revoker),
            ));
        }
        Ok(())
    }

    /// Starts to end the gifts of `revoker`, whose certificates include `serials` and expire by `last_expiry`.
    pub fn revoke(
        &mut self,
        context: &mut Context,
        revoker: RevokerId,
        last_expiry: Time,
        serials: &[NumberBlock],
    ) -> Result<(), &'static str> {
        let records = self.open_records(last_expiry.max(context.now() + MIN_PURGE_INTERVAL));
        // A revocation can overtake the redemptions that it must stop.
        match check_record_count(context, records.count_revocations()) {
            _ if last_expiry <= context.now() => {}
            Ok(()) => {
                records.revoked.insert_block(NumberBlock::new(revoker.0), last_expiry);
                serials.iter().for_each(|&block| _ = records.revoked_serials.insert_block(block, last_expiry));
            }
            Err(error) => {
                let (overflow_expiry, _) = records.overflow.get_or_insert((last_expiry, error));
                *overflow_expiry = last_expiry.max(*overflow_expiry);
            }
        }
        let group = records.groups.remove(&revoker).and_then(|group| group.upgrade());
        let revocation = Revocation::new(context.address(), revoker);
        let members = group.map(|group| group.revoke(&revocation));
        if let Some(restored_members) = log_revocation(context, &revocation).filter(|members| !members.is_empty()) {
            records.pending_revocations.push_front((revocation.clone(), restored_members));
        }
        let may_confirm = revocation.may_confirm();
        records.pending_revocations.push_front((revocation, members.unwrap_or_default()));
        self.continue_revocations(context);
        // The giver would wait for its confirmation for as long as the session lasts.
        may_confirm.then_some(()).ok_or("revocations that wait for the state directory exceed max_logged_revocations")
    }

    /// Tells one export of its revocation, and further ones while the step has room. Returns whether any remain.
    #[inline]
    pub fn continue_revocations(&mut self, context: &mut Context) -> bool {
        let Some(Records { pending_revocations, .. }) = self.0.as_deref_mut() else { return false };
        while let Some((revocation, mut members)) = pending_revocations.pop_front() {
            if let Some(member) = members.find_key(..) {
                members.remove(&member);
                context.tables.outbox.post_to_export(member, ExportMessage::Revoke(revocation.clone()));
            }
            match members.is_empty() {
                true => context.tables.outbox.acknowledge_revocation(revocation),
                false => pending_revocations.push_back((revocation, members)),
            }
            if !pending_revocations.is_empty() && !context.tables.take_teardown_unit() {
                return true;
            }
        }
        false
    }

    /// The caller must from now on refuse every certificate that expires after `max_expiry`.
    pub fn limit_revocations(&mut self, max_expiry: Time) {
        let Some(records) = &mut self.0 else { return };
        let expiries = records.revoked.values_mut().chain(records.revoked_serials.values_mut());
        expiries.for_each(|(_, last_expiry)| *last_expiry = max_expiry.min(*last_expiry));
        self.open_records(max_expiry);
    }

    /// Removes the expired records. Returns when to call it again.
    #[inline]
    pub fn purge(&mut self, now: Time, certificate_ttl: Duration) -> Time {
        if let Some(records) = self.0.as_mut().filter(|records| records.purge_at <= Some(now)) {
            records.purge_groups();
            records.overflow.take_if(|(last_expiry, _)| *last_expiry <= now);
            let is_used = records.groups.len() + records.pending_revocations.len() > 0 || records.overflow.is_some();
            let sets = [&mut records.redeemed, &mut records.revoked, &mut records.revoked_serials];
            let expiries = sets.into_iter().filter_map(|set| {
                set.retain(|_, (_, last_expiry)| now < *last_expiry);
                set.values().map(|&(_, last_expiry)| last_expiry).min()
            });
            let expiry = expiries.chain(is_used.then(|| now + certificate_ttl)).min();
            records.purge_at = expiry.map(|expiry| expiry.max(now + MIN_PURGE_INTERVAL));
            self.0.take_if(|_| expiry.is_none());
        }
        self.0.as_ref().and_then(|records| records.purge_at).unwrap_or(Time::MAX)
    }

    fn check_revokers(&self, ids: &[RevokerId]) -> Result<(), ReferenceError> {
        let is_revoked = |id: &RevokerId| self.0.as_ref().is_some_and(|own| own.revoked.contains(id.0));
        if ids.iter().any(is_revoked) { Err(ReferenceError::Revoked) } else { Ok(()) }
    }

    fn open_records(&mut self, purge_at: Time) -> &mut Records {
        let records = self.0.get_or_insert_default();
        records.purge_at = Some(records.purge_at.map_or(purge_at, |earlier| earlier.min(purge_at)));
        records
    }
}

/// Checks that a session with `record_count` records of one kind may have more.
fn check_record_count(context: &Context, record_count: usize) -> Result<(), LimitError> {
    Limit::BufferedBytesPerPeer.check(record_count * RECORD_BYTES, context.config().max_buffered_bytes_per_peer)?;
    context.peer.account.check_guarantee_or_limit()
}
