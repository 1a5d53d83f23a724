//! Draws the holders of a chain of onward gifts.
//!
//! A chain carries references to its holders' services. A holder can therefore pass a gift on at once, before its own
//! handoff is confirmed, to a node that it has never contacted.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use super::Scheduler;
use crate::{
    harness::schedule::Assignment,
    node::{interface::Hop, reference::RecordedReference, regift},
    plan::NodeIndex,
    workload::NextHolder,
};

/// The time for which an `existing_holder` keeps its first reference, so that the chain finds it there.
const EXISTING_HOLD_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum HolderKind {
    OtherWorker,
    ExistingHolder,
    EarlierGiver,
    Host,
    SameNode,
}

impl Scheduler {
    /// Draws the hops that follow the gift of `reference`, if any. An unreachable holder ends the chain.
    pub(super) fn draw_chain(
        &self,
        assignment: &Assignment,
        reference: &RecordedReference,
        rng: &mut SmallRng,
    ) -> Vec<Hop> {
        let spec = self.driver.workload().regift.as_ref();
        let Some(spec) = spec.filter(|spec| rng.random_bool(spec.share)) else { return Vec::new() };
        let (mut givers, mut holder) = (vec![self.driver.index()], assignment.worker);
        let hop_count = spec.hops.sample_integer(rng);
        let draw_hop = |_| {
            let next_holder = match draw_holder_kind(&spec.next_holder, rng)? {
                HolderKind::OtherWorker => self.draw_other_worker(holder, rng)?,
                HolderKind::ExistingHolder => {
                    // The worker gets the object from the scheduler now, and again through the chain.
                    let worker = self.draw_other_worker(holder, rng)?;
                    let (class, peer) = (assignment.job.class, self.find_peer(worker)?);
                    let gift = reference.give(peer.name);
                    self.driver.spawn(regift::send_gift(self.driver, class, gift, &peer, EXISTING_HOLD_TIME));
                    worker
                }
                HolderKind::EarlierGiver => *givers.choose(rng)?,
                HolderKind::Host => reference.history.object.host,
                HolderKind::SameNode => holder,
            };
            let fork = rng.random_bool(spec.fork_share).then(|| self.find_peer(self.draw_other_worker(holder, rng)?));
            givers.push(std::mem::replace(&mut holder, next_holder));
            Some(Hop { seed: rng.random(), recipient: self.find_peer(next_holder)?, fork: fork.flatten() })
        };
        (0..hop_count).map_while(draw_hop).collect()
    }

    fn draw_other_worker(&self, holder: NodeIndex, rng: &mut SmallRng) -> Option<NodeIndex> {
        self.workers.choose_multiple(rng, 2).copied().find(|&worker| worker != holder)
    }
}

fn draw_holder_kind(weights: &NextHolder, rng: &mut SmallRng) -> Option<HolderKind> {
    let kinds = [
        (HolderKind::OtherWorker, weights.other_worker),
        (HolderKind::ExistingHolder, weights.existing_holder),
        (HolderKind::EarlierGiver, weights.earlier_giver),
        (HolderKind::Host, weights.host),
        (HolderKind::SameNode, weights.same_node),
    ];
    Some(kinds.choose_weighted(rng, |&(_, weight)| weight).ok()?.0)
}
