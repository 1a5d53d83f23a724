//! No restart revives a right that has ended.

use tercet::*;

use crate::host::*;

async fn start_node_of_earlier_release() -> Node {
    let config = Config { masked_features: tercet_proto::Features::all(), ..Config::default() };
    Node::builder().config(config).start().await.unwrap()
}

#[tokio::test]
async fn revoker_ends_restored_gifts_and_those_that_are_not_restored_yet() {
    let mut host = Host::start("").await;
    let (_, counter) = host.open_counter(1).await;
    let (revocable, revoker) = counter.revocable();
    let [(_, restored), (_, idle), (_, unrelated)] =
        [give_counter(&revocable).await, give_counter(&revocable).await, give_counter(&counter).await];
    let sibling = idle.open_sibling(2).await.unwrap();
    sibling.ready().await.unwrap();
    drop((counter, revocable));
    host.restart().await;
    assert_eq!(read_after_restart(&restored).await, Ok(0));
    let (_, onward) = give_counter(&restored).await;
    revoker.revoke().await.unwrap();
    assert_matches!(restored.get().await, Err(CallError::NotExecuted(_)));
    assert_eq!(onward.closed().await, ReferenceError::Revoked);
    host.restart().await;
    assert_eq!(read_after_restart(&idle).await, Err(ReferenceError::Revoked));
    assert_eq!(read_after_restart(&sibling).await, Err(ReferenceError::Revoked));
    assert_eq!(read_after_restart(&unrelated).await, Ok(0));
}

#[tokio::test]
async fn revocation_during_an_outage_reaches_the_successor_even_if_its_revoker_is_dropped() {
    let mut host = Host::start("").await;
    let (_giver, counter) = host.open_counter(1).await;
    let [(first, awaited), (second, dropped)] = [counter.revocable(), counter.revocable()];
    let gifts = [give_counter(&first).await, give_counter(&second).await];
    host.shut_down().await;
    wait_for_state(&counter, ReferenceState::Restoring).await;
    let confirmation = awaited.revoke();
    drop((dropped.revoke(), dropped, first, second, counter));
    host.resume().await;
    confirmation.await.unwrap();
    for (_, gift) in gifts {
        assert_eq!(tokio::time::timeout(TIMEOUT, gift.closed()).await, Ok(ReferenceError::Revoked));
    }
}

#[tokio::test]
async fn host_with_another_state_confirms_no_earlier_revocation() {
    let mut host = Host::start("").await;
    let (giver, counter) = host.open_counter(1).await;
    let (revocable, revoker) = counter.revocable();
    let _gift = give_counter(&revocable).await;
    host.kill().await;
    std::fs::rename(host.get_path("tercet"), host.get_path("unmounted")).unwrap();
    host.resume().await;
    let _store = host.connect(&giver).await;
    assert_eq!(revoker.revoke().await, Err(ReferenceError::RestoreRefused));
}

#[tokio::test]
async fn gift_is_not_restored_if_its_revoker_would_no_longer_work() {
    let mut host = Host::start("").await;
    let giver = start_node_of_earlier_release().await;
    let store = host.connect(&giver).await;
    let counter = store.open(1).await.unwrap();
    let (_, plain) = give_counter(&counter).await;
    let (_, of_old_revoker) = give_counter(&counter.revocable().0).await;
    let (_, of_host_revoker) = give_counter(&store.open_revocable(1).await.unwrap()).await;
    host.restart().await;
    assert_eq!(read_after_restart(&plain).await, Ok(0));
    for broken in [counter, of_old_revoker, of_host_revoker] {
        assert_eq!(read_after_restart(&broken).await, Err(ReferenceError::Session(SessionError::Reset)));
    }
}

/// The holder's runtime does not run between the restart and the eviction, so it restores nothing before that.
#[test]
fn eviction_ends_earlier_tokens_but_not_later_ones() {
    let [runtime, holder_runtime] =
        [(); 2].map(|()| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
    let mut host = runtime.block_on(Host::start(""));
    let (node, earlier) = holder_runtime.block_on(host.open_counter(1));
    runtime.block_on(async {
        host.restart().await;
        assert_eq!(host.connect(&start_node().await).await.evict(node.id()).await, Ok(Ok(0)));
    });
    let later = holder_runtime.block_on(async {
        let later = host.connect(&node).await.open(1).await.unwrap();
        later.ready().await.map(|()| later).unwrap()
    });
    runtime.block_on(host.restart());
    holder_runtime.block_on(async {
        assert_eq!(read_after_restart(&earlier).await, Err(ReferenceError::Session(SessionError::Evicted)));
        assert_eq!(read_after_restart(&later).await, Ok(0));
    });
}
