//! The choice of a replica, and the rules for repeating a call.

use std::collections::HashSet;
use std::time::Duration;

use tercet::{CallError, Node, RejectReason, ReplicaSet, UnknownReason, Uri};

use crate::support::*;

async fn start_replicas() -> (Vec<Node>, Vec<Uri>, ReplicaSet<ServiceRef>) {
    let hosts = vec![start_node().await, start_node().await, start_node().await];
    let uris = Vec::from_iter(hosts.iter().map(publish_server));
    let replicas = ReplicaSet::new(&start_node().await, uris.clone());
    for host in &hosts {
        replicas.get_handle(host.id()).unwrap().ready().await.unwrap();
    }
    (hosts, uris, replicas)
}

#[tokio::test]
async fn most_loaded_replica_is_never_chosen() {
    let (_hosts, _, replicas) = start_replicas().await;
    let loaded = replicas.choose_by_load().await.unwrap();
    for _ in 0..100 {
        assert_ne!(replicas.choose_by_load().await.unwrap().id, loaded.id);
    }
}

#[tokio::test]
async fn removing_a_member_moves_only_its_keys() {
    let (hosts, uris, replicas) = start_replicas().await;
    let mut owners = Vec::new();
    for key in 0..=u8::MAX {
        owners.push((key, replicas.choose_by_key(&[key]).await.unwrap().id));
    }
    assert_eq!(owners.iter().map(|owner| owner.1).collect::<HashSet<_>>().len(), 3);
    replicas.follow_uris(futures_util::stream::iter([uris[1..].to_vec()]));
    wait_until(|| replicas.list_ids().len() == 2).await;
    for (key, id) in owners {
        assert_eq!(replicas.choose_by_key(&[key]).await.unwrap().id != id, id == hosts[0].id());
    }
}

#[tokio::test]
async fn retries_depend_on_the_outcome_and_the_budget() {
    let (_hosts, _, replicas) = start_replicas().await;
    let refused = CallError::NotExecuted(RejectReason::ShuttingDown);
    let unknown = CallError::OutcomeUnknown(UnknownReason::Timeout { timeout: Duration::ZERO });
    let count_attempts = async |is_idempotent, first_error: &CallError| {
        let mut attempt_count = 0;
        let fail_call = |_| {
            attempt_count += 1;
            std::future::ready(Err::<(), _>(if attempt_count == 1 { first_error } else { &refused }.clone()))
        };
        let result =
            if is_idempotent { replicas.call_idempotent(fail_call).await } else { replicas.call(fail_call).await };
        assert_eq!(result, Err(first_error.clone().into()));
        attempt_count
    };
    assert_eq!(count_attempts(false, &unknown).await, 1);
    assert_eq!(count_attempts(true, &unknown).await, 3);
    assert_eq!(count_attempts(true, &CallError::NotExecuted(RejectReason::Cancelled)).await, 1);
    let mut retry_count = 0;
    for _ in 0..1000 {
        retry_count += count_attempts(false, &refused).await - 1;
    }
    assert!((290..=300).contains(&retry_count), "{retry_count}");
}
