//! Chains of onward gifts. The scheduler draws the holders of a chain, and each holder performs one hop.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    interface::{Gift, Hop, Peer},
    reference::ScoredReference,
};
use crate::{
    harness::{driver::Driver, schedule::CallShape, system::ObjectReference, traffic::OperationGroup},
    measure::{Class, ReferenceStart},
    workload::{Regift, Trigger},
};

/// Calls the object of an onward gift, continues its chain, and waits until the chain has ended.
pub async fn accept_gift(driver: &'static Driver, class: Class, gift: Gift, hold_time: Duration) {
    let group = OperationGroup::new(driver, class);
    let (reference, handoff) = ScoredReference::receive(&group, &gift);
    group.spawn(handoff);
    drop(gift.capability);
    group.spawn(reference.recorded.query_unscored(CallShape::default()));
    start_chain(reference.clone(), gift.hops);
    match hold_time {
        Duration::ZERO => drop(reference),
        _ => drop(driver.spawn(driver.sleep_for(hold_time).map(|()| drop(reference)))),
    }
    group.close();
    group.wait().await;
}

/// Passes `reference` along `hops`, as an operation of the reference's group.
pub fn start_chain(reference: Arc<ScoredReference>, hops: Vec<Hop>) {
    let mut hops = hops.into_iter();
    if let Some((hop, regift)) = hops.next().zip(reference.group.driver.workload().regift.as_ref()) {
        reference.group.clone().spawn(async move {
            perform_hop(&reference, regift, hop, hops.collect()).await;
            true
        });
    }
}

async fn perform_hop(reference: &ScoredReference, regift: &Regift, hop: Hop, later_hops: Vec<Hop>) {
    let (driver, rng) = (reference.group.driver, &mut SmallRng::seed_from_u64(hop.seed));
    driver.sleep_for(Duration::from_secs_f64(regift.wait_ms.sample(rng) / 1e3)).await;
    for index in 0..regift.calls_before.sample_integer(rng) {
        let mut shape = CallShape::draw(&driver.workload().calls, rng);
        if index == 0 && rng.random_bool(regift.large_predecessor_share) {
            shape.request_bytes = regift.large_predecessor_bytes as usize;
        }
        reference.group.spawn(reference.recorded.query_unscored(shape));
    }
    pass_reference(reference, hop.recipient, later_hops);
    if let Some(recipient) = hop.fork {
        pass_reference(reference, recipient, Vec::new());
    }
    if !rng.random_bool(regift.drop_after_share) {
        reference.group.spawn(reference.recorded.query_unscored(CallShape::draw(&driver.workload().calls, rng)));
    }
}

fn pass_reference(reference: &ScoredReference, recipient: Peer, hops: Vec<Hop>) {
    let OperationGroup { driver, class, .. } = *reference.group;
    let givers = [&reference.givers[..], &[driver.index()]].concat();
    let gift = Gift { givers, hops, ..reference.recorded.give(recipient.name) };
    // The giver's own job succeeds even if the recipient fails.
    reference.group.spawn(send_gift(driver, class, gift, &recipient, Duration::ZERO).map(|()| true));
}

/// Sends `gift` to `recipient`, which holds it for at least `hold_time`. The future ends with the gift's chain.
pub fn send_gift(
    driver: &'static Driver,
    class: Class,
    gift: Gift,
    recipient: &Peer,
    hold_time: Duration,
) -> impl Future<Output = ()> + use<> {
    let (send_time, recipient_index) = (driver.now(), recipient.name.identity);
    let start = ReferenceStart { class, host: gift.object.host, givers: gift.givers.clone() };
    // Each holder's timeout exceeds the next one's, so that only the hop that fails reports a failure.
    let timeout = driver.call_timeout() * (gift.hops.len() as u32 + 2);
    let call = recipient.service.accept_gift(class, gift, hold_time).timeout(timeout);
    async move {
        driver.trigger_kill_after_send().await;
        match call.await {
            Ok(()) => driver.process.trigger_kill_giver(Trigger::AfterComplete),
            Err(error) => {
                driver.log(format_args!("a gift to node {recipient_index} failed: {error}"));
                driver.meter().record_lost_gift(start, recipient_index, send_time);
            }
        }
    }
}
