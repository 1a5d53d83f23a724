//! The `known_pair_share` of workers and shards, which meet before the run.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result};
use rand::Rng;

use super::{driver::Driver, schedule::draw_assignments, system::System};
use crate::plan::{NodeIndex, Plan, Role};

/// The time in which a worker must have met its shards, and their sessions must have closed.
const MEETING_TIMEOUT: Duration = Duration::from_secs(110);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Makes one call to each shard that this process knows, and waits until those sessions have closed.
pub async fn meet_known_shards(driver: &Driver, system: &'static impl System) -> Result<()> {
    if driver.process.generation > 0 {
        return Ok(());
    }
    let shards = list_known_shards(driver.plan(), driver.index());
    let meetings = async {
        for &shard in &shards {
            // The nodes of other machines may not be listening yet.
            while system.ping_node(shard).await.is_err() {
                driver.sleep_for(RETRY_DELAY).await;
            }
        }
        while system.close_sessions(&shards) > 0 {
            driver.sleep_for(RETRY_DELAY).await;
        }
    };
    tokio::time::timeout(MEETING_TIMEOUT, meetings).await.with_context(|| {
        format!("`known_pair_share`: the sessions with {shards:?} did not open and close within {MEETING_TIMEOUT:?}")
    })
}

/// Leaves out the shards that `node` will never call, since all pairs of a large grid would take minutes to meet.
fn list_known_shards(plan: &Plan, node: NodeIndex) -> Vec<NodeIndex> {
    let (workload, share) = (&plan.workload, plan.workload.jobs.known_pair_share);
    if share == 0.0 || plan.get_role(node) != Role::Worker || !plan.is_base_node(node) {
        return Vec::new();
    }
    let stampedes = plan.stampedes.iter().filter(|stampede| stampede.recipients.contains(&node));
    let mut shards: BTreeSet<_> = stampedes.map(|stampede| stampede.shard).collect();
    if workload.regift.is_some() || workload.reissue.is_some() {
        shards.extend(plan.shards.clone());
    } else {
        let schedulers = plan.schedulers.clone().filter(|&scheduler| plan.is_worker_of(node, scheduler));
        let assignments = schedulers.flat_map(|scheduler| draw_assignments(plan, scheduler));
        let handoffs =
            assignments.filter(|assignment| assignment.worker == node).flat_map(|assignment| assignment.handoffs);
        shards.extend(handoffs.map(|handoff| handoff.shard));
    }
    let is_known =
        |&shard: &_| plan.create_rng("known pairs", u64::from(node) << 32 | u64::from(shard)).random_bool(share);
    shards.into_iter().filter(is_known).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::tests::plan_smoke;

    #[test]
    fn share_of_the_scheduled_pairs_is_known() {
        for (share, expected_range) in [("0", 0.0..=0.0), ("0.5", 0.35..=0.65), ("1", 1.0..=1.0)] {
            let plan = plan_smoke(&[&format!("jobs.known_pair_share={share}"), "scale.one_machine.shards=20"]);
            let known_shards: Vec<_> = (0..plan.get_node_count()).map(|node| list_known_shards(&plan, node)).collect();
            let assignments = plan.schedulers.clone().flat_map(|scheduler| draw_assignments(&plan, scheduler));
            let pairs: BTreeSet<_> = assignments
                .flat_map(|assignment| {
                    assignment.handoffs.into_iter().map(move |handoff| (assignment.worker, handoff.shard))
                })
                .collect();
            let known_count =
                pairs.iter().filter(|(worker, shard)| known_shards[*worker as usize].contains(shard)).count();
            assert!(
                expected_range.contains(&(known_count as f64 / pairs.len() as f64)),
                "{known_count} of {}",
                pairs.len()
            );
        }
    }
}
