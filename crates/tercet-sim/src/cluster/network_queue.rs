//! First calls behind a long network queue (`journal/bugs/driver-starvation/stampede-behind-a-network-queue.md`).

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tercet::Node;
use tokio::time::sleep;

use super::invariants::{Host, StoreRef};
use super::tests::{run_simulation, start_nodes};
use crate::workload::{Bottleneck, Plan, Scale, Scenario};

/// The host's link needs 3 s for their first messages, which exceeds the start window of 2.5 s.
const WORKER_COUNT: usize = 700;
const LONG_QUEUE: Duration = Duration::from_secs(3600);

/// Within `arrival_period`, each worker gets a gift and calls it once. The host's link has 1 Mbit/s, and queues for `max_wait`.
pub(super) fn assert_first_calls_succeed(worker_count: usize, arrival_period: Duration, max_wait: Duration) {
    let scale = Scale { worker_count, duration: Duration::from_secs(1), rate_factor: 1 };
    let mut plan = Plan::generate(Scenario::Stampede, 0, scale);
    plan.nodes[0].link.bottleneck = Some(Bottleneck { mbit_per_s: 1, max_wait, foreign_delay: [Duration::ZERO; 2] });
    plan.nodes[0].partition_count = 1;
    let results = run_simulation(async {
        let (nodes, _) = start_nodes(&plan, worker_count + 2).await;
        let publish_store = |node: &Node| node.publish("store", &StoreRef::new(node, Host(Arc::default()))).unwrap();
        let (giver, uris) = (&nodes[1], Vec::from_iter(nodes[2..].iter().map(publish_store)));
        let store: &StoreRef = &giver.connect(&publish_store(&nodes[0])).await.unwrap();
        let workers = try_join_all(uris.iter().map(|uri| giver.connect::<StoreRef>(uri))).await.unwrap();
        join_all(workers.iter().zip(0..).map(|(worker, index)| async move {
            sleep(arrival_period * index / worker_count as u32).await;
            worker.assign(store.clone()).await
        }))
        .await
    });
    let failures = Vec::from_iter(results.iter().filter(|result| !matches!(result, Ok(Ok(())))));
    assert!(failures.is_empty(), "{} of {worker_count} first calls have failed: {:?}", failures.len(), failures[0]);
}

#[test]
fn first_calls_succeed_if_they_arrive_within_the_rate_of_the_link() {
    assert_first_calls_succeed(WORKER_COUNT, Duration::from_millis(3500), LONG_QUEUE);
}

/// K315.
#[test]
#[should_panic(expected = "first calls have failed: Err(OutcomeUnknown(Timeout")]
fn first_calls_succeed_behind_a_queue_that_outlasts_the_start_window() {
    assert_first_calls_succeed(WORKER_COUNT, Duration::ZERO, LONG_QUEUE);
}
