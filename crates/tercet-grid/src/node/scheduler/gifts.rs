//! Turns the handoffs of an assignment into gifts: read-only inputs and writable outputs.

use std::sync::{Arc, Weak};

use tercet::{Grant, NodeId, Remote, Revoker};
use tercet_check::{Event, GiftId, ObjectId};

use super::Scheduler;
use crate::{
    node::{
        driver::Driver,
        interface::{Capability, Gift, Method, ObjectDescriptor, ObjectRef, Peer},
        link::Connection,
        reference::RecordedReference,
        schedule::{Assignment, CallShape, Handoff},
    },
    plan::NodeIndex,
};

impl Scheduler {
    /// Makes the giver's calls and the gifts of `assignment`. Fails with the index of an unreachable shard.
    pub(super) fn prepare_gifts(
        &self,
        assignment: &Assignment,
        worker: &Peer,
        is_revocable: bool,
    ) -> Result<(Vec<Gift>, Vec<Revocation>), NodeIndex> {
        let (driver, rng) = (self.driver, &mut assignment.job.create_rng("scheduler"));
        let find_connection = |handoff: &Handoff| self.links[&handoff.shard].get_connection().ok_or(handoff.shard);
        let connections = assignment.handoffs.iter().map(find_connection).collect::<Result<Vec<_>, _>>()?;
        let outputs = self.rates.find_outputs(driver.workload(), assignment.job, assignment.count_used_references());
        let (mut outputs, mut gifts, mut revocations) = (outputs.into_iter(), Vec::new(), Vec::new());

        for (handoff, connection) in assignment.handoffs.iter().zip(connections) {
            let reference = match handoff.object_index {
                Some(index) => connection.objects[&index].clone(),
                None => create_fresh_object(driver, &connection),
            };
            for _ in 0..handoff.giver_call_count {
                driver.spawn(reference.query_unscored(CallShape::draw(&driver.workload().calls, rng)));
            }
            let hops = self.draw_chain(assignment, &reference, rng);
            let gift = reference.give(worker.name);
            let is_output = handoff.is_used && outputs.next() == Some(true);
            let mut remote = if is_output { reference.remote.clone() } else { make_read_only(&reference, gift.id) };
            if is_revocable {
                let revoker;
                (remote, revoker) = remote.revocable();
                revocations.push(Revocation { gift: gift.id, revoker, reference: Arc::downgrade(&reference) });
            }
            gifts.push(Gift { capability: Capability::Reference(remote), is_used: handoff.is_used, hops, ..gift });
        }
        Ok((gifts, revocations))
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

/// Replaces the references in `gifts` by certificates. Fails with the index of the host of a broken reference.
pub(super) async fn convert_to_certificates(gifts: &mut [Gift], recipient: NodeId) -> Result<(), NodeIndex> {
    for gift in gifts {
        if let Capability::Reference(remote) = &gift.capability {
            let certificate = remote.issue_certificate(recipient).await.or(Err(gift.object.host))?;
            gift.capability = Capability::Certificate(Box::new(certificate));
        }
    }
    Ok(())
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
