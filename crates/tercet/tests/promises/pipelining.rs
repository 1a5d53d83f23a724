//! Calls on a pending result need no round trip and are never relayed.

use tercet::CallError::NotExecuted;
use tercet::{Grant, ReferenceError, Remote};

use crate::network::Conditions;
use crate::peer::{Peer, wait_until};
use crate::store::{MIB, create_padding};

#[tokio::test]
async fn five_dependent_calls_run_before_any_reply_arrives() {
    let [host, caller] = Peer::start_group().await;
    let store = caller.connect_to(&host).await;
    host.set_conditions_to(&caller, Conditions::HELD);
    let call = (1..=4).fold(store, |parent, entry| parent.create_child(entry).pipeline()).append(5);
    host.wait_for_entries(&[1, 2, 3, 4, 5]).await;

    caller.set_conditions_to(&host, Conditions::HELD);
    host.set_conditions_to(&caller, Conditions::HEALTHY);
    call.await.unwrap();
}

#[tokio::test]
async fn calls_on_a_result_on_a_third_node_keep_their_order_and_bypass_the_callee() {
    let [host, callee, caller] = Peer::start_group().await;
    let store = callee.connect_to(&host).await;
    store.append(1).detach().unwrap();
    callee.state.references.lock().push(store);

    caller.set_conditions_to(&host, Conditions::HELD);
    let lookup = caller.connect_to(&callee).await.take_reference();
    let result = lookup.pipeline();
    let early_calls = [result.append(2), result.append_padded(3, create_padding(MIB)), result.append(4)];
    let late_call = lookup.await.unwrap().unwrap().append(5);
    host.assert_final_entries(&[1]).await;

    caller.set_conditions_to(&host, Conditions::HEALTHY);
    futures_util::future::try_join_all(early_calls.into_iter().chain([late_call])).await.unwrap();
    assert_eq!(host.get_entries(), [1, 2, 3, 4, 5]);
    assert!(caller.get_link_to(&callee).get_byte_count() < 100_000, "the large call went to the callee");
}

#[tokio::test]
async fn pending_result_can_be_given_with_gift_order() {
    let [host, giver, recipient] = Peer::start_group().await;
    let store = giver.connect_to(&host).await;
    store.wait_for_barrier().detach().unwrap();
    let child = store.create_child(1).pipeline();
    child.append(2).detach().unwrap();
    giver.connect_to(&recipient).await.save_reference(child).await.unwrap();
    let call = recipient.take_reference().await.append(3);
    host.state.barrier.cancel();
    call.await.unwrap();
    assert_eq!(host.get_entries(), [1, 2, 3]);
}

#[tokio::test]
async fn calls_and_gifts_behind_a_failed_method_are_not_executed() {
    let [host, giver, recipient] = Peer::start_group().await;
    let (store, inbox) = (giver.connect_to(&host).await, giver.connect_to(&recipient).await);
    giver.set_conditions_to(&host, Conditions::HELD);
    let missing = store.take_reference().pipeline();
    inbox.save_reference(missing.clone()).await.unwrap();
    let references = [missing.create_child(1).pipeline(), recipient.take_reference().await, missing];
    let calls = references.map(|reference| reference.append(2));
    giver.set_conditions_to(&host, Conditions::HEALTHY);
    for call in calls {
        assert_matches!(call.await, Err(NotExecuted(_)));
    }
    host.assert_final_entries(&[]).await;
}

/// Nothing returns to the giver, and its own packets do not reach the host.
#[tokio::test]
async fn gift_of_a_pending_result_needs_three_one_way_trips() {
    let [host, giver, recipient] = Peer::start_group().await;
    let (store, inbox) = (giver.connect_to(&host).await, giver.connect_to(&recipient).await);
    giver.set_conditions_with(&host, Conditions::HELD);
    recipient.set_conditions_to(&giver, Conditions::HELD);
    host.set_conditions_to(&recipient, Conditions::HELD);
    let child = store.create_child(1).pipeline();
    child.append(2).detach().unwrap();
    let assignment = inbox.append_through(child, 3);
    host.wait_for_entries(&[1, 2, 3]).await;

    recipient.set_conditions_to(&host, Conditions::HELD);
    host.set_conditions_to(&recipient, Conditions::HEALTHY);
    wait_until("the result arrives", || recipient.node.statistics().counters.calls_completed == 1).await;
    for (peer, other) in [(&giver, &host), (&recipient, &host), (&recipient, &giver)] {
        peer.set_conditions_with(other, Conditions::HEALTHY);
    }
    assert_eq!(assignment.await, Ok(true));
    wait_until("the child is dropped", || host.node.statistics().object_count == 1).await;
    assert_eq!(host.get_entries(), [1, 2, 3]);
}

#[tokio::test]
async fn gift_of_a_pending_result_on_a_third_node_runs_once_and_can_be_revoked() {
    for path_to_callee in [Conditions::HEALTHY, Conditions::CUT] {
        let [host, callee, giver, recipient] = Peer::start_group().await;
        let store = callee.connect_to(&host).await;
        callee.state.references.lock().push(store);
        recipient.set_conditions_with(&callee, path_to_callee);
        let directory = giver.connect_to(&callee).await;
        directory.wait_for_barrier().detach().unwrap();
        let (result, revoker) = directory.take_reference().pipeline().revocable();
        result.append(1).detach().unwrap();
        giver.connect_to(&recipient).await.save_reference(result).await.unwrap();
        let gift = recipient.take_reference().await;
        let call = gift.append(2);
        host.assert_final_entries(&[]).await;

        callee.state.barrier.cancel();
        call.await.unwrap();
        revoker.revoke().await.unwrap();
        assert_matches!(gift.append(3).await, Err(NotExecuted(_)));
        assert_eq!((host.get_entries(), callee.get_entries()), (vec![1, 2], vec![]));
    }
}

#[tokio::test]
async fn refused_gift_of_a_pending_result_fails_with_the_hosts_error() {
    let [host, giver, recipient, next_recipient] = Peer::start_group().await;
    let gift = recipient.redeem_gift(&giver.connect_to(&host).await.restrict(Grant::new().no_onward_gifts())).await;
    gift.ready().await.unwrap();
    recipient.connect_to(&next_recipient).await.save_reference(gift.create_child(1).pipeline()).await.unwrap();
    assert_eq!(next_recipient.take_reference().await.ready().await, Err(ReferenceError::OnwardGiftForbidden));
}
