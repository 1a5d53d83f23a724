//! The choice of a replica, and the rules for repeating a call.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tercet::{CallError, Config, Node, NodeKey, RejectReason, Remote, ReplicaError, ReplicaSet, UnknownReason, Uri};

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

#[test]
fn new_set_chooses_the_member_of_the_key_and_not_the_first_to_connect() {
    let [runtime, paused_runtime] = [(); 2].map(|()| create_runtime());
    let hosts = [runtime.block_on(start_node()), paused_runtime.block_on(start_node())];
    let ids = hosts.each_ref().map(Node::id);
    let key = [(0..=u8::MAX).find(|&key| tercet::choose_id_by_key(ids, &[key]) == Some(ids[1])).unwrap()];
    runtime.block_on(async {
        let replicas = ReplicaSet::<ServiceRef>::new(&start_node().await, hosts.iter().map(publish_server));
        replicas.get_handle(ids[0]).unwrap().ready().await.unwrap();
        let mut choice = std::pin::pin!(replicas.choose_by_key(&key));
        assert!(futures_util::FutureExt::now_or_never(choice.as_mut()).is_none());
        let (_sender, receiver) = tokio::sync::oneshot::channel::<()>();
        std::thread::spawn(move || paused_runtime.block_on(receiver));
        assert_eq!(choice.await.unwrap().id, ids[1]);
    });
}

fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

#[tokio::test]
async fn key_of_a_member_that_never_answers_moves_after_its_first_attempt() {
    let client = start_node_with(Config { handoff_timeout: Duration::from_secs(2), ..create_config() }).await;
    let (host, silent_socket) = (start_node().await, std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let silent_uri = Uri::new(&NodeKey::generate(), "object", [silent_socket.local_addr().unwrap().into()]);
    let ids = [host.id(), silent_uri.node_id()];
    let key = (0..=u8::MAX).find(|&key| tercet::choose_id_by_key(ids, &[key]) == Some(ids[1])).unwrap();
    let uris = vec![publish_server(&host), silent_uri];
    let replicas = ReplicaSet::<ServiceRef>::new(&client, uris.clone());
    assert_eq!(replicas.choose_by_key(&[key]).await.unwrap().id, host.id());

    let replicas = ReplicaSet::<ServiceRef>::new(&client, []);
    replicas.follow_uris(futures_util::stream::once(async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        uris
    }));
    assert_eq!(replicas.choose_by_key(&[key]).await.unwrap().id, host.id());
}

#[tokio::test]
async fn closure_is_repeated_only_if_none_of_its_calls_can_have_run() {
    let (hosts, _, replicas) = start_replicas().await;
    let server = Arc::new(Server::default());
    let other = ServiceRef::new(&hosts[0], server.clone());
    let refused = CallError::NotExecuted(RejectReason::ShuttingDown);
    for (case_index, expected_count) in [1, 1, 1, 1, 3].into_iter().enumerate() {
        let mut attempt_count = 0;
        let result = replicas.call(|service| {
            attempt_count += 1;
            let (other, refused) = (&other, refused.clone());
            async move {
                match case_index {
                    0 => _ = service.take_reference().pipeline().append(1).await?,
                    1 => service.append(1).detach()?,
                    2 => _ = other.append(1).await?,
                    3 => _ = tokio::spawn(async move { service.append(1).await }).await.unwrap()?,
                    _ => _ = service.as_reference().call_dynamic("absent", 0.into()).await.unwrap_err(),
                }
                Err::<(), _>(refused)
            }
        });
        let is_not_executed = matches!(result.await.unwrap_err(), ReplicaError::Call(CallError::NotExecuted(_)));
        assert_eq!(
            (attempt_count, is_not_executed),
            (expected_count, expected_count == 3),
            "case_index = {case_index}"
        );
    }
}

#[tokio::test]
async fn pipeline_whose_first_call_is_unknown_is_repeated_only_if_it_is_idempotent() {
    for (is_idempotent, expected_count) in [(false, 1), (true, 3)] {
        let (_hosts, _, replicas) = start_replicas().await;
        let mut attempt_count = 0;
        let make_call = |service: ServiceRef| {
            attempt_count += 1;
            // The call behind this one times out, while the call with a stream is still unsent.
            service.append_after_permit(1).detach().unwrap();
            let child = service.with_timeout(Duration::from_millis(50)).create_child().pipeline();
            child.upload(vec![1].into())
        };
        let result =
            if is_idempotent { replicas.call_idempotent(make_call).await } else { replicas.call(make_call).await };
        assert!(matches!(result, Err(ReplicaError::Call(CallError::OutcomeUnknown(_)))), "{result:?}");
        assert_eq!(attempt_count, expected_count);
    }
}

#[test]
fn waits_end_in_errors_after_the_runtime_of_the_node_has_ended() {
    let runtime = create_runtime();
    let (hosts, _, replicas) = runtime.block_on(start_replicas());
    drop(runtime);
    let wait_for_errors = async {
        // The first waits of a task end before they poll a timer.
        for _ in 0..300 {
            assert_eq!(replicas.call(|service| service.append(1)).await, Err(ReplicaError::Unavailable));
            replicas.get_handle(hosts[0].id()).unwrap().ready().await.unwrap_err();
        }
    };
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(wait_for_errors);
}
