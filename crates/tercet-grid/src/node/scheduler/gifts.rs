//! Turns the handoffs of an assignment into gifts: read-only inputs and writable outputs.

use std::sync::{Arc, Weak};

use futures_util::future::join_all;
use rand::rngs::SmallRng;
use tercet::{Grant, Remote, Revoker};
use tercet_check::{Event, GiftId, ObjectId};

use super::Scheduler;
use crate::{
    harness::{
        driver::Driver,
        message::{Method, ObjectDescriptor},
        schedule::{Assignment, CallShape, Handoff},
        system::ObjectReference,
    },
    measure::Class,
    node::{
        behavior,
        interface::{Capability, Gift, ObjectRef, Peer},
        link::Connection,
        reference::RecordedReference,
    },
    plan::NodeIndex,
    workload::ReadMode,
};

/// A handoff whose shard is reachable.
pub(super) struct PlannedGift<'a> {
    handoff: &'a Handoff,
    pub connection: Arc<Connection>,
    reference: Arc<RecordedReference>,
    is_output: bool,
}

impl Scheduler {
    /// Lists the gifts of `assignment`, and creates its fresh objects. Fails with the index of an unreachable shard.
    pub(super) async fn plan_gifts<'a>(&self, assignment: &'a Assignment) -> Result<Vec<PlannedGift<'a>>, NodeIndex> {
        let used_count = assignment.count_used_references();
        let mut outputs = self.rates.find_outputs(self.driver.workload(), assignment.job, used_count).into_iter();
        let find_connection = |handoff: &Handoff| self.links[&handoff.shard].get_connection().ok_or(handoff.shard);
        let connections = assignment.handoffs.iter().map(find_connection).collect::<Result<Vec<_>, _>>()?;
        let plan_gift = |(handoff, connection): (&'a Handoff, Arc<Connection>)| {
            let reference = match handoff.object_index {
                Some(index) => connection.objects[&index].clone(),
                None => create_fresh_object(self.driver, &connection),
            };
            PlannedGift { handoff, connection, reference, is_output: handoff.is_used && outputs.next() == Some(true) }
        };
        let gifts = Vec::from_iter(assignment.handoffs.iter().zip(connections).map(plan_gift));
        // A certificate needs a confirmed reference, and must be issued at the time at which its gift is recorded.
        if behavior::needs_certificates(self.driver.plan(), assignment.worker) {
            for gift in &gifts {
                Box::pin(gift.reference.remote.ready()).await.or(Err(gift.handoff.shard))?;
            }
        }
        Ok(gifts)
    }

    /// Makes the giver's calls and the `planned_gifts`. With `revocations`, the gifts are revocable.
    pub(super) fn prepare_gifts(
        &self,
        assignment: &Assignment,
        planned_gifts: &[PlannedGift],
        worker: &Peer,
        rng: &mut SmallRng,
        mut revocations: Option<&mut Vec<Revocation>>,
    ) -> Vec<Gift> {
        let (driver, mut gifts) = (self.driver, Vec::with_capacity(planned_gifts.len()));
        let mut giver_calls = Vec::new();
        // The reference to a blob would inherit a restriction to the object's methods.
        let has_blob = matches!(assignment.job.class, Class::Stampede(index)
            if driver.plan().stampedes[index as usize].spec.read_mode == ReadMode::Blob);
        for &PlannedGift { handoff, ref reference, is_output, .. } in planned_gifts {
            for _ in 0..handoff.giver_call_count {
                giver_calls.push(reference.query_unscored(CallShape::draw(&driver.workload().calls, rng)));
            }
            let hops = self.draw_chain(assignment, reference, rng);
            let gift = reference.give(worker.name);
            let mut remote =
                if is_output || has_blob { reference.remote.clone() } else { make_read_only(reference, gift.id) };
            if let Class::Weighted(index) = assignment.job.class {
                remote = remote.select_class(&driver.workload().classes[index as usize].name);
            }
            if let Some(revocations) = &mut revocations {
                let revoker;
                (remote, revoker) = remote.revocable();
                revocations.push(Revocation { gift: gift.id, revoker, reference: Arc::downgrade(reference) });
            }
            gifts.push(Gift { capability: Capability::Reference(remote), is_used: handoff.is_used, hops, ..gift });
        }
        if !giver_calls.is_empty() {
            driver.spawn(join_all(giver_calls));
        }
        gifts
    }
}

/// Returns a pipelined reference, so that the assignment does not wait for the shard's reply.
fn create_fresh_object(driver: &'static Driver, shard: &Connection) -> Arc<RecordedReference> {
    let object =
        ObjectDescriptor { id: ObjectId(driver.allocate_id()), host: shard.peer.name.identity, is_fresh: true };
    Arc::new(RecordedReference::acquire(driver, object, shard.peer.service.create_object(object.id).pipeline()))
}

fn make_read_only(reference: &RecordedReference, gift: GiftId) -> ObjectRef {
    let methods = Method::READ_ONLY.iter().map(|&method| 1 << method as u8).sum();
    reference.history.driver.record(Event::Restrict { gift, methods, lifetime_ms: None, onward_gifts: true });
    reference.remote.restrict(Grant::new().methods(Method::READ_ONLY.map(Method::name)))
}

/// Replaces the references in `gifts` by certificates if `worker` needs that. Fails with the host of a broken reference.
pub(super) async fn adapt_to_recipient(
    driver: &Driver,
    mut gifts: Vec<Gift>,
    worker: NodeIndex,
) -> Result<Vec<Gift>, NodeIndex> {
    if !behavior::needs_certificates(driver.plan(), worker) {
        return Ok(gifts);
    }
    let recipient = driver.plan().get_key(worker).id();
    for gift in &mut gifts {
        if let Capability::Reference(remote) = &gift.capability {
            let certificate = remote.issue_certificate(recipient).await.or(Err(gift.object.host))?;
            gift.capability = Capability::Certificate(Box::new(certificate));
        }
    }
    Ok(gifts)
}

/// The means to revoke one gift.
pub(super) struct Revocation {
    gift: GiftId,
    revoker: Revoker,
    /// The reference that was given. That of a fresh object is released right after the gift.
    reference: Weak<RecordedReference>,
}

impl Revocation {
    /// Revokes the gift, and waits until the host has confirmed that or has become unreachable.
    pub async fn revoke(self, driver: &Driver) {
        if self.revoker.revoke().await.is_ok() {
            driver.record(Event::Revoke { gift: self.gift });
            if let Some(reference) = self.reference.upgrade() {
                // This call marks the revocation in the host's execution order, which needs no common clock.
                driver.spawn(reference.query_unscored(CallShape::default()));
            }
        }
    }
}
